//! One replica's execution of its partition: it runs the `passes` as its log's entries and the other
//! partitions' messages arrive.
//!
//! Invariant: every epoch is executed, in order, and only from committed entries. An epoch that the
//! log skips is executed as an empty entry, but only once a later entry has committed. Until then a
//! new leader could still log transfers in it.
//!
//! Invariant: a pass sends nothing and answers nobody unless the entry and the messages that it has used
//! still match their checksums.
//!
//! `mailboxes` holds the messages that it has received and sent, `finished_epoch` makes receipts of them, and
//! `sealed_entry` notices a bit that flips in an entry.

mod finished_epoch;
mod mailboxes;
mod sealed_entry;
#[cfg(test)]
mod step_cost;

use std::borrow::BorrowMut;
use std::collections::VecDeque;
use std::sync::Arc;

use model::encoding::Checksum;
use model::{PartitionId, Rules, Timestamp};

use crate::answers::BindingAnswers;
use crate::books::account_table::Alarm;
use crate::epoch::Phase;
use crate::executor::finished_epoch::FinishedEpoch;
pub use crate::executor::finished_epoch::ReceiptPacking;
use crate::executor::mailboxes::{Inbox, Outbox};
use crate::executor::sealed_entry::SealedEntry;
use crate::messages::Part;
use crate::messages::consumed::Consumed;
use crate::messages::lists::ByPartition;
use crate::messages::receipt::EpochChecksums;
use crate::messages::shared::SharedBody;
use crate::passes::pool::Resolution;
use crate::passes::routes::{self, Routes};
use crate::passes::transfers::CreditRows;
use crate::{
    AfterLoss, Answers, Audience, AuditLog, Divergence, Entry, Epoch, Event, ExecutionDigest,
    Partition, PassMessage, Receipt, SpareSteps, Step,
};

#[derive(Debug)]
pub struct Executor {
    partition: Partition,
    /// The committed entries whose requests have not been sent.
    entries: VecDeque<SealedEntry>,
    /// The epochs whose requests have been sent and that have not finished. There are at most two.
    running: VecDeque<RunningEpoch>,
    inbox: Inbox,
    outbox: Outbox,
    /// The committed receipts of epochs that have not finished here.
    receipts: VecDeque<Receipt>,
    /// The epochs that have finished here, and whose receipts have not committed.
    unreceipted: VecDeque<Arc<FinishedEpoch>>,
    /// The epochs of the last committed entry, and of the last committed receipt.
    logged: Epoch,
    receipted: Epoch,
    stable: Epoch,
    audience: Audience,
    spare_steps: SpareSteps,
    /// See [`Self::defer_receipts`].
    defers_receipts: bool,
    /// It is raised if a message for another node is corrupt.
    alarm: Alarm,
    #[cfg(feature = "simulation")]
    pub(crate) corrupts_next_verdict: bool,
    /// See [`Self::note_loss_after`].
    losses: Vec<(Epoch, AfterLoss)>,
    /// See [`Self::note_answers`].
    answers: Vec<(Epoch, Arc<Answers>)>,
}

#[derive(Debug)]
struct RunningEpoch {
    sealed: SealedEntry,
    routes: Routes,
    credit_rows: CreditRows,
}

/// What one call of [`Executor::advance`] has done.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Advance {
    /// Nothing, because it waits for an entry or a message.
    Blocked,
    /// It has sent one message to each partition.
    Sent,
    /// It has finished an epoch, which was about as much work as this many transfers.
    Finished { weight: usize },
}

impl Executor {
    /// The partition must be empty, or come from a checkpoint. Its epoch is therefore stable.
    pub fn new(partition: Partition) -> Self {
        let (epoch, partitions) = (partition.epoch(), partition.placement().all().count());
        Self {
            entries: VecDeque::new(),
            running: VecDeque::new(),
            inbox: Inbox::new(partition.id(), partitions, epoch.next()),
            outbox: Outbox::new(epoch.next()),
            receipts: VecDeque::new(),
            unreceipted: VecDeque::new(),
            logged: epoch,
            receipted: epoch,
            stable: epoch,
            audience: Audience::Everybody,
            spare_steps: SpareSteps::default(),
            defers_receipts: false,
            alarm: Alarm::default(),
            #[cfg(feature = "simulation")]
            corrupts_next_verdict: false,
            losses: Vec::new(),
            answers: Vec::new(),
            partition,
        }
    }

