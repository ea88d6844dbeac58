//! The stage of a node that talks to its peers and writes its log. It runs the Raft groups, decodes
//! no payload, and hands the committed entries and the peers' other messages to execution.

mod contact;
mod inputs;
mod shutdown;

use std::mem;
use std::sync::Arc;

use ledger::{Divergence, PartitionId};
use replication::{GroupId, Mark, MarkFound, Replicator};

use self::contact::Rounds;
use self::shutdown::Shutdown;
use crate::disk::Job;
use crate::handover::{
    Committed, Demand, HAND_OVER_EVERY, News, PeerView, Positions, Proposal, Round, StatusReply,
    ToExecution, View,
};
use crate::{CallId, Effect, Message, Time, Tuning, entry};

pub struct ReplicationStage {
    tuning: Tuning,
    replicator: Replicator,
    now: Time,
    shutdown: Shutdown,
    rounds: Rounds,
    /// The proposals that wait until their group takes them, in order.
    proposals: Vec<Proposal>,
    /// The calls that wait for an overview.
    askers: Vec<(CallId, StatusReply)>,
    /// The items of the next batch.
    news: Vec<News>,
    effects: Vec<Effect>,
    replication_effects: Vec<replication::Effect>,
    /// What execution was last told, and when.
    view: Arc<View>,
    peers: (Arc<PeerView>, Time),
    handed_over_at: Time,
    /// For each group, the bytes of all the payloads that have been handed over.
    bytes_handed_over: Vec<u64>,
    /// What execution has last said: see [`crate::ToReplication`].
    echo: Time,
    has_calls: bool,
    demands: Vec<Demand>,
    /// Whether the last poll changed the view, which may let the next do more.
    unfinished: bool,
}

impl ReplicationStage {
    /// Also returns execution's first view.
    pub(crate) fn new(replicator: Replicator, tuning: Tuning, now: Time) -> (Self, ToExecution) {
        let groups = replicator.topology().groups().count();
        let mut stage = Self {
            tuning,
            now,
            shutdown: Shutdown::NotPlanned,
            rounds: Rounds::default(),
            proposals: Vec::new(),
            askers: Vec::new(),
            news: Vec::new(),
            effects: Vec::new(),
            replication_effects: Vec::new(),
            view: View::of(&replicator, Round::default()).into(),
            peers: (PeerView::of(&replicator).into(), now),
            handed_over_at: now,
            bytes_handed_over: vec![0; groups],
            echo: now,
            has_calls: false,
            demands: vec![Demand::default(); groups],
            unfinished: true,
            replicator,
        };
        let first = stage.batch();
        (stage, first)
    }

    /// Whether execution has fallen so far behind that this stage must pause. Give it nothing but
    /// execution's batches until that has ended, and do not poll it.
    ///
    /// A node whose execution hangs would otherwise go on leading, and take ever more messages.
    pub fn is_held_up(&self) -> bool {
        self.handed_over_at > self.echo + self.tuning.stage_lead
    }

    /// Runs one iteration. Appends the effects of that and of the steps before it, and returns the
    /// batch for execution, if there is one. After an [`Effect::Halt`], drop that and stop.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Option<ToExecution> {
        self.now = now;
        self.advance_shutdown();
        self.propose();
        self.replicate();
        self.hand_over_entries();
        effects.append(&mut self.effects);

