//! Judges the replies to members that open and block accounts themselves.

use ledger::{AccountId, Balance, MemberId};
use node::Time;
use service::{Call, MemberCall, MemberReply, OwnRefusal, Reply};

use crate::coverage::Seen;
use crate::failure::check;
use crate::payment_workload::{QUOTA, free_numbers};
use crate::world::World;

impl World<'_> {
    /// The accounts that members have opened, with their owners.
    pub fn own_openings(&self) -> impl Iterator<Item = (AccountId, MemberId)> {
        free_numbers().filter_map(|id| {
            let ledger = self.invariants.reference(self.setup.placement.of_account(id)).ledger();
            let it = ledger.account(id)?;
            check!((it.balance, it.limit.get()) == (Balance(0), 0), "a member has opened {it:?}");
            Some((id, it.member))
        })
    }

    /// The member's openings and blocks that were acknowledged before this time, each with whether it was
    /// a replay, and its block's revision.
    pub(super) fn own_changes(
        &self,
        member: MemberId,
        before: Time,
    ) -> impl Iterator<Item = (AccountId, bool, Option<u32>)> {
        self.clients.calls.iter().filter_map(move |sent| match (&sent.call, sent.reply.as_ref()?) {
            (Call::Member(of, call), (at, Reply::Member(told)))
                if (*of, *at < before) == (member, true)
                    && let MemberReply::Changed { replayed, block_revision, .. } = **told =>
            {
                Some((changed_account(call)?, replayed, block_revision))
            }
            _ => None,
        })
    }

    pub(super) fn check_own_change(
        &mut self,
        member: MemberId,
        (call, account): (&MemberCall, AccountId),
        sent: Time,
        reply: &MemberReply,
    ) {
        let ledger = self.invariants.reference(self.setup.placement.of_account(account)).ledger();
        let (owner, revision) =
            (ledger.account(account).map(|it| it.member), ledger.block_revision(account));
        let earlier = |before| self.own_changes(member, before).filter(|it| it.0 == account);
        let known = earlier(sent).filter_map(|it| it.2).max().unwrap_or(0);
        let opened = self.own_openings().filter(|it| it.1 == member).count() as u32;
        check!(opened <= QUOTA, "member {member} has opened {opened} accounts");
        let is_right = match (call, reply) {
            (_, &MemberReply::Changed { replayed: false, block_revision, .. })
                if earlier(Time::MAX).any(|it| it == (account, false, block_revision)) =>
            {
                false
            }
            (MemberCall::Open(_), MemberReply::Changed { .. }) => owner == Some(member),
            (MemberCall::Open(_), MemberReply::Refused(OwnRefusal::AccountTaken)) => {
                owner.is_some_and(|it| it != member)
            }
            (MemberCall::Open(_), MemberReply::Refused(OwnRefusal::OverQuota)) => {
                earlier(sent).next().is_none() && (opened == QUOTA || !self.had_quota(member, sent))
            }
            (MemberCall::Open(_), MemberReply::Refused(OwnRefusal::OpeningsPaused)) => {
                earlier(sent).next().is_none() && self.losses() > 0 && !self.had_quota(member, sent)
            }
            (MemberCall::Block(..), &MemberReply::Changed { block_revision: Some(told), .. }) => {
                told % 2 == 1 && (known..=revision).contains(&told)
            }
            (
                &MemberCall::Unblock(_, lifted),
                &MemberReply::Changed { block_revision: Some(told), .. },
            ) => told == lifted + 1 && (known..=revision).contains(&told),
            (&MemberCall::Unblock(_, lifted), MemberReply::Refused(OwnRefusal::StaleRevision)) => {
                known < lifted || revision > lifted + 1
            }
            _ => false,
        };
        check!(
            is_right,
            "{call:?} for member {member} gets {reply:?}, at revisions {known} to {revision}"
        );
        if let MemberReply::Changed { replayed: false, block_revision, .. } = reply {
            self.trace
                .coverage
                .note(block_revision.map_or(Seen::OpenedByMember, |_| Seen::BlockedByMember));
        }
    }

    /// Whether its quota had been set since the last loss.
    fn had_quota(&self, member: MemberId, before: Time) -> bool {
        let call = crate::payment_workload::give_quota(member, self.losses());
        self.clients.calls.iter().any(|sent| {
            sent.call == call && matches!(sent.reply, Some((at, Reply::Changed { refusal: None, .. })) if at < before)
        })
    }
}

pub(super) fn changed_account(call: &MemberCall) -> Option<AccountId> {
    match *call {
        MemberCall::Open(it) | MemberCall::Block(it, _) | MemberCall::Unblock(it, _) => Some(it),
        _ => None,
    }
}
