//! `meridian position` and `meridian declines`, and the parts of `meridian accounts` that a member uses.

use std::time::Duration;

use api::admin_json::time;
use client::{BalanceAnswer, Client, OwnChangeAnswer, ReadError};
use ledger::{AccountId, AccountReport, Decline, MemberId, StepOutcome};
use service::{Cursor, MemberReply};
use wire::{Problem, text};

use super::feed::quoted;
use super::lookup::report_read_error;
use crate::arguments::{ClientArgs, SpanArgs};
use crate::report::{Report, print_json_line, remark};
use crate::runtime::block_on;
use crate::search::SearchArgs;

const BETWEEN_POSITIONS: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct MemberArgs {
    /// The member [default: the one given by --member]
    #[arg(value_name = "MEMBER", value_parser = text::member)]
    of: Option<MemberId>,
    #[command(flatten)]
    client: ClientArgs,
}

/// Show a member's status and the sums over its accounts, at one instant
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian position --member 7 --cluster lab/lab.json")]
pub struct PositionArgs {
    /// Read it every second until interrupted, and print a line of JSON at first, and whenever `low` or
    /// `status` has changed
    #[arg(long)]
    pub follow: bool,
    #[command(flatten)]
    member: MemberArgs,
}

/// List the declined payments that would have debited a member, oldest first
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  meridian declines --member 7 --from 2026-01-01T00:00:00Z --cluster lab/lab.json"
)]
pub struct DeclinesArgs {
    #[command(flatten)]
    span: SpanArgs,
    #[command(flatten)]
    search: SearchArgs,
    #[command(flatten)]
    listing: ListingArgs,
}

#[derive(clap::Args)]
pub struct ListingArgs {
    /// Continue from the cursor that an earlier run with the same options printed
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true)]
    pub(super) after: Option<String>,
    /// Stop after the page that reaches this many rows
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) rows: u32,
    #[command(flatten)]
    pub(super) member: MemberArgs,
}

impl MemberArgs {
    /// `ask` returns the reply, and its text for people.
    pub(super) fn report(
        &self,
        ask: impl AsyncFnOnce(Client, MemberId) -> Result<(MemberReply, String), ReadError>,
    ) -> anyhow::Result<Report> {
        report(&self.client, self.client.member_or(self.of)?, ask)
    }
}

fn report(
    client: &ClientArgs,
    member: MemberId,
    ask: impl AsyncFnOnce(Client, MemberId) -> Result<(MemberReply, String), ReadError>,
) -> anyhow::Result<Report> {
    Ok(match block_on(ask(client.client()?, member))? {
        Ok((reply @ MemberReply::Changed { saved_at_standby, .. }, text)) => {
            Report::new(&api::member_json(member, &reply)?, text)
                .unless_missed_by_standby(saved_at_standby)
        }
        Ok((reply, text)) => Report::new(&api::member_json(member, &reply)?, text),
        Err(error) => report_read_error(error),
    })
}

pub fn position(PositionArgs { follow, member }: PositionArgs) -> anyhow::Result<Report> {
    if follow {
        let MemberArgs { of, client } = member;
        return block_on(follow_position(client.client()?, client.member_or(of)?))?;
    }
    member.report(async |client, member| {
        let (sums, at) = client.position(member).await?;
        let mut text = format!(
            "member {member}: balance {}, held {}, available {} (overdraft limits {}) at {}\n{}, net debit {}",
            sums.balance,
            sums.held,
            sums.available(),
            sums.overdraft_limit,
            time(at.0),
            sums.status.name().replace('_', " "),
            sums.net_debit()
        );
        if let Some((cap, headroom)) = sums.cap.zip(sums.headroom()) {
            text += &format!(", cap {}, headroom {headroom}", cap.limit.get());
            if sums.is_low() == Some(true) {
                text += &format!(": LOW, below {}", cap.warn_below.get());
            }
        }
        Ok((MemberReply::Position(sums, at), text))
    })
}

/// It keeps trying through an outage, and ends only if the request is refused or stdout is closed.
async fn follow_position(client: Client, member: MemberId) -> anyhow::Result<Report> {
    let mut printed = None;
    loop {
        match client.position(member).await {
            Ok((it, at)) => {
                let news = (it.is_low(), it.status);
                let json = api::member_json(member, &MemberReply::Position(it, at))?;
                if printed.replace(news) != Some(news)
                    && let Err(end) = print_json_line(&json)
                {
                    return Ok(end);
                }
            }
            Err(error @ ReadError::NoAnswer(_)) => remark(format!("{error}; still trying")),
            Err(refusal) => return Ok(report_read_error(refusal).could_not_run()),
        }
        tokio::time::sleep(BETWEEN_POSITIONS).await;
    }
}

