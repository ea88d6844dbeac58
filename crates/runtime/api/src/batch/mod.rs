//! Runs a client's batch of transfers, for both HTTP and gRPC.
//!
//! The module `independent` runs a batch that is not ordered.
//!
//! An ordered batch has the same result as if its transfers ran one after another.
//! Up to a repeated ID they form a [`Chain`], which the node decides in one round, whichever accounts they debit.
//!
//! Invariant: in an ordered batch, a transfer starts only after every earlier transfer has a final
//! answer, or is before it in the same chain. That holds even if the two share no account, because
//! the later one could otherwise get the earlier time, or fall into an earlier cut-off. If a transfer
//! gets `retry`, those that wait for it are not started and get `retry` too, so they keep their order
//! when they are resent. Only a transfer that has a stored answer stands outside the order, since
//! it can have no effect.
//!
//! A refusal that [may change](Finality::MayChange) is not final in that sense, and stops an ordered
//! batch. Otherwise, once its cause had passed, a copy of the batch would settle that transfer after the
//! later ones.

mod independent;
mod resent;
mod stopped;

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use ledger::{AccountId, Payment, PaymentStep};
use service::{Call, Chain, Finality, PaymentCall, PaymentReply, Reply, RetryReason, Sealed};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use wire::{BATCH_MAX, Problem};

use crate::backend::{Answer, REPLY_TIMEOUT, Session};

/// How long a batch may go on starting transfers, if it is a request of its own. That is long enough
/// for a full batch in which each transfer waits 15 ms for the one before it.
pub(crate) const START_WITHIN: Duration = Duration::from_secs(15);

/// About how much memory one item of a batch takes, until the batch is answered.
const ITEM_BYTES: usize = 512;

/// A resent ordered batch has its IDs looked up if at least this many steps are left.
const STEPS_WORTH_A_LOOKUP: usize = 32;

/// Runs the batch, and returns a result for each item. A malformed item keeps its problem, and does
/// not affect the others. No transfer starts later than `start_within` from now.
pub(crate) async fn run(
    session: &Session,
    items: impl ExactSizeIterator<Item = Result<PaymentStep, Problem>>,
    ordered: bool,
    start_within: Duration,
) -> Vec<Result<Reply, Problem>> {
    let _charge = session.memory.charge(items.len() * ITEM_BYTES);
    let last_start = Instant::now() + start_within;
    match session.allowance.for_replays(items.len()) {
        Some(allowance) => {
            let prepaid = session.with_allowance(allowance);
            Box::pin(resent::run(session, &prepaid, items.collect(), ordered, last_start)).await
        }
        None => run_all(session, items, ordered, last_start).await,
    }
}

async fn run_all(
    session: &Session,
    items: impl ExactSizeIterator<Item = Result<PaymentStep, Problem>>,
    ordered: bool,
    last_start: Instant,
) -> Vec<Result<Reply, Problem>> {
    if ordered {
        run_in_order(session, items.collect(), last_start).await
    } else {
        independent::run(session, items, last_start).await
    }
}

async fn run_in_order(
    session: &Session,
    items: Vec<Result<PaymentStep, Problem>>,
    last_start: Instant,
) -> Vec<Result<Reply, Problem>> {
    let transfers: Vec<_> = items.iter().flatten().copied().collect();
    let mut schedule = Schedule::new(transfers);
    let (sender, mut answers) = mpsc::unbounded_channel();
    let (mut collected, mut may_look_up) = (Vec::new(), true);
    session.submit(schedule.start().into_iter(), &sender);
    while schedule.running > 0
        && timeout(REPLY_TIMEOUT, answers.recv_many(&mut collected, BATCH_MAX)).await.is_ok()
    {
        let is_resent = collected.iter().any(|answer: &Answer| repeats_a_decision(&answer.reply));
        collected.drain(..).for_each(|it| schedule.take(it));
        // If a resent batch spent its time on replays, one after another, it might never get further.
        if may_look_up && is_resent && schedule.steps_left() >= STEPS_WORTH_A_LOOKUP {
            may_look_up = false;
            let left = Vec::from_iter(schedule.transfers_left().map(Ok));
            schedule.pass_over(resent::stored_answers(session, &left).await);
        }
        if Instant::now() < last_start {
            session.submit(schedule.start().into_iter(), &sender);
        }
    }
    stopped::answer(session, &schedule.transfers, &mut schedule.replies, last_start).await;
    let mut replies = schedule.replies.into_iter().map(Sealed::open);
    let mut reply = |_| replies.next().expect("each well-formed item has a reply");
    items.into_iter().map(|item| item.map(&mut reply)).collect()
}

