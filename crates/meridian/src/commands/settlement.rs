//! `meridian settlement`

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use client::{AdminError, Client};
use iso20022::Directory;
use ledger::{AdminAction, AdminOp, CutoffNumber, MemberId};
use serde::Serialize;
use serde_json::json;
use service::Call;
use settlement::{Error, Line, Settlement, SettlementAccount, State};
use wire::text;

use crate::admin_op::report_admin_error;
use crate::arguments::ClientArgs;
use crate::proposing::{ProposeArgs, propose};
use crate::report::Report;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  meridian settlement report 3 --directory banks.csv --csv --cluster lab/lab.json > rtgs.csv
  meridian settlement book 3 --directory banks.csv --except 7 --cluster lab/lab.json

Exit status of `book`: 0 all are booked; 1 one is refused, in conflict or lacks an approval;
2 nothing was sent, or an outcome is unknown. It is always safe to run it again.";

/// Report a cut-off's net amounts for the central bank, and book them once it has paid
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show what each member pays or receives for the period that a cut-off ends
    #[command(after_help = EXAMPLE)]
    Report {
        #[command(flatten)]
        day: Day,
        /// Print CSV in place of the table
        #[arg(long)]
        csv: bool,
    },
    /// Fund each net payer's settlement account, and withdraw from each receiver's, exactly once
    #[command(after_help = EXAMPLE)]
    Book {
        #[command(flatten)]
        day: Day,
        /// Book only these members
        #[arg(long, value_name = "MEMBERS", value_delimiter = ',', value_parser = text::member)]
        only: Vec<MemberId>,
        /// Book all members but these
        #[arg(long, value_name = "MEMBERS", value_delimiter = ',', value_parser = text::member)]
        #[arg(conflicts_with = "only")]
        except: Vec<MemberId>,
        #[command(flatten)]
        propose: ProposeArgs,
    },
}

#[derive(clap::Args)]
struct Day {
    /// The cut-off's number
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    cutoff: u64,
    /// A CSV file with the columns member, agent, iban and account. A member's first row without an
    /// IBAN gives its settlement account
    #[arg(long, value_name = "FILE.csv")]
    directory: PathBuf,
    #[command(flatten)]
    client: ClientArgs,
}

impl Day {
    async fn read(&self, client: &Client) -> Result<Settlement> {
        // A member is shown only its own part of a cut-off, which would seem not to add up.
        anyhow::ensure!(
            self.client.member().is_none(),
            "only an operator settles; leave out --member. `book` chooses members with --only"
        );
        let directory = Directory::load(&self.directory)?;
        let account_of = |member| {
            let (agent, account) = directory.settlement_account(member)?;
            Some(SettlementAccount { agent: agent.into(), account })
        };
        Ok(Settlement::read(client, CutoffNumber(self.cutoff), account_of).await?)
    }
}

pub fn run(Args { action }: Args) -> Result<Report> {
    let report = match action {
        Action::Report { day, csv } => {
            let settlement = block_on(day.read(&day.client.client()?))?;
            settlement.map(|it| describe(&it, if csv { as_csv } else { as_table }))
        }
        Action::Book { day, only, except, propose } => book(&day, only, except, propose.propose),
    };
    report.or_else(|error| match error.downcast_ref() {
        Some(Error::Ledger(error)) => Ok(report_admin_error(error).could_not_run()),
        _ => Err(error),
    })
}

fn book(day: &Day, only: Vec<MemberId>, except: Vec<MemberId>, proposes: bool) -> Result<Report> {
    let client = day.client.treasury_client()?;
    let settlement = block_on(async {
        let (mut settlement, are_wanted) = (day.read(&client).await?, !only.is_empty());
        settlement.select(&BTreeSet::from_iter(only.into_iter().chain(except)), are_wanted)?;
        if !proposes {
            settlement.book(&client).await;
        }
        anyhow::Ok(settlement)
    })??;
    let due = Vec::from_iter(settlement.lines.iter().filter_map(Line::due));
    if proposes && !due.is_empty() {
        let call = |(id, it)| Ok(Call::AdminOp(AdminOp::new(id, AdminAction::Change(it)).into()));
        return propose(&day.client, due.into_iter().map(call));
    }
    let states = || settlement.lines.iter().map(|line| &line.state);
    let left = states().filter(|it| !matches!(it, State::Booked)).count();
    let report = describe(&settlement, as_table).answer(left == 0);
    let next = "Running this again is safe, and books only those.";
    let report = match left {
        0 => report,
        _ => report.followed_by(&format!("\nMembers that are not booked: {left}. {next}")),
    };
    Ok(if states().any(is_unknown) { report.could_not_run() } else { report })
}

