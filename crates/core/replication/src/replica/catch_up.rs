//! Log compaction, and state transfer for a replica that is too far behind to catch up from the log
//! (Raft's InstallSnapshot).
//!
//! The log is kept back to the checkpoint of every replica in the group. Whichever checkpoint is
//! fetched, the entries after it are then still there when the fetch ends.
//!
//! A follower that lacks more than `Tuning::replay_bytes_max` fetches a checkpoint even if the log reaches it. The
//! entries are kept all the same: for the witness, and for a follower whose fetches fail.
//!
//! Invariant: beyond what its own checkpoint needs, a replica keeps at most `retain_bytes_max`. A
//! leader keeps what it has committed within twice `Tuning::lag_limit`, if that is more.
//!
//! See "State transfer" in docs/design/storage.md.

use std::cmp::Reverse;
use std::collections::VecDeque;

use super::stranded::Stranded;
use super::{Replica, consensus};
use crate::cluster_view::ClusterView;
use crate::effect::Effect;
use crate::liveness::clock::Time;
use crate::log::Log;
use crate::log::config::Applied;
use crate::log_id::LogId;
use crate::replica_status::ReplicaStatus;
use crate::rules::Rule;
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;
use crate::tuning::Tuning;

/// The log's size is sampled, and the log is compacted, in steps of `retain_absent_bytes` divided
/// by this.
const STEPS: u64 = 16;
/// The same for `replay_bytes_max`, if that gives shorter steps.
const REPLAY_STEPS: u64 = 4;
/// A replica gives up a copy that it can do without after this many failures, which is one for each source in a site.
const FAILURES_MAX: u32 = 3;
/// Two replicas have about as much to copy unless one lacks this many times as many entries.
const LIKE_LAGS: u64 = 2;

/// A state transfer that could begin.
#[derive(Clone, Copy)]
pub struct Fetch {
    from: NodeId,
    /// The index of the source's checkpoint.
    index: u64,
    /// Whether the source is in the other site.
    pub is_far: bool,
}

#[derive(Default)]
pub struct CatchUp {
    /// The index of the newest checkpoint on this disk.
    pub checkpoint: u64,
    /// The index that a checkpoint must reach for the leader's log to continue it.
    pub needs: Option<u64>,
    /// The index of the checkpoint that is being fetched, as far as is known.
    pub fetching: Option<u64>,
    pub is_source_far: bool,
    /// See `ReplicaStatus::missing_history`.
    pub missing_history: u64,
    /// Since when only the other site has had the checkpoint that is needed.
    far_since: Option<Time>,
    /// The index of the newest entry that could not be read from the disk.
    pub unreadable: Option<u64>,
    /// The sources that have been asked since the last success.
    tried: NodeSet,
    /// The sources whose archives have contradicted this replica's since then.
    contradicted_by: NodeSet,
    /// How many fetches have failed since then.
    failures: u32,
    retry_at: Time,
    /// Sampled log indexes, each with the total bytes that had been appended up to it.
    milestones: VecDeque<(u64, u64)>,
}

impl CatchUp {
    pub fn new(checkpoint: u64) -> Self {
        Self { checkpoint, ..Self::default() }
    }

    pub fn keeps_failing(&self) -> bool {
        self.failures >= FAILURES_MAX
    }

    /// A follower whose log ends before this index does better to fetch a checkpoint. This replica has one that will do.
    pub fn replays_from(&self, log: &Log, tuning: &Tuning) -> Option<u64> {
        let index = self.index_back(log, tuning.replay_bytes_max);
        (log.base().index < index && index <= self.checkpoint).then_some(index)
    }

    /// The newest milestone with at least `bytes` of log after it.
    fn index_back(&self, log: &Log, bytes: u64) -> u64 {
        let far_enough =
            self.milestones.partition_point(|&(_, weight)| weight + bytes <= log.appended_bytes());
        far_enough.checked_sub(1).map_or(0, |newest| self.milestones[newest].0)
    }
}

