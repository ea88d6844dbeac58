//! Linearizable balance reads: a read reflects every transfer that was acknowledged before it began
//! (promise P4).
//!
//! A transfer is acknowledged while its debit is still only reserved, so the stored balance can be
//! too high. A read therefore notes the balance when it arrives, waits for the reservations that
//! are open at that moment, and subtracts those that are posted.
//!
//! It would be wrong to return the balance at the end of the wait instead. That balance could
//! include a later credit without a debit that came before that credit.
//!
//! Reads are not logged. They follow one replica's events, and are lost if that replica fails.

use std::collections::VecDeque;

use crate::{Account, AccountId, Balance, EndedDebit, Foresight, Map, Partition};

/// The reads that are waiting for reservations. `R` identifies the caller to be answered.
#[derive(Debug)]
pub struct Reads<R> {
    queues: Map<AccountId, Queue<R>>,
    count: usize,
}

/// The waiting reads of one account.
///
/// A read waits for every reservation that earlier reads still wait for. Reads therefore finish in
/// order, and each reservation is charged only to the first read that saw it. Visiting every read
/// whenever a reservation ends would take quadratic time on a hot account, just when it has fallen
/// behind.
#[derive(Debug)]
struct Queue<R> {
    reads: VecDeque<Read<R>>,
    /// The sum of the reads' `left`.
    left: u32,
    /// The sum of `posted` over all reads since the queue formed, and over the finished ones.
    posted: i128,
    posted_for_finished: i128,
}

#[derive(Debug)]
struct Read<R> {
    reader: R,
    account: Account,
    /// The read waits only for reservations with a lower number than this.
    numbers_below: u64,
    /// The queue's `posted` when the read arrived. `account` reflects that much already.
    posted_before: i128,
    /// Of the reservations charged to this read: how many are open, and the sum of those posted.
    left: u32,
    posted: i128,
}

impl<R> Default for Reads<R> {
    fn default() -> Self {
        Self { queues: Map::default(), count: 0 }
    }
}

impl<R> Reads<R> {
    pub fn waiting(&self) -> usize {
        self.count
    }

    /// Starts a read, and answers it at once if the account has no open reservation. An unknown
    /// account is answered with `None`.
    ///
    /// To avoid a stale read, everything that was acknowledged before the read began must have been
    /// applied or be known to `early_ack`, and [`Self::follow`] must have been given every finished
    /// debit.
    pub fn begin(
        &mut self,
        partition: &Partition,
        early_ack: &Foresight,
        id: AccountId,
        reader: R,
        answer: impl FnOnce(R, Option<Account>),
    ) {
        let (account, open) = early_ack.view(partition, id);
        let account = match account {
            Some(account) if open.left > 0 => account,
            account => return answer(reader, account),
        };
        let empty = || Queue { reads: VecDeque::new(), left: 0, posted: 0, posted_for_finished: 0 };
        let queue = self.queues.entry(id).or_insert_with(empty);
        let (numbers_below, left) = (open.numbers_below, open.left - queue.left);
        queue.reads.push_back(Read {
            reader,
            account,
            numbers_below,
            posted_before: queue.posted,
            left,
            posted: 0,
        });
        queue.left = open.left;
        self.count += 1;
    }

    /// Accounts for a finished reservation, and answers the reads that have nothing left to wait
    /// for.
    pub fn follow(&mut self, ended: &EndedDebit, mut answer: impl FnMut(R, Option<Account>)) {
        let Some(queue) = self.queues.get_mut(&ended.account) else { return };
        let first_finder = queue.reads.partition_point(|read| read.numbers_below <= ended.number);
        let Some(read) = queue.reads.get_mut(first_finder) else { return };
        let amount = ended.posted.map_or(0, |amount| amount.wide());
        (read.left, read.posted) = (read.left - 1, read.posted + amount);
        (queue.left, queue.posted) = (queue.left - 1, queue.posted + amount);

        while let Some(read) = queue.reads.pop_front_if(|read| read.left == 0) {
            queue.posted_for_finished += read.posted;
            let balance = i128::from(read.account.balance.0)
                - (queue.posted_for_finished - read.posted_before);
            let balance = Balance(balance.try_into().expect("reservations stay within the limit"));
            answer(read.reader, Some(Account { balance, ..read.account }));
            self.count -= 1;
        }
        if queue.reads.is_empty() {
            self.queues.swap_remove(&ended.account);
        }
    }
}
