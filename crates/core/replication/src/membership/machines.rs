//! Cluster membership changes: an operator replaces, adds or removes a machine.
//!
//! A replacement inherits the node ID and the replicas of a dead machine. To its groups it is the
//! same node with an empty disk, which restart recovery makes safe. Adding and removing change only
//! the list of machines, and `rebalance` then moves the replicas.
//!
//! Invariant: a change names the state that it expects to find. It is therefore idempotent, and of
//! two changes that conflict, one is refused.

use crate::cluster_view::ClusterView;
use crate::topology::group_config::REPLICAS_PER_SITE;
use crate::topology::{Address, Location, Machine, NODES_MAX, NodeId, Site, Topology};

/// A change to the list of machines. `since` is `Machine::since`, which tells apart machines that
/// have had the same name.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Change {
    /// `stopped` names the machines of which the operator knows that they do not run.
    Replace {
        name: String,
        since: u64,
        address: Address,
        stopped: Vec<String>,
    },
    Add {
        name: String,
        site: Site,
        address: Address,
    },
    Remove {
        name: String,
        since: u64,
    },
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum ChangeRefused {
    #[error("the cluster has no machine named {0}")]
    NoSuchMachine(String),
    #[error(
        "{0} has been replaced since this cluster file was written: see `meridian machines list`"
    )]
    AlreadyReplaced(String),
    #[error("{0} still answers: stop it first, or add a machine and then remove this one")]
    StillAnswering(String),
    #[error(
        "partition {group} has no leader, and {name} may hold what it waits for: see `meridian status`, \
         and bring the partition back first"
    )]
    StillNeeded { name: String, group: u16 },
    #[error(
        "{name} may have its site's only whole copy of partition {group}'s history, or the last of all: start it \
         again, or wait until {copying} has copied that history. See `meridian status`"
    )]
    OnlyWholeCopy { name: String, group: u16, copying: String },
    #[error(
        "this site reaches neither the witness nor all of the other site, so a recovery or a restore may have \
         given it up, and a new {name} would let it serve a second ledger. If you know that none was made, \
         stop those machines and name them with --stopped {unheard}"
    )]
    MayBeGivenUp { name: String, unheard: String },
    #[error("there is already a machine named {0}")]
    NameTaken(String),
    #[error("{0} has that address already")]
    AddressTaken(String),
    #[error("the cluster is full: it may have up to {NODES_MAX} nodes")]
    Full,
    #[error("a cluster always has one witness: it can be replaced, and not removed")]
    Witness,
    #[error(
        "site {0} would have fewer than {REPLICAS_PER_SITE} machines: add one first, or replace this one"
    )]
    TooFewLeft(Site),
}

impl Change {
    pub fn is_made(&self, topology: &Topology) -> bool {
        let named = |name| topology.find(name).and_then(|node| topology.machine(node));
        let is_at = |machine: &Machine, address| machine.address.as_ref() == Some(address);
        match self {
            Self::Replace { name, since, address, .. } => {
                named(name).is_some_and(|it| it.since > *since && is_at(it, address))
            }
            Self::Add { name, site, address } => named(name).is_some_and(|it| {
                it.location == Location::Site(*site) && is_at(it, address) && !it.leaving
            }),
            Self::Remove { name, since } => {
                topology.version >= *since
                    && named(name).is_none_or(|it| it.since >= *since && it.leaving)
            }
        }
    }

