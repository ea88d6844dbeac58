//! One partition's replicated state, which is its [`Books`] and its [`Admin`].
//!
//! Only an [`Executor`](crate::Executor) changes it. `images` copies it for checkpoints, backups and
//! verifications.

pub(crate) mod images;
mod questions;

use std::ops::Deref;

use model::encoding::Checksum;
use model::{ArchiveBatch, ArchiveOffset, PartitionId, Placement};

use crate::books::State;
use crate::books::account_table::AccountTable;
use crate::stored::StoredState;
use crate::{
    Admin, AfterLoss, BackupCut, Books, ExecutionDigest, StandbyCut, Uploaded, VerifyImage,
};

/// One replica's copy of a partition. It reads as its [`Books`].
#[derive(Debug)]
pub struct Partition {
    pub(crate) books: Books,
    pub(crate) admin: Admin,
    verify_image: Option<Box<VerifyImage>>,
    backup_cut: Option<Box<BackupCut>>,
    standby_cut: Option<Box<StandbyCut>>,
}

impl Deref for Partition {
    type Target = Books;

    fn deref(&self) -> &Books {
        &self.books
    }
}

impl Partition {
    /// The least number of decisions that the dedup window holds. It limits how old the archive
    /// lookup that comes with a request may be.
    pub const DEDUP_WINDOW: usize = 1 << 15;

    pub fn new(id: PartitionId, placement: Placement) -> Self {
        Self::with_dedup_window(id, placement, Self::DEDUP_WINDOW)
    }

    /// All replicas of a partition must be given the same `window_len`. Otherwise one could accept
    /// a request that another finds too old, and they would diverge.
    pub fn with_dedup_window(id: PartitionId, placement: Placement, window_len: usize) -> Self {
        Self::join(Books::empty(State::new(id, placement, window_len)), Admin::new(&placement))
    }

    pub(crate) fn of(
        accounts: AccountTable,
        state: StoredState,
        archive_end: ArchiveOffset,
    ) -> Self {
        Self::join(Books::of(accounts, state.books, archive_end), state.admin)
    }

    fn join(books: Books, admin: Admin) -> Self {
        Self { books, admin, verify_image: None, backup_cut: None, standby_cut: None }
    }

    pub fn admin(&self) -> &Admin {
        &self.admin
    }

    fn stored_state(&self) -> StoredState {
        StoredState { books: self.books.state.clone(), admin: self.admin.clone() }
    }

    /// Withdraws what a lost act could have ended.
    pub fn begin_after_loss(&mut self, loss: AfterLoss) {
        self.admin.begin_after_loss(&mut self.books, loss);
    }

    /// Whether a corrupt account or decision has been met. Ask after reading one, and before showing it.
    pub fn is_corrupt(&self) -> bool {
        self.accounts.is_corrupt()
            || self.state.dedup_window.is_corrupt()
            || self.state.payments.is_corrupt()
            || self.admin.oversight.log.window.is_corrupt()
            || self.hold_index.is_corrupt()
            || self.incoming_index.is_corrupt()
    }

    /// The records written since the last call, if any. It must be called between two epochs.
    pub fn take_records(&mut self) -> Option<ArchiveBatch> {
        self.books.records.take()
    }

    /// Those of them that belong to finished epochs. It may be called at any time, and is slower.
    pub fn take_finished_records(&mut self) -> Option<ArchiveBatch> {
        self.books.records.take_sealed()
    }

    /// Finishes an epoch whose messages had this checksum, and returns the new digest.
    pub(crate) fn end_epoch(&mut self, messages: Checksum) -> ExecutionDigest {
        let Books { state, records, .. } = &mut self.books;
        state.epoch = state.epoch.next();
        state.archive_digest = records.seal(state.archive_digest);
        state.digest.0 =
            messages.with(state.digest.0).with(state.archive_digest.0).with(state.time.0).0;
        self.books.end_epoch_of_payments();
        self.books.end_epoch_of_incoming();
        self.admin.end_epoch_of_oversight(&mut self.books);
        self.take_requested_images();
        self.state.digest
    }

    /// Raises the watermark as [`Command::Uploaded`](crate::Command::Uploaded) would, for a restore.
    pub fn note_upload(&mut self, uploaded: Uploaded) {
        self.books.note_upload(uploaded);
    }
}
