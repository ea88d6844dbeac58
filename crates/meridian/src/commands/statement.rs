//! `meridian statement`

use std::io::{self, Write};

use api::{Columns, StatementJson, postings_csv};
use client::{Client, ReadError};
use ledger::{AccountId, Line, Rest};
use service::{PAGE_MAX, StatementPage, StatementQuery};
use wire::text;

use super::feed::table;
use super::lookup::report_read_error;
use crate::arguments::{ClientArgs, SpanArgs};
use crate::report::Report;
use crate::runtime::block_on;
use crate::search::SearchArgs;

const AFTER_HELP: &str = "\
Examples:
  meridian statement 12 --cluster lab/lab.json --member 7 --limit 20
  meridian statement 12 --cluster lab/lab.json --after-cutoff 2 --through-cutoff 3 --csv > day.csv
  meridian statement 12 --cluster lab/lab.json --from 2026-01-01T00:00:00Z --to 2026-01-02T00:00:00Z
  meridian statement 12 --cluster lab/lab.json --after-cutoff 2 --reference INV-2026";

/// Show an account's postings with their running balances, newest first
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The account's number
    #[arg(value_parser = text::account)]
    account: AccountId,
    /// Show only the postings after this cut-off
    #[arg(long, value_name = "N")]
    after_cutoff: Option<u64>,
    /// Show only the postings up to and including this cut-off
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    through_cutoff: Option<u64>,
    #[command(flatten)]
    span: SpanArgs,
    #[command(flatten)]
    search: SearchArgs,
    /// Continue from the cursor that an earlier run with the same options printed
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Stop after this many postings. A search stops after the page that reaches so many matches
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    limit: u64,
    // CSV suits a spreadsheet or a script, so use it for those. It is off because a table is easier
    // to read. There is no gain to measure. It has no journal entry.
    /// Print CSV in place of the table
    #[arg(long)]
    csv: bool,
    // `Columns` says why this is off, and when to turn it on.
    /// Add the columns step, leg, reference, return_id and code to the CSV
    #[arg(long, requires = "csv")]
    all_columns: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<Report> {
    let cutoffs = [args.after_cutoff, args.through_cutoff].map(Option::unwrap_or_default);
    let (span, cursor) = (args.span.span()?, args.cursor.unwrap_or_default());
    let query = wire::statement_query(args.account, cutoffs, span, cursor, args.limit)?;
    let statement =
        match block_on(read_pages(args.client.client()?, query, args.limit, &args.search))? {
            Ok(statement) => statement,
            // With --csv, stdout is probably redirected to a file, so the error must go to stderr.
            Err(error) if args.csv => return Ok(report_read_error(error).could_not_run()),
            Err(error) => return Ok(report_read_error(error)),
        };
    let mut ending = match &statement.rest {
        Rest::From(cursor) => format!("There may be more. Continue with --cursor {}", cursor.0),
        Rest::OpeningBalance(balance) => format!("Opening balance: {}", balance.0),
    };
    if args.search.is_on() {
        ending = format!("Matching postings: {}. {ending}", statement.postings.len());
    }
    if span.to.is_some() && !statement.is_final {
        ending += "\nThe end of this period has not come yet, so it may get more postings";
    }
    let text = if args.csv {
        // Without this line, a statement that was cut short would pass for a whole one.
        if let Err(error) = writeln!(io::stderr(), "{ending}")
            && error.kind() != io::ErrorKind::BrokenPipe
        {
            anyhow::bail!("cannot write to stderr: {error}");
        }
        postings_csv(&statement.postings, args.all_columns.then_some(Columns::All))
    } else {
        table(&statement.postings) + &ending
    };
    Ok(Report::new(&StatementJson::from(&statement), text))
}

/// Joins pages into one of up to `limit` postings.
async fn read_pages(
    client: Client,
    mut query: StatementQuery,
    limit: u64,
    search: &SearchArgs,
) -> Result<StatementPage, ReadError> {
    let mut postings = Vec::new();
    loop {
        if search.is_on() {
            query.limit = PAGE_MAX;
        }
        let page = client.statement(query.clone()).await?;
        let is_wanted = |it: &Line| search.matches(it.detail.as_ref().map(|it| &it.reference));
        postings.extend(page.postings.into_iter().filter(is_wanted));
        match (page.rest, limit.saturating_sub(postings.len() as u64)) {
            (Rest::From(cursor), remaining @ 1..) => {
                (query.cursor, query.limit) = (cursor, remaining.min(PAGE_MAX.into()) as u16);
            }
            (rest, _) => return Ok(StatementPage { postings, rest, is_final: page.is_final }),
        }
    }
}
