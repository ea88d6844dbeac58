//! Proof that a site which serves alone is still in contact with the witness or the other site.
//!
//! Every commit of such a site waits for the witness, but a stored outcome or a page of a feed needs no
//! commit. During a cut, only the side that has the witness may answer. And an operator may have given this site up and recovered the ledger
//! elsewhere, after which all that it reads is stale. So a node of that site answers a call only after
//! a round trip that began after the call arrived, to the witness or to every machine of the other site.
//! One machine is enough once that site votes again.
//! A recovery converts the witness and its survivors, and they then never answer. The failure detector
//! could not ensure that, because it notices a cut late.
//!
//! The other site must answer nothing during a cut, although it learns outcomes through the witness. So its nodes
//! likewise wait for a round trip to some machine of the site that holds the grant.
//!
//! The round trip runs beside the commit, and needs no disk at the other end. All the calls that
//! arrive within `PING_EVERY` share one.
//!
//! See "Contact while a site serves alone" in docs/design/replication.md.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Replicator;
use crate::liveness::clock::{TICK, Time};
use crate::packet::Body;
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;

const PING_EVERY: Duration = Duration::from_millis(1);
/// A ping that has had no answer for this long is repeated.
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
    /// The newest ping that each machine of the other site has answered.
    answered_by: BTreeMap<NodeId, u64>,
}

impl Replicator {
    /// Called as a call arrives. Returns the first ping that can be sent after it.
    pub fn next_ping(&mut self) -> Ping {
        self.contact.wanted = self.contact.sent + 1;
        Ping(self.contact.wanted)
    }

    /// The calls that were given this ping, or an earlier one, may be answered. That is every call
    /// unless a site holds the grant, because a commit is then in both sites.
    pub fn confirmed_ping(&self) -> Ping {
        let needs_contact = !self.is_witness() && self.cluster.grant().holder().is_some();
        Ping(if needs_contact { self.contact.answered } else { u64::MAX })
    }

    /// The nodes whose answer to a ping would count.
    fn ping_targets(&self) -> NodeSet {
        let cluster = &self.cluster;
        match cluster.is_excluded(cluster.me()) {
            true => cluster.alive_outside() & cluster.other_site(),
            false => cluster.contacts(),
        }
    }

    /// Whether this site holds the grant, and this node reaches neither the witness nor all of the other site.
    pub fn is_isolated(&self) -> bool {
        self.cluster.is_isolated()
    }

    pub(super) fn ping_due(&self) -> Option<Time> {
        let Contact { wanted, sent, sent_at, .. } = self.contact;
        (self.confirmed_ping() < Ping(wanted) && !self.ping_targets().is_empty())
            .then(|| sent_at + if sent < wanted { PING_EVERY } else { REPEAT_AFTER })
    }

    pub(super) fn ping_if_due(&mut self) {
        let now = self.cluster.now();
        if self.ping_due().is_none_or(|due| now < due) {
            return;
        }
        let targets = self.ping_targets();
        let (cluster, contact) = (&mut self.cluster, &mut self.contact);
        (contact.sent, contact.sent_at) = (contact.sent + 1, now);
        targets.iter().for_each(|peer| cluster.send_body(peer, Body::Ping(contact.sent)));
    }

    pub(super) fn take_pong(&mut self, from: NodeId, number: u64) {
        let (contact, other_site) = (&mut self.contact, self.cluster.other_site());
        if number > contact.sent {
            return;
        }
        let is_enough = match self.cluster.is_excluded(self.cluster.me()) {
            true => other_site.has(from),
            false => {
                from == self.cluster.witness()
                    || other_site.has(from) && self.cluster.does_other_site_vote()
            }
        };
        if is_enough {
            contact.answered = contact.answered.max(number);
        } else if other_site.has(from) {
            let newest = contact.answered_by.entry(from).or_default();
            *newest = number.max(*newest);
            let by_all = other_site.iter().map(|it| contact.answered_by.get(&it).copied()).min();
            contact.answered = contact.answered.max(by_all.flatten().unwrap_or(0));
        }
    }
}
