//! Tells the cluster what a check has found, for its audit log and its alerts.

use config::Cluster;
use futures_util::future::join_all;
use hyper::{Method, StatusCode};
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use service::Caller;

use crate::Endpoint;

/// What a check was of.
#[derive(Clone, Copy, Debug)]
pub enum Subject {
    /// The running cluster.
    Cluster,
    /// The same without its records in object storage.
    Disks,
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
        Subject::Cluster | Subject::Disks => "/v1/verification/verdict",
        Subject::Backup => "/v1/backup/verdict",
    };
    let nodes = Endpoint::all(cluster, Caller::Operator).map_err(|it| it.to_string())?;
    let tell_all = async |body: Value| {
        let body = body.to_string();
        let tell = async |node: &Endpoint| {
            let answer =
                node.call_json::<IgnoredAny>(Method::POST, path, body.clone().into()).await;
            answer.map(drop).map_err(|it| (it.status, format!("{}: {}", node.name, it.why)))
        };
        join_all(nodes.iter().map(tell)).await
    };
    let plain = json!({ "run": rand::random::<u32>(), "sound": is_sound });
    let mut body = plain.clone();
    if matches!(subject, Subject::Disks) {
        body["skipped_old_records"] = true.into();
    }
    let (is_plain, mut answers) = (body == plain, tell_all(body).await);
    // Nodes of earlier releases refuse that field.
    let is_refused = answers.iter().any(|it| matches!(it, Err((Some(StatusCode::BAD_REQUEST), _))));
    if !is_plain && is_refused && answers.iter().all(Result::is_err) {
        answers = tell_all(plain).await;
    }
    answers.into_iter().reduce(Result::or).expect("a cluster has nodes").map_err(|(_, why)| why)
}
