//! A page of an account's statement.
//!
//! The query begins with a read of the account, which shows who owns it. Both that and the scan are
//! linearizable, so the statement includes every acknowledged transfer.
//!
//! A cursor holds an offset in the archive. After a disaster recovery or a restore, that offset may
//! hold a different record, so a cursor is valid only under the ledger ID for which it was issued.

use ledger::{
    CallRef, PartitionId, Rest, ScanResult, StatementRequest, StatementScanResult, TimeSpan,
};
use serde::Serialize;
use service::{Caller, Reply, StatementPage, StatementQuery};

use super::HistoryQuery;
use super::cursor::CursorCodec;
use crate::Config;
use crate::gateway::Outbox;
use crate::message::{Query, Response};
use crate::outbox::Source;

#[derive(Serialize)]
pub(in crate::gateway) struct Statement {
    request: StatementRequest,
    /// What the first page said. A span that has ended since may have postings that it lacked.
    was_final: Option<bool>,
    /// The random half of the ledger ID.
    ledger: u64,
    partition: PartitionId,
    caller: Caller,
    codec: CursorCodec,
    permitted: bool,
    /// How often the gateway has started the query.
    starts: u32,
}

impl Statement {
    pub fn new(query: StatementQuery, caller: Caller, config: &Config) -> Result<Self, Reply> {
        let (placement, ledger) = (config.placement, config.ledger_id as u64);
        let StatementQuery { account, period, span, cursor, limit } = query;
        let (codec, from, was_final);
        if span == TimeSpan::default() {
            codec = CursorCodec::new(placement, "statement 5", (account, period));
            (from, was_final) = (codec.decode_in(ledger, &cursor)?, None);
        } else {
            codec = CursorCodec::new(placement, "statement by time 1", (account, period, span));
            (from, was_final) = codec.decode_in(ledger, &cursor)?.unzip();
        }
        Ok(Self {
            request: StatementRequest { account, period, span, from, limit },
            was_final,
            ledger,
            partition: placement.of_account(account),
            caller,
            codec,
            permitted: false,
            starts: 0,
        })
    }

    fn ask(&self, origin: CallRef, outbox: &mut Outbox) {
        let query = if self.permitted {
            Query::Statement(Box::new(self.request))
        } else {
            Query::Account(self.request.account)
        };
        outbox.read_from(Source::of_scan(self.starts), self.partition, origin, query);
    }

    fn page(&self, StatementScanResult { lines, rest, is_final }: StatementScanResult) -> Reply {
        let is_final = self.was_final.unwrap_or(is_final);
        let rest = match rest {
            Rest::From(place) if self.request.span == TimeSpan::default() => {
                Rest::From(self.codec.encode_in(self.ledger, &place))
            }
            Rest::From(place) => Rest::From(self.codec.encode_in(self.ledger, &(place, is_final))),
            Rest::OpeningBalance(balance) => Rest::OpeningBalance(balance),
        };
        Reply::Statement(Box::new(StatementPage { postings: lines, rest, is_final }))
    }
}

impl HistoryQuery for Statement {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        test(self.partition)
    }

    fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.starts += 1;
        self.ask(origin, outbox);
    }

    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match response {
            Response::Account(..) if self.permitted => None,
            Response::Account(_, None) => Some(Reply::UnknownAccount),
            Response::Account(_, Some(account)) if !self.caller.acts_for(account.member) => {
                Some(Reply::Forbidden)
            }
            Response::Account(_, Some(_)) => {
                self.permitted = true;
                self.ask(origin, outbox);
                None
            }
            Response::Scanned(result) => match *result {
                ScanResult::Statement(scanned) => Some(self.page(scanned)),
                _ => None,
            },
            Response::UnknownCutoff => Some(Reply::UnknownCutoff),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{ArchiveOffset, Placement, StatementCursor};
    use replication::NodeId;
    use service::{BadCursor, Cursor};

    use super::*;

    #[test]
    fn a_statement_that_was_begun_before_a_recovery_or_a_restore_must_be_begun_again() {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let begin = |ledger_id, cursor| {
            let config = Config {
                me: NodeId(1),
                ledger_id,
                placement,
                continues: None,
                begins_with_two_person: false,
                awaited_followers: Vec::new(),
                tuning: Default::default(),
            };
            let query = StatementQuery {
                account: 2.try_into().unwrap(),
                period: Default::default(),
                span: Default::default(),
                cursor,
                limit: 1,
            };
            Statement::new(query, Caller::Operator, &config)
        };
        let from_zero = postcard::to_stdvec(&ArchiveOffset(0)).unwrap();
        let place: StatementCursor = postcard::from_bytes(&from_zero).unwrap();
        let scanned =
            StatementScanResult { lines: Vec::new(), rest: Rest::From(place), is_final: false };
        let Reply::Statement(page) = begin(1, Cursor::default()).unwrap().page(scanned) else {
            panic!()
        };
        let Rest::From(cursor) = page.rest else { panic!() };

        assert_eq!(begin(1, cursor.clone()).unwrap().request.from, Some(place));
        assert_eq!(begin(2, cursor).err(), Some(Reply::BadCursor(BadCursor::Lost)));
    }
}
