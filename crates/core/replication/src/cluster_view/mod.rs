//! This node's view of the cluster, which all its Raft groups share: the topology, the grant, the
//! failure detector's verdicts and the status of every replica. Outgoing packets are queued here
//! too.

mod drain;
mod leaders;

use std::sync::Arc;
use std::time::Duration;

use crate::disk::NodeState;
use crate::effect::Effect;
use crate::grant::Grant;
use crate::liveness::clock::{TICK, Time};
use crate::liveness::peers::Peer;
use crate::log::dependencies::CommitDependencies;
use crate::log_id::LogId;
use crate::packet::{Body, DiskHealth, Heartbeat, Message, Packet, Stamp};
use crate::replica_status::ReplicaStatus;
use crate::rules::Rule;
use crate::topology::drain::{DrainState, Maintenance};
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, Location, NODES_MAX, NodeId, Site, Topology};
use crate::tuning::Tuning;

pub struct ClusterView {
    pub me: NodeId,
    pub incarnation: u64,
    /// The topology version in which this machine joined the cluster.
    pub since: u64,
    pub topology: Arc<Topology>,
    pub tuning: Tuning,
    /// The time on `Clock`, which does not advance while this process is paused.
    pub now: Time,
    pub grant: Grant,
    /// The grant that outgoing packets carry. The witness announces a grant only after it has
    /// finished restart recovery and fsynced that grant.
    pub announced_grant: Grant,
    pub dependencies: CommitDependencies,
    pub disk: DiskHealth,
    pub maintenance: Maintenance,
    /// Whether this process is stopping.
    pub own_drain_state: DrainState,
    /// Whether this node has caught up at any time since it started. It is never reset, because
    /// redirecting clients at every later lag would only bounce them between nodes.
    pub has_caught_up: bool,
    /// The status of this node's own replicas, indexed by group.
    pub statuses: Vec<Option<ReplicaStatus>>,
    /// The nodes that have completed a heartbeat round trip with this one within the failure
    /// timeout. It includes this node.
    pub alive: NodeSet,
    /// The nodes that have completed a round trip within half of the failure timeout.
    pub fresh: NodeSet,
    /// The stamp of the last heartbeat that this node sent.
    pub stamp: Stamp,
    /// How many incarnations of its peers this process has accepted.
    pub incarnations_accepted: u64,
    /// The number of the last ReadIndex round begun in any group. It is kept here, and not in the
    /// replica, so that a replica that is removed and added again in one incarnation cannot reuse a
    /// number and count a delayed answer.
    pub read_round: u64,
    pub effects: Vec<Effect>,
    peers: Vec<Peer>,
}

impl ClusterView {
    pub fn new(
        me: NodeId,
        incarnation: u64,
        topology: Topology,
        tuning: Tuning,
        state: NodeState,
    ) -> Self {
        let NodeState { grant, topology: stored } = state;
        let since = topology.machine(me).expect("a node starts as part of a topology").since;
        let topology = stored
            .filter(|it| it.version() >= topology.version())
            .unwrap_or_else(|| topology.into());
        let announced_grant =
            if topology.location(me) == Location::Witness { Grant::default() } else { grant };
        let mut peers: Vec<_> = (0..NODES_MAX).map(|_| Peer::default()).collect();
        peers[usize::from(me.0) - 1].incarnation = incarnation;
        Self {
            me,
            incarnation,
            since,
            tuning,
            now: Time::ZERO,
            grant,
            announced_grant,
            dependencies: CommitDependencies::default(),
            disk: DiskHealth::default(),
            maintenance: Maintenance::default(),
            own_drain_state: DrainState::Serving,
            has_caught_up: false,
            statuses: topology.groups().map(|_| None).collect(),
            alive: NodeSet::EMPTY.with(me),
            fresh: NodeSet::EMPTY.with(me),
            stamp: Stamp::ZERO,
            incarnations_accepted: 0,
            read_round: 0,
            effects: Vec::new(),
            peers,
            topology,
        }
    }

