//! The events of a history that concern admin operations and cut-offs.

use model::{AdminAction, AdminOp, AdminOpId, Cutoff, CutoffNumber, Refusal};
use serde::{Deserialize, Serialize};
use service::{Call, Caller, Reply};

use crate::Time;

/// One admin request, sent once to one node.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AdminAttempt {
    pub caller: Caller,
    pub request: AdminRequest,
    pub sent: Time,
    /// `None` if the reply was `retry`, or if there was no reply.
    pub answer: Option<(Time, AdminAnswer)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum AdminRequest {
    Operation(AdminOpId, AdminAction),
    /// A request for a cut-off that has been taken. Without a number, it asks for the latest.
    Fetch(Option<CutoffNumber>),
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum AdminAnswer {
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
    NeedsApproval,
}

impl AdminAttempt {
    /// Returns `None` unless the call is an admin operation or a request for a cut-off.
    pub fn of(
        caller: Caller,
        call: &Call,
        sent: Time,
        reply: Option<(Time, &Reply)>,
    ) -> Option<Self> {
        let request = match call {
            Call::AdminOp(operation) => AdminRequest::Operation(operation.id, operation.action),
            Call::Cutoff(number) => AdminRequest::Fetch(*number),
            _ => return None,
        };
        let answer = reply.and_then(|(at, reply)| Some((at, AdminAnswer::of(reply)?)));
        Some(Self { caller, request, sent, answer })
    }
}

impl From<AdminRequest> for Call {
    fn from(request: AdminRequest) -> Self {
        match request {
            AdminRequest::Operation(id, action) => Self::AdminOp(AdminOp::new(id, action).into()),
            AdminRequest::Fetch(number) => Self::Cutoff(number),
        }
    }
}

impl AdminAnswer {
    fn of(reply: &Reply) -> Option<Self> {
        Some(match *reply {
            Reply::Changed { refusal, replayed, .. } => Self::Changed { refusal, replayed },
            Reply::Cutoff(ref cutoff) => Self::Cutoff(Cutoff::clone(cutoff)),
            Reply::UnknownCutoff => Self::UnknownCutoff,
            Reply::Conflict => Self::Conflict,
            Reply::Forbidden => Self::Forbidden,
            Reply::NeedsApproval(_) => Self::NeedsApproval,
            Reply::Retry(_) => return None,
            _ => Self::Unrelated,
        })
    }
}
