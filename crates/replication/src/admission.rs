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

use crate::cluster::Cluster;
use crate::facts::Position;
use crate::report::Report;
use crate::rules::Rule;
use crate::topology::GroupId;
use crate::voters::NodeSet;

pub struct Admission {
    group: GroupId,
    /// It is `None` until the replica has rejoined.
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

    /// Rejoins if the peers' statuses now allow it. On the call that does so, it returns the
    /// highest term that they report. The caller must treat its vote in that term as already cast.
    pub fn review(&mut self, cluster: &Cluster, durable: Position) -> Option<u64> {
        if let Some(floor) = &mut self.floor {
            // The only log that reached the floor may since have been lost, and then no candidate
            // could ever satisfy it. Poll again, as a restart would.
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

/// The position of a committed recovery entry that names this incarnation, if a peer's heartbeat
/// has reported one.
fn marker(cluster: &Cluster, group: GroupId) -> Option<Position> {
    let members = cluster.topology.members(group);
    let pings = members.data().iter().filter_map(|node| cluster.peer(node).ping.as_ref());
    let markers = pings.flat_map(|ping| &ping.markers).filter(|(marked, _)| *marked == group);
    // An older entry may date from before this incarnation left the group and deleted its log. It
    // would not cover what the replica acknowledged in between.
    let is_fresh =
        |&position: &Position| position > members.changed_at || !cluster.tuning.keeps(Rule::FreshMarker);
    markers.map(|&(_, position)| position).find(is_fresh)
}

/// Returns the end of the longest log among all possible voters, once every one of them has
/// reported.
///
/// Polling a majority would not be enough. A leader outside that majority could still count an
/// acknowledgement that this node has forgotten, and commit an entry that is above the floor.
fn census(cluster: &Cluster, group: GroupId) -> Option<Position> {
    let founded = cluster.data_reports(group).map(|(_, report)| report).filter(|report| report.founded);
    let newest = founded.max_by_key(|report| (report.durable, report.committed))?;
    let awaited = awaited(cluster, group, newest);
    if !cluster.alive.covers(awaited) {
        return None;
    }
    let answers = || cluster.live_reports(awaited, group);
    let floor = answers().map(|(_, report)| report.durable).max()?;
    // After a restore or a disaster recovery, a learner may be the only replica that has the whole
    // log. The voters must not elect one of their own shorter logs, which would start a second
    // history.
    let floor =
        floor.max(newest.committed.min(Position::RESTORED)).max(cluster.topology.members(group).changed_at);
    // If the witness is ahead of every replica that answered, a longer log exists somewhere else,
    // and this replica must wait for it.
    (answers().count() == awaited.len() as usize && floor <= newest.durable).then_some(floor)
}

/// The nodes whose logs a census must compare, given the report with the newest log.
///
/// The witness is among them even if a site serves alone with three voters of its own. That prevents two failures:
///
/// - All the site's disks have gone back to a time when it served alone, and it would elect a leader that lacks
///   what has been committed since. The witness's position is then past those logs: see `Seat::record_closing`.
/// - An operator has recovered the ledger without that site, and it would settle transfers in the old ledger when
///   its power returns. The witness then belongs to the new ledger and never answers.
pub fn awaited(cluster: &Cluster, group: GroupId, newest: &Report) -> NodeSet {
    let witness = cluster.topology.members(group).witness;
    // After a recovery without the witness there may be none. The disks that say so may be earlier copies, though,
    // so a witness gets the time to make contact.
    let may_exist =
        cluster.grant.witnessed || cluster.alive.has(witness) || cluster.now < cluster.tuning.detect;
    let needs_witness = may_exist && cluster.tuning.keeps(Rule::ReachWitness);
    newest.possible_voters | needs_witness.then_some(witness).into_iter().collect()
}
