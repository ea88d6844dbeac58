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

use std::cmp::Ordering;
use std::io::{self, Read, Write};
use std::mem;
use std::sync::Arc;

use model::encoding::{Decoder, encode};
use model::{ArchiveOffset, PartitionId, decode_exact};
use serde::Serialize;

use crate::Epoch;
use crate::books::account_table::{Page, Row, RowChecksum, Rows};
use crate::stored::StoredState;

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

    pub(crate) fn state(&self) -> &StoredState {
        &self.header.state
    }

    pub(crate) fn into_pages(self) -> impl Iterator<Item = Page> {
        self.rows.into_pages()
    }

    pub fn account_count(&self) -> usize {
        self.rows.count()
    }

    /// Fails if the rows do not match the partition's sums of them. It visits every account.
    pub fn check_accounts(&self) -> io::Result<()> {
        let mut unmatched = Unmatched::of(self.state());
        self.rows.clone().into_pages().for_each(|page| unmatched.remove(&page));
        unmatched.check()
    }

    pub fn write_to(self, writer: &mut impl Write) -> io::Result<()> {
        self.write_changes(ArchiveOffset(0), writer)
    }

    /// Writes what is needed to rebuild this image from any earlier one whose archive reaches
    /// `since`. Each page is released once it is written, so that the partition can change it in
    /// place again.
    ///
    /// It fails at the end if [`Self::check_accounts`] would, and its output must then be discarded.
    pub fn write_changes(self, since: ArchiveOffset, writer: &mut impl Write) -> io::Result<()> {
        let (mut unmatched, mut buffer) = (Unmatched::of(self.state()), Vec::new());
        writer.write_all(&[StoredState::VERSION])?;
        write_piece(writer, &(since, self.header), &mut buffer)?;
        for page in self.rows.into_pages() {
            write_piece(writer, &changes(&page, since), &mut buffer)?;
            unmatched.remove(&page);
        }
        unmatched.check()
    }

    /// Reads what [`CheckpointImage::write_changes`] wrote, over an earlier image if it needs one.
    /// Call [`Self::check_accounts`] on the last image before a replica starts from it.
    pub fn read_over(earlier: Option<Self>, reader: &mut impl Read) -> io::Result<Self> {
        let mut version = [0];
        reader.read_exact(&mut version)?;
        let piece = read_piece(reader)?;
        let mut decoder = Decoder(&piece);
        let since: ArchiveOffset = decoder.take()?;
        let state = StoredState::decode(version[0], &mut decoder)?;
        let (archive_end, pages) = decoder.last()?;
        let header = Box::new(Header { state, archive_end, pages });
        let (reached, rows) = earlier.map(|it| (it.archive_end(), it.rows)).unwrap_or_default();
        if !(since..=header.archive_end).contains(&reached) {
            return Err(invalid("the incremental checkpoint does not continue the one before it"));
        }
        let mut pages = rows.into_pages();
        let read_page = |_| {
            apply_changes(pages.next().unwrap_or_default(), decode_exact(&read_piece(reader)?)?)
        };
        Ok(Self {
            rows: (0..header.pages).map(read_page).collect::<io::Result<Vec<_>>>()?.into(),
            header,
        })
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

/// Each changed row of a page, after the count of unchanged rows before it.
type Changes<R> = Vec<(usize, R)>;

fn changes(page: &[Row], since: ArchiveOffset) -> Changes<&Row> {
    let changed =
        page.iter().enumerate().filter(|(_, row)| row.last_record >= since || row.amended);
    let (mut changes, mut next) = (Vec::with_capacity(page.len()), 0);
    changes.extend(changed.map(|(place, row)| (place - mem::replace(&mut next, place + 1), row)));
    changes
}

fn apply_changes(mut page: Page, changes: Changes<Row>) -> io::Result<Page> {
    let (rows, mut next) = (Arc::make_mut(&mut page), 0_usize);
    for (unchanged, row) in changes {
        let place = next.saturating_add(unchanged);
        match place.cmp(&rows.len()) {
            Ordering::Less => rows[place] = row.sealed(),
            Ordering::Equal => rows.push(row.sealed()),
            Ordering::Greater => return Err(invalid("the changes leave out an account")),
        }
        next = place + 1;
    }
    Ok(page)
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