    /// Returns the next version of the topology, with this change made.
    pub(crate) fn apply(&self, cluster: &ClusterView) -> Result<Topology, ChangeRefused> {
        let mut next = cluster.topology().successor();
        let (node, machine) = match self.clone() {
            Self::Replace { name, since, address, stopped } => {
                let (node, dead) = identify(&next, name, since)?;
                check_dispensable(cluster, node)?;
                check_not_given_up(cluster, node, &stopped)?;
                (node, Machine { since: next.version, address: Some(address), ..dead })
            }
            Self::Add { name, .. } if next.find(&name).is_some() => {
                return Err(ChangeRefused::NameTaken(name));
            }
            Self::Add { name, site, address } => {
                let free =
                    (1..=NODES_MAX as u8).map(NodeId).find(|&node| next.machine(node).is_none());
                let (location, since, address) =
                    (Location::Site(site), next.version, Some(address));
                (
                    free.ok_or(ChangeRefused::Full)?,
                    Machine { name, location, since, address, leaving: false },
                )
            }
            Self::Remove { name, since } => {
                let (node, machine) = identify(&next, name, since)?;
                let Location::Site(site) = machine.location else {
                    return Err(ChangeRefused::Witness);
                };
                if (next.staying(site).without(node).len() as usize) < REPLICAS_PER_SITE {
                    return Err(ChangeRefused::TooFewLeft(site));
                }
                (node, Machine { leaving: true, ..machine })
            }
        };
        let hosts = |it: &Machine| {
            it.address.clone().into_iter().flat_map(|address| [address.api, address.peer])
        };
        let clashes = |other: &&Machine| {
            other.name != machine.name
                && hosts(other).any(|it| hosts(&machine).any(|own| own == it))
        };
        if let Some(other) = next.machines.values().find(clashes) {
            return Err(ChangeRefused::AddressTaken(other.name.clone()));
        }
        next.machines.insert(node, machine);
        Ok(next)
    }
}

fn identify(
    topology: &Topology,
    name: String,
    since: u64,
) -> Result<(NodeId, Machine), ChangeRefused> {
    match topology.machines.iter().find(|(_, machine)| machine.name == name) {
        Some((&node, machine)) if machine.since == since => Ok((node, machine.clone())),
        Some(_) => Err(ChangeRefused::AlreadyReplaced(name)),
        None => Err(ChangeRefused::NoSuchMachine(name)),
    }
}

/// A site that a recovery has given up is kept silent only by its lack of contact, which a new machine outside
/// it would end. The site cannot tell that from the death of the others, so the operator must vouch for those.
fn check_not_given_up(
    cluster: &ClusterView,
    node: NodeId,
    stopped: &[String],
) -> Result<(), ChangeRefused> {
    let topology = cluster.topology();
    let unheard = (cluster.other_site() - cluster.peers.alive()).without(node);
    let unheard: Vec<_> = unheard.iter().map(|it| topology.name(it)).collect();
    let is_vouched_for = unheard.iter().all(|name| stopped.iter().any(|it| it == name));
    if !cluster.is_isolated() || cluster.is_holder(node) || is_vouched_for {
        return Ok(());
    }
    Err(ChangeRefused::MayBeGivenUp {
        name: topology.name(node).to_owned(),
        unheard: unheard.join(","),
    })
}

/// Checks that a machine can be replaced, which gives up its disk. Each of its groups must have a
/// serving leader, which shows that the machine does not hold the last copy of a committed entry.
///
/// That shows nothing of the old history. Replicas that vote without it must not be all that the machine's
/// site, or the whole group, has left.
fn check_dispensable(cluster: &ClusterView, node: NodeId) -> Result<(), ChangeRefused> {
    let (topology, name) = (cluster.topology(), cluster.topology().name(node).to_owned());
    if cluster.peers.alive().has(node) {
        return Err(ChangeRefused::StillAnswering(name));
    }
    for group in topology.groups().filter(|&it| topology.group_config(it).data().has(node)) {
        let group_config = topology.group_config(group);
        for others in [group_config.beside(node), group_config.data().without(node)] {
            let partial = others & cluster.lacking_history(group);
            let has_whole_copy =
                cluster.live_statuses(others - partial, group).any(|(_, it)| it.has_cluster_data);
            if let Some(copying) = partial.iter().next().filter(|_| !has_whole_copy) {
                let copying = topology.name(copying).to_owned();
                return Err(ChangeRefused::OnlyWholeCopy { name, group: group.0, copying });
            }
        }
    }
    let waits = |&group: &_| {
        topology.group_config(group).all().has(node) && cluster.serving_leader(group).is_none()
    };
    topology
        .groups()
        .find(waits)
        .map_or(Ok(()), |group| Err(ChangeRefused::StillNeeded { name, group: group.0 }))
}