    pub fn partition(&self) -> &Partition {
        &self.partition
    }

    /// For taking the partition's records and images.
    pub fn partition_mut(&mut self) -> &mut Partition {
        &mut self.partition
    }

    pub fn into_partition(self) -> Partition {
        self.partition
    }

    /// The epoch of the last entry that has been given to [`Self::commit`].
    pub fn logged(&self) -> Epoch {
        self.logged
    }

    /// The epoch of the last receipt in those entries.
    pub fn receipted(&self) -> Epoch {
        self.receipted
    }

    /// The latest epoch that is known here to be stable: see [`Receipt`].
    pub fn stable(&self) -> Epoch {
        self.stable
    }

    /// Whether the partition's state is exactly that at the end of its last finished epoch.
    pub fn is_between_epochs(&self) -> bool {
        self.sent() <= Step::of(self.partition.epoch().next(), Phase::Votes)
    }

    /// How much work this partition's entry holds, in the epoch of the pass that [`Self::advance`] would run. It is
    /// `None` if that waits for an entry or a message, or for a receipt to be read.
    pub fn weight_of_next_pass(&self) -> Option<usize> {
        let step = self.sent();
        if step.phase() == Phase::Requests && step.epoch() <= self.logged {
            let entry = self.entries.front().filter(|it| it.entry.epoch == step.epoch());
            return Some(entry.map_or(0, |sealed| sealed.weight));
        }
        let needed = match step.phase() {
            _ if step.epoch() != self.partition.epoch().next() => Phase::Verdicts,
            Phase::Votes => Phase::Requests,
            _ => Phase::Votes,
        };
        self.inbox.complete(needed).and(self.running.front()).map(|epoch| epoch.sealed.weight)
    }

    /// Has [`Partition::begin_after_loss`] called as the epoch after this one begins. It must come before
    /// any entry of a later epoch.
    pub fn note_loss_after(&mut self, epoch: Epoch, loss: AfterLoss) {
        self.losses.push((epoch, loss));
    }

    /// Lets no outcome in this epoch contradict the answers. It must come before any entry of that epoch or
    /// a later one.
    pub fn note_answers(&mut self, epoch: Epoch, answers: Arc<Answers>) {
        self.answers.push((epoch, answers));
    }

    /// From now on, [`Self::advance`] may leave out the decisions of calls outside this audience.
    pub fn set_audience(&mut self, audience: Audience) {
        self.audience = audience;
    }

    /// How many decisions it has left out since the last call.
    pub fn take_unheard(&mut self) -> usize {
        std::mem::take(&mut self.partition.books.unheard)
    }

    /// Says whether to wait for an epoch's messages although its receipt has them. Reading a receipt adds much to
    /// the work of an epoch, while the other replicas on the same node share their messages for nothing.
    pub fn defer_receipts(&mut self, defers: bool) {
        self.defers_receipts = defers;
    }

    /// Whether it has the receipt of the next epoch, and has not read the messages in that.
    pub fn has_unread_receipt(&self) -> bool {
        self.receipts.front().is_some_and(|it| !it.messages.is_empty())
    }

    /// For [`Entry::unpack_into`].
    pub fn spare_steps(&mut self) -> &mut SpareSteps {
        &mut self.spare_steps
    }

