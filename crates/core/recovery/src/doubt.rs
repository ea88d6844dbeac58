//! The kept epochs that the lost machines may have replaced, and the requests in them.
//!
//! Their senders must say [what they were told](ledger::Told). Which epochs they are depends on all the
//! logs, and a folder's report cannot hold every request, so these are read in a step of their own.

use std::ops::RangeInclusive;

use ledger::{Command, Epoch, Intent};
use node::fallbacks::StoredFallback;
use replication::disk::StoredLog;
use replication::{GroupId, LogCut};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Doubt {
    pub(crate) epochs: RangeInclusive<Epoch>,
    pub(crate) logs: Vec<KeptLog>,
    pub(crate) earlier_cuts: Vec<LogCut>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct KeptLog {
    pub machine: String,
    pub group: GroupId,
    /// Its number, if the log is a fallback's.
    pub fallback: Option<u64>,
}

impl Doubt {
    /// The requests with final outcomes, in those kept logs that are on the machine `name`.
    pub fn requests(
        &self,
        name: &str,
        log: &StoredLog,
        fallbacks: &[StoredFallback],
    ) -> Vec<Intent> {
        let present = log.groups.iter().map(|it| (it, None));
        let copies = present.chain(fallbacks.iter().map(|it| (&it.log, Some(it.id.number))));
        let kept = copies.filter(|&(log, fallback)| {
            self.logs.contains(&KeptLog { machine: name.into(), group: log.group, fallback })
        });
        let stored = kept.flat_map(|(log, _)| &log.entries).filter(|it| !it.data.is_empty());
        let entries = stored.map(|it| node::entry::decode(&it.data, it.term, &self.earlier_cuts));
        let entries = Vec::from_iter(entries.filter(|it| self.epochs.contains(&it.epoch)));
        let requests = entries.iter().flat_map(|it| &it.commands).flat_map(Command::intents);
        requests.filter(Intent::has_final_outcome).collect()
    }
}
