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

use model::{
    Acts, Approval, Attribution, AuditAction, Cover, KeySerial, KeyedStep, Proposal,
    ProposalAnswer, ProposalNumber, ProposalQuery, ProposalRefusal, ProposalStep, Timestamp, Voter,
};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::{Admin, Books};

const OPEN_MAX: usize = 10_000;
const OPEN_BYTES_MAX: usize = 16 << 20;
/// A list has at most this many proposals, and shows this many acts of each.
const LISTED_MAX: usize = 100;
const LISTED_ACTS_MAX: usize = 10;

/// The keys of each proposal's proposer and approver. Only the admin partition has any.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct VotingKeys(RedBlackTreeMapSync<ProposalNumber, [Option<KeySerial>; 2]>);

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

impl Admin {
    fn open_proposals(
        &self,
        books: &Books,
        from: Bound<ProposalNumber>,
        revoked: &BTreeSet<Voter>,
    ) -> impl Iterator<Item = &Proposal> {
        let all = self.oversight.proposals.0.range((from, Bound::Unbounded));
        all.map(|(_, (proposal, _))| proposal).filter(|it| self.is_open(books, it, revoked))
    }

    fn is_open(&self, books: &Books, proposal: &Proposal, revoked: &BTreeSet<Voter>) -> bool {
        books.time() < proposal.expires && !self.voters_of(proposal).any(|it| revoked.contains(&it))
    }

    /// There are none before rules 5, when a revoked key could not be told from its replacement.
    fn voters_of(&self, proposal: &Proposal) -> impl Iterator<Item = Voter> + use<> {
        let all = self.voting_keys.as_ref();
        let keys = all.map(|it| it.0.get(&proposal.number).copied().unwrap_or_default());
        let names = [Some(proposal.proposed_by), proposal.approved_by];
        let votes = names.into_iter().zip(keys.into_iter().flatten());
        votes.filter_map(|(name, key)| Some(Voter { name: name?, key }))
    }

    /// Those of all open proposals.
    pub(crate) fn voters(&self, books: &Books) -> BTreeSet<Voter> {
        let nobody = BTreeSet::new();
        let open = self.open_proposals(books, Bound::Unbounded, &nobody);
        open.flat_map(|it| self.voters_of(it)).collect()
    }

    pub(crate) fn proposals(
        &self,
        books: &Books,
        query: ProposalQuery,
        revoked: &BTreeSet<Voter>,
    ) -> ProposalAnswer {
        match query {
            ProposalQuery::One(number) => self.open_proposal(books, number, revoked).into(),
            ProposalQuery::After(number) => {
                let abridged = |it: &Proposal| Proposal {
                    acts: Arc::new(it.acts.iter().take(LISTED_ACTS_MAX).cloned().collect()),
                    ..*it
                };
                let open = self.open_proposals(books, Bound::Excluded(number), revoked);
                let proposals = open.take(LISTED_MAX).map(abridged).collect();
                ProposalAnswer::List { is_two_person: self.is_two_person(), proposals }
            }
        }
    }

    fn open_proposal(
        &self,
        books: &Books,
        number: ProposalNumber,
        revoked: &BTreeSet<Voter>,
    ) -> Result<Proposal, ProposalRefusal> {
        let first = self.open_proposals(books, Bound::Included(number), revoked).next();
        first.filter(|it| it.number == number).cloned().ok_or(ProposalRefusal::Unknown)
    }

