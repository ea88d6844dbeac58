//! Which operators may read messages, and the record of their reading.
//!
//! Invariant: no role opens a message. An operator reads one only if it is the one as which the relays copy from
//! each other, or if this relay was started with its name, and the relay's log then says so.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use config::Identity;
use model::{MemberId, OperatorName};
use telemetry::OPERATOR_TARGET;
use wire::{Class, Problem};

use crate::http::retry;

/// The relays copy thousands of messages a second, so their reads are logged as a count.
const COPIES_LOGGED_EVERY: Duration = Duration::from_secs(10);

pub struct Readers {
    of_relays: Identity,
    named: Vec<OperatorName>,
    copies: Arc<AtomicU64>,
}

impl Readers {
    pub fn new(of_relays: Identity, named: Vec<OperatorName>) -> Self {
        let copies = Arc::<AtomicU64>::default();
        let (counter, reader) = (copies.clone(), of_relays.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(COPIES_LOGGED_EVERY).await;
                if let count @ 1.. = counter.swap(0, Relaxed) {
                    tracing::info!(target: OPERATOR_TARGET, act = "copy", count, "{reader} has asked for messages");
                }
            }
        });
        Self { of_relays, named, copies }
    }

    /// Call this before the operator is shown the message.
    pub fn admit(
        &self,
        operator: OperatorName,
        sender: MemberId,
        key: &str,
    ) -> Result<(), Problem> {
        if self.of_relays == Identity::Operator(operator) {
            self.copies.fetch_add(1, Relaxed);
            return Ok(());
        }
        if !self.named.contains(&operator) {
            let message = "only a message's two parties may read it, and the operators that the relay's --reader names";
            return Err(Problem::new(Class::Forbidden, "forbidden", message));
        }
        if !telemetry::log_has_room() {
            return Err(retry(
                "overloaded",
                "the relay cannot write its log, so it shows operators no message",
            ));
        }
        tracing::info!(target: OPERATOR_TARGET, act = "read", %operator, %sender, ?key, "an operator has asked for a message");
        Ok(())
    }
}
