//! How long a node or a site stays out after it was last found at fault.

use std::time::Duration;

use crate::tuning::Tuning;

/// Each relapse multiplies the wait by this, up to the longest wait of a site that fails outright.
const GROWTH: u32 = 4;
const WAIT_MAX: Duration = Duration::from_secs(32);
/// A fault that comes and goes causes at most this many removals of a node in `Tuning::forget_flaps_after`, whatever
/// its rhythm. So the last of them lasts until the first is that old.
const REMOVALS_MAX: usize = 7;

#[derive(Clone, Copy, Debug, Default)]
pub struct Probation {
    /// How long it must be free of faults, and when that will be so unless there is another.
    wait: Duration,
    until: Duration,
    /// When each of the last removals ceases to count, the oldest first.
    counts_until: [Duration; REMOVALS_MAX],
}

impl Probation {
    /// Records a fault at this moment. A removal's `first` wait grows if it follows another.
    pub fn note_fault(&mut self, first: Duration, tuning: &Tuning, now: Duration) {
        if !self.lasts(now) {
            let is_relapse = now < self.until + tuning.forget_flaps_after;
            let grown = if is_relapse { GROWTH * self.wait } else { Duration::ZERO };
            self.wait = grown.min(WAIT_MAX).min(tuning.forget_flaps_after).max(first);
            self.counts_until[0] = now + tuning.forget_flaps_after;
            self.counts_until.rotate_left(1);
        }
        self.prolong(now);
    }

    /// The same for a site, whose wait never passes `WAIT_MAX`. Transfers are saved in one site meanwhile, which
    /// is worse than another eviction.
    pub fn note_fault_of_site(&mut self, tuning: &Tuning, now: Duration) {
        self.counts_until = Default::default();
        self.note_fault(2 * tuning.hold_down, tuning, now);
    }

    /// Records a fault that belongs to the last removal.
    pub fn prolong(&mut self, now: Duration) {
        self.until = (now + self.wait).max(self.counts_until[0]);
    }

    pub fn lasts(&self, now: Duration) -> bool {
        now < self.until
    }

    /// Ends it early. The next removal still counts as a relapse.
    pub fn lift(&mut self, now: Duration) {
        self.until = self.until.min(now);
    }

    pub fn rest(&self, now: Duration) -> Duration {
        self.until.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_comes_and_goes_for_ten_minutes_causes_at_most_seven_removals() {
        let tuning = Tuning::default();
        for period_ms in (200..600_000).step_by(700) {
            let (mut probation, mut removals) = (Probation::default(), 0);
            for now in (0..600_000).step_by(period_ms).map(Duration::from_millis) {
                removals += u32::from(!probation.lasts(now));
                probation.note_fault(tuning.stable_after, &tuning, now);
            }
            assert!(removals <= 7, "{removals} removals for a fault every {period_ms} ms");
        }
    }

    #[test]
    fn only_the_seventh_removal_in_ten_minutes_lasts_over_32_seconds() {
        let (tuning, mut probation) = (Tuning::default(), Probation::default());
        let rest_after = |seconds| {
            let now = Duration::from_secs(seconds);
            probation.note_fault(2 * tuning.hold_down, &tuning, now);
            probation.rest(now).as_secs()
        };
        let rests = [0, 40, 80, 120, 160, 200, 240, 700].map(rest_after);
        assert_eq!(rests, [4, 16, 32, 32, 32, 32, 360, 32]);
    }

    #[test]
    fn a_site_never_stays_out_for_over_32_seconds() {
        let (tuning, mut probation) = (Tuning::default(), Probation::default());
        let rest_after = |seconds| {
            let now = Duration::from_secs(seconds);
            probation.note_fault_of_site(&tuning, now);
            probation.rest(now).as_secs()
        };
        let rests = [0, 40, 80, 120, 160, 200, 240, 280].map(rest_after);
        assert_eq!(rests, [4, 16, 32, 32, 32, 32, 32, 32]);
    }

    #[test]
    fn ten_minutes_without_a_fault_wipe_the_record() {
        let (tuning, mut probation) = (Tuning::default(), Probation::default());
        let mut wait_after = |seconds| {
            probation.note_fault(tuning.stable_after, &tuning, Duration::from_secs(seconds));
            probation.wait.as_secs()
        };
        assert_eq!([0, 10, 11, 20, 1000].map(&mut wait_after), [1, 4, 4, 16, 1]);
    }
}
