//! Reads when and how a payment or a return asks to be settled.
//!
//! Invariant: the ledger settles at once and by itself. A term that asks for anything else is refused, and
//! never ignored.

use model::Timestamp;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use wire::Problem;

use super::{Element, malformed, quote};

/// A day begins here before it does anywhere else.
const EARLIEST_ZONE: &str = "+14:00";
const DATE_LEN: usize = "2026-01-01".len();

#[derive(Debug, Default, PartialEq)]
pub struct Terms {
    /// Each time before which it must not settle, and the field that says so.
    starts: Vec<(Timestamp, &'static str)>,
    /// The time from which it must not settle.
    pub deadline: Option<Timestamp>,
}

impl Terms {
    pub(super) fn read(message: Element, transaction: Element) -> Result<Self, Problem> {
        if let Some(method) = message.text("GrpHdr/SttlmInf/SttlmMtd")?.filter(|it| it != "CLRG") {
            return Err(unsupported_term(format!(
                "SttlmMtd is {}, by which the money moves outside the ledger too; use CLRG",
                quote(&method)
            )));
        }
        let created = message.text("GrpHdr/CreDtTm")?.as_deref().and_then(parse);
        // Banks all over the world write their times in UTC, so only another offset shows where one is.
        let zone = created.map(OffsetDateTime::offset).filter(|it| !it.is_utc()).map(|it| {
            let sign = if it.is_negative() { '-' } else { '+' };
            format!("{sign}{:02}:{:02}", it.whole_hours().abs(), it.minutes_past_hour().abs())
        });
        let dates = [transaction.text("IntrBkSttlmDt")?, message.text("GrpHdr/IntrBkSttlmDt")?];
        let (mut terms, mut day) = (Self::default(), None);
        for text in dates.iter().flatten() {
            let (date, own_zone) = text.split_at_checked(DATE_LEN).unwrap_or_default();
            let zone = Some(own_zone).filter(|it| !it.is_empty()).or(zone.as_deref());
            let midnight = parse(&format!("{date}T00:00:00{}", zone.unwrap_or(EARLIEST_ZONE)));
            let midnight = midnight.ok_or_else(|| {
                malformed(format!("IntrBkSttlmDt {} is not a date such as 2026-01-31", quote(text)))
            })?;
            terms.starts.push((timestamp(midnight), "IntrBkSttlmDt"));
            day.get_or_insert(midnight.date());
        }
        for field in ["FrTm", "TillTm", "RjctTm", "CLSTm"] {
            let Some(text) = transaction.text(&format!("SttlmTmReq/{field}"))? else { continue };
            let in_zone = |zone: &str| parse(&format!("2000-01-01T{text}{zone}"));
            let time = in_zone("").or_else(|| in_zone(zone.as_deref()?)).and_then(|time| {
                let day_created = || Some(created?.checked_to_offset(time.offset())?.date());
                Some(timestamp(time.replace_date(day.or_else(day_created)?)))
            });
            let time = time.ok_or_else(|| {
                unsupported_term(format!(
                    "{field} {} needs an offset, as in 17:00:00+01:00, and an IntrBkSttlmDt",
                    quote(&text)
                ))
            })?;
            match field {
                "FrTm" => terms.starts.push((time, field)),
                _ => terms.deadline = Some(terms.deadline.map_or(time, |it| it.min(time))),
            }
        }
        Ok(terms)
    }

    pub fn require_begun(&self, now: Timestamp) -> Result<(), Problem> {
        match self.starts.iter().find(|(start, _)| now < *start) {
            Some((_, field)) => Err(unsupported_term(format!(
                "{field} is in the future, and the ledger settles at once; send the message then"
            ))),
            None => Ok(()),
        }
    }
}

/// Gives `None` too if the time has no offset from UTC, because its zone is then unknown.
pub(super) fn time(parent: Element, path: &str) -> Result<Option<Timestamp>, Problem> {
    let Some(text) = parent.text(path)? else { return Ok(None) };
    match parse(&text) {
        Some(time) => Ok(Some(timestamp(time))),
        None if parse(&format!("{text}Z")).is_some() => Ok(None),
        None => Err(malformed(format!(
            "{path} {} is not a time such as 2026-01-01T09:30:00+01:00",
            quote(&text)
        ))),
    }
}

pub fn unsupported_term(message: impl Into<String>) -> Problem {
    Problem::invalid("unsupported_term", message)
}

fn parse(text: &str) -> Option<OffsetDateTime> {
    OffsetDateTime::parse(text, &Rfc3339).ok()
}

/// The ledger has no times before 1970, and takes 0 for "no deadline".
fn timestamp(time: OffsetDateTime) -> Timestamp {
    Timestamp((time.unix_timestamp_nanos() / 1_000_000).max(1) as u64)
}
