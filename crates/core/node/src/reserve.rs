//! Keeps a reserve of disk, so that disks which fill up stop new transfers and not the nodes.
//!
//! Every node tells the data nodes how much space it has, and each gateway decides by itself to log
//! next to nothing that would be kept for ever: see `gateway::rationing`. Reads go on, because their barriers leave the log again with
//! the next checkpoint. A wrong or old report can only cost time.
//!
//! The ledger can spare one replica of a partition, so one short disk stops nothing. That node uses its
//! reserve up, and exits. It then still counts as short, or disks that fill one after another would end
//! their nodes one by one.
//!
//! The witness's room counts only while a site serves alone, because each commit is then stored there. The gateways
//! refuse new work early, so that the rest of that room serves reads and the posts of open holds.

use std::collections::BTreeMap;

use replication::{NodeId, NodeSet, Topology, WitnessRoom};
use service::{DiskSpace, Mode, Status};

use crate::message::SpaceReport;
use crate::outbox::Outbox;
use crate::{Message, Time};

const REPORT_EXPIRES_AFTER: Time = Time::from_secs(2);
/// With fewer replicas than this in service, none can be spared.
const REPLICAS_TO_SPARE_ONE: usize = 3;

impl SpaceReport {
    fn is_short(&self) -> bool {
        self.is_in_service && self.space.is_in_reserve()
    }
}

#[derive(Default)]
pub(crate) struct Reserve {
    reports: BTreeMap<NodeId, (Time, SpaceReport)>,
    gone_short: NodeSet,
    are_replicas_short: bool,
    is_witness_short: bool,
}

impl Reserve {
    /// Sends this node's space to every data node, and to itself.
    pub fn announce(
        &self,
        space: DiskSpace,
        is_in_service: bool,
        topology: &Topology,
        outbox: &mut Outbox,
    ) {
        let (me, gone_short) = (outbox.me, self.gone_short);
        for node in topology.nodes().filter(|&node| node == me || node != topology.witness()) {
            outbox.send(node, Message::DiskSpace(SpaceReport { space, is_in_service, gone_short }));
        }
    }

    pub fn heard(
        &mut self,
        from: NodeId,
        report: SpaceReport,
        topology: &Topology,
        outbox: &mut Outbox,
    ) {
        let shown_only = SpaceReport { is_in_service: false, gone_short: NodeSet::EMPTY, ..report };
        let report = if from == topology.witness() { shown_only } else { report };
        self.reports.insert(from, (outbox.now, report));
        let has_expired =
            |_: &_, (heard, _): &mut (Time, _)| outbox.now >= *heard + REPORT_EXPIRES_AFTER;
        let expired = self.reports.extract_if(.., has_expired);
        let gone: NodeSet = expired.filter(|(_, (_, it))| it.is_short()).map(|it| it.0).collect();
        self.gone_short = (self.gone_short | gone).without(from);
        self.are_replicas_short =
            topology.groups().any(|group| self.is_out_of_space(&topology.replicas(group)));
        let witness = self.reports.get(&topology.witness());
        self.is_witness_short = witness.is_some_and(|(_, it)| it.space.is_in_reserve());
    }

    /// Decides whether the gateway refuses new work.
    pub fn review(&self, witness_room: WitnessRoom, outbox: &mut Outbox) {
        let is_out = self.are_replicas_short || self.lacks_room_at_witness(witness_room);
        match (std::mem::replace(&mut outbox.is_out_of_space, is_out), is_out) {
            (false, true) if self.are_replicas_short => tracing::warn!(
                event = "out_of_space",
                "refusing new transfers, because disks are down to their reserve"
            ),
            (false, true) => tracing::warn!(
                event = "out_of_space",
                "refusing new transfers, because this site serves alone and the witness could not protect them"
            ),
            (true, false) => {
                tracing::info!("accepting new transfers, as the disks have room again")
            }
            _ => {}
        }
    }

    fn lacks_room_at_witness(&self, witness_room: WitnessRoom) -> bool {
        match witness_room {
            WitnessRoom::NotNeeded => false,
            WitnessRoom::Enough => self.is_witness_short,
            WitnessRoom::RunningOut => true,
        }
    }

    fn is_out_of_space(&self, replicas: &[NodeId]) -> bool {
        let reports = replicas.iter().filter_map(|node| Some(self.reports.get(node)?.1));
        let in_service = reports.filter(|report| report.is_in_service);
        let short = in_service.clone().filter(|report| report.space.is_in_reserve()).count();
        let gone = self.reports.values().fold(self.gone_short, |all, (_, it)| all | it.gone_short);
        let has_lost_one =
            replicas.iter().any(|it| gone.has(*it) && !self.reports.contains_key(it));
        short > usize::from(in_service.count() >= REPLICAS_TO_SPARE_ONE && !has_lost_one)
    }

    pub fn add_to(
        &self,
        status: &mut Status,
        topology: &Topology,
        witness_room: WitnessRoom,
        outbox: &Outbox,
    ) {
        let mut short = Vec::new();
        for node in topology.nodes() {
            let Some((_, report)) = self.reports.get(&node) else { continue };
            let name = topology.name(node);
            short.extend(report.is_short().then_some(name));
            let shown = status.nodes.iter_mut().filter(|it| it.name == name);
            shown.for_each(|it| it.disk_space = Some(report.space));
        }
        if let Some((protection, (_, witness))) =
            status.protection.as_mut().zip(self.reports.get(&topology.witness()))
        {
            protection.room_bytes = protection.room_bytes.min(witness.space.room_bytes());
        }
        status.out_of_space = outbox.is_out_of_space;
        if status.out_of_space && status.mode == Mode::Normal {
            status.mode = Mode::Degraded;
        }
        // Replication itself names what it knows of the witness's room, which is all but the disk's reserve.
        if let Some(holder) = &status.grant
            && witness_room == WitnessRoom::Enough
            && self.is_witness_short
        {
            let wanted = "free space on the disk of the witness";
            status.waiting_for.insert(0, replication::wait_for_protection(wanted, holder));
        }
        if self.are_replicas_short {
            status
                .waiting_for
                .insert(0, format!("free space on the disks of {}", short.join(", ")));
        }
    }
}
