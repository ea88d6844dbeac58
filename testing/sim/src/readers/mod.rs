//! Clients that read the past with lookups, feeds and statements, at any node and during any fault.
//!
//! The lookups, and the pages of one reader of each member's feed, go into the history for the
//! `checker` crate. A client cannot see what is committed, so every page is also compared with the
//! reference archives. That includes the pages of readers that go back to an old cursor, or that
//! present another member's.

mod live;
mod statements;

use std::collections::{BTreeMap, BTreeSet};

use checker::{Event, Found, Lookup};
use ledger::{MemberId, Movement, TransferId};
use node::Time;
use service::{BadCursor, Call, Caller, Cursor, FeedPage, FeedQuery, Reply};

use crate::coverage::Seen;
use crate::failure::check;
use crate::invariants::Reference;
use crate::rng::Purpose;
use crate::world::World;

#[derive(Default)]
pub struct Readers {
    pub history: Vec<Event>,
    /// Every cursor that a node has returned, with its member and, for each partition, the postings
    /// that come before it.
    cursors: BTreeMap<String, (MemberId, Vec<Vec<Movement>>)>,
    /// For each member, the reader whose pages go into the history: its cursor, and how many pages
    /// it has read.
    followers: BTreeMap<MemberId, (Cursor, u32)>,
    /// The unfinished statements, by the cursor of their next page: when each was begun, and its
    /// postings so far.
    statements: BTreeMap<String, (Time, Vec<Movement>)>,
    /// The cursors from before a disaster recovery that may have lost postings. A node may answer
    /// `BadCursor::Lost` for these and no others.
    doubtful: BTreeSet<String>,
    live: Option<live::LiveFollower>,
    at_rest: bool,
}

impl Readers {
    /// Returns the readers for a recovered ledger, in which the answers from `void_from` on may no
    /// longer be true.
    ///
    /// If anything may have been lost, each member reads its feed again from the beginning. The old
    /// cursors are still tried from time to time.
    pub fn inherited(&self, void_from: Time) -> Self {
        let (mut history, cursors) = (self.history.clone(), self.cursors.clone());
        if void_from == Time::MAX {
            let (followers, doubtful) = (self.followers.clone(), self.doubtful.clone());
            return Self { history, cursors, followers, doubtful, ..Self::default() };
        }
        history.retain(
            |event| matches!(event, Event::Lookup(lookup) if lookup.answered < void_from.into()),
        );
        Self { history, doubtful: cursors.keys().cloned().collect(), cursors, ..Self::default() }
    }
}

