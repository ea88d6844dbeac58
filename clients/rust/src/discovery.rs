//! Describes a cluster from what a member is given: its three files, and the nodes' addresses.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::PathBuf;

use config::{Cluster, Credentials, LEDGER_HEADER, Node, Site};
use futures_util::future::try_join_all;
use http_body_util::Empty;
use hyper::Request;
use hyper::body::Bytes;
use service::{Call, Caller, NodeStatus, Reply, Status};
use tokio::time::timeout;
use uuid::Uuid;

use crate::attempt_error::silent;
use crate::json::TIMEOUT;
use crate::{AttemptError, Endpoint, KnownLedger};

/// The reason why [`discover`] could not describe the cluster.
#[derive(Debug, thiserror::Error)]
pub enum DiscoveryError {
    #[error("{0}: {1}")]
    Unreachable(String, AttemptError),
    #[error("the nodes serve different ledgers; ask the operator which are obsolete")]
    DifferentLedgers,
    #[error("the address of node {0} is missing; name every node of both sites")]
    MissingAddress(String),
}

/// Asks each node who it is. The result is a cluster file, not yet saved, for the ledger that they
/// serve. Its default caller is the holder of `credentials`, and it cannot be used to run a node.
pub async fn discover(
    file: PathBuf,
    ca: PathBuf,
    credentials: Credentials,
    addresses: &[String],
) -> Result<Cluster, DiscoveryError> {
    let cluster = Cluster {
        file,
        id: Uuid::nil(),
        predecessor: None,
        lost_ledger: None,
        remembers_losses: false,
        origin: None,
        begins_with_two_person: None,
        keeps_two_person: false,
        recoveries: Default::default(),
        partitions: NonZeroU16::MIN,
        ca,
        ca_key: PathBuf::new(),
        placement_key: PathBuf::new(),
        operator: credentials,
        acting_operator: None,
        history: None,
        standby: None,
        follows: None,
        promoted_from: None,
        topology_version: 0,
        filter_memory_mib: None,
        witness_space_mib: None,
        awaited_followers: Default::default(),
        nodes: Vec::new(),
        members: BTreeMap::new(),
    };
    let views = try_join_all(addresses.iter().map(async |address| {
        let view = timeout(2 * TIMEOUT, view(&cluster, address)).await.unwrap_or(Err(silent()));
        view.map_err(|why| DiscoveryError::Unreachable(address.clone(), why))
    }))
    .await?;
    let agreed = views.first().filter(|(id, _)| views.iter().all(|view| view.0 == *id));
    let (id, status) = agreed.ok_or(DiscoveryError::DifferentLedgers)?;
    let node = |NodeStatus { name, site, machine, .. }: &NodeStatus| {
        let site = site.parse().unwrap_or(Site::Witness);
        let given = views.iter().position(|(_, it)| it.seen_by == *name).map(|at| &addresses[at]);
        // A member calls neither the witness nor a peer port, but the file needs an address for each.
        let unused = |port: u16| format!("{name}.invalid:{port}");
        let api = given.or(machine.api.as_ref()).cloned();
        let api = api.or((site == Site::Witness).then(|| unused(1)));
        let api = api.ok_or_else(|| DiscoveryError::MissingAddress(name.clone()))?;
        let (cert, key, data) = Default::default();
        let (since, peer) = (machine.since, unused(2));
        Ok(Node { name: name.clone(), site, since, api, peer, cert, key, data, pid: None })
    };
    Ok(Cluster {
        id: *id,
        lost_ledger: views.iter().filter_map(|(_, it)| it.lost_ledger).max(),
        partitions: NonZeroU16::new(status.partitions.len() as u16).unwrap_or(NonZeroU16::MIN),
        topology_version: status.topology_version,
        nodes: status.nodes.iter().map(node).collect::<Result<_, _>>()?,
        ..cluster
    })
}

/// Returns the ID of the ledger that a node serves, and its status.
async fn view(cluster: &Cluster, address: &str) -> Result<(Uuid, Status), AttemptError> {
    let tls =
        cluster.api_client_tls(Caller::Operator).map_err(|it| AttemptError(it.to_string()))?;
    let mut node = Endpoint::at(address, tls)?;
    let (mut requests, _) = node.connect_http2(drop).await?;
    let request = Request::get(format!("https://{address}/livez")).body(Empty::<Bytes>::new());
    let answer = requests.send_request(request.map_err(AttemptError::because)?).await;
    let answer = answer.map_err(AttemptError::because)?;
    let id = answer.headers().get(LEDGER_HEADER).map_or(&[][..], |id| id.as_bytes());
    let id = Uuid::try_parse_ascii(id).map_err(AttemptError::because)?;
    node.ledger = KnownLedger::new(id);
    match node.ask(Call::Status, TIMEOUT).await? {
        Reply::Status(status) => Ok((id, *status)),
        _ => Err(AttemptError("it does not give its status; try again".into())),
    }
}