    /// Takes the log's next committed entry.
    pub fn commit(&mut self, entry: Entry) -> Result<(), Divergence> {
        if entry.epoch <= self.logged {
            return Err(Divergence::Log(entry.epoch));
        }
        self.logged = entry.epoch;
        // After a start from a checkpoint, the first entries hold receipts from before it.
        let known = self.receipted;
        self.unreceipted
            .iter()
            .take(entry.receipts.len())
            .for_each(|it| it.prefetch_for_dropping());
        for receipt in entry.receipts.iter().filter(|receipt| receipt.epoch > known) {
            if receipt.epoch != self.receipted.next() {
                return Err(Divergence::Log(receipt.epoch));
            }
            self.receipted = receipt.epoch;
            match self.unreceipted.pop_front() {
                Some(finished) if finished.checksums == receipt.checksums => {}
                Some(finished) => return Err(Divergence::Receipt(finished.epoch)),
                None => self.receipts.push_back(receipt.clone()),
            }
        }
        self.entries.push_back(SealedEntry::new(entry));
        Ok(())
    }

    /// The next message that this replica needs from `sender`, if it has room for one.
    pub fn awaited(&self, sender: PartitionId) -> Option<Step> {
        self.inbox.awaited(sender)
    }

    /// Takes a message from any replica of another partition. It ignores any but the awaited one.
    pub fn receive(&mut self, sender: PartitionId, step: Step, message: PassMessage) {
        #[cfg(feature = "simulation")]
        let message = self.corrupt_if_due(message);
        if sender != self.partition.id() {
            self.inbox.receive(sender, step, message);
        }
    }

    /// Gives each of one node's replicas the next messages that the others have sent. Returns whether
    /// there were any.
    pub fn share_messages(executors: &mut [impl BorrowMut<Self>]) -> bool {
        let mut any = false;
        for place in 0..executors.len() {
            let (before, rest) = executors.split_at_mut(place);
            let (receiver, after) = rest.split_first_mut().expect("the place is in range");
            let Self { inbox, partition, .. } = receiver.borrow_mut();
            for sender in before.iter().chain(&*after).map(|it| it.borrow()) {
                let from = sender.partition.id();
                let Some(first) = inbox.awaited(from) else { continue };
                // A replica that is behind takes one epoch's messages at a time.
                for step in (first.0..sender.sent().0.min(first.0 + 3)).map(Step) {
                    let Some(message) = sender.message(partition.id(), step) else { break };
                    inbox.receive(from, step, message.clone());
                    any = true;
                }
            }
        }
        any
    }

    /// The step of the next message that this replica will send.
    pub fn sent(&self) -> Step {
        self.outbox.end()
    }

    /// A message that this replica has sent. It has none from a stable epoch, because the receiver's
    /// own log then holds it.
    pub fn message(&self, receiver: PartitionId, step: Step) -> Option<&PassMessage> {
        self.outbox.get(receiver, step)
    }

    /// The same for a replica on another node, which would halt if it took a corrupt one. This one halts instead.
    pub fn checked_message(&self, receiver: PartitionId, step: Step) -> Option<&PassMessage> {
        let is_intact = |it: &&PassMessage| it.body.is_intact(self.partition.id(), receiver, step);
        self.message(receiver, step).filter(|it| self.alarm.raise_unless(is_intact(it)))
    }

    /// Runs one pass if it can, and appends the answers that it gives to `events`. After an error,
    /// neither those answers nor the executor may be used.
    pub fn advance(&mut self, events: &mut Vec<Event>) -> Result<Advance, Divergence> {
        let advance = self.run_pass(events);
        if advance.is_err() {
            // The pass has ended before it could account for its postings.
            self.partition.books.accounts.forget_unexplained();
        }
        self.check_memory().and(advance)
    }

    /// Fails if this replica is known to be corrupt, without any comparison with another.
    pub fn check_memory(&self) -> Result<(), Divergence> {
        if self.partition.is_corrupt() || self.alarm.is_raised() {
            return Err(Divergence::CheckValue);
        }
        // The other nodes believe this number, however great it is. The last committed entry either
        // waits, or is the latest for which a message has been sent.
        let last_begun = Step(self.sent().0.saturating_sub(1)).epoch();
        let logged = self.entries.back().map_or(last_begun, |it| it.entry.epoch);
        (self.logged == logged).then_some(()).ok_or(Divergence::EpochNumber)
    }

