//! Proof that a site which serves alone is still in contact with the witness or the other site.
//!
//! Three local voters commit without the witness. But during a cut, only the side that has the
//! witness may accept transfers. And an operator may have given this site up and recovered the ledger
//! elsewhere, after which all that it reads is stale. So a node of that site answers a call only after
//! a round trip to one of those two, which began after the call arrived. The failure detector could
//! not ensure that, because it notices a cut late.
//!
//! The round trip runs beside the commit, and needs no disk at the other end. All the calls that
//! arrive within `PING_EVERY` share one.
//!
//! See "Contact while a site serves alone" in docs/design/replication.md.

use std::time::Duration;

use super::Replicator;
use crate::liveness::clock::{TICK, Time};
use crate::packet::Body;
use crate::topology::{Location, NodeId};

const PING_EVERY: Duration = Duration::from_millis(1);
/// A ping that has had no answer for this long is repeated, to every node outside the site.
const REPEAT_AFTER: Duration = TICK.saturating_mul(2);

/// Identifies a ping of this incarnation. Later pings have greater numbers.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct Ping(u64);

impl Ping {
    /// What is confirmed while no call needs a ping.
    pub const ALL: Self = Self(u64::MAX);
}

#[derive(Default)]
pub(super) struct Contact {
    /// The newest ping that a call waits for, that has been sent, and that has been answered.
    wanted: u64,
    sent: u64,
    answered: u64,
    sent_at: Time,
}

impl Replicator {
    /// Called as a call arrives. Returns the first ping that can be sent after it.
    pub fn next_ping(&mut self) -> Ping {
        self.contact.wanted = self.contact.sent + 1;
        Ping(self.contact.wanted)
    }

    /// The calls that were given this ping, or an earlier one, may be answered. That is every call
    /// unless this site holds the grant, because a commit is then in both sites.
    pub fn confirmed_ping(&self) -> Ping {
        let serves_alone = self.cluster.is_holder(self.cluster.me());
        Ping(if serves_alone { self.contact.answered } else { u64::MAX })
    }

    /// Whether this site holds the grant, and this node reaches neither the witness nor the other site.
    pub fn is_isolated(&self) -> bool {
        self.cluster.is_isolated()
    }

    pub(super) fn ping_due(&self) -> Option<Time> {
        let Contact { wanted, sent, sent_at, .. } = self.contact;
        (self.confirmed_ping() < Ping(wanted) && !self.is_isolated())
            .then(|| sent_at + if sent < wanted { PING_EVERY } else { REPEAT_AFTER })
    }

    pub(super) fn ping_if_due(&mut self) {
        let now = self.cluster.now();
        if self.ping_due().is_none_or(|due| now < due) {
            return;
        }
        let (cluster, contact) = (&mut self.cluster, &mut self.contact);
        let outside = cluster.alive_outside();
        let witness = outside & cluster.topology().at(Location::Witness);
        let nearest = (outside & cluster.peers.fresh())
            .iter()
            .min_by_key(|&node| cluster.peers.get(node).round_trip);
        let is_repeated = contact.sent >= contact.wanted;
        let peers = match nearest {
            Some(nearest) if !is_repeated => witness.with(nearest),
            _ => outside,
        };
        (contact.sent, contact.sent_at) = (contact.sent + 1, now);
        peers.iter().for_each(|peer| cluster.send_body(peer, Body::Ping(contact.sent)));
    }

    pub(super) fn take_pong(&mut self, from: NodeId, number: u64) {
        let is_outside = self.cluster.site_of(from) != self.cluster.site_of(self.cluster.me());
        if is_outside && number <= self.contact.sent {
            self.contact.answered = self.contact.answered.max(number);
        }
    }
}
