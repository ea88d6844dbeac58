//! Disaster recovery: founds a new ledger on the disks that survive, when the others will not come
//! back.
//!
//! A cluster waits whenever absent nodes may hold something that the others lack. A recovery gives
//! that up. It stops and seals the survivors, keeps each partition's longest log, cuts all
//! those logs at one epoch, and converts the survivors' data folders to a new ledger ID. Nodes talk
//! only to peers with the same ID, and no message changes a node's ID. A lost machine or an old
//! volume that returns later therefore cannot join the new ledger, or undo anything in it.
//!
//! This crate does no I/O. `meridian recover` and the simulator each supply [`Machines`], which
//! carries out the steps.
//!
//! | Module | Subject |
//! |---|---|
//! | `survivor` | what one machine reports about its data folder, and which steps it accepts |
//! | `epochs` | the epoch at which the logs are cut, and the epochs that are executed again |
//! | `doubt` | the requests that the lost machines may have answered otherwise |
//! | `fallback` | the older copy that a replica keeps while its site catches up |
//! | `witness_entries` | how the survivors get the entries that a lone site has left with the witness |
//! | `replay` | how they execute those on the way, if there are too many to keep in memory |
//! | `standby` | how the survivors go on from a standby's cut, if that is later |
//! | `lineage` | whether an earlier cut is part of the survivors' history |
//! | `plan` | which logs are kept, which copies are given up, and who votes |
//! | `risk` | whether the lost machines may have acknowledged a transfer that no survivor has |
//! | `procedure` | the order of the steps, which makes the command safe to kill and to run again |
//! | `up_to_date` | when a running node notes that its disk has caught up |

mod doubt;
mod epochs;
mod fallback;
mod lineage;
mod plan;
mod procedure;
mod replay;
mod risk;
mod standby;
mod survivor;
#[cfg(test)]
mod tests;
mod up_to_date;
mod witness_entries;

pub use doubt::{Doubt, Said};
pub use epochs::Epochs;
pub use fallback::Fallback;
pub use lineage::CutPart;
pub use plan::{Operator, Plan, Refusal, Roster};
pub use procedure::{Machines, Outcome, Stop, recover};
pub use replay::{Replay, Replayed};
pub use risk::{Reason, Risk};
pub use standby::{ArchiveExtent, Delivery, FromStandby, Piece, StandbyCut};
pub use survivor::{Folder, Folders, Step, StepRefused};
pub use up_to_date::UpToDateTimer;
pub use witness_entries::SealedEntries;
