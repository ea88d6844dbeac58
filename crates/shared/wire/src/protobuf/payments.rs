//! Converts the steps of payments, and what they leave in feeds, to and from protocol buffers.

use std::str::FromStr;

use bytes::Bytes;
use model::{
    AccountId, BadStep, CutoffNumber, Deadline, DeclineReason, FollowUp, HoldEvent, HoldNews,
    HoldSeconds, Leg, Notice, Payment, PaymentStep, PostingCause, PostingDetail, ReasonCode,
    Reference, ReturnId, ReturnLabel, StepAction, StepKey, StepOutcome, Timestamp, Transfer,
};
use service::{Call, PaymentCall, PaymentHistory, PaymentReply, Reply, StepKind, StepResult};

use super::{Numbered, decode_id, decode_transfer, encode_id, encode_transfer, pages};
use crate::Problem;
use crate::proto::{self, call, notice, reply, step};

/// What a payment can have besides its first leg. The default makes a plain transfer.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    pub reference: Reference,
    pub deadline: Deadline,
    pub hold: Option<HoldSeconds>,
    /// Each with the account that it debits, which must be the first leg's.
    pub linked: Vec<(AccountId, Leg)>,
}

impl Terms {
    /// The step that begins a payment with this first leg.
    pub fn first_step(self, transfer: Transfer) -> Result<PaymentStep, BadStep> {
        let mut payment =
            Payment { reference: self.reference, ..PaymentStep::from(transfer).payment };
        if self.linked.iter().any(|&(debit, _)| debit != transfer.debit) {
            return Err(BadStep::Legs);
        } else if !self.linked.is_empty() {
            let legs = [payment.legs.first()].into_iter().chain(self.linked.iter().map(|it| it.1));
            payment.legs = Vec::from_iter(legs).try_into()?;
        }
        PaymentStep::first(payment, self.deadline, self.hold)
    }
}

pub(super) fn encode_call(call: &PaymentCall) -> call::Kind {
    let (id, follow_up) = match *call {
        PaymentCall::Begin(step) => return call::Kind::Payment(encode_payment(&step).into()),
        PaymentCall::FollowUp(id, follow_up) => (encode_id(id), follow_up),
    };
    match follow_up {
        FollowUp::Post(amount) => {
            call::Kind::Post(proto::Post { id, amount: amount.map(|it| it.get()) })
        }
        FollowUp::Void(code) => call::Kind::VoidHold(proto::Void { id, code: text(code.get()) }),
        FollowUp::Return(return_id, amount, code) => call::Kind::ReturnTransfer(proto::Return {
            id,
            return_id: encode_return_id(return_id),
            amount: amount.get(),
            code: text(code.get()),
        }),
    }
}

pub(super) fn encode_payment(&PaymentStep { payment, action }: &PaymentStep) -> proto::Payment {
    let proto::Transfer { id, debit, credit, amount } = encode_transfer(&payment.first_leg());
    let (deadline, hold_seconds) = match action {
        StepAction::Pay(deadline) => (deadline, None),
        StepAction::Hold(deadline, seconds) => (deadline, Some(seconds.get())),
        // No later step may pass for a payment, so it gets a duration that every node refuses.
        _ => (Deadline::default(), Some(0)),
    };
    let leg = |it: &Leg| proto::Leg { debit, credit: it.credit.get(), amount: it.amount.get() };
    proto::Payment {
        id,
        debit,
        credit,
        amount,
        reference: text(payment.reference.get()),
        deadline_unix_ms: deadline.get().map(|it| it.0),
        hold_seconds,
        linked: payment.legs.as_slice()[1..].iter().map(leg).collect(),
    }
}