    fn run_pass(&mut self, events: &mut Vec<Event>) -> Result<Advance, Divergence> {
        let step = self.sent();
        let is_previous_finished = step.epoch() == self.partition.epoch().next();
        // The next epoch's requests depend on no state, so they need not wait for the third pass.
        // That saves a hop in each epoch when the partitions are on different machines.
        if step.phase() == Phase::Requests && step.epoch() <= self.logged {
            self.send_requests(step.epoch())?;
            return Ok(Advance::Sent);
        }
        if self.running.is_empty() {
            return Ok(Advance::Blocked);
        }
        if !self.defers_receipts {
            self.use_receipt()?;
        }
        if !is_previous_finished {
            return self.finish_epoch(events);
        }
        let RunningEpoch { sealed, routes, credit_rows, .. } = &mut self.running[0];
        let (me, entry) = (self.partition.id(), &sealed.entry);
        if step.phase() == Phase::Votes {
            let Some(received) = self.inbox.complete(Phase::Requests) else {
                return Ok(Advance::Blocked);
            };
            received.prefetch(Phase::Requests);
            let finished = self.partition.epoch();
            for (_, loss) in self.losses.extract_if(.., |it| it.0 == finished) {
                self.partition.begin_after_loss(loss);
            }
            let answers = self.answers.extract_if(.., |it| it.0 == entry.epoch).map(|it| it.1);
            self.partition.books.answers = BindingAnswers::new(self.partition.placement(), answers);
            self.partition.books.advance_time(received.times.greatest);
            let requests = received.requests();
            *credit_rows = self.partition.find_credits(&requests);
            let Partition { books, admin, .. } = &mut self.partition;
            let mut votes = books.vote(entry, &requests, credit_rows)?;
            admin.add_to_votes(books, entry, &requests, &mut votes)?;
            sealed.check().and(received.check(me, entry.epoch, Phase::Requests))?;
            drop(requests);
            self.send(votes);
        } else {
            let Some(received) = self.inbox.complete(Phase::Votes) else {
                return Ok(Advance::Blocked);
            };
            received.prefetch(Phase::Votes);
            let (first_event, books) = (events.len(), &mut self.partition.books);
            // The audit log learns the outcomes of an operator's requests from their answers.
            let is_audited = !books.mandates.by_origin.is_empty();
            books.audience = if is_audited { Audience::Everybody } else { self.audience };
            let verdicts = books.decide(entry, routes, &received.votes(), events)?;
            sealed.check().and(received.check(me, entry.epoch, Phase::Votes))?;
            self.send(verdicts);
            // The verdicts have their checksums by now, so no moment is left in which one could change.
            let RunningEpoch { sealed, routes, .. } = &mut self.running[0];
            let (verdicts, answers) = (self.outbox.latest_verdicts(), &events[first_event..]);
            self.partition.books.check_decided((&sealed.entry, routes), &verdicts, answers)?;
            // The third pass takes the steps from its messages, unless it has this entry's bids to carry out.
            if verdicts.iter().all(|it| it.pool.is_none()) {
                sealed.release_steps(&mut self.spare_steps);
            }
        }
        Ok(Advance::Sent)
    }

    fn send_requests(&mut self, epoch: Epoch) -> Result<(), Divergence> {
        if self.entries.front().is_none_or(|it| it.entry.epoch != epoch) {
            self.entries.push_front(SealedEntry::new(Entry { epoch, ..Entry::default() }));
        }
        let (requests, routes) = routes::split(&self.entries[0].entry, &self.partition.placement());
        self.entries[0].check()?;
        let sealed = self.entries.pop_front().expect("it has been split");
        self.running.push_back(RunningEpoch { sealed, routes, credit_rows: CreditRows::default() });
        self.send(requests);
        Ok(())
    }

