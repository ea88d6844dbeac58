//! Counts and times the calls that arrive at this node's API. Each call is counted on one node
//! only, so the counts can be summed over the nodes.

use std::sync::LazyLock;
use std::time::Instant;

use model::{Outcome, StepOutcome};
use prometheus::{
    Histogram, IntCounter, IntCounterVec, register_histogram, register_int_counter_vec,
};
use service::{Call, PaymentReply, Reply, RetryReason};

use crate::{MemberCounts, hottest};

/// The latency histogram's bucket bounds. They are closely spaced up to the 20 ms latency target.
/// That target is itself a bound, so the share of calls above it is exact.
pub(crate) const BOUNDS_MS: [u16; 26] = [
    1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 14, 16, 18, 20, 25, 30, 50, 75, 100, 150, 200, 300, 500,
    1000, 2000,
];

pub(crate) static COUNTS: LazyLock<Counts> =
    LazyLock::new(|| Counts::register().expect("names are unique"));

/// What a transfer or a step was answered with.
#[derive(Clone, Copy)]
pub(crate) enum Answer {
    Settled,
    Declined,
    Held,
    Voided,
    Invalid,
    Replayed,
    Conflict,
    Forbidden,
    Retry,
}

impl Answer {
    /// The values of the label `outcome`, in the order of the variants.
    pub const NAMES: [&str; 9] = [
        "settled",
        "declined",
        "held",
        "voided",
        "invalid",
        "replayed",
        "conflict",
        "forbidden",
        "retry",
    ];

    fn of(reply: &Reply) -> Self {
        match reply {
            Reply::Decided { replayed: true, .. } => Self::Replayed,
            Reply::Decided { outcome: Outcome::Settled, .. } => Self::Settled,
            Reply::Decided { .. } => Self::Declined,
            Reply::Payment(reply) => match **reply {
                PaymentReply::Decided { replayed: true, .. } => Self::Replayed,
                PaymentReply::Decided { result, .. } => match result.outcome {
                    StepOutcome::Settled => Self::Settled,
                    StepOutcome::Declined(_) => Self::Declined,
                    StepOutcome::Held => Self::Held,
                    StepOutcome::Voided | StepOutcome::Expired => Self::Voided,
                },
                _ => Self::Invalid,
            },
            Reply::LedgerRequired => Self::Invalid,
            Reply::Conflict => Self::Conflict,
            Reply::Retry(_) => Self::Retry,
            _ => Self::Forbidden,
        }
    }
}

pub(crate) struct Counts {
    transfers: [IntCounter; Answer::NAMES.len()],
    pub transfer_time: Histogram,
    pub read_time: Histogram,
    retries: IntCounterVec,
}

impl Counts {
    fn register() -> prometheus::Result<Self> {
        let bounds = || BOUNDS_MS.map(|millis| f64::from(millis) / 1e3).to_vec();
        let transfers = register_int_counter_vec!(
            "meridian_transfers_total",
            "Well-formed transfers and steps answered here. A repeat of a decided ID counts as replayed.",
            &["outcome"]
        )?;
        Ok(Self {
            transfers: Answer::NAMES.map(|outcome| transfers.with_label_values(&[outcome])),
            transfer_time: register_histogram!(
                "meridian_transfer_duration_seconds",
                "Time from a transfer's arrival at this node to its final answer.",
                bounds()
            )?,
            read_time: register_histogram!(
                "meridian_read_duration_seconds",
                "Time from a balance read's arrival at this node to its final answer.",
                bounds()
            )?,
            retries: register_int_counter_vec!(
                "meridian_retries_total",
                "Calls of any kind that were answered with retry.",
                &["reason"]
            )?,
        })
    }

    pub fn transfers(&self, answer: Answer) -> &IntCounter {
        &self.transfers[answer as usize]
    }

    pub fn retries(&self, reason: RetryReason) -> IntCounter {
        let name = serde_json::to_value(reason).unwrap_or_default();
        self.retries.with_label_values(&[name.as_str().unwrap_or("other")])
    }
}

/// Measures one call, from its arrival to its reply.
#[derive(Clone, Copy, Debug)]
pub struct Timer {
    kind: Kind,
    arrived: Instant,
    member: Option<&'static MemberCounts>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// This many transfers.
    Transfers(usize),
    Read,
    Other,
}

impl Timer {
    pub fn start(call: &Call, arrived: Instant, member: Option<&'static MemberCounts>) -> Self {
        let kind = match call {
            Call::Transfer(_) | Call::Chain(_) => {
                call.transfers().iter().for_each(hottest::consider);
                Kind::Transfers(call.transfers().len())
            }
            Call::Payment(_) | Call::PaymentChain(_) => {
                call.first_steps().iter().for_each(|it| hottest::consider(&it.payment.first_leg()));
                Kind::Transfers(call.step_count())
            }
            Call::Balance(_) => Kind::Read,
            _ => Kind::Other,
        };
        Self { kind, arrived, member }
    }

    /// Counts the call. Each transfer of a chain counts as a call of its own.
    pub fn stop(self, reply: &Reply) {
        match (reply, self.kind) {
            (Reply::Batch(replies), _) => replies.iter().for_each(|reply| self.count(reply)),
            (_, Kind::Transfers(count)) => (0..count).for_each(|_| self.count(reply)),
            _ => self.count(reply),
        }
    }

    fn count(self, reply: &Reply) {
        let counts = &*COUNTS;
        let transfer = matches!(self.kind, Kind::Transfers(_)).then(|| Answer::of(reply));
        if let Some(answer) = transfer {
            counts.transfers(answer).inc();
        }
        if let Some(member) = self.member {
            member.count(transfer, reply);
        }
        // A `retry` is not timed. Refusals are fast, so they would make the latency look best when
        // the node is overloaded.
        match (reply, self.kind) {
            (Reply::Retry(reason), _) => counts.retries(*reason).inc(),
            (_, Kind::Transfers(_)) => {
                counts.transfer_time.observe(self.arrived.elapsed().as_secs_f64())
            }
            (_, Kind::Read) => counts.read_time.observe(self.arrived.elapsed().as_secs_f64()),
            (_, Kind::Other) => {}
        }
    }
}