/// If every reply is `retry`, returns the reason that best describes them all.
pub(crate) fn common_refusal<'a>(replies: impl Iterator<Item = &'a Reply>) -> Option<RetryReason> {
    let reason =
        |reply: &Reply| if let Reply::Retry(reason) = *reply { Some(reason) } else { None };
    let reasons: Vec<_> = replies.map(reason).collect::<Option<_>>()?;
    reasons.into_iter().min_by_key(|reason| match reason {
        RetryReason::OutcomeUnknown => 0,
        RetryReason::DebitPaused | RetryReason::CreditPaused => 1,
        RetryReason::RateLimited => 3,
        RetryReason::NotStarted => 4,
        _ => 2,
    })
}

fn repeats_a_decision(reply: &Reply) -> bool {
    match reply {
        Reply::Batch(replies) => replies.iter().any(repeats_a_decision),
        Reply::Payment(reply) => matches!(**reply, PaymentReply::Decided { replayed: true, .. }),
        reply => matches!(reply, Reply::Decided { replayed: true, .. } | Reply::Conflict),
    }
}

/// The call that makes these transfers.
fn call_for(steps: impl ExactSizeIterator<Item = PaymentStep> + Clone) -> Call {
    let no_chain = "a step's transfers form a chain";
    if let Some(only) = steps.clone().next().filter(|_| steps.len() == 1) {
        PaymentCall::Begin(only).into()
    } else if let Some(plain) = steps.clone().map(|it| it.as_transfer()).collect() {
        Call::Chain(Chain::new(plain).expect(no_chain))
    } else {
        Call::PaymentChain(Chain::new(steps.collect()).expect(no_chain))
    }
}

struct Schedule {
    transfers: Vec<Sealed<PaymentStep>>,
    /// For each transfer, what the caller would be told now.
    replies: Vec<Sealed<Reply>>,
    steps: Vec<Step>,
    startable: Vec<usize>,
    running: usize,
    /// How many later steps may join a step's call. It falls whenever the node leaves
    /// some of them out, because those must be offered again, and doubles otherwise.
    joined_max: usize,
}

/// Debits of one account that go to the node in one call. A step waits for at most one earlier step.
#[derive(Default)]
struct Step {
    /// The indexes of its transfers, in order, less those that are known to be final.
    transfers: Vec<usize>,
    /// The step that waits for this one.
    next: Option<usize>,
    /// While it runs, how many of the steps after it are in its call.
    joined: usize,
}

impl Schedule {
    fn new(transfers: Vec<PaymentStep>) -> Self {
        let (mut steps, mut startable) = (Vec::<Step>::new(), Vec::new());
        let mut last_step = HashMap::with_capacity(transfers.len());
        for (index, Payment { id, debit, .. }) in transfers.iter().map(|it| it.payment).enumerate()
        {
            let same_id = last_step.get(&id).copied();
            let earlier = steps.len().checked_sub(1);
            // The transfer extends the step before it, if that debits the same account and lacks its ID.
            let chain = earlier.filter(|&step| {
                same_id != Some(step) && transfers[steps[step].transfers[0]].payment.debit == debit
            });
            let step = chain.unwrap_or(steps.len());
            if chain.is_none() {
                steps.push(Step::default());
                match earlier {
                    Some(earlier) => steps[earlier].next = Some(step),
                    None => startable.push(step),
                }
            }
            steps[step].transfers.push(index);
            last_step.insert(id, step);
        }
        let replies = vec![Reply::Retry(RetryReason::NotStarted).into(); transfers.len()];
        let transfers = transfers.into_iter().map(Sealed::from).collect();
        Self { transfers, replies, steps, startable, running: 0, joined_max: BATCH_MAX }
    }

