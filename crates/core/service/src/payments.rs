//! The calls and replies for payments. They have no wire format, so only the simulator makes them: see
//! [`ledger::Rules::PAYMENTS`].

use ledger::{
    BadStep, FollowUp, LivePosition, MemberId, PaymentStep, StepDecision, Timestamp, TransferId,
};

/// Each is idempotent. An operator may act for any member.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum PaymentCall {
    /// The payer pays or holds. The step must come from [`PaymentStep::first`].
    Begin(PaymentStep),
    /// The payee posts, voids or returns.
    FollowUp(TransferId, FollowUp),
    /// Asks for every step of a payment. The owner of any of its accounts may, but only the payer sees a
    /// declined payment, and only the payee sees a declined return.
    Steps(TransferId),
    Position(MemberId),
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum PaymentReply {
    /// The step's final outcome. `replayed` is false only for the call that caused it, so it is always
    /// true for an expiry.
    Decided {
        decision: Box<StepDecision>,
        replayed: bool,
    },
    Invalid(BadStep),
    /// The ledger's rules have no payments.
    NotEnabled,
    /// In the order of their numbers. They include every step that was acknowledged before the call.
    Steps(Vec<StepDecision>),
    Position(LivePosition, Timestamp),
}

impl From<PaymentReply> for crate::Reply {
    fn from(reply: PaymentReply) -> Self {
        Self::Payment(reply.into())
    }
}
