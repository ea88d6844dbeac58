//! Answers the transfers that an ordered batch has stopped.
//!
//! Only an unused ID is reported as stopped, since a member may take that for unpaid. A used one gets the
//! answer that is stored. If that cannot be learned in time, the refused transfer gets `retry` with all the
//! later ones, so that no caller resends those without it. Each attempt then begins from nothing, so its
//! calls are charged to the rate limit together. One by one they would never end under a low limit.

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::PaymentStep;
use service::{Call, CallKind, Finality, PaymentCall, RETRY_AFTER, Reply, RetryReason, Sealed};
use tokio::time::{Instant, sleep};

use crate::backend::Session;

const CALLS_IN_FLIGHT: usize = 100;

pub(super) async fn answer(
    session: &Session,
    transfers: &[Sealed<PaymentStep>],
    replies: &mut [Sealed<Reply>],
    last_start: Instant,
) {
    let stopped =
        Vec::from_iter((0..replies.len()).filter(|&at| replies[at] == Reply::BatchStopped));
    let stored = async {
        let lookups = stopped.iter().map(|&at| Call::Lookup(transfers[at].payment.id)).collect();
        let found = call_all(session, CallKind::Read, lookups, last_start).await?;
        let used = stopped.iter().zip(found).filter(|(_, it)| *it != Reply::UnknownTransfer);
        let used = Vec::from_iter(used.map(|(&at, _)| at));
        let replays = used.iter().map(|&at| PaymentCall::Begin(*transfers[at]).into()).collect();
        Ok((used, call_all(session, CallKind::Transfer, replays, last_start).await?))
    };
    match stored.await {
        Ok((used, answers)) => used.into_iter().zip(answers).for_each(|(at, it)| replies[at] = it),
        Err(reason) => {
            let refused = replies.iter_mut().skip_while(|it| it.finality() != Finality::MayChange);
            refused.for_each(|reply| *reply = Reply::Retry(reason).into());
        }
    }
}

/// Returns a reply other than `retry` for each call, or else the reason to give for all.
async fn call_all(
    session: &Session,
    kind: CallKind,
    calls: Vec<Call>,
    last_start: Instant,
) -> Result<Vec<Sealed<Reply>>, RetryReason> {
    if calls.is_empty() {
        return Ok(Vec::new());
    }
    let calls = Vec::from_iter(calls.into_iter().map(Sealed::from));
    let session = &loop {
        match session.prepay(kind, calls.len()) {
            Some(prepaid) => break prepaid,
            None if Instant::now() < last_start => sleep(RETRY_AFTER).await,
            None => return Err(RetryReason::RateLimited),
        }
    };
    let answer = async |call: Sealed<Call>| loop {
        match session.call(call.clone().open()).await {
            Reply::Retry(_) if Instant::now() < last_start => sleep(RETRY_AFTER).await,
            Reply::Retry(_) => return Err(RetryReason::NotStarted),
            reply => return Ok(Sealed::from(reply)),
        }
    };
    stream::iter(calls).map(answer).buffered(CALLS_IN_FLIGHT).try_collect().await
}
