//! Switches a ledger to later rules.

use std::time::Duration;

use config::Cluster;
use hyper::{Method, StatusCode};
use model::Rules;
use serde::{Deserialize, Serialize};
use service::Caller;
use tokio::time::{Instant, sleep};

use crate::json::Failure;
use crate::{AttemptError, Endpoint};

const RETRY_GAP: Duration = Duration::from_millis(50);

/// The rules that are in force, and those that the answering node had when it was asked.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Upgraded {
    pub rules: u8,
    pub before: Option<u8>,
    /// From the request's arrival at that node until the rules were in force there.
    pub ms: u64,
}

/// The reason why the rules are not known to be in force.
#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    #[error(transparent)]
    Cluster(#[from] config::Error),
    #[error("{0} refuses: {1}")]
    Refused(String, AttemptError),
    #[error("no node has confirmed the switch, which is safe to repeat; {0}: {1}")]
    NoAnswer(String, AttemptError),
}

/// Asks the nodes in turn, as the operator, until one has these rules or later ones. It is idempotent.
pub async fn upgrade(
    cluster: &Cluster,
    rules: Rules,
    timeout: Duration,
) -> Result<Upgraded, UpgradeError> {
    let (nodes, deadline) = (Endpoint::all(cluster, Caller::Operator)?, Instant::now() + timeout);
    let body = serde_json::json!({ "rules": rules }).to_string().into_bytes();
    for node in nodes.iter().cycle() {
        let answer = node.call_json(Method::POST, "/v1/upgrade", body.clone()).await;
        node.ledger.check(cluster.id).map_err(config::Error::from)?;
        match answer {
            Ok((upgraded, _)) => return Ok(upgraded),
            Err(Failure { status: Some(StatusCode::CONFLICT), why, .. }) => {
                return Err(UpgradeError::Refused(node.name.clone(), why));
            }
            Err(Failure { why, .. }) if Instant::now() > deadline => {
                return Err(UpgradeError::NoAnswer(node.name.clone(), why));
            }
            Err(_) => sleep(RETRY_GAP).await,
        }
    }
    unreachable!("a cluster has nodes")
}
