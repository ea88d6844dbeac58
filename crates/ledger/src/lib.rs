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

mod admin;
mod backup;
mod checkpoint;
mod command;
mod commit;
mod model;
mod partition;
mod query;
mod verify;
mod view;

pub use admin::admin_op::{Action, AuditEntry, Deed, Order, OrderId, Signature};
pub use admin::audit_log::Register;
pub use admin::change::{Change, Refusal};
pub use admin::cutoff::{Cutoff, Epoch, Position};
pub use admin::operator::{BadOperatorName, OperatorName};
pub use backup::cut::{CutTag, Snapshot};
pub use backup::rebuild::{BadCut, Revival};
pub use checkpoint::Image;
pub use command::{Command, Event, Origin, Prior, Request, Ruling};
pub use commit::channel::{Channel, Delivery};
pub use commit::coordinator::MissingHalf;
pub use commit::early_ack::Foresight;
pub use commit::expected_credits::Expected;
pub use commit::id_claims::IdState;
pub use commit::reservations::EndedDebit;
pub use model::account::{Account, AccountId, AccountStatus, MemberId, Opening, OpeningResult};
pub use model::money::{Amount, Balance, OverdraftLimit};
pub use model::placement::{PartitionId, Placement};
pub use model::record::{ArchiveBatch, ArchiveDigest, ArchivePosition, DamagedRecord, Posting, Record};
pub use model::transfer::{Decision, DeclineReason, Invalid, Outcome, Transfer, TransferId};
pub use partition::Partition;
pub use query::balance::Reads;
pub use query::feed::{FeedExcerpt, FeedMark, FeedPlace, FeedReading, FeedRequest};
pub use query::scan::{Excerpt, Movement, Reading};
pub use query::statement::{Period, Rest, StatementExcerpt, StatementPlace, StatementRequest};
pub use verify::evidence::{Evidence, Flaw, Legs, Milestones};
pub use verify::proof::Proof;
pub use verify::sketch::{Sketch, Suspects};
pub use verify::{InspectionId, Sample};

/// Clients choose the keys, so the hash is seeded at random. The order of iteration follows from the
/// insertions and removals alone, so replicas agree on it all the same.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
