//! The one rule that says which replies are final.
//!
//! The API's ordered batches and the Rust client decide by it. `proto/finality.txt` has the same rule for
//! the replies on the wire, and the tests of all three clients read that file.

#![deny(clippy::wildcard_enum_match_arm)]

use model::{BadStep, OpeningResult, ProposalAnswer};

use crate::{MemberReply, OwnRefusal, PaymentReply, Reply, RetryReason};

/// What a reply says of the request's other attempts, earlier or later. The most certain comes first.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Finality {
    /// The ID has its outcome for good, or a read has its result.
    Stored,
    /// This attempt had no effect, and no other with the same content can have any.
    NeverValid,
    /// This attempt had no effect, for a cause that can pass. Another, even one that was sent earlier,
    /// would then take effect.
    MayChange,
    /// This is no answer, but the node does nothing more with this attempt.
    NotTaken,
    /// This is no answer, and this attempt itself may still take effect.
    InDoubt,
}

impl Reply {
    /// A batch is as final as its least final reply.
    pub fn finality(&self) -> Finality {
        match self {
            Self::Opened(results)
                if results.contains(&OpeningResult::MemberSuspended)
                    || results.contains(&OpeningResult::Other) =>
            {
                Finality::MayChange
            }
            Self::Proposal(answer) if matches!(**answer, ProposalAnswer::Refused(_)) => {
                Finality::MayChange
            }
            Self::Decided { .. }
            | Self::Conflict
            | Self::Account(_)
            | Self::Decision(_)
            | Self::FundingId
            | Self::Feed(_)
            | Self::Statement(_)
            | Self::Opened(_)
            | Self::Status(_)
            | Self::MachinesChanged(_)
            | Self::Changed { .. }
            | Self::Cutoff(_)
            | Self::Audit(_)
            | Self::Cutoffs(_)
            | Self::Members(_)
            | Self::Proposal(_)
            | Self::Noted => Finality::Stored,
            // An account's owner never changes, and nor do a certificate's roles.
            Self::Forbidden | Self::LacksRole(_) | Self::BadCursor(_) => Finality::NeverValid,
            Self::DebitNotOpen
            | Self::BatchStopped
            | Self::NeedsApproval(_)
            | Self::LedgerRequired
            | Self::UnknownAccount
            | Self::UnknownTransfer
            | Self::UnknownCutoff
            | Self::MachinesRefused(_)
            | Self::Other(_) => Finality::MayChange,
            Self::Batch(replies) => {
                replies.iter().map(Self::finality).max().unwrap_or(Finality::Stored)
            }
            Self::Payment(reply) => match **reply {
                PaymentReply::Decided { .. } | PaymentReply::History(_) => Finality::Stored,
                PaymentReply::Invalid(why) => of_bad_step(why),
            },
            Self::Member(reply) => of_member_reply(reply),
            Self::Retry(reason) => of_retry(*reason),
        }
    }

    /// The replies within a batch's reply, or else this reply alone.
    pub fn items(&self) -> &[Self] {
        if let Self::Batch(replies) = self { replies } else { std::slice::from_ref(self) }
    }
}

fn of_bad_step(why: BadStep) -> Finality {
    match why {
        // The step came before the one that it needs.
        BadStep::UnknownTransfer | BadStep::NotSettled => Finality::MayChange,
        // What is left to return only shrinks.
        BadStep::Reference
        | BadStep::Code
        | BadStep::Legs
        | BadStep::Time
        | BadStep::NotHeld
        | BadStep::ExceedsHold
        | BadStep::ExceedsOriginal
        | BadStep::TooManyReturns => Finality::NeverValid,
    }
}

fn of_member_reply(reply: &MemberReply) -> Finality {
    match reply {
        MemberReply::Position(..)
        | MemberReply::Accounts(_)
        | MemberReply::Declines(_)
        | MemberReply::Holds(_)
        | MemberReply::Changed { .. } => Finality::Stored,
        MemberReply::Refused(OwnRefusal::AccountTaken | OwnRefusal::AccountClosed) => {
            Finality::NeverValid
        }
        MemberReply::Refused(
            OwnRefusal::MemberSuspended
            | OwnRefusal::OverQuota
            | OwnRefusal::OpeningsPaused
            | OwnRefusal::PartitionFull
            | OwnRefusal::StaleRevision,
        ) => Finality::MayChange,
    }
}

fn of_retry(reason: RetryReason) -> Finality {
    match reason {
        RetryReason::OutcomeUnknown => Finality::InDoubt,
        // The ledger says this of one logged copy, and another may be executed after the confirmation.
        RetryReason::DebitPaused | RetryReason::CreditPaused => Finality::InDoubt,
        RetryReason::Overloaded
        | RetryReason::OtherSiteServes
        | RetryReason::NoQuorum
        | RetryReason::Witness
        | RetryReason::RateLimited
        | RetryReason::Draining
        | RetryReason::NotStarted
        | RetryReason::ClocksInDoubt
        | RetryReason::DiskFull => Finality::NotTaken,
    }
}