fn is_unknown(state: &State) -> bool {
    matches!(state, State::Failed(AdminError::NoAnswer(_) | AdminError::LedgerChanged(_)))
}

/// Amounts are text, as everywhere in the API.
#[derive(Serialize)]
struct Row {
    member: u16,
    agent: Option<String>,
    account: Option<String>,
    debits: String,
    credits: String,
    net: String,
    direction: &'static str,
    booked: &'static str,
    /// Why it is not booked, if something has been tried.
    message: Option<String>,
    id: Option<String>,
}

impl From<&Line> for Row {
    fn from(Line { member, at, totals, operation, state }: &Line) -> Self {
        let (booked, message) = match state {
            State::Unbooked => ("no", None),
            State::Booked => ("yes", None),
            State::Refused(refusal) => ("refused", Some(refusal.to_string())),
            State::Conflict => (
                "conflict",
                Some("its ID was used for something else; see `meridian audit`".into()),
            ),
            State::TooLarge => (
                "no",
                Some(
                    "it is too large; book it in parts, with `accounts fund` or `withdraw`".into(),
                ),
            ),
            State::Failed(AdminError::NeedsApproval(_)) => {
                ("no", Some("it needs an approval; run this with --propose".into()))
            }
            State::Failed(error) if is_unknown(state) => ("unknown", Some(error.to_string())),
            State::Failed(error) => ("no", Some(error.to_string())),
        };
        Self {
            member: member.get(),
            agent: at.as_ref().map(|it| it.agent.clone()),
            account: at.as_ref().map(|it| it.account.to_string()),
            debits: totals.debits.sum.to_string(),
            credits: totals.credits.sum.to_string(),
            net: totals.net().to_string(),
            direction: match totals.net() {
                ..0 => "pay",
                0 => "none",
                1.. => "receive",
            },
            booked,
            message,
            id: operation.map(|(id, _)| text::of_id(id)),
        }
    }
}

fn describe(settlement: &Settlement, as_text: fn(CutoffNumber, &[Row]) -> String) -> Report {
    let (cutoff, rows) =
        (settlement.cutoff, Vec::from_iter(settlement.lines.iter().map(Row::from)));
    Report::new(&json!({ "cutoff": cutoff.to_string(), "members": rows }), as_text(cutoff, &rows))
}

fn as_csv(cutoff: CutoffNumber, rows: &[Row]) -> String {
    let line = |row: &Row| {
        let Row { member, debits, credits, net, direction, booked, .. } = row;
        let is_plain = |agent: &String| agent.bytes().all(|it| it.is_ascii_alphanumeric());
        let agent = row.agent.clone().filter(is_plain);
        let agent = agent.unwrap_or_else(|| api::csv_text(row.agent.clone()));
        let account = row.account.as_deref().unwrap_or_default();
        format!(
            "{cutoff},{member},{agent},{account},{debits},{credits},{net},{direction},{booked}\n"
        )
    };
    "cutoff,member,agent,account,debits,credits,net,direction,booked\n".to_owned()
        + &rows.iter().map(line).collect::<String>()
}

fn as_table(cutoff: CutoffNumber, rows: &[Row]) -> String {
    let line = |[member, agent, account, debits, credits, net, direction, booked]: [&str; 8]| {
        format!(
            "\n{member:>6}  {agent:<11}  {account:>12}  {debits:>16}  {credits:>16}  {net:>16}  {direction:<9}  {booked}"
        )
    };
    let row = |row: &Row| {
        let [agent, account] = [&row.agent, &row.account].map(|it| it.as_deref().unwrap_or("-"));
        line([
            &row.member.to_string(),
            agent,
            account,
            &row.debits,
            &row.credits,
            &row.net,
            row.direction,
            row.booked,
        ]) + &row.message.as_ref().map(|it| format!(": {it}")).unwrap_or_default()
    };
    format!("The settlement of cut-off {cutoff}")
        + &line(["member", "agent", "account", "debits", "credits", "net", "direction", "booked"])
        + &rows.iter().map(row).collect::<String>()
}
