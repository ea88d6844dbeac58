//! One worker's connections, and which nodes it considers healthy.
//!
//! Each bank has a client at each site. A client sends to its preferred node, and keeps a second
//! connection open to the other site, so that a failover does not begin with hundreds of TLS
//! handshakes. A node that refuses calls, goes silent or drops a connection is marked unhealthy
//! until it gives a fresh answer.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use checker::Site;
use client::{Calls, Endpoint, KnownLedger};
use config::Cluster;
use service::{Call, Caller, Reply};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{Population, Share};

/// A node counts as silent if it has had a call outstanding for this long without answering, and
/// another node has answered since. If all nodes stall together, sending everything twice would not
/// help.
const SILENCE: Duration = Duration::from_millis(200);
/// A node that is given no work is probed this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// TLS handshakes run on the worker's own thread, so only this many may be in progress to one node.
const OPENING_MAX: usize = 2;
const CONNECTIONS_PER_CLIENT: usize = 2;

/// The endpoint through which each caller reaches each node. A caller is identified by its bank's
/// index in the population, and the operator comes last.
pub(crate) struct Endpoints {
    pub callers: Vec<Caller>,
    pub sites: Vec<Site>,
    /// All the clients of a run share it, so that none uses an old ledger once any has met a newer
    /// one.
    pub ledger: KnownLedger,
    /// Indexed by node, and then by caller.
    by_node: Vec<Vec<Endpoint>>,
    share: Share,
}

impl Endpoints {
    /// A bank whose certificate is not in the cluster file calls as the operator.
    pub fn new(cluster: &Cluster, share: Share) -> Result<Self> {
        let caller = |bank| {
            if cluster.members.contains_key(&bank) {
                Caller::Member(bank)
            } else {
                Caller::Operator
            }
        };
        let callers: Vec<_> = Population::members().map(caller).chain([Caller::Operator]).collect();
        let site =
            |node: &config::Node| if node.site == config::Site::A { Site::A } else { Site::B };
        let sites: Vec<_> = cluster.data_nodes().map(site).collect();
        let mut by_node = vec![Vec::new(); sites.len()];
        let ledger = KnownLedger::new(cluster.id);
        for &caller in &callers {
            let of_caller = Endpoint::all_with_ledger(cluster, caller, &ledger)?;
            by_node
                .iter_mut()
                .zip(of_caller)
                .for_each(|(of_node, endpoint)| of_node.push(endpoint));
        }
        Ok(Self { callers, sites, ledger, by_node, share })
    }

    pub fn operator(&self) -> usize {
        self.callers.len() - 1
    }

    /// Returns the nodes in the order in which a client tries them: its preferred node first, and
    /// then alternating between the sites.
    fn preference(&self, bank: usize, site: usize) -> Vec<usize> {
        let mut ranked = Vec::new();
        for (side, &name) in [Site::A, Site::B].iter().enumerate() {
            let mut nodes: Vec<_> =
                (0..self.sites.len()).filter(|&node| self.sites[node] == name).collect();
            // Each generator gives a bank a different preferred node, because one node may not be
            // able to carry the busiest bank.
            let apart = usize::from(self.share.place) * nodes.len().div_ceil(self.share.of.into());
            let preferred = (bank + side + apart) % nodes.len();
            nodes.rotate_left(preferred);
            ranked.extend(
                nodes.into_iter().enumerate().map(|(rank, node)| (rank, side != site, node)),
            );
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., node)| node).collect()
    }
}

/// What the tasks that read the connections tell the worker. `generation` identifies events from
/// connections that have since been closed.
pub(crate) enum ConnectionEvent {
    Opened { node: usize, generation: u64, caller: usize, calls: Calls },
    Replies(Instant, Vec<(u64, Reply)>),
    Broken { node: usize, generation: u64 },
}

#[derive(Default)]
enum Connection {
    #[default]
    Closed,
    Opening,
    Open(Calls),
}

struct Node {
    /// Indexed by caller.
    connections: Vec<Connection>,
    readers: JoinSet<()>,
    generation: u64,
    opening: usize,
    unhealthy: bool,
    was_silent: bool,
    outstanding: usize,
    /// When the node last answered, or when it was next sent a call if it then had none
    /// outstanding.
    quiet_since: Instant,
}

pub(crate) struct Connections {
    endpoints: Arc<Endpoints>,
    /// Each client's nodes in order of preference, indexed by bank and then by site. The list is
    /// empty for other workers' clients.
    clients: Vec<[Vec<usize>; 2]>,
    nodes: Vec<Node>,
    last_fresh_answer: Instant,
    events: mpsc::Sender<ConnectionEvent>,
}

impl Connections {
    pub fn new(
        endpoints: Arc<Endpoints>,
        is_ours: impl Fn(usize, usize) -> bool,
        events: mpsc::Sender<ConnectionEvent>,
    ) -> Self {
        let client = |bank, site| {
            if is_ours(bank, site) { endpoints.preference(bank, site) } else { Vec::new() }
        };
        let clients =
            (0..endpoints.operator()).map(|bank| [client(bank, 0), client(bank, 1)]).collect();
        let nodes =
            endpoints.sites.iter().map(|_| Node::new(endpoints.callers.len(), 0, false)).collect();
        Self { endpoints, clients, nodes, last_fresh_answer: Instant::now(), events }
    }

    pub fn has_client(&self, bank: usize, site: usize) -> bool {
        !self.clients[bank][site].is_empty()
    }

    pub fn all_unhealthy(&self) -> bool {
        self.nodes.iter().all(|node| node.unhealthy)
    }

