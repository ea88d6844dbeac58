//! One sweep of execution over all the replicas on this node.
//!
//! The replicas go through an epoch's passes side by side, and share their messages by reference. One
//! that lacks a message from another machine waits, and the others go on as far as they can.
//!
//! Replicas that have much to do, under a high load or in a restart or an import, are handed to the host, which
//! may run them on several threads at once. Each then has its own log and its own outbox, and the outboxes are joined in the order of the
//! partitions. So nothing depends on how the threads are scheduled.

use ledger::{Divergence, Executor, PartitionId};

use super::{Replica, Replicas};
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;
use crate::{Bounds, Tuning, group};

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

impl Work {
    /// Adds one of several shares that began when the weight was `before`. Only the longest counts towards the
    /// weight, however many threads have run them, so that nothing depends on the threads.
    fn add_share(&mut self, before: usize, share: Self) {
        self.has_advanced |= share.has_advanced;
        self.answers += share.answers;
        self.weight = self.weight.max(before + share.weight);
    }
}

/// One replica's share of a sweep. It owns all that it needs, so any thread may run it.
pub struct Chore {
    replica: Replica,
    replicator: ReplicatorProxy,
    outbox: Outbox,
    work: Work,
    result: Result<(), Divergence>,
}

/// How replicas with much to do are run. The core has no threads, so its host lends it some.
#[derive(Clone, Copy)]
pub struct RunSideBySide {
    /// Runs the work and returns true, if the host would use only the calling thread for it. That saves taking each
    /// replica apart from the node, and still lets the host measure whether it needs more threads.
    pub try_alone: fn(&mut dyn FnMut()) -> bool,
    /// Otherwise this runs all the chores, and returns them in any order.
    pub run_chores: fn(Vec<Chore>) -> Vec<Chore>,
}

impl Chore {
    /// Its partition's number. Chores that have the same one use the same memory.
    pub fn place(&self) -> usize {
        self.replica.id.index()
    }

    pub fn run(mut self) -> Self {
        let Self { replica, replicator, outbox, work, result } = &mut self;
        *result = replica.execute_share(work, replicator, outbox);
        self
    }
}

/// Executes until no replica can go on, or until the rest of the node should have a turn. Returns
/// whether there may be more to do.
pub(crate) fn execute(
    replicas: &mut Replicas,
    replicator: &mut ReplicatorProxy,
    tuning: &Tuning,
    run_side_by_side: RunSideBySide,
    outbox: &mut Outbox,
) -> Result<bool, Halt> {
    for replica in replicas.values_mut() {
        replica.take_committed(replicator, outbox).map_err(|why| (replica.id, why))?;
    }
    let (bounds, mut work) = (&tuning.bounds, Work::default());
    // A node that has fallen a little behind has the receipts of the epochs that it must execute. If it read them, it
    // would have more work than the nodes that keep up, and would fall further behind.
    let mut defers_receipts = !outbox.is_apart;
    loop {
        for replica in replicas.values_mut() {
            let is_far_behind = replica.has_enough_to_replay();
            replica.executor.defer_receipts(defers_receipts && !is_far_behind);
        }
        let (weight, answers) = (work.weight, work.answers);
        let busy = worth_sharing_out(replicas, replicator, bounds);
        for replica in replicas.values_mut().filter(|replica| !busy.contains(&replica.id)) {
            if replica.execute(&mut work, replicator, outbox).map_err(|it| (replica.id, it))? {
                replica.serve_waiting_requests(outbox);
            }
        }
        if !busy.is_empty() {
            execute_side_by_side(&busy, replicas, &mut work, replicator, run_side_by_side, outbox)?;
        }
        let mut executors: Vec<_> = replicas.values_mut().map(Replica::executor_mut).collect();
        let has_messages = Executor::share_messages(&mut executors);
        if !std::mem::take(&mut work.has_advanced) && !has_messages {
            // The replicas cannot help each other any further, so only a receipt could.
            let has_receipts = replicas.values().any(|it| it.executor.has_unread_receipt());
            if std::mem::take(&mut defers_receipts) && has_receipts {
                continue;
            }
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

/// The replicas that can go on, if they are several and have enough to do between them.
fn worth_sharing_out(
    replicas: &Replicas,
    replicator: &ReplicatorProxy,
    bounds: &Bounds,
) -> Vec<PartitionId> {
    let ready = replicas.values().filter_map(|it| Some((it.id, it.weight_at_hand(replicator)?)));
    let weights = ready.clone().map(|(_, weight)| weight);
    let beside_the_longest = weights.clone().sum::<usize>() - weights.max().unwrap_or(0);
    if beside_the_longest < bounds.threaded_weight {
        return Vec::new();
    }
    ready.map(|(id, _)| id).collect()
}

fn execute_side_by_side(
    busy: &[PartitionId],
    replicas: &mut Replicas,
    work: &mut Work,
    replicator: &mut ReplicatorProxy,
    run_side_by_side: RunSideBySide,
    outbox: &mut Outbox,
) -> Result<(), Halt> {
    let (before, mut outcome) = (work.weight, Ok(()));
    let mut one_by_one = || {
        outcome =
            replicas.values_mut().filter(|it| busy.contains(&it.id)).try_for_each(|replica| {
                let mut done = Work::default();
                replica
                    .execute_share(&mut done, replicator, outbox)
                    .map_err(|why| (replica.id, why))?;
                replica.serve_waiting_requests(outbox);
                work.add_share(before, done);
                Ok(())
            });
    };
    if (run_side_by_side.try_alone)(&mut one_by_one) {
        return outcome;
    }

    let chore = |&id: &PartitionId| Chore {
        replica: replicas.remove(&id).expect("each busy replica is listed once"),
        replicator: replicator.lend(group(id)),
        outbox: outbox.branch(),
        work: Work::default(),
        result: Ok(()),
    };
    let mut chores = (run_side_by_side.run_chores)(busy.iter().map(chore).collect());
    chores.sort_unstable_by_key(|it| it.replica.id);
    for Chore { replica, replicator: lent, outbox: branch, work: done, result } in chores {
        let replica = replicas.entry(replica.id).or_insert(replica);
        replicator.take_back(group(replica.id), lent);
        outcome = outcome.and(result.map_err(|why| (replica.id, why)));
        if outcome.is_err() {
            continue;
        }
        outbox.join(branch);
        replica.serve_waiting_requests(outbox);
        work.add_share(before, done);
    }
    outcome
}

impl Replica {
    /// How much it can execute now, if anything.
    fn weight_at_hand(&self, replicator: &ReplicatorProxy) -> Option<usize> {
        let replay = self.has_enough_to_replay().then_some(self.bounds.threaded_weight);
        let weight = replay.max(self.executor.weight_of_next_pass());
        weight.filter(|_| !self.is_archive_behind(replicator))
    }

    /// Executes one epoch, or up to a whole poll's work from receipts. It begins no further epoch that
    /// it might not finish, because scans are planned only between epochs.
    fn execute_share(
        &mut self,
        work: &mut Work,
        replicator: &mut ReplicatorProxy,
        outbox: &mut Outbox,
    ) -> Result<(), Divergence> {
        while self.execute(work, replicator, outbox)?
            && self.has_enough_to_replay()
            && work.weight < self.bounds.execute_weight
        {}
        Ok(())
    }
}
