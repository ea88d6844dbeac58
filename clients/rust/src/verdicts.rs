//! Tells the cluster what a check has found, for its audit log and its alerts.

use config::Cluster;
use futures_util::future::join_all;
use hyper::Method;
use serde::de::IgnoredAny;
use service::Caller;

use crate::Endpoint;

/// What a check was of.
#[derive(Clone, Copy, Debug)]
pub enum Subject {
    /// The running cluster.
    Cluster,
    /// The newest backup.
    Backup,
}

/// Tells every data node, because one that is cut off notes the verdict and cannot log it. Their notes make
/// one audit entry. The error says why no node has noted it.
pub async fn report_verdict(
    cluster: &Cluster,
    subject: Subject,
    is_sound: bool,
) -> Result<(), String> {
    let path = match subject {
        Subject::Cluster => "/v1/verification/verdict",
        Subject::Backup => "/v1/backup/verdict",
    };
    let body = serde_json::json!({ "run": rand::random::<u32>(), "sound": is_sound }).to_string();
    let tell = async |node: Endpoint| {
        let answer = node.call_json::<IgnoredAny>(Method::POST, path, body.clone().into()).await;
        answer.map(drop).map_err(|failure| format!("{}: {}", node.name, failure.why))
    };
    let nodes = Endpoint::all(cluster, Caller::Operator).map_err(|it| it.to_string())?;
    let answers = join_all(nodes.into_iter().map(tell)).await;
    answers.into_iter().reduce(Result::or).expect("a cluster has nodes")
}
