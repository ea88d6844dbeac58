//! Checks that a payment's steps, as they were shown, can have followed from one first step.

use model::StepOutcome::{Declined, Expired, Held, Settled, Voided};
use model::{
    AccountId, Amount, DeclineReason, FollowUp, Leg, LinkedLegs, PaymentStep, StepAction,
    StepDecision, StepKey, Timestamp,
};
use service::PaymentCall;

use super::sightings::{Sighting, Source};
use super::{Breach, IdHistory, Judge, require};
use crate::Promise::{self, Answers, P2, P8, P10, P11, P12, P13};
use crate::{StepAttempt, Time};

/// A payment's history, on the assumption that `terms` took its ID.
pub(super) struct Story<'a> {
    pub judge: &'a Judge,
    pub history: IdHistory<'a>,
    pub terms: PaymentStep,
    /// The steps that were shown, in order. One that nobody was shown is missing, even before others.
    pub steps: Vec<Step>,
}

pub(super) struct Step {
    /// Its earliest sighting, with which all the others agree.
    pub shown: Sighting,
    pub sightings: usize,
    /// How many of those were answers.
    pub answers: usize,
    /// When the first call was sent that can have caused it.
    pub sent: Time,
    /// `Time::NEVER` if only feeds showed it.
    pub answered: Time,
}

/// The promise that a step with this number is decided once.
fn once(number: u8) -> Promise {
    match number {
        0 => P2,
        StepKey::ENDING => P10,
        _ => P11,
    }
}

impl<'a> Story<'a> {
    pub fn new(
        judge: &'a Judge,
        history: IdHistory<'a>,
        terms: PaymentStep,
        sightings: &[Sighting],
    ) -> Result<Self, Breach> {
        let mut story = Self { judge, history, terms, steps: Vec::new() };
        story.check_first_steps()?;
        for same_step in sightings.chunk_by(|one, next| one.number == next.number) {
            story.steps.push(story.agree(same_step)?);
        }
        story.check_order()?;
        story.check_deadline()?;
        story.check_ending()?;
        story.check_returns()?;
        story.check_answers()?;
        story.check_lookups()?;
        story.check_postings()?;
        story.check_notices()?;
        Ok(story)
    }

    pub fn step(&self, number: u8) -> Option<&Step> {
        self.steps.iter().find(|it| it.shown.number == number)
    }

    pub fn is_hold(&self) -> bool {
        matches!(self.terms.action, StepAction::Hold(..))
    }

    /// The step at which the payment settles, if it does.
    pub fn settling(&self) -> Option<&Step> {
        self.step(if self.is_hold() { StepKey::ENDING } else { 0 })
    }

    pub fn first_leg(&self) -> Leg {
        self.terms.payment.legs.first()
    }

    /// The account that a step debits, and its legs. Step 0 and an expiry have no follow-up.
    pub fn movement(&self, follow_up: Option<FollowUp>) -> (AccountId, LinkedLegs) {
        let (payer, first) = (self.terms.payment.debit, self.first_leg());
        match follow_up {
            Some(FollowUp::Post(Some(amount))) if amount != first.amount => {
                (payer, Leg { amount, ..first }.into())
            }
            Some(FollowUp::Return(_, amount, _)) => {
                (first.credit, Leg { credit: payer, amount }.into())
            }
            _ => (payer, self.terms.payment.legs),
        }
    }

    fn amount(&self, sighting: &Sighting) -> Amount {
        self.movement(sighting.follow_up).1.first().amount
    }

    /// A post of the whole amount is the same call whether or not it names that amount.
    pub fn are_same(&self, one: Option<FollowUp>, other: Option<FollowUp>) -> bool {
        let whole = Some(FollowUp::Post(Some(self.first_leg().amount)));
        let in_full = |it| if it == Some(FollowUp::Post(None)) { whole } else { it };
        in_full(one) == in_full(other)
    }

    /// The follow-ups that were sent by a caller who acts for the payee, earliest first.
    pub fn follow_ups(&self) -> impl Iterator<Item = (FollowUp, &StepAttempt)> {
        self.history.attempts.iter().filter_map(|attempt| {
            let PaymentCall::FollowUp(_, follow_up) = attempt.call else { return None };
            let is_entitled = self.judge.acts_for(attempt.caller, self.first_leg().credit);
            is_entitled.then_some((follow_up, attempt))
        })
    }

    /// When an entitled caller first sent this follow-up, or else the first step.
    pub fn first_sent(&self, follow_up: Option<FollowUp>) -> Time {
        let begins = |it: &&StepAttempt| {
            it.call == PaymentCall::Begin(self.terms)
                && self.judge.acts_for(it.caller, self.terms.payment.debit)
        };
        let first = match follow_up {
            None => self.history.attempts.iter().find(begins),
            _ => self.follow_ups().find(|it| self.are_same(Some(it.0), follow_up)).map(|it| it.1),
        };
        first.map_or(Time::NEVER, |it| it.sent)
    }

