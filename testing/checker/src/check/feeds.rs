//! Checks feeds. A feed must have each of its member's postings exactly once, each account's
//! postings in order, and nothing else.
//!
//! For each account, every running balance must follow from the one before, which detects a gap or
//! a duplicate at once. For each ID, every posting must be a leg of a settled transfer, and no leg
//! may be missing from a feed that was read to its end.

use std::fmt;

use model::{CutoffNumber, MemberId, Movement, Opening, Outcome, PostingDetail, Transfer};
use uuid::Uuid;

use super::accounts::Accounts;
use super::queries::IdHistory;
use super::shards::Shards;
use crate::{Page, Promise, Request, Time, Verdict};

/// A posting, with the feed in which it was seen and its place there.
#[derive(Debug)]
pub(super) struct SeenPosting {
    pub posting: Movement,
    pub detail: Option<Box<PostingDetail>>,
    pub seen: Time,
    member: MemberId,
    place: (u32, u16),
}

#[derive(Debug, Default)]
pub(super) struct Feeds {
    by_account: Shards<Vec<SeenPosting>>,
    pages: Vec<Summary>,
}

#[derive(Debug)]
struct Summary {
    member: MemberId,
    number: u32,
    earliest_cutoff: Option<CutoffNumber>,
    complete_through: CutoffNumber,
    is_last: bool,
}

impl Feeds {
    pub fn record(&mut self, page: &Page, details: &[Option<PostingDetail>]) {
        let Page { member, number, answered: seen, complete_through, is_last, .. } = *page;
        for (line, &posting) in page.postings.iter().enumerate() {
            let detail = details.get(line).copied().flatten().map(Box::new);
            let seen_posting =
                SeenPosting { posting, detail, seen, member, place: (number, line as u16) };
            self.by_account.of(posting.account.get()).push(seen_posting);
        }
        let earliest_cutoff = page.postings.iter().map(|posting| posting.cutoff).min();
        self.pages.push(Summary { member, number, earliest_cutoff, complete_through, is_last });
    }

    /// Checks the feeds account by account. Returns the transfers' postings, sharded by ID, and a
    /// sorted list of the members whose feeds were read to the end.
    pub fn judge(
        mut self,
        accounts: &Accounts,
        verdict: &mut Verdict,
    ) -> (Shards<Vec<SeenPosting>>, Vec<MemberId>) {
        self.pages.sort_unstable_by_key(|page| (page.member, page.number));
        self.pages
            .chunk_by(|one, next| one.member == next.member)
            .for_each(|it| judge_cutoffs(it, verdict));
        let mut by_id = Shards::<Vec<SeenPosting>>::default();
        for (mut shard, openings) in self.by_account.into_iter().zip(accounts.openings_by_shard()) {
            shard.sort_unstable_by_key(|it| (it.posting.account, it.member, it.place));
            let openings: foldhash::HashMap<_, _> =
                openings.iter().filter(|_| !shard.is_empty()).map(|it| (it.account, it)).collect();
            for run in shard.chunk_by(|one, next| one.posting.account == next.posting.account) {
                judge_account(run, openings.get(&run[0].posting.account).copied(), verdict);
            }
            for seen_posting in shard.into_iter().filter(|it| it.posting.counterparty.is_some()) {
                by_id.of(seen_posting.posting.transfer.0).push(seen_posting);
            }
        }
        let mut ended: Vec<_> =
            self.pages.iter().filter(|page| page.is_last).map(|page| page.member).collect();
        ended.dedup();
        verdict.checked.feeds_ended = ended.len() as u64;
        (by_id, ended)
    }
}

fn judge_cutoffs(pages: &[Summary], verdict: &mut Verdict) {
    let mut complete = CutoffNumber(0);
    for &Summary { member, number, earliest_cutoff, complete_through, .. } in pages {
        if let Some(cutoff) = earliest_cutoff.filter(|&cutoff| cutoff <= complete) {
            let explanation = format_args!(
                "member {member}'s feed was complete through cut-off {complete}, yet its page {number} has a \
                 posting of cut-off {cutoff}"
            );
            verdict.report(Promise::Feeds, explanation);
        }
        complete = complete.max(complete_through);
    }
}

