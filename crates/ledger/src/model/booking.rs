//! The two ways in which money enters the books: an opening, and a posting.
//!
//! Invariant: each is written to the archive and added to its member's position in the same step. So a
//! cut-off and a feed cannot disagree.

use crate::model::account_table::Row;
use crate::partition::State;
use crate::{
    ArchiveBatch, Balance, Epoch, FeedMark, Opening, OpeningResult, OrderId, Partition, Posting, Record,
    Transfer,
};

impl Partition {
    pub(crate) fn open(&mut self, opening: Opening) -> OpeningResult {
        let row = Row::opened(opening, self.records.end(), &self.state.channels.placement);
        match self.accounts.get(row.id) {
            Some(known) if (known.member, known.terms) == (row.member, row.terms) => {
                OpeningResult::AlreadyOpen
            }
            Some(_) => OpeningResult::Conflict,
            None => {
                self.records.push(&Record::Opened(opening));
                self.accounts.push(row);
                self.state.positions.open(row.member, row.balance.0);
                OpeningResult::Opened
            }
        }
    }
}

/// Why a balance changes.
pub(crate) enum PostingSource {
    /// With the epoch in which it committed.
    Transfer(Transfer, Epoch),
    Funding(OrderId),
}

/// The only place where a balance changes.
pub(crate) fn book(
    account: &mut Row,
    source: PostingSource,
    balance: Balance,
    State { positions, feeds, skip_links, .. }: &mut State,
    records: &mut ArchiveBatch,
) {
    let Row { id, member, last_record: previous, .. } = *account;
    let change = balance.0 - account.balance.0;
    let (transfer, epoch, counterparty) = match source {
        PostingSource::Transfer(transfer, epoch) => {
            positions.post(member, change, epoch);
            (transfer.id, epoch, Some(if transfer.debit == id { transfer.credit } else { transfer.debit }))
        }
        PostingSource::Funding(id) => {
            positions.issue(member, change);
            (id, positions.open_cutoff(), None)
        }
    };
    let late = epoch < positions.open_cutoff();
    let posting = Posting {
        transfer,
        account: id,
        member,
        change,
        balance,
        epoch,
        late,
        counterparty,
        previous,
        shortcut: skip_links.for_posting(id, epoch, previous, records.end()),
        mark: FeedMark::default(),
    };
    account.last_record = feeds.write(posting, records);
    account.balance = balance;
}
