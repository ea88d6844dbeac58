//! What the audit log says of each act of an operator.
//!
//! Entries lie in the archive for ever, so no field may be added to these types. A new kind of act gets a
//! new variant at the end.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Acts, AdminAction, AdminOpId, AdminOutcome, Approval, Attribution, Change,
    Confirmation, CutoffNumber, MemberId, Opening, Payment, PostingCause, ProposalNumber, Refusal,
    Rules, StepAction, StepOutcome, Timestamp,
};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AuditEntry {
    /// Entries are numbered from 1, with no gaps.
    pub number: u64,
    pub attribution: Attribution,
    pub action: AuditAction,
    /// The settlement time at which it was written. An entry from before [`Rules::OVERSIGHT`] has none.
    pub recorded: Option<Timestamp>,
    /// What allowed the act, if it needed two operators.
    pub approval: Option<Approval>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum AuditAction {
    Changed {
        id: AdminOpId,
        change: Change,
        refusal: Option<Refusal>,
    },
    CutOff {
        id: AdminOpId,
        cutoff: CutoffNumber,
    },
    /// What one call opened in one partition, before [`Rules::OVERSIGHT`].
    Opened(OpenedRange),
    /// The ledger was switched to these rules.
    Upgraded {
        rules: Rules,
    },
    // The remaining ones come with `Rules::OVERSIGHT`.
    /// What one call opened in one partition, and for whom.
    OpenedFor(OpenedRange, BTreeMap<MemberId, OpenedSums>),
    /// A transfer or a step that was decided in a member's name.
    Paid(PaymentKind, Box<Payment>, StepOutcome),
    /// A member's own change to its account, made in its name.
    ChangedOwn(OwnAct, MemberId, AccountId),
    /// An act outside the ledger: see [`Note`].
    Noted {
        kind: Box<str>,
        what: Box<str>,
    },
    /// The entry's number is the proposal's.
    Proposed {
        acts: Acts,
        expires: Timestamp,
    },
    Approved(ProposalNumber),
    Cancelled(ProposalNumber),
    /// The one act that is recorded even if a member has made it.
    ConfirmedBlocks(Confirmation),
    /// An act of a later release.
    #[serde(skip_deserializing)]
    Other,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpenedRange {
    pub count: u32,
    pub lowest: AccountId,
    pub highest: AccountId,
}

/// Sums over openings. Balances below zero lower theirs, but never by more than the limits add.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpenedSums {
    pub count: u64,
    pub balance: i128,
    pub limit: i128,
}

impl OpenedSums {
    pub fn add(&mut self, other: Self) {
        self.count += other.count;
        self.balance += other.balance;
        self.limit += other.limit;
    }
}

impl From<&Opening> for OpenedSums {
    fn from(opening: &Opening) -> Self {
        Self { count: 1, balance: opening.balance.0.into(), limit: opening.limit.get().into() }
    }
}

impl std::iter::Sum for OpenedSums {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum.add(part));
        sum
    }
}

/// The steps that a caller can take. A plain transfer is a pay.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentKind {
    Pay,
    Hold,
    Post,
    Void,
    Return,
}

impl PaymentKind {
    pub fn of(action: StepAction) -> Option<Self> {
        match action {
            StepAction::Pay(_) => Some(Self::Pay),
            StepAction::Hold(..) => Some(Self::Hold),
            StepAction::Post => Some(Self::Post),
            StepAction::Void(_) => Some(Self::Void),
            StepAction::Return { .. } => Some(Self::Return),
            StepAction::Expire => None,
        }
    }
}

impl From<PostingCause> for PaymentKind {
    fn from(cause: PostingCause) -> Self {
        match cause {
            PostingCause::Pay { .. } => Self::Pay,
            PostingCause::Post { .. } => Self::Post,
            PostingCause::Return(_) => Self::Return,
            PostingCause::Other { .. } => unreachable!("only a client has such a posting"),
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum OwnAct {
    Open,
    Block,
    Unblock,
}

/// The record of an act that the ledger takes no part in, such as a revocation or a backup. Such an act
/// must work while the ledger cannot commit, so a node keeps the note until the audit log has it.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Note {
    /// Every node that knows of the act derives the same ID, so it is recorded once.
    pub id: AdminOpId,
    pub attribution: Attribution,
    /// A stable word for programs, and a sentence for people.
    pub kind: Box<str>,
    pub what: Box<str>,
}

impl AuditAction {
    /// What was done under an admin operation's ID, if this entry records one.
    pub fn outcome(&self) -> Option<AdminOutcome> {
        match *self {
            Self::Changed { id, change, refusal } => {
                Some(AdminOutcome::Changed { id, change, refusal })
            }
            Self::CutOff { id, cutoff } => Some(AdminOutcome::CutOff { id, cutoff }),
            _ => None,
        }
    }

    pub fn admin_op(&self) -> Option<(AdminOpId, AdminAction)> {
        self.outcome()?.admin_op()
    }

    pub fn opened(&self) -> Option<OpenedRange> {
        match *self {
            Self::Opened(range) | Self::OpenedFor(range, _) => Some(range),
            _ => None,
        }
    }
}
