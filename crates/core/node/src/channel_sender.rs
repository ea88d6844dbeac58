//! Sends the messages in a leader's channels to the other partitions' leaders, and filters the
//! deliveries that come back.
//!
//! All of this is a leader's memory, and may be wrong: the channels themselves drop repeats and
//! gaps. It starts again from the last acknowledgement when the other leader changes or stays
//! silent.

use ledger::{Delivery, Partition, PartitionId};
use replication::CommitDependency;

use crate::message::LeaderRequest;
use crate::outbox::Outbox;
use crate::{Config, Time, Tuning};

/// How many full deliveries a channel may have unacknowledged.
const DELIVERIES_IN_FLIGHT_MAX: u64 = 16;

#[derive(Debug)]
pub(crate) struct ChannelSender {
    lanes: Vec<Lane>,
    delivery_messages: u64,
    /// The state of the log from which the channels come.
    pub cause: CommitDependency,
}

#[derive(Debug)]
struct Lane {
    other: PartitionId,
    sent: u64,
    /// As of the last sweep.
    acknowledged: u64,
    /// When that last moved, or had nothing to wait for.
    waiting_since: Time,
    /// How many of the other's messages are in the log or the backlog.
    taken: u64,
    /// How many of them it has been told were applied. `None` if it may not have heard.
    told: Option<u64>,
}

impl ChannelSender {
    pub fn new(ledger: &Partition, config: &Config, cause: CommitDependency, now: Time) -> Self {
        let lane = |other| {
            let channel = ledger.channel(other);
            let acknowledged = channel.acknowledged();
            Lane {
                other,
                sent: acknowledged,
                acknowledged,
                waiting_since: now,
                taken: channel.received(),
                told: None,
            }
        };
        let delivery_messages = config.tuning.bounds.delivery_messages;
        Self { lanes: config.placement.all().map(lane).collect(), delivery_messages, cause }
    }

    /// Sends the messages that have been posted since the last call.
    pub fn send(&mut self, ledger: &Partition, outbox: &mut Outbox) {
        for lane in &mut self.lanes {
            let channel = ledger.channel(lane.other);
            let end = channel
                .posted()
                .min(channel.acknowledged() + DELIVERIES_IN_FLIGHT_MAX * self.delivery_messages);
            lane.sent = lane.sent.max(channel.acknowledged());
            while lane.sent < end && outbox.leader(lane.other).is_some() {
                lane.deliver(
                    end.min(lane.sent + self.delivery_messages),
                    self.cause,
                    ledger,
                    outbox,
                );
            }
        }
    }

    /// Keeps what is new in a delivery.
    pub fn take(&mut self, delivery: &mut Delivery) {
        let lane = &mut self.lanes[delivery.from().index()];
        let offered = delivery.message_count();
        let new = delivery.keep_from(lane.taken);
        lane.taken += new;
        if new < offered {
            lane.told = None;
        }
    }

    pub fn start_again(&mut self, other: PartitionId, now: Time) {
        let lane = &mut self.lanes[other.index()];
        (lane.sent, lane.waiting_since, lane.told) = (0, now, None);
    }

    /// Sends again what has long gone unacknowledged, and the acknowledgements that found no ride.
    pub fn tick(&mut self, ledger: &Partition, tuning: &Tuning, outbox: &mut Outbox) {
        for lane in &mut self.lanes {
            let acknowledged = ledger.channel(lane.other).acknowledged();
            if acknowledged != lane.acknowledged || lane.sent <= acknowledged {
                (lane.acknowledged, lane.waiting_since) = (acknowledged, outbox.now);
            } else if outbox.now >= lane.waiting_since + tuning.resend_after {
                (lane.sent, lane.waiting_since) = (acknowledged, outbox.now);
            }
        }
        self.send(ledger, outbox);
        for lane in self.lanes.iter_mut().filter(|lane| lane.other != ledger.id()) {
            if lane.told != Some(ledger.channel(lane.other).received())
                && outbox.leader(lane.other).is_some()
            {
                lane.deliver(lane.sent, self.cause, ledger, outbox);
            }
        }
    }
}

impl Lane {
    fn deliver(
        &mut self,
        end: u64,
        cause: CommitDependency,
        ledger: &Partition,
        outbox: &mut Outbox,
    ) {
        let channel = ledger.channel(self.other);
        outbox.send_to_leader(
            self.other,
            LeaderRequest::Deliver(ledger.delivery(self.other, self.sent..end), cause),
        );
        (self.sent, self.told) = (end, Some(channel.received()));
    }
}
