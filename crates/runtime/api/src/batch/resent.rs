//! Runs a batch that is longer than its member's rate limit ever admits at once.
//!
//! If it is resent whole, its replays would use up the limit each time, and it would never get further. Nor
//! would it get past its forbidden transfers. So both kinds are taken out first, and are charged last. They
//! can have no effect, so they stand outside an ordered batch's order.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join;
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
    let known = join(refusals(prepaid, &items, ordered), stored_answers(prepaid, &items));
    let known = match timeout_at(last_start, known).await {
        Ok((refusals, stored)) => {
            refusals.into_iter().zip(stored).map(|(refusal, stored)| stored.or(refusal)).collect()
        }
        Err(_) => vec![None; items.len()],
    };
    let rest = items.into_iter().zip(&known).filter(|(_, known)| known.is_none());
    let rest = Vec::from_iter(rest.map(|(item, _)| item));
    let mut results = run_all(session, rest.into_iter(), ordered, last_start).await.into_iter();
    session.allowance.charge_replays(known.len() - results.len());
    known
        .into_iter()
        .filter_map(|it| it.map(|it| Ok(it.open())).or_else(|| results.next()))
        .collect()
}

/// Reads each debit account, and refuses the transfers from those that are not the member's. An account that
/// is not open stops an ordered batch, so there its transfer must wait for its turn.
async fn refusals(
    session: &Session,
    items: &[Result<PaymentStep, Problem>],
    ordered: bool,
) -> Vec<Option<Sealed<Reply>>> {
    let debits = BTreeSet::from_iter(items.iter().flatten().map(|it| it.payment.debit));
    let reads = debits.iter().map(|&it| Some(Call::Balance(it))).collect();
    let found = BTreeMap::from_iter(debits.into_iter().zip(call_at_once(session, reads).await));
    let is_member = session.caller().member().is_some();
    let refusal = |step: &PaymentStep| match **found[&step.payment.debit].as_ref()? {
        Reply::Forbidden => Some(Reply::Forbidden.into()),
        Reply::UnknownAccount if is_member && !ordered => Some(Reply::DebitNotOpen.into()),
        _ => None,
    };
    items.iter().map(|it| refusal(it.as_ref().ok()?)).collect()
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
