//! A ledger on one thread, with every account and every ID in one place. It has no partitions,
//! messages or dedup window, and it uses none of the product's arithmetic.

use std::collections::{BTreeMap, BTreeSet};

use meridian_ledger::AccountStatus::{Blocked, Closed, Open, Suspended};
use meridian_ledger::DeclineReason::{
    AccountBlocked, AccountClosed, InsufficientFunds, Overflow, UnknownAccount,
};
use meridian_ledger::{
    Account, AccountId, AdminAction, AdminOp, AdminOpId, ArchiveOffset, AuditAction, AuditLog,
    Balance, Change, Command, Decision, DeclineReason, Epoch, Event, MemberId, Opening,
    OpeningResult, Outcome, PartitionId, Placement, Refusal, Request, Timestamp, Transfer,
    TransferId,
};

const BALANCE_MAX: i128 = i64::MAX as i128;

pub struct NaiveLedger {
    placement: Placement,
    accounts: BTreeMap<AccountId, Account>,
    openings: BTreeMap<AccountId, Opening>,
    suspended: BTreeSet<MemberId>,
    pub decisions: BTreeMap<TransferId, Decision>,
    operations: Vec<(AdminOpId, Done)>,
    /// The rules that have come into play.
    pub seen: BTreeSet<String>,
}

/// What came of an admin operation.
#[derive(Debug, PartialEq)]
enum Done {
    Changed(Change, Option<Refusal>),
    CutOff(BTreeMap<MemberId, i128>),
}

fn amount(transfer: &Transfer) -> i128 {
    transfer.amount.get().into()
}

fn balance(account: &Account) -> i128 {
    account.balance.0.into()
}

impl NaiveLedger {
    pub fn new(placement: Placement) -> Self {
        let (accounts, openings, suspended, decisions, operations, seen) = Default::default();
        Self { placement, accounts, openings, suspended, decisions, operations, seen }
    }

    pub fn accounts_of(&self, partition: PartitionId) -> Vec<Account> {
        let ids = self.accounts.keys().filter(|&&id| self.placement.of_account(id) == partition);
        ids.filter_map(|&id| self.account(id)).collect()
    }

    fn account(&self, id: AccountId) -> Option<Account> {
        let account = *self.accounts.get(&id)?;
        let is_suspended = account.status == Open && self.suspended.contains(&account.member);
        Some(if is_suspended { Account { status: Suspended, ..account } } else { account })
    }

    /// Executes each log's commands for one epoch, and returns each log's answers. A lookup is too
    /// old if it ends before the offset in `window_starts` for the ID's partition.
    pub fn execute(
        &mut self,
        epoch: Epoch,
        time: Timestamp,
        logs: &[Vec<Command>],
        window_starts: &[ArchiveOffset],
    ) -> Vec<Vec<Event>> {
        let mut answers = vec![Vec::new(); logs.len()];
        let requests = logs.iter().flatten().filter_map(Command::request);
        let transfers: Vec<_> = requests.map(|request| request.transfer).collect();
        let credits =
            Vec::from_iter((0..transfers.len()).map(|it| self.credit_fits(&transfers, it)));
        let (mut credits, mut taken, mut settled) =
            (credits.into_iter(), BTreeSet::new(), Vec::new());

        for (commands, answers) in logs.iter().zip(&mut answers) {
            for command in commands {
                let Some(&Request { transfer, origin, absent_below }) = command.request() else {
                    continue;
                };
                let (id, credit_fits) = (transfer.id, credits.next().unwrap());
                let is_old = absent_below < window_starts[self.placement.of_id(id).index()];
                let follows_undecided = matches!(answers.last(), Some(Event::Undecided(..)));
                let outcome = match (self.decisions.contains_key(&id), is_old) {
                    (true, true) => Err("decided ID with an old lookup"),
                    (true, false) => Err("decided ID"),
                    (false, true) => Err("unused ID with an old lookup"),
                    _ if !taken.insert(id) => Err("rival in the epoch"),
                    _ if matches!(command, Command::Chained(_)) && follows_undecided => {
                        Err("broken chain")
                    }
                    _ => match self.debit_fits(&transfer).and(credit_fits) {
                        Ok(true) => Ok(Outcome::Settled),
                        Ok(false) => Err("postponed credit"),
                        Err(reason) => Ok(Outcome::Declined(reason)),
                    },
                };
                self.seen.insert(outcome.map_or_else(str::to_owned, |it| format!("{it:?}")));
                let Ok(outcome) = outcome else {
                    answers.push(Event::Undecided(origin, id, epoch));
                    continue;
                };
                if outcome == Outcome::Settled {
                    self.post(transfer.debit, -amount(&transfer));
                    settled.push(transfer);
                }
                self.decisions.insert(id, Decision { transfer, outcome, time });
                answers.push(Event::Decided(origin, Decision { transfer, outcome, time }));
            }
        }
        settled.iter().for_each(|transfer| self.post(transfer.credit, amount(transfer)));

        for (commands, answers) in logs.iter().zip(&mut answers) {
            for command in commands {
                if let Command::Open(origin, openings, _) = command {
                    answers.push(Event::Opened(
                        *origin,
                        openings.iter().map(|it| self.open(*it)).collect(),
                    ));
                }
            }
        }
        for command in &logs[AuditLog::ADMIN_PARTITION.index()] {
            if let Command::AdminOp(_, op) = command {
                self.operate(op);
            }
        }
        answers
    }

