//! Takes in the answer to `Request::Archive`.
//!
//! The link brings the records of about a million transfers a second. Unpacking and checking them is more work than
//! one core can do, and each fsync would hold that up. So a long copy is a pipeline: this thread reads, several unpack,
//! and one stores.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, Scope};

use ledger::ArchiveOffset;

use super::Failure::{self, Disk, Peer};
use crate::archive::{PackedBatch, ReceivedBatch};
use crate::frame;

const UNPACKERS: usize = 3;
/// How many steps may wait before each unpacker, and after it.
const QUEUE_LEN: usize = 4;

/// The bytes of a `PackedBatch`, and where its records begin.
type Step = (ArchiveOffset, Vec<u8>);
type Unpacked = io::Result<ReceivedBatch>;

/// Reads one step.
pub fn receive_records(stream: &mut impl Read, start: ArchiveOffset) -> Unpacked {
    unpack((start, frame::read_bytes(stream)?))
}

/// Gives `store` each step in order, until the range is covered. What has arrived before a failure is stored too.
pub fn receive_range(
    stream: &mut impl Read,
    range: Range<ArchiveOffset>,
    mut store: impl FnMut(ReceivedBatch) -> Result<(), Failure> + Send,
) -> Result<(), Failure> {
    thread::scope(|scope| {
        let unpackers = (0..UNPACKERS).map(|_| start_unpacker(scope));
        let (inputs, outputs): (Vec<_>, Vec<_>) =
            unpackers.collect::<io::Result<_>>().map_err(Disk)?;
        let store_all = move || {
            let mut batches = outputs.iter().cycle().map_while(|it| it.recv().ok());
            batches.try_for_each(|batch| store(batch.map_err(Peer)?))
        };
        let storer = thread::Builder::new().name("store-copy".into());
        let storer = storer.spawn_scoped(scope, store_all).map_err(Disk)?;
        let read = read_steps(stream, range, inputs);
        let stored = storer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        stored.and(read.map_err(Peer))
    })
}

fn start_unpacker<'a>(
    scope: &'a Scope<'a, '_>,
) -> io::Result<(SyncSender<Step>, Receiver<Unpacked>)> {
    let ((input, steps), (batches, output)) = (sync_channel(QUEUE_LEN), sync_channel(QUEUE_LEN));
    let work = move || steps.into_iter().all(|step| batches.send(unpack(step)).is_ok());
    thread::Builder::new().name("store-unpack".into()).spawn_scoped(scope, work)?;
    Ok((input, output))
}

/// Gives the unpackers a step each, in turn. They stop taking them only once storing has failed.
fn read_steps(
    stream: &mut impl Read,
    mut range: Range<ArchiveOffset>,
    unpackers: Vec<SyncSender<Step>>,
) -> io::Result<()> {
    let mut turns = unpackers.iter().cycle();
    while let Some(unpacker) = turns.next().filter(|_| !range.is_empty()) {
        let (start, bytes) = (range.start, frame::read_bytes(stream)?);
        let end = PackedBatch::claimed_end(start, &bytes).filter(|&end| end > start);
        range.start = end.ok_or_else(|| no_records(start))?;
        unpacker.send((start, bytes)).map_err(io::Error::other)?;
    }
    Ok(())
}

fn unpack((start, bytes): Step) -> Unpacked {
    ReceivedBatch::checked(start, &bytes)
        .filter(|it| it.end() > start)
        .ok_or_else(|| no_records(start))
}

fn no_records(start: ArchiveOffset) -> io::Error {
    io::Error::other(format!("the peer has no valid archive records from byte {}", start.0))
}
