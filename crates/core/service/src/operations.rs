//! The table of everything that a caller can ask for: who may ask, and what it costs.
//!
//! Invariant: every [`Call`] and every HTTP route is an [`Operation`], and [`Caller::may`] and
//! [`Permission::role`] alone decide who may start one. No `match` here has a wildcard, so a new call
//! does not compile until it has a row.
//!
//! Which accounts a member may touch depends on the ledger, so the gateway decides that, with
//! [`Caller::acts_for`].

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
    ListAccounts,
    ListDeclines,
    /// Opens, blocks or unblocks an account in its member's name.
    ChangeOwnAccount,
    ReadFeed,
    ReadStatement,
    ReadCutoff,
    ListCutoffs,
    ReadStatus,
    ReadOpenApi,
    OpenAccounts,
    /// Takes a cut-off, or changes an account or a member.
    AdminOp,
    /// Makes, approves or cancels a proposal.
    Propose,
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
    /// A standby says what it has. The ledger may need that word before it can serve.
    ReportStandby,
    ChangeMachines,
    AmendPolicy,
    Upgrade,
    Verify,
}

/// One row of the table.
#[derive(Clone, Copy, Debug)]
pub struct OperationSpec {
    pub permission: Permission,
    pub handling: Handling,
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

impl Operation {
    pub fn spec(self) -> OperationSpec {
        use Handling::{AsRead, AsTransfer, Local, LocalInTouch};
        use Permission::{BackUp, Inspect, Monitor, Pay, ReadAccounts, RunCluster, RunTreasury};
        let (permission, handling) = match self {
            Self::Transfer | Self::FollowUpPayment => (Pay, AsTransfer(1)),
            Self::ChangeOwnAccount => (Pay, AsTransfer(4)),

            Self::ReadAccount | Self::LookUpTransfer => (ReadAccounts, AsRead(1)),
            Self::ReadPosition => (ReadAccounts, AsRead(4)),
            Self::ReadFeed | Self::ReadStatement | Self::ReadCutoff => (ReadAccounts, AsRead(16)),
            Self::ListAccounts | Self::ListDeclines => (ReadAccounts, AsRead(16)),
            Self::ListCutoffs => (ReadAccounts, AsRead(256)),

            Self::ReadStatus => (Monitor, AsRead(16)),
            Self::ReadOpenApi => (Monitor, Local),

            Self::OpenAccounts | Self::AdminOp | Self::Propose => (RunTreasury, AsRead(256)),

            Self::ReadAuditLog | Self::ReadProposals => (Inspect, AsRead(256)),
            Self::ViewConsole | Self::ReadCertificates => (Inspect, Local),
            Self::ReadPolicy => (Inspect, LocalInTouch),

            Self::BeginBackupCut
            | Self::ReadBackupSnapshot
            | Self::ReadBackupRecords
            | Self::FinishBackup => (BackUp, LocalInTouch),
            Self::ReportStandby => (BackUp, Local),

            Self::Note => (RunCluster, AsRead(1)),
            Self::ChangeMachines => (RunCluster, AsRead(256)),
            Self::AmendPolicy | Self::Upgrade | Self::Verify => (RunCluster, LocalInTouch),
        };
        OperationSpec { permission, handling }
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
    pub fn operation(&self) -> Operation {
        match self {
            Self::Transfer(_) | Self::Batch(_) | Self::Chain(_) => Operation::Transfer,
            Self::Balance(_) => Operation::ReadAccount,
            Self::Lookup(_) => Operation::LookUpTransfer,
            Self::Feed(_) | Self::LiveFeed(_) => Operation::ReadFeed,
            Self::Statement(_) => Operation::ReadStatement,
            Self::OpenAccounts(..) => Operation::OpenAccounts,
            Self::Status => Operation::ReadStatus,
            Self::ChangeMachines(_) => Operation::ChangeMachines,
            Self::AdminOp(_) => Operation::AdminOp,
            Self::Cutoff(_) => Operation::ReadCutoff,
            Self::Audit { .. } => Operation::ReadAuditLog,
            Self::Payment(call) => match **call {
                PaymentCall::Begin(_) => Operation::Transfer,
                PaymentCall::FollowUp(..) => Operation::FollowUpPayment,
            },
            Self::PaymentBatch(_) | Self::PaymentChain(_) => Operation::Transfer,
            Self::Proposal(call) => match **call {
                ProposalCall::Step(..) => Operation::Propose,
                ProposalCall::Read(_) => Operation::ReadProposals,
            },
            Self::Signed(signed) => signed.1.operation(),
            Self::Note(_) => Operation::Note,
            Self::Cutoffs { .. } => Operation::ListCutoffs,
            Self::Member(_, call) => match **call {
                MemberCall::Position => Operation::ReadPosition,
                MemberCall::Accounts { .. } => Operation::ListAccounts,
                MemberCall::Declines { .. } => Operation::ListDeclines,
                MemberCall::Open(_) | MemberCall::Block(..) | MemberCall::Unblock(..) => {
                    Operation::ChangeOwnAccount
                }
            },
        }
    }
}
