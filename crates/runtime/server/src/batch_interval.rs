//! Batching: makes the API's thread work at a fixed interval while it is busy, instead of waking for every arrival.
//!
//! Waking a thread costs both threads more than a transfer does, and a write to a socket costs
//! about the same whatever it holds. After each round, the thread therefore sleeps for the rest of
//! the interval, and then handles everything that arrived meanwhile. That sleep is one more wake-up
//! if nothing arrives in it, so a thread whose rounds are far apart does without it.
//!
//! Each round's calls also wake execution, and go to the leader in a packet of their own. So the interval is
//! longer while many calls are running. Replies come in batches already, and end the sleep. A site that serves
//! alone keeps the short interval, because the round trip to the witness leaves it no time to spare.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const SHORT: Duration = Duration::from_micros(250);
/// It is shorter than the time between two epochs of a busy ledger.
const LONG: Duration = Duration::from_micros(1500);
/// With fewer, a round would have only a call or two, and a client that waits for each answer would be slowed.
const MANY_CALLS: usize = 16;

pub(crate) struct BatchInterval {
    round: Mutex<Round>,
    replies: Condvar,
}

struct Round {
    began: Instant,
    /// Whether it began soon after the short interval of the one before had ended, or sooner.
    is_busy: bool,
    is_long: bool,
    has_replies: bool,
}

impl Round {
    fn len(&self) -> Duration {
        match (self.is_long, self.is_busy) {
            (true, _) => LONG,
            (false, true) => SHORT,
            (false, false) => Duration::ZERO,
        }
    }
}

impl BatchInterval {
    pub fn new() -> Self {
        let round =
            Round { began: Instant::now(), is_busy: false, is_long: false, has_replies: false };
        Self { round: round.into(), replies: Condvar::new() }
    }

    pub fn begin(&self) {
        let (now, mut round) = (Instant::now(), self.lock());
        round.is_busy = now - round.began < 2 * SHORT;
        (round.began, round.has_replies) = (now, false);
    }

    pub fn sleep_until_next(&self) {
        let round = self.lock();
        let rest = (round.began + round.len()).saturating_duration_since(Instant::now());
        if !rest.is_zero() {
            drop(self.replies.wait_timeout_while(round, rest, |it| !it.has_replies));
        }
    }

    pub fn note_load(&self, running_calls: usize, serves_alone: bool) {
        self.lock().is_long = running_calls >= MANY_CALLS && !serves_alone;
    }

    /// Ends the thread's sleep, or keeps it from the next one.
    pub fn note_replies(&self) {
        if !std::mem::replace(&mut self.lock().has_replies, true) {
            self.replies.notify_one();
        }
    }

    /// The thread is about to take all that have been noted.
    pub fn forget_replies(&self) {
        self.lock().has_replies = false;
    }

    fn lock(&self) -> MutexGuard<'_, Round> {
        self.round.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    #[test]
    fn neither_a_few_calls_nor_a_lone_site_meet_the_long_interval() {
        let idle_and_busy = |running_calls, serves_alone| {
            [false, true].map(|is_busy| {
                let interval = BatchInterval::new();
                interval.note_load(running_calls, serves_alone);
                interval.lock().is_busy = is_busy;
                interval.lock().len()
            })
        };
        assert_eq!(idle_and_busy(1, false), [Duration::ZERO, SHORT]);
        assert_eq!(idle_and_busy(MANY_CALLS, true), [Duration::ZERO, SHORT]);
        assert_eq!(idle_and_busy(MANY_CALLS, false), [LONG; 2]);
    }

    #[test]
    fn replies_end_a_sleep_whether_they_come_before_it_or_in_it() {
        for come_before in [true, false] {
            let interval = Arc::new(BatchInterval::new());
            interval.note_load(MANY_CALLS, false);
            interval.lock().began += Duration::from_secs(3600);
            if come_before {
                interval.note_replies();
            }
            let (sleeper, (woken, wakes)) = (interval.clone(), mpsc::channel());
            std::thread::spawn(move || {
                sleeper.sleep_until_next();
                woken.send(())
            });
            if !come_before {
                assert!(wakes.recv_timeout(Duration::from_millis(50)).is_err());
                interval.note_replies();
            }
            wakes.recv_timeout(Duration::from_secs(60)).unwrap();
        }
    }
}
