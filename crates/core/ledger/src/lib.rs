//! A double-entry ledger, split into partitions that are each a deterministic state machine.
//!
//! [`Partition::apply`] is the whole state machine. The same commands in the same order give the
//! same state, events and archive on every replica. This crate knows nothing of Raft, sites, clocks
//! or I/O.
//!
//! A transfer involves up to three partitions, which agree on it by two-phase commit:
//!
//! ```text
//!            +--> ID's partition:  claim the ID      --+
//!  gateway --+                                         +--> credit partition: commit or abort,
//!            +--> debit partition: reserve the funds --+    then tell the other two
//! ```
//!
//! Each phase is one round of the partitions' logs. The client usually waits only for the first,
//! because the two votes already fix the outcome (see `commit::early_ack`).
//!
//! | Module | Subject |
//! |---|---|
//! | `partition`, `command` | The state machine, with its inputs and outputs. Start here |
//! | `model` | Money, accounts, transfers and the records of the archive |
//! | `commit` | Two-phase commit, and the deduplication that makes transfers idempotent |
//! | `admin` | Operators' changes, cut-offs and the audit log |
//! | `query` | Linearizable balance reads, feeds and statements |
//! | `checkpoint` | Writing a partition's state out, and reading it back |
//! | `backup` | Taking a consistent cut of all partitions, and rebuilding from one |
//! | `verify` | Proving that the balances follow from the archive |
//! | `view` | Accessors for the node that hosts a partition |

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

pub use admin::admin_op::{AdminAction, AdminOp, AdminOpId, Attribution, AuditAction, AuditEntry};
pub use admin::audit_log::AuditLog;
pub use admin::change::{Change, Refusal};
pub use admin::cutoff::{Cutoff, CutoffNumber, Position};
pub use admin::operator::{BadOperatorName, OperatorName};
pub use backup::cut::{BackupCut, CutTag};
pub use backup::rebuild::{BadCut, Rebuild};
pub use checkpoint::CheckpointImage;
pub use command::{ArchiveLookup, CallRef, Command, DecisionNotice, Event, Request};
pub use commit::channel::{Channel, Delivery};
pub use commit::coordinator::MissingHalf;
pub use commit::early_ack::Foresight;
pub use commit::expected_credits::Expected;
pub use commit::id_claims::IdState;
pub use commit::reservations::EndedDebit;
pub use model::account::{Account, AccountId, AccountStatus, MemberId, Opening, OpeningResult};
pub use model::money::{Amount, Balance, OverdraftLimit};
pub use model::placement::{PartitionId, Placement};
pub use model::record::{
    ArchiveBatch, ArchiveDigest, ArchiveOffset, DamagedRecord, Posting, Record,
};
pub use model::transfer::{Decision, DeclineReason, Invalid, Outcome, Transfer, TransferId};
pub use partition::Partition;
pub use query::balance::Reads;
pub use query::feed::{FeedChecksum, FeedCursor, FeedRequest, FeedScan, FeedScanResult};
pub use query::scan::{Movement, Scan, ScanResult};
pub use query::statement::{Period, Rest, StatementCursor, StatementRequest, StatementScanResult};
pub use verify::evidence::{Discrepancy, Evidence, Legs, Milestones};
pub use verify::proof::Proof;
pub use verify::sketch::{Sketch, Suspects};
pub use verify::{VerifyId, VerifyImage};

/// A map that iterates in the same order on every replica. The hash is seeded at random, so that
/// clients cannot choose keys that collide. The order of iteration depends only on the insertions
/// and removals, and not on the hash.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
