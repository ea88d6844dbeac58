//! Rebuilds a ledger from one backup cut and the archives up to it.
//!
//! Each partition recomputes its accounts from its records. A transfer that had committed at the
//! cut is then completed, and any other is dropped without a trace. Deciding such a transfer now
//! could contradict what its member was told after the cut. Admin operations are always completed,
//! because some partitions may have carried them out already.
//!
//! Invariant: every decision in the result is one that the original ledger made, and nothing is
//! left in flight.

use crate::command::Message;
use crate::commit::coordinator::Coordinator;
use crate::model::account_table::{AccountTable, Row};
use crate::partition::State;
use crate::{
    AccountId, ArchiveBatch, ArchiveDigest, ArchiveOffset, BackupCut, Channel, Command,
    DamagedRecord, Partition, PartitionId, Record,
};

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum BadCut {
    #[error(transparent)]
    Damaged(#[from] DamagedRecord),
    #[error("account {0} is opened twice, or is used before it is opened")]
    Account(AccountId),
    #[error("the archive's records do not match those recorded in the backup cut")]
    OtherRecords,
    #[error("the saved states of partitions {} and {} are from different backup cuts", .0.0, .1.0)]
    Apart(PartitionId, PartitionId),
    #[error("some work that was in flight at the backup cut could not be finished")]
    Endless,
}

/// One partition, while its archive is read from the beginning.
pub struct Rebuild {
    snapshot: BackupCut,
    accounts: AccountTable,
    read: ArchiveOffset,
    digest: ArchiveDigest,
}

impl Rebuild {
    pub fn new(snapshot: BackupCut) -> Self {
        let (read, digest) = Default::default();
        Self { snapshot, accounts: AccountTable::from_pages(Vec::new()), read, digest }
    }

    /// Takes the next whole records.
    pub fn read(&mut self, records: &[u8]) -> Result<(), BadCut> {
        let mut rest = records;
        while !rest.is_empty() {
            let (record, len) = Record::decode(rest, self.read)?;
            self.apply_record(record)?;
            self.read.0 += len as u64;
            rest = &rest[len..];
        }
        self.digest = self.digest.after(records);
        Ok(())
    }

    fn apply_record(&mut self, record: Record) -> Result<(), BadCut> {
        let (accounts, at) = (&mut self.accounts, self.read);
        match record {
            Record::Opened(opening) if accounts.get(opening.account).is_some() => {
                return Err(BadCut::Account(opening.account));
            }
            Record::Opened(opening) => {
                accounts.push(Row::opened(opening, at, &self.snapshot.placement()))
            }
            Record::Posted(posting) => {
                let row =
                    accounts.get_mut(posting.account).ok_or(BadCut::Account(posting.account))?;
                (row.balance, row.last_record) = (posting.balance, at);
            }
            Record::Amended { account, status, limit } => {
                let row = accounts.get_to_amend(account).ok_or(BadCut::Account(account))?;
                (row.status, row.limit) = (status, limit);
            }
            Record::Decided(_) | Record::Index(_) => {}
        }
        Ok(())
    }

    /// The partition as it was at the cut.
    pub fn finish(self) -> Result<Partition, BadCut> {
        let Self { snapshot, accounts, read, digest } = self;
        if (read, digest) != (snapshot.archive_end(), snapshot.archive_digest()) {
            return Err(BadCut::OtherRecords);
        }
        Ok(Partition {
            accounts,
            state: snapshot.state,
            records: ArchiveBatch::at(read),
            archive_digest: digest,
            verify_image: None,
            backup_cut: None,
        })
    }
}

impl Partition {
    /// Completes or drops whatever was in flight at a cut. `all` must hold every partition, in
    /// order of ID. Take their records afterwards.
    pub fn finish_cut(all: &mut [Self]) -> Result<(), BadCut> {
        for (sender, receiver) in
            all.iter().flat_map(|one| all.iter().map(move |other| (one, other)))
        {
            let (sent, received) =
                (sender.channel(receiver.id()), receiver.channel(sender.id()).received());
            if !(sent.acknowledged()..=sent.posted()).contains(&received) {
                return Err(BadCut::Apart(sender.id(), receiver.id()));
            }
        }
        all.iter_mut().for_each(Self::forget_votes);
        while deliver(all) {}
        all.iter_mut().for_each(Self::release_the_rest);
        while deliver(all) {}
        all.iter()
            .all(|partition| partition.work_in_flight() == 0)
            .then_some(())
            .ok_or(BadCut::Endless)
    }

    /// Drops every vote, so that no new transfer can commit. Parked debits are dropped too, because
    /// they would vote when the reservations ahead of them end.
    fn forget_votes(&mut self) {
        let State { channels, coordinator, reservations, barrier, .. } = &mut self.state;
        channels.by_partition.iter_mut().for_each(Channel::blank_out_votes);
        *coordinator = Coordinator::default();
        reservations.forget_parked();
        barrier.forget_credits();
    }

    /// Releases the remaining claims and reservations. Every finish message has been delivered by
    /// now, so their transfers had not committed.
    fn release_the_rest(&mut self) {
        self.state.id_claims.forget_claims();
        for transfer in self.state.reservations.reserved_transfers() {
            self.state.channels.send(Message::FinishDebit { transfer, settled: false });
        }
    }
}

/// Delivers every outbox once. Returns whether any is still not empty.
fn deliver(all: &mut [Partition]) -> bool {
    let ids: Vec<_> = all.iter().map(Partition::id).collect();
    for (from, to) in ids.iter().flat_map(|&from| ids.iter().map(move |&to| (from, to))) {
        let channel = all[from.index()].channel(to);
        let delivery = all[from.index()].delivery(to, channel.acknowledged()..channel.posted());
        all[to.index()].apply(Command::Deliver(delivery), &mut Vec::new());
    }
    let is_empty = |channel: &Channel| channel.acknowledged() == channel.posted();
    !all.iter().flat_map(|partition| &partition.state.channels.by_partition).all(is_empty)
}
