//! Decides when old segments of the archives go to object storage, and when they leave this disk.
//!
//! A partition's leader uploads its oldest local segment, and logs that. Once the entry's epoch is
//! stable, every replica deletes its own copy. The disk may put either step off, and it is then tried again.
//! See docs/design/storage.md.
//!
//! Invariant: the disk is asked to delete only below a watermark of a stable epoch. Every replica then
//! knows the objects' names, and none is left to depend on a copy that the others have deleted.

use std::collections::BTreeMap;

use ledger::{ArchiveOffset, Command, PartitionId, Watermark};
use replication::{Location, NodeId, Topology};
use service::{HistoryStatus, ObjectsStatus, Status};

use crate::disk::Job;
use crate::offloading::{Outcome, Settings, Step};
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;
use crate::replica::{Replica, Replicas};
use crate::{Message, Time, group};

const INSPECT_EVERY: Time = Time::from_secs(2);
const REPORT_EXPIRES_AFTER: Time = Time::from_secs(10);
/// A step that keeps being put off waits twice as long each time, up to this many times.
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct Offloading {
    uploads: Turns,
    deletions: Turns,
    /// For each partition, the watermark of its latest upload.
    uploaded_after: BTreeMap<PartitionId, ArchiveOffset>,
    /// A deletion keeps its watermark until it succeeds. A rising one could outrun the checkpoints for ever.
    deleting: BTreeMap<PartitionId, Watermark>,
    local_from: BTreeMap<PartitionId, ArchiveOffset>,
    /// `None` while the disk owes an inspection.
    inspect_at: Option<Time>,
    objects: ObjectsStatus,
    announce_at: Time,
    reports: BTreeMap<NodeId, (Time, Box<HistoryStatus>)>,
}

/// Gives the partitions their turns at one kind of step.
#[derive(Default)]
struct Turns {
    is_busy: bool,
    pauses: BTreeMap<PartitionId, Pause>,
}

#[derive(Default)]
struct Pause {
    since: Time,
    doublings: u32,
    reason: Option<String>,
}

impl Turns {
    /// Of the candidates whose pause is over, the one that has waited longest.
    fn next(
        &self,
        candidates: impl Iterator<Item = PartitionId>,
        settings: &Settings,
        now: Time,
    ) -> Option<PartitionId> {
        let due = |partition: &PartitionId| {
            let pause = self.pauses.get(partition);
            pause.map_or(Time::ZERO, |it| it.since + settings.retry_after * (1 << it.doublings))
        };
        candidates.filter(|it| !self.is_busy && due(it) <= now).min_by_key(due)
    }

    fn end(&mut self, partition: PartitionId, reason: Option<String>, now: Time) {
        let pause = self.pauses.entry(partition).or_default();
        let doublings =
            if pause.reason.is_some() && reason.is_some() { pause.doublings + 1 } else { 0 };
        *pause = Pause { since: now, doublings: doublings.min(DOUBLINGS_MAX), reason };
        self.is_busy = false;
    }

    /// Ends the pause, but leaves the partition behind those that have waited longer.
    fn hurry(&mut self, partition: PartitionId, settings: &Settings, now: Time) {
        let since = now.saturating_sub(settings.retry_after);
        self.pauses.insert(partition, Pause { since, ..Pause::default() });
    }

    fn reason(&self, partition: PartitionId) -> Option<&str> {
        self.pauses.get(&partition)?.reason.as_deref()
    }
}

impl Offloading {
    pub fn new() -> Self {
        Self { inspect_at: Some(Time::ZERO), ..Self::default() }
    }

    pub fn tick(
        &mut self,
        settings: &Settings,
        ledger: u128,
        replicas: &Replicas,
        replicator: &ReplicatorProxy,
        outbox: &mut Outbox,
    ) {
        self.deleting.retain(|partition, _| replicas.contains_key(partition));
        self.local_from.retain(|partition, _| replicas.contains_key(partition));
        let leads = |it: &&Replica| replicator.leading(group(it.id)).is_some();
        let share = settings.share(replicas.len());
        let has_too_much = |it: &&Replica| {
            let segment_end = (it.ledger().watermark().segments() + 1) * settings.segment_len;
            it.ledger().archive_end().0 >= segment_end.saturating_add(share)
        };
        let due = || replicas.values().filter(leads).filter(has_too_much);

        self.uploaded_after.retain(|&partition, after| {
            let stands = replicas.get(&partition).map(|it| it.ledger().watermark().offset());
            if stands != Some(*after) {
                self.uploads.hurry(partition, settings, outbox.now);
            }
            stands == Some(*after)
        });
        let peer = |replica| peer_for_upload(replica, replicator, outbox.me);
        let candidates = due().filter(|&it| peer(it).is_ok()).map(|it| it.id);
        if let Some(partition) = self.uploads.next(candidates, settings, outbox.now)
            && let Ok(peer) = peer(&replicas[&partition])
        {
            let after = replicas[&partition].ledger().watermark().clone();
            self.uploads.is_busy = true;
            self.uploaded_after.insert(partition, after.offset());
            outbox.disk(Job::Offload(Step::Upload { partition, after, ledger, peer }));
        }
        self.delete(settings, replicas, outbox);
        if self.inspect_at.take_if(|&mut at| at <= outbox.now).is_some() {
            let led = replicas.values().filter(leads);
            let led = led.map(|it| (it.id, it.stable_watermark().clone()));
            outbox.disk(Job::Offload(Step::Inspect(led.collect())));
        }
        if self.announce_at <= outbox.now {
            self.announce_at = outbox.now + INSPECT_EVERY;
            let status = self.status(settings, replicas, due(), replicator, outbox.me);
            let topology = replicator.topology();
            for node in topology.nodes().filter(|&it| topology.location(it) != Location::Witness) {
                outbox.send(node, Message::History(status.clone().into()));
            }
        }
    }

