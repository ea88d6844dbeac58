//! An operator's change to the cluster's machines.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// An idempotent change to the list of machines.
///
/// `since` is copied from the machine's status, and says which machine of that name is meant.
/// Without it, a repeated request could replace the replacement. `api` is the HOST:PORT for members,
/// and `peer` that for the other nodes.
#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum MachineChange {
    /// Gives the name and the replicas of a dead machine to a new one. The witness can be replaced
    /// too.
    Replace {
        name: String,
        since: u64,
        api: String,
        peer: String,
        /// Other machines that you know to be stopped. A site that serves alone and has lost the witness replaces
        /// no machine outside itself unless this names all that it cannot reach of the other site.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        stopped: Vec<String>,
    },
    /// Adds a machine to a site. Replicas then move to it automatically.
    Add {
        name: String,
        #[schemars(extend("enum" = ["a", "b"]))]
        site: String,
        api: String,
        peer: String,
    },
    /// Moves a machine's replicas away, and then removes it from the topology.
    Remove { name: String, since: u64 },
}
