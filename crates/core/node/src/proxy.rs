//! Stands in for the [`Replicator`](replication::Replicator) in the execution stage. It answers from
//! the latest batch that replication has handed over, and collects the next batch for it.
//!
//! A method that has a namesake in the replicator is explained there.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use replication::disk::Fallbacks;
use replication::{
    Applied, DrainState, ExecutionHealth, GroupId, LogId, NodeId, NodeSet, Route, Site, Topology,
};

use crate::Time;
use crate::handover::{
    Committed, Demand, GroupView, HAND_OVER_EVERY, News, Order, PeerView, Positions, Proposal,
    Round, ToExecution, ToReplication, View,
};

pub(crate) struct ReplicatorProxy {
    made_at: Time,
    view: Arc<View>,
    peers: Arc<PeerView>,
    positions: Vec<Positions>,
    logs: Vec<Log>,
    orders: Vec<Order>,
    /// The latest round in which calls have arrived, if replication has yet to hear of it.
    arrivals: Option<Round>,
    /// The `made_at` that replication was last told of.
    echoed: Time,
    /// How many bytes of one log replication hands over before it waits to hear that they were taken.
    window_bytes: u64,
}

/// One group's committed entries, between their hand-over and their execution.
#[derive(Default)]
struct Log {
    waiting: VecDeque<Committed>,
    /// The last entry that was taken.
    taken: LogId,
    applied: Option<Box<Applied>>,
    demand: Demand,
    /// The demand that replication was last told of.
    told: Demand,
}

impl Log {
    fn pop(&mut self) -> Option<Committed> {
        self.waiting.pop_front().inspect(|it| self.demand.bytes_taken += it.payload.len() as u64)
    }

    fn restart_at(&mut self, position: LogId) {
        while self.pop().is_some() {}
        self.taken = position;
    }
}

impl ReplicatorProxy {
    /// The first batch has no items.
    pub fn new(first: ToExecution, window_bytes: u64) -> Self {
        let ToExecution { made_at, view, peers, positions, .. } = first;
        let log = |it: &Positions| Log { taken: it.handed_over, ..Log::default() };
        Self {
            made_at,
            view,
            peers,
            logs: positions.iter().map(log).collect(),
            positions,
            orders: Vec::new(),
            arrivals: None,
            echoed: made_at,
            window_bytes,
        }
    }

    /// Adopts the batch's view, and returns its items.
    pub fn take(&mut self, batch: ToExecution) -> Vec<News> {
        (self.made_at, self.positions) = (batch.made_at, batch.positions);
        (self.view, self.peers) = (batch.view, batch.peers);
        batch.items
    }

    /// Moves one group's log into a proxy of its own, for another thread to take entries from.
    pub fn lend(&mut self, group: GroupId) -> Self {
        let (view, peers, positions) =
            (self.view.clone(), self.peers.clone(), self.positions.clone());
        let logs = self.logs.iter().map(|_| Log::default()).collect();
        let mut lent = Self { view, peers, positions, logs, orders: Vec::new(), ..*self };
        mem::swap(self.log_mut(group), lent.log_mut(group));
        lent
    }

    pub fn take_back(&mut self, group: GroupId, mut lent: Self) {
        mem::swap(self.log_mut(group), lent.log_mut(group));
        self.orders.append(&mut lent.orders);
    }

    /// When replication made the view.
    pub fn made_at(&self) -> Time {
        self.made_at
    }

    pub fn push_committed(&mut self, group: GroupId, entry: Committed) {
        self.log_mut(group).waiting.push_back(entry);
    }

    /// Drops the entries that wait, because the replica's state is being replaced or dropped.
    pub fn restart_at(&mut self, group: GroupId, position: LogId) {
        self.log_mut(group).restart_at(position);
    }

    pub fn order(&mut self, order: Order) {
        self.orders.push(order);
    }

    /// Replication will give the round a ping that it sends after this.
    pub fn note_arrivals(&mut self, round: Round) {
        self.arrivals = Some(round);
    }

    /// Says whether a checkpoint waits for an entry with [`Self::applied`].
    pub fn want_applied(&mut self, group: GroupId, is_wanted: bool) {
        self.log_mut(group).demand.wants_applied = is_wanted;
    }

    /// Returns the next batch, if replication needs one. Each may cost a wake-up.
    pub fn hand_over(&mut self, has_calls: bool) -> Option<ToReplication> {
        let is_awaited = |Log { demand, told, .. }: &Log| {
            demand.wants_applied != told.wants_applied
                || demand.bytes_taken - told.bytes_taken > self.window_bytes / 2
        };
        let is_due = !self.orders.is_empty()
            || self.arrivals.is_some()
            || self.made_at >= self.echoed + HAND_OVER_EVERY
            || self.logs.iter().any(is_awaited);
        if !is_due {
            return None;
        }
        let arrivals = self.arrivals.take();
        self.echoed = self.made_at;
        self.logs.iter_mut().for_each(|log| log.told = log.demand);
        let demands = self.logs.iter().map(|log| log.demand).collect();
        let items = mem::take(&mut self.orders);
        Some(ToReplication { echo: self.made_at, arrivals, has_calls, demands, items })
    }

    pub fn next_committed(&mut self, group: GroupId) -> Option<(u64, Bytes)> {
        if !self.holds_group(group) {
            return None;
        }
        let handed_over = self.positions[usize::from(group.0)].handed_over;
        let log = self.log_mut(group);
        let Some(Committed { position, payload, applied }) = log.pop() else {
            log.taken = handed_over;
            return None;
        };
        (log.taken, log.applied) = (position, applied);
        Some((position.index, payload))
    }

