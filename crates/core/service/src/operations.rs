//! The table of everything that a caller can ask for: who may ask, what it costs, and what it does to a
//! restriction.
//!
//! Invariant: every [`Call`] and every HTTP route is an [`Operation`], and [`Caller::may`] and
//! [`Permission::role`] alone decide who may start one. No `match` here has a wildcard, so a new call
//! does not compile until it has a row.
//!
//! Which accounts a member may touch depends on the ledger, so the gateway decides that, with
//! [`Caller::acts_for`].

use model::{AdminAction, Change, Confirmation, FollowUp, ProposalStep};

use crate::{Call, Caller, MemberCall, PaymentCall, ProposalCall};

/// A kind of request, whether it comes by gRPC or by HTTP.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Operation {
    /// Makes transfers, or the first steps of payments.
    Transfer,
    FollowUpPayment,
    ReadAccount,
    LookUpTransfer,
    ReadPosition,
    ListMembers,
    ListAccounts,
    ListDeclines,
    ListHolds,
    // These three are done in the member's name.
    OpenOwnAccount,
    BlockOwnAccount,
    UnblockOwnAccount,
    /// Confirms one member's blocks after a loss.
    ConfirmBlocks,
    ReadFeed,
    ReadStatement,
    ReadCutoff,
    ListCutoffs,
    ReadStatus,
    ReadOpenApi,
    OpenAccounts,
    /// Takes a cut-off, or funds an account or withdraws from it.
    AdminOp,
    /// Blocks, closes, suspends, sets a limit or a quota to zero, or turns the two-person rule on.
    Restrict,
    /// Unblocks, reinstates, turns the two-person rule off, or confirms more than one member's blocks.
    Release,
    /// Sets an overdraft limit or a quota to more than zero.
    SetLimit,
    /// Makes or cancels a proposal.
    Propose,
    Approve,
    ReadProposals,
    /// A node records an act in the audit log.
    Note,
    ReadAuditLog,
    ViewConsole,
    ReadCertificates,
    ReadPolicy,
    BeginBackupCut,
    ReadBackupSnapshot,
    ReadBackupRecords,
    FinishBackup,
    /// A standby asks for a cut, or fetches it.
    FollowAsStandby,
    /// A standby says what it has. The ledger may need that word before it can serve.
    ReportStandby,
    ChangeMachines,
    AmendPolicy,
    /// An amendment of the policy is this too, if a rate limit would rise.
    RaiseRateLimit,
    /// An amendment that has nothing but a closure is this instead.
    CloseOrReopen,
    /// A standby's first report is this too, and so is an amendment that gives a standby up.
    ChangeStandby,
    /// States that machines have their newest disks.
    Vouch,
    Upgrade,
    Verify,
}

/// One row of the table.
#[derive(Clone, Copy, Debug)]
pub struct OperationSpec {
    pub permission: Permission,
    pub handling: Handling,
    pub restriction: Restriction,
}

/// What an operation does to a restriction, such as a block, a suspension or a limit.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Restriction {
    Untouched,
    Imposed,
    Lifted,
    /// Which of the two depends on the present value, which only the ledger knows.
    ImposedOrLifted,
}

impl Restriction {
    /// Whether the request must name its ledger. A loss forgets IDs, revisions and the numbers of proposals,
    /// so a node cannot tell a repeat of a lost act from a new one. It would lift a newer restriction.
    pub fn may_be_lifted(self) -> bool {
        matches!(self, Self::Lifted | Self::ImposedOrLifted)
    }

    /// Whether the answer waits until the ledger's standby has the act, so that a promotion cannot lose it.
    pub fn may_be_imposed(self) -> bool {
        matches!(self, Self::Imposed | Self::ImposedOrLifted)
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Permission {
    /// To see what names no member, such as the cluster's health.
    Monitor,
    /// To read about the members that the caller acts for.
    ReadAccounts,
    /// To move the money, and to open and block the accounts, of the members that the caller acts for.
    Pay,
    /// To see how the ledger is run.
    Inspect,
    /// To copy the whole ledger.
    BackUp,
    /// To change the machines, the policy or the rules, and to verify the replicas.
    RunCluster,
    /// To create or withdraw money, change accounts and members, and take cut-offs.
    RunTreasury,
}

/// Who answers an operation, and its weight: how many small calls it counts as in admission control.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Handling {
    /// A call to the node, whose weight counts against the caller's transfers.
    AsTransfer(usize),
    /// A call to the node, whose weight counts against the caller's reads.
    AsRead(usize),
    /// The API answers it, outside admission control.
    Local,
    /// The same, but only while the node would know that the caller's certificate is revoked. The
    /// gateway takes no part, so nothing else keeps a node that is out of touch from serving it.
    LocalInTouch,
}

/// Each kind of call has its own room in a node and its own queues, so that a flood of one keeps no other out.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum CallKind {
    Transfer,
    Read,
    /// A post or a void.
    Ending,
    LiveFeed,
}

