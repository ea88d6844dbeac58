//! `meridian backup`

use std::num::{NonZeroU16, NonZeroU64};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use backup::host_records::LatestBackup;
use backup::{BackupDirectory, Checked, Contents, Defect, Manifest, Options, Taken, Trust};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use config::{Certificate, Cluster, DocumentVerifier, Loss, Site};
use serde_json::{Value, json};
use service::Caller;

use crate::arguments::ClusterArgs;
use crate::policy::Answers;
use crate::progress::Progress;
use crate::report::{Report, remark};

const AFTER_HELP: &str = "\
A backup contains every transfer that was acknowledged before the backup began, and never one leg
without the other. It also contains the cluster's placement key, so protect it as you would a node's
disk. The operator who takes it signs it, and it is accepted only with that operator's certificate.
`meridian restore` creates a new cluster from a backup.

Example:
  meridian backup take --to /backups/prod --cluster cluster.json
  meridian backup check /backups/prod --cluster cluster.json";

/// Back up the ledger while it is running, and check backups offline
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take a backup, copying only what is new since the previous one in the directory. If it is
    /// interrupted, run it again. It exits with 1 if the ledger has lost what an earlier backup has
    #[command(after_help = AFTER_HELP)]
    Take(Take),
    /// List the backups in a directory
    #[command(after_help = AFTER_HELP)]
    List {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
    /// Read a whole backup and check that a consistent ledger can be restored from it. This needs
    /// no running cluster. If one runs, it is told the newest backup's result, for its alerts
    #[command(after_help = AFTER_HELP)]
    Check {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        #[command(flatten)]
        which: BackupChoice,
        /// The cluster file, one of whose operators must have signed the backup
        #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
        cluster: Option<PathBuf>,
    },
    /// Make an object that every object store has lost, and upload it
    #[command(
        after_help = "Example:\n  meridian backup upload /backups/prod --object v1/LEDGER/003/000000001/000000001234"
    )]
    Upload {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The object's name, as `meridian status` gives it
        #[arg(long, value_name = "NAME")]
        object: String,
        #[command(flatten)]
        which: BackupChoice,
        /// The cluster file, which names the stores
        #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
        cluster: PathBuf,
    },
    /// Give a stopped node the old history that it has yet to copy, if no other node has it any more.
    /// Run this on the node's machine. It is safe to repeat
    #[command(
        after_help = "Example:\n  meridian backup fill /backups/prod --data /var/lib/meridian --signer operator.pem"
    )]
    Fill {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The node's data directory
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        #[command(flatten)]
        which: BackupChoice,
        /// The cluster file, one of whose operators must have signed the backup
        #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
        cluster: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Take {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The directory that holds this ledger's backups
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    // A full backup frees the next ones from a damaged or long chain. It is off because it copies
    // the whole history: 782 MB in 39.3 s in one drill, where the incremental one took 296 MB and
    // 15.3 s. Use it after damage, or before deleting old backups. See
    // journal/decisions/72-backup-is-the-archive-and-a-consistent-cut.md.
    /// Take a full backup, which does not depend on any earlier one
    #[arg(long)]
    full: bool,
    /// Read at most this many megabytes a second, from all nodes together [default: 20]
    #[arg(long, value_name = "N")]
    mb_per_s: Option<NonZeroU16>,
    /// Read only from the nodes of this site
    #[arg(long, value_parser = PossibleValuesParser::new(["a", "b"]).try_map(|name| name.parse::<Site>()))]
    site: Option<Site>,
    /// How long to keep retrying while no node can serve the backup
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u16,
}

#[derive(clap::Args)]
pub struct BackupChoice {
    /// The backup's number [default: the newest]
    #[arg(long, value_name = "N")]
    pub backup: Option<u32>,
    /// The certificate of the operator who took the backup [default: your own, or another
    /// operator's that this host has and that the running cluster has not revoked]
    #[arg(long, value_name = "FILE")]
    signer: Option<PathBuf>,
    // This makes a backup usable without its signer's certificate. It is off because a forged
    // backup could then create money. Use it only if that certificate is lost, and nobody else
    // could write to the backup. There is no gain to measure. See
    // journal/bugs/security-7-a-forged-backup-is-restored.md.
    /// Do not check the signature, because that certificate is lost. A forged backup then passes
    #[arg(long, conflicts_with = "signer")]
    any_signer: bool,
    /// Your own certificate is this operator's, in the `operator` directory next to the cluster file
    #[arg(long = "as", env = "MERIDIAN_OPERATOR", value_name = "NAME")]
    pub acting_as: Option<ledger::OperatorName>,
}

impl BackupChoice {
    fn trust(
        &self,
        directory: &BackupDirectory,
        number: u32,
        cluster_file: Option<&Path>,
    ) -> Result<Trust> {
        if self.any_signer {
            remark("warning: the signature is not checked, so a forged backup would pass");
            return Ok(Trust::Anyone);
        }
        let cluster = || -> Result<Cluster> {
            let file = cluster_file.context("there is no cluster file to take it from")?;
            Ok(Cluster::load(file)?.acting_as(self.acting_as.unwrap_or_default()))
        };
        let own =
            || -> Result<PathBuf> { Ok(cluster()?.credentials(Caller::Operator)?.cert.clone()) };
        if self.signer.is_none()
            && let Ok(cluster) = cluster()
            && let Some(colleague) = other_signer(&cluster, directory, number)
        {
            return ensure_not_revoked(&cluster, &colleague).map(|()| Trust::Signer(colleague));
        }
        let file = self.signer.clone().map_or_else(own, Ok);
        file.and_then(|file| Ok(Trust::Signer(DocumentVerifier::load(&file)?))).context(
            "give the certificate of the operator who took the backup with --signer, or \
                 --any-signer if every copy of it is lost",
        )
    }

    /// Checks the backup, and calls `then` if it is sound. A defect is reported with exit status 1.
    /// The signer is by default an operator of `cluster_file`.
    pub fn if_sound(
        &self,
        directory: &BackupDirectory,
        cluster_file: Option<&Path>,
        then: impl FnOnce(Checked, backup::Progress) -> Result<Report>,
    ) -> Result<Report> {
        let number = directory.choose(self.backup)?;
        let trust = self.trust(directory, number, cluster_file)?;
        let progress = Progress::start();
        let show = |line: &str| progress.show(line);
        match directory.check(number, &trust, &show) {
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

/// The certificate that has signed this backup, if it is an operator's that this host has, and is not
/// the one in use.
fn other_signer(
    cluster: &Cluster,
    directory: &BackupDirectory,
    number: u32,
) -> Option<DocumentVerifier> {
    let claimed = directory.manifest(number, &Trust::Anyone).ok()?.signer?;
    let signer = cluster.operators_certificate(claimed)?;
    directory.manifest(number, &Trust::Signer(signer.clone())).ok()?;
    let own = Certificate::load(&cluster.credentials(Caller::Operator).ok()?.cert);
    (!own.is_ok_and(|it| it.serial == claimed)).then_some(signer)
}

/// The thief of a revoked key could forge a backup, so the backup's own policy cannot clear its signer.
fn ensure_not_revoked(cluster: &Cluster, signer: &DocumentVerifier) -> Result<()> {
    let policy = Answers::gather(cluster, None).and_then(|it| it.merged(cluster));
    let doubt = match policy.map(|it| it.is_revoked(signer.certificate.serial)) {
        Ok(false) => return Ok(()),
        Ok(true) => "that certificate has been revoked",
        Err(_) => "no node answers to confirm that the certificate is not revoked",
    };
    bail!(
        "the backup is signed by {}, but {doubt}. If its key has never been stolen, add --signer {}",
        signer.certificate.identity,
        signer.file.display()
    )
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::Take(args) => take(args),
        Action::List { directory } => list(&BackupDirectory::new(&directory)),
        Action::Upload { directory, object, which, cluster } => {
            let directory = BackupDirectory::new(&directory);
            let number = directory.choose(which.backup)?;
            let trust = which.trust(&directory, number, Some(&cluster))?;
            directory.upload_object(number, &trust, &Cluster::load(&cluster)?, &object)?;
            Ok(Report::new(&json!({ "uploaded": object }), format!("Every store has {object}.")))
        }
        Action::Fill { directory, data, which, cluster } => {
            fill(&BackupDirectory::new(&directory), &data, &which, cluster.as_deref())
        }
        Action::Check { directory, which, cluster } => {
            check(&BackupDirectory::new(&directory), &which, cluster.as_deref())
        }
    }
}

fn fill(
    directory: &BackupDirectory,
    data: &Path,
    which: &BackupChoice,
    cluster: Option<&Path>,
) -> Result<Report> {
    let number = directory.choose(which.backup)?;
    let gaps = directory.fill_gaps(number, &which.trust(directory, number, cluster)?, data)?;
    let describe = |(ledger::PartitionId(partition), filled): &(_, Result<u64, _>)| match filled {
        Ok(bytes) => (
            json!({ "partition": partition, "filled_bytes": bytes }),
            format!("Partition {partition} has got its missing {bytes} bytes.\n"),
        ),
        Err(why) => (
            json!({ "partition": partition, "why_unfilled": format!("{why}") }),
            format!("Backup {number} cannot fill partition {partition}: {why}.\n"),
        ),
    };
    let (json, mut text): (Vec<_>, String) = gaps.iter().map(describe).unzip();
    let is_whole = gaps.iter().all(|(_, filled)| filled.is_ok());
    text.extend(
        is_whole
            .then_some("The node lacks no old history. Start it, and the others copy from it.\n"),
    );
    Ok(Report::new(&json!({ "backup": number, "gaps": json }), text).answer(is_whole))
}

/// The alert is about the newest backup of the running ledger, so no other's verdict may end it.
///
/// A failure is reported unless this host has taken a later backup. Another host's backup does not count there,
/// because it may have gone to another directory, and this directory would then have no sound backup.
fn check(directory: &BackupDirectory, which: &BackupChoice, file: Option<&Path>) -> Result<Report> {
    let cluster = file.and_then(|it| Cluster::load(it).ok());
    let cluster = cluster.map(|it| it.acting_as(which.acting_as.unwrap_or_default()));
    // A check can take longer than the time between two backups, so what is newest is settled now.
    let latest_here = cluster.as_ref().map(LatestBackup::of).transpose()?.unwrap_or_default();
    // If no node answers, none will hear the verdict either.
    let policy = cluster.as_ref().map(|it| Answers::gather(it, None)?.merged(it));
    let latest = latest_here.or_that_of(&policy.and_then(Result::ok).unwrap_or_default());
    let (newest, mut is_outdated) = (directory.choose(None)?, false);
    let report = which.if_sound(directory, file, |checked, _| {
        let (mut json, mut text) = describe(&checked);
        if cluster.is_some() {
            is_outdated = latest.is_later_than(&checked.manifest, checked.cut());
            json["later_backup_taken"] = is_outdated.into();
            text.extend(is_outdated.then_some("A later backup has been taken.\n"));
        }
        Ok(Report::new(&json, text))
    })?;
    if !is_outdated
        && which.backup.is_none_or(|it| it == newest)
        && let Some(cluster) = cluster
        && !directory.manifest(newest, &Trust::Anyone).is_ok_and(|it| it.cluster != cluster.id)
    {
        if !report.is_yes()
            && let Ok(trust) = which.trust(directory, newest, file)
            && let Some((manifest, cut)) = directory.date(newest, &trust)
            && latest_here.is_later_than(&manifest, cut)
        {
            return Ok(report);
        }
        super::verify::report_verdict(&cluster, client::Subject::Backup, report.is_yes())?;
    }
    Ok(report)
}

fn take(Take { cluster, to, full, mb_per_s, site, timeout }: Take) -> Result<Report> {
    let million = 1_000_000.try_into()?;
    let bytes_per_second = mb_per_s
        .map_or(backup::BYTES_PER_SECOND, |it| NonZeroU64::from(it).saturating_mul(million));
    let options =
        Options { full, bytes_per_second, site, timeout: Duration::from_secs(timeout.into()) };
    let (started, progress) = (Instant::now(), Progress::start());
    let cluster = cluster.load_for(service::Role::Backup)?;
    let Taken { manifest, cut, why_full, shows_a_hidden_loss, why_unreported, unlisted } =
        backup::take(&cluster, &BackupDirectory::new(&to), options, SystemTime::now(), &|line| {
            progress.show(line)
        })?;
    if let Err(error) = backup::host_records::record_backup(&cluster, cut) {
        remark(format!("warning: a recovery from this host will not know of this backup: {error}"));
    }
    let (seconds, mut json) = (started.elapsed().as_millis() as f64 / 1e3, summary(&manifest));
    let mut text = format!(
        "Took backup {} in {seconds:.1} s: {}.\nIt contains {}.\n",
        manifest.number,
        size(&manifest),
        extent(&manifest)
    );
    if shows_a_hidden_loss {
        text += "The ledger has LOST transfers that an earlier backup of it has, so its disks have gone back. Keep \
            the earlier backups, and run `meridian recover --announce-loss`.\n";
        if let Err(error) = backup::host_records::record_loss(&cluster, cluster.id, Loss::Unknown) {
            remark(format!("warning: this host has no record of the loss: {error}"));
        }
    }
    text.extend(why_full.iter().map(|why| {
        format!("This is a full backup, because the previous one could not be extended: {why}\n")
    }));
    if let Some(why) = why_unreported {
        text += &format!("No node could be told, so the backup will count as missed: {why}\n");
        json["why_unreported"] = why.into();
    }
    for why in &unlisted {
        text += &format!("The backup may not list one of this host's certificates: {why}\n");
    }
    json["unlisted"] = unlisted.into();
    (json["seconds"], json["why_full"]) = (seconds.into(), why_full.into());
    Ok(Report::new(&json, text).answer(!shows_a_hidden_loss))
}

fn list(directory: &BackupDirectory) -> Result<Report> {
    let row = |number| match directory.manifest(number, &Trust::Anyone) {
        Ok(manifest) => (
            summary(&manifest),
            format!("{number:>6}  {}  {}\n", manifest.begun_at, size(&manifest)),
        ),
        Err(defect) => {
            (json!({ "backup": number, "defect": defect.what }), format!("{number:>6}  {defect}\n"))
        }
    };
    let (json, rows): (Vec<_>, String) = directory.numbers()?.into_iter().map(row).unzip();
    Ok(Report::new(&json, if json.is_empty() { "There is no backup.".into() } else { rows }))
}

pub fn describe(Checked { manifest, contents, signer, .. }: &Checked) -> (Value, String) {
    let Contents { accounts, transfers, postings, cutoffs, audit_entries, revocations } = contents;
    let mut json = summary(manifest);
    (json["sound"], json["contents"]) = (true.into(), json!(contents));
    json["signed_by"] = json!(signer);
    let mut text = format!(
        "\
Backup {} is sound. It contains {}:
  {accounts} accounts, whose balances follow from {postings} postings and add up to zero
  {transfers} decided transfers
  {cutoffs} cut-offs, {audit_entries} audit log entries, {revocations} revoked certificates
",
        manifest.number,
        extent(manifest)
    );
    text.extend(signer.iter().map(|it| format!("Signed by {it}.\n")));
    (json, text)
}

fn extent(Manifest { begun_at, follows_a_loss, .. }: &Manifest) -> String {
    match follows_a_loss {
        false => format!("everything that was acknowledged before {begun_at}"),
        true => format!("what the ledger had at {begun_at}, which lacks acknowledged transfers"),
    }
}

fn summary(manifest: &Manifest) -> Value {
    json!({
        "backup": manifest.number,
        "cluster": manifest.cluster,
        "begun_at": manifest.begun_at,
        "follows_a_loss": manifest.follows_a_loss,
        "signer": manifest.signer,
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
