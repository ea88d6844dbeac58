//! The sealed entries that the witness keeps for one group while a site serves alone.
//!
//! They are one unbroken run of some leader's log. It begins at a commit that both sites have, and is dropped from
//! the front as the other site catches up. The entries are only on the disk, and any replica may pull them.
//!
//! Invariant: an entry that may be committed leaves the run only if both sites have it, or a leader that has it
//! begins a new run. Nothing rests on that but the handover's being possible: the witness's position, which never
//! falls, is what keeps a replica that lacks an entry from being elected.
//!
//! See "The witness keeps a lone site's entries" in docs/design/replication.md.

use std::collections::VecDeque;
use std::mem::take;

use crate::cluster_view::ClusterView;
use crate::disk::{Entry, GroupWrite, LogRead};
use crate::effect::Effect;
use crate::failover::witness_scrub::Scrub;
use crate::liveness::clock::Time;
use crate::log::entry_id::EntryId;
use crate::packet::{Message, SealedAppend};
use crate::replica_status::{KeptEntries, ReplicaStatus};
use crate::sealed_entry::SealedEntry;
use crate::topology::{GroupId, NodeId, Site};

/// Entries are counted, and dropped, in steps of the witness's space divided by this.
const STEPS: u64 = 4096;
/// What an entry takes beyond its own bytes: its share of a write's header, and its place in the index.
const ENTRY_OVERHEAD: u64 = 512;

pub struct WitnessLog {
    group: GroupId,
    pub kept: Option<KeptEntries>,
    /// The last entry and the size of each step of the run. After a start, all that is stored is one step.
    steps: VecDeque<(EntryId, u64)>,
    /// The next write's part in this.
    unwritten: Vec<Entry>,
    clear: bool,
    compact_below: Option<u64>,
    /// The run as the write in flight leaves it, and as it is on the disk.
    written: Option<KeptEntries>,
    pub durable: Option<KeptEntries>,
    /// Each replica's last request, while it waits for the disk.
    pulls: Vec<(NodeId, LogRead)>,
    scrub: Scrub,
    /// What was known of the run on the disk when it was discarded, until the disk has dropped it too.
    durable_scrub: Option<Scrub>,
}

impl WitnessLog {
    pub fn new(group: GroupId, kept: Option<KeptEntries>) -> Self {
        Self {
            group,
            kept,
            steps: kept.map(|kept| (kept.end, kept.bytes)).into_iter().collect(),
            unwritten: Vec::new(),
            clear: false,
            compact_below: None,
            written: kept,
            durable: kept,
            pulls: Vec::new(),
            scrub: Scrub::default(),
            durable_scrub: None,
        }
    }

    /// Whether the run on the disk is.
    pub fn is_damaged(&self, now: Time) -> bool {
        self.durable_scrub.unwrap_or(self.scrub).is_damaged(now)
    }

    /// The disk has lost its last writes, so later entries would not follow those that it has. It may still be read.
    pub fn note_lost_end(&mut self) {
        self.scrub.has_lost_end = self.kept.is_some();
    }

