//! A follower of a live feed. Unlike the API, it asks for a page only when there is more or its node has woken it, so a
//! wakeup that is missing leaves it behind.

use ledger::MemberId;
use node::{CallId, Time};
use replication::NodeId;
use service::{Call, Caller, Cursor, FeedQuery, ReaderPace, Reply};

use super::postings;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::check;
use crate::nodes::DATA;
use crate::rng::Purpose;
use crate::world::World;

/// It goes to another node after this long without a reply, as the clients do.
const SILENCE_MAX: Time = ms(3000);
/// A ledger without faults shows it a posting within this time. A node wakes a follower that has read nothing for
/// several seconds anyway.
const LAG_MAX: Time = ms(2000);

pub struct LiveFollower {
    query: FeedQuery,
    pace: ReaderPace,
    /// `None` once its stream has ended.
    node: Option<NodeId>,
    call: Option<(CallId, Time)>,
    is_woken: bool,
    /// Whether it has stopped reading.
    is_stalled: bool,
    pub postings: usize,
    pub notices: usize,
}

impl World<'_> {
    /// Follows the member's feed from its beginning.
    pub fn follow_live(&mut self, member: MemberId, limit: u16, node: Option<NodeId>) {
        self.readers.live = Some(LiveFollower {
            query: FeedQuery { member, after: Cursor::default(), limit },
            pace: ReaderPace::default(),
            node,
            call: None,
            is_woken: true,
            is_stalled: false,
            postings: 0,
            notices: 0,
        });
        self.read_live();
    }

    pub fn follow_any_feed_live(&mut self) {
        let openings = self.openings();
        let rng = self.streams.of(Purpose::LiveFeeds);
        let (member, limit) = (rng.pick(&openings).member, rng.pick(&[3, 20, 1000]));
        self.follow_live(member, limit, None);
        self.set_pace_of_live_follower(ReaderPace { pages: 4, is_prompt: false });
    }

    pub fn set_pace_of_live_follower(&mut self, pace: ReaderPace) {
        self.readers.live.iter_mut().for_each(|it| it.pace = pace);
    }

    pub fn live_follower(&self) -> &LiveFollower {
        self.readers.live.as_ref().expect("a feed is followed")
    }

    pub fn stall_live_follower(&mut self, is_stalled: bool) {
        self.readers.live.iter_mut().for_each(|it| it.is_stalled = is_stalled);
        self.read_live();
    }

    /// Opens another stream if the last has ended or fallen silent, and sometimes without a reason.
    pub(super) fn keep_following(&mut self) {
        let gateways = (self.running() & DATA).those(|it| self.is_of_active(it));
        let Some(live) = &mut self.readers.live else { return };
        let rng = self.streams.of(Purpose::LiveFeeds);
        let is_broken = live.node.is_none_or(|node| !gateways.has(node))
            || live.call.is_some_and(|(_, sent)| self.now > sent + SILENCE_MAX);
        if !live.is_stalled && (is_broken || rng.percent(2)) {
            live.node = gateways.iter().nth(rng.within(0..gateways.count().max(1)));
            (live.call, live.is_woken) = (None, true);
            self.read_live();
        }
    }

    pub fn feeds_grew(&mut self, node: NodeId, members: &[MemberId]) {
        if let Some(live) = &mut self.readers.live
            && live.node == Some(node)
            && members.contains(&live.query.member)
        {
            live.is_woken = true;
            self.read_live();
        }
    }

    /// The page has been checked like any other.
    pub fn take_live_reply(&mut self, call: CallId, reply: &Reply) {
        let is_own = |live: &&mut LiveFollower| live.call.is_some_and(|it| it.0 == call);
        let Some(live) = self.readers.live.as_mut().filter(is_own) else { return };
        live.call = None;
        for reply in reply.items() {
            let Reply::Feed(page) = reply else {
                live.node = None;
                return;
            };
            self.trace.coverage.note_if(!page.postings.is_empty(), Seen::LivePage);
            live.postings += page.postings.len();
            live.notices += page.notices.len();
            live.query.after = page.next.clone();
        }
        live.is_woken |= matches!(reply.items().last(), Some(Reply::Feed(last)) if last.more);
        self.read_live();
    }

    /// How many postings the followed member has in the committed logs.
    pub fn postings_to_follow(&self) -> usize {
        let member = self.live_follower().query.member;
        let all = self.partitions().flat_map(|it| postings(self.invariants.reference(it)));
        all.filter(|it| it.member == member).count()
    }

    /// Checks that the follower catches up and then keeps up, and ends it. The cluster must be healthy and under load.
    pub fn finish_live_feed(&mut self) {
        let Some(live) = &mut self.readers.live else { return };
        // Its node may have restarted, which would have broken a real stream.
        (live.node, live.is_stalled, live.query.limit) = (None, false, 1000);
        for _ in 0..2 {
            let (committed, mut since) = (self.postings_to_follow(), self.now);
            while self.live_follower().postings < committed {
                if self.live_follower().node.is_none() {
                    self.keep_following();
                    since = self.now;
                }
                check!(self.now < since + LAG_MAX, "a live feed has not been woken");
                self.run(ms(10));
            }
            self.run(ms(30));
        }
        self.readers.live = None;
    }

    fn read_live(&mut self) {
        let Some(live) = &self.readers.live else { return };
        let is_due = live.is_woken && live.call.is_none() && !live.is_stalled;
        let Some(node) = live.node.filter(|&it| is_due && self.is_of_active(it)) else { return };
        let (query, pace) = (live.query.clone(), live.pace);
        let call = self.call(node, Caller::Member(query.member), Call::LiveFeed(query, pace));
        if let Some(live) = &mut self.readers.live {
            (live.call, live.is_woken) = (Some((call, self.now)), false);
        }
    }
}
