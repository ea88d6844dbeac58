//! `meridian seal`

use std::path::{Path, PathBuf};

use anyhow::Result;
use client::{AdminError, CallError, Client, ReadError};
use config::{DocumentSigner, DocumentVerifier};
use seal::{Check, Differences, Made, Make, Seal};
use serde_json::json;
use service::Caller;

use crate::arguments::ClientArgs;
use crate::progress::Progress;
use crate::report::Report;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  meridian seal make 1 --dir seals --cluster lab/lab.json
  meridian seal check seals/1.json --signer lab/operator/operator.pem --member 7 --cluster lab/lab.json

Exit status: 0 the seal is made, or holds; 1 something differs from a seal;
2 the command could not run, as when the chain has a gap.";

/// One call without an answer would end hours of reading.
const TIMEOUT_MIN: u16 = 60;

/// Seal a cut-off's postings and the audit log, so that a later change shows, or check a seal
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the signed seal N.json, and the sums between members as N-counterparties.csv
    #[command(after_help = EXAMPLE)]
    Make {
        /// The cut-off's number
        #[arg(value_parser = clap::value_parser!(u64).range(1..))]
        cutoff: u64,
        /// The directory of the seals
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
        /// Begin the chain with this cut-off. Its seal covers all the earlier periods too
        #[arg(long)]
        first: bool,
        /// The certificate of the operator who made the seal before, if this host has no copy of it
        #[arg(long, value_name = "FILE")]
        signer: Vec<PathBuf>,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Compare a seal with the ledger. With --member, only with that member's own feed
    #[command(after_help = EXAMPLE)]
    Check {
        #[arg(value_name = "SEAL.json")]
        seal: PathBuf,
        /// The certificate of the operator who made it
        #[arg(long, value_name = "FILE")]
        signer: PathBuf,
        /// The seal before it, or several. Their periods are checked too
        #[arg(long, value_name = "SEAL.json", num_args = 1..)]
        previous: Vec<PathBuf>,
        /// Keep cursors in this directory, so that the next check need not read from the beginning
        #[arg(long, value_name = "DIR")]
        cursors: Option<PathBuf>,
        #[command(flatten)]
        client: ClientArgs,
    },
}

pub fn run(Args { action }: Args) -> Result<Report> {
    let report = match action {
        Action::Make { cutoff, dir, first, signer, client } => {
            make(cutoff, &dir, first, &signer, client)
        }
        Action::Check { seal, signer, previous, cursors, client } => {
            check(&seal, &signer, &previous, cursors.as_deref(), client)
        }
    };
    report.or_else(report_error)
}

fn make(
    cutoff: u64,
    directory: &Path,
    is_first: bool,
    signers: &[PathBuf],
    args: ClientArgs,
) -> Result<Report> {
    anyhow::ensure!(args.member().is_none(), "only an operator makes seals; leave out --member");
    let cluster = args.cluster()?;
    let signer = &DocumentSigner::load(cluster.credentials(Caller::Operator)?)?;
    let named = signers.iter().map(|file| DocumentVerifier::load(file));
    let other_signers =
        &named.chain(cluster.operators_certificates().map(Ok)).collect::<Result<Vec<_>, _>>()?;
    let what = Make { cutoff, directory, is_first, signer, other_signers };
    let Made { seal, file, counterparties, replayed } =
        read(args, async |client, progress| seal::make(client, what, progress).await)?;
    let (hash, again) =
        (seal.contents.hash(), if replayed { " (it was there already)" } else { "" });
    let text = format!(
        "Seal {cutoff} is in {}{again}, and the sums by counterparty are in {}.\nIts hash is {hash}.\n\
         Send the seal to every member and to your supervisor, or it proves nothing.",
        file.display(),
        counterparties.display()
    );
    let json = json!({
        "cutoff": cutoff.to_string(), "hash": hash, "seal": file, "counterparties": counterparties, "replayed": replayed,
    });
    Ok(Report::new(&json, text))
}

fn check(
    file: &Path,
    signer: &Path,
    previous: &[PathBuf],
    cursors: Option<&Path>,
    args: ClientArgs,
) -> Result<Report> {
    let (seal, signer, member) =
        (&Seal::load(file)?, &DocumentVerifier::load(signer)?, args.member());
    let earlier = &previous.iter().map(|it| Seal::load(it)).collect::<Result<Vec<_>>>()?;
    let what = Check { seal, signer, earlier, member, cursors };
    read(args, async |client, progress| seal::check(client, what, progress).await)?;
    let (cutoff, hash) = (seal.contents.cutoff, seal.contents.hash());
    let oldest = earlier.iter().map(|it| it.contents.cutoff).fold(cutoff, u64::min);
    let seals = if oldest < cutoff {
        format!("Seals {oldest} to {cutoff} hold")
    } else {
        format!("Seal {cutoff} holds")
    };
    let scope = member.map_or("every member's postings and the audit log".into(), |it| {
        format!("the postings of member {it}")
    });
    let json = json!({ "holds": true, "cutoff": cutoff.to_string(), "hash": hash });
    Ok(Report::new(&json, format!("{seals} for {scope}.\nThe hash of seal {cutoff} is {hash}.")))
}

fn read<T>(
    args: ClientArgs,
    work: impl AsyncFnOnce(&Client, seal::Progress) -> Result<T>,
) -> Result<T> {
    let (client, progress) =
        (args.with_timeout_of_at_least(TIMEOUT_MIN).client()?, Progress::start());
    block_on(work(&client, &|count| progress.show(&format!("{count} postings read"))))?
}

fn report_error(error: anyhow::Error) -> Result<Report> {
    if let Some(found @ Differences { members, .. }) = error.downcast_ref() {
        let message = found.to_string();
        let json = json!({ "holds": false, "reason": "seal_differs", "members": members, "message": message });
        return Ok(Report::new(&json, message).answer(false));
    }
    match (error.downcast_ref(), error.downcast_ref(), error.downcast_ref()) {
        (Some(&CallError::LedgerChanged(change)), ..)
        | (_, Some(&ReadError::LedgerChanged(change)), _)
        | (.., Some(&AdminError::LedgerChanged(change))) => Ok(Report::ledger_changed(change)),
        (.., Some(AdminError::Forbidden)) => {
            Err(error.context("a member checks its own part, with --member"))
        }
        _ => Err(error),
    }
}
