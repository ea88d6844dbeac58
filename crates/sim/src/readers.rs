//! The banks as they read: lookups, feeds and statements, at any node and in the midst of any fault.
//!
//! Lookups, and one reader of each feed, go into the history. But a client cannot see what is committed,
//! so each page is also held against the true archives. So are those of readers that go back to an old
//! cursor, or bring one that is not theirs.

use std::collections::BTreeMap;

use history::{Event, Found, Lookup, Page};
use ledger::{AccountId, Balance, Epoch, MemberId, Movement, Period, Record, Rest, TransferId};
use node::Time;
use service::{BadCursor, Call, Caller, Cursor, FeedPage, FeedQuery, Reply, StatementPage, StatementQuery};

use crate::audit::Truth;
use crate::failure::check;
use crate::tally::Seen;
use crate::world::World;

#[derive(Default)]
pub struct Readers {
    pub history: Vec<Event>,
    /// Every cursor given out, with whose it is and the postings before it in each partition.
    cursors: BTreeMap<String, (MemberId, Vec<Vec<Movement>>)>,
    /// Each member's reader in the history: its cursor, and how many pages it has had.
    followers: BTreeMap<MemberId, (Cursor, u32)>,
    /// By the cursor of their next page: the postings so far of statements that are under way.
    statements: BTreeMap<String, Vec<Movement>>,
    at_rest: bool,
}

