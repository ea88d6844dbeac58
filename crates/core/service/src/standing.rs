//! Whether a ledger is still the authoritative one, and what it may do once it is not.
//!
//! The machines of a ledger that has moved or been replaced may run for days, and their logs and clocks
//! go on. Whatever they confirm would mislead: a backup would lack the successor's payments, and a
//! revoked key would still pay there.
//!
//! Invariant: [`Standing::allows`] alone decides which operations such a node performs. Its `match` has
//! no wildcard, so a new operation does not compile until someone has decided that.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Operation;

/// What a node knows of its ledger's standing.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    #[default]
    Serving,
    /// A planned move to the standby has begun. It can still be called off.
    Closing,
    /// The ledger is closed for good, because its standby may have taken over.
    Moved,
    /// The node has heard that a recovery or a restore has replaced the ledger.
    Superseded,
}

impl Standing {
    /// Whether another ledger may be serving in this one's place.
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Moved | Self::Superseded)
    }

    pub fn allows(self, operation: Operation) -> bool {
        use Operation::*;
        match operation {
            // Operators must be able to see why nothing else works. A standby's reports also
            // carry the news of a successor.
            ReadStatus | ReadOpenApi | ViewConsole | ReadCertificates | ReadPolicy
            | ReportStandby => true,

            // A move needs these, and so does the repeat of a move that was interrupted. The standby
            // fetches a last cut, which the ledger may be able to make only after a vouch.
            CloseOrReopen | FollowAsStandby | Note | Vouch => self != Self::Superseded,

            // The standby is given the policy as it is when the closure becomes final, so it would
            // miss any later change. The news of a successor may come from a stolen key, and
            // revoking that key is what undoes it.
            AmendPolicy | RaiseRateLimit => self != Self::Moved,

            Transfer | FollowUpPayment | ReadAccount | LookUpTransfer | ReadPosition
            | ListMembers | ListAccounts | ListDeclines | ListHolds | OpenOwnAccount
            | BlockOwnAccount | UnblockOwnAccount | ConfirmBlocks | ReadFeed | ReadStatement
            | ReadCutoff | ListCutoffs | OpenAccounts | AdminOp | Restrict | Release | SetLimit
            | Propose | Approve | ReadProposals | ReadAuditLog | BeginBackupCut
            | ReadBackupSnapshot | ReadBackupRecords | FinishBackup | ChangeMachines
            | ChangeStandby | Upgrade | Verify => self == Self::Serving,
        }
    }
}
