//! Records, once a second, a time before which this node has stored every acknowledged transfer.
//!
//! If the other machines are lost, `meridian recover` tells the members to send again whatever was
//! acknowledged after that time. No answer depends on it.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use node::Node;
use store::Store;

/// It is longer than a replica may lag while it counts as level, and than it takes to notice a dead
/// leader.
const INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct UpToDate {
    /// When the present interval began, on both clocks.
    began: (Instant, Duration),
    /// When the process started, until the first note has been made.
    started: Option<Duration>,
    writer: SyncSender<replication::offline::UpToDate>,
}

impl UpToDate {
    pub fn start(store: Arc<Store>) -> Self {
        let (writer, notes) = mpsc::sync_channel(1);
        // A disk that fails here will also fail the log, which stops the node.
        crate::spawn("up-to-date", move || {
            notes.iter().for_each(|note| drop(store.note_up_to_date(&note)))
        });
        let now = telemetry::unix_time();
        Self { began: (Instant::now(), now), started: Some(now), writer }
    }

    /// A node that has just stalled believes what it heard before that, so the interval then
    /// begins again.
    pub fn follow(&mut self, now: Instant, stood_still: bool, node: &Node) {
        // A recovery counts an emptied node as lost until it has a note, so the first one does not
        // wait for an interval. A node that has caught up has all that came before its start.
        if let Some(started) = self.started
            && let Some(note) =
                node.replicator().up_to_date(started.saturating_sub(INTERVAL).as_secs())
        {
            self.started = None;
            let _ = self.writer.try_send(note);
        }
        if stood_still || now >= self.began.0 + INTERVAL {
            let (_, began) = std::mem::replace(&mut self.began, (now, telemetry::unix_time()));
            let at = began.saturating_sub(INTERVAL).as_secs();
            if let Some(note) = node.replicator().up_to_date(at).filter(|_| !stood_still) {
                let _ = self.writer.try_send(note);
            }
        }
    }
}
