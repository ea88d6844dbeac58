//! Brings a partition level with a peer's newest checkpoint.
//!
//! The archive comes first and the checkpoint last. The archive can take minutes, and a checkpoint
//! chosen before that would by then be older than the peer's log. The archive is appended to in the
//! ordinary way, so whatever a crash leaves of it need not be copied again.

use std::io::{self, Read, Write};
use std::time::{Duration, Instant};

use ledger::{ArchivePosition, PartitionId};
use node::disk::{Checkpoint, Done};
use replication::NodeId;

use super::{Offer, Request, Stream, receive_records};
use crate::checkpoint::{Author, CheckpointFile};
use crate::control::{Control, Pacer};
use crate::error::is_damage;
use crate::files::STEP_LEN;
use crate::frame::{self, FrameReader};
use crate::shelves::{Shelf, Shelves};

const PROGRESS_GAP: Duration = Duration::from_millis(250);
const INDEX_POLL_GAP: Duration = Duration::from_millis(10);
/// A source that grows as fast as it can be copied would be chased for ever.
const ROUNDS_MAX: usize = 4;

/// An error here is this node's own disk. Any trouble with the peer is `Done::FetchFailed`.
pub fn fetch(shelves: &Shelves, partition: PartitionId, from: NodeId) -> io::Result<()> {
    let (control, shelf) = (&*shelves.control, &shelves[partition]);
    let progress = Progress { control, partition, bytes_done: 0, bytes_total: 0, report_at: Instant::now() };
    let connected = shelves.peers.connect(from).map_err(Peer);
    let fetched = connected.and_then(|stream| Fetch { control, shelf, stream, progress }.run());
    control.done(match fetched {
        Ok(checkpoint) => Done::Fetched(Box::new(checkpoint)),
        Err(Disk(error)) => return Err(error),
        Err(Peer(error)) => {
            tracing::warn!(partition = partition.0, from = from.0, %error, "could not fetch a checkpoint");
            shelf.checkpoints.remove_draft(Author::Peer)?;
            Done::FetchFailed(partition)
        }
    });
    Ok(())
}

enum Failure {
    Peer(io::Error),
    Disk(io::Error),
}
use Failure::{Disk, Peer};

struct Fetch<'a> {
    control: &'a Control,
    shelf: &'a Shelf,
    stream: Box<dyn Stream>,
    progress: Progress<'a>,
}

impl Fetch<'_> {
    fn run(mut self) -> Result<Checkpoint, Failure> {
        let Shelf { archive, checkpoints } = self.shelf;
        for _ in 0..ROUNDS_MAX {
            let offer = self.ask(Request::Offer(archive.partition)).map_err(Peer)?;
            if offer.header.archive_end <= archive.end() {
                break;
            }
            self.copy_archive(offer.header.archive_end)?;
        }
        let offer = self.ask(Request::Checkpoint(archive.partition)).map_err(Peer)?;
        let draft = self.copy_checkpoint(offer)?;
        self.copy_archive(draft.header.archive_end)?;
        // The source only logs a connection that ends without this.
        drop(frame::write_value(&mut self.stream, &Request::Close));
        let blame = |error| if is_damage(&error) { Peer(error) } else { Disk(error) };
        let checkpoint = draft.load(archive.partition).map_err(blame)?;
        let installed = checkpoints.install(draft, archive).map_err(Disk)?;
        archive.confirm(checkpoint.ledger.archive_end());
        if installed { Ok(checkpoint) } else { Err(Peer(outdated())) }
    }

    fn ask(&mut self, request: Request) -> io::Result<Offer> {
        frame::write_value(&mut self.stream, &request)?;
        let offer: Option<Offer> = frame::read_value(&mut self.stream)?;
        let offer = offer.ok_or_else(|| io::Error::other("the peer has no checkpoint yet"))?;
        let stored = self.shelf.checkpoints.newest();
        if stored.is_some_and(|stored| stored.header.applied.index > offer.header.applied.index) {
            return Err(outdated());
        }
        let archive_len = offer.header.archive_end.0.saturating_sub(self.shelf.archive.end().0);
        self.progress.bytes_total =
            self.progress.bytes_done.saturating_add(archive_len).saturating_add(offer.len);
        self.progress.advance(0);
        Ok(offer)
    }

    fn copy_archive(&mut self, to: ArchivePosition) -> Result<(), Failure> {
        let archive = &self.shelf.archive;
        let (partition, mut from) = (archive.partition, archive.end());
        self.check_history(from.min(to)).map_err(Peer)?;
        frame::write_value(&mut self.stream, &Request::Archive { partition, from, to }).map_err(Peer)?;
        while from < to {
            let batch = receive_records(&mut self.stream, from).map_err(Peer)?;
            archive.append(&batch).map_err(Disk)?;
            from = batch.end();
            self.progress.advance(batch.bytes.len());
            self.wait_for_index().map_err(Disk)?;
        }
        Ok(())
    }

    fn check_history(&mut self, at: ArchivePosition) -> io::Result<()> {
        let archive = &self.shelf.archive;
        frame::write_value(&mut self.stream, &Request::Fingerprint(archive.partition, at))?;
        let is_same = frame::read_bytes(&mut self.stream)? == archive.fingerprint(at);
        if is_same { Ok(()) } else { Err(archive.other_history()) }
    }

    /// Keeps the copy from outrunning the index, unless that is itself waiting for a repair.
    fn wait_for_index(&mut self) -> io::Result<()> {
        let archive = &self.shelf.archive;
        while !archive.is_index_level() && archive.noted_damage().is_empty() {
            self.control.pause(INDEX_POLL_GAP)?;
            self.progress.advance(0);
        }
        self.control.check()
    }

    fn copy_checkpoint(&mut self, offer: Offer) -> Result<CheckpointFile, Failure> {
        let unpaced = Pacer::new(self.control, u64::MAX);
        let mut draft = self.shelf.checkpoints.draft(Author::Peer, offer.header, unpaced).map_err(Disk)?;
        let mut image = FrameReader::new(&mut self.stream).map_err(Peer)?;
        let mut step = vec![0; STEP_LEN];
        while let len @ 1.. = image.read(&mut step).map_err(Peer)? {
            draft.image.write_all(&step[..len]).map_err(Disk)?;
            self.progress.advance(len);
        }
        draft.finish().map_err(Disk)
    }
}

/// Tells the node how far a fetch has come, but not too often.
struct Progress<'a> {
    control: &'a Control,
    partition: PartitionId,
    bytes_done: u64,
    bytes_total: u64,
    report_at: Instant,
}

impl Progress<'_> {
    fn advance(&mut self, bytes: usize) {
        self.bytes_done += bytes as u64;
        if Instant::now() >= self.report_at {
            self.report_at = Instant::now() + PROGRESS_GAP;
            let Self { partition, bytes_done, .. } = *self;
            self.control.done(Done::Fetching {
                partition,
                bytes_done,
                bytes_total: self.bytes_total.max(bytes_done),
            });
        }
    }
}

fn outdated() -> io::Error {
    io::Error::other("the peer's checkpoint is older than the one stored here")
}
