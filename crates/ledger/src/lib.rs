//! Money, accounts, and one partition's part in a transfer.
//!
//! A transfer involves up to three partitions, and takes two rounds of their logs:
//!
//! ```text
//!            +--> the ID's home:    claim the ID      --+
//!  gateway --+                                          +--> credit partition: commit
//!            +--> debit partition:  reserve the funds --+        \--> an ending to each side
//! ```
//!
//! The caller waits for the first round alone, since the two votes fix the outcome: see `foresight`.
//!
//! [`Partition::apply`] is the whole state machine: the same commands in the same order give the
//! same state, events and archive on every replica. Nothing here knows of Raft, sites, callers,
//! clocks or I/O. Start reading at `partition`, then `home`, `debits` and `join` for the three roles.
//! What operators do, from a block to a cut-off, starts at `office`.

mod account;
mod account_table;
mod booking;
mod change;
mod channel;
mod command;
mod cutoff;
mod debits;
mod expected;
mod feed;
mod fence;
mod foresight;
mod home;
mod image;
mod inspection;
mod join;
mod money;
mod office;
mod operator;
mod order;
mod partition;
mod placement;
mod post;
mod proof;
mod read;
mod reading;
mod recent;
mod record;
mod register;
mod revival;
mod shortcuts;
mod sketch;
mod snapshot;
mod statement;
mod transfer;
mod view;

pub use account::{Account, AccountId, AccountStatus, MemberId, Opening, OpeningResult};
pub use change::{Change, Refusal};
pub use channel::{Channel, Delivery};
pub use command::{Command, Event, Origin, Prior, Request, Ruling};
pub use cutoff::{Cutoff, Epoch, Position};
pub use debits::EndedDebit;
pub use expected::Expected;
pub use feed::{FeedExcerpt, FeedMark, FeedPlace, FeedReading, FeedRequest};
pub use foresight::Foresight;
pub use home::IdState;
pub use image::Image;
pub use inspection::{InspectionId, Sample};
pub use join::MissingHalf;
pub use money::{Amount, Balance, OverdraftLimit};
pub use operator::{BadOperatorName, OperatorName};
pub use order::{Action, AuditEntry, Deed, Order, OrderId, Signature};
pub use partition::Partition;
pub use placement::{PartitionId, Placement};
pub use proof::{Evidence, Flaw, Legs, Milestones, Proof};
pub use read::Reads;
pub use reading::{Excerpt, Movement, Reading};
pub use record::{ArchiveBatch, ArchiveDigest, ArchivePosition, DamagedRecord, Posting, Record};
pub use register::Register;
pub use revival::{BadCut, Revival};
pub use sketch::{Sketch, Suspects};
pub use snapshot::{CutTag, Snapshot};
pub use statement::{Period, Rest, StatementExcerpt, StatementPlace, StatementRequest};
pub use transfer::{Decision, DeclineReason, Invalid, Outcome, Transfer, TransferId};

/// Clients choose the keys, so the hash is seeded at random. The order of iteration follows from the
/// insertions and removals alone, so replicas agree on it all the same.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
