//! Compares this replica's results with those of the partition's other replicas.
//!
//! Invariant: a leader logs a receipt only once another replica has reported the same digest.
//! Otherwise a leader with corrupt memory would make its result the truth, and every healthy replica
//! would stop.

use std::collections::BTreeMap;

use ledger::{Divergence, Epoch, ExecutionDigest, Executor};
use replication::NodeId;

use crate::Time;

#[derive(Debug, Default)]
pub(super) struct Confirmations {
    /// The latest epoch after which another replica had the same digest.
    confirmed: Epoch,
    /// For each replica that is ahead of this one, a report that cannot be compared yet, and when
    /// it arrived.
    early: BTreeMap<NodeId, (Epoch, ExecutionDigest, Time)>,
    /// For each replica, the latest epoch after which it had another digest.
    contradicted: BTreeMap<NodeId, Epoch>,
}

impl Confirmations {
    pub fn confirmed(&self) -> Epoch {
        self.confirmed
    }

    /// Keeps a peer's oldest report until it is compared. If each report replaced the last, a peer
    /// that is always a little ahead would never confirm anything.
    pub fn note(&mut self, peer: NodeId, epoch: Epoch, digest: ExecutionDigest, now: Time) {
        let report = self.early.entry(peer).or_insert((epoch, digest, now));
        if epoch < report.0 {
            *report = (epoch, digest, now);
        }
    }

    /// The time since which a peer is known to have finished an epoch that this replica has not.
    pub fn behind_since(&self) -> Option<Time> {
        self.early.values().map(|&(.., arrived)| arrived).min()
    }

    /// Compares the reports for the epochs that have finished here. If two replicas contradict this
    /// one and none agrees with it, it must stop, since it may be a leader that holds up the ledger.
    pub fn compare(&mut self, executor: &Executor) -> Result<(), Divergence> {
        let finished = executor.partition().epoch();
        for (peer, (epoch, digest, _)) in
            self.early.extract_if(.., |_, report| report.0 <= finished)
        {
            match executor.digest_at(epoch) {
                Some(own) if own == digest => self.confirmed = self.confirmed.max(epoch),
                Some(_) => _ = self.contradicted.insert(peer, epoch),
                // The epoch's receipt has committed, and has been compared instead.
                None => {}
            }
        }
        self.contradicted.retain(|_, epoch| *epoch > self.confirmed.max(executor.receipted()));
        match self.contradicted.values().nth(1) {
            Some(&epoch) => Err(Divergence::Outvoted(epoch)),
            None => Ok(()),
        }
    }
}
