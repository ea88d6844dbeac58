//! Answers queries about the past on a replica: an ID's decision, an account's owner, a feed or a
//! statement.
//!
//! Any replica that has reached the reader's cursor may serve a feed. The answer to a
//! [`LeaderQuery`] can be negative, and a stale replica could then deny a transfer that has been
//! acknowledged. Such a query therefore comes here only once a quorum has confirmed that this
//! replica leads, as for a balance read.
//!
//! Nothing here writes to the log. A query that exceeds a limit is dropped, and the gateway retries
//! it.

use std::mem;

use ledger::{
    ArchiveOffset, CallRef, FeedRequest, FeedScan, IdState, MemberId, Partition, Scan, ScanResult,
    TransferId,
};

use crate::disk::{ArchiveRead, LookupResult};
use crate::message::{LeaderRequest, Response};
use crate::outbox::Outbox;
use crate::query::{LeaderQuery, QueryResult};
use crate::{Map, Time};

/// The most lookups that may wait for a claimed ID to be decided.
const CLAIMED_MAX: usize = 1 << 13;
/// The most live scans, and the most other scans, that one member may have in flight on a replica.
/// They are counted apart, so that neither a flood nor a long scan delays a client that keeps up
/// with its feed.
const LIVE_SCANS_MAX: u8 = 2;
const OTHER_SCANS_MAX: u8 = 16;

/// A lookup that the archive must answer. The dedup window has shown that the ID has no decision
/// from the offset `since` onwards.
#[derive(Debug)]
pub(crate) struct Search {
    pub id: TransferId,
    origin: CallRef,
    since: ArchiveOffset,
}

#[derive(Debug, Default)]
pub(crate) struct QueryHandler {
    /// The lookups that found an open claim, each with the time at which it first did.
    claimed: Vec<(Time, CallRef, TransferId)>,
    /// The searches that the replica has yet to pass to its disk.
    pub searches: Vec<Search>,
    scans: Map<MemberId, ScansInFlight>,
}

/// The number of one member's scans that the disk has yet to finish.
#[derive(Debug, Default)]
struct ScansInFlight {
    live: u8,
    others: u8,
}

impl QueryHandler {
    /// Answers the query, or starts the search or scan that will. A quorum must have confirmed this
    /// leader since the query arrived.
    pub fn answer_confirmed(
        &mut self,
        origin: CallRef,
        query: LeaderQuery,
        ledger: &Partition,
        outbox: &mut Outbox,
    ) {
        match query {
            LeaderQuery::Decision(id) => self.look_up((outbox.now, origin, id), ledger, outbox),
            LeaderQuery::Owner(account) => {
                respond(
                    origin,
                    QueryResult::Owner(account, ledger.account(account).map(|it| it.member)),
                    outbox,
                );
            }
            LeaderQuery::Statement(request) => match ledger.plan_statement(*request) {
                Some(scan) => self.read(origin, Scan::Statement(scan), ledger, outbox),
                None => respond(origin, QueryResult::UnknownCutoff, outbox),
            },
            LeaderQuery::Feed(request) => match ledger.plan_feed(request) {
                Some(scan) => self.read_feed(origin, scan, ledger, outbox),
                None => respond(origin, QueryResult::Scan(ScanResult::CursorLost), outbox),
            },
        }
    }

    /// Retries the lookups that found an open claim. It drops those that have waited since before
    /// `stale`, because their gateways will send them again.
    pub fn tick(&mut self, stale: Time, ledger: &Partition, outbox: &mut Outbox) {
        let waiting =
            mem::take(&mut self.claimed).into_iter().filter(|&(found, ..)| found >= stale);
        waiting.for_each(|lookup| self.look_up(lookup, ledger, outbox));
    }

    /// Looks an ID up. If the ID is claimed, the lookup waits for the decision: the credit
    /// partition may have acknowledged the transfer already, so "unknown" could be a false answer.
    fn look_up(
        &mut self,
        lookup: (Time, CallRef, TransferId),
        ledger: &Partition,
        outbox: &mut Outbox,
    ) {
        let (_, origin, id) = lookup;
        match ledger.id_state(id) {
            IdState::Decided(notice) => {
                respond(origin, QueryResult::Decision(Some(notice.decision)), outbox)
            }
            IdState::Claimed(_) if self.claimed.len() < CLAIMED_MAX => self.claimed.push(lookup),
            IdState::Claimed(_) => {}
            IdState::NotRecent => {
                self.searches.push(Search { id, origin, since: ledger.dedup_window_start() })
            }
        }
    }

