//! `meridian members confirm-blocks`, and the words with which other commands ask for it.

use anyhow::{Context, Result};
use ledger::{Confirmation, MemberId};
use service::Unconfirmed;
use uuid::Uuid;
use wire::text;

use super::lookup::report_read_error;
use crate::arguments::ClientArgs;
use crate::decided_in::DecidedIn;
use crate::report::Report;
use crate::runtime::block_on;

pub const EXAMPLE: &str = "\
Example:
  meridian members confirm-blocks --operators --ledger LEDGER_ID --cluster prod/cluster.json
  meridian members confirm-blocks --member 7 --ledger LEDGER_ID --cluster bank.json
  meridian members confirm-blocks 8 --ledger LEDGER_ID --cluster prod/cluster.json
  meridian members confirm-blocks --all --ledger LEDGER_ID --cluster prod/cluster.json";

#[derive(clap::Args)]
pub struct Args {
    /// As an operator, confirm every restriction of this member, which lets it pay at once
    #[arg(value_name = "MEMBER", value_parser = text::member, conflicts_with_all = ["operators", "all"])]
    of: Option<MemberId>,
    /// Confirm the operators' blocks, suspensions, stops of debits, limits and caps. No member's own word counts before this
    #[arg(long, conflicts_with_all = ["all", "member"])]
    operators: bool,
    /// Confirm every restriction of every member, which ends the pause
    #[arg(long, conflicts_with = "member")]
    all: bool,
    /// The ledger in which they have been repeated. A script that is run again after another loss then
    /// confirms nothing
    #[arg(long, value_name = "LEDGER_ID")]
    ledger: Uuid,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { of, operators, all, ledger, client: args }: Args) -> Result<Report> {
    let confirmation = match (of, args.member()) {
        _ if all => Confirmation::All,
        _ if operators => Confirmation::Operators,
        (Some(of), caller) if Some(of) != caller => Confirmation::Member(of),
        (_, caller) => Confirmation::Own(
            caller.context("name a member, or give --member, --operators or --all")?,
        ),
    };
    let client = args.treasury_client()?;
    if let Err(error) = (DecidedIn { ledger: Some(ledger) }).check(&args, true)? {
        return Ok(report_read_error(error.into()));
    }
    Ok(match block_on(client.confirm_blocks(confirmation, client.ledger().id()))? {
        Ok(is_news) => {
            let earlier = if is_news { "" } else { " (it was so already, or nothing is paused)" };
            let text = format!(
                "{confirmation}: done{earlier}\n`meridian status` says whether payments wait for anyone else."
            );
            Report::new(&api::confirmed_json(!is_news), text)
        }
        Err(error) => report_read_error(error),
    })
}

/// What operators must repeat after a loss.
const RESTRICTIONS: &str =
    "blocks, closings, suspensions, stops of debits, and lower limits and caps";

/// The lines that the status gets under `waiting_for`.
pub fn awaited(Unconfirmed { operators, members }: &Unconfirmed, ledger: Uuid) -> Vec<String> {
    let command = |whose| format!("`meridian members confirm-blocks {whose} --ledger {ledger}`");
    let mut lines = Vec::new();
    if *operators {
        lines.push(format!(
            "an operator to repeat the {RESTRICTIONS} that a loss may have undone, and \
             then to run {}. Payments are paused until then",
            command("--operators")
        ));
    }
    if !members.is_empty() {
        let numbers = Vec::from_iter(members.iter().map(ToString::to_string)).join(", ");
        lines.push(format!(
            "these members to repeat their lost blocks, and then to run {}: {numbers}. Their debits and \
             credits are paused until then",
            command("--member N")
        ));
    }
    lines
}

/// What `Partition::begin_after_loss` means for an operator.
pub fn after_loss(ledger: Uuid) -> String {
    format!(
        "
PAYMENTS ARE PAUSED, because blocks may be lost. Once the ledger serves, repeat your own
{RESTRICTIONS}, and run
`meridian members confirm-blocks --operators --ledger {ledger}`.
Each member then pays as soon as it has confirmed its own. With --all instead, you confirm for every member.
Open proposals need their approval again. Members can open no accounts until you set their quotas again, so that
none takes the number of another's lost account. Check the two-person rule with `meridian approvals list`."
    )
}
