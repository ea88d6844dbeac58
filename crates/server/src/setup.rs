//! What the cluster file and the policy mean to a node and to its store.

use anyhow::Result;
use cluster::{Cluster, Eviction, Policy, Site};
use ledger::Placement;
use node::{Config, Tuning};
use replication::{Location, NodeId, Orders, Topology};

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
    Ok(Config { me, topology, placement, tuning: Tuning::default() })
}

pub(crate) fn orders(policy: &Policy) -> Orders {
    let drained = policy.drained.iter().filter(|(_, decree)| decree.value).map(|(name, _)| name.clone());
    let evicted = policy.evicted.and_then(|decree| match decree.value {
        Eviction::A => Some(replication::Site::A),
        Eviction::B => Some(replication::Site::B),
        Eviction::None => None,
    });
    Orders { drained: drained.collect(), evicted }
}

pub(crate) fn id_of(topology: &Topology, name: &str) -> Option<NodeId> {
    topology.nodes().find(|&node| topology.name(node) == name)
}

/// Peers compare their layouts, but a change made on all of them would pass that, and give an ID a second home.
pub(crate) fn identity(cluster: &Cluster, me: &cluster::Node) -> Result<store::Identity> {
    let placement = config(cluster, me)?.placement;
    let nodes: Vec<_> =
        cluster.nodes.iter().map(|node| format!("{}@{}", node.name, node.site.name())).collect();
    let layout = format!(
        "{} partitions, key {:08x}, nodes {}",
        placement.partitions,
        placement.fingerprint(),
        nodes.join(" ")
    );
    Ok(store::Identity { cluster: cluster.id.to_string(), node: me.name.clone(), layout })
}
