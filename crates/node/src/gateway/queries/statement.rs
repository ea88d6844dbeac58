//! A page of a statement.
//!
//! It begins with a balance read. That shows whose the account is, and it ends only once the account's
//! acknowledged debits are posted. The leader then waits for the credits, so the statement holds them all.
//!
//! A cursor ends with its era, as the position in it does. This node may be behind, or be of a restored cluster
//! that counts eras anew. So it calls a cursor lost only once that read has shown its own era to be current.

use ledger::{Excerpt, Origin, PartitionId, Placement, Rest, StatementExcerpt, StatementRequest};
use service::{BadCursor, Caller, Reply, StatementPage, StatementQuery};

use super::Query;
use super::cursor::Seal;
use crate::desk::{Fact, Matter};
use crate::mail::Mail;
use crate::message::{Answer, Era, Work};

pub(in crate::gateway) struct Statement {
    request: StatementRequest,
    /// That of the cursor, if there is one.
    era: Option<Era>,
    partition: PartitionId,
    caller: Caller,
    seal: Seal,
    permitted: bool,
}

impl Statement {
    pub fn new(query: StatementQuery, caller: Caller, placement: Placement) -> Result<Self, Reply> {
        let StatementQuery { account, period, cursor, limit } = query;
        let seal = Seal::new(placement, "statement 3", (account, period));
        let (era, from) = seal.open(&cursor)?.unzip();
        let request = StatementRequest { account, period, from, limit };
        Ok(Self { request, era, partition: placement.of_account(account), caller, seal, permitted: false })
    }

    /// The era may change during the call.
    fn may_consult(&self, era: Era) -> bool {
        self.permitted && self.era.is_none_or(|ours| ours == era)
    }

    fn page(&self, StatementExcerpt { movements, rest }: StatementExcerpt, era: Era) -> Reply {
        let rest = match rest {
            Rest::From(place) => Rest::From(self.seal.close(&(era, place))),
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
        let work = if self.may_consult(mail.era) {
            Work::Consult(origin, Matter::Statement(Box::new(self.request)))
        } else {
            Work::Read(origin, self.request.account)
        };
        mail.work(self.partition, work);
    }

    fn hear(&mut self, answer: Answer, origin: Origin, mail: &mut Mail) -> Option<Reply> {
        match answer {
            Answer::Account(_) if self.may_consult(mail.era) => None,
            Answer::Account(None) => Some(Reply::UnknownAccount),
            Answer::Account(Some(account)) if !self.caller.acts_for(account.member) => Some(Reply::Forbidden),
            Answer::Account(Some(_)) if self.era.is_some_and(|era| era != mail.era) => {
                Some(Reply::BadCursor(BadCursor::Lost))
            }
            Answer::Account(Some(_)) => {
                self.permitted = true;
                self.start(origin, mail);
                None
            }
            Answer::Fact(fact) => match *fact {
                Fact::Excerpt(Excerpt::Statement(excerpt)) => Some(self.page(excerpt, mail.era)),
                Fact::Excerpt(Excerpt::PlaceLost) => Some(Reply::BadCursor(BadCursor::Lost)),
                Fact::UnknownCutoff => Some(Reply::UnknownCutoff),
                _ => None,
            },
            _ => None,
        }
    }
}
