//! Adds every posting to its member's totals, which the next cut-off reports.

use std::mem;

use model::{CutoffTotals, MemberId, MemberTotals, Turnover};
use serde::{Deserialize, Serialize};

use crate::Books;
use crate::positions::by_member::ByMember;

/// One partition's sums since the last cut-off.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct RunningTotals {
    pub is_partial: bool,
    pub members: ByMember<MemberTotals>,
}

impl RunningTotals {
    pub fn new(is_partial: bool) -> Self {
        Self { is_partial, ..Self::default() }
    }

    #[inline]
    pub fn post(&mut self, member: MemberId, change: i64, is_issued: bool) {
        let totals = self.members.of(member);
        let one = Turnover { sum: change.unsigned_abs().into(), count: 1 };
        match change {
            _ if is_issued => totals.issued += i128::from(change),
            ..0 => totals.debits.add(one),
            _ => totals.credits.add(one),
        }
    }
}

impl Books {
    /// Ends a period, and returns this partition's share of its totals if it keeps any.
    pub(crate) fn take_totals(&mut self) -> Option<CutoffTotals> {
        let payments = Some(&mut self.state.payments).filter(|it| !it.is_off())?;
        let RunningTotals { is_partial, mut members } = mem::take(&mut payments.running_totals);
        for member in payments.holds.payers() {
            members.of(member).held = payments.holds.held_by(member);
        }
        Some(CutoffTotals {
            is_partial,
            members: members.iter().map(|(&id, &it)| (id, it)).collect(),
        })
    }
}
