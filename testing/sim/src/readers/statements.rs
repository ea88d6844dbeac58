//! Reads statements page by page, and compares each with one computed from the reference archive.

use ledger::{AccountId, Balance, CutoffNumber, Movement, Outcome, Period, Record, Rest};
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
            span: Default::default(),
            cursor: Cursor::default(),
            limit,
        };
        self.call_anywhere(Caller::Operator, Call::Statement(query.into()));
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
            &Rest::OpeningBalance(opening) => self.check_statement(query, begun, opening, &shown),
        }
    }

    fn check_statement(
        &mut self,
        query: &StatementQuery,
        begun: Time,
        opening: Balance,
        shown: &[Movement],
    ) {
        self.trace.coverage.note(Seen::Statement);
        let reference = self.invariants.reference(self.setup.placement.of_account(query.account));
        let (true_opening, mut expected) = statement(reference, query.account, query.period);
        if query.period.through.is_none() {
            expected.drain(..expected.len().saturating_sub(shown.len()));
            let posted = postings(reference)
                .filter(|it| it.account == query.account && it.cutoff <= query.period.after);
            let known: Vec<_> =
                posted.map(|it| it.transfer).chain(shown.iter().map(|it| it.transfer)).collect();
            for Sent { call, reply, .. } in &self.clients.calls {
                if let (Call::Transfer(transfer), Some((told, Reply::Decided { outcome, .. }))) =
                    (call, reply)
                    && *outcome == Outcome::Settled
                    && *told < begun
                    && [transfer.debit, transfer.credit].contains(&query.account)
                {
                    check!(
                        known.contains(&transfer.id),
                        "{query:?} lacks {transfer:?}, acknowledged before it"
                    );
                }
            }
        }
        check!(
            (opening, shown) == (true_opening, &expected),
            "{query:?} gave {shown:?} from {opening:?}"
        );
    }
}

/// Computes a statement by reading the archive from its beginning, which a node never does. Returns
/// the opening balance, and the postings with the newest first.
fn statement(
    reference: &Reference,
    account: AccountId,
    period: Period,
) -> (Balance, Vec<Movement>) {
    if period.through.is_some_and(|last| last < reference.first_cutoffs[&account]) {
        return (Balance(0), Vec::new());
    }
    let opened = |(_, record)| match record {
        Record::Opened(opening) if opening.account == account => Some(opening.balance.0),
        _ => None,
    };
    let all =
        || postings(reference).filter(|posting| posting.account == account).map(Movement::from);
    let earlier = all().filter(|it| it.cutoff <= period.after).map(|it| it.change);
    let opening = earlier
        .fold(reference.records().find_map(opened).expect("it was opened"), i64::wrapping_add);
    let within = |it: &Movement| {
        it.cutoff > period.after && period.through.is_none_or(|last| it.cutoff <= last)
    };
    let running = all().filter(within).scan(opening, |balance, posting| {
        *balance = balance.wrapping_add(posting.change);
        Some(Movement { balance: Balance(*balance), ..posting })
    });
    let mut shown: Vec<_> = running.collect();
    shown.reverse();
    (Balance(opening), shown)
}
