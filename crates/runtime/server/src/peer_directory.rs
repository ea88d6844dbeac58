//! Who this node's peers are at present, and their addresses.
//!
//! The cluster file gives the initial nodes' addresses, and the topology gives those of every
//! machine added since. After the handshake, each end says in which topology version it joined, and
//! sends its topology. Both then use the newer one, so a node that has been down can recognize a
//! new machine, and a replaced machine learns that it was replaced.
//!
//! Safety does not depend on this, because the node checks every packet for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::sync::{Arc, PoisonError, RwLock};

use config::{Certificate, Cluster, Identity, Policy, Serial, Site};
use replication::{ChangeRefused, NodeId, Topology};
use serde::{Deserialize, Serialize};
use service::MachineChange;

const INTRODUCTION_BYTES_MAX: u32 = 1 << 20;

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Introduction {
    since: u64,
    /// A new machine has none, and asks for one.
    pub topology: Option<Arc<Topology>>,
}

/// Why a connection is rejected even though its certificate is valid.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerRejected {
    #[error(
        "this machine, {0}, has been replaced or removed, and takes no part any more. Disable its service, \
         and erase its data directory. But if no operator has replaced or removed it, keep that: the ledger \
         has lost the history that added it, which must be given up as docs/runbook.md says"
    )]
    ThisNode(String),
    #[error("it is not the machine that the cluster now knows as {0}, if there is one")]
    OtherEnd(String),
    #[error("its cluster file lists other nodes than this node's")]
    OtherTopology,
    #[error("this node is still starting")]
    Starting,
}

pub(crate) struct PeerDirectory {
    cluster: Cluster,
    pub me: config::Node,
    via: BTreeMap<String, String>,
    topology: RwLock<Option<Arc<Topology>>>,
    /// The newest topology that a data node has offered while this node had none.
    offered: RwLock<Option<Arc<Topology>>>,
    /// The holders of the nodes' certificates that this process has been shown.
    holders: RwLock<BTreeMap<Serial, String>>,
    /// The certificate with which each peer made its latest link.
    linked_with: RwLock<BTreeMap<NodeId, Serial>>,
    /// The `since` of the machine that made that link.
    linked_since: RwLock<BTreeMap<NodeId, u64>>,
    /// The certificate that each peer has shown last, unless it has since been found not to run.
    presented: RwLock<BTreeMap<String, Serial>>,
}

impl PeerDirectory {
    pub fn new(cluster: &Cluster, me: &config::Node, via: &BTreeMap<String, String>) -> Self {
        Self {
            cluster: cluster.clone(),
            me: me.clone(),
            via: via.clone(),
            topology: None.into(),
            offered: None.into(),
            holders: RwLock::default(),
            linked_with: RwLock::default(),
            linked_since: RwLock::default(),
            presented: RwLock::default(),
        }
    }

