//! Builds the [`Status`] that operators see, from replication's overview and the progress of state
//! transfers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::PartitionId;
use replication::{Location, Machine, NodeId, Overview, Topology};
use service::{
    CatchUp, DrainState, MachineStatus, Mode, NodeStatus, PartitionStatus, Status, Warning,
};

use crate::clocks::{Clocks, Doubt, ROUND_TRIP_MAX};
use crate::outbox::Outbox;
use crate::{Message, Time};

const ANNOUNCE_EVERY: Duration = Duration::from_millis(250);
const PROGRESS_EXPIRES_AFTER: Duration = Duration::from_secs(2);

/// The progress of this node's state transfers, and what its peers have reported of theirs.
#[derive(Default)]
pub(crate) struct StateTransfers {
    /// Finished copies are kept until all have finished, so that the percentage does not fall when
    /// one of them ends.
    own: BTreeMap<PartitionId, Copy>,
    began: Time,
    announced: Time,
    reported: BTreeMap<NodeId, (Time, CatchUp)>,
}

#[derive(Clone, Copy, Default)]
struct Copy {
    bytes_done: u64,
    bytes_total: Option<u64>,
    ended: bool,
}

impl StateTransfers {
    pub fn begin(&mut self, partition: PartitionId, now: Time) {
        if self.own.is_empty() {
            self.began = now;
        }
        self.own.insert(partition, Copy::default());
    }

    pub fn progress(&mut self, partition: PartitionId, bytes_done: u64, bytes_total: u64) {
        self.own
            .insert(partition, Copy { bytes_done, bytes_total: Some(bytes_total), ended: false });
    }

    pub fn end(&mut self, partition: PartitionId) {
        let copy = self.own.entry(partition).or_default();
        *copy = Copy { bytes_total: Some(copy.bytes_done), ended: true, ..*copy };
        if self.own.values().all(|copy| copy.ended) {
            self.own.clear();
        }
    }

    pub fn is_copying(&self, partition: PartitionId) -> bool {
        self.own.get(&partition).is_some_and(|copy| !copy.ended)
    }

    pub fn heard(&mut self, from: NodeId, progress: CatchUp, now: Time) {
        self.reported.insert(from, (now, progress));
    }

    /// Sends this node's progress to every node, itself included, if that is due.
    pub fn announce(&mut self, topology: &Topology, outbox: &mut Outbox) {
        if self.own.is_empty() || outbox.now < self.announced + ANNOUNCE_EVERY {
            return;
        }
        self.announced = outbox.now;
        let done: u64 = self.own.values().map(|copy| copy.bytes_done).sum();
        // Partitions are about equal in size, so a copy whose size is not known yet is assumed to
        // be as large as the largest.
        let largest = self.own.values().filter_map(|copy| copy.bytes_total).max().unwrap_or(0);
        let total = self
            .own
            .values()
            .map(|copy| copy.bytes_total.unwrap_or(largest))
            .sum::<u64>()
            .max(done);
        let elapsed = (outbox.now - self.began).as_secs_f64();
        let seconds_left =
            (done > 0).then(|| (elapsed * (total - done) as f64 / done as f64).ceil() as u64);
        let progress = CatchUp { percent: (100 * done / total.max(1)) as u8, seconds_left };
        topology.nodes().for_each(|node| outbox.send(node, Message::Copying(progress)));
    }

    fn of(&self, node: NodeId, now: Time) -> Option<CatchUp> {
        self.reported
            .get(&node)
            .filter(|(heard, _)| now < *heard + PROGRESS_EXPIRES_AFTER)
            .map(|&(_, progress)| progress)
    }
}