impl World<'_> {
    /// Sends some read once, or none.
    pub fn read_something(&mut self) {
        match self.dice.within(0..10) {
            0 => self.look_up_earlier(),
            1 | 2 => {
                let member = self.any_opening().member;
                self.turn_page(member, self.readers.followers.get(&member).cloned().unwrap_or_default().0);
            }
            3 if self.dice.percent(30) => self.go_back(),
            4 if self.dice.percent(30) => self.ask_for_statement(),
            _ => {}
        }
    }

    /// Reads every feed to its end. Nothing may be in flight.
    pub fn finish_feeds(&mut self) {
        self.readers.at_rest = true;
        let mut members: Vec<_> = self.clients.workload.openings().iter().map(|it| it.member).collect();
        members.sort_unstable();
        members.dedup();
        for member in members {
            let after = self.readers.followers.get(&member).cloned().unwrap_or_default().0;
            self.clients.insist(
                self.now,
                Caller::Member(member),
                Call::Feed(FeedQuery { member, after, limit: 40 }),
            );
        }
    }

    /// `sent` is when the call was.
    pub fn hear_as_reader(&mut self, caller: Caller, call: &Call, sent: Time, reply: &Reply) {
        match (call, reply) {
            (_, Reply::Retry(_)) => {}
            // Just now its claim is likely to be open still.
            (Call::Transfer(transfer), Reply::Decided { replayed: false, .. }) if self.dice.percent(10) => {
                self.look_up(transfer.id);
            }
            (&Call::Lookup(id), reply) => {
                let found = Found::of(reply).unwrap_or_else(|| panic!("a lookup was told {reply:?}"));
                self.trace.tally.note(if found == Found::Nothing {
                    Seen::LookupOfNothing
                } else {
                    Seen::Lookup
                });
                let lookup = Lookup { caller, id, sent: sent.into(), answered: self.now.into(), found };
                self.readers.history.push(Event::Lookup(lookup));
            }
            (Call::Feed(query), reply) => self.hear_feed(caller, query, reply),
            (Call::Statement(query), Reply::Statement(page)) => self.hear_statement(caller, query, page),
            _ => {}
        }
    }

    fn look_up_earlier(&mut self) {
        let earlier =
            self.clients.workload.earlier_transfer(&mut self.dice).filter(|_| self.dice.percent(90));
        self.look_up(earlier.map_or(TransferId(u128::MAX), |transfer| transfer.id));
    }

    fn look_up(&mut self, id: TransferId) {
        let member = Caller::Member(self.any_opening().member);
        let caller = self.dice.pick(&[member, member, Caller::Operator]);
        self.call_anywhere(caller, Call::Lookup(id));
    }

    fn turn_page(&mut self, member: MemberId, after: Cursor) {
        let stranger = Caller::Member(self.any_opening().member);
        let caller = self.dice.weighted(&[(8, Caller::Member(member)), (1, Caller::Operator), (1, stranger)]);
        let limit = self.dice.pick(&[1, 3, 20, 1000]);
        self.call_anywhere(caller, Call::Feed(FeedQuery { member, after, limit }));
    }

    /// With any cursor, which may be another member's or have a wrong letter.
    fn go_back(&mut self) {
        let place = self.dice.within(0..self.readers.cursors.len().max(1));
        let mut cursor = self.readers.cursors.keys().nth(place).cloned().unwrap_or_default();
        if !cursor.is_empty() && self.dice.percent(20) {
            let letter = self.dice.within(0..cursor.len());
            cursor.replace_range(letter..=letter, self.dice.pick(&["A", "_", "é"]));
        }
        let member = self.any_opening().member;
        self.turn_page(member, Cursor(cursor));
    }

    fn hear_feed(&mut self, caller: Caller, query: &FeedQuery, reply: &Reply) {
        let FeedQuery { member, ref after, limit } = *query;
        let beginning = after.0.is_empty().then(|| (member, vec![Vec::new(); self.audit.truths().len()]));
        let read = self.readers.cursors.get(&after.0).cloned().or(beginning).filter(|(of, _)| *of == member);
        match (caller.acts_for(member), read, reply) {
            (false, _, Reply::Forbidden) => {}
            (true, None, Reply::BadCursor(BadCursor::Invalid)) => self.trace.tally.note(Seen::CursorRefused),
            (true, Some(_), Reply::BadCursor(BadCursor::Lost)) if self.audit.gave_up_commits => {}
            (true, Some((_, mut read)), Reply::Feed(page)) => {
                check!(page.postings.len() <= limit.into(), "{query:?} got too long a page");
                self.audit_page(member, &mut read, page);
                self.readers.cursors.insert(page.next.0.clone(), (member, read));
                self.follow(query, page);
            }
            _ => check!(false, "{caller:?} asked {query:?} and was told {reply:?}"),
        }
    }

    /// In each partition, what has been read must be the beginning of what is committed.
    fn audit_page(&mut self, member: MemberId, read: &mut [Vec<Movement>], page: &FeedPage) {
        self.trace.tally.note_if(!page.postings.is_empty(), Seen::FeedPage);
        for (partition, read) in self.partitions().zip(read) {
            let is_here = |posting: &&Movement| self.setup.placement.of_account(posting.account) == partition;
            let before = read.len();
            read.extend(page.postings.iter().filter(is_here));
            let truth = self.audit.truth(partition);
            let committed: Vec<_> =
                postings(truth).filter(|it| it.member == member).map(Movement::from).collect();
            let is_whole = truth.ledger.closed_epoch() >= page.complete_through
                && committed.iter().skip(read.len()).all(|it| it.cutoff > page.complete_through);
            let is_sound = committed.starts_with(read) && is_whole;
            // An override may leave a reader ahead of the truth, but it must not go on from there.
            let is_excused = self.audit.gave_up_commits && read.len() == before;
            check!(
                is_sound || is_excused,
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
        self.readers.history.push(Event::Page(Page {
            member,
            number: *number,
            answered: self.now.into(),
            postings: page.postings.clone(),
            complete_through: page.complete_through,
            is_last: at_rest && !page.more,
        }));
        if at_rest && page.more {
            let query = FeedQuery { after: page.next.clone(), ..*query };
            self.clients.insist(self.now, Caller::Member(member), Call::Feed(query));
        }
    }

    fn ask_for_statement(&mut self) {
        let ledger::Opening { account, member, .. } = self.any_opening();
        let closed = self.audit.truths()[0].ledger.closed_epoch().0;
        let after = self.dice.within(0..=closed);
        let through =
            Some(Epoch(self.dice.within(after..=closed + 1))).filter(|it| it.0 > 0 && self.dice.percent(70));
        let (period, limit) = (Period { after: Epoch(after), through }, self.dice.pick(&[2, 30, 1000]));
        let query = StatementQuery { account, period, cursor: Cursor::default(), limit };
        self.call_anywhere(Caller::Member(member), Call::Statement(query.into()));
    }

    fn hear_statement(&mut self, caller: Caller, query: &StatementQuery, page: &StatementPage) {
        let earlier = self.readers.statements.get(&query.cursor.0).cloned().unwrap_or_default();
        let shown = [earlier, page.postings.clone()].concat();
        match &page.rest {
            Rest::From(cursor) => {
                self.readers.statements.insert(cursor.0.clone(), shown);
                self.call_anywhere(
                    caller,
                    Call::Statement(StatementQuery { cursor: cursor.clone(), ..*query }.into()),
                );
            }
            Rest::OpeningBalance(_) if self.audit.gave_up_commits => {}
            &Rest::OpeningBalance(opening) => {
                self.trace.tally.note(Seen::Statement);
                let truth = self.audit.truth(self.setup.placement.of_account(query.account));
                let (true_opening, mut expected) = statement(truth, query.account, query.period);
                if query.period.through.is_none() {
                    expected.drain(..expected.len().saturating_sub(shown.len()));
                }
                check!(
                    (opening, &shown) == (true_opening, &expected),
                    "{query:?} gave {shown:?} from {opening:?}"
                );
            }
        }
    }

    fn any_opening(&mut self) -> ledger::Opening {
        self.dice.pick(&self.clients.workload.openings())
    }

    fn call_anywhere(&mut self, caller: Caller, call: Call) {
        if let Some(node) = self.any_gateway() {
            self.call(node, caller, call);
        }
    }
}

fn postings(truth: &Truth) -> impl Iterator<Item = ledger::Posting> {
    truth
        .records()
        .filter_map(|(_, record)| if let Record::Posted(posting) = record { Some(posting) } else { None })
}

/// Worked out from the beginning, as a node never does: the opening balance, and the postings newest first.
fn statement(truth: &Truth, account: AccountId, period: Period) -> (Balance, Vec<Movement>) {
    let opened = |(_, record)| match record {
        Record::Opened(opening) if opening.account == account => Some(opening.balance.0),
        _ => None,
    };
    let all = || postings(truth).filter(|posting| posting.account == account).map(Movement::from);
    let earlier = all().filter(|it| it.cutoff <= period.after).map(|it| it.change);
    let opening = earlier.fold(truth.records().find_map(opened).expect("it was opened"), i64::wrapping_add);
    let within =
        |it: &Movement| it.cutoff > period.after && period.through.is_none_or(|last| it.cutoff <= last);
    let running = all().filter(within).scan(opening, |balance, posting| {
        *balance = balance.wrapping_add(posting.change);
        Some(Movement { balance: Balance(*balance), ..posting })
    });
    let mut shown: Vec<_> = running.collect();
    shown.reverse();
    (Balance(opening), shown)
}
