//! Pages of the audit log, and of the cut-offs. The oldest may lie in memory, and the others lie in the
//! admin partition's archive.

use std::sync::Arc;

use model::{
    ArchiveOffset, AuditEntry, CutoffNumber, CutoffReport, CutoffTotals, MemberId, Record, Sealed,
};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize, Serializer};

use crate::admin::archived_log::List;
use crate::{AuditLog, Partition, ScanResult};

/// A page takes no more entries once it has this many bytes of them.
const ENTRY_BYTES_MAX: usize = 512 << 10;
/// A page takes no more cut-offs once it shows this many positions, or has read this many.
const SHOWN_POSITIONS_MAX: usize = 2_000;
const READ_POSITIONS_MAX: usize = 200_000;

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum AuditRequest {
    Entries {
        after: u64,
        limit: u32,
    },
    /// Without `after`, only the latest. If a member is given, only what that member may see.
    Cutoffs {
        after: Option<CutoffNumber>,
        limit: u16,
        member: Option<MemberId>,
    },
}

/// It is serialized only for its check value, which leaves out what it shares with the partition. Each entry and
/// cut-off there is sealed by itself.
#[derive(Clone, Debug, Serialize)]
pub struct AuditScan {
    request: AuditRequest,
    #[serde(skip)]
    in_memory: AuditLog,
    #[serde(skip)]
    totals_in_memory: RedBlackTreeMapSync<CutoffNumber, Sealed<CutoffTotals>>,
    entries: List,
    cutoffs: List,
    #[serde(serialize_with = "only_its_seal")]
    latest_cutoff: Option<Arc<Sealed<CutoffReport>>>,
}

fn only_its_seal<S: Serializer>(
    report: &Option<Arc<Sealed<CutoffReport>>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    report.as_deref().map(Sealed::check_value).serialize(serializer)
}

impl Partition {
    pub fn plan_audit(&self, request: AuditRequest) -> AuditScan {
        let log = &self.admin.oversight.log;
        AuditScan {
            request,
            in_memory: self.admin.audit_log.clone(),
            totals_in_memory: self.state.payments.cutoff_totals.clone(),
            entries: log.entries.clone(),
            cutoffs: log.cutoffs.clone(),
            latest_cutoff: log.latest_cutoff.clone(),
        }
    }
}

impl AuditScan {
    /// Whose turns the scan takes. Operators share those of the highest number that a member can have.
    pub(crate) fn member(&self) -> MemberId {
        match self.request {
            AuditRequest::Cutoffs { member: Some(member), .. } => member,
            _ => u64::from(u16::MAX).try_into().expect("it is a member's number"),
        }
    }

    pub(crate) fn run(
        &self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
        is_late: &impl Fn() -> bool,
    ) -> Option<ScanResult> {
        match self.request {
            AuditRequest::Entries { after, limit } => {
                self.entries(after, limit, record_at, is_late).map(ScanResult::Audit)
            }
            AuditRequest::Cutoffs { after, limit, member } => {
                self.cutoffs(after, limit, member, record_at, is_late).map(ScanResult::Cutoffs)
            }
        }
    }

    fn entries(
        &self,
        after: u64,
        limit: u32,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
        is_late: &impl Fn() -> bool,
    ) -> Option<Vec<AuditEntry>> {
        let mut page = Vec::from_iter(self.in_memory.entries_after(after).take(limit as usize));
        let places = after.saturating_sub(self.in_memory.entry_count())..self.entries.len();
        let mut bytes = 0;
        for place in places.take(limit as usize - page.len()) {
            let (entry, len) = self.entries.get(place, record_at)?;
            page.push(entry);
            bytes += len;
            if bytes >= ENTRY_BYTES_MAX || is_late() {
                break;
            }
        }
        Some(page)
    }

    fn cutoffs(
        &self,
        after: Option<CutoffNumber>,
        limit: u16,
        member: Option<MemberId>,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
        is_late: &impl Fn() -> bool,
    ) -> Option<Vec<CutoffReport>> {
        let in_memory = self.in_memory.cutoff_count();
        let count = in_memory + self.cutoffs.len();
        let (mut page, mut shown, mut read) = (Vec::new(), 0, 0);
        for place in (after.map_or(count.saturating_sub(1), |it| it.0)..count).take(limit.into()) {
            let number = CutoffNumber(place + 1);
            let report = match (place.checked_sub(in_memory), &self.latest_cutoff) {
                (None, _) => {
                    let report = self.in_memory.cutoff_report(number, member)?;
                    report.with_totals(self.totals_in_memory.get(&number).map(|totals| &**totals))
                }
                (_, Some(latest)) if latest.number == number => latest.part_for(member),
                (Some(place), _) => {
                    let (whole, _) = self.cutoffs.get::<CutoffReport>(place, record_at)?;
                    read += whole.positions.len();
                    whole.part_for(member)
                }
            };
            shown += report.positions.len();
            page.push(report);
            if shown >= SHOWN_POSITIONS_MAX || read >= READ_POSITIONS_MAX || is_late() {
                break;
            }
        }
        Some(page)
    }
}

#[cfg(test)]
mod tests {
    use model::{Cutoff, PartitionId, Placement, check_value_of};

    use super::*;

    const LATEST: AuditRequest = AuditRequest::Cutoffs { after: None, limit: 1, member: None };

    fn partition() -> Partition {
        Partition::new(
            PartitionId(0),
            Placement { key: [0; 16], partitions: 1.try_into().unwrap() },
        )
    }

    #[test]
    fn a_cutoff_that_has_changed_while_its_scan_waited_is_not_shown() {
        let mut scan = partition().plan_audit(LATEST);
        let check = check_value_of(&scan);
        scan.latest_cutoff = Some(Sealed::from(CutoffReport::default()).into());
        assert_ne!(check_value_of(&scan), check, "the change is not noticed");
    }

    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_cutoff_in_which_a_bit_has_flipped_is_not_shown() {
        let (mut partition, cutoff) =
            (partition(), Cutoff { number: CutoffNumber(1), ..Cutoff::default() });
        let log = &mut partition.admin.oversight.log;
        log.push_cutoff(CutoffReport::new(cutoff, None), &mut partition.books.records);
        let latest = Arc::make_mut(log.latest_cutoff.as_mut().unwrap()).corrupt();
        latest.cutoff.positions.insert(7.try_into().unwrap(), Default::default());
        partition.plan_audit(LATEST).run(&mut |_| None, &|| false);
    }
}
