//! Carries out the messages that concern an earlier payment: its acceptance or rejection, a request for its
//! status, a return, a recall, and the answer to that.

use bytes::Bytes;
use client::PaymentAnswer;
use model::{BadStep, FollowUp, MemberId, ReasonCode, ReturnLabel, StepOutcome, TransferId};
use service::{PaymentHistory, StepKind, StepResult};
use wire::Problem;

use super::Gateway;
use super::delivery::Mismatch;
use super::relays::Fetched;
use super::resolver::{Matched, Purpose, given, unknown_payment, wrong_original};
use crate::http::Failure;
use crate::ids;
use crate::read::{Kind, Labels, Original, Return, unsupported_term};
use crate::relay::{Lane, RECALL_PREFIX};
use crate::write::{Report, Written};

impl Gateway {
    pub(super) async fn accept(&self, original: &Original) -> Result<Written, Failure> {
        let payment = self.resolve(original, Purpose::Verdict, self.member).await?;
        let step = match &payment.message {
            Fetched::Found(Ok(summary)) if summary.describes(payment.hold) => FollowUp::Post(None),
            Fetched::Found(_) => FollowUp::Void(Mismatch.code()),
            // The ledger can only say how the hold has ended, or that there was none.
            _ if self.history(&payment).await?.state().outcome != StepOutcome::Held => {
                FollowUp::Post(None)
            }
            Fetched::Absent => return Err(no_message().into()),
            Fetched::Unknown(why) => return Err(why.clone().into()),
        };
        Ok(self.end_hold(payment.hold.id, step).await?.write(&payment.labels, &self.currency))
    }

    pub(super) async fn reject(
        &self,
        original: &Original,
        code: ReasonCode,
    ) -> Result<Written, Failure> {
        let payment = self.resolve(original, Purpose::Verdict, self.member).await?;
        let report = self.end_hold(payment.hold.id, FollowUp::Void(code)).await?;
        Ok(report.write(&payment.labels, &self.currency))
    }

    /// Reports how the hold has ended, even if a rival ended it.
    pub(super) async fn end_hold(&self, id: TransferId, step: FollowUp) -> Result<Report, Failure> {
        let code = if let FollowUp::Void(code) = step { code } else { ReasonCode::default() };
        match self.client.follow_up(id, step).await? {
            PaymentAnswer::Decided { result, .. } => Ok(Report::of_step(id, result, code)),
            PaymentAnswer::Conflict => Ok(self.present_state(&self.require(id).await?)),
            refused => Err(refusal(refused).into()),
        }
    }

    pub(super) async fn status(&self, original: &Original) -> Result<Written, Failure> {
        let payment = self.resolve(original, Purpose::Question, self.member).await?;
        let history = self.history(&payment).await?;
        if payment.kind == Kind::Return {
            return self.status_of_return(original, payment, &history).await;
        }
        Ok(self.present_state(&history).write(&payment.labels, &self.currency))
    }

    /// The question names the return as the report about it does: by its `RtrId`, or else its `MsgId`.
    async fn status_of_return(
        &self,
        question: &Original,
        payment: Matched,
        history: &PaymentHistory,
    ) -> Result<Written, Failure> {
        let [instruction, message_id] = [&question.instruction, &question.message_id].map(given);
        let name = instruction.or(message_id).unwrap_or_default();
        let (label, result) = return_named(history, name).ok_or_else(unknown_return)?;
        let terms = (payment.hold.id, label, result.amount);
        let parties = payment.parties.map(|it| it.unwrap_or(self.member));
        let labels = match self.message_of_return(terms, parties, Lane::Background).await? {
            Some((_, stored, _))
                if message_id.is_none_or(|it| stored.labels.message_id() == Some(it)) =>
            {
                stored.labels
            }
            Some(_) => {
                return Err(wrong_original("the return with this RtrId has another MsgId").into());
            }
            // Without a type, the report would pass for one about the payment.
            None => Labels {
                message: Some((
                    instruction.map_or(name, |_| "NOTPROVIDED").into(),
                    "pacs.004".into(),
                )),
                instruction: instruction.map(Into::into),
                ..Labels::default()
            },
        };
        Ok(self.report_return(payment, labels, label, result))
    }

