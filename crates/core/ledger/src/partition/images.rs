//! Copies of a partition between two epochs: for a checkpoint, a verification or a backup cut.

use std::io::{self, Read};
use std::mem;

use model::VerifyId;

use crate::books::account_table::AccountTable;
use crate::messages::receipt::Stability;
use crate::stored::checkpoint::Header;
use crate::{BackupCut, CheckpointImage, Partition, StandbyCut};

/// A partition as it was at the end of a verification's epoch. See [`crate::Proof`].
#[derive(Clone, Debug)]
pub struct VerifyImage {
    pub id: VerifyId,
    pub image: CheckpointImage,
}

impl From<CheckpointImage> for Partition {
    fn from(CheckpointImage { header, rows }: CheckpointImage) -> Self {
        let accounts = AccountTable::from_pages(rows.into_pages().collect());
        Self::of(accounts, header.state, header.archive_end)
    }
}

impl Partition {
    /// Takes an image between two epochs. Call [`Self::take_records`] first: the image assumes that the archive holds
    /// every record so far, so a replica loaded from it would never write the ones left out.
    ///
    /// It copies the pages that have changed, so a node that is serving uses [`Self::image_without_copying`].
    pub fn image(&self) -> CheckpointImage {
        assert!(self.records.is_empty(), "an image would leave records out of the archive");
        self.freeze()
    }

    /// The same, but the partition shares all its pages with the image.
    pub fn image_without_copying(&mut self) -> CheckpointImage {
        self.books.accounts.prepare_to_share();
        self.image()
    }

    pub(crate) fn freeze(&self) -> CheckpointImage {
        let rows = self.accounts.share();
        let (state, archive_end) = (self.stored_state(), self.archive_end());
        let header = Header { state, archive_end, pages: rows.page_count() };
        CheckpointImage { header: Box::new(header), rows }
    }

    /// Reads exactly what [`CheckpointImage::write_to`] wrote.
    pub fn read_from(reader: &mut impl Read) -> io::Result<Self> {
        let image = CheckpointImage::read_over(None, reader)?;
        image.check_accounts().map(|()| image.into())
    }

    /// Takes the images for a verification or a backup that began in the epoch that has just ended.
    pub(crate) fn take_requested_images(&mut self) {
        if self.admin.verify.epoch == self.epoch() {
            self.books.accounts.prepare_to_share();
            let image = VerifyImage { id: self.admin.verify.id, image: self.freeze() };
            self.verify_image = Some(Box::new(image));
        }
        if self.admin.cut.epoch == self.epoch() {
            self.backup_cut = Some(Box::new(self.cut_for_backup()));
        }
        if !self.admin.standby_cuts.is_empty() {
            let tags = mem::take(&mut self.admin.standby_cuts);
            self.standby_cut = Some(Box::new(StandbyCut { tags, state: self.cut_for_standby() }));
        }
    }

    /// The latest verification that has begun here.
    pub fn verify_id(&self) -> VerifyId {
        self.admin.verify.id
    }

    /// The image that was made since the last call, if any. Its records may not have been taken for
    /// the archive yet.
    pub fn take_verify_image(&mut self) -> Option<Box<VerifyImage>> {
        self.verify_image.take()
    }

    /// This partition's part of the cut that was taken since the last call, if any. Its records may
    /// not have been taken for the archive yet.
    pub fn take_backup_cut(&mut self) -> Option<Box<BackupCut>> {
        self.backup_cut.take()
    }

    /// The same for a standby's cut.
    pub fn take_standby_cut(&mut self) -> Option<Box<StandbyCut>> {
        self.standby_cut.take()
    }

    fn cut_for_standby(&mut self) -> BackupCut {
        let state = &mut self.books.state;
        let links = (mem::take(&mut state.skip_links), mem::take(&mut state.payments.ladders));
        let (holds, incoming) =
            (state.payments.holds.take_open(), state.incoming.as_mut().map(mem::take));
        let cut = self.cut_for_backup();
        let state = &mut self.books.state;
        (state.skip_links, state.payments.ladders) = links;
        (state.payments.holds, state.incoming) = (holds, incoming);
        cut
    }

    pub(crate) fn cut_for_backup(&mut self) -> BackupCut {
        // The dedup window is nearly all of the state, and the archive has the same decisions, so
        // it is left out.
        let empty_window = self.state.dedup_window.emptied_at(self.archive_end());
        let window = mem::replace(&mut self.books.state.dedup_window, empty_window);
        let mut state = self.stored_state();
        self.books.state.dedup_window = window;
        state.books.payments.cut_for_backup(self.archive_end());
        // A backup has every record, so that it depends on no object store.
        state.books.watermark = Default::default();
        // A restored ledger starts new logs. If it still waited for the receipts of the last epochs
        // before the cut, no epoch would ever become stable.
        state.admin.stability = Stability::at(state.epoch, &state.placement);
        BackupCut { state, archive_end: self.archive_end() }
    }
}
