//! The list of the requests that a recovery executes again.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use config::Cluster;
use ledger::{Intent, StepAction};
use recovery::{Folders, Plan};
use serde_json::{Value, json};
use uuid::Uuid;
use wire::text::of_id;

/// What [`describe`] gives, in the order of a file's columns.
pub const COLUMNS: [&str; 7] = ["id", "debit", "step", "return_id", "credit", "amount", "what"];

/// For each recovered ledger, the requests that it decides without being sent them again. If the
/// recovery lost anything, the members may have been told other outcomes for those. Copies of a request
/// have the same row, by which they are keyed.
#[derive(Default)]
pub struct Doubtful(BTreeMap<Option<Uuid>, BTreeMap<String, Intent>>);

impl Doubtful {
    pub fn note(&mut self, directories: &Folders) {
        for directory in directories.values() {
            let transfers = directory.epochs.values().flat_map(|it| &it.executed_again);
            self.0
                .entry(directory.ledger)
                .or_default()
                .extend(transfers.map(|it| (cells(it), *it)));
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

/// The fields that do not apply are left out. None has text of a member's choosing.
fn describe(request: &Intent) -> Value {
    match *request {
        Intent::Payment(step) => {
            let leg = step.payment.first_leg();
            let mut json = json!({
                "id": of_id(leg.id),
                "debit": leg.debit.to_string(),
                "step": step.key().number,
                "credit": leg.credit.to_string(),
                "amount": leg.amount.get().to_string(),
            });
            json["what"] = match step.action {
                StepAction::Pay(_) => "transfer",
                StepAction::Hold(..) => "hold",
                StepAction::Post => "post",
                StepAction::Void(_) => "void",
                StepAction::Expire => "expiry",
                StepAction::Return { label, .. } => {
                    json["return_id"] = json!(Uuid::from_bytes(label.return_id.0));
                    "return"
                }
            }
            .into();
            json
        }
        Intent::Change(id, change) => {
            json!({ "id": of_id(id), "what": format!("an operator: {change}") })
        }
        Intent::Opening(ledger::Opening { account, member, balance, limit, .. }) => {
            let terms = format!("with a balance of {} and a limit of {}", balance.0, limit.get());
            json!({ "what": format!("an operator: open account {account} for member {member} {terms}") })
        }
        Intent::OwnOpening(it) => {
            json!({ "what": format!("member {}: open account {}", it.member, it.account) })
        }
        Intent::OwnBlock(it) => {
            let verb = if it.revision % 2 == 1 { "block" } else { "unblock" };
            json!({ "what": format!("member {}: {verb} account {}", it.member, it.account) })
        }
    }
}

/// A row of [`COLUMNS`].
pub fn cells(request: &Intent) -> String {
    let json = describe(request);
    let cell = |name| match &json[name] {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        number => number.to_string(),
    };
    COLUMNS.map(cell).join(",")
}
