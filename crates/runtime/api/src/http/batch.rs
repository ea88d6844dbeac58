//! Runs a batch of transfers with the same result as running them in order. Transfers that cannot
//! affect each other run concurrently.
//!
//! Invariant: a transfer starts only after every earlier transfer that shares its ID or an account
//! has a final answer. Even two credits to one account are ordered, because their order decides
//! which of them overflows. If a transfer gets `retry`, those that depend on it are not started and
//! get `retry` too, so they keep their order when they are resent.
//!
//! Ordering makes a batch from one account, such as a payroll, slow. The sender can therefore turn
//! it off with `any_order`, and then only transfers with the same ID wait for each other.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{AccountId, Transfer, TransferId};
use service::{Call, Reply, RetryReason};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use wire::{BATCH_MAX, Class, Problem};

use super::request::{Batch, ParsedTransfer};
use super::response::TransferResult;
use crate::backend::{REPLY_TIMEOUT, Session};

/// No transfer is started later than this after the batch began. It is long enough for a full batch
/// from one account, at 15 ms for each transfer.
const START_DEADLINE: Duration = Duration::from_secs(15);

/// Runs the batch, and returns a result for each transfer. The batch fails as a whole only if the
/// caller's rate limit refused every transfer that was tried.
pub(super) async fn run(
    session: &Session,
    Batch { transfers, any_order }: Batch,
) -> Result<Vec<TransferResult>, TransferResult> {
    let last_start = Instant::now() + START_DEADLINE;
    let mut schedule = Schedule::new(
        transfers.iter().map(|parsed| parsed.transfer.as_ref().ok().copied()),
        any_order,
    );
    let (sender, mut answers) = mpsc::unbounded_channel();
    let mut collected = Vec::new();
    loop {
        if Instant::now() < last_start {
            session.submit(schedule.start().into_iter(), &sender);
        }
        if schedule.running == 0
            || timeout(REPLY_TIMEOUT, answers.recv_many(&mut collected, BATCH_MAX)).await.is_err()
        {
            break;
        }
        collected.drain(..).for_each(|answer| schedule.finish(answer.tag as usize, answer.reply));
    }
    let limited = Reply::Retry(RetryReason::RateLimited);
    let mut replies = schedule.items.iter().filter_map(|item| item.reply.as_ref()).peekable();
    if replies.peek().is_some() && replies.all(|reply| *reply == limited) {
        return Err(TransferResult::new(None, limited));
    }
    Ok(transfers
        .into_iter()
        .zip(schedule.items)
        .map(|(parsed, item)| result(parsed, item.reply))
        .collect())
}

fn result(ParsedTransfer { id, transfer }: ParsedTransfer, reply: Option<Reply>) -> TransferResult {
    let not_started = "this transfer was not started, because an earlier one in the batch has no \
        final answer or the batch ran out of time; resend those marked retry, in the same order";
    match (transfer, reply) {
        (Err(problem), _) => TransferResult::refused(id, problem),
        (Ok(_), Some(reply)) => TransferResult::new(id, reply),
        (Ok(_), None) => {
            TransferResult::refused(id, Problem::new(Class::Retry, "not_started", not_started))
        }
    }
}

#[derive(Default)]
struct Schedule {
    items: Vec<Item>,
    startable: Vec<usize>,
    running: usize,
}

struct Item {
    /// `None` if it is malformed.
    transfer: Option<Transfer>,
    /// The number of earlier transfers' final answers that it still waits for.
    awaited: usize,
    dependents: Vec<usize>,
    /// `None` until it is started.
    reply: Option<Reply>,
}

#[derive(Eq, Ord, PartialEq, PartialOrd)]
enum Shared {
    Id(TransferId),
    Account(AccountId),
}

impl Schedule {
    fn new(transfers: impl Iterator<Item = Option<Transfer>>, any_order: bool) -> Self {
        let mut schedule = Self::default();
        let mut last_user = BTreeMap::new();
        for (index, transfer) in transfers.enumerate() {
            schedule.items.push(Item { transfer, awaited: 0, dependents: Vec::new(), reply: None });
            let Some(Transfer { id, debit, credit, .. }) = transfer else { continue };
            let accounts = [debit, credit].into_iter().filter(|_| !any_order).map(Shared::Account);
            for shared in accounts.chain([Shared::Id(id)]) {
                if let Some(earlier) = last_user.insert(shared, index) {
                    schedule.items[earlier].dependents.push(index);
                    schedule.items[index].awaited += 1;
                }
            }
            if schedule.items[index].awaited == 0 {
                schedule.startable.push(index);
            }
        }
        schedule
    }

    /// Returns the calls that are ready to start, each tagged with its index in the batch.
    fn start(&mut self) -> Vec<(u64, Call)> {
        self.running += self.startable.len();
        let start = |index: usize| {
            let item = &mut self.items[index];
            item.reply = Some(Reply::Retry(RetryReason::OutcomeUnknown));
            (
                index as u64,
                Call::Transfer(item.transfer.expect("a malformed item is never startable")),
            )
        };
        self.startable.drain(..).map(start).collect()
    }

    fn finish(&mut self, index: usize, reply: Reply) {
        self.running -= 1;
        if !matches!(reply, Reply::Retry(_)) {
            for dependent in std::mem::take(&mut self.items[index].dependents) {
                self.items[dependent].awaited -= 1;
                if self.items[dependent].awaited == 0 {
                    self.startable.push(dependent);
                }
            }
        }
        self.items[index].reply = Some(reply);
    }
}
