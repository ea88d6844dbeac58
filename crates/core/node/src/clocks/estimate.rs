//! What the clocks that a node hears say about the time, and which steps must wait while they disagree.
//!
//! A site's clocks often share a time server, so they may all be wrong together, and may be most of those
//! that are heard. Nothing then shows which site is right. The ledger takes the earlier time, since a time
//! that is too early corrects itself with the next entry, and one that is too late does not.
//!
//! The witness's clock is a third opinion. It can put a time in doubt that no other location has confirmed,
//! and it can help to outvote a single clock. It never makes a time later than the data nodes' median.

use std::cmp::min_by_key;

use ledger::{PaymentStep, StepAction, StepRequest, Timestamp};
use service::{NodeStatus, Status};

use super::{LEAD_MAX_MS, later};
use crate::Time;

/// Clocks that are closer than this agree. What difference is left between the sites is in doubt too.
pub(super) const TOLERANCE_MS: u64 = NodeStatus::CLOCK_OFFSET_MAX_MS;
/// A doubt of up to this stops no hold, and is not reported. A leap second causes one.
const SLIGHT_DOUBT_MAX_MS: u64 = 1_100;

/// What a clock shows now.
#[derive(Clone, Copy)]
pub(super) struct Heard {
    pub time: Timestamp,
    /// If its report was slow, how much later than `time` it may be.
    pub slack_ms: Option<u64>,
    pub is_in_own_site: bool,
    /// See [`crate::ClockReport::is_confirmed`].
    pub is_confirmed: bool,
}

impl Heard {
    pub fn of_witness(time: Timestamp, round_trip: Time) -> Self {
        let slack_ms = Some(round_trip.as_millis() as u64);
        Self { time, slack_ms, is_in_own_site: false, is_confirmed: false }
    }

    fn may_reach(&self, time: Timestamp) -> bool {
        time.0.saturating_sub(self.time.0) < TOLERANCE_MS + self.slack_ms.unwrap_or(0)
    }

    pub fn latest(&self) -> Timestamp {
        later(self.time, self.slack_ms.unwrap_or(0))
    }

    fn nearest_to(&self, time: Timestamp) -> Timestamp {
        time.clamp(self.time, self.latest())
    }

    pub fn distance_ms(&self, time: Timestamp) -> u64 {
        self.nearest_to(time).0.abs_diff(time.0)
    }

    /// Whether it may be close enough that the time can be used once this clock is gone.
    pub fn allows(&self, time: Timestamp) -> bool {
        self.distance_ms(time) <= LEAD_MAX_MS
    }

    /// A slow report can contradict a time, but it fits too many to speak for one.
    pub fn is_prompt(&self) -> bool {
        self.slack_ms.is_none_or(|it| it <= LEAD_MAX_MS)
    }

    pub fn confirms(&self, time: Timestamp) -> bool {
        self.is_prompt() && self.allows(time)
    }

    pub fn agrees_with(&self, time: Timestamp) -> bool {
        self.may_reach(time) && self.time.0.saturating_sub(time.0) < TOLERANCE_MS
    }
}

/// The true time lies between these, unless clocks are wrong in both sites.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) struct Estimate {
    pub earliest: Timestamp,
    pub latest: Timestamp,
    /// Whether a confirmed clock, or one of each site, agrees with the median.
    pub is_confirmed: bool,
}

