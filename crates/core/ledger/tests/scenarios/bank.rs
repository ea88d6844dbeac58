//! Four partitions whose entries and messages are carried by hand, so that a scenario can stop an
//! epoch half way.

use std::mem;

use meridian_ledger::{
    AccountId, AdminAction, AdminOp, AuditAction, AuditEntry, AuditLog, Balance, CallRef, Change,
    CheckpointImage, Command, CutoffNumber, Divergence, Entry, Epoch, Event, Opening,
    OpeningResult, Outcome, Partition, PartitionId, PassMessage, Placement, Posting, Record,
    Refusal, Request, Rules, Step, StepKey, Timestamp, Transfer, TransferId, Upgrade, VerifyId,
    VerifyImage,
};

use crate::replica::{Replica, reload};

/// So small that a scenario soon leaves a decision to the archive alone.
pub const DEDUP_WINDOW: usize = 2;
pub const ADMIN: PartitionId = AuditLog::ADMIN_PARTITION;

pub struct Bank {
    pub placement: Placement,
    replicas: Vec<Replica>,
    pub logs: Vec<Vec<Entry>>,
    /// For each partition, the commands of its next entry.
    queued: Vec<Vec<Command>>,
    /// The partition whose leader logs no receipts.
    pub withholds_receipts: Option<PartitionId>,
    /// For each partition, the time that its leader logs.
    pub clocks: [Timestamp; 4],
}

/// Where a message is going, and its place in the stream.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Hop {
    pub from: PartitionId,
    pub to: PartitionId,
    pub step: Step,
}

/// The three messages of an epoch.
#[derive(Clone, Copy, Debug)]
pub enum Phase {
    Requests,
    Votes,
    Verdicts,
}

impl Phase {
    pub fn of(self, epoch: Epoch) -> Step {
        Step(3 * epoch.0 + self as u64)
    }
}

pub fn transfer(id: u128, debit: u64, credit: u64, amount: u64) -> Transfer {
    Transfer::new(TransferId(id), account(debit), account(credit), amount.try_into().unwrap())
        .unwrap()
}

pub fn account(number: u64) -> AccountId {
    number.try_into().unwrap()
}

/// Opens an account for the member with the same number.
pub fn opening(number: u64, balance: i64, limit: u64) -> Command {
    let (member, limit) = (number.try_into().unwrap(), limit.try_into().unwrap());
    let opening = Opening::new(account(number), member, Balance(balance), limit).unwrap();
    Command::Open(CallRef(0), vec![opening], Default::default())
}

impl Bank {
    /// Opens accounts 1, 2 and so on, each with its balance and limit. Accounts 1 to 3 lie in the
    /// partitions with the same numbers, so none of them is in the admin partition.
    pub fn with(accounts: &[(i64, u64)]) -> Self {
        Self::under(Rules::NEWEST, accounts)
    }

    /// Like [`Self::with`], for a ledger that begins with these rules.
    pub fn under(rules: Rules, accounts: &[(i64, u64)]) -> Self {
        let partitions = 4.try_into().unwrap();
        let is_in_order = |placement: &Placement| {
            (1..=3).all(|number| u64::from(placement.of_account(account(number)).0) == number)
        };
        let mut placements = (0..).map(|key| Placement { key: u128::to_le_bytes(key), partitions });
        let placement = placements.find(is_in_order).unwrap();
        let replica = |id| Replica::new(Partition::with_dedup_window(id, placement, DEDUP_WINDOW));
        let mut bank = Self {
            placement,
            replicas: placement.all().map(replica).collect(),
            logs: vec![Vec::new(); 4],
            queued: vec![Vec::new(); 4],
            withholds_receipts: None,
            clocks: Default::default(),
        };
        if rules > Rules::V1 {
            bank.queue(ADMIN, Command::Upgrade(Upgrade::of_new_ledger(rules).into()));
        }
        for (number, &(balance, limit)) in (1..).zip(accounts) {
            assert_eq!(bank.open(number, balance, limit), OpeningResult::Opened);
        }
        bank
    }

    pub fn replica(&self, partition: PartitionId) -> &Replica {
        &self.replicas[partition.index()]
    }

