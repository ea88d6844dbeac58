//! What the cluster file means to a node and to its store.

use anyhow::Result;
use cluster::{Cluster, Site};
use ledger::Placement;
use node::{Config, Tuning};
use replication::{Location, NodeId, Topology};

pub(crate) fn config(cluster: &Cluster, me: &cluster::Node) -> Result<Config> {
    let location = |site| match site {
        Site::A => Location::Site(replication::Site::A),
        Site::B => Location::Site(replication::Site::B),
        Site::Witness => Location::Witness,
    };
    let nodes = cluster.nodes.iter().map(|node| (node.name.clone(), location(node.site))).collect();
    let topology = Topology::new(nodes, cluster.partitions.get())?;
    let placement = match me.site {
        Site::Witness => Placement { key: [0; 16], partitions: cluster.partitions },
        _ => cluster.placement()?,
    };
    let me = id_of(&topology, &me.name).expect("it came from the same list");
    let mut tuning = Tuning::default();
    tuning.entry_gap = experiment("MERIDIAN_GAP_US").unwrap_or(tuning.entry_gap);
    tuning.replication.never_shrink = experiment("MERIDIAN_NEVER_SHRINK").is_some();
    Ok(Config { me, topology, placement, tuning })
}

pub(crate) fn id_of(topology: &Topology, name: &str) -> Option<NodeId> {
    topology.nodes().find(|&node| topology.name(node) == name)
}

pub(crate) fn identity(cluster: &Cluster, me: &cluster::Node) -> store::Identity {
    store::Identity { cluster: cluster.id.to_string(), node: me.name.clone() }
}

pub(crate) fn experiment(name: &str) -> Option<std::time::Duration> {
    std::env::var(name).ok()?.parse().ok().map(std::time::Duration::from_micros)
}
