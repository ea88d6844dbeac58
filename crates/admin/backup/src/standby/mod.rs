//! A standby in a far region, which follows the ledger's stable archives into ready data directories.
//!
//! Each of its data machines follows every partition by itself. Several times a second it fetches a cut and
//! the records since its last, checks them, and fsyncs both. It never votes, and no commit waits for it.
//!
//! | Module | Subject |
//! |---|---|
//! | `books` | One machine's accounts and archives, and how they advance from cut to cut |
//! | `files` | The small files beside them |
//! | `follow` | The process |
//! | `fork` | Whether the ledger has another history, or only damage |
//! | `reports` | What it tells the ledger, and learns of its policy and its machines |
//! | `step` | What a command does on one machine |
//! | `promotion` | The order of those steps that makes the standby a ledger |
//! | `certificates` | Whom a promotion would shut out |
//! | `export` | The order that gives its newest cut to a recovery of the ledger |
//!
//! Invariant: a machine reports a cut only once that and all its records are fsynced, and never changes
//! a record before a cut that it has stored. So whatever goes wrong, it stops at a cut that can be promoted.

mod books;
mod certificates;
mod export;
mod files;
mod follow;
mod fork;
mod promotion;
mod reports;
mod step;
#[cfg(test)]
mod tests;

pub use files::{Halt, position_in};
pub use follow::follow;
pub use promotion::{Candidate, Machines, Plan};
pub use step::{Exported, Found, Host, Place, Step};
