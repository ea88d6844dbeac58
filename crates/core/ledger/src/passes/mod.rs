//! The atomic commit of transfers across partitions, by deterministic execution in epochs.
//!
//! A transfer is logged once, in the partition of its debit account. All logs advance through the
//! same numbered epochs, and the partitions execute each epoch together, in three passes:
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
//! | `transfers` | The rules that decide a transfer. Start here |
//! | `debit` | The one rule that lets money leave an account |
//! | `routes` | Which partitions each request goes to |
//! | `steps` | What they add for holds, references, deadlines, linked legs and returns |
//! | `ordered` | What they add for an ordered batch that debits several accounts |
//! | `caps`, `pool` | What they add for a member with a net debit cap |
//! | `opening`, `position` | A member opens an account, or asks for its live position |
//! | `mandate` | Which commands are an operator's, and whether they may take effect |
//! | `control_totals` | How a bit that flips during a pass is noticed |
//! | `prefetch` | What each pass brings into the CPU's cache before it begins |
//!
//! The passes see only a partition's [`Books`](crate::Books). See docs/design/transfers.md.

mod caps;
mod control_totals;
mod debit;
pub(crate) mod mandate;
pub(crate) mod opening;
pub(crate) mod ordered;
pub(crate) mod pool;
pub(crate) mod position;
mod prefetch;
pub(crate) mod routes;
pub(crate) mod steps;
pub(crate) mod transfers;
