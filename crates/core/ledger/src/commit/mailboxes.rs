//! The messages that a replica has received and not yet consumed, and those that it has sent and
//! may have to send again.
//!
//! The messages from one partition to another form one numbered stream, whose content is the same
//! on every replica of the sender. The receiver takes them in order and ignores the rest, so
//! messages may be lost, repeated, or taken from several replicas at once.

use std::collections::VecDeque;

use crate::commit::epoch::{Phase, Step};
use crate::commit::message::{Body, Requests, Times, Verdicts, Votes};
use crate::commit::receipt::Consumed;
use crate::{Epoch, PartitionId, PassMessage, Timestamp};

/// How many epochs' messages a replica accepts before it has executed them.
const EPOCHS_AHEAD_MAX: u64 = 256;

/// One epoch's messages, indexed by their sender.
#[derive(Debug)]
pub(crate) struct Received {
    pub requests: Vec<Requests>,
    pub votes: Vec<Votes>,
    pub verdicts: Vec<Verdicts>,
    pub times: Times,
    /// The sum of their bodies' checksums.
    pub checksum: u64,
    /// The part of that sum that came from other partitions.
    pub foreign_checksum: u64,
}

impl Received {
    fn empty(partitions: usize) -> Self {
        Self {
            requests: vec![Requests::default(); partitions],
            votes: vec![Votes::default(); partitions],
            verdicts: vec![Verdicts::default(); partitions],
            times: Times::default(),
            checksum: 0,
            foreign_checksum: 0,
        }
    }

    /// The messages that belong in the receipt of partition `me`, which can compute its own again.
    pub fn into_consumed(self, me: PartitionId) -> Consumed {
        let senders = || (0..).map(PartitionId);
        let requests = senders().zip(self.requests.into_iter().map(Body::Requests));
        let votes = senders().zip(self.votes.into_iter().map(Body::Votes));
        let verdicts = senders().zip(self.verdicts.into_iter().map(Body::Verdicts));
        let all = requests.chain(votes).chain(verdicts);
        let messages = all.filter(|(sender, body)| *sender != me && !body.is_empty()).collect();
        Consumed { times: self.times, messages }
    }
}

#[derive(Debug)]
pub(crate) struct Inbox {
    me: PartitionId,
    /// The epoch of the first element of `epochs`.
    first: Epoch,
    epochs: VecDeque<Received>,
    /// For each sender, the first message that has not arrived.
    awaited: Vec<Step>,
}

impl Inbox {
    pub fn new(me: PartitionId, partitions: usize, first: Epoch) -> Self {
        let awaited = vec![Step::of(first, Phase::Requests); partitions];
        Self { me, first, epochs: [Received::empty(partitions)].into(), awaited }
    }

    /// The next message to take from `sender`, unless there is no room for it.
    pub fn awaited(&self, sender: PartitionId) -> Option<Step> {
        let step = *self.awaited.get(sender.index())?;
        (step.epoch().since(self.first) < EPOCHS_AHEAD_MAX).then_some(step)
    }

    pub fn receive(&mut self, sender: PartitionId, step: Step, message: PassMessage) {
        if self.awaited(sender) == Some(step) && message.body.phase() == step.phase() {
            self.awaited[sender.index()] = step.next();
            self.store(sender, step, message);
        }
    }

    /// Completes the first epoch's messages from its receipt. This partition's own requests must have
    /// been received, because the receipt's times include theirs.
    pub fn receive_consumed(&mut self, consumed: Consumed) {
        self.epochs[0].times = consumed.times;
        for (sender, body) in consumed.messages {
            let step = Step::of(self.first, body.phase());
            if self.awaited(sender).is_some_and(|awaited| awaited <= step) {
                self.store(sender, step, PassMessage { body, time: Timestamp::default() });
            }
        }
        let end = Step::of(self.first.next(), Phase::Requests);
        for (_, awaited) in (0..).zip(&mut self.awaited).filter(|(sender, _)| *sender != self.me.0)
        {
            *awaited = end.max(*awaited);
        }
    }

    fn store(&mut self, sender: PartitionId, step: Step, PassMessage { body, time }: PassMessage) {
        let (place, partitions) = (step.epoch().since(self.first) as usize, self.awaited.len());
        self.epochs.resize_with(self.epochs.len().max(place + 1), || Received::empty(partitions));
        let received = &mut self.epochs[place];
        received.times.add(time);
        let checksum = body.checksum(sender, self.me, step);
        received.checksum = received.checksum.wrapping_add(checksum);
        if sender != self.me {
            received.foreign_checksum = received.foreign_checksum.wrapping_add(checksum);
        }
        match body {
            Body::Requests(it) => received.requests[sender.index()] = it,
            Body::Votes(it) => received.votes[sender.index()] = it,
            Body::Verdicts(it) => received.verdicts[sender.index()] = it,
        }
    }

    /// The first epoch's messages, if those of this phase have arrived from every partition.
    pub fn complete(&self, phase: Phase) -> Option<&Received> {
        let step = Step::of(self.first, phase);
        self.awaited.iter().all(|&awaited| awaited > step).then(|| &self.epochs[0])
    }

    /// Removes the first epoch's messages, if they are complete.
    pub fn take(&mut self) -> Option<Received> {
        self.complete(Phase::Verdicts)?;
        if self.epochs.len() == 1 {
            self.epochs.push_back(Received::empty(self.awaited.len()));
        }
        self.first = self.first.next();
        self.epochs.pop_front()
    }
}

#[derive(Debug)]
pub(crate) struct Outbox {
    /// The step of the first element of `steps`.
    first: Step,
    /// For each step, the message to each partition.
    steps: VecDeque<Vec<PassMessage>>,
}

impl Outbox {
    pub fn new(first: Epoch) -> Self {
        Self { first: Step::of(first, Phase::Requests), steps: VecDeque::new() }
    }

    /// The step of the next message to be sent.
    pub fn end(&self) -> Step {
        Step(self.first.0 + self.steps.len() as u64)
    }

    pub fn push(&mut self, messages: Vec<PassMessage>) {
        self.steps.push_back(messages);
    }

    pub fn get(&self, receiver: PartitionId, step: Step) -> Option<&PassMessage> {
        let place = usize::try_from(step.0.checked_sub(self.first.0)?).ok()?;
        self.steps.get(place)?.get(receiver.index())
    }

    pub fn forget_through(&mut self, epoch: Epoch) {
        while self.first.epoch() <= epoch && self.steps.pop_front().is_some() {
            self.first = self.first.next();
        }
    }
}