pub fn decode_payment(it: proto::Payment) -> Result<PaymentStep, Problem> {
    let proto::Payment { id, debit, credit, amount, .. } = it;
    let transfer = decode_transfer(proto::Transfer { id, debit, credit, amount })?;
    let leg = |it: &proto::Leg| {
        let leg = Leg { credit: it.credit.try_into()?, amount: it.amount.try_into()? };
        Ok((it.debit.try_into()?, leg))
    };
    let deadline = it.deadline_unix_ms.map(|time| Deadline::at(Timestamp(time)));
    let terms = Terms {
        reference: optional(&it.reference)?,
        deadline: deadline.transpose()?.unwrap_or_default(),
        hold: it.hold_seconds.map(HoldSeconds::try_from).transpose()?,
        linked: it.linked.iter().map(leg).collect::<Result<_, Problem>>()?,
    };
    Ok(terms.first_step(transfer)?)
}

pub(super) fn decode_post(post: proto::Post) -> Result<Call, Problem> {
    follow_up(&post.id, FollowUp::Post(post.amount.map(TryInto::try_into).transpose()?))
}

pub(super) fn decode_void(void: proto::Void) -> Result<Call, Problem> {
    follow_up(&void.id, FollowUp::Void(optional(&void.code)?))
}

pub(super) fn decode_return(it: proto::Return) -> Result<Call, Problem> {
    let return_id = decode_return_id(&it.return_id)?;
    follow_up(&it.id, FollowUp::Return(return_id, it.amount.try_into()?, optional(&it.code)?))
}

fn follow_up(id: &[u8], follow_up: FollowUp) -> Result<Call, Problem> {
    Ok(PaymentCall::FollowUp(decode_id(id)?, follow_up).into())
}

pub(super) fn text(text: Option<&str>) -> String {
    text.unwrap_or_default().to_owned()
}

/// Parses a reference or a code. An empty one is none.
pub(super) fn optional<T: Default + FromStr>(text: &str) -> Result<T, T::Err> {
    if text.is_empty() { Ok(T::default()) } else { text.parse() }
}

fn encode_return_id(ReturnId(id): ReturnId) -> Bytes {
    Bytes::copy_from_slice(&id)
}

fn decode_return_id(id: &[u8]) -> Result<ReturnId, Problem> {
    decode_id(id).map(|id| ReturnId(id.0.to_be_bytes()))
}

pub(super) fn encode_reply(reply: PaymentReply) -> reply::Kind {
    match reply {
        PaymentReply::Decided { result, replayed } => encode_result(result, replayed),
        PaymentReply::Invalid(why) => reply::Kind::Invalid(Problem::from(why).into()),
        PaymentReply::History(history) => {
            let (mut transfer, outcome) =
                (encode_transfer(&history.terms.payment.first_leg()), history.outcome());
            transfer.amount = outcome.amount.get();
            let is_open = history.state().outcome == StepOutcome::Held;
            let kind = if is_open { reply::Kind::OpenHold } else { reply::Kind::Decision };
            kind(proto::Decision {
                payment: Some(encode_payment(&history.terms).into()),
                steps: history.steps.iter().map(encode_step).collect(),
                returned: history.returned(),
                ..pages::decision_of(transfer, encode_result(outcome, false))
            })
        }
    }
}

fn encode_result(result: StepResult, replayed: bool) -> reply::Kind {
    let (time_unix_ms, amount, step) = (result.time.0, result.amount.get(), result.number.into());
    let released = proto::Released { replayed, time_unix_ms, amount };
    match result.outcome {
        StepOutcome::Settled => {
            reply::Kind::Settled(proto::Settled { replayed, time_unix_ms, amount, step })
        }
        StepOutcome::Declined(reason) => {
            let reason = reason.number();
            reply::Kind::Declined(proto::Declined { replayed, reason, time_unix_ms, amount, step })
        }
        StepOutcome::Held => {
            let expires_unix_ms = result.expires.unwrap_or_default().0;
            reply::Kind::Held(proto::Held { replayed, time_unix_ms, amount, expires_unix_ms })
        }
        StepOutcome::Voided => reply::Kind::Voided(released),
        StepOutcome::Expired => reply::Kind::Expired(released),
    }
}

