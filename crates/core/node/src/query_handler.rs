//! Answers queries about the past on a replica: an ID's decision, an account's owner, a feed or a
//! statement.
//!
//! Any replica that has reached the reader's place serves a feed. A [`LeaderQuery`] can have "no"
//! for its answer, so it comes here only once this replica has proved that it leads, as for a
//! balance read. Nothing here writes to the log. What does not fit is dropped, and the gateway asks
//! again.

use std::mem;

use ledger::{
    AccountId, ArchiveOffset, CallRef, Decision, FeedRequest, FeedScan, IdState, MemberId,
    Partition, Scan, ScanResult, StatementRequest, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::disk::{ArchiveRead, LookupResult};
use crate::message::{LeaderRequest, Response};
use crate::outbox::Outbox;
use crate::{Map, Time};

const CLAIMED_MAX: usize = 1 << 13;
/// For each member, so that neither its flood nor anyone's backlog holds up the followers that keep
/// up.
const LIVE_READINGS_MAX: u8 = 2;
const OTHER_READINGS_MAX: u8 = 16;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum LeaderQuery {
    Decision(TransferId),
    Owner(AccountId),
    Statement(Box<StatementRequest>),
    /// From a place that some replica has not been at.
    Feed(FeedRequest),
}

impl LeaderQuery {
    /// Whether it must wait for the credits that have been acknowledged and are not applied yet.
    pub(crate) fn needs_every_credit(&self) -> bool {
        matches!(self, Self::Statement(_))
    }
}

/// Each "no" was true at some instant since the matter was sent.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum QueryResult {
    Decision(Option<Decision>),
    Owner(AccountId, Option<MemberId>),
    Excerpt(ScanResult),
    UnknownCutoff,
}

/// A lookup that the archive must answer. The ledger has no decision for it from `since` on.
#[derive(Debug)]
pub(crate) struct Search {
    pub id: TransferId,
    origin: CallRef,
    since: ArchiveOffset,
}

#[derive(Debug, Default)]
pub(crate) struct QueryHandler {
    /// Lookups that found an open claim, each with when it did.
    claimed: Vec<(Time, CallRef, TransferId)>,
    /// For the replica to pass to its disk.
    pub searches: Vec<Search>,
    readings: Map<MemberId, Readings>,
}

/// How many the disk has.
#[derive(Debug, Default)]
struct Readings {
    live: u8,
    others: u8,
}

impl QueryHandler {
    /// The ledger must be proved current.
    pub fn consult(
        &mut self,
        origin: CallRef,
        matter: LeaderQuery,
        ledger: &Partition,
        mail: &mut Outbox,
    ) {
        match matter {
            LeaderQuery::Decision(id) => self.look_up((mail.now, origin, id), ledger, mail),
            LeaderQuery::Owner(account) => {
                tell(
                    origin,
                    QueryResult::Owner(account, ledger.account(account).map(|it| it.member)),
                    mail,
                );
            }
            LeaderQuery::Statement(request) => match ledger.plan_statement(*request) {
                Some(reading) => self.read(origin, Scan::Statement(reading), ledger, mail),
                None => tell(origin, QueryResult::UnknownCutoff, mail),
            },
            LeaderQuery::Feed(request) => match ledger.plan_feed(request) {
                Some(reading) => self.read_feed(origin, reading, ledger, mail),
                None => tell(origin, QueryResult::Excerpt(ScanResult::CursorLost), mail),
            },
        }
    }

    /// Looks again at the claims that were open, but for those found before `stale`, which will be
    /// repeated.
    pub fn sweep(&mut self, stale: Time, ledger: &Partition, mail: &mut Outbox) {
        let waiting =
            mem::take(&mut self.claimed).into_iter().filter(|&(found, ..)| found >= stale);
        waiting.for_each(|lookup| self.look_up(lookup, ledger, mail));
    }