    /// In an ordered batch that has no step running, the number of steps that may still start.
    fn steps_left(&self) -> usize {
        self.startable.first().map_or(0, |next| self.steps.len() - next)
    }

    fn transfers_left(&self) -> impl Iterator<Item = PaymentStep> {
        self.steps.iter().flat_map(|step| &step.transfers).map(|&index| *self.transfers[index])
    }

    /// Takes those of [`Self::transfers_left`] that have a stored answer out of the order. A used ID is not
    /// enough, since its transfer may get a refusal that stops the batch. No step may be running.
    fn pass_over(&mut self, stored: Vec<Option<Sealed<Reply>>>) {
        let (mut stored, mut left) = (stored.into_iter(), Vec::new());
        for (at, step) in self.steps.iter_mut().enumerate() {
            for index in std::mem::take(&mut step.transfers) {
                match stored.next().flatten() {
                    Some(reply) => self.replies[index] = reply,
                    None => step.transfers.push(index),
                }
            }
            step.next = None;
            left.extend((!step.transfers.is_empty()).then_some(at));
        }
        left.windows(2).for_each(|pair| self.steps[pair[0]].next = Some(pair[1]));
        self.startable = left.into_iter().take(1).collect();
    }

    /// Returns the calls that are ready to start, each tagged with its step.
    fn start(&mut self) -> Vec<(u64, Call)> {
        let startable = std::mem::take(&mut self.startable);
        self.running += startable.len();
        let start = |step: usize| {
            self.steps[step].joined = self.steps_that_join(step);
            let indexes = self.indexes_in_call(step);
            for &index in &indexes {
                self.replies[index] = Reply::Retry(RetryReason::OutcomeUnknown).into();
            }
            (step as u64, call_for(indexes.iter().map(|&index| *self.transfers[index])))
        };
        startable.into_iter().map(start).collect()
    }

