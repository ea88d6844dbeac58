//! Admission control and backpressure: shares a node's capacity among its callers, and sheds a
//! flood before the node has spent anything on it.
//!
//! Members differ in size a thousandfold, so there is no fixed quota. A caller may have calls in
//! the node in proportion to the room that is still free: most of it when alone, and less the more
//! others need.
//! Invariant: however many callers flood, room is left for one that has little in hand.
//!
//! This decides only whether a call gets in. The gateway's turns decide when it starts.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use config::Limit;
use service::RetryReason;
use wire::IN_FLIGHT_MAX;

/// A caller that holds less than one part in this many is not to blame for a full node.
const MODEST_PARTS: usize = 64;
/// A member that has been quiet may send this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);

/// They are counted apart, so that a member's runaway lookups do not stop its own payments.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Kind {
    Transfer,
    Read,
}

impl Kind {
    /// How many times the free room one caller may hold: alone, that is four fifths of it all, or a
    /// half.
    fn boldness(self) -> usize {
        match self {
            Self::Transfer => 4,
            Self::Read => 1,
        }
    }
}

/// The node's room for calls.
#[derive(Debug)]
pub(crate) struct Capacity {
    size: usize,
    held: AtomicUsize,
    opened: Instant,
}

impl Capacity {
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self { size, held: 0.into(), opened: Instant::now() })
    }
}

/// One caller's use of the room, over all its connections.
#[derive(Debug)]
pub(crate) struct Share {
    room: Arc<Capacity>,
    /// By kind.
    held: [AtomicUsize; 2],
    rates: [Rate; 2],
}

impl Share {
    pub fn new(room: Arc<Capacity>) -> Self {
        Self { room, held: Default::default(), rates: Default::default() }
    }

    pub fn limit(&self, limit: Limit) {
        self.rates[Kind::Transfer as usize].set(limit.transfers_per_s);
        self.rates[Kind::Read as usize].set(limit.reads_per_s);
    }

    /// Two threads may both take the last place. The bounds are not so fine that it matters.
    fn enter(&self, kind: Kind, weight: usize) -> Result<(), RetryReason> {
        let (room, own) = (&self.room, &self.held[kind as usize]);
        let (held, free) = (own.load(Relaxed), room.size.saturating_sub(room.held.load(Relaxed)));
        if held >= free * kind.boldness() {
            let is_modest = held < room.size / MODEST_PARTS;
            return Err(if is_modest { RetryReason::Overloaded } else { RetryReason::RateLimited });
        }
        if !self.rates[kind as usize].admits(|| room.opened.elapsed()) {
            return Err(RetryReason::RateLimited);
        }
        own.fetch_add(weight, Relaxed);
        room.held.fetch_add(weight, Relaxed);
        Ok(())
    }

    fn leave(&self, kind: Kind, weight: usize) {
        self.held[kind as usize].fetch_sub(weight, Relaxed);
        self.room.held.fetch_sub(weight, Relaxed);
    }
}

/// An operator's limit: a token bucket, kept as the time at which it will be full again.
#[derive(Debug, Default)]
struct Rate {
    /// Zero if there is no limit.
    nanos_per_call: AtomicU64,
    full_at_nanos: AtomicU64,
}

impl Rate {
    fn set(&self, per_second: Option<NonZeroU32>) {
        let gap = per_second.map_or(Duration::ZERO, |calls| Duration::from_secs(1) / calls.get());
        self.nanos_per_call.store(gap.as_nanos() as u64, Relaxed);
    }

    fn admits(&self, clock: impl FnOnce() -> Duration) -> bool {
        let cost = self.nanos_per_call.load(Relaxed);
        cost == 0 || {
            let now = clock().as_nanos() as u64;
            let spend = |full_at: u64| {
                Some(full_at.max(now) + cost)
                    .filter(|&later| later <= now + BURST.as_nanos() as u64)
            };
            self.full_at_nanos.fetch_update(Relaxed, Relaxed, spend).is_ok()
        }
    }
}

/// One connection's use of its caller's share.
#[derive(Debug)]
pub(crate) struct Allowance {
    share: Arc<Share>,
    uncollected: AtomicUsize,
}

impl Allowance {
    pub fn new(share: Arc<Share>) -> Arc<Self> {
        Arc::new(Self { share, uncollected: 0.into() })
    }

    pub fn admit(self: &Arc<Self>, kind: Kind, weight: usize) -> Result<Permit, RetryReason> {
        if self.uncollected.load(Relaxed) >= IN_FLIGHT_MAX {
            return Err(RetryReason::RateLimited);
        }
        self.share.enter(kind, weight)?;
        self.uncollected.fetch_add(weight, Relaxed);
        Ok(Permit { allowance: self.clone(), weight, in_node: Some(kind) })
    }
}

/// A call counts against its caller until it is answered, and against its connection until this is
/// dropped. So a client that stops reading holds up only that connection.
#[derive(Debug)]
pub(crate) struct Permit {
    allowance: Arc<Allowance>,
    weight: usize,
    in_node: Option<Kind>,
}

impl Permit {
    pub fn answered(&mut self) {
        if let Some(kind) = self.in_node.take() {
            self.allowance.share.leave(kind, self.weight);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.answered();
        self.allowance.uncollected.fetch_sub(self.weight, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn newcomer(room: &Arc<Capacity>) -> Arc<Allowance> {
        Allowance::new(Share::new(room.clone()).into())
    }

    #[test]
    fn ten_floods_at_once_leave_room_for_a_modest_member() {
        let room = Capacity::new(16_384);
        let floods: Vec<_> = (0..10).map(|_| newcomer(&room)).collect();
        let turns = floods.iter().cycle().take(100_000);
        let tickets: Vec<_> =
            turns.filter_map(|flood| flood.admit(Kind::Transfer, 1).ok()).collect();
        assert_eq!(floods[0].admit(Kind::Transfer, 1).unwrap_err(), RetryReason::RateLimited);

        let modest = newcomer(&room);
        assert!(
            std::iter::from_fn(|| modest.admit(Kind::Transfer, 1).ok()).collect::<Vec<_>>().len()
                > 300
        );
        drop(tickets);
        assert_eq!(room.held.load(Relaxed), 0);
    }

    #[test]
    fn a_rate_lets_in_a_seconds_worth_at_once_and_then_keeps_to_its_pace() {
        let rate = Rate::default();
        rate.set(NonZeroU32::new(100));
        let admitted_at =
            |ms| (0..1_000).filter(|_| rate.admits(|| Duration::from_millis(ms))).count();
        assert_eq!([0, 5, 10, 510, 60_000].map(admitted_at), [100, 0, 1, 50, 100]);
        rate.set(None);
        assert_eq!(admitted_at(60_000), 1_000);
    }
}
