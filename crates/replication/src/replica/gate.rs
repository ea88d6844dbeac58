//! The gate: what a leader may tell the witness.
//!
//! The witness holds no entries, yet it refuses every candidate that is behind what it was told. And
//! with its acknowledgement, two voters of one site would be a majority.
//! Invariant: it hears of an entry only once that is durable in both sites, or on the voters of the
//! site that holds the grant. So it is never ahead of a site that may have to take over.

use std::time::Duration;

use super::Replica;
use crate::clock::Time;
use crate::cluster::Cluster;
use crate::packet::Message;
use crate::rules::Rule;
use crate::topology::NodeId;

/// How often the witness is brought up to date while no commit needs it.
const REFRESH_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Gate {
    pub acknowledged: u64,
    told: u64,
    told_at: Option<Time>,
}

impl Gate {
    pub fn acknowledge(&mut self, index: u64) {
        self.acknowledged = self.acknowledged.max(index);
    }
}

impl Replica {
    pub(super) fn feed_witness(&mut self, cluster: &mut Cluster, tick: bool) {
        let witness = self.members.witness;
        if !self
            .leader
            .as_ref()
            .is_some_and(|leader| leader.listening.has(witness) && (tick || leader.hurried))
        {
            return;
        }
        let opening = self.opening(cluster);
        let passed = self.passed(cluster, opening);
        let committed = self.raft.raft_log.committed;
        let Some(gate) = self.leader.as_mut().map(|leader| &mut leader.gate) else { return };

        let relied_on = opening.filter(|&opening| opening <= passed);
        let awaited = passed > committed || relied_on.is_some_and(|opening| opening > gate.acknowledged);
        let wait =
            if awaited || gate.acknowledged == 0 { 2 * cluster.answer_time(witness) } else { REFRESH_EVERY };
        let overdue = passed > gate.acknowledged && gate.told_at.is_none_or(|at| cluster.now >= at + wait);
        if awaited && passed > gate.told || overdue {
            (gate.told, gate.told_at) = (passed, Some(cluster.now));
            let position = self.log().position(passed).expect("the gate is within the log");
            let under = relied_on.map(|_| cluster.grant.epoch);
            cluster.send(witness, self.group, self.raft.term, Message::Record { position, under });
        }
    }

    /// Whether this site may commit alone in this group.
    pub(super) fn is_covered(&self, cluster: &Cluster) -> bool {
        cluster.grant.covers(self.site, self.logged_facts().closed)
    }

    /// The index from which it may.
    pub(super) fn opening(&self, cluster: &Cluster) -> Option<u64> {
        self.logged_facts().opening(cluster.grant).filter(|_| self.is_covered(cluster))
    }

    /// The highest index that the witness may hear of.
    fn passed(&self, cluster: &Cluster, opening: Option<u64>) -> u64 {
        if !cluster.tuning.keeps(Rule::Gate) {
            return self.log().last().index;
        }
        let matched =
            |node: NodeId| self.raft.prs().get(node.0.into()).map_or(0, |progress| progress.matched);
        let (voters, home) = (self.facts.voters, self.members.site(self.site));
        // A learner stands in only for a voter that is down, or the witness could get ahead of the survivor.
        let needed = home & voters.all() & cluster.up(self.group);
        let counted = self.members.data() - self.vacated().those(|_| cluster.tuning.keeps(Rule::Vacate));
        let passes = |&index: &u64| {
            let holders = counted.those(|node| matched(node) >= index);
            let at_home = (holders & home).len() >= 2 && holders.covers(needed);
            voters.spans_both_sites(holders, &self.members)
                || at_home && opening.is_some_and(|at| at <= index)
        };
        self.members.data().iter().map(matched).filter(passes).fold(self.raft.raft_log.committed, u64::max)
    }
}
