//! An operator's change to the cluster's machines.

use serde::{Deserialize, Serialize};

/// It is safe to repeat. `since` is from the status, and says which machine of that name is meant.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum MachineChange {
    /// A new machine takes the name and the replicas of one that is dead. It may be the witness.
    Replace { name: String, since: u64, api: String, peer: String },
    /// Replicas then move to it by themselves.
    Add { name: String, site: String, api: String, peer: String },
    /// Its replicas move away, and then it leaves the list.
    Remove { name: String, since: u64 },
}
