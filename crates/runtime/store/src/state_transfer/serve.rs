//! Answers a peer that is fetching or repairing.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::{self, Scope};
use std::time::Duration;

use ledger::{ArchiveOffset, ImageExtent};

use super::image::changes_since;
use super::{Holdings, Offer, Request};
use crate::archive::Archive;
use crate::checkpoint::Stack;
use crate::control::Control;
use crate::files::STEP_LEN;
use crate::frame::{self, FrameWriter};
use crate::offload::digest;
use crate::partitions::Storage;

/// A peer that asks for changes is told after this long that they are not ready, so that it does not time out.
const PREPARE_WAIT: Duration = Duration::from_millis(200);

type Prepared = Receiver<io::Result<Vec<u8>>>;

pub fn serve(storage: &Storage, stream: impl Read + Write) -> io::Result<()> {
    thread::scope(|scope| answer(storage, stream, scope))
}

fn answer<'a>(
    storage: &Storage,
    mut stream: impl Read + Write,
    scope: &'a Scope<'a, '_>,
) -> io::Result<()> {
    let mut prepared = None;
    let partition_files = |partition| {
        storage.get(partition).ok_or_else(|| io::Error::other("no such partition here"))
    };
    loop {
        match frame::read_value(&mut stream)? {
            Request::Offer(partition) => {
                send_offer(&mut stream, partition_files(partition)?.checkpoints.newest().as_ref())?;
            }
            Request::Prepare { partition, since } => {
                if prepared.is_some() {
                    return Err(io::Error::other("a checkpoint is being prepared already"));
                }
                let newest = partition_files(partition)?.checkpoints.newest();
                send_offer(&mut stream, newest.as_ref())?;
                prepared = newest.map(|it| prepare(it, since, scope)).transpose()?;
            }
            Request::Changes => {
                let prepared = prepared
                    .as_ref()
                    .ok_or_else(|| io::Error::other("no checkpoint is prepared"))?;
                send_changes(&mut stream, prepared, &storage.control)?;
            }
            Request::Archive { partition, from, to } => {
                let archive = &partition_files(partition)?.archive;
                send_records(&mut stream, storage, archive, from..to)?;
            }
            Request::Fingerprint { partition, from, to } => {
                let archive = &partition_files(partition)?.archive;
                let fingerprint = is_proper(archive, from..to)
                    .then(|| archive.fingerprint(from..to, &storage.remote));
                frame::write_value(&mut stream, &fingerprint.flatten())?;
            }
            Request::Check { partition, from, to } => {
                let archive = &partition_files(partition)?.archive;
                let is_intact =
                    is_proper(archive, from..to) && archive.check(from..to, &storage.control);
                frame::write_value(&mut stream, &is_intact)?;
            }
            Request::Digest { partition, after } => {
                let digest = digest(storage, &*partition_files(partition)?, &after);
                frame::write_value(&mut stream, &digest)?;
            }
            Request::Holdings(partition) => {
                let archive = &partition_files(partition)?.archive;
                let (watermark, gap, runs) =
                    (archive.watermark(), archive.gap(), archive.offer_runs()?);
                let holdings = Holdings { watermark, gap, confirmed: archive.confirmed(), runs };
                frame::write_value(&mut stream, &holdings)?;
            }
            Request::Run { partition, salt, from } => {
                let step = partition_files(partition)?.archive.read_run(salt, from);
                frame::write_bytes(&mut stream, &step)?;
                storage.control.check()?;
            }
            Request::Remains { partition, from } => {
                let remains = partition_files(partition)?.archive.remains_of_record(from);
                frame::write_value(&mut stream, &remains)?;
            }
            Request::Close => return Ok(()),
        }
    }
}

fn is_proper(archive: &Archive, Range { start, end }: Range<ArchiveOffset>) -> bool {
    start <= end && end <= archive.confirmed() && end.0 - start.0 <= STEP_LEN as u64
}

fn send_offer(stream: &mut impl Write, newest: Option<&Stack>) -> io::Result<()> {
    let offer =
        |stack: &Stack| stack.len().map(|len| Offer { header: stack.header().clone(), len });
    frame::write_value(stream, &newest.map(offer).transpose()?)
}

fn prepare<'a>(
    checkpoint: Stack,
    since: ImageExtent,
    scope: &'a Scope<'a, '_>,
) -> io::Result<Prepared> {
    let (sender, prepared) = mpsc::channel();
    let work = move || drop(sender.send(changes_since(&checkpoint, since)));
    thread::Builder::new().name("store-image".into()).spawn_scoped(scope, work)?;
    Ok(prepared)
}

fn send_changes(stream: &mut impl Write, prepared: &Prepared, control: &Control) -> io::Result<()> {
    let changes = match prepared.recv_timeout(PREPARE_WAIT) {
        Err(RecvTimeoutError::Timeout) => return frame::write_value(stream, &false),
        ended => ended.map_err(io::Error::other)??,
    };
    frame::write_value(stream, &true)?;
    let mut sent = FrameWriter::new(stream)?;
    for step in changes.chunks(STEP_LEN) {
        sent.write_all(step)?;
        control.check()?;
    }
    sent.finish().map(drop)
}

fn send_records(
    stream: &mut impl Write,
    storage: &Storage,
    archive: &Archive,
    mut wanted: Range<ArchiveOffset>,
) -> io::Result<()> {
    while !wanted.is_empty() {
        let from = wanted.start;
        let end = wanted.end.max(ArchiveOffset(from.0.saturating_add(STEP_LEN as u64)));
        let read = archive.read_packed(from, end.min(archive.confirmed()), &storage.remote);
        let is_stuck = !read.as_ref().is_ok_and(|batch| batch.end > from);
        if is_stuck && from < archive.confirmed() && !archive.is_remote(from) {
            archive.check(from..ArchiveOffset(from.0 + 1), &storage.control);
        }
        let batch = read?;
        frame::write_bytes(stream, &batch.bytes)?;
        if is_stuck {
            break;
        }
        storage.control.check()?;
        wanted.start = batch.end;
    }
    Ok(())
}
