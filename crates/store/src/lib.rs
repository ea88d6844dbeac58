//! A node's disk: the log, checkpoints and the archive.
#![allow(unused_variables)]

use std::io::{self, Read, Write};
use std::path::Path;

use ledger::PartitionId;
use node::disk::{Done, Job, Stored};
use replication::NodeId;

/// Whose data a folder holds.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Identity {
    pub cluster: String,
    pub node: String,
}

/// Says what is wrong and what to do about it.
#[derive(Debug, thiserror::Error)]
pub enum Error {}

/// A blocking, authenticated connection whose reads and writes time out.
pub trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// The way to other nodes' stores.
pub trait Peers: Send + Sync + 'static {
    /// The far end is passed to that node's [`Store::serve`].
    fn connect(&self, node: NodeId) -> io::Result<Box<dyn Stream>>;
    /// The partition's other replicas, nearest first.
    fn sources(&self, partition: PartitionId) -> Vec<NodeId>;
}

/// Makes the data folder of one of a new cluster's founders. The folder must be missing or empty.
pub fn format(dir: &Path, identity: &Identity) -> Result<(), Error> {
    todo!()
}

/// Share it through an `Arc`. Dropping it stops its threads and frees the folder.
pub struct Store {}

impl Store {
    /// Both callbacks run on the store's threads and must not block. `on_fatal` is called at most once,
    /// and no job is finished after it.
    pub fn open(
        dir: &Path,
        identity: &Identity,
        partitions: &[PartitionId],
        peers: impl Peers,
        on_done: impl Fn(Done) + Send + Sync + 'static,
        on_fatal: impl Fn(Error) + Send + Sync + 'static,
    ) -> Result<(Self, Stored), Error> {
        todo!()
    }

    /// Never blocks, and never touches the disk.
    pub fn submit(&self, job: Job) {
        todo!()
    }

    /// Answers a peer that called [`Peers::connect`], on the caller's thread. It can take minutes.
    pub fn serve(&self, stream: impl Read + Write) -> io::Result<()> {
        todo!()
    }
}
