//! Reads or amends the policy on all nodes concurrently, including the witness.
//!
//! Sending an amendment to one node would be enough, because nodes spread the policy by gossip.
//! Sending it to each node confirms that each has saved it to disk.

use std::time::Duration;

use config::{Amendment, Cluster, Policy, Serial, Site, VouchRequest, Vouched};
use futures_util::future::join_all;
use hyper::Method;
use serde::Deserialize;
use serde_json::Value;
use service::{Caller, STANDBY_WAIT, Standing};

use crate::json::{Failure, TIMEOUT};
use crate::{AttemptError, Endpoint, KnownLedger};

/// One node's answer.
#[derive(Clone, Debug)]
pub struct NodePolicy {
    /// The node's policy, including the amendment if one was sent.
    pub policy: Policy,
    /// The serial number of the certificate that the node presented.
    pub serial: Serial,
    /// Whether the ledger's standby has the amendment, if it is a restriction and there is one.
    pub saved_at_standby: Option<bool>,
    /// A ledger that has ended does not know what its successor has revoked.
    pub standing: Standing,
}

/// Why a node did not give its policy.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{why}")]
pub struct NoPolicy {
    why: AttemptError,
    /// The serial number of the certificate that the node presented, if it runs and was reached.
    pub serial: Option<Serial>,
}

/// Sends `amendment` to every node, or only reads the policy if it is `None`. Returns each node's
/// name and answer, in the order of the cluster file.
pub async fn policies(
    cluster: &Cluster,
    amendment: Option<&Amendment>,
) -> Result<Vec<(String, Result<NodePolicy, NoPolicy>)>, config::Error> {
    let (endpoints, ledger) = operators_endpoints(cluster)?;
    let may_wait = cluster.standby.is_some() && amendment.is_some_and(Amendment::may_restrict);
    let mut timeout = if may_wait { TIMEOUT + STANDBY_WAIT } else { TIMEOUT };
    if amendment.is_some_and(|it| !it.revoke.is_empty()) {
        // A node announces it once for the two-person rule, and once to see that the ledger can spare the nodes.
        timeout += 2 * config::ANSWERS_AWAITED_MAX;
    }
    let answer = async |endpoint: Endpoint| {
        let answer = ask(&endpoint, amendment, timeout).await;
        (endpoint.name, answer.map_err(|Failure { why, serial, .. }| NoPolicy { why, serial }))
    };
    let answers = join_all(endpoints.into_iter().map(answer)).await;
    ledger.check(cluster.id)?;
    Ok(answers)
}

/// Tells the data node with this name that machines have their newest disks. It tells the others.
pub async fn vouch(
    cluster: &Cluster,
    node: &str,
    request: &VouchRequest,
) -> Result<Result<Vouched, AttemptError>, config::Error> {
    let mut endpoint = Endpoint::new(cluster, cluster.node(node)?, Caller::Operator)?;
    endpoint.ledger = KnownLedger::new(cluster.id);
    let body = serde_json::to_vec(request).expect("it is plain data");
    let answer = endpoint.call_json(Method::POST, "/v1/vouch", body).await;
    endpoint.ledger.check(cluster.id)?;
    Ok(answer.map(|(vouched, _)| vouched).map_err(|failure| failure.why))
}

/// Returns an endpoint for every node, and the ledger that the data nodes' answers will name.
pub(crate) fn operators_endpoints(
    cluster: &Cluster,
) -> Result<(Vec<Endpoint>, KnownLedger), config::Error> {
    let (mut endpoints, ledger) = (Vec::new(), KnownLedger::new(cluster.id));
    for node in &cluster.nodes {
        let mut endpoint = Endpoint::new(cluster, node, Caller::Operator)?;
        // A false witness could otherwise prevent its own revocation, by naming a later ledger.
        if endpoint.site != Site::Witness {
            endpoint.ledger = ledger.clone();
        }
        endpoints.push(endpoint);
    }
    Ok((endpoints, ledger))
}

async fn ask(
    endpoint: &Endpoint,
    amendment: Option<&Amendment>,
    timeout: Duration,
) -> Result<NodePolicy, Failure> {
    let (method, body) = match amendment {
        Some(amendment) => {
            (Method::POST, serde_json::to_vec(amendment).map_err(AttemptError::because)?)
        }
        None => (Method::GET, Vec::new()),
    };
    let (json, serial): (Value, _) =
        endpoint.call_json_within(timeout, method, "/v1/policy", body).await?;
    let saved_at_standby = json["saved_at_standby"].as_bool();
    let unreadable =
        |error| Failure { serial: Some(serial), ..AttemptError::because(error).into() };
    // Release 9 does not say.
    let standing = Standing::deserialize(&json["standing"]).unwrap_or_default();
    let policy = serde_json::from_value(json).map_err(unreadable)?;
    Ok(NodePolicy { policy, serial, saved_at_standby, standing })
}