    /// Returns the best node for this client, avoiding `failed` if there is another.
    pub fn route(&self, bank: usize, site: usize, failed: Option<usize>) -> Option<usize> {
        let usable = |&node: &usize| !self.nodes[node].unhealthy && self.is_open(node, bank);
        self.clients[bank][site]
            .iter()
            .copied()
            .filter(usable)
            .min_by_key(|&node| Some(node) == failed)
    }

    /// Sends a call. If the connection has broken, its reading task reports that.
    pub fn send(&mut self, node: usize, caller: usize, tag: u64, call: Call, now: Instant) {
        let node = &mut self.nodes[node];
        if let Connection::Open(calls) = &node.connections[caller] {
            let _ = calls.send(tag, call);
        }
        if node.outstanding == 0 {
            node.quiet_since = now;
        }
        node.outstanding += 1;
    }

    /// Records that a call is no longer outstanding, because it was answered at this time or given
    /// up.
    pub fn finish_call(&mut self, node: usize, answered: Option<Instant>) {
        let node = &mut self.nodes[node];
        node.outstanding -= 1;
        node.quiet_since = answered.unwrap_or(node.quiet_since);
    }

    /// Records that the node has given a fresh answer, which it could not have given without a
    /// quorum.
    pub fn mark_healthy(&mut self, node: usize, at: Instant) {
        self.nodes[node].unhealthy = false;
        self.last_fresh_answer = at;
    }

    pub fn mark_unhealthy(&mut self, node: usize) {
        self.nodes[node].unhealthy = true;
    }

    /// Returns true once each time that the node goes silent.
    pub fn has_fallen_silent(&mut self, node: usize) -> bool {
        let node = &mut self.nodes[node];
        let is_silent = node.outstanding > 0 && node.quiet_since + SILENCE < self.last_fresh_answer;
        !mem::replace(&mut node.was_silent, is_silent) && is_silent
    }

    pub fn quiet_for(&self, node: usize, now: Instant) -> Duration {
        now.saturating_duration_since(self.nodes[node].quiet_since)
    }

    pub fn is_current(&self, node: usize, generation: u64) -> bool {
        self.nodes[node].generation == generation
    }

    pub fn opened(&mut self, node: usize, caller: usize, calls: Calls) {
        self.nodes[node].connections[caller] = Connection::Open(calls);
        self.nodes[node].opening -= 1;
    }

    /// Closes every connection to the node, which must have no call outstanding.
    pub fn disconnect(&mut self, node: usize) {
        self.nodes[node] =
            Node::new(self.endpoints.callers.len(), self.nodes[node].generation + 1, true);
    }

    /// Whether a probe should be sent now. Opens the operator's connection for it if necessary.
    pub fn wants_probe(&mut self, node: usize, now: Instant) -> bool {
        let is_due =
            self.nodes[node].outstanding == 0 && self.quiet_for(node, now) >= PROBE_INTERVAL;
        if is_due {
            self.open(node, self.endpoints.operator());
        }
        is_due && self.is_open(node, self.endpoints.operator())
    }

    /// Begins to open some of the connections that the clients lack. Returns true if they lack
    /// none.
    pub fn open_wanted(&mut self) -> bool {
        let mut wanted = Vec::new();
        for (bank, clients) in self.clients.iter().enumerate() {
            for preference in clients {
                let best = preference
                    .iter()
                    .filter(|&&node| !self.nodes[node].unhealthy)
                    .take(CONNECTIONS_PER_CLIENT);
                let lacking = best.enumerate().filter(|&(_, &node)| !self.is_open(node, bank));
                wanted.extend(lacking.map(|(rank, &node)| (rank, bank, node)));
            }
        }
        wanted.sort_unstable();
        wanted.iter().for_each(|&(_, bank, node)| self.open(node, bank));
        wanted.is_empty()
    }

    fn is_open(&self, node: usize, caller: usize) -> bool {
        matches!(self.nodes[node].connections[caller], Connection::Open(_))
    }

    fn open(&mut self, index: usize, caller: usize) {
        let node = &mut self.nodes[index];
        if matches!(node.connections[caller], Connection::Closed) && node.opening < OPENING_MAX {
            node.connections[caller] = Connection::Opening;
            node.opening += 1;
            let endpoint = self.endpoints.by_node[index][caller].clone();
            node.readers.spawn(read_connection(
                endpoint,
                index,
                node.generation,
                caller,
                self.events.clone(),
            ));
        }
    }
}

impl Node {
    fn new(callers: usize, generation: u64, unhealthy: bool) -> Self {
        let connections = (0..callers).map(|_| Connection::Closed).collect();
        Self {
            connections,
            readers: JoinSet::new(),
            generation,
            opening: 0,
            unhealthy,
            was_silent: false,
            outstanding: 0,
            quiet_since: Instant::now(),
        }
    }
}

async fn read_connection(
    endpoint: Endpoint,
    node: usize,
    generation: u64,
    caller: usize,
    events: mpsc::Sender<ConnectionEvent>,
) {
    if let Ok(Ok((calls, mut replies))) = timeout(CONNECT_TIMEOUT, endpoint.connect()).await {
        let _ = events.send(ConnectionEvent::Opened { node, generation, caller, calls }).await;
        while let Ok(batch) = replies.next().await {
            let _ = events.send(ConnectionEvent::Replies(Instant::now(), batch)).await;
        }
    }
    let _ = events.send(ConnectionEvent::Broken { node, generation }).await;
}
