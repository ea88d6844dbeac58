//! Money, accounts, and one partition's part in a transfer.

mod account;
mod money;
mod partition;
mod placement;
mod record;
mod transfer;

pub use account::{Account, AccountId, AccountStatus, MemberId, Opening, OpeningResult};
pub use money::{Amount, Balance, OverdraftLimit};
pub use partition::{Image, Partition};
pub use placement::{PartitionId, Placement};
pub use record::{ArchiveBatch, ArchivePosition, DamagedRecord, Posting, Record};
pub use transfer::{Decision, DeclineReason, Invalid, Outcome, Transfer, TransferId};
