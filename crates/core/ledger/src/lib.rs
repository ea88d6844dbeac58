//! A double-entry ledger, split into partitions that are each a deterministic state machine.
//!
//! An [`Executor`] runs one replica of one partition. The same log entries give the same state,
//! answers and archive on every replica. This crate knows nothing of Raft, sites, clocks or I/O. It
//! re-exports the `model` crate, which has money, IDs, terms and the archive's records.
//!
//! A transfer involves up to three partitions: those of its debit account, of its credit account and
//! of its ID. It is logged only in the first. They agree on it while they execute its epoch together,
//! as `passes` describes.
//!
//! A module imports only those that come after it in this table, which `testing/layers.rs` checks.
//!
//! | Module | Subject |
//! |---|---|
//! | `simulation` | The simulator's corruptions of memory, under the feature of that name |
//! | `mirror` | A standby's copy of a partition, which follows the archive from cut to cut |
//! | `rebuild`, `verify` | Recomputing the accounts from the archive, for a restore or a proof |
//! | `query` | Feeds, statements, and the lists of declines and of audit entries |
//! | `executor` | Runs the passes as log entries and messages arrive |
//! | `partition` | A partition's whole state |
//! | `stored` | That state in checkpoints and backup cuts |
//! | `admin` | Operators' changes, cut-offs, the audit log and the two-person rule |
//! | `passes` | The rules that decide transfers and payments, atomically across partitions. Start here |
//! | `books` | Accounts, holds, recent decisions and postings |
//! | `answers`, `intent` | What senders were told, which a disaster recovery must not contradict |
//! | `command`, `audience` | A partition's inputs and outputs, and who hears those |
//! | `messages` | What the partitions send each other, and the receipts that log it |
//! | `request` | What a gateway asks for |
//! | `intent_key` | The name by which a recovery knows a request |
//! | `positions` | The members' running sums |
//! | `watermark` | How much of the archive is in object storage |
//! | `divergence`, `epoch` | The proof of a wrong result, and the numbering of an epoch's messages |
//! | `cache` | Fetching memory before it is needed |

mod admin;
mod answers;
mod audience;
mod books;
mod cache;
mod command;
mod divergence;
mod epoch;
mod executor;
mod intent;
mod intent_key;
mod messages;
mod mirror;
mod partition;
mod passes;
mod positions;
mod query;
mod rebuild;
mod request;
#[cfg(feature = "simulation")]
mod simulation;
mod stored;
mod verify;
mod watermark;

pub use admin::Admin;
pub use admin::after_loss::AfterLoss;
pub use admin::audit_log::AuditLog;
pub use answers::{Answers, Told};
pub use audience::Audience;
pub use books::Books;
pub use books::directory::{AccountsCursor, AccountsPage};
pub use books::hold_listing::{HoldsCursor, HoldsFound, HoldsPage, HoldsRequest, HoldsScan};
pub use command::{Command, Entry, Event, Mandate, PaymentRequest, SpareSteps};
pub use divergence::Divergence;
pub use epoch::Step;
pub use executor::{Advance, Executor, ReceiptPacking};
pub use intent::Intent;
pub use intent_key::IntentKey;
pub use messages::PassMessage;
pub use messages::receipt::Receipt;
pub use mirror::{Mirror, MirrorImage};
pub use model::*;
pub use partition::Partition;
pub use partition::images::VerifyImage;
pub use query::audit::{AuditRequest, AuditScan};
pub use query::declines::{DeclinesRequest, DeclinesScanResult};
pub use query::feed::{EpochEnd, FeedCursor, FeedItem, FeedRequest, FeedScan, FeedScanResult};
pub use query::feed_tail::{FeedNews, FeedTail};
pub use query::scan::{Scan, ScanResult};
pub use query::statement::{StatementCursor, StatementRequest, StatementScanResult};
pub use rebuild::{BadCut, Rebuild};
pub use request::own::{OwnBlock, OwnChange, OwnOpening};
pub use request::preparation::{Foregone, Preparation};
pub use request::{
    Basis, CallRef, DecisionNotice, RecentOutcome, RecentStep, Request, StepRequest,
};
pub use stored::checkpoint::{CheckpointImage, ImageExtent, ImageLayers};
pub use stored::cut::{BackupCut, StandbyCut};
pub use verify::clues::{Clue, Leads};
pub use verify::proof::Proof;
pub use watermark::{Uploaded, Watermark};

/// A map that iterates in the same order on every replica. The hash is seeded at random, so that
/// clients cannot choose keys that collide. The order of iteration depends only on the insertions
/// and removals, and not on the hash.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
