//! Runs a batch of transfers as if one after another, and side by side wherever nobody could tell.
//!
//! Invariant: a transfer starts only once every earlier one that shares its ID or an account has a
//! final answer. Even two credits to one account wait, since their order decides which of them
//! overflows. So what follows a `retry` is not started, and gets `retry` too: sent again, they keep
//! their order. That makes a payroll slow, so a sender may waive the order. Then only transfers
//! with the same ID wait.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{AccountId, Transfer, TransferId};
use service::{Call, Reply, RetryReason};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use wire::{BATCH_MAX, Class, Problem};

use super::request::{Batch, Order};
use super::response::TransferResult;
use crate::backend::{REPLY_TIMEOUT, Session};

/// Nothing is started after this long. It lets a full batch from one account finish at 15 ms a
/// transfer.
const STARTING_TIME: Duration = Duration::from_secs(15);

/// Fails as a whole only if the caller's rate limit let none of it start.
pub(super) async fn run(
    session: &Session,
    Batch { orders, any_order }: Batch,
) -> Result<Vec<TransferResult>, TransferResult> {
    let last_start = Instant::now() + STARTING_TIME;
    let mut schedule =
        Schedule::new(orders.iter().map(|order| order.transfer.as_ref().ok().copied()), any_order);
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
    Ok(orders
        .into_iter()
        .zip(schedule.items)
        .map(|(order, item)| result(order, item.reply))
        .collect())
}

fn result(Order { id, transfer }: Order, reply: Option<Reply>) -> TransferResult {
    let not_started = "an earlier transfer of the batch has no final answer, or time ran out; \
                       send those marked retry again, in the same order";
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
    /// How many final answers it still waits for.
    awaited: usize,
    followers: Vec<usize>,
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
        for (place, transfer) in transfers.enumerate() {
            schedule.items.push(Item { transfer, awaited: 0, followers: Vec::new(), reply: None });
            let Some(Transfer { id, debit, credit, .. }) = transfer else { continue };
            let accounts = [debit, credit].into_iter().filter(|_| !any_order).map(Shared::Account);
            for shared in accounts.chain([Shared::Id(id)]) {
                if let Some(earlier) = last_user.insert(shared, place) {
                    schedule.items[earlier].followers.push(place);
                    schedule.items[place].awaited += 1;
                }
            }
            if schedule.items[place].awaited == 0 {
                schedule.startable.push(place);
            }
        }
        schedule
    }

    /// The calls that wait for nothing, tagged with their places.
    fn start(&mut self) -> Vec<(u64, Call)> {
        self.running += self.startable.len();
        let start = |place: usize| {
            let item = &mut self.items[place];
            item.reply = Some(Reply::Retry(RetryReason::OutcomeUnknown));
            (
                place as u64,
                Call::Transfer(item.transfer.expect("a malformed item is never startable")),
            )
        };
        self.startable.drain(..).map(start).collect()
    }

    fn finish(&mut self, place: usize, reply: Reply) {
        self.running -= 1;
        if !matches!(reply, Reply::Retry(_)) {
            for follower in std::mem::take(&mut self.items[place].followers) {
                self.items[follower].awaited -= 1;
                if self.items[follower].awaited == 0 {
                    self.startable.push(follower);
                }
            }
        }
        self.items[place].reply = Some(reply);
    }
}
