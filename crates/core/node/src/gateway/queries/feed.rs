//! A page of a member's feed, gathered from the nearest replica of every partition. The call of a live feed that
//! is behind gathers many pages at once, so that the time that a call takes does not limit how fast it catches up.
//!
//! Invariant: each partition's cursor advances by exactly the postings that go into the page. No
//! posting is therefore skipped or repeated, whichever replicas respond, and even if only part of a
//! response fits in the page.
//!
//! A cursor is also the ledger's signed word that it had those postings. If the same ledger lacks them now, its disks
//! have gone back, and it must stop before the money is spent again. Nothing else may stop it, so a refusal proves a
//! loss only if all of this holds:
//!
//! - The cursor names the present ledger ID, or that of a ledger of which this one claims to have lost nothing. A
//!   recovery makes that claim of earlier disks too. Any other cursor may rightly lie beyond this ledger. It is
//!   exchanged for one of the present ledger only after every partition has checked its place.
//! - The member itself sends it. The key that signs cursors is in every backup, so an operator could make one up.
//! - Two replicas refuse it, since one may be damaged. One that is merely behind refuses nothing until it has passed
//!   a barrier.
//!
//! A cursor that meets the first two conditions, and is accepted, ends the wait for its member after a full stop: see
//! `resumption`. While the ledger waits, no other cursor is exchanged for one that names it. Otherwise a reader that had
//! seen nothing would end the wait with its second page.

mod live;
mod pages;

use ledger::{
    CallRef, CutoffNumber, FeedCursor, FeedRequest, FeedScanResult, MemberId, PartitionId,
    Placement, ScanResult, Timestamp,
};
use replication::{NodeId, Proof};
use serde::Serialize;
use service::{BadCursor, Caller, FeedPage, FeedQuery, PAGE_MAX, ReaderPace, Reply, RetryReason};

pub(in crate::gateway) use self::live::LiveFeeds;
use self::pages::Gathered;
use super::HistoryQuery;
use super::cursor::CursorCodec;
use crate::gateway::Outbox;
use crate::gateway_handover::ReaderPlace;
use crate::message::{Query, Request, Response};
use crate::outbox::Source;
use crate::resumption::Service;

/// The most items that another machine is asked for at once. They share a link with the logs.
const REMOTE_SHARE_MAX: u16 = 4 * PAGE_MAX;

#[derive(Serialize)]
pub(in crate::gateway) struct Feed {
    member: MemberId,
    codec: CursorCodec,
    /// The random half of the ledger ID, which the next cursor names.
    ledger: u64,
    /// Whether this ledger, or the one that it continues, gave out the cursor, and whether the member itself has sent it.
    is_of_this_ledger: bool,
    is_from_its_member: bool,
    /// For each partition, the first replica that has refused the cursor.
    refused_by: Vec<Option<NodeId>>,
    /// The places in the cursor as it was sent.
    first_places: Vec<FeedCursor>,
    /// The reader's cursor in each partition.
    places: Vec<FeedCursor>,
    /// The highest `complete_through` that the reader has been given, which its cursor holds too.
    completed: CutoffNumber,
    stages: Vec<Stage>,
    /// How many items each partition has after the cursor, where the gateway knows that.
    backlogs: Vec<Option<u64>>,
    /// It has check values of its own, or each response would make the gateway read all the earlier ones again.
    #[serde(skip)]
    gathered: Gathered,
    /// How many postings and notices fit in a page, and how many more in the reply.
    limit: u16,
    room: u16,
    /// How often the gateway has started the query. More than once means that the scans are slow.
    starts: u32,
    /// It is `None` unless this is a [`service::Call::LiveFeed`].
    pace: Option<ReaderPace>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
enum Stage {
    Asked,
    HasMore,
    CompleteThrough(CutoffNumber),
}

impl Feed {
    pub fn new(
        query: FeedQuery,
        caller: Caller,
        placement: Placement,
        ledger_id: u128,
        continues: Option<u128>,
    ) -> Result<Self, Reply> {
        let FeedQuery { member, after, limit } = query;
        if !caller.acts_for(member) {
            return Err(Reply::Forbidden);
        }
        let codec = |kind| CursorCodec::new(placement, kind, member);
        let (partitions, ledger) = (placement.all().count(), ledger_id as u64);
        // A cursor never expires. Those of earlier releases name no ledger, and the oldest name no cut-off.
        let (issuer, completed, mut places): (_, _, Vec<_>) =
            if let Ok(Some((issuer, completed, places))) = codec("feed 3").decode(&after) {
                (Some(issuer), completed, places)
            } else if let Ok(Some((completed, places))) = codec("feed 2").decode(&after) {
                (None, completed, places)
            } else {
                (None, CutoffNumber::default(), codec("feed 1").decode(&after)?.unwrap_or_default())
            };
        places.resize(partitions, FeedCursor::default());
        Ok(Self {
            member,
            codec: codec("feed 3"),
            ledger,
            is_of_this_ledger: issuer
                .is_some_and(|it| it == ledger || Some(it) == continues.map(|id| id as u64)),
            is_from_its_member: caller == Caller::Member(member),
            refused_by: vec![None; partitions],
            first_places: places.clone(),
            places,
            completed,
            stages: vec![Stage::Asked; partitions],
            backlogs: vec![None; partitions],
            gathered: Gathered::default(),
            limit,
            room: limit,
            starts: 0,
            pace: None,
        })
    }

