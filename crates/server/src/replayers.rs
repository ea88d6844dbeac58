//! A thread for each partition, which applies its log while it is led elsewhere.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use ledger::PartitionId;
use node::{Input, Replay};

use crate::inbox::{Arrival, Inbox};

/// No queue holds more than one replay, since the ledger goes with it.
pub(crate) struct Replayers {
    inbox: Arc<Inbox>,
    queues: BTreeMap<PartitionId, mpsc::Sender<Replay>>,
}

impl Replayers {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self { inbox, queues: BTreeMap::new() }
    }

    pub fn submit(&mut self, replay: Replay) {
        let queue = self.queues.entry(replay.partition()).or_insert_with(|| start(self.inbox.clone()));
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
