//! Chooses the time that a leader writes into its log entries, from the wall clocks of the data
//! nodes.
//!
//! The ledger's time never goes back, so one entry with a time far in the future would spoil every
//! settlement time until then. A leader therefore compares its clock with the others, which arrive
//! in their `Progress` messages.
//!
//! Invariant: one wrong clock, even the leader's own, puts an entry's time at most [`LEAD_MAX_MS`]
//! ahead of a right one. That needs a second clock, so a leader that has heard none has no time.
//!
//! Invariant: the same holds for one site's clocks (`estimate`), even if that site serves alone (`witness`),
//! for any number of clocks that jump while their nodes run (`steady`), and for any number that start without being
//! synchronized (`synchronized`). It also holds if both sites start with one wrong time, and the witness's clock is
//! right (`first_opinion`).
//!
//! Invariant: a leader logs no step whose outcome depends on the [`Doubt`] that it has as it chooses the
//! entry's time. A gateway's doubt only spares the caller the wait.

mod cached;
mod estimate;
mod first_opinion;
mod probes;
mod steady;
mod synchronized;
mod unchecked;
mod witness;

use std::collections::{BTreeMap, BTreeSet};

use ledger::Timestamp;
use replication::{NodeId, NodeSet};
use service::NodeStatus;

pub(crate) use self::cached::CachedClocks;
pub(crate) use self::estimate::Doubt;
use self::estimate::{Cause, Estimate, Heard, TOLERANCE_MS};
use self::first_opinion::FirstOpinion;
use self::probes::Answer;
use self::steady::{STEP_MAX_MS, SteadyClock};
use self::synchronized::Synchronization;
pub(crate) use self::unchecked::{UncheckedSteps, timing_of};
use self::witness::{Agreement, CarriedTime};
use crate::{ClockReport, Time};

/// How far a leader's time may be ahead of the median. The other clocks are read late by the time
/// that their messages take, so a leader whose own clock is right is a little ahead of them.
const LEAD_MAX_MS: u64 = 200;
/// Synchronized clocks may be this far apart, which is no reason for doubt.
const SKEW_MAX_MS: u64 = 50;
/// A reading is forgotten after this long, so that the clocks of nodes that are down do not count.
const READING_EXPIRES_AFTER: Time = Time::from_secs(1);
/// A report whose round trip took longer may have waited in a socket, or behind a cut.
pub(crate) const ROUND_TRIP_MAX: Time = Time::from_millis(LEAD_MAX_MS);
/// A slower report gives no time, but up to this it still shows whether its site agrees with the other.
const SLOW_ROUND_TRIP_MAX: Time = Time::from_secs(15);
/// The monotonic clock may have jumped if it gains more than this in one iteration. The wall clock cannot
/// tell that from a pause, because a fault in the machine's counter moves both.
const JUMP_MIN: Time = Time::from_millis(LEAD_MAX_MS);
/// How often a node asks for the witness's clock, while it needs that and otherwise.
const ASK_WITNESS_EVERY: Time = Time::from_millis(50);
const CHECK_WITNESS_EVERY: Time = Time::from_millis(400);
/// How long a node's clock must be far from the others before it warns.
const WARN_AFTER: Time = Time::from_secs(5);
/// How long a leader must be without a time before the status says so. A short gap follows any pause.
const REPORT_LACK_AFTER: Time = Time::from_secs(1);