    pub fn replica_mut(&mut self, partition: PartitionId) -> &mut Replica {
        &mut self.replicas[partition.index()]
    }

    pub fn partition_of(&self, number: u64) -> PartitionId {
        self.placement.of_account(account(number))
    }

    // Commands

    pub fn queue(&mut self, partition: PartitionId, command: Command) {
        self.queued[partition.index()].push(command);
    }

    /// The request that a gateway makes after looking the ID up now.
    pub fn request(&self, transfer: Transfer) -> Request {
        let absent_below =
            self.replica(self.placement.of_id(transfer.id)).absent_below(transfer.id);
        Request { transfer, origin: CallRef(0), absent_below }
    }

    pub fn send_request(&mut self, request: Request) {
        self.queue(self.placement.of_account(request.transfer.debit), Command::Transfer(request));
    }

    /// Puts the transfers into the next epoch.
    pub fn send(&mut self, transfers: &[Transfer]) {
        transfers.iter().for_each(|&transfer| self.send_request(self.request(transfer)));
    }

    /// Puts debits of one account into the next epoch, each chained to the one before.
    pub fn send_chain(&mut self, transfers: &[Transfer]) {
        self.send(&transfers[..1]);
        for &transfer in &transfers[1..] {
            let partition = self.placement.of_account(transfer.debit);
            self.queue(partition, Command::Chained(self.request(transfer)));
        }
    }

    /// Puts an admin operation into the next epoch.
    pub fn send_op(&mut self, id: u128, action: AdminAction) {
        let op = AdminOp::new(TransferId(id), action);
        let (admin, key) = (self.replica(ADMIN), Some(StepKey::of_admin_op(op.id)));
        if admin.partition().rules() < Rules::OVERSIGHT {
            return self.queue(ADMIN, Command::AdminOp(CallRef(0), op.into()));
        }
        let decided = admin.archive.iter().find(|(_, record)| record.decided_key() == key);
        let absent_below = decided.map_or(admin.archived, |&(offset, _)| offset);
        self.queue(ADMIN, Command::LookedUpOp(CallRef(0), op.into(), absent_below));
    }

    pub fn send_verify(&mut self, id: u64) {
        self.queue(ADMIN, Command::Verify(VerifyId(id)));
    }

    /// Executes the transfers in one epoch.
    pub fn submit_all<const N: usize>(&mut self, transfers: [Transfer; N]) -> [Option<Outcome>; N] {
        self.send(&transfers);
        self.run_epoch();
        transfers.map(|transfer| self.outcome(transfer))
    }

    pub fn submit(&mut self, transfer: Transfer) -> Option<Outcome> {
        self.submit_all([transfer])[0]
    }

    pub fn open(&mut self, number: u64, balance: i64, limit: u64) -> OpeningResult {
        self.queue(self.partition_of(number), opening(number, balance, limit));
        self.run_epoch();
        match self.replica(self.partition_of(number)).events.last() {
            Some(Event::Opened(_, results)) => results[0],
            other => panic!("the last answer is {other:?}"),
        }
    }

    /// Makes the change, and returns its refusal if any.
    pub fn change(&mut self, id: u128, change: Change) -> Option<Refusal> {
        self.send_op(id, AdminAction::Change(change));
        self.run_epoch();
        self.run_epoch();
        self.refusal(id).unwrap_or_else(|| panic!("the operation to {change} is unfinished"))
    }

    // Logs and messages

    /// The latest epoch in any log.
    pub fn epoch(&self) -> Epoch {
        self.logs.iter().filter_map(|log| Some(log.last()?.epoch)).max().unwrap_or_default()
    }

    /// Commits an entry with the partition's queued commands, and all the receipts that it has.
    pub fn commit(&mut self, partition: PartitionId, epoch: Epoch) {
        let executor = &mut self.replicas[partition.index()].executor;
        let receipts = (executor.receipted().0 + 1..)
            .map_while(|epoch| executor.receipt(Epoch(epoch)))
            .filter(|_| self.withholds_receipts != Some(partition));
        let commands = mem::take(&mut self.queued[partition.index()]);
        let time = self.clocks[partition.index()];
        let entry = Entry { epoch, time, commands, receipts: receipts.collect() };
        self.logs[partition.index()].push(entry.clone());
        executor.commit(entry).unwrap();
    }

