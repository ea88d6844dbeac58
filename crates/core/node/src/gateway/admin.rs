//! The gateway's part in admin operations and notes, and in reading cut-offs and the audit log.
//! All of these go to the admin partition.

use ledger::{
    AdminOp, AdminOutcome, ArchiveOffset, AuditLog, AuditRequest, CallRef, Command, CutoffNumber,
    Epoch, Note, RecentOutcome, ScanResult, StepKey,
};
use serde::Serialize;
use service::{AUDIT_PAGE_MAX, Caller, Reply, RetryReason};

use crate::gateway::Outbox;
use crate::message::{Query, Request, Response};
use crate::outbox::Source;

#[derive(Serialize)]
pub(super) enum AdminTask {
    /// Like a transfer, it is looked up before it is logged.
    Write {
        what: Write,
        /// The latest epoch in which it has stayed undecided.
        undecided_in: Option<Epoch>,
        awaits_lookup: bool,
    },
    Read {
        request: AuditRequest,
        /// Whether the reply is one cut-off, and not a list.
        is_single: bool,
        starts: u32,
    },
}

#[derive(Serialize)]
pub(super) enum Write {
    Op(Box<AdminOp>),
    Note(Box<Note>),
}

impl Write {
    fn key(&self) -> StepKey {
        match self {
            Self::Op(op) => StepKey::of_admin_op(op.id),
            Self::Note(note) => StepKey::of_note(note.id),
        }
    }

    fn command(&self, origin: CallRef, absent_below: ArchiveOffset) -> Command {
        match self {
            Self::Op(op) => Command::LookedUpOp(origin, op.clone(), absent_below),
            Self::Note(note) => Command::Note(origin, note.clone(), absent_below),
        }
    }
}

impl AdminTask {
    pub fn write(what: Write) -> Self {
        Self::Write { what, undecided_in: None, awaits_lookup: false }
    }

    pub fn cutoff(number: Option<CutoffNumber>, caller: Caller) -> Self {
        let after = number.map(|it| CutoffNumber(it.0.saturating_sub(1)));
        let limit = u16::from(number != Some(CutoffNumber(0)));
        let request = AuditRequest::Cutoffs { after, limit, member: caller.member() };
        Self::Read { request, is_single: true, starts: 0 }
    }

    pub fn cutoffs(after: CutoffNumber, limit: u16, caller: Caller) -> Self {
        let request = AuditRequest::Cutoffs { after: Some(after), limit, member: caller.member() };
        Self::Read { request, is_single: false, starts: 0 }
    }

    pub fn audit(after: u64, limit: u32) -> Self {
        let limit = if (1..AUDIT_PAGE_MAX).contains(&limit) { limit } else { AUDIT_PAGE_MAX };
        Self::Read { request: AuditRequest::Entries { after, limit }, is_single: false, starts: 0 }
    }

    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        let partition = AuditLog::ADMIN_PARTITION;
        match self {
            Self::Write { what, undecided_in, awaits_lookup } => {
                let (after, query) = (*undecided_in, Query::AdminOp(what.key()));
                outbox.send_request(partition, Request { origin, after, query });
                *awaits_lookup = true;
            }
            Self::Read { request, starts, .. } => {
                *starts += 1;
                outbox.read_from(
                    Source::of_scan(*starts),
                    partition,
                    origin,
                    Query::Audit(*request),
                );
            }
        }
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match (&mut *self, response) {
            (Self::Write { what, awaits_lookup, .. }, Response::AdminOpUnknown(below)) => {
                if std::mem::take(awaits_lookup) {
                    outbox.log(AuditLog::ADMIN_PARTITION, what.command(origin, below));
                }
                None
            }
            (Self::Write { undecided_in, .. }, Response::AdminOpUndecided(epoch))
                if Some(epoch) > *undecided_in =>
            {
                *undecided_in = Some(epoch);
                self.start(origin, outbox);
                None
            }
            (Self::Write { what, .. }, Response::AdminOpFinished(finished, report)) => {
                let RecentOutcome { outcome, origin: first_call } = *finished;
                let Write::Op(op) = &*what else {
                    return Some(Reply::Noted);
                };
                match (outcome, report) {
                    _ if outcome.admin_op() != Some((op.id, op.action)) => Some(Reply::Conflict),
                    (AdminOutcome::Changed { refusal, .. }, _) => Some(Reply::Changed {
                        refusal,
                        replayed: first_call != Some(origin),
                        saved_at_standby: None,
                    }),
                    (AdminOutcome::CutOff { cutoff, .. }, None) => {
                        *self = Self::cutoff(Some(cutoff), Caller::Operator);
                        self.start(origin, outbox);
                        None
                    }
                    (_, report) => report.map(Reply::Cutoff),
                }
            }
            (Self::Read { is_single, .. }, Response::Scanned(scanned)) => match *scanned {
                ScanResult::Audit(entries) => Some(Reply::Audit(entries)),
                ScanResult::Cutoffs(mut list) if *is_single => {
                    Some(list.pop().map_or(Reply::UnknownCutoff, |it| Reply::Cutoff(it.into())))
                }
                ScanResult::Cutoffs(list) => Some(Reply::Cutoffs(list)),
                _ => None,
            },
            (Self::Write { .. }, Response::Busy(_)) => {
                Some(Reply::Retry(RetryReason::OutcomeUnknown))
            }
            _ => None,
        }
    }
}