/// The latest reading of each data node's wall clock, this node's included.
#[derive(Default)]
pub(crate) struct Clocks {
    /// It is changed to make every echo that is on its way useless.
    incarnation: u64,
    steady: Option<SteadyClock>,
    synchronization: Synchronization,
    /// The latest time that has certainly passed, and when it had.
    past: (Timestamp, Time),
    /// The latest answer to a probe from each node of the other site.
    answers: BTreeMap<NodeId, Answer>,
    own: Option<(NodeId, Reading)>,
    /// The peers' prompt reports, and the slow ones with their round trips.
    readings: BTreeMap<NodeId, Reading>,
    slow_readings: BTreeMap<NodeId, (Reading, Time)>,
    /// Some prompt report was certainly sent after this.
    reported_after: Time,
    /// The witness's last answer with its round trip, and when to ask again.
    witness: Option<(Reading, Time)>,
    ask_witness_at: Time,
    witness_to_echo: Option<ToEcho>,
    /// On the witness, the last confirmed clock that has asked. A site that restarts while it serves alone
    /// has its clocks confirmed by this, whatever the witness's own wall clock shows.
    remembered: Option<Reading>,
    agreement: Agreement,
    carried: CarriedTime,
    /// If the witness's last answer outweighs both sites, how far its clock was ahead of this node's steady one, and
    /// the round trip. It does so while its [`Agreement`] holds, and as a [`FirstOpinion`].
    agreed: Option<(i64, Time)>,
    /// How many of its answers in a row have objected to the data nodes' time. One alone may have waited in a socket.
    objections: u32,
    first_opinion: FirstOpinion,
    /// See [`ClockReport::is_confirmed`].
    is_confirmed: bool,
    /// Whether another location has contradicted this clock since it was last confirmed.
    is_contradicted: bool,
    /// When the latest question that the witness has answered was sent.
    answered_until: Time,
    /// When a jump was last taken for a correction. The witness's earlier answers are about another time.
    corrected_at: Time,
    /// Whether there was no time at the last tick, for lack of the witness's clock.
    awaits_witness: bool,
    own_site: NodeSet,
    /// Whether an entry needs the other site to commit.
    needs_other_site: bool,
    ledger_time: Timestamp,
    /// When the readings were last dropped, because the monotonic clock may have stood still. A correction clears it.
    forgot_at: Option<Time>,
    /// When a peer last began to report a wall clock that has jumped ahead.
    peer_leapt_at: Option<Time>,
    /// When the monotonic clock last jumped, or this process woke from a pause.
    jumped_at: Time,
    to_echo: BTreeMap<NodeId, ToEcho>,
    /// The peers that have yet to be sent an echo that they could accept.
    awaiting_echo: BTreeSet<NodeId>,
    /// Since when this node has led without a second clock, and the peers that say the same.
    lacking_since: Option<Time>,
    lacking_peers: BTreeSet<NodeId>,
    /// Since when this node's clock has been far from the median, and whether the log says so.
    far_since: Option<Time>,
    has_warned: bool,
}

/// The `incarnation` and `sent_at` of a peer's latest report, and when that arrived.
#[derive(Clone, Copy)]
struct ToEcho(u64, Time, Time);

impl ToEcho {
    fn of(report: ClockReport, now: Time) -> Self {
        Self(report.incarnation, report.sent_at, now)
    }

    fn at(self, now: Time) -> (u64, Time) {
        let Self(incarnation, sent_at, heard_at) = self;
        (incarnation, sent_at.saturating_add(now.saturating_sub(heard_at)))
    }
}

#[derive(Clone, Copy)]
struct Reading {
    wall_clock: Timestamp,
    steady_clock: Timestamp,
    is_confirmed: bool,
    is_synchronized: bool,
    heard_at: Time,
}

impl Reading {
    fn of(report: ClockReport, heard_at: Time) -> Self {
        let ClockReport { wall_clock, steady_clock, is_confirmed, is_synchronized, .. } = report;
        Self { wall_clock, steady_clock, is_confirmed, is_synchronized, heard_at }
    }

    fn jump_ms(&self) -> u64 {
        self.wall_clock.0.abs_diff(self.steady_clock.0)
    }

    fn has_jumped(&self) -> bool {
        self.jump_ms() > LEAD_MAX_MS
    }

    fn has_leapt(&self) -> bool {
        self.has_jumped() && self.wall_clock > self.steady_clock
    }

    fn believed(&self) -> Timestamp {
        if self.has_jumped() { self.steady_clock } else { self.wall_clock }
    }

    /// The time of this steady clock, if it agrees with another node's jump.
    fn support_for(&self, jumped: Self) -> Option<Timestamp> {
        let time = self.advanced_to(jumped.heard_at).steady_clock;
        sides_with(time.0.abs_diff(jumped.wall_clock.0), jumped.jump_ms()).then_some(time)
    }

    fn advanced_to(&self, now: Time) -> Self {
        let elapsed = now.saturating_sub(self.heard_at).as_millis() as u64;
        let [wall_clock, steady_clock] =
            [self.wall_clock, self.steady_clock].map(|it| later(it, elapsed));
        Self { wall_clock, steady_clock, heard_at: now, ..*self }
    }
}

fn later(time: Timestamp, ms: u64) -> Timestamp {
    Timestamp(time.0.saturating_add(ms))
}

/// Whether a clock at this distance from one of two times sides with it, if those are `apart_ms` apart.
fn sides_with(distance_ms: u64, apart_ms: u64) -> bool {
    distance_ms < TOLERANCE_MS.min(apart_ms / 2)
}

