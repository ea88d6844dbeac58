//! Checks a whole file of transfers before any of them is sent.
//!
//! The checked rows go to a temporary file. What is sent is therefore what was checked, even if the
//! user's file changes meanwhile or is a pipe, and memory holds only the IDs.

use std::io::{self, BufReader, BufWriter, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use client::{Cell, CsvFile, Holds, Repeats, Terms};
use heck::ToSnakeCase;
use ledger::{PaymentStep, Reference, Transfer};
use tempfile::SpooledTempFile;
use wire::{Problem, text};

use super::{SPOOL_FAILED, spool};
use crate::progress::Progress;
use crate::report::remark_on_ignored_columns;

const COLUMNS: [(&str, Holds); 6] = [
    ("id", Holds::Word),
    ("debit", Holds::Number),
    ("credit", Holds::Number),
    ("amount", Holds::Money),
    ("deadline", Holds::Time),
    ("hold_seconds", Holds::Seconds),
];
/// The API's terms that decide what is paid, each with the number of typing errors by which it is still known.
const TERMS: [(&str, usize); 4] = [("deadline", 2), ("holdseconds", 2), ("hold", 0), ("linked", 1)];
const ROWS_PER_PROGRESS: u64 = 100_000;

/// A transfer, after the number of its line.
pub type Row = (u64, PaymentStep);

/// Well-formed transfers, each with an ID of its own.
pub struct CheckedFile {
    spool: SpooledTempFile,
    pub len: u64,
    sum: u128,
}

impl CheckedFile {
    pub fn read(path: &Path, has_references: bool, progress: &Progress) -> Result<Self> {
        if !has_references {
            return Self::read_columns(path, COLUMNS, |cells| payment(cells, None), progress);
        }
        let reference = ("reference", Holds::Text);
        let columns = std::array::from_fn(|at| COLUMNS.get(at).copied().unwrap_or(reference));
        let parse = |[cells @ .., reference]: [Cell; 7]| {
            payment(cells, reference.parse_if_any(text::reference)?)
        };
        Self::read_columns(path, columns, parse, progress)
    }

    /// Fails unless the amounts add up to the sum that the file's author has given.
    pub fn check_total(&self, total: u128) -> Result<()> {
        let Self { len, sum, .. } = *self;
        ensure!(
            sum == total,
            "nothing was sent, because the {len} rows add up to {sum}, and --total is {total}. They \
             differ by {}, so a row is missing, is extra, or has another amount than was meant",
            sum.abs_diff(total)
        );
        Ok(())
    }

    fn read_columns<const N: usize>(
        path: &Path,
        columns: [(&'static str, Holds); N],
        parse: fn([Cell; N]) -> Result<PaymentStep, Problem>,
        progress: &Progress,
    ) -> Result<Self> {
        let csv = CsvFile::open(path, columns)?;
        if let Some(name) = csv.ignored_columns().find(|name| is_like_a_term(name)) {
            bail!(
                "{}: nothing was sent, because the column {name:?} is named like a term of a payment, and \
                 would be ignored. A file can have the terms `deadline` and `hold_seconds`, but no \
                 linked legs. Spell the name in that way, or choose another if the column is your own",
                path.display()
            );
        }
        remark_on_ignored_columns(csv.ignored_columns());
        let (mut spool, mut ids, mut len) = (BufWriter::new(spool()), Repeats::default(), 0);
        let mut sum = 0;
        for row in csv.rows(parse) {
            let row: Row = row?;
            sum += u128::from(row.1.payment.first_leg().amount.get());
            ids.note(row.1.payment.id)?;
            spool.write_all(&postcard::to_stdvec(&row)?).context(SPOOL_FAILED)?;
            len += 1;
            if len % ROWS_PER_PROGRESS == 0 {
                progress.show(&format!("checked {len} rows"));
            }
        }
        let mut file = Self { spool: spool.into_inner().context(SPOOL_FAILED)?, len, sum };
        let rows = file.rows()?.map(|row| row.map(|(line, transfer)| (line, transfer.payment.id)));
        if let Some(repeats) = ids.describe(rows, |id| format!("ID {}", text::of_id(id)))? {
            bail!(
                "{}: nothing was sent, because an ID is repeated. An ID pays only once, so give \
                 each row its own.\n{repeats}",
                path.display()
            );
        }
        Ok(file)
    }

    pub fn rows(&mut self) -> io::Result<impl Iterator<Item = Result<Row>>> {
        self.spool.rewind()?;
        let mut spool = BufReader::new(&mut self.spool);
        Ok((0..self.len).map(move |_| {
            Ok(postcard::from_io((&mut spool, &mut [0; 256])).context(SPOOL_FAILED)?.0)
        }))
    }
}

/// Whether a column's name, or a word in it, is one of [`TERMS`] or nearly so.
fn is_like_a_term(name: &str) -> bool {
    let name = name.to_snake_case();
    name.split('_').chain([&*name.replace('_', "")]).any(|word| {
        TERMS.iter().any(|&(term, errors)| strsim::damerau_levenshtein(word, term) <= errors)
    })
}

fn payment(
    [cells @ .., deadline, hold]: [Cell; 6],
    reference: Option<Reference>,
) -> Result<PaymentStep, Problem> {
    let transfer = transfer(cells)?;
    let terms = Terms {
        reference: reference.unwrap_or_default(),
        deadline: deadline.parse_if_any(text::deadline)?.unwrap_or_default(),
        hold: hold.parse_if_any(text::hold_seconds)?,
        linked: Vec::new(),
    };
    Ok(terms.first_step(transfer)?)
}

fn transfer([id, debit, credit, amount]: [Cell; 4]) -> Result<Transfer, Problem> {
    let id = id.parse(text::id).map_err(|mut problem| {
        problem.message += ". All members share one space of IDs for ever, so numbers of your own \
            would collide. Give each row a random UUID, and keep your number in another column";
        problem
    })?;
    let (debit, credit) = (debit.parse(text::account)?, credit.parse(text::account)?);
    Ok(Transfer::new(id, debit, credit, amount.parse(text::amount)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_that_is_nearly_a_term_is_not_taken_for_the_senders_own() {
        let terms = "hold|HOLD|holdSeconds|holdseconds|hold_secs|Hold (s)|hlod_seconds|hold_second|\
            dead line|dedline|deadlines|Deadline UTC|payment_deadline|linked|linked.credit|linked2";
        terms.split('|').for_each(|name| assert!(is_like_a_term(name), "{name}"));
        let own = "name|note|reference|account holder|threshold|household|line|link|date|due date";
        own.split('|').for_each(|name| assert!(!is_like_a_term(name), "{name}"));
    }
}
