//! What a poll must wait for, beyond the voters, once a whole quorum has restarted.
//!
//! Such a quorum may have committed an entry and then gone back to earlier disks, and its disks need show no
//! sign of that. So the poll waits for everything else that could show it: every learner, and the witness's
//! own record. If the witness has restarted too, no node is left that would know, and the poll needs the mark.
//! One dead machine, site or link restarts no quorum, and so causes none of these waits.
//!
//! Invariant: the ledger resumes by itself only on the word of something that did not stop.
//!
//! See "After a full stop" in docs/design/replication.md.

use crate::cluster_view::ClusterView;
use crate::log_id::LogId;
use crate::replica_status::ReplicaStatus;
use crate::rules::Rule;
use crate::topology::group_config::GroupConfig;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, NodeId, Site};

/// Whether the group has yet to commit after a bootstrap, a restore or a disaster recovery. Disks are rightly
/// empty until then, and machines rightly absent.
pub fn is_first_start(cluster: &ClusterView, newest: &ReplicaStatus) -> bool {
    let recovered_in = cluster.topology().log_cuts.last().map(|cut| cut.term);
    newest.committed <= LogId::RESTORED || Some(newest.committed.term) <= recovered_in
}

/// The site that has no votes in the `newest` log, if there is one.
pub fn site_left_out(group_config: &GroupConfig, newest: &ReplicaStatus) -> Option<Site> {
    let has_no_votes = |&site: &Site| (group_config.site(site) & newest.possible_voters).is_empty();
    Site::BOTH.into_iter().find(has_no_votes)
}

/// The live replicas, the witness among them, that have every committed entry which they have acknowledged.
pub fn whole_replicas(cluster: &ClusterView, group: GroupId) -> NodeSet {
    let is_whole = |&(node, status): &(NodeId, &ReplicaStatus)| {
        if node == cluster.witness() { status.rejoined } else { status.reaches_floor }
    };
    let statuses = cluster.live_statuses(cluster.peers.alive(), group);
    statuses.filter(is_whole).map(|(node, _)| node).collect()
}

/// Whether a quorum consists of voters that may each lack an entry which it has acknowledged.
pub fn has_quorum_stopped(cluster: &ClusterView, group: GroupId, newest: &ReplicaStatus) -> bool {
    newest.voters.is_quorum_of_either(newest.voters.all() - whole_replicas(cluster, group))
}

/// Whether these nodes may have committed an entry of which no other node knows, given the `newest` log that is left.
///
/// A quorum of its voters may have. So may the witness and two replicas of an heir, although that site has no votes
/// in this log: it may have taken over since, and the former holder would not have been told.
pub fn may_have_committed(
    cluster: &ClusterView,
    group: GroupId,
    newest: &ReplicaStatus,
    nodes: NodeSet,
) -> bool {
    let group_config = cluster.group_config(group);
    let may_have_taken_over = |site| (group_config.site(site) & nodes).len() >= 2;
    newest.voters.is_quorum_of_either(nodes)
        || newest.may_have_heir
            && nodes.has(group_config.witness)
            && Site::BOTH.into_iter().any(may_have_taken_over)
            && cluster.tuning().keeps(Rule::HeirMayHaveServed)
}

/// The learners that are down, and may have the last copies of what a stopped quorum has committed. Those of
/// a site that has no votes are not among them: see `restart_recovery::silent_site`.
pub fn absent_learners(cluster: &ClusterView, group: GroupId, newest: &ReplicaStatus) -> NodeSet {
    let group_config = cluster.group_config(group);
    let left_out = site_left_out(group_config, newest).map(|site| group_config.site(site));
    let learners = group_config.data() - newest.possible_voters - left_out.unwrap_or_default();
    let are_needed = cluster.tuning().keeps(Rule::WaitForLearners)
        && !is_first_start(cluster, newest)
        && has_quorum_stopped(cluster, group, newest);
    if are_needed { learners - cluster.peers.alive() } else { NodeSet::EMPTY }
}

/// A site that has restarted, if the witness has lost the record of what that site has committed alone.
///
/// The site may have served alone, and then have gone back to earlier disks. The other site would know
/// nothing of that, however long it has run, so an empty witness must not pass for one that gave no grant.
pub fn site_without_record(
    cluster: &ClusterView,
    group: GroupId,
    newest: &ReplicaStatus,
) -> Option<Site> {
    let group_config = cluster.group_config(group);
    let (_, witness) =
        cluster.live_statuses(group_config.all() - group_config.data(), group).next()?;
    // A damaged log has lost positions, but not the grant. If the newest log has closed that, or none was ever
    // given, it has everything that a site has committed alone.
    let are_grants_closed = (1..=newest.closed + 1).contains(&witness.closing);
    let is_record_lost = !witness.rejoined
        && (witness.term == 0 || witness.lost_end.is_some() && !are_grants_closed)
        && !is_first_start(cluster, newest)
        && cluster.tuning().keeps(Rule::WitnessRecord);
    restarted_sites(cluster, group, newest).next().filter(|_| is_record_lost)
}

