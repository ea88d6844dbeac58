//! Whether the loss of a site that serves alone would lose anything, and what keeps the other site from taking over.

use std::fmt::Display;

use crate::cluster_view::ClusterView;
use crate::failover::other_site::Footing;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, Site};

/// New work is refused once only this share of the witness's space is left. The rest is for reads, which are logged
/// too, and for the posts of open holds.
const LAST_SHARE: u64 = 10;

/// Whether the witness could protect new work, as far as its setting and its entries go.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum WitnessRoom {
    /// Both sites serve, or the operators have waived protection.
    #[default]
    NotNeeded,
    Enough,
    RunningOut,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Protection {
    /// Whether the witness and the other site have every entry that has been answered.
    pub is_protected: bool,
    /// Whether the other site would take over by itself if the holder were lost.
    pub has_heir: bool,
    /// Whether the witness has no room for entries.
    pub is_full: bool,
    /// How much it keeps, and how much more its setting allows before new work is refused.
    pub bytes: u64,
    pub room_bytes: u64,
}

pub fn of(cluster: &ClusterView) -> Option<Protection> {
    let holder = cluster.grant().holder()?;
    // An old report would go on promising protection after the witness had lost its disk.
    let witness = NodeSet::EMPTY.with(cluster.witness());
    let first = cluster.live_statuses(witness, GroupId::FIRST).next()?.1.witness;
    let mut reports = cluster.topology().groups().map(|group| cluster.witness_report(group));
    let is_protected = reports.all(|report| report.is_protected && report.holder == Some(holder));
    Some(Protection {
        is_protected,
        has_heir: is_protected && cluster.topology().groups().all(|group| has_heir(cluster, group)),
        is_full: first.is_full,
        bytes: stored_bytes(cluster),
        room_bytes: room_bytes(cluster),
    })
}

fn stored_bytes(cluster: &ClusterView) -> u64 {
    let kept = cluster.topology().groups().filter_map(|group| cluster.witness_report(group).kept);
    kept.fold(0, |sum, kept| sum.saturating_add(kept.bytes))
}

fn room_bytes(cluster: &ClusterView) -> u64 {
    let report = cluster.witness_report(GroupId::FIRST);
    let for_new_work = report.bytes_max - report.bytes_max / LAST_SHARE;
    if report.is_full { 0 } else { for_new_work.saturating_sub(stored_bytes(cluster)) }
}

pub fn is_waived(cluster: &ClusterView) -> bool {
    cluster.witness_report(GroupId::FIRST).is_waived()
}

pub fn witness_room(cluster: &ClusterView) -> WitnessRoom {
    if cluster.grant().holder().is_none() || is_waived(cluster) {
        WitnessRoom::NotNeeded
    } else if lack(cluster).is_some() {
        WitnessRoom::RunningOut
    } else {
        WitnessRoom::Enough
    }
}

/// What the witness lacks to protect more of a lone site's work.
fn lack(cluster: &ClusterView) -> Option<&'static str> {
    let is_heard = cluster.witness_report(GroupId::FIRST).bytes_max > 0;
    // The witness cannot tell whether entries that it lacks will be sent again. A leader that waits shows that they won't.
    let has_gap = |group| {
        let report = cluster.witness_report(group);
        let is_incomplete = report.kept.is_some_and(|kept| {
            kept.footing() == Footing::Gap
                || kept.footing() == Footing::Joined && !report.is_protected
        });
        let waits = cluster
            .serving_leader(group)
            .is_some_and(|(_, it)| it.awaits_witness && it.term_known_outside >= it.term);
        is_incomplete && waits
    };
    if is_heard && room_bytes(cluster) == 0 {
        Some("room at the witness, on its disk and in its `witness_space_mib`")
    } else if is_heard && cluster.topology().groups().any(has_gap) {
        Some("entries that the witness has lost, and that no leader can send again")
    } else {
        None
    }
}

/// Why a lone site refuses new work, if that is for the witness's sake.
pub fn obstacle(cluster: &ClusterView) -> Option<String> {
    Some(wait_for_protection(lack(cluster)?, cluster.grant().holder()?))
}

/// Completes "The cluster is waiting for ...", with the ways to end the wait.
pub fn wait_for_protection(wanted: &str, holder: impl Display) -> String {
    format!(
        "{wanted}, or the other site's return: site {holder} takes no transfer that only it would have. To accept \
         that risk, restart the witness with `witness_space_mib: 0`"
    )
}

/// Whether the log lets the site without the grant be elected, and the witness hears enough of that site.
fn has_heir(cluster: &ClusterView, group: GroupId) -> bool {
    let report = cluster.witness_report(group);
    let is_heard =
        cluster.grant().holder().is_some_and(|holder| report.fit_heirs[holder.other() as usize]);
    let has_rejoined = cluster.status(cluster.witness(), group).is_some_and(|it| it.rejoined);
    has_rejoined && is_heard && !report.is_heir_split && may_be_elected(cluster, group)
}

fn may_be_elected(cluster: &ClusterView, group: GroupId) -> bool {
    cluster.newest_status(group).is_some_and(|newest| {
        newest.voters.has_heir || !cluster.group_config(group).leaves_a_site_out(newest.voters)
    })
}

fn is_taking_entries(cluster: &ClusterView, group: GroupId, heir: Site) -> bool {
    let statuses = cluster.live_statuses(cluster.group_config(group).site(heir), group);
    let longest = statuses.filter(|(_, it)| it.rejoined).map(|(_, it)| it.last).max();
    let kept = cluster.witness_report(group).kept;
    kept.zip(longest).is_some_and(|(kept, last)| kept.continues(last) && last < kept.end.position)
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
            "the witness lacks entries that were answered, because it was told to keep none or has lost them"
        }
        // The entry that names the heir may be among those that it has yet to take from the witness.
        Some(_) if is_taking_entries(cluster, group, heir) => return None,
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
