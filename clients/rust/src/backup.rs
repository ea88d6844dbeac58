//! What a backup asks of one node, on a connection that is kept for as long as it works.

use std::ops::Range;

use hyper::Method;
use hyper::body::Bytes;
use ledger::{ArchiveOffset, CutTag, PartitionId};

use crate::broken::silent;
use crate::json::{Requests, TIMEOUT, exchange};
use crate::{Broken, Endpoint};

pub struct BackupLine {
    pub node: Endpoint,
    requests: Option<Requests>,
}

impl BackupLine {
    /// `node` must have an operator's certificate.
    pub fn new(node: Endpoint) -> Self {
        Self { node, requests: None }
    }

    /// The node only passes it on, and it may be lost.
    pub async fn begin_cut(&mut self, CutTag(tag): CutTag) -> Result<(), Broken> {
        let body = serde_json::json!({ "tag": tag.to_string() }).to_string();
        self.call(Method::POST, "cuts".into(), body).await.map(drop)
    }

    /// The latest that this node's replica has.
    pub async fn snapshot(&mut self, partition: PartitionId) -> Result<Bytes, Broken> {
        self.call(Method::GET, format!("partitions/{}/snapshot", partition.0), String::new()).await
    }

    /// The first of them. It is empty if the archive reaches that far, and has no sound record
    /// there.
    pub async fn records(
        &mut self,
        partition: PartitionId,
        wanted: Range<ArchiveOffset>,
    ) -> Result<Vec<u8>, Broken> {
        let path = format!(
            "partitions/{}/records?from={}&to={}",
            partition.0, wanted.start.0, wanted.end.0
        );
        self.call(Method::GET, path, String::new()).await.map(Vec::from)
    }

    async fn call(&mut self, method: Method, path: String, body: String) -> Result<Bytes, Broken> {
        let call = async {
            let mut requests = match self.requests.take() {
                Some(requests) => requests,
                None => self.node.speak_http2().await?.0,
            };
            let url = format!("https://{}/v1/backup/{path}", self.node.address);
            let answer = exchange(&mut requests, &self.node.ledger, method, url, body.into()).await;
            if answer.as_ref().err().is_none_or(|failure| failure.status.is_some()) {
                self.requests = Some(requests);
            }
            answer.map_err(|failure| failure.why)
        };
        tokio::time::timeout(TIMEOUT, call).await.map_err(|_| silent())?
    }
}
