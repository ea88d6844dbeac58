//! Copies what a fetch has left for later: first a peer's index of the old IDs, and then the old records.
//!
//! It works in short turns, each on a new connection to the nearest peer that can help, and each leaves its
//! progress on the disk. It shares the thread of the fetches, which go first.

use std::io;
use std::time::{Duration, Instant};

use ledger::{ArchiveOffset, Watermark};
use node::disk::Done;

use super::Failure::{self, Disk, Peer};
use super::{Comparison, Holdings, Request, ask, compare, receive_records};
use crate::archive::{Archive, RunOffer};
use crate::files::STEP_LEN;
use crate::offload::Deferred;
use crate::offload::delete::{delete, leave_gap_to_stores};
use crate::partitions::Storage;
use crate::{Stream, frame};

const TURN: Duration = Duration::from_millis(500);
/// How much of the gap one request asks for.
const REQUEST_LEN: u64 = 4 * STEP_LEN as u64;
/// While a store is down, so much of what the stores have may be copied all the same.
const DETOUR_LEN_MAX: u64 = 1 << 30;

/// Takes one turn, and returns whether it copied anything. An `Err` means that this node's own disk failed.
pub fn backfill(storage: &Storage) -> io::Result<bool> {
    let mut wanting = storage.all();
    wanting.retain(|it| it.archive.gap().is_some() || it.archive.needs_peers_runs());
    wanting.retain(|it| it.checkpoints.newest().is_some());
    // Without its index, a partition has a peer look up every transfer's ID.
    wanting.sort_by_key(|it| !it.archive.needs_peers_runs());
    for archive in wanting.iter().map(|it| &it.archive) {
        let partition = archive.partition;
        for source in storage.sources.in_order(storage.peers.sources(partition)) {
            let asked_at = Instant::now();
            let turn = storage.peers.connect(source).map_err(Peer).and_then(|stream| {
                Turn { storage, archive, stream, ends: Instant::now() + TURN }.run()
            });
            match turn {
                Ok(true) => return Ok(true),
                Ok(false) => {}
                Err(Disk(error)) => return Err(error),
                Err(Peer(error)) => {
                    storage.sources.note_failure(source, asked_at);
                    tracing::debug!(partition = partition.0, from = source.0, %error, "could not copy old history")
                }
            }
        }
    }
    for files in &wanting {
        if leave_gap_to_stores(storage, files)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Tells the node the length of each gap that has changed.
pub fn report_gaps(storage: &Storage) -> io::Result<()> {
    for files in storage.all() {
        let (partition, missing) = (files.archive.partition, files.archive.missing_len());
        if std::mem::replace(&mut *files.reported_gap.lock(), missing) != missing {
            if missing == 0 && !files.archive.needs_peers_runs() {
                files.archive.abandon_run_copy()?;
                tracing::info!(partition = partition.0, "the old history has been copied");
            }
            storage.control.done(Done::MissingHistory(partition, missing));
        }
    }
    Ok(())
}

struct Turn<'a> {
    storage: &'a Storage,
    archive: &'a Archive,
    stream: Box<dyn Stream>,
    ends: Instant,
}

impl Turn<'_> {
    fn run(mut self) -> Result<bool, Failure> {
        let theirs = ask(&mut self.stream, &Request::Holdings(self.archive.partition));
        let has_copied = self.copy(&theirs.map_err(Peer)?)?;
        drop(frame::write_value(&mut self.stream, &Request::Close));
        Ok(has_copied)
    }

    fn copy(&mut self, theirs: &Holdings) -> Result<bool, Failure> {
        let archive = self.archive;
        if !self.has_our_history(theirs).map_err(Peer)? {
            return Ok(false);
        }
        if let Some(run) = archive.choose_run(&theirs.runs).filter(|_| archive.needs_peers_runs()) {
            return self.copy_run(&run).map(|()| true);
        }
        let Some(gap) = archive.gap() else { return Ok(false) };
        // What the object stores have need not be copied, and might not fit on this disk. A peer that has just been
        // refilled itself knows less of that than the source of the gap did.
        let known = archive.watermark_of_gap().into_iter().chain([theirs.watermark.clone()]);
        let uploaded = known.max_by_key(Watermark::offset).unwrap_or_default();
        if gap.start < uploaded.offset() {
            let is_short = uploaded.offset().min(gap.end).0 - gap.start.0 <= DETOUR_LEN_MAX;
            match delete(self.storage, archive.partition, &uploaded).map_err(Disk)? {
                // The records before the gap may go only if every store has them, and the peer needs just one.
                Err(Deferred::Object(_))
                    if is_short && archive.watermark().offset() < gap.start => {}
                raised => return Ok(raised.is_ok()),
            }
        }
        let mut copied = gap.start;
        let result = self.copy_records(&mut copied, gap.end);
        if !matches!(result, Err(Disk(_))) {
            archive.close_gap(copied).map_err(Disk)?;
        }
        result.map(|()| true)
    }

    /// Compares the last records that both have. A peer of another history has valid records too.
    fn has_our_history(&mut self, theirs: &Holdings) -> io::Result<bool> {
        let archive = self.archive;
        let last = archive.last_bytes_before(archive.confirmed().min(theirs.confirmed));
        Ok(!last.is_empty()
            && compare(self.storage, archive, &mut self.stream, last)? == Comparison::Same)
    }

    fn copy_run(&mut self, offer: &RunOffer) -> Result<(), Failure> {
        let (partition, salt) = (self.archive.partition, offer.salt);
        let mut copy = self.archive.begin_run_copy(offer).map_err(Disk)?;
        // The first step may be one that the last turn copied too.
        let least = copy.len + 2 * STEP_LEN as u64;
        while copy.len < offer.len {
            if copy.len >= least && !self.goes_on()? {
                return Ok(());
            }
            let request = Request::Run { partition, salt, from: copy.len };
            frame::write_value(&mut self.stream, &request).map_err(Peer)?;
            let step = frame::read_bytes(&mut self.stream).map_err(Peer)?;
            if step.is_empty() {
                return Err(Peer(io::Error::other("the peer no longer has that run")));
            }
            copy.push(&step).map_err(Disk)?;
        }
        if self.archive.finish_run_copy(copy).map_err(Disk)? {
            return Ok(());
        }
        tracing::warn!(partition = partition.0, "a copy of a peer's ID index could not be used");
        Err(Peer(io::Error::other("the peer's run is damaged, or no longer fits")))
    }

    fn copy_records(
        &mut self,
        copied: &mut ArchiveOffset,
        end: ArchiveOffset,
    ) -> Result<(), Failure> {
        loop {
            let (from, to) = (*copied, end.min(ArchiveOffset(copied.0 + REQUEST_LEN)));
            let request = Request::Archive { partition: self.archive.partition, from, to };
            frame::write_value(&mut self.stream, &request).map_err(Peer)?;
            while *copied < to {
                let batch = receive_records(&mut self.stream, *copied).map_err(Peer)?;
                self.archive.write_in_gap(&batch).map_err(Disk)?;
                *copied = batch.end();
            }
            if *copied >= end || !self.goes_on()? {
                return Ok(());
            }
        }
    }

    fn goes_on(&self) -> Result<bool, Failure> {
        self.storage.control.check().map_err(Disk).map(|()| Instant::now() < self.ends)
    }
}