impl Replica {
    pub fn checkpointed(&mut self, index: u64) {
        self.catch_up.checkpoint = self.catch_up.checkpoint.max(index);
    }

    pub fn set_missing_history(&mut self, bytes: u64) {
        self.catch_up.missing_history = bytes;
    }

    pub fn lacks_history(&self) -> bool {
        self.catch_up.missing_history > 0
    }

    pub fn wants_checkpoint(&self) -> bool {
        self.catch_up.unreadable > Some(self.catch_up.checkpoint)
    }

    pub(super) fn trim_log(&mut self, cluster: &ClusterView) {
        let (log, catch_up, tuning) = (self.raft.store(), &mut self.catch_up, &cluster.tuning());
        let measured = catch_up.milestones.back().map_or(0, |&(_, weight)| weight);
        let step = (tuning.retain_absent_bytes / STEPS).min(tuning.replay_bytes_max / REPLAY_STEPS);
        if log.appended_bytes() > measured + step {
            catch_up.milestones.push_back((log.last().index, log.appended_bytes()));
        }
        // A replica that lacks only the entries after `horizon` counts as caught up. If the leader
        // dropped those, it would make a healthy replica fetch one checkpoint after another.
        let horizon = self.leader.as_ref().map_or(u64::MAX, |leader| leader.peers.horizon());
        // Reads log barriers, so even a ledger that refuses every transfer would fill the disk.
        let back = |bytes| {
            if cluster.is_short_of_space { u64::MAX } else { catch_up.index_back(log, bytes) }
        };
        let needed_by = |node| {
            let status = cluster.status(node, self.group);
            // A fetch may fail, so entries that a peer could use stay until it has ended.
            let is_reached = |it: &ReplicaStatus| it.last.index >= log.base().index;
            let needed = status
                .map_or(0, |it| it.checkpoint.max(if is_reached(it) { 0 } else { it.fetching }));
            needed.max(if cluster.peers.alive().has(node) {
                back(tuning.retain_bytes_max).min(horizon)
            } else {
                back(tuning.retain_absent_bytes)
            })
        };
        let own = catch_up.checkpoint.min(log.applied().index);
        let needed =
            self.group_config.data().without(self.me).iter().map(needed_by).fold(own, u64::min);
        // No follower can be sent a damaged entry. Compact past it, so that those who need it fetch
        // a checkpoint instead.
        let base = needed.max(catch_up.unreadable.take_if(|index| *index <= own).unwrap_or(0));
        let older = &mut self.storage.older_entries_after;
        if base > log.base().index || base == log.base().index && older.is_some() {
            *older = None;
            catch_up.milestones.retain(|&(index, _)| index >= base);
            self.raft.mut_store().compact(base);
            self.storage.compact_below = Some(base + 1);
        } else if older.is_some_and(|it| it < base) {
            (*older, self.storage.compact_below) = (Some(base), Some(base + 1));
        }
    }

    pub fn is_fetching(&self) -> bool {
        self.catch_up.fetching.is_some()
    }

    pub(super) fn copies_across_the_link(&self, cluster: &ClusterView) -> bool {
        let has_near_source = || {
            let mut near = cluster.live_statuses(self.group_config.beside(self.me), self.group);
            near.any(|(_, status)| status.has_cluster_data && status.missing_history == 0)
        };
        self.is_fetching() && self.catch_up.is_source_far
            || self.lacks_history() && !has_near_source()
    }

    /// If no peer has the checkpoint that is needed, the leader that required it is gone. The next leader may require
    /// less, and the witness may have the entries. Neither must wait until a fetch from a lost site has timed out.
    pub(super) fn forget_unmet_need(&mut self, cluster: &ClusterView) {
        let is_met = |&needs: &u64| self.choose_source(cluster, needs).is_some();
        self.catch_up.needs = self.catch_up.needs.filter(is_met);
    }

