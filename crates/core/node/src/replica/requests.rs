//! The requests that any replica may answer, from its ledger state or from its archive.

use std::collections::VecDeque;

use ledger::{
    ArchiveLookup, CallRef, Command, DecisionNotice, IdState, Partition, Request, TransferId,
};

use super::Replica;
use crate::Message;
use crate::disk::{Lookup, LookupResult};
use crate::message::{ReplicaRequest, Response};
use crate::outbox::Outbox;
use crate::query_handler::{QueryHandler, Search};

#[derive(Debug)]
pub(super) enum Asker {
    Gateway(CallRef),
    /// This replica, as leader, before it logs the claim.
    Claim(Request),
    Desk(Search),
}

impl Replica {
    /// Fetches together the accounts whose owners these messages will ask for.
    pub fn prefetch(&self, messages: &VecDeque<Message>) {
        let accounts = messages.iter().filter_map(|message| match *message {
            Message::ReplicaRequest(partition, _, ReplicaRequest::Owner(account))
                if partition == self.id =>
            {
                Some(account)
            }
            _ => None,
        });
        self.ledger.iter().for_each(|ledger| ledger.prefetch_accounts(accounts.clone()));
    }

    pub fn ask(&mut self, origin: CallRef, question: ReplicaRequest, mail: &mut Outbox) {
        let Some(ledger) = &self.ledger else {
            return self.loan.keep(origin, question, self.bounds.deferred_requests);
        };
        match question {
            ReplicaRequest::Owner(account) => {
                mail.answer(
                    origin,
                    Response::Owner(ledger.account(account).map(|account| account.member)),
                );
            }
            ReplicaRequest::Decision(id) => match ledger.id_state(id) {
                IdState::Claimed(holder) => {
                    self.latecomers.add(id, origin, self.bounds.duplicate_waiter_ids);
                    mail.answer(origin, Response::Claimed(holder));
                }
                IdState::Decided(ruling) => mail.answer(origin, Response::Decided(ruling)),
                IdState::NotRecent => self.look_up(id, Asker::Gateway(origin), mail),
            },
            ReplicaRequest::Feed(request) => {
                self.at_desk(mail, |desk, ledger, mail| desk.feed(origin, request, ledger, mail));
            }
        }
    }

    pub(super) fn look_up(&mut self, id: TransferId, asker: Asker, mail: &mut Outbox) {
        // Claims have extra room. If callers' retries could fill it all, a transfer that is half
        // done would never finish.
        let extra = if matches!(asker, Asker::Claim(_)) { self.bounds.chases_a_sweep } else { 0 };
        if self.lookups.len() < self.bounds.lookups + extra {
            self.next_lookup += 1;
            self.lookups.insert(self.next_lookup, asker);
            mail.lookups.push(Lookup { partition: self.id, id, token: self.next_lookup });
        }
    }

    pub fn looked_up(&mut self, token: u64, finding: LookupResult, mail: &mut Outbox) {
        let asker = self.lookups.swap_remove(&token).expect("a lookup is answered once");
        let (request, prior) = match (asker, finding) {
            (Asker::Gateway(origin), LookupResult::Decided(decision)) => {
                return mail
                    .answer(origin, Response::Decided(DecisionNotice { decision, origin: None }));
            }
            (Asker::Gateway(origin), LookupResult::AbsentBelow(position)) => {
                return mail.answer(origin, Response::Undecided(Some(position)));
            }
            (Asker::Gateway(origin), LookupResult::Unreadable) => {
                return mail.answer(origin, Response::Undecided(None));
            }
            (Asker::Desk(search), finding) => return search.end(finding, mail),
            (Asker::Claim(_), LookupResult::Unreadable) => return,
            (Asker::Claim(request), LookupResult::AbsentBelow(position)) => {
                (request, ArchiveLookup::AbsentBelow(position))
            }
            (Asker::Claim(request), LookupResult::Decided(decision)) => {
                // A recent ruling is told when the claim is applied, and says which call brought it
                // about.
                if self
                    .ledger()
                    .is_some_and(|it| it.id_state(decision.transfer.id) == IdState::NotRecent)
                {
                    mail.answer(
                        request.origin,
                        Response::Decided(DecisionNotice { decision, origin: None }),
                    );
                }
                (request, ArchiveLookup::Decided)
            }
        };
        if let Some(leader) = &mut self.leader {
            leader.log(Command::Claim(request, prior));
        }
    }

    /// Lets the desk work, and gives the disk what that calls for. A reading needs the newest
    /// records there.
    pub(super) fn at_desk(
        &mut self,
        mail: &mut Outbox,
        work: impl FnOnce(&mut QueryHandler, &Partition, &mut Outbox),
    ) {
        let (Some(ledger), readings) = (&self.ledger, mail.readings.len()) else { return };
        work(&mut self.desk, ledger, mail);
        if mail.readings.len() > readings {
            self.archive(mail);
        }
        while let Some(search) = self.desk.searches.pop() {
            self.look_up(search.id, Asker::Desk(search), mail);
        }
    }
}
