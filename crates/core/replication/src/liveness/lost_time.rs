//! Notices that this process has lost time, which is all that shows of some reverts.
//!
//! A machine that goes back to a snapshot with its memory sees just what it would see after a freeze.
//! In both cases its peers have run for longer than it has. So each packet says how long its sender has
//! run, and a process that has fallen behind begins again, as if it had crashed.
//!
//! That costs availability, because a crashed node may have to wait for absent ones. So if the machine cannot be
//! reverted unnoticed, a freeze that its own clock has measured is excused, and the process goes on as after a cut.
//! Time that only the peers have seen pass still counts there. The process may have been restored from a checkpoint of
//! its memory, or from a hibernation image, and its clock then goes on from where it was.
//!
//! A wrong clock can only cause a needless restart recovery, or fail to cause one. So that it cannot
//! cause them for ever, a clock that is ahead again and again is ignored until it has kept in step for a while.
//!
//! See "A process that has lost time" in docs/design/replication.md.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::answer::Stamp;
use crate::liveness::clock::{Clock, LOST_TIME_MAX, Time};
use crate::packet::Packet;
use crate::topology::NodeId;

/// Sound clocks differ by less than one part in this many.
const DRIFT: u32 = 1000;
/// How often in a row one clock is believed. Once would not do, because taking a snapshot may pause a
/// machine, and the snapshot would then hold a process that ignores that clock.
const BELIEVED_MAX: u32 = 5;
/// How long a clock must keep in step to end such a row. Restart recovery takes far less.
const IN_STEP_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LostTime {
    /// The last round trip of this incarnation with each data peer.
    round_trips: BTreeMap<NodeId, RoundTrip>,
    /// When each node's clock, this one's included, last said that this process had lost time, and how
    /// often in a row.
    last_ahead: BTreeMap<NodeId, (Time, u32)>,
    /// When the last excused freeze ended.
    thawed_at: Time,
}

struct RoundTrip {
    incarnation: u64,
    echoed: Stamp,
    /// How long this process had run when the round trip began, and the peer when it answered. The
    /// first is the earlier moment, so no delay of a packet can look like lost time.
    ours: Duration,
    theirs: Duration,
}

impl LostTime {
    /// Records a heartbeat from a peer's accepted incarnation, which echoes this stamp of ours.
    pub fn note_echo(&mut self, from: NodeId, packet: &Packet, echoed: Stamp, clock: &Clock) {
        // A round trip that began before an excused freeze would make that freeze look like lost time after all.
        let latest = self.round_trip(from, packet).map_or(Stamp::ZERO, |it| it.echoed);
        if echoed > latest && echoed >= self.thawed_at {
            let ours = clock.ran_for().saturating_sub(clock.now().saturating_sub(echoed));
            let (incarnation, theirs) = (packet.from_incarnation, packet.ran_for);
            self.round_trips.insert(from, RoundTrip { incarnation, echoed, ours, theirs });
        }
    }

    fn round_trip(&self, from: NodeId, packet: &Packet) -> Option<&RoundTrip> {
        self.round_trips.get(&from).filter(|it| it.incarnation == packet.from_incarnation)
    }

    /// How much longer the sender has run than this process since their last round trip, if that is over
    /// the limit.
    pub fn shown_by(&self, from: NodeId, packet: &Packet, clock: &Clock) -> Option<Duration> {
        let since = self.round_trip(from, packet)?;
        let ours = clock.ran_for() - since.ours;
        let lost = packet.ran_for.saturating_sub(since.theirs).saturating_sub(ours);
        (lost > LOST_TIME_MAX + ours / DRIFT).then_some(lost)
    }

    /// Allows every peer to have run for as much longer as this process has just been frozen.
    pub fn excuse(&mut self, freeze: Duration, now: Time) {
        self.round_trips.values_mut().for_each(|it| it.theirs += freeze + freeze / DRIFT);
        self.thawed_at = now;
    }

    /// Records that the clock of `node` shows lost time, and returns whether to believe it.
    pub fn believes(&mut self, node: NodeId, now: Time) -> bool {
        let (last, count) = self.last_ahead.entry(node).or_default();
        *count = if now < *last + IN_STEP_FOR { count.saturating_add(1) } else { 1 };
        *last = now;
        *count <= BELIEVED_MAX
    }

    /// Restart recovery makes up for all the time that has been lost so far.
    pub fn begin_again(&mut self) {
        self.round_trips.clear();
    }
}
