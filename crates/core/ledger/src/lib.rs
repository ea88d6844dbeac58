//! A double-entry ledger, split into partitions that are each a deterministic state machine.
//!
//! An [`Executor`] runs one replica of one partition. The same log entries give the same state,
//! answers and archive on every replica. This crate knows nothing of Raft, sites, clocks or I/O.
//!
//! A transfer involves up to three partitions: those of its debit account, of its credit account and
//! of its ID. It is logged only in the first. They agree on it while they execute its epoch together,
//! as `commit` describes.
//!
//! | Module | Subject |
//! |---|---|
//! | `partition`, `command` | A partition's state, with its inputs and outputs |
//! | `model` | Money, accounts, transfers, the settlement time and the records of the archive |
//! | `commit` | The atomic commit across partitions, and the deduplication of IDs. Start here |
//! | `payments` | Holds, references, deadlines, linked legs and returns. |
//! | `members` | A member's own accounts and its live position |
//! | `admin` | Operators' changes, cut-offs, the audit log and the two-person rule |
//! | `rules` | The version of the rules, and the switch to a later one |
//! | `query` | Feeds and statements |
//! | `checkpoint` | Writing a partition's state out, and reading it back |
//! | `backup` | Taking a consistent cut of all partitions, and rebuilding from one |
//! | `verify` | Proving that the balances follow from the archive |
//! | `watermark` | How much of the archive is in object storage |

mod admin;
mod after_loss;
mod answers;
mod backup;
mod checkpoint;
mod command;
mod commit;
mod encoding;
mod intent;
mod members;
mod model;
mod partition;
mod payments;
mod query;
mod rules;
#[cfg(feature = "simulation")]
mod simulation;
mod verify;
mod watermark;

pub use admin::admin_op::{AdminAction, AdminOp, AdminOpId, AdminOutcome, Attribution};
pub use admin::archived_log::{Piece, RecentOutcome};
pub use admin::audit_entry::{
    AuditAction, AuditEntry, Note, OpenedRange, OpenedSums, OwnAct, PaymentKind,
};
pub use admin::audit_log::AuditLog;
pub use admin::change::{Change, Refusal};
pub use admin::cutoff::{Cutoff, CutoffNumber, CutoffReport, Position};
pub use admin::mandate::Mandate;
pub use admin::opening_batch::OpeningBatch;
pub use admin::operator::{BadOperatorName, OperatorName};
pub use admin::proposals::{
    Acts, Approval, Cover, KeySerial, KeyedStep, Proposal, ProposalAnswer, ProposalNumber,
    ProposalQuery, ProposalRefusal, ProposalStep, Voter,
};
pub use admin::totals::{CutoffTotals, MemberTotals, Turnover};
pub use answers::{Answers, Told};
pub use backup::cut::{BackupCut, CutTag};
pub use backup::rebuild::{BadCut, Rebuild};
pub use checkpoint::CheckpointImage;
pub use command::{CallRef, Command, DecisionNotice, Entry, Event, PaymentRequest, Request};
pub use commit::epoch::{Epoch, Step};
pub use commit::executor::{Advance, Executor};
pub use commit::message::PassMessage;
pub use commit::receipt::{Divergence, ExecutionDigest, Receipt};
pub use encoding::{UnknownFormat, append_encoded, check_value_of, decode_exact};
pub use intent::{Intent, IntentKey};
pub use members::OwnChange;
pub use members::blocking::OwnBlock;
pub use members::directory::{AccountsCursor, AccountsPage};
pub use members::opening::{OwnOpening, Quota};
pub use members::position::LivePosition;
pub use model::account::{
    Account, AccountId, AccountReport, AccountStatus, MemberId, Opening, OpeningResult,
};
pub use model::money::{Amount, Balance, OverdraftLimit};
pub use model::placement::{PartitionId, Placement};
pub use model::record::{
    ArchiveBatch, ArchiveDigest, ArchiveOffset, DamagedRecord, Posting, Record,
};
pub use model::timestamp::{TimeSpan, Timestamp};
pub use model::transfer::{Decision, DeclineReason, Invalid, Outcome, Transfer, TransferId};
pub use partition::Partition;
pub use payments::RecentStep;
pub use payments::basis::{Basis, StepDigest};
pub use payments::notice::{HoldEvent, HoldNews, Notice, PostingCause, PostingDetail};
pub use payments::preparation::{FollowUp, Foregone, Preparation};
pub use payments::step::{
    Payment, PaymentStep, ReturnId, ReturnLabel, StepAction, StepDecision, StepKey, StepOutcome,
    StepRequest,
};
pub use payments::terms::{BadStep, Deadline, HoldSeconds, Leg, LinkedLegs, ReasonCode, Reference};
pub use query::audit::{AuditRequest, AuditScan};
pub use query::declines::{Decline, DeclinesRequest, DeclinesScanResult};
pub use query::feed::{
    EpochEnd, FeedChecksum, FeedCursor, FeedItem, FeedRequest, FeedScan, FeedScanResult,
};
pub use query::scan::{Line, Movement, Scan, ScanResult};
pub use query::statement::{Period, Rest, StatementCursor, StatementRequest, StatementScanResult};
pub use rules::{Rules, UnknownRules, Upgrade};
pub use verify::evidence::{Discrepancy, Evidence, Legs, Milestones};
pub use verify::proof::Proof;
pub use verify::sketch::{Sketch, Suspects};
pub use verify::totals::UncountedPostings;
pub use verify::{VerifyId, VerifyImage};
pub use watermark::{Uploaded, Watermark};

/// A map that iterates in the same order on every replica. The hash is seeded at random, so that
/// clients cannot choose keys that collide. The order of iteration depends only on the insertions
/// and removals, and not on the hash.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