    /// Takes entries from the leader of `term`, and returns the end of the run, which is then in that leader's log.
    /// Returns `None` if they cannot be joined to the run.
    pub fn append(
        &mut self,
        cluster: &ClusterView,
        term: u64,
        append: SealedAppend,
    ) -> Option<EntryId> {
        let SealedAppend { previous, begins_run, committed, shared, entries } = append;
        let named = || [previous].into_iter().chain(entries.iter().map(|entry| entry.id));
        let place_of = |wanted: EntryId| named().position(|entry| entry == wanted);
        let last = named().last()?.position.index;
        let known = match self.kept.filter(|_| !self.scrub.is_damaged(cluster.now())) {
            Some(kept) if let Some(place) = place_of(kept.end) => place,
            // It is late, or repeated. Taking it would drop entries that have been acknowledged.
            Some(kept) if kept.term == term && last < kept.end.position.index => {
                return Some(kept.end);
            }
            // The run ends in entries that were never committed.
            Some(kept)
                if kept.term < term
                    && let Some(place) = place_of(kept.committed) =>
            {
                self.cut_back_to(kept.committed);
                place
            }
            // The same, for a leader whose log begins after that commit. An entry of the run's own term is in the run.
            Some(kept)
                if kept.term < term
                    && previous.position.term == kept.term
                    && (kept.committed.position.index..kept.end.position.index)
                        .contains(&previous.position.index) =>
            {
                self.cut_back_to(previous);
                0
            }
            kept if begins_run
                && kept.is_none_or(|kept| kept.end.position.index <= previous.position.index) =>
            {
                self.discard();
                let (after, end) = (previous, previous);
                self.kept =
                    Some(KeptEntries { after, committed: after, end, term, shared, bytes: 0 });
                0
            }
            _ => return None,
        };
        let kept = self.kept.as_mut()?;
        kept.term = term;
        // The index in a batch that may begin a run can be old, which only a new run has nothing better than.
        if !begins_run {
            kept.learn(shared);
        }
        let is_committed = |entry: &EntryId| entry.position.index <= committed;
        kept.committed = named().filter(is_committed).fold(kept.committed, later);
        for sealed in entries.into_iter().skip(known) {
            let (id, size) = (sealed.id, sealed.bytes.len() as u64 + ENTRY_OVERHEAD);
            let has_room = |(_, bytes): &mut _| *bytes < step_bytes(cluster);
            let before = self.steps.pop_back_if(has_room).map_or(0, |(_, bytes)| bytes);
            self.steps.push_back((id, before + size));
            (kept.end, kept.bytes) = (id, kept.bytes + size);
            self.unwritten.push(sealed.into_stored());
        }
        Some(kept.end)
    }

    /// What is cut off still counts as used, until the step before it is dropped.
    fn cut_back_to(&mut self, end: EntryId) {
        let index = end.position.index;
        let within = self.steps.partition_point(|(last, _)| last.position.index <= index);
        let bytes = self.steps.drain(within..).map(|(_, bytes)| bytes).sum();
        self.steps.push_back((end, bytes));
        self.unwritten.retain(|entry| entry.index <= index);
        self.kept.iter_mut().for_each(|kept| kept.end = end);
        self.pulls.clear();
    }

    fn discard(&mut self) {
        let (written, durable, durable_scrub) =
            (self.written, self.durable, self.durable_scrub.or(Some(self.scrub)));
        *self =
            Self { clear: true, written, durable, durable_scrub, ..Self::new(self.group, None) };
    }

    /// The disk has refused a write, so the run is again what the disk has.
    pub fn abandon_write(&mut self) {
        let scrub = self.durable_scrub.unwrap_or(self.scrub).without_read();
        *self = Self { scrub, ..Self::new(self.group, self.durable) };
    }

    /// Drops what two replicas of each site have committed, and the whole run once no site serves alone.
    pub fn drop_shared(&mut self, cluster: &ClusterView) {
        let Some(kept) = &mut self.kept else { return };
        let committed = |site| second_in(cluster, self.group, site, |it| it.committed.index);
        let shared = committed(Site::A).min(committed(Site::B)).unwrap_or(0);
        while let Some((last, bytes)) =
            take_front(&mut self.steps, cluster, self.group, *kept, shared)
        {
            (kept.after, kept.committed) = (last, later(kept.committed, last));
            (kept.bytes, kept.shared) = (kept.bytes - bytes, kept.shared.max(last.position.index));
            self.compact_below = Some(last.position.index + 1);
        }
        self.scrub.forget_outside(*kept);
        if self.steps.is_empty() && cluster.grant().released {
            self.discard();
        }
    }

    /// Asks the disk for the scrub's next read, and returns whether one was due.
    pub fn scrub(&mut self, cluster: &mut ClusterView) -> bool {
        let run = self.readable().zip(self.kept);
        let run = run.map(|(durable, kept)| KeptEntries { after: kept.after, ..durable });
        let read = run.and_then(|run| self.scrub.next_read(cluster.now(), self.group, run));
        read.map(|read| cluster.emit(Effect::ReadLog(read))).is_some()
    }

    /// The run on the disk, unless some of its entries are about to be replaced. Those must not pass for the later ones.
    fn readable(&self) -> Option<KeptEntries> {
        self.durable.filter(|durable| {
            [self.kept, self.written]
                .iter()
                .all(|next| next.is_some_and(|it| it.term == durable.term))
        })
    }

