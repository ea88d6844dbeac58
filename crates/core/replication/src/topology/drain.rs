//! Planned maintenance: nodes that are drained or shutting down, and a site that is evicted.
//!
//! These are only preferences. They say who should lead, vote or hold the grant, among the choices
//! that the safety rules allow anyway. Nodes that disagree about them can lose time, but never
//! data.
//!
//! Invariant: whatever a node does because of maintenance, a false alarm of the failure detector
//! could also have made it do.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::topology::Site;

/// The drains and the eviction that operators have requested, as far as this node has heard.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Maintenance {
    /// The names of the drained nodes.
    pub drained: BTreeSet<String>,
    pub evicted: Option<Site>,
    /// The witness evicts a site with which commits stay slower than this. `None` forbids that.
    pub eviction_threshold: Option<Duration>,
}

impl Default for Maintenance {
    fn default() -> Self {
        let eviction_threshold = Some(Duration::from_millis(100));
        Self { drained: BTreeSet::new(), evicted: None, eviction_threshold }
    }
}

impl fmt::Display for Maintenance {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let drained = self.drained.iter().map(String::as_str).collect::<Vec<_>>().join(", ");
        match (drained.as_str(), self.evicted) {
            ("", None) => write!(formatter, "nothing is drained or evicted any more"),
            ("", Some(site)) => write!(formatter, "an operator has evicted site {site}"),
            (_, None) => write!(formatter, "an operator has drained {drained}"),
            (_, Some(site)) => {
                write!(formatter, "an operator has drained {drained}, and evicted site {site}")
            }
        }?;
        match self.eviction_threshold {
            usual if usual == Self::default().eviction_threshold => Ok(()),
            Some(time) => write!(formatter, "; a site is evicted if commits stay over {time:?}"),
            None => write!(formatter, "; no site is evicted for being slow"),
        }
    }
}

/// How far a node is from normal service. Roles go to the nodes whose state is earliest in this
/// list.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum DrainState {
    #[default]
    Serving,
    /// The node has found itself far slower than the others, and acts as if it were drained.
    Sidelined,
    /// The node still replicates the logs, but it leads, votes and takes calls only where no other
    /// node can.
    Drained,
    Stopping,
    /// The node has sent its last heartbeat, and counts as down without waiting for the failure
    /// timeout.
    Stopped,
}
