//! `meridian pack`

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use config::{Cluster, Node};
use serde_json::json;

use crate::arguments::ClusterArgs;
use crate::bundle;
use crate::progress::Progress;
use crate::report::Report;

/// Make an install bundle for each machine
///
/// A bundle holds everything that its machine needs, and no other machine's key. The machine's
/// private key and initial data directory are moved into `bundles/NAME.tar`, next to the cluster
/// file. Move that file to the machine, and run `meridian install` on it there.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian pack --cluster prod/cluster.json")]
pub struct Args {
    /// The nodes to pack [default: every node whose private key is still here]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { names, cluster }: Args) -> Result<Report> {
    let mut cluster = cluster.load()?;
    // A rotation could otherwise put in a key that is removed without having been packed.
    let _lock = cluster.lock_and_reload()?;
    // Packing removes the key. On any machine but the one that issues certificates, a node is using
    // that key.
    ensure!(cluster.issued_dir().is_dir(), "run this where the cluster's certificates are issued");
    cluster.nodes.iter().filter(|node| !node.key.exists()).try_for_each(remove_packed_data)?;
    let nodes: Vec<_> = match names.is_empty() {
        true => cluster.nodes.iter().filter(|node| node.key.exists()).collect(),
        false => names.iter().map(|name| cluster.node(name)).collect::<Result<_, _>>()?,
    };
    ensure!(
        !nodes.is_empty() && nodes.iter().all(|node| node.key.exists()),
        "a private key can be packed only once, and is then no longer here; \
         `meridian certs rotate --node NAME` makes a new one"
    );

    let (directory, progress) = (cluster.directory().join("bundles"), Progress::start());
    // A bundle becomes the only copy of its files, so its directory must outlive a power loss too.
    fs::create_dir_all(&directory)
        .and_then(|()| File::open(cluster.directory())?.sync_all())
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let (mut bundles, mut text) = (BTreeMap::new(), String::new());
    for node in nodes {
        let path = directory.join(format!("{}.tar", node.name));
        progress.show(&format!("packing {}", node.name));
        pack(&cluster, node, &path).with_context(|| format!("cannot pack {}", path.display()))?;
        text += &format!("{}  for {}\n", path.display(), node.api);
        bundles.insert(&node.name, path);
    }
    text += "Each bundle holds a private key. Move it to its machine, keep no copy, and run there: meridian install NAME.tar";
    Ok(Report::new(&json!({ "bundles": bundles }), text))
}

fn pack(cluster: &Cluster, node: &Node, path: &Path) -> Result<()> {
    ensure!(!path.exists(), "an earlier bundle is still there; install or delete it first");
    let data = File::open(&node.data).ok();
    let is_idle =
        node.pid.is_none() && data.as_ref().is_none_or(|directory| directory.try_lock().is_ok());
    ensure!(is_idle, "{} is running from this directory", node.name);
    remove_packed_data(node)?;
    bundle::write(cluster, node, path)?;
    if node.data.exists() {
        config::save_public(&packed_note(node), &fs::read_to_string(&node.cert)?)?;
    }
    fs::remove_file(&node.key)?;
    remove_packed_data(node)
}

/// It has the certificate with which the data directory was packed, until that directory is gone.
fn packed_note(node: &Node) -> PathBuf {
    node.data.with_added_extension("packed")
}

/// Removes a data directory whose key has left in a bundle. After an interruption, it would otherwise go into the
/// bundle of the next key, which may be another machine's.
fn remove_packed_data(node: &Node) -> Result<()> {
    let Ok(packed_with) = fs::read(packed_note(node)) else { return Ok(()) };
    if node.key.exists() && fs::read(&node.cert)? == packed_with {
        return Ok(());
    }
    let sync_parent = |path: &Path| File::open(path.parent().unwrap_or(path))?.sync_all();
    sync_parent(&node.key)?;
    if node.data.exists() {
        fs::remove_dir_all(&node.data)?;
    }
    sync_parent(&node.data)?;
    Ok(fs::remove_file(packed_note(node))?)
}
