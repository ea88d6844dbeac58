//! Dates the openings of accounts by the cut-offs, for statements.

use model::{ArchiveOffset, CutoffNumber};
use serde::{Deserialize, Serialize};

/// For each cut-off in whose period accounts were opened, where the first of those openings is in
/// the archive. An opening's own record does not say which cut-off it belongs to.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct FirstOpenings(Vec<(CutoffNumber, ArchiveOffset)>);

impl FirstOpenings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, cutoff: CutoffNumber, at: ArchiveOffset) {
        if self.0.last().is_none_or(|&(last, _)| last < cutoff) {
            self.0.push((cutoff, at));
        }
    }

    /// The first opening that this cut-off does not include, if there is one.
    pub(crate) fn after(&self, cutoff: CutoffNumber) -> Option<ArchiveOffset> {
        self.0.get(self.0.partition_point(|&(it, _)| it <= cutoff)).map(|&(_, at)| at)
    }
}
