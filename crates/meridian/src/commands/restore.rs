//! `meridian restore`

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use backup::host_records::LatestBackup;
use backup::{BackupDirectory, Destination, Manifest, Restored};
use config::{BackupMark, Cluster, Origin};
use serde_json::json;

use super::backup::{BackupChoice, describe};
use super::init::{Machines, bundle_steps};
use crate::report::{Report, remark};

const AFTER_HELP: &str = "\
A MACHINE is written as for `meridian init`. Everything that the old cluster did after the backup is
lost, so stop the old cluster permanently first. Its nodes cannot join the new cluster, but they
would keep answering members. The command refuses while it can reach any of them.

Example:
  meridian restore --from /backups/prod --succeeds prod/cluster.json --dir prod2 \\
    --site-a 10.1.0.1,10.1.0.2,10.1.0.3 --site-b 10.2.0.1,10.2.0.2,10.2.0.3 --witness witness.example.com";

/// Create a new cluster from a backup
///
/// This checks the backup, and then writes the new cluster file, the nodes' certificates and their
/// data directories. It changes no machine and overwrites nothing.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The directory that holds the backups
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    #[command(flatten)]
    which: BackupChoice,
    /// The old cluster's file, with its `ca.pem` and `authority` next to it. The new cluster keeps
    /// that certificate authority, so members keep their certificates
    #[arg(long, value_name = "FILE", required_unless_present = "new_authority")]
    succeeds: Option<PathBuf>,
    // With a new authority, no old key gets through a handshake. It is off because all 140 banks
    // then need new certificates, in the middle of a disaster. Use it if the authority's key is
    // lost or stolen. There is no gain to measure. See
    // journal/decisions/73-restore-keeps-the-ca-and-changes-the-id.md.
    /// Create a new certificate authority, because the old one is lost or stolen. Every member and
    /// operator then needs a new certificate
    #[arg(long, conflicts_with = "succeeds")]
    new_authority: bool,
    // A rehearsal tests a backup while the real cluster serves. It is off because a real restore
    // must refuse then, or two ledgers would pay from the same money. Use it only for a cluster
    // that no member will call. There is no gain to measure. See
    // journal/bugs/operations-2-a-given-up-site-goes-on-settling.md and
    // journal/bugs/operations-12-a-rehearsal-has-the-real-clusters-keys.md.
    /// The new cluster is only for practice, so the old one may go on serving. It gets a
    /// certificate authority of its own, even with --succeeds
    #[arg(long)]
    rehearsal: bool,
    /// Put the old records into the object stores of this cluster file [default: those of --succeeds, and
    /// none in a rehearsal]
    #[arg(long, value_name = "FILE")]
    stores_of: Option<PathBuf>,
    /// The directory to write to
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    machines: Machines,
    /// Write data only for these nodes. The others start empty, and copy the data from their peers
    /// [default: all nodes]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    fill: Vec<String>,
    /// Old nodes that you know to be stopped for good, although their addresses do not show it
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    stopped: Vec<String>,
}

pub fn run(
    Args { from, which, succeeds, rehearsal, stores_of, dir, machines, fill, stopped, .. }: Args,
) -> Result<Report> {
    let predecessor = succeeds.as_deref().map(Cluster::load).transpose()?;
    let stores_of = stores_of.as_deref().map(Cluster::load).transpose()?;
    let file = dir.join("cluster.json");
    anyhow::ensure!(!file.try_exists()?, "{} exists; restore into a new directory", file.display());
    which.if_sound(&BackupDirectory::new(&from), succeeds.as_deref(), |checked, progress| {
        let same = stores_of.as_ref().filter(|it| checked.manifest.ensure_is_of(it).is_ok());
        if let Some(old) = predecessor.as_ref().or(same).filter(|_| !rehearsal && which.backup.is_none()) {
            let Manifest { number, begun_at, .. } = &checked.manifest;
            anyhow::ensure!(
                !LatestBackup::of(old)?.is_later_than(&checked.manifest, checked.cut()),
                "this host has taken a later backup than the newest in {}, which is of {begun_at}. Look for that \
                 one, or lose what only it has with --backup {number}",
                from.display()
            );
        }
        if !rehearsal && which.backup.is_none() {
            let Manifest { number, begun_at, cluster: ledger, .. } = &checked.manifest;
            let stored = checked.stored_policy(predecessor.iter().chain(&stores_of));
            anyhow::ensure!(
                stored.policy.last_backup <= Some(BackupMark { ledger: *ledger, epoch: checked.cut().0 }),
                "the object stores know of a later backup than the newest in {}, which is of {begun_at}. Look \
                 for that one, or lose what only it has with --backup {number}",
                from.display()
            );
        }
        let (mut json, text) = describe(&checked);
        if checked.manifest.signer.is_none() && predecessor.is_none() && !rehearsal {
            remark("warning: this backup does not list the old nodes; make sure that they have stopped");
        }
        let destination = Destination {
            file: &file,
            nodes: machines.plans(),
            predecessor: predecessor.as_ref(),
            stores_of: stores_of.as_ref().or(predecessor.as_ref().filter(|_| !rehearsal)),
            fill,
            stopped,
            operator: which.acting_as.unwrap_or_default(),
            origin: if rehearsal { Origin::Rehearsal } else { Origin::Restore },
        };
        let Restored { cluster, has_made_operator, unanswered_stores } =
            checked.restore(destination, progress)?;
        warn_of_unanswered_stores(&unanswered_stores);
        json["unanswered_stores"] = json!(unanswered_stores);
        json["restored"] =
            json!({ "cluster": cluster.file, "id": cluster.id, "nodes": cluster.nodes });
        json["made_operator_key"] = has_made_operator.into();
        let new_key = if has_made_operator {
            "\nThis host had no operator's key, so `operator/operator.key` is new. It has every role."
        } else {
            ""
        };
        let certificates = match predecessor {
            Some(_) => "Read `meridian certs list`. Revoke the keys of lost admin hosts, and any \
                certificate that another host revoked after the backup",
            None => "Issue every member a certificate with `meridian certs issue`",
        };
        let last_steps = if rehearsal {
            "This is a rehearsal, so tell the members nothing. Their certificates do not work in it."
                .to_owned()
        } else {
            format!(
                "3. {certificates}.\n4. Tell every member the new ID and the time of the backup. \
                 docs/ledger-change.md says what they must do. Merely resending can pay twice."
            )
        };
        let paused = super::confirm_blocks::after_loss(cluster.id);
        let text = format!(
            "{text}\nRestored it as cluster {}, in {}.{new_key}{paused}\n\n{}{last_steps}\n\ndocs/operations.md has \
             every step.",
            cluster.id,
            dir.display(),
            bundle_steps(&cluster, &dir)
        );
        Ok(Report::new(&json, text))
    })
}

pub(super) fn warn_of_unanswered_stores(faults: &BTreeSet<String>) {
    for fault in faults {
        remark(format!(
            "warning: the new cluster announces a loss of unknown age, because an object store may know of \
             lost transfers from before the backup, or of revocations after it. If it can be brought back, do that before you start any \
             node, and restore again into a new directory: {fault}"
        ));
    }
}
