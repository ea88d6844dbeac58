//! What a replica does for as long as it leads, in one term: it takes work into the log, serves
//! reads, and speaks for the partition. None of this is replicated; the next leader rebuilds it
//! from the ledger.
//!
//! Work that does not fit is dropped, since whoever sent it sends it again.

use std::mem;

use indexmap::IndexSet;
use ledger::{
    AccountId, CallRef, Command, Delivery, Event, Foresight, Partition, PartitionId, Transfer,
};
use replication::{CommitDependency, Replicator};

use crate::channel_sender::ChannelSender;
use crate::entry::Backlog;
use crate::message::{LeaderRequest, Response};
use crate::outbox::Outbox;
use crate::query::AdminResult;
use crate::read_index::{Queries, Query};
use crate::resolver::Resolver;
use crate::{Bounds, Config, Time, group};

#[derive(Debug)]
pub(crate) struct Leader {
    pub term: u64,
    bounds: Bounds,
    backlog: Backlog,
    next_entry_at: Time,
    courier: ChannelSender,
    chaser: Resolver,
    foresight: Foresight,
    /// Of the expected accounts, in all terms.
    ageings_logged: u64,
    next_ageing_at: Time,
    pub queries: Queries,
    /// The newer and the older half of the debits lately logged.
    reserves: [IndexSet<Transfer, foldhash::fast::RandomState>; 2],
}

impl Leader {
    pub fn new(
        term: u64,
        cause: CommitDependency,
        ledger: &Partition,
        config: &Config,
        now: Time,
    ) -> Self {
        let bounds = config.tuning.bounds;
        let mut backlog = Backlog::new(bounds.full_entry_bytes);
        backlog.push(&Command::Barrier);
        Self {
            term,
            bounds,
            backlog,
            foresight: Foresight::new(ledger),
            ageings_logged: ledger.expected().ageings(),
            next_ageing_at: now,
            next_entry_at: now,
            courier: ChannelSender::new(ledger, config, cause, now),
            chaser: Resolver::at_once(ledger, now),
            queries: Queries::default(),
            reserves: Default::default(),
        }
    }

    /// Whether it has every credit that earlier leaders acknowledged.
    pub fn has_caught_up(&self, ledger: &Partition) -> bool {
        self.foresight.has_caught_up(ledger)
    }

    /// Until it has caught up, it takes no work that could depend on such a credit.
    pub fn is_ready_for(&self, work: &LeaderRequest, ledger: &Partition) -> bool {
        self.has_caught_up(ledger)
            || match work {
                LeaderRequest::Deliver(..)
                | LeaderRequest::Claim(..)
                | LeaderRequest::ClaimAgain(_)
                | LeaderRequest::Open(..)
                | LeaderRequest::Cut(_)
                | LeaderRequest::Expect(_) => true,
                LeaderRequest::Reserve(it) | LeaderRequest::ReserveAgain(it) => {
                    !ledger.expected().lists(it.transfer.debit)
                }
                LeaderRequest::Read(_, account) => !ledger.expected().lists(*account),
                LeaderRequest::Query(_, matter) => !matter.needs_every_credit(),
                LeaderRequest::AdminOp(..)
                | LeaderRequest::AdminQuery(..)
                | LeaderRequest::Verify(_) => false,
            }
    }

    pub fn expect(&mut self, account: AccountId, ledger: &Partition) {
        if self.has_caught_up(ledger) && !ledger.expected().is_fresh(account) {
            self.log(Command::Expect(account));
        }
    }

    pub fn takes_new_work(&self, ledger: &Partition, config: &Config) -> bool {
        self.backlog.bytes() < self.bounds.backlog_bytes_for_new_work
            && ledger.work_in_flight() < config.tuning.work_in_flight_max
    }

    /// Whether this debit has not been logged lately. A gateway's repeat would be harmless, but if
    /// it came after the ending it would hold funds, and delay reads, until it was chased.
    pub fn is_new_reserve(&mut self, transfer: Transfer) -> bool {
        let [newer, older] = &mut self.reserves;
        if newer.len() >= self.bounds.reserves_remembered {
            mem::swap(newer, older);
            newer.clear();
        }
        !older.contains(&transfer) && newer.insert(transfer)
    }

    pub fn log(&mut self, command: Command) {
        if self.backlog.bytes() < self.bounds.backlog_bytes {
            self.backlog.push(&command);
        }
    }

    /// Logs what is new in a delivery, and at once tells what will come of it.
    ///
    /// New messages are logged even if the backlog is full. To drop one would void all that follow
    /// it, and stop the channel until its sender timed out. Each sender's limit on unacknowledged
    /// messages bounds them.
    pub fn take(
        &mut self,
        mut delivery: Delivery,
        ledger: &Partition,
        config: &Config,
        outbox: &mut Outbox,
    ) {
        if delivery.is_ahead_of(ledger.channel(delivery.from())) {
            return;
        }
        self.courier.take(&mut delivery);
        if delivery.message_count() > 0 || self.backlog.bytes() < self.bounds.backlog_bytes {
            let mut events = Vec::new();
            self.foresight.take(&delivery, ledger, &mut events);
            self.backlog.push(&Command::Deliver(delivery));
            events.into_iter().for_each(|event| self.act_on(event, ledger, config, outbox));
        }
    }

