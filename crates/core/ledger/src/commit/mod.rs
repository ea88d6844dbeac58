//! The atomic commit of transfers across partitions, by deterministic execution in epochs.
//!
//! A transfer is logged once, in the partition of its debit account. All logs advance through the
//! same numbered epochs, and the partitions execute each epoch together, in three `passes`:
//!
//! ```text
//!                        requests          votes             verdicts
//!  debit partition  ---------------+     +----> 2. decides ------+
//!                                  v     |      and debits       v
//!  ID's partition                  1. is the ID new?             3. stores the decision
//!  credit partition                1. can the account receive?   3. posts the credit
//! ```
//!
//! This has the shape of two-phase commit, but every message follows deterministically from
//! committed log entries. Any replica can therefore compute it again, and no answer waits for a
//! vote to be logged. Nothing is locked, reserved or undone.
//!
//! | Module | Subject |
//! |---|---|
//! | `passes` | The rules that decide a transfer. Start here |
//! | `ordered` | What those rules add for an ordered batch that debits several accounts |
//! | `message` | What the partitions send each other |
//! | `shared` | How replicas on one node share a message |
//! | `executor` | Runs the passes as log entries and messages arrive |
//! | `sealed_entry` | How it notices a bit that flips in an entry |
//! | `control_totals` | How it notices one that flips during a pass |
//! | `mailboxes` | The messages that an executor has received, and those that it has sent |
//! | `receipt` | How a replica replays its log alone, and how a wrong result is caught |
//! | `consumed` | How a receipt packs its messages |
//! | `dedup_window` | The latest decisions, kept in memory |
//!
//! See docs/design/transfers.md.

pub(crate) mod consumed;
mod control_totals;
pub(crate) mod dedup_window;
pub(crate) mod epoch;
pub(crate) mod executor;
pub(crate) mod mailboxes;
pub(crate) mod message;
pub(crate) mod ordered;
pub(crate) mod passes;
pub(crate) mod receipt;
mod sealed_entry;
pub(crate) mod shared;
