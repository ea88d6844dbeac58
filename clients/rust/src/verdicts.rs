//! Tells the cluster what a check has found, for its audit log and its alerts.

use config::Cluster;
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

/// Asks each data node once, until one has noted the verdict. The error says why none has.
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
    let mut why = String::new();
    for node in Endpoint::all(cluster, Caller::Operator).map_err(|it| it.to_string())? {
        match node.call_json::<IgnoredAny>(Method::POST, path, body.clone().into()).await {
            Ok(_) => return Ok(()),
            Err(failure) => why = format!("{}: {}", node.name, failure.why),
        }
    }
    Err(why)
}
