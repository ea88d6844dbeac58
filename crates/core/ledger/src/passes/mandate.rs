//! How a partition knows which commands come from an operator, and refuses those that lack an approval.
//!
//! A member's command says nothing of its caller. An operator's is the same command, and the gateway adds
//! a `Mandate` to its batch, which a leader logs whole. So members' transfers pay nothing for this.
//!
//! | Pass | What happens to a mandate's commands |
//! |---|---|
//! | 1 | They are barred or not |
//! | 2 | Barred ones stay undecided. The others have the feeds marked, and their outcomes kept for the audit log |
//! | 3 | Barred openings and changes are left out. The outcomes are reported in the next epoch |
//!
//! Invariant: while the two-person rule is on, no grave command takes effect without an approval that has
//! not expired. A barred command uses nothing up.

use model::{
    AuditAction, Leg, OwnAct, Payment, PaymentKind, PaymentStep, Rules, StepDecision, Transfer,
};

use crate::messages::admin::Directive;
use crate::messages::{Verdicts, Votes};
use crate::{Books, CallRef, Command, Entry, Event, OwnChange};

/// The transfer or step that a command asks for. A funding's reservation is neither.
fn step_of(command: &Command) -> Option<(CallRef, Option<PaymentStep>)> {
    let plain = command.request().map(|it| {
        (it.origin, Some(it.transfer).filter(|it| !it.is_reservation()).map(PaymentStep::from))
    });
    plain.or(command.step().map(|it| (it.origin, Some(it.step))))
}

/// What marks each posting and notice of the step as an operator's.
fn marks_of(step: &PaymentStep) -> impl Iterator<Item = (PaymentKind, Transfer)> {
    let Payment { id, debit, ref legs, .. } = step.payment;
    let legs = legs
        .as_slice()
        .iter()
        .map(move |&Leg { credit, amount }| Transfer::unchecked(id, debit, credit, amount));
    legs.filter_map(|leg| Some((PaymentKind::of(step.action)?, leg)))
}

impl Books {
    /// The first pass.
    pub(crate) fn read_mandates(
        &mut self,
        entry: &Entry,
        is_two_person: bool,
        votes: &mut [Votes],
    ) {
        for command in &entry.commands {
            if let Command::Mandate(mandate) = command
                && self.mandates.of(mandate.origin).is_none_or(|it| it.round < mandate.round)
            {
                let is_approved = mandate.approval.is_some_and(|it| self.time() < it.expires);
                let is_barred = is_two_person && mandate.is_grave && !is_approved;
                self.mandates.by_origin.insert(mandate.origin.0, (**mandate, is_barred));
            }
        }
        if self.mandates.by_origin.is_empty() {
            return;
        }
        if self.rules() >= Rules::V5 {
            return self.bar_mixed_rounds(entry, is_two_person);
        }
        // The earlier rules mark a step before they know whether a member's request has won its key.
        for (origin, step) in entry.commands.iter().filter_map(step_of) {
            if let Some(step) = step
                && self.mandates.of(origin).is_some()
                && !self.mandates.bars(origin)
            {
                for (kind, leg) in marks_of(&step) {
                    for account in [leg.debit, leg.credit] {
                        let votes = &mut votes[self.placement().of_account(account).index()];
                        votes.directives.push(Directive::ByOperator(kind, leg));
                    }
                }
            }
        }
    }

    /// An approval may cover only the start of a chain. A late copy of the whole chain, from an earlier
    /// round of the same call, must not pass under it.
    fn bar_mixed_rounds(&mut self, entry: &Entry, is_two_person: bool) {
        for command in &entry.commands {
            if let Command::Mandate(mandate) = command
                && let Some((latest, is_barred)) =
                    self.mandates.by_origin.get_mut(&mandate.origin.0)
            {
                *is_barred |= is_two_person && latest.is_grave && latest.round != mandate.round;
            }
        }
    }

    /// The second pass calls this for a request that has won its key. No other request for its ID can be
    /// decided in this epoch, so the marks fit no member's.
    #[inline]
    pub(crate) fn mark_if_operators(
        &mut self,
        origin: CallRef,
        step: impl FnOnce() -> PaymentStep,
        verdicts: &mut [Verdicts],
    ) {
        if self.mandates.of(origin).is_none() || self.rules() < Rules::V5 {
            return;
        }
        for mark @ (_, leg) in marks_of(&step()).filter(|it| !it.1.is_reservation()) {
            self.state.operators_legs.insert(mark);
            for account in [leg.debit, leg.credit] {
                let verdicts = &mut verdicts[self.placement().of_account(account).index()];
                verdicts.booking.get_or_insert_default().operators_legs.push(mark);
            }
        }
    }

    /// Begins the second pass. A gateway hears that it needs an approval before it hears that its
    /// transfer has stayed undecided, or it would log that again at once.
    pub(crate) fn begin_operators_steps(
        &mut self,
        entry: &Entry,
        votes: &[&Votes],
        events: &mut Vec<Event>,
    ) {
        for directive in votes.iter().flat_map(|votes| &votes.directives) {
            if let Directive::ByOperator(kind, leg) = *directive {
                self.state.operators_legs.insert((kind, leg));
            }
        }
        if !self.mandates.by_origin.is_empty() {
            let origins = entry.commands.iter().filter_map(step_of).map(|(origin, _)| origin);
            let mut barred = Vec::from_iter(origins.filter(|&origin| self.mandates.bars(origin)));
            barred.dedup();
            events.extend(barred.into_iter().map(|origin| self.mandates.refusal(origin)));
        }
    }

    /// Ends the second pass, which has given these answers.
    pub(crate) fn report_operators_steps(&mut self, entry: &Entry, events: &[Event]) {
        if self.mandates.by_origin.is_empty() {
            return;
        }
        let paid = |StepDecision { step, outcome, .. }| {
            Some(AuditAction::Paid(PaymentKind::of(step.action)?, step.payment.into(), outcome))
        };
        let mut openings = entry.commands.iter().filter_map(|command| match command {
            Command::OpenOwn(_, opening) => Some(opening),
            _ => None,
        });
        for event in events {
            match *event {
                Event::Decided(origin, it) if !it.transfer.is_reservation() => {
                    self.mandates.report(origin, || paid(it.into()))
                }
                Event::StepDecided(origin, ref it) => self.mandates.report(origin, || paid(**it)),
                Event::ChangedOwn(origin, change, _) => {
                    let opened = openings.next().filter(|_| change == OwnChange::Made);
                    self.mandates.report(origin, || {
                        opened
                            .map(|it| AuditAction::ChangedOwn(OwnAct::Open, it.member, it.account))
                    });
                }
                _ => {}
            }
        }
    }
}
