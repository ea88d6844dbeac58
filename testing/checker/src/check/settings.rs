//! Works out which statuses and limits an account can have had at a given time, from the changes
//! that operators made.
//!
//! Each setting is treated as a linearizable register. A value is ruled out only if its change had
//! not been sent yet, or if another change certainly came after it and had certainly completed.
//! Changes are few, so a linear search is enough.

use std::fmt;

use foldhash::HashMap;
use model::{AccountId, AccountStatus, Change, MemberId, Opening, OverdraftLimit};

use super::admin::ChangeOutcome;
use crate::Time;

/// An interval in which something happened. If `to` is `Time::NEVER`, it may not have happened at
/// all.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub from: Time,
    pub to: Time,
}

impl fmt::Display for Span {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "between {} and {}", self.from, self.to)
    }
}

#[derive(Debug, Default)]
pub(super) struct AccountSettings {
    statuses: HashMap<AccountId, Vec<(Span, AccountStatus)>>,
    limits: HashMap<AccountId, Vec<(Span, OverdraftLimit)>>,
    suspensions: HashMap<MemberId, Vec<(Span, bool)>>,
    two_person_rule: Vec<(Span, bool)>,
}

impl AccountSettings {
    pub fn enter(&mut self, &ChangeOutcome { change, span, .. }: &ChangeOutcome) {
        let mut set_status =
            |account, status| self.statuses.entry(account).or_default().push((span, status));
        match change {
            Change::Block(account) => set_status(account, AccountStatus::Blocked),
            Change::Unblock(account) => set_status(account, AccountStatus::Open),
            Change::Close(account) => set_status(account, AccountStatus::Closed),
            Change::SetLimit(account, limit) => {
                self.limits.entry(account).or_default().push((span, limit))
            }
            Change::Suspend(member) => {
                self.suspensions.entry(member).or_default().push((span, true))
            }
            Change::Reinstate(member) => {
                self.suspensions.entry(member).or_default().push((span, false))
            }
            Change::Fund(..) | Change::Withdraw(..) | Change::SetQuota(..) => {}
            // `caps` keeps these.
            Change::StopDebits(_) | Change::ResumeDebits(_) => {}
            Change::SetCap(..) | Change::ClearCap(_) => {}
            Change::SetTwoPerson(is_on) => self.two_person_rule.push((span, is_on)),
        }
    }

    /// Whether the account can have had this status at some time in `span`.
    pub fn may_be(
        &self,
        account: AccountId,
        member: MemberId,
        status: AccountStatus,
        span: Span,
    ) -> bool {
        let own = |wanted| {
            values(self.statuses.get(&account), AccountStatus::Open, span).any(|it| it == wanted)
        };
        let suspended =
            |wanted| values(self.suspensions.get(&member), false, span).any(|it| it == wanted);
        match status {
            AccountStatus::Open => own(AccountStatus::Open) && suspended(false),
            AccountStatus::Suspended => own(AccountStatus::Open) && suspended(true),
            AccountStatus::Blocked | AccountStatus::Closed => own(status),
            AccountStatus::Other => false,
        }
    }

    pub fn may_be_blocked_or_suspended(
        &self,
        account: AccountId,
        member: MemberId,
        span: Span,
    ) -> bool {
        [AccountStatus::Blocked, AccountStatus::Suspended]
            .iter()
            .any(|&it| self.may_be(account, member, it, span))
    }

    pub fn may_need_two_persons(&self, span: Span) -> bool {
        values(Some(&self.two_person_rule), false, span).any(|is_on| is_on)
    }

    /// The limits that the account can have had in `span`. There is at least one.
    pub fn limits(&self, opening: &Opening, span: Span) -> impl Iterator<Item = OverdraftLimit> {
        values(self.limits.get(&opening.account), opening.limit, span)
    }
}

pub(super) fn values<T: Copy>(
    writes: Option<&Vec<(Span, T)>>,
    first: T,
    span: Span,
) -> impl Iterator<Item = T> {
    let writes = writes.into_iter().flatten();
    let done = writes.clone().filter(|(write, _)| write.to < span.from);
    let overwritten_before = done.map(|(write, _)| write.from).max();
    let standing = writes
        .filter(move |(write, _)| write.from <= span.to && Some(write.to) >= overwritten_before);
    standing.map(|&(_, value)| value).chain(overwritten_before.is_none().then_some(first))
}
