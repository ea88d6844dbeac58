//! Whether the loss of a site that serves alone would lose anything, and what keeps the other site from taking over.

use crate::cluster_view::ClusterView;
use crate::topology::GroupId;
use crate::topology::voters::NodeSet;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Protection {
    /// Whether the witness and the other site have every entry that has been answered.
    pub is_protected: bool,
    /// Whether the other site would take over by itself if the holder were lost.
    pub has_heir: bool,
    /// Whether the witness has no room for entries.
    pub is_full: bool,
    /// How much it keeps, and may keep.
    pub bytes: u64,
    pub bytes_max: u64,
}

pub fn of(cluster: &ClusterView) -> Option<Protection> {
    cluster.grant().holder()?;
    let first = cluster.status(cluster.witness(), GroupId::FIRST)?.witness;
    let reports = || cluster.topology().groups().map(|group| cluster.witness_report(group));
    let is_protected = reports().all(|report| report.is_protected);
    let kept = reports().filter_map(|report| report.kept);
    Some(Protection {
        is_protected,
        has_heir: is_protected && cluster.topology().groups().all(|group| has_heir(cluster, group)),
        is_full: first.is_full,
        bytes: kept.fold(0, |sum, kept| sum.saturating_add(kept.bytes)),
        bytes_max: first.bytes_max,
    })
}

/// Whether the log lets the site without the grant be elected, and the witness hears enough of that site.
fn has_heir(cluster: &ClusterView, group: GroupId) -> bool {
    let report = cluster.witness_report(group);
    let is_heard =
        cluster.grant().holder().is_some_and(|holder| report.fit_heirs[holder.other() as usize]);
    is_heard && !report.is_heir_split && may_be_elected(cluster, group)
}

fn may_be_elected(cluster: &ClusterView, group: GroupId) -> bool {
    cluster.newest_status(group).is_some_and(|newest| {
        newest.voters.has_heir || !cluster.group_config(group).leaves_a_site_out(newest.voters)
    })
}

/// Why the other site could not take over from a holder that is lost, unless it could.
pub fn why_no_handover(cluster: &ClusterView, group: GroupId) -> Option<String> {
    let heir = cluster.grant().holder()?.other();
    let witness = NodeSet::EMPTY.with(cluster.witness());
    let mut replicas = cluster.live_statuses(cluster.group_config(group).site(heir), group);
    let why = match cluster.live_statuses(witness, group).next() {
        None => "the witness cannot be reached",
        Some((_, status)) if !status.rejoined => {
            "the witness has restarted or frozen, and cannot tell what its disk may have lost"
        }
        Some((_, status)) if !status.witness.is_protected => {
            "the witness lacks entries that were answered, because it was full or has lost them"
        }
        Some(_) if !may_be_elected(cluster, group) => {
            "it was not the heir when the holder was last heard"
        }
        Some(_) if !replicas.any(|(_, status)| status.can_take_over) => {
            "too few of its machines are up, have rejoined and reach each other"
        }
        Some(_) => return None,
    };
    Some(format!("site {heir} cannot take over: {why}"))
}
