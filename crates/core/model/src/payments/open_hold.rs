//! An open hold, as a member's list of them shows it.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, TransferId};

/// Which of a member's open holds are listed.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub enum HoldSide {
    /// Those that hold its funds.
    #[default]
    Payer,
    /// Those that would credit it, with any leg.
    Payee,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpenHold {
    pub transfer: TransferId,
    /// The member's own.
    pub account: AccountId,
    /// The sum of the legs that would debit or credit that account.
    pub amount: Amount,
}
