//! Checks that a lookup shows a payment only to its parties, and shows its true terms and every step that
//! was known before the call.

use model::StepKey;
use model::StepOutcome::Declined;
use service::StepResult;

use super::story::{Step, Story};
use super::{Breach, require};
use crate::Promise::Lookups;
use crate::{Found, StepLookup};

impl Story<'_> {
    pub fn check_lookups(&self) -> Result<(), Breach> {
        self.history.finds.iter().try_for_each(|find| self.check_find(find))?;
        let Some(known) = self.steps.iter().map(|it| it.shown.seen).min() else { return Ok(()) };
        self.history.lookups.iter().try_for_each(|lookup| {
            let is_right = match lookup.found {
                Found::Nothing => lookup.sent <= known,
                Found::Forbidden => !self.judge.acts_for(lookup.caller, self.terms.payment.debit),
                Found::Decision(_) => true,
            };
            let how = format_args!("it was known at {known}, and yet there was {lookup:?}");
            require(is_right, Lookups, how)
        })
    }

    fn check_find(&self, find: &StepLookup) -> Result<(), Breach> {
        let acts_for = |account| self.judge.acts_for(find.caller, account);
        let is_payee = acts_for(self.first_leg().credit);
        let is_declined = find.steps.first().is_none_or(|it| matches!(it.outcome, Declined(_)));
        let is_party = acts_for(self.terms.payment.debit) || is_payee && !is_declined;
        require(is_party, Lookups, format_args!("the caller is no party to it: {find:?}"))?;
        let how = format_args!("it began as {:?}, and yet there was {find:?}", self.terms);
        require(find.terms == self.terms, Lookups, how)?;
        for step @ Step { shown, .. } in &self.steps {
            let is_hidden =
                shown.number > StepKey::ENDING && matches!(shown.outcome, Declined(_)) && !is_payee;
            let is_right = match find.steps.iter().find(|it| it.number == shown.number) {
                Some(found) => {
                    !is_hidden && step.sent <= find.answered && self.is_same(step, found)
                }
                None => is_hidden || shown.number > 0 && find.sent <= shown.seen,
            };
            require(is_right, Lookups, format_args!("{shown}, and yet there was {find:?}"))?;
        }
        // Once the payee's feed has been read to its end, only a declined return can have gone unseen.
        let is_all_seen = self.judge.feed_end(self.first_leg().credit).is_some();
        let is_unseen =
            |it: &StepResult| self.step(it.number).is_none() && !matches!(it.outcome, Declined(_));
        let how = format_args!("the payee's feed lacks a step of {find:?}");
        require(!is_all_seen || !find.steps.iter().any(is_unseen), Lookups, how)
    }

    fn is_same(&self, Step { shown, .. }: &Step, found: &StepResult) -> bool {
        let amount = self.movement(shown.follow_up).1.first().amount;
        (found.outcome, found.time, found.expires, found.amount)
            == (shown.outcome, shown.time, shown.expires, amount)
    }
}
