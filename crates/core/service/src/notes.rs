//! The three kinds of note for the audit log. Each has a queue and a ration of its own, so that no flood of
//! one holds up another.

use model::Note;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum NoteClass {
    /// A limit, a drain, an eviction or a vouch. These keep their order, whoever made them.
    Setting,
    Revocation,
    /// Any other act, such as a backup. Most do not begin before the audit log has their note.
    Request,
}

impl NoteClass {
    pub const ALL: [Self; 3] = [Self::Setting, Self::Revocation, Self::Request];

    pub fn of(note: &Note) -> Self {
        match &*note.kind {
            "set_rate_limit"
            | "drain"
            | "undrain"
            | "evict"
            | "end_eviction"
            | "vouch"
            | "set_eviction_threshold" => Self::Setting,
            "revoke" => Self::Revocation,
            _ => Self::Request,
        }
    }
}