    /// Commits the next epoch in every log, and executes nothing.
    pub fn commit_epoch(&mut self) -> Epoch {
        let epoch = self.epoch().next();
        self.placement.all().for_each(|partition| self.commit(partition, epoch));
        epoch
    }

    pub fn run_epoch(&mut self) -> Epoch {
        let epoch = self.commit_epoch();
        self.exchange();
        epoch
    }

    /// Executes and carries messages until nothing more can be done.
    pub fn exchange(&mut self) {
        self.exchange_only(|_| true);
    }

    /// Likewise, but carries only some of the messages.
    pub fn exchange_only(&mut self, passes: impl Fn(Hop) -> bool) {
        self.try_exchange(|hop, message| passes(hop).then_some(message)).unwrap();
    }

    /// Likewise, but `carry` may change each message. Stops at the first replica that diverges.
    pub fn try_exchange(
        &mut self,
        mut carry: impl FnMut(Hop, PassMessage) -> Option<PassMessage>,
    ) -> Result<(), (PartitionId, Divergence)> {
        let mut has_advanced = true;
        while mem::take(&mut has_advanced) {
            for to in self.placement.all() {
                for from in self.placement.all().filter(|&from| from != to) {
                    if let Some(step) = self.replica(to).executor.awaited(from)
                        && let Some(message) = self.replica(from).executor.message(to, step)
                        && let Some(message) = carry(Hop { from, to, step }, message.clone())
                    {
                        // The executor is given each message twice, and must drop the repeat.
                        let executor = &mut self.replica_mut(to).executor;
                        executor.receive(from, step, message.clone());
                        executor.receive(from, step, message);
                        has_advanced |= executor.awaited(from) != Some(step);
                    }
                }
                has_advanced |= self.replica_mut(to).run().map_err(|error| (to, error))?;
            }
        }
        Ok(())
    }

    /// Runs epochs until everything that was sent is stable. Checks that no money was made or lost,
    /// and that every answer has been archived.
    pub fn finish(&mut self) {
        let epoch = self.run_epoch();
        self.run_epoch();
        assert!(self.replicas.iter().all(|replica| replica.executor.stable() >= epoch));
        assert_eq!(self.replicas.iter().map(|it| it.partition().net_position()).sum::<i128>(), 0);
        let books = Vec::from_iter(self.replicas.iter().map(|it| &**it.partition()));
        assert_eq!(meridian_ledger::Books::broken_invariant(&books), None);
        for event in self.replicas.iter().flat_map(|replica| &replica.events) {
            let answer = match event {
                Event::Decided(_, answer) => (*answer).into(),
                Event::StepDecided(_, answer) => **answer,
                _ => continue,
            };
            let key = answer.step.key();
            let stored = self.replica(self.placement.of_id(key.id)).steps().map(|it| it.1);
            assert_eq!(Vec::from_iter(stored.filter(|it| it.step.key() == key)), [answer]);
        }
    }

    // Checkpoints

    pub fn images(&self) -> Vec<CheckpointImage> {
        self.replicas.iter().map(|replica| replica.partition().image()).collect()
    }

    /// Takes every partition's image, and runs one more epoch, which makes the images stable.
    pub fn checkpoints(&mut self) -> Vec<CheckpointImage> {
        let images = self.images();
        self.run_epoch();
        assert!(self.replicas.iter().all(|replica| replica.executor.stable() >= images[0].epoch()));
        images
    }

    /// Restarts each of these partitions from its checkpoint and its log, and executes nothing.
    pub fn restart(&mut self, checkpoints: Vec<CheckpointImage>) {
        for checkpoint in checkpoints {
            let place = checkpoint.partition().index();
            self.replicas[place].restart(reload(checkpoint));
            while self.replicas[place].take_entry(&self.logs[place]).unwrap() {}
        }
    }

