//! The interface to the write-ahead log (WAL), which the caller implements. The byte strings are
//! opaque to it.

use std::collections::BTreeMap;
use std::sync::Arc;

pub use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize, Serializer};

use crate::answer::Relayed;
use crate::claim::Claims;
use crate::codec::decode_first;
use crate::grant::Grant;
use crate::log_id::LogId;
use crate::loss::Loss;
use crate::topology::former_machines::FormerMachines;
use crate::topology::{GroupId, Topology};

/// The [lost end](StoredLog::lost_ends) of a log that is known to have lost its last writes, but not
/// what they held. No replica reaches it, so the disk counts as lost, just as an empty one does. Like
/// an empty one, it stops doing so when its log next grows. The replica has then finished restart
/// recovery, and has stored its vote floor as its lost end. The witness has no entries, so it says
/// when: see [`GroupWrite::forgets_loss`].
pub const UNKNOWN_END: LogId = LogId { term: u64::MAX, index: u64::MAX };

/// A write that must be atomic, and fsynced before it is reported as done. Only one is in flight at
/// a time.
#[derive(Clone, Debug, Default)]
pub struct LogWrite {
    /// Replaces the node's own state, which belongs to no group.
    pub node_state: Option<Vec<u8>>,
    /// Applied in order. A group may appear more than once.
    pub groups: Vec<GroupWrite>,
}

/// One group's part of a write. The fields take effect in the order in which they are declared.
#[derive(Clone, Debug)]
pub struct GroupWrite {
    pub group: GroupId,
    /// Drops every entry.
    pub clear: bool,
    /// Consecutive entries, which replace every stored entry from the first one's index on.
    pub entries: Vec<Entry>,
    /// Drops the entries below this index.
    pub compact_below: Option<u64>,
    /// Replaces the group's state.
    pub state: Vec<u8>,
    /// Drops the group's [lost end](StoredLog::lost_ends), because that state covers what was lost.
    pub forgets_loss: bool,
}

/// Asks for the entries from `from` and below `to`: at least one, and then no more than
/// `bytes_max`. The answer is empty if `from` is no longer stored.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct LogRead {
    pub group: GroupId,
    pub from: u64,
    pub to: u64,
    pub bytes_max: usize,
}

/// Whether a disk must keep fallbacks, which are the older copies that a disaster recovery needs if
/// its site lacks commits. The `node` crate decides which ones.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Fallbacks {
    /// The number of the first grant of the present outage, or of the next. The fallbacks of earlier
    /// grants may be deleted, because the site has caught up since.
    pub outage: u64,
    /// Whether this node's site may lack commits.
    pub are_needed: bool,
}

/// The contents of the write-ahead log when a node starts.
#[derive(Clone, Debug, Default)]
pub struct StoredLog {
    /// Whether this disk was formatted when the cluster was bootstrapped. Any other empty disk must
    /// not start a ledger, because it may have replaced one that held data.
    pub bootstrap: bool,
    pub node_state: Option<Vec<u8>>,
    /// Only the groups for which something was written.
    pub groups: Vec<StoredGroup>,
    /// Where a group's log ended before damage took its last entries. They may have been acknowledged,
    /// so this must outlive restarts, until the log reaches as far again. It may be [`UNKNOWN_END`].
    pub lost_ends: BTreeMap<GroupId, LogId>,
    /// For a group whose entries begin beyond its checkpoint: whatever earlier ones the disk still has from damaged
    /// logs. They may have holes, and need not be of this log at all.
    pub remnants: BTreeMap<GroupId, Remnants>,
}

/// Entries by their indexes.
pub type Remnants = BTreeMap<u64, Entry>;

impl StoredLog {
    pub fn topology(&self) -> Option<Topology> {
        NodeState::decode(self.node_state.as_deref()).topology.as_deref().cloned()
    }
}

#[derive(Clone, Debug)]
pub struct StoredGroup {
    pub group: GroupId,
    pub state: Vec<u8>,
    /// Every stored entry from the index of the group's checkpoint on, that one included, or all of
    /// them if there is no checkpoint. They are consecutive, but after damage they may begin later.
    pub entries: Vec<Entry>,
}

impl StoredGroup {
    /// The write that makes this the group's whole log.
    pub fn into_write(self) -> GroupWrite {
        let Self { group, state, entries } = self;
        GroupWrite { group, clear: true, entries, compact_below: None, state, forgets_loss: false }
    }
}

/// What a node stores that belongs to no group.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct NodeState {
    pub grant: Grant,
    pub claims: Claims,
    /// `None` until the first write.
    pub topology: Option<Arc<Topology>>,
    /// What a data node knows of its peers' answers, which shows whether one has been reverted.
    pub answers: Arc<[Relayed]>,
    /// It follows a tag, and is left out while it is empty.
    #[serde(
        skip_deserializing,
        skip_serializing_if = "FormerMachines::is_empty",
        serialize_with = "tag_former_machines"
    )]
    pub former_machines: Arc<FormerMachines>,
    /// Without either, the state has the bytes of data format 20.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub loss: Option<Loss>,
}

/// Whether a site holds the grant in this [`LogWrite::node_state`], which begins with it.
pub fn is_grant_held(node_state: &[u8]) -> bool {
    postcard::from_bytes(node_state).is_ok_and(|grant: Grant| grant.holder().is_some())
}

impl NodeState {
    pub fn decode(bytes: Option<&[u8]>) -> Self {
        let (state, rest): (Self, _) = bytes.map(decode_first).unwrap_or_default();
        let (former_machines, rest) =
            rest.strip_prefix(&[FORMER_MACHINES]).map_or((Arc::default(), rest), decode_first);
        // The first byte is the tag of the option.
        Self { former_machines, loss: rest.get(1..).map(Loss::decode), ..state }
    }
}

/// It is not the tag of an option, so it cannot be the first byte of a loss.
const FORMER_MACHINES: u8 = 2;

fn tag_former_machines<S: Serializer>(machines: &FormerMachines, to: S) -> Result<S::Ok, S::Error> {
    (FORMER_MACHINES, machines).serialize(to)
}
