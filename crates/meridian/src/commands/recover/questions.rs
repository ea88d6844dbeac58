//! The requests that a recovery must not decide by itself, and the operator's answers about them.
//!
//! Without the witness's record, the survivors cannot tell a request that the lost machines settled from one
//! that they declined. Only its sender knows.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use client::{Cell, CsvFile, Holds};
use config::Cluster;
use ledger::{Intent, IntentKey, StepAction};
use recovery::Plan;
use serde_json::{Value, json};
use uuid::Uuid;
use wire::Problem;
use wire::text::of_id;

/// What [`describe`] gives, in the order of a file's columns.
pub const COLUMNS: [&str; 7] = ["id", "debit", "step", "return_id", "credit", "amount", "what"];

/// For each request that has an answer, whether it is to be executed.
#[derive(Default)]
pub struct Answers(BTreeMap<IntentKey, bool>);

impl Answers {
    pub fn read(files: &[PathBuf]) -> Result<Self> {
        let mut answers = BTreeMap::new();
        for file in files {
            for row in
                CsvFile::open(file, [("key", Holds::Word), ("keep", Holds::Word)])?.rows(parse)
            {
                let (line, (key, Some(keep))) = row? else { continue };
                let earlier = answers.insert(key, keep);
                ensure!(
                    earlier != Some(!keep),
                    "{}, line {line}: {key} has both answers",
                    file.display()
                );
            }
        }
        Ok(Self(answers))
    }

    pub fn withholds(&self, request: &Intent) -> bool {
        self.0.get(&request.key()) == Some(&false)
    }

    pub fn missing<'a>(&self, plan: &'a Plan) -> impl Iterator<Item = &'a Intent> {
        plan.in_doubt.iter().filter(|it| !self.0.contains_key(&it.key()))
    }

    /// Lists the requests that have no answer in a new file. An earlier one may be half filled in.
    pub fn ask_for_missing(&self, cluster: &Cluster, plan: &Plan) -> Result<PathBuf> {
        let row = |it: &Intent| format!("{},,{}\n", it.key(), cells(it));
        let rows: String = self.missing(plan).map(row).collect();
        let text = format!("key,keep,{}\n{rows}", COLUMNS.join(","));
        for number in 1.. {
            let file =
                cluster.directory().join(format!("questions-{}-{number}.csv", plan.old_ledger));
            if !file.try_exists()? {
                config::save_public(&file, &text)?;
            }
            if std::fs::read(&file)? == text.as_bytes() {
                return Ok(file);
            }
        }
        unreachable!("the numbers never end")
    }
}

fn parse([key, keep]: [Cell; 2]) -> Result<(IntentKey, Option<bool>), Problem> {
    let bad = |why: &str| Problem::invalid("bad_answer", why);
    let answer = |text: &str| match text.to_ascii_lowercase().as_str() {
        "yes" => Ok(Some(true)),
        "no" => Ok(Some(false)),
        "" => Ok(None),
        _ => Err(bad("write yes or no, or leave it empty")),
    };
    Ok((key.parse(|text| text.parse().map_err(bad))?, keep.parse(answer)?))
}

/// The fields that do not apply are left out. None has text of a member's choosing.
pub fn describe(request: &Intent) -> Value {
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