pub fn accounts(ListingArgs { after, rows, member }: ListingArgs) -> anyhow::Result<Report> {
    member.report(async |client, member| {
        let mut list = client.accounts(member, Cursor(after.unwrap_or_default())).await?;
        while let Some(next) = list.next.take_if(|_| list.accounts.len() < rows as usize) {
            let page = client.accounts(member, next).await?;
            list.accounts.extend(page.accounts);
            list.next = page.next;
        }
        list.accounts.sort_by_key(|it| it.id);
        let line = |[account, balance, held, available, status]: [String; 5]| {
            format!("{account:>12}  {balance:>14}  {held:>12}  {available:>14}  {status}\n")
        };
        let row = |it: &AccountReport| {
            let status = format!("{:?}", it.status).to_lowercase();
            let (balance, available) = (it.balance.0.to_string(), it.available().to_string());
            line([it.id.to_string(), balance, it.held.to_string(), available, status])
        };
        let mut text = line(["account", "balance", "held", "available", "status"].map(Into::into));
        text.extend(list.accounts.iter().map(row));
        text += &format!("Opened by the member: {} of {}", list.quota.used, list.quota.allowed);
        text += &continuation(list.next.as_ref());
        Ok((MemberReply::Accounts(list), text))
    })
}

pub fn declines(DeclinesArgs { span, search, listing }: DeclinesArgs) -> anyhow::Result<Report> {
    let (ListingArgs { after, rows, member }, span) = (listing, span.span()?);
    member.report(async |client, member| {
        let read = async |after| {
            let mut page = client.declines(member, span, after).await?;
            page.declines.retain(|it| search.matches(Some(&it.reference)));
            Ok::<_, ReadError>(page)
        };
        let mut list = read(Cursor(after.unwrap_or_default())).await?;
        while let Some(next) = list.next.take_if(|_| list.declines.len() < rows as usize) {
            let page = read(next).await?;
            list.declines.extend(page.declines);
            (list.next, list.is_final) = (page.next, page.is_final);
        }
        let mut text: String = list.declines.iter().map(decline).collect();
        let since = time(list.listed_after.max(span.from).0);
        text += &format!("{} declined since {since}", list.declines.len());
        text += &continuation(list.next.as_ref());
        Ok((MemberReply::Declines(list), text))
    })
}

fn decline(it: &Decline) -> String {
    let (_, reason) = api::outcome_and_reason(StepOutcome::Declined(it.reason));
    format!(
        "{}  {} step {}: {} from account {} to account {}{}: {}\n",
        time(it.time.0),
        text::of_id(it.key.id),
        it.key.number,
        it.first.amount.get(),
        it.debit,
        it.first.credit,
        quoted(&it.reference),
        reason.unwrap_or_default().replace('_', " ")
    )
}

pub(super) fn continuation(next: Option<&Cursor>) -> String {
    next.map(|it| format!("\nThere may be more. Continue with --after {}", it.0))
        .unwrap_or_default()
}

#[derive(Clone, Copy)]
pub enum OwnAction {
    Open,
    /// With the revision that the user has named, if any.
    Block(Option<u32>),
    Unblock(Option<u32>),
}

/// A block or an unblock always names a revision, so no late copy can undo a newer one.
pub fn change_own(
    args: &ClientArgs,
    member: MemberId,
    account: AccountId,
    action: OwnAction,
) -> anyhow::Result<Report> {
    report(args, member, async |client, member| {
        let revision = async |named: Option<u32>| match named {
            Some(named) => Ok::<_, ReadError>(named),
            None => match client.balance(account).await? {
                BalanceAnswer::Account(account) => Ok(account.block_revision),
                _ => Err(Problem::forbidden().into()),
            },
        };
        let (verb, answer) = match action {
            OwnAction::Open => ("open", client.open_own(member, account).await),
            OwnAction::Block(named) => {
                ("block", client.block_own(member, account, Some(revision(named).await?)).await)
            }
            OwnAction::Unblock(named) => {
                let (revision, ledger) = (revision(named).await?, client.ledger().id());
                ("unblock", client.unblock_own(member, account, revision, ledger).await)
            }
        };
        let OwnChangeAnswer { replayed, block_revision, saved_at_standby } = answer?;
        let earlier = if replayed { " (it was so already)" } else { "" };
        let note = if matches!(action, OwnAction::Unblock(_)) {
            "\nAn operator's block, if any, stays"
        } else {
            ""
        };
        let standby = crate::report::standby_line(saved_at_standby);
        let text =
            format!("{verb} account {account}, as member {member}: done{earlier}{note}{standby}");
        Ok((MemberReply::Changed { replayed, block_revision, saved_at_standby }, text))
    })
}
