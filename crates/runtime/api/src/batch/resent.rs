//! Runs a batch that is longer than its member's rate limit ever admits at once.
//!
//! If it is resent whole, its replays would use up the limit each time, and it would never get further. So
//! the transfers that have a stored answer are taken out first, and are charged last. They can have no
//! effect, so they stand outside an ordered batch's order.

use ledger::PaymentStep;
use service::{Call, Finality, PaymentCall, Reply, Sealed};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use wire::Problem;

use super::run_all;
use crate::backend::{REPLY_TIMEOUT, Session};

pub(super) async fn run(
    session: &Session,
    prepaid: &Session,
    items: Vec<Result<PaymentStep, Problem>>,
    ordered: bool,
    last_start: Instant,
) -> Vec<Result<Reply, Problem>> {
    let stored = timeout_at(last_start, stored_answers(prepaid, &items)).await;
    let stored = stored.unwrap_or_else(|_| vec![None; items.len()]);
    let rest = items.into_iter().zip(&stored).filter(|(_, stored)| stored.is_none());
    let rest = Vec::from_iter(rest.map(|(item, _)| item));
    let mut results = run_all(session, rest.into_iter(), ordered, last_start).await.into_iter();
    session.allowance.charge_replays(stored.len() - results.len());
    stored
        .into_iter()
        .filter_map(|it| it.map(|it| Ok(it.open())).or_else(|| results.next()))
        .collect()
}

/// Looks the IDs up, and replays the used ones. One whose lookup is refused counts as unused, which is safe.
pub(super) async fn stored_answers(
    session: &Session,
    items: &[Result<PaymentStep, Problem>],
) -> Vec<Option<Sealed<Reply>>> {
    let lookups = items.iter().map(|it| Some(Call::Lookup(it.as_ref().ok()?.payment.id)));
    let found = call_at_once(session, lookups.collect()).await;
    // A lookup is forbidden only if the ID holds a transfer between other members.
    let is_used =
        |it: &Sealed<Reply>| it.finality() == Finality::Stored || **it == Reply::Forbidden;
    let replays = items.iter().zip(found).map(|(item, found)| {
        found.filter(is_used).and(item.as_ref().ok()).map(|&it| PaymentCall::Begin(it).into())
    });
    let replies = call_at_once(session, replays.collect()).await;
    replies.into_iter().map(|it| it.filter(|it| it.finality() == Finality::Stored)).collect()
}

async fn call_at_once(session: &Session, calls: Vec<Option<Call>>) -> Vec<Option<Sealed<Reply>>> {
    let (mut replies, (sender, mut answers)) = (vec![None; calls.len()], mpsc::unbounded_channel());
    session.submit((0..).zip(calls).filter_map(|(tag, call)| Some((tag, call?))), &sender);
    drop(sender);
    while let Ok(Some(answer)) = timeout(REPLY_TIMEOUT, answers.recv()).await {
        replies[*answer.tag as usize] = Some(answer.reply);
    }
    replies
}