    pub(super) async fn give_back(
        &self,
        message: &Return,
        bytes: &Bytes,
    ) -> Result<Written, Failure> {
        let amount = self.currency.sum(&message.sums)?;
        let payment = self.resolve(&message.original, Purpose::Return, self.member).await?;
        let (id, history) = (payment.hold.id, self.history(&payment).await?);
        // The relays keep a return's first text, so one that is sure to be refused must not reach them.
        if history.state().outcome != StepOutcome::Settled {
            return Err(refusal(PaymentAnswer::Invalid(BadStep::NotSettled)).into());
        }
        if return_named(&history, &message.name).is_none()
            && self.terms_now(&message.terms)?.deadline.is_some()
        {
            return Err(unsupported_term("a return can have no time limit in SttlmTmReq").into());
        }
        let (return_id, code) = (ids::return_id(&message.name), message.code);
        let key = ids::key_of_return(id, return_id, amount, code);
        self.relays.store(&key, listed(payment.parties[0])?, bytes).await?;
        match self.client.follow_up(id, FollowUp::Return(return_id, amount, code)).await? {
            PaymentAnswer::Decided { result, .. } => {
                let label = ReturnLabel { number: result.number, return_id, code };
                Ok(self.report_return(payment, message.labels.clone(), label, result))
            }
            refused => Err(refusal(refused).into()),
        }
    }

    fn report_return(
        &self,
        payment: Matched,
        own: Labels,
        label: ReturnLabel,
        result: StepResult,
    ) -> Written {
        let labels =
            Labels { message: own.message, instruction: own.instruction, ..payment.labels };
        let report = Report::of_step(payment.hold.id, result, label.code);
        Report { of_return: Some(label.return_id), ..report }.write(&labels, &self.currency)
    }

    /// Returns the key under which the payee's inbox will have it.
    pub(super) async fn recall(
        &self,
        original: &Original,
        bytes: &Bytes,
    ) -> Result<String, Failure> {
        let payment = self.resolve(original, Purpose::Recall, self.member).await?;
        if let StepOutcome::Declined(_) = self.history(&payment).await?.steps[0].1.outcome {
            let message = "the payment was declined, so its payee knows nothing of it";
            return Err(Problem::invalid("not_settled", message).into());
        }
        self.pass_on(listed(payment.parties[1])?, bytes).await
    }

    pub(super) async fn answer_recall(
        &self,
        original: &Original,
        bytes: &Bytes,
    ) -> Result<String, Failure> {
        let payment = self.resolve(original, Purpose::RecallAnswer, self.member).await?;
        self.pass_on(listed(payment.parties[0])?, bytes).await
    }

    async fn pass_on(&self, to: MemberId, bytes: &Bytes) -> Result<String, Failure> {
        let key = format!("{RECALL_PREFIX}{}", ids::key_of(bytes));
        self.relays.store(&key, to, bytes).await?;
        Ok(super::recalls::inbox_key(self.member, &key))
    }
}

fn return_named(history: &PaymentHistory, name: &str) -> Option<(ReturnLabel, StepResult)> {
    history.steps.iter().find_map(|&(kind, result)| match kind {
        StepKind::Return(return_id, code) if return_id == ids::return_id(name) => {
            Some((ReturnLabel { number: result.number, return_id, code }, result))
        }
        _ => None,
    })
}

fn listed(party: Option<MemberId>) -> Result<MemberId, Problem> {
    let message = "the directory does not have the other party's account";
    party.ok_or_else(|| Problem::invalid("unknown_agent", message))
}

fn refusal(answer: PaymentAnswer) -> Problem {
    match answer {
        PaymentAnswer::Invalid(BadStep::UnknownTransfer) => unknown_payment(),
        _ => wire::refusal(answer.into()),
    }
}

fn no_message() -> Problem {
    let message = "this hold has no pacs.008 at the relays, or the directory lacks its payer's account, so \
        it cannot be accepted here; reject it, or let it expire";
    Problem::invalid("no_message", message)
}

fn unknown_return() -> Problem {
    let message = "the payment has no such return so far, but one that is under way may still settle. \
        Give its RtrId as OrgnlInstrId, or else its MsgId as OrgnlMsgId";
    Problem { message: message.into(), ..Problem::unknown_transfer() }
}
