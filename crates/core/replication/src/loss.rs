//! The finding that the ledger has had two histories, so that acknowledged transfers may be missing from it.
//!
//! The node whose disk shows that may be emptied or removed, and the members would then never be told. So every data
//! node stores the finding, and passes it on in its heartbeats. The witness has no part in it.
//!
//! Invariant: only a disaster recovery ends it, and that recovery announces the loss.
//!
//! See "Two histories" in docs/design/replication.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Loss {
    /// The machines that were added only in the lost history. They have no ID in this one.
    pub strangers: BTreeSet<String>,
}
