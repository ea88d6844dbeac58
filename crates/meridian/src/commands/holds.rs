//! `meridian holds`

use ledger::{HoldSide, OpenHold};
use service::{Cursor, MemberReply};
use wire::text;

use super::member_day::{ListingArgs, continuation};
use crate::report::Report;

const AFTER_HELP: &str = "\
A hold that is open throughout the command is listed once. `meridian lookup` has its other terms.

Example:
  meridian holds 7 --side payee --cluster lab/lab.json";

/// List a member's open holds
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// `payer` for the holds on the member's funds, or `payee` for those that would credit it
    #[arg(long, default_value = "payer", value_parser = text::hold_side)]
    side: HoldSide,
    #[command(flatten)]
    listing: ListingArgs,
}

pub fn run(
    Args { side, listing: ListingArgs { after, rows, member } }: Args,
) -> anyhow::Result<Report> {
    member.report(async |client, member| {
        let mut list = client.holds(member, side, Cursor(after.unwrap_or_default())).await?;
        while let Some(next) = list.next.take_if(|_| list.holds.len() < rows as usize) {
            let page = client.holds(member, side, next).await?;
            list.holds.extend(page.holds);
            list.next = page.next;
        }
        list.holds.sort_by_key(|it| (it.account, it.transfer));
        let row = |it: &OpenHold| {
            format!(
                "{}  {:>12}  {:>14}\n",
                text::of_id(it.transfer),
                it.account.get(),
                it.amount.get()
            )
        };
        let mut text = format!("{:36}  {:>12}  {:>14}\n", "transfer", "account", "amount");
        text.extend(list.holds.iter().map(row));
        let sum: i128 = list.holds.iter().map(|it| it.amount.wide()).sum();
        text +=
            &format!("{} open, for {sum}{}", list.holds.len(), continuation(list.next.as_ref()));
        Ok((MemberReply::Holds(list), text))
    })
}
