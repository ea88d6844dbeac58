//! The debit partition's prepare step in two-phase commit: reserving funds without locking the
//! account (promise P3), and declining only a debit that truly does not fit (promise P6).
//!
//! A reservation sets an amount aside, so any number of them can be open on a hot account. A debit
//! that fits only if some of them are released can be neither reserved nor declined yet. It is
//! *parked* in the account's queue until they finish.
//!
//! An operator's change can depend on open reservations in the same way. It *halts* the queue, so
//! that new debits cannot keep it waiting for ever.
//!
//! Invariant: an account's balance and overdraft limit cover all its reservations. Otherwise a
//! transfer whose credit has committed could find no money to debit.

use serde::{Deserialize, Serialize};

use crate::commit::coordinator::DebitVote;
use crate::{Account, AccountId, AdminOpId, Amount, Change, DeclineReason, Map, Request, Transfer};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Reservations {
    holds: Map<Transfer, Hold>,
    /// There is a queue only for an account that has a reservation or is halted.
    queues: Map<AccountId, AccountQueue>,
    /// Reservations are numbered in the order in which they were made.
    next_number: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
enum Hold {
    Parked,
    Reserved { number: u64 },
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct AccountQueue {
    reserved: i128,
    reservations: u32,
    /// The sum of the credits since the queue was created.
    credited: i128,
    /// Oldest first.
    parked: Vec<Parked>,
    /// No debit leaves the queue until all these changes have been made or refused.
    halted_for: Vec<(AdminOpId, Change)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
struct Parked {
    request: Request,
    credited_on_arrival: i128,
    open_on_arrival: OpenReservations,
}

/// The reservations that were open on one account at some instant, and have yet to end.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct OpenReservations {
    pub numbers_below: u64,
    pub left: u32,
}

/// A reservation that has been posted or released.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct EndedDebit {
    pub(crate) account: AccountId,
    pub(crate) posted: Option<Amount>,
    pub(crate) number: u64,
}

impl EndedDebit {
    fn of(hold: Option<Hold>, transfer: Transfer, settled: bool) -> Self {
        let Some(Hold::Reserved { number }) = hold else {
            panic!("only a reservation is ended: {transfer:?}")
        };
        Self { account: transfer.debit, posted: settled.then_some(transfer.amount), number }
    }
}

impl Reservations {
    pub fn held(&self) -> usize {
        self.holds.len()
    }

    pub fn open_on(&self, account: AccountId) -> OpenReservations {
        let left = self.queues.get(&account).map_or(0, |queue| queue.reservations);
        OpenReservations { numbers_below: self.next_number, left }
    }

    /// The sum that is set aside on an account.
    pub fn reserved(&self, account: AccountId) -> i128 {
        self.queues.get(&account).map_or(0, |queue| queue.reserved)
    }

    pub fn accounts_with_queues(&self) -> Vec<AccountId> {
        self.queues.keys().copied().collect()
    }

    pub fn reserved_transfers(&self) -> Vec<Transfer> {
        self.holds
            .iter()
            .filter(|(_, hold)| !matches!(hold, Hold::Parked))
            .map(|(&it, _)| it)
            .collect()
    }

    pub fn forget_parked(&mut self) {
        self.holds.retain(|_, hold| !matches!(hold, Hold::Parked));
        self.queues.values_mut().for_each(|queue| queue.parked.clear());
    }

    /// Puts a debit at the back of its account's queue, unless it is parked or reserved already.
    pub fn arrive(&mut self, request: Request) {
        let indexmap::map::Entry::Vacant(hold) = self.holds.entry(request.transfer) else { return };
        hold.insert(Hold::Parked);
        let queue = self.queues.entry(request.transfer.debit).or_default();
        let open_on_arrival =
            OpenReservations { numbers_below: self.next_number, left: queue.reservations };
        queue.parked.push(Parked { request, credited_on_arrival: queue.credited, open_on_arrival });
    }

    pub fn note_credit(&mut self, account: AccountId, amount: Amount) {
        if let Some(queue) = self.queues.get_mut(&account) {
            queue.credited += amount.wide();
        }
    }

    /// The account must have a reservation. [`Self::end`] returns the change with the last of them.
    pub fn halt(&mut self, account: AccountId, order: AdminOpId, change: Change) {
        self.queues[&account].halted_for.push((order, change));
    }

    pub fn resume(&mut self, account: AccountId, order: AdminOpId) {
        if let Some(queue) = self.queues.get_mut(&account) {
            queue.halted_for.retain(|&(other, _)| other != order);
        }
    }

    pub fn is_any_halted(&self) -> bool {
        self.queues.values().any(|queue| !queue.halted_for.is_empty())
    }

    /// What [`Self::end`] will return for this reservation.
    pub fn preview_end(&self, transfer: Transfer, settled: bool) -> EndedDebit {
        EndedDebit::of(self.holds.get(&transfer).copied(), transfer, settled)
    }

    /// Removes a reservation. Also returns the changes that have no reservation left to wait for.
    pub fn end(
        &mut self,
        transfer: Transfer,
        settled: bool,
    ) -> (EndedDebit, Vec<(AdminOpId, Change)>) {
        let ended = EndedDebit::of(self.holds.swap_remove(&transfer), transfer, settled);
        let queue = &mut self.queues[&transfer.debit];
        queue.reserved -= transfer.amount.wide();
        queue.reservations -= 1;
        for parked in &mut queue.parked {
            parked.open_on_arrival.left -=
                u32::from(ended.number < parked.open_on_arrival.numbers_below);
        }
        (ended, if queue.reservations == 0 { queue.halted_for.clone() } else { Vec::new() })
    }

    /// Votes on the parked debits that can leave the queue. Call it after each change to the
    /// account.
    pub fn review(&mut self, account: Account, mut vote: impl FnMut(Request, DebitVote)) {
        let Some(queue) =
            self.queues.get_mut(&account.id).filter(|queue| queue.halted_for.is_empty())
        else {
            return;
        };
        let spendable = account.balance.spendable(account.limit);
        let mut hold_back_later = false;
        queue.parked.retain(|&Parked { request, credited_on_arrival, open_on_arrival }| {
            let amount = request.transfer.amount.wide();
            // Waiting for later credits too would keep a debit parked for as long as they flow.
            let ceiling = spendable - (queue.credited - credited_on_arrival);
            let verdict = if let Some(reason) = account.status.refusal() {
                DebitVote::Declined(reason)
            } else if amount <= spendable - queue.reserved && !hold_back_later {
                DebitVote::Reserved
            } else if amount > ceiling {
                DebitVote::Declined(DeclineReason::InsufficientFunds)
            } else {
                // Once only later debits stand in this one's way, no more may overtake it, or it
                // could starve.
                hold_back_later |= open_on_arrival.left == 0;
                return true;
            };
            if verdict == DebitVote::Reserved {
                self.holds[&request.transfer] = Hold::Reserved { number: self.next_number };
                self.next_number += 1;
                queue.reserved += amount;
                queue.reservations += 1;
            } else {
                self.holds.swap_remove(&request.transfer);
            }
            vote(request, verdict);
            false
        });
        if queue.reservations == 0 {
            assert_eq!(queue.reserved, 0, "money is set aside without a reservation");
            assert!(queue.parked.is_empty(), "a debit waits only for reservations");
            self.queues.swap_remove(&account.id);
        }
    }
}
