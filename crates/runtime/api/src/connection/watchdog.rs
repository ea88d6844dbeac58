//! Ends a connection whose client sends nothing, or takes none of its replies.

use std::time::Duration;

use framing::Protocol;
use tokio::time::Instant;

use super::End;
use crate::listener::SEND_TIMEOUT;

/// It is shorter than every timeout of a request, so a new request never has to move the timer.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// After this long, an idle HTTP/1.1 connection is closed, and an idle HTTP/2 one must answer a
/// ping.
const IDLE: Duration = Duration::from_secs(120);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// A client that takes this much of a long response has made progress.
const PIECE_BYTES: u64 = 64 << 10;

pub(super) struct Watchdog {
    active_at: Instant,
    pinged_at: Option<Instant>,
    /// How many pieces had been sent at the last check.
    sent: u64,
    /// The first of the checks in a row that found something unsent, and no progress.
    stalled_since: Option<Instant>,
}

impl Watchdog {
    pub fn new(now: Instant) -> Self {
        Self { active_at: now, pinged_at: None, sent: 0, stalled_since: None }
    }

    pub fn note_activity(&mut self, now: Instant) {
        (self.active_at, self.pinged_at) = (now, None);
    }

    /// Returns when to check again. `written` is how many bytes the socket has taken in all.
    ///
    /// TCP's own timeout does not notice a client that holds its replies back by HTTP/2 flow control.
    pub fn check(
        &mut self,
        protocol: &mut impl Protocol,
        written: u64,
        now: Instant,
    ) -> Result<Instant, End> {
        let before =
            std::mem::replace(&mut self.sent, protocol.pieces_sent() + written / PIECE_BYTES);
        if self.sent > before || !protocol.has_unsent() {
            self.stalled_since = None;
        }
        if protocol.has_unsent() && now > *self.stalled_since.get_or_insert(now) + SEND_TIMEOUT {
            return Err(End::Abused("it takes no replies"));
        }
        if now >= self.active_at + IDLE {
            match self.pinged_at {
                None if protocol.ping() => self.pinged_at = Some(now),
                Some(pinged_at) if now < pinged_at + PING_TIMEOUT => {}
                _ => return Err(End::Dropped),
            }
        }
        Ok(now + CHECK_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use framing::Http2;

    use super::*;

    const CHECKS_PER_TIMEOUT: u64 = SEND_TIMEOUT.as_secs() / CHECK_INTERVAL.as_secs();

    struct Watched {
        client: Http2,
        server: Http2,
        written: u64,
        watchdog: Watchdog,
        now: Instant,
    }

    fn pass(from: &mut Http2, to: &mut Http2) -> u64 {
        let bytes = std::mem::take(from.output());
        let mut input = &bytes[..];
        while to.next_event(&mut input).is_some() {}
        bytes.len() as u64
    }

    impl Watched {
        /// The client has made a request, and has a window of about one piece.
        fn new() -> Self {
            let (mut client, mut server) = (Http2::client(70_000), Http2::server(1, 70_000));
            let head = [(":method", &b"GET"[..]), (":scheme", b"https"), (":path", b"/")];
            client.request(head.into_iter(), true);
            pass(&mut client, &mut server);
            let (written, now) = (pass(&mut server, &mut client), Instant::now());
            Self { client, server, written, watchdog: Watchdog::new(now), now }
        }

        fn is_closed_within(&mut self, checks: u64, answers_pings: bool) -> bool {
            (0..checks).any(|_| {
                self.written += pass(&mut self.server, &mut self.client);
                if answers_pings && self.watchdog.pinged_at.is_some() {
                    self.watchdog.note_activity(self.now);
                }
                self.now += CHECK_INTERVAL;
                self.watchdog.check(&mut self.server, self.written, self.now).is_err()
            })
        }
    }

    #[test]
    fn a_client_that_takes_no_reply_is_closed_and_one_that_takes_a_long_reply_slowly_is_not() {
        let mut it = Watched::new();
        assert!(!it.is_closed_within(100, true), "an idle connection has nothing to take");

        it.server.respond(1, StatusCode::OK, [].into_iter(), None, false);
        it.server.send(1, &[0; 1 << 20], true);
        for _ in 0..10 {
            assert!(!it.is_closed_within(CHECKS_PER_TIMEOUT, true));
            it.client.release(1);
            pass(&mut it.client, &mut it.server);
        }
        assert!(it.is_closed_within(CHECKS_PER_TIMEOUT + 2, true));
    }

    #[test]
    fn an_idle_client_is_closed_once_it_has_not_answered_a_ping() {
        let (mut it, checks) =
            (Watched::new(), (IDLE + PING_TIMEOUT).as_secs() / CHECK_INTERVAL.as_secs());
        assert!(!it.is_closed_within(checks - 1, false));
        assert!(it.is_closed_within(1, false));
    }
}
