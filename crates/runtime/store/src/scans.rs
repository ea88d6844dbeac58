//! Runs the scans for feeds and statements, on threads of their own.
//!
//! Many members' clients ask at the same moment, and all for the newest few kilobytes. The archive
//! is therefore read in blocks, which are cached for one round of scans.

use std::io;
use std::sync::mpsc::Receiver;

use ledger::Scan;
use node::disk::{ArchiveRead, Done};

use crate::archive::Blocks;
use crate::partitions::Storage;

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
