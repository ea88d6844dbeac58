//! What operators are told about slow parts.

use crate::cluster_view::ClusterView;
use crate::health::report::Part;
use crate::topology::voters::NodeSet;
use crate::topology::{NodeId, Site};

/// The node's slow parts. A machine without work to do is not reported for a hiccup, unless it is out
/// of service for being slow.
pub fn slow_parts(cluster: &ClusterView, node: NodeId) -> Vec<Part> {
    let report = cluster.health_of(node);
    let is_out = cluster.is_sidelined(node) || cluster.slow_site() == cluster.site_of(node);
    let matters = is_out || !report.is_catching_up && cluster.has_traffic();
    // Commits that wait for an absent node are not slow, and the status names that node.
    let can_commit =
        || cluster.topology().groups().all(|group| cluster.serving_leader(group).is_some());
    let parts = report.slow_parts().filter(|&part| part != Part::Commits || can_commit());
    parts.filter(|_| matters && cluster.peers.alive().has(node)).collect()
}

/// Whether a node that still has roles or clients has a slow part.
pub fn makes_calls_late(cluster: &ClusterView) -> bool {
    let serving = cluster.peers.alive().those(|node| !cluster.is_sidelined(node));
    serving.iter().any(|node| !slow_parts(cluster, node).is_empty())
}

/// Each line completes the sentence "The cluster is waiting for ...".
pub fn describe(cluster: &ClusterView) -> Vec<String> {
    let topology = cluster.topology();
    let slow: Vec<_> = topology.nodes().map(|node| (node, slow_parts(cluster, node))).collect();
    let with = |part| -> NodeSet {
        slow.iter().filter(|(_, parts)| parts.contains(&part)).map(|&(node, _)| node).collect()
    };
    let mut lines = Vec::new();
    for part in Part::ALL {
        let nodes = match part {
            // A hung disk has a line of its own.
            Part::Disk => with(part).those(|node| !cluster.disk_of(node).hung),
            Part::Link => with(part) - with(Part::Network),
            // It follows from any other.
            Part::Commits if !lines.is_empty() => continue,
            _ => with(part),
        };
        let Some(ms) = nodes.iter().map(|node| cluster.health_of(node)[part].peak_ms).max() else {
            continue;
        };
        let names = topology.names(nodes);
        let is_in = |site| nodes.iter().any(|node| cluster.site_of(node) == Some(site));
        lines.push(match part {
            Part::Stalls => {
                format!("{names} to run without stalls of {ms} ms: look for a lack of CPU")
            }
            Part::Disk => format!("{names} to write faster: an entry waits {ms} ms for the disk"),
            Part::Execution => format!("{names} to execute faster: the others are {ms} ms ahead"),
            Part::Network => {
                format!("{names} to answer sooner: a round trip to any peer takes {ms} ms")
            }
            Part::Link if Site::BOTH.into_iter().all(is_in) => {
                format!("the link between the sites to be faster: a round trip takes {ms} ms")
            }
            Part::Link => format!("{names} to hear from the other site sooner than in {ms} ms"),
            Part::Commits => {
                format!("commits to take less than {ms} ms: look for a full link or an overload")
            }
        });
    }
    let sidelined = cluster.peers.alive().those(|node| cluster.is_sidelined(node));
    if !sidelined.is_empty() {
        let names = topology.names(sidelined);
        lines
            .push(format!("{names} to keep up for a while, before taking roles and clients again"));
    }
    lines.extend(cluster.slow_site().map(|site| {
        format!("site {site} and the link to stay fast for a while: the site is evicted for slow commits")
    }));
    lines
}
