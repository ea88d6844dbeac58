//! A ledger on one thread, with every account and every ID in one place. It has no partitions,
//! messages or dedup window, and it uses none of the product's arithmetic.

mod caps;
mod members;
mod ordered;
mod steps;

use std::collections::{BTreeMap, BTreeSet};

use meridian_ledger::AccountStatus::{Blocked, Closed, Open, Suspended};
use meridian_ledger::DeclineReason::{AccountBlocked, AccountClosed, UnknownAccount};
use meridian_ledger::{
    Account, AccountId, AdminAction, AdminOp, AdminOpId, AuditAction, AuditLog, Balance, Change,
    Command, Confirmation, DeclineReason, Epoch, Event, MemberId, MemberTotals, Opening,
    OpeningResult, OwnOpening, PartitionId, Placement, Refusal, Rules, StepDecision, StepKey,
    Timestamp,
};

use self::caps::Caps;
pub use self::steps::Memory;

const BALANCE_MAX: i128 = i64::MAX as i128;

pub struct NaiveLedger {
    placement: Placement,
    hold_slots: usize,
    time: Timestamp,
    /// The epoch at whose end payments were switched on.
    switched: Option<Epoch>,
    /// Whether that switch was to the newest rules.
    is_newest: bool,
    /// The time of each log's entry in the next epoch.
    pub entry_times: Vec<Timestamp>,
    caps: Caps,
    accounts: BTreeMap<AccountId, Account>,
    openings: BTreeMap<AccountId, Opening>,
    suspended: BTreeSet<MemberId>,
    /// After a loss, the confirmations that were news.
    words: Option<Vec<Confirmation>>,
    paused_openings: BTreeSet<MemberId>,
    holds: Vec<StepDecision>,
    quotas: BTreeMap<MemberId, u32>,
    /// The accounts that members have been allowed to open.
    granted: Vec<OwnOpening>,
    /// An account's own status shows only what operators have done.
    revisions: BTreeMap<AccountId, u32>,
    /// Each member's declines since the switch.
    pub declines: BTreeMap<MemberId, BTreeSet<StepKey>>,
    totals: BTreeMap<MemberId, MemberTotals>,
    /// What this epoch has decided, and will book at its end.
    deferred: Vec<Deferred>,
    pub decisions: BTreeMap<StepKey, StepDecision>,
    operations: Vec<(AdminOpId, Done)>,
    /// The rules that have come into play.
    pub seen: BTreeSet<String>,
}

enum Deferred {
    Posting(AccountId, i128),
    Hold(StepDecision),
}

/// What came of an admin operation.
#[derive(Debug, PartialEq)]
enum Done {
    Changed(Change, Option<Refusal>),
    CutOff(BTreeMap<MemberId, i128>, BTreeMap<MemberId, MemberTotals>),
}

fn balance(account: &Account) -> i128 {
    account.balance.0.into()
}

impl NaiveLedger {
    pub fn new(placement: Placement, hold_slots: usize) -> Self {
        let (accounts, openings, suspended, decisions, operations, seen) = Default::default();
        let (time, switched, holds, deferred, quotas, granted, revisions, declines, totals) =
            Default::default();
        Self {
            placement,
            hold_slots,
            time,
            switched,
            is_newest: false,
            entry_times: Vec::new(),
            caps: Caps::default(),
            accounts,
            openings,
            suspended,
            words: None,
            paused_openings: BTreeSet::new(),
            holds,
            quotas,
            granted,
            revisions,
            declines,
            totals,
            deferred,
            decisions,
            operations,
            seen,
        }
    }

    /// Each account, with the sum of its holds.
    pub fn accounts_of(&self, partition: PartitionId) -> Vec<(Account, i128)> {
        let ids = self.accounts.keys().filter(|&&id| self.placement.of_account(id) == partition);
        ids.filter_map(|&id| Some((self.account(id)?, self.held(id)))).collect()
    }

    fn account(&self, id: AccountId) -> Option<Account> {
        let mut account = *self.accounts.get(&id)?;
        if account.status == Open && self.revisions.get(&id).is_some_and(|it| it % 2 == 1) {
            account.status = Blocked;
        }
        let is_suspended = account.status == Open && self.suspended.contains(&account.member);
        Some(if is_suspended { Account { status: Suspended, ..account } } else { account })
    }

