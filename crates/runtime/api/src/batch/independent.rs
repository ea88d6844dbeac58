//! Runs a batch whose transfers may take effect in any order. Only those with the same ID wait for each
//! other, and such a one is not started if the one before it gets `retry`.
//!
//! The items are decoded as they are started, a part at a time. The node therefore works on the start of a
//! long batch while the API is still reading its end.

use foldhash::{HashMap, HashMapExt};
use ledger::PaymentStep;
use service::{Call, PaymentCall, Reply, RetryReason, Sealed};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use wire::{BATCH_MAX, Problem};

use crate::backend::{Answer, REPLY_TIMEOUT, Session};

/// Reading this many as JSON takes about as long as a turn of the node's execution stage.
const PART_LEN: usize = 128;

pub(super) async fn run(
    session: &Session,
    mut items: impl ExactSizeIterator<Item = Result<PaymentStep, Problem>>,
    last_start: Instant,
) -> Vec<Result<Reply, Problem>> {
    let (len, (sender, mut answers)) = (items.len(), mpsc::unbounded_channel());
    // What the caller would be told now. A call's tag is its place in this list.
    let mut results = Vec::with_capacity(len);
    // Each ID's latest tag, and the call that waits for the one with a tag.
    let (mut latest, mut waiting) = (HashMap::with_capacity(len), HashMap::new());
    let (mut ready, mut running) = (Vec::with_capacity(len.min(PART_LEN)), 0);
    while results.len() < len {
        for item in items.by_ref().take(PART_LEN) {
            let tag = results.len() as u64;
            results.push(item.map(|step| {
                if let Some(earlier) = latest.insert(step.payment.id, tag) {
                    waiting.insert(earlier, Sealed::from((tag, step)));
                    return Sealed::from(Reply::Retry(RetryReason::NotStarted));
                }
                ready.push((tag, Call::from(PaymentCall::Begin(step))));
                Reply::Retry(RetryReason::OutcomeUnknown).into()
            }));
        }
        running += ready.len();
        session.submit(ready.drain(..), &sender);
    }
    let mut collected = Vec::new();
    while running > 0
        && timeout(REPLY_TIMEOUT, answers.recv_many(&mut collected, BATCH_MAX)).await.is_ok()
    {
        running -= collected.len();
        for Answer { tag, reply, .. } in collected.drain(..) {
            if let Some((next, step)) = waiting.remove(&*tag).map(Sealed::open)
                && !matches!(*reply, Reply::Retry(_))
                && Instant::now() < last_start
            {
                results[next as usize] = Ok(Reply::Retry(RetryReason::OutcomeUnknown).into());
                ready.push((next, PaymentCall::Begin(step).into()));
            }
            results[*tag as usize] = Ok(reply);
        }
        running += ready.len();
        session.submit(ready.drain(..), &sender);
    }
    results.into_iter().map(|it| it.map(Sealed::open)).collect()
}
