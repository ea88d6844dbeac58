//! A reader's place as text, which any node can check and no caller can forge.
//!
//! The text ends in a keyed hash of the place and of the query that it was given out for. So a
//! cursor that was mistyped, made up or meant for another query is refused, and never skips a
//! posting.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ledger::Placement;
use serde::Serialize;
use serde::de::DeserializeOwned;
use service::{BadCursor, Cursor, Reply};

/// Makes and checks the cursors of one query.
pub(super) struct Seal {
    placement: Placement,
    query: Vec<u8>,
}

impl Seal {
    /// `kind` changes whenever the form of that kind's place does.
    pub fn new(placement: Placement, kind: &str, query: impl Serialize) -> Self {
        Self { placement, query: encode(&(kind, query)) }
    }

    pub fn close(&self, place: &impl Serialize) -> Cursor {
        let mut bytes = encode(place);
        bytes.extend(self.tag(&bytes));
        Cursor(URL_SAFE_NO_PAD.encode(bytes))
    }

    /// `None` at the beginning.
    pub fn open<Place: DeserializeOwned>(&self, cursor: &Cursor) -> Result<Option<Place>, Reply> {
        let open = || {
            let bytes = URL_SAFE_NO_PAD.decode(&cursor.0).ok()?;
            let (place, _) =
                bytes.split_last_chunk().filter(|&(place, tag)| *tag == self.tag(place))?;
            postcard::from_bytes(place).ok()
        };
        let place =
            (!cursor.0.is_empty()).then(|| open().ok_or(Reply::BadCursor(BadCursor::Invalid)));
        place.transpose()
    }

    fn tag(&self, place: &[u8]) -> [u8; 8] {
        self.placement.sign(&[&self.query, place].concat()).to_le_bytes()
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector takes any value")
}