    /// Replays the logs up to this epoch, and executes the rest anew, as a disaster recovery does.
    pub fn execute_again_after(&mut self, stable: Epoch) {
        for (id, log) in self.placement.all().zip(&mut self.logs) {
            log.iter_mut().for_each(|entry| entry.receipts.retain(|it| it.epoch <= stable));
            let replica = &mut self.replicas[id.index()];
            *replica = Replica::new(Partition::with_dedup_window(id, self.placement, DEDUP_WINDOW));
            while replica.take_entry(log).unwrap() {}
        }
        self.exchange();
    }

    // What members and operators see

    /// Every answer about the transfer so far must agree.
    pub fn outcome(&self, transfer: Transfer) -> Option<Outcome> {
        let events = self.replicas.iter().flat_map(|replica| &replica.events);
        let mut outcomes = events.filter_map(|event| match event {
            Event::Decided(_, decision) if decision.transfer == transfer => Some(decision.outcome),
            _ => None,
        });
        let first = outcomes.next();
        assert!(outcomes.all(|outcome| Some(outcome) == first));
        first
    }

    /// The epochs in which a gateway was told to look this ID up again.
    pub fn undecided_in(&self, transfer: Transfer) -> Vec<Epoch> {
        let events = self.replicas.iter().flat_map(|replica| &replica.events);
        let epoch = |event: &Event| match *event {
            Event::Undecided(_, id, epoch) if id == transfer.id => Some(epoch),
            _ => None,
        };
        events.filter_map(epoch).collect()
    }

    pub fn balance(&self, number: u64) -> i64 {
        let partition = self.replica(self.partition_of(number)).partition();
        partition.account(account(number)).unwrap().balance.0
    }

    /// Commits an epoch that holds a barrier, as a gateway does for a read that has arrived.
    pub fn barrier(&mut self) -> Epoch {
        self.queue(ADMIN, Command::Barrier(CallRef(0)));
        self.commit_epoch()
    }

    /// The answer to a read with this barrier, or `None` while it must wait.
    pub fn read(&self, number: u64, barrier: Epoch) -> Option<i64> {
        let finished = self.replica(self.partition_of(number)).partition().epoch();
        (finished >= barrier.previous()).then(|| self.balance(number))
    }

    /// Each change to the account, with the balance after it.
    pub fn statement(&self, number: u64) -> Vec<(i64, i64)> {
        self.postings(number).map(|posting| (posting.change, posting.balance.0)).collect()
    }

    pub fn postings(&self, number: u64) -> impl Iterator<Item = Posting> {
        let archive = &self.replica(self.partition_of(number)).archive;
        let postings = archive.iter().filter_map(|(_, record)| Some(*record.posting()?.0));
        postings.filter(move |posting| posting.account.get() == number)
    }

    /// `None` while the change is unfinished.
    pub fn refusal(&self, id: u128) -> Option<Option<Refusal>> {
        self.audit_log().into_iter().find_map(|entry| match entry.action {
            AuditAction::Changed { id: of, refusal, .. } if of.0 == id => Some(refusal),
            _ => None,
        })
    }

    /// Each member's position, once the cut-off is finished.
    pub fn positions(&self, cutoff: u64) -> Option<Vec<i128>> {
        let cutoff = self
            .replica(ADMIN)
            .cutoffs()
            .into_iter()
            .find(|it| it.number == CutoffNumber(cutoff))?;
        assert_eq!(cutoff.total, 0);
        Some(cutoff.positions.values().map(|position| position.balance).collect())
    }

    pub fn audit_log(&self) -> Vec<AuditEntry> {
        self.replica(ADMIN).audit_log()
    }

    pub fn audited_after(&self, number: usize) -> Vec<AuditAction> {
        self.audit_log().into_iter().skip(number).map(|entry| entry.action).collect()
    }

    pub fn take_verify_images(&mut self) -> Vec<VerifyImage> {
        let partitions = self.replicas.iter_mut().map(|it| it.executor.partition_mut());
        partitions.filter_map(|partition| Some(*partition.take_verify_image()?)).collect()
    }

    pub fn archive(&self, partition: PartitionId) -> Vec<Record> {
        self.replica(partition).archive.iter().map(|&(_, record)| record).collect()
    }
}
