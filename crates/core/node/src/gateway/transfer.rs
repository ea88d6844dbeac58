//! The gateway's steps for one transfer.
//!
//! Two checks come before the transfer is logged:
//!
//! - The caller must own the debit account. An owner never changes, so the gateway can check this
//!   and the ledger need not know about callers. A transfer that is answered `forbidden` has left
//!   nothing behind that could settle later.
//! - If the ID has been decided already, the stored decision is the answer, so a retry writes
//!   nothing.
//!
//! Both requests are sent at once, since either replica may be on another machine. The response
//! about the ID is held back until the caller is permitted. Otherwise a member could learn the
//! outcome of another member's transfer.

use ledger::{CallRef, Command, Decision, Epoch, MemberId, PartitionId, Placement, Transfer};
use service::{Caller, Reply};

use crate::message::{Query, Request, Response};
use crate::outbox::Outbox;

pub(super) struct TransferTask {
    transfer: Transfer,
    id_partition: PartitionId,
    debit: PartitionId,
    credit: PartitionId,
    permission: Permission,
    /// The latest epoch in which the transfer was executed and stayed undecided.
    undecided_in: Option<Epoch>,
}

enum Permission {
    /// The owner is not known yet. This holds a response about the ID that came first.
    Unknown(Option<Box<Response>>),
    Granted,
}

impl TransferTask {
    pub fn new(transfer: Transfer, placement: &Placement) -> Self {
        Self {
            transfer,
            id_partition: placement.of_id(transfer.id),
            debit: placement.of_account(transfer.debit),
            credit: placement.of_account(transfer.credit),
            permission: Permission::Unknown(None),
            undecided_in: None,
        }
    }

    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        test(self.id_partition) || test(self.debit) || test(self.credit)
    }

    pub fn start(&self, origin: CallRef, outbox: &mut Outbox) {
        if matches!(self.permission, Permission::Unknown(_)) {
            outbox.ask(self.debit, origin, Query::Owner(self.transfer.debit));
        }
        let (after, query) = (self.undecided_in, Query::Decision(self.transfer.id));
        outbox.send_request(self.id_partition, Request { origin, after, query });
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        caller: Caller,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let Permission::Unknown(early) = &mut self.permission else {
            return self.on_response_about_id(response, origin, outbox);
        };
        let owner = match response {
            // The replica may be behind. Only a linearizable read can show that the account does
            // not exist.
            Response::Owner(None) if caller != Caller::Operator => {
                outbox.read(self.debit, origin, Query::Account(self.transfer.debit));
                return None;
            }
            Response::Owner(owner) => owner,
            Response::Account(_, account) => account.map(|account| account.member),
            about_id => {
                *early = Some(Box::new(about_id));
                return None;
            }
        };
        if !may_debit(caller, owner) {
            return Some(Reply::Forbidden);
        }
        let early = early.take();
        self.permission = Permission::Granted;
        self.on_response_about_id(*early?, origin, outbox)
    }

    fn on_response_about_id(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let transfer = self.transfer;
        match response {
            Response::Decided(notice) if notice.decision.transfer == transfer => {
                let replayed = notice.origin != Some(origin);
                let Decision { outcome, time, .. } = notice.decision;
                return Some(Reply::Decided { outcome, time, replayed });
            }
            Response::Decided(_) => return Some(Reply::Conflict),
            Response::Unused(_, absent_below) => {
                let request = ledger::Request { transfer, origin, absent_below };
                outbox.log(self.debit, Command::Transfer(request));
            }
            // Acting on a duplicate of this response would double the requests in each round.
            Response::Undecided(_, epoch) if Some(epoch) > self.undecided_in => {
                self.undecided_in = Some(epoch);
                self.start(origin, outbox);
            }
            _ => {}
        }
        None
    }
}

/// Whether the caller may debit an account with this owner. An operator may even name an account
/// that does not exist, and the transfer is then declined.
fn may_debit(caller: Caller, owner: Option<MemberId>) -> bool {
    owner.map_or(caller == Caller::Operator, |owner| caller.acts_for(owner))
}