    /// Executes each log's commands for one epoch, and returns each log's answers.
    pub fn execute(
        &mut self,
        epoch: Epoch,
        time: Timestamp,
        logs: &[Vec<Command>],
        memories: &[Memory],
    ) -> Vec<Vec<Event>> {
        self.time = time;
        let mut answer =
            |log: &Vec<_>| Vec::from_iter(log.iter().filter_map(|it| self.answer_at_start(it)));
        let early = Vec::from_iter(logs.iter().map(&mut answer));
        let mut answers = self.decide(epoch, logs, memories);
        for OwnOpening { member, account } in self.granted.clone() {
            self.open(Opening::new(account, member, Balance(0), Default::default()).unwrap());
        }
        for ((commands, answers), early) in logs.iter().zip(&mut answers).zip(early) {
            answers.extend(early);
            for command in commands {
                if let Command::BlockOwn(origin, request) = *command {
                    answers.push(Event::ChangedOwn(
                        origin,
                        self.block(request),
                        Some(request.revision),
                    ));
                }
                if let Command::ConfirmBlocks(origin, word) = *command {
                    answers.push(Event::ChangedOwn(origin, self.confirm(word), None));
                }
                if let Command::Open(origin, openings, _) = command {
                    answers.push(Event::Opened(
                        *origin,
                        openings.iter().map(|it| self.open(*it)).collect(),
                    ));
                }
            }
        }
        for command in &logs[AuditLog::ADMIN_PARTITION.index()] {
            if let Some((_, op, _)) = command.admin_op() {
                self.operate(op);
            }
        }
        for command in &logs[AuditLog::ADMIN_PARTITION.index()] {
            if let Command::Upgrade(it) = command {
                self.is_newest = it.rules == Rules::NEWEST;
                self.switched.get_or_insert(epoch);
            }
        }
        answers
    }

    fn is_open_but_for_its_member(&self, id: AccountId) -> bool {
        let account = self.accounts.get(&id);
        account.is_some_and(|it| it.status == Open && !self.suspended.contains(&it.member))
    }

    fn is_known_as_closed(&self, id: AccountId) -> bool {
        self.is_newest && self.accounts[&id].status == Closed
    }

    fn usable(&self, id: AccountId) -> Result<Account, DeclineReason> {
        let account = self.account(id).ok_or(UnknownAccount)?;
        match account.status {
            Open => Ok(account),
            Blocked | Suspended => Err(AccountBlocked),
            Closed => Err(AccountClosed),
            meridian_ledger::AccountStatus::Other => unreachable!("only a client has it"),
        }
    }

    fn available(&self, account: &Account) -> i128 {
        balance(account) + i128::from(account.limit.get()) - self.held(account.id)
    }

    /// What the open holds will credit to the account, if the rules keep room for that.
    fn reserved(&self, id: AccountId) -> i128 {
        let holds = self.holds.iter().filter(|_| self.is_newest);
        holds.map(|it| steps::share_of(id, &it.step)).sum()
    }

    /// Checks P3 for every posting.
    fn post(&mut self, id: AccountId, change: i128, is_issued: bool) {
        let account = self.accounts.get_mut(&id).unwrap();
        account.balance = Balance((balance(account) + change).try_into().unwrap());
        let account = *account;
        assert!(self.available(&account) >= 0 && account.status == Open);
        if self.switched.is_some() {
            let totals = self.totals.entry(account.member).or_default();
            let side = if change < 0 { &mut totals.debits } else { &mut totals.credits };
            if is_issued {
                totals.issued += change;
            } else {
                (side.sum, side.count) = (side.sum + change.abs(), side.count + 1);
            }
        }
    }

    fn open(&mut self, opening: Opening) -> OpeningResult {
        let Opening { account: id, member, balance, limit, .. } = opening;
        match self.openings.get(&id) {
            Some(_) if self.is_known_as_closed(id) => OpeningResult::Conflict,
            Some(first) if *first == opening => OpeningResult::AlreadyOpen,
            Some(_) => OpeningResult::Conflict,
            None if balance.0 != 0 && self.suspended.contains(&member) => {
                OpeningResult::MemberSuspended
            }
            None => {
                self.openings.insert(id, opening);
                self.accounts.insert(id, Account { id, member, balance, limit, status: Open });
                OpeningResult::Opened
            }
        }
    }

