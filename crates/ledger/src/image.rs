//! A partition frozen at one instant, for a checkpoint.
//!
//! Taking one shares the pages of accounts rather than copying them, so the partition carries on while
//! another thread writes. The bytes are the same on every replica. Checksums are the store's job.

use std::io::{self, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::account_table::{AccountTable, Page};
use crate::partition::State;
use crate::{ArchiveBatch, ArchivePosition, Partition};

const VERSION: u8 = 2;

#[derive(Clone, Debug)]
pub struct Image {
    head: Box<Head>,
    pages: Vec<Page>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
struct Head {
    state: State,
    archive_end: ArchivePosition,
    pages: usize,
}

impl Image {
    pub fn archive_end(&self) -> ArchivePosition {
        self.head.archive_end
    }

    /// Lets go of each page once it is written, so that the partition can change it in place again.
    pub fn write_to(self, writer: &mut impl Write) -> io::Result<()> {
        writer.write_all(&[VERSION])?;
        write_piece(writer, &self.head)?;
        self.pages.into_iter().try_for_each(|page| write_piece(writer, &page))
    }
}

impl Partition {
    /// The records must have been taken, as the image counts on the archive to hold them.
    pub fn image(&self) -> Image {
        assert!(self.records.bytes.is_empty(), "an image would leave records out of the archive");
        let pages = self.accounts.share_pages();
        let head = Head { state: self.state.clone(), archive_end: self.archive_end(), pages: pages.len() };
        Image { head: Box::new(head), pages }
    }

    /// Reads exactly what [`Image::write_to`] wrote.
    pub fn read_from(reader: &mut impl Read) -> io::Result<Self> {
        let mut version = [0];
        reader.read_exact(&mut version)?;
        if version != [VERSION] {
            return Err(invalid(format!("the ledger's image has version {}, not {VERSION}", version[0])));
        }
        let Head { state, archive_end, pages } = read_piece(reader)?;
        let pages = (0..pages).map(|_| read_piece(reader)).collect::<io::Result<_>>()?;
        Ok(Self { accounts: AccountTable::from_pages(pages), state, records: ArchiveBatch::at(archive_end) })
    }
}

fn write_piece(writer: &mut impl Write, piece: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(piece).map_err(invalid)?;
    writer.write_all(&(bytes.len() as u64).to_le_bytes())?;
    writer.write_all(&bytes)
}

fn read_piece<T: DeserializeOwned>(reader: &mut impl Read) -> io::Result<T> {
    let (mut len, mut bytes) = ([0; 8], Vec::new());
    reader.read_exact(&mut len)?;
    reader.take(u64::from_le_bytes(len)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(invalid)
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
