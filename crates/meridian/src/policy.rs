//! Code that `certs`, `limits`, `drain` and `evict` share: reading and amending the cluster's
//! policy.

use anyhow::{Result, bail};
use client::{AttemptError, NodePolicy};
use config::{Amendment, Cluster, Policy};
use serde_json::{Map, json};

use crate::report::Report;
use crate::runtime::block_on;

/// What each node answered, by name.
pub struct Answers {
    pub heard: Vec<(String, NodePolicy)>,
    unheard: Vec<(String, AttemptError)>,
}

impl Answers {
    /// Asks every node for its policy, after applying `amendment` if there is one. Fails if no node
    /// answers.
    pub fn gather(cluster: &Cluster, amendment: Option<&Amendment>) -> Result<Self> {
        let mut answers = Self { heard: Vec::new(), unheard: Vec::new() };
        for (name, answer) in block_on(client::policies(cluster, amendment))?? {
            match answer {
                Ok(policy) => answers.heard.push((name, policy)),
                Err(why) => answers.unheard.push((name, why)),
            }
        }
        if answers.heard.is_empty() {
            bail!("no node accepted the request:\n{}", answers.describe_failures().trim_end());
        }
        Ok(answers)
    }

    /// Returns the result of merging the policies of all nodes that answered.
    pub fn merged(&self) -> Policy {
        let mut merged = Policy::default();
        self.heard.iter().for_each(|(_, answer)| merged.merge(answer.policy.clone()));
        merged
    }

    fn describe_failures(&self) -> String {
        self.unheard.iter().map(|(name, why)| format!("  {name}: {why}\n")).collect()
    }
}

/// Sends an amendment to every node. The exit status is 0 if more than half of the nodes saved it.
/// `done` describes the amendment for the report.
pub fn amend(cluster: &Cluster, amendment: &Amendment, done: &str) -> Result<Report> {
    let answers = Answers::gather(cluster, Some(amendment))?;
    let saved_at: Vec<_> = answers.heard.iter().map(|(name, _)| name.as_str()).collect();
    let mut text = format!("{done}\nIt is in force and on disk at {}.\n", saved_at.join(", "));
    if !answers.unheard.is_empty() {
        text += &format!(
            "The other nodes will get it when they next connect to one of those:\n{}",
            answers.describe_failures()
        );
    }
    let is_safe = answers.heard.len() > answers.unheard.len();
    if !is_safe {
        text += "That is not a majority of the nodes. Run this again when more can be reached.\n";
    }
    let unreached: Map<_, _> =
        answers.unheard.iter().map(|(name, why)| (name.clone(), why.to_string().into())).collect();
    let json = json!({ "amendment": amendment, "saved_at": saved_at, "unreached": unreached });
    Ok(Report::new(&json, text).answer(is_safe))
}
