//! `meridian accounts`

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::anyhow;
use client::{AccountsFile, CallError, Client, ImportError, Tally};
use ledger::{AccountId, Amount, Balance, Change, MemberId, Opening, OverdraftLimit};
use serde_json::json;
use service::Call;
use wire::text;

use super::block_on;
use crate::arguments::ClientArgs;
use crate::orders::OrderArgs;
use crate::progress::Progress;
use crate::report::Report;

const EXAMPLE: &str = "\
Example:
  printf 'account,member,opening_balance,overdraft_limit\\n12,7,5000,0\\n34,8,-250,1000\\n' > accounts.csv
  meridian accounts import accounts.csv --cluster lab/lab.json";

/// Open, fund, block and close accounts, and change their limits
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
        client: ClientArgs,
    },
    /// Open one account; it is safe to run again
    #[command(after_help = example("open 12 --owner 7 --limit 1000"), allow_negative_numbers = true)]
    Open {
        /// The account's number
        #[arg(value_parser = text::account)]
        account: AccountId,
        /// The member that it belongs to, for good
        #[arg(long, value_name = "MEMBER", value_parser = text::member)]
        owner: MemberId,
        /// Its opening balance, which comes from the issuer
        #[arg(long, default_value = "0", value_parser = text::balance)]
        balance: Balance,
        /// How far below zero it may go
        #[arg(long, default_value = "0", value_parser = text::limit)]
        limit: OverdraftLimit,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Credit an account with new money from the issuer
    #[command(after_help = example("fund 12 --amount 5000"))]
    Fund {
        /// In whole minor units
        #[arg(long, value_parser = text::amount)]
        amount: Amount,
        #[command(flatten)]
        target: Target,
    },
    /// Change how far below zero an account may go; refused if it is overdrawn by more
    #[command(after_help = example("set-limit 12 --limit 250"))]
    SetLimit {
        /// In whole minor units
        #[arg(long, value_parser = text::limit)]
        limit: OverdraftLimit,
        #[command(flatten)]
        target: Target,
    },
    /// Stop all money moving in or out of an account
    #[command(after_help = example("block 12"))]
    Block(Target),
    /// Lift a block
    #[command(after_help = example("unblock 12"))]
    Unblock(Target),
    /// Close an account whose balance is zero, for good
    #[command(after_help = example("close 12"))]
    Close(Target),
}

#[derive(clap::Args)]
struct Target {
    /// The account's number
    #[arg(value_parser = text::account)]
    account: AccountId,
    #[command(flatten)]
    order: OrderArgs,
}

impl Target {
    fn make(self, change: impl FnOnce(AccountId) -> Change) -> anyhow::Result<Report> {
        self.order.make(change(self.account))
    }
}

fn example(words: &str) -> String {
    format!("Example:\n  meridian accounts {words} --cluster lab/lab.json")
}

pub fn run(Args { action }: Args) -> anyhow::Result<Report> {
    match action {
        Action::Import { file, client } => import(&file, &client.client()?),
        Action::Open { account, owner, balance, limit, client } => {
            let (opening, client) =
                (Opening::new(account, owner, balance, limit)?, client.client()?);
            open(&client, client::import(&client, [opening], |_| {}))
        }
        Action::Fund { amount, target } => target.make(|account| Change::Fund(account, amount)),
        Action::SetLimit { limit, target } => {
            target.make(|account| Change::SetLimit(account, limit))
        }
        Action::Block(target) => target.make(Change::Block),
        Action::Unblock(target) => target.make(Change::Unblock),
        Action::Close(target) => target.make(Change::Close),
    }
}

fn import(file: &Path, client: &Client) -> anyhow::Result<Report> {
    let progress = Progress::start();
    let file = AccountsFile::check(file, |rows| progress.show(&format!("checked {rows} rows")))?;

    let started = Instant::now();
    let show = |tally: &Tally| {
        let (done, all) = (tally.done(), file.rows().max(tally.done()));
        let left = started.elapsed().as_secs_f64() * (all - done) as f64 / done as f64;
        progress.show(&format!(
            "{done} of {all} accounts ({}%), about {left:.0} s left",
            done * 100 / all
        ));
    };
    open(client, file.import(client, show))
}

fn open(
    client: &Client,
    import: impl Future<Output = Result<Tally, ImportError>>,
) -> anyhow::Result<Report> {
    let tally = block_on(async {
        // An import is patient with a failover. It need not be with a cluster that is not there.
        client.call(Call::Status).await.map_err(|error| match error {
            CallError::NoAnswer(no_answer) => anyhow!("no node answers ({})", no_answer.last),
            CallError::LedgerChanged(change) => config::Error::LedgerChanged(change).into(),
        })?;
        anyhow::Ok(import.await?)
    })??;
    Ok(report(&tally))
}

fn report(Tally { opened, already_open, conflicts, conflicting }: &Tally) -> Report {
    let conflicting: Vec<_> = conflicting.iter().map(ToString::to_string).collect();
    let mut text =
        format!("{opened} accounts opened, {already_open} already open on the same terms");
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