    fn send(&mut self, parts: Vec<impl Part>) {
        let (me, step) = (self.partition.id(), self.sent());
        let entry = &self.running.back().expect("only a running epoch sends").sealed.entry;
        let time = if step.phase() == Phase::Requests { entry.time } else { Timestamp::default() };
        let seal = |(receiver, body): (_, SharedBody)| {
            body.checksum(me, receiver, step);
            PassMessage { body, time }
        };
        let bodies = SharedBody::of_all(parts);
        let messages: ByPartition<_> = (0..).map(PartitionId).zip(bodies).map(seal).collect();
        self.inbox.receive(me, step, messages[me.index()].clone());
        self.outbox.push(messages);
    }

    /// Takes the current epoch's messages from its receipt, if that has committed.
    fn use_receipt(&mut self) -> Result<(), Divergence> {
        if let Some(receipt) = self.receipts.front_mut().filter(|it| !it.messages.is_empty()) {
            let consumed = Consumed::unpack(&std::mem::take(&mut receipt.messages));
            self.inbox.receive_consumed(consumed.ok_or(Divergence::Log(receipt.epoch))?);
        }
        Ok(())
    }

    fn finish_epoch(&mut self, events: &mut Vec<Event>) -> Result<Advance, Divergence> {
        let Some(received) = self.inbox.take() else { return Ok(Advance::Blocked) };
        Phase::ALL.into_iter().for_each(|phase| received.prefetch(phase));
        let RunningEpoch { sealed, credit_rows, .. } =
            self.running.pop_front().expect("an epoch runs");
        let (epoch, partition, votes) = (sealed.entry.epoch, &mut self.partition, received.votes());
        let (weight, rules) = (sealed.weight + credit_rows.transfers.len(), partition.rules());

        let (books, requests) = (&mut partition.books, received.requests());
        let verdicts = received.verdicts();
        if let Some(resolution) = Resolution::of(books, &verdicts)? {
            let (first_event, resolved) = (events.len(), resolution.verdicts());
            books.finish_bids(&sealed.entry, &resolution, events)?;
            books.finish(&requests, &credit_rows, &resolved)?;
            books.explain_finished(&requests, &resolved);
            books.check_bids(&sealed.entry, (&resolution, &verdicts), &events[first_event..])?;
        } else {
            books.finish(&requests, &credit_rows, &verdicts)?;
            books.explain_finished(&requests, &verdicts);
        }
        sealed.check()?;
        let entry = sealed.entry;
        partition.admin.run_admin_work(&mut partition.books, entry, &votes, events);
        Phase::ALL
            .into_iter()
            .try_for_each(|phase| received.check(partition.id(), epoch, phase))?;
        if let Some(stable) = votes[AuditLog::ADMIN_PARTITION.index()].stable {
            // This epoch has no receipt yet. A replica that believed a corrupt message would drop
            // what it has sent, and would store every later epoch at once.
            if stable >= epoch {
                return Err(Divergence::Message);
            }
            partition.books.state.dedup_window.note_stable(stable);
            partition.books.state.payments.note_stable(stable);
            partition.admin.oversight.log.window.note_stable(stable);
            self.stable = self.stable.max(stable);
            self.outbox.forget_through(self.stable);
        }
        drop((requests, votes, verdicts));
        let (me, sent) = (partition.id(), self.outbox.checksum(rules, partition.id(), epoch));
        let consumed = received.checksum(rules, me, epoch);
        let traffic = sent.wrapping_sub(consumed).wrapping_sub(received.times.sum);
        let checksums = EpochChecksums { digest: partition.end_epoch(Checksum(traffic)), traffic };

        match self.receipts.pop_front() {
            Some(receipt) if receipt.checksums == checksums => {}
            Some(_) => return Err(Divergence::Receipt(epoch)),
            None => {
                let consumed = received.checksum(Rules::NEWEST, me, epoch);
                let finished = FinishedEpoch::new((me, epoch), checksums, received, consumed);
                self.unreceipted.push_back(finished);
            }
        }
        Ok(Advance::Finished { weight })
    }

    /// The digest after this epoch, if it has finished here and its receipt has not committed.
    pub fn digest_at(&self, epoch: Epoch) -> Option<ExecutionDigest> {
        self.finished(epoch).map(|finished| finished.checksums.digest)
    }