impl CallKind {
    pub const COUNT: usize = 4;

    /// Whether it finishes work that the ledger has already taken on. If it is late, a hold expires, and the work for
    /// that hold was wasted. So in an overload it is new work that must wait, or be refused.
    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Ending | Self::LiveFeed)
    }

    /// Whether it counts against its member's limit on transfers, instead of the one on reads.
    pub fn pays(self) -> bool {
        matches!(self, Self::Transfer | Self::Ending)
    }
}

impl Operation {
    pub fn spec(self) -> OperationSpec {
        use Handling::{AsRead, AsTransfer, Local, LocalInTouch};
        use Permission::{BackUp, Inspect, Monitor, Pay, ReadAccounts, RunCluster, RunTreasury};
        use Restriction::{Imposed, ImposedOrLifted, Lifted, Untouched};
        let (permission, handling, restriction) = match self {
            Self::Transfer | Self::FollowUpPayment => (Pay, AsTransfer(1), Untouched),
            Self::OpenOwnAccount => (Pay, AsTransfer(4), Untouched),
            Self::BlockOwnAccount => (Pay, AsTransfer(4), Imposed),
            Self::UnblockOwnAccount | Self::ConfirmBlocks => (Pay, AsTransfer(4), Lifted),

            Self::ReadAccount | Self::LookUpTransfer => (ReadAccounts, AsRead(1), Untouched),
            Self::ReadPosition => (ReadAccounts, AsRead(4), Untouched),
            Self::ReadFeed | Self::ReadStatement => (ReadAccounts, AsRead(16), Untouched),
            Self::ListAccounts | Self::ListDeclines => (ReadAccounts, AsRead(16), Untouched),
            Self::ReadCutoff => (ReadAccounts, AsRead(16), Untouched),
            Self::ListCutoffs | Self::ListHolds => (ReadAccounts, AsRead(256), Untouched),

            Self::ReadStatus => (Monitor, AsRead(16), Untouched),
            Self::ReadOpenApi => (Monitor, Local, Untouched),

            Self::OpenAccounts | Self::AdminOp => (RunTreasury, AsRead(256), Untouched),
            // A cancellation need not survive a loss, which withdraws every approval.
            Self::Propose => (RunTreasury, AsRead(256), Untouched),
            Self::Restrict => (RunTreasury, AsRead(256), Imposed),
            Self::Release | Self::Approve => (RunTreasury, AsRead(256), Lifted),
            Self::SetLimit => (RunTreasury, AsRead(256), ImposedOrLifted),

            Self::ReadAuditLog | Self::ReadProposals => (Inspect, AsRead(256), Untouched),
            Self::ListMembers => (Inspect, AsRead(256), Untouched),
            Self::ViewConsole | Self::ReadCertificates => (Inspect, Local, Untouched),
            Self::ReadPolicy => (Inspect, LocalInTouch, Untouched),

            Self::BeginBackupCut
            | Self::ReadBackupSnapshot
            | Self::ReadBackupRecords
            | Self::FinishBackup
            | Self::FollowAsStandby => (BackUp, LocalInTouch, Untouched),
            Self::ReportStandby => (BackUp, Local, Untouched),

            Self::Note => (RunCluster, AsRead(1), Untouched),
            Self::ChangeMachines => (RunCluster, AsRead(256), Untouched),
            Self::AmendPolicy => (RunCluster, LocalInTouch, Imposed),
            Self::RaiseRateLimit => (RunCluster, LocalInTouch, Lifted),
            Self::CloseOrReopen | Self::ChangeStandby => (RunCluster, LocalInTouch, Untouched),
            Self::Upgrade | Self::Verify => (RunCluster, LocalInTouch, Untouched),
            // It is for a ledger that is out of touch. The word of a revoked certificate counts nowhere that knows of that.
            Self::Vouch => (RunCluster, Local, Untouched),
        };
        OperationSpec { permission, handling, restriction }
    }

