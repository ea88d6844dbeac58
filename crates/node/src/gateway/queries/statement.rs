//! A page of a statement.
//!
//! It begins with a balance read. That shows whose the account is, and it ends only once the account's
//! acknowledged debits are posted. The leader then waits for the credits, so the statement holds them all.

use ledger::{Excerpt, Origin, PartitionId, Placement, Rest, StatementExcerpt, StatementRequest};
use service::{BadCursor, Caller, Reply, StatementPage, StatementQuery};

use super::Query;
use super::cursor::Seal;
use crate::desk::{Fact, Matter};
use crate::mail::Mail;
use crate::message::{Answer, Era, Work};

pub(in crate::gateway) struct Statement {
    request: StatementRequest,
    partition: PartitionId,
    caller: Caller,
    seal: Seal,
    permitted: bool,
}

impl Statement {
    /// Its cursors end with the era, as the positions in them do.
    pub fn new(query: StatementQuery, caller: Caller, placement: Placement, era: Era) -> Result<Self, Reply> {
        let StatementQuery { account, period, cursor, limit } = query;
        let seal = Seal::new(placement, "statement 2", (account, period, era));
        let request = StatementRequest { account, period, from: seal.open(&cursor)?, limit };
        Ok(Self { request, partition: placement.of_account(account), caller, seal, permitted: false })
    }

    fn page(&self, StatementExcerpt { movements, rest }: StatementExcerpt) -> Reply {
        let rest = match rest {
            Rest::From(place) => Rest::From(self.seal.close(&place)),
            Rest::OpeningBalance(balance) => Rest::OpeningBalance(balance),
        };
        Reply::Statement(Box::new(StatementPage { postings: movements, rest }))
    }
}

impl Query for Statement {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        test(self.partition)
    }

    fn start(&self, origin: Origin, mail: &mut Mail) {
        let work = if self.permitted {
            Work::Consult(origin, Matter::Statement(Box::new(self.request)))
        } else {
            Work::Read(origin, self.request.account)
        };
        mail.work(self.partition, work);
    }

    fn hear(&mut self, answer: Answer, origin: Origin, mail: &mut Mail) -> Option<Reply> {
        match answer {
            Answer::Account(_) if self.permitted => None,
            Answer::Account(None) => Some(Reply::UnknownAccount),
            Answer::Account(Some(account)) if !self.caller.acts_for(account.member) => Some(Reply::Forbidden),
            Answer::Account(Some(_)) => {
                self.permitted = true;
                self.start(origin, mail);
                None
            }
            Answer::Fact(fact) => match *fact {
                Fact::Excerpt(Excerpt::Statement(excerpt)) => Some(self.page(excerpt)),
                Fact::Excerpt(Excerpt::PlaceLost) => Some(Reply::BadCursor(BadCursor::Lost)),
                Fact::UnknownCutoff => Some(Reply::UnknownCutoff),
                _ => None,
            },
            _ => None,
        }
    }
}
