//! Runs the scans for feeds and statements, on threads of their own.
//!
//! Many members' clients ask at the same moment, and all for the newest few kilobytes. The archive
//! is therefore read in blocks, which are cached for one round of scans.

use std::io;
use std::sync::mpsc::Receiver;

use foldhash::HashMap;
use ledger::{ArchiveOffset, PartitionId, Record, Scan};
use node::disk::{ArchiveRead, Done};

use super::Archive;
use crate::partitions::Storage;

const BLOCK_LEN: u64 = 8 << 10;
const BLOCKS_MAX: usize = 512;

pub type Scans = Vec<(ArchiveRead, Scan)>;

/// Runs scans until the queue closes. A scan must be submitted only after the batches that it
/// covers have been appended.
pub fn serve(storage: &Storage, jobs: Receiver<Scans>) -> io::Result<()> {
    while let Ok(mut scans) = jobs.recv() {
        scans.extend(jobs.try_iter().flatten());
        let (mut blocks, mut done) = (Blocks::default(), Vec::new());
        for (read, scan) in scans {
            storage.control.check()?;
            let archive = &storage.of(read.partition).archive;
            done.push((read, scan.run(&mut |at| blocks.record(archive, at))));
            // A scan that may be long is reported at once, without waiting for the rest of its
            // round.
            if !read.live {
                storage.control.done(Done::ArchiveRead(std::mem::take(&mut done)));
            }
        }
        if !done.is_empty() {
            storage.control.done(Done::ArchiveRead(done));
        }
    }
    Ok(())
}

/// The cached blocks. Each overlaps the next a little, so that it holds the whole of every record
/// that begins in it.
#[derive(Default)]
struct Blocks(HashMap<(PartitionId, u64), Vec<u8>>);

impl Blocks {
    fn record(&mut self, archive: &Archive, at: ArchiveOffset) -> Option<Record> {
        let end = Some(archive.confirmed()).filter(|&end| at < end)?.0;
        if self.0.len() == BLOCKS_MAX {
            self.0.clear();
        }
        let start = at.0 - at.0 % BLOCK_LEN;
        let range = start..end.min(start + BLOCK_LEN + Record::LEN_MAX as u64);
        let read = || archive.segments.read(range).unwrap_or_default();
        let block = self.0.entry((archive.partition, start)).or_insert_with(read);
        let decoded = Record::decode(block.get((at.0 - start) as usize..).unwrap_or_default(), at);
        decoded.inspect_err(|_| archive.note_damage(at)).ok().map(|(record, _)| record)
    }
}
