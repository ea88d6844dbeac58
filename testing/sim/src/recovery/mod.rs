//! Disaster recovery, through the real [`recovery::recover`].
//!
//! A recovery founds a new ledger, and the machines that it leaves out may go on serving the old
//! one. So a run can have several ledgers at once. Each has its own audit and its own history, and
//! none of the checks is relaxed.
//!
//! | Module | Subject |
//! |---|---|
//! | `folder` | what a data folder records for a recovery, and the steps on one machine |
//! | `command` | one run of `meridian recover`, which may be killed anywhere |
//! | `new_witness` | the empty witness that takes a lost one's place |
//! | `ledgers` | the records that are kept for each ledger, and how a turn is given the right ones |
//! | `succession` | what a new ledger inherits, and the promises that span two ledgers |
//! | `dry_runs` | what a recovery would say at any moment, held against the truth |
//! | `operator` | the random operator, and the careful one who puts everything right at the end |

mod command;
mod directory;
mod dry_runs;
mod ledgers;
mod new_witness;
mod operator;
mod succession;

pub use self::command::{Attempt, Failed, Stage};
pub use self::directory::{Metadata, UpToDate};
pub use self::ledgers::{FIRST_LEDGER, Ledgers};
