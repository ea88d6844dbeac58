//! How a store reaches the stores of other nodes. The server provides the connections.

use std::io::{self, Read, Write};

use ledger::PartitionId;
use replication::NodeId;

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
