//! `meridian accounts`

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{anyhow, bail, ensure};
use client::{AccountsFile, AdminError, CallError, Client, ImportError, ImportSummary};
use ledger::{AccountId, Amount, Balance, Change, MemberId, Opening, OverdraftLimit};
use serde_json::json;
use service::Call;
use wire::text;

use super::lookup::report_read_error;
use super::member_day::{self, OwnAction, change_own};
use crate::admin_op::{AdminOpArgs, remark_on_waits, report_admin_error};
use crate::arguments::ClientArgs;
use crate::progress::Progress;
use crate::proposing::{ProposeArgs, propose};
use crate::report::{Report, remark_on_ignored_columns};
use crate::runtime::block_on;
use crate::unpaid::ReconciledArgs;

const EXAMPLE: &str = "\
Example:
  printf 'account,member,opening_balance,overdraft_limit\\n12,7,5000,0\\n34,8,-250,1000\\n' > accounts.csv
  meridian accounts import accounts.csv --cluster lab/lab.json";

/// List, open, fund, block and close accounts, and change their overdraft limits
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Open the accounts listed in a CSV file
    ///
    /// Every row is checked before any account is opened. The import is safe to run again after an
    /// interruption, because it never changes an account that is already open. The exit status is 1
    /// if an account was already open with a different member, opening balance or overdraft limit,
    /// or if an account was refused, as one with a balance is while its member is suspended.
    #[command(after_help = EXAMPLE)]
    Import {
        /// A CSV file with the header account,member,opening_balance,overdraft_limit
        #[arg(value_name = "FILE.csv")]
        file: PathBuf,
        /// Accept members that have no certificate in the cluster file, and no position in the
        /// latest cut-off. Until the first cut-off, any member is accepted
        #[arg(long)]
        new_member: bool,
        #[command(flatten)]
        client: ClientArgs,
        #[command(flatten)]
        proposing: ProposeArgs,
    },
    /// List a member's accounts
    #[command(after_help = example("list --member 7"))]
    List(member_day::ListingArgs),
    /// Open one account. This is safe to run again
    ///
    /// With --member and without --owner, that member opens an empty account of its own, within its quota.
    #[command(after_help = example("open 12 --owner 7 --limit 1000"), allow_negative_numbers = true)]
    Open {
        /// The account's number
        #[arg(value_parser = text::account)]
        account: AccountId,
        /// The member that owns the account. It can never be changed
        #[arg(long, value_name = "MEMBER", value_parser = text::member, required_unless_present = "member")]
        owner: Option<MemberId>,
        /// Accept an owner that has no certificate in the cluster file, and no position in the
        /// latest cut-off
        #[arg(long)]
        new_member: bool,
        /// The opening balance in minor units, which is debited to the issuer
        #[arg(long, default_value = "0", value_parser = text::balance)]
        balance: Balance,
        /// The overdraft limit: how far below zero the balance may go
        #[arg(long, default_value = "0", value_parser = text::limit)]
        limit: OverdraftLimit,
        #[command(flatten)]
        client: ClientArgs,
        #[command(flatten)]
        proposing: ProposeArgs,
    },
    /// Credit an account with new money from the issuer. Without a terminal, this needs --id
    #[command(after_help = example("fund 12 --amount 5000"))]
    Fund {
        /// The amount, in whole minor units
        #[arg(long, value_parser = text::amount)]
        amount: Amount,
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        propose: ProposeArgs,
        #[command(flatten)]
        word: ReconciledArgs,
    },
    /// Take available funds out of an account, to the issuer. Without a terminal, this needs --id
    #[command(after_help = example("withdraw 12 --amount 5000"))]
    Withdraw {
        /// The amount, in whole minor units
        #[arg(long, value_parser = text::amount)]
        amount: Amount,
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        propose: ProposeArgs,
        #[command(flatten)]
        word: ReconciledArgs,
    },
    /// Change an account's overdraft limit. This is refused if the account is overdrawn by more
    /// than the new limit
    #[command(after_help = example("set-limit 12 --limit 250"))]
    SetLimit {
        /// The new overdraft limit, in whole minor units
        #[arg(long, value_parser = text::limit)]
        limit: OverdraftLimit,
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        propose: ProposeArgs,
    },
    /// Stop all money moving in or out of an account
    ///
    /// With --member, it is that member's own block. That and an operator's are independent.
    #[command(after_help = example("block 12"))]
    Block(BlockArgs),
    /// Let money move in and out of a blocked account again
    #[command(after_help = example("unblock 12"))]
    Unblock(BlockArgs),
    /// Permanently close an account whose balance is zero
    #[command(after_help = example("close 12"))]
    Close(Target),
}

