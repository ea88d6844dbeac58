//! Makes a cut-off's seal, and its sums by counterparty.
//!
//! Invariant: a seal's file is written last, and is never replaced. One that has been sent out cannot be
//! taken back.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use client::Client;
use config::{DocumentSigner, DocumentVerifier};
use model::CutoffNumber;

use crate::counterparties::{self, Payees};
use crate::feeds::{Feeds, Spans};
use crate::{Contents, Differences, Progress, Seal, audit, check};

pub struct Make<'a> {
    pub cutoff: u64,
    pub directory: &'a Path,
    /// Whether the chain begins here, although earlier cut-offs have been taken.
    pub is_first: bool,
    pub signer: &'a DocumentSigner,
    /// Who else may have signed the seals in the directory.
    pub other_signers: &'a [DocumentVerifier],
}

pub struct Made {
    pub seal: Seal,
    pub file: PathBuf,
    pub counterparties: PathBuf,
    /// Whether the same seal was there already.
    pub replayed: bool,
}

impl Make<'_> {
    fn file(&self, cutoff: u64) -> PathBuf {
        self.directory.join(format!("{cutoff}.json"))
    }

    /// A new seal vouches for the one before it, so no seal is used until its own signature has been checked.
    fn load(&self, cutoff: u64) -> Result<Option<Seal>> {
        let file = self.file(cutoff);
        let Some(seal) = fs_err::exists(&file)?.then(|| Seal::load(&file)).transpose()? else {
            return Ok(None);
        };
        ensure!(
            seal.contents.cutoff == cutoff,
            "{} is the seal of another cut-off",
            file.display()
        );
        let mut signers = [&self.signer.verifier].into_iter().chain(self.other_signers);
        let line = format!(
            "{} has been altered, or was signed with a certificate that this host lacks. Give that certificate \
             with --signer, or get the seal back from someone to whom it was sent",
            file.display()
        );
        ensure!(signers.any(|it| seal.is_signed_by(it)), Differences::one(line));
        Ok(Some(seal))
    }

    fn previous(&self, existing: Option<&Seal>) -> Result<Option<Contents>> {
        if self.is_first {
            if let Some(earlier) = (1..self.cutoff).map(|it| self.file(it)).find(|it| it.exists()) {
                bail!("the chain has begun with {}, so leave out --first", earlier.display());
            }
        } else if self.cutoff > 1 && existing.is_none_or(|it| it.contents.previous.is_some()) {
            let previous = self.load(self.cutoff - 1)?.with_context(|| {
                format!(
                    "the chain would have a gap, because {} is missing. Make that seal first, or give \
                     --first if this ledger has never been sealed",
                    self.file(self.cutoff - 1).display()
                )
            })?;
            return Ok(Some(previous.contents));
        }
        Ok(None)
    }
}

/// The error is [`Differences`] if the ledger contradicts itself or a seal in the directory.
pub async fn make(client: &Client, what: Make<'_>, progress: Progress<'_>) -> Result<Made> {
    loop {
        if let Some(made) = attempt(client, &what, progress).await? {
            return Ok(made);
        }
    }
}

/// Returns `None` if another run has written the seal meanwhile. The next attempt then compares that with the ledger.
async fn attempt(client: &Client, what: &Make<'_>, progress: Progress<'_>) -> Result<Option<Made>> {
    let Make { cutoff, directory, signer, .. } = *what;
    let report = client.cutoff(Some(CutoffNumber(cutoff))).await?;
    let report = report.with_context(|| format!("there is no cut-off {cutoff}"))?;
    let existing = what.load(cutoff)?;
    let previous = what.previous(existing.as_ref())?;
    let marks = audit::marks(client, cutoff).await?;
    let is_lost = |it: &&Contents| marks.get(&it.cutoff) != Some(&it.audit);
    if let Some(lost) = previous.iter().chain(existing.iter().map(|it| &it.contents)).find(is_lost)
    {
        let line = format!(
            "{} does not hold, because this ledger has another cut-off {} or another audit log before it. \
             If a restore or a recovery has lost that cut-off, move its seal and the later ones away, and \
             make them again",
            what.file(lost.cutoff).display(),
            lost.cutoff
        );
        bail!(Differences::one(line));
    }
    let mut contents = Contents {
        ledger: existing.as_ref().map_or(client.ledger().id(), |it| it.contents.ledger),
        cutoff,
        previous: previous.as_ref().map(Contents::hash),
        members: Default::default(),
        audit: *marks.get(&cutoff).context("the audit log lacks the cut-off")?,
    };
    let members = || report.positions.keys().copied();
    let feeds = Feeds {
        client,
        spans: Spans(vec![contents.periods()]),
        cursors: Some(directory),
        progress,
    };
    let readings = feeds.read(members(), Payees::new(client, members()).await?).await?;
    contents.members = readings.iter().map(|(&member, it)| (member, it.hashes[0])).collect();
    let csv =
        counterparties::csv(readings.iter().map(|(&member, it)| (member, &it.tally)), &report)?;

    let (file, replayed) = (what.file(cutoff), existing.is_some());
    if let Some(Seal { contents: sealed, .. }) = &existing {
        check::compare_postings(&[sealed], &readings).require_none()?;
        let line = format!("{} does not follow the seal before it", file.display());
        ensure!(*sealed == contents, Differences::one(line));
    }
    let counterparties = directory.join(format!("{cutoff}-counterparties.csv"));
    config::save_public(&counterparties, &csv)?;
    feeds.save_cursors(&readings)?;
    let seal = existing.map_or_else(|| Seal::sign(contents, signer), Ok)?;
    Ok((replayed || seal.create(&file)?).then_some(Made { seal, file, counterparties, replayed }))
}
