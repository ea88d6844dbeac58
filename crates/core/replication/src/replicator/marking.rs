//! When a data node raises the mark, and what it does with the one that it finds: see `crate::mark`.

use super::Replicator;
use crate::failover::full_stop::is_first_start;
use crate::liveness::clock::{TICK, Time};
use crate::loss::Loss;
use crate::mark::{Commit, Mark, MarkFound};

/// A copy of the disks from within this time before a full stop can pass for the newest.
const RAISE_EVERY: Time = Time::from_secs(1);
const TURNS: u32 = 6;

#[derive(Default)]
pub(super) struct Marking {
    /// The incarnation that has made the attempt which is under way, and what that is to write.
    attempt: Option<(u64, Mark)>,
    next_look: Time,
    next_raise: Time,
}

impl Replicator {
    /// Says whether it is time to read the mark. The caller then raises it to the one that is returned, if there is
    /// one, and calls [`Self::mark_raised`] whether or not that has worked. Call this before each poll.
    pub fn mark_to_raise(&mut self) -> Option<Option<Mark>> {
        let now = self.cluster.now();
        if self.is_witness() || self.marking.attempt.is_some() || now < self.marking.next_look {
            return None;
        }
        self.marking.next_look = now + TICK;
        self.check_logs_against_mark();
        let (own, state) = (self.own_mark(), &self.cluster.mark);
        // A new term may begin with a handover or a full stop, and its first transfers should not go unmarked.
        let is_urgent = self.replicas.iter().any(|replica| {
            let position = own.as_ref().map(|it| it.position(replica.group)).unwrap_or_default();
            let raised = state.raised.position(replica.group);
            position.term > raised.term
                || position > raised && replica.restart_recovery.awaits_mark(&self.cluster)
        });
        if state.found.is_some() && !is_urgent && now < self.marking.next_raise {
            return None;
        }
        // A new term makes all the nodes write at once. They then spread out, so that the mark is seldom a second old.
        let turn = if is_urgent { 1 + u32::from(self.cluster.me().0) % TURNS } else { TURNS };
        self.marking.next_raise = now + RAISE_EVERY * turn / TURNS;
        self.marking.attempt = Some((self.incarnation(), own.clone().unwrap_or_default()));
        Some(own)
    }

    /// The positions that the witness last said it has. The caller notes on its disk if they stay behind the mark.
    ///
    /// A silent witness has none, even if the ledger is idle, since both sites could commit without it at any moment. A
    /// site that serves alone could not.
    pub fn mark_of_witness(&self) -> Mark {
        let (cluster, witness) = (&self.cluster, self.cluster.witness());
        let would_hear = cluster.peers.alive().has(witness) || cluster.grant().holder().is_some();
        let commit = |group| {
            let position = cluster.status(witness, group).filter(|_| would_hear)?.durable;
            Some((group, Commit { position, ..Commit::default() }))
        };
        Mark { commits: self.cluster.topology().groups().filter_map(commit).collect() }
    }

    /// Ends the attempt that [`Self::mark_to_raise`] has begun.
    pub fn mark_raised(&mut self, found: MarkFound) {
        // The mark may have risen between an earlier incarnation's attempt and the start of this one.
        let attempt = self.marking.attempt.take().filter(|it| it.0 == self.incarnation());
        let (Some((_, raised)), state) = (attempt, &mut self.cluster.mark) else { return };
        state.raised.raise_to(&raised);
        state.unchecked = state.unchecked.take().or_else(|| found.mark.clone());
        state.found = Some(found);
    }

    /// What this node may write. A new ledger begins with an empty mark, so that it has one before its first commit.
    fn own_mark(&self) -> Option<Mark> {
        let (cluster, state) = (&self.cluster, &self.cluster.mark);
        let statuses = self.replicas.iter().filter_map(|replica| {
            Some((replica.group, cluster.status(cluster.me(), replica.group)?))
        });
        // A commit that has not been checked may be the only evidence of a loss, and must not be overwritten.
        let is_checked =
            |group| state.unchecked.as_ref().is_none_or(|it| !it.commits.contains_key(&group));
        let mut own = None;
        for (group, status) in statuses.filter(|(_, it)| it.has_cluster_data) {
            let commit =
                Commit { position: status.committed, fingerprint: status.committed_fingerprint };
            if is_first_start(cluster, status) {
                own.get_or_insert_with(Mark::default);
            } else if status.rejoined && state.found.is_some() && is_checked(group) {
                own.get_or_insert_with(Mark::default).commits.insert(group, commit);
            }
        }
        own
    }

    /// A poll has usually compared the logs with the mark already. But the ledger may have resumed on a vouch while no
    /// store answered, and have gone on since.
    fn check_logs_against_mark(&mut self) {
        for replica in self.replicas.iter() {
            let (cluster, group) = (&mut self.cluster, replica.group);
            let status = cluster.status(cluster.me(), group).filter(|it| it.rejoined);
            let committed = status.map(|it| it.committed);
            let (Some(committed), Some(mark)) = (committed, &mut cluster.mark.unchecked) else {
                continue;
            };
            if mark.contradicts(group, replica.log().history(), committed) {
                cluster.mark.is_contradicted = true;
                cluster.note_loss(&Loss::default());
            } else if committed >= mark.position(group) {
                mark.commits.remove(&group);
            }
        }
    }
}
