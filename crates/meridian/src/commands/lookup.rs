//! `meridian lookup`

use api::DecisionJson;
use api::admin_json::time;
use client::ReadError;
use ledger::{Transfer, TransferId};
use service::{PaymentHistory, StepKind, StepResult};
use wire::text;

use super::feed::quoted;
use crate::arguments::ClientArgs;
use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "\
Example:
  meridian lookup 975835de-1c97-46ce-8000-0a0000000001 --cluster lab/lab.json --member 7

Exit status: 0 found, whatever its outcome; 1 unknown or forbidden; 2 no node could answer.";

/// Show a transfer's outcome and its later steps by its ID, without executing the transfer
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
    let found = block_on(client.client()?.find_payment(id))?.and_then(|found| Ok(found?));
    Ok(found
        .map_or_else(report_read_error, |it| Report::new(&DecisionJson::from(&it), describe(&it))))
}

pub(super) fn report_read_error(error: ReadError) -> Report {
    match error {
        ReadError::Refused(problem) => Report::new(&problem, problem.to_string()).answer(false),
        ReadError::LedgerChanged(change) => Report::ledger_changed(change),
        ReadError::NoAnswer(_) => Report::failure("unavailable", error.to_string()),
    }
}

fn describe(history: &PaymentHistory) -> String {
    let (payment, first) = (history.terms.payment, history.steps[0].1);
    let Transfer { debit, credit, amount, .. } = payment.first_leg();
    let (amount, reference) = (amount.get(), quoted(&payment.reference));
    let mut text = format!(
        "{}: {amount} from account {debit} to account {credit}{reference} at {}",
        outcome(first),
        time(first.time.0)
    );
    for leg in &payment.legs.as_slice()[1..] {
        text += &format!("\nlinked: {} to account {}", leg.amount.get(), leg.credit);
    }
    for &(kind, result) in &history.steps[1..] {
        let step = match kind {
            StepKind::Return(id, _) => format!("return {}", text::of_return_id(id)),
            StepKind::Post => "post".into(),
            _ => "hold".into(),
        };
        let (amount, at) = (result.amount.get(), time(result.time.0));
        text += &format!("\n{step} of {amount}: {} at {at}", outcome(result));
    }
    text
}

fn outcome(result: StepResult) -> String {
    let (outcome, reason) = api::outcome_and_reason(result.outcome);
    let reason = reason.map(|it| format!(" ({})", it.replace('_', " "))).unwrap_or_default();
    let until = result.expires.map(|it| format!(" until {}", time(it.0))).unwrap_or_default();
    format!("{outcome}{reason}{until}")
}