fn judge_account(seen_postings: &[SeenPosting], opening: Option<&Opening>, verdict: &mut Verdict) {
    let mut before = opening.map_or(0, |opening| opening.balance.0);
    for [one, next] in seen_postings.array_windows() {
        if next.posting.time < one.posting.time {
            let explanation = format_args!("{next}, with an earlier settlement time than {one}");
            verdict.report(Promise::Times, explanation);
        }
    }
    verdict.checked.postings += seen_postings.len() as u64;
    for seen_posting @ SeenPosting { posting, member, .. } in seen_postings {
        if opening.is_none_or(|opening| opening.member != *member) {
            verdict.report(
                Promise::Feeds,
                format_args!("{seen_posting}, but that member does not own the account"),
            );
            continue;
        }
        if before.checked_add(posting.change) != Some(posting.balance.0) {
            verdict.report(
                Promise::Feeds,
                format_args!("{seen_posting}, which does not follow from {before}"),
            );
        }
        before = posting.balance.0;
    }
}

/// Checks the postings that were seen under one ID. They are sorted by amount, so the debit is
/// first.
pub(super) fn judge_legs(history: &IdHistory, ended: &[MemberId], verdict: &mut Verdict) {
    let decision = history.decision();
    let explains = |transfer: Transfer| {
        decision.is_none_or(|known| (known.transfer, known.outcome) == (transfer, Outcome::Settled))
            && history.seen_postings.iter().all(|seen_posting| seen_posting.is_leg_of(transfer))
    };
    let mut report = |words: fmt::Arguments| verdict.report(Promise::Feeds, words);
    let first_seen = history.seen_postings.iter().min_by_key(|seen_posting| seen_posting.seen);
    let cause =
        first_seen.and_then(|first| history.causes(first.seen).find(|it| explains(it.transfer)));
    if let (Some(first), None) = (first_seen, cause) {
        return report(format_args!("{first}, but no such transfer can have settled by then"));
    }
    for [one, next] in history.seen_postings.array_windows() {
        if one.posting.change == next.posting.change || one.posting.cutoff != next.posting.cutoff {
            report(format_args!("{one}; and also {next}"));
        }
    }
    let Some(settled) = cause.or_else(|| history.settled()) else { return };
    let Transfer { debit, credit, .. } = settled.transfer;
    for (account, owner) in [(debit, settled.debit_owner), (credit, settled.credit_owner)] {
        if let Some(member) = owner.filter(|owner| ended.binary_search(owner).is_ok())
            && !history
                .seen_postings
                .iter()
                .any(|seen_posting| seen_posting.posting.account == account)
        {
            let request = Request::Transfer(settled.transfer);
            report(format_args!(
                "{request} settled, and member {member}'s feed lacks it for account {account}"
            ));
        }
    }
}

impl SeenPosting {
    fn is_leg_of(&self, Transfer { debit, credit, amount, .. }: Transfer) -> bool {
        let Movement { account, counterparty, change, .. } = self.posting;
        let amount = amount.get().cast_signed();
        let legs = [(debit, Some(credit), -amount), (credit, Some(debit), amount)];
        self.detail.is_none() && legs.contains(&(account, counterparty, change))
    }
}

impl fmt::Display for SeenPosting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            posting: Movement { transfer, account, change, balance, cutoff, .. },
            seen,
            member,
            ..
        } = self;
        let (id, balance) = (Uuid::from_u128(transfer.0), balance.0);
        write!(
            formatter,
            "{id} ({change:+} to account {account}, leaving {balance}, in cut-off {cutoff}) came at {seen} in \
             the feed of member {member}"
        )
    }
}
