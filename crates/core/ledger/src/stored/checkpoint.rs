//! A partition's whole state at the end of one epoch, which is what Raft calls a snapshot.
//!
//! An image shares the pages of accounts instead of copying them, so the partition carries on while
//! another thread writes the image out. The bytes are the same on every replica. The store adds the
//! checksums.
//!
//! Few accounts change between two checkpoints, so an image can be written incrementally, as the
//! changes since an earlier one.
//!
//! Invariant: a row that changes either gets a later `last_record` or is marked as `amended`.
//! Otherwise an incremental checkpoint would leave the change out, and a restart would lose it.
//!
//! Invariant: an image is neither stored nor loaded unless its rows match the sums that the partition
//! keeps of them. The digest covers only the accounts that an epoch touches, so a row that was
//! corrupted in memory could otherwise reach a second replica in a checkpoint. The two would then
//! confirm each other's wrong results, and the healthy replicas would stop.

use std::io::{self, Read, Write};
use std::sync::Arc;

use model::encoding::{Decoder, encode};
use model::{ArchiveOffset, PartitionId, decode_exact};
use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::books::account_table::{PAGE_ROWS, Page, Row, RowChecksum, Rows};
use crate::stored::StoredState;
use crate::stored::changed_rows::{ChangedRows, WholeRows, replace_rows};

/// The first byte of an increment. A whole image begins with its state's version instead, and so do the increments of
/// data formats before 22, whose rows are all whole.
const INCREMENT: u8 = 0xc0;

/// How far an image reaches, which is all that the changes since it depend on.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ImageExtent {
    pub archive_end: ArchiveOffset,
    pub accounts: u64,
}

#[derive(Clone, Debug)]
pub struct CheckpointImage {
    pub(crate) header: Box<Header>,
    pub(crate) rows: Rows,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Header {
    pub(crate) state: StoredState,
    pub(crate) archive_end: ArchiveOffset,
    pub(crate) pages: usize,
}

impl CheckpointImage {
    pub fn archive_end(&self) -> ArchiveOffset {
        self.header.archive_end
    }

    pub fn partition(&self) -> PartitionId {
        self.header.state.id
    }

    pub fn epoch(&self) -> Epoch {
        self.header.state.epoch
    }

    pub fn rules(&self) -> crate::Rules {
        self.header.state.rules
    }

    pub fn watermark(&self) -> &crate::Watermark {
        &self.header.state.watermark
    }

    /// For an image that was made from a cut, which has no watermark.
    pub fn with_watermark(mut self, watermark: crate::Watermark) -> Self {
        self.header.state.books.watermark = watermark;
        self
    }

    pub fn archive_digest(&self) -> model::ArchiveDigest {
        self.header.state.archive_digest
    }

    pub(crate) fn state(&self) -> &StoredState {
        &self.header.state
    }

    pub(crate) fn into_pages(self) -> impl Iterator<Item = Page> {
        self.rows.into_pages()
    }

    pub fn account_count(&self) -> usize {
        self.rows.count()
    }

    pub fn extent(&self) -> ImageExtent {
        ImageExtent { archive_end: self.archive_end(), accounts: self.account_count() as u64 }
    }

    /// Fails if the rows do not match the partition's sums of them. It visits every account.
    pub fn check_accounts(&self) -> io::Result<()> {
        let mut unmatched = Unmatched::of(self.state());
        self.rows.clone().into_pages().for_each(|page| unmatched.remove(&page));
        unmatched.check()
    }

    /// Each page is released once it is written, so that the partition can change it in place again.
    ///
    /// It fails at the end if [`Self::check_accounts`] would, and its output must then be discarded.
    pub fn write_to(self, writer: &mut impl Write) -> io::Result<()> {
        writer.write_all(&[StoredState::VERSION])?;
        write_piece(writer, &(ArchiveOffset(0), &self.header), &mut Vec::new())?;
        self.write_pages(writer, |_, page| {
            page.iter().map(|&row| (0, row)).collect::<WholeRows<_>>()
        })
    }

    /// Like [`Self::write_to`], but it writes only what is needed to rebuild this image from any earlier one that
    /// reaches `since`.
    pub fn write_changes(self, since: ImageExtent, writer: &mut impl Write) -> io::Result<()> {
        if since.archive_end.0 == 0 {
            return self.write_to(writer);
        }
        let Header { state, archive_end, pages } = &*self.header;
        writer.write_all(&[INCREMENT])?;
        write_piece(
            writer,
            &(StoredState::VERSION, since.archive_end, archive_end, pages),
            &mut Vec::new(),
        )?;
        write_piece(writer, state, &mut Vec::new())?;
        self.write_pages(writer, |first_row, page| {
            let old_rows = (since.accounts as usize).saturating_sub(first_row);
            ChangedRows::of(page, since.archive_end, old_rows)
        })
    }

    fn write_pages<T: Serialize>(
        self,
        writer: &mut impl Write,
        piece_of: impl Fn(usize, &[Row]) -> T,
    ) -> io::Result<()> {
        let (mut unmatched, mut buffer) = (Unmatched::of(self.state()), Vec::new());
        for (first_row, page) in (0..).step_by(PAGE_ROWS).zip(self.rows.into_pages()) {
            write_piece(writer, &piece_of(first_row, &page), &mut buffer)?;
            unmatched.remove(&page);
        }
        unmatched.check()
    }

