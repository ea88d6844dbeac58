//! The two-person rule's proposals, which the admin partition keeps until they expire.
//!
//! A proposal is a set of acts, each as the line of text that a node derives from a call. So what the
//! second operator reads is exactly what is allowed, and a line that no call yields allows nothing.
//!
//! An approval is not used up. Every act has an ID or an account's number in its line, and takes effect
//! at most once whoever sends it.
//!
//! Invariant: a proposal's number is that of its audit entry, so it never stands for other content.
//! Otherwise a proposer could swap the content while the approver was reading it.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::{Attribution, AuditAction, OperatorName, Partition, Timestamp};

const OPEN_MAX: usize = 10_000;
const OPEN_BYTES_MAX: usize = 16 << 20;
/// A list has at most this many proposals, and shows this many acts of each.
const LISTED_MAX: usize = 100;
const LISTED_ACTS_MAX: usize = 10;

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

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
pub enum ProposalRefusal {
    #[error("no open proposal has this number; it may have expired, or have been cancelled")]
    Unknown,
    #[error("you proposed this, so another operator must approve it")]
    OwnProposal,
    #[error("too many proposals are open; cancel some, or wait until they expire")]
    TooMany,
}

/// Each with the bytes of its acts. Those that have expired are dropped at the next step.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Proposals(RedBlackTreeMapSync<ProposalNumber, (Proposal, usize)>);

impl Partition {
    fn open_proposals(&self, from: Bound<ProposalNumber>) -> impl Iterator<Item = &Proposal> {
        let all = self.state.oversight.proposals.0.range((from, Bound::Unbounded));
        all.map(|(_, (proposal, _))| proposal).filter(|proposal| self.time() < proposal.expires)
    }

    pub fn proposals(&self, query: ProposalQuery) -> ProposalAnswer {
        match query {
            ProposalQuery::One(number) => self.open_proposal(number).into(),
            ProposalQuery::After(number) => {
                let abridged = |it: &Proposal| Proposal {
                    acts: Arc::new(it.acts.iter().take(LISTED_ACTS_MAX).cloned().collect()),
                    ..*it
                };
                let open = self.open_proposals(Bound::Excluded(number));
                let proposals = open.take(LISTED_MAX).map(abridged).collect();
                ProposalAnswer::List { is_two_person: self.is_two_person(), proposals }
            }
        }
    }

    fn open_proposal(&self, number: ProposalNumber) -> Result<Proposal, ProposalRefusal> {
        let first = self.open_proposals(Bound::Included(number)).next();
        first.filter(|it| it.number == number).cloned().ok_or(ProposalRefusal::Unknown)
    }

    /// The approval of an open proposal that has all these acts.
    pub fn approval_of(&self, acts: &[String]) -> Option<Approval> {
        self.open_proposals(Bound::Unbounded).find_map(|it| {
            let Proposal { number: proposal, proposed_by, expires, .. } = *it;
            let approval =
                Approval { proposal, proposed_by, approved_by: it.approved_by?, expires };
            acts.iter().all(|act| it.acts.contains(act)).then_some(approval)
        })
    }

    pub(crate) fn take_proposal_step(
        &mut self,
        by: Attribution,
        step: ProposalStep,
    ) -> Result<Proposal, ProposalRefusal> {
        let (now, all) = (self.time(), &mut self.state.oversight.proposals.0);
        let expired = all.values().filter(|(it, _)| it.expires <= now).map(|(it, _)| it.number);
        Vec::from_iter(expired).iter().for_each(|number| _ = all.remove_mut(number));
        match step {
            ProposalStep::Propose { acts, seconds } => self.propose(by, acts, seconds),
            ProposalStep::Approve(number) => self.approve(by, number),
            ProposalStep::Cancel(number) => {
                let proposal = self.open_proposal(number)?;
                self.state.oversight.proposals.0.remove_mut(&number);
                self.write_audit_entry(by, None, AuditAction::Cancelled(number));
                Ok(proposal)
            }
        }
    }

    fn propose(
        &mut self,
        by: Attribution,
        acts: Acts,
        seconds: u32,
    ) -> Result<Proposal, ProposalRefusal> {
        let (all, bytes) = (&self.state.oversight.proposals.0, acts.iter().map(String::len).sum());
        if let Some((same, _)) = all.values().find(|it| it.1 == bytes && it.0.acts == acts) {
            return Ok(same.clone());
        }
        let used: usize = all.values().map(|(_, bytes)| bytes).sum();
        if all.size() >= OPEN_MAX || used + bytes > OPEN_BYTES_MAX {
            return Err(ProposalRefusal::TooMany);
        }
        let expires = Timestamp(self.time().0.saturating_add(1000 * u64::from(seconds)));
        self.write_audit_entry(by, None, AuditAction::Proposed { acts: acts.clone(), expires });
        let (number, count, proposed_by) = (self.audit_entry_count(), acts.len(), by.operator);
        let proposal = Proposal { number, acts, count, proposed_by, approved_by: None, expires };
        self.state.oversight.proposals.0.insert_mut(number, (proposal.clone(), bytes));
        Ok(proposal)
    }

    fn approve(
        &mut self,
        by: Attribution,
        number: ProposalNumber,
    ) -> Result<Proposal, ProposalRefusal> {
        let all = &mut self.state.oversight.proposals.0;
        let (proposal, _) = all.get_mut(&number).ok_or(ProposalRefusal::Unknown)?;
        // A person is a name. A second certificate with the same name is the same person.
        if proposal.proposed_by == by.operator {
            return Err(ProposalRefusal::OwnProposal);
        }
        let is_new = proposal.approved_by.is_none();
        proposal.approved_by.get_or_insert(by.operator);
        let proposal = proposal.clone();
        if is_new {
            self.write_audit_entry(by, None, AuditAction::Approved(number));
        }
        Ok(proposal)
    }
}

impl From<Result<Proposal, ProposalRefusal>> for ProposalAnswer {
    fn from(result: Result<Proposal, ProposalRefusal>) -> Self {
        result.map_or_else(Self::Refused, Self::One)
    }
}
