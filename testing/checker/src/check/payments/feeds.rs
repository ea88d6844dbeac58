//! Checks that the parties' feeds show each step of a payment once and whole, with its reference.

use model::StepOutcome::{Declined, Expired, Settled};
use model::{HoldNews, Leg, Movement, Notice, StepKey, Timestamp};

use super::sightings::{self, cause};
use super::story::{Step, Story};
use super::{Breach, SeenNotice, require};
use crate::Promise::{Feeds, P9, P12};
use crate::check::feeds::SeenPosting;

impl Story<'_> {
    pub fn check_postings(&self) -> Result<(), Breach> {
        for Step { shown, .. } in self.steps.iter().filter(|it| it.shown.outcome == Settled) {
            let (debit, legs) = self.movement(shown.follow_up);
            let whole = if legs.as_slice().len() > 1 { P12 } else { Feeds };
            let mut unseen = Vec::new();
            for (leg, &Leg { credit, amount }) in (0..).zip(legs.as_slice()) {
                let change = amount.get().cast_signed();
                unseen.extend([
                    (leg, debit, Some(credit), -change),
                    (leg, credit, Some(debit), change),
                ]);
            }
            let is_ours = |it: &&SeenPosting| cause(it).step_number() == shown.number;
            let mut first_cutoff = None;
            for seen in self.history.postings.iter().filter(is_ours) {
                let Movement { account, counterparty, change, cutoff, .. } = seen.posting;
                let reference = seen.detail.as_ref().map(|it| it.reference).unwrap_or_default();
                let how = format_args!("{seen}, with {reference:?}");
                require(reference == self.terms.payment.reference, P9, how)?;
                let side = (cause(seen).leg(), account, counterparty, change);
                let is_due = unseen.extract_if(.., |it| *it == side).count() == 1;
                let how = format_args!("{seen}, which is no leg of its step, or is shown twice");
                require(is_due, Feeds, how)?;
                let how = format_args!("{seen}, and another of its step is in another cut-off");
                require(*first_cutoff.get_or_insert(cutoff) == cutoff, whole, how)?;
            }
            for (leg, account, ..) in unseen {
                let how =
                    format_args!("{shown}, and the feed lacks leg {leg} for account {account}");
                require(self.judge.feed_end(account).is_none(), whole, how)?;
            }
        }
        Ok(())
    }

    pub fn check_notices(&self) -> Result<(), Breach> {
        for Step { shown, .. } in &self.steps {
            if matches!((shown.number, shown.outcome), (_, Settled) | (0 | 2.., Declined(_))) {
                continue;
            }
            let (payer, legs) = self.movement(shown.follow_up);
            let mut untold = vec![payer, legs.first().credit];
            let is_ours = |it: &&SeenNotice| sightings::of_notice(it).number == shown.number;
            for seen in self.history.notices.iter().filter(is_ours) {
                let Notice { account, hold, .. } = seen.notice;
                let HoldNews { debit, first, total, reference, .. } = hold;
                require(reference == self.terms.payment.reference, P9, format_args!("{seen:?}"))?;
                let is_true = (debit, first, total) == (payer, legs.first(), legs.total())
                    && self.judge.owners.get(&account) == Some(&seen.member)
                    && untold.extract_if(.., |it| *it == account).count() == 1;
                require(is_true, Feeds, format_args!("{seen:?} is untrue, or is shown twice"))?;
            }
            let grace = if shown.outcome == Expired { super::EXPIRY_GRACE_NS } else { 0 };
            for account in untold {
                let end = self.judge.feed_end(account);
                let is_owed = end.is_some_and(|end| end.0.saturating_sub(shown.seen.0) >= grace);
                let how = format_args!("{shown}, and the feed lacks that for account {account}");
                require(!is_owed, Feeds, how)?;
            }
        }
        Ok(())
    }

    /// When the hold expires, if it has no end even in the whole of its payer's feed.
    pub fn unended(&self) -> Option<Timestamp> {
        let expires = self.expires().filter(|_| self.step(StepKey::ENDING).is_none())?;
        self.judge.feed_end(self.terms.payment.debit).map(|_| expires)
    }
}
