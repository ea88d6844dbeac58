//! What the admin partition and the others tell each other with their votes.

use model::{
    AccountId, AdminAction, AdminOpId, Approval, Attribution, AuditAction, Cap, Confirmation,
    CutTag, CutoffTotals, MemberId, MemberSums, OverdraftLimit, PaymentKind, Refusal, Rules,
    Timestamp, Transfer, VerifyId,
};
use serde::{Deserialize, Serialize};

use crate::CallRef;
use crate::positions::Positions;

/// What the admin partition tells every partition to do at the end of an epoch.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Directive {
    Op(AdminOpId, AdminAction),
    Verify(VerifyId),
    Cut(CutTag),
    Upgrade(Rules),
    /// Before rules 5, any partition sends this one, about its own entry: see `mandate`.
    ByOperator(PaymentKind, Transfer),
    /// A new limit that lacks an approval. Only the account's partition knows whether it needs one. It
    /// has the round of the mandate.
    LowerLimit(AdminOpId, AccountId, OverdraftLimit, u8),
    BeginWithTwoPerson,
    StandbyCut(CutTag),
    ConfirmBlocks(Confirmation),
    ListMembers(CallRef),
    /// Like [`Self::LowerLimit`], for a net debit cap. A member's first cap lowers it.
    LowerCap(AdminOpId, MemberId, Cap, u8),
}

/// What a partition tells the admin partition in the epoch after that. A change that was made needs
/// no report.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Report {
    Refused(AdminOpId, Refusal),
    CutOff(AdminOpId, Positions),
    /// Openings come by the million, so they are logged directly in their own partitions, and the
    /// audit log only hears of them.
    Opened(Attribution, AuditAction),
    Totals(AdminOpId, CutoffTotals),
    /// What came of a command that has a mandate.
    Act(Box<(Attribution, Option<Approval>, AuditAction)>),
    /// A [`Directive::LowerLimit`] or a [`Directive::LowerCap`] would have raised it, and was left out.
    NeedsApproval(AdminOpId, u8),
    /// The change was left out, because its result would contradict [what the operator was told](crate::Told),
    /// or because it would move the money of a member that is paused.
    Undecided(AdminOpId),
    Shares(Box<Shares>),
}

/// A partition's answer to all the [`Directive::ListMembers`] of one epoch.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Shares {
    pub origins: Vec<CallRef>,
    pub time: Timestamp,
    pub members: Vec<(MemberId, MemberSums)>,
}
