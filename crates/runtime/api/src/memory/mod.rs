//! Counts the memory that a member's requests and unread replies hold, and keeps it within the
//! member's `budget`.
//!
//! Admission control counts only the calls that are in the node. A member could otherwise fill the
//! node's memory with bodies that never end, or with replies that it never reads. Each buffer of
//! a connection therefore has a [`Charge`].
//!
//! A member that is over its budget is told to retry. If it takes still more, or stays over it for a
//! minute, its connections are closed, which to a client also means `retry`. Each operator's
//! certificate has a budget too, which no other caller can shrink.

mod budget;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ledger::{Line, PostingDetail};
use service::{MemberReply, PaymentReply, Reply};
use tokio::sync::Notify;
use tokio::time::timeout;
use wire::{Class, Problem};

use self::budget::Standing;
pub(crate) use self::budget::{Budget, Pool};
use crate::listener::SEND_TIMEOUT;

const CHECKS_PER_TIMEOUT: u32 = 12;
/// About what a reply takes while it waits for its connection, apart from any list in it.
const REPLY_BYTES: usize = 192;
/// About what a status takes for each of its nodes and partitions.
const STATUS_ROW_BYTES: usize = 1 << 10;
/// About what a cut-off takes, with one member's position.
const CUTOFF_BYTES: usize = 2 << 10;

fn size_of_lines(lines: &[Line]) -> usize {
    let details = lines.iter().filter(|it| it.detail.is_some()).count();
    size_of_val(lines) + details * size_of::<PostingDetail>()
}

fn size_of_lists(reply: &Reply) -> usize {
    match reply {
        Reply::Feed(page) => {
            size_of_lines(&page.postings) + size_of_val(&page.notices[..]) + page.next.0.len()
        }
        Reply::Statement(page) => size_of_lines(&page.postings),
        Reply::Member(reply) => match &**reply {
            MemberReply::Accounts(list) => size_of_val(&list.accounts[..]),
            MemberReply::Declines(list) => size_of_val(&list.declines[..]),
            MemberReply::Holds(list) => size_of_val(&list.holds[..]),
            _ => 0,
        },
        Reply::Payment(reply) => match &**reply {
            PaymentReply::History(history) => size_of_val(&history.steps[..]),
            _ => 0,
        },
        Reply::Members(list) => list.members.len() * size_of::<ledger::LivePosition>(),
        Reply::Cutoffs(cutoffs) => cutoffs.len() * CUTOFF_BYTES,
        Reply::Batch(replies) => {
            size_of_val(&replies[..]) + replies.iter().map(size_of_lists).sum::<usize>()
        }
        Reply::Status(it) => (it.nodes.len() + it.partitions.len()) * STATUS_ROW_BYTES,
        _ => 0,
    }
}

/// What one connection holds.
#[derive(Debug, Default)]
pub(crate) struct Memory {
    budget: Option<Arc<Budget>>,
    overdrawn: Notify,
}

/// Counts against a member's budget until it is dropped.
#[derive(Debug)]
pub(crate) struct Charge {
    memory: Arc<Memory>,
    bytes: AtomicUsize,
}

/// The refusal that a member gets while it is over its budget.
pub(crate) fn too_much_memory() -> Problem {
    let message = "your unfinished requests and unread replies hold too much of this node's \
                   memory; read your replies, and then send the same request again";
    Problem::new(Class::RateLimited, "too_much_memory", message)
}

impl Memory {
    pub fn new(budget: Option<Arc<Budget>>) -> Arc<Self> {
        Arc::new(Self { budget, ..Self::default() })
    }

    /// Whether the caller may start something that needs more memory.
    pub fn has_room(&self) -> bool {
        self.budget.as_ref().is_none_or(|budget| budget.standing() == Standing::Within)
    }

    /// Whether a live feed may keep pages in readiness for its reader.
    pub fn has_plenty(&self) -> bool {
        self.budget.as_ref().is_none_or(|budget| budget.has_plenty())
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let charge = Charge { memory: self.clone(), bytes: 0.into() };
        charge.add(bytes);
        charge
    }

    pub fn charge_for_reply(self: &Arc<Self>, reply: &Reply) -> Charge {
        self.charge(REPLY_BYTES + size_of_lists(reply))
    }

    /// Returns once the connection must be closed, with the reason.
    pub async fn abused(&self) -> &'static str {
        let mut checks_over = 0;
        while timeout(SEND_TIMEOUT / CHECKS_PER_TIMEOUT, self.overdrawn.notified()).await.is_err() {
            // Idle streams keep their buffers. If the budget has shrunk below what those hold, nothing
            // else would bring the member back within it.
            checks_over = if self.has_room() { 0 } else { checks_over + 1 };
            if checks_over > CHECKS_PER_TIMEOUT {
                break;
            }
        }
        "its member holds too much memory"
    }
}

impl Charge {
    pub fn add(&self, bytes: usize) {
        let Some(budget) = self.memory.budget.as_ref().filter(|_| bytes > 0) else { return };
        self.bytes.fetch_add(bytes, Relaxed);
        budget.take(bytes);
        if budget.standing() == Standing::FarOver {
            self.memory.overdrawn.notify_one();
        }
    }

    pub fn set(&self, bytes: usize) {
        let before = self.bytes.load(Relaxed);
        if let Some(budget) = self.memory.budget.as_ref().filter(|_| bytes < before) {
            self.bytes.store(bytes, Relaxed);
            budget.give_back(before - bytes);
        }
        self.add(bytes.saturating_sub(before));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_closed_if_its_member_stays_over_its_budget() {
        let pool = Pool::default();
        let memory = Memory::new(Some(Budget::new(pool.clone())));
        let _idle_streams = memory.charge(100 << 20);
        let others =
            || [300 << 20; 2].map(|it| Memory::new(Some(Budget::new(pool.clone()))).charge(it));
        let mut abused = Box::pin(memory.abused());
        let mut is_closed_within = async |time| timeout(time, &mut abused).await.is_ok();
        for _ in 0..3 {
            assert!(!is_closed_within(2 * SEND_TIMEOUT).await, "the member is within its budget");
            let _others = others();
            assert!(!memory.has_room() && !is_closed_within(SEND_TIMEOUT / 2).await);
        }
        let _others = others();
        assert!(is_closed_within(2 * SEND_TIMEOUT).await, "the member is refused for ever");
    }
}
