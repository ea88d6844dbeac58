//! Runs a batch that is longer than its member's rate limit ever admits at once.
//!
//! If it is resent whole, its replays would use up the limit each time, and it would never get further. So
//! the transfers that have a stored answer are taken out first, and are charged last. They can have no
//! effect, so they stand outside an ordered batch's order.

use ledger::PaymentStep;
use service::{Finality, Reply, Sealed};
use tokio::time::{Instant, timeout_at};
use wire::Problem;

use super::{independent, run_all, used_ids};
use crate::backend::Session;

pub(super) async fn run(
    session: &Session,
    prepaid: &Session,
    items: Vec<Result<PaymentStep, Problem>>,
    ordered: bool,
    last_start: Instant,
) -> Vec<Result<Reply, Problem>> {
    let stored = timeout_at(last_start, stored_answers(prepaid, &items, last_start)).await;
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

async fn stored_answers(
    session: &Session,
    items: &[Result<PaymentStep, Problem>],
    last_start: Instant,
) -> Vec<Option<Sealed<Reply>>> {
    let used = used_ids(session, items.iter().flatten().map(|it| it.payment.id).collect()).await;
    let is_used = |&at: &usize| items[at].as_ref().is_ok_and(|it| used.contains(&it.payment.id));
    let places = Vec::from_iter((0..items.len()).filter(is_used));
    let replays = Vec::from_iter(places.iter().map(|&at| items[at].clone()));
    let replies = independent::run(session, replays.into_iter(), last_start).await;
    let mut answers = vec![None; items.len()];
    for (at, reply) in places.into_iter().zip(replies) {
        answers[at] = reply.ok().filter(|it| it.finality() == Finality::Stored).map(Sealed::from);
    }
    answers
}
