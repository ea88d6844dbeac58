//! A thread for each partition, which applies its log while it is led elsewhere.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use ledger::PartitionId;
use node::{Input, Replay};

use crate::inbox::{Arrival, Inbox};

const THREADS_AT_LEISURE: u16 = 2;

/// No queue holds more than one replay of a partition, since the ledger goes with it.
pub(crate) struct Replayers {
    inbox: Arc<Inbox>,
    queues: BTreeMap<PartitionId, mpsc::Sender<Replay>>,
}

impl Replayers {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self { inbox, queues: BTreeMap::new() }
    }

    /// Unless it is `urgent`, it shares a few threads with the other partitions.
    pub fn submit(&mut self, replay: Replay, urgent: bool) {
        let own = replay.partition();
        let thread = if urgent { own } else { PartitionId(own.0 % THREADS_AT_LEISURE) };
        let queue = self.queues.entry(thread).or_insert_with(|| start(self.inbox.clone()));
        queue.send(replay).expect("a replayer lives as long as the process");
    }
}

fn start(inbox: Arc<Inbox>) -> mpsc::Sender<Replay> {
    let (queue, replays) = mpsc::channel::<Replay>();
    crate::spawn("replay", move || {
        for mut replay in replays {
            replay.run();
            inbox.push(Arrival::Input(Input::Replayed(replay)));
        }
    });
    queue
}