#[derive(clap::Args)]
struct Target {
    /// The account's number
    #[arg(value_parser = text::account)]
    account: AccountId,
    #[command(flatten)]
    operation: AdminOpArgs,
}

impl Target {
    fn submit_change(self, change: impl FnOnce(AccountId) -> Change) -> anyhow::Result<Report> {
        self.operation.submit_change(change(self.account))
    }
}

#[derive(clap::Args)]
struct BlockArgs {
    /// With --member, the account's block_revision that you last saw. It takes the place of --id: a
    /// repeat of the command then cannot undo a newer block or unblock [default: the current one]
    #[arg(long, value_name = "N", requires = "member")]
    revision: Option<u32>,
    #[command(flatten)]
    target: Target,
}

impl BlockArgs {
    /// A member makes its own change, and an operator the ledger's.
    fn submit(
        self,
        own: fn(Option<u32>) -> OwnAction,
        change: fn(AccountId) -> Change,
    ) -> anyhow::Result<Report> {
        let Target { account, operation } = &self.target;
        let Some(member) = operation.client.member() else {
            return self.target.submit_change(change);
        };
        ensure!(
            operation.id.is_none(),
            "nothing was sent, because a member's own block has no ID, so --id would not keep it from \
             taking effect twice. Give --revision with the account's block_revision instead"
        );
        let action = own(self.revision);
        let may_repeat_a_lift = matches!(action, OwnAction::Unblock(Some(_)));
        if let Err(error) = operation.decided_in.check(&operation.client, may_repeat_a_lift)? {
            return Ok(report_read_error(error.into()));
        }
        change_own(&operation.client, member, *account, action)
    }
}

fn example(words: &str) -> String {
    format!("Example:\n  meridian accounts {words} --cluster lab/lab.json")
}

pub fn run(Args { action }: Args) -> anyhow::Result<Report> {
    match action {
        Action::Import { file, new_member, client, proposing } => {
            import(&file, new_member, &client, proposing)
        }
        Action::List(listing) => member_day::accounts(listing),
        Action::Open { account, owner: None, balance, limit, client, .. } => {
            ensure!(
                (balance, limit) == Default::default(),
                "only an operator can give an account a balance or a limit, so nothing was opened"
            );
            change_own(&client, client.member_or(None)?, account, OwnAction::Open)
        }
        Action::Open {
            account,
            owner: Some(owner),
            new_member,
            balance,
            limit,
            client,
            proposing,
        } => {
            let opening = Opening::new(account, owner, balance, limit)?;
            ensure!(
                new_member || strangers([owner].into_iter(), &client)?.members.is_empty(),
                "unknown member {owner}: it has no certificate in the cluster file, and no position \
                 in the latest cut-off. An owner can never be changed, so nothing was opened. If \
                 the number is right, add --new-member"
            );
            if proposing.propose {
                return propose(&client, [Ok(Call::open_accounts(vec![opening]))]);
            }
            let client = client.treasury_client()?;
            open(&client, client::import(&client, [opening], |_| {}))
        }
        Action::Fund { amount, target, propose, word } => {
            target.operation.move_money(Change::Fund(target.account, amount), propose, &word)
        }
        Action::Withdraw { amount, target, propose, word } => {
            target.operation.move_money(Change::Withdraw(target.account, amount), propose, &word)
        }
        Action::SetLimit { limit, target, propose } => {
            target.operation.submit_or_propose(Change::SetLimit(target.account, limit), propose)
        }
        Action::Block(args) => args.submit(OwnAction::Block, Change::Block),
        Action::Unblock(args) => args.submit(OwnAction::Unblock, Change::Unblock),
        Action::Close(target) => target.submit_change(Change::Close),
    }
}

