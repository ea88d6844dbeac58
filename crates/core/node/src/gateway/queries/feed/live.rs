//! What a gateway keeps for live feeds: the newest records of this node's replicas, and whom to wake for them.
//!
//! A follower gets its pages by making calls, so every page passes all the checks of a call, and a follower that does
//! not read costs nothing. Between two calls it waits for [`Effect::FeedsGrew`], and the next is answered from memory.
//!
//! Invariant: after a page that says there is no more, its member is woken when there is. If any part of that page
//! needed a scan, as it does for a partition on another machine, the member is woken at the next tick instead.

use std::mem;

use ledger::{
    FeedCursor, FeedNews, FeedRequest, FeedScanResult, FeedTail, MemberId, PartitionId, Placement,
};

use crate::gateway_handover::GatewayView;
use crate::{Bounds, Effect, Time};

/// A feed that nobody has read for this long is forgotten.
const UNREAD_FOR: Time = Time::from_secs(5);

pub(crate) struct LiveFeeds {
    tails: Vec<FeedTail>,
    /// The members to wake now, and at the next tick.
    woken: Vec<MemberId>,
    polled: Vec<MemberId>,
    next_sweep: Time,
}

impl LiveFeeds {
    pub fn new(placement: Placement, bounds: &Bounds) -> Self {
        let bytes = bounds.feed_tail_bytes / placement.all().count();
        let tails = placement.all().map(|partition| FeedTail::new(partition, bytes)).collect();
        Self { tails, woken: Vec::new(), polled: Vec::new(), next_sweep: Time::ZERO }
    }

    pub fn take(&mut self, partition: PartitionId, news: FeedNews) {
        self.tails[partition.index()].take(news, &mut self.woken);
    }

    /// This node's replica may have fallen behind, or have moved away.
    pub fn nearest_changed(&mut self, changed: &[PartitionId]) {
        changed.iter().for_each(|it| self.tails[it.index()].clear(&mut self.woken));
    }

    pub fn awaits_a_tick(&self) -> bool {
        !self.polled.is_empty()
    }

    pub fn tick(&mut self, now: Time) {
        self.woken.append(&mut self.polled);
        if now >= self.next_sweep {
            self.next_sweep = now + UNREAD_FOR;
            self.tails.iter_mut().for_each(|tail| tail.sweep(&mut self.woken));
        }
    }

    pub fn wake_followers(&mut self, effects: &mut Vec<Effect>) {
        if !self.woken.is_empty() {
            self.woken.sort_unstable();
            self.woken.dedup();
            effects.push(Effect::FeedsGrew(mem::take(&mut self.woken)));
        }
    }

    pub(super) fn items_after(
        &self,
        partition: PartitionId,
        member: MemberId,
        after: FeedCursor,
    ) -> Option<u64> {
        self.tails[partition.index()].items_after(member, after)
    }

    /// A tail serves only while its replica is the one that answers here. News that a feed is followed can come
    /// after the news that another replica answers, and that feed would then stand still with this node's.
    pub(super) fn read(
        &mut self,
        partition: PartitionId,
        request: FeedRequest,
        view: &GatewayView,
    ) -> Option<FeedScanResult> {
        let tail =
            Some(&mut self.tails[partition.index()]).filter(|_| view.is_local[partition.index()]);
        let result = tail.and_then(|it| it.read(request));
        if result.is_none() && self.polled.last() != Some(&request.member) {
            self.polled.push(request.member);
        }
        result
    }
}
