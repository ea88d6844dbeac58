//! A thread for each partition, which applies its log while it is led elsewhere.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use ledger::PartitionId;
use node::{Input, Replay};

use crate::inbox::{Arrival, Inbox};

const SHARED_THREADS: u16 = 2;

/// No queue holds more than one replay of a partition, since the ledger goes with it.
pub(crate) struct ApplyWorkers {
    inbox: Arc<Inbox>,
    queues: BTreeMap<PartitionId, mpsc::Sender<Replay>>,
}

impl ApplyWorkers {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self { inbox, queues: BTreeMap::new() }
    }

    /// Unless it is `urgent`, it shares a few threads with the other partitions.
    pub fn submit(&mut self, task: Replay, urgent: bool) {
        let own = task.partition();
        let thread = if urgent { own } else { PartitionId(own.0 % SHARED_THREADS) };
        let queue = self.queues.entry(thread).or_insert_with(|| start(self.inbox.clone()));
        queue.send(task).expect("a replayer lives as long as the process");
    }
}

fn start(inbox: Arc<Inbox>) -> mpsc::Sender<Replay> {
    let (queue, tasks) = mpsc::channel::<Replay>();
    crate::spawn("replay", move || {
        for mut task in tasks {
            task.run();
            inbox.push(Arrival::Input(Input::Replayed(task)));
        }
    });
    queue
}
