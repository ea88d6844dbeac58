//! Carries out the messages that concern an earlier payment: its acceptance or rejection, a request for its
//! status, a return, a recall, and the answer to that.

use bytes::Bytes;
use client::PaymentAnswer;
use model::{AccountId, BadStep, FollowUp, MemberId, ReasonCode, StepOutcome, TransferId};
use service::PaymentHistory;
use wire::{Class, Problem};

use super::Gateway;
use crate::http::Failure;
use crate::ids;
use crate::read::{Name, Original, Return};
use crate::relay::RECALL_PREFIX;
use crate::write::Report;

impl Gateway {
    pub(super) async fn accept(&self, original: &Original) -> Result<Report, Failure> {
        let id = self.incoming(original)?;
        if self.recent.get(&id).is_some_and(|recent| recent.is_checked) {
            return self.end_hold(id, FollowUp::Post(None)).await;
        }
        let history = self.require(id).await?;
        let payment = history.terms.payment;
        // The ledger's answer tells a payer, or the payee of a hold that has ended, what it must know.
        let step = match history.state().outcome {
            StepOutcome::Held => {
                match self.checked_message(payment.first_leg(), payment.reference).await.known()? {
                    Some(Ok(_)) => FollowUp::Post(None),
                    Some(Err(mismatch)) => FollowUp::Void(mismatch.code()),
                    None => return Err(no_message().into()),
                }
            }
            _ => FollowUp::Post(None),
        };
        self.end_hold(id, step).await
    }

    pub(super) async fn reject(
        &self,
        original: &Original,
        code: ReasonCode,
    ) -> Result<Report, Failure> {
        self.end_hold(self.incoming(original)?, FollowUp::Void(code)).await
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

    /// A `TxId` is taken for the asking member's own, unless the request names the debtor's agent.
    pub(super) async fn status(&self, original: &Original) -> Result<Report, Failure> {
        let payer = self.directory.member(&original.debtor_agent).unwrap_or(self.member);
        Ok(self.present_state(&self.require(original.name.id(payer)).await?))
    }

    pub(super) async fn give_back(
        &self,
        message: &Return,
        bytes: &Bytes,
    ) -> Result<Report, Failure> {
        let (id, amount) = (
            self.incoming(&message.original)?,
            self.amount(&message.money, message.total.as_ref())?,
        );
        let payment = self.require(id).await?.terms.payment;
        let payer = self.other_party(payment.legs.first().credit, payment.debit).await?;
        let (return_id, code) = (ids::return_id(&message.name), message.code);
        self.relays.store(&ids::key_of_return(id, return_id, amount, code), payer, bytes).await?;
        match self.client.follow_up(id, FollowUp::Return(return_id, amount, code)).await? {
            PaymentAnswer::Decided { result, .. } => Ok(Report::of_step(id, result, code)),
            refused => Err(refusal(refused).into()),
        }
    }

    /// Returns the key under which the payee's inbox will have it.
    pub(super) async fn recall(
        &self,
        original: &Original,
        bytes: &Bytes,
    ) -> Result<String, Failure> {
        let history = self.require(original.name.id(self.member)).await?;
        let payment = history.terms.payment;
        if is_declined(&history) {
            let message = "the payment was declined, so its payee knows nothing of it";
            return Err(Problem::invalid("not_settled", message).into());
        }
        self.pass_on(self.other_party(payment.debit, payment.legs.first().credit).await?, bytes)
            .await
    }

    pub(super) async fn answer_recall(
        &self,
        original: &Original,
        bytes: &Bytes,
    ) -> Result<String, Failure> {
        let payment = self.require(self.incoming(original)?).await?.terms.payment;
        self.pass_on(self.other_party(payment.legs.first().credit, payment.debit).await?, bytes)
            .await
    }

    async fn pass_on(&self, to: MemberId, bytes: &Bytes) -> Result<String, Failure> {
        let key = format!("{RECALL_PREFIX}{}", ids::key_of(bytes));
        self.relays.store(&key, to, bytes).await?;
        Ok(super::recalls::inbox_key(self.member, &key))
    }

    /// The owner of `theirs`, provided that `own` is this member's account.
    async fn other_party(&self, own: AccountId, theirs: AccountId) -> Result<MemberId, Failure> {
        if !self.owns(own).await? {
            let message =
                "only the payer may recall a payment, and only the payee may answer or return";
            return Err(Problem::new(Class::Forbidden, "forbidden", message).into());
        }
        let unlisted = || {
            let message = format!("the directory does not have the other party's account {theirs}");
            Problem::invalid("unknown_agent", message).into()
        };
        self.directory.owner(theirs).ok_or_else(unlisted)
    }

    /// The ID of the payment that its payee's message names. Schemes differ in whether such a message swaps
    /// the payment's agents, so the payer is whichever of the two is not this member.
    fn incoming(&self, original: &Original) -> Result<TransferId, Problem> {
        let payer = match original.agents.each_ref().map(|agent| self.directory.member(agent)) {
            [_, Some(other)] | [Some(other), _] if other != self.member => Some(other),
            [Some(me), Some(_)] => Some(me),
            _ => self.directory.member(&original.debtor_agent),
        };
        match (&original.name, payer) {
            (Name::Uetr(id), _) => Ok(*id),
            (name, Some(payer)) => Ok(name.id(payer)),
            (_, None) => Err(Problem::invalid(
                "invalid_id",
                "without OrgnlUETR, the message must name the payer's agent as the directory has it: in \
                 InstdAgt, Assgne or OrgnlTxRef/DbtrAgt",
            )),
        }
    }

    async fn require(&self, id: TransferId) -> Result<PaymentHistory, Failure> {
        self.look_up(id).await?.ok_or_else(|| unknown_payment().into())
    }
}

fn no_message() -> Problem {
    let message = "this hold has no pacs.008 at the relays, or the directory lacks its payer's account, so \
        it cannot be accepted here; reject it, or let it expire";
    Problem::invalid("no_message", message)
}

fn is_declined(history: &PaymentHistory) -> bool {
    matches!(history.steps[0].1.outcome, StepOutcome::Declined(_))
}

fn refusal(answer: PaymentAnswer) -> Problem {
    match answer {
        PaymentAnswer::Invalid(BadStep::UnknownTransfer) => unknown_payment(),
        _ => wire::refusal(answer.into()),
    }
}

fn unknown_payment() -> Problem {
    let message = "you have no such payment so far, but one that is under way may still settle. Name a \
        payment by OrgnlUETR if it had a UETR, and otherwise by OrgnlTxId and the payer's agent";
    Problem { message: message.into(), ..Problem::unknown_transfer() }
}
