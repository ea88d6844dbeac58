//! Reads one partition's part of the list of a member's declined payments, which `books::declines` writes.

use model::{ArchiveOffset, Decline, MemberId, PartitionId, Record, TimeSpan, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Books;
use crate::books::declines::DeclineLists;
use crate::books::feeds::Index;
use crate::query::old_records::LocalRecords;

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
    pub partition: PartitionId,
    /// The number of the first of `declines` in the partition's list.
    pub first: u64,
    pub declines: Vec<Decline>,
    pub next: Option<u64>,
    /// Whether the span is over, so that it will get no more declines.
    pub is_final: bool,
    /// The partition's time when it was read. No decline that it lists later is earlier.
    pub read_at: Timestamp,
}

#[derive(Clone, Debug, Serialize)]
pub struct DeclinesScan {
    pub(crate) request: DeclinesRequest,
    index: Index,
    local: LocalRecords,
    page: DeclinesScanResult,
}

impl Books {
    pub fn plan_declines(&self, request: DeclinesRequest) -> DeclinesScan {
        let DeclineLists { listed_after, members } = &self.state.payments.declines;
        let page = DeclinesScanResult {
            listed_after: *listed_after,
            partition: self.id(),
            first: 0,
            declines: Vec::new(),
            next: None,
            is_final: request.span.ends_by(self.time()),
            read_at: self.time(),
        };
        let index = members.get(&request.member).cloned().unwrap_or_default();
        DeclinesScan { request, index, local: self.local_records(), page }
    }
}

impl DeclinesScan {
    pub(crate) fn run(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
        is_late: &impl Fn() -> bool,
    ) -> Option<DeclinesScanResult> {
        let Self { request: DeclinesRequest { member, span, from, limit }, index, local, mut page } =
            self;
        let (mut first, mut end) = (from.unwrap_or(0), index.len());
        if local.start > ArchiveOffset(0) {
            let old = index.count_below(local.start, record_at)?;
            if first < old && local.follow_only_those_before(span.from, record_at)? {
                first = old;
            }
        }
        let mut read = |number| match index.item(number, record_at)? {
            Record::Declined(owner, decline) if owner == member => Some(decline),
            _ => None,
        };
        // Every page but the first begins within the span, and needs no search.
        if first < end && read(first)?.time >= span.from {
            end = first;
        }
        while first < end {
            let middle = first.midpoint(end);
            if read(middle)?.time < span.from { first = middle + 1 } else { end = middle }
        }
        page.first = first;
        for number in first..index.len() {
            let decline = read(number)?;
            if span.ends_by(decline.time) {
                break;
            } else if page.declines.len() == usize::from(limit) || number > first && is_late() {
                page.next = Some(number);
                break;
            }
            page.declines.push(decline);
        }
        Some(page)
    }
}
