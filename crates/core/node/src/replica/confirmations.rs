//! Compares this replica's results with those of the partition's other replicas.
//!
//! Invariant: a leader logs a receipt only once another replica has reported the same digest.
//! Otherwise a leader with corrupt memory would make its result the truth, and every healthy replica
//! would stop. One of the two must not be on trial: see `trial`.
//!
//! Invariant: a leader logs nothing while another replica contradicts it and none confirms it. One
//! of the two is giving its clients wrong answers, and would otherwise give more.

use std::collections::BTreeMap;

use ledger::{Divergence, Epoch, ExecutionDigest, Executor};
use replication::{NodeId, NodeSet};

use crate::Time;

#[derive(Debug, Default)]
pub(super) struct Confirmations {
    /// For each replica, the latest epoch after which it had the same digest.
    agreed: BTreeMap<NodeId, Epoch>,
    /// The latest of those, among the replicas that can confirm this one now.
    confirmed: Epoch,
    /// For each replica that is ahead of this one, a report that cannot be compared yet, and when
    /// it arrived.
    early: BTreeMap<NodeId, (Epoch, ExecutionDigest, Time)>,
    /// For each replica, the latest epoch after which it had another digest.
    contradicted: BTreeMap<NodeId, Epoch>,
    /// The time since which this replica has had a result that is not confirmed, and none has been.
    unconfirmed_since: Option<Time>,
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

    pub fn unconfirmed_since(&self) -> Option<Time> {
        self.unconfirmed_since
    }

    /// Whether another replica had a different result, and none has had the same one.
    pub fn is_contradicted(&self) -> bool {
        !self.contradicted.is_empty()
    }

    /// Compares the reports for the epochs that have finished here.
    pub fn compare(&mut self, executor: &Executor, ignored: NodeSet, now: Time) {
        let (finished, before) = (executor.partition().epoch(), self.confirmed);
        for (peer, (epoch, digest, _)) in
            self.early.extract_if(.., |_, report| report.0 <= finished)
        {
            match executor.digest_at(epoch) {
                Some(own) if own == digest => {
                    let agreed = self.agreed.entry(peer).or_default();
                    *agreed = epoch.max(*agreed);
                }
                Some(_) => _ = self.contradicted.insert(peer, epoch),
                // The epoch's receipt has committed, and has been compared instead.
                None => {}
            }
        }
        let counted = self.agreed.iter().filter(|(peer, _)| !ignored.has(**peer));
        self.confirmed = counted.map(|(_, &epoch)| epoch).max().unwrap_or_default();
        let agreed = self.confirmed.max(executor.receipted());
        self.contradicted.retain(|_, epoch| *epoch > agreed);
        let since = self.unconfirmed_since.filter(|_| self.confirmed == before);
        self.unconfirmed_since = (agreed < finished).then(|| since.unwrap_or(now));
    }

    /// Fails if most of the partition's `working` replicas contradict this one.
    ///
    /// Two are not always enough. They may both have taken a message from one corrupt sender, and
    /// their reports may arrive before those of the healthy replicas.
    ///
    /// Two are enough against a replica that is on trial, and those on trial outvote no other by themselves.
    pub fn check_majority(
        &self,
        me: NodeId,
        on_trial: NodeSet,
        working: impl FnOnce() -> usize,
    ) -> Result<(), Divergence> {
        let mut older = self.contradicted.iter().filter(|(peer, _)| !on_trial.has(**peer));
        match (on_trial.has(me), older.next(), older.next()) {
            (true, _, Some((_, &epoch))) => return Err(Divergence::OlderRelease(epoch)),
            (false, None, _) => return Ok(()),
            _ => {}
        }
        match self.contradicted.values().nth(1) {
            Some(&epoch) if 2 * self.contradicted.len() > working() => {
                Err(Divergence::Outvoted(epoch))
            }
            _ => Ok(()),
        }
    }
}
