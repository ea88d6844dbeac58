//! Times a delay, and tells one that lasts or recurs from a hiccup.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A part is *late* while it takes this long. The rest of the path needs what is left of a
/// transfer's 20 ms.
pub const LATE_FROM: Duration = Duration::from_millis(15);
/// The time that a part spends late is its *debt*, and it is slow with this much. One stall must
/// therefore be longer than the failure timeout, which gets a node replaced anyway.
const DEBT_LIMIT: Duration = Duration::from_millis(150);
/// The time constant with which debt fades. A part that is late for under 7.5% of the time never
/// reaches the limit.
const DEBT_FADES_IN: Duration = Duration::from_secs(2);
/// The time constant of the mean delay, and how long a part is still called slow after it was last
/// late. A part that stalls twice a second is then slow without a break.
const MEMORY: Duration = Duration::from_secs(1);
/// A longer delay counts as this long, so that the memory of a freeze fades as soon as any other.
const SAMPLE_MAX: Duration = Duration::from_secs(5);
/// A stall of this length makes transfers late even if all else is fast.
const HARMFUL_STALL: Duration = Duration::from_millis(18);
/// It costs at least this much debt, so that the third within a second and a half reaches the limit.
const HARMFUL_STALL_DEBT: Duration = Duration::from_millis(70);

/// What a heartbeat says about one part.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Reading {
    pub is_slow: bool,
    /// The mean delay of about the last second, in which a sample that was not late counts as zero.
    /// Parts are compared by this, because it grows with both the size and the frequency of a delay.
    pub mean_us: u32,
    /// The longest delay of the last spell of lateness, or 0 if that ended over a second ago.
    pub peak_ms: u16,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    debt: Duration,
    mean: Duration,
    peak: Duration,
    /// The time since the last late sample.
    calm_for: Duration,
    /// Whether the debt was over the limit at that sample.
    was_slow: bool,
}

impl Gauge {
    /// Lets `span` pass, in which the delay was `sample`.
    pub fn note(&mut self, sample: Duration, span: Duration, late_from: Duration) {
        let late = if sample < late_from { Duration::ZERO } else { span };
        self.note_lateness(sample, late, late, span);
    }

    /// Lets `span` pass, in which the process has `stalled` for so long, and at most for `longest` at once.
    pub fn note_stalls(&mut self, longest: Duration, stalled: Duration, span: Duration) {
        let least = if longest < HARMFUL_STALL { Duration::ZERO } else { HARMFUL_STALL_DEBT };
        self.note_lateness(longest, stalled, stalled.max(least), span);
    }

    /// Lets `span` pass, in which the delay was `sample` for the time `late`, and otherwise short.
    fn note_lateness(&mut self, sample: Duration, late: Duration, debt: Duration, span: Duration) {
        let fade = |value: Duration, over: Duration| value - share(value, span, over);
        let sample = sample.min(SAMPLE_MAX);
        // The cap lets a part that has been slow for an hour recover as soon as any other.
        self.debt = (fade(self.debt, DEBT_FADES_IN) + debt).min(2 * DEBT_LIMIT);
        self.mean = fade(self.mean, MEMORY) + share(sample, late, MEMORY);
        if late.is_zero() {
            self.calm_for += span;
        } else {
            let earlier = if self.calm_for < MEMORY { fade(self.peak, MEMORY) } else { sample };
            (self.peak, self.calm_for) = (sample.max(earlier), Duration::ZERO);
            self.was_slow = self.debt >= DEBT_LIMIT;
        }
    }

    /// Whether it is slow, and the last sample was late.
    pub fn is_slow_now(&self) -> bool {
        self.was_slow && self.calm_for.is_zero()
    }

    /// Starts the case against this part afresh, but remembers how it compares with others.
    pub fn forgive(&mut self) {
        (self.debt, self.was_slow) = (Duration::ZERO, false);
    }

    pub fn reading(&self) -> Reading {
        let is_recent = self.calm_for < MEMORY;
        Reading {
            is_slow: is_recent && self.was_slow,
            mean_us: self.mean.as_micros() as u32,
            peak_ms: if is_recent { self.peak.as_millis() as u16 } else { 0 },
        }
    }
}

/// `value * part / whole`, and at most `value`.
fn share(value: Duration, part: Duration, whole: Duration) -> Duration {
    let nanos = value.as_nanos() * part.min(whole).as_nanos() / whole.as_nanos();
    Duration::from_nanos(nanos as u64)
}

/// Times how long one index of a log takes to reach another, such as the commit index the last.
#[derive(Default)]
pub struct Lag {
    /// The index that was ahead at each sample, until it has been reached.
    marks: VecDeque<(Duration, u64)>,
    /// The longest wait that has ended since the last sample.
    longest: Duration,
    /// The index that has been reached, and since when it has stood still behind the other.
    standstill: Option<(u64, Duration)>,
}

impl Lag {
    /// Call this often. The wait for a mark ends at the first call that finds it reached.
    pub fn follow(&mut self, reached: u64, ahead: u64, now: Duration) {
        let is_over = |(_, index): &mut (Duration, u64)| reached >= ahead.min(*index);
        while let Some((marked_at, _)) = self.marks.pop_front_if(is_over) {
            self.longest = self.longest.max(now - marked_at);
        }
        let unmoved = self.standstill.filter(|&(index, _)| index == reached);
        self.standstill = (reached < ahead).then(|| unmoved.unwrap_or((reached, now)));
    }

    /// How long the index has stood still behind the other.
    pub fn stopped_for(&self, now: Duration) -> Duration {
        self.standstill.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// Whether the index ahead has gone on in several samples since.
    pub fn has_a_stream(&self) -> bool {
        const MARKS_MIN: usize = 4;
        self.marks.len() >= MARKS_MIN
    }

    /// The longest wait that has ended since the last sample, or is still going on.
    pub fn sample(&mut self, reached: u64, ahead: u64, now: Duration) -> Duration {
        self.follow(reached, ahead, now);
        let waited = self.marks.front().map_or(Duration::ZERO, |&(marked_at, _)| now - marked_at);
        // Nothing is learnt from more marks once the delay is off the scale.
        let is_new = ahead > self.marks.back().map_or(reached, |&(_, index)| index);
        if is_new && waited < SAMPLE_MAX {
            self.marks.push_back((now, ahead));
        }
        waited.max(std::mem::take(&mut self.longest))
    }
}
