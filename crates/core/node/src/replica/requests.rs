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

/// Who is waiting for an archive lookup.
#[derive(Debug)]
pub(super) enum Asker {
    Gateway(CallRef),
    /// This replica, which as leader needs the result before it logs the claim.
    Claim(Request),
    Query(Search),
}

impl Replica {
    /// Prefetches into the CPU's cache the accounts whose owners these messages ask for.
    pub fn prefetch(&self, messages: &VecDeque<Message>) {
        let accounts = messages.iter().filter_map(|message| match *message {
            Message::ReplicaRequest(partition, _, ReplicaRequest::Owner(account))
                if partition == self.id =>
            {
                Some(account)
            }
            _ => None,
        });
        if let Some(ledger) = &self.ledger {
            ledger.prefetch_accounts(accounts);
        }
    }

    pub fn on_replica_request(
        &mut self,
        origin: CallRef,
        request: ReplicaRequest,
        outbox: &mut Outbox,
    ) {
        let Some(ledger) = &self.ledger else {
            return self.async_apply.defer(origin, request, self.bounds.deferred_requests);
        };
        match request {
            ReplicaRequest::Owner(account) => {
                outbox.respond(
                    origin,
                    Response::Owner(ledger.account(account).map(|account| account.member)),
                );
            }
            ReplicaRequest::Decision(id) => match ledger.id_state(id) {
                IdState::Claimed(holder) => {
                    self.duplicate_waiters.add(id, origin, self.bounds.duplicate_waiter_ids);
                    outbox.respond(origin, Response::Claimed(holder));
                }
                IdState::Decided(notice) => outbox.respond(origin, Response::Decided(notice)),
                IdState::NotRecent => self.look_up(id, Asker::Gateway(origin), outbox),
            },
            ReplicaRequest::Feed(request) => {
                self.with_query_handler(outbox, |query_handler, ledger, outbox| {
                    query_handler.feed(origin, request, ledger, outbox)
                });
            }
        }
    }

    /// Starts a search of the archive for an ID. If too many are in flight, it is dropped and the
    /// asker retries.
    pub(super) fn look_up(&mut self, id: TransferId, asker: Asker, outbox: &mut Outbox) {
        // Claims get extra room. If clients' retries could use it all, a transfer whose funds are
        // reserved but whose ID is not claimed might never finish.
        let extra = if matches!(asker, Asker::Claim(_)) { self.bounds.chases_a_sweep } else { 0 };
        if self.lookups.len() < self.bounds.lookups + extra {
            self.next_lookup += 1;
            self.lookups.insert(self.next_lookup, asker);
            outbox.lookups.push(Lookup { partition: self.id, id, token: self.next_lookup });
        }
    }

    pub fn looked_up(&mut self, token: u64, result: LookupResult, outbox: &mut Outbox) {
        let asker =
            self.lookups.swap_remove(&token).expect("the disk answers each lookup exactly once");
        let (request, lookup) = match (asker, result) {
            (Asker::Gateway(origin), LookupResult::Decided(decision)) => {
                return outbox
                    .respond(origin, Response::Decided(DecisionNotice { decision, origin: None }));
            }
            (Asker::Gateway(origin), LookupResult::AbsentBelow(position)) => {
                return outbox.respond(origin, Response::Undecided(Some(position)));
            }
            (Asker::Gateway(origin), LookupResult::Unreadable) => {
                return outbox.respond(origin, Response::Undecided(None));
            }
            (Asker::Query(search), result) => return search.end(result, outbox),
            (Asker::Claim(_), LookupResult::Unreadable) => return,
            (Asker::Claim(request), LookupResult::AbsentBelow(position)) => {
                (request, ArchiveLookup::AbsentBelow(position))
            }
            (Asker::Claim(request), LookupResult::Decided(decision)) => {
                // A decision that is still in the dedup window is sent when the claim is applied.
                // That notice names the call that caused it, which the archive does not keep, and
                // the gateway needs it to set `replayed`.
                if self
                    .ledger()
                    .is_some_and(|it| it.id_state(decision.transfer.id) == IdState::NotRecent)
                {
                    outbox.respond(
                        request.origin,
                        Response::Decided(DecisionNotice { decision, origin: None }),
                    );
                }
                (request, ArchiveLookup::Decided)
            }
        };
        if let Some(leader) = &mut self.leader {
            leader.log(Command::Claim(request, lookup));
        }
    }

    /// Runs `work` on the query handler, and submits the lookups that it asks for. If it starts a
    /// scan, the ledger's newest records are first sent to the archive, or the scan would miss
    /// them.
    pub(super) fn with_query_handler(
        &mut self,
        outbox: &mut Outbox,
        work: impl FnOnce(&mut QueryHandler, &Partition, &mut Outbox),
    ) {
        let (Some(ledger), scans) = (&self.ledger, outbox.scans.len()) else { return };
        work(&mut self.query_handler, ledger, outbox);
        if outbox.scans.len() > scans {
            self.archive(outbox);
        }
        while let Some(search) = self.query_handler.searches.pop() {
            self.look_up(search.id, Asker::Query(search), outbox);
        }
    }
}
