//! Judges a history in two passes, each of which is a sort and a scan.
//!
//! The first pass goes through the transfer IDs (`ids`, `cuts`, `queries`, `times`, `payments`).
//! It reduces each ID's attempts to an effect on its accounts, and the times between which that
//! effect happened. The second pass goes through the accounts (`accounts`, `reads`). Admin operations
//! are few, and are judged before both passes (`admin`), because they determine what status and limit
//! each account can have had (`settings`). The checker does not search for one total order of all
//! events. No promise requires one, and there may be none.
//!
//! Invariant: every doubt is resolved in the ledger's favour. For example, a transfer whose outcome
//! no client learnt may take effect at any time after it was sent, or never. A reported violation
//! is therefore certain.

mod accounts;
mod admin;
mod approvals;
mod caps;
mod changes;
mod cutoffs;
mod cuts;
mod feeds;
mod fundings;
mod ids;
mod lookups;
mod payments;
mod queries;
mod reads;
mod settings;
mod shards;
mod timeline;
mod times;

use model::{Notice, PostingDetail};

use self::accounts::Accounts;
use self::approvals::Unapproved;
use self::cutoffs::{Cutoffs, FeedSums};
use self::cuts::{Cuts, LinkChange};
use self::fundings::FundingIds;
use self::ids::Submission;
use self::payments::Payments;
use self::queries::Queries;
use self::reads::Read;
use self::shards::Shards;
use self::times::Times;
use crate::{
    AdminAttempt, Answer, Attempt, Event, Page, Promise, Request, StepLookup, Time, Verdict,
};

type Submissions = Shards<Vec<Submission>>;

/// Accepts a history's events in any order, doing little work for each, and judges them at the end.
#[derive(Debug, Default)]
pub struct Checker {
    by_debit: Submissions,
    accounts: Accounts,
    queries: Queries,
    payments: Payments,
    link_changes: Vec<LinkChange>,
    admin_attempts: Vec<AdminAttempt>,
    unapproved: Vec<Unapproved>,
    is_whole_ledger: bool,
    feed_sums: FeedSums,
    verdict: Verdict,
}

impl Checker {
    pub fn record(&mut self, event: &Event) {
        match event {
            _ if let Some(attempt) = Unapproved::of(event) => self.unapproved.push(attempt),
            Event::Opening(opening) => self.accounts.open(*opening),
            Event::Attempt(attempt) => self.record_attempt(attempt),
            Event::Admin(attempt) => self.admin_attempts.push(AdminAttempt::clone(attempt)),
            Event::WholeLedger => self.is_whole_ledger = true,
            Event::Lookup(lookup) => self.queries.lookups.of(lookup.id.0).push(*lookup),
            Event::Page(page) => self.record_page(page, &[], &[]),
            Event::StepPage(it) => self.record_page(&it.page, &it.details, &it.notices),
            Event::Step(attempt) => {
                self.verdict.checked.attempts += 1;
                self.verdict.checked.inconclusive += u64::from(attempt.answer.is_none());
                self.payments.record_attempt(**attempt);
            }
            Event::StepLookup(lookup) => {
                self.verdict.checked.lookups += 1;
                self.payments.record_lookup(StepLookup::clone(lookup));
            }
            Event::Fault(at, fault) => self.link_changes.extend(LinkChange::of(*at, fault)),
        }
    }

    /// States that earlier rules were in force at least until then. By those a hold reserves no room, so it
    /// explains no overflow and no refusal to close its payee.
    pub fn had_rules_before_5_until(&mut self, time: Time) {
        self.accounts.reservations_from = time;
    }