    pub fn live(self, pace: ReaderPace) -> Self {
        let room = self.limit.saturating_mul(pace.pages).min(ReaderPace::ITEMS_MAX).max(self.limit);
        Self { pace: Some(pace), room, ..self }
    }

    /// Takes what the gateway has in memory, and returns the reply unless some partition must be scanned.
    pub fn read_tails(&mut self, tails: &mut LiveFeeds, outbox: &mut Outbox) -> Option<Reply> {
        let (member, completed) = (self.member, self.completed);
        for partition in self.asked() {
            let after = self.places[partition.index()];
            self.backlogs[partition.index()] = tails.items_after(partition, member, after);
        }
        for (partition, share) in self.shares() {
            let (after, room) = (self.places[partition.index()], self.room);
            let request = FeedRequest { member, after, completed, room, share };
            if let Some(result) = tails.read(partition, request, &outbox.view) {
                self.take(result);
            }
        }
        (!self.stages.contains(&Stage::Asked)).then(|| self.reply(outbox))
    }

    fn asked(&self) -> Vec<PartitionId> {
        let stages = (0..).map(PartitionId).zip(&self.stages);
        stages.filter(|&(_, &stage)| stage == Stage::Asked).map(|(it, _)| it).collect()
    }

    /// Divides the room among the partitions that have yet to answer, in proportion to their backlogs.
    ///
    /// They then all catch up together. With equal shares, the partition of a hot account would stay behind
    /// until the others had finished, and its holds would expire while newer ones were being shown.
    fn shares(&self) -> Vec<(PartitionId, u16)> {
        let asked = self.asked();
        let known = || asked.iter().filter_map(|it| self.backlogs[it.index()]);
        let usual = known().sum::<u64>().checked_div(known().count() as u64).unwrap_or(0).max(1);
        let weight = |partition: PartitionId| self.backlogs[partition.index()].unwrap_or(usual);
        let total = asked.iter().map(|&it| weight(it)).sum::<u64>().max(1);
        let share = |it| (u64::from(self.room) * weight(it)).div_ceil(total).max(1) as u16;
        asked.iter().map(|&it| (it, share(it).min(self.room))).collect()
    }

    fn reply(&mut self, outbox: &mut Outbox) -> Reply {
        let service = outbox.view.service;
        if service != Service::Full && self.is_of_this_ledger && self.is_from_its_member {
            outbox.followers.push(self.member);
        }
        let names_ledger = self.is_of_this_ledger || service != Service::FeedsOnly;
        let issuer = if names_ledger { self.ledger } else { !self.ledger };
        let mut places = self.first_places.clone();
        let mut items = std::mem::take(&mut self.gathered).into_pages(self.limit);
        self.note_place(items.oldest_time(), outbox);
        let mut pages = Vec::new();
        loop {
            let (notices, postings) = items.next_page(&mut places);
            // Only the last page can complete a cut-off. A reader that stopped after an earlier one would
            // otherwise take the day for finished.
            let complete_through = self.complete_through().filter(|_| items.is_empty());
            let completed = self.completed.max(complete_through.unwrap_or_default());
            pages.push(Reply::Feed(Box::new(FeedPage {
                notices,
                postings,
                next: self.codec.encode(&(issuer, completed, &places)),
                more: complete_through.is_none(),
                complete_through: complete_through.unwrap_or_default(),
            })));
            if items.is_empty() {
                break;
            }
        }
        assert!(places == self.places, "this node's memory is corrupt");
        if pages.len() == 1 { pages.remove(0) } else { Reply::Batch(pages) }
    }

