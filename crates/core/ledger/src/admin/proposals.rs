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
//!
//! Invariant: from rules 5, a proposal is void once a key that proposed or approved it is revoked. The
//! ledger does not hold the revocations, so each question and each step names the [`Voter`]s to leave out.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Attribution, AuditAction, OperatorName, Partition, Rules, Timestamp};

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

/// The serial number of an operator's certificate.
pub type KeySerial = [u8; 16];

/// Who has proposed or approved something. A vote from before rules 5 has no key.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Voter {
    pub name: OperatorName,
    pub key: Option<KeySerial>,
}

/// The keys of each proposal's proposer and approver. Only the admin partition has any.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct VotingKeys(RedBlackTreeMapSync<ProposalNumber, [Option<KeySerial>; 2]>);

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

/// Each with the bytes of its acts. Those that have expired are dropped at the next step.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Proposals(RedBlackTreeMapSync<ProposalNumber, (Proposal, usize)>);

impl Proposals {
    pub fn withdraw_approvals(&mut self) {
        let unapproved = |(&number, (proposal, bytes)): (_, &(Proposal, usize))| {
            (number, (Proposal { approved_by: None, ..proposal.clone() }, *bytes))
        };
        self.0 = self.0.iter().map(unapproved).collect();
    }
}

impl Partition {
    fn open_proposals(
        &self,
        from: Bound<ProposalNumber>,
        revoked: &BTreeSet<Voter>,
    ) -> impl Iterator<Item = &Proposal> {
        let all = self.state.oversight.proposals.0.range((from, Bound::Unbounded));
        all.map(|(_, (proposal, _))| proposal).filter(|it| self.is_open(it, revoked))
    }

    fn is_open(&self, proposal: &Proposal, revoked: &BTreeSet<Voter>) -> bool {
        self.time() < proposal.expires && !self.voters_of(proposal).any(|it| revoked.contains(&it))
    }

    /// There are none before rules 5, when a revoked key could not be told from its replacement.
    fn voters_of(&self, proposal: &Proposal) -> impl Iterator<Item = Voter> + use<> {
        let all = self.state.voting_keys.as_ref();
        let keys = all.map(|it| it.0.get(&proposal.number).copied().unwrap_or_default());
        let names = [Some(proposal.proposed_by), proposal.approved_by];
        let votes = names.into_iter().zip(keys.into_iter().flatten());
        votes.filter_map(|(name, key)| Some(Voter { name: name?, key }))
    }

    /// Those of all open proposals, or `None` before rules 5.
    pub fn voters(&self) -> Option<BTreeSet<Voter>> {
        self.state.voting_keys.as_ref()?;
        let nobody = BTreeSet::new();
        let open = self.open_proposals(Bound::Unbounded, &nobody);
        Some(open.flat_map(|it| self.voters_of(it)).collect())
    }

    pub fn proposals(&self, query: ProposalQuery, revoked: &BTreeSet<Voter>) -> ProposalAnswer {
        match query {
            ProposalQuery::One(number) => self.open_proposal(number, revoked).into(),
            ProposalQuery::After(number) => {
                let abridged = |it: &Proposal| Proposal {
                    acts: Arc::new(it.acts.iter().take(LISTED_ACTS_MAX).cloned().collect()),
                    ..*it
                };
                let open = self.open_proposals(Bound::Excluded(number), revoked);
                let proposals = open.take(LISTED_MAX).map(abridged).collect();
                ProposalAnswer::List { is_two_person: self.is_two_person(), proposals }
            }
        }
    }

    fn open_proposal(
        &self,
        number: ProposalNumber,
        revoked: &BTreeSet<Voter>,
    ) -> Result<Proposal, ProposalRefusal> {
        let first = self.open_proposals(Bound::Included(number), revoked).next();
        first.filter(|it| it.number == number).cloned().ok_or(ProposalRefusal::Unknown)
    }

    /// The first approval that covers the longest start of these acts. Before rules 5 it must cover them all,
    /// since nothing would keep a late copy of the rest from passing under it.
    pub fn approval_of(&self, acts: &[String], revoked: &BTreeSet<Voter>) -> Option<Cover> {
        let least = if self.rules() >= Rules::V5 { acts.len().min(1) } else { acts.len() };
        let approved = self.open_proposals(Bound::Unbounded, revoked).filter_map(|it| {
            let len = acts.iter().take_while(|&act| it.acts.contains(act)).count();
            (len >= least).then_some((it, it.approved_by?, len))
        });
        let (found, approved_by, len) = approved.min_by_key(|&(.., len)| Reverse(len))?;
        let Proposal { number: proposal, proposed_by, expires, .. } = *found;
        let approval = Approval { proposal, proposed_by, approved_by, expires };
        Some(Cover { approval, len, voters: self.voters_of(found).collect() })
    }

    pub(crate) fn take_keyed_step(
        &mut self,
        KeyedStep { by, key, step, revoked }: KeyedStep,
    ) -> Result<Proposal, ProposalRefusal> {
        self.drop_ended_proposals(&revoked);
        let (audited, place) = (
            self.audit_entry_count(),
            match step {
                ProposalStep::Propose { .. } => Some(0),
                ProposalStep::Approve(_) => Some(1),
                ProposalStep::Cancel(_) => None,
            },
        );
        let proposal = self.take_proposal_step(by, step)?;
        // A repeat writes no audit entry, and is no vote.
        if let Some(place) = place.filter(|_| self.audit_entry_count() > audited)
            && let Some(VotingKeys(all)) = &mut self.state.voting_keys
        {
            let mut keys = all.get(&proposal.number).copied().unwrap_or_default();
            keys[place] = Some(key);
            all.insert_mut(proposal.number, keys);
        }
        Ok(proposal)
    }

    fn drop_ended_proposals(&mut self, revoked: &BTreeSet<Voter>) {
        let all = self.state.oversight.proposals.0.values().map(|(proposal, _)| proposal);
        let ended = all.filter(|it| !self.is_open(it, revoked)).map(|it| it.number);
        Vec::from_iter(ended).into_iter().for_each(|number| self.drop_proposal(number));
    }

    fn drop_proposal(&mut self, number: ProposalNumber) {
        self.state.oversight.proposals.0.remove_mut(&number);
        self.state.voting_keys.iter_mut().for_each(|keys| _ = keys.0.remove_mut(&number));
    }

    pub(crate) fn take_proposal_step(
        &mut self,
        by: Attribution,
        step: ProposalStep,
    ) -> Result<Proposal, ProposalRefusal> {
        let nobody = BTreeSet::new();
        self.drop_ended_proposals(&nobody);
        match step {
            ProposalStep::Propose { acts, seconds } => self.propose(by, acts, seconds),
            ProposalStep::Approve(number) => self.approve(by, number),
            ProposalStep::Cancel(number) => {
                let proposal = self.open_proposal(number, &nobody)?;
                self.drop_proposal(number);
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
