//! The ledger's vocabulary: money, IDs, the terms of payments, operators' acts and the archive's records.
//!
//! Clients and the server share these types, and most are stored for ever: see [`encoding`] before you change
//! one. Nothing here keeps a state or decides a transfer. That is the `ledger` crate's job.
//!
//! A variant named `Other` exists only in a client, which has been sent something by a later release. No node
//! makes one, and no stored bytes decode to one. It stays last, so a new variant goes before it.

mod account;
mod admin;
pub mod encoding;
mod epoch;
mod members;
mod money;
mod payments;
mod placement;
mod record;
mod rules;
mod sealed;
mod statement;
mod timestamp;
mod transfer;
mod verify;

pub use account::{
    Account, AccountId, AccountReport, AccountStatus, MemberId, Opening, OpeningResult,
};
pub use admin::admin_op::{
    AdminAction, AdminOp, AdminOpId, AdminOutcome, Attribution, CutTag, OpeningBatch, Upgrade,
    VerifyId,
};
pub use admin::audit_entry::{
    AuditAction, AuditEntry, Note, OpenedRange, OpenedSums, OwnAct, PaymentKind,
};
pub use admin::change::{Change, Refusal};
pub use admin::confirmation::{Confirmation, PausedSide};
pub use admin::cutoff::{Cutoff, CutoffNumber, CutoffReport, Position};
pub use admin::operator::{BadOperatorName, OperatorName};
pub use admin::proposal::{
    Acts, Approval, Cover, KeySerial, KeyedStep, Proposal, ProposalAnswer, ProposalNumber,
    ProposalQuery, ProposalRefusal, ProposalStep, Voter,
};
pub use admin::totals::{CutoffTotals, MemberTotals, Turnover};
pub use encoding::{UnknownFormat, append_encoded, check_value_of, decode_exact};
pub use epoch::{Epoch, ExecutionDigest};
pub use members::{LivePosition, MemberList, MemberStatus, MemberSums, Quota};
pub use money::{Amount, Balance, Cap, CapAmount, OverdraftLimit};
pub use payments::decline::Decline;
pub use payments::follow_up::FollowUp;
pub use payments::notice::{HoldEvent, HoldNews, Notice, PostingCause, PostingDetail};
pub use payments::open_hold::{HoldSide, OpenHold};
pub use payments::step::{
    Payment, PaymentStep, ReturnId, ReturnLabel, StepAction, StepDecision, StepDigest, StepKey,
    StepOutcome,
};
pub use payments::terms::{BadStep, Deadline, HoldSeconds, Leg, LinkedLegs, ReasonCode, Reference};
pub use placement::{PartitionId, Placement};
pub use record::{
    ArchiveBatch, ArchiveDigest, ArchiveOffset, CHECKSUM_LEN, DamagedRecord, FAN_OUT, FeedChecksum,
    FeedRole, PIECE_LEN, Piece, Posting, Record, record_checksum,
};
pub use rules::{Rules, UnknownRules};
pub use sealed::Sealed;
pub use statement::{Line, Movement, Period, Rest};
pub use timestamp::{TimeSpan, Timestamp};
pub use transfer::{Decision, DeclineReason, Invalid, Outcome, Transfer, TransferId};
pub use verify::evidence::{Discrepancy, Evidence, Legs, Milestones, UncountedPostings};
pub use verify::sketch::{Fact, Sketch, Suspects};
