//! Early acknowledgement: answering the client after one Raft round instead of two.
//!
//! A vote on a channel has already committed in the partition that sent it, so this leader or a
//! later one is certain to apply it. A granted claim is matched with the first debit vote on its
//! transfer, in whatever order the channels are read. The credit partition's leader therefore knows
//! the outcome before it has logged the votes, provided that the account will still accept the
//! credit. The `barrier` guarantees that. None of this state is replicated.
//!
//! Invariant: an outcome that is acknowledged early is the outcome that the log later produces.
//! Whatever is logged afterwards is applied after it, and balance reads include it at once. A new
//! leader does not know what its predecessor acknowledged, so for the accounts in
//! `expected_credits` it can promise neither until a barrier has closed.

use std::collections::VecDeque;
use std::mem;

use indexmap::IndexSet;
use indexmap::map::Entry;

use crate::command::Message;
use crate::commit::coordinator::{ClaimVote, DebitVote, Votes};
use crate::commit::reservations::OpenReservations;
use crate::{
    Account, AccountId, Balance, Decision, DecisionNotice, Delivery, EndedDebit, Event, Map,
    Outcome, Partition, Transfer,
};

#[derive(Debug)]
pub struct Foresight {
    /// The barrier after which everything that earlier leaders acknowledged has been applied.
    first_barrier: u64,
    /// No credit or finished debit is reported early until this barrier has closed.
    newest_barrier: u64,
    /// For each message that is logged but not yet applied, the transfer on which it votes.
    unapplied: VecDeque<Option<(Transfer, Side)>>,
    applied: u64,
    votes: Map<Transfer, Votes>,
    /// Transfers with both votes, whose credit is not sure yet.
    unsure: Vec<Transfer>,
    /// Events that have been reported early, and that the log has yet to produce.
    decisions: Map<Transfer, Outcome>,
    finished_debits: IndexSet<u64, foldhash::fast::RandomState>,
    accounts: Map<AccountId, PendingChange>,
}

#[derive(Clone, Copy, Debug)]
enum Side {
    Claim,
    Debit,
}

/// What those events will do to one account.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct PendingChange {
    change: i128,
    finished_debits: i64,
}

impl Foresight {
    /// The partition must have applied all that earlier leaders committed. Log a
    /// [`crate::Command::Barrier`].
    pub fn new(partition: &Partition) -> Self {
        let barrier = partition.state.barrier.closed() + 1;
        Self {
            first_barrier: barrier,
            newest_barrier: barrier,
            unapplied: VecDeque::new(),
            applied: partition.messages_received(),
            votes: Map::default(),
            unsure: Vec::new(),
            decisions: Map::default(),
            finished_debits: IndexSet::default(),
            accounts: Map::default(),
        }
    }

    /// Until then, the expected accounts may lack acknowledged credits, and the list must not be
    /// aged.
    pub fn has_caught_up(&self, partition: &Partition) -> bool {
        partition.state.barrier.closed() >= self.first_barrier
    }