    /// The receipt to log for this epoch, under the same condition.
    pub fn receipt(&self, epoch: Epoch) -> Option<Receipt> {
        self.finished(epoch).map(|finished| finished.receipt().clone())
    }

    /// Lets another thread do the work of [`Self::receipt`] and [`Self::check_receipt`] in advance.
    pub fn receipt_packing(&self, epoch: Epoch) -> Option<ReceiptPacking> {
        self.finished(epoch).map(FinishedEpoch::packing)
    }

    /// Whether that work is done.
    pub fn is_receipt_packed(&self, epoch: Epoch) -> bool {
        self.finished(epoch).is_some_and(|finished| finished.is_packed())
    }

    /// Fails unless a receipt from [`Self::receipt`] still says what this replica did in its epoch.
    pub fn check_receipt(&self, receipt: &Receipt) -> Result<(), Divergence> {
        let is_sound = self.finished(receipt.epoch).is_some_and(|it| it.is_proved_by(receipt));
        is_sound.then_some(()).ok_or(Divergence::Seal(receipt.epoch))
    }

    /// Flips a bit in the messages of each receipt that has not committed.
    #[cfg(feature = "simulation")]
    pub fn corrupt_receipts(&mut self) {
        self.unreceipted.iter_mut().for_each(FinishedEpoch::corrupt);
    }

