//! The calls that a node accepts, and its replies.
//!
//! The API, the Rust client, the gateway and the history checker all use these types. Their wire
//! formats are in the `wire` and `api` crates, so that the types and the formats can change
//! independently.

mod acts;
mod batch;
mod credential;
mod finality;
mod history;
mod machines;
mod members;
mod notes;
mod operations;
mod pages;
mod payments;
mod roles;
mod standby;
mod standing;
mod status;
mod verification;
mod versions;
mod warnings;

use std::time::Duration;

use model::{
    AccountId, AccountReport, AdminOp, Attribution, AuditEntry, Confirmation, CutoffNumber,
    CutoffReport, Decision, MemberId, MemberList, Note, Opening, OpeningBatch, OpeningResult,
    Outcome, PausedSide, PaymentStep, ProposalAnswer, Refusal, Timestamp, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};

pub use acts::{
    ACT_BYTES_MAX, ACTS_MAX, PROPOSAL_BYTES_MAX, PROPOSAL_SECONDS, PROPOSAL_SECONDS_MAX,
    ProposalCall, accounts_of_act, describe_payment, is_import,
};
pub use batch::{Batch, Chain};
pub use credential::Credential;
pub use finality::Finality;
pub use history::{HistoryStatus, ObjectsStatus, StoreStatus};
pub use machines::MachineChange;
pub use members::{AccountList, DeclineList, HoldList, MemberCall, MemberReply, OwnRefusal};
pub use model::Sealed;
pub use notes::NoteClass;
pub use operations::{CallKind, Handling, Operation, OperationSpec, Permission, Restriction};
pub use pages::{
    BadCursor, Cursor, FeedPage, FeedQuery, PAGE_MAX, ReaderPace, StatementPage, StatementQuery,
};
pub use payments::{PaymentCall, PaymentHistory, PaymentReply, StepKind, StepResult};
pub use roles::{Role, Roles};
pub use standby::{
    PartitionPosition, STANDBY_LAG_MAX_MS, STANDBY_WAIT, StandbyMachine, StandbyPosition,
    StandbyReport, StandbyStatus, StandbyStop, standby_operator,
};
pub use standing::Standing;
pub use status::{
    CatchUp, DiskSpace, DrainState, MachineStatus, Mode, NodeStatus, OpenHolds, PartitionStatus,
    Protection, Status, Unconfirmed,
};
pub use verification::{
    BadObject, Damage, ObjectsCheck, ReplicaCheck, StoredPart, Verification, VerifyRefusal,
    VerifyRequest,
};
pub use versions::{RELEASE, Versions};
pub use warnings::{Topic, Warning};

/// The most accounts that one call may open.
pub const OPENINGS_MAX: usize = 10_000;
/// The most entries in one page of the audit log.
pub const AUDIT_PAGE_MAX: u32 = 1_000;

/// How long a client should wait after [`RetryReason::RateLimited`]. The HTTP API rounds it up to a
/// second.
pub const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Who is calling, as proved by a certificate.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Caller {
    Member(MemberId),
    Operator,
}

impl Caller {
    pub fn member(self) -> Option<MemberId> {
        if let Self::Member(member) = self { Some(member) } else { None }
    }

    /// Whether the caller may debit and read the accounts of `owner`.
    pub fn acts_for(self, owner: MemberId) -> bool {
        self == Self::Operator || self == Self::Member(owner)
    }
}

