//! What the scenarios know of the log's files. It repeats `log/sector.rs` and `log/record.rs`.

use std::fs;
use std::path::{Path, PathBuf};

use crate::machine::Machine;

pub const SECTOR: u64 = 512;
const BODY_LEN: usize = 496;
pub const MARKS: [&str; 2] = ["log/node-state", "log/last-write"];

/// Oldest first. A running store may free one at any time.
pub fn segments(machine: &Machine) -> Vec<PathBuf> {
    let files = fs::read_dir(machine.path("log")).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = files.filter(|it| it.extension() == Some("wal".as_ref())).collect();
    files.sort();
    files
}

/// The segments that a write has reached.
pub fn written(machine: &Machine) -> Vec<PathBuf> {
    segments(machine).into_iter().filter(|file| end_of(file) > 0).collect()
}

pub fn newest_file(machine: &Machine) -> PathBuf {
    written(machine).pop().unwrap()
}

/// The oldest that has more than a few states.
pub fn file_with_entries(machine: &Machine) -> PathBuf {
    written(machine).into_iter().find(|file| end_of(file) > 4 * SECTOR).unwrap()
}

/// Where the last write to a segment ends.
pub fn end_of(segment: &Path) -> u64 {
    let number: u32 = segment.file_stem().unwrap().to_str().unwrap().parse().unwrap();
    let bytes = fs::read(segment).unwrap_or_default();
    let mut sectors = bytes.chunks_exact(SECTOR as usize);
    let last = sectors.rposition(|it| it[BODY_LEN..].starts_with(&number.to_le_bytes()));
    last.map_or(0, |last| (last as u64 + 1) * SECTOR)
}

/// The newest file with this entry of term 1, and the place of a byte in its record. All its numbers
/// must be below 128.
pub fn place_of_entry(machine: &Machine, group: u8, index: u8) -> (PathBuf, u64) {
    let find = |file: PathBuf| {
        let bytes = fs::read(&file).unwrap();
        let bodies = bytes[..end_of(&file) as usize].chunks(SECTOR as usize);
        let stream: Vec<_> = bodies.flat_map(|it| &it[..BODY_LEN]).copied().collect();
        let at = stream.windows(29).position(|it| {
            let label = (1..5).map(|place| it[24 + place] ^ it[16 + place]);
            it.starts_with(b"\xf3MRDlog") && label.eq([0, group, 1, index])
        })?;
        Some((file, (at / BODY_LEN) as u64 * SECTOR + (at % BODY_LEN) as u64))
    };
    written(machine).into_iter().rev().find_map(find).unwrap()
}

/// The room that the log takes on the disk.
pub fn log_len(machine: &Machine) -> u64 {
    let files = fs::read_dir(machine.path("log")).unwrap();
    files.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum()
}

/// Some files as they are now.
pub struct Snapshot(Vec<(PathBuf, Vec<u8>)>);

impl Snapshot {
    pub fn of(files: impl IntoIterator<Item = PathBuf>) -> Self {
        Self(files.into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect())
    }

    /// A power loss during the next write leaves these as they are.
    pub fn of_marks(machine: &Machine) -> Self {
        Self::of(MARKS.map(|name| machine.path(name)))
    }

    pub fn put_back(&self) {
        self.0.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    }

    /// Puts back a snapshot of the whole log.
    pub fn replace_log(&self, machine: &Machine) {
        fs::remove_dir_all(machine.path("log")).unwrap();
        fs::create_dir(machine.path("log")).unwrap();
        drop(fs::remove_dir_all(machine.path("damaged")));
        self.put_back();
    }
}
