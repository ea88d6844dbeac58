//! One partition as a state machine. It plays all three roles in two-phase commit: it claims the
//! transfer IDs that hash to it, reserves debits on its accounts, and coordinates the transfers
//! that credit its accounts.
//!
//! Invariant (double-entry): summed over all partitions, the accounts' and the issuer's balances
//! equal the amounts whose credit has been posted while their debit is still only reserved. When no
//! transfer is in flight, that sum is zero.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::admin::cutoff::Positions;
use crate::backup::cut::LatestCut;
use crate::command::Message;
use crate::commit::barrier::{self, Barrier, BarrierAction};
use crate::commit::channels::Channels;
use crate::commit::coordinator::{ClaimVote, Coordinator, DebitVote, VoteResult};
use crate::commit::id_claims::IdClaims;
use crate::commit::reservations::Reservations;
use crate::model::account_table::AccountTable;
use crate::model::booking::{PostingSource, book};
use crate::query::feed::Feeds;
use crate::query::skip_links::SkipLinks;
use crate::verify::VerifyState;
use crate::{
    AccountId, ArchiveBatch, ArchiveDigest, ArchiveLookup, AuditLog, BackupCut, Command, Decision,
    DecisionNotice, DeclineReason, Event, Expected, IdState, MemberId, Outcome, PartitionId,
    Placement, Record, Request, Transfer, TransferId, VerifyImage,
};

/// One replica's copy of a partition. On a running node, only [`Self::apply`] changes its
/// replicated state.
#[derive(Debug)]
pub struct Partition {
    pub(crate) accounts: AccountTable,
    pub(crate) state: State,
    /// Records that have not been taken for the archive yet.
    pub(crate) records: ArchiveBatch,
    /// The digest of the records that have been taken.
    pub(crate) archive_digest: ArchiveDigest,
    pub(crate) verify_image: Option<Box<VerifyImage>>,
    pub(crate) backup_cut: Option<Arc<BackupCut>>,
}

/// Everything that is replicated, apart from the accounts. A checkpoint clones it whole.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct State {
    pub id_claims: IdClaims,
    pub reservations: Reservations,
    pub feeds: Feeds,
    pub skip_links: SkipLinks,
    pub coordinator: Coordinator,
    pub barrier: Barrier,
    pub expected: Expected,
    pub channels: Channels,
    pub positions: Positions,
    pub suspended: BTreeSet<MemberId>,
    /// This is empty except in the admin partition.
    pub audit_log: AuditLog,
    pub verify: VerifyState,
    pub cut: LatestCut,
}

impl Partition {
    /// The least number of decisions that the dedup window holds. It limits how old the archive
    /// lookup that comes with a claim may be.
    pub const DEDUP_WINDOW: usize = 1 << 15;

    pub fn new(id: PartitionId, placement: Placement) -> Self {
        Self::with_dedup_window(id, placement, Self::DEDUP_WINDOW)
    }

    /// All replicas of a partition must be given the same `window_len`. Otherwise one could grant a
    /// claim that another ignores, and they would diverge.
    pub fn with_dedup_window(id: PartitionId, placement: Placement, window_len: usize) -> Self {
        let state = State {
            id_claims: IdClaims::new(window_len),
            reservations: Reservations::default(),
            feeds: Feeds::default(),
            skip_links: SkipLinks::default(),
            coordinator: Coordinator::default(),
            barrier: Barrier::default(),
            expected: Expected::default(),
            channels: Channels::new(id, placement),
            positions: Positions::new(placement),
            suspended: BTreeSet::new(),
            audit_log: AuditLog::default(),
            verify: VerifyState::default(),
            cut: LatestCut::default(),
        };
        Self {
            accounts: AccountTable::from_pages(Vec::new()),
            state,
            records: ArchiveBatch::default(),
            archive_digest: ArchiveDigest::default(),
            verify_image: None,
            backup_cut: None,
        }
    }

