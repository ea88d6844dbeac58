//! Spaces out the copies of a bulky call whose node is silent.
//!
//! On a slow line, pings queue behind a bulky call or its reply, so a healthy node seems silent.
//! Sending the call to one node after another would then fill the line, and silence them all. So
//! the first copy waits twice as long as the last bulky call took, which on a fast line is no wait
//! at all. Later copies wait ever longer.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use service::{Call, Operation};
use tokio::time::Instant;

/// A call with this many transfers or accounts is bulky.
const BULKY_LEN_MIN: usize = 100;
const SECOND_GAP_MIN: Duration = Duration::from_secs(1);
/// An import's batches are the bulkiest calls, and no payment waits for them.
pub(crate) const OPENINGS_PATIENCE: Duration = Duration::from_secs(15);

/// How long a client's last bulky call took.
#[derive(Default)]
pub(crate) struct Pace(Mutex<Duration>);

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
                Operation::ListAccounts | Operation::ListDeclines | Operation::ListCutoffs
            )
        {
            2 * *self.0.lock().unwrap_or_else(PoisonError::into_inner)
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
        *self.pace.0.lock().unwrap_or_else(PoisonError::into_inner) = self.began.elapsed();
    }
}

pub(crate) fn is_bulk_opening(call: &Call) -> bool {
    matches!(call, Call::OpenAccounts(openings, _) if openings.len() >= BULKY_LEN_MIN)
}