    pub fn state(&self) -> NodeState {
        NodeState { grant: self.grant, topology: Some(self.topology.clone()) }
    }

    /// Whether this machine has been replaced or removed.
    pub fn is_retired(&self) -> bool {
        !self.topology.has(self.me, self.since) && self.tuning.keeps(Rule::Retire)
    }

    pub fn forget_statuses(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.heartbeat = None);
    }

    pub fn peer(&self, node: NodeId) -> &Peer {
        &self.peers[usize::from(node.0) - 1]
    }

    pub fn peer_mut(&mut self, node: NodeId) -> &mut Peer {
        &mut self.peers[usize::from(node.0) - 1]
    }

    pub fn site_of(&self, node: NodeId) -> Option<Site> {
        match self.topology.location(node) {
            Location::Site(site) => Some(site),
            Location::Witness => None,
        }
    }

    /// Whether the other site holds the grant.
    pub fn is_excluded(&self, node: NodeId) -> bool {
        self.site_of(node).is_some_and(|site| self.grant.excludes(site))
    }

    /// Whether the node's own site holds the grant.
    pub fn is_holder(&self, node: NodeId) -> bool {
        self.site_of(node).is_some_and(|site| self.grant.holder() == Some(site))
    }

    /// The failure detector. It recomputes `alive` and `fresh`, and logs what changed.
    pub fn detect_failures(&mut self) {
        let stopped: NodeSet = self
            .topology
            .nodes()
            .filter(|&it| self.drain_state(it) == DrainState::Stopped)
            .collect();
        let within = |wait| {
            let answers = |&node: &NodeId| self.peer(node).answered_within(wait, self.now);
            (self.topology.nodes().filter(answers).collect::<NodeSet>() - stopped).with(self.me)
        };
        let (alive, fresh) =
            (within(self.tuning.failure_timeout), within(self.tuning.failure_timeout / 2));
        for node in ((self.alive - alive) & stopped).iter() {
            tracing::info!(
                event = "peer_stopped",
                "{} has stopped, as planned",
                self.topology.name(node)
            );
        }
        if !(alive | stopped).covers(self.alive) {
            let nodes = self.topology.names(self.alive - alive - stopped);
            tracing::warn!(event = "contact_lost", nodes, "lost contact");
        }
        if !self.alive.covers(alive) {
            let nodes = self.topology.names(alive - self.alive);
            tracing::info!(event = "contact_made", nodes, "in contact");
        }
        (self.alive, self.fresh) = (alive, fresh);
    }

    /// The last status that `node` reported for its replica of the group, however old it is.
    pub fn status(&self, node: NodeId, group: GroupId) -> Option<&ReplicaStatus> {
        let statuses = if node == self.me {
            &self.statuses[..]
        } else {
            &self.peer(node).heartbeat.as_ref()?.statuses
        };
        statuses.get(usize::from(group.0))?.as_ref()
    }

    /// The statuses of those of `nodes` that are alive.
    pub fn live_statuses(
        &self,
        nodes: NodeSet,
        group: GroupId,
    ) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        (nodes & self.alive).iter().filter_map(move |node| Some((node, self.status(node, group)?)))
    }

    /// The statuses of the group's live replicas, without the witness.
    pub fn data_statuses(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        self.live_statuses(self.topology.group_config(group).data(), group)
    }

    pub fn disk_of(&self, node: NodeId) -> DiskHealth {
        let reported = || {
            self.peer(node).heartbeat.as_ref().map(|heartbeat| heartbeat.disk).unwrap_or_default()
        };
        if node == self.me { self.disk } else { reported() }
    }

    /// The peers that could acknowledge an entry now: they are `listening`, and do not need a
    /// checkpoint first.
    pub fn up(&self, group: GroupId) -> NodeSet {
        self.listening(group)
            .those(|node| self.status(node, group).is_some_and(|status| !status.needs_checkpoint))
    }

    /// The peers that are alive, have finished restart recovery, and have a disk that works.
    pub fn listening(&self, group: GroupId) -> NodeSet {
        let statuses = self.live_statuses(self.topology.group_config(group).all(), group);
        statuses
            .filter(|&(node, status)| status.rejoined && !self.disk_of(node).hung)
            .map(|(node, _)| node)
            .collect()
    }

    /// Whether the replica with this status could commit if it were the leader.
    pub fn could_commit(&self, group: GroupId, node: NodeId, status: &ReplicaStatus) -> bool {
        self.could_commit_under(self.grant, group, node, status)
    }

    /// Like `could_commit`, but supposing that `grant` were in force. The witness counts towards
    /// the quorum only if the witness gate would let entries through to it.
    pub fn could_commit_under(
        &self,
        grant: Grant,
        group: GroupId,
        node: NodeId,
        status: &ReplicaStatus,
    ) -> bool {
        let group_config = self.topology.group_config(group);
        let Some(site) = group_config.site_of(node) else { return false };
        let alone =
            grant.covers(site, status.closing) && (status.up & group_config.site(site)).len() >= 2;
        let gate_opens = alone
            || group_config.spans_both_sites(status.voters, status.up)
            || !self.tuning.keeps(Rule::WitnessGate);
        let usable = if gate_opens && !grant.excludes(site) {
            status.up
        } else {
            status.up & group_config.data()
        };
        status.up.has(node) && status.voters.is_quorum(usable)
    }

    /// How long it takes for a request to reach `node`, be fsynced there and be answered.
    pub fn answer_time(&self, node: NodeId) -> Duration {
        2 * TICK
            + self.peer(node).round_trip
            + self.disk_of(node).sync_time.min(self.tuning.hung_disk)
    }

    /// How long an election takes, including the pre-vote and the news of the result.
    pub fn election_time(&self, group: GroupId) -> Duration {
        2 * self.up(group).iter().map(|node| self.answer_time(node)).max().unwrap_or(2 * TICK)
    }

    pub fn send(&mut self, to: NodeId, group: GroupId, term: u64, message: Message) {
        self.send_body(to, Body::Group { group, term, message });
    }

    /// Sends a heartbeat to every other node. Given a node and its incarnation, `recovery_entries`
    /// returns the committed recovery entries that name it.
    pub fn send_heartbeats(
        &mut self,
        urgent: bool,
        recovery_entries: impl Fn(NodeId, u64) -> Vec<(GroupId, LogId)>,
    ) {
        self.stamp = self.now.max(self.stamp + Duration::from_nanos(1));
        let (me, statuses) = (self.me, Arc::from(&self.statuses[..]));
        let highest = self.topology.nodes().last().map_or(0, |node| node.0.into());
        let incarnations: Arc<[u64]> =
            self.peers[..highest].iter().map(|peer| peer.incarnation).collect();
        for to in self.topology.nodes().filter(|&node| node != me) {
            let knows = if self.alive.has(to) { self.peer(to).version } else { 0 };
            let heartbeat = Heartbeat {
                topology: (knows < self.topology.version()).then(|| self.topology.clone()),
                stamp: self.stamp,
                echo: self.peer(to).echo(self.now),
                incarnations: Arc::clone(&incarnations),
                urgent,
                disk: self.disk,
                drain_state: self.own_drain_state,
                statuses: Arc::clone(&statuses),
                recovery_entries: recovery_entries(to, self.peer(to).incarnation),
            };
            self.send_body(to, Body::Heartbeat(Box::new(heartbeat)));
        }
    }

    fn send_body(&mut self, to: NodeId, body: Body) {
        let packet = Packet {
            from_incarnation: self.incarnation,
            to_incarnation: self.peer(to).incarnation,
            incarnations_accepted: self.incarnations_accepted,
            version: self.topology.version(),
            since: self.since,
            grant: self.announced_grant,
            body,
        };
        self.effects.push(Effect::Send(to, packet));
    }
}
