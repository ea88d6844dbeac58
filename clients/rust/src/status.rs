//! Asks every node for its view of the cluster, and picks the best-informed.
//!
//! Status is wanted most when something is wrong, and then any one node may be paused, or cut off
//! and sure that the others are dead.

use std::cmp::Reverse;
use std::time::Duration;

use config::{Cluster, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use service::{Call, Caller, Mode, NodeStatus, PartitionStatus, Reply, Status};
use tokio::time::{Instant, timeout_at};

use crate::broken::silent;
use crate::{Broken, Endpoint};

const TIMEOUT: Duration = Duration::from_secs(2);
/// Once a node that serves has answered, the others have little to add.
const BETTER_VIEW_TIMEOUT: Duration = Duration::from_millis(200);

/// If no node answers, the mode is `unavailable` and `seen_by` is empty. It fails if any node
/// serves a newer ledger than the cluster file's.
pub async fn status(cluster: &Cluster, caller: Caller) -> Result<Status, config::Error> {
    let (views, troubles) = ask_all(cluster, caller).await?;
    Ok(views.into_iter().max_by_key(knowledge).unwrap_or_else(|| nobody_answers(cluster, troubles)))
}

/// Of all the nodes that answer promptly, the best-informed first.
pub async fn views(cluster: &Cluster, caller: Caller) -> Result<Vec<Status>, config::Error> {
    let (mut views, _) = ask_all(cluster, caller).await?;
    views.sort_by_key(|view| Reverse(knowledge(view)));
    Ok(views)
}

/// The views, and for each node what to say if it gave none.
async fn ask_all(
    cluster: &Cluster,
    caller: Caller,
) -> Result<(Vec<Status>, Vec<Broken>), config::Error> {
    let endpoints = Endpoint::all(cluster, caller)?;
    let mut asked: FuturesUnordered<_> = endpoints
        .iter()
        .enumerate()
        .map(async |(place, endpoint)| (place, ask(endpoint).await))
        .collect();
    let (mut views, mut troubles) = (Vec::new(), vec![silent(); endpoints.len()]);
    let mut deadline = Instant::now() + TIMEOUT;
    while let Ok(Some((place, answer))) = timeout_at(deadline, asked.next()).await {
        match answer {
            Ok(view) => {
                if view.mode != Mode::Unavailable {
                    deadline = deadline.min(Instant::now() + BETTER_VIEW_TIMEOUT);
                }
                views.push(view);
            }
            Err(trouble) => troubles[place] = trouble,
        }
    }
    endpoints[0].ledger.check(cluster.id)?;
    Ok((views, troubles))
}

async fn ask(endpoint: &Endpoint) -> Result<Status, Broken> {
    match endpoint.ask(Call::Status, TIMEOUT).await? {
        Reply::Status(status) => Ok(*status),
        _ => Err(Broken("it cannot give a status yet".into())),
    }
}

/// Grants and terms only grow, so the greater are the later.
fn knowledge(view: &Status) -> impl Ord + use<> {
    let terms: u128 = view.partitions.iter().map(|partition| u128::from(partition.term)).sum();
    let in_touch = view.nodes.iter().filter(|node| node.up).count();
    (
        view.grant_epoch,
        view.mode != Mode::Unavailable,
        view.topology_version,
        !view.draining,
        in_touch,
        terms,
    )
}

fn nobody_answers(cluster: &Cluster, troubles: Vec<Broken>) -> Status {
    let awaited = |(node, trouble): (&Node, _)| format!("{} at {}: {trouble}", node.name, node.api);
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
        grant_epoch: 0,
        evicted: None,
        draining: false,
        topology_version: 0,
        moving: false,
        waiting_for: cluster.data_nodes().zip(troubles).map(awaited).collect(),
        nodes: cluster.nodes.iter().map(node).collect(),
        partitions: (0..cluster.partitions.get()).map(partition).collect(),
    }
}