    /// The fetch that this replica needs, if there is a source and it may begin now.
    pub fn next_fetch(&mut self, cluster: &ClusterView) -> Option<Fetch> {
        if self.is_closing_gap() {
            return None;
        }
        let lowest = |it: &Stranded| it.gap.source_begins_at.unwrap_or(u64::MAX).min(it.needs());
        let needs = self.storage.stranded.as_ref().map(lowest).or(self.catch_up.needs);
        let source = needs.and_then(|needs| self.choose_source(cluster, needs));
        let is_far = source.is_some_and(|(from, _)| !self.group_config.site(self.site).has(from));
        self.catch_up.far_since = is_far.then(|| self.catch_up.far_since.unwrap_or(cluster.now()));
        let (from, index) = source.filter(|_| cluster.now() >= self.catch_up.retry_at)?;
        (!self.awaits_neighbours_copy(cluster, index)).then_some(Fetch { from, index, is_far })
    }

    pub fn start_fetch(&mut self, cluster: &mut ClusterView, Fetch { from, index, is_far }: Fetch) {
        tracing::info!(
            group = self.group.0,
            "too far behind for the log: fetching {}'s checkpoint",
            cluster.topology().name(from)
        );
        let tried = self.catch_up.tried;
        self.catch_up.tried = if tried.has(from) { NodeSet::EMPTY } else { tried }.with(from);
        (self.catch_up.fetching, self.catch_up.is_source_far) = (Some(index), is_far);
        // A site that votes must have the whole history, or the loss of the other would lose it. And a
        // replica that has a checkpoint stays a whole copy, from which alone a recovery could start.
        let is_spare = self.are_neighbours_whole(cluster, from, index);
        let may_defer_history = !is_far && is_spare && self.has_no_checkpoint();
        // A replica votes as soon as it has the checkpoint, so it must be a whole copy by then. The conditions above
        // are those of release 9, whose nodes the simulator plays too.
        let may_defer_history = may_defer_history && cluster.tuning().defers_history();
        cluster.emit(Effect::FetchCheckpoint { group: self.group, from, may_defer_history });
    }

    /// Whether both other replicas of this site have the whole history through `index`. With fewer, the site could
    /// serve alone on one copy of it, as after a restore that filled one machine.
    fn are_neighbours_whole(&self, cluster: &ClusterView, source: NodeId, index: u64) -> bool {
        let mut needed = self.group_config.beside(self.me);
        if !cluster.tuning().keeps(Rule::WholeNeighbours) {
            needed = NodeSet::EMPTY.with(source);
        }
        let whole = cluster
            .live_statuses(needed, self.group)
            .filter(|(_, status)| status.missing_history == 0 && status.durable.index >= index);
        whole.count() == needed.len() as usize
    }

    fn has_no_checkpoint(&self) -> bool {
        self.catch_up.checkpoint <= LogId::ORIGIN.index && self.storage.stranded.is_none()
    }

    /// Whether a replica of this site is bringing the checkpoint at `index` across the link, or is about to. It need
    /// cross only once. A neighbour that has stopped fetching holds nobody up.
    ///
    /// One that has far less to copy goes first. Otherwise the order is the same in every group, so that one machine
    /// keeps the link busy, and the others copy from it meanwhile.
    fn awaits_neighbours_copy(&self, cluster: &ClusterView, index: u64) -> bool {
        let CatchUp { needs: Some(needs), far_since: Some(since), .. } = self.catch_up else {
            return false;
        };
        let own = index.saturating_sub(self.log().last().index);
        let goes_first = |node, lacks: u64| match lacks.max(own) / LIKE_LAGS > lacks.min(own) {
            true => lacks < own,
            false => node < self.me,
        };
        let neighbours = self.group_config.beside(self.me) & cluster.listening(self.group);
        let fetching = cluster.fetching_across(neighbours);
        let mut statuses = cluster.live_statuses(neighbours, self.group);
        self.storage.stranded.is_none()
            && statuses.any(|(node, status)| {
                let may_yet_begin = cluster.now() < since + cluster.answer_time(node);
                let is_next = status.last.index < needs
                    && goes_first(node, index.saturating_sub(status.last.index))
                    && (fetching.has(node) || may_yet_begin);
                is_next || status.fetches_across && status.fetching >= needs && !status.cannot_fetch
            })
    }

