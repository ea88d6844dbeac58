//! Checks a seal against its signer, the seals before it, and the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use client::Client;
use config::DocumentVerifier;
use model::{CutoffNumber, MemberId};

use crate::feeds::{Feeds, Reading, Spans};
use crate::{Contents, Differences, Progress, Seal, audit};

pub struct Check<'a> {
    pub seal: &'a Seal,
    pub signer: &'a DocumentVerifier,
    /// Any number of the seals just before it, in any order. The chain vouches for them, whoever signed.
    pub earlier: &'a [Seal],
    /// The caller, if that is a member. It can check only its own postings.
    pub member: Option<MemberId>,
    /// Where cursors are kept from one check to the next.
    pub cursors: Option<&'a Path>,
}

/// The error is [`Differences`] if a seal does not hold.
pub async fn check(client: &Client, what: Check<'_>, progress: Progress<'_>) -> Result<()> {
    let Check { seal, signer, earlier, member, cursors } = what;
    let cutoff = seal.contents.cutoff;
    if !seal.is_signed_by(signer) {
        let signer = signer.file.display();
        bail!(Differences::one(format!(
            "seal {cutoff} has been altered, or was not signed with {signer}"
        )));
    }
    let chain = chain(&seal.contents, earlier)?;
    let Some(report) = client.cutoff(Some(CutoffNumber(cutoff))).await? else {
        bail!(Differences::one(format!("the ledger has no cut-off {cutoff}")));
    };
    let (members, marks) = match member {
        Some(member) => (BTreeSet::from([member]), None),
        None => {
            let sealed = chain.iter().flat_map(|it| it.members.keys());
            let members = sealed.chain(report.positions.keys()).copied().collect();
            (members, Some(audit::marks(client, cutoff).await?))
        }
    };
    let spans = Spans(chain.iter().map(|it| it.periods()).collect());
    let feeds = Feeds { client, spans, cursors, progress };
    let readings = feeds.read(members.into_iter(), ()).await?;
    let mut differences = compare_postings(&chain, &readings);
    let differs =
        |it: &&&Contents| marks.as_ref().is_some_and(|all| all.get(&it.cutoff) != Some(&it.audit));
    if let Some(Contents { cutoff, audit, .. }) = chain.iter().find(differs) {
        let through = audit.through;
        let line = format!(
            "the audit log through entry {through}, or a cut-off in it, differs from seal {cutoff}"
        );
        differences.lines.push(line);
    }
    differences.require_none()?;
    feeds.save_cursors(&readings)
}

/// The seals, oldest first. The last may be among the earlier ones too, as a shell's `*` would have it.
pub(crate) fn chain<'a>(last: &'a Contents, earlier: &'a [Seal]) -> Result<Vec<&'a Contents>> {
    let mut chain = Vec::from_iter(earlier.iter().map(|it| &it.contents).chain([last]));
    chain.sort_by_key(|it| it.cutoff);
    chain.dedup();
    let newest = chain[chain.len() - 1];
    ensure!(newest == last, "seal {} is not before seal {}", newest.cutoff, last.cutoff);
    for &[before, after] in chain.array_windows() {
        let (from, to) = (before.cutoff, after.cutoff);
        ensure!(to - from <= 1, "the chain has a gap between seals {from} and {to}");
        let line = format!("seal {to} does not follow this seal {from}");
        ensure!(after.previous == Some(before.hash()), Differences::one(line));
    }
    Ok(chain)
}

/// A member that a seal lacks must have no postings in its period.
pub(crate) fn compare_postings<T>(
    chain: &[&Contents],
    readings: &BTreeMap<MemberId, Reading<T>>,
) -> Differences {
    let mut differences = Differences::none();
    for (&member, reading) in readings {
        for (Contents { cutoff, members, .. }, &found) in chain.iter().zip(&reading.hashes) {
            if members.get(&member).copied().unwrap_or_default() != found {
                differences.of_member(
                    member,
                    format!("the postings of member {member} differ from seal {cutoff}"),
                );
            }
        }
    }
    differences
}
