//! Estimates which accounts are in the most transfers, from a sample of about 200 a second.
//!
//! A counter for each account would cost a cache miss on every transfer. This costs a subtraction,
//! and finds any account with a share of a few percent, which is all that "hot" means. The gaps
//! between samples are random, so that no pattern in the traffic can hide between them.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use ledger::{AccountId, Transfer};
use parking_lot::Mutex;
use serde::Serialize;

const SAMPLES_WANTED: u64 = 200;
const SAMPLES_MAX: usize = 2_048;
/// An account that was sampled less often was only unlucky.
const EVIDENCE_MIN: usize = 3;
const ACCOUNTS_LISTED: usize = 16;

/// One transfer in this many is sampled, on average.
static STRIDE: AtomicU64 = AtomicU64::new(1);
static SAMPLES: Mutex<Vec<Sample>> = Mutex::new(Vec::new());

thread_local! {
    /// How many transfers the next sample stands for, and how many of those are still to come.
    static GAP: Cell<(u64, u64)> = const { Cell::new((1, 1)) };
}

#[derive(Clone, Copy)]
pub(crate) struct Sample {
    debit: AccountId,
    credit: AccountId,
    weight: u64,
}

/// Transfers a second that name the account, whatever became of them.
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
        // The rate has leapt. Half of the samples stand for all, and half as many are taken from
        // now on.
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
    struct Tally {
        samples: usize,
        debits: u64,
        credits: u64,
    }
    let mut tallies = BTreeMap::<AccountId, Tally>::new();
    for &Sample { debit, credit, weight } in samples {
        for (account, debits, credits) in [(debit, weight, 0), (credit, 0, weight)] {
            let tally = tallies.entry(account).or_default();
            tally.samples += 1;
            tally.debits += debits;
            tally.credits += credits;
        }
    }
    let mut tallies: Vec<_> =
        tallies.into_iter().filter(|(_, it)| it.samples >= EVIDENCE_MIN).collect();
    tallies.sort_by_key(|(_, tally)| Reverse(tally.debits + tally.credits));
    let hot = |(account, tally): (AccountId, Tally)| Hot {
        account: account.to_string(),
        debits_per_s: tally.debits as f64 / seconds as f64,
        credits_per_s: tally.credits as f64 / seconds as f64,
    };
    tallies.into_iter().take(ACCOUNTS_LISTED).map(hot).collect()
}

#[cfg(test)]
mod tests {
    use ledger::TransferId;

    use super::*;

    /// Every fourth transfer debits account 7, and no other account is named twice.
    fn second(number: u64, rate: u64) -> Vec<Sample> {
        let account = |number: u64| number.try_into().unwrap();
        for turn in (1_000_000 * number..).take(rate as usize) {
            let debit = if turn % 4 == 0 { 7 } else { 2 * turn + 10 };
            let (id, amount) = (TransferId(turn.into()), 1u64.try_into().unwrap());
            consider(&Transfer::new(id, account(debit), account(2 * turn + 11), amount).unwrap());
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
