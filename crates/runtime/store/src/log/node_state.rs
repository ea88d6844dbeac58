//! A second copy of the node's own state, which holds the grant and the topology, in a file of its own.
//!
//! The log has that state only where it changes, and a log whose end is cut off would lose the change
//! without a trace. A disaster recovery could then say that no site had served alone.
//!
//! The copy has the number of the write after which it was made. It is made again after every write,
//! and at a start. A last write that is damaged, cut off or deleted can then be told from a torn one, which
//! was never acknowledged. That takes a second fsync, because a disk may reorder the sectors under one.
//!
//! Invariant: the copy is written after the log, and before the write is reported as done. So it has
//! every grant that the node has announced, and a copy that is newer than the log proves a loss.

use std::io;
use std::path::Path;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;

use super::record::{self, Label, Record};
use crate::files::sync_dir;

const NAME: &str = "node-state";

/// `None` if the copy is missing, torn or damaged.
pub fn read_copy(dir: &Path) -> io::Result<Option<Record>> {
    match fs_err::read(dir.join(NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => Ok(Record::decode(&read?)),
    }
}

/// Until the node first stores its state, the copy has only the number of the write.
pub fn has_state(copy: &Record) -> bool {
    !copy.payload.is_empty()
}

/// Overwrites the copy in place, which takes one fsync. If that is torn, the log has the state.
pub fn write_copy(dir: &Path, serial: u64, state: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(dir.join(NAME))?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all_at(&record::encode(serial, Label::NodeState, &[state]), 0)?;
    file.sync_data()?;
    if is_new { sync_dir(dir) } else { Ok(()) }
}
