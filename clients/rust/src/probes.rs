//! Probes every node while the client is in use, including the nodes that no call needs.
//!
//! An obsolete site goes on answering after a recovery has replaced its ledger, so no call would
//! ever leave it. Only the other nodes can reveal the change, which they do by refusing a stream.
//! A payment also waits to hear from one node of the other site, unless they are all down.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use config::Site;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use tokio::runtime::{self, Handle};
use tokio::time::{Instant, timeout};

use crate::routes::Routes;

const INTERVAL: Duration = Duration::from_secs(1);
/// How long calls wait for a node that does not answer a probe.
const TIMEOUT: Duration = Duration::from_millis(125);
/// After a wait in vain, payments do not wait for this long. That is enough for the links to find
/// which nodes are down.
const WAIT_PAUSE: Duration = Duration::from_millis(250);
/// The first probe must also connect.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Probes(Mutex<State>);

#[derive(Default)]
struct State {
    runtime: Option<runtime::Id>,
    probed_at: Option<Instant>,
    hold: Option<Hold>,
    /// Its result is the time from which a payment needs a new one.
    payment_hold: Option<Hold<Instant>>,
}

/// Ends once every node has answered its probe, or has had long enough.
type Hold<T = ()> = Shared<BoxFuture<'static, T>>;

impl Probes {
    /// Probes the nodes if that is due, and returns what a call must wait for. Only a client that is
    /// new or has been idle waits for them all, because it knows nothing recent.
    pub fn send(&self, routes: &Routes) -> Option<Hold> {
        let mut state = self.state();
        let since_last = state.probed_at.map(|time| time.elapsed());
        if since_last.is_none_or(|time| time >= INTERVAL) {
            state.probed_at = Some(Instant::now());
            let answers = join_all(routes.all().iter().filter_map(|route| route.link.probe()));
            if since_last.is_none_or(|time| time >= 2 * INTERVAL) {
                let limit = if since_last.is_none() { FIRST_TIMEOUT } else { TIMEOUT };
                state.hold = Some(timeout(limit, answers).map(drop).boxed().shared());
            }
        }
        state.hold.take_if(|hold| hold.peek().is_some());
        state.hold.clone()
    }

    /// Probes one node that is not in `site`, and returns what a payment into `site` must wait for.
    /// A dead site is not waited for, and one that goes silent only once.
    pub fn send_beyond(&self, site: Site, routes: &Routes) -> Option<Hold<Instant>> {
        let mut state = self.state();
        let now = Instant::now();
        // Payments share a probe that is under way. Its link counts as down if it has had to reconnect.
        state.payment_hold.take_if(|hold| hold.clone().now_or_never().is_some_and(|it| it <= now));
        if state.payment_hold.is_none() {
            let mut others = routes.all().to_vec();
            others.retain(|route| route.endpoint().site != site);
            let answer = timeout(TIMEOUT, others.iter().find_map(|route| route.link.probe())?);
            let hold = async move {
                if answer.await.is_ok() {
                    return now;
                }
                others.iter().for_each(|route| drop(route.link.probe()));
                now + TIMEOUT + WAIT_PAUSE
            };
            state.payment_hold = Some(hold.boxed().shared());
        }
        state.payment_hold.clone()
    }

    /// Starts afresh on another runtime, since the holds' timers end with theirs.
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let runtime = Some(Handle::current().id());
        if state.runtime != runtime {
            *state = State { runtime, ..State::default() };
        }
        state
    }
}
