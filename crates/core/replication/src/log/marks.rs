//! What identifies the history of a log that has a gap before it: see `replica::stranded`.

use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::log::history::{Fingerprint, History};
use crate::log::samples::LastSamples;
use crate::log_id::LogId;

/// A log's last commit and last entry, each with the fingerprint of its term, and the samples up to
/// that commit.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Marks(pub [(LogId, Fingerprint); 2], pub LastSamples);

impl Marks {
    pub(crate) fn of(log: &Log, committed: u64) -> Self {
        let mark = |id: LogId| Some((id, log.history().fingerprint(id.term)?));
        Self(
            [log.position(committed), Some(log.last())]
                .map(|it| it.and_then(mark).unwrap_or_default()),
            log.last_samples(committed),
        )
    }

    pub fn committed(self) -> LogId {
        self.0[0].0
    }

    /// Whether they are from before a disaster recovery in term `recovered_in`, which may have given their
    /// entries up.
    pub fn predate(self, recovered_in: u64) -> bool {
        self.0[1].0.term < recovered_in
    }

    /// As [`Self::contradict`], but it also compares payloads that both logs have committed. The two
    /// histories of a leader that was reverted with its memory differ in nothing else.
    pub(crate) fn contradict_log(&self, log: &Log, theirs: LogId, recovered_in: u64) -> bool {
        let index = self.committed().index;
        let are_comparable = index <= theirs.index && !self.predate(recovered_in);
        self.contradict(log.history(), theirs, recovered_in)
            || are_comparable && self.1.differ_from(&log.last_samples(index))
    }

    /// Whether a log that is committed through `theirs` has replaced the marked commit, or got one of the
    /// marked terms from another leader. Marks that predate a disaster recovery are excused.
    pub fn contradict(&self, history: &History, theirs: LogId, recovered_in: u64) -> bool {
        let committed = self.committed();
        let is_replaced = if committed.index <= theirs.index {
            !history.has(committed)
        } else {
            committed.term < theirs.term
        };
        let differs = |&(id, fingerprint): &(LogId, _)| history.differs_in(id.term, fingerprint);
        !self.predate(recovered_in) && (is_replaced || self.0.iter().any(differs))
    }
}