    /// Warms the CPU's cache with the accounts that these commands need, and changes no state.
    /// Fetching them in one tight loop lets the cache misses overlap, whereas `apply` would take
    /// them one after another.
    pub fn prefetch(&self, commands: &[Command]) {
        let mut accounts = Vec::new();
        for command in commands {
            match command {
                Command::Reserve(request) => accounts.push(request.transfer.debit),
                Command::Expect(account) => accounts.push(*account),
                Command::Deliver(delivery) => accounts.extend(delivery.accounts()),
                Command::Open(_, openings, _) => {
                    accounts.extend(openings.iter().map(|opening| opening.account))
                }
                _ => {}
            }
        }
        self.prefetch_accounts(accounts.into_iter());
    }

    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        self.accounts.prefetch(accounts);
    }

    /// Applies one committed command, and appends to `events` what the node must act on. Any
    /// messages that the partition sends to itself are handled before this returns.
    pub fn apply(&mut self, command: Command, events: &mut Vec<Event>) {
        match command {
            Command::Claim(request, prior) => self.claim(request, prior, events),
            Command::Reserve(request) => self.reserve(request),
            Command::Deliver(delivery) => {
                self.join_cut(delivery.cut);
                self.state.channels.accept(delivery);
            }
            Command::Open(origin, openings, attribution) => {
                let results: Vec<_> = openings.iter().map(|&terms| self.open(terms)).collect();
                self.report_openings(&openings, &results, attribution);
                events.push(Event::Opened(origin, results));
            }
            Command::AdminOp(origin, order) => self.submit_admin_op(origin, *order, events),
            Command::Cut(tag) => self.begin_cut(tag),
            Command::Barrier => self.open_barrier(None),
            Command::Expect(account) => self.state.expected.add(account),
            Command::AgeExpected => self.state.expected.age(),
            Command::Verify(id) => self.begin_verify(id),
        }
        while let Some(message) = self.state.channels.next_message() {
            self.receive(message, events);
        }
    }

    /// The prepare phase in the ID's partition. A repeat is answered at once if its decision is in
    /// the dedup window. If the ID is still claimed, the node is told that the decision is to come.
    fn claim(&mut self, request: Request, prior: ArchiveLookup, events: &mut Vec<Event>) {
        let vote = self.state.id_claims.claim(request, prior);
        vote.into_iter()
            .for_each(|vote| self.state.channels.send(Message::ClaimVote(request, vote)));
        if vote != Some(ClaimVote::Granted) {
            match self.id_state(request.transfer.id) {
                IdState::Decided(notice) => {
                    events.push(Event::Decided { notice, tell: Some(request.origin) })
                }
                IdState::Claimed(_) => events.push(Event::Late(request)),
                IdState::NotRecent => {}
            }
        }
    }

    /// The prepare phase in the debit partition. The vote is sent at once unless the debit must be
    /// parked.
    fn reserve(&mut self, request: Request) {
        let State { reservations, channels, suspended, .. } = &mut self.state;
        if let Some(account) = self.accounts.get(request.transfer.debit) {
            reservations.arrive(request);
            reservations.review(account.account(suspended), channels.debit_votes());
        } else {
            channels.send(Message::DebitVote(
                request,
                DebitVote::Declined(DeclineReason::UnknownAccount),
            ));
        }
    }

    fn receive(&mut self, message: Message, events: &mut Vec<Event>) {
        let (transfer, result) = match message {
            Message::ClaimVote(request, vote) => {
                (request.transfer, self.state.coordinator.claim_vote(request, vote))
            }
            Message::DebitVote(request, vote) => {
                (request.transfer, self.state.coordinator.debit_vote(request, vote))
            }
            Message::FinishClaim(id, outcome) => return self.finish_claim(id, outcome, events),
            Message::FinishDebit { transfer, settled } => {
                return self.finish_debit(transfer, settled, events);
            }
            Message::Admin(admin_message) => {
                return self.receive_admin_message(admin_message, events);
            }
            Message::BarrierRequest(from, number) => {
                return self.state.channels.send_to(from, Message::BarrierAck(number));
            }
            Message::VerifyMarker(from, round) => return self.receive_verify_marker(from, round),
            Message::Blank => return,
            Message::BarrierAck(_) => return self.receive_barrier_ack(events),
        };
        match result {
            VoteResult::Matched(request, ClaimVote::Granted, DebitVote::Reserved)
                if self.is_crowded_by(transfer) =>
            {
                self.open_barrier(Some(BarrierAction::Credit(request)));
            }
            VoteResult::Matched(request, claim, debit) => {
                self.commit_or_abort(request, claim, debit, events)
            }
            VoteResult::Waits => events.push(Event::Lone(transfer)),
            VoteResult::Unchanged => {}
        }
    }

    /// Opens a barrier, or joins the one that is open. The action takes effect when it closes.
    pub(crate) fn open_barrier(&mut self, action: Option<BarrierAction>) {
        let State { barrier, channels, .. } = &mut self.state;
        if let Some(number) = barrier.open(channels.by_partition.len(), action) {
            channels
                .placement
                .all()
                .for_each(|to| channels.send_to(to, Message::BarrierRequest(channels.id, number)));
        }
    }

    fn receive_barrier_ack(&mut self, events: &mut Vec<Event>) {
        for action in self.state.barrier.count_ack() {
            match action {
                BarrierAction::Change(id, change) => self.make_change(id, change),
                BarrierAction::Credit(request) => {
                    self.commit_or_abort(request, ClaimVote::Granted, DebitVote::Reserved, events)
                }
            }
        }
    }

    fn is_crowded_by(&self, transfer: Transfer) -> bool {
        self.accounts
            .get(transfer.credit)
            .is_some_and(|account| barrier::crowds(transfer.amount, account.balance))
    }

    /// Whether [`Self::credit`] will settle the transfer if it is called at any time before the
    /// next barrier closes.
    pub(crate) fn is_sure_to_credit(&self, transfer: Transfer) -> bool {
        self.account(transfer.credit).is_some_and(|account| {
            account.status.refusal().is_none()
                && barrier::is_sure_to_fit(transfer.amount, account.balance)
        })
    }

    /// The second phase: turns the two votes into an outcome, and sends a finish message to each
    /// partition that holds a claim or a reservation for the transfer.
    ///
    /// A denied claim has no outcome, because the ID belongs to another attempt. Its reservation is
    /// released, which is why a duplicate request never moves money twice.
    fn commit_or_abort(
        &mut self,
        request: Request,
        claim: ClaimVote,
        debit: DebitVote,
        events: &mut Vec<Event>,
    ) {
        let Request { transfer, origin } = request;
        let outcome = match (claim, debit) {
            (ClaimVote::Granted, DebitVote::Reserved) => Some(self.credit(transfer)),
            (ClaimVote::Granted, DebitVote::Declined(reason)) => Some(Outcome::Declined(reason)),
            (ClaimVote::Denied, _) => None,
        };
        if let Some(outcome) = outcome {
            let notice =
                DecisionNotice { decision: Decision { transfer, outcome }, origin: Some(origin) };
            events.push(Event::Decided { notice, tell: Some(origin) });
            self.state.channels.send(Message::FinishClaim(transfer.id, outcome));
        }
        if debit == DebitVote::Reserved {
            self.state.channels.send(Message::FinishDebit {
                transfer,
                settled: outcome == Some(Outcome::Settled),
            });
        }
    }

    /// The commit point: posts the credit, or declines the transfer if the account cannot take it.
    /// It never waits for another transfer, so transfers cannot deadlock.
    fn credit(&mut self, transfer: Transfer) -> Outcome {
        let Some(account) = self.accounts.get_mut(transfer.credit) else {
            return Outcome::Declined(DeclineReason::UnknownAccount);
        };
        if let Some(reason) = account.account(&self.state.suspended).status.refusal() {
            return Outcome::Declined(reason);
        }
        let Some(balance) = account.balance.credit(transfer.amount) else {
            return Outcome::Declined(DeclineReason::Overflow);
        };
        let source = PostingSource::Transfer(transfer, self.state.positions.open_cutoff());
        book(account, source, balance, &mut self.state, &mut self.records);
        self.state.reservations.note_credit(account.id, transfer.amount);
        self.state
            .reservations
            .review(account.account(&self.state.suspended), self.state.channels.debit_votes());
        Outcome::Settled
    }

    /// Stores the outcome under the transfer's ID for ever, and ends the claim.
    fn finish_claim(&mut self, id: TransferId, outcome: Outcome, events: &mut Vec<Event>) {
        let notice = self.state.id_claims.decide(id, outcome, self.records.end());
        self.records.push(&Record::Decided(notice.decision));
        events.push(Event::Decided { notice, tell: None });
    }

    /// Posts or releases a reservation, and then reconsiders whatever was waiting for it.
    fn finish_debit(&mut self, transfer: Transfer, settled: bool, events: &mut Vec<Event>) {
        let (ended, changes) = self.state.reservations.end(transfer, settled);
        events.push(Event::DebitEnded(ended));
        changes
            .into_iter()
            .for_each(|(id, change)| self.open_barrier(Some(BarrierAction::Change(id, change))));
        let account = self.accounts.get_mut(transfer.debit).expect("a reserved account exists");
        if settled {
            let balance = account
                .balance
                .debit(transfer.amount, account.limit)
                .expect("a reserved debit fits");
            // The debit belongs to the cut-off in which its credit was posted, even if this
            // partition has moved on. Otherwise a cut-off could hold one leg alone.
            let committed_in = self.state.channels.placement.of_account(transfer.credit);
            let source =
                PostingSource::Transfer(transfer, self.state.positions.cutoff_of(committed_in));
            book(account, source, balance, &mut self.state, &mut self.records);
        }
        self.state
            .reservations
            .review(account.account(&self.state.suspended), self.state.channels.debit_votes());
    }
}
