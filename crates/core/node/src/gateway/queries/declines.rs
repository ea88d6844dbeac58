//! A page of a member's declines, merged by time from the lists of all partitions.
//!
//! Each partition gives only its share of a page. The page therefore ends where the first of them that has
//! more does, since what that one has left may be earlier than the rest. Nor does it go beyond the time at which
//! any partition was read, because the partitions may answer from different epochs.
//!
//! Invariant: each partition's cursor advances by exactly the declines that go into the page.

use ledger::{
    CallRef, DeclinesRequest, DeclinesScanResult, MemberId, PartitionId, ScanResult, TimeSpan,
};
use serde::Serialize;
use service::{Cursor, DeclineList, MemberReply, Reply};

use super::HistoryQuery;
use super::cursor::CursorCodec;
use crate::Config;
use crate::gateway::Outbox;
use crate::message::{Query, Response};
use crate::outbox::Source;

#[derive(Serialize)]
pub(in crate::gateway) struct Declines {
    member: MemberId,
    span: TimeSpan,
    limit: u16,
    ledger: u64,
    codec: CursorCodec,
    /// For each partition, how many of its declines the reader has passed, and its result.
    parts: Vec<(u64, Option<DeclinesScanResult>)>,
    /// How often the gateway has started the query.
    starts: u32,
}

impl Declines {
    pub fn new(
        member: MemberId,
        span: TimeSpan,
        after: &Cursor,
        limit: u16,
        config: &Config,
    ) -> Result<Self, Reply> {
        let (placement, ledger) = (config.placement, config.ledger_id as u64);
        let codec = CursorCodec::new(placement, "declines 1", (member, span));
        let mut places: Vec<u64> = codec.decode_in(ledger, after)?.unwrap_or_default();
        places.resize(placement.all().count(), 0);
        let parts = places.into_iter().map(|place| (place, None)).collect();
        Ok(Self { member, span, limit, ledger, codec, parts, starts: 0 })
    }

    fn page(&self, parts: &[&DeclinesScanResult]) -> DeclineList {
        let complete_until = |part: &&DeclinesScanResult| match part.declines.last() {
            Some(last) if part.next.is_some() => last.time,
            _ => part.read_at,
        };
        let horizon = parts.iter().map(complete_until).min();
        let mut found: Vec<_> = (parts.iter().enumerate())
            .flat_map(|(index, part)| part.declines.iter().map(move |it| (index, *it)))
            .collect();
        found.sort_by_key(|(_, it)| it.time);
        let taken =
            found.partition_point(|(_, it)| Some(it.time) <= horizon).min(self.limit.into());
        let mut places: Vec<_> = parts.iter().map(|it| it.first).collect();
        found[..taken].iter().for_each(|&(index, _)| places[index] += 1);
        let has_more = taken < found.len() || parts.iter().any(|it| it.next.is_some());
        DeclineList {
            declines: found[..taken].iter().map(|&(_, it)| it).collect(),
            next: has_more.then(|| self.codec.encode_in(self.ledger, &places)),
            listed_after: parts[0].listed_after,
            is_final: parts.iter().all(|it| it.is_final),
        }
    }
}

impl HistoryQuery for Declines {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        (0..self.parts.len() as u16).map(PartitionId).any(test)
    }

    fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.starts += 1;
        // Twice an even share, so that an uneven spread seldom makes the page short.
        let limit = (2 * self.limit).div_ceil(self.parts.len() as u16).min(self.limit);
        for (partition, (from, result)) in (0..).map(PartitionId).zip(&self.parts) {
            if result.is_none() {
                let (member, span, from) = (self.member, self.span, Some(*from));
                let query = Query::Declines(DeclinesRequest { member, span, from, limit }.into());
                outbox.read_from(Source::of_scan(self.starts), partition, origin, query);
            }
        }
    }

    fn on_response(&mut self, response: Response, _: CallRef, _: &mut Outbox) -> Option<Reply> {
        let Response::Scanned(result) = response else { return None };
        let ScanResult::Declines(part) = *result else { return None };
        self.parts[part.partition.index()].1.get_or_insert(part);
        let parts: Vec<_> = self.parts.iter().map(|it| it.1.as_ref()).collect::<Option<_>>()?;
        Some(MemberReply::Declines(self.page(&parts)).into())
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Decline, DeclineReason, Leg, StepKey, Timestamp, TransferId};

    use super::*;

    fn part(partition: u16, times: &[u64], read_at: u64) -> DeclinesScanResult {
        let (account, amount) = (1.try_into().unwrap(), 1.try_into().unwrap());
        let decline = |&time: &u64| Decline {
            key: StepKey::first(TransferId(time.into())),
            debit: account,
            first: Leg { credit: account, amount },
            total: amount,
            reference: Default::default(),
            reason: DeclineReason::InsufficientFunds,
            time: Timestamp(time),
        };
        DeclinesScanResult {
            listed_after: Timestamp(0),
            partition: PartitionId(partition),
            first: 0,
            declines: times.iter().map(decline).collect(),
            next: None,
            is_final: false,
            read_at: Timestamp(read_at),
        }
    }

    #[test]
    fn a_page_holds_back_what_a_partition_that_was_read_earlier_could_still_precede() {
        let placement = ledger::Placement { key: [0; 16], partitions: 2.try_into().unwrap() };
        let (member, span) = (7.try_into().unwrap(), TimeSpan::default());
        let codec = CursorCodec::new(placement, "declines 1", (member, span));
        let (parts, starts) = Default::default();
        let query = Declines { member, span, limit: 9, ledger: 0, codec, parts, starts };
        let times_after = |read_at| {
            let page = query.page(&[&part(0, &[10], read_at), &part(1, &[20, 40], 50)]);
            (Vec::from_iter(page.declines.iter().map(|it| it.time.0)), page.next.is_some())
        };
        assert_eq!(times_after(20), (vec![10, 20], true));
        assert_eq!(times_after(40), (vec![10, 20, 40], false));
    }
}