    /// A transfer can be acknowledged while its claim is open, so an open claim is waited for.
    fn look_up(
        &mut self,
        lookup: (Time, CallRef, TransferId),
        ledger: &Partition,
        mail: &mut Outbox,
    ) {
        let (_, origin, id) = lookup;
        match ledger.id_state(id) {
            IdState::Decided(ruling) => {
                tell(origin, QueryResult::Decision(Some(ruling.decision)), mail)
            }
            IdState::Claimed(_) => {
                self.claimed.extend((self.claimed.len() < CLAIMED_MAX).then_some(lookup))
            }
            IdState::NotRecent => {
                self.searches.push(Search { id, origin, since: ledger.dedup_window_start() })
            }
        }
    }

    pub fn feed(
        &mut self,
        origin: CallRef,
        request: FeedRequest,
        ledger: &Partition,
        mail: &mut Outbox,
    ) {
        match ledger.plan_feed(request) {
            Some(reading) => self.read_feed(origin, reading, ledger, mail),
            None => {
                mail.work(ledger.id(), LeaderRequest::Query(origin, LeaderQuery::Feed(request)))
            }
        }
    }

    fn read_feed(
        &mut self,
        origin: CallRef,
        reading: FeedScan,
        ledger: &Partition,
        mail: &mut Outbox,
    ) {
        if !reading.is_empty() {
            self.read(origin, Scan::Feed(reading), ledger, mail);
        } else if let Some(excerpt) = Scan::Feed(reading).run(&mut |_| None) {
            tell(origin, QueryResult::Excerpt(excerpt), mail);
        }
    }

    fn read(&mut self, origin: CallRef, reading: Scan, ledger: &Partition, mail: &mut Outbox) {
        let member = reading.member();
        let Readings { live, others } = self.readings.entry(member).or_default();
        let is_live = reading.is_live() && *live < LIVE_READINGS_MAX;
        if is_live || *others < OTHER_READINGS_MAX {
            *(if is_live { live } else { others }) += 1;
            let read = ArchiveRead { partition: ledger.id(), origin, member, live: is_live };
            mail.readings.push((read, reading));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.readings.values().all(|readings| readings.live == 0 && readings.others == 0)
    }

    pub fn was_read(&mut self, read: ArchiveRead, excerpt: Option<ScanResult>, mail: &mut Outbox) {
        let Readings { live, others } = &mut self.readings[&read.member];
        *(if read.live { live } else { others }) -= 1;
        excerpt
            .into_iter()
            .for_each(|excerpt| tell(read.origin, QueryResult::Excerpt(excerpt), mail));
    }
}

impl Search {
    pub fn end(self, finding: LookupResult, mail: &mut Outbox) {
        let decision = match finding {
            LookupResult::Decided(decision) => Some(decision),
            LookupResult::AbsentBelow(searched) if searched >= self.since => None,
            LookupResult::AbsentBelow(_) | LookupResult::Unreadable => return,
        };
        tell(self.origin, QueryResult::Decision(decision), mail);
    }
}

fn tell(origin: CallRef, fact: QueryResult, mail: &mut Outbox) {
    mail.answer(origin, Response::Fact(Box::new(fact)));
}

#[cfg(test)]
mod tests {
    use ledger::{Balance, Command, Opening, PartitionId, Period, Placement};
    use replication::NodeId;

    use super::*;

    #[test]
    fn one_members_flood_of_readings_leaves_room_for_anothers() {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let mut ledger = Partition::new(PartitionId(0), placement);
        let openings = [1, 2].map(|number: u64| {
            let (account, member) = (number.try_into().unwrap(), number.try_into().unwrap());
            Opening::new(account, member, Balance(0), Default::default()).unwrap()
        });
        ledger
            .apply(Command::Open(CallRef(0), openings.into(), Default::default()), &mut Vec::new());
        let (mut desk, mut mail) = (QueryHandler::default(), Outbox::new(NodeId(1), 1, Time::ZERO));
        for Opening { account, .. } in std::iter::repeat_n(openings[0], 1_000).chain([openings[1]])
        {
            let request =
                StatementRequest { account, period: Period::default(), from: None, limit: 1 };
            desk.consult(CallRef(0), LeaderQuery::Statement(request.into()), &ledger, &mut mail);
        }
        let count =
            |member| mail.readings.iter().filter(|(read, _)| read.member.get() == member).count();
        assert_eq!([1, 2].map(count), [OTHER_READINGS_MAX.into(), 1]);
    }
}
