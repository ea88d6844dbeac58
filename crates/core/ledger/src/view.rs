//! Accessors through which the node that hosts a partition reads its state and takes its records.

use std::mem;

use crate::partition::State;
use crate::{
    Account, AccountId, ArchiveBatch, ArchiveDigest, ArchiveOffset, Channel, Expected, IdState,
    MissingHalf, Partition, PartitionId, Placement, Transfer, TransferId,
};

impl Partition {
    pub fn id(&self) -> PartitionId {
        self.state.channels.id
    }

    pub fn placement(&self) -> Placement {
        self.state.channels.placement
    }

    /// The account as it is stored here. The balance may lack acknowledged transfers, so it must
    /// not be shown to a client. Use [`crate::Reads`] for that.
    pub fn account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get(id).map(|row| row.account(&self.state.suspended))
    }

    pub fn account_count(&self) -> usize {
        self.accounts.len()
    }

    /// The sum of all balances here, the issuer's included. It visits every account.
    pub fn net_position(&self) -> i128 {
        let pages: Vec<_> = self.accounts.share().into_pages().collect();
        let rows = pages.iter().flat_map(|page| page.iter());
        self.state.positions.issuer() + rows.map(|row| i128::from(row.balance.0)).sum::<i128>()
    }

    pub fn id_state(&self, id: TransferId) -> IdState {
        self.state.id_claims.state(id)
    }

    /// The start of the dedup window: [`Self::id_state`] knows every decision from this offset in
    /// the archive onwards.
    pub fn dedup_window_start(&self) -> ArchiveOffset {
        self.state.id_claims.dedup_window_start()
    }

    pub fn channel(&self, other: PartitionId) -> &Channel {
        &self.state.channels.by_partition[other.index()]
    }

    pub(crate) fn messages_received(&self) -> u64 {
        self.state.channels.by_partition.iter().map(Channel::received).sum()
    }

    pub fn expected(&self) -> &Expected {
        &self.state.expected
    }

    /// Whether an operator's change waits for some account's reservations.
    pub fn has_halted_an_account(&self) -> bool {
        self.state.reservations.is_any_halted()
    }

    pub fn lone_votes(&self) -> impl Iterator<Item = Transfer> {
        self.state.coordinator.unmatched()
    }

    pub fn missing_half(&self, transfer: Transfer) -> Option<MissingHalf> {
        self.state.coordinator.missing_half(transfer)
    }

    /// Counts open claims, parked and reserved debits, unmatched votes, actions waiting at the
    /// barrier, unfinished admin operations and unacknowledged messages.
    pub fn work_in_flight(&self) -> usize {
        let State { id_claims, reservations, coordinator, barrier, channels, audit_log, .. } =
            &self.state;
        let unacknowledged: u64 =
            channels.by_partition.iter().map(|it| it.posted() - it.acknowledged()).sum();
        id_claims.open_claims()
            + reservations.held()
            + coordinator.unmatched().len()
            + barrier.waiting()
            + audit_log.ops_in_progress()
            + unacknowledged as usize
    }

    /// Where the next record goes.
    pub fn archive_end(&self) -> ArchiveOffset {
        self.records.end()
    }

    pub(crate) fn archive_so_far(&self) -> (ArchiveOffset, ArchiveDigest) {
        (self.records.end(), self.archive_digest.after(&self.records.bytes))
    }

    /// The records written since the last call, if any.
    pub fn take_records(&mut self) -> Option<ArchiveBatch> {
        self.archive_digest = self.archive_digest.after(&self.records.bytes);
        let next = ArchiveBatch::at(self.records.end());
        (!self.records.bytes.is_empty()).then(|| mem::replace(&mut self.records, next))
    }
}
