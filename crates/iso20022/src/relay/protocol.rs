//! What a relay and its callers must agree on.

use model::MemberId;
use serde::{Deserialize, Serialize};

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
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Listing {
    pub messages: Vec<Envelope>,
    pub next: Position,
}

/// A place in one relay's order of messages, where 0 is the beginning. JSON has it as text.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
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
