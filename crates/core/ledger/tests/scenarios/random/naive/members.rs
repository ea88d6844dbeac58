//! The calls with which a member reads its position and manages its accounts, in the naive ledger.

use meridian_ledger::AccountStatus::Closed;
use meridian_ledger::Confirmation::{All, Member, Operators, Own};
use meridian_ledger::OwnChange::{
    AccountClosed, AlreadyMade, Made, MemberSuspended, NotEnabled, NotYours, OverQuota, Stale,
};
use meridian_ledger::{
    AccountId, Command, Confirmation, Event, LivePosition, MemberId, MemberStatus, MemberSums,
    OwnBlock, OwnChange, OwnOpening,
};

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
        let sums = MemberSums {
            balance: own().map(balance).sum(),
            opening_balance: own().map(|it| i128::from(self.openings[&it.id].balance.0)).sum(),
            held: own().map(|it| self.held(it.id)).sum(),
            overdraft_limit: own().map(|it| i128::from(it.limit.get())).sum(),
        };
        let status = match [&self.suspended, &self.caps.stopped].map(|it| it.contains(&member)) {
            [true, _] => MemberStatus::Suspended,
            [false, true] => MemberStatus::DebitsStopped,
            [false, false] => MemberStatus::Active,
        };
        LivePosition { sums, status, cap: self.caps.limits.get(&member).copied() }
    }

    pub fn begin_after_loss(&mut self) {
        self.words = Some(Vec::new());
        self.paused_openings.extend(self.quotas.keys());
    }

    /// Before a loss, everything counts as said.
    fn has_heard(&self, word: Confirmation) -> bool {
        self.words.as_ref().is_none_or(|words| words.contains(&word) || words.contains(&All))
    }

    fn is_confirmed(&self, member: MemberId) -> bool {
        self.has_heard(Member(member)) || self.has_heard(Own(member)) && self.has_heard(Operators)
    }

    pub(super) fn is_paused(&self, id: AccountId) -> bool {
        self.accounts.get(&id).is_some_and(|account| !self.is_confirmed(account.member))
    }

    pub(super) fn confirm(&mut self, word: Confirmation) -> OwnChange {
        if self.has_heard(word) || word.member().is_some_and(|member| self.is_confirmed(member)) {
            return AlreadyMade;
        }
        self.words.as_mut().unwrap().push(word);
        Made
    }

    fn grant(&mut self, opening @ OwnOpening { member, account }: OwnOpening) -> OwnChange {
        let used = self.granted.iter().filter(|it| it.member == member).count();
        let rival = self.granted.iter().find(|it| it.account == account);
        match (self.accounts.get(&account).map(|it| it.member), rival.map(|it| it.member)) {
            _ if self.switched.is_none() => NotEnabled,
            (None, _) if self.suspended.contains(&member) => MemberSuspended,
            (Some(owner), _) if owner == member && self.is_known_as_closed(account) => {
                AccountClosed
            }
            (Some(owner), _) | (_, Some(owner)) if owner == member => AlreadyMade,
            (Some(_), _) | (_, Some(_)) => NotYours,
            _ if self.paused_openings.contains(&member) => OwnChange::Paused,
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