    fn usable(&self, id: AccountId) -> Result<Account, DeclineReason> {
        let account = self.account(id).ok_or(UnknownAccount)?;
        match account.status {
            Open => Ok(account),
            Blocked | Suspended => Err(AccountBlocked),
            Closed => Err(AccountClosed),
        }
    }

    fn debit_fits(&self, transfer: &Transfer) -> Result<(), DeclineReason> {
        let account = self.usable(transfer.debit)?;
        let funds = balance(&account) + i128::from(account.limit.get());
        if amount(transfer) <= funds { Ok(()) } else { Err(InsufficientFunds) }
    }

    /// Whether a credit fits together with every credit to its account that is smaller, or equal and
    /// earlier. It is declined only if it does not fit alone.
    fn credit_fits(&self, transfers: &[Transfer], place: usize) -> Result<bool, DeclineReason> {
        let own = &transfers[place];
        let room = BALANCE_MAX - balance(&self.usable(own.credit)?);
        let ahead = transfers.iter().enumerate().filter(|&(other_place, other)| {
            other.credit == own.credit && (amount(other), other_place) <= (amount(own), place)
        });
        let sum: i128 = ahead.map(|(_, other)| amount(other)).sum();
        if amount(own) <= room { Ok(sum <= room) } else { Err(Overflow) }
    }

    /// Checks P3 for every posting.
    fn post(&mut self, id: AccountId, change: i128) {
        let account = self.accounts.get_mut(&id).unwrap();
        account.balance = Balance((balance(account) + change).try_into().unwrap());
        assert!(balance(account) >= -i128::from(account.limit.get()) && account.status == Open);
    }

    fn open(&mut self, opening: Opening) -> OpeningResult {
        let Opening { account: id, member, balance, limit, .. } = opening;
        match self.openings.get(&id) {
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
                Done::CutOff(positions)
            }
        };
        self.operations.push((op.id, done));
    }

    fn change(&mut self, change: Change) -> Result<(), Refusal> {
        let id = match change {
            Change::Suspend(member) => return Ok(_ = self.suspended.insert(member)),
            Change::Reinstate(member) => return Ok(_ = self.suspended.remove(&member)),
            _ => change.account().unwrap(),
        };
        let status = self.account(id).ok_or(Refusal::UnknownAccount)?.status;
        let account = self.accounts.get_mut(&id).unwrap();
        match change {
            Change::Close(_) if balance(account) != 0 => return Err(Refusal::NotEmpty),
            Change::Close(_) => account.status = Closed,
            _ if status == Closed => return Err(Refusal::AccountClosed),
            Change::Block(_) => account.status = Blocked,
            Change::Unblock(_) => account.status = Open,
            Change::SetLimit(_, limit) if balance(account) < -i128::from(limit.get()) => {
                return Err(Refusal::LimitInUse);
            }
            Change::SetLimit(_, limit) => account.limit = limit,
            Change::Fund(..) if status != Open => return Err(Refusal::AccountBlocked),
            Change::Fund(_, amount)
                if balance(account) + i128::from(amount.get()) > BALANCE_MAX =>
            {
                return Err(Refusal::Overflow);
            }
            Change::Fund(_, amount) => self.post(id, amount.get().into()),
            Change::Suspend(_) | Change::Reinstate(_) => unreachable!("they name no account"),
        }
        Ok(())
    }

    pub fn check_audit_log(&self, audit_log: &AuditLog) {
        let (mut operations, mut opened) = (Vec::new(), 0);
        for entry in audit_log.entries_after(0) {
            match entry.action {
                AuditAction::Opened { count, .. } => opened += count as usize,
                AuditAction::Upgraded { .. } => {}
                AuditAction::Changed { id, change, refusal } => {
                    operations.push((id, Done::Changed(change, refusal)))
                }
                AuditAction::CutOff { id, cutoff } => {
                    let cutoff = audit_log.cutoff(Some(cutoff)).unwrap();
                    assert_eq!(cutoff.total, 0);
                    let positions =
                        cutoff.positions.iter().map(|(&member, it)| (member, it.balance));
                    operations.push((id, Done::CutOff(positions.collect())));
                }
            }
        }
        assert_eq!((&operations, opened), (&self.operations, self.accounts.len()));
    }
}
