//! The load of the drill `healthy`, which has bursts and silences but no fault. Neither may be taken
//! for one.

use std::time::Duration;

use load::{Job, Workload};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A cycle of the usual rate, a burst and a silence. The times are in seconds.
#[derive(Clone, Copy)]
struct Cycle {
    usual: f64,
    burst: f64,
    silence: f64,
    /// How many times the usual rate a burst has.
    factor: f64,
}

impl Cycle {
    /// When a job is due that a steady load would send at `steady`.
    fn due(self, steady: f64) -> f64 {
        let work = self.usual + self.burst * self.factor;
        let (cycles, rest) = (steady.div_euclid(work), steady.rem_euclid(work));
        let within = rest.min(self.usual) + (rest - self.usual).max(0.0) / self.factor;
        cycles * (self.usual + self.burst + self.silence) + within
    }
}

pub(crate) fn with_bursts_and_silences(
    workload: Workload,
    factor: f64,
    seed: u64,
) -> impl Iterator<Item = Job> + Clone + Send {
    let mut random = StdRng::seed_from_u64(seed);
    let [usual, burst, silence] = [2.0..10.0, 0.5..2.0, 1.0..4.0].map(|it| random.random_range(it));
    let cycle = Cycle { usual, burst, silence, factor };
    workload.map(move |job| Job {
        due: Duration::from_secs_f64(cycle.due(job.due.as_secs_f64())),
        ..job
    })
}

#[cfg(test)]
mod tests {
    use super::Cycle;

    #[test]
    fn a_burst_is_denser_and_nothing_is_due_in_a_silence() {
        let cycle = Cycle { usual: 4.0, burst: 1.0, silence: 2.0, factor: 8.0 };
        assert_eq!([3.0, 8.0, 11.0, 12.0].map(|it| cycle.due(it)), [3.0, 4.5, 4.875, 7.0]);
    }
}
