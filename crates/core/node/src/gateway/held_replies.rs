//! While a site serves alone, holds the answer to each call until the node has had contact with
//! the witness or the other site since the call arrived (P4, P5).
//!
//! A transfer may have been decided by then. If no contact comes, the caller is told that the
//! outcome is unknown, and learns it from a retry.

use service::{Reply, RetryReason};

use crate::handover::Round;
use crate::{CallId, Effect, Sealed, Time};

#[derive(Default)]
pub(super) struct HeldReplies {
    /// Each is of a later round than `confirmed`. They are bounded by the calls' deadline.
    held: Vec<Held>,
    confirmed: Round,
}

struct Held {
    call: CallId,
    reply: Sealed<Reply>,
    round: Round,
    arrived: Time,
}

impl HeldReplies {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Sends the reply now if it is a refusal, or its round is confirmed.
    pub fn send(
        &mut self,
        (call, reply): (CallId, Reply),
        round: Round,
        arrived: Time,
        effects: &mut Vec<Effect>,
    ) {
        if round <= self.confirmed || matches!(reply, Reply::Retry(_)) {
            effects.push(Effect::reply(call, reply));
        } else {
            self.held.push(Held { call, reply: reply.into(), round, arrived });
        }
    }

    pub fn confirm(&mut self, confirmed: Round, effects: &mut Vec<Effect>) {
        if std::mem::replace(&mut self.confirmed, confirmed) < confirmed {
            let released = self.held.extract_if(.., |it| it.round <= confirmed);
            effects.extend(released.map(|it| Effect::Reply(it.call, it.reply)));
        }
    }

    /// Gives up the replies to the calls that arrived at or before this time.
    pub fn expire(&mut self, through: Time, effects: &mut Vec<Effect>) {
        let expired = self.held.extract_if(.., |it| it.arrived <= through);
        let unknown = || Reply::Retry(RetryReason::OutcomeUnknown);
        effects.extend(expired.map(|it| Effect::reply(it.call, unknown())));
    }
}
