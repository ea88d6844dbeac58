//! Warms the CPU's cache for all the steps of a pass at once, so that their misses overlap.
//!
//! Invariant: no outcome depends on what is read here.

use model::{AccountId, StepKey};

use crate::messages::Requests;
use crate::{Books, Command, Entry};

impl Books {
    /// For the first pass: each step's key, its basis, and each leg's account.
    pub(crate) fn prefetch_requested_steps(&self, requests: &[&Requests]) {
        let steps = requests.iter().filter_map(|it| it.steps.as_deref());
        if steps.clone().next().is_none() {
            return;
        }
        let mut keys = Vec::with_capacity(steps.clone().map(|it| 2 * it.keys.len()).sum());
        for request in steps.clone().flat_map(|it| &it.keys) {
            let key = request.step.key();
            keys.push(key);
            keys.extend(request.basis.map(|basis| StepKey { number: basis.number, ..key }));
        }
        self.prefetch_steps(keys.iter().copied());
        let legs = steps.flat_map(|it| &it.legs).filter_map(|it| it.leg());
        self.prefetch_for_postings(legs.map(|leg| leg.credit));
    }

    /// For the second pass: each payer's account.
    pub(crate) fn prefetch_payers(&self, entry: &Entry) {
        let mut steps = entry.commands.iter().filter_map(Command::step).peekable();
        if steps.peek().is_some() {
            self.prefetch_for_postings(steps.map(|it| it.step.payment.debit));
        }
    }

    fn prefetch_for_postings(&self, accounts: impl Iterator<Item = AccountId>) {
        let rows = self.accounts.find_all(accounts);
        self.state.skip_links.prefetch(self.accounts.last_records(&rows));
    }
}
