//! Graceful shutdown: how a node hands over its roles, so that it can stop without a pause in
//! service.
//!
//! The node refuses new calls, finishes those that it holds, and waits for other nodes to lead and
//! vote in its place. It then announces that it has stopped, so that its peers need not wait for a
//! heartbeat timeout. Correctness depends on none of this: if the process ends at any step, that is
//! an ordinary crash.

use replication::DrainState;

use super::ReplicationStage;
use crate::Time;

#[derive(Clone, Copy, Debug)]
pub(super) enum Shutdown {
    NotPlanned,
    HandingOver {
        since: Time,
    },
    /// The node has announced that it has stopped, but still handles the requests and responses
    /// that were in flight.
    Lingering {
        until: Time,
    },
}

impl ReplicationStage {
    /// Whether the process may exit. This becomes true within a bounded time of
    /// [`Input::Stop`](crate::Input::Stop).
    pub fn has_stopped(&self) -> bool {
        matches!(self.shutdown, Shutdown::Lingering { until } if self.now >= until)
            || self.replicator.displaced().is_some()
    }

    pub(super) fn begin_shutdown(&mut self) {
        if matches!(self.shutdown, Shutdown::NotPlanned) {
            tracing::info!(
                event = "stopping",
                "shutting down: refusing new calls, and handing this node's roles to others"
            );
            self.shutdown = Shutdown::HandingOver { since: self.now };
            self.replicator.announce_shutdown(DrainState::Stopping);
        }
    }

    pub(super) fn advance_shutdown(&mut self) {
        let Shutdown::HandingOver { since } = self.shutdown else { return };
        let (now, tuning) = (self.now, &self.tuning);
        // A leader that has not heard of the shutdown yet may still transfer its leadership to this
        // node, so the node waits even if it has no role now.
        if now < since + tuning.shutdown_notice {
            return;
        } else if !self.has_calls && !self.replicator.has_role_to_hand_over() {
            tracing::info!("all calls have finished and no role is left to hand over; stopping");
        } else if now >= since + tuning.hand_over_within {
            tracing::warn!(
                "this node still has calls or roles after {:?}; stopping anyway",
                tuning.hand_over_within
            );
        } else {
            return;
        }
        self.shutdown = Shutdown::Lingering { until: now + tuning.shutdown_notice };
        self.replicator.announce_shutdown(DrainState::Stopped);
    }
}
