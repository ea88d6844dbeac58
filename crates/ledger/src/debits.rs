//! The debit side: reserving funds without locking the account (P3), and declining only what truly
//! does not fit (P6).
//!
//! A reservation is a sum set aside, so any number of them can be open on a hot account. A debit that
//! fits only if some of them are released can be neither reserved nor declined yet, and is parked.
//! An operator's change can hang on them likewise. It halts the line, so that it waits for no newcomer.
//! Invariant: an account's balance and limit cover all its reservations.

use serde::{Deserialize, Serialize};

use crate::join::DebitVote;
use crate::{Account, AccountId, Amount, Change, DeclineReason, Map, OrderId, Request, Transfer};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Debits {
    holds: Map<Transfer, Hold>,
    /// Only for the accounts that have a reservation, or are halted.
    lines: Map<AccountId, Line>,
    /// Reservations are numbered in the order in which they were made.
    next_number: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
enum Hold {
    Parked,
    Reserved { number: u64 },
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Line {
    reserved: i128,
    reservations: u32,
    /// The sum of the credits since the line formed.
    credited: i128,
    /// Oldest first.
    parked: Vec<Parked>,
    /// No debit leaves the line until all these have been made or refused.
    halted_for: Vec<(OrderId, Change)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
struct Parked {
    request: Request,
    credited_on_arrival: i128,
    found: Found,
}

/// The reservations that were open on one account at some instant, and have yet to end.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct Found {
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

impl Debits {
    pub fn held(&self) -> usize {
        self.holds.len()
    }

    pub fn found(&self, account: AccountId) -> Found {
        let left = self.lines.get(&account).map_or(0, |line| line.reservations);
        Found { numbers_below: self.next_number, left }
    }

    /// The sum that is set aside on an account.
    pub fn reserved(&self, account: AccountId) -> i128 {
        self.lines.get(&account).map_or(0, |line| line.reserved)
    }

    pub fn accounts_with_lines(&self) -> Vec<AccountId> {
        self.lines.keys().copied().collect()
    }

    pub fn reservations(&self) -> Vec<Transfer> {
        self.holds.iter().filter(|(_, hold)| !matches!(hold, Hold::Parked)).map(|(&it, _)| it).collect()
    }

    pub fn forget_parked(&mut self) {
        self.holds.retain(|_, hold| !matches!(hold, Hold::Parked));
        self.lines.values_mut().for_each(|line| line.parked.clear());
    }

    /// Puts a debit at the back of its account's line, unless it is parked or reserved already.
    pub fn arrive(&mut self, request: Request) {
        let indexmap::map::Entry::Vacant(hold) = self.holds.entry(request.transfer) else { return };
        hold.insert(Hold::Parked);
        let line = self.lines.entry(request.transfer.debit).or_default();
        let found = Found { numbers_below: self.next_number, left: line.reservations };
        line.parked.push(Parked { request, credited_on_arrival: line.credited, found });
    }

    pub fn note_credit(&mut self, account: AccountId, amount: Amount) {
        if let Some(line) = self.lines.get_mut(&account) {
            line.credited += amount.wide();
        }
    }

    /// The account must have a reservation. [`Self::end`] returns the change with the last of them.
    pub fn halt(&mut self, account: AccountId, order: OrderId, change: Change) {
        self.lines[&account].halted_for.push((order, change));
    }

    pub fn resume(&mut self, account: AccountId, order: OrderId) {
        if let Some(line) = self.lines.get_mut(&account) {
            line.halted_for.retain(|&(other, _)| other != order);
        }
    }

    pub fn is_any_halted(&self) -> bool {
        self.lines.values().any(|line| !line.halted_for.is_empty())
    }

    /// How [`Self::end`] will end it.
    pub fn ending(&self, transfer: Transfer, settled: bool) -> EndedDebit {
        EndedDebit::of(self.holds.get(&transfer).copied(), transfer, settled)
    }

    /// Also returns the changes that have no reservation left to wait for.
    pub fn end(&mut self, transfer: Transfer, settled: bool) -> (EndedDebit, Vec<(OrderId, Change)>) {
        let ended = EndedDebit::of(self.holds.swap_remove(&transfer), transfer, settled);
        let line = &mut self.lines[&transfer.debit];
        line.reserved -= transfer.amount.wide();
        line.reservations -= 1;
        for parked in &mut line.parked {
            parked.found.left -= u32::from(ended.number < parked.found.numbers_below);
        }
        (ended, if line.reservations == 0 { line.halted_for.clone() } else { Vec::new() })
    }

    /// Votes on the parked debits that can leave the line. Call it after each change to the account.
    pub fn review(&mut self, account: Account, mut vote: impl FnMut(Request, DebitVote)) {
        let Some(line) = self.lines.get_mut(&account.id).filter(|line| line.halted_for.is_empty()) else {
            return;
        };
        let spendable = account.balance.spendable(account.limit);
        let mut barred = false;
        line.parked.retain(|&Parked { request, credited_on_arrival, found }| {
            let amount = request.transfer.amount.wide();
            // Waiting for later credits too would keep a debit parked for as long as they flow.
            let ceiling = spendable - (line.credited - credited_on_arrival);
            let verdict = if let Some(reason) = account.status.refusal() {
                DebitVote::Declined(reason)
            } else if amount <= spendable - line.reserved && !barred {
                DebitVote::Reserved
            } else if amount > ceiling {
                DebitVote::Declined(DeclineReason::InsufficientFunds)
            } else {
                // Once only newcomers stand in its way, it lets no more pass, or it could starve.
                barred |= found.left == 0;
                return true;
            };
            if verdict == DebitVote::Reserved {
                self.holds[&request.transfer] = Hold::Reserved { number: self.next_number };
                self.next_number += 1;
                line.reserved += amount;
                line.reservations += 1;
            } else {
                self.holds.swap_remove(&request.transfer);
            }
            vote(request, verdict);
            false
        });
        if line.reservations == 0 {
            assert!(line.parked.is_empty(), "a debit waits only for reservations");
            self.lines.swap_remove(&account.id);
        }
    }
}