    /// This step, and those that wait for it in turn.
    fn steps_from(&self, step: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(step), |&step| self.steps[step].next)
    }

    /// How many of the following steps form a chain with this one.
    fn steps_that_join(&self, step: usize) -> usize {
        let mut ids = HashSet::new();
        let fits = |&step: &usize| {
            self.steps[step].transfers.iter().all(|&it| ids.insert(self.transfers[it].payment.id))
        };
        self.steps_from(step).take(1 + self.joined_max).take_while(fits).skip(1).count()
    }

    fn indexes_in_call(&self, step: usize) -> Vec<usize> {
        let steps = self.steps_from(step).take(1 + self.steps[step].joined);
        steps.flat_map(|step| &self.steps[step].transfers).copied().collect()
    }

    /// A transfer that is offered again must not be charged twice, or a batch that the limit admits whole
    /// could be refused at the same place each time.
    fn take(&mut self, answer: Answer) {
        let step = *answer.tag as usize;
        let offered = self.indexes_in_call(step);
        self.finish(step, answer.reply.open());
        if let Some(permit) = answer.permit.filter(|_| !self.startable.is_empty()) {
            let not_started = Reply::Retry(RetryReason::NotStarted);
            permit.refund(offered.iter().map(|&index| *self.replies[index] == not_started));
        }
    }

    fn finish(&mut self, step: usize, reply: Reply) {
        self.running -= 1;
        // Admission control, or the node, may have taken only the start of a chain. The rest is then
        // offered again.
        let indexes = self.indexes_in_call(step);
        for &index in &indexes {
            self.replies[index] = Reply::Retry(RetryReason::NotStarted).into();
        }
        match reply.items().first() {
            Some(Reply::DebitNotOpen) => {
                let rest = self.refuse_debits_from(step, &Reply::DebitNotOpen);
                return self.stop(rest);
            }
            Some(Reply::Forbidden) => {
                self.join_fewer(0);
                let rest = self.refuse_debits_from(step, &Reply::Forbidden);
                return self.startable.extend(rest);
            }
            _ => {}
        }
        let finality = reply.finality();
        let replies = match reply {
            Reply::Batch(replies) => replies,
            reply => vec![reply; indexes.len()],
        };
        let (mut answered, mut next) = (replies.len(), Some(step));
        if answered < indexes.len() {
            self.join_fewer(answered);
        } else {
            self.joined_max = BATCH_MAX.min(2 * self.joined_max);
        }
        indexes
            .into_iter()
            .zip(replies)
            .for_each(|(index, reply)| self.replies[index] = reply.into());
        while let Some(step) = next.filter(|_| answered > 0).map(|step| &mut self.steps[step]) {
            answered -= step.transfers.drain(..answered.min(step.transfers.len())).len();
            next = if step.transfers.is_empty() { step.next } else { next };
        }
        match finality {
            Finality::Stored | Finality::NeverValid => self.startable.extend(next),
            Finality::MayChange => self.stop(next),
            Finality::NotTaken | Finality::InDoubt => {}
        }
    }

    fn join_fewer(&mut self, answered: usize) {
        self.joined_max = self.joined_max.min(answered.max(1));
    }

    /// Refuses this step's transfers, and those that directly follow them and debit the same account.
    /// If the account were opened between two of them, a resend could settle the first after the second.
    /// Returns the step after them.
    fn refuse_debits_from(&mut self, step: usize, refusal: &Reply) -> Option<usize> {
        let (forbidden, mut next) = (self.debit(step), Some(step));
        while let Some(step) = next.filter(|&step| self.debit(step) == forbidden) {
            for index in self.steps[step].transfers.drain(..) {
                self.replies[index] = refusal.clone().into();
            }
            next = self.steps[step].next;
        }
        next
    }

    /// Ends the batch without starting the step `next`, or any that waits for it.
    fn stop(&mut self, mut next: Option<usize>) {
        while let Some(step) = next {
            for index in self.steps[step].transfers.drain(..) {
                self.replies[index] = Reply::BatchStopped.into();
            }
            next = self.steps[step].next;
        }
    }

    fn debit(&self, step: usize) -> Option<AccountId> {
        self.steps[step].transfers.first().map(|&index| self.transfers[index].payment.debit)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Transfer, TransferId};

    use super::*;

    fn transfer((id, debit): (u128, u64)) -> Transfer {
        let [debit, credit] = [debit, 2].map(|number| number.try_into().unwrap());
        Transfer::new(TransferId(id), debit, credit, 1.try_into().unwrap()).unwrap()
    }

    /// An ordered batch.
    fn joining(transfers: &[Transfer]) -> Schedule {
        let steps = transfers.iter().copied().map(Into::into).collect();
        Schedule::new(steps)
    }

    /// Starts the only call that can, and returns its step and its IDs.
    fn start(schedule: &mut Schedule) -> (usize, Vec<u128>) {
        let [(step, call)] = &schedule.start()[..] else { panic!("not exactly one call") };
        (*step as usize, call.transfers().iter().map(|it| it.id.0).collect())
    }

    #[test]
    fn debits_of_several_accounts_are_one_call_up_to_a_repeated_id() {
        let mut schedule = joining(&[(1, 5), (2, 6), (3, 6), (4, 5), (2, 7), (5, 8)].map(transfer));
        assert_eq!(start(&mut schedule), (0, vec![1, 2, 3, 4]));
        assert_eq!(schedule.replies[3], Reply::Retry(RetryReason::OutcomeUnknown));
        schedule.finish(0, Reply::Batch(vec![Reply::Conflict; 4]));
        assert_eq!(start(&mut schedule), (3, vec![2, 5]));
        schedule
            .finish(3, Reply::Batch(vec![Reply::Conflict, Reply::Retry(RetryReason::NoQuorum)]));
        assert!(schedule.start().is_empty());
        assert_eq!(schedule.replies[..5], [const { Reply::Conflict }; 5]);
    }

    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_transfer_that_has_changed_while_it_waited_for_its_turn_is_not_started() {
        let mut schedule = joining(&[transfer((1, 5))]);
        schedule.transfers[0].corrupt().payment.id.0 ^= 2;
        schedule.start();
    }

    #[test]
    fn what_the_node_leaves_out_of_a_call_is_offered_again_and_a_forbidden_account_takes_no_other()
    {
        let mut schedule = joining(&[(1, 5), (2, 6), (3, 6), (4, 9), (5, 5), (6, 6)].map(transfer));
        start(&mut schedule);
        schedule.finish(0, Reply::Batch(vec![Reply::Conflict; 2]));
        assert_eq!(schedule.replies[2..], [const { Reply::Retry(RetryReason::NotStarted) }; 4]);
        assert_eq!(start(&mut schedule), (1, vec![3, 4, 5]));
        schedule.finish(1, Reply::Batch(vec![Reply::Conflict]));
        assert_eq!(start(&mut schedule), (2, vec![4, 5]));
        schedule.finish(2, Reply::Batch(vec![Reply::Forbidden]));
        assert_eq!(
            schedule.replies[3..5],
            [Reply::Forbidden, Reply::Retry(RetryReason::NotStarted)]
        );
        assert_eq!(start(&mut schedule), (3, vec![5, 6]));
    }

    fn with_reference(plain: Transfer) -> PaymentStep {
        let reference = wire::text::reference("INV 7").unwrap();
        wire::Terms { reference, ..Default::default() }.first_step(plain).unwrap()
    }

    #[test]
    fn an_ordered_batch_stops_at_every_refusal_that_may_change() {
        for refusal in [Reply::NeedsApproval("pay".into()), Reply::DebitNotOpen] {
            // The repeated ID keeps the later two out of the first call.
            let steps = [(1, 5), (1, 6), (3, 7)].map(transfer).map(with_reference);
            let mut schedule = Schedule::new(steps.into());
            schedule.start();
            schedule.finish(0, refusal.clone());
            assert_eq!(schedule.start(), [], "after {refusal:?}");
            assert_eq!(schedule.replies, [refusal, Reply::BatchStopped, Reply::BatchStopped]);
        }
    }

    #[test]
    fn rows_that_share_a_call_stop_at_a_debit_that_is_not_open_and_all_need_its_approval() {
        let approval = Reply::NeedsApproval("pay".into());
        for (first, later) in
            [(Reply::DebitNotOpen, Reply::BatchStopped), (approval.clone(), approval)]
        {
            let steps = [(1, 5), (2, 6), (3, 7)].map(transfer).map(with_reference);
            let mut schedule = Schedule::new(steps.into());
            schedule.start();
            schedule.finish(0, first.clone());
            assert_eq!(schedule.start(), [], "after {first:?}");
            assert_eq!(schedule.replies, [first, later.clone(), later]);
        }
    }

    /// If account 50 were opened in between, a later transfer would settle, and a resend the first.
    #[test]
    fn successive_debits_of_an_account_are_forbidden_together() {
        let transfers = [(1, 50), (2, 50), (2, 50), (3, 1)].map(transfer);
        let mut schedule = Schedule::new(transfers.map(Into::into).into());
        schedule.start();
        // Admission control let in only the start of the first chain.
        schedule.finish(0, Reply::Batch(vec![Reply::Forbidden]));
        assert_eq!(schedule.start(), [(2, Call::Transfer(transfers[3]))]);
        assert_eq!(schedule.replies[..3], [const { Reply::Forbidden }; 3]);
    }
}