    /// `None` only until the node starts.
    pub fn topology(&self) -> Option<Arc<Topology>> {
        self.topology.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn follow(&self, topology: Arc<Topology>) {
        if let Some(old) = self.topology() {
            let stays =
                |&node: &NodeId| old.machine(node).is_some_and(|it| topology.has(node, it.since));
            old.nodes()
                .filter(|it| !stays(it))
                .for_each(|it| self.note_presented(old.name(it), None));
        }
        *self.topology.write().unwrap_or_else(PoisonError::into_inner) = Some(topology);
    }

    /// Takes note of the topology in a data node's introduction. Returns it if it is later than the one
    /// that this node has, or if that lacks the machine, which may then be of a lost history. The witness's is
    /// left out, because its location is less trusted.
    pub fn hear(&self, name: &str, introduction: &Introduction) -> Option<Arc<Topology>> {
        let is_witness = self.cluster.node(name).is_ok_and(|node| node.site == Site::Witness);
        let theirs = introduction.topology.clone().filter(|it| !is_witness && it.is_sound())?;
        if let Some(ours) = self.topology() {
            let is_known = ours.find(name).is_some_and(|it| ours.has(it, introduction.since));
            return (ours.may_become(&theirs) || !is_known).then_some(theirs);
        }
        let mut offered = self.offered.write().unwrap_or_else(PoisonError::into_inner);
        *offered = offered.take().filter(|it| it.version() > theirs.version()).or(Some(theirs));
        None
    }

    pub fn offered(&self) -> Option<Arc<Topology>> {
        self.offered.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// The name of the machine that is this node now, and the address at which to dial it.
    pub fn locate(&self, node: NodeId) -> Option<(String, String)> {
        self.locate_in(self.topology()?.as_ref(), node)
    }

    /// The names and addresses of all the other nodes of this topology.
    pub fn routes(&self, topology: &Topology) -> Vec<(String, String)> {
        let routes = topology.nodes().filter_map(|node| self.locate_in(topology, node));
        routes.filter(|(name, _)| *name != self.me.name).collect()
    }

    fn locate_in(&self, topology: &Topology, node: NodeId) -> Option<(String, String)> {
        let machine = topology.machine(node)?.clone();
        let listed =
            self.cluster.node(&machine.name).ok().filter(|listed| listed.since == machine.since);
        let address = listed.map(|it| it.peer.clone()).or(machine.address.map(|it| it.peer))?;
        Some(self.route(&machine.name, &address))
    }

    /// The names and addresses of the other data nodes, according to the cluster file alone.
    pub fn listed(&self) -> impl Iterator<Item = (String, String)> {
        let others = self.cluster.data_nodes().filter(|node| node.name != self.me.name);
        others.map(|node| self.route(&node.name, &node.peer))
    }

    /// The same, with the witness.
    pub fn listed_with_witness(&self) -> Vec<(String, String)> {
        let others = self.cluster.nodes.iter().filter(|node| node.name != self.me.name);
        others.map(|node| self.route(&node.name, &node.peer)).collect()
    }

    pub fn note_certificate(&self, certificate: Option<Certificate>) {
        if let Some(Certificate { identity: Identity::Node(name), serial, .. }) = certificate {
            self.holders.write().unwrap_or_else(PoisonError::into_inner).insert(serial, name);
        }
    }

    /// The nodes that hold any of these certificates, as far as this one can tell. It includes itself.
    pub fn nodes_with(&self, serials: &[Serial]) -> Vec<String> {
        self.note_certificate(Certificate::load(&self.me.cert).ok());
        let holders = self.holders.read().unwrap_or_else(PoisonError::into_inner);
        let mut names: BTreeSet<_> =
            serials.iter().filter_map(|it| holders.get(it).cloned()).collect();
        if let Some(topology) = self.topology() {
            let all = topology.nodes().map(|node| topology.name(node).to_owned());
            names.extend(all.filter(|name| serials.iter().any(|it| it.is_of_node(name))));
        }
        names.into_iter().collect()
    }

    pub fn note_link(&self, peer: NodeId, serial: Serial) {
        self.linked_with.write().unwrap_or_else(PoisonError::into_inner).insert(peer, serial);
        let machine = self.topology().and_then(|it| Some((peer, it.machine(peer)?.since)));
        self.linked_since.write().unwrap_or_else(PoisonError::into_inner).extend(machine);
        self.locate(peer).inspect(|(name, _)| self.note_presented(name, Some(serial)));
    }

    pub fn note_presented(&self, name: &str, serial: Option<Serial>) {
        let mut presented = self.presented.write().unwrap_or_else(PoisonError::into_inner);
        presented.remove(name);
        presented.extend(serial.map(|it| (name.to_owned(), it)));
    }

    /// It includes this node's own.
    pub fn presented_certificates(&self) -> Vec<(String, Serial)> {
        let own = Certificate::load(&self.me.cert).map(|it| (self.me.name.clone(), it.serial));
        let presented = self.presented.read().unwrap_or_else(PoisonError::into_inner);
        presented.clone().into_iter().chain(own).collect()
    }

    /// The certificate with which each node made its latest link. It includes this one's own.
    pub fn linked_certificates(&self) -> Vec<(String, Serial)> {
        let Some(topology) = self.topology() else { return Vec::new() };
        let own = Certificate::load(&self.me.cert).ok().map(|it| it.serial);
        let linked_with = self.linked_with.read().unwrap_or_else(PoisonError::into_inner);
        let of_node = |node: NodeId| {
            let name = topology.name(node).to_owned();
            let serial = if name == self.me.name { own } else { linked_with.get(&node).copied() };
            Some((name, serial?))
        };
        topology.nodes().filter_map(of_node).collect()
    }

    /// The machines that were added or have replaced another, and have not been given a certificate yet.
    ///
    /// The policy alone does not show that, since the range of a machine from before a recovery bears another
    /// ledger's mark. So its predecessor must be the last that has linked, unless no partition needs it.
    pub fn machines_without_certificate(&self, policy: &Policy) -> Vec<String> {
        let Some(topology) = self.topology() else { return Vec::new() };
        let linked = self.linked_since.read().unwrap_or_else(PoisonError::into_inner).clone();
        let holders = crate::contact::holders(&topology);
        let if_new = |node: NodeId| {
            let machine = topology.machine(node)?;
            let (holder, since) = (Identity::Node(machine.name.clone()), machine.since);
            let is_new = since != 0
                && linked.get(&node).map_or(!holders.has(node), |&it| it != since)
                && !policy.has_revoked_before_machine(self.cluster.id, &holder, since);
            is_new.then(|| machine.name.clone())
        };
        topology.nodes().filter_map(if_new).collect()
    }

    fn route(&self, name: &str, address: &str) -> (String, String) {
        (name.to_owned(), self.via.get(name).map_or(address, String::as_str).to_owned())
    }

    /// Refuses a change that would reuse an initial node's address. The node itself refuses
    /// addresses that are in the topology, but the initial nodes' are not there: each node's
    /// cluster file may give them differently, and the topology must be the same everywhere. Only
    /// an operator's call gets this far, because the API refuses a member's.
    pub fn check_addresses(&self, change: &MachineChange) -> Result<(), ChangeRefused> {
        let (MachineChange::Replace { name, api, peer, .. }
        | MachineChange::Add { name, api, peer, .. }) = change
        else {
            return Ok(());
        };
        let topology = self.topology();
        let remains = |node: &&config::Node| {
            topology.iter().any(|it| it.find(&node.name).is_some_and(|id| it.has(id, node.since)))
        };
        let mut others =
            self.cluster.nodes.iter().filter(|node| node.name != *name).filter(remains);
        let holder =
            others.find(|node| [&node.api, &node.peer].iter().any(|it| [api, peer].contains(it)));
        holder.map_or(Ok(()), |node| Err(ChangeRefused::AddressTaken(node.name.clone())))
    }

    /// Exchanges introductions. Both ends write before they read, which cannot
    /// deadlock because the messages are short.
    pub fn introduce(&self, stream: &mut (impl Read + Write)) -> io::Result<Introduction> {
        self.write_introduction(stream)?;
        Self::read_introduction(stream)
    }

    pub fn write_introduction(&self, stream: &mut impl Write) -> io::Result<()> {
        let ours = Introduction { since: self.me.since, topology: self.topology() };
        let ours = postcard::to_stdvec(&ours).expect("it is plain data");
        stream.write_all(&[&(ours.len() as u32).to_le_bytes(), &ours[..]].concat())?;
        stream.flush()
    }

    pub fn read_introduction(stream: &mut impl Read) -> io::Result<Introduction> {
        let (mut len, mut theirs) = ([0; 4], Vec::new());
        stream.read_exact(&mut len)?;
        stream
            .take(u32::from_le_bytes(len).min(INTRODUCTION_BYTES_MAX).into())
            .read_to_end(&mut theirs)?;
        postcard::from_bytes(&theirs)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    /// Which node the holder of a certificate for `name` is.
    pub fn identify(
        &self,
        name: &str,
        Introduction { since, topology }: &Introduction,
    ) -> Result<NodeId, PeerRejected> {
        let ours = self.topology().ok_or(PeerRejected::Starting)?;
        let later = match topology {
            Some(theirs) if ours.may_become(theirs) => theirs,
            Some(theirs) if theirs.version() >= ours.version() && *theirs != ours => {
                return Err(PeerRejected::OtherTopology);
            }
            _ => &ours,
        };
        let me = self.place_in(later)?;
        let peer = later.find(name).filter(|&peer| peer != me && later.has(peer, *since));
        peer.ok_or_else(|| PeerRejected::OtherEnd(name.to_owned()))
    }

    pub fn place_in(&self, topology: &Topology) -> Result<NodeId, PeerRejected> {
        let me = topology.find(&self.me.name).filter(|&me| topology.has(me, self.me.since));
        me.ok_or_else(|| PeerRejected::ThisNode(self.me.name.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// That of a node which has just started after a recovery, and whose witness once replaced another.
    fn after_a_recovery() -> (PeerDirectory, Policy) {
        let dir = tempfile::tempdir().unwrap();
        let [old, new] = crate::statements::tests::two_ledgers(dir.path());
        let topology = crate::setup::initial_topology(&new).unwrap();
        let mut replaced = serde_json::json!(topology);
        replaced["machines"][topology.witness().0.to_string()]["since"] = 1.into();
        let holder = Identity::Node("witness".into());
        let directory = PeerDirectory::new(&new, &new.nodes[0], &BTreeMap::new());
        directory.follow(Arc::new(serde_json::from_value(replaced).unwrap()));
        let mut policy = Policy::default();
        let range = config::Generations::new(old.id, []).before_machine(&holder, 1);
        policy.revoked.insert(range, config::Stamp { at_ms: 0, by: Default::default() });
        (directory, policy)
    }

    #[test]
    fn a_replacement_from_before_a_recovery_has_a_certificate_once_it_has_linked() {
        let (directory, policy) = after_a_recovery();
        directory.note_link(directory.topology().unwrap().witness(), Serial::from_bytes([1; 16]));
        directory.note_presented("witness", None);
        assert!(directory.machines_without_certificate(&policy).is_empty());
    }

    #[test]
    fn a_replacement_from_before_a_recovery_has_a_certificate_before_it_has_linked() {
        let (directory, policy) = after_a_recovery();
        let exempt = directory.machines_without_certificate(&policy);
        assert!(exempt.is_empty(), "it passes for its predecessor");
    }
}
