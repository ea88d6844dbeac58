//! Finds the accounts of all the requests of a pass at once, and warms the CPU's cache with what else they will
//! touch, so that their misses overlap.
//!
//! Finding a row takes a chain of misses: a slot of an index, and then the row. So each function asks for all
//! the slots first, and for the rows only when those have had time to arrive.
//!
//! Invariant: no outcome depends on what is prefetched.

use model::StepKey;

use crate::books::account_table::RowNumber;
use crate::messages::Requests;
use crate::passes::transfers::CreditRows;
use crate::{Books, Command, Entry, StepRequest};

impl Books {
    /// Begins the first pass. The third still finds most of this in the cache.
    pub(crate) fn find_credits(&self, requests: &[&Requests]) -> CreditRows {
        let ids = requests.iter().flat_map(|it| &it.ids).map(|it| it.transfer.id);
        self.prefetch_ids(ids.clone());
        self.state.payments.window.prefetch(ids.map(StepKey::first));
        let credits = requests.iter().flat_map(|it| &it.credits).map(|transfer| transfer.credit);
        self.prefetch_reserved_room(credits.clone());
        CreditRows { transfers: self.accounts.find_all(credits), legs: self.find_legs(requests) }
    }

    /// It also fetches each step's key and its basis, and each leg's reservation.
    fn find_legs(&self, requests: &[&Requests]) -> Vec<Option<RowNumber>> {
        let steps = requests.iter().filter_map(|it| it.steps.as_deref());
        if steps.clone().next().is_none() {
            return Vec::new();
        }
        let legs = steps.clone().flat_map(|it| &it.legs);
        let legs = legs.filter_map(|request| Some((request.leg()?.credit, &request.step)));
        let credits = legs.clone().map(|(credit, _)| credit);
        let keys = steps.flat_map(|it| &it.keys);
        let basis_of = |StepRequest { step, basis, .. }: &StepRequest| {
            Some(StepKey { number: basis.as_ref()?.number, id: step.payment.id })
        };
        self.prefetch_slots_of_steps(keys.clone().map(|request| request.step.key()));
        self.prefetch_slots_of_steps(keys.clone().filter_map(basis_of));
        self.prefetch_reserved_room(credits.clone());
        legs.clone().for_each(|(to, step)| self.prefetch_slot_of_reservation(to, step.payment.id));
        let rows = self.accounts.find_all(credits);
        self.state.payments.window.prefetch_decisions(keys.filter_map(basis_of));
        for (credit, step) in legs.filter(|(_, step)| step.ends_a_hold()) {
            self.prefetch_reservation(credit, step.payment.id);
        }
        rows
    }

    /// For the second pass: the account of each transfer that is not ordered.
    pub(crate) fn find_debits(&self, entry: &Entry) -> Vec<Option<RowNumber>> {
        let own = entry.commands.iter().filter(|it| !it.is_ordered()).filter_map(Command::request);
        let debits = own.map(|it| it.transfer.debit);
        self.prefetch_held(debits.clone());
        let rows = self.accounts.find_all(debits);
        self.state.skip_links.prefetch(self.accounts.last_records(&rows));
        rows
    }

    /// Likewise for each step, with its hold.
    pub(crate) fn find_payers(&self, entry: &Entry) -> Vec<Option<RowNumber>> {
        let steps = entry.commands.iter().filter_map(Command::step);
        if steps.clone().next().is_none() {
            return Vec::new();
        }
        let payers = steps.clone().map(|request| request.step.payment.debit);
        self.prefetch_held(payers.clone());
        for StepRequest { step, basis, .. } in steps.clone() {
            let expires = step.expires_if_held_at(self.time()).or(basis.and_then(|it| it.expires));
            expires
                .into_iter()
                .for_each(|time| self.prefetch_slot_of_hold((time, step.payment.id)));
        }
        let rows = self.accounts.find_all(payers);
        for StepRequest { step, basis, .. } in steps {
            if let Some(expires) = basis.and_then(|basis| basis.expires) {
                self.prefetch_hold((expires, step.payment.id));
            }
        }
        self.state.skip_links.prefetch(self.accounts.last_records(&rows));
        rows
    }

    /// The other partitions' passes have driven some of what the first pass fetched out of the cache.
    pub(crate) fn prefetch_for_third_pass(&self, requests: &[&Requests], rows: &CreditRows) {
        self.prefetch_ids(requests.iter().flat_map(|it| &it.ids).map(|it| it.transfer.id));
        for rows in [&rows.transfers, &rows.legs] {
            self.state.skip_links.prefetch(self.accounts.last_records(rows));
        }
    }
}
