//! Spaces out the copies of a bulky call whose node is silent.
//!
//! On a slow line, pings queue behind a bulky call or its reply, so a healthy node seems silent.
//! Sending the call to one node after another would then fill the line, and silence them all. So
//! the first copy waits twice as long as a bulky call takes, which on a fast line is no wait
//! at all. Later copies wait ever longer.
//!
//! An outage must not pass for a slow line. So the shorter of the last two calls counts, and those two
//! must not have overlapped.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use service::{Call, Operation};
use tokio::time::Instant;

/// A call with this many transfers or accounts is bulky.
const BULKY_LEN_MIN: usize = 100;
const SECOND_GAP_MIN: Duration = Duration::from_secs(1);
/// An import's batches are the bulkiest calls, and no payment waits for them.
pub(crate) const OPENINGS_PATIENCE: Duration = Duration::from_secs(15);

/// How long a client's bulky calls take.
#[derive(Default)]
pub(crate) struct Pace(Mutex<LastCalls>);

#[derive(Default)]
struct LastCalls {
    took: [Duration; 2],
    ended: Option<Instant>,
}

/// The schedule of one bulky call's copies.
pub(crate) struct Copies<'a> {
    pace: &'a Pace,
    began: Instant,
    gap: Duration,
}

impl Pace {
    /// Returns `None` for a call that is cheap to copy.
    pub fn copies_of(&self, call: &Call) -> Option<Copies<'_>> {
        let gap = if is_bulk_opening(call) {
            OPENINGS_PATIENCE
        } else if call.step_count() >= BULKY_LEN_MIN
            || matches!(call, Call::Feed(_) | Call::Statement(_) | Call::Audit { .. })
            || matches!(
                call.operation(),
                Operation::ListAccounts
                    | Operation::ListDeclines
                    | Operation::ListHolds
                    | Operation::ListCutoffs
                    | Operation::ListMembers
            )
        {
            let [earlier, later] = self.0.lock().unwrap_or_else(PoisonError::into_inner).took;
            2 * earlier.min(later)
        } else {
            return None;
        };
        Some(Copies { pace: self, began: Instant::now(), gap })
    }
}

impl Copies<'_> {
    /// Returns how long after a silent attempt the next may be sent. That leaves room for a few
    /// attempts within the call's deadline.
    pub fn next_gap(&mut self, deadline: Duration) -> Duration {
        let gap = self.gap.min(deadline / 4);
        self.gap = SECOND_GAP_MIN.max(2 * gap);
        gap
    }

    pub fn note_answer(&self) {
        let mut last = self.pace.0.lock().unwrap_or_else(PoisonError::into_inner);
        if last.ended <= Some(self.began) {
            let took = [last.took[1], self.began.elapsed()];
            *last = LastCalls { took, ended: Some(Instant::now()) };
        }
    }
}

pub(crate) fn is_bulk_opening(call: &Call) -> bool {
    matches!(call, Call::OpenAccounts(openings, _) if openings.len() >= BULKY_LEN_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn one_outage_does_not_pass_for_a_slow_line_however_many_calls_it_holds_up() {
        let pace = Pace::default();
        let begin = || pace.copies_of(&Call::Audit { after: 0, limit: 1 }).unwrap();
        for first_gap in [Duration::ZERO, 2 * SECOND] {
            let held_up = [begin(), begin(), begin()];
            tokio::time::advance(SECOND).await;
            held_up.iter().for_each(Copies::note_answer);
            assert_eq!(begin().next_gap(60 * SECOND), first_gap);
        }
    }
}
