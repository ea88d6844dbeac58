//! Graceful shutdown: how a node hands over its work, so that it can stop without a pause in
//! service.
//!
//! It turns callers away, finishes the calls that it holds, and waits for others to lead and vote
//! in its place. Then it says goodbye, so that nobody waits for its silence. None of this is needed
//! for a right answer: at whatever step the process ends, that is one more crash.

use replication::DrainState;

use super::Node;
use crate::Time;

#[derive(Clone, Copy, Debug)]
pub(super) enum Departure {
    NotPlanned,
    HandingOver {
        since: Time,
    },
    /// It still answers, for the sake of replies and questions that are on their way.
    Lingering {
        until: Time,
    },
}

impl Node {
    /// Whether the process may exit. After [`Input::Stop`](crate::Input::Stop) that comes in a
    /// bounded time.
    pub fn has_stopped(&self) -> bool {
        matches!(self.departure, Departure::Lingering { until } if self.mail.now >= until)
    }

    pub(super) fn begin_departure(&mut self) {
        if matches!(self.departure, Departure::NotPlanned) {
            tracing::info!(event = "stopping", "handing over, and turning callers away");
            self.departure = Departure::HandingOver { since: self.mail.now };
            self.replicator.announce_shutdown(DrainState::Stopping);
        }
    }

    pub(super) fn follow_departure(&mut self) {
        let Departure::HandingOver { since } = self.departure else { return };
        let (now, tuning) = (self.mail.now, &self.config.tuning);
        // A leader that has not heard yet may still choose this node as its heir.
        if now < since + tuning.shutdown_notice {
            return;
        } else if self.gateway.is_idle() && !self.replicator.has_role_to_hand_over() {
            tracing::info!("nothing is left to hand over");
        } else if now >= since + tuning.hand_over_within {
            tracing::warn!(
                "nobody has taken over in {:?}; stopping even so",
                tuning.hand_over_within
            );
        } else {
            return;
        }
        self.departure = Departure::Lingering { until: now + tuning.shutdown_notice };
        self.replicator.announce_shutdown(DrainState::Stopped);
    }
}
