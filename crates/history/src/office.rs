//! The part of a history that is about operators' orders and cut-offs.

use ledger::{Action, Cutoff, Epoch, Order, OrderId, Refusal};
use serde::{Deserialize, Serialize};
use service::{Call, Caller, Reply};

use crate::Time;

/// One sending of one such request to one node.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OfficeAttempt {
    pub caller: Caller,
    pub request: OfficeRequest,
    pub sent: Time,
    /// `None` after `retry` or silence.
    pub answer: Option<(Time, OfficeAnswer)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum OfficeRequest {
    Order(OrderId, Action),
    /// With no number, the latest.
    Fetch(Option<Epoch>),
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum OfficeAnswer {
    Changed {
        refusal: Option<Refusal>,
        replayed: bool,
    },
    Cutoff(Cutoff),
    UnknownCutoff,
    Conflict,
    Forbidden,
    /// A reply to some other kind of call.
    Unrelated,
}

impl OfficeAttempt {
    /// `None` for any other kind of call.
    pub fn of(caller: Caller, call: &Call, sent: Time, reply: Option<(Time, &Reply)>) -> Option<Self> {
        let request = match call {
            Call::Order(order) => OfficeRequest::Order(order.id, order.action),
            Call::Cutoff(number) => OfficeRequest::Fetch(*number),
            _ => return None,
        };
        let answer = reply.and_then(|(at, reply)| Some((at, OfficeAnswer::of(reply)?)));
        Some(Self { caller, request, sent, answer })
    }
}

impl From<OfficeRequest> for Call {
    fn from(request: OfficeRequest) -> Self {
        match request {
            OfficeRequest::Order(id, action) => Self::Order(Order::new(id, action).into()),
            OfficeRequest::Fetch(number) => Self::Cutoff(number),
        }
    }
}

impl OfficeAnswer {
    fn of(reply: &Reply) -> Option<Self> {
        Some(match *reply {
            Reply::Changed { refusal, replayed } => Self::Changed { refusal, replayed },
            Reply::Cutoff(ref cutoff) => Self::Cutoff(Cutoff::clone(cutoff)),
            Reply::UnknownCutoff => Self::UnknownCutoff,
            Reply::Conflict => Self::Conflict,
            Reply::Forbidden => Self::Forbidden,
            Reply::Retry(_) => return None,
            _ => Self::Unrelated,
        })
    }
}
