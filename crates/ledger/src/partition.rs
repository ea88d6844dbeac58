//! One partition as a state machine. It plays all three roles in a transfer: the home of some IDs, and
//! the debit or credit side for its accounts.
//!
//! Invariant: over all partitions, balances plus issuers equal the debits that have been committed and
//! are still only reserved. When nothing is in flight, that is zero.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::account_table::AccountTable;
use crate::booking::{Cause, book};
use crate::command::Message;
use crate::cutoff::Positions;
use crate::debits::Debits;
use crate::feed::Feeds;
use crate::fence::{self, Fence, Fenced};
use crate::home::Home;
use crate::inspection::Inspection;
use crate::join::{DebitVote, HomeVote, Join, Meeting};
use crate::post::Post;
use crate::shortcuts::Shortcuts;
use crate::snapshot::Cut;
use crate::{
    AccountId, ArchiveBatch, ArchiveDigest, Command, Decision, DeclineReason, Event, Expected, IdState,
    MemberId, Outcome, PartitionId, Placement, Prior, Record, Register, Request, Ruling, Sample, Snapshot,
    Transfer, TransferId,
};

#[derive(Debug)]
pub struct Partition {
    pub(crate) accounts: AccountTable,
    pub(crate) state: State,
    /// Records that have not been taken for the archive yet.
    pub(crate) records: ArchiveBatch,
    /// Of those that have.
    pub(crate) archive_digest: ArchiveDigest,
    pub(crate) sample: Option<Box<Sample>>,
    pub(crate) snapshot: Option<Arc<Snapshot>>,
}

/// All but the accounts. It is small: its size follows the work in flight.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct State {
    pub home: Home,
    pub debits: Debits,
    pub feeds: Feeds,
    pub shortcuts: Shortcuts,
    pub join: Join,
    pub fence: Fence,
    pub expected: Expected,
    pub post: Post,
    pub positions: Positions,
    pub suspended: BTreeSet<MemberId>,
    /// Empty in all partitions but one.
    pub register: Register,
    pub inspection: Inspection,
    pub cut: Cut,
}

impl Partition {
    /// How many decisions a home remembers at least, and so how old a word from the archive may be.
    pub const RECALL: usize = 1 << 15;

    pub fn new(id: PartitionId, placement: Placement) -> Self {
        Self::with_recall(id, placement, Self::RECALL)
    }

    /// All replicas of a partition must be given the same `recall`.
    pub fn with_recall(id: PartitionId, placement: Placement, recall: usize) -> Self {
        let state = State {
            home: Home::new(recall),
            debits: Debits::default(),
            feeds: Feeds::default(),
            shortcuts: Shortcuts::default(),
            join: Join::default(),
            fence: Fence::default(),
            expected: Expected::default(),
            post: Post::new(id, placement),
            positions: Positions::new(placement),
            suspended: BTreeSet::new(),
            register: Register::default(),
            inspection: Inspection::default(),
            cut: Cut::default(),
        };
        Self {
            accounts: AccountTable::from_pages(Vec::new()),
            state,
            records: ArchiveBatch::default(),
            archive_digest: ArchiveDigest::default(),
            sample: None,
            snapshot: None,
        }
    }

    /// Changes nothing. Fetching the accounts that many commands will need in one tight loop lets their
    /// cache misses overlap, where `apply` would take them one after another.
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

    pub fn apply(&mut self, command: Command, events: &mut Vec<Event>) {
        match command {
            Command::Claim(request, prior) => self.claim(request, prior, events),
            Command::Reserve(request) => self.reserve(request),
            Command::Deliver(delivery) => {
                self.join_cut(delivery.cut);
                self.state.post.accept(delivery);
            }
            Command::Open(origin, openings, signature) => {
                let results: Vec<_> = openings.iter().map(|&terms| self.open(terms)).collect();
                self.report_openings(&openings, &results, signature);
                events.push(Event::Opened(origin, results));
            }
            Command::Order(origin, order) => self.take_order(origin, *order, events),
            Command::Cut(tag) => self.begin_cut(tag),
            Command::Fence => self.fence(None),
            Command::Expect(account) => self.state.expected.add(account),
            Command::AgeExpected => self.state.expected.age(),
            Command::Inspect(id) => self.begin_inspection(id),
        }
        while let Some(message) = self.state.post.next_message() {
            self.receive(message, events);
        }
    }

    fn claim(&mut self, request: Request, prior: Prior, events: &mut Vec<Event>) {
        let vote = self.state.home.claim(request, prior);
        vote.into_iter().for_each(|vote| self.state.post.send(Message::HomeVote(request, vote)));
        if vote != Some(HomeVote::Granted) {
            match self.id_state(request.transfer.id) {
                IdState::Ruled(ruling) => events.push(Event::Ruled { ruling, tell: Some(request.origin) }),
                IdState::Claimed(_) => events.push(Event::Late(request)),
                IdState::NotRecent => {}
            }
        }
    }

    fn reserve(&mut self, request: Request) {
        let State { debits, post, suspended, .. } = &mut self.state;
        if let Some(account) = self.accounts.get(request.transfer.debit) {
            debits.arrive(request);
            debits.review(account.account(suspended), post.debit_votes());
        } else {
            post.send(Message::DebitVote(request, DebitVote::Declined(DeclineReason::UnknownAccount)));
        }
    }

