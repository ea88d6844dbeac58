//! Checks the IDs under which a step of a payment was sent (P2, and P8 to P13).
//!
//! All that was shown under an ID must be explained by one of the first steps that were sent under it
//! (`story`). Its steps are then reduced to legs and holds (`effects`), which the pass over the
//! accounts judges together with those of plain transfers.

mod answers;
mod effects;
mod feeds;
mod lookups;
mod sightings;
mod story;

use std::collections::BTreeMap;
use std::fmt;

use foldhash::HashMap;
use model::{AccountId, MemberId, Notice, PaymentStep, Timestamp, TransferId};
use service::{Caller, PaymentCall, Reply};
use uuid::Uuid;

use self::story::Story;
use super::accounts::Accounts;
use super::cuts::Cuts;
use super::feeds::SeenPosting;
use super::ids::{Submission, Told};
use super::shards::Shards;
use super::take_while;
use super::times::Times;
use crate::{Lookup, Page, Promise, StepAnswer, StepAttempt, StepLookup, Time, Verdict};

/// A hold may expire while nothing is in flight. A feed that has ended must have only the expiries
/// that were due this long before its end.
const EXPIRY_GRACE_NS: u64 = 2_000_000_000;

#[derive(Debug, Default)]
pub(super) struct Payments {
    shards: Shards<PaymentShard>,
    feed_ends: BTreeMap<MemberId, Time>,
}

#[derive(Debug, Default)]
pub(super) struct PaymentShard {
    attempts: Vec<StepAttempt>,
    notices: Vec<SeenNotice>,
    postings: Vec<SeenPosting>,
    lookups: Vec<Lookup>,
    finds: Vec<StepLookup>,
}

#[derive(Debug)]
struct SeenNotice {
    notice: Notice,
    member: MemberId,
    seen: Time,
}

/// Everything in a history that concerns one payment.
#[derive(Clone, Copy)]
struct IdHistory<'a> {
    id: TransferId,
    /// Sorted by the time at which they were sent.
    attempts: &'a [StepAttempt],
    notices: &'a [SeenNotice],
    postings: &'a [SeenPosting],
    lookups: &'a [Lookup],
    /// The lookups that showed the payment's steps.
    finds: &'a [StepLookup],
}

/// What the checks of all payments share.
pub(super) struct Judge {
    owners: HashMap<AccountId, MemberId>,
    /// When each feed that was read to its end had reached it.
    feed_ends: BTreeMap<MemberId, Time>,
    /// The holds that nobody saw end, although their payers' feeds were read to the end.
    unended: Vec<(Timestamp, TransferId)>,
}

/// A promise that is broken, and how.
struct Breach(Promise, String);

fn require(holds: bool, promise: Promise, otherwise: fmt::Arguments<'_>) -> Result<(), Breach> {
    if holds { Ok(()) } else { Err(Breach(promise, otherwise.to_string())) }
}

impl Breach {
    fn report(self, id: TransferId, verdict: &mut Verdict) {
        verdict.report(self.0, format_args!("payment {}: {}", Uuid::from_u128(id.0), self.1));
    }
}

impl Payments {
    pub fn record_attempt(&mut self, attempt: StepAttempt) {
        self.shards.of(attempt.call.id().0).attempts.push(attempt);
    }

    pub fn record_lookup(&mut self, lookup: StepLookup) {
        self.shards.of(lookup.id.0).finds.push(lookup);
    }

    pub fn record_page(&mut self, page: &Page, notices: &[Notice]) {
        let Page { member, answered: seen, is_last, .. } = *page;
        self.feed_ends.extend(is_last.then_some((member, seen)));
        for &notice in notices {
            let shard = self.shards.of(notice.hold.transfer.0);
            shard.notices.push(SeenNotice { notice, member, seen });
        }
    }

    pub fn into_shards(self, accounts: &Accounts) -> (Shards<PaymentShard>, Judge) {
        let has_steps = self.shards.iter().any(|shard| !shard.attempts.is_empty());
        let openings = accounts.openings_by_shard().filter(|_| has_steps).flatten();
        let owners = openings.map(|opening| (opening.account, opening.member)).collect();
        (self.shards, Judge { owners, feed_ends: self.feed_ends, unended: Vec::new() })
    }
}

impl PaymentShard {
    /// Takes the plain transfers that share an ID with a step, such as those that were returned. Call
    /// it before [`Self::claim_queries`].
    pub fn claim_transfers(&mut self, submissions: &mut Vec<Submission>) {
        self.attempts.sort_by_cached_key(|it| (it.call.id(), it.sent));
        let claimed = submissions.extract_if(.., |it| has(&self.attempts, it.transfer.id));
        let claimed = Vec::from_iter(claimed.map(as_first_step));
        self.attempts.extend(claimed);
        self.attempts.sort_by_key(|it| (it.call.id(), it.sent));
    }

    pub fn claim_queries(&mut self, lookups: &mut Vec<Lookup>, postings: &mut Vec<SeenPosting>) {
        let is_ours = |id| has(&self.attempts, id);
        self.lookups.extend(lookups.extract_if(.., |it| is_ours(it.id)));
        self.postings.extend(postings.extract_if(.., |it| is_ours(it.posting.transfer)));
    }
}

