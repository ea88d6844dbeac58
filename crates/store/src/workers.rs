//! The threads that do the node's jobs. Each kind of job has its own, so none waits for a slower kind.
//!
//! The queues have no limit of their own, since `submit` may not block: the node bounds what it has
//! outstanding. A thread ends when its queue is closed or the store halts.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use ledger::{ArchiveBatch, Image, PartitionId};
use node::disk::{Done, Job, Lookup};
use raft_engine::LogBatch;
use replication::disk::{LogRead, LogWrite};
use replication::{Applied, NodeId};

use crate::archive::lookups::{look_up, recall};
use crate::archive::reader::{self, Readings};
use crate::control::Pacer;
use crate::moving::{self, Move};
use crate::shelves::Shelves;
use crate::{shipping, upkeep};

/// The appender sleeps this long after each round, so that batches gather without waking it. A reading does.
const APPEND_GAP: Duration = Duration::from_millis(10);
const ARCHIVED_REPORT_LEN: u64 = 1 << 20;
/// Beside the log's own rate. Checkpoints write less than the log does, so that keeps up.
const CHECKPOINT_BYTES_PER_SECOND: u64 = 4_000_000;

enum ReaderJob {
    Read(LogRead),
    Purge,
}

enum AppenderJob {
    Append(PartitionId, ArchiveBatch),
    /// It passes through the appender, so that it starts only after the batches before it are written.
    Checkpoint(CheckpointJob),
    /// Likewise.
    Read(Readings),
    Move(Move),
}

type CheckpointJob = (PartitionId, Applied, Box<Image>);

pub struct Queues {
    log_writes: Sender<LogWrite>,
    log_reads: Sender<ReaderJob>,
    appends: Sender<AppenderJob>,
    appender: Thread,
    lookups: Sender<Vec<Lookup>>,
    fetches: Sender<(PartitionId, NodeId)>,
}

impl Queues {
    pub fn start(shelves: &Arc<Shelves>, threads: &mut Vec<JoinHandle<()>>) -> io::Result<Self> {
        let mut crew = Crew { shelves, threads };
        crew.spawn("store-index", upkeep::tend_indexes)?;
        crew.spawn("store-scrub", upkeep::scrub_and_repair)?;
        let log_reads = crew.queue("store-log-read", read_log)?;
        let purges = log_reads.clone();
        let checkpoints = crew.queue("store-checkpoint", write_checkpoints)?;
        let recalls = crew.queue("store-recall", recall)?;
        let readers = [crew.queue("store-history", reader::serve)?, crew.queue("store-feed", reader::serve)?];
        let sweeper = crew.queue("store-sweep", moving::sweep)?;
        let moves = crew.queue("store-move", move |shelves, jobs| moving::serve(shelves, jobs, &sweeper))?;
        let appends = crew.queue("store-append", move |shelves, jobs| {
            append(shelves, jobs, &checkpoints, &readers, &moves)
        })?;
        Ok(Self {
            appender: crew.threads.last().expect("it was just started").thread().clone(),
            log_writes: crew.queue("store-log", move |shelves, jobs| write_log(shelves, jobs, &purges))?,
            log_reads,
            appends,
            lookups: crew.queue("store-lookup", move |shelves, jobs| look_up(shelves, jobs, &recalls))?,
            fetches: crew.queue("store-fetch", fetch)?,
        })
    }

    pub fn submit(&self, job: Job) {
        match job {
            Job::WriteLog(write) => pass(&self.log_writes, write),
            Job::ReadLog(read) => pass(&self.log_reads, ReaderJob::Read(read)),
            Job::Archive(partition, batch) => pass(&self.appends, AppenderJob::Append(partition, batch)),
            Job::LookUp(lookups) => pass(&self.lookups, lookups),
            Job::ReadArchive(readings) => {
                pass(&self.appends, AppenderJob::Read(readings));
                self.appender.unpark();
            }
            Job::Checkpoint { partition, applied, image } => {
                pass(&self.appends, AppenderJob::Checkpoint((partition, applied, image.into())));
            }
            Job::Hold(partition) => pass(&self.appends, AppenderJob::Move(Move::Hold(partition))),
            Job::Release(partition) => pass(&self.appends, AppenderJob::Move(Move::Release(partition))),
            Job::Fetch { partition, from } => pass(&self.fetches, (partition, from)),
        }
    }
}

