//! Pages an account's statement into camt.053 messages.
//!
//! The ledger gives postings newest first, and so the pages come in that order. Each has the balances before
//! and after its own entries, and can be checked alone.

use model::{AccountId, Balance, CutoffNumber, Period, Rest, TimeSpan, Timestamp};
use service::{BadCursor, Cursor, PAGE_MAX, StatementQuery};
use wire::{Problem, text};

use super::Gateway;
use crate::http::Failure;
use crate::write::{Statement, Written};

impl Gateway {
    /// Returns the page, and the cursor of the next. Without a cut-off, it takes the latest.
    pub(super) async fn statement(
        &self,
        account: AccountId,
        cutoff: Option<CutoffNumber>,
        cursor: &str,
    ) -> Result<(Written, Option<String>), Failure> {
        let (cutoff, page, mut cursor) = match cursor {
            "" => (cutoff, 1, Cursor::default()),
            text => parse(text)
                .filter(|it| cutoff.is_none() || cutoff == it.0)
                .ok_or(Problem::from(BadCursor::Invalid))?,
        };
        let cutoff = self.client.cutoff(cutoff).await?.ok_or_else(Problem::unknown_cutoff)?;
        let period =
            Period { after: CutoffNumber(cutoff.number.0 - 1), through: Some(cutoff.number) };
        let mut postings = Vec::new();
        let (before, next) = loop {
            let limit = PAGE_MAX - postings.len() as u16;
            let query =
                StatementQuery { account, period, span: TimeSpan::default(), cursor, limit };
            let found = self.client.statement(query).await?;
            postings.extend(found.postings);
            match (found.rest, postings.last()) {
                (Rest::OpeningBalance(balance), _) => break (balance, None),
                (Rest::From(rest), Some(oldest)) if postings.len() >= PAGE_MAX.into() => {
                    let next = format!("{}.{}.{}", cutoff.number, page + 1, rest.0);
                    break (Balance(oldest.balance.0 - oldest.change), Some(next));
                }
                (Rest::From(rest), _) => cursor = rest,
            }
        };
        let previous = match period.after {
            CutoffNumber(0) => None,
            number => self.client.cutoff(Some(number)).await?,
        };
        let statement = Statement {
            account,
            cutoff: cutoff.number,
            opened_at: previous.map(|it| Timestamp(it.asked_at_unix_ms)),
            taken_at: Timestamp(cutoff.asked_at_unix_ms),
            page,
            is_last: next.is_none(),
            before,
            entries: self.entries(postings.into_iter().rev().collect()).await?,
        };
        Ok((statement.write(&self.currency), next))
    }
}

/// A cursor has the cut-off, because another may become the latest between two pages.
fn parse(cursor: &str) -> Option<(Option<CutoffNumber>, u32, Cursor)> {
    let [cutoff, page, rest] = Vec::from_iter(cursor.splitn(3, '.'))[..] else { return None };
    let page = text::number(page).filter(|page| (2..u32::MAX).contains(page))?;
    Some((Some(text::cutoff_or_latest(cutoff).ok()??), page, wire::cursor(rest.into()).ok()?))
}
