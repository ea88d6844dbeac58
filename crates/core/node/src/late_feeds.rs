//! Keeps the ledger from granting a hold that it cannot show to the payee in time.
//!
//! A payee learns of a hold from its live feed. If that feed is far behind, the hold would expire unseen, and the
//! payment would fail for good. So a new hold gets `retry` instead, which also gives the feed room to catch up.
//!
//! Each gateway notes how far the feeds that it serves have got, and every node tells the others. For each member only
//! the furthest place counts, so a second feed that replays history refuses nothing. And that place counts as late only
//! while its reader keeps asking, and takes its pages as fast as they come. A bank that is silent or slow therefore
//! refuses nothing either, and its holds expire as the scheme intends.
//!
//! A wrong or lost report can only cost time, or let a hold expire. It never changes an answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::{AccountId, Command, MemberId, PaymentRequest, Timestamp};
use replication::Topology;
use service::Status;

use crate::message::FeedPlace;
use crate::outbox::Outbox;
use crate::{Message, Time};

/// A hold is refused while its payee's feed is behind by more than one part in this many of the hold's time. The
/// rest is for the payee's own checks, for its post, and for the lag to grow before the refusals take effect.
const PARTS_OF_A_HOLD: u64 = 4;
/// A feed that is behind by less than this is not late. A burst is enough for that.
const LAG_MIN_MS: u64 = 500;
/// A feed that has had no page for this long is taken for silent. It is longer than a call may take.
const SILENT_AFTER: Time = Time::from_secs(2);

/// The members whose feeds are late, as the gateway is told of them.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct LateFeeds {
    /// The ledger's time, about.
    now: Timestamp,
    lags_ms: Arc<BTreeMap<MemberId, u64>>,
}

/// A new hold that would be refused if its payee were one of those members.
#[derive(Clone, Copy)]
pub(crate) struct HoldAtRisk {
    pub payee: AccountId,
    tolerated_lag_ms: u64,
}

impl LateFeeds {
    /// Returns `None` unless the command is a hold for which some feed is too late.
    pub fn at_risk(&self, command: &Command) -> Option<HoldAtRisk> {
        let PaymentRequest::Step(request) = command.payment()? else { return None };
        let expires = request.step.expires_if_held_at(self.now)?;
        // A hold that is past its deadline gets its final decline.
        let lasts_ms = expires.0.checked_sub(self.now.0).filter(|&it| it > 0)?;
        let payee = request.step.payment.legs.first().credit;
        let hold = HoldAtRisk { payee, tolerated_lag_ms: lasts_ms / PARTS_OF_A_HOLD };
        self.lags_ms.values().any(|&lag| lag > hold.tolerated_lag_ms).then_some(hold)
    }

    /// `owner` is the member that has the payee's account.
    pub fn refuses(&self, hold: HoldAtRisk, owner: Option<MemberId>) -> bool {
        owner.and_then(|it| self.lags_ms.get(&it)).is_some_and(|&lag| lag > hold.tolerated_lag_ms)
    }
}

/// What this node has heard of every member's feeds.
#[derive(Default)]
pub(crate) struct FeedWatch {
    /// Each member's furthest place, and when it was reported.
    furthest: BTreeMap<MemberId, (FeedPlace, Time)>,
    /// It is `None` while no feed is late, which is nearly always.
    late: Option<LateFeeds>,
}

impl FeedWatch {
    /// Sends the places to every data node, and to itself.
    pub fn announce(places: Vec<(MemberId, FeedPlace)>, topology: &Topology, outbox: &mut Outbox) {
        for node in topology.nodes().filter(|&node| node != topology.witness()) {
            outbox.send(node, Message::FeedPlaces(places.clone()));
        }
    }

    /// If a late feed is only a replay, this node tells the others how far that member has got before. One that has
    /// restarted since would otherwise take the replay for the member's furthest feed, and refuse its holds.
    pub fn hear(
        &mut self,
        places: Vec<(MemberId, FeedPlace)>,
        topology: &Topology,
        outbox: &mut Outbox,
    ) {
        let mut reminders = Vec::new();
        for (member, place) in places {
            let furthest = self.furthest.entry(member).or_insert((place, outbox.now));
            let (reached, is_late) = (furthest.0.reached, place.lag_ms >= LAG_MIN_MS);
            // A reminder has no lag. So it causes no further one, and does not replace the report that it repeats.
            if place.reached > reached || place.reached == reached && is_late {
                *furthest = (place, outbox.now);
            } else if is_late {
                reminders.push((member, FeedPlace { reached, lag_ms: 0 }));
            }
        }
        if !reminders.is_empty() {
            Self::announce(reminders, topology, outbox);
        }
    }

    /// Call it at each tick.
    pub fn review(&mut self, ledger_time: Timestamp, now: Time) {
        let lag = |(&member, &(place, heard)): (&MemberId, &(FeedPlace, Time))| {
            let is_late = place.lag_ms >= LAG_MIN_MS && now < heard + SILENT_AFTER;
            is_late.then_some((member, place.lag_ms))
        };
        let lags_ms: BTreeMap<_, _> = self.furthest.iter().filter_map(lag).collect();
        self.late =
            (!lags_ms.is_empty()).then(|| LateFeeds { now: ledger_time, lags_ms: lags_ms.into() });
    }

    pub fn late(&self) -> Option<&LateFeeds> {
        self.late.as_ref()
    }

    pub fn add_to(&self, status: &mut Status) {
        let lags = self.late.iter().flat_map(|it| it.lags_ms.iter());
        status.set_late_feeds(lags.map(|(member, &lag)| (member.get(), lag)).collect());
    }
}