/// A request from a member or an operator. Calls and replies are serialized only for their check values.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub enum Call {
    /// Moves money between two accounts. It is idempotent: a transfer ID takes effect at most once.
    Transfer(Transfer),
    /// A client's batch. The API splits it into transfers and chains, so a node never gets one.
    Batch(Batch),
    /// Makes the transfers of a chain, in their order. The reply is a [`Reply::Batch`], unless one
    /// reply holds for all of them.
    Chain(Chain),
    /// A linearizable read of an account.
    Balance(AccountId),
    /// Asks for the decisions under a transfer ID, and never executes the transfer. Operators may ask,
    /// and so may the payer, and the owner of each credited account unless it was declined.
    Lookup(TransferId),
    Feed(FeedQuery),
    /// The next pages of a live feed, which only the API asks for. It takes the postings that are stable already,
    /// where [`Self::Feed`] waits until all that the replica has executed are. Several pages come as a [`Reply::Batch`].
    LiveFeed(FeedQuery, ReaderPace),
    Statement(Box<StatementQuery>),
    /// Opens accounts. It is for operators only, and is idempotent.
    OpenAccounts(Vec<Opening>, OpeningBatch),
    Status,
    /// Adds, replaces or removes a machine. It is for operators only, and is idempotent.
    ChangeMachines(#[serde(skip)] Box<MachineChange>),
    /// Takes a cut-off, or changes an account or a member. It is for operators only, and is
    /// idempotent.
    AdminOp(Box<AdminOp>),
    /// Reads the cut-off with this number, or the latest if no number is given.
    Cutoff(Option<CutoffNumber>),
    /// Reads the audit log's entries after the number `after`. It is for operators only.
    Audit {
        after: u64,
        limit: u32,
    },
    /// Lists the cut-offs after this one, oldest first. A page may be short before the last.
    Cutoffs {
        after: CutoffNumber,
        limit: u16,
    },
    Payment(Box<PaymentCall>),
    /// Like [`Self::Batch`], for the first steps of payments. Some may be plain transfers.
    PaymentBatch(Batch<PaymentStep>),
    /// Likewise for [`Self::Chain`].
    PaymentChain(Chain<PaymentStep>),
    Member(MemberId, Box<MemberCall>),
    /// Takes a step of a proposal, or reads the open ones. It is for operators only, and is idempotent.
    Proposal(Box<ProposalCall>),
    /// An operator's act or proposal: see [`Self::sign`] and [`Self::with_credential`]. No client can send one.
    Signed(Box<(Attribution, Call, Credential)>),
    /// Records an act in the audit log, once for each ID. No client can send one.
    Note(Box<Note>),
    /// Ends a part of the pause after a loss. It is idempotent, and the reply is a [`MemberReply::Changed`].
    /// A member may confirm only its own number, and that counts as [`Confirmation::Own`].
    ConfirmBlocks(Confirmation),
    /// Reads every member's position at one instant during the call. It is for operators only.
    ListMembers,
}

impl Call {
    pub fn open_accounts(openings: Vec<Opening>) -> Self {
        Self::OpenAccounts(openings, OpeningBatch::default())
    }

    /// Gives a batch of openings an ID, unless it has one. Whoever may resend the call does this first.
    pub fn identify_openings(&mut self, random: impl FnOnce() -> u64) {
        if let Self::OpenAccounts(_, OpeningBatch { id: id @ None, .. }) = self {
            *id = random().max(1).try_into().ok();
        }
    }

    /// Returns the transfers that the call makes, unless it is a call for payments.
    pub fn transfers(&self) -> &[Transfer] {
        match self {
            Self::Transfer(transfer) => std::slice::from_ref(transfer),
            Self::Batch(batch) => &batch.transfers,
            Self::Chain(chain) => chain.transfers(),
            Self::Signed(signed) => signed.1.transfers(),
            _ => &[],
        }
    }

    /// Returns the payments that the call begins.
    pub fn first_steps(&self) -> &[PaymentStep] {
        match self {
            Self::Payment(call) => match &**call {
                PaymentCall::Begin(step) => std::slice::from_ref(step),
                PaymentCall::FollowUp(..) => &[],
            },
            Self::PaymentBatch(batch) => &batch.transfers,
            Self::PaymentChain(chain) => chain.transfers(),
            Self::Signed(signed) => signed.1.first_steps(),
            _ => &[],
        }
    }

    /// How many transfers or steps the call asks for.
    pub fn step_count(&self) -> usize {
        match self {
            Self::Payment(_) => 1,
            Self::Signed(signed) => signed.1.step_count(),
            _ => self.transfers().len() + self.first_steps().len(),
        }
    }

    /// Records which operator makes the call, and when. The API takes the name from the certificate,
    /// so a client cannot choose it.
    pub fn sign(mut self, by: Attribution) -> Self {
        match &mut self {
            Self::OpenAccounts(_, batch) => batch.attribution = by,
            Self::AdminOp(op) => op.attribution = by,
            Self::Proposal(call) => {
                if let ProposalCall::Step(attribution, _) = &mut **call {
                    *attribution = by;
                }
            }
            call if call.needs_signature() => {
                return Self::Signed((by, self, Credential::default()).into());
            }
            _ => {}
        }
        self
    }

