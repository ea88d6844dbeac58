//! Compares two huge sets of facts about accounts in a few kilobytes, and names the accounts that
//! differ. Its nearest relative is the invertible Bloom lookup table.
//!
//! A fact is hashed with the cluster's key. One set adds its hashes and the other subtracts them,
//! each in the cell of its account, so equal sets leave every cell at zero in any order. A cell
//! also sums each hash times its account's number. If only one account in a cell is wrong, dividing
//! the two sums gives its number. A difference goes unnoticed about once in 2^60.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Placement};

const CELLS: usize = 256;
/// Leaves room for a few hashes times any account number to add up without wrapping.
const HASH_BITS: u32 = 60;
const NAMED_IN_TEXT_MAX: usize = 10;

/// The cells are stored in rows, because serde supports no array longer than 32.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Sketch(Box<[[Cell; 32]; CELLS / 32]>);

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
struct Cell {
    hashes: i128,
    weighted: i128,
}

/// The accounts on which two collections differ.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Suspects {
    pub named: Vec<AccountId>,
    /// At least so many more differ, but share their cells.
    pub unnamed: usize,
}

/// Something that is said of one account.
#[derive(Clone, Copy)]
pub struct Fact {
    account: AccountId,
    hash: i128,
}

impl Fact {
    pub fn new<const N: usize>(key: &Placement, account: AccountId, details: [u64; N]) -> Self {
        let mut words = [account.get().to_le_bytes(); 8];
        words[1..=N].copy_from_slice(&details.map(u64::to_le_bytes));
        Self { account, hash: (key.hash(words[..=N].as_flattened()) >> (64 - HASH_BITS)).into() }
    }
}

impl Sketch {
    pub fn add(&mut self, Fact { account, hash }: Fact) {
        self.0.as_flattened_mut()[cell_of(account)]
            .add(Cell { hashes: hash, weighted: hash * i128::from(account.get()) });
    }

    pub fn remove(&mut self, fact: Fact) {
        self.add(Fact { hash: -fact.hash, ..fact });
    }

    pub fn merge(&mut self, other: &Self) {
        self.0
            .as_flattened_mut()
            .iter_mut()
            .zip(other.0.as_flattened())
            .for_each(|(cell, &other)| cell.add(other));
    }

    /// `None` if the two hold the same facts.
    pub fn differences_from(&self, other: &Self) -> Option<Suspects> {
        let mut suspects = Suspects::default();
        let pairs = self.0.as_flattened().iter().zip(other.0.as_flattened());
        for (place, (ours, theirs)) in pairs.enumerate().filter(|(_, (a, b))| a != b) {
            let hashes = ours.hashes.wrapping_sub(theirs.hashes);
            let difference = Cell { hashes, weighted: ours.weighted.wrapping_sub(theirs.weighted) };
            match difference.sole_account().filter(|&account| cell_of(account) == place) {
                Some(account) => suspects.named.push(account),
                None => suspects.unnamed += 1,
            }
        }
        suspects.named.sort_unstable();
        (suspects != Suspects::default()).then_some(suspects)
    }

    /// `None` if all that was added was also removed.
    pub fn remainder(&self) -> Option<Suspects> {
        self.differences_from(&Self::default())
    }
}

impl Cell {
    fn add(&mut self, other: Self) {
        self.hashes = self.hashes.wrapping_add(other.hashes);
        self.weighted = self.weighted.wrapping_add(other.weighted);
    }

    fn sole_account(self) -> Option<AccountId> {
        (self.weighted.checked_rem(self.hashes)? == 0).then_some(())?;
        u64::try_from(self.weighted / self.hashes).ok()?.try_into().ok()
    }
}

/// Account numbers are often multiples of something, so their low bits will not do.
fn cell_of(account: AccountId) -> usize {
    (account.get().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - CELLS.ilog2())) as usize
}

impl fmt::Display for Suspects {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown: Vec<_> =
            self.named.iter().take(NAMED_IN_TEXT_MAX).map(AccountId::to_string).collect();
        match (shown.len(), self.named.len() - shown.len() + self.unnamed) {
            (0, more) => write!(formatter, "at least {more} of the accounts (too many to name)"),
            (1, 0) => write!(formatter, "account {}", shown[0]),
            (_, 0) => write!(formatter, "accounts {}", shown.join(", ")),
            (_, more) => {
                write!(formatter, "accounts {} and at least {more} more", shown.join(", "))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sketch(accounts: impl Iterator<Item = u64>, balance: impl Fn(u64) -> u64) -> Sketch {
        let (key, mut sketch) =
            (Placement { key: [7; 16], partitions: 1.try_into().unwrap() }, Sketch::default());
        accounts.for_each(|it| sketch.add(Fact::new(&key, it.try_into().unwrap(), [balance(it)])));
        sketch
    }

    #[test]
    fn an_account_that_is_wrong_or_missing_is_named_among_many() {
        let accounts = || (1..=100_000).map(|number| number << 40).chain([u64::MAX]);
        let truth = sketch(accounts(), |_| 5);
        assert_eq!(sketch(accounts().rev(), |_| 5).differences_from(&truth), None);
        let spoiled =
            sketch(accounts().filter(|&it| it != 3 << 40), |it| if it == u64::MAX { 6 } else { 5 });
        let suspects = spoiled.differences_from(&truth).unwrap();
        assert_eq!(suspects.to_string(), format!("accounts {}, {}", 3_u64 << 40, u64::MAX));
    }

    #[test]
    fn too_many_to_name_are_counted_and_no_sound_account_is_blamed() {
        let spoiled = sketch(1..=10_000, |it| it % 10 / 9);
        let suspects = spoiled.differences_from(&sketch(1..=10_000, |_| 0)).unwrap();
        assert!(
            suspects.unnamed > 0 && suspects.named.iter().all(|it| it.get() % 10 == 9),
            "{suspects:?}"
        );
    }
}
