//! Restart recovery: how a replica that has just started regains the right to vote and acknowledge.
//!
//! Raft assumes that a node remembers its votes and acknowledgements. A node cannot tell an
//! ordinary restart from a start on a restored or emptied disk, so it assumes that it has forgotten
//! some. If it voted straight away, it could help to elect a leader that lacks a committed entry,
//! or vote twice in one term.
//!
//! So the replica takes no part in its group until it has learnt two things from its peers: the
//! highest term, and a *vote floor* that covers every committed entry that it may have
//! acknowledged. The floor comes from a recovery entry that a leader committed without it, or else
//! from polling all voters. The replica has then *rejoined*.
//!
//! Invariant: a replica never votes for a log that ends below its vote floor, not even its own.
//!
//! See "A node that returns with an old disk" in docs/design/replication.md.

use crate::cluster_view::ClusterView;
use crate::log_id::LogId;
use crate::replica_status::ReplicaStatus;
use crate::rules::Rule;
use crate::topology::GroupId;
use crate::topology::voters::NodeSet;

pub struct RestartRecovery {
    group: GroupId,
    /// It is `None` until the replica has rejoined.
    vote_floor: Option<LogId>,
}

impl RestartRecovery {
    pub fn begin(group: GroupId) -> Self {
        Self { group, vote_floor: None }
    }

    pub fn has_rejoined(&self) -> bool {
        self.vote_floor.is_some()
    }

    pub fn vote_floor(&self) -> LogId {
        self.vote_floor.unwrap_or_default()
    }

    /// Rejoins if the peers' statuses now allow it. On the call that does so, it returns the
    /// highest term that they report. The caller must treat its vote in that term as already cast.
    pub fn review(&mut self, cluster: &ClusterView, durable: LogId) -> Option<u64> {
        if let Some(vote_floor) = &mut self.vote_floor {
            // The only log that reached the floor may since have been lost, and then no candidate
            // could ever satisfy it. Poll again, as a restart would.
            if durable < *vote_floor {
                *vote_floor =
                    poll_all_voters(cluster, self.group).unwrap_or(*vote_floor).min(*vote_floor);
            }
            return None;
        }
        let unasked = (!cluster.tuning().keeps(Rule::RestartRecovery) && durable > LogId::ORIGIN)
            .then_some(durable);
        let vote_floor = unasked
            .or_else(|| recovery_entry(cluster, self.group))
            .or_else(|| poll_all_voters(cluster, self.group))?;
        self.vote_floor =
            Some(if cluster.tuning().keeps(Rule::VoteFloor) { vote_floor } else { LogId::ORIGIN });
        tracing::debug!(group = self.group.0, ?vote_floor, "finished restart recovery");
        let peers = cluster.group_config(self.group).all().iter();
        peers.filter_map(|node| cluster.status(node, self.group)).map(|status| status.term).max()
    }
}

/// The position of a committed recovery entry that names this incarnation, if a peer's heartbeat
/// has reported one.
fn recovery_entry(cluster: &ClusterView, group: GroupId) -> Option<LogId> {
    let group_config = cluster.group_config(group);
    let heartbeats =
        group_config.data().iter().filter_map(|node| cluster.peers.get(node).heartbeat.as_ref());
    let recovery_entries = heartbeats
        .flat_map(|heartbeat| &heartbeat.recovery_entries)
        .filter(|(named, _)| *named == group);
    // An older entry may date from before this incarnation left the group and deleted its log. It
    // would not cover what the replica acknowledged in between.
    let is_fresh = |&position: &LogId| {
        position > group_config.changed_at || !cluster.tuning().keeps(Rule::FreshRecoveryEntry)
    };
    recovery_entries.map(|&(_, position)| position).find(is_fresh)
}

/// Returns the end of the longest log among all possible voters, once every one of them has
/// reported.
///
/// Polling a majority would not be enough. A leader outside that majority could still count an
/// acknowledgement that this node has forgotten, and commit an entry that is above the floor.
fn poll_all_voters(cluster: &ClusterView, group: GroupId) -> Option<LogId> {
    let with_data = cluster
        .data_statuses(group)
        .map(|(_, status)| status)
        .filter(|status| status.has_cluster_data);
    let newest = with_data.max_by_key(|status| (status.durable, status.committed))?;
    let awaited = nodes_to_poll(cluster, group, newest);
    if !cluster.peers.alive().covers(awaited) {
        return None;
    }
    let answers = || cluster.live_statuses(awaited, group);
    let vote_floor = answers().map(|(_, status)| status.durable).max()?;
    // After a restore or a disaster recovery, a learner may be the only replica that has the whole
    // log. The voters must not elect one of their own shorter logs, which would start a second
    // history.
    let vote_floor = vote_floor
        .max(newest.committed.min(LogId::RESTORED))
        .max(cluster.group_config(group).changed_at);
    // If the witness is ahead of every replica that answered, a longer log exists somewhere else,
    // and this replica must wait for it.
    (answers().count() == awaited.len() as usize && vote_floor <= newest.durable)
        .then_some(vote_floor)
}

/// The nodes whose logs a poll of all voters must compare, given the status with the newest log.
///
/// The witness is among them even if a site serves alone with three voters of its own. That
/// prevents two failures:
///
/// - All the site's disks have gone back to a time when it served alone, and it would elect a
///   leader that lacks what has been committed since. The witness's position is then past those
///   logs: see `WitnessReplica::record_closing`.
/// - An operator has recovered the ledger without that site, and it would settle transfers in the
///   old ledger when its power returns. The witness then belongs to the new ledger and never
///   answers.
pub fn nodes_to_poll(cluster: &ClusterView, group: GroupId, newest: &ReplicaStatus) -> NodeSet {
    let witness = cluster.group_config(group).witness;
    let needs_witness = cluster.tuning().keeps(Rule::ReachWitness);
    newest.possible_voters | needs_witness.then_some(witness).into_iter().collect()
}
