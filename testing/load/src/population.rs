//! Made-up accounts, each a pure function of a seed and its index.
//!
//! Thirty million of them need no table: the generator, the importer and the checker each work an
//! account out when they need it.

use std::sync::Arc;

use ledger::{AccountId, Balance, MemberId, Opening, OverdraftLimit};

use crate::Shape;

/// How many member banks Meridian has.
const BANKS: u64 = 140;
/// Two ordinary accounts and a thin one make the smallest workload.
pub const ACCOUNTS_MIN: u64 = 3;

/// An ordinary account opens with between one and two times this, so its funds do not run out.
const ORDINARY_BALANCE: u64 = 100_000_000_000;
const ORDINARY_LIMIT: u64 = 1_000_000;
/// The last account in so many is thin: it can pay little more than it is paid, so its limit binds.
const THIN_ONE_IN: u64 = 64;
pub(crate) const THIN_BALANCE: u64 = 2_000;
/// Structured numbers are multiples of this, and so of most numbers that one might divide them by.
const ROUND_NUMBER: u64 = 3 * 4096 * 625;

#[derive(Clone, Debug)]
pub struct Population {
    seed: u64,
    pub(crate) shape: Shape,
    first_number: u64,
    stride: u64,
    len: u64,
    /// Each bank, with the share of accounts held by it and those before it, out of 2^64.
    banks: Arc<[(MemberId, u64)]>,
}

impl Population {
    /// Ordinary accounts numbered from 1, for trying things by hand. They are the same in every
    /// lab.
    pub fn sample() -> impl Iterator<Item = Opening> {
        Self { first_number: 1, ..Self::new(0, 1 << 62) }.openings()
    }

    /// A run of consecutive numbers far from those of any other seed. The nth bank is 1/n the size
    /// of the first.
    pub fn new(seed: u64, len: u64) -> Self {
        let weights = (1..=BANKS).map(|rank| 1.0 / rank as f64);
        let total: f64 = weights.clone().sum();
        let shares = weights.scan(0.0, |sum, weight| {
            *sum += weight / total;
            Some((*sum * u64::MAX as f64) as u64)
        });
        let banks = Self::members().zip(shares).collect();
        let first_number = 1 << 62 | scramble(seed, u64::MAX) >> 2;
        Self { seed, shape: Shape::CONTRACT, first_number, stride: 1, len, banks }
    }

    /// These accounts, and any workload on them, in another shape.
    pub fn shaped(self, shape: Shape) -> Self {
        let stride = if shape.structured { ROUND_NUMBER } else { 1 };
        Self { shape, stride, first_number: self.first_number.next_multiple_of(stride), ..self }
    }

    pub fn members() -> impl Iterator<Item = MemberId> {
        (1..=BANKS).filter_map(|number| number.try_into().ok())
    }

    pub fn openings(&self) -> impl Iterator<Item = Opening> + use<> {
        let population = self.clone();
        (0..self.len).map(move |index| population.opening(index))
    }

    pub fn accounts(&self) -> u64 {
        self.len
    }

    /// Accounts from this index on are thin.
    pub(crate) fn first_thin(&self) -> u64 {
        if self.shape.near_limits { 0 } else { self.len - self.len.div_ceil(THIN_ONE_IN) }
    }

    pub(crate) fn account(&self, index: u64) -> AccountId {
        (self.first_number + index * self.stride).try_into().expect("numbers start above zero")
    }

    pub(crate) fn index(&self, account: AccountId) -> u64 {
        (account.get() - self.first_number) / self.stride
    }

    pub(crate) fn has(&self, account: AccountId) -> bool {
        let offset = account.get().checked_sub(self.first_number);
        offset.is_some_and(|offset| {
            offset.is_multiple_of(self.stride) && offset / self.stride < self.len
        })
    }

    /// The position in [`Self::members`] of the bank that holds this account.
    pub(crate) fn bank(&self, index: u64) -> usize {
        if self.shape.near_limits {
            return (index % BANKS) as usize;
        }
        let draw = scramble(self.seed, index);
        self.banks.partition_point(|&(_, share)| share < draw).min(self.banks.len() - 1)
    }

    pub(crate) fn opening(&self, index: u64) -> Opening {
        let draw = scramble(!self.seed, index);
        let (balance, limit) = if index < self.first_thin() {
            (ORDINARY_BALANCE + draw % ORDINARY_BALANCE, ORDINARY_LIMIT)
        } else {
            (draw % THIN_BALANCE, THIN_BALANCE / 2)
        };
        let limit = OverdraftLimit::try_from(limit).expect("the limits are small");
        Opening::new(
            self.account(index),
            self.banks[self.bank(index)].0,
            Balance(balance as i64),
            limit,
        )
        .expect("no account opens overdrawn")
    }
}

/// The `index`th output of SplitMix64, which can be had without those before it.
pub(crate) fn scramble(seed: u64, index: u64) -> u64 {
    let mut bits = seed.wrapping_add(index.wrapping_add(2).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
