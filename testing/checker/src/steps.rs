//! The events of a history that concern payments: their steps, and what feeds show of them.

use std::ops::Range;

use model::{BadStep, MemberId, Notice, PaymentStep, PostingDetail, StepDecision, TransferId};
use serde::{Deserialize, Serialize};
use service::{Caller, FeedPage, PaymentCall, PaymentReply, Reply, StepResult};

use crate::{Event, Page, Site, Time};

/// One sending of one step to one node. A batch has one for each of its payments.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepAttempt {
    pub caller: Caller,
    /// The site of the node that was called.
    pub site: Site,
    pub call: PaymentCall,
    pub sent: Time,
    /// `None` if there was no reply, or if it was `retry`.
    pub answer: Option<(Time, StepAnswer)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum StepAnswer {
    Decided {
        result: StepResult,
        replayed: bool,
    },
    Conflict,
    Forbidden,
    Invalid(BadStep),
    /// A reply to some other kind of call.
    Unrelated,
}

impl StepAnswer {
    /// Returns `None` for a reply that promises nothing.
    pub fn of(call: &PaymentCall, reply: &Reply) -> Option<Self> {
        Some(match (reply, *call) {
            (&Reply::Decided { outcome, time, replayed }, PaymentCall::Begin(step)) => {
                let decision = StepDecision { step, outcome: outcome.into(), time };
                Self::Decided { result: (&decision).into(), replayed }
            }
            (Reply::Payment(told), _) => match **told {
                PaymentReply::Decided { result, replayed } => Self::Decided { result, replayed },
                PaymentReply::Invalid(reason) => Self::Invalid(reason),
                PaymentReply::History(_) => Self::Unrelated,
            },
            (Reply::Conflict, _) => Self::Conflict,
            (Reply::Forbidden | Reply::DebitNotOpen, _) => Self::Forbidden,
            (Reply::Retry(_) | Reply::BatchStopped, _) => return None,
            _ => Self::Unrelated,
        })
    }
}

/// A lookup that found a payment. One that found nothing, or was forbidden, is a [`crate::Lookup`].
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepLookup {
    pub caller: Caller,
    pub id: TransferId,
    pub sent: Time,
    pub answered: Time,
    pub terms: PaymentStep,
    pub steps: Vec<StepResult>,
}

impl StepLookup {
    pub fn of(caller: Caller, id: TransferId, times: Range<Time>, reply: &Reply) -> Option<Self> {
        let Reply::Payment(told) = reply else { return None };
        let PaymentReply::History(history) = &**told else { return None };
        let (terms, steps) = (history.terms, history.steps.iter().map(|it| it.1).collect());
        Some(Self { caller, id, sent: times.start, answered: times.end, terms, steps })
    }
}

/// A page of a feed that shows steps of payments.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepPage {
    pub page: Page,
    /// One for each of the page's postings. A plain transfer's or a funding's is `None`.
    pub details: Vec<Option<PostingDetail>>,
    pub notices: Vec<Notice>,
}

impl Event {
    /// The event for a page that a node has sent. [`Page`] explains the arguments.
    pub fn page(
        member: MemberId,
        number: u32,
        answered: Time,
        read: &FeedPage,
        is_last: bool,
    ) -> Self {
        let postings = read.postings.iter().map(|it| it.movement).collect();
        let complete_through = read.complete_through;
        Self::from(StepPage {
            page: Page { member, number, answered, postings, complete_through, is_last },
            details: read.postings.iter().map(|it| it.detail.as_deref().copied()).collect(),
            notices: read.notices.clone(),
        })
    }
}

impl From<StepPage> for Event {
    fn from(steps: StepPage) -> Self {
        let is_plain = steps.notices.is_empty() && steps.details.iter().all(Option::is_none);
        if is_plain { Self::Page(steps.page) } else { Self::StepPage(steps.into()) }
    }
}
