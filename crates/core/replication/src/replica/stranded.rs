//! A log that a start finds intact, but cannot use, because there is a gap between it and the
//! checkpoint. The checkpoint was damaged, or some earlier entry was. Such a log is *stranded*.
//!
//! ```text
//! checkpoint, or the origin            first stored entry            last
//!            |           gap            |          stranded            |
//! ```
//!
//! Its last entries may be the only copies of acknowledged transfers. So the replica leaves them on
//! its disk, stays in restart recovery, and fetches any peer's checkpoint that closes the gap. It
//! then starts again, as if nothing had been damaged.
//!
//! If no peer has such a checkpoint, the replica needs a leader to fill the gap. It then rejoins as
//! one with an old disk does, and gives the entries up, but remembers where they ended. If no leader can
//! be elected without them, it pulls the missing entries instead: see `gap` and `remnants`.
//!
//! The entries may be of another history than the peers': see `log_identity`. A stranded log has no
//! fingerprints to show that, so every write stores two, as `Marks`. The peers compare
//! them with their logs. If a checkpoint arrives first and contradicts them, the entries stay on the
//! disk and the node withdraws.
//!
//! Invariant: stranded entries are given up only once restart recovery has shown that another
//! replica has every committed one.

use super::Replica;
use super::gap::Gap;
use super::remnants::Piecing;
use crate::cluster_view::ClusterView;
use crate::codec::encode;
use crate::disk::{Entry, Remnants, StoredGroup, UNKNOWN_END};
use crate::log::config::Applied;
use crate::log_id::LogId;
use crate::replica_status::ReplicaStatus;
use crate::rules::Rule;

pub struct Stranded {
    /// There is at least one.
    pub entries: Vec<Entry>,
    /// The commit index that is stored with them.
    pub committed: u64,
    pub gap: Gap,
    /// See `StoredLog::remnants`.
    pub remnants: Remnants,
    pub piecing: Piecing,
}

impl Stranded {
    /// The lowest index of a checkpoint that these entries can continue.
    ///
    /// A checkpoint just before the first entry has no entry here with which its term could be
    /// compared. It will do only if the entry that this log had there was committed.
    pub fn needs(&self) -> u64 {
        let first = self.entries[0].index;
        if first - 1 <= self.committed.max(LogId::ORIGIN.index) { first - 1 } else { first }
    }

    pub fn last(&self) -> LogId {
        LogId::of(self.entries.last().expect("there is at least one"))
    }
}

impl Replica {
    /// Whether the replica must stay in restart recovery, because a checkpoint may yet close its gap.
    ///
    /// It also waits for a peer to rejoin first. That peer must say that it has this one's last commit,
    /// or these entries may be the only record of it. Its silence is not enough, because it may not have
    /// seen the marks yet.
    pub(super) fn keeps_stranded_log(&self, cluster: &ClusterView) -> bool {
        let marks = self.storage.kept_marks.unwrap_or_default();
        let has_it_all = |status: &ReplicaStatus| {
            status.reaches_floor
                && status.durable >= marks.committed()
                && (status.vouches_for.has(self.me)
                    || marks.predate(cluster.topology().recovered_in()))
        };
        self.storage.stranded.as_ref().is_some_and(|stranded| {
            self.is_fetching()
                || self.has_untried_source(cluster, stranded.needs())
                || !cluster.data_statuses(self.group).any(|(_, status)| has_it_all(status))
        })
    }

    /// How far the log may once have reached, if that is beyond its present end.
    ///
    /// An old disk is noticed because its log ends before a commit that the peers have recorded for it. A
    /// checkpoint that takes a stranded log past its end also takes that sign away, and may not bring back all
    /// that the replica has acknowledged. So the disk counts as lost until it has a vote floor. Otherwise a quorum
    /// of lost disks could pass for a minority.
    pub(super) fn reported_lost_end(&self, cluster: &ClusterView) -> Option<LogId> {
        let durable = self.storage.durable;
        let may_hide_its_age = self.storage.stranded_end.is_some_and(|end| end < durable);
        if may_hide_its_age && cluster.tuning().keeps(Rule::StrandedEnd) {
            return Some(UNKNOWN_END);
        }
        self.lost_end.filter(|&end| end > durable)
    }

    /// Call it when the replica has rejoined. The next write clears the log, and records where it ended.
    /// Without that record, a quorum of such replicas would look like old disks after another power loss.
    /// The ledger would then wait for ever, although a peer has every entry.
    pub(super) fn give_up_stranded_log(&mut self) {
        self.storage.commit_matters |= self.storage.stranded_end.take().is_some();
        if let Some(stranded) = self.storage.stranded.take() {
            self.lost_end = self.lost_end.max(Some(stranded.last()));
            self.storage.kept_marks = None;
            tracing::warn!(
                group = self.group.0,
                "no peer has supplied a checkpoint that this log continues; catching up from the leader"
            );
        }
    }

    /// They are of use only while the log is stranded.
    pub fn keep_remnants(&mut self, remnants: Remnants) {
        if let Some(stranded) = &mut self.storage.stranded {
            stranded.remnants = remnants;
        }
    }

    /// Starts again from a fetched checkpoint and the stranded entries. The replica has not rejoined,
    /// so it has promised nothing since it started.
    pub(super) fn start_again(&mut self, cluster: &mut ClusterView, checkpoint: Applied) {
        let (group, state) = (self.group, encode(&self.group_state()));
        let Stranded { mut entries, remnants, .. } =
            self.storage.stranded.take().expect("its log is stranded");
        entries.retain(|entry| entry.index >= checkpoint.index);
        let stored = StoredGroup { group, state, entries };
        let again = Self::start(cluster, group, false, Some(stored), Some(checkpoint));
        let before = std::mem::replace(self, again);
        self.fencing.keep_newcomers_of(before.fencing);
        self.lost_end = before.lost_end;
        self.keep_remnants(remnants);
        self.storage.commit_matters |= before.storage.commit_matters;
        self.has_news = true;
    }
}
