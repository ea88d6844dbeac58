//! Disaster recovery, using the real [`recovery::recover`].
//!
//! A recovery creates a new ledger, and the machines that it leaves out may keep serving the old
//! one. A run can therefore have several ledgers at once. Each has its own invariant checks and its
//! own history, and none of the checks is relaxed.
//!
//! | Module | Subject |
//! |---|---|
//! | `directory` | What a data directory records for a recovery, and the steps on one machine |
//! | `command` | One run of `meridian recover`, which may be killed at any point |
//! | `new_witness` | The empty witness that replaces a lost one |
//! | `ledgers` | The records for each ledger, and how each node is checked against the right ones |
//! | `succession` | What a new ledger inherits, and the promises that span two ledgers |
//! | `dry_runs` | Checks of what a recovery would report at any moment |
//! | `operator` | The operators who run the command during the faults, and at the end |

mod caught_up;
mod command;
mod directory;
mod dry_runs;
mod ledgers;
mod new_witness;
mod operator;
mod succession;

pub use self::command::{Attempt, Failed, Stage, roster};
pub use self::directory::Metadata;
pub use self::ledgers::{FIRST_LEDGER, Ledgers};
pub use caught_up::CaughtUp;