fn has(sorted: &[StepAttempt], id: TransferId) -> bool {
    sorted.binary_search_by_key(&id, |it| it.call.id()).is_ok()
}

fn as_first_step(submission: Submission) -> StepAttempt {
    let Submission { transfer, caller, site, sent, answered, told, .. } = submission;
    let call = PaymentCall::Begin(transfer.into());
    let answer = match told {
        Told::Nothing => None,
        Told::Decided { outcome, time, replayed } => {
            StepAnswer::of(&call, &Reply::Decided { outcome, time, replayed })
        }
        Told::Conflict => Some(StepAnswer::Conflict),
        Told::Forbidden => Some(StepAnswer::Forbidden),
    };
    StepAttempt { caller, site, call, sent, answer: answer.map(|it| (answered, it)) }
}

impl Judge {
    pub fn judge_shard(
        &mut self,
        mut shard: PaymentShard,
        accounts: &mut Accounts,
        times: &mut Times,
        cuts: &mut Cuts,
        verdict: &mut Verdict,
    ) {
        shard.notices.sort_unstable_by_key(|it| it.notice.hold.transfer);
        shard.postings.sort_unstable_by_key(|it| it.posting.transfer);
        shard.lookups.sort_unstable_by_key(|it| it.id);
        shard.finds.sort_unstable_by_key(|it| it.id);
        let (mut attempts, mut notices) = (&*shard.attempts, &*shard.notices);
        let (mut postings, mut lookups, mut finds) =
            (&*shard.postings, &*shard.lookups, &*shard.finds);
        loop {
            let sent = attempts.first().map(|it| it.call.id());
            let noticed = notices.first().map(|it| it.notice.hold.transfer);
            let found = finds.first().map(|it| it.id);
            let Some(id) = [sent, noticed, found].into_iter().flatten().min() else { return };
            let history = IdHistory {
                id,
                attempts: take_while(&mut attempts, |it| it.call.id() == id),
                notices: take_while(&mut notices, |it| it.notice.hold.transfer == id),
                postings: take_while(&mut postings, |it| it.posting.transfer == id),
                lookups: take_while(&mut lookups, |it| it.id == id),
                finds: take_while(&mut finds, |it| it.id == id),
            };
            cuts.observe_steps(history.attempts);
            let (stories, mut unended) = (self.stories(history), None);
            let stories = stories.map_err(|breach| breach.report(id, verdict)).unwrap_or_default();
            for story in &stories {
                story.enter(stories.len() == 1, accounts, verdict);
            }
            if let [story] = &stories[..] {
                story.judge_declines(accounts, verdict);
                story.count(times, &mut verdict.checked);
                unended = story.unended().map(|expires| (expires, id));
            }
            self.unended.extend(unended);
        }
    }

    /// Checks that every hold ended which the ledger's time had passed well before the feeds' end.
    pub fn judge_expiries(self, times: &Times, verdict: &mut Verdict) {
        let Some(end) = self.feed_ends.values().min() else { return };
        let reached = times.latest_shown_by(Time(end.0.saturating_sub(EXPIRY_GRACE_NS)));
        for (Timestamp(expires), id) in self.unended.into_iter().filter(|it| Some(it.0) <= reached)
        {
            let how = format!("the ledger's time passed {expires}, and its hold never ended");
            Breach(Promise::P10, how).report(id, verdict);
        }
    }

    /// Returns a story for each first step that explains the history. There are several only if nobody
    /// learnt which of them had taken the ID.
    fn stories<'a>(&'a self, history: IdHistory<'a>) -> Result<Vec<Story<'a>>, Breach> {
        let mut candidates = Vec::<PaymentStep>::new();
        for attempt in history.attempts {
            answers::check_alone(attempt, self)?;
            if let PaymentCall::Begin(terms) = attempt.call
                && self.acts_for(attempt.caller, terms.payment.debit)
            {
                // The one that was answered comes first, since its breach is the one to report.
                if matches!(attempt.answer, Some((_, StepAnswer::Decided { .. }))) {
                    candidates.retain(|it| *it != terms);
                    candidates.insert(0, terms);
                } else if !candidates.contains(&terms) {
                    candidates.push(terms);
                }
            }
        }
        let (sightings, mut stories, mut breach) = (sightings::of(history), Vec::new(), None);
        let is_conflict = |it: &StepAttempt| matches!(it.answer, Some((_, StepAnswer::Conflict)));
        let is_taken = !sightings.is_empty()
            || !history.finds.is_empty()
            || history.attempts.iter().any(is_conflict);
        let how = format_args!("its ID is taken, though no entitled caller began it");
        require(!is_taken || !candidates.is_empty(), Promise::P2, how)?;
        for terms in candidates {
            match Story::new(self, history, terms, &sightings) {
                Ok(story) => stories.push(story),
                Err(it) => breach = breach.or(Some(it)),
            }
        }
        breach.filter(|_| stories.is_empty()).map_or(Ok(stories), Err)
    }

    fn acts_for(&self, caller: Caller, account: AccountId) -> bool {
        caller == Caller::Operator || self.owners.get(&account).copied() == caller.member()
    }

    /// When the feed that shows this account had been read to its end, if it was.
    fn feed_end(&self, account: AccountId) -> Option<Time> {
        self.feed_ends.get(self.owners.get(&account)?).copied()
    }
}