    /// The first approval that covers the longest start of these acts.
    pub(crate) fn approval_of(
        &self,
        books: &Books,
        acts: &[String],
        revoked: &BTreeSet<Voter>,
    ) -> Option<Cover> {
        let least = acts.len().min(1);
        let approved = self.open_proposals(books, Bound::Unbounded, revoked).filter_map(|it| {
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
        books: &mut Books,
        KeyedStep { by, key, step, revoked }: KeyedStep,
    ) -> Result<Proposal, ProposalRefusal> {
        self.drop_ended_proposals(books, &revoked);
        let (audited, place) = (
            self.audit_entry_count(),
            match step {
                ProposalStep::Propose { .. } => Some(0),
                ProposalStep::Approve(_) => Some(1),
                ProposalStep::Cancel(_) => None,
            },
        );
        let proposal = self.take_proposal_step(books, by, step)?;
        // A repeat writes no audit entry, and is no vote.
        if let Some(place) = place.filter(|_| self.audit_entry_count() > audited)
            && let Some(VotingKeys(all)) = &mut self.voting_keys
        {
            let mut keys = all.get(&proposal.number).copied().unwrap_or_default();
            keys[place] = Some(key);
            all.insert_mut(proposal.number, keys);
        }
        Ok(proposal)
    }

    fn drop_ended_proposals(&mut self, books: &mut Books, revoked: &BTreeSet<Voter>) {
        let all = self.oversight.proposals.0.values().map(|(proposal, _)| proposal);
        let ended = all.filter(|it| !self.is_open(books, it, revoked)).map(|it| it.number);
        Vec::from_iter(ended).into_iter().for_each(|number| self.drop_proposal(number));
    }

    fn drop_proposal(&mut self, number: ProposalNumber) {
        self.oversight.proposals.0.remove_mut(&number);
        self.voting_keys.iter_mut().for_each(|keys| _ = keys.0.remove_mut(&number));
    }

    pub(crate) fn take_proposal_step(
        &mut self,
        books: &mut Books,
        by: Attribution,
        step: ProposalStep,
    ) -> Result<Proposal, ProposalRefusal> {
        let nobody = BTreeSet::new();
        self.drop_ended_proposals(books, &nobody);
        match step {
            ProposalStep::Propose { acts, seconds } => self.propose(books, by, acts, seconds),
            ProposalStep::Approve(number) => self.approve(books, by, number),
            ProposalStep::Cancel(number) => {
                let proposal = self.open_proposal(books, number, &nobody)?;
                self.drop_proposal(number);
                self.write_audit_entry(books, by, None, AuditAction::Cancelled(number));
                Ok(proposal)
            }
        }
    }

    fn propose(
        &mut self,
        books: &mut Books,
        by: Attribution,
        acts: Acts,
        seconds: u32,
    ) -> Result<Proposal, ProposalRefusal> {
        let (all, bytes) = (&self.oversight.proposals.0, acts.iter().map(String::len).sum());
        if let Some((same, _)) = all.values().find(|it| it.1 == bytes && it.0.acts == acts) {
            return Ok(same.clone());
        }
        let used: usize = all.values().map(|(_, bytes)| bytes).sum();
        if all.size() >= OPEN_MAX || used + bytes > OPEN_BYTES_MAX {
            return Err(ProposalRefusal::TooMany);
        }
        let expires = Timestamp(books.time().0.saturating_add(1000 * u64::from(seconds)));
        self.write_audit_entry(
            books,
            by,
            None,
            AuditAction::Proposed { acts: acts.clone(), expires },
        );
        let (number, count, proposed_by) = (self.audit_entry_count(), acts.len(), by.operator);
        let proposal = Proposal { number, acts, count, proposed_by, approved_by: None, expires };
        self.oversight.proposals.0.insert_mut(number, (proposal.clone(), bytes));
        Ok(proposal)
    }

    fn approve(
        &mut self,
        books: &mut Books,
        by: Attribution,
        number: ProposalNumber,
    ) -> Result<Proposal, ProposalRefusal> {
        let all = &mut self.oversight.proposals.0;
        let (proposal, _) = all.get_mut(&number).ok_or(ProposalRefusal::Unknown)?;
        // A person is a name. A second certificate with the same name is the same person.
        if proposal.proposed_by == by.operator {
            return Err(ProposalRefusal::OwnProposal);
        }
        let is_new = proposal.approved_by.is_none();
        proposal.approved_by.get_or_insert(by.operator);
        let proposal = proposal.clone();
        if is_new {
            self.write_audit_entry(books, by, None, AuditAction::Approved(number));
        }
        Ok(proposal)
    }
}