    pub fn expires(&self) -> Option<Timestamp> {
        self.step(0)?.shown.expires
    }

    /// Checks that all sightings of one step agree with each other, and with a call that was sent.
    fn agree(&self, same_step: &[Sighting]) -> Result<Step, Breach> {
        let shown @ Sighting { number, outcome, time, follow_up, seen, .. } = same_step[0];
        let expires = StepDecision { step: self.terms, outcome, time }.expires();
        let mut was_answered_as_new = false;
        for other in same_step {
            let both = format_args!("{shown}, and {other}");
            let is_same = other.outcome == outcome && self.are_same(other.follow_up, follow_up);
            require(is_same, once(number), both)?;
            require(other.time == time, P8, both)?;
            if let Source::FirstAnswer(sent) = other.source {
                let how = format_args!("it was decided twice: {both}");
                require(!was_answered_as_new && sent <= seen, once(number), how)?;
                was_answered_as_new = true;
            }
            let how = format_args!("{other}, for {:?}", other.amount);
            require(other.amount.is_none_or(|it| it == self.amount(&shown)), once(number), how)?;
            let how = format_args!("{other}, expiring at {:?} and not {expires:?}", other.expires);
            require(other.expires == expires, P10, how)?;
        }
        let fits = match (number, follow_up, outcome) {
            (0, None, Held | Settled) => self.is_hold() == (outcome == Held),
            (0, None, Declined(_))
            | (StepKey::ENDING, None, Expired)
            | (StepKey::ENDING, Some(FollowUp::Void(_)), Voided)
            | (StepKey::ENDING, Some(FollowUp::Post(_)), Settled | Declined(_))
            | (2.., Some(FollowUp::Return(..)), Settled | Declined(_)) => true,
            _ => false,
        };
        require(fits, Answers, format_args!("{shown}, which is no outcome of that step"))?;
        let sent = self.first_sent(follow_up);
        let how = format_args!("{shown}, before an entitled caller had sent that");
        require(sent <= seen, once(number), how)?;
        let answered = same_step.iter().find(|it| it.is_answer()).map_or(Time::NEVER, |it| it.seen);
        let answers = same_step.iter().filter(|it| it.is_answer()).count();
        Ok(Step { shown, sightings: same_step.len(), answers, sent, answered })
    }

    fn check_order(&self) -> Result<(), Breach> {
        self.steps.array_windows().try_for_each(|[one, next]| {
            let (one, next) = (one.shown, next.shown);
            require(one.time <= next.time, P8, format_args!("{one}, and {next}"))
        })
    }

    fn check_deadline(&self) -> Result<(), Breach> {
        self.steps.iter().try_for_each(|Step { shown, .. }| {
            let deadline = self.terms.deadline().filter(|_| shown.number <= StepKey::ENDING);
            let is_late = deadline.is_some_and(|deadline| shown.time >= deadline);
            let is_right = match shown.outcome {
                Held | Settled => !is_late,
                Declined(DeclineReason::DeadlinePassed) => is_late,
                _ => true,
            };
            require(is_right, P13, format_args!("{shown}, and the deadline is {deadline:?}"))
        })
    }

    fn check_ending(&self) -> Result<(), Breach> {
        let Some(Step { shown, .. }) = self.step(StepKey::ENDING) else { return Ok(()) };
        let was_held = self.is_hold() && self.step(0).is_none_or(|it| it.shown.outcome == Held);
        require(was_held, P10, format_args!("{shown}, though nothing was held"))?;
        if let Some(expires) = self.expires() {
            let how = format_args!("{shown}, and the hold expires at {}", expires.0);
            require((shown.time >= expires) == (shown.outcome == Expired), P10, how)?;
        }
        let is_short = shown.outcome == Declined(DeclineReason::InsufficientFunds);
        require(!is_short, P10, format_args!("{shown}, though the funds were held"))?;
        let (posted, held) = (self.amount(shown), self.first_leg().amount);
        require(posted <= held, P10, format_args!("{shown}, though {} was held", held.get()))?;
        let is_whole = posted == held || self.terms.payment.legs.as_slice().len() == 1;
        require(is_whole, P12, format_args!("{shown}, which is only a part of its linked legs"))
    }

    fn check_returns(&self) -> Result<(), Breach> {
        let original = self.settling().map(|it| it.shown);
        let mut left = original.map_or(self.first_leg().amount, |it| self.amount(&it)).get();
        let mut ids = Vec::new();
        for Step { shown, .. } in &self.steps {
            let Some(FollowUp::Return(id, amount, _)) = shown.follow_up else { continue };
            let has_settled = original.is_none_or(|it| it.outcome == Settled);
            require(has_settled, P11, format_args!("{shown}, though nothing has settled"))?;
            require(!ids.contains(&id), P11, format_args!("{shown}, as an earlier step was"))?;
            ids.push(id);
            if shown.outcome == Settled {
                require(amount.get() <= left, P11, format_args!("{shown}, with {left} left"))?;
                left -= amount.get();
            }
        }
        Ok(())
    }
}
