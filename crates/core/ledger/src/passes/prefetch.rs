//! Warms the CPU's cache for all the requests of a pass at once, so that their misses overlap.
//!
//! Finding a row takes a chain of misses: a slot of an index, and then the row. So each function asks for all
//! the slots first, and for the rows only when those have had time to arrive.
//!
//! Invariant: no outcome depends on what is read here.

use model::StepKey;

use crate::messages::Requests;
use crate::{Books, Command, Entry, StepRequest};

impl Books {
    /// For the first pass: each step's key and its basis, and each leg's account and reservation. The third
    /// pass still finds those in the cache.
    pub(crate) fn prefetch_requested_steps(&self, requests: &[&Requests]) {
        let steps = requests.iter().filter_map(|it| it.steps.as_deref());
        if steps.clone().next().is_none() {
            return;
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
        self.state.skip_links.prefetch(self.accounts.last_records(&rows));
    }

    /// For the second pass: each payer's account and its hold.
    pub(crate) fn prefetch_payers(&self, entry: &Entry) {
        let steps = entry.commands.iter().filter_map(Command::step);
        if steps.clone().next().is_none() {
            return;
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
    }
}