    fn delete(&mut self, settings: &Settings, replicas: &Replicas, outbox: &mut Outbox) {
        let is_due = |it: &&Replica| it.stable_watermark().offset() > self.local_from(it.id);
        let candidates = replicas.values().filter(is_due).map(|it| it.id);
        if let Some(partition) = self.deletions.next(candidates, settings, outbox.now) {
            let stable = || replicas[&partition].stable_watermark().clone();
            let watermark = self.deleting.entry(partition).or_insert_with(stable).clone();
            self.deletions.is_busy = true;
            outbox.disk(Job::Offload(Step::Delete(partition, watermark)));
        }
    }

    fn local_from(&self, partition: PartitionId) -> ArchiveOffset {
        self.local_from.get(&partition).copied().unwrap_or_default()
    }

    pub fn finished(&mut self, outcome: Outcome, replicas: &mut Replicas, outbox: &mut Outbox) {
        match outcome {
            Outcome::Uploaded(partition, result) => {
                if let Ok(uploaded) = result {
                    outbox.log(partition, Command::Uploaded(uploaded.into()));
                }
                self.uploads.end(partition, result.err(), outbox.now);
            }
            Outcome::Deleted(partition, local_from, result) => {
                if result.is_ok() {
                    self.deleting.remove(&partition);
                }
                self.local_from.insert(partition, local_from);
                self.deletions.end(partition, result.err(), outbox.now);
            }
            Outcome::NeedsCheckpoint(partition) => {
                replicas.get_mut(&partition).into_iter().for_each(Replica::want_checkpoint)
            }
            Outcome::Inspected(objects) => {
                (self.objects, self.inspect_at) = (objects, Some(outbox.now + INSPECT_EVERY));
            }
        }
    }

    fn status<'a>(
        &self,
        settings: &Settings,
        replicas: &Replicas,
        due_for_upload: impl Iterator<Item = &'a Replica>,
        replicator: &ReplicatorProxy,
        me: NodeId,
    ) -> HistoryStatus {
        let uploads = due_for_upload.filter_map(|it| {
            let reason =
                peer_for_upload(it, replicator, me).err().or(self.uploads.reason(it.id))?;
            Some(format!("partition {} cannot upload: {reason}", it.id.0))
        });
        let deletions = self.deleting.keys().filter_map(|&it| {
            Some(format!("partition {} cannot delete: {}", it.0, self.deletions.reason(it)?))
        });
        let ledgers = || replicas.values().map(Replica::ledger);
        let local =
            ledgers().map(|it| it.archive_end().0.saturating_sub(self.local_from(it.id()).0));
        HistoryStatus {
            local_bytes: local.sum(),
            keep_local_bytes: settings.keep_local,
            uploaded_bytes: ledgers().map(|it| it.watermark().offset().0).sum(),
            waiting_for: uploads.take(1).chain(deletions.take(1)).collect(),
            objects: self.objects.clone(),
        }
    }

    pub fn heard(&mut self, from: NodeId, status: Box<HistoryStatus>, now: Time) {
        self.reports.insert(from, (now, status));
    }

    pub fn add_to(&self, status: &mut Status, topology: &Topology, now: Time) {
        for node in &mut status.nodes {
            let report = topology.find(&node.name).and_then(|it| self.reports.get(&it));
            let fresh = report.filter(|(heard, _)| now < *heard + REPORT_EXPIRES_AFTER);
            node.history = fresh.map(|(_, it)| (**it).clone());
        }
    }
}

/// The replica with which to compare a segment, or else why none may be uploaded.
fn peer_for_upload(
    replica: &Replica,
    replicator: &ReplicatorProxy,
    me: NodeId,
) -> Result<NodeId, &'static str> {
    let peers: Vec<_> = replicator.caught_up_elsewhere(group(replica.id), me).collect();
    // They take turns, or one with a damaged segment or an old checkpoint could hold every upload up.
    let turn = (replicator.made_at().as_micros() as usize).checked_rem(peers.len());
    let turn = turn.filter(|_| replicator.grant_holder().is_none());
    turn.map(|it| peers[it]).ok_or("the other site does not keep up")
}