/// Also returns whether it was replayed.
pub(super) fn decode_result(kind: reply::Kind) -> Option<(StepResult, bool)> {
    use StepOutcome::{Declined, Expired, Held, Settled, Voided};
    let (ending, mut expires) = (StepKey::ENDING.into(), None);
    let (outcome, number, amount, time, replayed) = match kind {
        reply::Kind::Settled(it) => (Settled, it.step, it.amount, it.time_unix_ms, it.replayed),
        reply::Kind::Declined(it) => (
            Declined(DeclineReason::of(it.reason)),
            it.step,
            it.amount,
            it.time_unix_ms,
            it.replayed,
        ),
        reply::Kind::Held(it) => {
            expires = Some(Timestamp(it.expires_unix_ms));
            (Held, 0, it.amount, it.time_unix_ms, it.replayed)
        }
        reply::Kind::Voided(it) => (Voided, ending, it.amount, it.time_unix_ms, it.replayed),
        reply::Kind::Expired(it) => (Expired, ending, it.amount, it.time_unix_ms, it.replayed),
        _ => return None,
    };
    let (number, amount) = (number.try_into().ok()?, amount.try_into().ok()?);
    Some((StepResult { number, amount, outcome, time: Timestamp(time), expires }, replayed))
}

fn encode_step(&(kind, result): &(StepKind, StepResult)) -> proto::Step {
    let no_code = ReasonCode::default();
    let (kind, return_id, code) = match kind {
        StepKind::Pay => (step::Kind::Pay, None, no_code),
        StepKind::Hold => (step::Kind::Hold, None, no_code),
        StepKind::Post => (step::Kind::Post, None, no_code),
        StepKind::Void(code) => (step::Kind::Void, None, code),
        StepKind::Expire => (step::Kind::Expire, None, no_code),
        StepKind::Other => (step::Kind::Unspecified, None, no_code),
        StepKind::Return(id, code) => (step::Kind::Return, Some(id), code),
    };
    proto::Step {
        kind: kind.into(),
        result: Some(proto::Reply { tag: 0, kind: Some(encode_result(result, true)) }),
        return_id: return_id.map(encode_return_id).unwrap_or_default(),
        code: text(code.get()),
    }
}

pub(super) fn decode_history(terms: proto::Payment, steps: Vec<proto::Step>) -> Option<Reply> {
    let decode = |it: proto::Step| {
        let code = optional(&it.code).ok()?;
        let kind = match it.kind() {
            step::Kind::Unspecified => StepKind::Other,
            step::Kind::Pay => StepKind::Pay,
            step::Kind::Hold => StepKind::Hold,
            step::Kind::Post => StepKind::Post,
            step::Kind::Void => StepKind::Void(code),
            step::Kind::Expire => StepKind::Expire,
            step::Kind::Return => StepKind::Return(decode_return_id(&it.return_id).ok()?, code),
        };
        Some((kind, decode_result(it.result?.kind?)?.0))
    };
    let steps: Vec<_> = steps.into_iter().map(decode).collect::<Option<_>>()?;
    let terms = decode_payment(terms).ok().filter(|_| !steps.is_empty())?;
    Some(PaymentReply::History(PaymentHistory { terms, steps }).into())
}

pub(super) fn encode_detail(
    &PostingDetail { cause, reference }: &PostingDetail,
) -> proto::PostingDetail {
    let label = if let PostingCause::Return(label) = cause { Some(label) } else { None };
    proto::PostingDetail {
        step: cause.step_number().into(),
        leg: cause.leg().into(),
        reference: text(reference.get()),
        return_id: label.map(|it| encode_return_id(it.return_id)).unwrap_or_default(),
        code: label.map(|it| text(it.code.get())).unwrap_or_default(),
    }
}

pub(super) fn decode_detail(it: proto::PostingDetail) -> Option<PostingDetail> {
    let leg = it.leg.try_into().ok()?;
    let cause = match it.step.try_into().ok()? {
        0 => PostingCause::Pay { leg },
        StepKey::ENDING => PostingCause::Post { leg },
        step if it.return_id.is_empty() => PostingCause::Other { step, leg },
        number => {
            let (return_id, code) =
                (decode_return_id(&it.return_id).ok()?, optional(&it.code).ok()?);
            PostingCause::Return(ReturnLabel { number, return_id, code })
        }
    };
    Some(PostingDetail { cause, reference: optional(&it.reference).ok()? })
}

