//! What `status` shows of old history's way to object storage.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The state of a node that has object stores.
#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct HistoryStatus {
    /// How much of its archives is on its disk, and how much should be.
    pub local_bytes: u64,
    pub keep_local_bytes: u64,
    /// How much of them is in the stores.
    pub uploaded_bytes: u64,
    /// Why its uploads and deletions have been held up, as text for an operator.
    pub waiting_for: Vec<String>,
    pub objects: ObjectsStatus,
}

/// What a node has found in the stores. Each looks after the objects of the partitions that it leads.
#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct ObjectsStatus {
    pub stores: Vec<StoreStatus>,
    /// How many objects some store is known to lack, or to have damaged.
    pub short: u64,
    /// How many of those no store has.
    pub lost: u64,
    /// What is wrong with one of them, and with a lost one if there is any.
    pub example: Option<String>,
    /// How much of the stores' records its ID indexes lack. Until that is 0, other replicas answer its lookups.
    #[serde(default)]
    pub unindexed_bytes: u64,
}

#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct StoreStatus {
    pub name: String,
    /// Why the node cannot use it, if it cannot.
    pub fault: Option<String>,
}

impl HistoryStatus {
    /// Deletion waits for checkpoints, so a small `keep_local` is always exceeded by up to this.
    const USUAL_EXCESS_BYTES: u64 = 10_000_000_000;

    /// Whether far more of the history is on the disk than should be.
    pub fn is_behind(&self) -> bool {
        self.local_bytes / 2 > self.keep_local_bytes.max(Self::USUAL_EXCESS_BYTES)
    }

    /// Sentences for an operator about the node with this name.
    pub(crate) fn warnings(&self, node: &str) -> Vec<String> {
        let ObjectsStatus { stores, short, lost, example, unindexed_bytes } = &self.objects;
        let faults = stores.iter().filter_map(|StoreStatus { name, fault }| {
            Some(format!("for {node}, the object store {name} {}", fault.as_ref()?))
        });
        let example = example.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
        let lacking = (*short > 0).then(|| {
            format!("{node} knows {short} objects that lack a copy, and {lost} of them have none{example}")
        });
        let behind = self.is_behind().then(|| {
            let reasons = self.waiting_for.iter().map(|it| format!("; {it}")).collect::<String>();
            format!(
                "{node} keeps {} GB of history on its disk{reasons}",
                self.local_bytes / 1_000_000_000
            )
        });
        let unindexed = (*unindexed_bytes > 0).then(|| {
            let megabytes = unindexed_bytes.div_ceil(1_000_000);
            format!("{node} is rebuilding its ID index, which lacks {megabytes} MB of old history")
        });
        faults.chain(lacking).chain(unindexed).chain(behind).collect()
    }
}
