//! The simulated member banks. A client calls any node, sends the same request again when it gets
//! `retry` or times out, and sometimes gives up. Every call and reply is recorded for the `checker`
//! crate.

use std::time::Duration;

use ledger::{AccountId, Confirmation, DeclineReason, OpeningResult, Outcome, Refusal, Transfer};
use node::{CallId, Input, Time};
use replication::NodeId;
use service::{Call, Caller, Chain, Reply, RetryReason};
use uuid::Uuid;

use crate::cap_workload::CapWorkload;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::check;
use crate::invariants::Predecessors;
use crate::invariants::members::Listings;
use crate::nodes::{self, DATA, Nodes, name};
use crate::payment_workload::{PaymentWorkload, is_of_payments};
use crate::recovery::FIRST_LEDGER;
use crate::rng::{Purpose, SimRng};
use crate::setup::Setup;
use crate::trace::say;
use crate::workload::Workload;
use crate::world::World;

/// No new request is made while this many are unanswered, so that an outage does not make a run
/// slow to simulate.
const PENDING_MAX: usize = 24;

pub struct Clients {
    pub workload: Workload,
    pub payments: Option<PaymentWorkload>,
    pub caps: Option<CapWorkload>,
    pub listings: Listings,
    /// The newest ledger from which the clients have had an answer.
    pub ledger: Uuid,
    /// Every call to the active ledger. A call's ID is its index here. A chain is recorded as one
    /// call for each of its transfers, and the node knows it by the first one's ID.
    pub calls: Vec<Sent>,
    pub predecessors: Predecessors,
    /// When the link between the sites was cut and healed.
    pub cuts: Vec<(Time, checker::Fault)>,
    /// When an operator first asked for the newest rules, or `Time::MAX`.
    pub upgraded_at: Time,
    /// When the next new request is made, or `Time::MAX` while the load is stopped.
    pub next_request: Time,
    /// Whether they confirm their blocks by themselves after a loss.
    pub confirm_blocks: bool,
    pending: Vec<PendingRequest>,
    due: Time,
}

/// One call, and its reply if there has been one.
#[derive(Clone)]
pub struct Sent {
    pub node: NodeId,
    pub caller: Caller,
    pub call: Call,
    /// The chain that was sent, if this is its first transfer.
    pub chain: Option<Chain>,
    pub at: Time,
    pub reply: Option<(Time, Reply)>,
}

/// A request that has no final answer yet.
struct PendingRequest {
    caller: Caller,
    call: Call,
    next_try: Time,
    tries_left: u32,
    timeout: Duration,
}

impl Clients {
    pub fn new(setup: &Setup, rng: &mut SimRng) -> Self {
        Self {
            workload: Workload::new(setup.placement, rng),
            payments: None,
            caps: None,
            listings: Listings::default(),
            ledger: FIRST_LEDGER,
            calls: Vec::new(),
            predecessors: Predecessors::default(),
            cuts: Vec::new(),
            upgraded_at: Time::MAX,
            next_request: Time::MAX,
            confirm_blocks: true,
            pending: Vec::new(),
            due: Time::MAX,
        }
    }

    pub fn due(&self) -> Time {
        self.due.min(self.next_request)
    }

    pub fn are_done(&self) -> bool {
        self.pending.is_empty()
    }

    /// Sends a request until it has a final answer.
    pub fn send_until_answered(&mut self, now: Time, caller: Caller, call: Call) {
        self.pending.push(PendingRequest {
            caller,
            call,
            next_try: now,
            tries_left: u32::MAX,
            timeout: ms(500),
        });
        self.due = now;
    }

    pub fn reply(&self, call: CallId) -> Option<&Reply> {
        self.calls[call.0 as usize].reply.as_ref().map(|(_, reply)| reply)
    }

    /// Returns each transfer that was sent, with its reply if the reply was final.
    pub fn transfers(&self) -> impl Iterator<Item = (Transfer, Option<&Reply>)> {
        self.calls.iter().filter_map(|sent| {
            let Call::Transfer(transfer) = sent.call else { return None };
            let reply = sent.reply.as_ref().map(|(_, reply)| reply);
            Some((transfer, reply.filter(|reply| !matches!(reply, Reply::Retry(_)))))
        })
    }

    fn find_due(&mut self) {
        self.due = self.pending.iter().map(|request| request.next_try).min().unwrap_or(Time::MAX);
    }
}

