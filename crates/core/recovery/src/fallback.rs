//! A replica's older copy of its partition, which it kept before it began to catch up. See
//! [`node::fallbacks`].

use ledger::Epoch;
use node::fallbacks::FallbackId;
use replication::Applied;
use replication::disk::StoredGroup;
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
    /// Adds a fallback, unless the folder has no topology by which to read it.
    pub fn add_fallback(
        &mut self,
        FallbackId { number, grant, .. }: FallbackId,
        stored: StoredGroup,
        checkpoint: Option<(Applied, Epoch)>,
    ) {
        let Some(topology) = &self.disk.topology else { return };
        let (group, (applied, epoch)) = (stored.group, checkpoint.unzip());
        let log = LogSummary::of(topology, group, applied, Some(stored.clone()));
        let epochs =
            Epochs::of(epoch.unwrap_or_default(), &log, &stored.entries, topology.log_cuts());
        self.fallbacks.entry(group).or_default().push(Fallback { number, grant, log, epochs });
    }
}
