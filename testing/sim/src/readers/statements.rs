//! Reads statements page by page, and compares each with one computed from the reference archive.

use ledger::{
    AccountId, Balance, CutoffNumber, Movement, Outcome, Period, Record, Rest, TimeSpan, Timestamp,
};
use node::Time;
use service::{Call, Caller, Cursor, Reply, StatementPage, StatementQuery};

use super::postings;
use crate::clients::Sent;
use crate::coverage::Seen;
use crate::failure::check;
use crate::invariants::Reference;
use crate::rng::Purpose;
use crate::world::World;

impl World<'_> {
    pub(super) fn ask_for_statement(&mut self, account: AccountId) {
        let closed = self.invariants.references()[0].ledger().closed_cutoff().0;
        let rng = self.streams.of(Purpose::Reads);
        let after = rng.within(0..=closed);
        let through = Some(CutoffNumber(rng.within(after..=closed + 1)))
            .filter(|it| it.0 > 0 && rng.percent(50));
        let (period, limit) =
            (Period { after: CutoffNumber(after), through }, rng.pick(&[2, 30, 1000]));
        let query = StatementQuery {
            account,
            period,
            span: self.any_span(account),
            cursor: Cursor::default(),
            limit,
        };
        self.call_anywhere(Caller::Operator, Call::Statement(query.into()));
    }

    /// In a run with payments, a span often begins or ends at a posting's time, or just after it.
    fn any_span(&mut self, account: AccountId) -> TimeSpan {
        if self.clients.payments.is_none() {
            return TimeSpan::default();
        }
        let reference = self.invariants.reference(self.setup.placement.of_account(account));
        let mut times = vec![reference.ledger().time()];
        times.extend(postings(reference).filter(|it| it.account == account).map(|it| it.time));
        let rng = self.streams.of(Purpose::Reads);
        let mut ends = [(); 2].map(|()| Timestamp(rng.pick(&times).0 + rng.pick(&[0, 0, 1, 30])));
        ends.sort();
        let [from, to] = ends.map(|it| rng.percent(60).then_some(it));
        TimeSpan { from: from.unwrap_or_default(), to }
    }

    pub(super) fn check_statement_page(
        &mut self,
        query: &StatementQuery,
        sent: Time,
        page: &StatementPage,
    ) {
        let (begun, mut shown) =
            self.readers.statements.get(&query.cursor.0).cloned().unwrap_or((sent, Vec::new()));
        shown.extend(page.postings.iter().map(|it| it.movement));
        match &page.rest {
            Rest::From(cursor) => {
                self.readers.statements.insert(cursor.0.clone(), (begun, shown));
                let query = StatementQuery { cursor: cursor.clone(), ..*query };
                self.call_anywhere(Caller::Operator, Call::Statement(query.into()));
            }
            &Rest::OpeningBalance(opening) => {
                self.check_statement(query, begun, (opening, page.is_final), &shown)
            }
        }
    }

    fn check_statement(
        &mut self,
        query: &StatementQuery,
        begun: Time,
        (opening, is_final): (Balance, bool),
        shown: &[Movement],
    ) {
        self.trace.coverage.note(Seen::Statement);
        self.trace.coverage.note_if(query.span != TimeSpan::default(), Seen::StatementByTime);
        let reference = self.invariants.reference(self.setup.placement.of_account(query.account));
        let all = Vec::from_iter(
            postings(reference).filter(|it| it.account == query.account).map(Movement::from),
        );
        let was_acknowledged = |posting: &Movement| {
            self.clients.calls.iter().any(|Sent { call, reply, .. }| match (call, reply) {
                (
                    Call::Transfer(it),
                    Some((told, Reply::Decided { outcome: Outcome::Settled, .. })),
                ) => it.id == posting.transfer && posting.counterparty.is_some() && *told < begun,
                _ => false,
            })
        };
        // It must be right for the postings as they stood at some instant since it was begun, and a final
        // one must stay right.
        let known = if is_final || query.period.through.is_some() {
            all.len()
        } else {
            all.iter().rposition(was_acknowledged).map_or(0, |last| last + 1)
        };
        let mut possible = (known..=all.len()).map(|len| statement(reference, query, &all[..len]));
        check!(
            possible.any(|it| (it.0, &it.1[..]) == (opening, shown)),
            "{query:?} gave {shown:?} from {opening:?}, after {known} or more of {all:?}"
        );
    }
}

/// Computes a statement from all of the account's postings, which a node never does. Returns the
/// opening balance, and the postings with the newest first.
fn statement(
    reference: &Reference,
    &StatementQuery { account, period, span, .. }: &StatementQuery,
    all: &[Movement],
) -> (Balance, Vec<Movement>) {
    if period.through.is_some_and(|last| last < reference.first_cutoffs[&account]) {
        return (Balance(0), Vec::new());
    }
    let opened = |(_, record)| match record {
        Record::Opened(opening) if opening.account == account => Some(opening.balance.0),
        _ => None,
    };
    let in_time = all.iter().filter(|it| {
        period.through.is_none_or(|last| it.cutoff <= last) && span.to.is_none_or(|to| it.time < to)
    });
    let (earlier, within): (Vec<&Movement>, _) =
        in_time.partition(|it| it.cutoff <= period.after || it.time < span.from);
    let first = reference.records().find_map(opened).expect("it was opened");
    let opening = earlier.iter().map(|it| it.change).fold(first, i64::wrapping_add);
    let running = within.into_iter().scan(opening, |balance, posting| {
        *balance = balance.wrapping_add(posting.change);
        Some(Movement { balance: Balance(*balance), ..*posting })
    });
    let mut shown: Vec<_> = running.collect();
    shown.reverse();
    (Balance(opening), shown)
}
