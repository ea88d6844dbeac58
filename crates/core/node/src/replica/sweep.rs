//! One sweep of execution over all the replicas on this node.
//!
//! The replicas go through an epoch's passes side by side, and share their messages by reference. One
//! that lacks a message from another machine waits, and the others go on as far as they can.

use ledger::{Divergence, Executor, PartitionId};

use super::{Replica, Replicas};
use crate::Bounds;
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;

/// The replica that is corrupt, and the proof of that.
pub(crate) type Halt = (PartitionId, Divergence);

/// What some passes have done.
#[derive(Default)]
pub(super) struct Work {
    pub has_advanced: bool,
    /// The size of the epochs that have finished, in transfers.
    pub weight: usize,
    /// How many commands have been decided.
    pub answers: usize,
}

/// Executes until no replica can go on, or until the rest of the node should have a turn. Returns
/// whether there may be more to do.
pub(crate) fn execute(
    replicas: &mut Replicas,
    replicator: &mut ReplicatorProxy,
    bounds: &Bounds,
    outbox: &mut Outbox,
) -> Result<bool, Halt> {
    for replica in replicas.values_mut() {
        replica.take_committed(replicator, outbox).map_err(|why| (replica.id, why))?;
    }
    let mut work = Work::default();
    loop {
        let (weight, answers) = (work.weight, work.answers);
        for replica in replicas.values_mut() {
            replica.execute(&mut work, replicator, outbox).map_err(|why| (replica.id, why))?;
        }
        let mut executors: Vec<_> = replicas.values_mut().map(Replica::executor_mut).collect();
        let has_messages = Executor::share_messages(&mut executors);
        if !std::mem::take(&mut work.has_advanced) && !has_messages {
            return Ok(false);
        }
        // The third pass is half of an epoch's work, and no answer depends on it.
        let is_before_third_pass = work.weight == weight && work.answers > answers;
        if work.weight >= bounds.execute_weight
            || is_before_third_pass && work.answers >= bounds.waiting_answers
        {
            return Ok(true);
        }
    }
}
