//! The commands of a random run. Its few accounts lie near their limits or near an overflow.

use meridian_ledger::{
    AccountId, AdminAction, AdminOp, Amount, ArchiveOffset, AuditLog, Balance, CallRef, Change,
    Command, CutTag, MemberId, Opening, OverdraftLimit, PartitionId, Placement, Request, Transfer,
    TransferId, VerifyId,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bank::account;

const ACCOUNTS: u64 = 6;
const MOST: u64 = i64::MAX as u64;

pub fn accounts() -> impl Iterator<Item = AccountId> {
    (1..=ACCOUNTS).map(account)
}

pub struct Workload {
    rng: ChaCha8Rng,
    placement: Placement,
    /// Whether it also makes commands that no gateway would, and sends them to any log.
    is_hostile: bool,
    calls: u64,
    transfers: Vec<Transfer>,
}

/// Makes a value as a log entry could hold it, without the checks of its constructor.
fn unchecked<T: DeserializeOwned>(fields: impl Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

impl Workload {
    pub fn new(seed: u64, placement: Placement, is_hostile: bool) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rng, placement, is_hostile, calls: 0, transfers: Vec::new() }
    }

    /// The commands of the next call, and the log that they are sent to.
    pub fn next(
        &mut self,
        look_up: impl Fn(TransferId) -> ArchiveOffset,
    ) -> (PartitionId, Vec<Command>) {
        self.calls += 1;
        let (origin, account) = (CallRef(self.calls), self.account());
        let (own, admin) = (self.placement.of_account(account), AuditLog::ADMIN_PARTITION);
        let kind = if self.calls <= 2 * ACCOUNTS { 0 } else { self.rng.random_range(0..40) };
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
            3..10 => {
                let id = TransferId(self.rng.random_range(0..self.calls).into());
                (admin, vec![Command::AdminOp(origin, AdminOp::new(id, self.action()).into())])
            }
            _ => return self.transfers(origin, look_up),
        };
        (self.misdirect(partition), commands)
    }

    fn transfers(
        &mut self,
        origin: CallRef,
        look_up: impl Fn(TransferId) -> ArchiveOffset,
    ) -> (PartitionId, Vec<Command>) {
        let recent = &self.transfers[self.transfers.len().saturating_sub(20)..];
        let repeated =
            recent.choose(&mut self.rng).copied().filter(|_| self.rng.random_ratio(1, 6));
        let debit = repeated.map_or_else(|| self.account(), |transfer| transfer.debit);
        let len = self.pick([1, 1, 1, 2, 4]);
        let command = |place| {
            let transfer = repeated.filter(|_| place == 0).unwrap_or_else(|| self.transfer(debit));
            let mut request = Request { transfer, origin, absent_below: look_up(transfer.id) };
            if self.is_hostile {
                request.absent_below.0 = self.pick([request.absent_below.0, 0, u64::MAX]);
            }
            let is_chained = place > 0 || self.is_hostile && self.rng.random();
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
            if credit != debit || self.is_hostile {
                break credit;
            }
        };
        let transfer = unchecked((id, debit, credit, self.amount()));
        self.transfers.push(transfer);
        transfer
    }

    fn opening(&mut self, account: AccountId) -> Opening {
        let (member, limit) = (self.member(), self.limit());
        let lowest = if self.is_hostile { i64::MIN } else { -(limit.get() as i64) };
        let balance = self.pick([lowest, 0, 0, 10, i64::MAX - 10, i64::MAX - 10, i64::MAX]);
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

    fn misdirect(&mut self, partition: PartitionId) -> PartitionId {
        let any = PartitionId(self.rng.random_range(0..self.placement.partitions.get()));
        if self.is_hostile { self.pick([any, partition]) } else { partition }
    }

    fn account(&mut self) -> AccountId {
        account(self.rng.random_range(1..=ACCOUNTS))
    }

    fn member(&mut self) -> MemberId {
        self.pick([1, 2, 65_535]).try_into().unwrap()
    }

    fn amount(&mut self) -> Amount {
        self.pick([1, 1, 2, 3, 5, 5, 8, 10, MOST / 2, MOST - 10, MOST]).try_into().unwrap()
    }

    fn limit(&mut self) -> OverdraftLimit {
        self.pick([0, 5, 20, MOST]).try_into().unwrap()
    }

    fn pick<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices.choose(&mut self.rng).unwrap().clone()
    }
}