impl Estimate {
    /// It needs two prompt clocks. Those that are behind the ledger's own time count only for lack of others.
    /// `carried` is the [`super::witness::CarriedTime`].
    pub fn of(
        mut clocks: Vec<Heard>,
        witness: Option<Heard>,
        carried: Option<Heard>,
        serves_alone: bool,
        ledger_time: Timestamp,
    ) -> Option<Self> {
        let is_prompt = |it: &&Heard| it.is_prompt();
        if clocks.iter().filter(is_prompt).filter(|it| it.may_reach(ledger_time)).count() >= 2 {
            clocks.retain(|it| it.may_reach(ledger_time));
        }
        clocks.sort_unstable_by_key(|it| it.time);
        let (median, count) =
            middle(clocks.iter().filter(is_prompt)).filter(|&(_, count)| count >= 2)?;
        let agreeing = clocks.iter().filter(|it| it.agrees_with(median));
        let takes_a_side = |it: &&Heard| {
            it.is_prompt() || !witness.is_some_and(|witness| it.agrees_with(witness.time))
        };
        let site_agrees =
            |is_own| agreeing.clone().filter(takes_a_side).any(|it| it.is_in_own_site == is_own);
        let has_confirmed_clock = agreeing.clone().any(|it| it.is_confirmed && it.confirms(median));
        let is_confirmed = has_confirmed_clock || site_agrees(true) && site_agrees(false);
        let outvotes_one_clock =
            has_confirmed_clock && witness.is_some_and(|it| it.agrees_with(median));
        let mut estimate = Self { earliest: median, latest: median, is_confirmed };
        let is_alone =
            serves_alone || !clocks.iter().any(|it| !it.is_in_own_site && it.confirms(median));
        if let Some(witness) = witness {
            let is_behind = estimate.is_behind(ledger_time) && witness.may_reach(ledger_time);
            if let Some(carried) = carried.filter(|_| is_alone && !is_behind) {
                // One of the witness's two clocks may be wrong.
                let nearer = min_by_key(witness, carried, |it| it.distance_ms(median));
                estimate = estimate.reaching(nearer);
            } else if !is_confirmed || is_behind {
                estimate = estimate.reaching(witness);
            }
        }
        // Of only two clocks, nothing shows which is wrong.
        if count == 2
            && let Some(later) = clocks.iter().rfind(is_prompt)
            && clocks.iter().all(|it| it.is_prompt() || it.allows(later.time))
        {
            estimate = estimate.with(later.time);
        }
        for is_own in [true, false] {
            let site = clocks.iter().filter(|it| it.is_in_own_site == is_own);
            let site = site.filter(|it| it.is_prompt() || !it.allows(median));
            let by_prompt_clocks = opinion(site.clone().filter(is_prompt), median);
            let Some(time) = by_prompt_clocks.or_else(|| opinion(site.clone(), median)) else {
                continue;
            };
            let has_support = witness.map_or(!has_confirmed_clock, |it| {
                it.agrees_with(time) && it.distance_ms(time) < it.distance_ms(median)
            });
            // One fast clock must delay nothing.
            if site.count() >= 2 || has_support || time < median && !outvotes_one_clock {
                estimate = estimate.with(time);
            }
        }
        Some(estimate)
    }

    pub fn with(self, time: Timestamp) -> Self {
        Self { earliest: self.earliest.min(time), latest: self.latest.max(time), ..self }
    }

    pub fn reaching(self, clock: Heard) -> Self {
        self.with(clock.nearest_to(self.earliest))
    }

    pub fn is_behind(self, time: Timestamp) -> bool {
        time.0.saturating_sub(self.latest.0) >= TOLERANCE_MS
    }

    pub fn width_ms(self) -> u64 {
        self.latest.0 - self.earliest.0
    }

    pub fn is_disputed(self) -> bool {
        self.width_ms() > SLIGHT_DOUBT_MAX_MS
    }

    /// It is 0 if the two overlap.
    pub fn distance_ms(self, other: Self) -> u64 {
        self.earliest.max(other.earliest).0.saturating_sub(self.latest.min(other.latest).0)
    }
}

/// The time by one location's clocks. If any agrees with the median, it is as near to that as they allow, so
/// that one wrong clock among them changes nothing.
fn opinion<'a>(
    sorted: impl Iterator<Item = &'a Heard> + Clone,
    median: Timestamp,
) -> Option<Timestamp> {
    if !sorted.clone().any(|it| it.agrees_with(median)) {
        return Some(middle(sorted)?.0);
    }
    Some(median.clamp(sorted.clone().next()?.time, sorted.map(Heard::latest).max()?))
}

