//! `meridian pack`

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use config::{Cluster, Node};
use serde_json::json;

use crate::arguments::ClusterArgs;
use crate::parcel;
use crate::progress::Progress;
use crate::report::Report;

/// Make a parcel for each machine, with all that it needs and no other key
///
/// The machine's key and first data folder are moved into `parcels/NAME.tar`, beside the cluster
/// file. Move that to the machine, and give it to `meridian install`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian pack --cluster prod/cluster.json")]
pub struct Args {
    /// The nodes to pack [default: all whose keys are here]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { names, cluster }: Args) -> Result<Report> {
    let cluster = cluster.load()?;
    // Anywhere else, the keys that it finds are in use.
    cluster.issued().context("run this where the cluster's certificates are issued")?;
    let nodes: Vec<_> = match names.is_empty() {
        true => cluster.nodes.iter().filter(|node| node.key.exists()).collect(),
        false => names.iter().map(|name| cluster.node(name)).collect::<Result<_, _>>()?,
    };
    ensure!(
        !nodes.is_empty() && nodes.iter().all(|node| node.key.exists()),
        "a key is packed only once, and is no longer here; `meridian certs rotate --node NAME` makes another"
    );

    let (folder, progress) = (cluster.folder().join("parcels"), Progress::start());
    fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let (mut parcels, mut text) = (BTreeMap::new(), String::new());
    for node in nodes {
        let path = folder.join(format!("{}.tar", node.name));
        progress.show(&format!("packing {}", node.name));
        pack(&cluster, node, &path).with_context(|| format!("cannot pack {}", path.display()))?;
        text += &format!("{}  for {}\n", path.display(), node.api);
        parcels.insert(&node.name, path);
    }
    text += "Each holds a private key. Move it to its machine, keep no copy, and run there: meridian install NAME.tar";
    Ok(Report::new(&json!({ "parcels": parcels }), text))
}

fn pack(cluster: &Cluster, node: &Node, path: &Path) -> Result<()> {
    ensure!(!path.exists(), "an earlier parcel is still there; deliver or delete it first");
    let data = File::open(&node.data).ok();
    let is_idle =
        node.pid.is_none() && data.as_ref().is_none_or(|folder| folder.try_lock().is_ok());
    ensure!(is_idle, "{} runs from this folder", node.name);
    parcel::write(cluster, node, path)?;
    fs::remove_file(&node.key)?;
    Ok(data.map_or(Ok(()), |_| fs::remove_dir_all(&node.data))?)
}
