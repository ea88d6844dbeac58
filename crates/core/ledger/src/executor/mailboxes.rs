//! The messages that a replica has received and not yet consumed, and those that it has sent and
//! may have to send again.
//!
//! The messages from one partition to another form one numbered stream, whose content is the same
//! on every replica of the sender. The receiver takes them in order and ignores the rest, so
//! messages may be lost, repeated, or taken from several replicas at once.

use std::collections::VecDeque;

use model::{PartitionId, Rules, Timestamp};

use crate::cache::{prefetch, prefetch_address};
use crate::epoch::Phase;
use crate::messages::consumed::Consumed;
use crate::messages::lists::ByPartition;
use crate::messages::shared::SharedBody;
use crate::messages::{Body, Requests, Times, Verdicts, Votes};
use crate::{Divergence, Epoch, PassMessage, Step};

/// How many epochs' messages a replica accepts before it has executed them.
const EPOCHS_AHEAD_MAX: u64 = 256;

/// One epoch's messages.
#[derive(Debug)]
pub(crate) struct Received {
    /// The requests, the votes and the verdicts, each in the order of their senders.
    bodies: Vec<SharedBody>,
    pub times: Times,
}

impl Received {
    fn empty(partitions: usize) -> Self {
        let mut bodies = Vec::with_capacity(3 * partitions);
        for phase in Phase::ALL {
            bodies.resize_with(bodies.len() + partitions, || SharedBody::Empty(phase));
        }
        Self { bodies, times: Times::default() }
    }

    fn in_phase(&self, phase: Phase) -> &[SharedBody] {
        let partitions = self.bodies.len() / 3;
        &self.bodies[phase as usize * partitions..][..partitions]
    }

    pub fn requests(&self) -> BySender<'_, Requests> {
        self.of(Phase::Requests, |body| if let Body::Requests(it) = body { Some(it) } else { None })
    }

    pub fn votes(&self) -> BySender<'_, Votes> {
        self.of(Phase::Votes, |body| if let Body::Votes(it) = body { Some(it) } else { None })
    }

    pub fn verdicts(&self) -> BySender<'_, Verdicts> {
        self.of(Phase::Verdicts, |body| if let Body::Verdicts(it) = body { Some(it) } else { None })
    }

    fn of<T>(&self, phase: Phase, part: impl Fn(&Body) -> Option<&T>) -> BySender<'_, T> {
        let parts = self.in_phase(phase).iter().map(|body| part(body));
        parts.map(|part| part.expect("a body is stored under its phase")).collect()
    }

    /// Fetches the messages of this phase, which other partitions have written a while ago.
    pub fn prefetch(&self, phase: Phase) {
        self.in_phase(phase).iter().for_each(prefetch_body);
    }

    /// Fetches what dropping these messages will change.
    pub fn prefetch_counts(&self) {
        self.bodies.iter().filter_map(SharedBody::address_of_count).for_each(prefetch_address);
    }

    /// The messages that belong in the receipt of partition `me`, which can compute its own again.
    pub fn foreign(&self, me: PartitionId) -> impl Iterator<Item = (PartitionId, &SharedBody)> {
        let of_phase = |phase| (0..).map(PartitionId).zip(self.in_phase(phase));
        let all = Phase::ALL.into_iter().flat_map(of_phase);
        all.filter(move |&(sender, body)| sender != me && matches!(body, SharedBody::Full(..)))
    }

    /// Fails if a message of this phase has changed since it was sent to partition `me`.
    pub fn check(&self, me: PartitionId, epoch: Epoch, phase: Phase) -> Result<(), Divergence> {
        let mut bodies = (0..).map(PartitionId).zip(self.in_phase(phase));
        let are_intact =
            bodies.all(|(sender, body)| body.is_intact(sender, me, Step::of(epoch, phase)));
        are_intact.then_some(()).ok_or(Divergence::CheckValue)
    }

    /// The sum of the checksums of the foreign messages.
    pub fn checksum(&self, rules: Rules, me: PartitionId, epoch: Epoch) -> u64 {
        self.foreign(me).fold(0, |sum, (sender, body)| {
            sum.wrapping_add(body.checksum_by(rules, sender, me, Step::of(epoch, body.phase())))
        })
    }
}

fn prefetch_body(body: &SharedBody) {
    body.address_of_count().into_iter().for_each(prefetch_address);
    prefetch::<Body>(body);
}

/// One message from each partition.
type BySender<'a, T> = ByPartition<&'a T>;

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
        while self.epochs.len() <= place {
            self.epochs.push_back(Received::empty(partitions));
        }
        let received = &mut self.epochs[place];
        received.times.add(time);
        received.bodies[step.phase() as usize * partitions + sender.index()] = body;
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
    steps: VecDeque<ByPartition<PassMessage>>,
}

impl Outbox {
    pub fn new(first: Epoch) -> Self {
        Self { first: Step::of(first, Phase::Requests), steps: VecDeque::new() }
    }

    /// The step of the next message to be sent.
    pub fn end(&self) -> Step {
        Step(self.first.0 + self.steps.len() as u64)
    }

    pub fn push(&mut self, messages: ByPartition<PassMessage>) {
        self.steps.push_back(messages);
    }

    pub fn get(&self, receiver: PartitionId, step: Step) -> Option<&PassMessage> {
        let place = usize::try_from(step.0.checked_sub(self.first.0)?).ok()?;
        self.steps.get(place)?.get(receiver.index())
    }

    /// The verdicts for each partition, if those were the last messages to be sent.
    pub fn latest_verdicts(&self) -> BySender<'_, Verdicts> {
        let bodies = self.steps.back().into_iter().flatten().map(|it| &*it.body);
        bodies
            .filter_map(|body| if let Body::Verdicts(it) = body { Some(it) } else { None })
            .collect()
    }

    /// The sum of the checksums of what partition `me` has sent to the others in this epoch, and of the
    /// times in all its messages.
    pub fn checksum(&self, rules: Rules, me: PartitionId, epoch: Epoch) -> u64 {
        let mut sum = 0_u64;
        for step in Phase::ALL.map(|phase| Step::of(epoch, phase)) {
            let messages = &self.steps[(step.0 - self.first.0) as usize];
            for (receiver, PassMessage { body, time }) in (0..).map(PartitionId).zip(messages) {
                let checksum =
                    if receiver == me { 0 } else { body.checksum_by(rules, me, receiver, step) };
                sum = sum.wrapping_add(checksum).wrapping_add(time.0);
            }
        }
        sum
    }

    pub fn forget_through(&mut self, epoch: Epoch) {
        // These messages have long left the cache, and freeing them reads them.
        let count = Step::of(epoch.next(), Phase::Requests).0.saturating_sub(self.first.0);
        let soonest = self.steps.iter().take(count.min(12) as usize).flatten();
        soonest.for_each(|message| prefetch_body(&message.body));
        while self.first.epoch() <= epoch && self.steps.pop_front().is_some() {
            self.first = self.first.next();
        }
    }
}

#[cfg(test)]
impl Inbox {
    /// The first epoch's message in a ledger of one partition.
    pub fn own_body(&mut self, phase: Phase) -> &mut SharedBody {
        &mut self.epochs[0].bodies[phase as usize]
    }
}

#[cfg(test)]
impl Outbox {
    pub fn replace_last(&mut self, message: PassMessage) {
        *self.steps.back_mut().expect("a message has been sent") = [message].into_iter().collect();
    }
}
