//! How a member that has just started earns the right to vote and acknowledge again.
//!
//! A node cannot tell a restart from a restored or emptied disk, so it assumes that it has forgotten
//! votes and entries. It is mute until it has learnt a term that covers the votes, and a floor that
//! covers the entries: from a marker that a leader committed without it, or else from every voter.
//! Invariant: an admitted member never votes for a log below its floor, its own included.

use crate::cluster::Cluster;
use crate::facts::Position;
use crate::report::Report;
use crate::rules::Rule;
use crate::topology::GroupId;
use crate::voters::NodeSet;

pub struct Admission {
    group: GroupId,
    floor: Option<Position>,
}

impl Admission {
    pub fn mute(group: GroupId) -> Self {
        Self { group, floor: None }
    }

    pub fn is_admitted(&self) -> bool {
        self.floor.is_some()
    }

    pub fn floor(&self) -> Position {
        self.floor.unwrap_or_default()
    }

    /// At the moment of admission, returns a term in which the member must treat its vote as spent.
    pub fn review(&mut self, cluster: &Cluster, durable: Position) -> Option<u64> {
        if let Some(floor) = &mut self.floor {
            // The log that set the floor may since have been lost. Ask again, as a restart would.
            if durable < *floor {
                *floor = census(cluster, self.group).unwrap_or(*floor).min(*floor);
            }
            return None;
        }
        let unasked = (!cluster.tuning.keeps(Rule::Mute) && durable > Position::ORIGIN).then_some(durable);
        let floor =
            unasked.or_else(|| marker(cluster, self.group)).or_else(|| census(cluster, self.group))?;
        self.floor = Some(if cluster.tuning.keeps(Rule::Floor) { floor } else { Position::ORIGIN });
        tracing::debug!(group = self.group.0, ?floor, "admitted");
        let members = cluster.topology.members(self.group).all().iter();
        members.filter_map(|node| cluster.report(node, self.group)).map(|report| report.term).max()
    }
}

fn marker(cluster: &Cluster, group: GroupId) -> Option<Position> {
    let members = cluster.topology.members(group);
    let pings = members.data().iter().filter_map(|node| cluster.peer(node).ping.as_ref());
    let markers = pings.flat_map(|ping| &ping.markers).filter(|(marked, _)| *marked == group);
    // An older one may be from before this same boot left the group, and deleted what it had.
    let is_fresh =
        |&position: &Position| position > members.changed_at || !cluster.tuning.keeps(Rule::FreshMarker);
    markers.map(|&(_, position)| position).find(is_fresh)
}

/// The newest position among all who may be voters, once every one of them has reported.
///
/// A majority would not do: an acknowledgement that this node has forgotten may yet be counted by
/// a leader that the majority leaves out.
fn census(cluster: &Cluster, group: GroupId) -> Option<Position> {
    let founded = cluster.data_reports(group).map(|(_, report)| report).filter(|report| report.founded);
    let newest = founded.max_by_key(|report| (report.durable, report.committed))?;
    if !cluster.alive.covers(awaited(cluster, group, newest)) {
        return None;
    }
    // A grant ends only after both sites vote again. A log in which a site votes alone without the grant is therefore
    // an earlier copy, and a leader elected from it would overwrite what has been committed since. The witness
    // may have got back a grant that nobody heard of, which it corrects once it is admitted.
    let members = cluster.topology.members(group);
    let votes_alone = |site| members.site(site).with(members.witness).covers(newest.possible_voters);
    let is_outdated = |site| votes_alone(site) && cluster.grant.holder() != Some(site);
    let trusts_grant = cluster.me != members.witness || cluster.grant.released;
    if trusts_grant && crate::Site::BOTH.into_iter().any(is_outdated) {
        return None;
    }
    let answers = || cluster.live_reports(newest.possible_voters, group);
    // The witness's log counts even if the newest log says that it is no voter. That log may be an earlier copy,
    // from a time when one site served alone, and both sites may have committed more since.
    let floor =
        cluster.live_reports(awaited(cluster, group, newest), group).map(|(_, it)| it.durable).max()?;
    // After a restore or a recovery, a spare may be the only replica that has the whole log. The voters must not
    // elect one of their own shorter logs, which would start a second history.
    let floor =
        floor.max(newest.committed.min(Position::RESTORED)).max(cluster.topology.members(group).changed_at);
    // A witness that is ahead of every replica in sight knows of a log that is out of sight.
    (answers().count() == newest.possible_voters.len() as usize && floor <= newest.durable).then_some(floor)
}

/// The nodes that must be in contact for a census, given the report with the newest log.
///
/// The witness is among them even if a site serves alone with three voters of its own. When an operator has
/// recovered the ledger without that site, the witness belongs to the new ledger and never answers. So the site
/// cannot settle transfers in the old ledger when its power returns.
pub fn awaited(cluster: &Cluster, group: GroupId, newest: &Report) -> NodeSet {
    let needs_witness = cluster.grant.witnessed && cluster.tuning.keeps(Rule::ReachWitness);
    let witness = needs_witness.then_some(cluster.topology.members(group).witness);
    newest.possible_voters | witness.into_iter().collect()
}
