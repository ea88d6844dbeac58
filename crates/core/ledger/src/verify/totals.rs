//! Checks that each cut-off's debits, credits, counts and issued money are those of its postings.
//!
//! Each partition has some of the postings, and only the admin partition has the totals. So a period's
//! totals are reduced to a fingerprint that is linear in them, and the fingerprints are added up over
//! the partitions. `held` is left out, since no posting says how much its post released.

use std::mem;

use model::{CutoffNumber, MemberId, MemberTotals, Piece, Placement, Posting, UncountedPostings};

use crate::admin::archived_log::CutoffReader;
use crate::books::State;
use crate::books::totals::RunningTotals;
use crate::messages::admin::Report;
use crate::stored::StoredState;

/// Counts one partition's postings again, a period at a time.
#[derive(Debug)]
pub(super) struct Recount {
    uncounted: UncountedPostings,
    cutoff: CutoffNumber,
    totals: RunningTotals,
    archived: CutoffReader,
}

impl Recount {
    pub fn of(state: &StoredState, mut rest: impl FnMut()) -> Self {
        let StoredState { books: State { placement: key, positions, payments, .. }, admin } = state;
        let (mut uncounted, running) = (UncountedPostings::default(), &payments.running_totals);
        for (&cutoff, totals) in &payments.cutoff_totals {
            uncounted.subtract(cutoff, totals.is_partial, fingerprint(&totals.members, key));
            rest();
        }
        // The share of a cut-off that was taken in this very epoch has not been reported yet.
        for reports in admin.reports.array_windows() {
            if let [Report::Totals(_, share), Report::CutOff(_, of)] = reports {
                uncounted.subtract(of.closed, share.is_partial, fingerprint(&share.members, key));
            }
        }
        uncounted.subtract(
            positions.open_cutoff(),
            running.is_partial,
            fingerprint(&*running.members, key),
        );
        Self {
            uncounted,
            cutoff: CutoffNumber(0),
            totals: RunningTotals::default(),
            archived: CutoffReader::default(),
        }
    }

    pub fn take(&mut self, posting: &Posting, key: &Placement) {
        if posting.cutoff != self.cutoff {
            self.end_period(key);
            self.cutoff = posting.cutoff;
        }
        self.totals.post(posting.member, posting.change, posting.counterparty.is_none());
    }

    /// From rules 4, the cut-offs' totals lie in the archive.
    pub fn take_piece(&mut self, piece: &Piece, key: &Placement) {
        if let Some(report) = self.archived.take(piece)
            && let Some(totals) = &report.totals
        {
            self.uncounted.subtract(
                report.number,
                totals.is_partial,
                fingerprint(&totals.members, key),
            );
        }
    }

    pub fn finish(mut self, key: &Placement) -> UncountedPostings {
        self.end_period(key);
        self.uncounted
    }

    fn end_period(&mut self, key: &Placement) {
        self.uncounted.add(self.cutoff, fingerprint(&*mem::take(&mut self.totals).members, key));
    }
}

/// Each figure has a weight of its own. The weights are odd, so one wrong figure always shows.
fn fingerprint<'a>(
    members: impl IntoIterator<Item = (&'a MemberId, &'a MemberTotals)>,
    key: &Placement,
) -> i128 {
    let terms =
        members.into_iter().flat_map(|(member, MemberTotals { debits, credits, issued, .. })| {
            let figures =
                [debits.sum, debits.count.into(), credits.sum, credits.count.into(), *issued];
            (0_u8..).zip(figures).map(move |(place, figure)| {
                figure.wrapping_mul((key.hash_encoded(&(member, place)) | 1).into())
            })
        });
    terms.fold(0, i128::wrapping_add)
}
