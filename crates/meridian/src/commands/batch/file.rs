//! Checks a whole file of transfers before any of them is sent.
//!
//! The checked rows go to a temporary file. What is sent is therefore what was checked, even if the
//! user's file changes meanwhile or is a pipe, and memory holds only the IDs.

use std::io::{self, BufReader, BufWriter, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use client::{Cell, CsvFile, Holds, Repeats, Terms};
use ledger::{PaymentStep, Transfer};
use tempfile::SpooledTempFile;
use wire::{Problem, text};

use super::{SPOOL_FAILED, spool};
use crate::progress::Progress;
use crate::report::remark_on_ignored_columns;

const COLUMNS: [(&str, Holds); 4] = [
    ("id", Holds::Word),
    ("debit", Holds::Number),
    ("credit", Holds::Number),
    ("amount", Holds::Money),
];
const ROWS_PER_PROGRESS: u64 = 100_000;

/// A transfer, after the number of its line.
pub type Row = (u64, PaymentStep);

/// Well-formed transfers, each with an ID of its own.
pub struct CheckedFile {
    spool: SpooledTempFile,
    pub len: u64,
}

impl CheckedFile {
    pub fn read(path: &Path, has_references: bool, progress: &Progress) -> Result<Self> {
        let [id, debit, credit, amount] = COLUMNS;
        if has_references {
            let columns = [id, debit, credit, amount, ("reference", Holds::Text)];
            Self::read_columns(path, columns, payment, progress)
        } else {
            let plain = |cells: [Cell; 4]| transfer(cells).map(Into::into);
            Self::read_columns(path, COLUMNS, plain, progress)
        }
    }

    fn read_columns<const N: usize>(
        path: &Path,
        columns: [(&'static str, Holds); N],
        parse: fn([Cell; N]) -> Result<PaymentStep, Problem>,
        progress: &Progress,
    ) -> Result<Self> {
        let csv = CsvFile::open(path, columns)?;
        remark_on_ignored_columns(csv.ignored_columns());
        let (mut spool, mut ids, mut len) = (BufWriter::new(spool()), Repeats::default(), 0);
        for row in csv.rows(parse) {
            let row: Row = row?;
            ids.note(row.1.payment.id)?;
            spool.write_all(&postcard::to_stdvec(&row)?).context(SPOOL_FAILED)?;
            len += 1;
            if len % ROWS_PER_PROGRESS == 0 {
                progress.show(&format!("checked {len} rows"));
            }
        }
        let mut file = Self { spool: spool.into_inner().context(SPOOL_FAILED)?, len };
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

fn payment([id, debit, credit, amount, reference]: [Cell; 5]) -> Result<PaymentStep, Problem> {
    let optional =
        |text: &str| if text.is_empty() { Ok(Default::default()) } else { text::reference(text) };
    let terms = Terms { reference: reference.parse(optional)?, ..Terms::default() };
    Ok(terms.first_step(transfer([id, debit, credit, amount])?)?)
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
