//! What a recovery may lose: the verdict, the loss that a script accepts, and the doubtful transfers.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::Result;
use config::{Cluster, Loss};
use ledger::{Intent, IntentKey};
use recovery::{Folders, Plan, Risk};
use serde_json::Value;
use uuid::Uuid;

use super::questions::{COLUMNS, cells, describe};

pub fn verdict_on(risk: Option<&Risk>) -> String {
    match (risk, resend_since(risk)) {
        (None, _) => "No acknowledged transfer can be lost.".to_owned(),
        (Some(risk), Some(time)) => {
            format!("Transfers acknowledged since {time} may be LOST, because {}.", risk.reason)
        }
        (Some(risk), None) => {
            format!("Acknowledged transfers of any age may be LOST, because {}.", risk.reason)
        }
    }
}

pub fn resend_since(risk: Option<&Risk>) -> Option<String> {
    Loss::Since(risk?.since?).resend_since()
}

/// The value of `--accept-loss`.
#[derive(Clone, Copy)]
pub struct AcceptedLoss {
    /// Like [`Risk::since`].
    since: Option<u64>,
}

impl AcceptedLoss {
    pub fn covers(self, risk: &Risk) -> bool {
        self.since <= risk.since
    }
}

impl FromStr for AcceptedLoss {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match Loss::from_header(text) {
            Loss::Since(since) => Ok(Self { since: Some(since) }),
            _ if text == "any" => Ok(Self { since: None }),
            _ => Err(
                "give `any`, or a time in UTC as the verdict has it, such as 2027-01-05T01:03:17Z",
            ),
        }
    }
}

/// For each recovered ledger, the requests that it decides without being sent them again. If the
/// recovery lost anything, the members may have been told other outcomes for those.
#[derive(Default)]
pub struct Doubtful(BTreeMap<Option<Uuid>, BTreeMap<IntentKey, Intent>>);

impl Doubtful {
    pub fn note(&mut self, directories: &Folders) {
        for directory in directories.values() {
            let transfers = directory.epochs.values().flat_map(|it| &it.executed_again);
            self.0.entry(directory.ledger).or_default().extend(transfers.map(|it| (it.key(), *it)));
        }
    }

    fn of(&self, plan: &Plan) -> impl Iterator<Item = &Intent> {
        self.0
            .get(&Some(plan.ledger))
            .filter(|_| plan.risk.is_some())
            .into_iter()
            .flat_map(BTreeMap::values)
    }

    pub fn to_json(&self, plan: &Plan) -> Value {
        self.of(plan).map(describe).collect()
    }

    /// Call it before the survivors start, because they then drop the logs from which the list is read.
    pub fn save(&self, cluster: &Cluster, plan: &Plan) -> Result<()> {
        let rows: String = self.of(plan).map(|it| cells(it) + "\n").collect();
        if rows.is_empty() {
            return Ok(());
        }
        Ok(config::save_public(&file_of(cluster, plan), &format!("{}\n{rows}", COLUMNS.join(",")))?)
    }

    /// A line for the operator, unless there are none.
    pub fn describe(&self, cluster: &Cluster, plan: &Plan) -> String {
        match self.of(plan).count() {
            0 => String::new(),
            count => format!(
                "\nDoubtful transfers: {count}, listed in {}. The new ledger decides them by itself, perhaps \
                 otherwise than their banks were told. Have each bank look its own up.",
                file_of(cluster, plan).display()
            ),
        }
    }
}

fn file_of(cluster: &Cluster, plan: &Plan) -> PathBuf {
    cluster.directory().join(format!("doubtful-{}.csv", plan.ledger))
}
