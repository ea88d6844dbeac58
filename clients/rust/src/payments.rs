//! Payments: holds, references, deadlines, linked legs and returns.
//!
//! Each step is idempotent. Store it before sending it, and after an error send the same step again.

use model::{BadStep, FollowUp, PaymentStep, TransferId};
use service::{Batch, Call, PaymentCall, PaymentHistory, PaymentReply, Reply, StepResult};

use crate::{CallError, Client, LedgerChanged, NoAnswer};

/// The answer to a step of a payment. If an earlier attempt by this client could still overturn a refusal,
/// the result is [`NoAnswer`] instead.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[must_use = "an answered step has not necessarily succeeded"]
pub enum PaymentAnswer {
    /// The step's outcome, which is final and is stored. `replayed` is as in a
    /// [`TransferAnswer`](crate::TransferAnswer).
    Decided { result: StepResult, replayed: bool },
    /// A different request has used the ID or the return's ID, or has ended the hold.
    Conflict,
    /// Only the payer may begin a payment, and only the payee may follow it up.
    Forbidden,
    /// As [`TransferAnswer::DebitNotOpen`](crate::TransferAnswer::DebitNotOpen).
    DebitNotOpen,
    /// As [`TransferAnswer::BatchStopped`](crate::TransferAnswer::BatchStopped).
    BatchStopped,
    /// The step does not fit the earlier ones. It used nothing up. If it came too early, keep a
    /// return's ID, since an attempt from before a restart can take effect once the step before it has.
    Invalid(BadStep),
    /// The caller is an operator, and a second one must approve the step. It used nothing up.
    NeedsApproval,
    /// As [`TransferAnswer::Other`](crate::TransferAnswer::Other).
    Other,
}

impl PaymentAnswer {
    fn of(reply: Reply) -> Option<Self> {
        Some(match reply {
            Reply::Payment(reply) => match *reply {
                PaymentReply::Decided { result, replayed } => Self::Decided { result, replayed },
                PaymentReply::Invalid(why) => Self::Invalid(why),
                PaymentReply::History(_) => return None,
            },
            Reply::Conflict => Self::Conflict,
            Reply::Forbidden => Self::Forbidden,
            Reply::DebitNotOpen => Self::DebitNotOpen,
            Reply::BatchStopped => Self::BatchStopped,
            Reply::NeedsApproval(_) => Self::NeedsApproval,
            Reply::Other(_) => Self::Other,
            _ => return None,
        })
    }

    /// A first step that is only a plain transfer gets a plain transfer's reply.
    pub(crate) fn of_first(step: PaymentStep, reply: Reply) -> Option<Self> {
        let Reply::Decided { outcome, time, replayed } = reply else { return Self::of(reply) };
        let (amount, outcome) = (step.as_transfer()?.amount, outcome.into());
        let result = StepResult { number: 0, amount, outcome, time, expires: None };
        Some(Self::Decided { result, replayed })
    }
}

impl From<PaymentAnswer> for Reply {
    fn from(answer: PaymentAnswer) -> Self {
        match answer {
            PaymentAnswer::Decided { result, replayed } => {
                PaymentReply::Decided { result, replayed }.into()
            }
            PaymentAnswer::Conflict => Self::Conflict,
            PaymentAnswer::Forbidden => Self::Forbidden,
            PaymentAnswer::DebitNotOpen => Self::DebitNotOpen,
            PaymentAnswer::BatchStopped => Self::BatchStopped,
            PaymentAnswer::Invalid(why) => PaymentReply::Invalid(why).into(),
            PaymentAnswer::NeedsApproval => Self::NeedsApproval(Box::default()),
            PaymentAnswer::Other => Self::Other(crate::answer::NEWER_REASON.into()),
        }
    }
}

impl Client {
    /// Pays or holds, and retries like [`Self::transfer`]. Make the step with
    /// [`Terms::first_step`](crate::Terms::first_step).
    pub async fn pay(&self, step: PaymentStep) -> Result<PaymentAnswer, CallError> {
        let call = PaymentCall::Begin(step).into();
        self.retry_until_final(call, |it| PaymentAnswer::of_first(step, it)).await
    }

    /// Like [`Self::transfer_batch`], for the first steps of payments.
    pub async fn pay_batch(
        &self,
        batch: &Batch<PaymentStep>,
    ) -> Result<Vec<Result<PaymentAnswer, NoAnswer>>, LedgerChanged> {
        // Plain transfers get the call that every node knows.
        let call_of = |batch: Batch<PaymentStep>| match batch
            .transfers
            .iter()
            .map(PaymentStep::as_transfer)
            .collect()
        {
            Some(transfers) => Call::Batch(Batch { transfers, ordered: batch.ordered }),
            None => Call::PaymentBatch(batch),
        };
        self.send_batch(batch, call_of, PaymentAnswer::of_first).await
    }

    /// Returns the answer that the step would get because its ID is used, and does not send it.
    pub async fn stored_answer(
        &self,
        step: PaymentStep,
    ) -> Result<Option<PaymentAnswer>, CallError> {
        let accept = |reply| {
            let history = match reply {
                Reply::Decision(plain) => PaymentHistory::from(*plain),
                Reply::Payment(ref reply) if let PaymentReply::History(it) = &**reply => it.clone(),
                Reply::UnknownTransfer => return Some(None),
                // A lookup is forbidden only if the ID holds a transfer between other members.
                Reply::Forbidden | Reply::FundingId => return Some(Some(PaymentAnswer::Conflict)),
                _ => return None,
            };
            let replay = PaymentAnswer::Decided { result: history.steps[0].1, replayed: true };
            Some(Some(if history.terms == step { replay } else { PaymentAnswer::Conflict }))
        };
        self.retry_until_final(Call::Lookup(step.payment.id), accept).await
    }

    /// As the payee of the payment with this ID, posts or voids its hold, or returns what it settled.
    pub async fn follow_up(
        &self,
        id: TransferId,
        step: FollowUp,
    ) -> Result<PaymentAnswer, CallError> {
        self.retry_until_final(PaymentCall::FollowUp(id, step).into(), PaymentAnswer::of).await
    }
}