    pub fn verdict(self) -> Verdict {
        let Self {
            by_debit,
            mut accounts,
            queries,
            payments,
            link_changes,
            admin_attempts,
            unapproved,
            is_whole_ledger,
            feed_sums,
            mut verdict,
        } = self;
        let mut cutoffs = Cutoffs::default();
        let fundings = FundingIds::new(&admin_attempts, by_debit.iter().flatten());
        admin::judge(&admin_attempts, &fundings, &mut cutoffs, &mut verdict)
            .into_iter()
            .for_each(|it| accounts.enter_change(it));
        accounts.enter_fundings_as_cover();
        unapproved.iter().for_each(|attempt| attempt.judge(&accounts.settings, &mut verdict));
        admin_attempts.iter().for_each(|attempt| cutoffs.judge_fetch(attempt, &mut verdict));
        let mut gains = cutoffs.into_gains(is_whole_ledger, &mut verdict);
        let mut cuts = Cuts::new(link_changes);
        let mut times = Times::default();
        let judges = queries.judges(&accounts, &mut verdict);
        let (payments, mut judge) = payments.into_shards(&accounts);
        for ((mut shard, judge_queries), mut payments) in
            look_up_accounts(by_debit, &accounts).into_iter().zip(judges).zip(payments)
        {
            shard.sort_unstable_by_key(|submission| (submission.transfer.id, submission.sent));
            fundings.drop_refused(&mut shard);
            payments.claim_transfers(&mut shard);
            judge_queries(&shard, &mut payments, &mut times, &mut verdict);
            judge.judge_shard(payments, &mut accounts, &mut times, &mut cuts, &mut verdict);
            for same_id in shard.chunk_by(|one, next| one.transfer.id == next.transfer.id) {
                ids::judge(same_id, &mut accounts, &mut verdict);
                cuts.observe(same_id);
            }
        }
        judge.judge_expiries(&times, &mut verdict);
        times.judge_order(&mut verdict);
        cuts.judge(&mut verdict);
        std::mem::take(&mut accounts.caps).judge(is_whole_ledger, &mut verdict);
        accounts.judge(&mut gains, &mut verdict);
        gains.judge(&feed_sums, &mut verdict);
        verdict
    }

    fn record_page(&mut self, page: &Page, details: &[Option<PostingDetail>], notices: &[Notice]) {
        self.queries.feeds.record(page, details);
        self.feed_sums.record(page);
        self.payments.record_page(page, notices);
    }

    fn record_attempt(&mut self, attempt: &Attempt) {
        let Attempt { caller, site, request, sent, answer } = *attempt;
        let answer =
            answer.filter(|&(answered, answer)| self.is_conclusive(attempt, answered, answer));
        self.verdict.checked.attempts += 1;
        self.verdict.checked.inconclusive += u64::from(answer.is_none());
        match request {
            Request::Transfer(transfer) => {
                let submission = Submission::new(caller, site, transfer, sent, answer);
                self.by_debit.of(transfer.debit.get()).push(submission);
            }
            Request::Balance(account) => {
                if let Some(answer) = answer {
                    self.accounts.enter_read(Read::new(caller, account, sent, answer));
                }
            }
        }
    }

    /// Whether an answer says anything about its request. An impossible answer is reported here.
    fn is_conclusive(&mut self, attempt: &Attempt, answered: Time, answer: Answer) -> bool {
        let Attempt { request, sent, .. } = attempt;
        if answered < *sent {
            let explanation =
                format_args!("{request} was sent at {sent}, after its answer at {answered}");
            self.verdict.report(Promise::Recording, explanation);
            return false;
        }
        match (request, answer) {
            (_, Answer::Retry(_)) => false,
            (_, Answer::Forbidden)
            | (Request::Transfer(_), Answer::Decided { .. } | Answer::Conflict)
            | (Request::Balance(_), Answer::UnknownAccount) => true,
            (Request::Balance(asked), Answer::Account(told)) if told.id == *asked => true,
            _ => {
                let explanation =
                    format_args!("{request} got another call's answer at {answered}: {answer:?}");
                self.verdict.report(Promise::Answers, explanation);
                false
            }
        }
    }
}

/// Fills in the owners of each submission's two accounts, and returns the submissions sharded by
/// ID. It works one shard of accounts at a time, to stay in the cache.
fn look_up_accounts(by_debit: Submissions, accounts: &Accounts) -> Submissions {
    let (mut by_credit, mut by_id) = (Submissions::default(), Submissions::default());
    for (shard, owners) in by_debit.into_iter().zip(accounts.owners_by_shard()) {
        for mut submission in shard {
            submission.debit_owner = owners.get(&submission.transfer.debit).copied();
            by_credit.of(submission.transfer.credit.get()).push(submission);
        }
    }
    for (shard, owners) in by_credit.into_iter().zip(accounts.owners_by_shard()) {
        for mut submission in shard {
            submission.credit_owner = owners.get(&submission.transfer.credit).copied();
            by_id.of(submission.transfer.id.0).push(submission);
        }
    }
    by_id
}

fn take_while<'a, T>(items: &mut &'a [T], belongs: impl Fn(&T) -> bool) -> &'a [T] {
    let (taken, rest) = items.split_at(items.iter().take_while(|item| belongs(item)).count());
    *items = rest;
    taken
}