    fn finished(&self, epoch: Epoch) -> Option<&Arc<FinishedEpoch>> {
        let place = epoch.0.checked_sub(self.unreceipted.front()?.epoch.0)?;
        self.unreceipted.get(usize::try_from(place).ok()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::{Body, Verdicts};
    use crate::{
        ArchiveOffset, Balance, CallRef, Command, Decision, DeclineReason, Opening, Outcome,
        Placement, Request, Transfer, TransferId,
    };

    /// One partition that has committed a transfer of 5, and has run this many steps of its epoch.
    fn paying(steps: usize) -> Executor {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let mut executor = Executor::new(Partition::new(PartitionId(0), placement));
        let [debit, credit] = [1, 2].map(|number| number.try_into().unwrap());
        let open = |it| Opening::new(it, 1.try_into().unwrap(), Balance(100), Default::default());
        let open = Command::Open(
            CallRef(0),
            vec![open(debit).unwrap(), open(credit).unwrap()],
            Default::default(),
        );
        executor
            .commit(Entry { epoch: Epoch(1), commands: vec![open], ..Entry::default() })
            .unwrap();
        while executor.advance(&mut Vec::new()).unwrap() != Advance::Blocked {}
        let transfer = Transfer::new(TransferId(1), debit, credit, 5.try_into().unwrap()).unwrap();
        let pay = Command::Transfer(Request {
            transfer,
            origin: CallRef(0),
            absent_below: ArchiveOffset(0),
        });
        executor
            .commit(Entry { epoch: Epoch(2), commands: vec![pay], ..Entry::default() })
            .unwrap();
        (0..steps).for_each(|_| assert_eq!(executor.advance(&mut Vec::new()), Ok(Advance::Sent)));
        executor
    }

    #[test]
    fn an_amount_that_flips_in_a_committed_entry_stops_the_next_pass() {
        for steps in 0..4 {
            let mut executor = paying(steps);
            let running = executor.running.front_mut().map(|it| &mut it.sealed);
            let sealed = running.or(executor.entries.front_mut()).unwrap();
            let Command::Transfer(request) = &mut sealed.entry.commands[0] else { panic!() };
            request.transfer.amount = 7.try_into().unwrap();
            assert_eq!(executor.advance(&mut Vec::new()), Err(Divergence::CheckValue));
        }
    }

    #[test]
    fn an_amount_that_flips_as_it_is_posted_stops_the_pass_that_posts_it() {
        for steps in [2, 3] {
            let mut executor = paying(steps);
            executor.partition.books.accounts.post_unexplained(1.try_into().unwrap(), 2);
            assert_eq!(executor.advance(&mut Vec::new()), Err(Divergence::CheckValue));
        }
    }

    #[test]
    fn a_debit_an_answer_and_the_verdicts_must_all_agree() {
        const DECLINED: Outcome = Outcome::Declined(DeclineReason::Overflow);
        type Flip = fn(&mut Verdicts, &mut Decision);
        let is_noticed = |flip: Flip| {
            let (Executor { mut partition, running, inbox, .. }, mut events) = (paying(2), vec![]);
            let (entry, routes) = (&running[0].sealed.entry, &running[0].routes);
            let votes = inbox.complete(Phase::Votes).unwrap().votes();
            let mut verdicts = partition.books.decide(entry, routes, &votes, &mut events).unwrap();
            let [Event::Decided(_, decision)] = &mut events[..] else { panic!() };
            flip(&mut verdicts[0], decision);
            partition.books.check_decided((entry, routes), &[&verdicts[0]], &events).is_err()
                || partition.is_corrupt()
        };
        assert!(!is_noticed(|_, _| {}));
        assert!(is_noticed(|verdicts, _| verdicts.credits[0] = false));
        assert!(is_noticed(|verdicts, _| verdicts.ids[0] = None));
        assert!(is_noticed(|_, answer| answer.outcome = DECLINED));
        assert!(is_noticed(|_, answer| answer.time.0 ^= 1));
        assert!(is_noticed(|verdicts, answer| {
            (verdicts.ids[0], verdicts.credits[0], answer.outcome) =
                (Some(DECLINED), false, DECLINED)
        }));
    }

    #[test]
    fn a_decision_that_nobody_would_hear_has_no_answer_and_the_same_effect() {
        let run = |audience| {
            let (mut executor, mut events) = (paying(0), Vec::new());
            executor.set_audience(audience);
            while executor.advance(&mut events).unwrap() != Advance::Blocked {}
            (events.len(), executor.take_unheard(), executor.partition().digest())
        };
        let digest = run(Audience::Everybody).2;
        assert_eq!(run(Audience::Only(0b01)), (1, 0, digest));
        assert_eq!(run(Audience::Only(0b10)), (0, 1, digest));
    }

    fn flip(body: &mut Body) {
        match body {
            Body::Requests(it) => it.credits[0].amount = 7.try_into().unwrap(),
            Body::Votes(it) => it.ids[0] ^= true,
            Body::Verdicts(it) => it.credits[0] ^= true,
        }
    }

    #[test]
    fn a_bit_that_flips_in_a_message_stops_the_pass_that_uses_it() {
        use Phase::{Requests, Verdicts, Votes};
        for (steps, phase) in [(1, Requests), (2, Votes), (3, Requests), (3, Verdicts)] {
            let mut executor = paying(steps);
            let body = executor.inbox.own_body(phase);
            *body = body.corrupted(flip);
            assert_eq!(executor.advance(&mut Vec::new()), Err(Divergence::CheckValue));
        }
    }

    #[test]
    fn a_message_that_has_changed_since_it_was_sent_does_not_leave_the_node() {
        let (mut executor, me) = (paying(3), PartitionId(0));
        let step = Step::of(Epoch(2), Phase::Verdicts);
        let mut message = executor.checked_message(me, step).unwrap().clone();
        message.body = message.body.corrupted(flip);
        executor.outbox.replace_last(message);
        assert_eq!(executor.checked_message(me, step), None);
        assert_eq!(executor.check_memory(), Err(Divergence::CheckValue));
    }

    #[test]
    fn any_flipped_bit_in_the_last_committed_epoch_is_found_at_every_step() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let mut executor = Executor::new(Partition::new(PartitionId(0), placement));
        executor.commit(Entry { epoch: Epoch(3), ..Entry::default() }).unwrap();
        while executor.advance(&mut Vec::new()).unwrap() != Advance::Blocked {
            for bit in 0..64 {
                executor.logged.0 ^= 1 << bit;
                assert_eq!(executor.check_memory(), Err(Divergence::EpochNumber));
                executor.logged.0 ^= 1 << bit;
            }
        }
        assert_eq!(executor.partition().epoch(), Epoch(3));
    }
}
