//! A proposal under the two-person rule, its approval, and what operators can ask about them.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Attribution, OperatorName, Timestamp};

pub type ProposalNumber = u64;
pub type Acts = Arc<BTreeSet<String>>;

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Proposal {
    pub number: ProposalNumber,
    /// In a list, only the first few of `count`.
    pub acts: Acts,
    pub count: usize,
    pub proposed_by: OperatorName,
    pub approved_by: Option<OperatorName>,
    /// The settlement time from which it can neither be approved nor carried out.
    pub expires: Timestamp,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Approval {
    pub proposal: ProposalNumber,
    pub proposed_by: OperatorName,
    pub approved_by: OperatorName,
    pub expires: Timestamp,
}

/// The serial number of an operator's certificate.
pub type KeySerial = [u8; 16];

/// Who has proposed or approved something. A vote from before rules 5 has no key.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Voter {
    pub name: OperatorName,
    pub key: Option<KeySerial>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct KeyedStep {
    pub by: Attribution,
    pub key: KeySerial,
    pub step: ProposalStep,
    /// Their proposals are dropped first.
    pub revoked: BTreeSet<Voter>,
}

/// An approval for the first `len` of the acts that were asked about.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Cover {
    pub approval: Approval,
    pub len: usize,
    /// Whose keys must not have been revoked.
    pub voters: Vec<Voter>,
}

/// Each step may be repeated.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ProposalStep {
    /// If an open proposal has the same acts, that is the answer.
    Propose {
        acts: Acts,
        seconds: u32,
    },
    Approve(ProposalNumber),
    /// Any one operator may cancel a proposal, also after it has been approved.
    Cancel(ProposalNumber),
}

impl ProposalStep {
    /// The length of its acts.
    pub fn len_in_bytes(&self) -> usize {
        match self {
            Self::Propose { acts, .. } => acts.iter().map(String::len).sum(),
            Self::Approve(_) | Self::Cancel(_) => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ProposalQuery {
    One(ProposalNumber),
    After(ProposalNumber),
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ProposalAnswer {
    One(Proposal),
    List { is_two_person: bool, proposals: Vec<Proposal> },
    Refused(ProposalRefusal),
}

impl From<Result<Proposal, ProposalRefusal>> for ProposalAnswer {
    fn from(result: Result<Proposal, ProposalRefusal>) -> Self {
        result.map_or_else(Self::Refused, Self::One)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
pub enum ProposalRefusal {
    #[error(
        "no open proposal has this number; it may have expired or been cancelled, or a key that voted for it may have been revoked"
    )]
    Unknown,
    #[error("you proposed this, so another operator must approve it")]
    OwnProposal,
    #[error("too many proposals are open; cancel some, or wait until they expire")]
    TooMany,
    #[error(
        "account {0} does not exist, so an approval could not say whose it is; open it first, or leave it out"
    )]
    UnknownAccount(AccountId),
}
