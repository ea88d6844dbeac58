//! What a gateway may still log while the disks are down to their reserve: see `reserve`.
//!
//! Invariant: whatever callers send meanwhile, the archives grow by a bounded amount, and then by at most
//! [`REFILL_BYTES_PER_S`] for each of a gateway's two rations. Every command of every call passes [`Ration::admit`], and
//! [`Growth::of`] has no wildcard, so a new command does not compile until it has a row.

#![deny(clippy::wildcard_enum_match_arm)]

use ledger::{
    AccountId, AdminAction, CallRef, Change, Command, OwnBlock, PartitionId, Placement,
    ProposalStep,
};
use service::{NoteClass, RetryReason};

use crate::Time;
use crate::gateway::Outbox;
use crate::gateway_handover::GatewayView;
use crate::late_feeds::HoldAtRisk;
use crate::message::{Query, Response};
use crate::outbox::Staged;

/// What operators' acts may add to the archives at once. Half of it is kept for the urgent ones.
const RATION_BYTES: u64 = 8 << 20;
/// Acts that wait for their notes have a ration of their own, or retried blocks would take every refill.
const REQUESTS_RATION_BYTES: u64 = 1 << 20;
const REFILL_BYTES_PER_S: u64 = 512;
/// An entry of the audit log, with the record of its change.
const ACT_BYTES: u64 = 512;
/// The positions of as many members as a ledger can have.
const CUTOFF_BYTES: u64 = 1 << 20;

/// What a command can add to the archives, which are kept for ever.
enum Growth {
    /// Nothing, or something that can happen only once for each open hold, proposal or unblocked account.
    Bounded,
    /// An operator's act that limits harm, or the record of a revocation.
    Urgent(u64),
    /// The record of a backup, a verification or a change of machines.
    Request(u64),
    /// Any other act of an operator.
    Routine(u64),
    /// As much as callers like, unless this read shows that the command is a replay.
    UnlessReplay(Probe),
    Unbounded,
}

/// A read that decides whether a command is logged.
pub(super) enum Probe {
    /// Once one of these two shows a replay, that holds for good: no account goes away, and no revision falls.
    AreOpen(PartitionId, Box<[AccountId]>),
    HasRevision(PartitionId, OwnBlock),
    /// Finds out which member a new hold is for, while some member's feed is late.
    PayeeKeepsUp(HoldAtRisk),
}

pub(super) enum Verdict {
    Log,
    Refuse,
    LogIfReplays(Vec<Probe>),
}

impl Growth {
    fn of(Staged { partition, command, .. }: &Staged, placement: &Placement) -> Self {
        match command {
            Command::Barrier(_)
            | Command::Position(..)
            | Command::ListMembers(_)
            | Command::Mandate(_)
            | Command::Verify(_)
            | Command::Cut(_)
            | Command::StandbyCut(_)
            | Command::Upgrade(_)
            | Command::Expire(_)
            | Command::Uploaded(_)
            | Command::BeginWithTwoPerson => Self::Bounded,
            // The gateway has looked their IDs up, so none of these is a replay.
            Command::Transfer(_)
            | Command::Chained(_)
            | Command::Ordered(_)
            | Command::ChainedOrdered(_)
            | Command::OrderedStep(_)
            | Command::ChainedOrderedStep(_) => Self::Unbounded,
            // The hold would otherwise expire while its post was refused.
            Command::Step(it) | Command::ChainedStep(it) if it.step.ends_a_hold() => Self::Bounded,
            Command::Step(_) | Command::ChainedStep(_) => Self::Unbounded,
            Command::Open(_, openings, _) => {
                let accounts = openings.iter().map(|it| it.account).collect();
                Self::UnlessReplay(Probe::AreOpen(*partition, accounts))
            }
            Command::OpenOwn(_, it) => Self::UnlessReplay(Probe::AreOpen(
                placement.of_account(it.account),
                [it.account].into(),
            )),
            // An odd revision blocks, and no command makes revision 0.
            Command::BlockOwn(_, it) if it.revision % 2 == 1 || it.revision == 0 => Self::Bounded,
            // Only news writes a record, so there are at most two for each member after each loss.
            Command::ConfirmBlocks(..) => Self::Bounded,
            // It writes no record.
            Command::RenewOwn(..) => Self::Bounded,
            Command::BlockOwn(_, it) => Self::UnlessReplay(Probe::HasRevision(*partition, *it)),
            Command::AdminOp(_, op) | Command::LookedUpOp(_, op, _) => Self::of_action(op.action),
            Command::Note(_, note, _) => {
                let bytes = ACT_BYTES + note.what.len() as u64;
                match NoteClass::of(note) {
                    NoteClass::Setting => Self::Routine(bytes),
                    NoteClass::Revocation => Self::Urgent(bytes),
                    NoteClass::Request => Self::Request(bytes),
                }
            }
            Command::Proposal(_, asked) => Self::of_proposal(&asked.1),
            Command::KeyedProposal(_, asked) => Self::of_proposal(&asked.step),
        }
    }