impl World<'_> {
    /// May send one random read, without retries.
    pub fn read_something(&mut self) {
        self.keep_following();
        match self.streams.of(Purpose::Reads).within(0..10) {
            0 => self.look_up_earlier(),
            1 | 2 => {
                let member = self.any_opening().member;
                self.request_page(
                    member,
                    self.readers.followers.get(&member).cloned().unwrap_or_default().0,
                );
            }
            3 if self.streams.of(Purpose::Reads).percent(30) => self.request_page_with_any_cursor(),
            4 if self.streams.of(Purpose::Reads).percent(30) => {
                let account = self.any_opening().account;
                self.ask_for_statement(account);
            }
            _ => {}
        }
    }

    /// Reads every feed to its end. Nothing may be in flight.
    pub fn finish_feeds(&mut self) {
        self.readers.at_rest = true;
        let mut members: Vec<_> = self.openings().iter().map(|it| it.member).collect();
        members.sort_unstable();
        members.dedup();
        for member in members {
            let after = self.readers.followers.get(&member).cloned().unwrap_or_default().0;
            self.clients.send_until_answered(
                self.now,
                Caller::Member(member),
                Call::Feed(FeedQuery { member, after, limit: 40 }),
            );
        }
    }

    /// Checks or records a reply, and may follow it with another read. `sent` is the time of the
    /// call.
    pub fn check_reply_as_reader(
        &mut self,
        caller: Caller,
        call: &Call,
        sent: Time,
        reply: &Reply,
    ) {
        match (call, reply) {
            (_, Reply::Retry(_)) => {}
            // Read the transfer straight after its answer, when other replicas have probably not
            // executed it.
            (Call::Transfer(transfer), Reply::Decided { replayed: false, .. })
                if self.streams.of(Purpose::Reads).percent(20) =>
            {
                match self.streams.of(Purpose::Reads).pick(&[
                    None,
                    None,
                    Some(transfer.debit),
                    Some(transfer.credit),
                ]) {
                    None => self.look_up(transfer.id),
                    Some(account) => self.ask_for_statement(account),
                }
            }
            (&Call::Lookup(id), reply) => {
                let found =
                    Found::of(reply).unwrap_or_else(|| panic!("a lookup was told {reply:?}"));
                self.trace.coverage.note(if found == Found::Nothing {
                    Seen::LookupOfNothing
                } else {
                    Seen::Lookup
                });
                let lookup =
                    Lookup { caller, id, sent: sent.into(), answered: self.now.into(), found };
                self.readers.history.push(Event::Lookup(lookup));
            }
            // Each page must be one that a call with the cursor before it could have got.
            (Call::LiveFeed(query, pace), Reply::Batch(pages)) => {
                check!(pages.len() <= pace.pages.into(), "{query:?} got too many pages");
                let mut query = query.clone();
                for reply in pages {
                    self.check_feed_reply(caller, &query, reply);
                    let Reply::Feed(page) = reply else { panic!("a page is {reply:?}") };
                    query.after = page.next.clone();
                }
            }
            (Call::Feed(query) | Call::LiveFeed(query, _), reply) => {
                self.check_feed_reply(caller, query, reply)
            }
            (Call::Statement(query), Reply::Statement(page)) => {
                self.check_statement_page(query, sent, page)
            }
            _ => {}
        }
    }

    fn look_up_earlier(&mut self) {
        let rng = self.streams.of(Purpose::Reads);
        let earlier = self.clients.workload.earlier_transfer(rng).filter(|_| rng.percent(90));
        self.look_up(earlier.map_or(TransferId(u128::MAX), |transfer| transfer.id));
    }

    fn look_up(&mut self, id: TransferId) {
        let member = Caller::Member(self.any_opening().member);
        let caller = self.streams.of(Purpose::Reads).pick(&[member, member, Caller::Operator]);
        self.call_anywhere(caller, Call::Lookup(id));
    }

    fn request_page(&mut self, member: MemberId, after: Cursor) {
        let other_member = Caller::Member(self.any_opening().member);
        let caller = self.streams.of(Purpose::Reads).weighted(&[
            (8, Caller::Member(member)),
            (1, Caller::Operator),
            (1, other_member),
        ]);
        let limit = self.streams.of(Purpose::Reads).pick(&[1, 3, 20, 1000]);
        let kind =
            [Call::Feed, |it| Call::LiveFeed(it, Default::default())][self.clients.calls.len() % 2];
        self.call_anywhere(caller, kind(FeedQuery { member, after, limit }));
    }

    /// Asks for a page with any cursor, which may be another member's or have one character
    /// changed.
    fn request_page_with_any_cursor(&mut self) {
        let place = self.streams.of(Purpose::Reads).within(0..self.readers.cursors.len().max(1));
        let mut cursor = self.readers.cursors.keys().nth(place).cloned().unwrap_or_default();
        if !cursor.is_empty() && self.streams.of(Purpose::Reads).percent(20) {
            let letter = self.streams.of(Purpose::Reads).within(0..cursor.len());
            cursor.replace_range(
                letter..=letter,
                self.streams.of(Purpose::Reads).pick(&["A", "_", "é"]),
            );
        }
        let member = self.any_opening().member;
        self.request_page(member, Cursor(cursor));
    }

    fn check_feed_reply(&mut self, caller: Caller, query: &FeedQuery, reply: &Reply) {
        let FeedQuery { member, ref after, limit } = *query;
        let beginning = after
            .0
            .is_empty()
            .then(|| (member, vec![Vec::new(); self.invariants.references().len()]));
        let read = self
            .readers
            .cursors
            .get(&after.0)
            .cloned()
            .or(beginning)
            .filter(|(of, _)| *of == member);
        match (caller.acts_for(member), read, reply) {
            (false, _, Reply::Forbidden) => {}
            (true, None, Reply::BadCursor(BadCursor::Invalid)) => {
                self.trace.coverage.note(Seen::CursorRefused)
            }
            (true, Some(_), Reply::BadCursor(BadCursor::Lost))
                if self.readers.doubtful.contains(&after.0) => {}
            (true, Some((_, mut read)), Reply::Feed(page)) => {
                check!(page.postings.len() <= limit.into(), "{query:?} got too long a page");
                if after.0.is_empty() {
                    self.check_first_page(member, page);
                }
                self.check_page(member, &mut read, page);
                self.readers.cursors.insert(page.next.0.clone(), (member, read));
                self.follow(query, page);
            }
            _ => check!(false, "{caller:?} asked {query:?} and was told {reply:?}"),
        }
    }

    /// Checks that, in each partition, the postings that have been read are a prefix of the
    /// committed ones.
    fn check_page(&mut self, member: MemberId, read: &mut [Vec<Movement>], page: &FeedPage) {
        self.trace.coverage.note_if(!page.postings.is_empty(), Seen::FeedPage);
        for (partition, read) in self.partitions().zip(read) {
            let is_here =
                |posting: &&Movement| self.setup.placement.of_account(posting.account) == partition;
            read.extend(page.postings.iter().map(|it| &it.movement).filter(is_here));
            let reference = self.invariants.reference(partition);
            let committed: Vec<_> =
                postings(reference).filter(|it| it.member == member).map(Movement::from).collect();
            let is_whole = reference.ledger().closed_cutoff() >= page.complete_through
                && committed.iter().skip(read.len()).all(|it| it.cutoff > page.complete_through);
            check!(
                committed.starts_with(read) && is_whole,
                "p{}: member {member} has read {read:?} of {committed:?}",
                partition.0
            );
        }
    }

    fn follow(&mut self, query: &FeedQuery, page: &FeedPage) {
        let (member, at_rest) = (query.member, self.readers.at_rest);
        let (cursor, number) = self.readers.followers.entry(member).or_default();
        if *cursor != query.after {
            return;
        }
        (*cursor, *number) = (page.next.clone(), *number + 1);
        let is_last = at_rest && !page.more;
        self.readers.history.push(Event::page(member, *number, self.now.into(), page, is_last));
        if at_rest && page.more {
            let query = FeedQuery { after: page.next.clone(), ..*query };
            self.clients.send_until_answered(self.now, Caller::Member(member), Call::Feed(query));
        }
    }

    fn any_opening(&mut self) -> ledger::Opening {
        let openings = self.openings();
        self.streams.of(Purpose::Reads).pick(&openings)
    }

    /// Sends the call to a random gateway, unless that belongs to another ledger. The call may
    /// carry a cursor that only the active ledger's readers know.
    fn call_anywhere(&mut self, caller: Caller, call: Call) {
        if let Some(node) = self.any_gateway().filter(|&node| self.is_of_active(node)) {
            self.call(node, caller, call);
        }
    }
}

fn postings(reference: &Reference) -> impl Iterator<Item = ledger::Posting> {
    reference.records().filter_map(|(_, record)| Some(*record.posting()?.0))
}
