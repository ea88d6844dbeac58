//! A thread for each partition, which applies its log while it is led elsewhere.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use ledger::PartitionId;
use node::{Input, Replay};

use crate::inbox::{Arrival, Inbox};

/// No queue holds more than one replay, since the ledger goes with it.
pub(crate) struct Replayers(BTreeMap<PartitionId, mpsc::Sender<Replay>>);

impl Replayers {
    pub fn start(partitions: impl Iterator<Item = PartitionId>, inbox: &Arc<Inbox>) -> Self {
        let start = |partition| {
            let ((queue, replays), inbox) = (mpsc::channel::<Replay>(), inbox.clone());
            crate::spawn("replay", move || {
                for mut replay in replays {
                    replay.run();
                    inbox.push(Arrival::Input(Input::Replayed(replay)));
                }
            });
            (partition, queue)
        };
        Self(partitions.map(start).collect())
    }

    pub fn submit(&self, replay: Replay) {
        self.0[&replay.partition()].send(replay).expect("a replayer lives as long as the process");
    }
}