impl Clocks {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, ..Self::default() }
    }

    pub fn note_sites(&mut self, own_site: NodeSet, needs_other_site: bool) {
        (self.own_site, self.needs_other_site) = (own_site, needs_other_site);
    }

    pub fn note_ledger_time(&mut self, time: Timestamp) {
        self.ledger_time = time;
        if let Some((_, own)) = self.own {
            self.note_past_time(time, own.heard_at);
        }
    }

    /// Notes this node's own wall clock, in every iteration.
    pub fn note_own(&mut self, me: NodeId, wall_clock: Timestamp, now: Time) {
        if let Some((_, last)) = self.own {
            if now > last.heard_at + JUMP_MIN {
                self.jumped_at = now;
            }
            if !last.has_jumped()
                && wall_clock > later(last.advanced_to(now).wall_clock, LEAD_MAX_MS)
            {
                self.forget_peers(now);
            }
        }
        let may_follow = !self.own.is_some_and(|(_, last)| self.contradict(last.advanced_to(now)));
        let steady = self.steady.get_or_insert_with(|| SteadyClock::new(wall_clock, now));
        steady.advance(wall_clock, now, may_follow);
        let mut reading = Reading {
            wall_clock,
            steady_clock: steady.time(),
            is_confirmed: self.is_confirmed,
            is_synchronized: self.synchronization != Synchronization::Lacking,
            heard_at: now,
        };
        if reading.has_jumped() && self.readings.values().any(Reading::has_jumped) {
            steady.note_shared_step();
        }
        let correction = if self.synchronization == Synchronization::JustReached {
            self.synchronization = Synchronization::Reached;
            Some(wall_clock)
        } else if reading.has_jumped() {
            self.confirmation_of(reading).or_else(|| self.witness_to(reading))
        } else {
            None
        };
        if let Some(time) = correction {
            self.steady.iter_mut().for_each(|steady| steady.set(time));
            (self.corrected_at, self.forgot_at) = (now, None);
            self.carried.forget();
            self.is_contradicted = false;
            // An objection still holds against the clocks that have yet to be corrected.
            let step_ms = time.0.wrapping_sub(reading.steady_clock.0) as i64;
            let objection = self.agreed.filter(|_| self.objections > 0);
            self.agreed =
                objection.map(|(lead_ms, round_trip)| (lead_ms.wrapping_sub(step_ms), round_trip));
            (reading.steady_clock, reading.is_confirmed, self.is_confirmed) = (time, false, false);
        }
        self.own = Some((me, reading));
    }

    /// The wall clock may have leapt because the machine was paused, and its monotonic clock stood still. The
    /// readings, and the reports that have waited meanwhile, would then seem fresh.
    fn forget_peers(&mut self, now: Time) {
        // A clock that races must not keep this node from hearing any other.
        if self.forgot_at.is_none_or(|at| now >= at + READING_EXPIRES_AFTER) {
            (self.forgot_at, self.incarnation) =
                (Some(now), self.incarnation.wrapping_add(1 << 48));
            self.readings.clear();
            self.slow_readings.clear();
            (self.witness, self.ask_witness_at) = (None, Time::ZERO);
            self.awaiting_echo.extend(self.to_echo.keys());
        }
    }

    /// Whether a steady clock that has just stood still would hold the time back, as the earlier of two may. Every clock
    /// that has not jumped agrees with its wall clock's leap, so its node is about to correct it.
    fn awaits_correction(&self, now: Time) -> bool {
        let readings = || self.all().map(|(_, reading, _)| reading.advanced_to(now));
        let agreed = |leapt| {
            readings().filter(|it| !it.has_jumped()).map(|it| it.support_for(leapt)).min()?
        };
        let is_ahead =
            |time| self.time_by_readings(now).is_some_and(|it| later(it, SKEW_MAX_MS) < time);
        self.forgot_at.max(self.peer_leapt_at).is_some_and(|at| now < at + READING_EXPIRES_AFTER)
            && readings().filter(Reading::has_leapt).filter_map(agreed).any(is_ahead)
    }

    /// Whether the clock has jumped, and the witness's or two peers' have stayed with the time before.
    fn contradict(&self, own: Reading) -> bool {
        let has_stayed = |it: &Reading| {
            let time = it.advanced_to(own.heard_at).wall_clock;
            sides_with(time.0.abs_diff(own.steady_clock.0), own.jump_ms())
        };
        own.has_jumped()
            && (self.witness.is_some_and(|it| has_stayed(&it.0))
                || self.readings.values().filter(|it| has_stayed(it)).count() >= 2)
    }

    /// A jump was a correction if two peers' steady clocks agree with it. The witness stands in if only one
    /// peer is heard, and a clock that was never confirmed needs no second. Returns the time of such a clock.
    fn confirmation_of(&self, jumped: Reading) -> Option<Timestamp> {
        let witness = self.witness.iter().map(|it| &it.0).filter(|_| self.readings.len() == 1);
        let agreeing =
            self.readings.values().chain(witness).filter_map(|it| it.support_for(jumped));
        let one_is_enough =
            !self.is_confirmed && !self.needs_other_site && self.readings.len() == 1;
        agreeing.clone().min().filter(|_| one_is_enough || agreeing.count() >= 2)
    }

    /// The witness is enough for that if nothing spoke for the time before the jump, or if the jump is so
    /// small that it would be followed anyway.
    fn witness_to(&self, jumped: Reading) -> Option<Timestamp> {
        // An answer that was long on its way looks like a clock that has been set back.
        let can_tell =
            |round_trip| round_trip <= ROUND_TRIP_MAX.max(Time::from_millis(jumped.jump_ms() / 2));
        let time =
            self.witness.filter(|it| can_tell(it.1))?.0.advanced_to(jumped.heard_at).steady_clock;
        let was_unfounded =
            !jumped.is_confirmed || self.ledger_time >= later(jumped.steady_clock, TOLERANCE_MS);
        ((was_unfounded || jumped.jump_ms() <= STEP_MAX_MS)
            && sides_with(time.0.abs_diff(jumped.wall_clock.0), jumped.jump_ms()))
        .then_some(jumped.wall_clock)
    }

    /// Notes whether this node's clock is confirmed. Returns the question for the witness, if one is due.
    pub fn review(&mut self, now: Time) -> Option<ClockReport> {
        self.confirm_own(now);
        let estimate = self.data_nodes_estimate(now);
        // An objection does not expire, or a short absence of the witness would let the wrong time into the log.
        if self.witness.is_none()
            && (self.objections < 2
                || estimate.is_some_and(|it| self.objection_to(it.earliest, now).is_none()))
        {
            self.agreed = None;
        }
        if estimate.is_some() {
            self.first_opinion.begin_to_wait(now);
        }
        self.awaits_witness = estimate.is_some_and(|it| self.lacks_witness_for(it, now));
        let is_needed = estimate.is_some_and(|it| {
            !it.is_confirmed && (!self.needs_other_site || self.hears_each_site())
                || self.awaits_witness
                || self.has_unchecked_jump()
                || self.objections == 1
                || it.is_disputed()
                || it.is_behind(self.ledger_time)
        });
        let delay = if is_needed { Time::ZERO } else { CHECK_WITNESS_EVERY - ASK_WITNESS_EVERY };
        (estimate.is_some() && now >= self.ask_witness_at + delay).then(|| {
            self.ask_witness_at = now + ASK_WITNESS_EVERY;
            self.question(now)
        })?
    }

    fn data_nodes_estimate(&self, now: Time) -> Option<Estimate> {
        Estimate::of(self.heard(Reading::believed, now), None, None, false, self.ledger_time)
    }

    fn confirm_own(&mut self, now: Time) {
        let Some((me, own)) = self.own else { return };
        let own = own.advanced_to(now).believed();
        let peers =
            || self.all().filter(|it| it.0 != me).map(|it| self.hear(it, Reading::believed, now));
        let elsewhere = || peers().filter(|it| !it.is_in_own_site);
        let otherwise = self.is_confirmed
            || peers().any(|it| it.is_confirmed && it.confirms(own))
            || !self.needs_other_site
                && self.hear_witness(now).is_some_and(|it| it.is_confirmed || it.confirms(own));
        // Two sites that have just started may share a wrong time, so they confirm nothing until the witness allows it.
        let may_confirm = otherwise || self.first_opinion.has_passed;
        let confirming = elsewhere().filter(|it| may_confirm && it.confirms(own));
        let (nearest, count) = (
            confirming.min_by_key(|it| it.distance_ms(own)),
            elsewhere().filter(|it| !it.allows(own)).count(),
        );
        self.is_confirmed = match nearest {
            _ if self.objection_to(own, now).is_some() || nearest.is_none() && count >= 2 => {
                self.carried.forget();
                false
            }
            Some(Heard { time, .. }) => {
                // A reading from before the witness's answer may be from before a suspension too.
                let mut elsewhere = self.readings.iter().filter(|it| !self.own_site.has(*it.0));
                if self
                    .witness
                    .is_some_and(|(answer, _)| elsewhere.any(|it| it.1.heard_at > answer.heard_at))
                {
                    self.carried.set(time, now);
                }
                true
            }
            None => self.keeps_step_with_witness(own, otherwise, now).unwrap_or(otherwise),
        };
        self.first_opinion.was_confirmed |= self.is_confirmed;
        let witness = self.hear_witness(now).filter(|_| !self.needs_other_site);
        self.is_contradicted = !self.is_confirmed
            && (self.is_contradicted || count >= 2 || witness.is_some_and(|it| !it.allows(own)));
    }

    /// Whether `own` has not drifted since another location confirmed it, if the witness can tell.
    fn keeps_step_with_witness(
        &mut self,
        own: Timestamp,
        is_confirmed: bool,
        now: Time,
    ) -> Option<bool> {
        let witness = self.hear_witness(now).filter(Heard::is_prompt)?;
        match self.carried.hear(now) {
            // It is the witness's monotonic clock that is wrong.
            Some(carried) if !carried.confirms(own) && witness.confirms(own) => {
                self.carried.set(witness.time, now)
            }
            // The clock that has confirmed this one may itself have drifted as far as is allowed.
            None if is_confirmed => {
                let is_near = witness.distance_ms(own) <= 2 * LEAD_MAX_MS;
                self.carried.set(if is_near { witness.time } else { own }, now)
            }
            _ => {}
        }
        Some(self.carried.hear(now)?.confirms(own) || witness.confirms(own))
    }

    /// Without this, a site that has started with fast clocks would log their time once it served alone. So
    /// would both sites, before the witness could object.
    fn lacks_witness_for(&self, estimate: Estimate, now: Time) -> bool {
        let leaps = estimate.earliest > later(self.ledger_time, LEAD_MAX_MS);
        let is_first = leaps && self.first_opinion.is_awaited(now);
        if is_first || self.readings.keys().any(|&it| !self.own_site.has(it)) {
            return is_first;
        }
        // Slow reports would hide the difference that prompt ones have shown.
        let hides_dispute = self.is_contradicted
            && !estimate.is_disputed()
            && !self.readings.values().any(|it| it.is_confirmed)
            && !self.hear_witness(now).is_some_and(|it| it.is_prompt());
        let is_unfounded =
            !estimate.is_confirmed && self.witness.is_none() && self.other_site().next().is_none();
        hides_dispute || !self.needs_other_site && is_unfounded
    }

    /// Whether this site serves alone, and no other location has been heard since the monotonic clock may have jumped.
    /// That is no reason to hand over the lead, which would need the witness.
    fn has_unchecked_jump(&self) -> bool {
        let is_later = |(_, it, slack): (_, Reading, Option<Time>)| {
            it.heard_at >= self.jumped_at + slack.unwrap_or_default()
        };
        !self.needs_other_site
            && self.answered_until < self.jumped_at
            && !self.other_site().any(is_later)
    }

    fn other_site(&self) -> impl Iterator<Item = (NodeId, Reading, Option<Time>)> {
        self.all().filter(|it| !self.own_site.has(it.0))
    }

    /// Whether it is the witness whose clock shows that this machine was suspended, and not the other site's.
    fn is_checked_by_witness(&self) -> bool {
        !self.needs_other_site && (self.witness.is_some() || self.other_site().next().is_none())
    }

    /// A step that is being held, and that arrived after this, must wait for the next answer.
    fn checked_until(&self) -> Time {
        if self.is_checked_by_witness() { self.answered_until } else { self.probed_until() }
    }

    pub fn question(&self, now: Time) -> Option<ClockReport> {
        Some(self.report_with(
            self.witness_to_echo.map(|it| it.at(now)),
            self.own?.1.wall_clock,
            now,
        ))
    }

    /// The witness's answer to a question, unless it has not read its clock since a pause.
    pub fn answer(
        &mut self,
        from: NodeId,
        question: ClockReport,
        now: Time,
    ) -> Option<ClockReport> {
        let (_, own) = self.own.filter(|(_, it)| now <= it.heard_at + JUMP_MIN)?;
        let asker = Reading::of(question, now);
        let is_confirmed = self.remembered.is_some_and(|it| {
            it.advanced_to(now).believed().0.abs_diff(asker.believed().0) <= LEAD_MAX_MS
        });
        if is_recent(question.echo, self.incarnation, now) {
            // A clock that differs may be the right one, so it makes the witness forget.
            let kept = self.remembered.filter(|_| is_confirmed);
            self.remembered = if asker.is_confirmed { Some(asker) } else { kept };
        }
        let echo = ToEcho::of(question, now).at(now);
        let lacks_time = self.agreement.holds_after(from, question, own.advanced_to(now));
        let answer = self.report_with(Some(echo), own.wall_clock, now);
        Some(ClockReport { is_confirmed, lacks_time, ..answer })
    }

    pub fn receive_answer(&mut self, answer: ClockReport, now: Time) {
        let time = round_trip(answer.echo, self.incarnation, now);
        if let Some(time) = time.filter(|&it| it <= SLOW_ROUND_TRIP_MAX) {
            self.answered_until = self.answered_until.max(now.saturating_sub(time));
            let heard = Heard::of_witness(answer.wall_clock, time);
            if !heard.is_prompt()
                && self.hear_witness(now).is_some_and(|it| it.is_prompt() && heard.allows(it.time))
            {
                return;
            }
            // A fast clock seems right if its question has been delayed.
            let is_confirmed = answer.is_confirmed && time <= ROUND_TRIP_MAX;
            self.witness = Some((Reading { is_confirmed, ..Reading::of(answer, now) }, time));
            self.witness_to_echo = Some(ToEcho::of(answer, now));
            self.note_first_opinion(now);
            self.carried.carry(answer, time, now);
            // A node that hears no peer cannot judge this answer, and must not forget an objection because of it.
            if !answer.lacks_time && self.data_nodes_estimate(now).is_none() {
                return self.confirm_own(now);
            }
            let outweighs_the_sites = answer.lacks_time || self.objects_to_the_start(now);
            self.agreed = self.own.filter(|_| outweighs_the_sites).map(|(_, own)| {
                (answer.wall_clock.0.wrapping_sub(own.advanced_to(now).steady_clock.0) as i64, time)
            });
            let objection =
                self.data_nodes_estimate(now).and_then(|it| self.objection_to(it.earliest, now));
            self.objections = objection.map_or(0, |_| self.objections.saturating_add(1));
            self.confirm_own(now);
        }
    }

    pub fn report(&mut self, to: NodeId, wall_clock: Timestamp, now: Time) -> ClockReport {
        self.awaiting_echo.remove(&to);
        self.report_with(self.echo(to, now), wall_clock, now)
    }

    fn report_with(
        &self,
        echo: Option<(u64, Time)>,
        wall_clock: Timestamp,
        now: Time,
    ) -> ClockReport {
        ClockReport {
            wall_clock,
            steady_clock: self.steady.as_ref().map_or(wall_clock, SteadyClock::time),
            is_confirmed: self.is_confirmed,
            is_synchronized: self.synchronization == Synchronization::Reached,
            sent_at: now,
            incarnation: self.incarnation,
            echo,
            lacks_time: self.has_lacked_time(now),
        }
    }

    /// Whether the peer should get a report at once. If it has just started, it cannot lead without.
    pub fn awaits_echo(&self, peer: NodeId) -> bool {
        self.awaiting_echo.contains(&peer)
    }

    fn echo(&self, peer: NodeId, now: Time) -> Option<(u64, Time)> {
        Some(self.to_echo.get(&peer)?.at(now))
    }

    /// Takes a peer's reading only if its echo shows that it is recent.
    pub fn receive(&mut self, from: NodeId, report: ClockReport, now: Time) {
        if !is_recent(self.echo(from, now), report.incarnation, report.sent_at) {
            self.awaiting_echo.insert(from);
        }
        self.to_echo.insert(from, ToEcho::of(report, now));
        match report.lacks_time {
            true => self.lacking_peers.insert(from),
            false => self.lacking_peers.remove(&from),
        };
        let reading = Reading::of(report, now);
        match round_trip(report.echo, self.incarnation, now) {
            Some(time) if time <= ROUND_TRIP_MAX => {
                self.reported_after = self.reported_after.max(now.saturating_sub(time));
                let before = self.readings.insert(from, reading);
                if reading.has_leapt() && !before.is_some_and(|it| it.has_leapt()) {
                    self.peer_leapt_at = Some(now);
                }
            }
            Some(time) if time <= SLOW_ROUND_TRIP_MAX => {
                _ = self.slow_readings.insert(from, (reading, time))
            }
            _ => {}
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.witness.take_if(|(reading, _)| now >= reading.heard_at + READING_EXPIRES_AFTER);
        self.answers.retain(|_, answer| now < answer.heard_at + READING_EXPIRES_AFTER);
        self.readings.retain(|_, reading| now < reading.heard_at + READING_EXPIRES_AFTER);
        self.slow_readings.retain(|_, (reading, _)| now < reading.heard_at + READING_EXPIRES_AFTER);
    }

    /// Whether there are enough clocks to choose a time.
    pub fn are_enough(&self) -> bool {
        !self.readings.is_empty()
    }

    /// Without this, a site with fast clocks would log their time just after a start or during a cut.
    fn hears_each_site(&self) -> bool {
        let mut heard = self.readings.keys().chain(self.slow_readings.keys());
        !self.awaits_witness && (!self.needs_other_site || heard.any(|&it| !self.own_site.has(it)))
    }

    pub fn note_role(&mut self, leads: bool, now: Time) {
        let is_lacking = leads && !(self.are_enough() && self.hears_each_site());
        self.lacking_since = is_lacking.then(|| self.lacking_since.unwrap_or(now));
    }

    /// Whether `leader` has had no time for a while, and so logs no commands.
    pub fn lacks_time(&self, leader: NodeId, me: NodeId, now: Time) -> bool {
        if leader == me { self.has_lacked_time(now) } else { self.lacking_peers.contains(&leader) }
    }

    pub fn has_lacked_time(&self, now: Time) -> bool {
        self.lacking_since.is_some_and(|since| now >= since + REPORT_LACK_AFTER)
    }

    /// Whether there is a time for an entry.
    ///
    /// A jump of the monotonic clock advances all the older readings together, and so their median. There
    /// is then no time until each has been renewed or has expired.
    pub fn give_a_time(&self, now: Time) -> bool {
        self.hears_each_site()
            && self.readings.values().any(|it| now <= it.heard_at + JUMP_MIN)
            && self.readings.values().all(|it| it.heard_at >= self.jumped_at)
            && !self.awaits_correction(now)
            && !self.has_unchecked_jump()
    }

    /// The time for an entry that this node logs now.
    pub fn entry_time(&self, now: Time) -> Option<Timestamp> {
        let time = self.give_a_time(now).then(|| self.time_by_readings(now))??;
        if self.may_be_held_back(time, now) {
            return None;
        }
        Some(self.unsynchronized_doubt(now).map_or(time, |doubt| doubt.span.earliest))
    }

    /// Whether this time may be early, because the reports that limit it were long on their way. Nothing shows
    /// then whether this node's clock is ahead, or the reports are old.
    fn may_be_held_back(&self, time: Timestamp, now: Time) -> bool {
        now > self.reported_after + Time::from_millis(LEAD_MAX_MS)
            && self.own.is_some_and(|(_, own)| time < own.advanced_to(now).believed())
    }

    fn time_by_readings(&self, now: Time) -> Option<Timestamp> {
        let reading = self.own?.1.advanced_to(now);
        let own = reading.believed();
        let earliest =
            self.estimate(now).filter(|it| !self.lacks_witness_for(it.0, now))?.0.earliest;
        // Jumps of the monotonic clock that are too small to notice could add up, but do not move this.
        let reported = self.readings.values().map(Reading::believed).max()?;
        // The reports are older than they seem if that clock has stood still, which shows as a small leap.
        let reported = later(reported, own.0.saturating_sub(reading.steady_clock.0));
        Some(own.max(earliest).min(later(earliest.min(reported), LEAD_MAX_MS)))
    }

    fn doubt(&self, now: Time) -> Option<Doubt> {
        if let Some(doubt) = self.unsynchronized_doubt(now) {
            return Some(doubt);
        }
        let (estimate, cause) = self.estimate(now)?;
        let cause = if estimate.is_disputed() { cause } else { Cause::LedgerIsAhead };
        let span = Estimate { latest: estimate.latest.max(self.ledger_time), ..estimate };
        span.is_disputed().then_some(Doubt { span, cause })
    }

    /// The same, or else a slight doubt that begins at the time for an entry. Either is widened to the times
    /// that a probe, slow reports, or a step that was followed, leave possible.
    pub fn doubt_for_steps(&self, now: Time) -> Option<Doubt> {
        let dispute = self.doubt(now);
        let Some(time) = self.entry_time(now) else { return dispute };
        let (estimate, cause) = self.estimate(now)?;
        let span = Estimate { earliest: time, ..estimate };
        let mut doubt =
            dispute.or((span.latest > later(time, SKEW_MAX_MS)).then_some(Doubt { span, cause }));
        let mut widen = |earliest, latest, cause| {
            let span = doubt.map_or(span, |it| it.span).with(earliest).with(latest);
            doubt = Some(Doubt { span, cause: dispute.map_or(cause, |it| it.cause) });
        };
        if let Some(latest) = self.later_time_elsewhere(time, now) {
            widen(time, latest, Cause::SitesDisagree);
        }
        if let Some(steady) = &self.steady
            && let Some(without_steps) = steady.time_without_steps()
        {
            let is_back = without_steps > steady.time();
            let cause = if is_back { Cause::StepBackWasFollowed } else { Cause::StepWasFollowed };
            widen(without_steps, time.max(self.ledger_time), cause);
        }
        if let Some(slow) = self.only_evidence_for(time, now) {
            widen(slow.time, slow.latest(), Cause::ReportsAreSlow);
        }
        doubt
    }

    /// The time by which holds end. It is the entry's time, unless that may be too late by more than is promised.
    fn expiry_time_by(entry_time: Timestamp, doubt: Option<Doubt>) -> Timestamp {
        let earliest = doubt.map(|it| it.span.earliest);
        earliest.filter(|&it| later(it, LEAD_MAX_MS) < entry_time).unwrap_or(entry_time)
    }

    /// The quickest report from another location that fits this time, if nothing but slow ones speaks for it.
    /// The true time may be anywhere within its round trip.
    fn only_evidence_for(&self, time: Timestamp, now: Time) -> Option<Heard> {
        let other_site = self.other_site().map(|it| self.hear(it, Reading::believed, now));
        let fitting = other_site.chain(self.hear_witness(now)).filter(|it| it.allows(time));
        fitting.min_by_key(|it| it.slack_ms).filter(|it| !it.is_prompt() && !self.is_confirmed)
    }

    /// How many milliseconds the data node's wall clock is ahead of the time that the ledger goes by.
    pub fn offset_ms(&self, node: NodeId, now: Time) -> Option<i64> {
        let (_, reading, _) = self.all().find(|&(of, _, slack)| of == node && slack.is_none())?;
        self.offset_of(reading, now)
    }

    pub fn witness_offset_ms(&self, now: Time) -> Option<i64> {
        self.offset_of(self.witness.filter(|it| it.1 <= ROUND_TRIP_MAX)?.0, now)
    }

    fn offset_of(&self, reading: Reading, now: Time) -> Option<i64> {
        let time = self.estimate(now)?.0.earliest;
        let time =
            if self.ledger_time >= later(time, TOLERANCE_MS) { self.ledger_time } else { time };
        Some(reading.advanced_to(now).wall_clock.0.wrapping_sub(time.0) as i64)
    }

    /// Logs when this node's clock has moved far from the others, and when it is back.
    pub fn warn_of_skew(&mut self, me: NodeId, now: Time) {
        let Some(offset_ms) = self.offset_ms(me, now) else { return };
        let is_far = offset_ms.unsigned_abs() >= NodeStatus::CLOCK_OFFSET_MAX_MS;
        self.far_since = is_far.then(|| self.far_since.unwrap_or(now));
        let warns = self.far_since.is_some_and(|since| now >= since + WARN_AFTER);
        match (std::mem::replace(&mut self.has_warned, warns), warns) {
            (false, true) => tracing::warn!(
                offset_ms,
                "this node's clock is far from the ledger's time; check the nodes' time synchronization"
            ),
            (true, false) => tracing::info!("this node's clock agrees with the others again"),
            _ => {}
        }
    }

    /// Each clock, with its round trip if that was slow.
    fn all(&self) -> impl Iterator<Item = (NodeId, Reading, Option<Time>)> {
        let prompt =
            self.own.into_iter().chain(self.readings.iter().map(|(&node, &it)| (node, it)));
        let slow = self.slow_readings.iter().filter(|(node, _)| !self.readings.contains_key(node));
        let slow = slow.map(|(&node, &(reading, time))| (node, reading, Some(time)));
        prompt.map(|(node, reading)| (node, reading, None)).chain(slow)
    }

    fn hear(
        &self,
        (node, reading, slack): (NodeId, Reading, Option<Time>),
        clock: fn(&Reading) -> Timestamp,
        now: Time,
    ) -> Heard {
        Heard {
            time: clock(&reading.advanced_to(now)),
            slack_ms: slack.map(|it| it.as_millis() as u64),
            is_in_own_site: self.own_site.has(node),
            is_confirmed: reading.is_confirmed,
        }
    }

    fn heard(&self, clock: fn(&Reading) -> Timestamp, now: Time) -> Vec<Heard> {
        self.all().map(|it| self.hear(it, clock, now)).collect()
    }

    /// Its wall clock counts, so that a correction needs no restart.
    fn hear_witness(&self, now: Time) -> Option<Heard> {
        self.witness.map(|(reading, round_trip)| Heard {
            is_confirmed: reading.is_confirmed && reading.heard_at > self.corrected_at + round_trip,
            ..Heard::of_witness(reading.advanced_to(now).wall_clock, round_trip)
        })
    }

    /// The witness's clock, if that outweighs both sites and differs from this time.
    fn objection_to(&self, time: Timestamp, now: Time) -> Option<Heard> {
        let ((lead_ms, round_trip), own) =
            (self.agreed?, self.own?.1.advanced_to(now).steady_clock);
        let witness =
            Heard::of_witness(Timestamp(own.0.saturating_add_signed(lead_ms)), round_trip);
        (!witness.confirms(time)).then_some(witness)
    }

    /// Also returns what it would be disputed for.
    fn estimate(&self, now: Time) -> Option<(Estimate, Cause)> {
        let by = |clock: fn(&Reading) -> Timestamp, carried| {
            Estimate::of(
                self.heard(clock, now),
                self.hear_witness(now),
                carried,
                !self.needs_other_site,
                self.ledger_time,
            )
        };
        let mut believed = by(Reading::believed, self.carried.hear(now))?;
        if let Some(witness) = self.objection_to(believed.earliest, now) {
            believed = believed.reaching(witness);
        }
        // If no site contradicts the clocks that have jumped, they may have been set right.
        if self.all().filter(|(_, reading, _)| reading.has_jumped()).count() >= 2
            && let Some(shown) = by(|it| it.wall_clock, None)
            && !(shown.width_ms() > LEAD_MAX_MS
                && sides_with(shown.distance_ms(believed), shown.width_ms()))
        {
            return Some((believed.with(shown.earliest).with(shown.latest), Cause::ClocksJumped));
        }
        Some((believed, Cause::SitesDisagree))
    }
}

/// An echo of an earlier incarnation's clock proves nothing, even if it happens to match this one's.
fn round_trip(echo: Option<(u64, Time)>, incarnation: u64, now: Time) -> Option<Time> {
    echo.filter(|&(of, _)| of == incarnation).map(|(_, echo)| echo.abs_diff(now))
}

fn is_recent(echo: Option<(u64, Time)>, incarnation: u64, now: Time) -> bool {
    round_trip(echo, incarnation, now).is_some_and(|it| it <= ROUND_TRIP_MAX)
}

#[cfg(test)]
mod tests;
