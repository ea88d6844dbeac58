//! `meridian backup`

use std::num::{NonZeroU16, NonZeroU64};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use backup::{Checked, Contents, Defect, Folder, Manifest, Options, Taken};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use config::Site;
use serde_json::{Value, json};

use crate::arguments::ClusterArgs;
use crate::progress::Progress;
use crate::report::Report;

const AFTER_HELP: &str = "\
A backup holds every transfer that was acknowledged before it began, and never half of one. It also holds the
cluster's placement key, so guard it as you do a node's disk. `meridian restore` makes a cluster of it.

Example:
  meridian backup take --to /backups/prod --cluster cluster.json
  meridian backup check /backups/prod";

/// Back the whole ledger up while it serves, and check backups offline
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add a backup to a folder, copying only what is new since its last; if interrupted, run it
    /// again
    #[command(after_help = AFTER_HELP)]
    Take(Take),
    /// Name the backups in a folder
    #[command(after_help = AFTER_HELP)]
    List {
        #[arg(value_name = "DIR")]
        folder: PathBuf,
    },
    /// Read a backup through, with no cluster, and prove that a sound ledger can be restored from
    /// it
    #[command(after_help = AFTER_HELP)]
    Check {
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        #[command(flatten)]
        which: Which,
    },
}

#[derive(clap::Args)]
struct Take {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The folder of this ledger's backups
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// Copy everything, so that this backup needs none of the earlier ones
    #[arg(long)]
    full: bool,
    /// The most megabytes a second to read, from all nodes together [default: 20]
    #[arg(long, value_name = "N")]
    mb_per_s: Option<NonZeroU16>,
    /// Call only the nodes of this site
    #[arg(long, value_parser = PossibleValuesParser::new(["a", "b"]).try_map(|name| name.parse::<Site>()))]
    site: Option<Site>,
    /// How long to keep trying while no node obliges
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u16,
}

#[derive(clap::Args)]
pub struct Which {
    /// The backup's number [default: the newest]
    #[arg(long, value_name = "N")]
    backup: Option<u32>,
}

impl Which {
    /// Checks the backup, and goes on with it if it is sound. If not, the answer is no.
    pub fn if_sound(
        &self,
        folder: &Folder,
        then: impl FnOnce(Checked, backup::Progress) -> Result<Report>,
    ) -> Result<Report> {
        let (number, progress) = (folder.choose(self.backup)?, Progress::start());
        let show = |line: &str| progress.show(line);
        match folder.check(number, &show) {
            Ok(checked) => then(checked, &show),
            Err(error) => {
                let defect @ Defect { path, what } = &error.downcast()?;
                let json =
                    json!({ "backup": number, "sound": false, "file": path, "defect": what });
                Ok(Report::new(&json, format!("Backup {number} cannot be restored.\n  {defect}"))
                    .answer(false))
            }
        }
    }
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::Take(args) => take(args),
        Action::List { folder } => list(&Folder::new(&folder)),
        Action::Check { folder, which } => which.if_sound(&Folder::new(&folder), |checked, _| {
            let (json, text) = describe(&checked);
            Ok(Report::new(&json, text))
        }),
    }
}

fn take(Take { cluster, to, full, mb_per_s, site, timeout }: Take) -> Result<Report> {
    let million = 1_000_000.try_into()?;
    let bytes_per_second = mb_per_s
        .map_or(backup::BYTES_PER_SECOND, |it| NonZeroU64::from(it).saturating_mul(million));
    let options =
        Options { full, bytes_per_second, site, patience: Duration::from_secs(timeout.into()) };
    let (started, progress) = (Instant::now(), Progress::start());
    let Taken { manifest, began_afresh } =
        backup::take(&cluster.load()?, &Folder::new(&to), options, &|line| progress.show(line))?;
    let (seconds, mut json) = (started.elapsed().as_millis() as f64 / 1e3, summary(&manifest));
    let mut text = format!(
        "Took backup {} in {seconds:.1} s: {}.\nIt holds all that was acknowledged before {}.\n",
        manifest.number,
        size(&manifest),
        manifest.begun_at
    );
    text.extend(
        began_afresh.iter().map(|why| format!("It could not build on the last one: {why}\n")),
    );
    (json["seconds"], json["began_afresh"]) = (seconds.into(), began_afresh.into());
    Ok(Report::new(&json, text))
}

fn list(folder: &Folder) -> Result<Report> {
    let row = |number| match folder.manifest(number) {
        Ok(manifest) => (
            summary(&manifest),
            format!("{number:>6}  {}  {}\n", manifest.begun_at, size(&manifest)),
        ),
        Err(defect) => {
            (json!({ "backup": number, "defect": defect.what }), format!("{number:>6}  {defect}\n"))
        }
    };
    let (json, rows): (Vec<_>, String) = folder.numbers()?.into_iter().map(row).unzip();
    Ok(Report::new(&json, if json.is_empty() { "There is no backup.".into() } else { rows }))
}

pub fn describe(Checked { manifest, contents, .. }: &Checked) -> (Value, String) {
    let Contents {
        accounts,
        transfers,
        finished_after_the_cut,
        postings,
        cutoffs,
        audit_entries,
        revocations,
    } = contents;
    let mut json = summary(manifest);
    (json["sound"], json["contents"]) = (true.into(), json!(contents));
    let text = format!(
        "\
Backup {} is sound. It holds all that was acknowledged before {}:
  {accounts} accounts, whose balances follow from {postings} postings and add up to zero
  {transfers} decided transfers, of which {finished_after_the_cut} were in flight at the cut
  {cutoffs} cut-offs, {audit_entries} entries of the audit log, {revocations} revoked certificates
",
        manifest.number, manifest.begun_at
    );
    (json, text)
}

fn summary(manifest: &Manifest) -> Value {
    json!({
        "backup": manifest.number,
        "cluster": manifest.cluster,
        "begun_at": manifest.begun_at,
        "builds_on": manifest.builds_on(),
        "bytes": manifest.bytes(),
        "new_bytes": manifest.new_bytes(),
    })
}

fn size(manifest: &Manifest) -> String {
    let [all, new] = [manifest.bytes(), manifest.new_bytes()].map(|bytes| bytes as f64 / 1e6);
    match manifest.builds_on().first() {
        None => format!("{all:.1} MB, full"),
        Some(first) => format!("{new:.1} MB new, {all:.1} MB with the backups since {first}"),
    }
}
