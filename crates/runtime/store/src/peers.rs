//! How a store reaches the stores of other nodes. The server provides the connections.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::time::{Duration, Instant};

use ledger::PartitionId;
use parking_lot::Mutex;
use replication::NodeId;

/// A peer that has taken this long to fail is asked last, for that long.
const SLOW_FAILURE: Duration = Duration::from_secs(1);
const DEMOTION: Duration = Duration::from_secs(60);

/// A blocking, authenticated connection whose reads and writes time out.
pub trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// Opens connections to other nodes' stores.
pub trait Peers: Send + Sync + 'static {
    /// The far end is passed to that node's [`Store::serve`](crate::Store::serve).
    fn connect(&self, node: NodeId) -> io::Result<Box<dyn Stream>>;
    /// The partition's other replicas, nearest first.
    fn sources(&self, partition: PartitionId) -> Vec<NodeId>;
}

/// Orders the sources of work that is done in many short requests. A peer that is frozen, or whose disk hangs,
/// would otherwise cost each of them a timeout.
#[derive(Default)]
pub(crate) struct Sources {
    demoted_until: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Sources {
    pub fn in_order(&self, mut nearest_first: Vec<NodeId>) -> Vec<NodeId> {
        let (demoted_until, now) = (self.demoted_until.lock(), Instant::now());
        nearest_first.sort_by_key(|node| demoted_until.get(node).filter(|&&until| now < until));
        nearest_first
    }

    pub fn note_failure(&self, node: NodeId, asked_at: Instant) {
        if asked_at.elapsed() >= SLOW_FAILURE {
            self.demoted_until.lock().insert(node, Instant::now() + DEMOTION);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_has_let_a_request_time_out_is_asked_last() {
        let (sources, nodes) = (Sources::default(), |it: [u8; 3]| it.map(NodeId));
        sources.note_failure(NodeId(1), Instant::now() - SLOW_FAILURE);
        assert_eq!(sources.in_order(nodes([1, 3, 2]).into()), nodes([3, 2, 1]));
    }
}