    /// Serves a feed on any replica, or forwards the request to the leader if this replica has not
    /// reached the cursor.
    pub fn feed(
        &mut self,
        origin: CallRef,
        request: FeedRequest,
        ledger: &Partition,
        outbox: &mut Outbox,
    ) {
        match ledger.plan_feed(request) {
            Some(scan) => self.read_feed(origin, scan, ledger, outbox),
            None => outbox.send_to_leader(
                ledger.id(),
                LeaderRequest::Query(origin, LeaderQuery::Feed(request)),
            ),
        }
    }

    fn read_feed(
        &mut self,
        origin: CallRef,
        scan: FeedScan,
        ledger: &Partition,
        outbox: &mut Outbox,
    ) {
        if !scan.is_empty() {
            self.read(origin, Scan::Feed(scan), ledger, outbox);
        } else if let Some(scanned) = Scan::Feed(scan).run(&mut |_| None) {
            respond(origin, QueryResult::Scan(scanned), outbox);
        }
    }

    fn read(&mut self, origin: CallRef, scan: Scan, ledger: &Partition, outbox: &mut Outbox) {
        let member = scan.member();
        let ScansInFlight { live, others } = self.scans.entry(member).or_default();
        let is_live = scan.is_live() && *live < LIVE_SCANS_MAX;
        if is_live || *others < OTHER_SCANS_MAX {
            *(if is_live { live } else { others }) += 1;
            let read = ArchiveRead { partition: ledger.id(), origin, member, live: is_live };
            outbox.scans.push((read, scan));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.scans.values().all(|scans| scans.live == 0 && scans.others == 0)
    }

    pub fn scan_finished(
        &mut self,
        read: ArchiveRead,
        scanned: Option<ScanResult>,
        outbox: &mut Outbox,
    ) {
        let ScansInFlight { live, others } = &mut self.scans[&read.member];
        *(if read.live { live } else { others }) -= 1;
        if let Some(scanned) = scanned {
            respond(read.origin, QueryResult::Scan(scanned), outbox);
        }
    }
}

impl Search {
    /// Answers the lookup with what the archive found, if that is conclusive.
    pub fn end(self, result: LookupResult, outbox: &mut Outbox) {
        let decision = match result {
            LookupResult::Decided(decision) => Some(decision),
            LookupResult::AbsentBelow(searched) if searched >= self.since => None,
            // A decision could lie between the end of the search and the start of the dedup window,
            // or in the part that is unreadable. The gateway will retry.
            LookupResult::AbsentBelow(_) | LookupResult::Unreadable => return,
        };
        respond(self.origin, QueryResult::Decision(decision), outbox);
    }
}

fn respond(origin: CallRef, result: QueryResult, outbox: &mut Outbox) {
    outbox.respond(origin, Response::Query(Box::new(result)));
}

#[cfg(test)]
mod tests {
    use ledger::{Balance, Command, Opening, PartitionId, Period, Placement, StatementRequest};
    use replication::NodeId;

    use super::*;

    #[test]
    fn one_members_flood_of_scans_leaves_room_for_anothers() {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let mut ledger = Partition::new(PartitionId(0), placement);
        let openings = [1, 2].map(|number: u64| {
            let (account, member) = (number.try_into().unwrap(), number.try_into().unwrap());
            Opening::new(account, member, Balance(0), Default::default()).unwrap()
        });
        ledger
            .apply(Command::Open(CallRef(0), openings.into(), Default::default()), &mut Vec::new());
        let (mut query_handler, mut outbox) =
            (QueryHandler::default(), Outbox::new(NodeId(1), 1, Time::ZERO));
        for Opening { account, .. } in std::iter::repeat_n(openings[0], 1_000).chain([openings[1]])
        {
            let request =
                StatementRequest { account, period: Period::default(), from: None, limit: 1 };
            query_handler.answer_confirmed(
                CallRef(0),
                LeaderQuery::Statement(request.into()),
                &ledger,
                &mut outbox,
            );
        }
        let count =
            |member| outbox.scans.iter().filter(|(read, _)| read.member.get() == member).count();
        assert_eq!([1, 2].map(count), [OTHER_SCANS_MAX.into(), 1]);
    }
}
