//! Decides how many pages a subscriber asks for in one call, and whether its reader counts as prompt.

use std::time::Duration;

use service::ReaderPace;
use tokio::time::Instant;

/// However small a reader's pages are, one call returns no more than this many.
const PAGES_MAX: u16 = 256;
/// Buffers hide a slow reader at first, and again whenever they have drained. So a new reader counts as slow for this
/// long, and one that has held its connection up does for at most this long afterwards.
const DOUBT_MAX: Duration = Duration::from_secs(1);

pub(super) struct ReadAhead {
    pages: u16,
    pages_max: u16,
    /// It grows while the connection waits for the client, and shrinks while it does not.
    doubt: Duration,
    /// The connection's blocked time, and the time, when that was last brought up to date.
    judged: (Duration, Instant),
}

impl ReadAhead {
    /// `limit` is the size of a page, and `blocked` is how long the connection has waited for its client so far.
    pub fn new(limit: u16, blocked: Duration, now: Instant) -> Self {
        let pages_max = (ReaderPace::ITEMS_MAX / limit.max(1)).clamp(1, PAGES_MAX);
        Self { pages: 1, pages_max, doubt: DOUBT_MAX, judged: (blocked, now) }
    }

    /// Takes note of a reply. If the reader has had to wait for it, the next call asks for twice as many
    /// pages. Otherwise it asks for a quarter fewer, so that a slow reader ties up little memory.
    pub fn adapt(&mut self, may_read_ahead: bool, has_waited: bool) {
        self.pages = match (may_read_ahead, has_waited) {
            (false, _) => 1,
            (true, true) => (2 * self.pages).min(self.pages_max),
            (true, false) => (self.pages * 3 / 4).max(1),
        };
    }

    /// A reader is prompt if its connection has lately waited for it less than half of the time.
    pub fn pace(&mut self, blocked: Duration, now: Instant) -> ReaderPace {
        let (blocked_before, before) = std::mem::replace(&mut self.judged, (blocked, now));
        let (blocked, elapsed) = (blocked - blocked_before, now - before);
        let free = elapsed.saturating_sub(blocked);
        self.doubt = (self.doubt + blocked).saturating_sub(free).min(DOUBT_MAX);
        ReaderPace { pages: self.pages, is_prompt: self.doubt.is_zero() }
    }
}
