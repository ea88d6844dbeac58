//! Finds the accounts of all the requests of a pass at once, and warms the CPU's cache with what else they will
//! touch, so that their misses overlap.
//!
//! Finding a row takes a chain of misses: a slot of an index, and then the row. So each function asks for all
//! the slots first, and for the rows only when those have had time to arrive.
//!
//! Invariant: no outcome depends on what is prefetched.

use model::{PaymentStep, StepAction, StepKey};

use crate::books::account_table::RowNumber;
use crate::cache::{FEW, Few, prefetch};
use crate::messages::Requests;
use crate::passes::transfers::CreditRows;
use crate::{Books, Command, Entry, StepRequest};

/// What a pass will probably write for an account.
#[derive(Clone, Copy, PartialEq)]
enum Item {
    Posting,
    Notice,
}

impl Item {
    fn of(step: &PaymentStep) -> Self {
        match step.action {
            StepAction::Hold(..) | StepAction::Void(_) => Self::Notice,
            _ => Self::Posting,
        }
    }
}

impl Books {
    /// Begins the first pass.
    pub(crate) fn find_credits(&self, requests: &[&Requests]) -> CreditRows {
        let ids = requests.iter().flat_map(|it| &it.ids).map(|it| it.transfer.id);
        self.prefetch_ids(ids.clone());
        self.state.payments.window.prefetch(ids.map(StepKey::first));
        let credits = requests.iter().flat_map(|it| &it.credits).map(|transfer| transfer.credit);
        CreditRows { transfers: self.accounts.find_all(credits), legs: self.find_legs(requests) }
    }

    /// It also fetches each step's key and its basis.
    fn find_legs(&self, requests: &[&Requests]) -> Vec<Option<RowNumber>> {
        let steps = requests.iter().filter_map(|it| it.steps.as_ref());
        if steps.clone().next().is_none() {
            return Vec::new();
        }
        let mut bases = Few::new();
        for StepRequest { step, basis, .. } in steps.clone().flat_map(|it| &it.keys) {
            self.prefetch_slots_of_step(step.key());
            if let Some(basis) = basis {
                let key = StepKey { number: basis.number, id: step.payment.id };
                self.state.payments.window.prefetch(std::iter::once(key));
                bases.push(key);
            }
        }
        let legs = steps.flat_map(|it| &it.legs);
        let rows = self.accounts.find_all(legs.filter_map(|request| Some(request.leg()?.credit)));
        bases.iter().for_each(|&key| self.state.payments.window.prefetch_digest(key));
        rows
    }

    /// For the second pass: the account of each transfer that is not ordered.
    pub(crate) fn find_debits(&self, entry: &Entry) -> Vec<Option<RowNumber>> {
        let own = entry.commands.iter().filter(|it| !it.is_ordered()).filter_map(Command::request);
        let debits = own.map(|it| it.transfer.debit);
        self.prefetch_held(debits.clone());
        let rows = self.accounts.find_all(debits);
        self.prefetch_for_booking(rows.iter().map(|&row| (row, Item::Posting)), false);
        rows
    }

    /// Likewise for each step, with its hold.
    pub(crate) fn find_payers(&self, entry: &Entry) -> Vec<Option<RowNumber>> {
        let (mut payers, mut items, mut endings) = (Few::new(), Few::new(), Few::new());
        let mut new_holds = 0_usize;
        for StepRequest { step, basis, .. } in entry.commands.iter().filter_map(Command::step) {
            payers.push(step.payment.debit);
            items.push(Item::of(step));
            if let Some(expires) = step.expires_if_held_at(self.time()) {
                self.prefetch_slot_of_hold((expires, step.payment.id));
                new_holds += 1;
            } else if let Some(expires) = basis.and_then(|it| it.expires) {
                self.prefetch_slot_of_hold((expires, step.payment.id));
                endings.push((expires, &step.payment.id));
            }
        }
        if payers.is_empty() {
            return Vec::new();
        }
        self.prefetch_held(payers.iter().copied());
        self.prefetch_room_for_holds(new_holds.saturating_sub(endings.len()));
        let rows = self.accounts.find_all(payers.iter().copied());
        endings.iter().for_each(|&(expires, &id)| self.prefetch_hold((expires, id)));
        self.prefetch_for_booking(rows.iter().copied().zip(items.iter().copied()), true);
        rows
    }

    /// The other partitions' passes have driven much of what the first pass fetched out of the cache by now.
    pub(crate) fn prefetch_for_third_pass(&self, requests: &[&Requests], rows: &CreditRows) {
        for &row in rows.transfers.iter().chain(&rows.legs).flatten() {
            prefetch(self.accounts.peek(row));
        }
        let ids = requests.iter().flat_map(|it| &it.ids).map(|it| it.transfer.id);
        self.state.dedup_window.prefetch_for_pushing(ids);
        let steps = requests.iter().filter_map(|it| it.steps.as_ref());
        let (mut items, mut endings) = (Few::new(), Few::new());
        for request in steps.clone().flat_map(|it| &it.legs) {
            let (step, Some(leg)) = (&request.step, request.leg()) else { continue };
            items.push(Item::of(step));
            self.prefetch_slot_of_reservation(leg.credit, step.payment.id);
            self.prefetch_reserved_room(std::iter::once(leg.credit));
            if step.ends_a_hold() {
                endings.push((leg.credit, &step.payment.id));
            }
        }
        self.prefetch_room_for_reservations((items.len() - endings.len()).min(FEW / 4));
        let keys = steps.flat_map(|it| &it.keys).map(|it| it.step.key());
        self.state.payments.window.prefetch_for_pushing(keys);
        endings.iter().for_each(|&(credit, &hold)| self.prefetch_reservation(credit, hold));
        let transfers = rows.transfers.iter().map(|&row| (row, Item::Posting));
        let legs = rows.legs.iter().copied().zip(items.iter().copied());
        self.prefetch_for_booking(transfers.chain(legs), false);
    }

    /// Fetches the sums, feeds and skip links that these accounts' postings and notices will change.
    fn prefetch_for_booking(
        &self,
        rows: impl Iterator<Item = (Option<RowNumber>, Item)>,
        are_payers_of_steps: bool,
    ) {
        let state = &self.state;
        let (mut members, mut busy) = (Few::new(), Few::new());
        rows.for_each(|(row, item)| {
            let Some(row) = row.map(|row| self.accounts.peek(row)) else { return };
            if item == Item::Posting && state.skip_links.may_have_run(row.last_record) {
                state.skip_links.prefetch_slots(row.id);
                busy.push(row.id);
            }
            // In a long pass most members come more than once, so fetching all of them would cost more than it saves.
            if members.len() == FEW {
                return;
            }
            members.push(row.member);
            state.feeds.0.prefetch(row.member);
            if are_payers_of_steps {
                state.payments.holds.prefetch_sums(row.member);
            }
            if item == Item::Posting {
                state.positions.members.prefetch(row.member);
                state.payments.running_totals.members.prefetch(row.member);
            }
        });
        members.iter().for_each(|&member| state.feeds.prefetch_roots(member));
        busy.iter().for_each(|&account| state.skip_links.prefetch_runs(account));
    }
}
