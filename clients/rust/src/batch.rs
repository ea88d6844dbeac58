//! Submits a batch of transfers, and resends those that have no final answer.
//!
//! What is resent keeps its order. A node never lets a transfer of an ordered batch overtake an
//! earlier one, so the order holds even while earlier attempts are still in flight.
//!
//! A node does go on past a `forbidden` transfer, and only the client knows whether another attempt
//! could still settle that one, once its debit account has been opened. So each call of an ordered
//! batch debits one account, and the batch stops at a transfer whose outcome is unknown.

use futures_util::future::try_join_all;
use ledger::Transfer;
use service::{Batch, Call, RETRY_AFTER, Reply, RetryReason};
use tokio::time::sleep;
use wire::BATCH_MAX;

use crate::{CallError, Client, LedgerChanged, NoAnswer, TransferAnswer};

const HELD_BACK: &str =
    "it is held back, because an earlier transfer of its ordered batch has an unknown outcome";

impl Client {
    /// Submits a batch of any length, and returns a result for each transfer, in order.
    ///
    /// The transfers are sent 1,000 at a time, and retried under the same IDs until they have final
    /// answers. The client's deadline runs from the last time that any of them got one. After a
    /// [`NoAnswer`], send those transfers again in the same order. An ordered batch stops at the
    /// first of them.
    pub async fn transfer_batch(
        &self,
        batch: &Batch,
    ) -> Result<Vec<Result<TransferAnswer, NoAnswer>>, LedgerChanged> {
        let client = self.pinned();
        let mut answers = vec![None; batch.transfers.len()];
        let mut first = 0;
        let unknown = loop {
            let mut open = (first..answers.len()).filter(|&it| answers[it].is_none()).peekable();
            let Some(&next) = open.peek() else {
                return Ok(answers.into_iter().flatten().collect());
            };
            first = next;
            let debit = |index: usize| batch.transfers[index].debit;
            let open = open.take_while(|&index| !batch.ordered || debit(index) == debit(first));
            let open: Vec<_> = open.take(BATCH_MAX).collect();
            let transfers = open.iter().map(|&index| batch.transfers[index]).collect();
            let call = Call::Batch(Batch { transfers, ordered: batch.ordered });
            let replies = match client.retry_until_final(call, |it| progress(it, open.len())).await
            {
                Ok(replies) => replies,
                Err(CallError::LedgerChanged(change)) => return Err(change),
                Err(CallError::NoAnswer(error)) => break error,
            };
            let is_limited = replies.contains(&Reply::Retry(RetryReason::RateLimited));
            let conclude = |(&index, reply)| client.conclude(batch.transfers[index], reply);
            let concluded = try_join_all(open.iter().zip(replies).map(conclude)).await?;
            let is_any_unknown = concluded.iter().flatten().any(Result::is_err);
            for (index, answer) in open.into_iter().zip(concluded) {
                answers[index] = answer;
            }
            if batch.ordered && is_any_unknown {
                break NoAnswer { deadline: self.deadline, last: HELD_BACK.into() };
            }
            if is_limited {
                sleep(RETRY_AFTER).await;
            }
        };
        let result = |answer: Option<_>| answer.unwrap_or_else(|| Err(unknown.clone()));
        Ok(answers.into_iter().map(result).collect())
    }

    /// Returns the result of one transfer of a batch, or `None` if it must be sent again.
    async fn conclude(
        &self,
        transfer: Transfer,
        reply: Reply,
    ) -> Result<Option<Result<TransferAnswer, NoAnswer>>, LedgerChanged> {
        if reply == Reply::Retry(RetryReason::OutcomeUnknown) {
            self.doubts.open(&[transfer]);
        }
        let Some(answer) = TransferAnswer::of(reply) else { return Ok(None) };
        match self.confirm(transfer, answer).await {
            Ok(answer) => Ok(Some(Ok(answer))),
            Err(CallError::NoAnswer(unknown)) => Ok(Some(Err(unknown))),
            Err(CallError::LedgerChanged(change)) => Err(change),
        }
    }
}

/// Accepts a reply to `count` transfers, if it has a final answer for at least one of them.
fn progress(reply: Reply, count: usize) -> Option<Vec<Reply>> {
    let Reply::Batch(replies) = reply else { return None };
    let is_final = |reply: &Reply| TransferAnswer::of(reply.clone()).is_some();
    (replies.len() == count && replies.iter().any(is_final)).then_some(replies)
}
