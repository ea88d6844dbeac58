//! One partition's part of the list of a member's declined payments, oldest first.
//!
//! A decision lies in its ID's partition, which does not know whose it is. So the debit's partition writes
//! a record of its own, in an index like the `feed`'s. Times never go back, so a binary search finds one.
//!
//! That record is off for a member until an operator asks for it with [`Change::ListDeclines`], because
//! it adds about 50 bytes to a declined plain transfer. Turn it on for a member who wants the list. See
//! journal/decisions/156-a-members-day-and-the-houses.md.
//!
//! [`Change::ListDeclines`]: crate::Change::ListDeclines

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::query::feed::Index;
use crate::{
    AccountId, Amount, ArchiveOffset, DeclineReason, Leg, MemberId, Partition, Payment,
    PaymentStep, Record, Reference, StepKey, TimeSpan, Timestamp,
};

/// A declined step, as the owner of the account that it would have debited sees it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Decline {
    pub key: StepKey,
    pub debit: AccountId,
    pub first: Leg,
    pub total: Amount,
    pub reference: Reference,
    pub reason: DeclineReason,
    pub time: Timestamp,
}

/// For each member whose declines are listed, since when, and where they are.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct DeclineLists(BTreeMap<MemberId, (Timestamp, Index)>);

impl DeclineLists {
    pub fn begin(&mut self, member: MemberId, now: Timestamp) {
        self.0.entry(member).or_insert((now, Index::default()));
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct DeclinesRequest {
    pub member: MemberId,
    pub span: TimeSpan,
    /// The `next` of the page before. No forged one leads to another member's record.
    pub from: Option<u64>,
    pub limit: u16,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct DeclinesScanResult {
    /// Declines with this time or an earlier one may be missing.
    pub listed_after: Timestamp,
    pub declines: Vec<Decline>,
    pub next: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct DeclinesScan {
    pub(crate) request: DeclinesRequest,
    listed_after: Timestamp,
    index: Index,
}

impl Partition {
    /// `None` unless the member's declines are listed.
    pub fn plan_declines(&self, request: DeclinesRequest) -> Option<DeclinesScan> {
        let (listed_after, index) = self.state.payments.declines.0.get(&request.member)?.clone();
        Some(DeclinesScan { request, listed_after, index })
    }

    /// Lists a step that this partition has just declined, if its member's are listed.
    pub(crate) fn list_decline(&mut self, step: &PaymentStep, reason: DeclineReason) {
        let (Payment { debit, legs, reference, .. }, time) = (step.payment, self.time());
        let DeclineLists(lists) = &mut self.state.payments.declines;
        if !lists.is_empty()
            && let Some(row) = self.accounts.get(debit)
            && let Some((_, index)) = lists.get_mut(&row.member)
        {
            let (key, first, total) = (step.key(), legs.first(), legs.total());
            let decline = Decline { key, debit, first, total, reference, reason, time };
            index.write(&Record::Declined(row.member, decline), &mut self.records);
        }
    }
}

impl DeclinesScan {
    pub(crate) fn run(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<DeclinesScanResult> {
        let Self { request: DeclinesRequest { member, span, from, limit }, listed_after, index } =
            self;
        let mut read = |number| match index.item(number, record_at)? {
            Record::Declined(owner, decline) if owner == member => Some(decline),
            _ => None,
        };
        let (mut first, mut end) = (from.unwrap_or(0), index.len());
        while first < end {
            let middle = first.midpoint(end);
            if read(middle)?.time < span.from { first = middle + 1 } else { end = middle }
        }
        let mut page = DeclinesScanResult { listed_after, declines: Vec::new(), next: None };
        for number in first..index.len() {
            let decline = read(number)?;
            if span.ends_by(decline.time) {
                break;
            } else if page.declines.len() == usize::from(limit) {
                page.next = Some(number);
                break;
            }
            page.declines.push(decline);
        }
        Some(page)
    }
}