impl World<'_> {
    pub fn start_load(&mut self) {
        self.clients.next_request = self.now;
    }

    /// Stops making new requests. Unanswered ones are still retried.
    pub fn stop_load(&mut self) {
        self.clients.next_request = Time::MAX;
    }

    /// Ends the pause after a loss. The words arrive in any order, with payments between them.
    pub fn confirm_blocks(&mut self) {
        let mut words = vec![
            (Caller::Operator, Confirmation::Operators),
            (Caller::Operator, Confirmation::All),
        ];
        for _ in 0..3 {
            let member =
                self.streams.of(Purpose::Retries).pick(&self.clients.workload.openings()).member;
            let callers = [
                (Caller::Member(member), Confirmation::Own(member)),
                (Caller::Operator, Confirmation::Member(member)),
            ];
            words.push(self.streams.of(Purpose::Retries).pick(&callers));
        }
        self.clients.pending.retain(|request| !matches!(request.call, Call::ConfirmBlocks(_)));
        for (caller, word) in words {
            self.clients.send_until_answered(self.now, caller, Call::ConfirmBlocks(word));
        }
    }

    /// Sends one call, without retries. It is recorded in the history of the ledger that the node
    /// belongs to.
    pub fn call(&mut self, node: NodeId, caller: Caller, call: Call) -> CallId {
        if !self.is_of_active(node) {
            return self.within(self.ledger_of(node), |world| world.call(node, caller, call));
        }
        let id = CallId(self.clients.calls.len() as u64);
        say!(self, Calls, "call {} to {}: {caller:?} {call:?}", id.0, name(node));
        self.note_order(call.transfers());
        let (calls, at) = (&mut self.clients.calls, self.now);
        let sent = |call| Sent { node, caller, call, chain: None, at, reply: None };
        if let Call::Chain(chain) = &call {
            calls.extend(chain.transfers().iter().copied().map(Call::Transfer).map(sent));
            calls[id.0 as usize].chain = Some(chain.clone());
        } else {
            calls.push(sent(call.clone()));
        }
        let check = node::CheckValue::of_call(&call);
        self.give(node, Input::Call(id, caller, call, check));
        id
    }

    /// Picks a data node that is running. A real node that is down refuses the connection at once,
    /// so calls to such nodes are not simulated.
    pub fn any_gateway(&mut self) -> Option<NodeId> {
        self.any_gateway_of(DATA)
    }

    fn any_gateway_of(&mut self, nodes: Nodes) -> Option<NodeId> {
        let running = self.running() & nodes;
        running.iter().nth(self.streams.of(Purpose::Gateways).within(0..running.count().max(1)))
    }

    /// Sends earlier transfers again, all at once.
    pub fn retry_storm(&mut self, calls: usize) {
        say!(self, Events, "a storm of {calls} retries");
        for _ in 0..calls {
            if let Some(transfer) =
                self.clients.workload.earlier_transfer(self.streams.of(Purpose::Retries))
                && let Some(node) = self.any_gateway()
            {
                self.call(node, Caller::Operator, Call::Transfer(transfer));
            }
        }
    }

    /// Makes several requests in the same instant, so that they contend.
    pub fn request(&mut self, count: usize) {
        if self.clients.pending.len() < PENDING_MAX {
            self.sometimes_change_a_cap();
        }
        for _ in 0..count.min((2 * PENDING_MAX / 3).saturating_sub(self.clients.pending.len())) {
            let Some((caller, call)) = self.next_payment() else { break };
            self.clients.send_until_answered(self.now, caller, call);
        }
        let Self { clients, streams, now, .. } = self;
        let rng = streams.of(Purpose::Requests);
        for _ in 0..count.min(PENDING_MAX.saturating_sub(clients.pending.len())) {
            let (caller, call) = clients.workload.next(rng);
            let tries_left = rng.weighted(&[(2, 1), (1, 3), (7, u32::MAX)]);
            let timeout = rng.weighted(&[(1, ms(30)), (4, ms(300)), (5, ms(2000))]);
            clients.pending.push(PendingRequest {
                caller,
                call,
                next_try: *now,
                tries_left,
                timeout,
            });
            clients.due = *now;
        }
    }

    /// Makes the new requests and the retries that are due.
    pub fn clients_act(&mut self) {
        if self.clients.next_request <= self.now {
            let count = self.streams.of(Purpose::Arrivals).weighted(&[(6, 1), (2, 3), (1, 12)]);
            self.request(count);
            self.read_something();
            let longest = 2 * self.setup.request_gap * count as u32;
            self.clients.next_request =
                self.now + self.streams.of(Purpose::Arrivals).up_to(longest);
        }
        let now = self.now;
        for mut request in
            self.clients.pending.extract_if(.., |it| it.next_try <= now).collect::<Vec<_>>()
        {
            // A real confirmation names its ledger, and another ledger's node refuses it without delay.
            let is_confirmation = matches!(request.call, Call::ConfirmBlocks(_));
            let gateways = (self.running() & DATA)
                .those(|it| !is_confirmation || self.ledger_of(it) == self.ledgers.current);
            if let Some(node) = self.any_gateway_of(gateways) {
                self.call(node, request.caller, request.call.clone());
            }
            (request.next_try, request.tries_left) =
                (now + request.timeout, request.tries_left - 1);
            if request.tries_left > 0 {
                self.clients.pending.push(request);
            }
        }
        self.clients.find_due();
    }

    /// Checks and records a node's reply, and schedules a retry unless the reply is final.
    pub fn replied(&mut self, node: NodeId, id: CallId, mut reply: Reply) {
        say!(self, Calls, "reply {} from {}: {reply:?}", id.0, name(node));
        let process =
            self.machines[nodes::index(node)].process.as_mut().expect("only a process replies");
        check!(
            process.calls.remove(&id).is_some(),
            "{} replied to call {} twice",
            name(node),
            id.0
        );
        if let (Call::PaymentChain(chain), Reply::Batch(replies)) =
            (&self.clients.calls[id.0 as usize].call, &mut reply)
        {
            pad_if_cut(replies, chain.transfers().iter().map(|it| it.payment.debit).collect());
        }
        match self.clients.calls[id.0 as usize].chain.clone() {
            Some(chain) => self.replied_to_chain(node, id, chain, reply),
            None => self.take_reply(node, id, reply),
        }
    }

    /// Takes the reply to each transfer. The client then resends those that got `retry`, in order.
    fn replied_to_chain(&mut self, node: NodeId, first: CallId, chain: Chain, reply: Reply) {
        let len = chain.transfers().len();
        let mut replies =
            if let Reply::Batch(replies) = reply { replies } else { vec![reply; len] };
        pad_if_cut(&mut replies, chain.transfers().iter().map(|it| it.debit).collect());
        check!(replies.len() == len, "a chain of {len} is answered with {replies:?}");
        let mut rest = Vec::new();
        for ((id, reply), &transfer) in (first.0..).zip(replies).zip(chain.transfers()) {
            let is_retry = matches!(reply, Reply::Retry(_));
            self.take_reply(node, CallId(id), reply);
            if is_retry || !self.clients_accept_ledger() {
                rest.push(transfer);
            }
        }
        self.trace.coverage.note_if(rest.is_empty(), Seen::ChainAnswered);
        self.trace.coverage.note_if((1..len).contains(&rest.len()), Seen::ChainAnsweredInPart);
        let (call, rest) = (Call::Chain(chain), Chain::new(rest));
        let soon = self.now + self.streams.of(Purpose::Retries).millis(10..=150);
        self.clients.pending.retain_mut(|request| match &rest {
            Some(rest) if request.call == call => {
                (request.call, request.next_try) = (Call::Chain(rest.clone()), soon);
                true
            }
            _ => request.call != call,
        });
        self.clients.find_due();
    }

    fn take_reply(&mut self, node: NodeId, id: CallId, reply: Reply) {
        let Sent { caller, call, at, .. } = &self.clients.calls[id.0 as usize];
        let (caller, call, sent) = (*caller, call.clone(), *at);
        match (&call, &reply) {
            _ if is_of_payments(&call) => self.check_payment_reply(caller, &call, sent, &reply),
            (&Call::Transfer(transfer), &Reply::Decided { outcome, time, replayed }) => {
                self.check_outcome(transfer, outcome, time);
                if !replayed {
                    self.check_time_is_not_early(time, sent);
                }
            }
            (Call::OpenAccounts(openings, batch), Reply::Opened(results)) => {
                let opened = results.len() == openings.len()
                    && !results.contains(&OpeningResult::Conflict)
                    && (batch.id.is_none() || !results.contains(&OpeningResult::AlreadyOpen));
                check!(opened, "new accounts were answered with {results:?}");
                for (opening, result) in openings.iter().zip(results) {
                    if *result == OpeningResult::MemberSuspended {
                        let suspended = self.clients.workload.admin.has_suspended(opening.member);
                        check!(
                            suspended,
                            "{opening:?} was refused, but nobody suspended its member"
                        );
                    } else {
                        self.check_opening(opening.account);
                    }
                }
            }
            (Call::Balance(_), Reply::Account(_) | Reply::UnknownAccount)
            | (Call::Lookup(_), Reply::UnknownTransfer) => self.check_read(node, sent),
            (Call::AdminOp(operation), reply) => self.check_admin_reply(operation, reply),
            (Call::ConfirmBlocks(_), reply) => {
                check!(
                    matches!(reply, Reply::Member(_) | Reply::Retry(_)),
                    "a confirmation is told {reply:?}"
                )
            }
            _ => {}
        }
        let is_pause = matches!(reply, Reply::Retry(reason) if reason.is_pause());
        check!(!is_pause || self.losses() > 0, "{call:?} is paused, although nothing was lost");
        seen(&reply).for_each(|seen| self.trace.coverage.note(seen));
        let same = |request: &PendingRequest| request.caller == caller && request.call == call;
        let is_old_ledger = self.ledgers.active != self.ledgers.current;
        let is_new = matches!(reply, Reply::Decided { replayed: false, .. });
        self.trace.coverage.note_if(is_old_ledger && is_new, Seen::OldLedgerDecided);
        // A real confirmation names its ledger, so no other takes it.
        let is_astray = is_old_ledger && matches!(call, Call::ConfirmBlocks(_));
        if !self.clients_accept_ledger() || is_astray || matches!(reply, Reply::Retry(_)) {
            let soon = self.now + self.streams.of(Purpose::Retries).millis(10..=150);
            self.clients.pending.iter_mut().filter(|it| same(it)).for_each(|it| it.next_try = soon);
        } else {
            self.clients.pending.retain(|request| !same(request));
        }
        if !is_of_payments(&call) {
            self.check_reply_as_reader(caller, &call, sent, &reply);
        }
        self.take_live_reply(id, &reply);
        self.clients.calls[id.0 as usize].reply = Some((self.now, reply));
        self.clients.find_due();
    }
}

