//! Submits a batch of transfers, and resends those that have no final answer.
//!
//! What is resent keeps its order. A node never lets a transfer of an ordered batch overtake an
//! earlier one, so the order holds even while earlier attempts are still in flight.

use service::{Batch, Call, RETRY_AFTER, Reply, RetryReason};
use tokio::time::sleep;
use wire::BATCH_MAX;

use crate::{CallError, Client, LedgerChanged, NoAnswer, TransferAnswer};

impl Client {
    /// Submits a batch of any length, and returns a result for each transfer, in order.
    ///
    /// The transfers are sent 1,000 at a time, and retried under the same IDs until they have final
    /// answers. The client's deadline runs from the last time that any of them got one. After a
    /// [`NoAnswer`], send those transfers again in the same order.
    pub async fn transfer_batch(
        &self,
        batch: &Batch,
    ) -> Result<Vec<Result<TransferAnswer, NoAnswer>>, LedgerChanged> {
        let client = self.pinned();
        let mut answers = vec![None; batch.transfers.len()];
        let mut first = 0;
        loop {
            let open = (first..answers.len()).filter(|&index| answers[index].is_none());
            let open: Vec<_> = open.take(BATCH_MAX).collect();
            let Some(&next) = open.first() else {
                return Ok(answers.into_iter().flatten().map(Ok).collect());
            };
            first = next;
            let transfers = open.iter().map(|&index| batch.transfers[index]).collect();
            let call = Call::Batch(Batch { transfers, ordered: batch.ordered });
            let replies = match client.retry_until_final(call, |it| progress(it, open.len())).await
            {
                Ok(replies) => replies,
                Err(CallError::LedgerChanged(change)) => return Err(change),
                Err(CallError::NoAnswer(error)) => {
                    let result = |answer: Option<_>| answer.ok_or_else(|| error.clone());
                    return Ok(answers.into_iter().map(result).collect());
                }
            };
            if replies.contains(&Reply::Retry(RetryReason::RateLimited)) {
                sleep(RETRY_AFTER).await;
            }
            for (index, reply) in open.into_iter().zip(replies) {
                answers[index] = TransferAnswer::of(reply);
            }
        }
    }
}

/// Accepts a reply to `count` transfers, if it has a final answer for at least one of them.
fn progress(reply: Reply, count: usize) -> Option<Vec<Reply>> {
    let Reply::Batch(replies) = reply else { return None };
    let is_final = |reply: &Reply| TransferAnswer::of(reply.clone()).is_some();
    (replies.len() == count && replies.iter().any(is_final)).then_some(replies)
}