    fn of_action(action: AdminAction) -> Self {
        let AdminAction::Change(change) = action else { return Self::Routine(CUTOFF_BYTES) };
        match change {
            Change::Block(_)
            | Change::Suspend(_)
            | Change::StopDebits(_)
            | Change::SetTwoPerson(true) => Self::Urgent(ACT_BYTES),
            Change::Unblock(_)
            | Change::Reinstate(_)
            | Change::ResumeDebits(_)
            | Change::SetTwoPerson(false)
            | Change::Close(_)
            | Change::SetLimit(..)
            | Change::SetCap(..)
            | Change::ClearCap(_)
            | Change::SetQuota(..) => Self::Routine(ACT_BYTES),
            Change::Fund(..) | Change::Withdraw(..) => Self::Unbounded,
        }
    }

    fn of_proposal(step: &ProposalStep) -> Self {
        match step {
            ProposalStep::Propose { .. } => Self::Routine(ACT_BYTES + step.len_in_bytes() as u64),
            ProposalStep::Approve(_) | ProposalStep::Cancel(_) => Self::Bounded,
        }
    }
}

impl Probe {
    pub fn ask(&self, origin: CallRef, outbox: &mut Outbox) {
        match self {
            Self::AreOpen(partition, accounts) => {
                outbox.read(*partition, origin, Query::FirstUnknown(accounts.clone()))
            }
            Self::HasRevision(partition, block) => {
                outbox.read(*partition, origin, Query::Account(block.account))
            }
            &Self::PayeeKeepsUp(HoldAtRisk { payee, .. }) => {
                outbox.ask(outbox.placement.of_account(payee), origin, Query::Account(payee))
            }
        }
    }

    pub fn reason_to_refuse(&self) -> RetryReason {
        match self {
            Self::AreOpen(..) | Self::HasRevision(..) => RetryReason::DiskFull,
            Self::PayeeKeepsUp(_) => RetryReason::Overloaded,
        }
    }

    /// Whether the command may be logged, if the response is to this read.
    pub fn allows(&self, response: &Response, view: &GatewayView) -> Option<bool> {
        match (self, response) {
            (&Self::PayeeKeepsUp(hold), Response::Account(id, account)) if *id == hold.payee => {
                let owner = account.map(|it| it.member);
                Some(!view.late_feeds.as_ref().is_some_and(|late| late.refuses(hold, owner)))
            }
            (Self::AreOpen(partition, _), Response::FirstUnknown(from, unknown)) => {
                (from == partition).then_some(unknown.is_none())
            }
            // An unblock of another member's account changes nothing either, and its reply must not
            // depend on that account's revision.
            (Self::HasRevision(_, block), Response::Account(_, account)) => {
                Some(account.is_none_or(|it| {
                    it.member != block.member || it.block_revision >= block.revision
                }))
            }
            _ => None,
        }
    }
}

pub(super) struct Ration {
    placement: Placement,
    spent: u64,
    spent_on_requests: u64,
    refilled_at: Time,
}

impl Ration {
    pub fn new(placement: Placement) -> Self {
        Self { placement, spent: 0, spent_on_requests: 0, refilled_at: Time::ZERO }
    }

    /// Judges the commands of one step of a call, which are logged together or not at all.
    pub fn admit(&mut self, commands: &[Staged], now: Time) -> Verdict {
        let seconds = now.saturating_sub(self.refilled_at).as_secs();
        self.refilled_at += Time::from_secs(seconds);
        for spent in [&mut self.spent, &mut self.spent_on_requests] {
            *spent = spent.saturating_sub(seconds * REFILL_BYTES_PER_S);
        }
        let mut probes = Vec::new();
        for command in commands {
            match Growth::of(command, &self.placement) {
                Growth::Bounded => {}
                Growth::Urgent(bytes) if self.spent + bytes <= RATION_BYTES => self.spent += bytes,
                Growth::Routine(bytes) if self.spent + bytes <= RATION_BYTES / 2 => {
                    self.spent += bytes
                }
                Growth::Request(bytes)
                    if self.spent_on_requests + bytes <= REQUESTS_RATION_BYTES =>
                {
                    self.spent_on_requests += bytes
                }
                Growth::UnlessReplay(probe) => probes.push(probe),
                Growth::Urgent(_) | Growth::Request(_) | Growth::Routine(_) | Growth::Unbounded => {
                    return Verdict::Refuse;
                }
            }
        }
        if probes.is_empty() { Verdict::Log } else { Verdict::LogIfReplays(probes) }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{ArchiveOffset, Note, TransferId};

    use super::*;

    #[test]
    fn urgent_acts_that_take_every_refill_leave_a_backups_note_its_ration() {
        let mut ration = Ration::new(Placement { key: [0; 16], partitions: 1.try_into().unwrap() });
        let mut admits = |kind: &str, seconds| {
            let (id, attribution) = (TransferId(1), Default::default());
            let note = Note { id, attribution, kind: kind.into(), what: "".into() };
            let command = Command::Note(CallRef(0), note.into(), ArchiveOffset(0));
            let mut outbox = Outbox::for_tests(replication::NodeId(0));
            outbox.log(PartitionId(0), command);
            matches!(ration.admit(&outbox.staged, Time::from_secs(seconds)), Verdict::Log)
        };
        for seconds in 0..3 {
            while admits("revoke", seconds) {}
            assert!(admits("backup", seconds));
            assert!((0..=REQUESTS_RATION_BYTES / ACT_BYTES).any(|_| !admits("backup", seconds)));
        }
    }
}
