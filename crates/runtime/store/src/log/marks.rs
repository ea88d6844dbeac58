//! Two small files that show how far the log once reached. The segments themselves show damage, but not
//! that the newest has been deleted, or has gone back to an earlier state.
//!
//! | File | Holds | Is written |
//! |---|---|---|
//! | `node-state` | A write's number, and a second copy of the grant and the topology | With an fsync, after a write that changes them or begins a segment |
//! | `last-write` | A write's number | Without one, after every write |
//!
//! Invariant: a mark is written after its write's fsync, and before that write is reported as done. So
//! `node-state` has every grant that the node has announced, and a mark that is newer than the log
//! proves a loss.
//!
//! While a site holds the grant, only the witness's positions can show that the site's disks have gone back. So the
//! witness then adds each write's manifest to `node-state`, and fsyncs that too.
//!
//! Invariant: if that manifest is no older than the state before it, no later write was reported as done. The
//! copying ends only with a new state or a new process, and both write the state with a greater number first.

use std::io;
use std::path::Path;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;

use super::manifest::Manifest;
use super::record::{self, Label, Record};
use crate::error::{damage, is_disk_full};
use crate::files::sync_dir;

const NODE_STATE: &str = "node-state";
const LAST_WRITE: &str = "last-write";
/// The witness makes the two files this long at its start, so that they need not grow on a full disk.
const RESERVED_LENS: [u64; 2] = [128 << 10, 4 << 10];

/// What the two files say. One that is missing, torn or damaged says nothing.
pub struct Marks {
    /// The number of the last write that is known to have been completed.
    pub completed: u64,
    node_state: Option<Record>,
    /// The copy of the last manifest that was reported as done.
    pub manifest: Option<Record>,
}

impl Marks {
    pub fn read(dir: &Path) -> io::Result<Self> {
        let read = |name| match fs_err::read(dir.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            read => read,
        };
        let copies = read(NODE_STATE)?;
        let (copy, last) = (Record::decode(&copies), Record::decode(&read(LAST_WRITE)?));
        let manifest = record::after_first(&copies).and_then(Record::decode).filter(|it| {
            it.label == Label::Manifest
                && copy.as_ref().is_some_and(|copy| it.serial >= copy.serial)
        });
        let serials = copy.iter().chain(&last).chain(&manifest).map(|it| it.serial);
        let completed = serials.max().unwrap_or(0);
        // Until the node first stores its state, the copy has only the number of the write.
        Ok(Self { completed, manifest, node_state: copy.filter(|it| !it.payload.is_empty()) })
    }

    pub fn has_node_state(&self) -> bool {
        self.node_state.is_some()
    }

    /// The newer of the log's own record of the node's state and the copy. It fails as damaged if both
    /// are from before the write `needed`.
    pub fn node_state(
        self,
        logged: Option<Record>,
        needed: Option<u64>,
    ) -> io::Result<Option<Vec<u8>>> {
        let newest = logged.into_iter().chain(self.node_state).max_by_key(|it| it.serial);
        if newest.as_ref().map(|it| it.serial) < needed {
            return Err(damage("both copies of the grant and the topology are lost"));
        }
        Ok(newest.map(|it| it.payload))
    }
}

pub struct Marker {
    node_state: File,
    last_write: File,
    /// Where the state that this process has last copied ends.
    state_len: u64,
}

impl Marker {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let open =
            |name| File::options().write(true).create(true).truncate(false).open(dir.join(name));
        let marker =
            Self { node_state: open(NODE_STATE)?, last_write: open(LAST_WRITE)?, state_len: 0 };
        sync_dir(dir).map(|()| marker)
    }

    /// Does what it can if the disk is full already.
    pub fn reserve_space(&self) -> io::Result<()> {
        for (file, wanted) in [&self.node_state, &self.last_write].into_iter().zip(RESERVED_LENS) {
            let len = file.metadata()?.len();
            match file.write_all_at(&vec![0; wanted.saturating_sub(len) as usize], len) {
                Err(error) if is_disk_full(&error) => {}
                written => written?,
            }
        }
        Ok(())
    }

    /// Overwrites the copy in place. If that is torn, the log has the state.
    pub fn copy_node_state(
        &mut self,
        serial: u64,
        state: Option<&[u8]>,
        manifest: Option<&Manifest>,
    ) -> io::Result<()> {
        self.state_len = write(&self.node_state, serial, state.unwrap_or_default())?;
        manifest.map_or_else(|| self.node_state.sync_data(), |it| self.copy_manifest(it))
    }

    /// This process must have copied the state before.
    pub fn copy_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        let mut bytes = Vec::new();
        manifest.push_to(&mut bytes);
        self.node_state.write_all_at(&bytes, self.state_len)?;
        self.node_state.sync_data()
    }

    pub fn note_write(&self, serial: u64) -> io::Result<()> {
        write(&self.last_write, serial, &[]).map(drop)
    }
}

/// Returns the record's length.
fn write(file: &File, serial: u64, state: &[u8]) -> io::Result<u64> {
    let mut bytes = Vec::new();
    record::push(&mut bytes, serial, Label::NodeState, &[state]);
    file.write_all_at(&bytes, 0).map(|()| bytes.len() as u64)
}
