//! The small types of the API's JSON.
//!
//! The doc comments of every type that derives `JsonSchema` are published in `proto/openapi.json`.

use std::fmt::Display;

use ledger::{AccountId, MemberId, StepOutcome, Timestamp, TransferId};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::Value;
use wire::text;

use crate::admin_json::time;
use crate::outcome_and_reason;

/// Most answers have their fields in alphabetical order, and scripts may compare their text.
pub(crate) fn sorted(answer: impl Serialize) -> Value {
    serde_json::to_value(answer).expect("an answer is plain data")
}

/// From 1 to 2^64 - 1.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^[0-9]+$", "examples" = ["12"]))]
pub(crate) struct AccountNumber(String);

impl From<AccountId> for AccountNumber {
    fn from(it: AccountId) -> Self {
        Self(it.to_string())
    }
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("minimum" = 1))]
pub(crate) struct Member(u16);

impl From<MemberId> for Member {
    fn from(it: MemberId) -> Self {
        Self(it.get())
    }
}

/// Minor units, from 1 to 2^63 - 1.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^[0-9]+$", "examples" = ["500"]))]
pub(crate) struct Amount(String);

impl From<ledger::Amount> for Amount {
    fn from(it: ledger::Amount) -> Self {
        Self(it.get().to_string())
    }
}

/// Minor units; negative while overdrawn.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^-?[0-9]+$", "examples" = ["-250"]))]
pub(crate) struct Balance(String);

impl From<ledger::Balance> for Balance {
    fn from(it: ledger::Balance) -> Self {
        Self(it.0.to_string())
    }
}

/// How far below zero the balance may go, from 0 to 2^63 - 1.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^[0-9]+$", "examples" = ["1000"]))]
pub(crate) struct OverdraftLimit(pub String);

impl From<ledger::OverdraftLimit> for OverdraftLimit {
    fn from(it: ledger::OverdraftLimit) -> Self {
        Self(it.get().to_string())
    }
}

/// A figure of a net debit cap, from 0 to 2^63 - 1.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^[0-9]+$", "examples" = ["500000"]))]
pub(crate) struct CapAmount(String);

impl From<ledger::CapAmount> for CapAmount {
    fn from(it: ledger::CapAmount) -> Self {
        Self(it.get().to_string())
    }
}

/// A sum in minor units, which may exceed 64 bits.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^-?[0-9]+$"))]
pub(crate) struct Sum(String);

impl Sum {
    pub fn of(number: impl Display) -> Self {
        Self(number.to_string())
    }
}

#[derive(Clone, Debug, Default, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^[0-9]+$"))]
pub(crate) struct Count(String);

impl Count {
    pub fn of(number: impl Display) -> Self {
        Self(number.to_string())
    }
}

/// When the ledger decided the transfer or posted the funding, in UTC with milliseconds. It is the
/// same in a replay, in a lookup and on both postings. A transfer that is first sent after another
/// was answered never has an earlier time.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("format" = "date-time", "examples" = ["2026-01-01T09:30:00.042Z"]))]
pub(crate) struct SettlementTime(String);

impl From<Timestamp> for SettlementTime {
    fn from(it: Timestamp) -> Self {
        Self(time(it.0))
    }
}

#[derive(Clone, Debug, Default, JsonSchema, Serialize)]
#[schemars(inline, extend("format" = "date-time"))]
pub(crate) struct Time(String);

impl From<Timestamp> for Time {
    fn from(it: Timestamp) -> Self {
        Self(time(it.0))
    }
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(inline, extend("format" = "uuid"))]
pub(crate) struct Uuid(String);

impl From<TransferId> for Uuid {
    fn from(it: TransferId) -> Self {
        Self(text::of_id(it))
    }
}

/// The idempotency key, which the operator chooses and the ledger remembers permanently. Changes
/// and cut-offs share one set of IDs, which is separate from the transfers' IDs. A
/// funding also uses its ID up as a transfer's, because members see it in their feeds.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("format" = "uuid"))]
pub(crate) struct OrderId(String);

impl From<TransferId> for OrderId {
    fn from(it: TransferId) -> Self {
        Self(text::of_id(it))
    }
}

/// Names one history of the ledger, and changes only with a recovery or a restore. A newer ID is
/// greater, compared as lower-case text. A request whose header is not a UUID gets 400, with
/// `invalid_ledger`.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("format" = "uuid"))]
pub(crate) struct LedgerId(String);

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("enum" = ["settled", "declined", "held", "voided", "expired"]))]
pub(crate) struct Outcome(&'static str);

impl From<StepOutcome> for Outcome {
    fn from(it: StepOutcome) -> Self {
        Self(outcome_and_reason(it).0)
    }
}

/// The payee's reason, such as ISO 20022's AC04.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^[A-Za-z0-9]{4}$"))]
pub(crate) struct Code(String);

/// One grave act, exactly as a refusal with `approval_required` words it.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("pattern" = "^[ -~]{1,512}$"))]
pub(crate) struct Act(pub String);

/// The maximum number of items in the page. A page never has more than 1,000.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(extend("default" = 1000))]
pub(crate) struct PageLimit(u64);
