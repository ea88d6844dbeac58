//! Reads a CSV file of accounts to open.
//!
//! Opening an account cannot be undone, so the file is read twice: first to check every row, and
//! then to import it. Only the account numbers are kept in memory, in order to find duplicates.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use ledger::{AccountId, MemberId, Opening};
use wire::{Problem, text};

use crate::{BadFile, Client, ImportError, ImportSummary};

const COLUMNS: [&str; 4] = ["account", "member", "opening_balance", "overdraft_limit"];
const LINE_BYTES_MAX: u64 = 1_024;
const ROWS_PER_PROGRESS: usize = 100_000;

/// A CSV file of accounts whose rows have all been checked.
#[derive(Debug)]
pub struct AccountsFile {
    path: PathBuf,
    rows: u64,
    members: BTreeSet<MemberId>,
}

impl AccountsFile {
    /// Checks every row of the file. `progress` is called periodically with the number of rows read
    /// so far.
    pub fn check(path: &Path, mut progress: impl FnMut(u64)) -> Result<Self, BadFile> {
        let (mut accounts, mut members) = (Vec::new(), BTreeSet::new());
        for opening in Rows::open(path)? {
            let opening = opening?;
            accounts.push(opening.account);
            members.insert(opening.member);
            if accounts.len() % ROWS_PER_PROGRESS == 0 {
                progress(accounts.len() as u64);
            }
        }
        accounts.sort_unstable();
        if let Some(pair) = accounts.windows(2).find(|pair| pair[0] == pair[1]) {
            let mut rows = Rows::open(path)?;
            let (first, _) = (rows.advance_to(pair[0])?, rows.advance_to(pair[0])?);
            return Err(rows.bad(format!("account {} is also on line {first}", pair[0])));
        }
        Ok(Self { path: path.to_owned(), rows: accounts.len() as u64, members })
    }

    /// Returns the number of accounts in the file.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Returns every member that has an account in the file, in ascending order.
    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.members.iter().copied()
    }

    /// Reads the file again, and returns its rows. A row can be invalid only if the file has
    /// changed since it was checked.
    pub fn openings(
        &self,
    ) -> Result<impl Iterator<Item = Result<Opening, BadFile>> + use<>, BadFile> {
        Rows::open(&self.path)
    }

    /// Opens the file's accounts, as [`import`](fn@crate::import) does.
    pub async fn import(
        &self,
        client: &Client,
        progress: impl FnMut(&ImportSummary),
    ) -> Result<ImportSummary, ImportError> {
        let mut bad = None;
        let openings =
            self.openings()?.map_while(|row| row.map_err(|error| bad = Some(error)).ok());
        let summary = crate::import(client, openings, progress).await?;
        let changed = || {
            let problem = "the file changed during the import; run the import again".into();
            (summary.done() != self.rows).then(|| BadFile {
                path: self.path.clone(),
                line: None,
                problem,
            })
        };
        bad.or_else(changed).map_or(Ok(summary), |bad| Err(bad.into()))
    }
}

/// An iterator over the rows after the header. It accepts blank lines, CRLF line endings, a
/// byte-order mark and quoted numbers.
struct Rows {
    path: PathBuf,
    reader: BufReader<File>,
    line: u64,
    text: String,
}

impl Rows {
    fn open(path: &Path) -> Result<Self, BadFile> {
        let bad = |problem: &dyn Display| BadFile {
            path: path.to_owned(),
            line: None,
            problem: problem.to_string(),
        };
        if !path.metadata().map_err(|error| bad(&error))?.is_file() {
            return Err(bad(&"it must be a regular file, because it is read twice"));
        }
        let reader = BufReader::new(File::open(path).map_err(|error| bad(&error))?);
        let mut rows = Self { path: path.to_owned(), reader, line: 0, text: String::new() };
        if !rows.read_line()? || fields(rows.text.trim_start_matches('\u{feff}')) != Some(COLUMNS) {
            return Err(rows.bad(format!("the header must be {}", COLUMNS.join(","))));
        }
        Ok(rows)
    }

    /// Reads the next line that is not blank. Returns false at the end of the file.
    fn read_line(&mut self) -> Result<bool, BadFile> {
        loop {
            self.line += 1;
            self.text.clear();
            match self.reader.by_ref().take(LINE_BYTES_MAX).read_line(&mut self.text) {
                Err(error) => return Err(self.bad(error)),
                Ok(0) => return Ok(false),
                Ok(length) if length as u64 == LINE_BYTES_MAX => {
                    return Err(self.bad("the line is too long"));
                }
                Ok(_) if self.text.trim_ascii().is_empty() => {}
                Ok(_) => return Ok(true),
            }
        }
    }

    fn read_row(&mut self) -> Result<Option<Opening>, BadFile> {
        if !self.read_line()? {
            return Ok(None);
        }
        let fields = fields(&self.text).ok_or_else(|| {
            self.bad(format!("a row must have four fields: {}", COLUMNS.join(",")))
        })?;
        opening(fields).map(Some).map_err(|problem| self.bad(problem))
    }

    /// Reads up to the next row for `account`, and returns that row's line number.
    fn advance_to(&mut self, account: AccountId) -> Result<u64, BadFile> {
        while self.read_row()?.is_some_and(|opening| opening.account != account) {}
        Ok(self.line)
    }

    fn bad(&self, problem: impl Display) -> BadFile {
        BadFile { path: self.path.clone(), line: Some(self.line), problem: problem.to_string() }
    }
}

impl Iterator for Rows {
    type Item = Result<Opening, BadFile>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_row().transpose()
    }
}

fn fields(line: &str) -> Option<[&str; 4]> {
    let mut fields = line.split(',').map(str::trim_ascii).map(|field| {
        field.strip_prefix('"').and_then(|quoted| quoted.strip_suffix('"')).unwrap_or(field)
    });
    let four = [fields.next()?, fields.next()?, fields.next()?, fields.next()?];
    fields.next().is_none().then_some(four)
}

fn opening(fields: [&str; 4]) -> Result<Opening, Problem> {
    let at = |column: usize| {
        move |problem: Problem| problem.within(format!("{} {:?}", COLUMNS[column], fields[column]))
    };
    Ok(Opening::new(
        text::account(fields[0]).map_err(at(0))?,
        text::member(fields[1]).map_err(at(1))?,
        text::balance(fields[2]).map_err(at(2))?,
        text::limit(fields[3]).map_err(at(3))?,
    )?)
}
