//! Synthetic accounts, each of which is a pure function of a seed and its index.
//!
//! Even thirty million accounts need no table, because the generator, the importer and the recorder
//! each compute an account when they need it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use model::{AccountId, Balance, MemberId, Opening, OverdraftLimit};

use crate::Shape;
use crate::shape::Funds;

/// Two ordinary accounts and a thin one make the smallest workload.
pub const ACCOUNTS_MIN: u64 = 3;

/// An ordinary account opens with between one and two times this balance, so that its funds do not
/// run out.
const ORDINARY_BALANCE: u64 = 100_000_000_000;
const ORDINARY_LIMIT: u64 = 1_000_000;
/// One account in this many is *thin*, and those come last. A thin account can pay little more than
/// it receives, so it reaches its limit.
const THIN_ONE_IN: u64 = 64;
pub(crate) const THIN_BALANCE: u64 = 2_000;
/// Structured account numbers are multiples of this, and therefore of most numbers that a naive
/// hash would divide by.
const ROUND_NUMBER: u64 = 3 * 4096 * 625;

#[derive(Clone, Debug)]
pub struct Population {
    seed: u64,
    pub(crate) shape: Shape,
    first_number: u64,
    stride: u64,
    len: u64,
    /// Each bank, with the cumulative share of the accounts that it and the banks before it hold,
    /// out of 2^64.
    banks: Arc<[(MemberId, u64)]>,
    /// The index of the account into which each bank takes fees, if it has an ordinary account.
    fee_accounts: Arc<OnceLock<Vec<Option<u64>>>>,
    /// When the first time-ordered ID was drawn. Every copy of a workload stamps its IDs from this.
    pub(crate) first_stamped: Arc<OnceLock<SystemTime>>,
}

impl Population {
    /// Ordinary accounts numbered from 1, for trying things by hand. They are the same in every
    /// lab.
    pub fn sample() -> impl Iterator<Item = Opening> {
        Self { first_number: 1, ..Self::new(0, 1 << 62) }.openings()
    }

    /// Returns `len` accounts with consecutive numbers, far from those of any other seed. The nth
    /// bank holds 1/n as many accounts as the first.
    pub fn new(seed: u64, len: u64) -> Self {
        let banks = Self::banks(Shape::CONTRACT.banks);
        let first_number = 1 << 62 | scramble(seed, u64::MAX) >> 2;
        Self {
            seed,
            shape: Shape::CONTRACT,
            first_number,
            stride: 1,
            len,
            banks,
            fee_accounts: Arc::default(),
            first_stamped: Arc::default(),
        }
    }

    /// Returns the same population with another shape, which also applies to any workload on it.
    pub fn shaped(self, shape: Shape) -> Self {
        let stride = if shape.structured { ROUND_NUMBER } else { 1 };
        let first_number = self.first_number.next_multiple_of(stride);
        Self {
            shape,
            stride,
            first_number,
            banks: Self::banks(shape.banks),
            fee_accounts: Arc::default(),
            ..self
        }
    }

    fn banks(count: u8) -> Arc<[(MemberId, u64)]> {
        let weights = (1..=count).map(|rank| 1.0 / f64::from(rank));
        let total: f64 = weights.clone().sum();
        let shares = weights.scan(0.0, |sum, weight| {
            *sum += weight / total;
            Some((*sum * u64::MAX as f64) as u64)
        });
        Self::members().zip(shares).collect()
    }

    pub fn members() -> impl Iterator<Item = MemberId> {
        (1..=u64::from(Shape::CONTRACT.banks)).filter_map(|number| number.try_into().ok())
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
        match self.shape.funds {
            Funds::NearLimits => 0,
            Funds::Ample | Funds::JustInTime => self.len - self.len.div_ceil(THIN_ONE_IN),
        }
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

    /// Returns the index in [`Self::members`] of the bank that holds this account.
    pub(crate) fn bank(&self, index: u64) -> usize {
        // The banks take turns if each must have an account among the first few, or if a batch needs
        // `at_bank_of`. They then hold equally many accounts.
        if self.shape.funds == Funds::NearLimits || self.shape.group.is_batch() {
            return (index % self.banks.len() as u64) as usize;
        }
        let draw = scramble(self.seed, index);
        self.banks.partition_point(|&(_, share)| share < draw).min(self.banks.len() - 1)
    }

    pub(crate) fn bank_of(&self, account: AccountId) -> usize {
        self.bank(self.index(account))
    }

    /// Returns the first account from `index` on, going round in `range`, whose bank is wanted. It is
    /// `index` itself if there is none.
    pub(crate) fn next_where(
        &self,
        index: u64,
        range: Range<u64>,
        is_wanted: impl Fn(usize) -> bool,
    ) -> u64 {
        let mut round = (index..range.end).chain(range.start..index);
        round.find(|&it| is_wanted(self.bank(it))).unwrap_or(index)
    }

    /// Returns the account into which the bank of this account takes fees.
    pub(crate) fn fee_account(&self, of: AccountId) -> Option<AccountId> {
        let last_of = |bank| (0..self.first_thin()).rfind(|&index| self.bank(index) == bank);
        let indexes =
            self.fee_accounts.get_or_init(|| (0..self.banks.len()).map(last_of).collect());
        indexes[self.bank_of(of)].map(|index| self.account(index))
    }

    /// Returns an account in `range` that is close to `index` and at the same bank as `other`, or
    /// `other` itself if there is none. It is only for shapes with batches.
    pub(crate) fn at_bank_of(&self, other: u64, index: u64, range: Range<u64>) -> u64 {
        let banks = self.banks.len() as u64;
        let close = index - index % banks + other % banks;
        let candidates = [close, close + banks, close.wrapping_sub(banks)];
        candidates.into_iter().find(|it| range.contains(it)).unwrap_or(other)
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

/// Returns the `index`th output of SplitMix64, which can be computed without those before it.
pub(crate) fn scramble(seed: u64, index: u64) -> u64 {
    let mut bits = seed.wrapping_add(index.wrapping_add(2).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
