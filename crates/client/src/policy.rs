//! Reads or amends the policy at every node at once, the witness too.
//!
//! One node would do, as they tell each other. But only asking each shows that it has the change on disk.

use std::time::Duration;

use cluster::{Amendment, Cluster, Policy, Serial};
use futures_util::future::join_all;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::{Method, Request};
use service::Caller;

use crate::link::silent;
use crate::stream::REPLIES_BYTES_MAX;
use crate::{Broken, Endpoint};

const TIMEOUT: Duration = Duration::from_secs(3);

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
) -> Result<Vec<(String, Result<NodePolicy, Broken>)>, cluster::Error> {
    let endpoints = cluster.nodes.iter().map(|node| Endpoint::new(cluster, node, Caller::Operator));
    let answer = async |endpoint: Endpoint| {
        let answer = tokio::time::timeout(TIMEOUT, ask(&endpoint, amendment)).await;
        (endpoint.name, answer.unwrap_or_else(|_| Err(silent())))
    };
    Ok(join_all(endpoints.collect::<Result<Vec<_>, _>>()?.into_iter().map(answer)).await)
}

async fn ask(endpoint: &Endpoint, amendment: Option<&Amendment>) -> Result<NodePolicy, Broken> {
    let (method, body) = match amendment {
        Some(amendment) => (Method::POST, serde_json::to_vec(amendment).map_err(Broken::because)?),
        None => (Method::GET, Vec::new()),
    };
    let request = Request::builder().method(method).uri(format!("https://{}/v1/policy", endpoint.address));
    let request = request.body(Full::new(Bytes::from(body))).map_err(Broken::because)?;
    let (mut requests, serial) = endpoint.speak_http2().await?;
    let (head, body) = requests.send_request(request).await.map_err(Broken::because)?.into_parts();
    let body = Limited::new(body, REPLIES_BYTES_MAX).collect().await;
    let json = body.map_err(|error| Broken(error.to_string()))?.to_bytes();
    if !head.status.is_success() {
        let problem: serde_json::Value = serde_json::from_slice(&json).unwrap_or_default();
        return Err(Broken(problem["message"].as_str().unwrap_or(head.status.as_str()).to_owned()));
    }
    Ok(NodePolicy { policy: serde_json::from_slice(&json).map_err(Broken::because)?, serial })
}
