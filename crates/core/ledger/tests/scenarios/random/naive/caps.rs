//! Net debit caps and stopped debits in the naive ledger. It has one figure for each member's headroom, and no slices.

use std::collections::{BTreeMap, BTreeSet};

use meridian_ledger::DeclineReason::DebitsStopped;
use meridian_ledger::StepAction::{Hold, Post, Void};
use meridian_ledger::StepOutcome::{Held, Settled};
use meridian_ledger::{
    Account, AccountId, CallRef, Cap, Change, DeclineReason, Event, MemberId, PaymentStep, Refusal,
    StepOutcome, StepRequest, TransferId,
};

use super::NaiveLedger;

#[derive(Default)]
pub(super) struct Caps {
    pub limits: BTreeMap<MemberId, Cap>,
    pub stopped: BTreeSet<MemberId>,
    /// What each capped member has left in the running epoch, whose credits count only if they are ordered.
    headroom: BTreeMap<MemberId, i128>,
    /// The members who have used some in that epoch.
    payers: BTreeSet<MemberId>,
    /// The requests that the product has answered in its third pass.
    bids: Vec<(CallRef, TransferId)>,
}

impl NaiveLedger {
    pub(super) fn control_risk(&mut self, change: Change) -> Result<(), Refusal> {
        let Caps { limits, stopped, .. } = &mut self.caps;
        match change {
            _ if !self.is_newest => return Err(Refusal::NotEnabled),
            Change::SetCap(member, cap) => _ = limits.insert(member, cap),
            Change::ClearCap(member) => _ = limits.remove(&member),
            Change::StopDebits(member) => _ = stopped.insert(member),
            Change::ResumeDebits(member) => _ = stopped.remove(&member),
            other => unreachable!("the workload has no {other:?}"),
        }
        Ok(())
    }

    pub(super) fn owner(&self, id: AccountId) -> Option<MemberId> {
        self.accounts.get(&id).map(|account| account.member)
    }

    pub(super) fn is_capped(&self, id: AccountId) -> bool {
        self.owner(id).is_some_and(|member| self.caps.limits.contains_key(&member))
    }

    pub(super) fn able_to_pay(&self, id: AccountId) -> Result<Account, DeclineReason> {
        let account = self.usable(id)?;
        if self.caps.stopped.contains(&account.member) { Err(DebitsStopped) } else { Ok(account) }
    }

    fn headroom(&self, member: MemberId) -> i128 {
        let position = self.position(member);
        self.caps.limits[&member].limit.wide()
            - (position.opening_balance + position.held - position.balance)
    }

    /// It runs once the epoch's holds have ended.
    pub(super) fn count_headroom(&mut self) {
        self.caps.headroom = self.caps.limits.keys().map(|&it| (it, self.headroom(it))).collect();
    }

    fn outgoing(&self, step: &PaymentStep) -> i128 {
        let payer = self.owner(step.payment.debit);
        let legs = step.payment.legs.as_slice().iter().filter(|leg| match step.action {
            Post | Void(_) => false,
            Hold(..) => true,
            _ => self.owner(leg.credit) != payer,
        });
        legs.map(|leg| i128::from(leg.amount.get())).sum()
    }

    pub(super) fn fits_cap(&mut self, step: &PaymentStep) -> bool {
        let (member, outgoing) = (self.accounts[&step.payment.debit].member, self.outgoing(step));
        let Some(&headroom) = self.caps.headroom.get(&member) else { return true };
        let edges = [
            (outgoing == 0 && headroom < 0, "own payment beyond the cap"),
            (outgoing > 0 && outgoing == headroom, "last of the headroom"),
            (
                outgoing > headroom && self.caps.payers.contains(&member),
                "headroom taken in the epoch",
            ),
        ];
        self.seen.extend(edges.into_iter().filter(|it| it.0).map(|it| it.1.into()));
        outgoing == 0 || outgoing <= headroom
    }

    pub(super) fn use_headroom(&mut self, step: &PaymentStep, outcome: StepOutcome) {
        let outgoing = if matches!(outcome, Settled | Held) { self.outgoing(step) } else { 0 };
        if let Some(member) = self.owner(step.payment.debit).filter(|_| outgoing > 0)
            && let Some(headroom) = self.caps.headroom.get_mut(&member)
        {
            *headroom -= outgoing;
            self.caps.payers.insert(member);
        }
    }

    /// A settled row of an ordered batch gives its payees headroom at once.
    pub(super) fn give_headroom(&mut self, debit: AccountId, credit: AccountId, amount: i128) {
        if let Some(member) = self.owner(credit).filter(|&it| Some(it) != self.owner(debit)) {
            self.caps.headroom.entry(member).and_modify(|it| *it += amount);
        }
    }

    /// Judges the first half of P14 by the accounts alone, once the epoch has been booked.
    pub(super) fn check_caps(&mut self) {
        self.caps.headroom.clear();
        for member in std::mem::take(&mut self.caps.payers) {
            assert!(self.headroom(member) >= 0, "P14: member {member} is past its cap");
        }
    }

    pub fn note_bids<'a>(&mut self, late_answers: impl Iterator<Item = &'a Event>) {
        let request = |event: &Event| match *event {
            Event::Decided(origin, it) => Some((origin, it.transfer.id)),
            Event::StepDecided(origin, ref it) => Some((origin, it.step.payment.id)),
            Event::Undecided(origin, id, _) => Some((origin, id)),
            _ => None,
        };
        self.caps.bids = late_answers.filter_map(request).collect();
    }

    pub(super) fn was_bid(&self, request: &StepRequest) -> bool {
        !matches!(request.step.action, Post | Void(_))
            && self.caps.bids.contains(&(request.origin, request.step.payment.id))
    }
}
