//! The process on one of a standby's machines.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, Scope, ScopedJoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use config::{Cluster, FollowedLedger, Site, Succession};
use ledger::{ArchiveBatch, ArchiveOffset, MirrorImage, PartitionId, Placement};
use service::StandbyStop;
use store::{Identity, StandbyArchive, StandbyDir};
use tokio::runtime::{Builder, Handle};

use super::books::{Books, finding, is_passing, side_by_side};
use super::files::{Cut, Followed, Halt, Stored, is_of_a_standby, standby_identity};
use super::fork::has_forked;
use super::reports::{Contact, Machine};
use super::step::Prepared;
use crate::source::{OtherHistory, Source};

/// The time from the start of one round to that of the next, unless a round takes longer.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// The reason for a wait can change while it lasts.
const WARN_EVERY: Duration = Duration::from_secs(10);
/// A failed check is made this many times, each with other replicas, before the machine stops.
const CHECKS_MAX: usize = 3;
/// An archive that this machine had before its first cut may end in records that the ledger never showed to
/// anyone, and that its successor has not kept. So this much of the end is fetched again.
const DOUBTFUL_LEN: u64 = 16 << 20;
const INDEX_REST: Duration = Duration::from_millis(20);

/// Follows the ledger, until the disk fails or the process is ended. It is safe to end it at any moment.
///
/// `via` has the addresses at which to call some of the ledger's nodes, in place of their own.
pub fn follow(
    cluster: &Cluster,
    name: &str,
    data: &Path,
    via: &BTreeMap<String, String>,
) -> Result<Infallible> {
    let ledger = &cluster.follows.as_ref().context("this cluster file is not a standby's")?.ledger;
    let node = cluster.node(name)?;
    let dir = Arc::new(claim(data, &standby_identity(cluster, node)?, ledger)?);
    server::stop_on_panic();
    server::notify_started();
    tracing::info!(event = "started", name, ledger = %ledger.id, "started as a standby");
    if node.site == Site::Witness {
        // It has nothing to do before the promotion.
        loop {
            thread::park();
        }
    }
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let machine = Machine::open(cluster, ledger, name, dir.clone(), via.clone())
        .with_context(|| damaged(data))?;
    let placement = cluster.placement()?;
    let mut follower =
        Follower { machine, runtime: runtime.handle().clone(), placement, failed_checks: 0 };
    loop {
        let mut books = Books::load(dir.clone(), placement).with_context(|| damaged(data))?;
        books.cut.iter().for_each(|cut| follower.machine.note_position(cut.position()));
        let is_over = AtomicBool::new(false);
        let error = thread::scope(|scope| {
            let Err(error) = follower.make_rounds(&mut books, scope, &is_over);
            is_over.store(true, Relaxed);
            error
        });
        let Some(stop) = finding(&error) else { return Err(error) };
        follower.note_failed_check(stop, &error)?;
    }
}

fn damaged(data: &Path) -> String {
    format!(
        "cannot use the standby's data in {}. If it is damaged, and the ledger or another machine of the \
         standby is sound, empty that directory and start again",
        data.display()
    )
}

/// Also takes over the directory of a node or a standby of the ledger that this one continues, for its archives.
fn claim(data: &Path, identity: &Identity, ledger: &FollowedLedger) -> Result<StandbyDir> {
    let dir = match StandbyDir::look_at(data)?.0.filter(|found| found != identity) {
        None => StandbyDir::claim(data, identity)?,
        Some(found) => {
            let history = match is_of_a_standby(&found) {
                true => Followed::load(data)?.map(|followed| followed.ledger.id.to_string()),
                false => Some(found.cluster.clone()),
            };
            ensure!(
                history.is_some() && history == ledger.continues.map(|earlier| earlier.to_string()),
                "the data directory {} belongs to {found}, and may have transfers that ledger {} lacks. Keep \
                 it, and give this standby an empty one. If a promotion was interrupted, run that again",
                data.display(),
                ledger.id
            );
            let dir = StandbyDir::claim(data, &found)?;
            dir.remove(Cut::NAME)?;
            dir.remove_images()?;
            dir.remove(Halt::NAME)?;
            dir.remove(Succession::NAME)?;
            dir.set_identity(identity)?;
            dir
        }
    };
    // A promotion that has not converted this machine has to prepare it again.
    dir.remove(Prepared::NAME)?;
    dir.remove_files_of_node()?;
    Ok(dir)
}

struct Follower {
    machine: Arc<Machine>,
    runtime: Handle,
    placement: Placement,
    /// How many rounds in a row have failed a check.
    failed_checks: usize,
}

/// The connections of the rounds: one source that asks for cuts, and one for each partition.
struct Sources {
    contact: Contact,
    cuts: Source,
    partitions: Vec<Source>,
}

impl Follower {
    fn note_failed_check(&mut self, stop: StandbyStop, error: &anyhow::Error) -> Result<()> {
        tracing::warn!("a check has failed: {error:#}");
        self.failed_checks += 1;
        if self.failed_checks >= CHECKS_MAX { self.machine.halt(Halt::Check(stop)) } else { Ok(()) }
    }

