//! Tells slowness that lasts from one stall, however long that is.

use std::time::Duration;

/// A spell goes on through a shorter break than this. Commits that each take long are not late at every moment.
const BREAK_MAX: Duration = Duration::from_millis(500);

/// The first and the last moment at which something has been found in the present spell.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spell(Option<(Duration, Duration)>);

impl Spell {
    pub fn note(&mut self, is_found: bool, now: Duration) {
        self.0 = self.0.filter(|&(_, last)| now < last + BREAK_MAX);
        if is_found {
            self.0 = Some((self.0.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn length(&self) -> Duration {
        self.0.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}
