//! Lookups, feeds and statements as protocol buffers.

use bytes::{BufMut, Bytes, BytesMut};
use model::{
    AccountId, Balance, CutoffNumber, Decision, DeclineReason, Line, MemberId, Movement, Outcome,
    Period, Rest, TimeSpan, Timestamp,
};
use service::{
    BadCursor, Call, Cursor, FeedPage, FeedQuery, PAGE_MAX, Reply, StatementPage, StatementQuery,
};

use super::{Numbered, decode_id, decode_transfer, encode_outcome, encode_transfer, payments};
use crate::Problem;
use crate::proto::{self, decision, reply};

/// The longest cursor that is accepted. It is twice what a feed needs with the maximum number of
/// partitions.
const CURSOR_LEN_MAX: usize = 10_000;

/// Validates a feed query from gRPC or HTTP. A limit that is 0 or too large means the largest page.
pub fn feed_query(member: MemberId, after: String, limit: u64) -> Result<FeedQuery, Problem> {
    Ok(FeedQuery { member, after: cursor(after)?, limit: page_limit(limit) })
}

/// Validates a statement query, in the same way as [`feed_query`]. A cut-off of 0 leaves that end
/// of the period open.
pub fn statement_query(
    account: AccountId,
    [after, through]: [u64; 2],
    span: TimeSpan,
    from: String,
    limit: u64,
) -> Result<StatementQuery, Problem> {
    if (1..after).contains(&through) {
        return Err(Problem::invalid(
            "invalid_period",
            "through_cutoff must not be earlier than after_cutoff",
        ));
    }
    let period = Period {
        after: CutoffNumber(after),
        through: (through > 0).then_some(CutoffNumber(through)),
    };
    Ok(StatementQuery { account, period, span, cursor: cursor(from)?, limit: page_limit(limit) })
}

pub fn time_span(from: Timestamp, to: Option<Timestamp>) -> Result<TimeSpan, Problem> {
    if to.is_some_and(|to| to < from) {
        return Err(Problem::invalid("invalid_period", "`to` must not be earlier than `from`"));
    }
    Ok(TimeSpan { from, to })
}

pub fn cursor(text: String) -> Result<Cursor, Problem> {
    if text.len() <= CURSOR_LEN_MAX { Ok(Cursor(text)) } else { Err(BadCursor::Invalid.into()) }
}

/// A limit that is 0 or too large means the largest page.
pub fn page_limit(asked: u64) -> u16 {
    u16::try_from(asked).ok().filter(|limit| (1..PAGE_MAX).contains(limit)).unwrap_or(PAGE_MAX)
}

impl From<&FeedQuery> for proto::FeedQuery {
    fn from(FeedQuery { member, after, limit }: &FeedQuery) -> Self {
        Self { member: member.get().into(), after: after.0.clone(), limit: (*limit).into() }
    }
}

pub fn decode_feed_query(query: proto::FeedQuery) -> Result<FeedQuery, Problem> {
    feed_query(u64::from(query.member).try_into()?, query.after, query.limit.into())
}

pub(super) fn encode_statement_query(query: &StatementQuery) -> proto::StatementQuery {
    proto::StatementQuery {
        account: query.account.get(),
        after_cutoff: query.period.after.0,
        through_cutoff: query.period.through.unwrap_or_default().0,
        cursor: query.cursor.0.clone(),
        limit: query.limit.into(),
        from_unix_ms: query.span.from.0,
        to_unix_ms: query.span.to.map(|it| it.0),
    }
}

pub(super) fn decode_statement_query(query: proto::StatementQuery) -> Result<Call, Problem> {
    let cutoffs = [query.after_cutoff, query.through_cutoff];
    let span = time_span(Timestamp(query.from_unix_ms), query.to_unix_ms.map(Timestamp))?;
    let query = statement_query(
        query.account.try_into()?,
        cutoffs,
        span,
        query.cursor,
        query.limit.into(),
    )?;
    Ok(Call::Statement(Box::new(query)))
}

pub(super) fn encode_decision(Decision { transfer, outcome, time }: Decision) -> proto::Decision {
    decision_of(encode_transfer(&transfer), encode_outcome(outcome, time, false))
}

/// A decision that has only the fields of a plain transfer's.
pub(super) fn decision_of(transfer: proto::Transfer, result: reply::Kind) -> proto::Decision {
    let outcome = match result {
        reply::Kind::Settled(it) => Some(decision::Outcome::Settled(it)),
        reply::Kind::Declined(it) => Some(decision::Outcome::Declined(it)),
        reply::Kind::Held(it) => Some(decision::Outcome::Held(it)),
        _ => None,
    };
    proto::Decision { transfer: Some(transfer), outcome, ..Default::default() }
}

