//! Counts and adds up what became of a file's rows, and writes the report.
//!
//! A row that was paid before is counted apart from one that this run paid. Otherwise last month's
//! payroll, sent by mistake, would look like a success.

use std::collections::BTreeMap;
use std::io::{BufWriter, Seek, Write};

use anyhow::{Context, Result};
use api::{TransferResult, admin_json};
use client::NoAnswer;
use ledger::{Amount, Outcome, StepOutcome, Timestamp};
use serde_json::json;
use service::{PaymentReply, Reply, RetryReason};
use tempfile::SpooledTempFile;
use wire::text;

use super::file::Row;
use super::{SPOOL_FAILED, spool};
use crate::report::Report;

/// The client knows only of its own attempts, and not of those of an earlier run.
const EARLIER_RUN: &str = "If an earlier run with this ID had no final answer, it can still settle \
    once the debit account is opened. Keep the ID when you correct the transfer.";

const TWIN: &str =
    "already paid or held, with another reference or other terms; do not pay it under a new ID";

/// What became of a row.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Fate {
    New,
    Replayed,
    Resent,
    Held,
    HeldBefore,
    Declined,
    OtherTerms,
    PartlyPaid,
    Conflict,
    Forbidden,
    Unapproved,
    Refused,
    Unknown,
    NotStarted,
}

impl Fate {
    const ALL: [(Self, &str, &str); 14] = [
        (Self::New, "new", "paid by this run"),
        (Self::Replayed, "replayed", "already paid before this run"),
        (Self::Resent, "resent", "paid once, by this run or an earlier one (an answer was lost)"),
        (Self::Held, "held", "held by this run, and paid only if the payee posts them"),
        (
            Self::HeldBefore,
            "held_before",
            "held by an earlier attempt; `meridian lookup` says whether each was posted",
        ),
        (Self::Declined, "declined", "not paid, and never will be under these IDs"),
        (Self::OtherTerms, "other_terms", TWIN),
        (
            Self::PartlyPaid,
            "partly_paid",
            "held, and then posted in part; each row names that part",
        ),
        (Self::Conflict, "conflict", "not paid: other transfers have these IDs"),
        (Self::Forbidden, "forbidden", "not paid: the debit account is not yours, or is not open"),
        (Self::Unapproved, "unapproved", "not paid: a second operator must approve; see --propose"),
        (Self::Refused, "refused", "not paid, for a cause that may pass; keep these IDs"),
        (Self::Unknown, "unknown", "may have been paid"),
        (Self::NotStarted, "not_started", "not tried by this run, which stopped at an earlier row"),
    ];

    fn of(reply: &Reply, was_resent: bool) -> Self {
        match reply {
            Reply::Decided { outcome: Outcome::Declined(_), .. } => Self::Declined,
            Reply::Decided { replayed: false, .. } | Reply::UnknownTransfer => Self::New,
            Reply::Decided { .. } if was_resent => Self::Resent,
            Reply::Decided { .. } => Self::Replayed,
            Reply::Payment(reply)
                if let PaymentReply::Decided { result, replayed } = **reply
                    && result.outcome == StepOutcome::Held =>
            {
                if replayed {
                    Self::HeldBefore
                } else {
                    Self::Held
                }
            }
            Reply::Conflict => Self::Conflict,
            Reply::NeedsApproval(_) => Self::Unapproved,
            Reply::Other(_) => Self::Refused,
            Reply::Forbidden | Reply::DebitNotOpen => Self::Forbidden,
            Reply::BatchStopped | Reply::Retry(RetryReason::NotStarted) => Self::NotStarted,
            _ => Self::Unknown,
        }
    }

    fn is_success(self) -> bool {
        matches!(self, Self::New | Self::Replayed | Self::Resent | Self::Held | Self::HeldBefore)
    }
}

#[derive(Clone, Copy, Default)]
struct Total {
    rows: u64,
    sum: u128,
    /// The latest settlement time.
    latest: Option<Timestamp>,
}

pub struct Tally {
    is_json: bool,
    is_dry_run: bool,
    totals: BTreeMap<Fate, Total>,
    /// What the report says of single rows, which can be too long for memory.
    details: BufWriter<SpooledTempFile>,
    no_answer: Option<NoAnswer>,
}

impl Tally {
    pub fn new(is_json: bool, is_dry_run: bool) -> Self {
        let details = BufWriter::new(spool());
        Self { is_json, is_dry_run, totals: BTreeMap::new(), details, no_answer: None }
    }

