//! Net settlement: what each member pays or receives at the central bank for a cut-off's period, and the
//! fundings and withdrawals that book it. It uses only the public client, and stores nothing.
//!
//! Invariant: a member's net for a cut-off is booked at most once. Every host derives the same ID for an
//! attempt, and uses the next only once that one has been refused or belongs to something else. Both are final.

mod attempts;
mod audit_log;

use std::collections::{BTreeMap, BTreeSet};

use client::{AdminError, BalanceAnswer, ChangeAnswer, Client, ReadError};
use futures_util::{StreamExt, TryStreamExt, stream};
use model::{
    AccountId, AdminOpId, Amount, Change, CutoffNumber, CutoffReport, MemberId, MemberTotals,
    Refusal,
};

use crate::attempts::Attempts;

const CALLS_IN_FLIGHT: usize = 64;

/// Why there is no report. Nothing has been booked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no cut-off {0}")]
    UnknownCutoff(CutoffNumber),
    #[error(
        "the period of cut-off {0} began under earlier rules, so its totals count only a part of it; \
         settle it from the positions of `meridian cutoff show`"
    )]
    PartialTotals(CutoffNumber),
    #[error("the nets of cut-off {0} do not add up to zero; run `meridian verify`")]
    Unbalanced(CutoffNumber),
    #[error("the directory has no settlement account for member {0}; add a row without an IBAN")]
    NoAccount(MemberId),
    #[error("the directory gives account {1} to member {0}, and the ledger does not")]
    NotItsAccount(MemberId, AccountId),
    #[error("cut-off {0} has no member {1}")]
    UnknownMember(CutoffNumber, MemberId),
    #[error(transparent)]
    Ledger(#[from] AdminError),
}

/// A member's name at the central bank, and its account in the ledger.
#[derive(Clone, Debug)]
pub struct SettlementAccount {
    pub agent: String,
    pub account: AccountId,
}

/// One member's part of a settlement.
#[derive(Clone, Debug)]
pub struct Line {
    pub member: MemberId,
    /// Only a member whose net is zero may have none. Once the net is booked, this has the account
    /// that was used, whatever the directory says.
    pub at: Option<SettlementAccount>,
    pub totals: MemberTotals,
    /// The operation that has booked the net, or is the next to try. A net of zero needs none.
    pub operation: Option<(AdminOpId, Change)>,
    pub state: State,
}

#[derive(Clone, Debug)]
pub enum State {
    Unbooked,
    /// Also if there is nothing to book.
    Booked,
    /// The last attempt was refused, so another may be made.
    Refused(Refusal),
    /// Another funding or withdrawal has an ID of this booking, so people must look at it. Or this run's ID was used up
    /// while it ran.
    Conflict,
    /// The net is more than one funding or withdrawal can move.
    TooLarge,
    /// This run's attempt lacks an approval or an answer.
    Failed(AdminError),
}

impl Line {
    /// The operation to send, unless nothing may be.
    pub fn due(&self) -> Option<(AdminOpId, Change)> {
        self.operation.filter(|_| matches!(self.state, State::Unbooked | State::Refused(_)))
    }

    async fn book(&mut self, client: &Client) {
        let Some((id, change)) = self.due() else { return };
        self.state = match client.change(id, change, client.ledger().id()).await {
            Ok(ChangeAnswer::Done { .. }) => State::Booked,
            Ok(ChangeAnswer::Refused { reason, .. }) => State::Refused(reason),
            Err(AdminError::Conflict) => State::Conflict,
            Err(error) => State::Failed(error),
        };
    }
}

pub struct Settlement {
    pub cutoff: CutoffNumber,
    /// In the order of the members' numbers.
    pub lines: Vec<Line>,
}

impl Settlement {
    /// Reads the cut-off, and from the audit log what has been booked of it.
    pub async fn read(
        client: &Client,
        cutoff: CutoffNumber,
        directory: impl Fn(MemberId) -> Option<SettlementAccount>,
    ) -> Result<Self, Error> {
        let report = client.cutoff(Some(cutoff)).await.map_err(AdminError::from)?;
        let report = report.ok_or(Error::UnknownCutoff(cutoff))?;
        let totals = whole_totals(&report)?;
        let attempts = attempts::read(client, &report.cutoff, totals.keys().copied()).await?;
        let read = |(member, attempts)| {
            read_line(client, member, totals[&member], directory(member), attempts)
        };
        let lines =
            stream::iter(attempts).map(read).buffered(CALLS_IN_FLIGHT).try_collect().await?;
        Ok(Self { cutoff, lines })
    }