/// A chain may be cut where its debit account changes. The API then offers the rest again.
fn pad_if_cut(replies: &mut Vec<Reply>, debits: Vec<AccountId>) {
    if let Some([last, next, ..]) = debits.get(replies.len().saturating_sub(1)..)
        && last != next
    {
        replies.resize(debits.len(), Reply::Retry(RetryReason::NotStarted));
    }
}

/// Returns the coverage counter for this kind of reply, if it has one.
fn seen(reply: &Reply) -> impl Iterator<Item = Seen> {
    let seen = match *reply {
        Reply::Decided { replayed: true, .. } => Some(Seen::Replayed),
        Reply::Decided { outcome: Outcome::Settled, .. } => Some(Seen::Settled),
        Reply::Decided { outcome: Outcome::Declined(reason), .. } => match reason {
            DeclineReason::InsufficientFunds => Some(Seen::DeclinedForFunds),
            DeclineReason::UnknownAccount => Some(Seen::DeclinedForUnknownAccount),
            DeclineReason::Overflow => Some(Seen::DeclinedForOverflow),
            DeclineReason::AccountBlocked => Some(Seen::DeclinedForBlock),
            DeclineReason::AccountClosed => Some(Seen::DeclinedForClosure),
            DeclineReason::DeadlinePassed | DeclineReason::TooManyHolds | DeclineReason::Other => {
                None
            }
            DeclineReason::DebitsStopped => Some(Seen::DeclinedForStop),
            DeclineReason::CapExceeded => Some(Seen::DeclinedForCap),
        },
        Reply::Changed { replayed: true, .. } => Some(Seen::ChangeReplayed),
        Reply::Changed { refusal: None, .. } => Some(Seen::Changed),
        Reply::Changed { refusal: Some(Refusal::LimitInUse), .. } => {
            Some(Seen::RefusedForLimitInUse)
        }
        Reply::Cutoff(_) => Some(Seen::Cutoff),
        Reply::Conflict => Some(Seen::Conflict),
        Reply::Forbidden | Reply::DebitNotOpen => Some(Seen::Forbidden),
        Reply::Account(_) => Some(Seen::Read),
        Reply::Retry(RetryReason::Overloaded) => Some(Seen::RetryOverloaded),
        Reply::Retry(RetryReason::OtherSiteServes) => Some(Seen::RetryOtherSiteServes),
        Reply::Retry(RetryReason::Draining) => Some(Seen::RetryDraining),
        Reply::Retry(RetryReason::NoQuorum) => Some(Seen::RetryNoQuorum),
        Reply::Retry(RetryReason::OutcomeUnknown) => Some(Seen::RetryOutcomeUnknown),
        _ => None,
    };
    seen.into_iter()
}
