//! Whether a standby's cut is part of the survivors' history.
//!
//! An epoch's number does not show that: disks that have gone back use the same numbers again. A partition's receipt
//! of the cut's epoch does, since its digest covers all that came before. Once the log has dropped that receipt, the
//! archive does: the cut's digest, chained through the later records, must arrive at the checkpoint's.

use ledger::{ArchiveDigest, ArchiveOffset, Epoch, ExecutionDigest};
use replication::GroupId;
use replication::disk::StoredLog;
use serde::{Deserialize, Serialize};

use crate::{Folder, Folders, StandbyCut};

/// One partition at the end of a cut's epoch.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct CutPart {
    pub digest: ExecutionDigest,
    pub archive_end: ArchiveOffset,
    pub archive_digest: ArchiveDigest,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Lineage {
    Same,
    Other,
    Unproved,
}

impl StandbyCut {
    pub fn parts(&self) -> impl Iterator<Item = (GroupId, &CutPart)> {
        (0..).map(GroupId).zip(&self.parts)
    }

    /// From the survivors' answers to [`crate::Step::FindCut`]. Those that contradict each other prove nothing.
    pub(crate) fn lineage(&self, answers: &Folders) -> Lineage {
        let of_part = |(group, _): (GroupId, _)| {
            let is_said = |has| answers.values().any(|it| it.has_cut.get(&group) == Some(&has));
            match (is_said(true), is_said(false)) {
                (true, false) => Lineage::Same,
                (false, true) => Lineage::Other,
                _ => Lineage::Unproved,
            }
        };
        let parts = Vec::from_iter(self.parts().map(of_part));
        let worst = [Lineage::Other, Lineage::Unproved].into_iter().find(|it| parts.contains(it));
        worst.unwrap_or(Lineage::Same)
    }
}

impl Folder {
    /// The digest in this ledger's receipt of the epoch, if `log`, which is this folder's, has that.
    pub fn digest_in(
        &self,
        log: &StoredLog,
        group: GroupId,
        epoch: Epoch,
    ) -> Option<ExecutionDigest> {
        let cuts = self.disk.topology.as_ref()?.log_cuts();
        let (first_term, last) =
            (cuts.last().map_or(0, |cut| cut.term), self.disk.logs.get(&group)?.last);
        let stored = log.groups.iter().find(|it| it.group == group)?.entries.iter().rev();
        stored
            .filter(|it| it.term >= first_term && it.index <= last.index && !it.data.is_empty())
            .find_map(|it| {
                let entry = node::entry::decode(&it.data, it.term, cuts);
                entry.receipts.iter().find(|it| it.epoch == epoch).map(|it| it.digest())
            })
    }
}
