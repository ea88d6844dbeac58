//! One partition's replica on this node. It applies the log to the ledger state, and passes
//! requests to its [`Leader`] while it leads.
//!
//! `requests` has the requests that any replica may answer, `storage` has the archive and the
//! checkpoints, and `async_apply` has the way in which a follower applies its log.

mod async_apply;
mod requests;
mod storage;

use std::collections::VecDeque;
use std::mem;

use ledger::{
    ArchiveLookup, ArchiveOffset, Command, DecisionNotice, Event, Partition, PartitionId,
};
use replication::Replicator;

use self::async_apply::AsyncApply;
use self::requests::Asker;
use crate::duplicate_waiters::DuplicateWaiters;
use crate::leader::Leader;
use crate::message::LeaderRequest;
use crate::outbox::Outbox;
use crate::query_handler::QueryHandler;
use crate::read_index::Query;
use crate::{Bounds, Config, Map, Time, apply, group};

#[derive(Debug)]
pub(crate) struct Replica {
    pub id: PartitionId,
    bounds: Bounds,
    /// This is `None` while an apply task has the ledger.
    ledger: Option<Box<Partition>>,
    leader: Option<Leader>,
    pub query_handler: QueryHandler,
    duplicate_waiters: DuplicateWaiters,
    async_apply: AsyncApply,
    /// Leader requests that arrived before this replica was ready to act on them, each with its
    /// time of arrival. Other nodes can hear of a new leader before it is ready.
    early: VecDeque<(Time, LeaderRequest)>,
    /// The archive lookups that are in flight, by token.
    lookups: Map<u64, Asker>,
    next_lookup: u64,
    /// How far the disk has reported that it has written the archive.
    archived: ArchiveOffset,
    /// The bytes of log that have been applied since the last checkpoint.
    bytes_since_checkpoint: u64,
    /// The number of accounts in the last checkpoint.
    accounts_checkpointed: u64,
}

impl Replica {
    pub fn new(ledger: Partition, bounds: Bounds) -> Self {
        Self {
            id: ledger.id(),
            bounds,
            leader: None,
            query_handler: QueryHandler::default(),
            duplicate_waiters: DuplicateWaiters::default(),
            async_apply: AsyncApply::default(),
            early: VecDeque::new(),
            lookups: Map::default(),
            next_lookup: 0,
            archived: ledger.archive_end(),
            bytes_since_checkpoint: 0,
            accounts_checkpointed: ledger.account_count() as u64,
            ledger: Some(Box::new(ledger)),
        }
    }

    pub fn ledger(&self) -> Option<&Partition> {
        self.ledger.as_deref()
    }

    /// Whether no apply task, lookup or scan is in flight. Batches for the archive may still be.
    pub fn is_idle(&self) -> bool {
        self.ledger.is_some() && self.lookups.is_empty() && self.query_handler.is_idle()
    }

    pub fn into_ledger(self) -> Option<Box<Partition>> {
        self.ledger
    }

    /// Returns the leader's state and the ledger, if this replica leads.
    pub fn leading(&mut self) -> Option<(&mut Leader, &Partition)> {
        self.leader.as_mut().zip(self.ledger.as_deref())
    }

    /// Creates or drops the [`Leader`] to match Raft's state. Call it before anything else uses the
    /// leader, or state from a term that has ended could answer a request.
    pub fn reconcile_role(
        &mut self,
        replicator: &mut Replicator,
        config: &Config,
        outbox: &mut Outbox,
    ) {
        let Some(ledger) = &self.ledger else { return };
        let term = replicator.leading(group(self.id));
        if term != self.leader.as_ref().map(|leader| leader.term) {
            let dependency = replicator.commit_dependency(group(self.id));
            self.leader =
                term.map(|term| Leader::new(term, dependency, ledger, config, outbox.now));
            self.take_early_requests(replicator, config, outbox);
        }
    }

    fn take_early_requests(
        &mut self,
        replicator: &mut Replicator,
        config: &Config,
        outbox: &mut Outbox,
    ) {
        for (_, request) in mem::take(&mut self.early) {
            self.on_leader_request(request, replicator, config, outbox);
        }
    }

    /// Whether [`Self::reconcile_role`] would now make this replica the leader.
    pub fn is_due_to_lead(&self, replicator: &Replicator) -> bool {
        self.ledger.is_some()
            && self.leader.is_none()
            && replicator.leading(group(self.id)).is_some()
    }

