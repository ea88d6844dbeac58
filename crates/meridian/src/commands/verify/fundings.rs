//! Finds the fundings that have a transfer's ID. Rules 1 allowed those, and a switch to rules 2 or 3 could
//! answer `conflict` for one that was made. The books balance all the same, so this is no part of the verdict.

use anyhow::Result;
use client::{Client, Options};
use ledger::{AuditAction, Change, Rules};
use service::Caller;

use crate::report::remark;
use crate::runtime::block_on;

/// Returns their IDs, or `None` if it could not look.
pub(super) fn warn_of_shared_ids(cluster: &config::Cluster) -> Result<Option<Vec<String>>> {
    let found = block_on(shared_ids(cluster))?.inspect_err(|why| {
        remark(format!("warning: the IDs of early fundings were not checked; {why}"))
    });
    for id in found.iter().flatten() {
        remark(format!(
            "warning: the funding {id} has a transfer's ID, and may have been answered `conflict`; \
             check in `meridian audit` that it was not made again"
        ));
    }
    Ok(found.ok())
}

async fn shared_ids(cluster: &config::Cluster) -> Result<Vec<String>> {
    let client = Client::first_contact(cluster, Caller::Operator, Options::default())?;
    let (mut shared, mut read) = (Vec::new(), 0);
    loop {
        let page = client.audit_log(read).await?;
        if page.is_empty() {
            return Ok(shared);
        }
        read += page.len() as u64;
        for entry in page {
            match entry.action {
                AuditAction::Changed { id, change: Change::Fund(..), refusal: None } => {
                    shared.extend(client.look_up_payment(id).await?.map(|_| wire::text::of_id(id)));
                }
                AuditAction::Changed { .. }
                | AuditAction::CutOff { .. }
                | AuditAction::Opened(_) => {}
                AuditAction::Upgraded { rules } if rules < Rules::OVERSIGHT => {}
                // Every other entry is from those rules on, under which each funding reserves its ID.
                _ => return Ok(shared),
            }
        }
    }
}