    /// Whether [`Self::next_committed`] has yet to return an entry that this node knows to be committed.
    pub fn has_more_committed(&self, group: GroupId) -> bool {
        let is_all_here = self.positions[usize::from(group.0)].is_all_handed_over;
        self.holds_group(group) && !(is_all_here && self.log(group).waiting.is_empty())
    }

    /// Whether any group has a committed entry that has been handed over, and not taken.
    pub fn has_waiting_entries(&self) -> bool {
        self.logs.iter().any(|log| !log.waiting.is_empty())
    }

    pub fn applied_position(&self, group: GroupId) -> LogId {
        self.log(group).taken
    }

    /// `None` unless the last entry came with it: see [`Self::want_applied`].
    pub fn applied(&self, group: GroupId) -> Option<Applied> {
        self.log(group).applied.as_deref().cloned()
    }

    pub fn committed_and_durable(&self, group: GroupId) -> u64 {
        self.positions[usize::from(group.0)].committed_and_durable.min(self.log(group).taken.index)
    }

    pub fn last_index(&self, group: GroupId) -> u64 {
        self.positions[usize::from(group.0)].last_index
    }

    /// A leader that had not taken every entry of earlier terms would not know where its log ends.
    pub fn leading(&self, group: GroupId) -> Option<u64> {
        let first = self.log(group).waiting.front();
        self.group(group).leading.filter(|&term| first.is_none_or(|it| it.position.term >= term))
    }

    pub fn takes_proposals(&self, group: GroupId) -> bool {
        self.group(group).takes_proposals
    }

    pub fn propose(&mut self, group: GroupId, payload: Bytes) {
        if let Some(term) = self.leading(group) {
            self.order(Order::Propose(Proposal { group, term, payload }));
        }
    }

    pub fn set_execution(&mut self, group: GroupId, health: ExecutionHealth) {
        self.order(Order::Health(group, health));
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.view.topology
    }

    pub fn incarnation(&self) -> u64 {
        self.view.incarnation
    }

    pub fn confirmed_round(&self) -> Round {
        self.view.confirmed
    }

    pub fn grant_holder(&self) -> Option<Site> {
        self.view.grant_holder
    }

    pub fn witness_room(&self) -> replication::WitnessRoom {
        self.view.witness_room
    }

    pub fn fallbacks(&self) -> Fallbacks {
        self.view.fallbacks
    }

    pub fn is_isolated(&self) -> bool {
        self.view.is_isolated
    }

    pub fn is_draining(&self) -> bool {
        self.view.is_draining
    }

    pub fn is_out_for_slowness(&self) -> bool {
        self.view.is_out_for_slowness
    }

    pub fn is_retired(&self) -> bool {
        self.view.is_retired
    }

    pub fn holds_lost_commits(&self) -> bool {
        self.view.holds_lost_commits
    }

    pub fn is_loss_proved(&self) -> bool {
        self.view.is_loss_proved
    }

    pub fn are_all_disks_vouched_for(&self) -> bool {
        self.view.are_all_disks_vouched_for
    }

    pub fn is_first_start(&self) -> bool {
        self.view.is_first_start
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.view.alive.has(node)
    }

    pub fn route(&self, group: GroupId) -> Route {
        self.group(group).route
    }

    pub fn holds_group(&self, group: GroupId) -> bool {
        self.group(group).is_held
    }

    pub fn lacks_history(&self, group: GroupId) -> bool {
        self.view.groups[usize::from(group.0)].lacks_history
    }

    pub fn wants_checkpoint(&self, group: GroupId) -> bool {
        self.group(group).wants_checkpoint
    }

    /// Whether the site that lacks the grant is behind in a group that this node leads.
    pub fn is_other_site_behind(&self, group: GroupId) -> bool {
        self.group(group).is_other_site_behind
    }

    pub fn commit_time(&self) -> Time {
        self.peers.commit_time
    }

    pub fn witness_delay(&self) -> Option<Time> {
        self.peers.witness_delay
    }

    pub fn may_report_to(&self, peer: NodeId) -> bool {
        self.peers.may_report_to.has(peer)
    }

    pub fn drain_state(&self, node: NodeId) -> DrainState {
        let state = self.peers.drain_states.iter().find(|&&(of, _)| of == node);
        state.map_or(DrainState::Serving, |&(_, state)| state)
    }

    pub fn sidelined(&self) -> NodeSet {
        let states = self.peers.drain_states.iter();
        states.filter(|it| it.1 == DrainState::Sidelined).map(|it| it.0).collect()
    }

    pub fn is_listening(&self, node: NodeId, group: GroupId) -> bool {
        self.peers.listening[usize::from(group.0)].has(node)
    }

    pub fn is_caught_up(&self, node: NodeId, group: GroupId) -> bool {
        self.peers.caught_up[usize::from(group.0)].has(node)
    }

    /// The group's replicas that are caught up, and are not in this node's site.
    pub fn caught_up_elsewhere(
        &self,
        group: GroupId,
        node: NodeId,
    ) -> impl Iterator<Item = NodeId> {
        let topology = self.topology();
        topology.replicas_by_distance(node, group).into_iter().filter(move |&it| {
            topology.location(it) != topology.location(node) && self.is_caught_up(it, group)
        })
    }

    fn group(&self, group: GroupId) -> &GroupView {
        &self.view.groups[usize::from(group.0)]
    }

    fn log(&self, group: GroupId) -> &Log {
        &self.logs[usize::from(group.0)]
    }

    fn log_mut(&mut self, group: GroupId) -> &mut Log {
        &mut self.logs[usize::from(group.0)]
    }
}
