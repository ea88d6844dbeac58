//! Judges what the payments' members read about their day: their feeds, their declines and their accounts.

use std::collections::BTreeMap;

use ledger::{AccountId, Decline, Line, MemberId, Record, StepKey, StepOutcome};
use node::Time;
use service::{Call, Caller, Cursor, FeedPage, MemberCall, MemberReply, Reply};
use uuid::Uuid;

use super::own_accounts::changed_account;
use crate::failure::check;
use crate::payment_workload::{owner, parties};
use crate::world::World;

/// For each cursor, when its listing began and what the pages before it held.
#[derive(Default)]
pub struct Listings {
    declines: BTreeMap<String, (Time, Vec<Decline>)>,
    accounts: BTreeMap<String, (Time, Vec<AccountId>)>,
    /// The ledger that issued each cursor.
    ledgers: BTreeMap<String, Uuid>,
}

impl World<'_> {
    /// Also asks for the next page, if there is one.
    pub fn check_member_reply(
        &mut self,
        member: MemberId,
        call: &MemberCall,
        sent: Time,
        reply: &Reply,
    ) {
        let next = match (call, reply) {
            (_, Reply::Member(told)) if let Some(account) = changed_account(call) => {
                return self.check_own_change(member, (call, account), sent, told);
            }
            (&(MemberCall::Block(it, _) | MemberCall::Unblock(it, _)), Reply::Forbidden)
                if self
                    .openings()
                    .iter()
                    .any(|open| open.account == it && open.member != member) =>
            {
                None
            }
            (&(MemberCall::Block(it, _) | MemberCall::Unblock(it, _)), Reply::UnknownAccount)
                if self.openings().iter().all(|open| open.account != it) =>
            {
                None
            }
            (MemberCall::Position, Reply::Member(told))
                if let MemberReply::Position(sums, time) = **told =>
            {
                return self.check_position(member, (sums, time), sent);
            }
            (&MemberCall::Declines { span, ref after, limit }, Reply::Member(told))
                if let MemberReply::Declines(list) = &**told =>
            {
                check!(list.declines.len() <= limit.into(), "{call:?} gets too long a page");
                let listings = &mut self.clients.listings.declines;
                let (began, mut read) =
                    listings.get(&after.0).cloned().unwrap_or((sent, Vec::new()));
                read.extend(&list.declines);
                match &list.next {
                    Some(next) => _ = listings.entry(next.0.clone()).or_insert((began, read)),
                    None => self.check_declines(member, began, &read),
                }
                list.next.clone().map(|after| MemberCall::Declines { span, after, limit })
            }
            (&MemberCall::Accounts { ref after, limit }, Reply::Member(told))
                if let MemberReply::Accounts(list) = &**told =>
            {
                let (began, mut read) = self
                    .clients
                    .listings
                    .accounts
                    .get(&after.0)
                    .cloned()
                    .unwrap_or((sent, Vec::new()));
                read.extend(list.accounts.iter().map(|it| it.id));
                read.sort();
                let opened = self.own_openings().filter(|it| it.1 == member).map(|it| it.0);
                let is_true = self
                    .given_accounts(member)
                    .into_iter()
                    .chain(opened.filter(|it| read.contains(it)))
                    .eq(read.clone())
                    && self.own_changes(member, began).all(|it| read.contains(&it.0));
                match &list.next {
                    Some(next) => {
                        _ = self
                            .clients
                            .listings
                            .accounts
                            .entry(next.0.clone())
                            .or_insert((began, read))
                    }
                    None => {
                        check!(is_true, "member {member} is told that it has {read:?}")
                    }
                }
                list.next.clone().map(|after| MemberCall::Accounts { after, limit })
            }
            // A listing does not outlive a recovery.
            (
                MemberCall::Declines { after, .. } | MemberCall::Accounts { after, .. },
                Reply::BadCursor(_),
            ) if *after != Cursor::default()
                && self.clients.listings.ledgers.get(&after.0) != Some(&self.ledgers.active) =>
            {
                None
            }
            _ => return check!(false, "{call:?} for member {member} gets {reply:?}"),
        };
        if let Some(call) = next {
            if let MemberCall::Declines { after, .. } | MemberCall::Accounts { after, .. } = &call {
                self.clients.listings.ledgers.insert(after.0.clone(), self.ledgers.active);
            }
            let call = Call::Member(member, call.into());
            self.clients.send_until_answered(self.now, Caller::Member(member), call);
        }
    }

    /// The accounts that an operator has opened for the member's payments. A recovery may have lost some.
    fn given_accounts(&self, member: MemberId) -> Vec<AccountId> {
        let kept = self.openings();
        let is_kept =
            |it| !self.ledgers.is_successor() || kept.iter().any(|open| open.account == it);
        parties().filter(|&it| owner(it) == member && is_kept(it)).collect()
    }

    /// The list must have each decline that was acknowledged before it began, and nothing twice.
    fn check_declines(&self, member: MemberId, began: Time, read: &[Decline]) {
        let records = self.invariants.references().iter().flat_map(|it| it.records());
        let mut unread = Vec::from_iter(records.filter_map(|(_, record)| match record {
            Record::Declined(of, decline) if of == member => Some(decline),
            _ => None,
        }));
        for decline in read {
            let place = unread.iter().position(|it| it == decline);
            check!(place.is_some(), "member {member} is told of {decline:?} wrongly, or twice");
            unread.swap_remove(place.expect("it was just checked"));
        }
        let accounts = self.given_accounts(member);
        let is_owed = |key: StepKey| {
            self.steps(key.id).1.iter().any(|it| {
                it.step.key() == key
                    && matches!(it.outcome, StepOutcome::Declined(_))
                    && accounts.contains(&it.step.payment.debit)
            })
        };
        for (key, ..) in self.answered_steps(began).filter(|it| is_owed(it.0)) {
            check!(read.iter().any(|it| it.key == key), "member {member} is not told of {key:?}");
        }
    }

    /// In each partition, a feed's first page must hold the first of the postings and of the notices.
    pub fn check_first_page(&self, member: MemberId, page: &FeedPage) {
        for (partition, reference) in self.partitions().zip(self.invariants.references()) {
            let is_here = |account| self.setup.placement.of_account(account) == partition;
            let mut postings = page.postings.iter().filter(|it| is_here(it.account)).peekable();
            let mut notices = page.notices.iter().filter(|it| is_here(it.account)).peekable();
            let mut records = reference.records().peekable();
            while let Some((at, record)) = records.next() {
                let by_operator =
                    records.peek().is_some_and(|next| next.1 == Record::ByOperator(at));
                let is_read = match (record, record.posting()) {
                    (Record::Notified(of, notice, _), _) if of == member => {
                        notices.next_if_eq(&&ledger::Notice { by_operator, ..notice }).is_some()
                    }
                    (_, Some(line)) if line.0.member == member => {
                        postings.next_if_eq(&&Line { by_operator, ..line.into() }).is_some()
                    }
                    _ => continue,
                };
                if !is_read {
                    break;
                }
            }
            let rest = (postings.next(), notices.next());
            check!(rest == (None, None), "P9: member {member} reads {rest:?} out of turn");
        }
    }
}
