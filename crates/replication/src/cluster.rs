//! This node's view of the cluster, which all its Raft groups share: the topology, the grant, the
//! failure detector's verdicts and the status of every replica. Outgoing packets are queued here
//! too.

use std::sync::Arc;
use std::time::Duration;

use crate::causes::Causes;
use crate::clock::{TICK, Time};
use crate::duty::{Duty, Orders};
use crate::facts::Position;
use crate::grant::Grant;
use crate::packet::{Body, Message, Packet, Ping, Stamp};
use crate::peers::Peer;
use crate::report::Report;
use crate::rules::Rule;
use crate::topology::{GroupId, Location, NODES_MAX, NodeId, Site, Topology};
use crate::voters::NodeSet;
use crate::writer::{DiskHealth, NodeState};
use crate::{Effect, Tuning};

pub struct Cluster {
    pub me: NodeId,
    pub boot: u64,
    /// The topology version in which this machine joined the cluster.
    pub since: u64,
    pub topology: Arc<Topology>,
    pub tuning: Tuning,
    /// The time on `Clock`, which does not advance while this process is paused.
    pub now: Time,
    pub grant: Grant,
    /// The grant that outgoing packets carry. The witness announces a grant only after it has
    /// finished restart recovery and fsynced that grant.
    pub grant_told: Grant,
    pub causes: Causes,
    pub disk: DiskHealth,
    pub orders: Orders,
    /// Whether this process is stopping.
    pub own_duty: Duty,
    /// Whether this node has caught up at any time since it started. It is never reset, because
    /// redirecting clients at every later lag would only bounce them between nodes.
    pub has_caught_up: bool,
    /// The status of this node's own replicas, indexed by group.
    pub reports: Vec<Option<Report>>,
    /// The nodes that have completed a heartbeat round trip with this one within the failure
    /// timeout. It includes this node.
    pub alive: NodeSet,
    /// The nodes that have completed a round trip within half of the failure timeout.
    pub fresh: NodeSet,
    /// The stamp of the last heartbeat that this node sent.
    pub stamp: Stamp,
    /// How many incarnations of its peers this process has accepted.
    pub boots_accepted: u64,
    /// The number of the last ReadIndex round begun in any group. It is kept here, and not in the
    /// replica, so that a replica that is removed and added again in one incarnation cannot reuse a
    /// number and count a delayed answer.
    pub read_round: u64,
    pub effects: Vec<Effect>,
    peers: Vec<Peer>,
}

