//! A member opens an account of its own, with no money and no overdraft.
//!
//! A quota covers all partitions, so one place must count it. The opening is therefore logged in the
//! admin partition, and takes the three passes like a transfer. The account's partition votes on the
//! number, the admin partition charges the quota, and the account's partition adds the row. The number is
//! the idempotency key, so a repeat costs no quota.

use std::collections::{BTreeMap, BTreeSet};

use model::{AccountId, MemberId, Opening, PartitionId};

use crate::books::account_table::Row;
use crate::messages::{Verdicts, Votes};
use crate::{Books, Divergence, Intent, OwnChange, OwnOpening, Told};

impl Books {
    /// The first pass. A vote of [`OwnChange::Made`] promises that the account can be opened.
    pub(crate) fn vote_on_openings(
        &self,
        sender: PartitionId,
        openings: &[OwnOpening],
    ) -> Vec<OwnChange> {
        let (state, mut newcomers) = (&self.state, BTreeSet::new());
        let vote = |opening @ &OwnOpening { member, account }: &OwnOpening| {
            if state.payments.is_off() || sender != PartitionId::ADMIN {
                OwnChange::NotEnabled
            } else if let Some(row) = self.accounts.get(account) {
                match opening.if_owned_by(row.member) {
                    OwnChange::AlreadyMade if self.is_known_as_closed(row) => {
                        OwnChange::AccountClosed
                    }
                    vote => vote,
                }
            } else if state.suspended.contains(&member) {
                OwnChange::MemberSuspended
            } else if state.positions.members.contains_key(&member) || newcomers.contains(&member) {
                OwnChange::Made
            } else if newcomers.len() < state.positions.room(&state.placement) {
                newcomers.insert(member);
                OwnChange::Made
            } else {
                OwnChange::PartitionFull
            }
        };
        openings.iter().map(vote).collect()
    }

    /// The second pass. `opened` has the owners of the accounts that this entry has opened so far.
    pub(crate) fn decide_opening(
        &mut self,
        opening: OwnOpening,
        opened: &mut BTreeMap<AccountId, MemberId>,
        votes: &[&Votes],
        verdicts: &mut [Verdicts],
    ) -> Result<OwnChange, Divergence> {
        let voter = self.placement().of_account(opening.account).index();
        let verdicts = &mut verdicts[voter].steps.get_or_insert_default().openings;
        let vote = votes[voter].steps.as_ref().and_then(|it| it.openings.get(verdicts.len()));
        let result = match (*vote.ok_or(Divergence::Message)?, opened.get(&opening.account)) {
            (OwnChange::Made, Some(&owner)) => opening.if_owned_by(owner),
            (OwnChange::Made, None)
                if !self.answers.allow(|| Intent::OwnOpening(opening), Told::Succeeded) =>
            {
                OwnChange::NotYours
            }
            (OwnChange::Made, None) if self.has_paused_openings_of(opening.member) => {
                OwnChange::Paused
            }
            (OwnChange::Made, None) if self.state.payments.quotas.charge(opening.member) => {
                opened.insert(opening.account, opening.member);
                OwnChange::Made
            }
            (OwnChange::Made, None) => OwnChange::OverQuota,
            (refusal, _) => refusal,
        };
        verdicts.push(result == OwnChange::Made);
        Ok(result)
    }

    /// The third pass.
    pub(crate) fn finish_openings(
        &mut self,
        openings: &[OwnOpening],
        verdicts: &[bool],
    ) -> Result<(), Divergence> {
        for (&OwnOpening { member, account }, _) in openings.iter().zip(verdicts).filter(|it| *it.1)
        {
            if self.accounts.get(account).is_some() {
                return Err(Divergence::Message);
            }
            let opening = Opening::empty(account, member);
            self.add_account(opening, Row::opened(opening, self.archive_end(), &self.placement()));
        }
        Ok(())
    }
}
