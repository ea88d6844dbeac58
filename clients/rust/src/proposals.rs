//! The proposals of the two-person rule. Every call here is idempotent.

use std::time::Duration;

use config::Cluster;
use hyper::{Method, StatusCode};
use model::ProposalNumber;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use service::Caller;
use tokio::time::{Instant, sleep};

use crate::json::Failure;
use crate::{AttemptError, Endpoint};

const RETRY_GAP: Duration = Duration::from_millis(50);

/// An open proposal, as the HTTP API gives it.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Proposal {
    /// Its number.
    pub proposal: String,
    /// A list has only the first few of `count`.
    pub acts: Vec<String>,
    pub count: usize,
    pub proposed_by: String,
    pub approved_by: Option<String>,
    pub expires: String,
    /// How many acts the audit log has under its approval, if the caller has counted them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uses: Option<u64>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ProposalList {
    /// Whether the two-person rule is on.
    pub two_person: bool,
    pub proposals: Vec<Proposal>,
}

#[derive(Debug, thiserror::Error)]
pub enum ProposalError {
    #[error(transparent)]
    Cluster(#[from] config::Error),
    #[error("{0}")]
    Refused(AttemptError),
    #[error("no node has answered, and the step is safe to repeat; {0}: {1}")]
    NoAnswer(String, AttemptError),
}

/// Asks the nodes in turn, as the cluster's operator, until one answers or the time is up.
pub struct Proposals<'a> {
    pub cluster: &'a Cluster,
    pub timeout: Duration,
}

impl Proposals<'_> {
    /// The acts come from [`Call::acts`](service::Call::acts).
    pub async fn propose(&self, acts: &[String]) -> Result<Proposal, ProposalError> {
        self.ask(Method::POST, "", serde_json::json!({ "acts": acts }).to_string()).await
    }

    pub async fn approve(&self, number: ProposalNumber) -> Result<Proposal, ProposalError> {
        self.ask(Method::POST, &format!("/{number}/approve"), String::new()).await
    }

    pub async fn cancel(&self, number: ProposalNumber) -> Result<Proposal, ProposalError> {
        self.ask(Method::POST, &format!("/{number}/cancel"), String::new()).await
    }

    pub async fn get(&self, number: ProposalNumber) -> Result<Proposal, ProposalError> {
        self.ask(Method::GET, &format!("/{number}"), String::new()).await
    }

    /// Reads every page.
    pub async fn list(&self) -> Result<ProposalList, ProposalError> {
        let mut proposals = Vec::<Proposal>::new();
        loop {
            let query = format!("?after={}", proposals.last().map_or("0", |last| &last.proposal));
            let page: ProposalList = self.ask(Method::GET, &query, String::new()).await?;
            if page.proposals.is_empty() {
                return Ok(ProposalList { proposals, ..page });
            }
            proposals.extend(page.proposals);
        }
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        rest: &str,
        body: String,
    ) -> Result<T, ProposalError> {
        let (path, deadline) = (format!("/v1/proposals{rest}"), Instant::now() + self.timeout);
        for node in Endpoint::all(self.cluster, Caller::Operator)?.iter().cycle() {
            let answer = node.call_json(method.clone(), &path, body.clone().into()).await;
            node.ledger.check(self.cluster.id).map_err(config::Error::from)?;
            match answer {
                Ok((answer, _)) => return Ok(answer),
                Err(Failure { status: Some(status), why, .. })
                    if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS =>
                {
                    return Err(ProposalError::Refused(why));
                }
                Err(Failure { why, .. }) if Instant::now() > deadline => {
                    return Err(ProposalError::NoAnswer(node.name.clone(), why));
                }
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
        unreachable!("a cluster has nodes")
    }
}
