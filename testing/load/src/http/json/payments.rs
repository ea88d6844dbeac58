//! The steps of payments as JSON, and the lookups that find a hold.

use std::borrow::Cow;
use std::time::{Duration, UNIX_EPOCH};

use model::{
    BadStep, Deadline, FollowUp, Leg, Payment, PaymentStep, StepAction, StepOutcome, TransferId,
};
use serde_json::{Value, json};
use service::{PaymentCall, PaymentHistory, PaymentReply, Reply, StepKind, StepResult};
use uuid::Uuid;
use wire::text;

use super::{Fields, parsed, timestamp};

pub(super) fn request(call: &PaymentCall) -> (Cow<'static, str>, Option<Vec<u8>>) {
    let id = Uuid::from_u128(call.id().0);
    let (verb, body) = match *call {
        PaymentCall::Begin(step) => return ("/v1/transfers".into(), Some(terms(id, &step).into())),
        PaymentCall::FollowUp(_, FollowUp::Post(None)) => ("post", json!({})),
        PaymentCall::FollowUp(_, FollowUp::Post(Some(amount))) => {
            ("post", json!({ "amount": amount.get().to_string() }))
        }
        PaymentCall::FollowUp(_, FollowUp::Void(code)) => ("void", json!({ "code": code.get() })),
        PaymentCall::FollowUp(_, FollowUp::Return(id, amount, code)) => {
            let (id, amount) = (Uuid::from_bytes(id.0), amount.get().to_string());
            ("returns", json!({ "return_id": id, "amount": amount, "code": code.get() }))
        }
    };
    (format!("/v1/transfers/{id}/{verb}").into(), Some(body.to_string().into()))
}

fn terms(id: Uuid, step @ PaymentStep { payment, action }: &PaymentStep) -> String {
    let leg = |Leg { credit, amount }: &Leg| {
        format!(r#""debit":"{}","credit":"{credit}","amount":"{}""#, payment.debit, amount.get())
    };
    let mut body = format!(r#"{{"id":"{id}",{}"#, leg(&payment.legs.first()));
    if let Some(reference) = payment.reference.get() {
        body += &format!(r#","reference":{}"#, Value::from(reference));
    }
    if let Some(deadline) = step.deadline() {
        let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(deadline.0));
        body += &format!(r#","deadline":"{time}""#);
    }
    if let StepAction::Hold(_, seconds) = action {
        body += &format!(r#","hold_seconds":{}"#, seconds.get());
    }
    if let linked @ [_, ..] = &payment.legs.as_slice()[1..] {
        body +=
            &format!(r#","linked":[{{{}}}]"#, Vec::from_iter(linked.iter().map(leg)).join("},{"));
    }
    body + "}"
}

impl Fields<'_> {
    pub(super) fn step_reply(&self, id: TransferId, status: u16) -> Option<Reply> {
        text::id(self.id?).ok().filter(|&named| named == id)?;
        Some(match (self.outcome?, status) {
            ("conflict", 409) => Reply::Conflict,
            ("forbidden", 403) => Reply::Forbidden,
            ("invalid", 400) => PaymentReply::Invalid(self.reason::<BadStep>()?).into(),
            (_, 200) => {
                let result = self.step_result(self.expires)?;
                PaymentReply::Decided { result, replayed: self.replayed? }.into()
            }
            _ => return None,
        })
    }

    /// The fields that sum the steps up must agree with them.
    pub(super) fn history(&self) -> Option<Reply> {
        let steps = self.steps.as_ref().filter(|steps| !steps.is_empty())?;
        let read = |step: &Fields| {
            Some((
                step.step_kind()?,
                step.step_result(self.expires.filter(|_| step.step == Some(0)))?,
            ))
        };
        let steps: Vec<_> = steps.iter().map(read).collect::<Option<_>>()?;
        let first = Leg { amount: steps[0].1.amount, ..self.leg()? };
        let linked = self.linked.as_ref()?.iter().map(Fields::leg);
        let legs: Vec<_> = [Some(first)].into_iter().chain(linked).collect::<Option<_>>()?;
        let payment = Payment {
            id: text::id(self.id?).ok()?,
            debit: text::account(self.debit?).ok()?,
            legs: legs.try_into().ok()?,
            reference: parsed(self.reference.as_deref())?,
        };
        let deadline = match self.deadline {
            Some(text) => Deadline::at(timestamp(text)?).ok()?,
            None => Deadline::default(),
        };
        let seconds = self.hold_seconds?.try_into().ok()?;
        let terms = PaymentStep::first(payment, deadline, Some(seconds)).ok()?;
        let history = PaymentHistory { terms, steps };
        let StepResult { outcome, amount, time, .. } = history.outcome();
        let is_summed_up = (self.step_outcome()?, self.leg()?.amount, self.time()?)
            == (outcome, amount, time)
            && self.state? == name_of(history.state().outcome)
            && self.returned?.parse() == Ok(history.returned());
        is_summed_up.then(|| PaymentReply::History(history).into())
    }

    fn leg(&self) -> Option<Leg> {
        let credit = text::account(self.credit?).ok()?;
        Some(Leg { credit, amount: text::amount(self.amount?).ok()? })
    }

    fn step_result(&self, expires: Option<&str>) -> Option<StepResult> {
        Some(StepResult {
            number: self.step?,
            amount: text::amount(self.amount?).ok()?,
            outcome: self.step_outcome()?,
            time: self.time()?,
            expires: if let Some(text) = expires { Some(timestamp(text)?) } else { None },
        })
    }

    fn step_outcome(&self) -> Option<StepOutcome> {
        let others = [StepOutcome::Held, StepOutcome::Voided, StepOutcome::Expired];
        let other = others.into_iter().find(|&it| self.outcome == Some(name_of(it)));
        other.filter(|_| self.reason.is_none()).or_else(|| self.outcome().map(Into::into))
    }

    fn step_kind(&self) -> Option<StepKind> {
        let code = parsed(self.code)?;
        Some(match self.kind? {
            "hold" => StepKind::Hold,
            "post" => StepKind::Post,
            "void" => StepKind::Void(code),
            "expire" => StepKind::Expire,
            "return" => StepKind::Return(text::return_id(self.return_id?).ok()?, code),
            _ => return None,
        })
    }
}

fn name_of(outcome: StepOutcome) -> &'static str {
    match outcome {
        StepOutcome::Settled => "settled",
        StepOutcome::Declined(_) => "declined",
        StepOutcome::Held => "held",
        StepOutcome::Voided => "voided",
        StepOutcome::Expired => "expired",
    }
}
