//! Skip links, which let a `statement` pass over a busy account's later cut-offs in a few steps.
//!
//! A *run* is an unbroken series of one account's postings in one cut-off. Some postings point back
//! to where their run began. Tracking that for every account would cost a word in each of millions
//! of rows, so a run is remembered only while the account posts again within a stretch of the
//! archive. A longer pause ends the run. A scan therefore takes a few steps for each cut-off and
//! each such pause, however busy the account is.
//!
//! A link to the start of a run is no help in finding a time inside it. [`Ladders`] shorten the links
//! for that.
//!
//! Invariant: a listed run has been updated by every posting of its account since it began.
//! Otherwise a link could jump over another cut-off's postings, and a statement would omit them.

use std::mem;

use model::{AccountId, ArchiveOffset, CutoffNumber};
use serde::{Deserialize, Serialize};

use crate::Map;
use crate::books::runs_by_account::RunsByAccount;

const STRETCH_LEN: u64 = 2 << 20;
/// Only one posting in this many carries a link, to keep the archive small.
const SPACING: u8 = 16;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct SkipLinks {
    newer: Stretch,
    older: Stretch,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Stretch {
    since: ArchiveOffset,
    runs: RunsByAccount<Run>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
struct Run {
    cutoff_number: CutoffNumber,
    /// The account's last record before the run.
    after: ArchiveOffset,
    until_next_link: u8,
}

impl SkipLinks {
    /// Whether an account with this last record has posted lately enough to have a run.
    #[inline]
    pub fn may_have_run(&self, last_record: ArchiveOffset) -> bool {
        last_record >= self.older.since
    }

    #[inline]
    pub fn prefetch_slots(&self, account: AccountId) {
        [&self.newer, &self.older].iter().for_each(|it| it.runs.prefetch_slot(account));
    }

    /// Call it a while after [`Self::prefetch_slots`].
    #[inline]
    pub fn prefetch_runs(&self, account: AccountId) {
        [&self.newer, &self.older].iter().for_each(|it| it.runs.prefetch_run(account));
    }

    /// Notes a posting that is about to be written `here`, and returns its
    /// [`crate::Posting::skip_link`].
    pub fn for_posting(
        &mut self,
        account: AccountId,
        cutoff_number: CutoffNumber,
        previous: ArchiveOffset,
        here: ArchiveOffset,
    ) -> u64 {
        let Self { newer, older } = self;
        if here.0 >= newer.since.0 + STRETCH_LEN {
            mem::swap(newer, older);
            newer.since = here;
            newer.runs.clear();
        }
        if previous < older.since {
            return 0;
        }
        let fresh = Run { cutoff_number, after: previous, until_next_link: SPACING };
        let run = newer.runs.get_or_insert(account, || *older.runs.get(account).unwrap_or(&fresh));
        if run.cutoff_number != cutoff_number {
            *run = fresh;
        }
        run.until_next_link -= 1;
        if run.until_next_link > 0 {
            return 0;
        }
        run.until_next_link = SPACING;
        previous.0 - run.after.0
    }
}

/// Makes link number k of a run point to link k & (k − 1), as in a Fenwick tree. Link 0 is the start of
/// the run. A search for a time follows each link whose target is still too late.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Ladders {
    ladders: Map<AccountId, Ladder>,
    /// The stretch in which the ladders of runs that had ended were last dropped.
    swept: ArchiveOffset,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Ladder {
    links: u64,
    /// The targets of links to come: the start of the run, and a posting for each bit that is set in `links`.
    rungs: Vec<ArchiveOffset>,
}

impl Ladders {
    /// Takes a link to the start of the account's run, and returns the one to write instead.
    pub fn shorten(
        &mut self,
        account: AccountId,
        link: u64,
        (previous, here): (ArchiveOffset, ArchiveOffset),
        SkipLinks { newer, older }: &SkipLinks,
    ) -> u64 {
        if mem::replace(&mut self.swept, newer.since) != newer.since {
            self.ladders.retain(|&it, _| newer.runs.get(it).or(older.runs.get(it)).is_some());
        }
        let (ladder, start) =
            (self.ladders.entry(account).or_default(), ArchiveOffset(previous.0 - link));
        if ladder.rungs.first() != Some(&start) {
            *ladder = Ladder { links: 0, rungs: vec![start] };
        }
        ladder.links += 1;
        ladder.rungs.truncate(ladder.links.count_ones() as usize);
        let target = ladder.rungs.last().copied().unwrap_or(start);
        ladder.rungs.push(here);
        previous.0 - target.0
    }
}
