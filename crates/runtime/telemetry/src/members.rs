//! Counts each member's calls. The counters have a registry of their own, which only operators are
//! shown, because no member may learn of another's business.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use model::MemberId;
use parking_lot::Mutex;
use prometheus::{IntCounter, IntCounterVec, Opts, Registry};
use service::{Reply, RetryReason};

use crate::calls::Answer;

pub(crate) static REGISTRY: LazyLock<Registry> = LazyLock::new(Registry::new);

static TRANSFERS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "The member's well-formed transfers and steps that were answered here.";
    register("meridian_member_transfers_total", help, &["member", "outcome"])
});
static OTHER_CALLS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "The member's other calls that were answered here. Most are reads.";
    register("meridian_member_other_calls_total", help, &["member"])
});
static REFUSALS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "The member's calls of any kind that were refused here.";
    register("meridian_member_refusals_total", help, &["member", "reason"])
});

fn register(name: &str, help: &str, labels: &[&str]) -> IntCounterVec {
    let counters = IntCounterVec::new(Opts::new(name, help), labels).expect("a valid name");
    REGISTRY.register(Box::new(counters.clone())).expect("the name is unique");
    counters
}

/// One member's counters. A connection looks them up once, so that a call takes no lock.
#[derive(Debug)]
pub struct MemberCounts {
    transfers: [IntCounter; Answer::NAMES.len()],
    other_calls: IntCounter,
    rate_limited: IntCounter,
    unavailable: IntCounter,
    forbidden: IntCounter,
}

impl MemberCounts {
    /// They last as long as the process, which spares each call a reference count. Only the
    /// certificate authority can add to their number.
    pub fn of(member: MemberId) -> &'static Self {
        static ALL: Mutex<BTreeMap<MemberId, &MemberCounts>> = Mutex::new(BTreeMap::new());
        ALL.lock().entry(member).or_insert_with(|| Box::leak(Self::new(&member.to_string()).into()))
    }

    fn new(member: &str) -> Self {
        let refusals = |reason| REFUSALS.with_label_values(&[member, reason]);
        Self {
            transfers: Answer::NAMES.map(|name| TRANSFERS.with_label_values(&[member, name])),
            other_calls: OTHER_CALLS.with_label_values(&[member]),
            rate_limited: refusals("rate_limited"),
            unavailable: refusals("unavailable"),
            forbidden: refusals("forbidden"),
        }
    }

    /// `transfer` is `None` for any other call.
    pub(crate) fn count(&self, transfer: Option<Answer>, reply: &Reply) {
        transfer.map_or(&self.other_calls, |answer| &self.transfers[answer as usize]).inc();
        match reply {
            Reply::Retry(RetryReason::RateLimited) => self.rate_limited.inc(),
            Reply::Retry(_) => self.unavailable.inc(),
            Reply::Forbidden | Reply::DebitNotOpen => self.forbidden.inc(),
            _ => {}
        }
    }
}
