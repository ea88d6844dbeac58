//! A statement: one account's postings between two cut-offs or two times, newest first. Each posting
//! points to the one before it, and `skip_links` lead past those that are too late.
//!
//! Invariant: the opening balance plus the postings shown equals the closing balance. At a cut-off,
//! the closing balances of a member's accounts add up to its position.

use model::{AccountId, ArchiveOffset, Balance, Line, MemberId, Period, Record, Rest, TimeSpan};
use serde::{Deserialize, Serialize};

use crate::Books;
use crate::books::account_table::Row;
use crate::query::old_records::LocalRecords;

/// The most records that one page visits, which bounds how long it occupies the disk.
const STEPS_MAX: usize = 4096;

/// The cursor from which the next page continues. It holds a raw offset in the archive, so one that
/// comes from a client must be authenticated before it is used.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StatementCursor(ArchiveOffset);

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct StatementRequest {
    pub account: AccountId,
    pub period: Period,
    /// An opening has no time, and counts as earlier than any span.
    pub span: TimeSpan,
    /// `None` for the first page.
    pub from: Option<StatementCursor>,
    pub limit: u16,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct StatementScanResult {
    pub lines: Vec<Line>,
    pub rest: Rest<StatementCursor>,
    /// Whether the period or the span is over, so that it will get no more postings.
    pub is_final: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct StatementScan {
    pub(crate) member: MemberId,
    request: StatementRequest,
    place: StatementCursor,
    /// The balance after the record at that place, if it is known.
    balance: Option<Balance>,
    local: LocalRecords,
    /// The openings from here on came after the period.
    later_openings: Option<ArchiveOffset>,
    is_final: bool,
}

impl Books {
    /// `None` unless the account is known and the period's cut-offs are complete here.
    pub fn plan_statement(&self, request: StatementRequest) -> Option<StatementScan> {
        let Period { after, through } = request.period;
        let Row { member, last_record: at, balance, .. } = *self.accounts.get(request.account)?;
        let place = request.from.unwrap_or(StatementCursor(at));
        let is_complete = after.max(through.unwrap_or_default()) <= self.closed_cutoff();
        let later_openings = through.and_then(|through| self.state.first_openings.after(through));
        let is_final = through.is_some() || request.span.ends_by(self.time());
        let (balance, local) = (request.from.is_none().then_some(balance), self.local_records());
        is_complete.then_some(StatementScan {
            member,
            request,
            place,
            balance,
            local,
            later_openings,
            is_final,
        })
    }
}

impl StatementScan {
    pub(crate) fn run(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
        is_late: &impl Fn() -> bool,
    ) -> Option<StatementScanResult> {
        let Self {
            request: StatementRequest { account, period, span, limit, .. }, is_final, ..
        } = self;
        let (StatementCursor(mut at), mut lines) = (self.place, Vec::new());
        let mut balance_there = self.balance;
        let end = |lines, balance| {
            Some(StatementScanResult { lines, rest: Rest::OpeningBalance(balance), is_final })
        };
        for _ in (0..STEPS_MAX).take_while(|&step| step == 0 || !is_late()) {
            if let Some(balance) = balance_there.take().filter(|_| at < self.local.start) {
                if period.through.is_none()
                    && self.local.follow_only_those_before(span.from, record_at)?
                {
                    return end(lines, balance);
                } else if !lines.is_empty() && lines.len() == usize::from(limit) {
                    break;
                }
            }
            let record = record_at(at)?;
            let line @ (posting, _) = match record {
                Record::Opened(it) if it.account == account => {
                    // An account held nothing at a cut-off that was taken before it was opened.
                    let is_later = self.later_openings.is_some_and(|first| at >= first);
                    return end(lines, if is_later { Balance(0) } else { it.balance });
                }
                _ => record.posting().filter(|(it, _)| it.account == account)?,
            };
            let linked = ArchiveOffset(posting.previous.0.saturating_sub(posting.skip_link));
            if period.through.is_some_and(|through| posting.cutoff > through) {
                at = linked;
            } else if span.ends_by(posting.time) {
                let is_too_late =
                    |it: Record| it.posting().is_some_and(|(it, _)| span.ends_by(it.time));
                let may_skip = posting.skip_link > 0 && is_too_late(record_at(linked)?);
                at = if may_skip { linked } else { posting.previous };
            } else if posting.cutoff <= period.after || posting.time < span.from {
                return end(lines, posting.balance);
            } else if lines.len() < usize::from(limit) {
                balance_there = posting.balance.0.checked_sub(posting.change).map(Balance);
                lines.push(line.into());
                at = posting.previous;
            } else {
                break;
            }
        }
        Some(StatementScanResult { lines, rest: Rest::From(StatementCursor(at)), is_final })
    }
}
