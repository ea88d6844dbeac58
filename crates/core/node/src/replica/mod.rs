//! One partition on this node: it applies the log to the ledger, and passes work to its `leader`
//! role when it has one. It also answers `requests`, keeps its `storage` fed, and as a follower
//! makes a `async_apply`.

mod async_apply;
mod requests;
mod storage;

use std::collections::VecDeque;
use std::mem;

use ledger::{
    ArchiveLookup, ArchiveOffset, Command, DecisionNotice, Event, Partition, PartitionId,
};
use replication::Replicator;

use self::async_apply::Loan;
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
    /// `None` while it is lent out.
    ledger: Option<Box<Partition>>,
    leader: Option<Leader>,
    pub desk: QueryHandler,
    latecomers: DuplicateWaiters,
    loan: Loan,
    /// Work for a leader that others have heard of before it was ready, with when it came.
    early: VecDeque<(Time, LeaderRequest)>,
    lookups: Map<u64, Asker>,
    next_lookup: u64,
    archived: ArchiveOffset,
    /// The log applied since the last checkpoint, and the accounts that were in that one.
    bytes_since_checkpoint: u64,
    accounts_checkpointed: u64,
}

impl Replica {
    pub fn new(ledger: Partition, bounds: Bounds) -> Self {
        Self {
            id: ledger.id(),
            bounds,
            leader: None,
            desk: QueryHandler::default(),
            latecomers: DuplicateWaiters::default(),
            loan: Loan::default(),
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

    /// Whether neither the disk nor a replayer has anything of it in hand, but batches for the
    /// archive.
    pub fn is_idle(&self) -> bool {
        self.ledger.is_some() && self.lookups.is_empty() && self.desk.is_idle()
    }

    pub fn into_ledger(self) -> Option<Box<Partition>> {
        self.ledger
    }

    /// The leader's role, if this replica has it, with the ledger.
    pub fn leading(&mut self) -> Option<(&mut Leader, &Partition)> {
        self.leader.as_mut().zip(self.ledger.as_deref())
    }

    /// Takes up or lays down the leader's role. Call it before anything else touches that role.
    pub fn follow_role(&mut self, replicator: &mut Replicator, config: &Config, mail: &mut Outbox) {
        let Some(ledger) = &self.ledger else { return };
        let term = replicator.leading(group(self.id));
        if term != self.leader.as_ref().map(|leader| leader.term) {
            let cause = replicator.commit_dependency(group(self.id));
            self.leader = term.map(|term| Leader::new(term, cause, ledger, config, mail.now));
            self.take_early_work(replicator, config, mail);
        }
    }

    fn take_early_work(&mut self, replicator: &mut Replicator, config: &Config, mail: &mut Outbox) {
        for (_, work) in mem::take(&mut self.early) {
            self.work(work, replicator, config, mail);
        }
    }

    pub fn is_due_to_lead(&self, replicator: &Replicator) -> bool {
        self.ledger.is_some()
            && self.leader.is_none()
            && replicator.leading(group(self.id)).is_some()
    }

    pub fn work(
        &mut self,
        work: LeaderRequest,
        replicator: &mut Replicator,
        config: &Config,
        mail: &mut Outbox,
    ) {
        let Some((leader, ledger)) =
            self.leading().filter(|(it, ledger)| it.is_ready_for(&work, ledger))
        else {
            if self.early.len() < self.bounds.early_requests {
                self.early.push_back((mail.now, work));
            }
            return;
        };
        match work {
            LeaderRequest::Claim(..)
            | LeaderRequest::Reserve(_)
            | LeaderRequest::Expect(_)
            | LeaderRequest::Open(..)
                if !leader.takes_new_work(ledger, config) => {}
            // The word of a replica that is catching up may be too old, and the claim would wait to
            // be chased.
            LeaderRequest::Claim(request, ArchiveLookup::AbsentBelow(searched))
                if searched < ledger.dedup_window_start() =>
            {
                self.look_up(request.transfer.id, Asker::Claim(request), mail)
            }
            LeaderRequest::Claim(request, prior) => leader.log(Command::Claim(request, prior)),
            LeaderRequest::Reserve(request) if !leader.is_new_reserve(request.transfer) => {}
            LeaderRequest::Reserve(request) | LeaderRequest::ReserveAgain(request) => {
                leader.log(Command::Reserve(request))
            }
            LeaderRequest::Expect(account) => leader.expect(account, ledger),
            LeaderRequest::ClaimAgain(request) => {
                self.look_up(request.transfer.id, Asker::Claim(request), mail)
            }
            LeaderRequest::Deliver(delivery, cause) => {
                replicator.add_dependency(cause);
                leader.take(delivery, ledger, config, mail);
            }
            LeaderRequest::Open(origin, openings, attribution) => {
                leader.log(Command::Open(origin, openings, attribution))
            }
            LeaderRequest::Cut(tag) => leader.log(Command::Cut(tag)),
            LeaderRequest::AdminOp(origin, order) => leader.log(Command::AdminOp(origin, order)),
            LeaderRequest::Read(origin, account) => {
                leader.read_balance(origin, account, ledger.id(), replicator)
            }
            LeaderRequest::Verify(id) if id == ledger.verify_id() => {}
            LeaderRequest::Verify(id) => leader.log(Command::Verify(id)),
            LeaderRequest::AdminQuery(origin, inquiry) => {
                leader.read(origin, Query::Office(inquiry), ledger.id(), replicator)
            }
            LeaderRequest::Query(origin, matter) => {
                leader.read(origin, Query::Desk(matter), ledger.id(), replicator)
            }
        }
    }

    pub fn reads_confirmed(&mut self, through: u64, mail: &mut Outbox) {
        if let Some((leader, ledger)) = self.leading() {
            leader.reads_confirmed(through, ledger, mail);
        }
        self.consult(mail);
    }

    fn consult(&mut self, mail: &mut Outbox) {
        let Some(matters) =
            self.leader.as_mut().map(|leader| mem::take(&mut leader.queries.matters))
        else {
            return;
        };
        self.at_desk(mail, |desk, ledger, mail| {
            matters
                .into_iter()
                .for_each(|(origin, matter)| desk.consult(origin, matter, ledger, mail));
        });
    }

    /// As leader, applies what has committed, and tells `ruled` of each ruling. Returns whether
    /// more may wait.
    pub fn apply(
        &mut self,
        replicator: &mut Replicator,
        config: &Config,
        mail: &mut Outbox,
        mut ruled: impl FnMut(DecisionNotice, &mut Outbox),
    ) -> bool {
        if self.leader.is_none() {
            return false;
        }
        let (entries, more) = self.take_committed(replicator, self.bounds.apply_bytes);
        if let Some((leader, ledger)) = self.leader.as_mut().zip(self.ledger.as_mut())
            && !entries.is_empty()
        {
            let mut events = Vec::new();
            apply::apply(ledger, &entries, &mut events);
            for event in &events {
                match *event {
                    Event::Late(request) => self.latecomers.add(
                        request.transfer.id,
                        request.origin,
                        self.bounds.duplicate_waiter_ids,
                    ),
                    Event::Decided { notice: ruling, .. } => {
                        self.latecomers.tell(ruling, mail);
                        ruled(ruling, mail);
                    }
                    _ => {}
                }
            }
            leader.applied(
                events,
                replicator.commit_dependency(group(self.id)),
                ledger,
                config,
                mail,
            );
            if leader.has_caught_up(ledger) {
                self.take_early_work(replicator, config, mail);
            }
            self.consult(mail);
        }
        more
    }

    /// When the next entry or replay is due, if it waits for nothing but time.
    pub fn wake_at(&self, replicator: &Replicator, now: Time) -> Option<Time> {
        match &self.leader {
            Some(leader) => leader.entry_due(self.id, replicator),
            None => Some(self.loan.next_at).filter(|&due| due > now),
        }
    }

    pub fn sweep(&mut self, config: &Config, mail: &mut Outbox) {
        self.archive(mail);
        while self
            .early
            .pop_front_if(|(came, _)| *came + config.tuning.resend_after <= mail.now)
            .is_some()
        {}
        let stale = mail.now.saturating_sub(config.tuning.resend_after);
        self.at_desk(mail, |desk, ledger, mail| desk.sweep(stale, ledger, mail));
        self.loan.missed_sweep = self.ledger.is_none();
        if let Some((leader, ledger)) = self.leading() {
            leader.sweep(ledger, config, mail);
        }
    }
}
