//! `meridian audit`

use api::office_json;
use client::{Client, OfficeError};
use ledger::{AuditEntry, Deed};

use super::block_on;
use crate::arguments::ClientArgs;
use crate::orders::came_to_nothing;
use crate::report::Report;

/// Read the audit log: who opened or changed what, and who took each cut-off
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian audit --after 120 --cluster lab/lab.json")]
pub struct Args {
    /// Start after the entry with this number
    #[arg(long, value_name = "N", default_value_t = 0)]
    after: u64,
    /// Stop after this many entries [default: at the end]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { after, limit, client }: Args) -> anyhow::Result<Report> {
    Ok(match block_on(read(&client.client()?, after, limit.unwrap_or(usize::MAX)))? {
        Ok(entries) => Report::new(
            &office_json::audit_page(&entries, after),
            entries.iter().map(line).collect::<String>(),
        ),
        Err(error) => came_to_nothing(&error),
    })
}

async fn read(client: &Client, after: u64, limit: usize) -> Result<Vec<AuditEntry>, OfficeError> {
    let mut entries = Vec::new();
    while entries.len() < limit {
        let page = client.audit_log(after + entries.len() as u64).await?;
        if page.is_empty() {
            break;
        }
        entries.extend(page);
    }
    entries.truncate(limit);
    Ok(entries)
}

fn line(&AuditEntry { number, signature, deed }: &AuditEntry) -> String {
    let what = match deed {
        Deed::Changed { change, refusal: None, .. } => change.to_string(),
        Deed::Changed { change, refusal: Some(reason), .. } => format!("{change} (refused: {reason})"),
        Deed::CutOff { cutoff, .. } => format!("take cut-off {cutoff}"),
        Deed::Opened { count: 1, lowest, .. } => format!("open account {lowest}"),
        Deed::Opened { count, lowest, highest } => {
            format!("open {count} accounts between {lowest} and {highest}")
        }
    };
    format!("{number:>6}  {}  {:<12}  {what}\n", office_json::time(signature.at_unix_ms), signature.operator)
}