/// The earlier of the middle times, and how many there are.
fn middle<'a>(mut sorted: impl Iterator<Item = &'a Heard> + Clone) -> Option<(Timestamp, usize)> {
    let count = sorted.clone().count();
    Some((sorted.nth(count.checked_sub(1)? / 2)?.time, count))
}

/// The step's deadline, or the expiry of the hold that it ends.
pub(super) fn time_limit(StepRequest { step, basis, .. }: &StepRequest) -> Option<Timestamp> {
    step.deadline().or(basis.filter(|_| step.ends_a_hold()).and_then(|basis| basis.expires))
}

/// It is not known whether a time in this span has passed, or the ledger would wrongly say that it has.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Doubt {
    pub(super) span: Estimate,
    pub(super) cause: Cause,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Cause {
    SitesDisagree,
    ClocksJumped,
    LedgerIsAhead,
    ReportsAreSlow,
    StepWasFollowed,
    StepBackWasFollowed,
    Unsynchronized,
}

impl Doubt {
    /// Whether the step's outcome depends on which time is right. A post or a void comes with the time at
    /// which its hold expires.
    pub fn concerns(self, step: &PaymentStep, expires: Option<Timestamp>) -> bool {
        let is_in_span = |time| self.span.earliest < time && time <= self.span.latest;
        // A hold that began at too early a time would expire as soon as the clocks were set right.
        matches!(step.action, StepAction::Hold(..))
            && self.span.is_disputed()
            && matches!(
                self.cause,
                Cause::SitesDisagree | Cause::ClocksJumped | Cause::Unsynchronized
            )
            || step.deadline().or(expires).is_some_and(is_in_span)
    }

    pub fn may_have_reached(self, time: Timestamp) -> bool {
        time <= self.span.latest
    }

    pub fn concerns_request(self, request: &StepRequest) -> bool {
        self.concerns(&request.step, time_limit(request))
    }

    pub fn is_reported(&self) -> bool {
        self.span.is_disputed()
            || matches!(self.cause, Cause::StepWasFollowed | Cause::StepBackWasFollowed)
    }

    /// What the status says that such steps wait for.
    pub fn awaited(self) -> String {
        let seconds = self.span.width_ms() / 1_000;
        match self.cause {
            Cause::SitesDisagree => format!(
                "the clocks to agree; they are {seconds} s apart, so holds, and steps whose time may have passed, get retry"
            ),
            Cause::ClocksJumped => format!(
                "the clocks to be set right; most have jumped by {seconds} s, so holds, and steps whose time may have passed, get retry. If they are right, restart two data nodes"
            ),
            Cause::ReportsAreSlow => format!(
                "a prompt report of another location's clock; they take {seconds} s, so steps whose time is that near get retry, and holds end that much later"
            ),
            Cause::StepWasFollowed => format!(
                "a step of the clocks to be undone or confirmed; it may put the time up to {} ms ahead, so steps that are late by less get retry, and holds end that much later. If the clocks are right, this ends by itself",
                self.span.width_ms()
            ),
            Cause::StepBackWasFollowed => format!(
                "a step back of the clocks to be undone or confirmed; it may put the time up to {} ms behind, so steps that have less time left get retry. If the clocks are right, restart the data nodes, one at a time",
                self.span.width_ms()
            ),
            Cause::Unsynchronized => format!(
                "{}; most have not been since their nodes started, so holds, and steps with a deadline or an expiry, get retry, and settlement times are early",
                Status::UNSYNCHRONIZED
            ),
            Cause::LedgerIsAhead => format!(
                "the clocks to reach the ledger's time, which is {seconds} s ahead; steps whose time lies in between get retry"
            ),
        }
    }
}
