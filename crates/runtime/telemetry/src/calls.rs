//! Counts and times the calls that arrive at this node's API. Each call is counted on one node
//! only, so the counts can be summed over the nodes.

use std::sync::LazyLock;
use std::time::Instant;

use ledger::{Outcome, StepOutcome};
use prometheus::{
    Histogram, IntCounter, IntCounterVec, register_histogram, register_int_counter_vec,
};
use service::{Call, PaymentReply, Reply, RetryReason};

use crate::hottest;

/// The latency histogram's bucket bounds. They are closely spaced up to the 20 ms latency target.
/// That target is itself a bound, so the share of calls above it is exact.
pub(crate) const BOUNDS_MS: [u16; 26] = [
    1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 14, 16, 18, 20, 25, 30, 50, 75, 100, 150, 200, 300, 500,
    1000, 2000,
];

pub(crate) static COUNTS: LazyLock<Counts> =
    LazyLock::new(|| Counts::register().expect("names are unique"));

pub(crate) struct Counts {
    pub settled: IntCounter,
    pub declined: IntCounter,
    held: IntCounter,
    voided: IntCounter,
    invalid: IntCounter,
    replayed: IntCounter,
    conflict: IntCounter,
    forbidden: IntCounter,
    pub retry: IntCounter,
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
        let [settled, declined, replayed, conflict, forbidden, retry] =
            ["settled", "declined", "replayed", "conflict", "forbidden", "retry"]
                .map(|outcome| transfers.with_label_values(&[outcome]));
        Ok(Self {
            settled,
            declined,
            held: transfers.with_label_values(&["held"]),
            voided: transfers.with_label_values(&["voided"]),
            invalid: transfers.with_label_values(&["invalid"]),
            replayed,
            conflict,
            forbidden,
            retry,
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

    fn transfers(&self, reply: &Reply) -> &IntCounter {
        match reply {
            Reply::Decided { replayed: true, .. } => &self.replayed,
            Reply::Decided { outcome: Outcome::Settled, .. } => &self.settled,
            Reply::Decided { .. } => &self.declined,
            Reply::Payment(reply) => match **reply {
                PaymentReply::Decided { replayed: true, .. } => &self.replayed,
                PaymentReply::Decided { result, .. } => match result.outcome {
                    StepOutcome::Settled => &self.settled,
                    StepOutcome::Declined(_) => &self.declined,
                    StepOutcome::Held => &self.held,
                    StepOutcome::Voided | StepOutcome::Expired => &self.voided,
                },
                _ => &self.invalid,
            },
            Reply::NotEnabled => &self.invalid,
            Reply::Conflict => &self.conflict,
            Reply::Retry(_) => &self.retry,
            _ => &self.forbidden,
        }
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
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// This many transfers.
    Transfers(usize),
    Read,
    Other,
}

impl Timer {
    pub fn start(call: &Call, arrived: Instant) -> Self {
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
        Self { kind, arrived }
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
        if matches!(self.kind, Kind::Transfers(_)) {
            counts.transfers(reply).inc();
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
