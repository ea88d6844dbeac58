//! One worker's connections, and which nodes it considers healthy.
//!
//! Each bank has one or more clients at each site. A client sends to its preferred node, and keeps a second
//! connection open to the other site, so that a failover does not begin with hundreds of TLS
//! handshakes. A node that refuses calls, goes silent or drops a connection is marked unhealthy
//! until it gives a fresh answer.

use std::mem;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use checker::Site;
use client::KnownLedger;
use config::Cluster;
use model::MemberId;
use serde::{Deserialize, Serialize};
use service::{Call, Caller, Reply};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::http::{Calls, Endpoint, EventFeed, Route};
use crate::population::scramble;
use crate::{Job, Population, Shape, Share};

/// A node counts as silent if it has had a call outstanding for this long without answering, and
/// another node has answered since. If all nodes stall together, sending everything twice would not
/// help.
const SILENCE: Duration = Duration::from_millis(200);
/// A node that is given no work is probed this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How many connections a worker opens to one node at a time.
const OPENING_MAX: usize = 2;
const CONNECTIONS_PER_CLIENT: usize = 2;
/// Over gRPC, the last bank of every so many uses the Rust client's stream.
const BANKS_PER_LIBRARY_USER: usize = 8;

/// How the workload's requests are sent.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    /// One gRPC stream for each client.
    Grpc,
    /// JSON over HTTP/2.
    Http,
    /// JSON over a pool of HTTP/1.1 connections.
    Http1,
}

/// A caller, and the number of one of its clients at a site. It has at most one connection to each
/// node in one worker.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Line {
    pub caller: usize,
    number: usize,
}

impl Line {
    /// The line on which `bank` sends the job. Jobs that are due together share a line, so a batch is
    /// not split.
    pub fn of(job: &Job, bank: usize, clients_per_site: usize) -> Self {
        let number = scramble(0, job.due.as_nanos() as u64) as usize % clients_per_site;
        Self { caller: bank, number }
    }

    /// The worker that has this client at this site. The clients of the two largest banks go to
    /// different workers, because one of those banks may be very busy. So do the clients of one bank at
    /// one site.
    pub fn worker(self, site: usize, shape: Shape, workers: usize) -> usize {
        let sites_in_use = if matches!(shape.site_a_percent, 0 | 100) { 1 } else { 2 };
        (sites_in_use * (self.caller + self.number) + site) % workers
    }
}

/// The endpoint through which each caller reaches each node. A caller is identified by its bank's
/// index in the population, and the operator comes last.
pub(crate) struct Endpoints {
    pub callers: Vec<Caller>,
    pub sites: Vec<Site>,
    /// All the clients of a run share it, so that none uses an old ledger once any has met a newer
    /// one.
    pub ledger: KnownLedger,
    /// Indexed by node, and then by caller.
    by_node: RwLock<Vec<Vec<Route>>>,
    protocol: Protocol,
    share: Share,
}

impl Endpoints {
    /// A bank whose certificate is not in the cluster file calls as the operator.
    pub fn new(cluster: &Cluster, protocol: Protocol, share: Share) -> Result<Self> {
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
        let (ledger, by_node) = (KnownLedger::new(cluster.id), RwLock::default());
        let endpoints = Self { callers, sites, ledger, by_node, protocol, share };
        endpoints.lead_to(cluster).map(|()| endpoints)
    }

    /// Makes new connections to this cluster, whose sites must have as many nodes as the first one's.
    pub fn lead_to(&self, cluster: &Cluster) -> Result<()> {
        let Self { callers, ledger, protocol, .. } = self;
        let (mut by_node, protocol) = (vec![Vec::new(); self.sites.len()], *protocol);
        for (number, &caller) in (1..).zip(callers) {
            if protocol == Protocol::Grpc && number % BANKS_PER_LIBRARY_USER == 0 {
                let endpoints = client::Endpoint::all_with_ledger(cluster, caller, ledger)?;
                for (of_node, endpoint) in by_node.iter_mut().zip(endpoints) {
                    of_node.push(Route::Library(endpoint));
                }
                continue;
            }
            let tls = cluster.api_client_tls(caller)?;
            for (of_node, node) in by_node.iter_mut().zip(cluster.data_nodes()) {
                of_node.push(Route::Direct(Endpoint::new(node, &tls, protocol, ledger.clone())));
            }
        }
        *self.by_node.write().unwrap_or_else(PoisonError::into_inner) = by_node;
        Ok(())
    }

    fn route(&self, node: usize, line: Line) -> Route {
        self.by_node.read().unwrap_or_else(PoisonError::into_inner)[node][line.caller].clone()
    }

    /// Returns this bank's feed as JSON, if that is what its calls are sent in over HTTP/2.
    pub fn event_feed(&self, bank: usize, member: MemberId, site: usize) -> Option<EventFeed> {
        let line = Line { caller: bank, number: 0 };
        let endpoint = |node| match self.route(node, line) {
            Route::Direct(endpoint) if self.protocol == Protocol::Http => Some(endpoint),
            _ => None,
        };
        let nodes = self.preference(line, site).into_iter().map(endpoint).collect::<Option<_>>()?;
        Some(EventFeed::new(member, nodes))
    }

    pub fn operator(&self) -> Line {
        Line { caller: self.callers.len() - 1, number: 0 }
    }

