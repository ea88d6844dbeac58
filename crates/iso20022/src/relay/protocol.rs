//! What a relay and its callers must agree on.

use model::MemberId;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// A message whose key begins with this is listed for its recipient, whom no feed tells of it.
pub const RECALL_PREFIX: &str = "recall.";

/// Whether the key is a digest of its message, as a payment's and a recall's are. Any other kind of key has a
/// prefix with a dot, and a careless sender could offer different relays different texts for it.
pub fn is_digest(key: &str) -> bool {
    !key.strip_prefix(RECALL_PREFIX).unwrap_or(key).contains('.')
}

/// The reason with which a relay says that it lacks a message, but that a peer may have it.
pub const CATCHING_UP: &str = "catching_up";

/// All that a relay knows about a message.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Envelope {
    pub sender: MemberId,
    pub key: String,
    pub to: MemberId,
    /// In Unix seconds.
    pub stored_at: i64,
    /// A relay of release 9 gives none.
    pub digest: Option<Digest>,
}

impl Envelope {
    /// It covers all that is the same at every relay, so it serves both to find damage and to compare relays.
    pub fn digest_with(&self, body: &[u8]) -> Digest {
        let head = format!("{} {} {}\n", self.sender, self.to, self.key);
        let whole = Sha256::new().chain_update(head).chain_update(body).finalize();
        Digest(*whole.first_chunk().expect("it has 32 bytes"))
    }
}

/// JSON has it in hexadecimal.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Digest(pub [u8; 16]);

impl From<Digest> for String {
    fn from(digest: Digest) -> Self {
        format!("{:032x}", u128::from_be_bytes(digest.0))
    }
}

impl TryFrom<String> for Digest {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(|number| Self(number.to_be_bytes()))
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Listing {
    pub messages: Vec<Envelope>,
    pub next: Position,
}

/// A place in one relay's order of messages, where 0 is the beginning. JSON has it as text.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position(pub i64);

impl From<Position> for String {
    fn from(position: Position) -> Self {
        position.0.to_string()
    }
}

impl TryFrom<String> for Position {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}
