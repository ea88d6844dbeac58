//! Records, once a second, a time before which this node has stored every acknowledged transfer.
//!
//! If the other machines are lost, `meridian recover` tells the members to send again whatever was acknowledged
//! after that time. No answer depends on it.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use node::Node;
use store::Store;

/// It is longer than a replica may lag while it counts as level, and than it takes to notice a dead leader.
const INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct UpToDate {
    /// When the present interval began, on both clocks.
    began: (Instant, Duration),
    writer: SyncSender<u64>,
}

impl UpToDate {
    pub fn start(store: Arc<Store>) -> Self {
        let (writer, times) = mpsc::sync_channel(1);
        // A disk that fails here will also fail the log, which stops the node.
        crate::spawn("up-to-date", move || times.iter().for_each(|time| drop(store.note_up_to_date(time))));
        Self { began: (Instant::now(), monitor::unix_time()), writer }
    }

    /// A node that has just stood still believes what it heard before that, so the interval then begins again.
    pub fn follow(&mut self, now: Instant, stood_still: bool, node: &Node) {
        if stood_still || now >= self.began.0 + INTERVAL {
            let (_, began) = std::mem::replace(&mut self.began, (now, monitor::unix_time()));
            if !stood_still && node.replicator().is_up_to_date() {
                let _ = self.writer.try_send(began.saturating_sub(INTERVAL).as_secs());
            }
        }
    }
}
