//! Catches a partition up to a peer's newest checkpoint.
//!
//! Most of the archive is copied before the checkpoint is chosen. That can take minutes, and a
//! checkpoint chosen before that could by then be older than the start of the peer's log. The
//! archive is appended to in the ordinary way, so whatever a crash leaves of it need only be
//! compared, and not copied again.
//!
//! The end of the archive is copied while the two sides work on the checkpoint: see `image`.
//!
//! Invariant: no record that this replica's own log has made is replaced, because all are confirmed before a fetch
//! begins. If the peer lacks one, the ledger has lost a history, which the logs' samples may be too few to show.
//!
//! Old records are left out if the object stores have them, or if the node lets them wait for `backfill`.

use std::io::{self, Read};
use std::panic::resume_unwind;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use ledger::{ArchiveOffset, PartitionId};
use node::disk::{Checkpoint, Done, Replayed};
use replication::NodeId;

use super::Failure::{self, Disk, Peer};
use super::image::Expected;
use super::receive::receive_range;
use super::{Comparison, Holdings, Offer, Request, ask, compare, is_same, report_gaps};
use crate::archive::{Archive, Gap, Generation, Remote};
use crate::checkpoint::{Author, CheckpointFile, Header};
use crate::control::Control;
use crate::frame::{self, FrameReader};
use crate::partitions::{PartitionFiles, Storage};
use crate::{Stream, fallback};

const PROGRESS_GAP: Duration = Duration::from_millis(250);
const APPEND_PATIENCE: Duration = Duration::from_secs(2);
const POLL_GAP: Duration = Duration::from_millis(10);
/// A source that grows as fast as it can be copied would be chased for ever.
const ROUNDS_MAX: usize = 4;
/// For each account, this much of the archive is copied while the source prepares the checkpoint, and this much while
/// it is stored here.
const COPIED_WHILE_PREPARING: u64 = 112;
const COPIED_WHILE_STORING: u64 = 256;
/// Less than this is copied in a moment.
const DEFERRED_LEN_MIN: u64 = 8 << 20;

/// Fetches a partition from a peer. An `Err` means that this node's own disk failed. Trouble with
/// the peer is reported as `Done::FetchFailed`.
pub fn fetch(
    storage: &Storage,
    partition: PartitionId,
    from: NodeId,
    may_defer_history: bool,
    replayed: Replayed,
) -> io::Result<()> {
    let (control, partition_files) = (&*storage.control, &*storage.of(partition));
    let progress =
        Progress { control, partition, bytes_done: 0, bytes_total: 0, report_at: Instant::now() };
    let connected = wait_until_confirmed(&partition_files.archive, replayed.archive_end, control)
        .and_then(|()| storage.peers.connect(from).map_err(Peer));
    let (generation, agreed) =
        (partition_files.archive.generation(), partition_files.archive.confirmed());
    let fetched = connected.and_then(|stream| {
        Fetch {
            control,
            remote: &storage.remote,
            partition_files,
            stream,
            progress,
            generation,
            agreed,
            replayed,
        }
        .run(storage, may_defer_history)
    });
    report_gaps(storage)?;
    control.done(match fetched {
        Ok(checkpoint) => Done::Fetched(Box::new(checkpoint)),
        Err(Disk(error)) => return Err(error),
        Err(Peer(error)) => {
            tracing::warn!(partition = partition.0, from = from.0, %error, "could not fetch a checkpoint");
            partition_files.checkpoints.remove_draft(Author::Peer)?;
            match error.downcast::<Contradiction>() {
                Ok(_) => Done::FetchContradicted(partition, from),
                Err(_) => Done::FetchFailed(partition),
            }
        }
    });
    Ok(())
}

