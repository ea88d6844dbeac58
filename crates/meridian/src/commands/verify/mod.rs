//! `meridian verify`: the nodes gather the evidence, and `verdict` judges it.

mod finding;
mod fundings;
mod text;
mod verdict;

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::value_parser;
use client::{Subject, VerifyOptions};
use ledger::PartitionId;
use service::{NodeStatus, Status};

use self::verdict::{Conclusion, Verdict};
use super::require_status;
use crate::arguments::ClusterArgs;
use crate::progress::Progress;
use crate::report::{Report, remark};
use crate::runtime::block_on;

const MB: u64 = 1_000_000;

/// Check that the replicas agree, that the disks are intact, and that the books balance
///
/// All replicas of a partition are checked at the same log index, while transfers continue. Each
/// node reads its checkpoints and its whole archive, and checks that every balance follows from its
/// postings, and that no ID was decided twice. Every object is read whole from every store. The command then compares the replicas, matches every credit with its debit and its
/// decision, and adds up all balances. It changes nothing that a member can see. If you interrupt
/// it, the nodes stop their work within a minute.
///
/// Exit status: 0 everything is sound, 1 something is wrong, 2 nothing wrong was found but not
/// everything could be checked.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  meridian verify --cluster lab/lab.json\n  meridian verify --data /var/lib/meridian",
    mut_arg("cluster", |it| it.required(false).required_unless_present("data")),
)]
pub struct Args {
    #[command(flatten)]
    cluster: Option<ClusterArgs>,
    /// Check only this data directory, up to its checkpoints. Its node must be stopped. If old records
    /// are in object storage, give --cluster too
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The most megabytes a second that each running node may read from its disk
    #[arg(long, value_name = "N", default_value = "64")]
    mb_per_s: NonZeroU16,
    /// How long to wait for a replica that is behind, or for a node that stops answering
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = value_parser!(u16).range(1..))]
    wait: u16,
    /// Which replicas read the records in object storage. The others are compared with those
    #[arg(long, value_name = "WHO", default_value = "each-site")]
    old_records: OldRecords,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum OldRecords {
    None,
    EachSite,
    All,
}

impl OldRecords {
    /// For each node, the partitions whose old records it does not read.
    fn skipped(self, status: &Status) -> BTreeMap<String, Vec<PartitionId>> {
        let mut skipped = BTreeMap::<_, Vec<_>>::new();
        for (partition, site) in status.partitions.iter().flat_map(|it| [(it, "a"), (it, "b")]) {
            let holds = |it: &&NodeStatus| it.site == site && partition.replicas.contains(&it.name);
            let replicas = || status.nodes.iter().filter(holds);
            // The site's nodes take turns, so that they share the work. One must be chosen even if none is ready
            // yet, for it may be by the time that it is asked.
            let any_ready = replicas().any(|it| it.ready);
            let readers = replicas().filter(|it| it.ready == any_ready);
            let reader = readers.cycle().nth(partition.id.into());
            let skips = |&node: &&NodeStatus| match self {
                Self::None => true,
                Self::EachSite => Some(node) != reader,
                Self::All => false,
            };
            for node in replicas().filter(skips) {
                skipped.entry(node.name.clone()).or_default().push(PartitionId(partition.id));
            }
        }
        skipped
    }
}

#[derive(serde::Serialize)]
struct Json<'a> {
    #[serde(flatten)]
    verdict: &'a Verdict,
    fundings_with_a_transfers_id: Option<Vec<String>>,
}

pub fn run(args: Args) -> Result<Report> {
    let options = |status: &Status| VerifyOptions {
        mb_per_s: args.mb_per_s,
        timeout: Duration::from_secs(args.wait.into()),
        skip_old: args.old_records.skipped(status),
    };
    let mut shared_ids = None;
    let verdict = match (args.data, args.cluster) {
        (Some(dir), cluster) => verify_directory(&dir, cluster)?,
        (None, Some(cluster)) => {
            let cluster = cluster.load_for(service::Role::Cluster)?;
            let mut verdict = verify_cluster(&cluster, options)?;
            if !matches!(args.old_records, OldRecords::None) {
                verdict = verdict.with_old_records_asked_for();
            }
            if verdict.verdict != Conclusion::Incomplete {
                let is_sound = verdict.verdict == Conclusion::Sound;
                // A damaged object leaves the old records unread too, and is no finding of the disks.
                let is_of_disks =
                    verdict.skipped_old_records && matches!(args.old_records, OldRecords::None);
                let subject = if is_of_disks { Subject::Disks } else { Subject::Cluster };
                report_verdict(&cluster, subject, is_sound)?;
                shared_ids = fundings::warn_of_shared_ids(&cluster)?;
            }
            verdict
        }
        (None, None) => bail!("give --cluster or --data"),
    };
    let json = Json { verdict: &verdict, fundings_with_a_transfers_id: shared_ids };
    let report = Report::new(&json, verdict.to_string());
    Ok(match verdict.verdict {
        Conclusion::Sound => report,
        Conclusion::Unsound => report.answer(false),
        Conclusion::Incomplete => report.could_not_run(),
    })
}

/// The verdict stands even if no node can be told of it.
pub(super) fn report_verdict(
    cluster: &config::Cluster,
    subject: Subject,
    is_sound: bool,
) -> Result<()> {
    if let Err(why) = block_on(client::report_verdict(cluster, subject, is_sound))? {
        remark(format!("warning: no node could be told, so no alert knows this result; {why}"));
    }
    Ok(())
}

fn verify_cluster(
    cluster: &config::Cluster,
    options: impl Fn(&Status) -> VerifyOptions,
) -> Result<Verdict> {
    let progress = Progress::start();
    let show = |read: u64, all: u64| match (read, all) {
        (_, 0) => progress.show("waiting for the replicas to reach the same point in their logs"),
        (0, _) => progress.show("the nodes are scanning their accounts"),
        _ if read > all => progress
            .show(&format!("the nodes have read {} MB, some of it more than once", read / MB)),
        _ => progress.show(&format!(
            "the nodes have read {} of {} MB of archives",
            read / MB,
            all / MB
        )),
    };
    let status = require_status(cluster)?;
    let answers = block_on(client::verify(cluster, options(&status), show))??;
    let answers =
        answers.into_iter().map(|(name, answer)| (name, answer.map_err(|why| why.to_string())));
    Ok(Verdict::of_cluster(&status.partitions, answers.collect()))
}

fn verify_directory(dir: &Path, cluster: Option<ClusterArgs>) -> Result<Verdict> {
    ensure!(dir.is_dir(), "there is no directory {}", dir.display());
    let (progress, mut read) = (Progress::start(), 0);
    let stores = cluster.map(|it| server::open_stores(&it.load()?, None)).transpose()?;
    let checked = store::check_folder(dir, stores.flatten(), &mut |_, len| {
        read += len as u64;
        progress.show(&format!("read {} MB", read / MB));
        Ok(())
    });
    let (node, checks) = match checked {
        Err(store::Error::InUse(_)) => {
            bail!("its node is running; stop the node, or check it with --cluster")
        }
        Err(store::Error::Foreign(_)) => bail!("{} is not a node's data directory", dir.display()),
        checked => checked?,
    };
    ensure!(!checks.is_empty(), "{node} holds no partitions here, so there is nothing to check");
    Ok(Verdict::of_directory(&node, checks))
}