        let view = View::of(&self.replicator, self.rounds.confirmed(&self.replicator));
        self.unfinished = view != *self.view;
        let is_old = now >= self.peers.1 + HAND_OVER_EVERY;
        if is_old || self.unfinished && view.is_news_of_peers(&self.view) {
            self.peers = (PeerView::of(&self.replicator).into(), now);
        }
        if self.unfinished {
            self.view = view.into();
        }
        // An overview must be of the batch's topology, which names its nodes.
        for (call, reply) in self.askers.drain(..) {
            self.news.push(News::Overview(call, self.replicator.overview().into(), reply));
        }
        (is_old || self.unfinished || !self.news.is_empty()).then(|| self.batch())
    }

    /// Returns the time at which [`Self::poll`] is next due if no input comes.
    pub fn wake_at(&self) -> Time {
        if self.is_held_up() {
            Time::MAX
        } else if self.unfinished {
            self.now
        } else {
            self.replicator.wake_at().min(self.peers.1 + HAND_OVER_EVERY)
        }
    }

    pub fn replicator(&self) -> &Replicator {
        &self.replicator
    }

    /// See [`Replicator::mark_to_raise`].
    pub fn mark_to_raise(&mut self) -> Option<Option<Mark>> {
        self.replicator.mark_to_raise()
    }

    /// See [`Replicator::mark_of_witness`].
    pub fn mark_of_witness(&self) -> Mark {
        self.replicator.mark_of_witness()
    }

    /// See [`Replicator::mark_raised`].
    pub fn mark_raised(&mut self, found: MarkFound) {
        self.replicator.mark_raised(found);
    }

    #[cfg(feature = "simulation")]
    pub fn replicator_mut(&mut self) -> &mut Replicator {
        &mut self.replicator
    }

    fn batch(&mut self) -> ToExecution {
        self.handed_over_at = self.now;
        ToExecution {
            made_at: self.now,
            view: self.view.clone(),
            peers: self.peers.0.clone(),
            positions: Positions::of(&self.replicator),
            items: mem::take(&mut self.news),
        }
    }

    /// Execution made the proposals by an older view. One is dropped only if its term has ended, and
    /// then so is every later one of that term. A log would otherwise get a gap in its receipts, or
    /// an epoch that another leader has passed.
    fn propose(&mut self) {
        let mut waiting: Vec<GroupId> = Vec::new();
        self.proposals.retain(|&Proposal { group, term, ref payload }| {
            if self.replicator.leading(group) != Some(term) {
                return false;
            }
            let must_wait = waiting.contains(&group) || !self.replicator.takes_proposals(group);
            match must_wait {
                true => waiting.push(group),
                false => self.replicator.propose(group, payload.clone()),
            }
            must_wait
        });
    }

    /// Runs the groups, and sorts their effects.
    fn replicate(&mut self) {
        self.replicator.poll(self.now, &mut self.replication_effects);
        // The witness's entries are sealed, so it cannot check them.
        let mut checked = self.replication_effects.iter().filter(|_| !self.replicator.is_witness());
        if let Some(group) = checked.find_map(group_with_corrupt_entry) {
            self.replication_effects.clear();
            return self.effects.push(Effect::Halt(PartitionId(group.0), Divergence::CheckValue));
        }
        for effect in self.replication_effects.drain(..) {
            let (effects, news) = (&mut self.effects, &mut self.news);
            match effect {
                replication::Effect::Send(to, packet) => {
                    effects.push(Effect::Send(to, Message::Replication(packet.into())))
                }
                replication::Effect::WriteLog(it) => effects.push(Effect::Disk(Job::WriteLog(it))),
                replication::Effect::ReadLog(it) => effects.push(Effect::Disk(Job::ReadLog(it))),
                replication::Effect::FetchCheckpoint { group, from, may_defer_history } => {
                    let partition = PartitionId(group.0);
                    news.push(News::Fetch { partition, from, may_defer_history })
                }
                replication::Effect::Hold(group) => news.push(News::Hold(PartitionId(group.0))),
                replication::Effect::Release(it) => news.push(News::Release(PartitionId(it.0))),
            }
        }
    }

    /// What execution has no room for stays in the log, where it counts as this replica's backlog.
    fn hand_over_entries(&mut self) {
        let groups = (0..).map(GroupId).zip(&self.demands).zip(&mut self.bytes_handed_over);
        for ((group, &Demand { bytes_taken, mut wants_applied }), bytes) in groups {
            while *bytes <= bytes_taken + self.tuning.hand_over_bytes()
                && let Some((_, payload)) = self.replicator.next_committed(group)
            {
                *bytes += payload.len() as u64;
                let position = self.replicator.applied_position(group);
                let applied =
                    mem::take(&mut wants_applied).then(|| self.replicator.applied(group).into());
                self.news.push(News::Committed(group, Committed { position, payload, applied }));
            }
        }
    }
}

/// A leader that went on sending an entry which its followers refuse would stop its log for good.
fn group_with_corrupt_entry(effect: &replication::Effect) -> Option<GroupId> {
    match effect {
        replication::Effect::Send(_, packet) => {
            packet.payloads().find(|it| entry::is_beyond_repair(it.1)).map(|it| it.0)
        }
        replication::Effect::WriteLog(write) => (write.groups.iter())
            .find(|it| it.entries.iter().any(|it| entry::is_beyond_repair(&it.data)))
            .map(|it| it.group),
        _ => None,
    }
}