    /// Counts a row. `was_resent` says that this run may have sent it more than once, so that a
    /// replay does not prove an earlier run. A dry run has `UnknownTransfer` for a new row.
    pub fn count(
        &mut self,
        row: Row,
        answer: Result<Reply, NoAnswer>,
        was_resent: bool,
    ) -> Result<()> {
        let reply = answer.unwrap_or_else(|error| {
            self.no_answer.get_or_insert(error);
            Reply::Retry(RetryReason::OutcomeUnknown)
        });
        self.count_as(Fate::of(&reply, was_resent), row, reply, None)
    }

    /// Counts a row that got `conflict`, although its ID has the same accounts and amount.
    pub fn count_twin(&mut self, row: Row, paid: Amount) -> Result<()> {
        if paid == row.1.payment.first_leg().amount {
            return self.count_as(Fate::OtherTerms, row, Reply::Conflict, Some(TWIN.into()));
        }
        let message =
            format!("{} of it is paid, and the rest is neither paid nor held", paid.get());
        self.count_as(Fate::PartlyPaid, row, Reply::Conflict, Some(message))
    }

    /// `message` replaces the reply's own.
    fn count_as(
        &mut self,
        fate: Fate,
        (line, step): Row,
        reply: Reply,
        message: Option<String>,
    ) -> Result<()> {
        let (transfer, is_first) = (step.payment.first_leg(), self.totals.is_empty());
        let total = self.totals.entry(fate).or_default();
        total.rows += 1;
        total.sum += u128::from(transfer.amount.get());
        if let Reply::Decided { time, .. } = reply {
            total.latest = total.latest.max(Some(time));
        }

        let id = text::of_id(transfer.id);
        let mut result = TransferResult::new(Some(id.clone()), reply);
        let remark = message.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
        result.message = message.or(result.message);
        if self.is_json && !self.is_dry_run {
            let comma = if is_first { "" } else { "," };
            write!(self.details, "{comma}{}", serde_json::to_string(&result)?)
        } else if !self.is_json && !fate.is_success() && fate != Fate::NotStarted {
            let reason = result.reason.unwrap_or_default().replace('_', " ");
            writeln!(self.details, "{id}: {} ({reason}) on line {line}{remark}", result.outcome)
        } else {
            Ok(())
        }
        .context(SPOOL_FAILED)
    }

    /// Notes why rows were left out, so that the report says to run the command again.
    pub fn note_unanswered(&mut self, why: NoAnswer) {
        self.no_answer.get_or_insert(why);
    }

    pub fn report(self) -> Result<Report> {
        let rows: u64 = self.totals.values().map(|total| total.rows).sum();
        let sum: u128 = self.totals.values().map(|total| total.sum).sum();
        let [rows_width, sum_width] = [rows.into(), sum].map(|it| it.to_string().len().max(4));
        let line = |name: &str, rows: String, sum: String, meaning: &str| {
            let line = format!("{name:<11}  {rows:>rows_width$}  {sum:>sum_width$}  {meaning}");
            line.trim_end().replace('_', " ")
        };
        let mut lines = vec![line("", "rows".into(), "sum".into(), "")];
        let mut summary = json!({ "total": { "rows": rows, "sum": sum.to_string() } });
        for (fate, name, meaning) in Fate::ALL {
            let Total { rows, sum, latest } = self.totals.get(&fate).copied().unwrap_or_default();
            summary[name] = json!({ "rows": rows, "sum": sum.to_string() });
            let meaning = match (fate, latest) {
                (Fate::New, _) if self.is_dry_run => "would be sent, and could be declined".into(),
                (Fate::Replayed | Fate::Resent, Some(Timestamp(time))) => {
                    format!("{meaning}, the last at {}", admin_json::time(time))
                }
                _ => meaning.into(),
            };
            if rows > 0 || matches!(fate, Fate::New | Fate::Replayed | Fate::Declined) {
                lines.push(line(name, rows.to_string(), sum.to_string(), &meaning));
            }
        }
        let note = if self.is_dry_run { "this was a dry run, which sent no transfer" } else { "" };
        lines.push(line("total", rows.to_string(), sum.to_string(), note));
        if self.totals.contains_key(&Fate::Forbidden) {
            lines.push(format!("For each that is forbidden: {EARLIER_RUN}"));
        }
        lines.extend(self.no_answer.iter().map(|it| format!("{it}\nRun the same command again.")));

        let json = json!({ "dry_run": self.is_dry_run, "summary": summary });
        let report = match self.no_answer {
            Some(_) => {
                let text = format!("some rows have no final answer\n{}", lines.join("\n"));
                Report::new(&json, text).could_not_run()
            }
            None => Report::new(&json, lines.join("\n"))
                .answer(self.totals.keys().all(|fate| fate.is_success())),
        };
        let mut details = self.details.into_inner().context(SPOOL_FAILED)?;
        details.rewind()?;
        Ok(report.with_results(details))
    }
}
