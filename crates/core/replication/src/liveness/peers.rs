//! What this node knows about one peer: its incarnation, whether it is alive, and its last
//! heartbeat.
//!
//! A peer is alive only while heartbeats complete round trips, so a link that works in one
//! direction looks broken from both ends.
//!
//! Invariant: the accepted incarnation is only ever replaced by a later one. Otherwise a delayed
//! packet could revive an old incarnation, along with votes and acknowledgements that the peer has
//! since forgotten. Incarnations are random numbers, so their order is proved by an echo: an
//! earlier one had stopped before the current one was accepted, and cannot echo a heartbeat that
//! was sent after that.

use std::time::Duration;

use crate::liveness::clock::Time;
use crate::packet::{Echo, Heartbeat, Stamp};
use crate::topology::{NODES_MAX, NodeId};

#[derive(Default)]
pub struct Peer {
    pub incarnation: u64,
    /// The last stamp that we had sent when we accepted `incarnation`.
    accepted_after: Stamp,
    /// The heartbeat to echo, even if its incarnation is not accepted yet: the incarnation, the
    /// stamp and the time of arrival.
    heard: (u64, Stamp, Time),
    /// The newest of our stamps that the peer has echoed. `echoed_at` is when that echo arrived.
    echoed: Stamp,
    echoed_at: Option<Time>,
    /// The last stamp that we had sent when a third node named a different incarnation of this
    /// peer, which may be later than the accepted one.
    pub doubted_after: Stamp,
    /// `Packet::incarnations_accepted` of the packet that carried `heartbeat`.
    incarnations_accepted: u64,
    pub round_trip: Duration,
    /// The topology version in the peer's last packet.
    pub version: u64,
    /// The peer's newest heartbeat that was addressed to our current incarnation.
    pub heartbeat: Option<Box<Heartbeat>>,
}

impl Peer {
    /// Records a heartbeat from any incarnation, so that we echo it. Returns whether the
    /// incarnation differs from that of the previous heartbeat.
    pub fn hear(&mut self, incarnation: u64, stamp: Stamp, now: Time) -> bool {
        let surprise = incarnation != self.heard.0;
        if surprise || stamp > self.heard.1 {
            self.heard = (incarnation, stamp, now);
        }
        surprise
    }

    pub fn echo(&self, now: Time) -> Echo {
        let (incarnation, stamp, heard_at) = self.heard;
        Echo { incarnation, stamp, held: now - heard_at }
    }

    /// Whether an incarnation that echoes this stamp of ours must be later than the accepted one.
    pub fn is_superseded_by(&self, echoed: Stamp) -> bool {
        echoed > self.accepted_after
    }

    pub fn accept_incarnation(&mut self, incarnation: u64, last_stamp: Stamp) {
        *self = Self {
            incarnation,
            accepted_after: last_stamp,
            heard: self.heard,
            doubted_after: self.doubted_after,
            version: self.version,
            ..Self::default()
        };
    }

    /// Records a heartbeat from the accepted incarnation. Returns the incarnations that it lists
    /// and that the previous heartbeat did not.
    pub fn take(
        &mut self,
        heartbeat: Box<Heartbeat>,
        echoed: Stamp,
        incarnations_accepted: u64,
        now: Time,
    ) -> Vec<(NodeId, u64)> {
        if self.heartbeat.as_ref().is_some_and(|newest| newest.stamp >= heartbeat.stamp) {
            return Vec::new();
        }
        if echoed > self.echoed {
            // The estimate falls at once and rises slowly, so that it reflects the network's
            // latency and not the last stall.
            let sample = now.saturating_sub(echoed + heartbeat.echo.held);
            let risen = self.round_trip + sample.saturating_sub(self.round_trip) / 16;
            self.round_trip = if self.echoed_at.is_some() { sample.min(risen) } else { sample };
            (self.echoed, self.echoed_at) = (echoed, Some(now));
        }
        let before = self.heartbeat.as_ref().map_or(&[][..], |last| &last.incarnations);
        let named = (1..=NODES_MAX as u8).map(NodeId).zip(heartbeat.incarnations.iter().copied());
        let news = named.filter(|&(node, incarnation)| {
            incarnation != 0 && before.get(usize::from(node.0) - 1) != Some(&incarnation)
        });
        let news = news.collect();
        (self.heartbeat, self.incarnations_accepted) = (Some(heartbeat), incarnations_accepted);
        news
    }

    /// Whether an acknowledgement or a vote from this peer may count towards a quorum.
    ///
    /// We must already have seen every incarnation that the peer had accepted when it sent the
    /// message. The peer must also have completed a round trip since its own incarnation was last
    /// doubted. `Replicator::compare_incarnation` describes the lost commit that this prevents.
    pub fn may_be_counted(&self, incarnations_accepted: u64) -> bool {
        incarnations_accepted <= self.incarnations_accepted && self.echoed > self.doubted_after
    }

    pub fn answered_within(&self, wait: Duration, now: Time) -> bool {
        self.echoed_at.is_some_and(|at| now < at + wait)
    }
}
