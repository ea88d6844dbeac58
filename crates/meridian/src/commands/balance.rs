//! `meridian balance`

use api::AccountJson;
use client::{BalanceAnswer, CallError};
use ledger::{Account, AccountId, AccountReport};
use wire::{Problem, text};

use crate::arguments::ClientArgs;
use crate::report::Report;
use crate::runtime::block_on;

/// Show an account's balance, which includes every transfer acknowledged so far
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian balance 12 --cluster lab/lab.json --site b")]
pub struct Args {
    /// The account's number
    #[arg(value_parser = text::account)]
    account: AccountId,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { account, client }: Args) -> anyhow::Result<Report> {
    let no = |problem: Problem| {
        Report::new(&problem, format!("account {account}: {problem}")).answer(false)
    };
    Ok(match block_on(client.client()?.balance(account))? {
        Ok(BalanceAnswer::Account(account)) => {
            Report::new(&AccountJson::from(account), describe(account))
        }
        Ok(BalanceAnswer::UnknownAccount) => no(Problem::unknown_account()),
        Ok(BalanceAnswer::Forbidden) => no(Problem::forbidden()),
        Err(CallError::LedgerChanged(change)) => Report::ledger_changed(change),
        Err(CallError::NoAnswer(no_answer)) => Report::failure(
            "unavailable",
            format!("no node could give the balance ({})", no_answer.last),
        ),
    })
}

fn describe(report: AccountReport) -> String {
    let Account { id, member, balance, limit, status } = report.account;
    let held = match report.held {
        0 => String::new(),
        held => format!(", held {held}, available {}", report.available()),
    };
    let (balance, limit, status) = (balance.0, limit.get(), format!("{status:?}").to_lowercase());
    format!(
        "account {id}: balance {balance}{held} (overdraft limit {limit}, member {member}, {status})"
    )
}
