//! A page of a member's open holds, gathered from one partition after another.
//!
//! The first read waits for a barrier, and the others reuse its epoch. So a page lacks no hold that was
//! acknowledged before it was asked for, and has none whose end was.

use std::mem;

use ledger::{
    CallRef, Epoch, HoldSide, HoldsCursor, HoldsRequest, MemberId, OpenHold, PartitionId,
};
use serde::Serialize;
use service::{Cursor, HoldList, MemberReply, Reply};

use super::HistoryQuery;
use super::cursor::CursorCodec;
use crate::Config;
use crate::gateway::Outbox;
use crate::message::{Query, Request, Response};

/// A page ends after this many reads, so that it is answered in time however many partitions there are.
const READS_MAX: u16 = 16;

#[derive(Serialize)]
pub(in crate::gateway) struct Holds {
    ledger: u64,
    codec: CursorCodec,
    partitions: u16,
    /// The next read. Its limit is the room that the page has left.
    read: (PartitionId, HoldsRequest),
    reads: u16,
    /// The epoch that a replica must have finished, once the first read has been answered.
    after: Option<Epoch>,
    holds: Vec<OpenHold>,
}

impl Holds {
    pub fn new(
        member: MemberId,
        side: HoldSide,
        after: &Cursor,
        limit: u16,
        config: &Config,
    ) -> Result<Self, Reply> {
        let (placement, ledger) = (config.placement, config.ledger_id as u64);
        let codec = CursorCodec::new(placement, "holds 1", (member, side));
        let first = (PartitionId(0), HoldsCursor::default());
        let (partition, from) = codec.decode_in(ledger, after)?.unwrap_or(first);
        let read = (partition, HoldsRequest { member, side, from, limit });
        let partitions = placement.partitions.get();
        Ok(Self { ledger, codec, partitions, read, reads: 0, after: None, holds: Vec::new() })
    }
}

impl HistoryQuery for Holds {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        (0..self.partitions).map(PartitionId).any(test)
    }

    fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        let (partition, query) = (self.read.0, Query::Holds(self.read.1.into()));
        match self.after {
            None => outbox.read(partition, origin, query),
            after => outbox.send_request(partition, Request { origin, after, query }),
        }
    }

    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let Response::Holds(found) = response else { return None };
        let (partition, request) = &mut self.read;
        // A late or duplicate response would put the same holds in the page again.
        if (found.partition, found.from) != (*partition, request.from) {
            return None;
        }
        (self.after, self.reads) = (found.after, self.reads + 1);
        request.limit -= found.page.holds.len() as u16;
        request.from = found.page.next.unwrap_or_default();
        partition.0 += u16::from(found.page.next.is_none());
        self.holds.extend(found.page.holds);
        let has_more = partition.0 < self.partitions;
        if has_more && request.limit > 0 && self.reads < READS_MAX {
            self.start(origin, outbox);
            return None;
        }
        let next = has_more.then(|| self.codec.encode_in(self.ledger, &(*partition, request.from)));
        Some(MemberReply::Holds(HoldList { holds: mem::take(&mut self.holds), next }).into())
    }
}
