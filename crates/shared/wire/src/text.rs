//! Parses IDs, accounts and amounts from text. JSON, CSV and the command line all use these strict
//! rules.
//!
//! A number consists only of ASCII digits, and a balance may also have a leading minus sign. Forms
//! that two programs might read differently, such as "+5", "5.0", "1e3" and " 5", are refused.

use model::{
    AccountId, Amount, BadStep, Balance, CutoffNumber, Deadline, HoldSeconds, HoldSide, Invalid,
    MemberId, OverdraftLimit, ReasonCode, Reference, ReturnId, Timestamp, TransferId,
};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::Problem;

pub fn id(text: &str) -> Result<TransferId, Problem> {
    let message =
        "an ID is 128 bits in the form of a UUID, such as 975835de-1c97-46ce-8000-0a0000000001";
    let uuid = text.parse::<Hyphenated>().map_err(|_| Problem::invalid("invalid_id", message))?;
    Ok(TransferId(uuid.as_uuid().as_u128()))
}

pub fn of_id(id: TransferId) -> String {
    Uuid::from_u128(id.0).to_string()
}

pub fn return_id(text: &str) -> Result<ReturnId, Problem> {
    id(text).map(|id| ReturnId(id.0.to_be_bytes()))
}

pub fn of_return_id(ReturnId(id): ReturnId) -> String {
    Uuid::from_bytes(id).to_string()
}

pub fn reference(text: &str) -> Result<Reference, Problem> {
    Ok(text.parse()?)
}

pub fn code(text: &str) -> Result<ReasonCode, Problem> {
    Ok(text.parse()?)
}

pub fn hold_side(text: &str) -> Result<HoldSide, Problem> {
    match text {
        "payer" => Ok(HoldSide::Payer),
        "payee" => Ok(HoldSide::Payee),
        _ => Err(bad_side()),
    }
}

pub(crate) fn bad_side() -> Problem {
    Problem::invalid("invalid_side", "the side is payer or payee")
}

pub fn hold_seconds(text: &str) -> Result<HoldSeconds, Problem> {
    Ok(number::<u32>(text).ok_or(BadStep::Time)?.try_into()?)
}

/// Parses RFC 3339. The ledger's times are whole milliseconds, so rounding up keeps every comparison.
pub fn time(text: &str) -> Result<Timestamp, Problem> {
    let parsed = OffsetDateTime::parse(text, &Rfc3339).ok();
    let nanos = parsed.and_then(|it| u128::try_from(it.unix_timestamp_nanos()).ok());
    let message = "a time is RFC 3339 text from 1970 on, such as 2026-01-01T09:30:00Z";
    let nanos = nanos.ok_or_else(|| Problem::invalid("bad_time", message))?;
    Ok(Timestamp(nanos.div_ceil(1_000_000) as u64))
}

pub fn deadline(text: &str) -> Result<Deadline, Problem> {
    Ok(Deadline::at(time(text)?)?)
}

/// Parses a quota or a revision.
pub fn count(text: &str) -> Result<u32, Problem> {
    let message = "a count is a whole number from 0 to 4294967295";
    number(text).ok_or_else(|| Problem::invalid("invalid_count", message))
}

pub fn account(text: &str) -> Result<AccountId, Problem> {
    whole(text, Invalid::Account)
}

pub fn amount(text: &str) -> Result<Amount, Problem> {
    whole(text, Invalid::Amount)
}

pub fn limit(text: &str) -> Result<OverdraftLimit, Problem> {
    whole(text, Invalid::Limit)
}

pub fn cap_amount(text: &str) -> Result<model::CapAmount, Problem> {
    whole(text, Invalid::Cap)
}

pub fn member(text: &str) -> Result<MemberId, Problem> {
    whole(text, Invalid::Member)
}

pub fn balance(text: &str) -> Result<Balance, Problem> {
    let message = "a balance is a whole number of minor units that fits in a signed 64-bit integer";
    number(text).map(Balance).ok_or_else(|| Problem::invalid("invalid_balance", message))
}

/// Parses a cut-off's number. Returns `None` for `latest`.
pub fn cutoff_or_latest(text: &str) -> Result<Option<CutoffNumber>, Problem> {
    match number(text) {
        Some(number @ 1..) => Ok(Some(CutoffNumber(number))),
        _ if text == "latest" => Ok(None),
        _ => {
            Err(Problem::invalid("invalid_cutoff", "a cut-off is a whole number from 1, or latest"))
        }
    }
}

fn whole<T: TryFrom<u64, Error = Invalid>>(text: &str, otherwise: Invalid) -> Result<T, Problem> {
    Ok(number::<u64>(text).ok_or(otherwise)?.try_into()?)
}

/// Parses a number. The standard parser is strict enough, except that it accepts a leading plus
/// sign.
pub fn number<T: std::str::FromStr>(text: &str) -> Option<T> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

/// Leaves out the byte-order mark with which some editors begin a file.
pub fn without_bom(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}
