//! Threads that apply the logs of the partitions that are led elsewhere, to keep that work off the
//! event loop.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use ledger::PartitionId;
use node::{ApplyTask, Input};

use crate::inbox::{Arrival, Inbox};

const SHARED_THREADS: u16 = 2;

/// A queue never holds two tasks for one partition, because a task owns the partition's state while
/// it runs.
pub(crate) struct ApplyWorkers {
    inbox: Arc<Inbox>,
    queues: BTreeMap<PartitionId, mpsc::Sender<ApplyTask>>,
}

impl ApplyWorkers {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self { inbox, queues: BTreeMap::new() }
    }

    /// Queues a task. An `urgent` one runs on its partition's own thread, and the others share a
    /// few threads.
    pub fn submit(&mut self, task: ApplyTask, urgent: bool) {
        let own = task.partition();
        let thread = if urgent { own } else { PartitionId(own.0 % SHARED_THREADS) };
        let queue = self.queues.entry(thread).or_insert_with(|| start(self.inbox.clone()));
        queue.send(task).expect("a replayer lives as long as the process");
    }
}

fn start(inbox: Arc<Inbox>) -> mpsc::Sender<ApplyTask> {
    let (queue, tasks) = mpsc::channel::<ApplyTask>();
    crate::spawn("replay", move || {
        for mut task in tasks {
            task.run();
            inbox.push(Arrival::Input(Input::Applied(task)));
        }
    });
    queue
}
