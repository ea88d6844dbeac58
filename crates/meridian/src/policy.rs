//! Code that `certs`, `limits`, `drain` and `evict` share: reading and amending the cluster's
//! policy.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use client::{AttemptError, NodePolicy};
use config::{Amendment, Cluster, Policy, REVOCATION_SPREADS_WITHIN, Site};
use serde_json::{Map, json};
use service::{Caller, Mode};

use crate::report::Report;
use crate::runtime::block_on;

const FAILOVER: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What each node answered, by name.
pub struct Answers {
    pub heard: Vec<(String, NodePolicy)>,
    unheard: Vec<(String, AttemptError)>,
}

impl Answers {
    /// Asks every node for its policy, after applying `amendment` if there is one. Fails if no node
    /// answers.
    pub fn gather(cluster: &Cluster, amendment: Option<&Amendment>) -> Result<Self> {
        let answers = Self::gather_any(cluster, amendment)?;
        if answers.heard.is_empty() {
            bail!("no node accepted the request:\n{}", answers.describe_failures().trim_end());
        }
        Ok(answers)
    }

    /// Like [`Self::gather`], but succeeds even if no node answers.
    pub fn gather_any(cluster: &Cluster, amendment: Option<&Amendment>) -> Result<Self> {
        let mut answers = Self { heard: Vec::new(), unheard: Vec::new() };
        for (name, answer) in block_on(client::policies(cluster, amendment))?? {
            match answer {
                Ok(policy) => answers.heard.push((name, policy)),
                Err(why) => answers.unheard.push((name, why)),
            }
        }
        Ok(answers)
    }

    /// Returns the result of merging the policies of all data nodes that answered. The witness's
    /// word is not believed.
    pub fn merged(&self, cluster: &Cluster) -> Result<Policy> {
        let holds_data = |name: &String| cluster.data_nodes().any(|node| node.name == *name);
        let policies = self.heard.iter().filter(|(name, _)| holds_data(name));
        let merged = policies.map(|(_, answer)| answer.policy.clone()).reduce(|mut all, one| {
            all.merge(one);
            all
        });
        merged.with_context(|| {
            format!("no data node answered:\n{}", self.describe_failures().trim_end())
        })
    }

    fn has_heard(&self, name: &str) -> bool {
        self.heard.iter().any(|(it, _)| it == name)
    }

    /// Waits until no node can act for a certificate that those who answered have revoked. Returns
    /// false if the others may be serving by themselves.
    fn await_revocation(&self, cluster: &Cluster) -> Result<bool> {
        let has_witness =
            cluster.nodes.iter().any(|it| it.site == Site::Witness && self.has_heard(&it.name));
        let give_up_at = Instant::now() + FAILOVER;
        loop {
            let mut views = block_on(client::views(cluster, Caller::Operator))??;
            views.retain(|view| self.has_heard(&view.seen_by));
            // The cluster file may lack a machine that has been added.
            let unheard = views.iter().max_by_key(|view| view.topology_version).map(|view| {
                let unheard = || view.nodes.iter().filter(|node| !self.has_heard(&node.name));
                [Site::A, Site::B].map(|site| unheard().filter(|it| it.site == site.name()).count())
            });
            if unheard == Some([0, 0]) {
                return Ok(true);
            }
            // Nothing commits without two nodes of one site, and only one set of nodes can serve. But
            // two such nodes take the witness's word for it that they have missed nothing.
            if unheard.is_some_and(|counts| counts.iter().all(|&count| count < 2))
                || has_witness && views.iter().any(|view| view.mode != Mode::Unavailable)
            {
                sleep(REVOCATION_SPREADS_WITHIN);
                return Ok(true);
            }
            if Instant::now() >= give_up_at {
                return Ok(false);
            }
            sleep(POLL_INTERVAL);
        }
    }

    fn describe_failures(&self) -> String {
        self.unheard.iter().map(|(name, why)| format!("  {name}: {why}\n")).collect()
    }
}

/// Sends an amendment to every node. The exit status is 0 if more than half of the nodes saved it,
/// and no other node can still act for a certificate that it revokes.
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
    let mut is_safe = answers.heard.len() > answers.unheard.len();
    if !is_safe {
        text += "That is not a majority of the nodes. Run this again when more can be reached.\n";
    } else if !amendment.revoke.is_empty() && !answers.await_revocation(cluster)? {
        is_safe = false;
        text += "The others may be serving without it. Run this again from where they can be \
            reached, or once the witness and the nodes that serve are among those that answer.\n";
    }
    let unreached: Map<_, _> =
        answers.unheard.iter().map(|(name, why)| (name.clone(), why.to_string().into())).collect();
    let json = json!({ "amendment": amendment, "saved_at": saved_at, "unreached": unreached });
    Ok(Report::new(&json, text).answer(is_safe))
}
