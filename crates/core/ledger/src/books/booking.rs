//! Double-entry bookkeeping: the two ways in which a balance is written, an opening and a posting.
//!
//! Every entry has an opposite one. A transfer is a debit posting and a credit posting. The other
//! side of an opening balance, a funding or a withdrawal is the issuer.
//!
//! Invariant: each entry is written to the archive and added to its member's position in the same
//! step. Otherwise a cut-off could disagree with the postings in the member's feed.

use model::{
    AccountId, AccountStatus, AdminOpId, Balance, FeedChecksum, Opening, OpeningResult,
    PaymentKind, Posting, PostingDetail, Record, Rules, Transfer, TransferId,
};

use crate::Books;
use crate::books::State;
use crate::books::account_table::{Row, RowMut};
use crate::books::new_records::NewRecords;

impl Books {
    pub(crate) fn open(&mut self, opening: Opening) -> OpeningResult {
        let row = Row::opened(opening, self.records.end(), &self.state.placement);
        match self.accounts.get(row.id) {
            Some(known) if self.is_known_as_closed(known) => OpeningResult::Conflict,
            Some(known) if (known.member, known.terms) == (row.member, row.terms) => {
                OpeningResult::AlreadyOpen
            }
            Some(_) => OpeningResult::Conflict,
            None if row.balance != Balance(0) && self.state.suspended.contains(&row.member) => {
                OpeningResult::MemberSuspended
            }
            None if !self.state.positions.has_room_for(row.member, &self.state.placement) => {
                OpeningResult::TooManyMembers
            }
            None => {
                self.add_account(opening, row);
                OpeningResult::Opened
            }
        }
    }

    /// Before rules 5, an opening takes a closed account for an open one.
    pub(crate) fn is_known_as_closed(&self, row: &Row) -> bool {
        row.status == AccountStatus::Closed && self.rules() >= Rules::V5
    }

    pub(crate) fn add_account(&mut self, opening: Opening, row: Row) {
        let at = self.records.push(&Record::Opened(opening));
        self.state.first_openings.note(self.state.positions.open_cutoff(), at);
        self.directory.add(self.accounts.len(), &row);
        self.accounts.push(row);
        self.state.row_checksum.add(&row);
        self.state.positions.open(row.member, row.balance.0);
    }
}

/// Why a balance changes.
pub(crate) enum PostingSource<'a> {
    /// One leg of a transfer, with the account of its other leg.
    Transfer(TransferId, AccountId),
    Step(TransferId, AccountId, &'a PostingDetail),
    /// A funding or a withdrawal.
    Issuer(AdminOpId),
}

/// Posts a change that takes the account to `balance`. A running partition changes a balance nowhere
/// else. The change must not be derived from `balance`, since it is what checks it.
pub(crate) fn book(
    account: &mut RowMut,
    source: PostingSource,
    (change, balance): (i64, Balance),
    State { positions, row_checksum, feeds, skip_links, time, payments, operators_legs, .. }: &mut State,
    records: &mut NewRecords,
) {
    let Row { id, member, last_record: previous, .. } = **account;
    let cutoff = positions.open_cutoff();
    let (transfer, counterparty, detail) = match source {
        PostingSource::Transfer(id, counterparty) => (id, Some(counterparty), None),
        PostingSource::Step(id, counterparty, detail) => (id, Some(counterparty), Some(detail)),
        PostingSource::Issuer(op) => (op, None, None),
    };
    match counterparty {
        Some(_) => positions.post(member, change),
        None => positions.issue(member, change),
    }
    let mut skip_link = skip_links.for_posting(id, cutoff, previous, records.end());
    if !payments.is_off() {
        payments.running_totals.post(member, change, counterparty.is_none());
        if skip_link > 0 {
            skip_link =
                payments.ladders.shorten(id, skip_link, (previous, records.end()), skip_links);
        }
    }
    let posting = Posting {
        transfer,
        account: id,
        member,
        change,
        balance,
        cutoff,
        time: *time,
        counterparty,
        previous,
        skip_link,
        mark: FeedChecksum::default(),
    };
    row_checksum.remove(account);
    let by_operator = !operators_legs.is_empty()
        && leg_of(&posting, detail).is_some_and(|it| operators_legs.contains(&it));
    account.last_record = feeds.write_posting(posting, detail, by_operator, records);
    account.expect_change(change);
    account.balance = balance;
    row_checksum.add(account);
}

#[cold]
fn leg_of(posting: &Posting, detail: Option<&PostingDetail>) -> Option<(PaymentKind, Transfer)> {
    let (own, other) = (posting.account, posting.counterparty?);
    let (debit, credit) = if posting.change < 0 { (own, other) } else { (other, own) };
    let amount = posting.change.unsigned_abs().try_into().ok()?;
    let kind = detail.map_or(PaymentKind::Pay, |detail| detail.cause.into());
    Some((kind, Transfer::unchecked(posting.transfer, debit, credit, amount)))
}

impl Books {
    /// Must follow each change to a row that writes no posting.
    pub(crate) fn record_amendment(&mut self, before: &Row) {
        let Some(row @ &Row { id: account, status, limit, .. }) = self.accounts.get(before.id)
        else {
            return;
        };
        self.state.row_checksum.remove(before);
        self.state.row_checksum.add(row);
        self.directory.amend(before, row);
        self.records.push(&Record::Amended { account, status, limit });
    }
}
