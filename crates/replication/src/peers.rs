//! What this node knows of one other: its boot, whether it is alive, and its last word.
//!
//! Only a round trip counts as life, so a one-way cut looks dead from both ends.
//! Invariant: the accepted boot only ever moves to a later one, although boots are random numbers. An
//! earlier boot was dead before the present one was accepted, so it cannot echo a ping sent since.

use std::time::Duration;

use crate::clock::Time;
use crate::packet::{Echo, Ping, Stamp};
use crate::topology::{NODES_MAX, NodeId};

#[derive(Default)]
pub struct Peer {
    pub boot: u64,
    /// Our last stamp before that boot was accepted.
    accepted_after: Stamp,
    /// The ping to echo, even if its boot is not accepted yet: the boot, the stamp and when it came.
    heard: (u64, Stamp, Time),
    /// The newest of our stamps that it has echoed, and when that news came.
    echoed: Stamp,
    echoed_at: Option<Time>,
    /// Our last stamp before another node named a boot of this peer that may be later than the accepted one.
    pub doubted_after: Stamp,
    /// The count in the packet that brought `ping`.
    boots_accepted: u64,
    pub round_trip: Duration,
    /// Of its topology, in the last packet.
    pub version: u64,
    /// Its newest ping that was addressed to our present boot.
    pub ping: Option<Box<Ping>>,
}

impl Peer {
    /// Notes a ping from any boot, so that it is echoed. Returns whether that boot is a surprise.
    pub fn hear(&mut self, boot: u64, stamp: Stamp, now: Time) -> bool {
        let surprise = boot != self.heard.0;
        if surprise || stamp > self.heard.1 {
            self.heard = (boot, stamp, now);
        }
        surprise
    }

    pub fn echo(&self, now: Time) -> Echo {
        let (boot, stamp, heard_at) = self.heard;
        Echo { boot, stamp, held: now - heard_at }
    }

    /// Whether a boot that echoes this stamp of ours must be later than the accepted one.
    pub fn is_superseded_by(&self, echoed: Stamp) -> bool {
        echoed > self.accepted_after
    }

    pub fn accept_boot(&mut self, boot: u64, last_stamp: Stamp) {
        *self = Self {
            boot,
            accepted_after: last_stamp,
            heard: self.heard,
            doubted_after: self.doubted_after,
            version: self.version,
            ..Self::default()
        };
    }

    /// Takes in a ping between the two accepted boots. Returns the boots that it names for the first time.
    pub fn take(
        &mut self,
        ping: Box<Ping>,
        echoed: Stamp,
        boots_accepted: u64,
        now: Time,
    ) -> Vec<(NodeId, u64)> {
        if self.ping.as_ref().is_some_and(|newest| newest.stamp >= ping.stamp) {
            return Vec::new();
        }
        if echoed > self.echoed {
            // Falls at once and rises slowly, so that it tells the distance and not the last stall.
            let sample = now.saturating_sub(echoed + ping.echo.held);
            let risen = self.round_trip + sample.saturating_sub(self.round_trip) / 16;
            self.round_trip = if self.echoed_at.is_some() { sample.min(risen) } else { sample };
            (self.echoed, self.echoed_at) = (echoed, Some(now));
        }
        let before = self.ping.as_ref().map_or(&[][..], |last| &last.boots);
        let named = (1..=NODES_MAX as u8).map(NodeId).zip(ping.boots.iter().copied());
        let news =
            named.filter(|&(node, boot)| boot != 0 && before.get(usize::from(node.0) - 1) != Some(&boot));
        let news = news.collect();
        (self.ping, self.boots_accepted) = (Some(ping), boots_accepted);
        news
    }

    /// Whether an acknowledgement or a vote may be counted. We must have seen the boots that the peer had
    /// accepted when it sent it, and the peer must have completed a round trip since its own boot was doubted.
    pub fn may_be_counted(&self, boots_accepted: u64) -> bool {
        boots_accepted <= self.boots_accepted && self.echoed > self.doubted_after
    }

    pub fn answered_within(&self, wait: Duration, now: Time) -> bool {
        self.echoed_at.is_some_and(|at| now < at + wait)
    }
}
