//! The gateway's part in the two-person rule's proposals.
//!
//! It first asks who has voted, so that the step or the read can leave out what a revoked key has voted for.
//!
//! Invariant: a new proposal moves money only in accounts that exist. An owner never changes, so the
//! approver can see whose they are. Otherwise one operator could open an approved number for any member.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{
    AccountId, AuditLog, CallRef, Command, KeyedStep, PartitionId, Placement, ProposalAnswer,
    ProposalRefusal, ProposalStep, Voter,
};
use service::{Credential, ProposalCall, Reply, accounts_of_act};

use crate::Sealed;
use crate::gateway::Outbox;
use crate::message::{Query, Response};

pub(super) struct ProposalTask {
    call: Sealed<ProposalCall>,
    credential: Sealed<Credential>,
    /// The accounts that are not yet known to exist.
    unchecked: Sealed<BTreeMap<PartitionId, BTreeSet<AccountId>>>,
    /// It is taken once those accounts have been read from the acts.
    unparsed: Sealed<Option<Placement>>,
    /// The voters whose keys are revoked, once they are known.
    revoked: Sealed<Option<BTreeSet<Voter>>>,
}

impl ProposalTask {
    pub fn new(call: ProposalCall, credential: Credential, placement: &Placement) -> Self {
        let (unchecked, unparsed) = (BTreeMap::new().into(), Some(*placement).into());
        let (credential, revoked) = (credential.into(), None.into());
        Self { call: call.into(), credential, unchecked, unparsed, revoked }
    }

    /// This takes milliseconds, so a call that is refused must not get as far.
    fn parse_acts(&mut self) {
        if let Some(placement) = self.unparsed.change(Option::take)
            && let ProposalCall::Step(_, ProposalStep::Propose { acts, .. }) = &*self.call
        {
            self.unchecked.change(|unchecked| {
                for account in acts.iter().flat_map(|act| accounts_of_act(act)) {
                    unchecked.entry(placement.of_account(account)).or_default().insert(account);
                }
            });
        }
    }

    /// The length of its acts.
    pub fn len_in_bytes(&self) -> usize {
        match &*self.call {
            ProposalCall::Step(_, step) => step.len_in_bytes(),
            ProposalCall::Read(_) => 0,
        }
    }

    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        test(AuditLog::ADMIN_PARTITION) || self.unchecked.unchecked().keys().copied().any(test)
    }

    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.parse_acts();
        for (&partition, accounts) in &*self.unchecked {
            outbox.read(partition, origin, Query::FirstUnknown(accounts.iter().copied().collect()));
        }
        if self.revoked.is_none() {
            outbox.read(AuditLog::ADMIN_PARTITION, origin, Query::Voters);
        }
        self.ask_if_ready(origin, outbox);
    }

    fn ask_if_ready(&self, origin: CallRef, outbox: &mut Outbox) {
        let Some(revoked) = self.revoked.as_ref().filter(|_| self.unchecked.is_empty()).cloned()
        else {
            return;
        };
        let partition = AuditLog::ADMIN_PARTITION;
        match self.call.clone().open() {
            ProposalCall::Step(by, step) => {
                let step = KeyedStep { by, key: self.credential.key, step, revoked };
                outbox.log(partition, Command::KeyedProposal(origin, step.into()))
            }
            ProposalCall::Read(query) => {
                let query = Query::Proposals((query, revoked).into());
                outbox.read(partition, origin, query)
            }
        }
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match response {
            Response::Proposal(answer) => return Some(Reply::Proposal(answer)),
            Response::FirstUnknown(partition, unknown) => {
                self.unchecked.change(|it| it.remove(&partition))?;
                if let Some(account) = unknown {
                    let refusal = ProposalAnswer::Refused(ProposalRefusal::UnknownAccount(account));
                    return Some(Reply::Proposal(refusal.into()));
                }
            }
            Response::Voters(mut voters) if self.revoked.is_none() => {
                voters.retain(|voter| self.credential.has_revoked(voter));
                self.revoked = Some(voters).into();
            }
            _ => return None,
        }
        self.ask_if_ready(origin, outbox);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposals_acts_are_not_parsed_before_it_has_its_turn() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let acts = BTreeSet::from(["fund account 1 with 5".to_owned()]).into();
        let call =
            ProposalCall::Step(Default::default(), ProposalStep::Propose { acts, seconds: 1 });
        let mut task = ProposalTask::new(call, Credential::default(), &placement);
        assert!(task.unchecked.is_empty());
        task.start(CallRef(0), &mut Outbox::for_tests(replication::NodeId(1)));
        assert_eq!(task.unchecked.len(), 1);
    }

    /// A revoked key's vote would count.
    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_proposal_whose_voters_have_changed_while_it_waited_is_not_logged() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let step = ProposalStep::Propose { acts: BTreeSet::new().into(), seconds: 1 };
        let call = ProposalCall::Step(Default::default(), step);
        let mut task = ProposalTask::new(call, Credential::default(), &placement);
        *task.revoked.corrupt() = Some(BTreeSet::new());
        task.start(CallRef(0), &mut Outbox::for_tests(replication::NodeId(1)));
    }
}
