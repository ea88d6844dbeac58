//! Starting over among the survivors of a declaration of loss.
//!
//! Until `Declared` commits, the declaration's voters stand in for whatever the log says.

use super::{Replica, consensus};
use crate::admission::Admission;
use crate::cluster::Cluster;
use crate::facts::{Control, Facts, Position};
use crate::topology::GroupId;
use crate::voters::Voters;

/// The facts to act on, given those of a log that may not have reached the newest declaration.
pub fn overrule(facts: Facts, cluster: &Cluster, group: GroupId) -> Facts {
    let mut overruled = facts;
    if facts.declaration < cluster.declaration.number {
        let members = cluster.topology.members(group);
        // No declaration leaves too few. If it seems to, the members have changed since, and this log is old.
        let voters = cluster.declaration.voters(members).unwrap_or(members.all());
        overruled.voters = Voters::simple(voters);
        overruled.possible_voters = (members.all() - cluster.declaration.lost) | voters;
        overruled.vacated = 0;
    }
    overruled
}

impl Replica {
    pub(super) fn is_refounding(&self, cluster: &Cluster) -> bool {
        self.facts.declaration < cluster.declaration.number
    }

    pub fn is_blank(&self) -> bool {
        !self.admission.is_admitted() && self.log().last() == Position::ORIGIN
    }

    /// Goes mute, and drops all that was heard or promised under the earlier declaration.
    pub fn refound(&mut self, cluster: &mut Cluster) {
        self.members.all().without(self.me).iter().for_each(|node| self.forget(node));
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        (self.admission, self.catch_up.needs) = (Admission::mute(self.group), None);
        self.markers.clear();
        let before = self.facts.voters;
        self.facts = overrule(self.facts, cluster, self.group);
        consensus::force_voters(&mut self.raft, before, self.facts.voters.incoming);
        self.absorb(cluster);
    }

    /// A new leader's first duty, since no other control entry counts before it.
    pub(super) fn log_declaration(&mut self, cluster: &mut Cluster) {
        let number = cluster.declaration.number;
        if self.logged_facts().declaration < number {
            self.append(
                cluster,
                Control::Declared { number, voters: self.facts.voters.incoming }.into_entry(),
            );
        }
    }

    /// Where this log stands in a census or an election.
    ///
    /// Raft's order of logs finds one with every committed entry only among a quorum of the old voters.
    /// Among mere survivors, a log that lacks what another has committed must not rank by its tail.
    pub(super) fn standing(&self, cluster: &Cluster) -> Position {
        let reports = self.members.data().iter().filter_map(|node| cluster.report(node, self.group));
        let mut commits = reports.map(|report| report.committed);
        let lacks = |theirs: Position| theirs.index > self.committed_here() && !self.log().holds(theirs);
        if self.is_refounding(cluster) && commits.any(lacks) {
            self.committed_position()
        } else {
            self.storage.durable
        }
    }
}