    pub(super) fn has_untried_source(&self, cluster: &ClusterView, needs: u64) -> bool {
        self.choose_source(cluster, needs).is_some_and(|(node, _)| !self.catch_up.tried.has(node))
    }

    /// Chooses the peer to fetch from. It prefers one that has not been tried, then one that has the whole
    /// history, then one in this site, and then one that does not lead.
    fn choose_source(&self, cluster: &ClusterView, needs: u64) -> Option<(NodeId, u64)> {
        // A stranded log may be what keeps its peers from finishing restart recovery.
        let peers = match self.storage.stranded {
            Some(_) => self.group_config.data().those(|node| !cluster.disk_of(node).hung),
            None => self.group_config.data() & cluster.listening(self.group),
        };
        // Only the source that has contradicted this replica may have such a checkpoint, and a second must be asked.
        let is_in_doubt =
            !self.catch_up.contradicted_by.is_empty() && self.storage.stranded.is_none();
        let needs = if is_in_doubt { needs.min(self.log().last().index + 1) } else { needs };
        let sources = cluster.live_statuses(peers.without(self.me), self.group);
        let (source, status) = sources
            .filter(|(_, status)| status.checkpoint >= needs)
            .min_by_key(|&(node, status)| {
                let far = !self.group_config.site(self.site).has(node);
                let (tried, is_partial) =
                    (self.catch_up.tried.has(node), status.missing_history > 0);
                (tried, is_partial, far, status.leads, Reverse(status.checkpoint))
            })?;
        Some((source, status.checkpoint))
    }

    pub fn fetch_failed(&mut self, cluster: &ClusterView) {
        self.catch_up.fetching = None;
        self.catch_up.failures = self.catch_up.failures.saturating_add(1);
        self.catch_up.retry_at = cluster.now() + cluster.tuning().lag_limit;
    }

    /// Returns whether a second source has contradicted this replica's archive. One alone may be wrong itself.
    pub fn note_contradiction(&mut self, source: NodeId) -> bool {
        self.catch_up.contradicted_by = self.catch_up.contradicted_by.with(source);
        self.catch_up.contradicted_by.len() > 1
    }

    /// Returns whether the checkpoint replaces the log. It does not if the log has meanwhile
    /// reached it. This replica may have acknowledged the entries after that point, and discarding
    /// them could lose a commit.
    pub fn checkpoint_fetched(&mut self, cluster: &mut ClusterView, applied: Applied) -> bool {
        (self.catch_up.contradicted_by, self.catch_up.failures) = (NodeSet::EMPTY, 0);
        if self.storage.stranded.is_some() {
            self.start_again(cluster, applied);
            return true;
        }
        let position = applied.log_id();
        self.checkpointed(position.index);
        (self.catch_up.needs, self.catch_up.fetching, self.catch_up.tried) =
            (None, None, NodeSet::EMPTY);
        let is_fork = self.log().contradicts(applied.entry_id());
        if position.index <= self.committed_here() || self.log().holds(position) && !is_fork {
            return false;
        }
        self.log_config = applied.log_config;
        let log = Log::after(applied);
        let state = self.group_state().fitted_to(&log);
        self.counted = self.own_voters();
        self.raft = consensus::start(self.me, &self.group_config, self.counted, log, state);
        self.storage.restart_at(position);
        self.catch_up.milestones.clear();
        self.drain_raft(cluster);
        true
    }
}
