//! Linearizable reads (P4), by Raft's ReadIndex: the answers that a leader holds back until a
//! quorum has confirmed that it still leads.
//!
//! A balance also waits for the debits in flight, and the two waits run side by side: it is taken
//! as soon as the ledger has all that was committed when the read came, and withheld until the
//! confirmation.

use std::collections::VecDeque;

use ledger::{Account, AccountId, CallRef, EndedDebit, Foresight, Partition, Reads};

use crate::message::Response;
use crate::outbox::Outbox;
use crate::query::{AdminQuery, LeaderQuery};

/// Any but a balance, which counts what is foreseen and so need not wait for it.
#[derive(Debug)]
pub(crate) enum Query {
    Admin(AdminQuery),
    Handler(LeaderQuery),
}

/// A call, with the number of the round that will confirm it.
#[derive(Clone, Copy, Debug)]
struct Asker {
    round: u64,
    origin: CallRef,
}

#[derive(Debug, Default)]
pub(crate) struct Queries {
    confirmed: u64,
    /// Balances, in the order of their stages.
    arrived: VecDeque<(Asker, AccountId)>,
    reads: Reads<Asker>,
    withheld: Vec<(Asker, Option<Account>)>,
    /// The rest. Once confirmed, some wait until so many messages are applied, and so all that was
    /// foreseen.
    unconfirmed: VecDeque<(Asker, Query)>,
    behind: VecDeque<(u64, CallRef, Query)>,
    /// Matters that are proved current, for the replica to take to its desk.
    pub ready_queries: Vec<(CallRef, LeaderQuery)>,
}

impl Queries {
    pub fn has_room(&self, queries_max: usize) -> bool {
        let balances = self.arrived.len() + self.reads.waiting() + self.withheld.len();
        balances + self.unconfirmed.len() + self.behind.len() < queries_max
    }

    pub fn push_balance(&mut self, round: u64, origin: CallRef, account: AccountId) {
        self.arrived.push_back((Asker { round, origin }, account));
    }

    pub fn push(&mut self, round: u64, origin: CallRef, query: Query) {
        self.unconfirmed.push_back((Asker { round, origin }, query));
    }

    /// The ledger must have all that is committed, or else the rounds up to `through` must be
    /// confirmed.
    pub fn begin_reads(
        &mut self,
        through: u64,
        ledger: &Partition,
        foresight: &Foresight,
        outbox: &mut Outbox,
    ) {
        while let Some((asker, account)) =
            self.arrived.pop_front_if(|(asker, _)| asker.round <= through)
        {
            self.reads.begin(
                ledger,
                foresight,
                account,
                asker,
                release(self.confirmed, &mut self.withheld, outbox),
            );
        }
    }

    pub fn debit_ended(&mut self, ended: &EndedDebit, outbox: &mut Outbox) {
        self.reads.follow(ended, release(self.confirmed, &mut self.withheld, outbox));
    }

    pub fn confirm(
        &mut self,
        through: u64,
        ledger: &Partition,
        foresight: &Foresight,
        outbox: &mut Outbox,
    ) {
        self.confirmed = through;
        for (asker, account) in self.withheld.extract_if(.., |(asker, _)| asker.round <= through) {
            outbox.respond(asker.origin, Response::Account(account));
        }
        self.begin_reads(through, ledger, foresight, outbox);
        while let Some((asker, query)) =
            self.unconfirmed.pop_front_if(|(asker, _)| asker.round <= through)
        {
            match query {
                Query::Handler(matter) if !matter.needs_every_credit() => {
                    self.ready_queries.push((asker.origin, matter))
                }
                query => self.behind.push_back((foresight.taken(), asker.origin, query)),
            }
        }
        self.applied(ledger, foresight, outbox);
    }

    pub fn applied(&mut self, ledger: &Partition, foresight: &Foresight, outbox: &mut Outbox) {
        while let Some((_, origin, query)) =
            self.behind.pop_front_if(|(taken, ..)| *taken <= foresight.applied())
        {
            match query {
                Query::Admin(query) => {
                    outbox.respond(origin, Response::Admin(query.answer(ledger)))
                }
                Query::Handler(matter) => self.ready_queries.push((origin, matter)),
            }
        }
    }
}

fn release(
    confirmed: u64,
    withheld: &mut Vec<(Asker, Option<Account>)>,
    outbox: &mut Outbox,
) -> impl FnMut(Asker, Option<Account>) {
    move |asker, account| {
        if asker.round <= confirmed {
            outbox.respond(asker.origin, Response::Account(account));
        } else {
            withheld.push((asker, account));
        }
    }
}
