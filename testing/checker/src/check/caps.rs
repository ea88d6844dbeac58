//! Checks the net debit caps (P14) and stopped debits (P15), for the members that an operator has ever given either.
//!
//! A member's net debit is treated as an account's balance is. What it pays to others is a debit, and so is a hold. What
//! it receives is a credit, and so is the part of a hold that does not go to others when the hold ends.

use foldhash::HashMap;
use model::{AccountId, Change, DeclineReason, MemberId, TransferId};
use uuid::Uuid;

use super::admin::ChangeOutcome;
use super::settings::{Span, values};
use super::timeline::{Leg, Timeline};
use crate::{Promise, Time, Verdict};

/// An account, with its owner if it exists.
pub(super) type Side = (AccountId, Option<MemberId>);

#[derive(Debug, Default)]
pub(super) struct Caps {
    members: HashMap<MemberId, Member>,
}

#[derive(Debug, Default)]
struct Member {
    caps: Vec<(Span, Option<i128>)>,
    stops: Vec<(Span, bool)>,
    legs: Vec<Leg>,
    /// Each decline for the cap, with the headroom that it needed.
    declines: Vec<(TransferId, i128, Span)>,
}

/// A transfer, a pay, a hold or a return, and when it was decided.
#[derive(Clone, Copy)]
pub(super) struct Debit {
    pub id: TransferId,
    pub payer: Side,
    /// How much of it uses headroom.
    pub outgoing: i64,
    pub span: Span,
}

impl Caps {
    /// The changes must come before all else, and only those that were not refused.
    pub fn enter_change(&mut self, &ChangeOutcome { change, span, .. }: &ChangeOutcome) {
        let (member, cap, stop) = match change {
            Change::SetCap(member, cap) => (member, Some(Some(cap.limit.wide())), None),
            Change::ClearCap(member) => (member, Some(None), None),
            Change::StopDebits(member) => (member, None, Some(true)),
            Change::ResumeDebits(member) => (member, None, Some(false)),
            _ => return,
        };
        let member = self.members.entry(member).or_default();
        member.caps.extend(cap.map(|cap| (span, cap)));
        member.stops.extend(stop.map(|stop| (span, stop)));
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Raises the member's headroom, or lowers it if the change is negative.
    pub fn enter(&mut self, (account, owner): Side, change: i64, span: Span) {
        if let Some(member) = self.of(owner).filter(|it| change != 0 && !it.caps.is_empty()) {
            member.legs.push(Leg { account, change, sent: span.from, acknowledged: span.to });
        }
    }

    /// If its span ends at `Time::NEVER`, it only may have succeeded.
    pub fn enter_success(&mut self, debit: Debit, verdict: &mut Verdict) {
        let Debit { id, payer, outgoing, span } = debit;
        self.enter(payer, -outgoing, span);
        let is_stopped = |it: &mut Member| values(Some(&it.stops), false, span).all(|stop| stop);
        if self.of(payer.1).is_some_and(is_stopped) && span.to != Time::NEVER {
            let id = Uuid::from_u128(id.0);
            let how = format_args!("{id} debited account {} {span}, in spite of a stop", payer.0);
            verdict.report(Promise::P15, how);
        }
    }

    /// Returns whether the reason is one of this module's. It is then judged here.
    pub fn enter_decline(
        &mut self,
        Debit { id, payer, outgoing, span }: Debit,
        reason: DeclineReason,
        verdict: &mut Verdict,
    ) -> bool {
        let (is_true, promise) = match (reason, self.of(payer.1)) {
            (DeclineReason::CapExceeded, member) => {
                verdict.checked.declined_for_cap += 1;
                let may_have_cap = |it: &&mut Member| it.caps_in(span).any(|cap| cap.is_some());
                let member = member.filter(may_have_cap).filter(|_| outgoing > 0);
                (
                    member.map(|it| it.declines.push((id, outgoing.into(), span))).is_some(),
                    Promise::P14,
                )
            }
            (DeclineReason::DebitsStopped, member) => {
                verdict.checked.declined_for_stop += 1;
                let may_be_stopped =
                    |it: &mut Member| values(Some(&it.stops), false, span).any(|it| it);
                (member.is_some_and(may_be_stopped), Promise::P15)
            }
            _ => return false,
        };
        if !is_true {
            let id = Uuid::from_u128(id.0);
            let how = format_args!("{id} was declined as {reason:?} {span}, which did not apply");
            verdict.report(promise, how);
        }
        true
    }

    /// A net debit is known only from a history that has the whole ledger.
    pub fn judge(self, is_whole_ledger: bool, verdict: &mut Verdict) {
        let mut members = Vec::from_iter(self.members.into_iter().filter(|_| is_whole_ledger));
        members.sort_unstable_by_key(|(id, _)| *id);
        let mut timeline = Timeline::default();
        for (id, mut member) in members {
            timeline.load(&member.legs);
            member.judge_declines(id, &timeline, verdict);
            member.judge_debits(id, &timeline, verdict);
        }
    }

    fn of(&mut self, owner: Option<MemberId>) -> Option<&mut Member> {
        self.members.get_mut(&owner?)
    }
}

impl Member {
    fn caps_in(&self, span: Span) -> impl Iterator<Item = Option<i128>> {
        values(Some(&self.caps), None, span)
    }

    fn judge_declines(&self, member: MemberId, timeline: &Timeline, verdict: &mut Verdict) {
        for &(id, needed, span) in &self.declines {
            let cap = self.caps_in(span).flatten().min().expect("it may have had a cap");
            let headroom = cap + timeline.certain_before(span.from).1.credits
                - timeline.possible_by(span.to).1.debits;
            if needed <= headroom {
                let how = format_args!(
                    "{} needed {needed} and was declined for the cap {span}, though member {member} had at \
                     least {headroom} throughout",
                    Uuid::from_u128(id.0)
                );
                verdict.report(Promise::P14, how);
            }
        }
    }

    /// Of the debits that had been acknowledged by some time, one was decided last. That was after all of them had been
    /// sent, and the cap of that moment had to cover them all.
    fn judge_debits(&mut self, member: MemberId, timeline: &Timeline, verdict: &mut Verdict) {
        self.legs.retain(|leg| leg.change < 0 && leg.acknowledged != Time::NEVER);
        self.legs.sort_unstable_by_key(|leg| leg.acknowledged);
        let (mut paid, mut all_sent) = (0, Time::default());
        for &Leg { change, sent, acknowledged: to, .. } in &self.legs {
            (paid, all_sent) = (paid - i128::from(change), all_sent.max(sent));
            let mut caps = self.caps_in(Span { from: all_sent, to });
            let Some(cap) = caps.try_fold(0, |most, cap| Some(cap?.max(most))) else { continue };
            verdict.checked.debits_under_caps += 1;
            let beyond = paid - timeline.possible_by(to).1.credits - cap;
            if beyond > 0 {
                let how =
                    format_args!("by {to}, member {member} was at least {beyond} past its cap");
                return verdict.report(Promise::P14, how);
            }
        }
    }
}
