//! The steps of payments as JSON lines, and what they add to the line of a page.
//! ```text
//! {"event":"step","caller":7,"site":"a","id":"…","call":{"begin":{"debit":"12","legs":[{"credit":"34","amount":"500"}],"reference":"INV 7","hold_seconds":30}},"sent":10,"answer":null}
//! {"event":"step","caller":8,"site":"b","id":"…","call":{"post":{}},"sent":30,"answer":{"at":45,"told":"decided","step":1,"amount":"500","outcome":"settled","time_unix_ms":1800000000000,"replayed":false}}
//! ```

use std::error::Error;
use std::str::FromStr;

use model::{
    BadStep, CutoffNumber, Deadline, DeclineReason, FollowUp, HoldEvent, HoldNews, HoldSeconds,
    Leg, MemberId, Notice, Payment, PaymentStep, PostingCause, PostingDetail, ReturnId,
    ReturnLabel, StepAction, StepKey, StepOutcome, Timestamp, TransferId,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use service::{Caller, PaymentCall, StepResult};
use uuid::Uuid;

use crate::lines::Timed;
use crate::{Site, StepAnswer, StepAttempt, StepLookup, Time};

pub(crate) type BadLine = Box<dyn Error>;

/// An account's number, an amount or a cut-off's number.
#[serde_as]
#[derive(Deserialize, Serialize)]
struct Decimal(#[serde_as(as = "DisplayFromStr")] u64);

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StepLine {
    caller: Option<MemberId>,
    site: Site,
    id: Uuid,
    call: CallLine,
    sent: Time,
    answer: Option<Timed<Told>>,
}

/// Its `terms` are written as the call that began the payment, and its `steps` as replayed answers.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StepLookupLine {
    caller: Option<MemberId>,
    id: Uuid,
    sent: Time,
    at: Time,
    terms: CallLine,
    steps: Vec<Told>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum CallLine {
    Begin {
        debit: Decimal,
        legs: Vec<LegLine>,
        reference: Option<String>,
        deadline_unix_ms: Option<Timestamp>,
        hold_seconds: Option<HoldSeconds>,
    },
    Post {
        amount: Option<Decimal>,
    },
    Void {
        code: Option<String>,
    },
    Return {
        return_id: Uuid,
        amount: Decimal,
        code: Option<String>,
    },
}

#[derive(Deserialize, Serialize)]
struct LegLine {
    credit: Decimal,
    amount: Decimal,
}

#[derive(Deserialize, Serialize)]
#[serde(tag = "told", rename_all = "snake_case")]
enum Told {
    Decided {
        step: u8,
        amount: Decimal,
        outcome: StepOutcome,
        time_unix_ms: Timestamp,
        expires_unix_ms: Option<Timestamp>,
        replayed: bool,
    },
    Conflict,
    Forbidden,
    Invalid {
        reason: BadStep,
    },
    Unrelated,
}

/// What a step's posting has besides the fields of a plain one.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DetailLine {
    step: u8,
    leg: u8,
    reference: Option<String>,
    return_id: Option<Uuid>,
    code: Option<String>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoticeLine {
    transfer: Uuid,
    account: Decimal,
    debit: Decimal,
    first: LegLine,
    total: Decimal,
    reference: Option<String>,
    event: EventLine,
    cutoff: Decimal,
    time_unix_ms: Timestamp,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum EventLine {
    Held { expires_unix_ms: Timestamp },
    Voided { code: Option<String> },
    Expired,
    Declined { reason: DeclineReason },
}

/// Parses a reference or a code.
fn text<T: Default + FromStr>(given: Option<String>) -> Result<T, T::Err> {
    given.map_or_else(|| Ok(T::default()), |it| it.parse())
}

impl From<&Leg> for LegLine {
    fn from(leg: &Leg) -> Self {
        Self { credit: Decimal(leg.credit.get()), amount: Decimal(leg.amount.get()) }
    }
}

impl TryFrom<LegLine> for Leg {
    type Error = BadLine;

    fn try_from(LegLine { credit, amount }: LegLine) -> Result<Self, BadLine> {
        Ok(Self { credit: credit.0.try_into()?, amount: amount.0.try_into()? })
    }
}

impl From<PaymentCall> for CallLine {
    fn from(call: PaymentCall) -> Self {
        match call {
            PaymentCall::Begin(step @ PaymentStep { payment, action }) => Self::Begin {
                debit: Decimal(payment.debit.get()),
                legs: payment.legs.as_slice().iter().map(Into::into).collect(),
                reference: payment.reference.get().map(Into::into),
                deadline_unix_ms: step.deadline(),
                hold_seconds: if let StepAction::Hold(_, it) = action { Some(it) } else { None },
            },
            PaymentCall::FollowUp(_, FollowUp::Post(amount)) => {
                Self::Post { amount: amount.map(|it| Decimal(it.get())) }
            }
            PaymentCall::FollowUp(_, FollowUp::Void(code)) => {
                Self::Void { code: code.get().map(Into::into) }
            }
            PaymentCall::FollowUp(_, FollowUp::Return(id, amount, code)) => Self::Return {
                return_id: Uuid::from_bytes(id.0),
                amount: Decimal(amount.get()),
                code: code.get().map(Into::into),
            },
        }
    }
}

impl CallLine {
    fn with_id(self, id: TransferId) -> Result<PaymentCall, BadLine> {
        let follow_up = match self {
            Self::Begin { debit, legs, reference, deadline_unix_ms, hold_seconds } => {
                let legs: Vec<_> = legs.into_iter().map(Leg::try_from).collect::<Result<_, _>>()?;
                let (debit, legs) = (debit.0.try_into()?, legs.try_into()?);
                let payment = Payment { id, debit, legs, reference: text(reference)? };
                let deadline = deadline_unix_ms.map(Deadline::at).transpose()?.unwrap_or_default();
                return Ok(PaymentCall::Begin(PaymentStep::first(
                    payment,
                    deadline,
                    hold_seconds,
                )?));
            }
            Self::Post { amount } => FollowUp::Post(amount.map(|it| it.0.try_into()).transpose()?),
            Self::Void { code } => FollowUp::Void(text(code)?),
            Self::Return { return_id, amount, code } => FollowUp::Return(
                ReturnId(return_id.into_bytes()),
                amount.0.try_into()?,
                text(code)?,
            ),
        };
        Ok(PaymentCall::FollowUp(id, follow_up))
    }
}

impl From<StepAnswer> for Told {
    fn from(answer: StepAnswer) -> Self {
        match answer {
            StepAnswer::Decided { result, replayed } => Self::Decided {
                step: result.number,
                amount: Decimal(result.amount.get()),
                outcome: result.outcome,
                time_unix_ms: result.time,
                expires_unix_ms: result.expires,
                replayed,
            },
            StepAnswer::Conflict => Self::Conflict,
            StepAnswer::Forbidden => Self::Forbidden,
            StepAnswer::Invalid(reason) => Self::Invalid { reason },
            StepAnswer::Unrelated => Self::Unrelated,
        }
    }
}

impl TryFrom<Told> for StepAnswer {
    type Error = BadLine;

    fn try_from(told: Told) -> Result<Self, BadLine> {
        Ok(match told {
            Told::Decided { step, amount, outcome, time_unix_ms, expires_unix_ms, replayed } => {
                let (amount, time, expires) = (amount.0.try_into()?, time_unix_ms, expires_unix_ms);
                let result = StepResult { number: step, amount, outcome, time, expires };
                Self::Decided { result, replayed }
            }
            Told::Conflict => Self::Conflict,
            Told::Forbidden => Self::Forbidden,
            Told::Invalid { reason } => Self::Invalid(reason),
            Told::Unrelated => Self::Unrelated,
        })
    }
}

impl From<&StepLookup> for StepLookupLine {
    fn from(&StepLookup { caller, id, sent, answered, terms, ref steps }: &StepLookup) -> Self {
        let told = |&result| StepAnswer::Decided { result, replayed: true }.into();
        let (terms, steps) = (PaymentCall::Begin(terms).into(), steps.iter().map(told).collect());
        Self {
            caller: caller.member(),
            id: Uuid::from_u128(id.0),
            sent,
            at: answered,
            terms,
            steps,
        }
    }
}

impl TryFrom<StepLookupLine> for StepLookup {
    type Error = BadLine;

    fn try_from(line: StepLookupLine) -> Result<Self, BadLine> {
        let StepLookupLine { caller, id, sent, at, terms, steps } = line;
        let (caller, id) =
            (caller.map_or(Caller::Operator, Caller::Member), TransferId(id.as_u128()));
        let PaymentCall::Begin(terms) = terms.with_id(id)? else {
            return Err("a payment's terms are those of `begin`".into());
        };
        let result = |told: Told| match told.try_into()? {
            StepAnswer::Decided { result, .. } => Ok(result),
            _ => Err(BadLine::from("a lookup shows only steps that were decided")),
        };
        let steps = steps.into_iter().map(result).collect::<Result<_, _>>()?;
        Ok(Self { caller, id, sent, answered: at, terms, steps })
    }
}

impl From<StepAttempt> for StepLine {
    fn from(StepAttempt { caller, site, call, sent, answer }: StepAttempt) -> Self {
        let (caller, id) = (caller.member(), Uuid::from_u128(call.id().0));
        let answer = answer.map(|(at, answer)| Timed { at, told: answer.into() });
        Self { caller, site, id, call: call.into(), sent, answer }
    }
}

impl TryFrom<StepLine> for StepAttempt {
    type Error = BadLine;

    fn try_from(
        StepLine { caller, site, id, call, sent, answer }: StepLine,
    ) -> Result<Self, BadLine> {
        let answer = answer.map(|it| it.told.try_into().map(|told| (it.at, told))).transpose()?;
        let caller = caller.map_or(Caller::Operator, Caller::Member);
        Ok(Self { caller, site, call: call.with_id(TransferId(id.as_u128()))?, sent, answer })
    }
}

impl From<PostingDetail> for DetailLine {
    fn from(PostingDetail { cause, reference }: PostingDetail) -> Self {
        let label = if let PostingCause::Return(label) = cause { Some(label) } else { None };
        Self {
            step: cause.step_number(),
            leg: cause.leg(),
            reference: reference.get().map(Into::into),
            return_id: label.map(|it| Uuid::from_bytes(it.return_id.0)),
            code: label.and_then(|it| it.code.get().map(Into::into)),
        }
    }
}

impl TryFrom<DetailLine> for PostingDetail {
    type Error = BadLine;

    fn try_from(
        DetailLine { step, leg, reference, return_id, code }: DetailLine,
    ) -> Result<Self, BadLine> {
        let cause = match step {
            0 => PostingCause::Pay { leg },
            StepKey::ENDING => PostingCause::Post { leg },
            number => {
                let return_id = ReturnId(return_id.ok_or("a return has a return_id")?.into_bytes());
                PostingCause::Return(ReturnLabel { number, return_id, code: text(code)? })
            }
        };
        Ok(Self { cause, reference: text(reference)? })
    }
}

impl From<&Notice> for NoticeLine {
    fn from(Notice { account, hold, cutoff, .. }: &Notice) -> Self {
        Self {
            transfer: Uuid::from_u128(hold.transfer.0),
            account: Decimal(account.get()),
            debit: Decimal(hold.debit.get()),
            first: (&hold.first).into(),
            total: Decimal(hold.total.get()),
            reference: hold.reference.get().map(Into::into),
            event: match hold.event {
                HoldEvent::Held { expires } => EventLine::Held { expires_unix_ms: expires },
                HoldEvent::Voided(code) => EventLine::Voided { code: code.get().map(Into::into) },
                HoldEvent::Expired => EventLine::Expired,
                HoldEvent::Other => unreachable!("the checker is of the ledger's own release"),
                HoldEvent::PostDeclined(reason) => EventLine::Declined { reason },
            },
            cutoff: Decimal(cutoff.0),
            time_unix_ms: hold.time,
        }
    }
}

impl TryFrom<NoticeLine> for Notice {
    type Error = BadLine;

    fn try_from(line: NoticeLine) -> Result<Self, BadLine> {
        let hold = HoldNews {
            transfer: TransferId(line.transfer.as_u128()),
            debit: line.debit.0.try_into()?,
            first: line.first.try_into()?,
            total: line.total.0.try_into()?,
            reference: text(line.reference)?,
            event: match line.event {
                EventLine::Held { expires_unix_ms } => HoldEvent::Held { expires: expires_unix_ms },
                EventLine::Voided { code } => HoldEvent::Voided(text(code)?),
                EventLine::Expired => HoldEvent::Expired,
                EventLine::Declined { reason } => HoldEvent::PostDeclined(reason),
            },
            time: line.time_unix_ms,
        };
        Ok(Self {
            by_operator: false,
            account: line.account.0.try_into()?,
            hold,
            cutoff: CutoffNumber(line.cutoff.0),
        })
    }
}
