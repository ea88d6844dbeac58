//! Chains the audit log from its first entry, with each cut-off after its own entry.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;

use anyhow::{Context, Result};
use client::Client;
use futures_util::TryStreamExt;
use model::{AuditAction, CutoffNumber};

use crate::document::AuditMark;

/// The chain as it stands at each cut-off up to `last`, by number. It has none that the log lacks.
pub async fn marks(client: &Client, last: u64) -> Result<BTreeMap<u64, AuditMark>> {
    let (mut mark, mut marks, mut reports) =
        (AuditMark::default(), BTreeMap::new(), VecDeque::new());
    let mut pages = pin!(client.rest_of_audit_log(0));
    while let Some(page) = pages.try_next().await? {
        for entry in page {
            mark.through = entry.number;
            mark.hash.add_audit_entry(&entry)?;
            let AuditAction::CutOff { cutoff, .. } = entry.action else { continue };
            if reports.is_empty() {
                reports = client.cutoffs(CutoffNumber(cutoff.0.saturating_sub(1))).await?.into();
            }
            mark.hash
                .add_cutoff(&reports.pop_front().context("a cut-off of the audit log is missing")?);
            marks.insert(cutoff.0, mark);
            if cutoff.0 >= last {
                return Ok(marks);
            }
        }
    }
    Ok(marks)
}
