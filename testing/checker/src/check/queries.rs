//! Compares what lookups and feeds showed under each ID with what was submitted under it.

use model::{Decision, MemberId, Outcome};

use super::accounts::Accounts;
use super::feeds::{self, Feeds, SeenPosting};
use super::ids::{Submission, Told};
use super::lookups;
use super::payments::PaymentShard;
use super::shards::Shards;
use super::times::Times;
use crate::{Found, Lookup, Time, Verdict};

#[derive(Debug, Default)]
pub(super) struct Queries {
    pub lookups: Shards<Vec<Lookup>>,
    pub feeds: Feeds,
}

/// Everything in a history that concerns one transfer ID.
pub(super) struct IdHistory<'a> {
    /// Sorted by the time at which they were sent.
    pub submissions: &'a [Submission],
    pub lookups: &'a [Lookup],
    pub seen_postings: &'a [SeenPosting],
}

impl Queries {
    /// Checks the feeds on their own, and returns one function for each shard. Each checks that
    /// shard's lookups and postings against its submissions, which must be sorted by ID. It leaves those
    /// of payments to their shard.
    pub fn judges(
        self,
        accounts: &Accounts,
        verdict: &mut Verdict,
    ) -> impl Iterator<
        Item = impl FnOnce(&[Submission], &mut PaymentShard, &mut Times, &mut Verdict) + use<>,
    > + use<> {
        let (seen_postings, ended) = self.feeds.judge(accounts, verdict);
        self.lookups.into_iter().zip(seen_postings).map(move |(mut lookups, mut seen_postings)| {
            let ended = ended.clone();
            move |submissions: &[_], payments: &mut PaymentShard, times: &mut _, verdict: &mut _| {
                payments.claim_queries(&mut lookups, &mut seen_postings);
                judge_shard(submissions, lookups, seen_postings, &ended, times, verdict);
            }
        })
    }
}

/// `ended` is a sorted list of the members whose feeds were read to the end.
fn judge_shard(
    mut submissions: &[Submission],
    mut lookups: Vec<Lookup>,
    mut seen_postings: Vec<SeenPosting>,
    ended: &[MemberId],
    times: &mut Times,
    verdict: &mut Verdict,
) {
    lookups.sort_unstable_by_key(|lookup| (lookup.id, lookup.answered));
    seen_postings.sort_unstable_by_key(|seen_posting| {
        (seen_posting.posting.transfer, seen_posting.posting.change)
    });
    let (mut lookups, mut seen_postings) = (&*lookups, &*seen_postings);
    loop {
        let submitted = submissions.first().map(|it| it.transfer.id);
        let others =
            [lookups.first().map(|it| it.id), seen_postings.first().map(|it| it.posting.transfer)];
        let Some(id) = others.into_iter().flatten().chain(submitted).min() else { return };
        let history = IdHistory {
            submissions: super::take_while(&mut submissions, |it| it.transfer.id == id),
            lookups: super::take_while(&mut lookups, |it| it.id == id),
            seen_postings: super::take_while(&mut seen_postings, |it| it.posting.transfer == id),
        };
        history.lookups.iter().for_each(|lookup| lookups::judge(lookup, &history, verdict));
        feeds::judge_legs(&history, ended, verdict);
        times.judge_id(id, &history, verdict);
    }
}

impl IdHistory<'_> {
    /// Returns the decision that some caller was given. Callers that were given different decisions
    /// are reported by other checks.
    pub fn decision(&self) -> Option<Decision> {
        let told = |it: &Submission| match it.told {
            Told::Decided { outcome, time, .. } => {
                Some(Decision { transfer: it.transfer, outcome, time })
            }
            _ => None,
        };
        let found = |it: &Lookup| {
            if let Found::Decision(decision) = it.found { Some(decision) } else { None }
        };
        self.submissions.iter().find_map(told).or_else(|| self.lookups.iter().find_map(found))
    }

    /// Returns the submissions that could have caused a decision by `time`.
    pub fn causes(&self, time: Time) -> impl Iterator<Item = &Submission> {
        self.submissions.iter().filter(move |it| it.sent <= time && it.is_entitled())
    }

    /// The first time at which someone knew that the ID was taken.
    pub fn known_taken(&self) -> Time {
        let answers =
            self.submissions.iter().filter(|it| it.proves_a_decision()).map(|it| it.answered);
        let lookups =
            self.lookups.iter().filter(|it| it.found != Found::Nothing).map(|it| it.answered);
        answers
            .chain(lookups)
            .chain(self.seen_postings.iter().map(|it| it.seen))
            .min()
            .unwrap_or(Time::NEVER)
    }

    /// A submission of the transfer that is known to have settled.
    pub fn settled(&self) -> Option<&Submission> {
        let decision = self.decision().filter(|decision| decision.outcome == Outcome::Settled)?;
        self.submissions.iter().find(|it| it.transfer == decision.transfer)
    }
}