    /// Reads what [`CheckpointImage::write_changes`] wrote, over an earlier image if it needs one.
    /// Call [`Self::check_accounts`] on the last image before a replica starts from it.
    pub fn read_over(earlier: Option<Self>, reader: &mut impl Read) -> io::Result<Self> {
        let (archive_end, rows) = earlier.map(|it| (it.archive_end(), it.rows)).unwrap_or_default();
        let mut layers =
            ImageLayers { archive_end, pages: rows.into_pages().collect(), state: None };
        layers.read(reader)?;
        layers.finish()
    }
}

/// An image that is being read from a whole one and its increments.
#[derive(Default)]
pub struct ImageLayers {
    archive_end: ArchiveOffset,
    pages: Vec<Page>,
    state: Option<LayerState>,
}

/// Each layer has the whole state apart from the accounts, so only the last one's is worth decoding.
enum LayerState {
    Decoded(Box<StoredState>),
    Encoded { version: u8, bytes: Vec<u8> },
}

impl ImageLayers {
    /// Reads the next layer. After an error the image is of no use.
    pub fn read(&mut self, reader: &mut impl Read) -> io::Result<()> {
        let mut kind = [0];
        reader.read_exact(&mut kind)?;
        let (is_increment, piece) = (kind == [INCREMENT], read_piece(reader)?);
        let (since, state, (archive_end, pages)) = if is_increment {
            let (version, since, end) = decode_exact(&piece)?;
            (since, LayerState::Encoded { version, bytes: read_piece(reader)? }, end)
        } else {
            let mut decoder = Decoder(&piece);
            let since: ArchiveOffset = decoder.take()?;
            let state = StoredState::decode(kind[0], &mut decoder)?;
            (since, LayerState::Decoded(state.into()), decoder.last()?)
        };
        if !(since..=archive_end).contains(&self.archive_end) {
            return Err(invalid("the incremental checkpoint does not continue the one before it"));
        }
        for place in 0..pages {
            self.pages.resize_with(self.pages.len().max(place + 1), Page::default);
            let (rows, piece) = (Arc::make_mut(&mut self.pages[place]), read_piece(reader)?);
            let applied = match is_increment {
                true => decode_exact::<ChangedRows>(&piece)?.apply_to(rows, since),
                false => replace_rows(rows, decode_exact(&piece)?),
            };
            applied.ok_or_else(|| invalid("the changes leave out an account"))?;
        }
        self.pages.truncate(pages);
        (self.archive_end, self.state) = (archive_end, Some(state));
        Ok(())
    }

    pub fn finish(self) -> io::Result<CheckpointImage> {
        let state = match self.state.ok_or_else(|| invalid("the checkpoint has no image"))? {
            LayerState::Decoded(state) => *state,
            LayerState::Encoded { version, bytes } => {
                let mut decoder = Decoder(&bytes);
                let state = StoredState::decode(version, &mut decoder)?;
                decoder.last().map(|()| state)?
            }
        };
        let header = Header { state, archive_end: self.archive_end, pages: self.pages.len() };
        Ok(CheckpointImage { header: header.into(), rows: self.pages.into() })
    }
}

/// The part of a partition's sums that the rows so far do not explain. It must end at zero.
#[derive(Default, PartialEq)]
struct Unmatched {
    balance: i128,
    checksum: RowChecksum,
    fails_a_check_value: bool,
}

impl Unmatched {
    fn of(state: &StoredState) -> Self {
        let balances = state.positions.members.values().map(|position| position.balance);
        let balance = balances.fold(0, i128::wrapping_add);
        Self {
            balance,
            checksum: state.row_checksum,
            fails_a_check_value: !state.dedup_window.is_intact()
                || !state.payments.is_intact()
                || !state.admin.oversight.log.window.is_intact(),
        }
    }

    fn remove(&mut self, rows: &[Row]) {
        for row in rows {
            self.balance = self.balance.wrapping_sub(row.balance.0.into());
            self.checksum.remove(row);
            self.fails_a_check_value |= !row.is_intact();
        }
    }

    fn check(self) -> io::Result<()> {
        let problem = "a checkpoint's accounts do not match their checksum or their members' \
                       positions, or one of its decisions is corrupt, so the memory of the node that took it may be faulty";
        if self == Self::default() { Ok(()) } else { Err(invalid(problem)) }
    }
}

fn write_piece(
    writer: &mut impl Write,
    piece: &impl Serialize,
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    bytes.clear();
    encode(piece, bytes);
    writer.write_all(&(bytes.len() as u64).to_le_bytes())?;
    writer.write_all(bytes)
}

fn read_piece(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut len, mut bytes) = ([0; 8], Vec::new());
    reader.read_exact(&mut len)?;
    let len = u64::from_le_bytes(len);
    if (reader.take(len).read_to_end(&mut bytes)? as u64) < len {
        return Err(invalid("the ledger's image is cut short"));
    }
    Ok(bytes)
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
