//! A partition's state as checkpoints and backup cuts store it.
//!
//! Postcard names no fields, so the order in which they are written here is the format. A new field goes at
//! the end, under later rules or a new [`StoredState::VERSION`].

mod changed_rows;
pub(crate) mod checkpoint;
pub(crate) mod cut;
mod version_13;

use std::ops::Deref;

use model::encoding::Decoder;
use model::{Rules, UnknownFormat};
use serde::ser::SerializeTuple;
use serde::{Serialize, Serializer};

use crate::Admin;
use crate::books::State;

// A part that few ledgers use is left out while it is empty, and otherwise follows its mark. Such parts come just
// before the pause, whose first byte is 0 or 1.
const STOPPED_MARK: u8 = 2;
const CAPS_MARK: u8 = 3;

/// Everything that is replicated, apart from the accounts. It reads as the state of the books.
#[derive(Clone, Debug)]
pub(crate) struct StoredState {
    pub books: State,
    pub admin: Admin,
}

impl Deref for StoredState {
    type Target = State;

    fn deref(&self) -> &State {
        &self.books
    }
}

impl Serialize for StoredState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Postcard does not write a tuple's length.
        let (Self { books, admin }, mut out) = (self, serializer.serialize_tuple(0)?);
        out.serialize_element(books)?;
        out.serialize_element(&(&admin.reports, &admin.submitted, &admin.audit_log))?;
        out.serialize_element(&(&admin.recent_batches, &admin.stability, admin.verify, admin.cut))?;
        out.serialize_element(&books.rules)?;
        if !books.payments.is_off() {
            out.serialize_element(&books.payments)?;
        }
        out.serialize_element(&books.watermark)?;
        if !admin.oversight.is_off() {
            out.serialize_element(&admin.oversight)?;
        }
        if books.incoming.is_some() {
            out.serialize_element(&(&books.incoming, &admin.voting_keys))?;
        }
        out.serialize_element(&(&books.paused_openings, admin.awaits_two_person))?;
        if !books.stopped.is_empty() {
            out.serialize_element(&(STOPPED_MARK, &books.stopped))?;
        }
        if !books.caps.is_empty() {
            out.serialize_element(&(CAPS_MARK, &books.caps))?;
        }
        out.serialize_element(&books.pause)?;
        out.end()
    }
}

impl StoredState {
    /// The version of the encoding that checkpoints and backup cuts are written in.
    pub const VERSION: u8 = 19;
    const OLDEST_VERSION: u8 = 15;

    /// Reads a state of this version. A field that the version lacks gets its default.
    pub fn decode(version: u8, decoder: &mut Decoder) -> Result<Self, UnknownFormat> {
        if !(Self::OLDEST_VERSION..=Self::VERSION).contains(&version) {
            return Err(UnknownFormat(format!("the ledger's state has version {version}")));
        }
        let mut books: State = decoder.take()?;
        let mut admin = Admin::new(&books.placement);
        (admin.reports, admin.submitted, admin.audit_log) = decoder.take()?;
        (admin.recent_batches, admin.stability, admin.verify, admin.cut) = decoder.take()?;
        if version >= 16 {
            books.rules = decoder.take()?;
        }
        if books.rules >= Rules::PAYMENTS {
            books.payments = decoder.take()?;
        }
        if version >= 17 {
            books.watermark = decoder.take()?;
        }
        if books.rules >= Rules::OVERSIGHT {
            admin.oversight = decoder.take()?;
        }
        if books.rules >= Rules::V5 {
            (books.incoming, admin.voting_keys) = decoder.take()?;
        }
        if version >= 18 {
            (books.paused_openings, admin.awaits_two_person) = decoder.take()?;
        }
        if version >= 19 {
            if decoder.skip(STOPPED_MARK) {
                books.stopped = decoder.take()?;
            }
            if decoder.skip(CAPS_MARK) {
                books.caps = decoder.take()?;
            }
            books.pause = decoder.take()?;
        }
        Ok(Self { books, admin })
    }
}
