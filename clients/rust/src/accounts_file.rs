//! Reads a CSV file of accounts to open.
//!
//! Opening an account cannot be undone, so the file is read twice: first to check every row, and
//! then to import it. Only the account numbers are kept in memory, in order to find duplicates.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use model::{MemberId, Opening};
use wire::{Problem, text};

use crate::{BadFile, Cell, Client, CsvFile, Holds, ImportError, ImportSummary, Repeats};

const COLUMNS: [(&str, Holds); 4] = [
    ("account", Holds::Number),
    ("member", Holds::Number),
    ("opening_balance", Holds::Money),
    ("overdraft_limit", Holds::Limit),
];
const ROWS_PER_PROGRESS: u64 = 100_000;

/// A CSV file of accounts whose rows have all been checked.
#[derive(Debug)]
pub struct AccountsFile {
    path: PathBuf,
    rows: u64,
    members: BTreeSet<MemberId>,
    ignored_columns: Vec<String>,
}

impl AccountsFile {
    /// Checks every row of the file. `progress` is called periodically with the number of rows read
    /// so far.
    pub fn check(path: &Path, mut progress: impl FnMut(u64)) -> Result<Self, BadFile> {
        let file = open(path)?;
        let ignored_columns = file.ignored_columns().map(str::to_owned).collect();
        let (mut accounts, mut members, mut rows) = (Repeats::default(), BTreeSet::new(), 0);
        for row in file.rows(opening) {
            let (_, Opening { account, member, .. }) = row?;
            accounts.note(account).map_err(|error| BadFile::new(path, None, error))?;
            members.insert(member);
            rows += 1;
            if rows % ROWS_PER_PROGRESS == 0 {
                progress(rows);
            }
        }
        let again = open(path)?.rows(|cells| Ok(opening(cells)?.account));
        match accounts.describe(again, |account| format!("account {account}"))? {
            Some(repeats) => Err(BadFile::new(path, None, repeats)),
            None => Ok(Self { path: path.to_owned(), rows, members, ignored_columns }),
        }
    }

    /// Returns the names of the file's columns that an import does not read.
    pub fn ignored_columns(&self) -> impl Iterator<Item = &str> {
        self.ignored_columns.iter().map(String::as_str)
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
        Ok(open(&self.path)?.rows(opening).map(|row| Ok(row?.1)))
    }

    /// The calls that an import of this file makes, for a proposal.
    pub fn calls(
        &self,
    ) -> Result<impl Iterator<Item = Result<service::Call, BadFile>> + use<>, BadFile> {
        let batches = crate::import::batches(self.openings()?);
        Ok(batches.map(|rows| Result::from_iter(rows).map(service::Call::open_accounts)))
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

fn open(path: &Path) -> Result<CsvFile<4>, BadFile> {
    if path.metadata().is_ok_and(|it| !it.is_file()) {
        return Err(BadFile::new(
            path,
            None,
            "it must be a regular file, because it is read twice",
        ));
    }
    CsvFile::open(path, COLUMNS)
}

fn opening([account, member, balance, limit]: [Cell; 4]) -> Result<Opening, Problem> {
    Ok(Opening::new(
        account.parse(text::account)?,
        member.parse(text::member)?,
        balance.parse(text::balance)?,
        limit.parse(text::limit)?,
    )?)
}
