//! A replica's older copy of its partition, which it kept before it began to catch up. See
//! [`node::fallbacks`].

use std::sync::Arc;

use node::fallbacks::{FallbackId, StoredFallback};
use replication::Topology;
use replication::disk::StoredLog;
use replication::offline::LogSummary;
use serde::{Deserialize, Serialize};

use crate::{Epochs, Folder};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Fallback {
    /// These two are those of its [`FallbackId`].
    pub number: u64,
    pub grant: u64,
    pub log: LogSummary,
    pub epochs: Epochs,
}

impl Folder {
    /// Adds the fallbacks, unless neither they nor the folder have a topology by which to read them.
    pub fn add_fallbacks(&mut self, fallbacks: Vec<StoredFallback>) {
        let topologies = fallbacks.iter().filter_map(|it| {
            StoredLog { node_state: it.node_state.clone(), ..StoredLog::default() }.topology()
        });
        self.topology_of_fallbacks = topologies.max_by_key(|it| it.version()).map(Arc::new);
        let Some(topology) = self.newest_topology().cloned() else { return };
        for StoredFallback { id, log: stored, checkpoint, .. } in fallbacks {
            let (group, (applied, epoch)) = (stored.group, checkpoint.unzip());
            let log = LogSummary::of(&topology, group, applied, Some(stored.clone()));
            let epochs =
                Epochs::of(epoch.unwrap_or_default(), &log, &stored.entries, topology.log_cuts());
            let FallbackId { number, grant, .. } = id;
            self.fallbacks.entry(group).or_default().push(Fallback { number, grant, log, epochs });
        }
    }

    /// The fallbacks' topology is newer than the disk's only if the node has lost its log.
    pub(crate) fn newest_topology(&self) -> Option<&Arc<Topology>> {
        self.disk.topology.iter().chain(&self.topology_of_fallbacks).max_by_key(|it| it.version())
    }

    /// Whether the fallbacks can stand in for a log that is lost, in the ledger that has this topology.
    /// They must have stored their own, which has the machines that their entries name. And they must have
    /// been read with the cut of every earlier recovery, or they would bring back what one gave up.
    pub(crate) fn has_fallbacks_for(&self, topology: &Topology) -> bool {
        self.topology_of_fallbacks.is_some()
            && self.newest_topology().is_some_and(|it| it.log_cuts() == topology.log_cuts())
    }
}
