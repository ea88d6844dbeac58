//! Asks every node of the two sites to verify its replicas at the same log indexes, and collects
//! the results.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use config::Cluster;
use futures_util::future::join_all;
use hyper::{Method, StatusCode};
use model::{PartitionId, VerifyId};
use service::{Caller, Verification, VerifyRequest};
use tokio::time::{Instant, sleep};

use crate::json::Failure;
use crate::{AttemptError, Endpoint};

/// The bounds on the interval between polls. Each poll opens a new connection, so the interval
/// grows during a long run. It must stay below five seconds, after which a node lets another
/// verification take over.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(1);

/// The settings of [`verify`].
#[derive(Clone, Debug)]
pub struct VerifyOptions {
    /// The most megabytes a second that each node may read from its disk.
    pub mb_per_s: NonZeroU16,
    /// How long to wait for a replica that is behind, or for a node that has stopped answering.
    pub timeout: Duration,
    /// For each node, the partitions whose records in object storage it need not read.
    pub skip_old: BTreeMap<String, Vec<PartitionId>>,
}

/// The reason why a verification could not start.
#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Cluster(#[from] config::Error),
    /// The named node is already running another verification.
    #[error("{0}: {1}")]
    Busy(String, AttemptError),
}

/// Runs a verification, and returns each node's name and last answer, in the order of the cluster
/// file. `progress` is called with the archive bytes read so far and the total, summed over all
/// nodes.
pub async fn verify(
    cluster: &Cluster,
    options: VerifyOptions,
    progress: impl Fn(u64, u64),
) -> Result<Vec<(String, Result<Verification, AttemptError>)>, VerifyError> {
    let endpoints = Endpoint::all(cluster, Caller::Operator)?;
    // An ID below 2^53 is exact even in JSON readers that hold numbers as doubles.
    let id = VerifyId(rand::random_range(1..1 << 53));
    let request = |endpoint: &Endpoint| {
        let skip_old = options.skip_old.get(&endpoint.name).cloned().unwrap_or_default();
        VerifyRequest { id, begin: false, mb_per_s: options.mb_per_s, skip_old }
    };
    let firsts = join_all(endpoints.iter().map(|endpoint| ask(endpoint, request(endpoint)))).await;
    endpoints[0].ledger.check(cluster.id).map_err(config::Error::from)?;
    for (endpoint, first) in endpoints.iter().zip(&firsts) {
        if let Err(Failure { status: Some(StatusCode::CONFLICT), why, .. }) = first {
            return Err(VerifyError::Busy(endpoint.name.clone(), why.clone()));
        }
    }
    let bytes = RefCell::new(vec![(0, 0); endpoints.len()]);
    let follow = async |(index, (endpoint, first)): (usize, (Endpoint, Result<_, Failure>))| {
        let on_answer = |answer: &Verification| {
            let mut bytes = bytes.borrow_mut();
            bytes[index] = (answer.archive_bytes_read, answer.archive_bytes);
            progress(bytes.iter().map(|it| it.0).sum(), bytes.iter().map(|it| it.1).sum());
        };
        let last = match first {
            Ok(_) => {
                follow(|it| ask(&endpoint, it), request(&endpoint), options.timeout, on_answer)
                    .await
            }
            Err(failure) => Err(failure.why),
        };
        (endpoint.name, last)
    };
    Ok(join_all(endpoints.into_iter().zip(firsts).enumerate().map(follow)).await)
}

async fn follow<Answer: Future<Output = Result<Verification, Failure>>>(
    ask: impl Fn(VerifyRequest) -> Answer,
    request: VerifyRequest,
    timeout: Duration,
    on_answer: impl Fn(&Verification),
) -> Result<Verification, AttemptError> {
    let (began, mut answered_at) = (Instant::now(), Instant::now());
    let mut awaits_none = false;
    loop {
        let is_within_timeout = began.elapsed() < timeout;
        // A restarted node refuses only a request with `begin`. Its evidence could be another release's,
        // and would then differ from the others' although all are sound.
        let begin = is_within_timeout || awaits_none;
        match ask(VerifyRequest { begin, ..request.clone() }).await {
            Ok(answer)
                if answer.under_way == 0 && (answer.awaited.is_empty() || !is_within_timeout) =>
            {
                return Ok(answer);
            }
            Ok(answer) => {
                on_answer(&answer);
                (answered_at, awaits_none) = (Instant::now(), answer.awaited.is_empty());
            }
            Err(Failure { status: Some(StatusCode::CONFLICT), why, .. }) => return Err(why),
            Err(failure) if !begin || answered_at.elapsed() >= timeout => return Err(failure.why),
            Err(_) => {}
        }
        sleep((began.elapsed() / 4).clamp(GAP_MIN, GAP_MAX)).await;
    }
}

async fn ask(endpoint: &Endpoint, request: VerifyRequest) -> Result<Verification, Failure> {
    let body = serde_json::to_vec(&request).expect("a request is plain data");
    Ok(endpoint.call_json(Method::POST, "/v1/verification", body).await?.0)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The node restarts after the timeout, and its first answer is lost.
    #[tokio::test(start_paused = true)]
    async fn no_evidence_is_taken_from_a_process_that_started_after_the_verification() {
        for awaited in [vec![], vec![PartitionId(0)]] {
            let (timeout, has_heard) = (Duration::from_secs(20), Cell::new(false));
            let restart = Instant::now() + 2 * timeout;
            let node = async |request: VerifyRequest| {
                let lost = Failure::from(crate::attempt_error::silent());
                if Instant::now() < restart {
                    Ok(Verification {
                        under_way: 1,
                        awaited: awaited.clone(),
                        ..Default::default()
                    })
                } else if has_heard.get() {
                    Ok(Verification::default())
                } else {
                    has_heard.set(!request.begin);
                    Err(lost)
                }
            };
            let (id, mb_per_s) = (VerifyId(1), NonZeroU16::MIN);
            let request = VerifyRequest { id, begin: false, mb_per_s, skip_old: Vec::new() };
            assert!(follow(&node, request, timeout, |_| {}).await.is_err());
        }
    }
}