    pub fn of_change(change: Change) -> Self {
        match change {
            Change::Fund(..) | Change::Withdraw(..) => Self::AdminOp,
            Change::Block(_) | Change::Close(_) | Change::Suspend(_) => Self::Restrict,
            Change::Unblock(_) | Change::Reinstate(_) => Self::Release,
            Change::SetTwoPerson(true) | Change::SetQuota(_, 0) => Self::Restrict,
            Change::SetTwoPerson(false) => Self::Release,
            Change::StopDebits(_) => Self::Restrict,
            Change::ResumeDebits(_) => Self::Release,
            Change::SetCap(_, cap) if cap.limit.get() == 0 => Self::Restrict,
            Change::SetCap(..) => Self::SetLimit,
            Change::ClearCap(_) => Self::Release,
            Change::SetLimit(_, limit) if limit.get() == 0 => Self::Restrict,
            Change::SetLimit(..) | Change::SetQuota(..) => Self::SetLimit,
        }
    }
}

impl Caller {
    pub fn may(self, operation: Operation) -> bool {
        use Permission::{BackUp, Inspect, Monitor, Pay, ReadAccounts, RunCluster, RunTreasury};
        match operation.spec().permission {
            Monitor | ReadAccounts | Pay => true,
            Inspect | BackUp | RunCluster | RunTreasury => self == Self::Operator,
        }
    }
}

impl Call {
    pub fn kind(&self) -> CallKind {
        match self {
            Self::Signed(signed) => signed.1.kind(),
            Self::LiveFeed(..) => CallKind::LiveFeed,
            Self::Payment(call)
                if let PaymentCall::FollowUp(_, FollowUp::Post(_) | FollowUp::Void(_)) = **call =>
            {
                CallKind::Ending
            }
            _ if let Handling::AsTransfer(_) = self.operation().spec().handling => {
                CallKind::Transfer
            }
            _ => CallKind::Read,
        }
    }

    pub fn operation(&self) -> Operation {
        match self {
            Self::Transfer(_) | Self::Batch(_) | Self::Chain(_) => Operation::Transfer,
            Self::Balance(_) => Operation::ReadAccount,
            Self::Lookup(_) => Operation::LookUpTransfer,
            Self::Feed(_) | Self::LiveFeed(..) => Operation::ReadFeed,
            Self::Statement(_) => Operation::ReadStatement,
            Self::OpenAccounts(..) => Operation::OpenAccounts,
            Self::Status => Operation::ReadStatus,
            Self::ChangeMachines(_) => Operation::ChangeMachines,
            Self::AdminOp(op) => match op.action {
                AdminAction::CutOff => Operation::AdminOp,
                AdminAction::Change(change) => Operation::of_change(change),
            },
            Self::Cutoff(_) => Operation::ReadCutoff,
            Self::Audit { .. } => Operation::ReadAuditLog,
            Self::Payment(call) => match **call {
                PaymentCall::Begin(_) => Operation::Transfer,
                PaymentCall::FollowUp(..) => Operation::FollowUpPayment,
            },
            Self::PaymentBatch(_) | Self::PaymentChain(_) => Operation::Transfer,
            Self::Proposal(call) => match **call {
                ProposalCall::Step(_, ProposalStep::Approve(_)) => Operation::Approve,
                ProposalCall::Step(_, ProposalStep::Propose { .. } | ProposalStep::Cancel(_)) => {
                    Operation::Propose
                }
                ProposalCall::Read(_) => Operation::ReadProposals,
            },
            Self::Signed(signed) => signed.1.operation(),
            Self::Note(_) => Operation::Note,
            Self::ConfirmBlocks(Confirmation::Own(_) | Confirmation::Member(_)) => {
                Operation::ConfirmBlocks
            }
            Self::ConfirmBlocks(Confirmation::Operators | Confirmation::All) => Operation::Release,
            Self::ListMembers => Operation::ListMembers,
            Self::Cutoffs { .. } => Operation::ListCutoffs,
            Self::Member(_, call) => match **call {
                MemberCall::Position => Operation::ReadPosition,
                MemberCall::Accounts { .. } => Operation::ListAccounts,
                MemberCall::Declines { .. } => Operation::ListDeclines,
                MemberCall::Holds { .. } => Operation::ListHolds,
                MemberCall::Open(_) => Operation::OpenOwnAccount,
                MemberCall::Block(..) => Operation::BlockOwnAccount,
                MemberCall::Unblock(..) => Operation::UnblockOwnAccount,
            },
        }
    }
}
