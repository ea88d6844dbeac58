//! Code that `certs`, `limits`, `drain` and `evict` share: reading and amending the cluster's
//! policy.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use client::{NoPolicy, NodePolicy};
use config::{Amendment, Cluster, Policy, Serial};
use serde_json::{Map, Value, json};
use service::Status;

use crate::commands::require_status;
use crate::report::{Report, standby_line};
use crate::runtime::block_on;

pub const NO_MAJORITY: &str =
    "That is not a majority of the nodes. Run this again when more can be reached.";

/// What each node answered, by name.
pub struct Answers {
    pub heard: Vec<(String, NodePolicy)>,
    unheard: Vec<(String, NoPolicy)>,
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

    /// Takes later answers to the same amendment. A node that has saved it once need not answer again.
    pub fn update(&mut self, mut later: Self) {
        self.heard.retain(|(name, _)| !later.has_heard(name));
        later.unheard.retain(|(name, _)| !self.has_heard(name));
        self.heard.extend(later.heard);
        self.heard.sort_by(|(one, _), (other, _)| one.cmp(other));
        self.unheard = later.unheard;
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

    pub fn has_heard(&self, name: &str) -> bool {
        self.heard.iter().any(|(it, _)| it == name)
    }

    /// The certificate that each node presented, whether or not it then gave its policy.
    pub fn presented(&self) -> impl Iterator<Item = (&String, Serial)> {
        let heard = self.heard.iter().map(|(name, answer)| (name, answer.serial));
        heard.chain(self.unheard.iter().filter_map(|(name, why)| Some((name, why.serial?))))
    }

    /// The nodes that run, with a certificate that is not revoked, but did not give their policies.
    pub fn refusing(&self, cluster: &Cluster) -> BTreeSet<String> {
        let policy = self.merged(cluster).unwrap_or_default();
        let runs = |why: &NoPolicy| why.serial.is_some_and(|it| !policy.is_revoked(it));
        self.unheard.iter().filter(|(_, why)| runs(why)).map(|(name, _)| name.clone()).collect()
    }

    /// Returns what became of the amendment, as JSON and as text. `doubt` says why that is not enough.
    pub fn describe(&self, amendment: &Amendment, doubt: Option<&str>) -> (Value, String) {
        let saved_at: Vec<_> = self.heard.iter().map(|(name, _)| name.as_str()).collect();
        let mut text = format!("It is in force and on disk at {}.\n", saved_at.join(", "));
        if !self.unheard.is_empty() {
            text += &format!(
                "The other nodes will get it when they next connect to one of those:\n{}",
                self.describe_failures()
            );
        }
        // One node's word is enough, because the standby merges what they all give it.
        let saved_at_standby =
            self.heard.iter().filter_map(|(_, answer)| answer.saved_at_standby).max();
        text.extend(
            standby_line(saved_at_standby).strip_prefix('\n').map(|line| format!("{line}\n")),
        );
        text += doubt.unwrap_or_default();
        let unreached: Map<_, _> =
            self.unheard.iter().map(|(name, why)| (name.clone(), why.to_string().into())).collect();
        let mut json =
            json!({ "amendment": amendment, "saved_at": saved_at, "unreached": unreached });
        saved_at_standby.into_iter().for_each(|saved| json["saved_at_standby"] = saved.into());
        (json, text)
    }

    pub fn describe_failures(&self) -> String {
        self.unheard.iter().map(|(name, why)| format!("  {name}: {why}\n")).collect()
    }
}

/// Makes the amendment later than every change that the nodes know of, whatever this host's clock says.
pub fn stamp(cluster: &Cluster, amendment: Amendment) -> Result<Amendment> {
    let known = Answers::gather(cluster, None)?.merged(cluster)?;
    let now_ms = telemetry::unix_time().as_millis() as u64;
    let at_ms = Some(now_ms.max(known.last_set_at_ms().saturating_add(1)));
    Ok(Amendment { at_ms, ..amendment })
}

/// Sends an amendment to every node. The exit status is 0 if more than half of the nodes saved it.
/// `done` describes the amendment for the report.
pub fn amend(cluster: &Cluster, amendment: &Amendment, done: &str) -> Result<Report> {
    let amendment = &stamp(cluster, amendment.clone())?;
    let answers = Answers::gather(cluster, Some(amendment))?;
    // Machines that were added and never ran may outnumber the others.
    let has_most_holders = |status: Status| {
        let holders = status.partitions.iter().flat_map(|it| it.replicas.iter().chain(&it.voters));
        let holders = BTreeSet::from_iter(holders);
        2 * holders.iter().filter(|it| answers.has_heard(it)).count() > holders.len()
    };
    let is_majority = answers.heard.len() > answers.unheard.len()
        || require_status(cluster).is_ok_and(has_most_holders);
    let doubt = (!is_majority).then_some(NO_MAJORITY);
    let (json, text) = answers.describe(amendment, doubt);
    let report = Report::new(&json, format!("{done}\n{text}")).answer(doubt.is_none());
    Ok(report.unless_missed_by_standby(json["saved_at_standby"].as_bool()))
}
