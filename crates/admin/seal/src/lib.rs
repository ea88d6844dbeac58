//! Sealed days: a signed hash of each member's postings in a cut-off's period, of the audit log up to it,
//! and of the seal before. It uses only the public client, so a seal costs a transfer nothing.
//!
//! | Module | Subject |
//! |---|---|
//! | `make`, `check` | The two commands |
//! | `document` | A seal's file and its signature |
//! | `feeds`, `audit` | Reading what is sealed |
//! | `counterparties` | The sums by pair of members |
//! | `hashes` | The encodings, which never change |

mod audit;
mod check;
mod counterparties;
mod document;
mod feeds;
mod hashes;
mod make;

pub use check::{Check, check};
pub use document::{Contents, Seal};
pub use hashes::Hash;
pub use make::{Made, Make, make};
use model::MemberId;

/// The error for a seal and a ledger that disagree. Any other error says nothing of either.
#[derive(Debug, thiserror::Error)]
#[error("{}", .lines.join("\n"))]
pub struct Differences {
    pub lines: Vec<String>,
    /// Those whose postings differ.
    pub members: Vec<MemberId>,
}

impl Differences {
    fn none() -> Self {
        Self { lines: Vec::new(), members: Vec::new() }
    }

    fn one(line: String) -> Self {
        Self { lines: vec![line], members: Vec::new() }
    }

    fn of_member(&mut self, member: MemberId, line: String) {
        self.lines.push(line);
        if !self.members.contains(&member) {
            self.members.push(member);
        }
    }

    fn require_none(self) -> Result<(), Self> {
        if self.lines.is_empty() { Ok(()) } else { Err(self) }
    }
}

/// Is told how many postings have been read so far.
pub type Progress<'a> = &'a dyn Fn(u64);

#[cfg(test)]
mod tests;
