//! Notices when a node's replicas first hold the present state of the ledger.
//!
//! Until then they show its past, in which the two-person rule may have been off.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use ledger::{Epoch, Executor};
use replication::{NodeId, Replicator};

#[derive(Default)]
pub(crate) struct FirstCatchUp {
    /// Whether the leaders have said that execution here has taken the recent entries.
    has_entries: AtomicBool,
    /// The latest epoch among those entries.
    goal: OnceLock<Epoch>,
    is_done: AtomicBool,
}

impl FirstCatchUp {
    pub fn is_done(&self) -> bool {
        self.is_done.load(Ordering::SeqCst)
    }

    pub fn follow_replication(&self, replicator: &Replicator, me: NodeId) {
        if !self.has_entries.load(Ordering::SeqCst) {
            let topology = replicator.topology();
            let held = || topology.groups().filter(|&it| topology.group_config(it).all().has(me));
            let has_entries =
                held().next().is_some() && held().all(|it| replicator.is_caught_up(me, it));
            self.has_entries.store(has_entries, Ordering::SeqCst);
        }
    }

    pub fn follow_execution<'a>(&self, executors: impl FnOnce() -> Vec<&'a Executor>) {
        if self.is_done() || !self.has_entries.load(Ordering::SeqCst) {
            return;
        }
        let executors = executors();
        let goal = || executors.iter().map(|it| it.logged()).max().unwrap_or_default();
        let goal = *self.goal.get_or_init(goal);
        let is_done = executors.iter().any(|it| it.partition().epoch() >= goal);
        self.is_done.store(is_done, Ordering::SeqCst);
    }
}