pub(super) fn decode_decision(decision: proto::Decision) -> Option<Reply> {
    if let Some(terms) = decision.payment {
        return payments::decode_history(*terms, decision.steps);
    }
    let (outcome, time) = match decision.outcome? {
        decision::Outcome::Settled(settled) => (Outcome::Settled, settled.time_unix_ms),
        decision::Outcome::Declined(declined) => {
            (Outcome::Declined(DeclineReason::of(declined.reason)), declined.time_unix_ms)
        }
        decision::Outcome::Held(_) => return None,
    };
    Some(Reply::Decision(Box::new(Decision {
        transfer: decode_transfer(decision.transfer?).ok()?,
        outcome,
        time: Timestamp(time),
    })))
}

pub(super) fn encode_feed(
    FeedPage { notices, postings, next, more, complete_through }: FeedPage,
) -> proto::FeedPage {
    let postings = encode_postings(&postings);
    let notices = notices.iter().map(payments::encode_notice).collect();
    proto::FeedPage { notices, postings, next: next.0, more, complete_through: complete_through.0 }
}

pub(super) fn decode_feed(page: proto::FeedPage) -> Option<Reply> {
    Some(Reply::Feed(Box::new(FeedPage {
        notices: page.notices.into_iter().map(payments::decode_notice).collect::<Option<_>>()?,
        postings: decode_postings(page.postings)?,
        next: Cursor(page.next),
        more: page.more,
        complete_through: CutoffNumber(page.complete_through),
    })))
}

pub(super) fn encode_statement(
    StatementPage { postings, rest, is_final }: StatementPage,
) -> proto::StatementPage {
    let (next, opening_balance) = match rest {
        Rest::From(cursor) => (cursor.0, None),
        Rest::OpeningBalance(balance) => (String::new(), Some(balance.0)),
    };
    proto::StatementPage {
        postings: encode_postings(&postings),
        next,
        opening_balance,
        is_final: Some(is_final),
    }
}

pub(super) fn decode_statement(page: proto::StatementPage) -> Option<Reply> {
    let rest = page
        .opening_balance
        .map(Balance)
        .map_or(Rest::From(Cursor(page.next)), Rest::OpeningBalance);
    Some(Reply::Statement(Box::new(StatementPage {
        postings: decode_postings(page.postings)?,
        rest,
        is_final: page.is_final.unwrap_or(false),
    })))
}

pub(super) fn decode_bad_cursor(problem: &proto::Problem) -> Reply {
    let is_lost = problem.reason == Problem::from(BadCursor::Lost).reason;
    Reply::BadCursor(if is_lost { BadCursor::Lost } else { BadCursor::Invalid })
}

fn encode_postings(postings: &[Line]) -> Vec<proto::Posting> {
    // The IDs share one allocation.
    let mut ids = BytesMut::with_capacity(16 * postings.len());
    postings.iter().for_each(|posting| ids.put_u128(posting.transfer.0));
    let mut ids = Bytes::from(ids);
    let encode = |posting: &Line| proto::Posting {
        transfer: ids.split_to(16),
        account: posting.account.get(),
        amount: posting.change,
        balance: posting.balance.0,
        cutoff: posting.cutoff.0,
        time_unix_ms: posting.time.0,
        by_operator: posting.by_operator,
        funding: posting.counterparty.is_none(),
        counterparty: posting.counterparty.map_or(0, AccountId::get),
        detail: posting.detail.as_deref().map(|it| payments::encode_detail(it).into()),
    };
    postings.iter().map(encode).collect()
}

fn decode_postings(postings: Vec<proto::Posting>) -> Option<Vec<Line>> {
    let decode = |posting: proto::Posting| {
        let movement = Movement {
            transfer: decode_id(&posting.transfer).ok()?,
            account: posting.account.try_into().ok()?,
            change: posting.amount,
            balance: Balance(posting.balance),
            cutoff: CutoffNumber(posting.cutoff),
            time: Timestamp(posting.time_unix_ms),
            counterparty: posting.counterparty.try_into().ok(),
        };
        let detail = match posting.detail {
            Some(detail) => Some(payments::decode_detail(*detail)?.into()),
            None => None,
        };
        Some(Line { movement, detail, by_operator: posting.by_operator })
    };
    postings.into_iter().map(decode).collect()
}
