//! `meridian accounts`

use std::path::PathBuf;
use std::time::Instant;

use anyhow::anyhow;
use client::{AccountsFile, Client, Options, Tally};
use serde_json::json;
use service::{Call, Caller};

use super::block_on;
use crate::arguments::ClusterArgs;
use crate::progress::Progress;
use crate::report::Report;

const EXAMPLE: &str = "\
Example:
  printf 'account,member,opening_balance,overdraft_limit\\n12,7,5000,0\\n34,8,-250,1000\\n' > accounts.csv
  meridian accounts import accounts.csv --cluster lab/lab.json";

/// Open accounts
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Open the accounts in a CSV file
    ///
    /// Every row is checked before any account is opened. It is safe to run again, as after an
    /// interruption: an account that is already open is never changed. The exit status is 1 if some
    /// were open on other terms than the file's.
    #[command(after_help = EXAMPLE)]
    Import {
        /// With the header account,member,opening_balance,overdraft_limit
        #[arg(value_name = "FILE.csv")]
        file: PathBuf,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
}

pub fn run(Args { action: Action::Import { file, cluster } }: Args) -> anyhow::Result<Report> {
    let client = Client::new(&cluster.load()?, Caller::Operator, Options::default())?;
    let progress = Progress::start();
    let file = AccountsFile::check(&file, |rows| progress.show(&format!("checked {rows} rows")))?;

    let started = Instant::now();
    let show = |tally: &Tally| {
        let (done, all) = (tally.done(), file.rows().max(tally.done()));
        let left = started.elapsed().as_secs_f64() * (all - done) as f64 / done as f64;
        progress.show(&format!("{done} of {all} accounts ({}%), about {left:.0} s left", done * 100 / all));
    };
    let tally = block_on(async {
        // An import is patient with a failover. It need not be with a cluster that is not there.
        client.call(Call::Status).await.map_err(|error| anyhow!("no node answers ({})", error.last))?;
        anyhow::Ok(file.import(&client, show).await?)
    })??;
    Ok(report(&tally))
}

fn report(Tally { opened, already_open, conflicts, conflicting }: &Tally) -> Report {
    let conflicting: Vec<_> = conflicting.iter().map(ToString::to_string).collect();
    let mut text = format!("{opened} accounts opened, {already_open} already open on the same terms");
    if *conflicts > 0 {
        let more = if *conflicts > conflicting.len() as u64 { " and more" } else { "" };
        text += &format!(
            "\n{conflicts} already open on other terms, and unchanged: {}{more}",
            conflicting.join(" ")
        );
    }
    let json = json!({
        "opened": opened, "already_open": already_open, "conflicts": conflicts, "conflicting": conflicting,
    });
    Report::new(&json, text).answer(*conflicts == 0)
}