    /// Asks the disk for the entries after this index, or for the first ones if the run begins later.
    pub fn pull(&mut self, cluster: &mut ClusterView, node: NodeId, after: u64) {
        let Some(durable) = self.readable() else { return };
        let from = after.max(durable.after.position.index).saturating_add(1);
        let to = durable.end.position.index + 1;
        if from < to {
            let bytes_max = cluster.tuning().append_bytes_max as usize;
            let read = LogRead { group: self.group, from, to, bytes_max };
            self.pulls.retain(|&(waiting, _)| waiting != node);
            self.pulls.push((node, read));
            cluster.emit(Effect::ReadLog(read));
        }
    }

    /// Answers the pulls that have waited for this read.
    pub fn log_read(
        &mut self,
        cluster: &mut ClusterView,
        term: u64,
        read: LogRead,
        entries: &[Entry],
    ) {
        let waiting = self.pulls.extract_if(.., |(_, asked)| asked.from == read.from);
        let waiting: Vec<_> = waiting.map(|(node, _)| node).collect();
        self.scrub.note_read(cluster.now(), read.from, entries.len() as u64, !waiting.is_empty());
        let Some((durable, kept)) = self.durable.zip(self.kept) else { return };
        self.scrub.forget_outside(kept);
        if entries.is_empty() {
            return;
        }
        for node in waiting {
            let entries = entries.iter().map(SealedEntry::from_stored).collect();
            let message = Message::PulledSealed { last: durable.end.position, entries };
            cluster.send(node, self.group, term, message);
        }
    }

    /// Whether the next write has entries to store or to drop.
    pub fn has_changed(&self) -> bool {
        self.clear || !self.unwritten.is_empty() || self.compact_below.is_some()
    }

    /// Makes the group's part of a write, given its state.
    pub fn prepare_write(&mut self, state: Vec<u8>, forgets_loss: bool) -> GroupWrite {
        self.written = self.kept;
        GroupWrite {
            group: self.group,
            clear: take(&mut self.clear),
            entries: take(&mut self.unwritten),
            compact_below: self.compact_below.take(),
            state,
            forgets_loss,
        }
    }

    pub fn finish_write(&mut self) {
        self.durable = self.written;
        self.durable_scrub.take_if(|_| !self.clear);
    }
}

fn step_bytes(cluster: &ClusterView) -> u64 {
    (cluster.tuning().witness_bytes_max / STEPS).max(1)
}

/// Takes the first step if it ends by the index `shared`, or else as much of it as does, if that is worth a step.
/// Returns the last entry and the size of what it has taken.
///
/// After a start the whole run is one step, and the other site learns that its last entry is committed only from a
/// later one. A full witness that waited for that would stay full for ever.
fn take_front(
    steps: &mut VecDeque<(EntryId, u64)>,
    cluster: &ClusterView,
    group: GroupId,
    kept: KeptEntries,
    shared: u64,
) -> Option<(EntryId, u64)> {
    let (last, bytes) = steps.front_mut()?;
    if last.position.index <= shared {
        return steps.pop_front();
    }
    // Only up to its own commit is the run known to have the same entries as the replicas.
    let replicas = cluster.group_config(group).data().iter();
    let commits = replicas.filter_map(|node| Some(cluster.status(node, group)?.committed_entry()));
    let end = shared.min(kept.committed.position.index);
    let through =
        commits.chain([kept.committed]).filter(|it| it.position.index <= end).reduce(later)?;
    let count = |entry: EntryId| entry.position.index.saturating_sub(kept.after.position.index);
    // The sizes of single entries are not kept, so this takes them to be alike.
    let share = u128::from(*bytes) * u128::from(count(through)) / u128::from(count(*last).max(1));
    let share = u64::try_from(share).ok().filter(|&share| share >= step_bytes(cluster))?;
    *bytes -= share;
    Some((through, share))
}

fn later(one: EntryId, other: EntryId) -> EntryId {
    if other.position.index > one.position.index { other } else { one }
}

/// The second highest value among the last reports of a site's replicas, so that two of them reach it.
pub fn second_in<Value: Ord>(
    cluster: &ClusterView,
    group: GroupId,
    site: Site,
    value: impl Fn(&ReplicaStatus) -> Value,
) -> Option<Value> {
    let replicas = cluster.group_config(group).ranked(site);
    let mut values = replicas.map(|node| cluster.status(node, group).map(&value));
    values.sort_unstable();
    values.into_iter().nth_back(1).flatten()
}
