//! A page of a statement.
//!
//! It begins with a balance read. That shows whose the account is, and it ends only once the
//! account's acknowledged debits are posted. The leader then waits for the credits, so the
//! statement holds them all.
//!
//! A cursor holds a position in the archive. After a recovery or a restore that position may hold
//! another record, so a cursor is valid only under the ledger ID for which it was made.

use ledger::{CallRef, PartitionId, Rest, ScanResult, StatementRequest, StatementScanResult};
use service::{BadCursor, Caller, Reply, StatementPage, StatementQuery};

use super::Query;
use super::cursor::Seal;
use crate::Config;
use crate::message::{LeaderRequest, Response};
use crate::outbox::Outbox;
use crate::query_handler::{LeaderQuery, QueryResult};

pub(in crate::gateway) struct Statement {
    request: StatementRequest,
    /// The random half of the ledger ID.
    ledger: u64,
    partition: PartitionId,
    caller: Caller,
    seal: Seal,
    permitted: bool,
}

impl Statement {
    pub fn new(query: StatementQuery, caller: Caller, config: &Config) -> Result<Self, Reply> {
        let (placement, ledger) = (config.placement, config.ledger_id as u64);
        let StatementQuery { account, period, cursor, limit } = query;
        let seal = Seal::new(placement, "statement 4", (account, period));
        let (made_for, from): (Option<u64>, _) = seal.open(&cursor)?.unzip();
        if made_for.is_some_and(|it| it != ledger) {
            return Err(Reply::BadCursor(BadCursor::Lost));
        }
        let request = StatementRequest { account, period, from, limit };
        Ok(Self {
            request,
            ledger,
            partition: placement.of_account(account),
            caller,
            seal,
            permitted: false,
        })
    }

    fn page(&self, StatementScanResult { movements, rest }: StatementScanResult) -> Reply {
        let rest = match rest {
            Rest::From(place) => Rest::From(self.seal.close(&(self.ledger, place))),
            Rest::OpeningBalance(balance) => Rest::OpeningBalance(balance),
        };
        Reply::Statement(Box::new(StatementPage { postings: movements, rest }))
    }
}

impl Query for Statement {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        test(self.partition)
    }

    fn start(&self, origin: CallRef, mail: &mut Outbox) {
        let work = if self.permitted {
            LeaderRequest::Query(origin, LeaderQuery::Statement(Box::new(self.request)))
        } else {
            LeaderRequest::Read(origin, self.request.account)
        };
        mail.work(self.partition, work);
    }

    fn hear(&mut self, answer: Response, origin: CallRef, mail: &mut Outbox) -> Option<Reply> {
        match answer {
            Response::Account(_) if self.permitted => None,
            Response::Account(None) => Some(Reply::UnknownAccount),
            Response::Account(Some(account)) if !self.caller.acts_for(account.member) => {
                Some(Reply::Forbidden)
            }
            Response::Account(Some(_)) => {
                self.permitted = true;
                self.start(origin, mail);
                None
            }
            Response::Fact(fact) => match *fact {
                QueryResult::Excerpt(ScanResult::Statement(excerpt)) => Some(self.page(excerpt)),
                QueryResult::UnknownCutoff => Some(Reply::UnknownCutoff),
                _ => None,
            },
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{ArchiveOffset, Placement, StatementCursor};
    use replication::NodeId;
    use service::Cursor;

    use super::*;

    #[test]
    fn a_statement_that_was_begun_before_a_recovery_or_a_restore_must_be_begun_again() {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let begin = |ledger_id, cursor| {
            let config = Config { me: NodeId(1), ledger_id, placement, tuning: Default::default() };
            let query = StatementQuery {
                account: 2.try_into().unwrap(),
                period: Default::default(),
                cursor,
                limit: 1,
            };
            Statement::new(query, Caller::Operator, &config)
        };
        let listing_from_zero = postcard::to_stdvec(&(ArchiveOffset(0), 1_u8, 0_i64)).unwrap();
        let place: StatementCursor = postcard::from_bytes(&listing_from_zero).unwrap();
        let excerpt = StatementScanResult { movements: Vec::new(), rest: Rest::From(place) };
        let Reply::Statement(page) = begin(1, Cursor::default()).unwrap().page(excerpt) else {
            panic!()
        };
        let Rest::From(cursor) = page.rest else { panic!() };

        assert_eq!(begin(1, cursor.clone()).unwrap().request.from, Some(place));
        assert_eq!(begin(2, cursor).err(), Some(Reply::BadCursor(BadCursor::Lost)));
    }
}
