//! Holds each message from another machine back until a second machine has computed the same one.
//!
//! Invariant: a replica executes no message that only one other machine vouches for. A checksum cannot
//! show that a message was computed wrongly, and a replica cannot undo one that it has executed. One corrupt
//! machine could otherwise halt every node that it serves, or make two of them confirm a wrong receipt.
//! One of the two must not be on trial: see `trial`.

use std::collections::{BTreeMap, VecDeque};

use ledger::{Executor, PassMessage, Step};
use replication::{NodeId, NodeSet};
use smallvec::SmallVec;

use super::IN_FLIGHT_MAX;
use crate::Time;
use crate::message::{Delivery, Stream};
use crate::outbox::Outbox;
use crate::replica::Replicas;

/// A peer's disputes are forgotten once it has had none for this long.
const DISPUTES_EXPIRE_AFTER: Time = Time::from_secs(10);

#[derive(Default)]
pub(super) struct Comparison {
    streams: BTreeMap<Stream, Held>,
    /// How often each peer has differed from another, and when it last did. Nothing shows which of two is
    /// wrong, but that one differs from every other, and so gets the highest count.
    disputes: BTreeMap<NodeId, (u32, Time)>,
}

/// What has arrived of one stream's messages, from the step `first` on.
#[derive(Default)]
struct Held {
    first: Step,
    steps: VecDeque<Reports>,
}

#[derive(Default)]
struct Reports {
    /// The latest copy, with its checksum.
    message: Option<(PassMessage, u64)>,
    checksums: SmallVec<[(NodeId, u64); 2]>,
}

impl Comparison {
    pub fn disputes_of(&self, peer: NodeId) -> u32 {
        self.disputes.get(&peer).map_or(0, |&(count, _)| count)
    }

    pub fn has_disputes(&self) -> bool {
        !self.disputes.is_empty()
    }

    /// Gives the stream's receiver the messages that this delivery has confirmed.
    pub fn receive(
        &mut self,
        from: NodeId,
        delivery: Delivery,
        receiver: &mut Executor,
        outbox: &Outbox,
    ) {
        let Delivery { stream, first, messages, checksums } = delivery;
        let Some(awaited) = receiver.awaited(stream.from) else { return };
        let held = self.streams.entry(stream).or_default();
        held.begin_at(awaited);
        let mut messages = messages.into_iter();
        for (step, checksum) in (first.0..awaited.0 + IN_FLIGHT_MAX).zip(checksums) {
            let message = messages.next();
            let Some(reports) = held.at(Step(step)) else { continue };
            reports.checksums.retain(|it| it.0 != from);
            for &(other, _) in reports.checksums.iter().filter(|it| it.1 != checksum) {
                if self.disputes.is_empty() {
                    tracing::warn!(
                        peers = ?[from.0, other.0],
                        "two peers have computed different messages; check both machines' memory"
                    );
                }
                for peer in [from, other] {
                    let disputes = self.disputes.entry(peer).or_default();
                    *disputes = (disputes.0.saturating_add(1), outbox.now);
                }
            }
            reports.checksums.push((from, checksum));
            if let Some(message) = message {
                reports.message = Some((message, checksum));
            }
        }
        held.release(stream, receiver, outbox);
    }

    /// A receipt, or this node's own replica of the sender, may have supplied the message that the held
    /// ones were waiting behind.
    pub fn tick(&mut self, replicas: &mut Replicas, outbox: &Outbox) {
        self.disputes.retain(|_, (_, last)| outbox.now < *last + DISPUTES_EXPIRE_AFTER);
        self.streams.retain(|&stream, held| {
            let receiver = replicas.get_mut(&stream.to);
            receiver.map(|it| held.release(stream, it.executor_mut(), outbox)).is_some()
        });
    }
}

impl Held {
    fn begin_at(&mut self, first: Step) {
        let passed = first.0.checked_sub(self.first.0).map_or(usize::MAX, |it| it as usize);
        self.steps.drain(..passed.min(self.steps.len()));
        self.first = first;
    }

    fn at(&mut self, step: Step) -> Option<&mut Reports> {
        let place = step.0.checked_sub(self.first.0)? as usize;
        self.steps.resize_with(self.steps.len().max(place + 1), Reports::default);
        self.steps.get_mut(place)
    }

    fn release(&mut self, stream: Stream, receiver: &mut Executor, outbox: &Outbox) {
        let on_trial = outbox.trial.of(stream.from);
        while let Some(step) = receiver.awaited(stream.from) {
            self.begin_at(step);
            let Some(message) = self.steps.front_mut().and_then(|it| it.take_confirmed(on_trial))
            else {
                return;
            };
            receiver.receive(stream.from, step, message);
        }
    }
}

impl Reports {
    fn take_confirmed(&mut self, on_trial: NodeSet) -> Option<PassMessage> {
        let is_confirmed = |checksum| {
            let mut senders = self.checksums.iter().filter(|it| it.1 == checksum);
            senders.clone().count() >= 2 && senders.any(|it| !on_trial.has(it.0))
        };
        self.message.take_if(|it| is_confirmed(it.1)).map(|(message, _)| message)
    }
}
