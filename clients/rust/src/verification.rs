//! Has every node of the two sites check its replicas at one instant, and gathers what they find.

use std::cell::RefCell;
use std::num::NonZeroU16;
use std::time::Duration;

use config::Cluster;
use futures_util::future::join_all;
use hyper::{Method, StatusCode};
use ledger::VerifyId;
use service::{Caller, Verification, VerifyRequest};
use tokio::time::{Instant, sleep};

use crate::json::Failure;
use crate::{Broken, Endpoint};

/// Each call is a new connection, so a long run makes them rarely. A node gives way after five
/// seconds.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct VerifyOptions {
    pub mb_per_s: NonZeroU16,
    /// How long to wait for a replica that is behind, or for a node that has fallen silent.
    pub patience: Duration,
}

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Cluster(#[from] config::Error),
    #[error("{0}: {1}")]
    Busy(String, Broken),
}

/// Each node's name and its last answer, in the cluster's order. `progress` hears of the bytes of
/// archive that have been read and that there are, over all nodes.
pub async fn verify(
    cluster: &Cluster,
    options: VerifyOptions,
    progress: impl Fn(u64, u64),
) -> Result<Vec<(String, Result<Verification, Broken>)>, VerifyError> {
    let endpoints = Endpoint::all(cluster, Caller::Operator)?;
    // Small enough for any reader of JSON.
    let id = VerifyId(rand::random_range(1..1 << 53));
    let order = VerifyRequest { id, begin: false, mb_per_s: options.mb_per_s };
    let firsts = join_all(endpoints.iter().map(|endpoint| ask(endpoint, order))).await;
    endpoints[0].ledger.check(cluster.id).map_err(config::Error::from)?;
    for (endpoint, first) in endpoints.iter().zip(&firsts) {
        if let Err(Failure { status: Some(StatusCode::CONFLICT), why }) = first {
            return Err(VerifyError::Busy(endpoint.name.clone(), why.clone()));
        }
    }
    let bytes = RefCell::new(vec![(0, 0); endpoints.len()]);
    let follow = async |(place, (endpoint, first)): (usize, (Endpoint, Result<_, Failure>))| {
        let heard = |answer: &Verification| {
            let mut bytes = bytes.borrow_mut();
            bytes[place] = (answer.archive_bytes_read, answer.archive_bytes);
            progress(bytes.iter().map(|it| it.0).sum(), bytes.iter().map(|it| it.1).sum());
        };
        let last = match first {
            Ok(_) => follow(&endpoint, order, options.patience, heard).await,
            Err(failure) => Err(failure.why),
        };
        (endpoint.name, last)
    };
    Ok(join_all(endpoints.into_iter().zip(firsts).enumerate().map(follow)).await)
}

async fn follow(
    endpoint: &Endpoint,
    order: VerifyRequest,
    patience: Duration,
    heard: impl Fn(&Verification),
) -> Result<Verification, Broken> {
    let (began, mut heard_at) = (Instant::now(), Instant::now());
    loop {
        let is_patient = began.elapsed() < patience;
        match ask(endpoint, VerifyRequest { begin: is_patient, ..order }).await {
            Ok(answer) if answer.under_way == 0 && (answer.awaited.is_empty() || !is_patient) => {
                return Ok(answer);
            }
            Ok(answer) => {
                heard(&answer);
                heard_at = Instant::now();
            }
            Err(failure) if heard_at.elapsed() >= patience => return Err(failure.why),
            Err(_) => {}
        }
        sleep((began.elapsed() / 4).clamp(GAP_MIN, GAP_MAX)).await;
    }
}

async fn ask(endpoint: &Endpoint, order: VerifyRequest) -> Result<Verification, Failure> {
    let body = serde_json::to_vec(&order).expect("an order is plain data");
    Ok(endpoint.call_json(Method::POST, "/v1/verification", body).await?.0)
}
