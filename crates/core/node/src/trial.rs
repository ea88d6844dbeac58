//! Which machines' results do not count, because they run a newer release than the rest.
//!
//! Two machines that agree rule out a fault of memory, but not a mistake in the release that both run. If
//! they confirmed each other, their result would reach the log. Every machine with the older release would
//! then halt at that receipt, for good, and there would be no release to go back to.
//!
//! Invariant: while two working replicas of a partition run an older release, the newer machines are *on
//! trial* there. No receipt is logged, and no message from that partition is executed, on their word alone.
//!
//! Invariant: a gateway takes no answer from a replica on trial, not even from its own machine's. Otherwise a member
//! could be told a wrong outcome or balance before the mistake halts that machine. Feeds are exempt, because they show
//! only epochs whose receipts an older replica has confirmed. So is a site that serves alone and has no older replica,
//! because the link to the other site may be the very reason why it does.

use std::collections::BTreeMap;

use ledger::PartitionId;
use replication::{NodeId, NodeSet};

use crate::Time;

/// A replica that is alive counts as working until it has lagged for this long. A new leader does not know at
/// first who has caught up, and an election is just what follows a mistake in a newer leader.
const LAG_MAX: Time = Time::from_secs(1);

#[derive(Default)]
pub(crate) struct Trial {
    /// The nodes that run each release, oldest first.
    releases: Vec<NodeSet>,
    partitions: BTreeMap<PartitionId, Standing>,
    /// The nodes outside a site that serves alone.
    pub excluded: NodeSet,
}

#[derive(Default)]
struct Standing {
    on_trial: NodeSet,
    /// The working replicas that are not on trial.
    older: NodeSet,
    lagging_since: BTreeMap<NodeId, Time>,
}

/// What this node knows of one partition's replicas.
pub(crate) struct Roll {
    pub replicas: NodeSet,
    pub alive: NodeSet,
    pub caught_up: NodeSet,
}

impl Trial {
    pub fn note_releases(&mut self, releases: Vec<NodeSet>) {
        self.releases = releases;
        if !self.is_mixed() {
            self.partitions.clear();
        }
    }

    pub fn is_mixed(&self) -> bool {
        self.releases.len() > 1
    }

    /// The partition's replicas that are on trial.
    pub fn of(&self, partition: PartitionId) -> NodeSet {
        self.partitions.get(&partition).map_or(NodeSet::EMPTY, |it| it.on_trial)
    }

    /// Those of them from which a gateway takes no answer.
    pub fn silenced(&self, partition: PartitionId) -> NodeSet {
        let standing =
            self.partitions.get(&partition).filter(|it| !(it.older - self.excluded).is_empty());
        standing.map_or(NodeSet::EMPTY, |it| it.on_trial)
    }

    /// The replicas that cannot confirm the results of this one. If it is not on trial, any can.
    pub fn unable_to_confirm(&self, node: NodeId, partition: PartitionId) -> NodeSet {
        Some(self.of(partition)).filter(|it| it.has(node)).unwrap_or_default()
    }

    pub fn review(&mut self, partition: PartitionId, roll: Roll, now: Time) {
        let Standing { on_trial, older: working_older, lagging_since } =
            self.partitions.entry(partition).or_default();
        // Nobody is caught up while there is no leader.
        let lagging = roll.replicas.those(|it| !roll.caught_up.has(it));
        lagging_since.retain(|&node, _| lagging.has(node) && !roll.caught_up.is_empty());
        lagging.iter().for_each(|node| _ = lagging_since.entry(node).or_insert(now));
        let working =
            roll.alive.those(|it| lagging_since.get(&it).is_none_or(|&at| now < at + LAG_MAX));

        let (mut older, mut newer) = (NodeSet::EMPTY, NodeSet::EMPTY);
        for &nodes in &self.releases {
            let side = if (older & working).len() >= 2 { &mut newer } else { &mut older };
            *side = *side | nodes & roll.replicas;
        }
        (*on_trial, *working_older) = (newer, older & working);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const P0: PartitionId = PartitionId(0);
    const ALL: &[u8] = &[1, 2, 3, 4, 5, 6];

    fn set(nodes: &[u8]) -> NodeSet {
        nodes.iter().copied().map(NodeId).collect()
    }

    fn trial(releases: &[&[u8]]) -> Trial {
        Trial { releases: releases.iter().copied().map(set).collect(), ..Trial::default() }
    }

    fn review(trial: &mut Trial, alive: &[u8], caught_up: &[u8], at_ms: u64) -> NodeSet {
        let roll = Roll { replicas: set(ALL), alive: set(alive), caught_up: set(caught_up) };
        trial.review(P0, roll, Time::from_millis(at_ms));
        trial.of(P0)
    }

    #[test]
    fn the_newer_machines_are_on_trial_only_while_two_older_replicas_work() {
        let on_trial = |releases, alive| review(&mut trial(releases), alive, alive, 0);
        assert_eq!(on_trial(&[&[5, 6], &[1, 2, 3, 4]], ALL), set(&[1, 2, 3, 4]));
        assert_eq!(on_trial(&[&[5, 6], &[1, 2, 3, 4]], &[1, 2, 3, 4, 5]), set(&[]));
        assert_eq!(on_trial(&[&[6, 7], &[1, 2, 3, 4, 5]], ALL), set(&[]));
        assert_eq!(on_trial(&[&[6], &[4, 5], &[1, 2, 3]], ALL), set(&[1, 2, 3]));
    }

    #[test]
    fn an_election_of_any_length_does_not_end_the_trial_and_a_long_lag_does() {
        let (trial, newer) = (&mut trial(&[&[5, 6], &[1, 2, 3, 4]]), set(&[1, 2, 3, 4]));
        assert_eq!(review(trial, ALL, &[], 0), newer);
        assert_eq!(review(trial, ALL, &[], 5000), newer);
        assert_eq!(review(trial, ALL, &[1, 2], 5010), newer);
        assert_eq!(review(trial, ALL, &[1, 2, 5], 6010), set(&[]));
        assert_eq!(review(trial, ALL, ALL, 6020), newer);
    }

    #[test]
    fn a_site_that_serves_alone_takes_no_answer_from_the_other_sites_older_replicas() {
        for (older, silenced) in [([4, 5], &[][..]), ([3, 6], &[1, 2, 4, 5])] {
            let newer = Vec::from_iter(ALL.iter().copied().filter(|it| !older.contains(it)));
            let trial = &mut Trial { excluded: set(&[4, 5, 6]), ..trial(&[&older, &newer]) };
            assert_eq!(review(trial, ALL, ALL, 0), set(&newer));
            assert_eq!(trial.silenced(P0), set(silenced));
        }
    }

    #[test]
    fn nobody_waits_for_older_machines_that_have_just_come_back() {
        let trial = &mut trial(&[&[4, 5, 6], &[1, 2, 3]]);
        assert_eq!(review(trial, &[1, 2, 3], &[1, 2, 3], 0), set(&[]));
        assert_eq!(review(trial, ALL, &[1, 2, 3], 5000), set(&[]));
    }
}
