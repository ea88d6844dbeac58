//! This node's view of the cluster, which all its groups share, and its way of speaking to it.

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
    /// The version of the topology that brought this machine in.
    pub since: u64,
    pub topology: Arc<Topology>,
    pub tuning: Tuning,
    /// On the clock that stops while this process does.
    pub now: Time,
    pub grant: Grant,
    /// The grant that packets carry. The witness tells of none before it is admitted and has stored it.
    pub grant_told: Grant,
    pub causes: Causes,
    pub disk: DiskHealth,
    pub orders: Orders,
    /// Whether this process is stopping.
    pub own_duty: Duty,
    /// At any time since its start. To turn callers away at each later lag would only make them rush about.
    pub has_caught_up: bool,
    /// This node's own reports, by group.
    pub reports: Vec<Option<Report>>,
    /// The nodes that complete round trips with this one, itself included.
    pub alive: NodeSet,
    /// Those of them that have done so very lately.
    pub fresh: NodeSet,
    /// The stamp of our last ping.
    pub stamp: Stamp,
    /// How many boots of its peers this process has accepted.
    pub boots_accepted: u64,
    /// The number of the last round of reads begun in any group. A replica may leave and come back in one boot.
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

    /// A member's last report, however old.
    pub fn report(&self, node: NodeId, group: GroupId) -> Option<&Report> {
        let reports =
            if node == self.me { &self.reports[..] } else { &self.peer(node).ping.as_ref()?.reports };
        reports.get(usize::from(group.0))?.as_ref()
    }

    /// The reports of those of `nodes` that are alive.
    pub fn live_reports(&self, nodes: NodeSet, group: GroupId) -> impl Iterator<Item = (NodeId, &Report)> {
        (nodes & self.alive).iter().filter_map(move |node| Some((node, self.report(node, group)?)))
    }

    pub fn data_reports(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &Report)> {
        self.live_reports(self.topology.members(group).data(), group)
    }

    pub fn disk_of(&self, node: NodeId) -> DiskHealth {
        let reported = || self.peer(node).ping.as_ref().map(|ping| ping.disk).unwrap_or_default();
        if node == self.me { self.disk } else { reported() }
    }

    /// The members that commits can count on.
    pub fn up(&self, group: GroupId) -> NodeSet {
        self.listening(group).those(|node| self.report(node, group).is_some_and(|report| !report.stranded))
    }

    /// The members that are alive, admitted, and have a disk that works.
    pub fn listening(&self, group: GroupId) -> NodeSet {
        let reports = self.live_reports(self.topology.members(group).all(), group);
        reports
            .filter(|&(node, report)| report.admitted && !self.disk_of(node).hung)
            .map(|(node, _)| node)
            .collect()
    }

    /// Whether the replica that made this report could commit if it led.
    pub fn could_commit(&self, group: GroupId, node: NodeId, report: &Report) -> bool {
        self.could_commit_under(self.grant, group, node, report)
    }

    pub fn could_commit_under(&self, grant: Grant, group: GroupId, node: NodeId, report: &Report) -> bool {
        let members = self.topology.members(group);
        let Some(site) = members.site_of(node) else { return false };
        let alone = grant.covers(site, report.closing) && (report.up & members.site(site)).len() >= 2;
        let gate_opens =
            alone || report.voters.spans_both_sites(report.up, members) || !self.tuning.keeps(Rule::Gate);
        let usable = if gate_opens && !grant.excludes(site) { report.up } else { report.up & members.data() };
        report.up.has(node) && report.voters.is_quorum(usable)
    }

    /// Long enough for a request to reach `node`, be synced there and be answered.
    pub fn answer_time(&self, node: NodeId) -> Duration {
        2 * TICK + self.peer(node).round_trip + self.disk_of(node).sync_time.min(self.tuning.hung_disk)
    }

    /// Long enough for a trial vote, a vote and the news of them.
    pub fn election_time(&self, group: GroupId) -> Duration {
        2 * self.up(group).iter().map(|node| self.answer_time(node)).max().unwrap_or(2 * TICK)
    }

    pub fn send(&mut self, to: NodeId, group: GroupId, term: u64, message: Message) {
        self.send_body(to, Body::Group { group, term, message });
    }

    /// `markers` gives those that admit a node's boot.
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