    fn receive(&mut self, message: Message, events: &mut Vec<Event>) {
        let (transfer, meeting) = match message {
            Message::HomeVote(request, vote) => (request.transfer, self.state.join.home_vote(request, vote)),
            Message::DebitVote(request, vote) => {
                (request.transfer, self.state.join.debit_vote(request, vote))
            }
            Message::EndClaim(id, outcome) => return self.end_claim(id, outcome, events),
            Message::EndDebit { transfer, settled } => return self.end_debit(transfer, settled, events),
            Message::Office(note) => return self.read_note(note, events),
            Message::Mark(from, number) => return self.state.post.send_to(from, Message::Echo(number)),
            Message::Inspect(from, round) => return self.hear_of_inspection(from, round),
            Message::Blank => return,
            Message::Echo(_) => return self.echo(events),
        };
        match meeting {
            Meeting::Met(request, HomeVote::Granted, DebitVote::Reserved) if self.is_crowded_by(transfer) => {
                self.fence(Some(Fenced::Credit(request)));
            }
            Meeting::Met(request, home, debit) => self.conclude(request, home, debit, events),
            Meeting::Waits => events.push(Event::Lone(transfer)),
            Meeting::Unchanged => {}
        }
    }

    /// Opens a fence or joins the open one. The action takes effect when it closes.
    pub(crate) fn fence(&mut self, action: Option<Fenced>) {
        let State { fence, post, .. } = &mut self.state;
        if let Some(number) = fence.open(post.channels.len(), action) {
            post.placement.all().for_each(|to| post.send_to(to, Message::Mark(post.id, number)));
        }
    }

    fn echo(&mut self, events: &mut Vec<Event>) {
        for action in self.state.fence.echo() {
            match action {
                Fenced::Change(id, change) => self.make_change(id, change),
                Fenced::Credit(request) => {
                    self.conclude(request, HomeVote::Granted, DebitVote::Reserved, events)
                }
            }
        }
    }

    fn is_crowded_by(&self, transfer: Transfer) -> bool {
        self.accounts
            .get(transfer.credit)
            .is_some_and(|account| fence::crowds(transfer.amount, account.balance))
    }

    /// Whether [`Self::credit`] will settle it at any time before the next fence closes.
    pub(crate) fn is_sure_to_credit(&self, transfer: Transfer) -> bool {
        self.account(transfer.credit).is_some_and(|account| {
            account.status.refusal().is_none() && fence::is_sure_to_fit(transfer.amount, account.balance)
        })
    }

    /// Uses up both votes, and sends an ending to each side that holds something.
    fn conclude(&mut self, request: Request, home: HomeVote, debit: DebitVote, events: &mut Vec<Event>) {
        let Request { transfer, origin } = request;
        let outcome = match (home, debit) {
            (HomeVote::Granted, DebitVote::Reserved) => Some(self.credit(transfer)),
            (HomeVote::Granted, DebitVote::Declined(reason)) => Some(Outcome::Declined(reason)),
            (HomeVote::Denied, _) => None,
        };
        if let Some(outcome) = outcome {
            let ruling = Ruling { decision: Decision { transfer, outcome }, origin: Some(origin) };
            events.push(Event::Ruled { ruling, tell: Some(origin) });
            self.state.post.send(Message::EndClaim(transfer.id, outcome));
        }
        if debit == DebitVote::Reserved {
            self.state.post.send(Message::EndDebit { transfer, settled: outcome == Some(Outcome::Settled) });
        }
    }

    /// The commit point. It waits for no other transfer, so no cycle of transfers can form.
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
        let cause = Cause::Transfer(transfer, self.state.positions.epoch());
        book(account, cause, balance, &mut self.state, &mut self.records);
        self.state.debits.note_credit(account.id, transfer.amount);
        self.state.debits.review(account.account(&self.state.suspended), self.state.post.debit_votes());
        Outcome::Settled
    }

    fn end_claim(&mut self, id: TransferId, outcome: Outcome, events: &mut Vec<Event>) {
        let ruling = self.state.home.decide(id, outcome, self.records.end());
        self.records.push(&Record::Decided(ruling.decision));
        events.push(Event::Ruled { ruling, tell: None });
    }

    fn end_debit(&mut self, transfer: Transfer, settled: bool, events: &mut Vec<Event>) {
        let (ended, changes) = self.state.debits.end(transfer, settled);
        events.push(Event::DebitEnded(ended));
        changes.into_iter().for_each(|(id, change)| self.fence(Some(Fenced::Change(id, change))));
        let account = self.accounts.get_mut(transfer.debit).expect("it held a reservation");
        if settled {
            let balance = account.balance.debit(transfer.amount, account.limit).expect("it was reserved");
            let committed_in = self.state.post.placement.of_account(transfer.credit);
            let cause = Cause::Transfer(transfer, self.state.positions.epoch_of(committed_in));
            book(account, cause, balance, &mut self.state, &mut self.records);
        }
        self.state.debits.review(account.account(&self.state.suspended), self.state.post.debit_votes());
    }
}
