//! Computes how much can have moved through one account by a given time, and how much must have.
//!
//! Credits and debits are summed separately, so that each sum only grows with time. That gives
//! bounds on a balance in logarithmic time, however many transfers are in flight.

use model::AccountId;

use crate::Time;

/// One side of a transfer. It took effect between `sent` and `acknowledged`. If `acknowledged` is
/// `Time::NEVER`, it may not have taken effect at all.
#[derive(Clone, Copy, Debug)]
pub(super) struct Leg {
    pub account: AccountId,
    /// Negative for a debit.
    pub change: i64,
    pub sent: Time,
    pub acknowledged: Time,
}

/// The sum of some credits and the sum of some debits. Neither is negative.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Turnover {
    pub credits: i128,
    pub debits: i128,
}

impl Turnover {
    pub fn net(self) -> i128 {
        self.credits - self.debits
    }
}

/// One account's legs, indexed by time. One value is reused for all accounts to save allocations,
/// since most accounts have only a leg or two.
#[derive(Default)]
pub(super) struct Timeline {
    sent: RunningSum,
    acknowledged: RunningSum,
}

impl Timeline {
    pub fn load(&mut self, legs: &[Leg]) {
        self.sent.load(legs, |leg| leg.sent);
        self.acknowledged.load(legs, |leg| leg.acknowledged);
    }

    /// When the legs were acknowledged, earliest first.
    pub fn acknowledgements(&self) -> impl Iterator<Item = Time> {
        self.acknowledged.changes.iter().map(|it| it.0).take_while(|&it| it != Time::NEVER)
    }

    /// The legs that may have taken effect by `time`: how many, and their sums.
    pub fn possible_by(&self, time: Time) -> (usize, Turnover) {
        self.sent.up_to(|sent| sent <= time)
    }

    /// The legs that had surely taken effect before `time`: how many, and their sums.
    pub fn certain_before(&self, time: Time) -> (usize, Turnover) {
        self.acknowledged.up_to(|acknowledged| acknowledged < time)
    }
}

#[derive(Default)]
struct RunningSum {
    changes: Vec<(Time, i64)>,
    /// The sum of every `STRIDE`th prefix of `changes`. Keeping every prefix's sum would treble the
    /// memory.
    sums: Vec<Turnover>,
}

impl RunningSum {
    const STRIDE: usize = 8;

    fn load(&mut self, legs: &[Leg], time: impl Fn(&Leg) -> Time) {
        self.changes.clear();
        self.changes.extend(legs.iter().map(|leg| (time(leg), leg.change)));
        self.changes.sort_unstable_by_key(|&(time, _)| time);
        self.sums.clear();
        let mut sum = Turnover::default();
        self.sums.push(sum);
        for chunk in self.changes.chunks_exact(Self::STRIDE) {
            sum = Self::add(sum, chunk);
            self.sums.push(sum);
        }
    }

    fn up_to(&self, includes: impl Fn(Time) -> bool) -> (usize, Turnover) {
        let count = self.changes.partition_point(|&(time, _)| includes(time));
        let strides = count / Self::STRIDE;
        (count, Self::add(self.sums[strides], &self.changes[strides * Self::STRIDE..count]))
    }

    fn add(sum: Turnover, changes: &[(Time, i64)]) -> Turnover {
        changes.iter().fold(sum, |sum, &(_, change)| Turnover {
            credits: sum.credits + i128::from(change.max(0)),
            debits: sum.debits - i128::from(change.min(0)),
        })
    }
}
