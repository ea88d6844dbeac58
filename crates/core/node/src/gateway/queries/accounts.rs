//! A page of a member's accounts, gathered from one partition after another.
//!
//! The read of the member's quota waits for a barrier, and the others reuse its epoch. So a listing has
//! every account that was opened before its first page was asked for, exactly once.

use std::mem;

use ledger::{
    AccountReport, AccountsCursor, AuditLog, CallRef, Epoch, MemberId, PartitionId, Quota,
};
use serde::Serialize;
use service::{AccountList, Cursor, MemberReply, Reply};

use super::HistoryQuery;
use super::cursor::CursorCodec;
use crate::Config;
use crate::gateway::Outbox;
use crate::message::{Query, Request, Response};

#[derive(Serialize)]
pub(in crate::gateway) struct Accounts {
    member: MemberId,
    ledger: u64,
    codec: CursorCodec,
    partitions: u16,
    place: (PartitionId, AccountsCursor),
    /// With the epoch that a replica must have finished.
    quota: Option<(Quota, Option<Epoch>)>,
    accounts: Vec<AccountReport>,
    room: u16,
}

impl Accounts {
    pub fn new(
        member: MemberId,
        after: &Cursor,
        room: u16,
        config: &Config,
    ) -> Result<Self, Reply> {
        let (placement, ledger) = (config.placement, config.ledger_id as u64);
        let codec = CursorCodec::new(placement, "accounts 1", member);
        let first = (PartitionId(0), AccountsCursor::default());
        let place = codec.decode_in(ledger, after)?.unwrap_or(first);
        let (partitions, accounts) = (placement.partitions.get(), Vec::new());
        Ok(Self { member, ledger, codec, partitions, place, quota: None, accounts, room })
    }
}

impl HistoryQuery for Accounts {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        (0..self.partitions).map(PartitionId).any(test)
    }

    fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        let Some((_, after)) = self.quota else {
            return outbox.read(AuditLog::ADMIN_PARTITION, origin, Query::Quota(self.member));
        };
        let (partition, from) = self.place;
        let query = Query::Accounts(self.member, from, self.room);
        outbox.send_request(partition, Request { origin, after, query });
    }

    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match (response, self.quota) {
            (Response::Quota(quota, after), None) => self.quota = Some((quota, after)),
            // A late or duplicate response would put the same accounts in the page again.
            (Response::Accounts(partition, from, page), Some((quota, _)))
                if (partition, from) == self.place =>
            {
                self.room -= page.accounts.len() as u16;
                self.accounts.extend(page.accounts);
                let following = (PartitionId(partition.0 + 1), AccountsCursor::default());
                self.place = page.next.map_or(following, |next| (partition, next));
                let has_more = self.place.0.0 < self.partitions;
                if !has_more || self.room == 0 || page.next.is_some() {
                    let next = has_more.then(|| self.codec.encode_in(self.ledger, &self.place));
                    let accounts = mem::take(&mut self.accounts);
                    return Some(
                        MemberReply::Accounts(AccountList { accounts, next, quota }).into(),
                    );
                }
            }
            _ => return None,
        }
        self.start(origin, outbox);
        None
    }
}
