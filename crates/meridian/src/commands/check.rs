//! `meridian check`

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use checker::{Checker, Event, ReadError, Reader, Verdict};
use serde::Serialize;

use crate::report::{Report, remark};

const PROGRESS_EVERY: u64 = 10_000_000;

const EXAMPLE: &str = "\
Example:
  meridian bench --seconds 10 --history run.history
  meridian check run.history --export run.jsonl

Exit status: 0 no promise was broken, 1 one was, 2 the file could not be checked.";

/// Check a recorded history of requests and answers against the promises
///
/// The check uses only what the clients sent and received, so it needs no cluster.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    /// A history written by `bench` or `drill`, or a history in JSON Lines
    file: PathBuf,
    /// Also write the history to this new file as JSON Lines, for searching or for other tools
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
}

#[derive(Serialize)]
struct Summary<'a> {
    violations: u64,
    #[serde(flatten)]
    verdict: &'a Verdict,
}

pub fn run(Args { file, export }: Args) -> anyhow::Result<Report> {
    let cannot_read = || format!("cannot read {}", file.display());
    let events = open(&file).with_context(cannot_read)?;
    let mut export = export.as_deref().map(create).transpose()?;
    let mut checker = Checker::default();
    let mut count = 0;
    for event in events {
        let event = event.with_context(cannot_read)?;
        checker.record(&event);
        if let Some(export) = &mut export {
            checker::write_line(&event, export).context("cannot write the export")?;
        }
        count += 1;
        if count % PROGRESS_EVERY == 0 {
            remark(format!("read {} million events", count / 1_000_000));
        }
    }
    export.as_mut().map(Write::flush).transpose().context("cannot write the export")?;

    remark(format!("checking {count} events"));
    let verdict = checker.verdict();
    let violations = verdict.violations();
    if violations == 0 && verdict.checked.attempts == verdict.checked.inconclusive {
        bail!("{} contains no final answer, so there is nothing to judge", file.display());
    }
    Ok(Report::new(&Summary { violations, verdict: &verdict }, verdict.to_string())
        .answer(violations == 0))
}

fn open(file: &Path) -> Result<Box<dyn Iterator<Item = Result<Event, ReadError>>>, ReadError> {
    let mut input = BufReader::new(File::open(file)?);
    let is_json = input.fill_buf()?.starts_with(b"{");
    Ok(if is_json { Box::new(checker::read_lines(input)) } else { Box::new(Reader::new(input)?) })
}

fn create(file: &Path) -> anyhow::Result<BufWriter<File>> {
    File::create_new(file)
        .map(BufWriter::new)
        .with_context(|| format!("cannot create {}", file.display()))
}