    /// Adds the credential to a call that has been signed, if that may need an approval or concerns one.
    pub fn with_credential(self, credential: impl FnOnce() -> Credential) -> Self {
        match self.signature() {
            None if !matches!(self, Self::Proposal(_)) => self,
            by => Self::Signed((by.unwrap_or_default(), self.unsigned(), credential()).into()),
        }
    }

    pub fn credential(&self) -> Credential {
        if let Self::Signed(signed) = self { signed.2.clone() } else { Credential::default() }
    }

    /// Whether the audit log must name the operator who makes the call, which has no field for that.
    fn needs_signature(&self) -> bool {
        self.operation().spec().permission == Permission::Pay
            || matches!(self, Self::ConfirmBlocks(_))
    }

    /// If an operator makes this call and it changes accounts, who has signed it.
    pub fn signature(&self) -> Option<Attribution> {
        match self {
            Self::OpenAccounts(_, batch) => Some(batch.attribution),
            Self::AdminOp(op) => Some(op.attribution),
            Self::Signed(signed) => Some(signed.0),
            call => call.needs_signature().then(Attribution::default),
        }
    }

    pub fn unsigned(self) -> Self {
        if let Self::Signed(signed) = self { signed.1 } else { self }
    }
}

/// Every call gets exactly one reply, within a bounded time. [`Self::finality`] says which are final.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub enum Reply {
    /// The transfer's final outcome and its settlement time. `replayed` is true if an earlier call
    /// had caused it.
    Decided {
        outcome: Outcome,
        time: Timestamp,
        replayed: bool,
    },
    /// The ID of the transfer or admin operation was already used with different content. This call
    /// had no effect.
    Conflict,
    /// The reply to each transfer of a batch or a chain, in order. Some may be [`Self::Retry`].
    Batch(Vec<Reply>),
    /// The account as it was at some instant during the call.
    Account(AccountReport),
    /// The account that was read does not exist.
    UnknownAccount,
    /// The transfer that used the ID, and its outcome.
    Decision(Box<Decision>),
    /// At some instant during the call, no transfer with this ID had been decided.
    UnknownTransfer,
    /// The ID that was looked up is a funding's, so no transfer can ever have it.
    FundingId,
    Feed(Box<FeedPage>),
    Statement(Box<StatementPage>),
    BadCursor(BadCursor),
    /// One result for each opening, in order.
    Opened(Vec<OpeningResult>),
    Status(#[serde(skip)] Box<Status>),
    /// The change to the machines has been made, and this status shows it.
    MachinesChanged(#[serde(skip)] Box<Status>),
    /// The change to the machines was refused. The text says why, and what to do.
    MachinesRefused(Box<str>),
    /// The final outcome of a change to an account or a member. It was made unless there is a
    /// refusal.
    Changed {
        refusal: Option<Refusal>,
        replayed: bool,
        /// The API sets this for a restriction, if the ledger has a standby.
        saved_at_standby: Option<bool>,
    },
    /// The part of the cut-off that the caller may see.
    Cutoff(Box<CutoffReport>),
    UnknownCutoff,
    /// Entries of the audit log, oldest first.
    Audit(Vec<AuditEntry>),
    Cutoffs(Vec<CutoffReport>),
    Payment(Box<PaymentReply>),
    Member(Box<MemberReply>),
    Proposal(Box<ProposalAnswer>),
    /// The audit log has the note.
    Noted,
    /// The two-person rule is on, and no open proposal with this act has been approved. The call used
    /// nothing up, and may be sent again once one has.
    NeedsApproval(Box<str>),
    /// The operator's certificate lacks this role. A client sees it as [`Self::Forbidden`].
    LacksRole(Role),
    /// The call may lift a restriction, and its request named no ledger. It used nothing up.
    LedgerRequired,
    /// The caller does not own the account, or the call is for operators only. A forbidden transfer
    /// does not use up its ID.
    Forbidden,
    /// A member's transfer debits an account that does not exist, and may yet be opened. Members see it as
    /// `forbidden` with a reason of its own.
    DebitNotOpen,
    /// The transfer was not started, because an earlier one of its ordered batch got a refusal that may
    /// change. Members see it as `forbidden` with a reason of its own.
    BatchStopped,
    /// This is not a final outcome: the call was refused, or its outcome is not known here. Send
    /// the same call again, to either site.
    Retry(RetryReason),
    Members(Box<MemberList>),
    /// A refusal whose reason has no variant here, such as a later release's, in the node's words. The call
    /// used nothing up, and the cause may pass. Only a client makes this.
    Other(Box<str>),
}

impl Reply {
    /// That field, if this says that a change has been made.
    pub fn saved_at_standby(&mut self) -> Option<&mut Option<bool>> {
        match self {
            Self::Changed { refusal: None, saved_at_standby, .. } => Some(saved_at_standby),
            Self::Member(reply) => match &mut **reply {
                MemberReply::Changed { saved_at_standby, .. } => Some(saved_at_standby),
                _ => None,
            },
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RetryReason {
    /// The node is shedding load: a queue is full, or the call waited in one for too long.
    Overloaded,
    /// The sites have lost contact, and the witness has granted service to the other one.
    OtherSiteServes,
    /// This node cannot reach enough of the cluster, or has only just started.
    NoQuorum,
    /// The call was started and has not finished in time. It may yet take effect.
    OutcomeUnknown,
    /// The witness holds no accounts.
    Witness,
    /// The caller is over its rate limit, or over its share of a busy node. The call was not
    /// started.
    RateLimited,
    /// The node is starting, stopping or drained, or its site is evicted. The call was not started.
    Draining,
    /// The transfer waited for an earlier one in its batch, which has no final answer, or the batch
    /// ran out of time.
    NotStarted,
    /// Disks are down to their reserve, so nothing new is stored. The call was not started.
    DiskFull,
    /// The step's outcome depends on the time, and the clocks disagree about that. It was not started.
    ClocksInDoubt,
    /// After a loss, the blocks of the member that would be debited have yet to be confirmed.
    DebitPaused,
    /// Likewise for a member that would be credited.
    CreditPaused,
}

impl From<PausedSide> for RetryReason {
    fn from(side: PausedSide) -> Self {
        match side {
            PausedSide::Debit => Self::DebitPaused,
            PausedSide::Credit => Self::CreditPaused,
        }
    }
}

impl RetryReason {
    /// Whether the payment waits for people, and every node would say so. Trying again at once is then useless.
    pub fn is_pause(self) -> bool {
        matches!(self, Self::DebitPaused | Self::CreditPaused)
    }

    /// The explanation that is sent to the client.
    pub fn message(self) -> &'static str {
        match self {
            Self::Overloaded => "this node is overloaded; send the same request again shortly",
            Self::OtherSiteServes => {
                "the sites have lost contact and the witness has chosen the other one; send the same request there"
            }
            Self::NoQuorum => {
                "this node cannot reach enough of the cluster; send the same request again, at either site"
            }
            Self::OutcomeUnknown => {
                "the outcome is not known here yet; send the same request again, at either site"
            }
            Self::RateLimited => {
                "you are over your rate limit, or your share of a busy node; wait, and send the same request again"
            }
            Self::Draining => {
                "this node is starting, stopping or out of service; send the same request to another node"
            }
            Self::NotStarted => {
                "this transfer was not started, because an earlier one in the batch has no final answer or the batch ran out of time; resend those marked retry, in the same order"
            }
            Self::ClocksInDoubt => {
                "the ledger's clocks disagree, and this step depends on the time; send the same request again later"
            }
            Self::DebitPaused => {
                "a restore or a recovery may have lost blocks, so the debited member is paused until both it and the operator have confirmed theirs; take step 2 of docs/ledger-change.md, see `meridian status`, and then send the same request again"
            }
            Self::CreditPaused => {
                "a restore or a recovery may have lost blocks, and a credited member is paused until its blocks are confirmed; go on with other payments, ask the operator, and send the same request again later"
            }
            Self::DiskFull => {
                "the ledger's disks are full, so it takes nothing new until its operator frees space; send the same request again later"
            }
            Self::Witness => {
                "the witness holds no accounts; send the request to a node of either site"
            }
        }
    }
}