    /// Notes how far the member has got, if it is the reader itself: see `late_feeds`.
    fn note_place(&self, oldest: Option<Timestamp>, outbox: &mut Outbox) {
        let is_prompt = self.pace.is_some_and(|it| it.is_prompt);
        let place = match (self.complete_through(), oldest) {
            _ if !self.is_from_its_member => return,
            (Some(_), _) => ReaderPlace::Current,
            (None, Some(oldest)) => ReaderPlace::Behind { oldest, is_prompt },
            (None, None) => return,
        };
        let furthest = outbox.readers.entry(self.member).or_insert(place);
        *furthest = place.max(*furthest);
    }

    fn ask(&self, origin: CallRef, outbox: &mut Outbox) {
        let Self { member, completed, .. } = *self;
        for (partition, share) in self.shares() {
            // A call that is started again goes to another machine, and may only repeat work that is under way.
            let share = match outbox.view.is_local[partition.index()] {
                _ if self.starts > 1 => share.min(PAGE_MAX),
                false => share.min(REMOTE_SHARE_MAX),
                true => share,
            };
            // A partition whose backlog is not known may send a whole page, if that is all that it has.
            let room = match self.backlogs[partition.index()] {
                None => share.max(self.room.min(self.limit)),
                Some(_) => share,
            };
            let after = self.places[partition.index()];
            let request = FeedRequest { member, after, completed, room, share };
            let query = Query::Feed(request, self.pace.is_some());
            let source = Source::of_scan(self.starts);
            let refused_by = self.refused_by[partition.index()];
            let source = refused_by.map_or(source, |replica| source.other_than(replica));
            outbox.send_request_to(source, partition, Request { origin, after: None, query });
        }
    }

    /// Returns the reply, unless another replica must be heard first.
    fn take_refusal(
        &mut self,
        (partition, replica): (PartitionId, NodeId),
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let (index, lost) = (partition.index(), Reply::BadCursor(BadCursor::Lost));
        if !self.is_of_this_ledger {
            return Some(lost);
        } else if self.places[index] != self.first_places[index] {
            // Another replica has accepted the cursor, so one of the two is damaged. The page may be wrong.
            return Some(Reply::Retry(RetryReason::OutcomeUnknown));
        } else if self.stages[index] != Stage::Asked {
            return None;
        }
        match self.refused_by[index].replace(replica) {
            None => self.ask(origin, outbox),
            Some(first) if first == replica => {}
            Some(_) if !self.is_from_its_member => return Some(lost),
            Some(_) => {
                outbox.proof = Some(Proof::Cursor { member: self.member.get() });
                // The member keeps its cursor, and so proves the loss again if this node dies before it has told another.
                return Some(Reply::Retry(RetryReason::NoQuorum));
            }
        }
        None
    }

    fn take(
        &mut self,
        FeedScanResult { partition, after, mut items, complete_through }: FeedScanResult,
    ) {
        let (place, stage) =
            (&mut self.places[partition.index()], &mut self.stages[partition.index()]);
        // A late or duplicate response would put the same postings in the page again.
        if (*place, *stage) != (after, Stage::Asked) {
            return;
        }
        let complete_through = complete_through.filter(|_| items.len() <= self.room.into());
        items.truncate(self.room.into());
        items.iter().for_each(|item| place.pass(item));
        self.room -= items.len() as u16;
        self.gathered.add(partition, items);
        *stage = complete_through.map_or(Stage::HasMore, Stage::CompleteThrough);
    }

    /// Returns the latest cut-off whose postings have all been read, or `None` unless every
    /// partition has been read to its end.
    fn complete_through(&self) -> Option<CutoffNumber> {
        self.stages.iter().try_fold(CutoffNumber(u64::MAX), |least, stage| match *stage {
            Stage::CompleteThrough(cutoff) => Some(least.min(cutoff)),
            Stage::Asked | Stage::HasMore => None,
        })
    }
}

impl HistoryQuery for Feed {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        (0..self.stages.len() as u16).map(PartitionId).any(test)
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
        if let Response::CursorRefused(partition, replica) = response {
            return self.take_refusal((partition, replica), origin, outbox);
        }
        let Response::Scanned(result) = response else { return None };
        let ScanResult::Feed(scanned) = *result else { return None };
        self.take(scanned);
        if self.stages.contains(&Stage::Asked) {
            return None;
        }
        // A slow page goes out before it is full. If it missed its deadline, its scans would have been
        // wasted, and so would those of every retry. A follower asks again at once, so it waits for nothing.
        let is_urgent = self.starts > 1 || self.pace.is_some();
        let is_enough = self.room == 0 || (is_urgent && !self.gathered.is_empty());
        if !is_enough && self.complete_through().is_none() {
            self.stages
                .iter_mut()
                .filter(|it| **it == Stage::HasMore)
                .for_each(|it| *it = Stage::Asked);
            self.ask(origin, outbox);
            return None;
        }
        Some(self.reply(outbox))
    }
}