    /// How many messages have been taken. Once that many are applied, so is everything that has
    /// been acknowledged early so far.
    pub fn taken(&self) -> u64 {
        self.applied + self.unapplied.len() as u64
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// Takes a delivery that is next on its channel and has just been logged. Adds the events that
    /// it is sure to cause.
    pub fn take(&mut self, delivery: &Delivery, partition: &Partition, events: &mut Vec<Event>) {
        partition.prefetch_accounts(delivery.accounts());
        for &message in delivery.messages() {
            let vote = match message {
                Message::ClaimVote(request, ClaimVote::Granted) => {
                    self.votes.entry(request.transfer).or_default().granted = Some(request.origin);
                    Some((request.transfer, Side::Claim))
                }
                Message::DebitVote(request, vote) => {
                    self.votes.entry(request.transfer).or_default().debit.get_or_insert(vote);
                    Some((request.transfer, Side::Debit))
                }
                Message::FinishDebit { transfer, settled }
                    if self.is_before_any_barrier_ack(partition) =>
                {
                    let ended = partition.state.reservations.preview_end(transfer, settled);
                    self.finished_debits.insert(ended.number);
                    self.count_finished_debit(&ended, 1);
                    events.push(Event::DebitEnded(ended));
                    None
                }
                Message::BarrierAck(barrier) => {
                    self.newest_barrier = self.newest_barrier.max(barrier);
                    None
                }
                _ => None,
            };
            self.unapplied.push_back(vote);
            events.extend(vote.and_then(|(transfer, _)| self.try_early_ack(transfer, partition)));
        }
    }

    /// Takes the events of all that has been applied since the last call. Removes those that were
    /// reported early, and adds any that can be now.
    pub fn follow(&mut self, partition: &Partition, events: &mut Vec<Event>) {
        let applied = partition.messages_received() - self.applied;
        self.applied += applied;
        for (transfer, side) in self.unapplied.drain(..applied as usize).flatten() {
            let Entry::Occupied(mut votes) = self.votes.entry(transfer) else { continue };
            match side {
                Side::Claim => votes.get_mut().granted = None,
                Side::Debit => votes.get_mut().debit = None,
            }
            if *votes.get() == Votes::default() {
                votes.swap_remove();
            }
        }
        events.retain(|event| !self.forget(event));
        // A vote of this partition's own is never in hand, and its partner may be.
        let unmatched = events
            .iter()
            .filter_map(|event| if let &Event::Lone(it) = event { Some(it) } else { None });
        self.unsure.extend(unmatched);
        for transfer in mem::take(&mut self.unsure) {
            events.extend(self.try_early_ack(transfer, partition));
        }
    }

    /// The account and its open reservations, as they are after all the events reported so far.
    pub(crate) fn view(
        &self,
        partition: &Partition,
        id: AccountId,
    ) -> (Option<Account>, OpenReservations) {
        let PendingChange { change, finished_debits } =
            self.accounts.get(&id).copied().unwrap_or_default();
        let ahead = |account: Account| {
            let balance =
                (i128::from(account.balance.0) + change).try_into().expect("it is sure to fit");
            Account { balance: Balance(balance), ..account }
        };
        let open = partition.state.reservations.open_on(id);
        (
            partition.account(id).map(ahead),
            OpenReservations { left: open.left - finished_debits as u32, ..open },
        )
    }

    fn try_early_ack(&mut self, transfer: Transfer, partition: &Partition) -> Option<Event> {
        let (unapplied, unmatched) =
            (self.votes.get(&transfer)?, partition.state.coordinator.votes(transfer));
        let origin = unmatched.granted.or(unapplied.granted)?;
        let outcome = match unmatched.debit.or(unapplied.debit)? {
            DebitVote::Declined(reason) => Outcome::Declined(reason),
            DebitVote::Reserved if self.is_sure_of_credit(transfer, partition) => Outcome::Settled,
            DebitVote::Reserved => {
                self.unsure.push(transfer);
                return None;
            }
        };
        if self.decisions.insert(transfer, outcome).is_some() {
            return None;
        }
        let decision = Decision { transfer, outcome };
        self.count_credit(decision, 1);
        Some(Event::Decided {
            notice: DecisionNotice { decision, origin: Some(origin) },
            tell: Some(origin),
        })
    }

    /// A message that comes after a barrier's acknowledgement may be missing when that barrier
    /// closes and a new leader starts to serve. It may even concern a successor's reservation, if
    /// this leader has been deposed and does not know it.
    fn is_before_any_barrier_ack(&self, partition: &Partition) -> bool {
        partition.state.barrier.closed() >= self.newest_barrier
    }

    fn is_sure_of_credit(&self, transfer: Transfer, partition: &Partition) -> bool {
        self.is_before_any_barrier_ack(partition)
            && partition.expected().allows_early_ack(transfer.credit)
            && partition.is_sure_to_credit(transfer)
    }

    /// Returns whether the event had been reported early.
    fn forget(&mut self, event: &Event) -> bool {
        match event {
            Event::Decided { notice: DecisionNotice { decision, .. }, tell: Some(_) } => {
                let Some(acknowledged) = self.decisions.swap_remove(&decision.transfer) else {
                    return false;
                };
                assert_eq!(
                    acknowledged, decision.outcome,
                    "the log contradicts an early acknowledgement"
                );
                self.count_credit(*decision, -1);
            }
            Event::DebitEnded(ended) if self.finished_debits.swap_remove(&ended.number) => {
                self.count_finished_debit(ended, -1);
            }
            _ => return false,
        }
        true
    }

    fn count_credit(&mut self, Decision { transfer, outcome }: Decision, times: i64) {
        if outcome == Outcome::Settled {
            self.count(transfer.credit, transfer.amount.wide() * i128::from(times), 0);
        }
    }

    fn count_finished_debit(&mut self, ended: &EndedDebit, times: i64) {
        self.count(
            ended.account,
            -ended.posted.map_or(0, |amount| amount.wide()) * i128::from(times),
            times,
        );
    }

    fn count(&mut self, account: AccountId, change: i128, finished_debits: i64) {
        let ahead = self.accounts.entry(account).or_default();
        *ahead = PendingChange {
            change: ahead.change + change,
            finished_debits: ahead.finished_debits + finished_debits,
        };
        if *ahead == PendingChange::default() {
            self.accounts.swap_remove(&account);
        }
    }
}
