//! `meridian members`

use anyhow::ensure;
use api::admin_json::time;
use ledger::{Cap, CapAmount, Change, LivePosition, MemberId};
use wire::text;

use super::confirm_blocks;
use super::lookup::report_read_error;
use crate::admin_op::AdminOpArgs;
use crate::arguments::ClientArgs;
use crate::proposing::ProposeArgs;
use crate::report::Report;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  meridian members list --cluster lab/lab.json
  meridian members stop-debits 7 --cluster lab/lab.json
  meridian members set-cap 7 --cap 500000 --warn-below 100000 --cluster lab/lab.json
  meridian members suspend 7 --cluster lab/lab.json
  meridian members reinstate 7 --cluster lab/lab.json
  meridian members set-quota 7 --accounts 1000 --cluster lab/lab.json";

/// List the member banks, restrict one, let it open accounts, or let it pay after a loss
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show every member's status and position, at one instant
    #[command(after_help = EXAMPLE)]
    List(ClientArgs),
    /// Decline a member's new payments, holds and returns
    ///
    /// Credits, fundings, withdrawals, and the posts and voids of its earlier holds go on.
    #[command(after_help = EXAMPLE)]
    StopDebits(KnownTarget),
    /// Let a member pay again; a suspension stays
    #[command(after_help = EXAMPLE)]
    ResumeDebits(GraveTarget),
    /// Limit a member's net debit over all its accounts, counting its holds
    ///
    /// A cap may be lower than what is in use. The member then pays nobody until it has headroom again.
    #[command(after_help = EXAMPLE, allow_negative_numbers = true)]
    SetCap {
        /// The greatest net debit, in minor units
        #[arg(long, value_name = "AMOUNT", value_parser = text::cap_amount)]
        cap: CapAmount,
        /// Report less headroom than this as low
        #[arg(long, value_name = "AMOUNT", value_parser = text::cap_amount, default_value = "0")]
        warn_below: CapAmount,
        #[command(flatten)]
        target: GraveTarget,
    },
    /// Take a member's net debit cap away
    #[command(after_help = EXAMPLE)]
    ClearCap(GraveTarget),
    /// Stop all money moving in or out of a member's accounts; it can still read them
    #[command(after_help = EXAMPLE)]
    Suspend(KnownTarget),
    /// Lift a suspension; accounts that are blocked stay blocked
    #[command(after_help = EXAMPLE)]
    Reinstate(KnownTarget),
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

#[derive(clap::Args)]
struct KnownTarget {
    #[command(flatten)]
    target: Target,
    /// Allow a member that has no certificate in the cluster file, no account and no restriction
    #[arg(long)]
    new_member: bool,
}

#[derive(clap::Args)]
struct GraveTarget {
    #[command(flatten)]
    target: KnownTarget,
    #[command(flatten)]
    proposing: ProposeArgs,
}

impl KnownTarget {
    fn submit(self, change: impl FnOnce(MemberId) -> Change) -> anyhow::Result<Report> {
        GraveTarget { target: self, proposing: ProposeArgs { propose: false } }.submit(change)
    }
}

impl GraveTarget {
    /// The ledger takes a change to any number. A mistyped one would be "done", and the member that was meant
    /// would go on paying.
    fn submit(self, change: impl FnOnce(MemberId) -> Change) -> anyhow::Result<Report> {
        let KnownTarget { target: Target { number, operation }, new_member } = self.target;
        if !new_member && !operation.client.cluster()?.members.contains_key(&number) {
            match block_on(operation.client.treasury_client()?.members())? {
                Ok(list) => ensure!(
                    list.members.contains_key(&number),
                    "unknown member {number}: it has no certificate in the cluster file, no account and no \
                     restriction, so nothing was changed. If the number is right, add --new-member"
                ),
                Err(error) => return Ok(report_read_error(error)),
            }
        }
        operation.submit_or_propose(change(number), self.proposing)
    }
}

pub fn run(Args { action }: Args) -> anyhow::Result<Report> {
    match action {
        Action::List(client) => list(&client),
        Action::ConfirmBlocks(args) => confirm_blocks::run(args),
        Action::StopDebits(target) => target.submit(Change::StopDebits),
        Action::ResumeDebits(target) => target.submit(Change::ResumeDebits),
        Action::SetCap { cap: limit, warn_below, target } => {
            target.submit(|member| Change::SetCap(member, Cap { limit, warn_below }))
        }
        Action::ClearCap(target) => target.submit(Change::ClearCap),
        Action::Suspend(target) => target.submit(Change::Suspend),
        Action::Reinstate(target) => target.submit(Change::Reinstate),
        Action::SetQuota { accounts, target: Target { number, operation } } => {
            operation.submit_change(Change::SetQuota(number, accounts))
        }
    }
}

fn list(client: &ClientArgs) -> anyhow::Result<Report> {
    let line = |member: &str, figures: &[String], status: &str| {
        let figures: String = figures.iter().map(|it| format!("{it:>14}  ")).collect();
        format!("{member:>6}  {figures}{status}\n")
    };
    let row = |(member, it): (&MemberId, &LivePosition)| {
        let sums = [it.balance, it.held, it.net_debit()].map(Some).into_iter();
        let figures = sums.chain([it.cap.map(|cap| cap.limit.wide()), it.headroom()]);
        let figures = Vec::from_iter(figures.map(|it| it.map_or("-".into(), |it| it.to_string())));
        let low = if it.is_low() == Some(true) { ", LOW" } else { "" };
        line(&member.to_string(), &figures, &(it.status.name().replace('_', " ") + low))
    };
    Ok(block_on(client.client()?.members())?.map_or_else(report_read_error, |list| {
        let mut text = line(
            "member",
            &["balance", "held", "net debit", "cap", "headroom"].map(Into::into),
            "status",
        );
        text.extend(list.members.iter().map(row));
        Report::new(&api::members_json(&list), format!("{text}At {}", time(list.time.0)))
    }))
}
