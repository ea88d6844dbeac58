//! Cursors: a reader's place in a feed or a statement, as text that any node can check and no
//! caller can forge.
//!
//! The text ends in a keyed hash of the place and of the query for which it was issued. A cursor
//! that was mistyped, made up or issued for another query is therefore refused, instead of silently
//! skipping postings.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ledger::Placement;
use serde::Serialize;
use serde::de::DeserializeOwned;
use service::{BadCursor, Cursor, Reply};

/// Makes and checks the cursors of one query.
#[derive(Serialize)]
pub(super) struct CursorCodec {
    placement: Placement,
    query: Vec<u8>,
}

impl CursorCodec {
    /// `kind` names the type of query and the version of its cursor. Change it whenever the format
    /// of the place changes, so that old cursors are refused.
    pub fn new(placement: Placement, kind: &str, query: impl Serialize) -> Self {
        Self { placement, query: to_bytes(&(kind, query)) }
    }

    pub fn encode(&self, place: &impl Serialize) -> Cursor {
        let mut bytes = to_bytes(place);
        bytes.extend(self.tag(&bytes));
        Cursor(URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Returns `None` for the empty cursor, which means the beginning.
    pub fn decode<Place: DeserializeOwned>(&self, cursor: &Cursor) -> Result<Option<Place>, Reply> {
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(&cursor.0).ok()?;
            let (place, _) =
                bytes.split_last_chunk().filter(|&(place, tag)| *tag == self.tag(place))?;
            postcard::from_bytes(place).ok()
        };
        let place =
            (!cursor.0.is_empty()).then(|| decode().ok_or(Reply::BadCursor(BadCursor::Invalid)));
        place.transpose()
    }

    /// For a place that may mean something else after a disaster recovery or a restore. The cursor
    /// is valid only under this ledger ID, of which `ledger` is the random half.
    pub fn encode_in(&self, ledger: u64, place: &impl Serialize) -> Cursor {
        self.encode(&(ledger, place))
    }

    pub fn decode_in<Place: DeserializeOwned>(
        &self,
        ledger: u64,
        cursor: &Cursor,
    ) -> Result<Option<Place>, Reply> {
        match self.decode::<(u64, Place)>(cursor)? {
            Some((made_for, _)) if made_for != ledger => Err(Reply::BadCursor(BadCursor::Lost)),
            decoded => Ok(decoded.map(|(_, place)| place)),
        }
    }

    fn tag(&self, place: &[u8]) -> [u8; 8] {
        self.placement.sign(&[&self.query, place].concat()).to_le_bytes()
    }
}

fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding into a vector cannot fail")
}
