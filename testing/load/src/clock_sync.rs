//! Puts one generator's times on another's clock, assuming nothing of either but that it never runs
//! back.
//!
//! A generator keeps asking the first for the time. What it sent after hearing an answer was sent
//! after the time in that answer, and what it heard before asking was heard before it.
//! Invariant: an attempt only ever gets wider, so the checker raises no false alarm. The price is
//! that it takes two events for concurrent unless a stamp lies between them.

use checker::{Attempt, Time};

/// One question and its answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockSample {
    pub asked: Time,
    /// This one is on the first generator's clock.
    pub told: Time,
    pub heard: Time,
}

/// `stamps` are in order, and the last was asked for after every answer.
pub(crate) fn translate(attempt: Attempt, samples: &[ClockSample]) -> Attempt {
    let before = &samples[..samples.partition_point(|sample| sample.heard < attempt.sent)];
    let after = |time| samples[samples.partition_point(|sample| sample.asked <= time)].told;
    Attempt {
        sent: before.last().map_or(Time(0), |sample| sample.told),
        answer: attempt.answer.map(|(time, answer)| (after(time), answer)),
        ..attempt
    }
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