    /// Returns only with an error, after which `books` is of no more use.
    fn make_rounds<'scope>(
        &mut self,
        books: &mut Books,
        scope: &'scope Scope<'scope, '_>,
        is_over: &'scope AtomicBool,
    ) -> Result<Infallible> {
        let archives = books.archives.clone();
        let mut indexing = Some(scope.spawn(move || maintain_indexes(&archives, is_over)));
        let (mut imaging, mut warned_at) = (None, None::<Instant>);
        // Records that were fetched before a restart need not cross the link again.
        let is_first_try = self.failed_checks == 0;
        let own_end = |archive: &StandbyArchive| archive.end().0.saturating_sub(DOUBTFUL_LEN);
        let own_ends =
            books.archives.iter().map(|archive| if is_first_try { own_end(archive) } else { 0 });
        let own_ends = Vec::from_iter(own_ends.map(ArchiveOffset));
        let mut sources = self.connect()?;
        loop {
            let began = Instant::now();
            [&mut indexing, &mut imaging].into_iter().try_for_each(join_if_finished)?;
            if sources.contact.is_outdated()? {
                sources = self.connect()?;
            }
            if self.machine.follows() {
                match sources.round(books, &own_ends) {
                    Ok(()) => {
                        books.cut.iter().for_each(|cut| self.machine.note_position(cut.position()));
                        self.failed_checks = 0;
                        if warned_at.take().is_some() {
                            tracing::info!("following the ledger again");
                        }
                        if imaging.is_none() && books.needs_images() {
                            let (dir, images) = (books.dir.clone(), books.images()?.into_iter());
                            imaging = Some(scope.spawn(move || {
                                Ok(dir.save_images(images.map(MirrorImage::complete))?)
                            }));
                        }
                    }
                    Err(error) if !is_passing(&error) => return Err(error),
                    Err(error) if warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) => {
                        warned_at = Some(Instant::now());
                        tracing::warn!("waiting for the ledger: {error:#}");
                    }
                    Err(_) => {}
                }
            }
            sleep(BETWEEN_ROUNDS.saturating_sub(began.elapsed()));
        }
    }

    fn connect(&self) -> Result<Sources> {
        let contact = self.machine.contact(&self.runtime)?;
        // The nodes' sites alternate, so each failed check leads to the other site.
        let first = self.machine.number + self.failed_checks;
        let source = |first| Source::of_standby(self.runtime.clone(), &contact.nodes, first);
        let partitions = self.placement.all().map(|id| source(first + id.index())).collect();
        Ok(Sources { cuts: source(first), partitions, contact })
    }
}

impl Sources {
    fn round(&mut self, books: &mut Books, own_ends: &[ArchiveOffset]) -> Result<()> {
        let epoch = self.cuts.make_cut()?;
        let ids = (0..).map(PartitionId);
        if books.cut.as_ref().is_some_and(|Cut(parts)| parts[0].epoch() >= epoch) {
            // That cut was made after the stored one, so the ledger has gone back.
            bail!(OtherHistory(PartitionId(0)));
        }
        let fetch_part = |(source, id): (&mut Source, _)| source.part(id, epoch);
        let cut = Cut(side_by_side(self.partitions.iter_mut().zip(ids.clone()), fetch_part)?);
        books.dir.raise_version(cut.0[0].rules())?;
        let archives = books.archives.clone();
        let sources = self.partitions.iter_mut().zip(ids).map(|(source, id)| {
            let (archive, own_end) = (&archives[id.index()], own_ends[id.index()]);
            let cut_end = books.cut.as_ref().map(|Cut(parts)| parts[id.index()].archive_end());
            move |from: ArchiveOffset, to: ArchiveOffset| {
                let own =
                    (from < own_end).then(|| archive.read(from, to.min(own_end))).transpose()?;
                own.filter(|batch| batch.end() > from)
                    .map_or_else(|| fetch(source, archive, id, from..to, cut_end), Ok)
            }
        });
        let sources = Vec::from_iter(sources);
        books.advance(cut, sources.into_iter())
    }
}

/// Fetches the next records. If there are none, the error is [`OtherHistory`] only if that is proved. Any offset but
/// the end of the stored cut follows a sound record of the ledger's own, and so cannot lie within one.
fn fetch(
    source: &mut Source,
    archive: &StandbyArchive,
    id: PartitionId,
    Range { start: from, end: to }: Range<ArchiveOffset>,
    cut_end: Option<ArchiveOffset>,
) -> Result<ArchiveBatch> {
    let missing = match source.records(id, from, to) {
        Err(error) if error.is::<OtherHistory>() => error,
        fetched => return fetched,
    };
    let own = |from, to| Ok(archive.read(from, to)?.bytes);
    let theirs = |from| match source.records(id, from, to) {
        Err(error) if error.is::<OtherHistory>() => Ok(Vec::new()),
        fetched => Ok(fetched?.bytes),
    };
    if Some(from) == cut_end && has_forked(from, own, theirs)? {
        return Err(missing);
    }
    bail!(
        "no node has a sound record of partition {} at byte {}; run `meridian verify`",
        id.0,
        from.0
    )
}

fn maintain_indexes(archives: &[StandbyArchive], is_over: &AtomicBool) -> Result<()> {
    while !is_over.load(Relaxed) {
        let step = |has_more, archive: &StandbyArchive| {
            archive.maintain_index().map(|more| more || has_more)
        };
        if !archives.iter().try_fold(false, step)? {
            sleep(INDEX_REST);
        }
    }
    Ok(())
}

fn join_if_finished(thread: &mut Option<ScopedJoinHandle<Result<()>>>) -> Result<()> {
    let finished = thread.take_if(|thread| thread.is_finished());
    finished.map_or(Ok(()), |thread| thread.join().expect("a panic ends the process"))
}
