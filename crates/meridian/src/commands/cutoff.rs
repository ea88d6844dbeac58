//! `meridian cutoff`

use api::admin_json;
use ledger::{CutoffNumber, CutoffReport};
use wire::{Problem, text};

use crate::admin_op::{AdminOpArgs, report_admin_error};
use crate::arguments::ClientArgs;
use crate::report::Report;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  meridian cutoff take --cluster lab/lab.json
  meridian cutoff show 1 --member 7 --cluster lab/lab.json";

/// Take or show a cut-off: every member's position at one instant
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
    }
}

fn report(cutoff: &CutoffReport) -> Report {
    let mut text = format!(
        "cut-off {}, asked for at {}\n",
        cutoff.number,
        admin_json::time(cutoff.asked_at_unix_ms)
    );
    let mut line = |name: &str, sum: i128| text += &format!("{name:<12} {sum:>24}\n");
    cutoff
        .positions
        .iter()
        .for_each(|(member, position)| line(&format!("member {member}"), position.balance));
    if let Some(issuer) = cutoff.issuer {
        line("issuer", issuer);
        line("total", cutoff.total);
    }
    Report::new(&admin_json::cutoff(cutoff), text).answer(cutoff.total == 0)
}