/// Another thread appends the replay's last batches. Until it has, nothing keeps a peer's records from replacing them.
fn wait_until_confirmed(
    archive: &Archive,
    end: ArchiveOffset,
    control: &Control,
) -> Result<(), Failure> {
    let deadline = Instant::now() + APPEND_PATIENCE;
    while archive.confirmed() < end {
        if Instant::now() >= deadline {
            return Err(Peer(io::Error::other("the records of the log here must be stored first")));
        }
        control.pause(POLL_GAP).map_err(Disk)?;
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
#[error("the peer's archive lacks records that are committed here")]
struct Contradiction;

struct Fetch<'a> {
    control: &'a Control,
    remote: &'a Remote,
    partition_files: &'a PartitionFiles,
    stream: Box<dyn Stream>,
    progress: Progress<'a>,
    /// In this generation, our archive is the same as the source's up to `agreed`.
    generation: Generation,
    agreed: ArchiveOffset,
    replayed: Replayed,
}

impl Fetch<'_> {
    fn run(mut self, storage: &Storage, may_defer: bool) -> Result<Checkpoint, Failure> {
        let PartitionFiles { archive, checkpoints, .. } = self.partition_files;
        let theirs: Holdings =
            ask(&mut self.stream, &Request::Holdings(archive.partition)).map_err(Peer)?;
        if theirs.gap.as_ref().is_some_and(|gap| self.agreed < gap.end) {
            return Err(Peer(io::Error::other("the peer has yet to copy those records itself")));
        }
        for round in 0..ROUNDS_MAX {
            let offer = self.ask(Request::Offer(archive.partition)).map_err(Peer)?;
            self.check_history(storage, &theirs, offer.header.archive_end).map_err(Peer)?;
            if offer.header.archive_end <= self.agreed {
                break;
            }
            if round == 0 && archive.gap().is_none() {
                self.leave_gap(&theirs, &offer.header, may_defer)?;
            }
            let before_loading =
                leaving_time(&offer.header, COPIED_WHILE_PREPARING + COPIED_WHILE_STORING);
            if before_loading <= self.agreed {
                break;
            }
            self.copy_archive(before_loading)?;
        }
        let (draft, checkpoint) = self.copy_checkpoint()?;
        if !archive.confirm_copy(draft.header.archive_end, self.generation) {
            return Err(Peer(overtaken()));
        }
        let new = (draft.header.applied.index, draft.header.epoch);
        let installed = checkpoints
            .install(draft, archive, |old| fallback::keep(storage, archive.partition, old, new))
            .map_err(Disk)?;
        if installed { Ok(checkpoint) } else { Err(Peer(outdated())) }
    }

    /// Also copies the rest of the archive up to it, and ends the connection.
    fn copy_checkpoint(&mut self) -> Result<(CheckpointFile, Checkpoint), Failure> {
        let (PartitionFiles { archive, checkpoints, .. }, control) =
            (self.partition_files, self.control);
        let (partition, base) =
            (archive.partition, checkpoints.newest().filter(|it| !it.is_damaged()));
        let since = base.as_ref().map(|it| it.header().extent()).unwrap_or_default();
        let offer = self.ask(Request::Prepare { partition, since }).map_err(Peer)?;
        let expected = Expected { partition, header: offer.header.clone(), base };
        thread::scope(|scope| {
            let (sender, changes) = mpsc::channel();
            let store = move || expected.store(&changes, checkpoints, control);
            let storer = thread::Builder::new().name("store-image".into());
            let storer = storer.spawn_scoped(scope, store).map_err(Disk)?;
            let copied = self.copy_changes(&offer, sender);
            match (copied, storer.join().unwrap_or_else(|panic| resume_unwind(panic))) {
                (_, Err(Disk(error))) => Err(Disk(error)),
                (copied, stored) => copied.and(stored),
            }
        })
    }

    /// The source prepares the changes during one part of the archive, and they are stored during the other.
    fn copy_changes(&mut self, offer: &Offer, storer: Sender<Vec<u8>>) -> Result<(), Failure> {
        let end = offer.header.archive_end;
        let third = ArchiveOffset(self.agreed.0 + end.0.saturating_sub(self.agreed.0) / 3).min(end);
        self.copy_archive(leaving_time(&offer.header, COPIED_WHILE_STORING).max(third))?;
        while !ask::<bool>(&mut self.stream, &Request::Changes).map_err(Peer)? {
            self.control.check().map_err(Disk)?;
        }
        let mut changes = Vec::new();
        FrameReader::new(&mut self.stream)
            .and_then(|mut it| it.read_to_end(&mut changes))
            .map_err(Peer)?;
        self.progress.advance(offer.len as usize);
        // If the storer has failed, it says why.
        drop(storer.send(changes));
        self.copy_archive(end)?;
        // The source only logs a connection that ends without this.
        drop(frame::write_value(&mut self.stream, &Request::Close));
        Ok(())
    }

    fn ask(&mut self, request: Request) -> io::Result<Offer> {
        frame::write_value(&mut self.stream, &request)?;
        let offer: Option<Offer> = frame::read_value(&mut self.stream)?;
        let offer = offer.ok_or_else(|| io::Error::other("the peer has no checkpoint yet"))?;
        let stored = self.partition_files.checkpoints.newest();
        if stored.is_some_and(|stored| stored.header().applied.index > offer.header.applied.index) {
            return Err(outdated());
        }
        let Header { epoch, archive_end, .. } = offer.header;
        if epoch >= self.replayed.epoch && archive_end < self.replayed.archive_end {
            return Err(io::Error::other(Contradiction));
        }
        let archive_len =
            offer.header.archive_end.0.saturating_sub(self.partition_files.archive.end().0);
        self.progress.bytes_total =
            self.progress.bytes_done.saturating_add(archive_len).saturating_add(offer.len);
        self.progress.advance(0);
        Ok(offer)
    }

    /// A deferred gap ends within the source's runs, so that copying those makes the index whole. It also
    /// ends before the source's archive does, so that `backfill` has records by which to compare histories.
    fn leave_gap(
        &mut self,
        theirs: &Holdings,
        offered: &Header,
        may_defer: bool,
    ) -> Result<(), Failure> {
        self.skip_matching_prefix(offered.archive_end)?;
        let indexed = theirs.runs.iter().map(|run| run.span.end.min(offered.archive_end));
        let deferred = (indexed.filter(|&end| end < theirs.confirmed).max())
            .filter(|end| may_defer && end.0 >= self.agreed.0 + DEFERRED_LEN_MIN);
        let remote = theirs.watermark.offset().min(offered.archive_end);
        let end = remote.max(deferred.unwrap_or_default());
        if end > self.agreed {
            let checkpoint = (end > remote).then_some(offered.applied.index);
            let gap =
                Gap { bytes: self.agreed..end, checkpoint, watermark: theirs.watermark.clone() };
            let appended = self.partition_files.archive.append_gap(gap, self.generation);
            self.generation = appended.map_err(Disk)?.ok_or_else(|| Peer(overtaken()))?;
            self.progress.bytes_total =
                self.progress.bytes_total.saturating_sub(end.0 - self.agreed.0);
            self.agreed = end;
        }
        Ok(())
    }

    fn copy_archive(&mut self, to: ArchiveOffset) -> Result<(), Failure> {
        self.skip_matching_prefix(to)?;
        let archive = &self.partition_files.archive;
        let request = Request::Archive { partition: archive.partition, from: self.agreed, to };
        frame::write_value(&mut self.stream, &request).map_err(Peer)?;
        let Self { stream, generation, agreed, progress, .. } = self;
        receive_range(stream, *agreed..to, |batch| {
            let appended = archive.append_copy(&batch, *generation).map_err(Disk)?;
            (*generation, *agreed) = (appended.ok_or_else(|| Peer(overtaken()))?, batch.end());
            progress.advance(batch.records.bytes.len());
            wait_for_index(archive, progress).map_err(Disk)
        })
    }

    /// Every step is compared, since two histories may differ in the middle and end alike.
    fn skip_matching_prefix(&mut self, to: ArchiveOffset) -> Result<(), Failure> {
        let archive = &self.partition_files.archive;
        // What cannot be read is copied again.
        while let Ok(held) = archive.read_valid(self.agreed, archive.end().min(to))
            && let end = held.end()
            && end > self.agreed
        {
            let same = is_same(archive, self.remote, &mut self.stream, self.agreed..end);
            if same.map_err(Peer)? != Some(true) {
                break;
            }
            self.agreed = end;
            self.progress.advance(0);
            self.control.check().map_err(Disk)?;
        }
        Ok(())
    }

    /// Fails if the source disagrees with the end of our confirmed records, which must never be replaced.
    fn check_history(
        &mut self,
        storage: &Storage,
        theirs: &Holdings,
        offered: ArchiveOffset,
    ) -> io::Result<()> {
        let archive = &self.partition_files.archive;
        let mut last = archive.last_bytes_before(self.agreed.min(offered));
        // If ours end just where the peer's gap does, no bytes can be compared, and the peer cannot fill its gap
        // from here either. Replication has chosen the peer, so at least the logs are of one history.
        last.start =
            theirs.gap.as_ref().map_or(last.start, |gap| gap.end.clamp(last.start, last.end));
        Err(io::Error::other(match compare(storage, archive, &mut self.stream, last.clone())? {
            Comparison::Same => return Ok(()),
            Comparison::DamagedHere => "the archive here must be repaired first",
            Comparison::DamagedThere => "the peer's archive must be repaired first",
            // A repair may have ended between the first comparison and the search for damage.
            Comparison::Different => match is_same(archive, self.remote, &mut self.stream, last)? {
                Some(true) => return Ok(()),
                Some(false) => return Err(io::Error::other(Contradiction)),
                None => "an object store or a disk cannot be read",
            },
        }))
    }
}

/// Keeps the copy from outrunning the index, unless that is itself waiting for a peer.
fn wait_for_index(archive: &Archive, progress: &mut Progress) -> io::Result<()> {
    while !archive.is_index_caught_up()
        && !archive.has_noted_damage()
        && !archive.needs_peers_runs()
    {
        progress.control.pause(POLL_GAP)?;
        progress.advance(0);
    }
    progress.control.check()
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

/// The place in the archive after which so many bytes are left for each account of this checkpoint.
fn leaving_time(offered: &Header, per_account: u64) -> ArchiveOffset {
    let len = offered.accounts.saturating_mul(per_account);
    ArchiveOffset(offered.archive_end.0.saturating_sub(len))
}

fn outdated() -> io::Error {
    io::Error::other("the peer's checkpoint is older than the one stored here")
}

fn overtaken() -> io::Error {
    io::Error::other(
        "the peer's archive conflicts with records that this node has written meanwhile",
    )
}
