//! Asks every node for its view of the cluster, and picks the best-informed view.
//!
//! The status matters most during a failure. At such a time any one node may be paused, or may be
//! cut off and believe that all the others are down.

use std::cmp::Reverse;
use std::time::Duration;

use config::{Cluster, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use service::{
    Call, Caller, Mode, NodeStatus, PartitionStatus, Reply, Status, Topic, Unconfirmed, Warning,
};
use tokio::time::{Instant, timeout_at};

use crate::attempt_error::silent;
use crate::{AttemptError, Endpoint};

const TIMEOUT: Duration = Duration::from_secs(2);
/// How much longer to wait for other views, once a node that is serving has answered.
const BETTER_VIEW_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns the best-informed node's view of the cluster.
///
/// If no node answers, the mode is `unavailable` and `seen_by` is empty. The call fails if any node
/// serves a newer ledger than the cluster file names.
pub async fn status(cluster: &Cluster, caller: Caller) -> Result<Status, config::Error> {
    let (views, errors) = ask_all(cluster, caller).await?;
    // The best view may be the witness's, which executes nothing.
    let rules = views.iter().filter_map(|view| view.rules).max();
    let lost_ledger = views.iter().filter_map(|view| view.lost_ledger).max();
    let recoveries = views.iter().flat_map(|view| view.recoveries.clone()).collect();
    let standbys = views.iter().filter_map(|view| view.standby.clone());
    let standby = standbys.max_by_key(|standby| (standby.id, standby.lag_ms().map(Reverse)));
    let lines = views.iter().flat_map(|view| &view.waiting_for);
    let stuck_logs = Vec::from_iter(lines.filter(|it| it.contains(Status::STUCK_LOG)).cloned());
    // A node knows only the members of its own partitions, and one that is behind names too many.
    let mut unconfirmed = Unconfirmed::default();
    views
        .iter()
        .filter(|view| view.is_ready())
        .for_each(|view| unconfirmed.add(view.unconfirmed.clone()));
    let others = Vec::from_iter(views.iter().map(|view| view.warnings.clone()));
    let best = views.into_iter().max_by_key(freshness);
    let mut best = best.unwrap_or_else(|| nobody_answers(cluster, errors));
    best.waiting_for.retain(|it| !stuck_logs.contains(it));
    best.waiting_for.extend(stuck_logs);
    let mut status = Status { rules, lost_ledger, unconfirmed, recoveries, standby, ..best };
    // The standby's machines report to one node, so only the merged status can judge them.
    status.judge();
    for mut warnings in others {
        warnings.retain(|it| it.topic != Topic::Standby);
        Warning::merge(&mut status.warnings, warnings);
    }
    Ok(status)
}

/// Returns the views of all nodes that answer promptly, the best-informed first.
pub async fn views(cluster: &Cluster, caller: Caller) -> Result<Vec<Status>, config::Error> {
    let (mut views, _) = ask_all(cluster, caller).await?;
    views.sort_by_key(|view| Reverse(freshness(view)));
    Ok(views)
}

/// Returns the views that arrived, and for each node the error to report if it gave none.
async fn ask_all(
    cluster: &Cluster,
    caller: Caller,
) -> Result<(Vec<Status>, Vec<AttemptError>), config::Error> {
    let endpoints = Endpoint::all(cluster, caller)?;
    let mut asked: FuturesUnordered<_> = endpoints
        .iter()
        .enumerate()
        .map(async |(index, endpoint)| (index, ask(endpoint).await))
        .collect();
    let (mut views, mut errors) = (Vec::new(), vec![silent(); endpoints.len()]);
    let mut deadline = Instant::now() + TIMEOUT;
    while let Ok(Some((index, answer))) = timeout_at(deadline, asked.next()).await {
        match answer {
            Ok(mut view) => {
                // A false pair in a new machine's file would make it refuse its true peers.
                if endpoints[index].site == config::Site::Witness {
                    view.recoveries.clear();
                }
                if view.mode != Mode::Unavailable {
                    deadline = deadline.min(Instant::now() + BETTER_VIEW_TIMEOUT);
                }
                views.push(view);
            }
            Err(error) => errors[index] = error,
        }
    }
    endpoints[0].ledger.check(cluster.id)?;
    Ok((views, errors))
}

async fn ask(endpoint: &Endpoint) -> Result<Status, AttemptError> {
    match endpoint.ask(Call::Status, TIMEOUT).await? {
        Reply::Status(status) => Ok(*status),
        _ => Err(AttemptError("it cannot give a status yet".into())),
    }
}

/// Ranks a view by how up to date it is. Grant numbers, topologies and terms only increase, so a
/// greater one is more recent.
fn freshness(view: &Status) -> impl Ord + use<> {
    let terms: u128 = view.partitions.iter().map(|partition| u128::from(partition.term)).sum();
    let nodes_up = view.nodes.iter().filter(|node| node.up).count();
    // Only a node that reaches the site with the grant can say why that site does not serve.
    let reaches_holder = view.nodes.iter().any(|it| it.up && view.grant.as_ref() == Some(&it.site));
    (
        view.grant_number,
        view.mode != Mode::Unavailable,
        view.topology_version,
        reaches_holder,
        !view.draining,
        nodes_up,
        terms,
    )
}

fn nobody_answers(cluster: &Cluster, errors: Vec<AttemptError>) -> Status {
    let awaited = |(node, error): (&Node, _)| format!("{} at {}: {error}", node.name, node.api);
    let node = |node: &Node| NodeStatus {
        name: node.name.clone(),
        site: node.site.to_string(),
        ..NodeStatus::default()
    };
    let partition = |id| PartitionStatus {
        id,
        leader: None,
        term: 0,
        voters: Vec::new(),
        replicas: Vec::new(),
    };
    Status {
        seen_by: String::new(),
        mode: Mode::Unavailable,
        grant: None,
        grant_number: 0,
        evicted: None,
        slow_site: None,
        recoveries: Default::default(),
        draining: false,
        topology_version: 0,
        moving: false,
        out_of_space: false,
        protection_waived: false,
        protection: None,
        lost_ledger: None,
        late_feeds: Default::default(),
        has_caps: false,
        admits_followers: false,
        unconfirmed: Default::default(),
        standby: None,
        holds: Default::default(),
        warnings: Vec::new(),
        rules: None,
        waiting_for: cluster.data_nodes().zip(errors).map(awaited).collect(),
        nodes: cluster.nodes.iter().map(node).collect(),
        partitions: (0..cluster.partitions.get()).map(partition).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Site A holds the grant, and is cut off from both site B and the witness.
    #[test]
    fn the_site_with_the_grant_is_not_called_down_while_it_answers() {
        let view = |sites_up: &[&str]| {
            let node = |site: &str| NodeStatus {
                site: site.to_owned(),
                up: sites_up.contains(&site),
                ..NodeStatus::default()
            };
            Status {
                seen_by: String::new(),
                mode: Mode::Unavailable,
                grant: Some("a".to_owned()),
                grant_number: 1,
                evicted: None,
                slow_site: None,
                recoveries: Default::default(),
                draining: false,
                topology_version: 1,
                moving: false,
                out_of_space: false,
                protection_waived: false,
                protection: None,
                lost_ledger: None,
                admits_followers: false,
                late_feeds: Default::default(),
                has_caps: false,
                unconfirmed: Default::default(),
                standby: None,
                holds: Default::default(),
                warnings: Vec::new(),
                rules: None,
                waiting_for: Vec::new(),
                nodes: ["a", "a", "a", "b", "b", "b", "witness"].map(node).into(),
                partitions: Vec::new(),
            }
        };
        assert!(freshness(&view(&["a"])) > freshness(&view(&["b", "witness"])));
    }
}
