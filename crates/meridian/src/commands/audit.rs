//! `meridian audit`

use api::{admin_json, audit_json};
use client::{AdminError, Client};
use ledger::{Approval, AuditEntry};

use crate::admin_op::report_admin_error;
use crate::arguments::ClientArgs;
use crate::report::Report;
use crate::runtime::block_on;

/// Read the audit log, which records every act of an operator
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian audit --after 120 --cluster lab/lab.json")]
pub struct Args {
    /// Start after the entry with this number
    #[arg(long, value_name = "N", default_value_t = 0)]
    after: u64,
    /// Stop after this many entries [default: read to the end]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { after, limit, client }: Args) -> anyhow::Result<Report> {
    Ok(match block_on(read(&client.client()?, after, limit.unwrap_or(usize::MAX)))? {
        Ok(entries) => Report::new(
            &audit_json::page(&entries, after),
            entries.iter().map(line).collect::<String>(),
        ),
        Err(error) => report_admin_error(&error),
    })
}

async fn read(client: &Client, after: u64, limit: usize) -> Result<Vec<AuditEntry>, AdminError> {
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

fn line(AuditEntry { number, attribution, action, approval, .. }: &AuditEntry) -> String {
    let mut what = audit_json::describe(action);
    if let Some(Approval { proposal, proposed_by, approved_by, .. }) = approval {
        what += &format!(" [proposal {proposal} by {proposed_by}, approved by {approved_by}]");
    }
    format!(
        "{number:>6}  {}  {:<12}  {what}\n",
        admin_json::time(attribution.at_unix_ms),
        attribution.operator
    )
}
