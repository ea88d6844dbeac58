//! Rebuilds a partition from its part of a backup cut, by recomputing its accounts from the archive.

use model::{
    AccountId, ArchiveDigest, ArchiveOffset, AuditAction, CutoffNumber, DamagedRecord, Record,
};

use crate::books::account_table::{AccountTable, Row};
use crate::{BackupCut, Partition};

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum BadCut {
    #[error(transparent)]
    Damaged(#[from] DamagedRecord),
    #[error(
        "account {0} is opened twice, is used before it is opened, or has a posting that does not follow its last"
    )]
    Account(AccountId),
    #[error("the archive's records do not match those recorded in the backup cut")]
    OtherRecords,
    #[error("an account was corrupted in this machine's memory; use another machine")]
    CorruptMemory,
    #[error("the records do not add up to the cut's balances and holds")]
    Unbalanced,
}

/// One partition, while its archive is read from the beginning.
pub struct Rebuild {
    pub(crate) snapshot: BackupCut,
    pub(crate) accounts: AccountTable,
    pub(crate) read: ArchiveOffset,
    pub(crate) digest: ArchiveDigest,
    transfers: u64,
    /// How many accounts the partition had at each cut-off, if the cut's openings must be dated.
    opened_by_cutoff: Option<Vec<usize>>,
}

impl Rebuild {
    pub fn new(snapshot: BackupCut) -> Self {
        let (read, digest, transfers) = Default::default();
        Self {
            snapshot,
            accounts: AccountTable::from_pages(Vec::new()),
            read,
            digest,
            transfers,
            opened_by_cutoff: None,
        }
    }

    /// Whether the cut does not say in which cut-off its accounts were opened, as one of version 13 does not.
    pub fn lacks_dates_of_openings(&self) -> bool {
        self.snapshot.state.first_openings.is_empty()
    }

    /// Takes those from the admin partition's audit log, which counts each partition's openings in their
    /// order among the cut-offs. It must be called before any record is read.
    pub fn date_openings_by(&mut self, admin: &BackupCut) {
        let (mut opened, mut by_cutoff, placement) = (0, Vec::new(), admin.placement());
        for entry in admin.state.admin.audit_log.entries_after(0) {
            match entry.action {
                AuditAction::Opened(it)
                    if placement.of_account(it.lowest) == self.snapshot.partition() =>
                {
                    opened += it.count as usize
                }
                AuditAction::CutOff { .. } => by_cutoff.push(opened),
                _ => {}
            }
        }
        // Later rules open accounts that this part of the log does not count.
        self.opened_by_cutoff = (admin.rules() == crate::Rules::V1).then_some(by_cutoff);
    }

    /// How many transfers' decisions have been read.
    pub fn transfers(&self) -> u64 {
        self.transfers
    }

    /// Takes the next whole records.
    pub fn read(&mut self, records: &[u8]) -> Result<(), BadCut> {
        self.read_with(records, Self::apply_record)
    }

    pub(crate) fn read_with(
        &mut self,
        records: &[u8],
        mut apply: impl FnMut(&mut Self, Record) -> Result<(), BadCut>,
    ) -> Result<(), BadCut> {
        let mut rest = records;
        while !rest.is_empty() {
            let (record, len) = Record::decode(rest, self.read)?;
            apply(self, record)?;
            self.read.0 += len as u64;
            rest = &rest[len..];
        }
        self.digest = self.digest.after(records);
        Ok(())
    }

    pub(crate) fn apply_record(&mut self, record: Record) -> Result<(), BadCut> {
        let (accounts, at) = (&mut self.accounts, self.read);
        match record {
            Record::Opened(opening) if accounts.get(opening.account).is_some() => {
                return Err(BadCut::Account(opening.account));
            }
            Record::Opened(opening) => {
                if let Some(counts) = &self.opened_by_cutoff {
                    let earlier = counts.partition_point(|&count| count <= accounts.len());
                    self.snapshot
                        .state
                        .books
                        .first_openings
                        .note(CutoffNumber(earlier as u64 + 1), at);
                }
                accounts.push(Row::opened(opening, at, &self.snapshot.placement()))
            }
            Record::Posted(posting) | Record::StepPosted(posting, _) => {
                let mut row =
                    accounts.get_mut(posting.account).ok_or(BadCut::Account(posting.account))?;
                let change = posting.balance.0.wrapping_sub(row.balance.0);
                row.expect_change(change);
                (row.balance, row.last_record) = (posting.balance, at);
                drop(row);
                accounts.explain(posting.account, change);
            }
            Record::Amended { account, status, limit } => {
                let mut row = accounts.get_to_amend(account).ok_or(BadCut::Account(account))?;
                (row.status, row.limit) = (status, limit);
            }
            Record::Decided(it) => self.transfers += u64::from(!it.transfer.is_reservation()),
            Record::StepDecided(it) => self.transfers += u64::from(it.step.key().number == 0),
            Record::Notified(..) | Record::Declined(..) | Record::Index(_) => {}
            Record::ByOperator(_) | Record::AdminDecided(_) | Record::Piece(_) => {}
        }
        Ok(())
    }

    /// The partition as it was at the cut.
    pub fn finish(self) -> Result<Partition, BadCut> {
        self.check_is_at_cut()?;
        Ok(Partition::of(self.accounts, self.snapshot.state, self.read))
    }

    pub(crate) fn check_is_at_cut(&self) -> Result<(), BadCut> {
        if self.accounts.is_corrupt() {
            return Err(BadCut::CorruptMemory);
        }
        let cut = (self.snapshot.archive_end(), self.snapshot.archive_digest());
        ((self.read, self.digest) == cut).then_some(()).ok_or(BadCut::OtherRecords)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        AdminAction, AdminOp, Advance, Balance, CallRef, Command, CutTag, Entry, Executor, Opening,
        PartitionId, Placement, TransferId,
    };

    #[test]
    fn a_cut_that_does_not_date_its_openings_gets_the_same_dates_from_the_audit_log() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let mut executor = Executor::new(Partition::new(PartitionId(0), placement));
        let open = |number: u64| {
            let (account, member) = (number.try_into().unwrap(), 1.try_into().unwrap());
            let opening = Opening::new(account, member, Balance(5), Default::default()).unwrap();
            Command::Open(CallRef(0), vec![opening], Default::default())
        };
        let cut_off = |id| {
            Command::AdminOp(CallRef(0), AdminOp::new(TransferId(id), AdminAction::CutOff).into())
        };
        for commands in [
            vec![open(1), open(2)],
            vec![cut_off(1), open(3)],
            vec![open(4), open(1)],
            vec![cut_off(2)],
            vec![cut_off(3)],
            vec![open(5), cut_off(4), Command::Cut(CutTag(1))],
        ] {
            executor
                .commit(Entry { epoch: executor.logged().next(), commands, ..Entry::default() })
                .unwrap();
            while executor.advance(&mut Vec::new()).unwrap() != Advance::Blocked {}
        }
        let mut cut = *executor.partition_mut().take_backup_cut().unwrap();
        let dates = std::mem::take(&mut cut.state.books.first_openings);
        let mut rebuild = Rebuild::new(cut.clone());
        assert!(rebuild.lacks_dates_of_openings());
        rebuild.date_openings_by(&cut);
        rebuild.read(&executor.partition_mut().take_records().unwrap().bytes).unwrap();
        assert_eq!(rebuild.finish().unwrap().state.first_openings, dates);
    }
}