    /// Keeps the named members if `are_wanted`, and otherwise the rest. A mistyped number is refused,
    /// because it could book a member that has not paid.
    pub fn select(&mut self, named: &BTreeSet<MemberId>, are_wanted: bool) -> Result<(), Error> {
        if let Some(&unknown) = named.iter().find(|&&it| self.lines.iter().all(|l| l.member != it))
        {
            return Err(Error::UnknownMember(self.cutoff, unknown));
        }
        self.lines.retain(|line| named.contains(&line.member) == are_wanted);
        Ok(())
    }

    /// Makes one attempt for each member that is due: first the payers', and then the receivers'. One
    /// member's failure holds up no other.
    pub async fn book(&mut self, client: &Client) {
        let (payers, receivers): (Vec<_>, Vec<_>) =
            self.lines.iter_mut().partition(|line| line.totals.net() < 0);
        for lines in [payers, receivers] {
            stream::iter(lines).for_each_concurrent(CALLS_IN_FLIGHT, |it| it.book(client)).await;
        }
    }
}

fn whole_totals(report: &CutoffReport) -> Result<&BTreeMap<MemberId, MemberTotals>, Error> {
    let totals = report.totals.as_ref().filter(|it| !it.is_partial);
    let members = &totals.ok_or(Error::PartialTotals(report.number))?.members;
    if members.values().map(MemberTotals::net).sum::<i128>() != 0 {
        return Err(Error::Unbalanced(report.number));
    }
    Ok(members)
}

/// The audit log has no members' transfers, so this asks the ledger whether one has taken the ID that is due.
async fn read_line(
    client: &Client,
    member: MemberId,
    totals: MemberTotals,
    at: Option<SettlementAccount>,
    mut attempts: Attempts,
) -> Result<Line, Error> {
    loop {
        let line = line(member, totals, at.clone(), &attempts)?;
        match line.due() {
            Some((id, _)) if is_a_transfers(client, id).await? => attempts.note_used_up(id),
            _ => return check_owner(client, &line).await.map(|()| line),
        }
    }
}

async fn is_a_transfers(client: &Client, id: AdminOpId) -> Result<bool, AdminError> {
    match client.look_up_payment(id).await {
        Ok(found) => Ok(found.is_some()),
        Err(ReadError::Refused(problem)) => Err(AdminError::Other(problem.to_string().into())),
        Err(ReadError::NoAnswer(error)) => Err(error.into()),
        Err(ReadError::LedgerChanged(change)) => Err(change.into()),
    }
}

fn line(
    member: MemberId,
    totals: MemberTotals,
    at: Option<SettlementAccount>,
    attempts: &Attempts,
) -> Result<Line, Error> {
    let net = totals.net();
    if net == 0 {
        return Ok(Line { member, at, totals, operation: None, state: State::Booked });
    }
    let mut at = at.ok_or(Error::NoAccount(member))?;
    let amount = u64::try_from(net.unsigned_abs()).ok().and_then(|it| Amount::try_from(it).ok());
    let Some(amount) = amount else {
        return Ok(Line { member, at: Some(at), totals, operation: None, state: State::TooLarge });
    };
    let change = |it| if net < 0 { Change::Fund(it, amount) } else { Change::Withdraw(it, amount) };
    let (id, state) = match attempts.done() {
        [] => attempts.next(),
        &[(id, done)] if let Some(account) = done.account().filter(|&it| done == change(it)) => {
            at.account = account;
            (id, State::Booked)
        }
        &[(id, _), ..] => (id, State::Conflict),
    };
    Ok(Line { member, operation: Some((id, change(at.account))), at: Some(at), totals, state })
}

/// The ledger would fund any account, so a slip in the directory would give one member another's money.
async fn check_owner(client: &Client, line: &Line) -> Result<(), Error> {
    let Some(account) = line.operation.and_then(|(_, change)| change.account()) else {
        return Ok(());
    };
    match client.balance(account).await.map_err(AdminError::from)? {
        BalanceAnswer::Account(found) if found.member == line.member => Ok(()),
        BalanceAnswer::Forbidden => Err(AdminError::Forbidden.into()),
        _ => Err(Error::NotItsAccount(line.member, account)),
    }
}

#[cfg(test)]
mod tests;