pub(crate) fn status(
    overview: Overview,
    state_transfers: &StateTransfers,
    clocks: &Clocks,
    topology: &Topology,
    me: NodeId,
    now: Time,
) -> Status {
    let name = |node| topology.name(node).to_owned();
    let nodes = overview.nodes.iter().map(|node| NodeStatus {
        name: name(node.node),
        site: match topology.location(node.node) {
            Location::Site(site) => site.to_string(),
            Location::Witness => "witness".to_owned(),
        },
        machine: topology.machine(node.node).map(machine_status).unwrap_or_default(),
        up: node.up,
        start: node.start.map(|incarnation| incarnation.to_string()),
        rejoined: node.rejoined,
        ready: node.ready,
        drain_state: match node.drain_state {
            replication::DrainState::Serving | replication::DrainState::Sidelined => {
                DrainState::Serving
            }
            replication::DrainState::Drained => DrainState::Drained,
            replication::DrainState::Stopping => DrainState::Stopping,
            replication::DrainState::Stopped => DrainState::Stopped,
        },
        sidelined: node.is_sidelined,
        slow: node.slow.iter().map(|&part| NodeStatus::PARTS[part as usize].to_owned()).collect(),
        release: None,
        protocol: None,
        newest_rules: None,
        entries_behind: node.entries_behind,
        catch_up: state_transfers.of(node.node, now).filter(|_| !node.ready),
        missing_history_bytes: node.missing_history,
        round_trip_us: node.round_trip.map(|time| time.as_micros() as u64),
        disk_sync_us: node.disk_sync.map(|time| time.as_micros() as u64),
        disk_space: None,
        history: None,
        clock_offset_ms: match topology.location(node.node) {
            Location::Site(_) => clocks.offset_ms(node.node, now),
            Location::Witness => clocks.witness_offset_ms(now),
        },
    });
    let partitions = overview.groups.iter().map(|group| PartitionStatus {
        id: group.group.0,
        leader: group.leader.map(name),
        term: group.term,
        voters: group.voters.iter().copied().map(name).collect(),
        replicas: topology.replicas(group.group).into_iter().map(name).collect(),
    });
    let leaders = overview.groups.iter().filter_map(|group| group.leader);
    let timeless: BTreeSet<_> = leaders.filter(|&it| clocks.lacks_time(it, me, now)).collect();
    let awaited_clocks = timeless.iter().map(|&leader| {
        let (leader, limit) = (name(leader), ROUND_TRIP_MAX.as_millis());
        format!("{leader} to hear another data node's clock within a round trip of {limit} ms, and one in each site that serves")
    });
    Status {
        seen_by: name(me),
        mode: match overview.mode {
            _ if !timeless.is_empty() => Mode::Unavailable,
            replication::Mode::Normal => Mode::Normal,
            replication::Mode::Degraded => Mode::Degraded,
            replication::Mode::Recovering => Mode::Recovering,
            replication::Mode::Unavailable => Mode::Unavailable,
        },
        grant: overview.grant.map(|site| site.to_string()),
        grant_number: overview.grant_number,
        protection: overview.protection.map(|of_site| service::Protection {
            protected: of_site.is_protected,
            automatic_handover: of_site.has_heir,
            stored_bytes: of_site.bytes,
            room_bytes: of_site.room_bytes,
        }),
        protection_waived: overview.is_protection_waived,
        evicted: overview.evicted.map(|site| site.to_string()),
        slow_site: overview.slow_site.map(|site| site.to_string()),
        recoveries: Default::default(),
        draining: overview.draining,
        topology_version: topology.version(),
        moving: overview.moving,
        out_of_space: false,
        lost_ledger: None,
        unconfirmed: Default::default(),
        late_feeds: Default::default(),
        has_caps: false,
        admits_followers: false,
        standby: None,
        holds: Default::default(),
        warnings: overview
            .mark_fault
            .map(|fault| Warning::of_mark(&name(me), &fault))
            .into_iter()
            .collect(),
        rules: None,
        nodes: nodes.collect(),
        partitions: partitions.collect(),
        waiting_for: awaited_clocks
            .chain(overview.waiting_for)
            .chain(clocks.doubt_for_steps(now).filter(Doubt::is_reported).map(Doubt::awaited))
            .collect(),
    }
}

fn machine_status(Machine { since, address, leaving, .. }: &Machine) -> MachineStatus {
    let (api, peer) = address.clone().map(|address| (address.api, address.peer)).unzip();
    MachineStatus { since: *since, api, peer, leaving: *leaving }
}