impl Cluster {
    pub fn new(me: NodeId, boot: u64, topology: Topology, tuning: Tuning, state: NodeState) -> Self {
        let NodeState { grant, topology: stored } = state;
        let since = topology.machine(me).expect("a node starts as part of a topology").since;
        let topology =
            stored.filter(|it| it.version() >= topology.version()).unwrap_or_else(|| topology.into());
        let grant_told = if topology.location(me) == Location::Witness { Grant::default() } else { grant };
        let mut peers: Vec<_> = (0..NODES_MAX).map(|_| Peer::default()).collect();
        peers[usize::from(me.0) - 1].boot = boot;
        Self {
            me,
            boot,
            since,
            tuning,
            now: Time::ZERO,
            grant,
            grant_told,
            causes: Causes::default(),
            disk: DiskHealth::default(),
            orders: Orders::default(),
            own_duty: Duty::Serving,
            has_caught_up: false,
            reports: topology.groups().map(|_| None).collect(),
            alive: NodeSet::EMPTY.with(me),
            fresh: NodeSet::EMPTY.with(me),
            stamp: Stamp::ZERO,
            boots_accepted: 0,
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

    pub fn forget_reports(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.ping = None);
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
        let stopped: NodeSet = self.topology.nodes().filter(|&it| self.duty(it) == Duty::Stopped).collect();
        let within = |wait| {
            let answers = |&node: &NodeId| self.peer(node).answered_within(wait, self.now);
            (self.topology.nodes().filter(answers).collect::<NodeSet>() - stopped).with(self.me)
        };
        let (alive, fresh) = (within(self.tuning.detect), within(self.tuning.detect / 2));
        for node in ((self.alive - alive) & stopped).iter() {
            tracing::info!(event = "peer_stopped", "{} has stopped, as planned", self.topology.name(node));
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
    pub fn report(&self, node: NodeId, group: GroupId) -> Option<&Report> {
        let reports =
            if node == self.me { &self.reports[..] } else { &self.peer(node).ping.as_ref()?.reports };
        reports.get(usize::from(group.0))?.as_ref()
    }

    /// The statuses of those of `nodes` that are alive.
    pub fn live_reports(&self, nodes: NodeSet, group: GroupId) -> impl Iterator<Item = (NodeId, &Report)> {
        (nodes & self.alive).iter().filter_map(move |node| Some((node, self.report(node, group)?)))
    }

    /// The statuses of the group's live replicas, without the witness.
    pub fn data_reports(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &Report)> {
        self.live_reports(self.topology.members(group).data(), group)
    }

    pub fn disk_of(&self, node: NodeId) -> DiskHealth {
        let reported = || self.peer(node).ping.as_ref().map(|ping| ping.disk).unwrap_or_default();
        if node == self.me { self.disk } else { reported() }
    }

    /// The peers that could acknowledge an entry now: they are `listening`, and do not need a
    /// checkpoint first.
    pub fn up(&self, group: GroupId) -> NodeSet {
        self.listening(group).those(|node| self.report(node, group).is_some_and(|report| !report.stranded))
    }

    /// The peers that are alive, have finished restart recovery, and have a disk that works.
    pub fn listening(&self, group: GroupId) -> NodeSet {
        let reports = self.live_reports(self.topology.members(group).all(), group);
        reports
            .filter(|&(node, report)| report.admitted && !self.disk_of(node).hung)
            .map(|(node, _)| node)
            .collect()
    }

    /// Whether the replica with this status could commit if it were the leader.
    pub fn could_commit(&self, group: GroupId, node: NodeId, report: &Report) -> bool {
        self.could_commit_under(self.grant, group, node, report)
    }

    /// Like `could_commit`, but supposing that `grant` were in force. The witness counts towards
    /// the quorum only if the witness gate would let entries through to it.
    pub fn could_commit_under(&self, grant: Grant, group: GroupId, node: NodeId, report: &Report) -> bool {
        let members = self.topology.members(group);
        let Some(site) = members.site_of(node) else { return false };
        let alone = grant.covers(site, report.closing) && (report.up & members.site(site)).len() >= 2;
        let gate_opens =
            alone || report.voters.spans_both_sites(report.up, members) || !self.tuning.keeps(Rule::Gate);
        let usable = if gate_opens && !grant.excludes(site) { report.up } else { report.up & members.data() };
        report.up.has(node) && report.voters.is_quorum(usable)
    }

    /// How long it takes for a request to reach `node`, be fsynced there and be answered.
    pub fn answer_time(&self, node: NodeId) -> Duration {
        2 * TICK + self.peer(node).round_trip + self.disk_of(node).sync_time.min(self.tuning.hung_disk)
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
    pub fn ping_all(&mut self, urgent: bool, markers: impl Fn(NodeId, u64) -> Vec<(GroupId, Position)>) {
        self.stamp = self.now.max(self.stamp + Duration::from_nanos(1));
        let (me, reports) = (self.me, Arc::from(&self.reports[..]));
        let highest = self.topology.nodes().last().map_or(0, |node| node.0.into());
        let boots: Arc<[u64]> = self.peers[..highest].iter().map(|peer| peer.boot).collect();
        for to in self.topology.nodes().filter(|&node| node != me) {
            let knows = if self.alive.has(to) { self.peer(to).version } else { 0 };
            let ping = Ping {
                topology: (knows < self.topology.version()).then(|| self.topology.clone()),
                stamp: self.stamp,
                echo: self.peer(to).echo(self.now),
                boots: Arc::clone(&boots),
                urgent,
                disk: self.disk,
                duty: self.own_duty,
                reports: Arc::clone(&reports),
                markers: markers(to, self.peer(to).boot),
            };
            self.send_body(to, Body::Ping(Box::new(ping)));
        }
    }

    fn send_body(&mut self, to: NodeId, body: Body) {
        let packet = Packet {
            from_boot: self.boot,
            to_boot: self.peer(to).boot,
            boots_accepted: self.boots_accepted,
            version: self.topology.version(),
            since: self.since,
            grant: self.grant_told,
            body,
        };
        self.effects.push(Effect::Send(to, packet));
    }
}
