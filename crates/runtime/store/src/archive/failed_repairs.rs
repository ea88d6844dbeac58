//! Spaces out the repairs of a segment that stays unreadable after it has been written again.
//!
//! A repair appends new copies of the blocks to the segment's file, and nothing reclaims the old ones. If the
//! disk fails every read of that file, repairing it again at once would only fill the disk.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledger::ArchiveOffset;
use objects::SEGMENT_LEN;

const FIRST_PAUSE: Duration = Duration::from_secs(5);
const GROWTH: u32 = 4;
const PAUSE_MAX: Duration = Duration::from_secs(6 * 3600);

/// For each segment whose last repair did not help: when that was, and the pause that follows it.
#[derive(Default)]
pub(super) struct FailedRepairs(BTreeMap<u64, (Instant, Duration)>);

impl FailedRepairs {
    pub fn note(&mut self, at: ArchiveOffset, has_helped: bool, now: Instant) {
        let segment = at.0 / SEGMENT_LEN;
        let earlier = self.0.remove(&segment);
        if !has_helped {
            let pause = earlier.map_or(FIRST_PAUSE, |(_, pause)| (GROWTH * pause).min(PAUSE_MAX));
            self.0.insert(segment, (now, pause));
        }
    }

    pub fn is_due(&self, at: ArchiveOffset, now: Instant) -> bool {
        self.0.get(&(at.0 / SEGMENT_LEN)).is_none_or(|&(failed_at, pause)| now >= failed_at + pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_that_stays_unreadable_is_repaired_only_a_few_times_a_day_and_holds_up_no_other() {
        let (mut failed, began, mut repairs) = (FailedRepairs::default(), Instant::now(), 0);
        for second in 0..86_400 {
            let (at, now) = (ArchiveOffset(second % 1_000), began + Duration::from_secs(second));
            if failed.is_due(at, now) {
                failed.note(at, false, now);
                repairs += 1;
            }
            assert!(failed.is_due(ArchiveOffset(SEGMENT_LEN), now));
        }
        assert_eq!(repairs, 10);
    }
}
