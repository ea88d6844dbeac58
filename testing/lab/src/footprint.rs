//! What the history takes up on a lab's data nodes, as their files and the operating system show it.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;

use crate::Lab;
use crate::state::State;
use crate::usage::bytes_held;

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    pub disk: u64,
    pub index: u64,
    pub memory: u64,
}

impl Lab {
    /// Each figure is that of the node that has the most.
    pub fn largest_footprint(&self) -> Result<Footprint> {
        let cluster = self.cluster()?;
        let [disk, index] = ["", "index"].map(|part| {
            cluster.data_nodes().map(|node| bytes_held(&node.data.join(part))).fold(0, u64::max)
        });
        let resident_kib =
            State::load(self.directory())?.processes.into_values().filter_map(|it| {
                procfs::process::Process::new(it.pid as i32).and_then(|it| it.status()).ok()?.vmrss
            });
        Ok(Footprint { disk, index, memory: resident_kib.fold(0, u64::max) << 10 })
    }

    /// The mean number of runs in the ID indexes.
    pub fn runs_per_index(&self) -> Result<f64> {
        let (indexes, mut runs) = (self.folders_in("index")?, 0);
        for index in &indexes {
            let files = fs::read_dir(index)?.flatten();
            runs += files.filter(|it| it.path().extension() == Some("run".as_ref())).count();
        }
        Ok(runs as f64 / indexes.len() as f64)
    }

    /// Whether any node still has the beginning of an archive.
    pub fn has_first_segment(&self) -> Result<bool> {
        let files = ["000000000000.packed", "000000000000.segment"];
        Ok(self
            .folders_in("archive")?
            .iter()
            .any(|it| files.iter().any(|file| it.join(file).exists())))
    }

    /// Each replica's folder in this part of the data directories.
    fn folders_in(&self, part: &str) -> Result<Vec<PathBuf>> {
        let mut folders = Vec::new();
        for node in self.cluster()?.data_nodes() {
            folders.extend(fs::read_dir(node.data.join(part))?.flatten().map(|it| it.path()));
        }
        Ok(folders)
    }
}
