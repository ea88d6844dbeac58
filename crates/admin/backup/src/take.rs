//! Takes a backup from a running cluster: first the cut, and then, at leisure, the records below
//! it.
//!
//! Invariant: a backup is finished only if its records, with those of the backups that it builds
//! on, have the digests in its snapshots. So it never joins two histories, as after a recovery or a
//! restore it could.

use std::io::{Seek, SeekFrom, Write};
use std::num::NonZeroU64;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use client::Endpoint;
use config::{Cluster, Policy, Serial, Site};
use ledger::{ArchiveDigest, ArchiveOffset, BackupCut};
use service::Caller;
use tokio::runtime::{Builder, Runtime};

use crate::archive::Archive;
use crate::crew::Crew;
use crate::directory::Place;
use crate::manifest::{Part, Piece, checksum};
use crate::source::{OtherHistory, Source};
use crate::{BackupDirectory, Manifest, Progress};

/// Three times what the archive grows by at 40,000 transfers a second.
pub const BYTES_PER_SECOND: NonZeroU64 = NonZeroU64::new(20_000_000).unwrap();
/// A large sync would stall whatever else uses the disk.
const SYNC_LEN: u64 = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Build on no earlier backup.
    pub full: bool,
    /// From all nodes together.
    pub bytes_per_second: NonZeroU64,
    /// Read only from the nodes of this site.
    pub site: Option<Site>,
    /// How long to keep trying while no node obliges.
    pub patience: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            full: false,
            bytes_per_second: BYTES_PER_SECOND,
            site: None,
            patience: Duration::from_secs(60),
        }
    }
}

pub struct Taken {
    pub manifest: Manifest,
    /// Why it is a full one, though there was an earlier one to build on.
    pub began_afresh: Option<String>,
}

struct Session<'a> {
    runtime: Runtime,
    nodes: Vec<Endpoint>,
    options: Options,
    place: &'a Place,
    /// When all that has been read so far has been paid for.
    paid_until: Mutex<Instant>,
}

pub fn take(
    cluster: &Cluster,
    directory: &BackupDirectory,
    options: Options,
    progress: Progress,
) -> Result<Taken> {
    let partial = directory.begin()?;
    let mut nodes = Endpoint::all(cluster, Caller::Operator)?;
    nodes.retain(|node| options.site.is_none_or(|site| site == node.site));
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let session = Session {
        runtime,
        nodes,
        options,
        place: &partial.place,
        paid_until: Instant::now().into(),
    };

    let begun_at = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let snapshots = session.source(0).cut(progress)?;
    let (ledger, newest) =
        (snapshots[0].placement().fingerprint(), directory.numbers()?.last().copied());
    let is_ours =
        newest.and_then(|it| directory.manifest(it).ok()).is_none_or(|it| it.ledger == ledger);
    ensure!(is_ours, "that directory holds the backups of another ledger; choose another");

    let base = newest.filter(|_| !options.full).map(|newest| base(directory, newest, &snapshots));
    let (mut pieces, began_afresh) = session.copy_since(base.transpose(), &snapshots, progress)?;
    let (policy, nodes) = session.policy(cluster)?;
    let number = newest.map_or(1, |newest| newest + 1);
    pieces.push(Piece {
        backup: number,
        ends: snapshots.iter().map(|it| it.archive_end().0).collect(),
    });
    let manifest = Manifest {
        number,
        cluster: cluster.id,
        begun_at,
        ledger,
        authority: checksum(fs_err::read(&cluster.ca)?),
        partitions: snapshots.iter().map(Part::of).collect(),
        pieces,
        nodes,
        policy,
    };
    directory.finish(partial, &manifest, &snapshots)?;
    Ok(Taken { manifest, began_afresh })
}

/// The backup to build on, if its files are all there. It does not read them: that is for `check`.
fn base(directory: &BackupDirectory, number: u32, snapshots: &[BackupCut]) -> Result<Manifest> {
    let manifest = directory.manifest(number)?;
    snapshots
        .iter()
        .try_for_each(|it| Archive::open(directory, &manifest, it.partition()).map(drop))?;
    Ok(manifest)
}

