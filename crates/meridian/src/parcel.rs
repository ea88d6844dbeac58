//! A parcel: one tar file with all that one machine needs, and nothing that it does not.
//!
//! ```text
//! data/     its first data folder, if it founds a cluster
//! files/    its key and certificate, ca.pem, the placement key unless it is the witness, and cluster.json
//! ```
//!
//! Invariant: the cluster file comes last, so a parcel that was cut short never opens.

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use config::{Cluster, Node, Site};
use tempfile::{NamedTempFile, TempDir};

const DATA: &str = "data";
const FILES: &str = "files";
pub const CLUSTER_FILE: &str = "cluster.json";

/// The file is for its owner's eyes only, is on disk when this returns, and replaces no other.
pub fn write(cluster: &Cluster, node: &Node, path: &Path) -> Result<()> {
    let folder = path.parent().context("it names no file")?;
    let draft = NamedTempFile::new_in(folder)?;
    let mut tar = tar::Builder::new(BufWriter::new(draft.as_file()));
    if node.data.exists() {
        tar.append_dir_all(DATA, &node.data)?;
    }
    for file in files(cluster, node)? {
        tar.append_path_with_name(cluster.folder().join(file), Path::new(FILES).join(file))
            .with_context(|| format!("cannot read {}", file.display()))?;
    }
    tar.append_path_with_name(&cluster.file, Path::new(FILES).join(CLUSTER_FILE))?;
    tar.into_inner()?.into_inner().map_err(|error| error.into_error())?.sync_all()?;
    draft.persist_noclobber(path)?;
    Ok(File::open(folder)?.sync_all()?)
}

/// What the node reads besides the cluster file, relative to that.
pub fn files<'a>(cluster: &'a Cluster, node: &'a Node) -> Result<Vec<&'a Path>> {
    let placement_key = (node.site != Site::Witness).then_some(&cluster.placement_key);
    let relative = |path: &'a PathBuf| {
        path.strip_prefix(cluster.folder())
            .with_context(|| format!("{} is outside the cluster file's folder", path.display()))
    };
    [&cluster.ca, &node.key, &node.cert].into_iter().chain(placement_key).map(relative).collect()
}

/// A parcel's contents, in a private folder that goes when this does.
pub struct Opened {
    pub cluster: Cluster,
    pub node: Node,
    folder: TempDir,
}

impl Opened {
    pub fn new(parcel: File, folder: TempDir) -> Result<Self> {
        tar::Archive::new(parcel).unpack(&folder)?;
        let cluster = Cluster::load(&folder.path().join(FILES).join(CLUSTER_FILE))?;
        let is_inside = |node: &&Node| node.key.starts_with(folder.path()) && node.key.exists();
        let node = cluster.nodes.iter().find(is_inside).context("it holds no node's key")?.clone();
        Ok(Self { cluster, node, folder })
    }

    pub fn data(&self) -> Option<PathBuf> {
        Some(self.folder.path().join(DATA)).filter(|data| data.exists())
    }
}
