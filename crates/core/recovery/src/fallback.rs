//! A replica's older copy of its partition, which it kept before it began to catch up. See
//! [`replication::disk::Fallbacks`].

use ledger::Epoch;
use replication::disk::StoredGroup;
use replication::offline::{LogSummary, UpToDate};
use replication::{Applied, GroupId};
use serde::{Deserialize, Serialize};

use crate::{Epochs, Folder};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Fallback {
    /// The number of the grant under which it was made.
    pub grant: u64,
    pub log: LogSummary,
    pub epochs: Epochs,
    /// The node's note as it was when the fallback was made. A later one speaks for entries that
    /// this log lacks.
    pub up_to_date: Option<UpToDate>,
}

impl Fallback {
    /// Like [`Folder::up_to_date_at`].
    pub(crate) fn up_to_date_at(&self, group: GroupId) -> Option<u64> {
        let noted = self.up_to_date.as_ref()?;
        (*noted.stored.get(&group)? <= self.log.last.index).then_some(noted.at)
    }
}

impl Folder {
    /// Adds a fallback, unless the folder has no topology by which to read it.
    pub fn add_fallback(
        &mut self,
        grant: u64,
        stored: StoredGroup,
        checkpoint: Option<(Applied, Epoch)>,
        up_to_date: Option<UpToDate>,
    ) {
        let Some(topology) = &self.disk.topology else { return };
        let (group, (applied, epoch)) = (stored.group, checkpoint.unzip());
        let log = LogSummary::of(topology, group, applied, Some(stored.clone()));
        let epochs =
            Epochs::of(epoch.unwrap_or_default(), &log, &stored.entries, topology.log_cuts());
        self.fallbacks.entry(group).or_default().push(Fallback { grant, log, epochs, up_to_date });
    }
}
