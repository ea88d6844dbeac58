//! `meridian cutoff`

use api::admin_json;
use client::{Client, ReadError};
use ledger::{CutoffNumber, CutoffReport, MemberTotals};
use wire::{Problem, text};

use super::lookup::report_read_error;
use crate::admin_op::{AdminOpArgs, report_admin_error};
use crate::arguments::ClientArgs;
use crate::report::Report;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  meridian cutoff take --cluster lab/lab.json
  meridian cutoff show 1 --member 7 --cluster lab/lab.json
  meridian cutoff list --cluster lab/lab.json";

/// Take, show or list cut-offs: every member's position at one instant
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take a cut-off that includes every transfer acknowledged so far. Transfers continue
    /// meanwhile
    #[command(after_help = EXAMPLE)]
    Take(AdminOpArgs),
    /// Show an earlier cut-off. A member sees only its own position
    #[command(after_help = EXAMPLE)]
    Show {
        /// The cut-off's number, or `latest`
        #[arg(default_value = "latest", value_parser = text::cutoff_or_latest)]
        // The full path stops clap from treating the argument as optional, in which case it would
        // expect the parser to return a plain number.
        cutoff: std::option::Option<CutoffNumber>,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// List the cut-offs, oldest first. With --json, each has its positions
    #[command(after_help = EXAMPLE)]
    List {
        /// List only those after this one
        #[arg(long, value_name = "N", default_value_t = 0)]
        after: u64,
        #[command(flatten)]
        client: ClientArgs,
    },
}

pub fn run(Args { action }: Args) -> anyhow::Result<Report> {
    match action {
        Action::Take(operation) => {
            operation.submit(async |client, id| Ok(report(&client.take_cutoff(id).await?)))
        }
        Action::Show { cutoff, client } => Ok(match block_on(client.client()?.cutoff(cutoff))? {
            Ok(Some(cutoff)) => report(&cutoff),
            Ok(None) => Report::new(&Problem::unknown_cutoff(), Problem::unknown_cutoff().message)
                .answer(false),
            Err(no_answer) => report_admin_error(&no_answer.into()),
        }),
        Action::List { after, client } => {
            let listed = block_on(list(client.client()?, CutoffNumber(after)))?;
            Ok(listed.unwrap_or_else(report_read_error))
        }
    }
}

async fn list(client: Client, after: CutoffNumber) -> Result<Report, ReadError> {
    let (mut cutoffs, mut last) = (Vec::new(), after);
    while let page = client.cutoffs(last).await?
        && let Some(newest) = page.last()
    {
        last = newest.number;
        cutoffs.extend(page);
    }
    let text =
        cutoffs.iter().map(heading).collect::<String>() + &format!("{} cut-offs", cutoffs.len());
    Ok(Report::new(&admin_json::cutoffs(&cutoffs, after), text))
}

fn heading(cutoff: &CutoffReport) -> String {
    format!(
        "cut-off {}, asked for at {}\n",
        cutoff.number,
        admin_json::time(cutoff.asked_at_unix_ms)
    )
}

fn report(cutoff: &CutoffReport) -> Report {
    let mut text = heading(cutoff);
    let mut line =
        |name: &str, sum: i128, rest: &str| text += &format!("{name:<12} {sum:>24}{rest}\n");
    for (member, position) in &cutoff.positions {
        let totals = cutoff.totals.as_ref().and_then(|it| it.members.get(member)).map(|it| {
            let MemberTotals { debits, credits, issued, held } = it;
            format!(
                "  net {:+}: {} debits for {}, {} credits for {}; issued {issued}, held {held}",
                it.net(),
                debits.count,
                debits.sum,
                credits.count,
                credits.sum
            )
        });
        line(&format!("member {member}"), position.balance, &totals.unwrap_or_default());
    }
    if let Some(issuer) = cutoff.issuer {
        line("issuer", issuer, "");
        line("total", cutoff.total, "");
    }
    if cutoff.totals.as_ref().is_some_and(|it| it.is_partial) {
        text += "The period began under earlier rules, so the debits and credits count only a part of it\n";
    }
    Report::new(&admin_json::cutoff(cutoff), text).answer(cutoff.total == 0)
}
