//! A statement: one account's postings between two cut-offs, newest first. Each posting points to
//! the one before it.
//!
//! A debit is posted a little after its transfer commits, so it may be *late*: written after
//! postings of the next cut-off. The balance stored with a late debit then includes postings that
//! the statement leaves out. A statement therefore first works out the closing balance, and
//! computes its own running balance backwards from there. It passes over later cut-offs by
//! `skip_links`.
//!
//! Invariant: the opening balance plus the postings shown equals the closing balance.

use serde::{Deserialize, Serialize};

use crate::model::account_table::Row;
use crate::{
    AccountId, ArchiveOffset, Balance, CutoffNumber, MemberId, Movement, Partition, Posting, Record,
};

/// The most records that one page visits, which bounds how long it occupies the disk.
const STEPS_MAX: usize = 4096;

/// The postings after one cut-off, up to and including another. Cut-off 0 is the beginning.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Period {
    pub after: CutoffNumber,
    pub through: Option<CutoffNumber>,
}

/// The cursor from which the next page continues. It holds a raw offset in the archive, so one that
/// comes from a client must be authenticated before it is used.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StatementCursor {
    at: ArchiveOffset,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
enum Stage {
    /// Looking for a stored balance that includes nothing from after the period. This keeps the sum
    /// of the late debits passed on the way, and the offset of the newest.
    Seeking { late: i64, newest: Option<ArchiveOffset> },
    /// Listing postings. This is the running balance after the next one to be listed.
    Listing(Balance),
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct StatementRequest {
    pub account: AccountId,
    pub period: Period,
    /// `None` for the first page.
    pub from: Option<StatementCursor>,
    pub limit: u16,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct StatementScanResult {
    pub movements: Vec<Movement>,
    pub rest: Rest<StatementCursor>,
}

/// What follows a page of a statement.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Rest<Place> {
    From(Place),
    /// The statement is complete. This was the balance before its oldest posting.
    OpeningBalance(Balance),
}

#[derive(Clone, Debug)]
pub struct StatementScan {
    pub(crate) member: MemberId,
    request: StatementRequest,
    place: StatementCursor,
}

impl Partition {
    /// `None` unless the account is known and the period's cut-offs are complete here.
    pub fn plan_statement(&self, request: StatementRequest) -> Option<StatementScan> {
        let Period { after, through } = request.period;
        let Row { member, last_record: at, .. } = *self.accounts.get(request.account)?;
        let first = StatementCursor { at, stage: Stage::Seeking { late: 0, newest: None } };
        let place = request.from.unwrap_or(first);
        let is_complete = after.max(through.unwrap_or_default()) <= self.closed_cutoff();
        is_complete.then_some(StatementScan { member, request, place })
    }
}

impl StatementScan {
    pub(crate) fn run(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<StatementScanResult> {
        let StatementRequest { account, period, limit, .. } = self.request;
        let (mut place, mut movements) = (self.place, Vec::new());
        for _ in 0..STEPS_MAX {
            let step = match record_at(place.at)? {
                Record::Opened(opening) if opening.account == account => {
                    place.stop(opening.balance)
                }
                Record::Posted(posting) if posting.account == account => {
                    place.pass(posting, period)
                }
                _ => return None,
            };
            match step {
                Step::End(balance) => {
                    return Some(StatementScanResult {
                        movements,
                        rest: Rest::OpeningBalance(balance),
                    });
                }
                Step::On(_, Some(_)) if movements.len() == usize::from(limit) => break,
                Step::On(next, shown) => {
                    place = next;
                    movements.extend(shown);
                }
            }
        }
        Some(StatementScanResult { movements, rest: Rest::From(place) })
    }
}

enum Step {
    On(StatementCursor, Option<Movement>),
    End(Balance),
}

/// The sums wrap, since only their results are balances, and those fit.
impl StatementCursor {
    fn pass(self, posting: Posting, period: Period) -> Step {
        let movement = Movement::from(posting);
        let on = |stage, shown| Step::On(Self { at: posting.previous, stage }, shown);
        match self.stage {
            _ if period.through.is_some_and(|through| movement.cutoff > through) => Step::On(
                Self {
                    at: ArchiveOffset(posting.previous.0.saturating_sub(posting.skip_link)),
                    ..self
                },
                None,
            ),
            Stage::Seeking { late, newest } if posting.late => {
                let (late, newest) = (late.wrapping_add(posting.change), newest.or(Some(self.at)));
                on(Stage::Seeking { late, newest }, None)
            }
            Stage::Listing(balance) if movement.cutoff > period.after => {
                let before = Balance(balance.0.wrapping_sub(posting.change));
                on(Stage::Listing(before), Some(Movement { balance, ..movement }))
            }
            stage if posting.late => on(stage, None),
            _ => self.stop(posting.balance),
        }
    }

    /// Ends a stage at a record with this balance, before which the stage has nothing to find.
    fn stop(self, balance: Balance) -> Step {
        match self.stage {
            Stage::Seeking { late, newest } => {
                let closing = Stage::Listing(Balance(balance.0.wrapping_add(late)));
                Step::On(Self { at: newest.unwrap_or(self.at), stage: closing }, None)
            }
            Stage::Listing(opening) => Step::End(opening),
        }
    }
}