    fn operate(&mut self, op: &AdminOp) {
        if self.operations.iter().any(|(id, _)| *id == op.id) {
            self.seen.insert("repeated operation".into());
            return;
        }
        let done = match op.action {
            AdminAction::Change(change) => {
                let result = self.change(change);
                self.seen.insert(format!("{result:?}"));
                Done::Changed(change, result.err())
            }
            AdminAction::CutOff => {
                let mut positions = BTreeMap::new();
                for account in self.accounts.values() {
                    *positions.entry(account.member).or_default() += balance(account);
                }
                self.seen.insert("cut-off".into());
                for &member in positions.keys() {
                    self.totals.entry(member).or_default().held = self.position(member).held;
                }
                self.totals.retain(|_, it| *it != MemberTotals::default());
                Done::CutOff(positions, std::mem::take(&mut self.totals))
            }
        };
        self.operations.push((op.id, done));
    }

    fn change(&mut self, change: Change) -> Result<(), Refusal> {
        let id = match change {
            Change::Suspend(member) => return Ok(_ = self.suspended.insert(member)),
            Change::Reinstate(member) => return Ok(_ = self.suspended.remove(&member)),
            Change::Withdraw(..) | Change::SetQuota(..) if self.switched.is_none() => {
                return Err(Refusal::NotEnabled);
            }
            Change::SetQuota(member, accounts) => {
                self.paused_openings.remove(&member);
                return Ok(_ = self.quotas.insert(member, accounts));
            }
            _ => match change.account() {
                Some(id) => id,
                None => return self.control_risk(change),
            },
        };
        let mut status = self.account(id).ok_or(Refusal::UnknownAccount)?.status;
        if self.is_newest && self.is_open_but_for_its_member(id) {
            status = Open;
        }
        let (held, reserved) = (self.held(id), self.reserved(id));
        let account = self.accounts.get_mut(&id).unwrap();
        match change {
            Change::Close(_) if balance(account) != 0 => return Err(Refusal::NotEmpty),
            Change::Close(_) if held + reserved > 0 => return Err(Refusal::FundsHeld),
            Change::Close(_) => account.status = Closed,
            _ if status == Closed => return Err(Refusal::AccountClosed),
            Change::Block(_) => account.status = Blocked,
            Change::Unblock(_) => account.status = Open,
            Change::SetLimit(_, limit) if balance(account) < -i128::from(limit.get()) => {
                return Err(Refusal::LimitInUse);
            }
            Change::SetLimit(_, limit) if balance(account) - held < -i128::from(limit.get()) => {
                return Err(Refusal::FundsHeld);
            }
            Change::SetLimit(_, limit) => account.limit = limit,
            Change::Fund(..) | Change::Withdraw(..) if status != Open => {
                return Err(Refusal::AccountBlocked);
            }
            Change::Fund(_, amount)
                if balance(account) + reserved + i128::from(amount.get()) > BALANCE_MAX =>
            {
                return Err(Refusal::Overflow);
            }
            Change::Fund(_, amount) => self.post(id, amount.get().into(), true),
            Change::Withdraw(_, amount)
                if balance(account) - held - i128::from(amount.get())
                    < -i128::from(account.limit.get()) =>
            {
                return Err(Refusal::InsufficientFunds);
            }
            Change::Withdraw(_, amount) => self.post(id, -i128::from(amount.get()), true),
            _ => unreachable!("they name no account"),
        }
        Ok(())
    }

    pub fn check_audit_log(&self, admin: &crate::replica::Replica) {
        let (cutoffs, mut operations, mut opened) = (admin.cutoffs(), Vec::new(), 0);
        let mut words = Vec::new();
        for entry in admin.audit_log() {
            match entry.action {
                AuditAction::Opened(range) | AuditAction::OpenedFor(range, _) => {
                    opened += range.count as usize
                }
                AuditAction::Upgraded { .. } => {}
                AuditAction::ConfirmedBlocks(word) => words.push(word),
                AuditAction::Changed { id, change, refusal } => {
                    operations.push((id, Done::Changed(change, refusal)))
                }
                AuditAction::CutOff { id, cutoff } => {
                    let cutoff = &cutoffs[cutoff.0 as usize - 1];
                    let mut totals = cutoff.totals.clone().unwrap_or_default();
                    totals.members.retain(|_, it| *it != MemberTotals::default());
                    assert_eq!(cutoff.total, 0);
                    let positions =
                        cutoff.positions.iter().map(|(&member, it)| (member, it.balance));
                    operations.push((id, Done::CutOff(positions.collect(), totals.members)));
                }
                other => panic!("the audit log has {other:?}"),
            }
        }
        assert_eq!(words, self.words.clone().unwrap_or_default());
        assert_eq!(
            (&operations, opened),
            (&self.operations, self.accounts.len() - self.granted.len())
        );
    }
}
