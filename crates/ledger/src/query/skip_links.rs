//! Lets a `statement` pass over all that a busy account did in a later epoch, in a few steps.
//!
//! Some postings point back to where their *run* began: the account's unbroken row of postings in one epoch.
//! Knowing that for every account would cost a word in each of millions of rows. So it is remembered only
//! while an account posts again within a stretch of the archive. A pause that long ends its run. So a walk
//! takes a few steps for each cut-off and each such pause, however busy the account is between them.
//! Invariant: an account that is listed here has been updated by each of its postings since its run began.

use std::mem;

use serde::{Deserialize, Serialize};

use crate::{AccountId, ArchivePosition, Epoch, Map};

const STRETCH_LEN: u64 = 2 << 20;
/// Only one posting in so many carries the pointer, which spares the archive.
const SPACING: u8 = 16;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct SkipLinks {
    newer: Stretch,
    older: Stretch,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Stretch {
    since: ArchivePosition,
    runs: Map<AccountId, Run>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
struct Run {
    cutoff_number: Epoch,
    /// The account's last record before it.
    after: ArchivePosition,
    until_next_link: u8,
}

impl SkipLinks {
    /// Hears of a posting that is about to be written `here`, and returns its [`crate::Posting::shortcut`].
    pub fn for_posting(
        &mut self,
        account: AccountId,
        cutoff_number: Epoch,
        previous: ArchivePosition,
        here: ArchivePosition,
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
        let run = newer.runs.entry(account).or_insert_with(|| *older.runs.get(&account).unwrap_or(&fresh));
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
