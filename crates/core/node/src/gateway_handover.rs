//! The batches that the gateway and execution hand to each other. They share nothing else.
//!
//! Invariant: batches arrive in order, and none is lost unless the process ends. The [`GatewayView`] that
//! a batch brings is at least as new as its items, and is applied first. So the gateway acts as it would
//! if the whole node had heard of everything a little later.
//!
//! Invariant: the gateway starts and answers nothing by a view that replication made more than
//! [`crate::Tuning::stage_lead`] ago, and execution runs at most [`crate::Tuning::gateway_lead`] ahead of
//! the gateway. A thread that hangs therefore pauses its whole node.
//!
//! A batch that is not urgent wakes no thread, and is taken with the next one that is.

use ledger::{ArchiveOffset, CallRef, FeedNews, MemberId, PartitionId, Timestamp};
use replication::{Proof, Route};
use service::Reply;
use smallvec::SmallVec;

use crate::clocks::Doubt;
use crate::handover::{Question, Round};
use crate::late_feeds::LateFeeds;
use crate::message::{Finding, Response};
use crate::offer::Offer;
use crate::outbox::Errand;
use crate::resumption::Service;
use crate::{CallId, CheckValue, Input, Sealed, Time};

/// What execution hands to the gateway.
#[derive(Debug)]
pub struct ToGateway {
    pub(crate) made_at: Time,
    /// When replication made what the view is derived from.
    pub(crate) viewed_at: Time,
    /// It is left out while it stays the same.
    pub(crate) view: Option<Box<GatewayView>>,
    /// The calls of this round and of earlier ones may be answered: see `gateway::held_replies`.
    pub(crate) confirmed: Round,
    pub(crate) commit_time: Time,
    /// It is zero unless this site serves alone.
    pub(crate) witness_delay: Time,
    pub(crate) responses: Vec<(CallRef, Response, CheckValue)>,
    pub(crate) items: Vec<GatewayNews>,
    /// Whether execution will soon pause, unless it hears that this batch has been taken.
    pub(crate) awaits_echo: bool,
    pub(crate) is_urgent: bool,
}

impl ToGateway {
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Whether a call has just looked something up, so that the gateway will at once have more for execution.
    pub fn continues_a_call(&self) -> bool {
        self.responses.iter().any(|(origin, response, _)| match response {
            Response::Owner(_) | Response::Unused(..) | Response::OfferDeclined => true,
            Response::Step(found) => {
                !matches!(found.finding, Finding::Decided(step, _) if step.origin == Some(*origin))
            }
            _ => false,
        })
    }
}

#[derive(Debug)]
pub(crate) enum GatewayNews {
    /// Execution has had a tick at this time. The gateway has no timer of its own.
    Tick(Time),
    /// Commands or responses of these partitions may have been lost with a connection.
    Reconnected(Vec<PartitionId>),
    /// Other replicas now answer for these partitions.
    NearestChanged(Vec<PartitionId>),
    Feeds(PartitionId, FeedNews),
    /// The view shows the effect of a [`GatewayOrder::Input`].
    InputTaken,
    /// The answer to a [`GatewayOrder::Ask`].
    Reply(CallId, Sealed<Reply>),
}

impl GatewayNews {
    /// Records are followed by further news if any feed is being followed.
    pub fn can_wait(&self) -> bool {
        matches!(self, Self::Tick(_) | Self::Feeds(_, FeedNews::Records(_)))
    }
}

/// What the gateway must hear of at once if it changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct GatewayView {
    pub incarnation: u64,
    /// For each partition, its leader or the reason why there is none.
    pub routes: SmallVec<[Route; 8]>,
    /// For each partition, whether this node's own replica answers its gateway.
    pub is_local: SmallVec<[bool; 8]>,
    pub service: Service,
    pub doubt: Option<Doubt>,
    pub late_feeds: Option<LateFeeds>,
    pub is_apart: bool,
    pub is_out_of_space: bool,
    pub is_isolated: bool,
    pub is_draining: bool,
    pub is_retired: bool,
    pub is_witness: bool,
}

/// What the gateway hands to execution.
#[derive(Debug)]
pub struct FromGateway {
    /// The `made_at` of the last batch that the gateway has taken.
    pub(crate) echo: Time,
    /// The batch's number, if calls have arrived since the last one.
    pub(crate) arrivals: Option<Round>,
    pub(crate) has_calls: bool,
    /// Whether a call, or the follower of a feed, needs each tick promptly.
    pub(crate) awaits_ticks: bool,
    /// Each with an offset below which the archive lacks its key. They are taken before the errands.
    pub(crate) offers: Vec<(Sealed<Offer>, Sealed<ArchiveOffset>)>,
    pub(crate) errands: Vec<Errand>,
    pub(crate) orders: Vec<GatewayOrder>,
    pub(crate) is_urgent: bool,
}

impl FromGateway {
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }
}

/// How far a reader has got in its feed. A further place compares as greater.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum ReaderPlace {
    /// Its last pages began with an item of this time, and there is more. See [`service::ReaderPace::is_prompt`].
    Behind {
        oldest: Timestamp,
        is_prompt: bool,
    },
    Current,
}

/// What execution passes on to replication.
#[derive(Debug)]
pub(crate) enum GatewayOrder {
    Ask(CallId, Question),
    ProveLoss(Proof),
    /// See [`crate::resumption::Resumption::hear_follower`]. Execution keeps this one.
    HearFollower(MemberId),
    /// How far members' own readers have got since the last such order. Execution keeps this one too.
    NoteReaders(Vec<(MemberId, ReaderPlace)>),
    /// An input that was given to the gateway, which takes no other until it has been answered.
    Input(Input),
}