impl Session<'_> {
    fn source(&self, first: usize) -> Source {
        Source::new(self.runtime.handle().clone(), &self.nodes, first, self.options.patience)
    }

    /// Copies what `base` lacks, or else everything. Returns the pieces that it has built on, or
    /// why it could not.
    fn copy_since(
        &self,
        base: Result<Option<Manifest>>,
        snapshots: &[BackupCut],
        progress: Progress,
    ) -> Result<(Vec<Piece>, Option<String>)> {
        let (base, defect) =
            base.map_or_else(|defect| (None, Some(defect.to_string())), |base| (base, None));
        match self.copy(base.as_ref(), snapshots, progress) {
            Ok(()) => Ok((base.map(|base| base.pieces).unwrap_or_default(), defect)),
            Err(error) if error.is::<OtherHistory>() => {
                // What an interruption has left may be the part that is of another history.
                snapshots
                    .iter()
                    .try_for_each(|it| fs_err::write(self.place.records(it.partition()), ""))?;
                self.copy(None, snapshots, progress)?;
                let why = base.map(|it| {
                    format!("the cluster's history does not go on from backup {}", it.number)
                });
                Ok((Vec::new(), why.or(defect)))
            }
            Err(error) => Err(error),
        }
    }

    fn copy(
        &self,
        base: Option<&Manifest>,
        snapshots: &[BackupCut],
        progress: Progress,
    ) -> Result<()> {
        let total: u64 = snapshots.iter().map(|snapshot| snapshot.archive_end().0).sum();
        let crew =
            Crew::new("copying records", total.saturating_sub(base.map_or(0, Manifest::bytes)));
        let reached =
            |at: usize| Some((base?.pieces.last()?.ends[at], base?.partitions[at].archive_digest));
        let copy = |it: &BackupCut, crew: &Crew| {
            self.copy_partition(it, reached(it.partition().index()).unwrap_or_default(), crew)
        };
        crew.run(snapshots, progress, copy).map(drop)
    }

    fn copy_partition(
        &self,
        snapshot: &BackupCut,
        (from, mut digest): (u64, ArchiveDigest),
        crew: &Crew,
    ) -> Result<()> {
        let (partition, to) = (snapshot.partition(), snapshot.archive_end());
        let path = self.place.records(partition);
        let mut file =
            fs_err::File::options().write(true).create(true).truncate(false).open(&path)?;
        let left_by_interruption =
            Archive::of_file(path, from..to.0.min(from + file.metadata()?.len()));
        let mut at = ArchiveOffset(from);
        for batch in left_by_interruption.batches().map_while(Result::ok) {
            (at, digest) = (batch.end(), digest.after(&batch.bytes));
            crew.advance(batch.bytes.len())?;
        }
        file.set_len(at.0 - from)?;
        file.seek(SeekFrom::End(0))?;

        let mut source = self.source(partition.index());
        while at < to {
            let batch = source.records(partition, at, to)?;
            file.write_all(&batch.bytes)?;
            if at.0 / SYNC_LEN < batch.end().0 / SYNC_LEN {
                file.sync_data()?;
            }
            (at, digest) = (batch.end(), digest.after(&batch.bytes));
            crew.advance(batch.bytes.len())?;
            self.pay_for(batch.bytes.len());
        }
        ensure!((at, digest) == (to, snapshot.archive_digest()), OtherHistory(partition));
        Ok(file.sync_all()?)
    }

    /// Time lost is not made up, since that would be a burst.
    fn pay_for(&self, bytes: usize) {
        let cost =
            Duration::from_secs_f64(bytes as f64 / self.options.bytes_per_second.get() as f64);
        let mut paid_until = self.paid_until.lock().expect("nothing panics under this lock");
        *paid_until = Instant::now().max(*paid_until) + cost;
        let rest = paid_until.saturating_duration_since(Instant::now());
        drop(paid_until);
        std::thread::sleep(rest);
    }

    /// The revocations and limits that any node knows of, and the nodes' own certificates.
    fn policy(&self, cluster: &Cluster) -> Result<(Policy, Vec<Serial>)> {
        let (mut merged, mut nodes) = (Policy::default(), Vec::new());
        for answer in self
            .runtime
            .block_on(client::policies(cluster, None))?
            .into_iter()
            .filter_map(|it| it.1.ok())
        {
            merged.merge(answer.policy);
            nodes.push(answer.serial);
        }
        ensure!(!nodes.is_empty(), "no node gives its list of revocations; run this again");
        // The rest of a policy is about these machines.
        Ok((Policy { revoked: merged.revoked, limits: merged.limits, ..Policy::default() }, nodes))
    }
}
