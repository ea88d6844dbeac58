//! The whole audit log and every cut-off, as read from a partition and its archive.

use ledger::{
    AdminOpId, ArchiveOffset, AuditAction, AuditEntry, AuditRequest, Cutoff, CutoffNumber,
    Partition, Record, Scan, ScanResult,
};

use crate::failure::fail;

#[derive(Default)]
pub struct AuditTrail {
    pub entries: Vec<AuditEntry>,
    pub cutoffs: Vec<Cutoff>,
}

impl AuditTrail {
    /// Reads what has been written since the last call.
    pub fn follow(&mut self, ledger: &Partition, archive: &[u8]) {
        loop {
            let (entries, cutoffs) = (self.entries.len() as u64, self.cutoffs.len() as u64);
            let request = if entries < ledger.admin().audit_entry_count() {
                AuditRequest::Entries { after: entries, limit: u32::MAX }
            } else if cutoffs < ledger.admin().audited_cutoff().0 {
                AuditRequest::Cutoffs { after: Some(CutoffNumber(cutoffs)), limit: 1, member: None }
            } else {
                return;
            };
            let mut record_at =
                |at: ArchiveOffset| Some(Record::decode(archive.get(at.0 as usize..)?, at).ok()?.0);
            match Scan::Audit(ledger.plan_audit(request).into()).run(&mut record_at) {
                Some(ScanResult::Audit(page)) if !page.is_empty() => self.entries.extend(page),
                Some(ScanResult::Cutoffs(mut page)) => self.cutoffs.push(page.remove(0).cutoff),
                _ => fail!(Unsafe, "the archive has no answer to {request:?}"),
            }
        }
    }

    pub fn outcome(&self, id: AdminOpId) -> Option<&AuditAction> {
        let mut actions = self.entries.iter().map(|entry| &entry.action);
        actions.find(|action| action.admin_op().is_some_and(|it| it.0 == id))
    }

    pub fn cutoff(&self, number: CutoffNumber) -> Option<&Cutoff> {
        self.cutoffs.get(number.0 as usize - 1)
    }
}