/// A cursor such as this ledger would have given out in a history that had gone much further.
#[cfg(feature = "simulation")]
pub fn cursor_of_a_lost_history(config: &crate::Config, member: MemberId) -> service::Cursor {
    let place = (config.ledger_id as u64, CutoffNumber(1_000_000), Vec::<FeedCursor>::new());
    CursorCodec::new(config.placement, "feed 3", member).encode(&place)
}

#[cfg(test)]
mod proof_tests;

#[cfg(test)]
mod tests {
    use ledger::FeedItem;
    use service::Cursor;

    use super::*;
    use crate::outbox::Errand;

    #[test]
    fn a_page_whose_scans_are_slow_goes_out_before_it_is_full() {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let mut outbox = Outbox::for_tests(NodeId(1));
        let mut reply_after = |starts| {
            let query =
                FeedQuery { member: 7.try_into().unwrap(), after: Cursor::default(), limit: 9 };
            let mut feed = Feed::new(query, Caller::Operator, placement, 0, None).unwrap();
            (0..starts).for_each(|_| feed.start(CallRef(0), &mut outbox));
            let movement = ledger::Movement {
                transfer: ledger::TransferId(1),
                account: 1.try_into().unwrap(),
                counterparty: None,
                change: 1,
                balance: ledger::Balance(1),
                cutoff: CutoffNumber(1),
                time: ledger::Timestamp(0),
            };
            let scanned = ScanResult::Feed(FeedScanResult {
                partition: PartitionId(0),
                after: FeedCursor::default(),
                items: vec![FeedItem::Posting(movement.into())],
                complete_through: None,
            });
            feed.on_response(Response::Scanned(scanned.into()), CallRef(0), &mut outbox)
        };
        assert_eq!(reply_after(1), None);
        assert!(
            matches!(reply_after(2), Some(Reply::Feed(it)) if it.more && it.postings.len() == 1)
        );
    }

    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_page_whose_cursor_has_changed_while_it_waited_is_not_given() {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let query = FeedQuery { member: 7.try_into().unwrap(), after: Cursor::default(), limit: 9 };
        let mut feed =
            crate::Sealed::from(Feed::new(query, Caller::Operator, placement, 0, None).unwrap());
        feed.corrupt().completed.0 ^= 4;
        let response = Response::CursorRefused(PartitionId(0), NodeId(1));
        feed.on_response(response, CallRef(0), &mut Outbox::for_tests(NodeId(1)));
    }

    #[test]
    fn a_cursor_carries_the_highest_cutoff_that_its_reader_has_completed() {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let mut outbox = Outbox::for_tests(NodeId(1));
        let (mut cursor, mut asked_with) = (Cursor::default(), Vec::new());
        for complete_through in [Some(3), None, Some(4), Some(4)] {
            let query = FeedQuery { member: 7.try_into().unwrap(), after: cursor, limit: 1 };
            let mut feed = Feed::new(query, Caller::Operator, placement, 0, None).unwrap();
            feed.start(CallRef(0), &mut outbox);
            let Some(Errand::Ask(_, partition, Request { query: Query::Feed(request, _), .. }, _)) =
                outbox.errands.pop()
            else {
                panic!("the replica is asked")
            };
            asked_with.push(request.completed.0);
            // A full page, which may have more behind it.
            feed.room = 0;
            let scanned = FeedScanResult {
                partition,
                after: request.after,
                items: Vec::new(),
                complete_through: complete_through.map(CutoffNumber),
            };
            let response = Response::Scanned(ScanResult::Feed(scanned).into());
            let Some(Reply::Feed(page)) = feed.on_response(response, CallRef(0), &mut outbox)
            else {
                panic!("the page is complete")
            };
            cursor = page.next;
        }
        assert_eq!(asked_with, [0, 3, 3, 4]);
    }
}