pub(super) fn encode_notice(
    &Notice { account, hold, cutoff, by_operator }: &Notice,
) -> proto::Notice {
    let transfer = proto::Transfer {
        id: encode_id(hold.transfer),
        debit: hold.debit.get(),
        credit: hold.first.credit.get(),
        amount: hold.first.amount.get(),
    };
    let mut notice = proto::Notice {
        transfer: Some(transfer),
        account: account.get(),
        total: hold.total.get(),
        reference: text(hold.reference.get()),
        time_unix_ms: hold.time.0,
        cutoff: cutoff.0,
        by_operator,
        ..Default::default()
    };
    let event = match hold.event {
        HoldEvent::Held { expires } => {
            notice.expires_unix_ms = expires.0;
            notice::Event::Held
        }
        HoldEvent::Voided(code) => {
            notice.code = text(code.get());
            notice::Event::Voided
        }
        HoldEvent::Expired => notice::Event::Expired,
        HoldEvent::Other => notice::Event::Unspecified,
        HoldEvent::PostDeclined(reason) => {
            notice.reason = reason.number();
            notice::Event::Declined
        }
    };
    proto::Notice { event: event.into(), ..notice }
}

pub(super) fn decode_notice(it: proto::Notice) -> Option<Notice> {
    let event = match it.event() {
        notice::Event::Unspecified => HoldEvent::Other,
        notice::Event::Held => HoldEvent::Held { expires: Timestamp(it.expires_unix_ms) },
        notice::Event::Voided => HoldEvent::Voided(optional(&it.code).ok()?),
        notice::Event::Expired => HoldEvent::Expired,
        notice::Event::Declined => HoldEvent::PostDeclined(DeclineReason::of(it.reason)),
    };
    let Transfer { id, debit, credit, amount, .. } = decode_transfer(it.transfer?).ok()?;
    let hold = HoldNews {
        transfer: id,
        debit,
        first: Leg { credit, amount },
        total: it.total.try_into().ok()?,
        reference: optional(&it.reference).ok()?,
        event,
        time: Timestamp(it.time_unix_ms),
    };
    Some(Notice {
        account: it.account.try_into().ok()?,
        hold,
        cutoff: CutoffNumber(it.cutoff),
        by_operator: it.by_operator,
    })
}

#[cfg(test)]
mod tests {
    use model::{StepDecision, TransferId};

    use super::*;
    use crate::proto::decision::Outcome;

    /// Earlier libraries take every `decision` that is not `settled` for declined.
    #[test]
    fn a_program_that_knows_no_holds_gets_no_wrong_answer_from_a_lookup() {
        let decision = |amount: u64, action, outcome, time| {
            let [debit, credit] = [1, 2].map(|it: u64| it.try_into().unwrap());
            let transfer = Transfer::new(TransferId(1), debit, credit, amount.try_into().unwrap());
            let step = PaymentStep { action, ..transfer.unwrap().into() };
            StepDecision { step, outcome, time: Timestamp(time) }
        };
        let hold = StepAction::Hold(Deadline::default(), HoldSeconds::MAX);
        let steps = [
            decision(100, hold, StepOutcome::Held, 5),
            decision(60, StepAction::Post, StepOutcome::Settled, 7),
        ];
        let look_up = |steps| encode_reply(PaymentReply::History(PaymentHistory::of(steps)));
        assert!(matches!(look_up(&steps[..1]), reply::Kind::OpenHold(_)));
        let reply::Kind::Decision(posted) = look_up(&steps) else { panic!("no decision") };
        assert!(matches!(posted.outcome, Some(Outcome::Settled(it)) if it.time_unix_ms == 7));
        assert_eq!(posted.transfer.as_ref().unwrap().amount, 60);
        let whole = PaymentReply::History(PaymentHistory::of(&steps));
        assert_eq!(pages::decode_decision(posted), Some(whole.into()));
    }
}
