//! The commands of a random run. Its few accounts lie near their limits or near an overflow.

use meridian_ledger::{
    AccountId, AdminAction, AdminOp, Amount, ArchiveOffset, AuditLog, Balance, CallRef, Cap,
    Change, Command, CutTag, Deadline, FollowUp, Leg, MemberId, Opening, OverdraftLimit, OwnBlock,
    OwnOpening, PartitionId, Payment, PaymentStep, Placement, Request, StepAction, StepKey,
    StepOutcome, StepRequest, Timestamp, Transfer, TransferId, VerifyId,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::reference::Career;
use crate::bank::account;
use crate::malformed::corrupted;
use crate::payments::{POST, give_back, payment, switch, void};
use crate::replica::Replica;

const ACCOUNTS: u64 = 6;
const MOST: u64 = i64::MAX as u64;

pub fn accounts() -> impl Iterator<Item = AccountId> {
    (1..=ACCOUNTS).map(account)
}

#[derive(Clone, Copy)]
pub struct Traffic {
    /// Whether it also has commands that no gateway would make, which are sent to any log.
    pub is_hostile: bool,
    pub has_payments: bool,
    /// Whether some chains are ordered batches, which debit several accounts.
    pub has_batches: bool,
    /// Whether it switches to the newest rules, caps members and stops their debits.
    pub has_caps: bool,
}

pub struct Workload {
    rng: ChaCha8Rng,
    placement: Placement,
    pub traffic: Traffic,
    calls: u64,
    transfers: Vec<Transfer>,
}

/// Makes a value as a log entry could hold it, without the checks of its constructor.
fn unchecked<T: DeserializeOwned>(fields: impl Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

impl Workload {
    pub fn new(seed: u64, placement: Placement, traffic: Traffic) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rng, placement, traffic, calls: 0, transfers: Vec::new() }
    }

    /// The commands of the next call, and the log that they are sent to.
    pub fn next<'a>(
        &mut self,
        home: impl Fn(TransferId) -> &'a Replica,
    ) -> (PartitionId, Vec<Command>) {
        self.calls += 1;
        let (origin, account) = (CallRef(self.calls), self.account());
        let (own, admin) = (self.placement.of_account(account), AuditLog::ADMIN_PARTITION);
        let kinds = if self.traffic.has_payments { 80 } else { 40 };
        let kind = if self.calls <= 2 * ACCOUNTS { 0 } else { self.rng.random_range(0..kinds) };
        let (partition, commands) = match kind {
            0 => {
                (own, vec![Command::Open(origin, vec![self.opening(account)], Default::default())])
            }
            1 => (own, vec![Command::Barrier(origin)]),
            2 => {
                let number = self.rng.random_range(0..4);
                (
                    admin,
                    vec![
                        self.pick([
                            Command::Verify(VerifyId(number)),
                            Command::Cut(CutTag(number)),
                        ]),
                    ],
                )
            }
            3..7 if self.traffic.has_caps => {
                let action = AdminAction::Change(self.risk_control());
                (admin, vec![Command::AdminOp(origin, AdminOp::new(TransferId(0), action).into())])
            }
            40..42 if self.traffic.has_caps => (admin, vec![Career::NEWEST.switch(0)]),
            3..10 => {
                let id = TransferId(self.rng.random_range(0..self.calls).into());
                (admin, vec![Command::AdminOp(origin, AdminOp::new(id, self.action()).into())])
            }
            10..25 if self.traffic.has_batches => return self.ordered_batch(origin, home),
            10..40 => return self.transfers(origin, home),
            40..42 => (admin, vec![switch()]),
            42..48 => (own, vec![Command::Expire(self.pick([0, 1, 2, 255]))]),
            48 => (own, vec![Command::Position(origin, self.member())]),
            49..51 => (
                admin,
                vec![Command::OpenOwn(origin, OwnOpening { member: self.member(), account })],
            ),
            51..55 => {
                let (member, revision) =
                    (self.member(), self.pick([1, 2, 2, 2, 3, 4, 4, 4, u32::MAX]));
                (own, vec![Command::BlockOwn(origin, OwnBlock { member, account, revision })])
            }
            55..58 => {
                let (member, amount, quota) = (self.member(), self.amount(), self.pick([0, 1, 9]));
                let changes = [
                    Change::Withdraw(account, amount),
                    Change::SetQuota(member, quota),
                    // Few closures would fall between a hold and its post by chance.
                    Change::Close(self.transfers.last().map_or(account, |last| last.credit)),
                ];
                let op = AdminOp::new(
                    TransferId(self.calls.into()),
                    AdminAction::Change(self.pick(changes)),
                );
                (admin, vec![Command::AdminOp(origin, op.into())])
            }
            // So many holds can use up a member's slots. They stay open for what follows.
            58 => {
                let (debit, credit) = (account.get(), account.get() % ACCOUNTS + 1);
                let long_hold = |_| {
                    let payment = payment(self.rng.random(), debit, &[(credit, 1)]);
                    let step =
                        PaymentStep::first(payment, Deadline::default(), 600.try_into().ok())
                            .unwrap();
                    let absent_below = home(payment.id).archived;
                    self.command(StepRequest { step, origin, absent_below, basis: None }, false)
                };
                (own, (0..10).map(long_hold).collect())
            }
            _ => {
                let requests = self.follow_ups(origin, home);
                let debit = requests.first().map_or(account, |it| it.step.payment.debit);
                let commands = requests.into_iter().map(|it| self.command(it, false)).collect();
                (self.placement.of_account(debit), commands)
            }
        };
        let commands = commands.into_iter().map(|command| match command {
            // The naive ledger does not know when the newest rules want an operation's ID looked up again.
            Command::AdminOp(origin, op) if self.traffic.has_caps => {
                let op = AdminOp::new(TransferId(self.calls.into()), op.action);
                Command::LookedUpOp(origin, op.into(), ArchiveOffset(u64::MAX))
            }
            other => other,
        });
        let commands = Vec::from_iter(commands);
        if self.traffic.has_batches && self.traffic.is_hostile && self.rng.random_ratio(1, 4) {
            return (partition, commands.into_iter().map(Command::into_ordered).collect());
        }
        (self.misdirect(partition), commands)
    }

    /// Joins several chains, in the log of the first.
    fn ordered_batch<'a>(
        &mut self,
        origin: CallRef,
        home: impl Fn(TransferId) -> &'a Replica,
    ) -> (PartitionId, Vec<Command>) {
        let (log, mut commands) = self.transfers(origin, &home);
        for _ in 0..self.pick([1, 2, 4]) {
            let later = self.transfers(origin, &home).1.into_iter();
            commands
                .extend(later.filter_map(|it| Some(it.payment()?.widened().into_command(true))));
        }
        (log, commands.into_iter().map(Command::into_ordered).collect())
    }

    fn transfers<'a>(
        &mut self,
        origin: CallRef,
        home: impl Fn(TransferId) -> &'a Replica,
    ) -> (PartitionId, Vec<Command>) {
        let recent = &self.transfers[self.transfers.len().saturating_sub(20)..];
        let repeated =
            recent.choose(&mut self.rng).copied().filter(|_| self.rng.random_ratio(1, 6));
        let debit = repeated.map_or_else(|| self.account(), |transfer| transfer.debit);
        let len = self.pick([1, 1, 1, 2, 4]);
        let command = |place| {
            let transfer = repeated.filter(|_| place == 0).unwrap_or_else(|| self.transfer(debit));
            let home = home(transfer.id);
            let mut request =
                Request { transfer, origin, absent_below: home.absent_below(transfer.id) };
            if self.traffic.is_hostile {
                request.absent_below.0 = self.pick([request.absent_below.0, 0, u64::MAX]);
            }
            let is_chained = place > 0 || self.traffic.is_hostile && self.rng.random();
            if self.traffic.has_payments && self.rng.random_ratio(3, 4) {
                let (step, absent_below) =
                    (self.first_step(transfer, home.partition().time()), request.absent_below);
                return self
                    .command(StepRequest { step, origin, absent_below, basis: None }, is_chained);
            }
            if is_chained { Command::Chained(request) } else { Command::Transfer(request) }
        };
        let commands = (0..len).map(command).collect();
        (self.misdirect(self.placement.of_account(debit)), commands)
    }

    fn transfer(&mut self, debit: AccountId) -> Transfer {
        let fresh = TransferId(self.rng.random());
        let last = self.transfers.last().map_or(fresh, |transfer| transfer.id);
        let any = self.transfers.choose(&mut self.rng).map_or(fresh, |transfer| transfer.id);
        let id = self.pick([last, any, fresh, fresh, fresh, fresh, fresh, fresh]);
        let credit = loop {
            let credit = self.account();
            if credit != debit || self.traffic.is_hostile {
                break credit;
            }
        };
        let transfer = unchecked((id, debit, credit, self.amount()));
        self.transfers.push(transfer);
        transfer
    }

    /// Gives a transfer some of the terms of a payment.
    fn first_step(&mut self, transfer: Transfer, now: Timestamp) -> PaymentStep {
        let plain = PaymentStep::from(transfer);
        let mut legs = vec![plain.payment.legs.first()];
        for _ in 0..self.pick([0, 0, 0, 1, 1, 3]) {
            legs.push(Leg { credit: self.account(), amount: self.amount() });
        }
        legs.retain(|leg| leg.credit != transfer.debit);
        let legs = legs.try_into().unwrap_or(plain.payment.legs);
        let reference = self.pick(["", "a", &"b".repeat(35)]).parse().unwrap_or_default();
        let soon = Deadline::at(Timestamp(now.0 + 100 * self.rng.random_range(1..12))).unwrap();
        let deadline = self.pick([Deadline::default(), Deadline::default(), soon]);
        let hold = self.pick([0, 0, 1, 1, 600]).try_into().ok();
        PaymentStep::first(Payment { legs, reference, ..plain.payment }, deadline, hold)
            .unwrap_or(plain)
    }

    /// Rival posts and voids of a recent hold, or rival returns of a recent payment.
    fn follow_ups<'a>(
        &mut self,
        origin: CallRef,
        home: impl Fn(TransferId) -> &'a Replica,
    ) -> Vec<StepRequest> {
        let (home, wanted) = (
            home(TransferId(self.rng.random())),
            self.pick([StepOutcome::Held, StepOutcome::Settled]),
        );
        let found = Vec::from_iter(home.steps().filter(|(_, it)| it.outcome == wanted));
        let Some((_, found)) = found[found.len().saturating_sub(4)..].choose(&mut self.rng) else {
            return Vec::new();
        };
        let StepKey { id, .. } = found.step.key();
        let rivals = 0..self.pick([1, 1, 2, 3]);
        let request = |_| {
            let amount = self.amount();
            let follow_up = match wanted {
                StepOutcome::Held => self.pick([POST, POST, FollowUp::Post(Some(amount)), void()]),
                _ => give_back(self.rng.random_range(0..9), self.pick([1, amount.get()])),
            };
            Some(StepRequest { origin, ..home.prepare(id, follow_up, &self.placement).ok()? })
        };
        rivals.filter_map(request).collect()
    }

    fn command(&mut self, request: StepRequest, is_chained: bool) -> Command {
        if !self.traffic.is_hostile || self.rng.random_ratio(7, 8) {
            return request.into_command(is_chained);
        }
        let (mut expiry, mut baseless) = (request, request);
        (expiry.step.action, baseless.basis) = (StepAction::Expire, None);
        let mutant = *corrupted(&request).choose(&mut self.rng).unwrap();
        Command::ChainedStep(self.pick([expiry, baseless, mutant, mutant, mutant]).into())
    }

    fn opening(&mut self, account: AccountId) -> Opening {
        let (member, limit) = (self.member(), self.limit());
        let lowest = if self.traffic.is_hostile { i64::MIN } else { -(limit.get() as i64) };
        let mut balance = self.pick([lowest, 0, 0, 10, i64::MAX - 10, i64::MAX - 10, i64::MAX]);
        if self.traffic.has_caps {
            balance = self.pick([balance, 20, 100, 1_000]);
        }
        unchecked((account, member, Balance(balance), limit))
    }

    fn action(&mut self) -> AdminAction {
        let (account, member) = (self.account(), self.member());
        AdminAction::Change(match self.rng.random_range(0..16) {
            0 => Change::Block(account),
            1..5 => Change::Unblock(account),
            5 => Change::Close(account),
            6..8 => Change::SetLimit(account, self.limit()),
            8..10 => Change::Fund(account, self.amount()),
            10 => Change::Suspend(member),
            11..15 => Change::Reinstate(member),
            _ => return AdminAction::CutOff,
        })
    }

    fn risk_control(&mut self) -> Change {
        let limit = self.pick([0, 3, 10, 10, 30, 100, MOST]).try_into().unwrap();
        match (self.rng.random_range(0..16), self.member()) {
            (0, member) => Change::ClearCap(member),
            (1, member) => Change::StopDebits(member),
            (2..6, member) => Change::ResumeDebits(member),
            (_, member) => Change::SetCap(member, Cap { limit, warn_below: limit }),
        }
    }

    fn misdirect(&mut self, partition: PartitionId) -> PartitionId {
        let any = PartitionId(self.rng.random_range(0..self.placement.partitions.get()));
        if self.traffic.is_hostile { self.pick([any, partition]) } else { partition }
    }

    fn account(&mut self) -> AccountId {
        account(self.rng.random_range(1..=ACCOUNTS))
    }

    pub fn member(&mut self) -> MemberId {
        self.pick([1, 2, 65_535]).try_into().unwrap()
    }

    fn amount(&mut self) -> Amount {
        let mut units = self.pick([1, 1, 2, 3, 5, 5, 8, 10, MOST / 2, MOST - 10, MOST]);
        // One huge payment would put a member far from its cap for the rest of the run.
        if self.traffic.has_caps && self.rng.random_ratio(19, 20) {
            units = units % 10 + 1;
        }
        units.try_into().unwrap()
    }

    fn limit(&mut self) -> OverdraftLimit {
        self.pick([0, 5, 20, MOST]).try_into().unwrap()
    }

    fn pick<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices.choose(&mut self.rng).unwrap().clone()
    }
}
