//! `meridian members`

use ledger::{Change, MemberId};
use wire::text;

use super::confirm_blocks;
use crate::admin_op::AdminOpArgs;
use crate::report::Report;

const EXAMPLE: &str = "\
Example:
  meridian members suspend 7 --cluster lab/lab.json
  meridian members reinstate 7 --cluster lab/lab.json
  meridian members set-quota 7 --accounts 1000 --cluster lab/lab.json";

/// Suspend or reinstate a member bank, let it open accounts, or let it pay after a loss
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Stop all money moving in or out of a member's accounts; it can still read them
    #[command(after_help = EXAMPLE)]
    Suspend(Target),
    /// Lift a suspension; accounts that are blocked stay blocked
    #[command(after_help = EXAMPLE)]
    Reinstate(Target),
    /// Set how many accounts a member may open by itself, including those that it has. It is 0 at first
    #[command(after_help = EXAMPLE)]
    SetQuota {
        /// The number of accounts
        #[arg(long, value_parser = text::count)]
        accounts: u32,
        #[command(flatten)]
        target: Target,
    },
    /// After a restore or a recovery with a loss, say that the lost blocks have been repeated
    ///
    /// Until then a member's debits and credits get `retry`. The operators confirm their restrictions once,
    /// and each member its own blocks. An operator may also confirm both for one member, or for all.
    #[command(after_help = confirm_blocks::EXAMPLE)]
    ConfirmBlocks(confirm_blocks::Args),
}

#[derive(clap::Args)]
struct Target {
    /// The member's number
    #[arg(value_name = "MEMBER", value_parser = text::member)]
    number: MemberId,
    #[command(flatten)]
    operation: AdminOpArgs,
}

pub fn run(Args { action }: Args) -> anyhow::Result<Report> {
    match action {
        Action::ConfirmBlocks(args) => confirm_blocks::run(args),
        Action::Suspend(Target { number, operation }) => {
            operation.submit_change(Change::Suspend(number))
        }
        Action::Reinstate(Target { number, operation }) => {
            operation.submit_change(Change::Reinstate(number))
        }
        Action::SetQuota { accounts, target: Target { number, operation } } => {
            operation.submit_change(Change::SetQuota(number, accounts))
        }
    }
}
