//! What a recovery may lose: the verdict, the loss that a script accepts, and the doubtful transfers.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result};
use config::{Cluster, Loss};
use ledger::{AccountId, TransferId};
use recovery::{Folders, Plan, Risk};
use serde_json::{Value, json};
use uuid::Uuid;
use wire::text::of_id;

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

/// For each recovered ledger, the transfers that it decides without being sent them again. If the
/// recovery lost anything, the members may have been told other outcomes for those.
#[derive(Default)]
pub struct Doubtful(BTreeMap<Option<Uuid>, BTreeSet<(TransferId, AccountId)>>);

impl Doubtful {
    pub fn note(&mut self, directories: &Folders) {
        for directory in directories.values() {
            let transfers = directory.epochs.values().flat_map(|it| &it.executed_again);
            self.0.entry(directory.ledger).or_default().extend(transfers);
        }
    }

    fn of(&self, plan: &Plan) -> impl Iterator<Item = &(TransferId, AccountId)> {
        self.0.get(&Some(plan.ledger)).filter(|_| plan.risk.is_some()).into_iter().flatten()
    }

    pub fn to_json(&self, plan: &Plan) -> Value {
        self.of(plan)
            .map(|(id, debit)| json!({ "id": of_id(*id), "debit": debit.to_string() }))
            .collect()
    }

    /// Call it before the survivors start, because they then drop the logs from which the list is read.
    pub fn save(&self, cluster: &Cluster, plan: &Plan) -> Result<()> {
        let rows: String =
            self.of(plan).map(|(id, debit)| format!("{},{debit}\n", of_id(*id))).collect();
        if rows.is_empty() {
            return Ok(());
        }
        let file = file_of(cluster, plan);
        std::fs::write(&file, format!("id,debit\n{rows}"))
            .with_context(|| format!("cannot write {}", file.display()))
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
