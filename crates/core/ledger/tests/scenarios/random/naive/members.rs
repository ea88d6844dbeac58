//! The calls with which a member reads its position and manages its accounts, in the naive ledger.

use meridian_ledger::AccountStatus::Closed;
use meridian_ledger::OwnChange::{
    AccountClosed, AlreadyMade, Made, MemberSuspended, NotEnabled, NotYours, OverQuota, Stale,
};
use meridian_ledger::{Command, Event, LivePosition, MemberId, OwnBlock, OwnChange, OwnOpening};

use super::{NaiveLedger, balance};

impl NaiveLedger {
    /// Answers the command if it is one that sees the state in which its epoch began.
    pub(super) fn answer_at_start(&mut self, command: &Command) -> Option<Event> {
        match *command {
            Command::Position(origin, member) => {
                Some(Event::Position(origin, self.position(member).into(), self.time))
            }
            Command::OpenOwn(origin, opening) => {
                let result = self.grant(opening);
                self.seen.insert(format!("open: {result:?}"));
                Some(Event::ChangedOwn(origin, result, None))
            }
            _ => None,
        }
    }

    pub(super) fn position(&self, member: MemberId) -> LivePosition {
        let own = || self.accounts.values().filter(|account| account.member == member);
        LivePosition {
            balance: own().map(balance).sum(),
            opening_balance: own().map(|it| i128::from(self.openings[&it.id].balance.0)).sum(),
            held: own().map(|it| self.held(it.id)).sum(),
            overdraft_limit: own().map(|it| i128::from(it.limit.get())).sum(),
        }
    }

    fn grant(&mut self, opening @ OwnOpening { member, account }: OwnOpening) -> OwnChange {
        let used = self.granted.iter().filter(|it| it.member == member).count();
        let rival = self.granted.iter().find(|it| it.account == account);
        match (self.accounts.get(&account).map(|it| it.member), rival.map(|it| it.member)) {
            _ if self.switched.is_none() => NotEnabled,
            (None, _) if self.suspended.contains(&member) => MemberSuspended,
            (Some(owner), _) | (_, Some(owner)) if owner == member => AlreadyMade,
            (Some(_), _) | (_, Some(_)) => NotYours,
            _ if used >= self.quotas.get(&member).map_or(0, |&it| it as usize) => OverQuota,
            _ => {
                self.granted.push(opening);
                Made
            }
        }
    }

    pub(super) fn block(&mut self, OwnBlock { member, account, revision }: OwnBlock) -> OwnChange {
        let last = self.revisions.get(&account).copied().unwrap_or(0);
        let result = match self.accounts.get(&account).filter(|it| it.member == member) {
            _ if self.switched.is_none() => NotEnabled,
            None if self.accounts.contains_key(&account) => NotYours,
            None => OwnChange::UnknownAccount,
            _ if revision == last => AlreadyMade,
            _ if revision != last + 1 => Stale(last),
            Some(it) if it.status == Closed => AccountClosed,
            Some(_) => {
                self.revisions.insert(account, revision);
                Made
            }
        };
        self.seen.insert(format!("block: {result:?}"));
        result
    }
}