/// Members that have no certificate in the cluster file, and no position in the latest cut-off.
struct Strangers {
    members: Vec<MemberId>,
    /// Whether no cut-off has shown any member yet, as when the first members are loaded.
    is_first_day: bool,
}

fn strangers(
    members: impl Iterator<Item = MemberId>,
    args: &ClientArgs,
) -> anyhow::Result<Strangers> {
    let certified = args.cluster()?.members;
    let mut members = Vec::from_iter(members.filter(|it| !certified.contains_key(it)));
    if members.is_empty() {
        return Ok(Strangers { members, is_first_day: false });
    }
    let latest = block_on(args.client()?.cutoff(None))?.map_err(unreachable)?;
    let positions = latest.map(|cutoff| cutoff.positions.clone()).unwrap_or_default();
    members.retain(|it| !positions.contains_key(it));
    Ok(Strangers { members, is_first_day: positions.is_empty() })
}

fn unreachable(error: CallError) -> anyhow::Error {
    match error {
        CallError::NoAnswer(no_answer) => anyhow!("no node answers ({})", no_answer.last),
        CallError::LedgerChanged(change) => config::Error::LedgerChanged(change).into(),
    }
}

fn import(
    file: &Path,
    new_member: bool,
    args: &ClientArgs,
    proposing: ProposeArgs,
) -> anyhow::Result<Report> {
    let (client, progress) = (&args.treasury_client()?, Progress::start());
    let file = AccountsFile::check(file, |rows| progress.show(&format!("checked {rows} rows")))?;
    remark_on_ignored_columns(file.ignored_columns());
    if !new_member
        && let Strangers { members, is_first_day: false } = strangers(file.members(), args)?
        && let [first, others @ ..] = &members[..]
    {
        let more =
            if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        bail!(
            "unknown member {first}{more}: no certificate in the cluster file, and no position in the \
             latest cut-off. An owner can never be changed, so nothing was opened. If the numbers \
             are right, add --new-member"
        );
    }
    if proposing.propose {
        return propose(args, file.calls()?.map(|call| Ok(call?)));
    }

    let started = Instant::now();
    let show = |summary: &ImportSummary| {
        let (done, all) = (summary.done(), file.rows().max(summary.done()));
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
    import: impl Future<Output = Result<ImportSummary, ImportError>>,
) -> anyhow::Result<Report> {
    let summary = block_on(async {
        // An import keeps retrying so that it survives a failover. Asking for the status first
        // reports an unreachable cluster sooner.
        client.call(Call::Status).await.map_err(unreachable)?;
        anyhow::Ok(import.await)
    })??;
    if matches!(summary, Err(ImportError::Interrupted(_))) {
        remark_on_waits(client)?;
    }
    match summary {
        Err(ImportError::NeedsApproval(act)) => {
            Ok(report_admin_error(&AdminError::NeedsApproval(act)))
        }
        summary => Ok(report(&summary?)),
    }
}

fn report(
    ImportSummary {
        opened,
        already_open,
        conflicts,
        conflicting,
        member_suspended,
        too_many_members,
    }: &ImportSummary,
) -> Report {
    let conflicting: Vec<_> = conflicting.iter().map(ToString::to_string).collect();
    let mut text =
        format!("{opened} accounts opened, {already_open} already open on the same terms");
    if *conflicts > 0 {
        let more = if *conflicts > conflicting.len() as u64 { " and more" } else { "" };
        text += &format!(
            "\n{conflicts} closed or already open on other terms, and unchanged: {}{more}",
            conflicting.join(" ")
        );
    }
    if *member_suspended > 0 {
        text += &format!(
            "\n{member_suspended} not opened, because they have a balance and their member is \
             suspended; reinstate the member, and run this again"
        );
    }
    if *too_many_members > 0 {
        text += &format!(
            "\n{too_many_members} not opened, because the ledger can take no more members"
        );
    }
    let json = json!({
        "opened": opened, "already_open": already_open, "conflicts": conflicts, "conflicting": conflicting,
        "member_suspended": member_suspended, "too_many_members": too_many_members,
    });
    Report::new(&json, text)
        .answer(*conflicts == 0 && *member_suspended == 0 && *too_many_members == 0)
}
