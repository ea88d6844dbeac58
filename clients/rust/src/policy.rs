//! Reads or amends the policy at every node at once, the witness too.
//!
//! One node would do, as they tell each other. But only asking each shows that it has the change on
//! disk.

use config::{Amendment, Cluster, Policy, Serial};
use futures_util::future::join_all;
use hyper::Method;
use service::Caller;

use crate::{Broken, Endpoint, KnownLedger};

/// One node's answer.
#[derive(Clone, Debug)]
pub struct NodePolicy {
    pub policy: Policy,
    /// The certificate that the node itself presented.
    pub serial: Serial,
}

/// Each node's name and its answer, in the cluster's order. Without an amendment, it only reads.
pub async fn policies(
    cluster: &Cluster,
    amendment: Option<&Amendment>,
) -> Result<Vec<(String, Result<NodePolicy, Broken>)>, config::Error> {
    let endpoints = cluster.nodes.iter().map(|node| Endpoint::new(cluster, node, Caller::Operator));
    let ledger = KnownLedger::new(cluster.id);
    let answer = async |mut endpoint: Endpoint| {
        endpoint.ledger = ledger.clone();
        let answer = ask(&endpoint, amendment).await;
        (endpoint.name, answer)
    };
    let answers = join_all(endpoints.collect::<Result<Vec<_>, _>>()?.into_iter().map(answer)).await;
    ledger.check(cluster.id)?;
    Ok(answers)
}

async fn ask(endpoint: &Endpoint, amendment: Option<&Amendment>) -> Result<NodePolicy, Broken> {
    let (method, body) = match amendment {
        Some(amendment) => (Method::POST, serde_json::to_vec(amendment).map_err(Broken::because)?),
        None => (Method::GET, Vec::new()),
    };
    let (policy, serial) =
        endpoint.call_json(method, "/v1/policy", body).await.map_err(|it| it.why)?;
    Ok(NodePolicy { policy, serial })
}