    /// When the next entry is due, if it waits for nothing but time.
    pub fn entry_due(&self, partition: PartitionId, replicator: &Replicator) -> Option<Time> {
        (self.backlog.bytes() > 0 && replicator.takes_proposals(group(partition)))
            .then_some(self.next_entry_at)
    }

    pub fn propose(
        &mut self,
        partition: PartitionId,
        replicator: &mut Replicator,
        config: &Config,
        now: Time,
    ) {
        if self.entry_due(partition, replicator).is_none_or(|due| due > now) {
            return;
        }
        self.next_entry_at = now + config.tuning.entry_gap;
        while replicator.takes_proposals(group(partition))
            && let Some(entry) = self.backlog.pop()
        {
            replicator.propose(group(partition), entry);
        }
    }

    pub fn read(
        &mut self,
        origin: CallRef,
        query: Query,
        partition: PartitionId,
        replicator: &mut Replicator,
    ) {
        if let Some(round) = self.next_round(partition, replicator) {
            self.queries.push(round, origin, query);
        }
    }

    pub fn read_balance(
        &mut self,
        origin: CallRef,
        account: AccountId,
        partition: PartitionId,
        replicator: &mut Replicator,
    ) {
        if let Some(round) = self.next_round(partition, replicator) {
            self.queries.push_balance(round, origin, account);
        }
    }

    /// The round that will confirm a query, if there is room for one.
    fn next_round(&self, partition: PartitionId, replicator: &mut Replicator) -> Option<u64> {
        self.queries
            .has_room(self.bounds.queries)
            .then(|| replicator.confirm_read(group(partition)))?
    }

    pub fn begin_reads(
        &mut self,
        ledger: &Partition,
        replicator: &Replicator,
        outbox: &mut Outbox,
    ) {
        if replicator.has_applied_all(group(ledger.id())) {
            self.queries.begin_reads(u64::MAX, ledger, &self.foresight, outbox);
        }
    }

    pub fn reads_confirmed(&mut self, through: u64, ledger: &Partition, outbox: &mut Outbox) {
        self.queries.confirm(through, ledger, &self.foresight, outbox);
    }

    /// Every replica sees the events; only the leader acts on them.
    fn act_on(&mut self, event: Event, ledger: &Partition, config: &Config, outbox: &mut Outbox) {
        match event {
            Event::Decided { notice, tell: Some(origin) } => {
                outbox.respond(origin, Response::Decided(notice))
            }
            Event::Decided { tell: None, .. } | Event::Late(_) => {}
            Event::Lone(transfer) => {
                self.chaser.watch(transfer, outbox.now + config.tuning.chase_after)
            }
            Event::DebitEnded(ended) => self.queries.debit_ended(&ended, outbox),
            Event::Opened(origin, results) => {
                outbox.respond(origin, Response::Opened(ledger.id(), results))
            }
            Event::AdminOpFinished { id, tell } => {
                outbox.respond(tell, Response::Admin(AdminResult::on(id, ledger)))
            }
        }
    }

    pub fn applied(
        &mut self,
        mut events: Vec<Event>,
        cause: CommitDependency,
        ledger: &Partition,
        config: &Config,
        outbox: &mut Outbox,
    ) {
        self.foresight.follow(ledger, &mut events);
        events.into_iter().for_each(|event| self.act_on(event, ledger, config, outbox));
        self.queries.applied(ledger, &self.foresight, outbox);
        self.courier.cause = cause;
        self.courier.send(ledger, outbox);
    }

    pub fn routes_changed(
        &mut self,
        changed: &[PartitionId],
        ledger: &Partition,
        outbox: &mut Outbox,
    ) {
        changed.iter().for_each(|&other| self.courier.start_again(other, outbox.now));
        self.courier.send(ledger, outbox);
        self.chaser = Resolver::at_once(ledger, outbox.now);
    }

    pub fn tick(&mut self, ledger: &Partition, config: &Config, outbox: &mut Outbox) {
        self.courier.tick(ledger, &config.tuning, outbox);
        self.chaser.tick(ledger, config, outbox);
        self.age_expected(ledger, config, outbox.now);
    }

    fn age_expected(&mut self, ledger: &Partition, config: &Config, now: Time) {
        let is_due = now >= self.next_ageing_at && ledger.expected().count() > 0;
        if is_due
            && ledger.expected().ageings() == self.ageings_logged
            && self.has_caught_up(ledger)
        {
            self.ageings_logged += 1;
            self.next_ageing_at = now + config.tuning.expect_for;
            self.backlog.push(&Command::AgeExpected);
        }
    }
}