/// A queue is closed only if the store has halted, and then no job is finished anyway.
fn pass<T>(queue: &Sender<T>, job: T) {
    drop(queue.send(job));
}

struct Crew<'a> {
    shelves: &'a Arc<Shelves>,
    threads: &'a mut Vec<JoinHandle<()>>,
}

impl Crew<'_> {
    fn spawn(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&Shelves) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let shelves = self.shelves.clone();
        self.threads.push(self.shelves.control.spawn(name, move || work(&shelves))?);
        Ok(())
    }

    fn queue<T: Send + 'static>(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&Shelves, Receiver<T>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Sender<T>> {
        let (sender, jobs) = mpsc::channel();
        self.spawn(name, move |shelves| work(shelves, jobs)).map(|()| sender)
    }
}

fn write_log(shelves: &Shelves, writes: Receiver<LogWrite>, reader: &Sender<ReaderJob>) -> io::Result<()> {
    let mut batch = LogBatch::default();
    for write in writes {
        shelves.control.check()?;
        let began = Instant::now();
        let len = shelves.log.write(write, &mut batch)?;
        shelves.control.logged.fetch_add(len as u64, Ordering::Relaxed);
        shelves.control.done(Done::LogWritten(began.elapsed()));
        if shelves.log.calls_for_purge() {
            pass(reader, ReaderJob::Purge);
        }
    }
    Ok(())
}

fn read_log(shelves: &Shelves, jobs: Receiver<ReaderJob>) -> io::Result<()> {
    for job in jobs {
        shelves.control.check()?;
        match job {
            ReaderJob::Read(read) => shelves.control.done(Done::LogRead(read, shelves.log.read(read)?)),
            ReaderJob::Purge => shelves.log.purge()?,
        }
    }
    Ok(())
}

fn append(
    shelves: &Shelves,
    jobs: Receiver<AppenderJob>,
    checkpoints: &Sender<CheckpointJob>,
    [history, feed]: &[Sender<Readings>; 2],
    moves: &Sender<Move>,
) -> io::Result<()> {
    while let Ok(first) = jobs.recv() {
        let mut readings = Readings::new();
        for job in std::iter::once(first).chain(jobs.try_iter()) {
            match job {
                AppenderJob::Append(partition, batch) => {
                    shelves.of(partition).archive.append(&batch)?;
                    if batch.start.0 / ARCHIVED_REPORT_LEN < batch.end().0 / ARCHIVED_REPORT_LEN {
                        shelves.control.done(Done::Archived(partition, batch.end()));
                    }
                }
                AppenderJob::Checkpoint(job) => pass(checkpoints, job),
                AppenderJob::Move(job) => pass(moves, job),
                AppenderJob::Read(more) => readings.extend(more),
            }
        }
        let (live, others) = readings.into_iter().partition::<Readings, _>(|(read, _)| read.live);
        [(feed, live), (history, others)]
            .into_iter()
            .filter(|(_, it)| !it.is_empty())
            .for_each(|(to, it)| pass(to, it));
        thread::park_timeout(APPEND_GAP);
        shelves.control.check()?;
    }
    Ok(())
}

fn write_checkpoints(shelves: &Shelves, jobs: Receiver<CheckpointJob>) -> io::Result<()> {
    for (partition, applied, image) in jobs {
        let (shelf, index) = (&shelves.of(partition), applied.index);
        let pacer = Pacer::ahead_of_log(&shelves.control, CHECKPOINT_BYTES_PER_SECOND);
        shelf.checkpoints.write(applied, *image, &shelf.archive, pacer)?;
        shelves.control.done(Done::Checkpointed { partition, index });
    }
    Ok(())
}

/// One at a time, which bounds both the rate and the memory.
fn fetch(shelves: &Shelves, jobs: Receiver<(PartitionId, NodeId)>) -> io::Result<()> {
    for (partition, from) in jobs {
        shelves.control.check()?;
        shipping::fetch(shelves, partition, from)?;
    }
    Ok(())
}