    /// Returns the nodes in the order in which a client tries them: its preferred node first, and
    /// then alternating between the sites.
    fn preference(&self, line: Line, site: usize) -> Vec<usize> {
        let mut ranked = Vec::new();
        for (side, &name) in [Site::A, Site::B].iter().enumerate() {
            let mut nodes: Vec<_> =
                (0..self.sites.len()).filter(|&node| self.sites[node] == name).collect();
            // Each generator gives a bank a different preferred node, because one node may not be
            // able to carry the busiest bank.
            let apart = usize::from(self.share.place) * nodes.len().div_ceil(self.share.of.into());
            let preferred = (line.caller + line.number + side + apart) % nodes.len();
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
    Opened { node: usize, generation: u64, line: Line, calls: Calls },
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
    /// Indexed by [`Connections::place`].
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
    /// Each client's nodes in order of preference, indexed by line and then by site. The list is
    /// empty for other workers' clients.
    clients: Vec<[Vec<usize>; 2]>,
    clients_per_site: usize,
    nodes: Vec<Node>,
    last_fresh_answer: Instant,
    events: mpsc::Sender<ConnectionEvent>,
}

impl Connections {
    /// Returns the connections of the worker with this `index`, of `workers` in all.
    pub fn new(
        endpoints: Arc<Endpoints>,
        shape: Shape,
        (index, workers): (usize, usize),
        events: mpsc::Sender<ConnectionEvent>,
    ) -> Self {
        let clients_per_site = usize::from(shape.clients_per_site);
        let client = |line: Line, site| {
            let is_ours = line.worker(site, shape, workers) == index;
            if is_ours { endpoints.preference(line, site) } else { Vec::new() }
        };
        let lines = (0..usize::from(shape.banks))
            .flat_map(|caller| (0..clients_per_site).map(move |number| Line { caller, number }));
        let clients = lines.map(|line| [client(line, 0), client(line, 1)]).collect();
        let lines = endpoints.callers.len() * clients_per_site;
        let nodes = endpoints.sites.iter().map(|_| Node::new(lines, 0, false)).collect();
        let last_fresh_answer = Instant::now();
        Self { endpoints, clients, clients_per_site, nodes, last_fresh_answer, events }
    }

    /// Returns the line on which `bank` sends the job, if that client belongs to this worker.
    pub fn line_for(&self, job: &Job, bank: usize) -> Option<Line> {
        let line = Line::of(job, bank, self.clients_per_site);
        (!self.clients[self.place(line)][job.site].is_empty()).then_some(line)
    }

    fn place(&self, line: Line) -> usize {
        line.caller * self.clients_per_site + line.number
    }

    pub fn all_unhealthy(&self) -> bool {
        self.nodes.iter().all(|node| node.unhealthy)
    }

    /// Returns the best node for this client, avoiding `failed` if there is another.
    pub fn route(&self, line: Line, site: usize, failed: Option<usize>) -> Option<usize> {
        let usable = |&node: &usize| !self.nodes[node].unhealthy && self.is_open(node, line);
        self.clients[self.place(line)][site]
            .iter()
            .copied()
            .filter(usable)
            .min_by_key(|&node| Some(node) == failed)
    }

    /// Sends a call. Each transfer of a batch counts as outstanding by itself. If the connection has
    /// broken, its reading task reports that.
    pub fn send(&mut self, node: usize, line: Line, tag: u64, call: Call, now: Instant) {
        let (place, len) = (self.place(line), call.transfers().len().max(1));
        let node = &mut self.nodes[node];
        if let Connection::Open(calls) = &node.connections[place] {
            calls.send(tag, call);
        }
        if node.outstanding == 0 {
            node.quiet_since = now;
        }
        node.outstanding += len;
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

    pub fn opened(&mut self, node: usize, line: Line, calls: Calls) {
        let place = self.place(line);
        self.nodes[node].connections[place] = Connection::Open(calls);
        self.nodes[node].opening -= 1;
    }

    /// Closes every connection to the node, which must have no call outstanding.
    pub fn disconnect(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        *node = Node::new(node.connections.len(), node.generation + 1, true);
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
        for (place, clients) in self.clients.iter().enumerate() {
            let line = Line {
                caller: place / self.clients_per_site,
                number: place % self.clients_per_site,
            };
            for preference in clients {
                let best = preference
                    .iter()
                    .filter(|&&node| !self.nodes[node].unhealthy)
                    .take(CONNECTIONS_PER_CLIENT);
                let lacking = best.enumerate().filter(|&(_, &node)| !self.is_open(node, line));
                wanted.extend(lacking.map(|(rank, &node)| (rank, line, node)));
            }
        }
        wanted.sort_unstable();
        wanted.iter().for_each(|&(_, line, node)| self.open(node, line));
        wanted.is_empty()
    }

    fn is_open(&self, node: usize, line: Line) -> bool {
        matches!(self.nodes[node].connections[self.place(line)], Connection::Open(_))
    }

    fn open(&mut self, index: usize, line: Line) {
        let place = self.place(line);
        let node = &mut self.nodes[index];
        if matches!(node.connections[place], Connection::Closed) && node.opening < OPENING_MAX {
            node.connections[place] = Connection::Opening;
            node.opening += 1;
            let (endpoint, events) = (self.endpoints.route(index, line), self.events.clone());
            node.readers.spawn(read_connection(endpoint, index, node.generation, line, events));
        }
    }
}

impl Node {
    fn new(lines: usize, generation: u64, unhealthy: bool) -> Self {
        let connections = (0..lines).map(|_| Connection::Closed).collect();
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
    endpoint: Route,
    node: usize,
    generation: u64,
    line: Line,
    events: mpsc::Sender<ConnectionEvent>,
) {
    if let Ok(Ok((calls, mut client))) =
        Box::pin(timeout(CONNECT_TIMEOUT, endpoint.connect())).await
    {
        let _ = events.send(ConnectionEvent::Opened { node, generation, line, calls }).await;
        while let Ok(replies) = client.next_replies().await {
            let _ = events.send(ConnectionEvent::Replies(Instant::now(), replies)).await;
        }
    }
    let _ = events.send(ConnectionEvent::Broken { node, generation }).await;
}
