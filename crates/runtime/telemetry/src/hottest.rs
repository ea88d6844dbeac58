//! Estimates which accounts appear in the most transfers, by sampling about 200 transfers a second.
//!
//! A counter for each account would cost a cache miss on every transfer. Sampling costs one
//! subtraction, and still finds any account with a few percent of the traffic, which is what "hot"
//! means here. The gaps between samples are random, so that a periodic pattern in the traffic
//! cannot be missed.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use model::{AccountId, Transfer};
use parking_lot::Mutex;
use serde::Serialize;

const SAMPLES_WANTED: u64 = 200;
const SAMPLES_MAX: usize = 2_048;
/// An account with fewer samples than this is not listed, because it may have been sampled by
/// chance.
const ACCOUNT_SAMPLES_MIN: usize = 3;
const ACCOUNTS_LISTED: usize = 16;

/// One transfer in this many is sampled, on average.
static STRIDE: AtomicU64 = AtomicU64::new(1);
static SAMPLES: Mutex<Vec<Sample>> = Mutex::new(Vec::new());

thread_local! {
    /// The number of transfers that the next sample represents, and how many of them have not
    /// arrived yet.
    static GAP: Cell<(u64, u64)> = const { Cell::new((1, 1)) };
}

#[derive(Clone, Copy)]
pub(crate) struct Sample {
    debit: AccountId,
    credit: AccountId,
    weight: u64,
}

/// An account's estimated transfers a second, whatever their outcomes.
#[derive(Debug, Serialize)]
pub(crate) struct Hot {
    account: String,
    debits_per_s: f64,
    credits_per_s: f64,
}

pub(crate) fn consider(transfer: &Transfer) {
    let (weight, left) = GAP.get();
    if left > 1 {
        return GAP.set((weight, left - 1));
    }
    let mut samples = SAMPLES.lock();
    samples.push(Sample { debit: transfer.debit, credit: transfer.credit, weight });
    if samples.len() == SAMPLES_MAX {
        // The rate has jumped. Merge the samples in pairs, and sample half as often from now on.
        let halve = |pair: &[Sample]| Sample {
            weight: pair[0].weight + pair[1].weight,
            ..pair[rand::random_range(0..2)]
        };
        *samples = samples.chunks_exact(2).map(halve).collect();
        STRIDE.store(2 * STRIDE.load(Ordering::Relaxed), Ordering::Relaxed);
    }
    let gap = rand::random_range(1..2 * STRIDE.load(Ordering::Relaxed));
    GAP.set((gap, gap));
}

/// Takes one second's samples, and sets the stride for the next.
pub(crate) fn take_samples() -> Vec<Sample> {
    let mut samples = SAMPLES.lock();
    let transfers: u64 = samples.iter().map(|sample| sample.weight).sum();
    STRIDE.store((transfers / SAMPLES_WANTED).max(1), Ordering::Relaxed);
    std::mem::take(&mut samples)
}

pub(crate) fn rank<'a>(samples: impl Iterator<Item = &'a Sample>, seconds: usize) -> Vec<Hot> {
    #[derive(Default)]
    struct Totals {
        samples: usize,
        debits: u64,
        credits: u64,
    }
    let mut by_account = BTreeMap::<AccountId, Totals>::new();
    for &Sample { debit, credit, weight } in samples {
        for (account, debits, credits) in [(debit, weight, 0), (credit, 0, weight)] {
            let totals = by_account.entry(account).or_default();
            totals.samples += 1;
            totals.debits += debits;
            totals.credits += credits;
        }
    }
    let mut by_account: Vec<_> =
        by_account.into_iter().filter(|(_, it)| it.samples >= ACCOUNT_SAMPLES_MIN).collect();
    by_account.sort_by_key(|(_, totals)| Reverse(totals.debits + totals.credits));
    let hot = |(account, totals): (AccountId, Totals)| Hot {
        account: account.to_string(),
        debits_per_s: totals.debits as f64 / seconds as f64,
        credits_per_s: totals.credits as f64 / seconds as f64,
    };
    by_account.into_iter().take(ACCOUNTS_LISTED).map(hot).collect()
}

#[cfg(test)]
mod tests {
    use model::TransferId;

    use super::*;

    /// Every fourth transfer debits account 7, and no other account is named twice.
    fn second(number: u64, rate: u64) -> Vec<Sample> {
        let account = |number: u64| number.try_into().unwrap();
        for index in (1_000_000 * number..).take(rate as usize) {
            let debit = if index % 4 == 0 { 7 } else { 2 * index + 10 };
            let (id, amount) = (TransferId(index.into()), 1u64.try_into().unwrap());
            consider(&Transfer::new(id, account(debit), account(2 * index + 11), amount).unwrap());
        }
        take_samples()
    }

    #[test]
    fn the_hot_account_alone_is_found_in_regular_traffic_and_after_a_leap_in_the_rate() {
        second(0, 100);
        let seconds: Vec<_> = (1..=10).map(|number| second(number, 400_000)).collect();
        assert!(seconds[0].len() < SAMPLES_MAX && seconds[9].len() < 2 * SAMPLES_WANTED as usize);
        let hottest = rank(seconds.iter().flatten(), seconds.len());
        assert_eq!(
            (hottest.len(), hottest[0].account.as_str(), hottest[0].credits_per_s),
            (1, "7", 0.0)
        );
        // About seven standard deviations.
        assert!((70_000.0..130_000.0).contains(&hottest[0].debits_per_s), "{hottest:?}");
    }
}
