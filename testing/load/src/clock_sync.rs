//! Converts one generator's times to the first generator's clock. It assumes only that neither
//! clock runs backwards.
//!
//! A generator keeps asking the first one for the time. Whatever it sent after receiving an answer
//! was sent after the time in that answer. Whatever it received before asking was received before
//! that time.
//!
//! Invariant: converting an attempt only widens it, so the checker never reports a false violation.
//! The cost is that the checker treats two events as concurrent unless a sample lies between them.

use checker::{Attempt, Lookup, Time};

/// One request for the first generator's time: when it was sent, the answer, and when the answer
/// arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockSample {
    pub asked: Time,
    /// This time is on the first generator's clock, and the other two are on ours.
    pub told: Time,
    pub heard: Time,
}

/// Converts an attempt's times. `samples` must be in order, and the last must have been requested
/// after every answer arrived.
pub(crate) fn translate(attempt: Attempt, samples: &[ClockSample]) -> Attempt {
    Attempt {
        sent: before(attempt.sent, samples),
        answer: attempt.answer.map(|(time, answer)| (after(time, samples), answer)),
        ..attempt
    }
}

pub(crate) fn translate_lookup(lookup: Lookup, samples: &[ClockSample]) -> Lookup {
    Lookup {
        sent: before(lookup.sent, samples),
        answered: after(lookup.answered, samples),
        ..lookup
    }
}

fn before(time: Time, samples: &[ClockSample]) -> Time {
    let earlier = &samples[..samples.partition_point(|sample| sample.heard < time)];
    earlier.last().map_or(Time(0), |sample| sample.told)
}

fn after(time: Time, samples: &[ClockSample]) -> Time {
    samples[samples.partition_point(|sample| sample.asked <= time)].told
}

#[cfg(test)]
mod tests {
    use checker::{Answer, Request, Site};
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    const GAP_MAX: usize = 10;

    #[test]
    fn an_attempt_gets_a_little_wider_and_never_narrower_whatever_the_clock_does() {
        let mut random = SmallRng::seed_from_u64(1);
        // What our clock reads at each tick of the first's: it crawls, races and jumps.
        let mut ours = vec![Time(1 << 40)];
        (0..10_000)
            .for_each(|tick| ours.push(Time(ours[tick].0 + (1 << random.random_range(0..20)))));
        let (mut samples, mut now) = (Vec::new(), 0);
        while now < 9_900 {
            let [asked, told, heard] = [(); 3].map(|()| {
                now += random.random_range(1..=GAP_MAX);
                now
            });
            samples.push(ClockSample {
                asked: ours[asked],
                told: Time(told as u64),
                heard: ours[heard],
            });
        }
        for sent in 0..9_000 {
            let answered = sent + random.random_range(0..50);
            let attempt = Attempt {
                caller: service::Caller::Operator,
                site: Site::A,
                request: Request::Balance(1.try_into().unwrap()),
                sent: ours[sent],
                answer: Some((ours[answered], Answer::Forbidden)),
            };
            let moved = translate(attempt, &samples);
            assert!((sent.saturating_sub(4 * GAP_MAX)..=sent).contains(&(moved.sent.0 as usize)));
            assert!(
                (answered..=answered + 4 * GAP_MAX).contains(&(moved.answer.unwrap().0.0 as usize))
            );
        }
    }
}