/// The sites that may have committed an entry together with the witness, and have forgotten it since.
fn restarted_sites(
    cluster: &ClusterView,
    group: GroupId,
    newest: &ReplicaStatus,
) -> impl Iterator<Item = Site> {
    let group_config = cluster.group_config(group);
    let rejoined = cluster.data_statuses(group).filter(|(_, it)| it.rejoined);
    let rejoined: NodeSet = rejoined.map(|(node, _)| node).collect();
    // A site commits alone only on two of its replicas. One that is wholly silent is awaited in any case.
    Site::BOTH.into_iter().filter(move |&site| {
        let restarted = group_config.site(site) - rejoined;
        restarted.len() >= 2
            && !(group_config.site(site) & cluster.peers.alive()).is_empty()
            && may_have_committed(cluster, group, newest, restarted.with(group_config.witness))
    })
}

/// The group's position in the mark, if this node has found a current one. Its replica tells the peers.
pub fn current_mark(cluster: &ClusterView, group: GroupId) -> Option<LogId> {
    let found = cluster.mark.found.as_ref().filter(|found| found.is_current)?;
    Some(found.mark.as_ref()?.position(group))
}

/// The highest commit that the mark is known to name. One that is not current still shows that this entry exists.
pub fn marked_commit(cluster: &ClusterView, group: GroupId) -> LogId {
    let own = cluster.mark.found.iter().flat_map(|found| &found.mark);
    let reported = cluster.data_statuses(group).filter_map(|(_, status)| status.heard_commit);
    own.map(|mark| mark.position(group)).chain(reported).max().unwrap_or_default()
}

/// Whether a site has restarted, and this data node has yet to hear whether there is a mark. That takes at most the
/// stores' deadline. It is worth that wait even if the ledger could resume without, because the mark may show a loss.
pub fn awaits_reading_of_mark(
    cluster: &ClusterView,
    group: GroupId,
    newest: &ReplicaStatus,
) -> bool {
    cluster.me() != cluster.witness()
        && cluster.mark.found.is_none()
        && restarted_sites(cluster, group, newest).next().is_some()
}

/// Whether a replica of this node that has yet to rejoin may leave the word to the standby or a named follower.
///
/// It may only if the node has no place for a mark. Those outsiders may have been cut off long before the stop, and
/// nothing on the disks shows that, so they must not stand in for a mark that is merely out of reach.
pub fn may_rely_on_outsiders(cluster: &ClusterView) -> bool {
    cluster.mark.found.as_ref().is_some_and(|found| !found.has_places)
}

/// A site that has restarted, if nothing that ran on can say how far it had got together with the witness.
///
/// The witness can say so if it has rejoined, unless this node has noted that it was behind. The other site is no help
/// even if it has never stopped, because these may have served without it.
///
/// Otherwise this very site must have found a current mark, since only it is sure to have read that after its last commit.
/// All its machines that have data must agree, because one that was down lacks the others' notes of stores that were behind.
///
/// No mark is needed if every data node has restarted and refuses calls until it has heard from the standby or a named
/// follower. Those can be compared with the ledger only once it has replayed its logs. A node that is silent may have
/// run on, and would then take calls without that comparison.
pub fn site_without_word(
    cluster: &ClusterView,
    group: GroupId,
    newest: &ReplicaStatus,
) -> Option<Site> {
    let group_config = cluster.group_config(group);
    let mut witness = cluster.live_statuses(group_config.all() - group_config.data(), group);
    let found = cluster.mark.found.as_ref();
    // Disks on which no node has run yet need no word, unless they may be copies and the mark cannot be read.
    let may_be_early_copies =
        newest.committed <= LogId::RESTORED && found.is_some_and(|found| found.fault.is_some());
    let has_word_of_witness = witness.any(|(_, status)| status.rejoined)
        && !found.is_some_and(|found| found.was_witness_behind);
    let refusing = cluster.data_statuses(group).filter(|(_, it)| it.execution.refuses_calls);
    let is_needed = (may_be_early_copies
        || !has_word_of_witness && !is_first_start(cluster, newest))
        && refusing.count() < group_config.data().len() as usize
        && cluster.tuning().keeps(Rule::OutsideWord);
    let lacks_mark = |&site: &Site| {
        let statuses = || cluster.live_statuses(group_config.site(site), group).map(|(_, it)| it);
        statuses().all(|it| it.heard_commit.is_none())
            || statuses().any(|it| it.has_cluster_data && it.heard_commit.is_none())
    };
    restarted_sites(cluster, group, newest).filter(|_| is_needed).find(lacks_mark)
}
