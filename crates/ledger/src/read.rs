//! Balance reads that reflect every acknowledged transfer (P4).
//!
//! A transfer is acknowledged at its credit, while its debit is still only reserved. So a read is worth
//! the balance on arrival, less those reservations it found that go on to be posted. Taking the balance
//! at the end of the wait instead would mix in later credits without the debits that came before them.
//! Reads are not logged: they follow one replica's events, and are lost with it.

use crate::debits::Found;
use crate::{Account, AccountId, EndedDebit, Map, Partition};

/// The reads that wait, each for a reader of type `R`.
#[derive(Debug)]
pub struct Reads<R> {
    waiting: Map<AccountId, Vec<Read<R>>>,
    count: usize,
}

#[derive(Debug)]
struct Read<R> {
    reader: R,
    account: Account,
    found: Found,
}

impl<R> Default for Reads<R> {
    fn default() -> Self {
        Self { waiting: Map::default(), count: 0 }
    }
}

impl<R> Reads<R> {
    pub fn waiting(&self) -> usize {
        self.count
    }

    /// The partition must have applied all that was acknowledged before the read began, and `follow`
    /// must have had all its events. An unknown account is answered with `None`.
    pub fn begin(
        &mut self,
        partition: &Partition,
        id: AccountId,
        reader: R,
        answer: impl FnOnce(R, Option<Account>),
    ) {
        let found = partition.state.debits.found(id);
        match partition.account(id) {
            Some(account) if !found.all_ended() => {
                self.waiting.entry(id).or_default().push(Read { reader, account, found });
                self.count += 1;
            }
            account => answer(reader, account),
        }
    }

    pub fn follow(&mut self, ended: &EndedDebit, mut answer: impl FnMut(R, Option<Account>)) {
        let Some(reads) = self.waiting.get_mut(&ended.account) else { return };
        for Read { account, found, .. } in reads.iter_mut() {
            if found.cross_off(ended)
                && let Some(amount) = ended.posted
            {
                account.balance = account.balance.debit(amount, account.limit).expect("it was reserved");
            }
        }
        for read in reads.extract_if(.., |read| read.found.all_ended()) {
            self.count -= 1;
            answer(read.reader, Some(read.account));
        }
        if reads.is_empty() {
            self.waiting.swap_remove(&ended.account);
        }
    }
}