    /// Acts on a request for the leader, or queues it if this replica is not ready to lead.
    pub fn on_leader_request(
        &mut self,
        request: LeaderRequest,
        replicator: &mut Replicator,
        config: &Config,
        outbox: &mut Outbox,
    ) {
        let Some((leader, ledger)) =
            self.leading().filter(|(it, ledger)| it.is_ready_for(&request, ledger))
        else {
            if self.early.len() < self.bounds.early_requests {
                self.early.push_back((outbox.now, request));
            }
            return;
        };
        match request {
            // Backpressure: a busy leader drops new work, and the gateway retries it.
            LeaderRequest::Claim(..)
            | LeaderRequest::Reserve(_)
            | LeaderRequest::Expect(_)
            | LeaderRequest::Open(..)
                if !leader.takes_new_work(ledger, config) => {}
            // The lookup came from a replica that is behind, and ends before the dedup window
            // starts, so it does not prove that the ID is unused. The ledger would ignore the
            // claim, and the transfer would wait for the resolver. The leader repeats the lookup
            // instead.
            LeaderRequest::Claim(request, ArchiveLookup::AbsentBelow(searched))
                if searched < ledger.dedup_window_start() =>
            {
                self.look_up(request.transfer.id, Asker::Claim(request), outbox)
            }
            LeaderRequest::Claim(request, lookup) => leader.log(Command::Claim(request, lookup)),
            LeaderRequest::Reserve(request) if !leader.is_new_reserve(request.transfer) => {}
            LeaderRequest::Reserve(request) | LeaderRequest::ReserveAgain(request) => {
                leader.log(Command::Reserve(request))
            }
            LeaderRequest::Expect(account) => leader.expect(account, ledger),
            LeaderRequest::ClaimAgain(request) => {
                self.look_up(request.transfer.id, Asker::Claim(request), outbox)
            }
            LeaderRequest::Deliver(delivery, dependency) => {
                replicator.add_dependency(dependency);
                leader.take(delivery, ledger, config, outbox);
            }
            LeaderRequest::Open(origin, openings, attribution) => {
                leader.log(Command::Open(origin, openings, attribution))
            }
            LeaderRequest::Cut(tag) => leader.log(Command::Cut(tag)),
            LeaderRequest::AdminOp(origin, op) => leader.log(Command::AdminOp(origin, op)),
            LeaderRequest::Read(origin, account) => {
                leader.read_balance(origin, account, ledger.id(), replicator)
            }
            LeaderRequest::Verify(id) if id == ledger.verify_id() => {}
            LeaderRequest::Verify(id) => leader.log(Command::Verify(id)),
            LeaderRequest::AdminQuery(origin, query) => {
                leader.read(origin, Query::Admin(query), ledger.id(), replicator)
            }
            LeaderRequest::Query(origin, query) => {
                leader.read(origin, Query::Handler(query), ledger.id(), replicator)
            }
        }
    }

    pub fn reads_confirmed(&mut self, through: u64, outbox: &mut Outbox) {
        if let Some((leader, ledger)) = self.leading() {
            leader.reads_confirmed(through, ledger, outbox);
        }
        self.answer_ready_queries(outbox);
    }

    /// Passes the queries that a quorum has confirmed to the query handler.
    fn answer_ready_queries(&mut self, outbox: &mut Outbox) {
        let Some(ready_queries) =
            self.leader.as_mut().map(|leader| mem::take(&mut leader.queries.ready_queries))
        else {
            return;
        };
        self.with_query_handler(outbox, |query_handler, ledger, outbox| {
            ready_queries.into_iter().for_each(|(origin, query)| {
                query_handler.answer_confirmed(origin, query, ledger, outbox)
            });
        });
    }

    /// If this replica leads, applies committed entries and calls `decided` for each decision.
    /// Returns whether more entries may be waiting.
    pub fn apply(
        &mut self,
        replicator: &mut Replicator,
        config: &Config,
        outbox: &mut Outbox,
        mut decided: impl FnMut(DecisionNotice, &mut Outbox),
    ) -> bool {
        if self.leader.is_none() {
            return false;
        }
        assert!(self.ledger.is_some(), "a leader never gives its ledger to an apply task");
        let (entries, more) = self.take_committed(replicator, self.bounds.apply_bytes);
        if let Some((leader, ledger)) = self.leader.as_mut().zip(self.ledger.as_mut())
            && !entries.is_empty()
        {
            let mut events = Vec::new();
            apply::apply(ledger, &entries, &mut events);
            for event in &events {
                match *event {
                    Event::Late(request) => self.duplicate_waiters.add(
                        request.transfer.id,
                        request.origin,
                        self.bounds.duplicate_waiter_ids,
                    ),
                    Event::Decided { notice, .. } => {
                        self.duplicate_waiters.tell(notice, outbox);
                        decided(notice, outbox);
                    }
                    _ => {}
                }
            }
            leader.applied(
                events,
                replicator.commit_dependency(group(self.id)),
                ledger,
                config,
                outbox,
            );
            if leader.has_caught_up(ledger) {
                self.take_early_requests(replicator, config, outbox);
            }
            self.answer_ready_queries(outbox);
        }
        more
    }

    /// Returns when the next log entry or apply task is due, if it waits only for time to pass.
    pub fn wake_at(&self, replicator: &Replicator, now: Time) -> Option<Time> {
        match &self.leader {
            Some(leader) => leader.entry_due(self.id, replicator),
            None => Some(self.async_apply.next_at).filter(|&due| due > now),
        }
    }

    pub fn tick(&mut self, config: &Config, outbox: &mut Outbox) {
        self.archive(outbox);
        while self
            .early
            .pop_front_if(|(came, _)| *came + config.tuning.resend_after <= outbox.now)
            .is_some()
        {}
        let stale = outbox.now.saturating_sub(config.tuning.resend_after);
        self.with_query_handler(outbox, |query_handler, ledger, outbox| {
            query_handler.tick(stale, ledger, outbox)
        });
        self.async_apply.missed_tick = self.ledger.is_none();
        if let Some((leader, ledger)) = self.leading() {
            leader.tick(ledger, config, outbox);
        }
    }
}
