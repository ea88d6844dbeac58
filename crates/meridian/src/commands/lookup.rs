//! `meridian lookup`

use api::DecisionJson;
use client::ReadError;
use ledger::TransferId;
use wire::{Problem, text};

use crate::arguments::ClientArgs;
use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "\
Example:
  meridian lookup 975835de-1c97-46ce-8000-0a0000000001 --cluster lab/lab.json --member 7

Exit status: 0 found, whether settled or declined; 1 unknown or forbidden; 2 no node could answer.";

/// Show a transfer's outcome by its ID, without executing the transfer
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The transfer's ID
    #[arg(value_name = "UUID", value_parser = text::id)]
    id: TransferId,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { id, client }: Args) -> anyhow::Result<Report> {
    let found = block_on(client.client()?.look_up(id))?;
    let found = found.and_then(|decision| Ok(decision.ok_or_else(Problem::unknown_transfer)?));
    Ok(found
        .map(DecisionJson::from)
        .map_or_else(report_read_error, |decision| Report::new(&decision, describe(&decision))))
}

pub(super) fn report_read_error(error: ReadError) -> Report {
    match error {
        ReadError::Refused(problem) => Report::new(&problem, problem.to_string()).answer(false),
        ReadError::LedgerChanged(change) => Report::ledger_changed(change),
        ReadError::NoAnswer(_) => Report::failure("unavailable", error.to_string()),
    }
}

fn describe(
    DecisionJson { debit, credit, amount, outcome, reason, time, .. }: &DecisionJson,
) -> String {
    let reason =
        reason.map(|reason| format!(" ({})", reason.replace('_', " "))).unwrap_or_default();
    format!("{outcome}{reason}: {amount} from account {debit} to account {credit} at {time}")
}
