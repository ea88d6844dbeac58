//! Makes connections to peers and takes theirs, on threads that are free to block.
//!
//! Each pair of nodes has one link for messages, dialled by the one with the lower ID and then handed to
//! the engine. A copy of a checkpoint gets a connection of its own, so that it holds up no message.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use cluster::{Certificate, Cluster, Identity, PolicyFile};
use ledger::PartitionId;
use node::Config;
use replication::{Location, NodeId};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, CommonState, ServerConfig, ServerConnection, StreamOwned};
use store::Store;

use crate::gossip::{Gossip, Pass};
use crate::hello::{Hello, Purpose, Release};
use crate::inbox::{Arrival, Inbox};
use crate::link::Link;
use crate::releases::Releases;
use crate::{setup, spawn};

const DIAL_EVERY: Duration = Duration::from_millis(50);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const COMPLAINT_GAP: Duration = Duration::from_secs(1);
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// A handshake is cut off once this many others have begun, so that strangers who stall keep no peer out.
const HANDSHAKES_MAX: usize = 256;
/// With the above, it leaves a peer time enough for its handshake however fast strangers come.
const ACCEPT_GAP: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(crate) struct Peers(Arc<Directory>);

struct Directory {
    config: Config,
    hello: Hello,
    complained: Mutex<Option<Instant>>,
    gossip: Gossip,
    releases: Arc<Releases>,
    addresses: BTreeMap<NodeId, (String, ServerName<'static>)>,
    client_tls: Arc<ClientConfig>,
    server_tls: Arc<ServerConfig>,
}

impl Peers {
    pub fn new(
        cluster: &Cluster,
        config: &Config,
        via: &BTreeMap<String, String>,
        policy: Arc<PolicyFile>,
    ) -> Result<Self> {
        via.keys().try_for_each(|name| cluster.node(name).map(drop))?;
        let me = cluster.node(config.topology.name(config.me))?;
        let address =
            |node: &cluster::Node| (via.get(&node.name).unwrap_or(&node.peer).clone(), node.server_name());
        Ok(Self(Arc::new(Directory {
            config: config.clone(),
            hello: Hello::new(cluster.id.into_bytes(), config),
            gossip: Gossip::start(policy)?,
            releases: Arc::default(),
            complained: Mutex::default(),
            addresses: config.topology.nodes().zip(cluster.nodes.iter().map(address)).collect(),
            server_tls: cluster.peer_server_tls(me)?,
            client_tls: cluster.peer_client_tls(me)?,
        })))
    }

    pub fn releases(&self) -> Arc<Releases> {
        self.0.releases.clone()
    }

    pub fn start(self, port: TcpListener, inbox: Arc<Inbox>, store: Arc<Store>) {
        self.0.gossip.instruct(inbox.clone());
        for peer in self.0.config.topology.nodes().filter(|&peer| peer != self.0.config.me) {
            let directory = self.0.clone();
            self.0.gossip.on_each_change(move || directory.dial(peer, Purpose::Gossip).map(drop));
        }
        for peer in self.0.config.topology.nodes().filter(|&peer| peer > self.0.config.me) {
            let (directory, inbox) = (self.0.clone(), inbox.clone());
            spawn("dial", move || directory.keep_linked(peer, &inbox));
        }
        let host = Arc::new((self.0, inbox, store));
        spawn("accept", move || {
            let mut handshakes = VecDeque::<Weak<TcpStream>>::new();
            loop {
                sleep(ACCEPT_GAP);
                let Ok((socket, _)) = port.accept() else { continue };
                let Ok(handshake) = socket.try_clone().map(Arc::new) else { continue };
                handshakes.push_back(Arc::downgrade(&handshake));
                if handshakes.len() > HANDSHAKES_MAX
                    && let Some(stalled) = handshakes.pop_front().and_then(|oldest| oldest.upgrade())
                {
                    let _ = stalled.shutdown(Shutdown::Both);
                }
                let host = host.clone();
                spawn("guest", move || host.0.welcome(socket, handshake, &host.1, &host.2));
            }
        });
    }
}

impl Directory {
    fn keep_linked(&self, peer: NodeId, inbox: &Inbox) {
        let mut last_complaint = None;
        loop {
            let (alive, dropped) = mpsc::channel();
            let link = self
                .dial(peer, Purpose::Messages)
                .and_then(|(it, pass)| Link::new(it.sock, it.conn.into(), pass, Some(alive)));
            match link {
                Ok(link) => {
                    inbox.push(Arrival::Link(peer, Box::new(link)));
                    let _ = dropped.recv();
                    last_complaint = None;
                }
                Err(error) if last_complaint.replace(error.kind()) != Some(error.kind()) => {
                    let (name, address) = (self.config.topology.name(peer), &self.addresses[&peer].0);
                    let why = cluster::explain(&error);
                    tracing::warn!("cannot reach {name} at {address}, and will keep trying: {why}");
                }
                Err(_) => {}
            }
            sleep(DIAL_EVERY);
        }
    }

    fn dial(
        &self,
        peer: NodeId,
        purpose: Purpose,
    ) -> io::Result<(StreamOwned<ClientConnection, TcpStream>, Pass)> {
        let (address, name) = &self.addresses[&peer];
        let mut socket = Err(io::Error::other("the name has no address"));
        for address in address.to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, HANDSHAKE_TIMEOUT));
        }
        let tls = ClientConnection::new(self.client_tls.clone(), name.clone()).map_err(io::Error::other)?;
        let mut stream = StreamOwned::new(tls, socket?);
        set_timeout(&stream.sock, HANDSHAKE_TIMEOUT)?;
        self.hello.exchange(&mut stream, Some(purpose), |it, release| self.note(&it.conn, release))?;
        let pass = self.gossip.admit(&stream.conn, &stream.sock)?;
        if purpose != Purpose::Copy {
            self.gossip.tell(&mut stream).and_then(|()| self.gossip.hear(&mut stream))?;
        }
        Ok((stream, pass))
    }

    /// For as long as `handshake` is held, the socket can be closed through it.
    fn welcome(&self, socket: TcpStream, handshake: Arc<TcpStream>, inbox: &Inbox, store: &Store) {
        let from = socket.peer_addr();
        let serve = || {
            set_timeout(&socket, HANDSHAKE_TIMEOUT)?;
            let mut stream = StreamOwned::new(
                ServerConnection::new(self.server_tls.clone()).map_err(io::Error::other)?,
                socket,
            );
            let purpose =
                self.hello.exchange(&mut stream, None, |it, release| self.note(&it.conn, release))?;
            let pass = self.gossip.admit(&stream.conn, &stream.sock)?;
            drop(handshake);
            match (self.identify(&stream.conn), purpose) {
                (Some(_), Some(Purpose::Gossip)) => self.gossip.answer(&mut stream),
                (Some(peer), Some(Purpose::Messages)) => {
                    self.gossip.answer(&mut stream)?;
                    inbox.push(Arrival::Link(
                        peer,
                        Box::new(Link::new(stream.sock, stream.conn.into(), pass, None)?),
                    ));
                    Ok(())
                }
                (Some(peer), Some(Purpose::Copy))
                    if self.config.topology.location(peer) != Location::Witness =>
                {
                    set_timeout(&stream.sock, COPY_TIMEOUT).and_then(|()| store.serve(stream))
                }
                _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not one of this node's peers")),
            }
        };
        // Connections that merely break are the dialler's to report.
        if let (Err(error), Ok(from)) = (serve(), from)
            && error.kind() == io::ErrorKind::InvalidData
            && self.may_complain()
        {
            tracing::warn!("turned away {from} at the peers' port: {}", cluster::explain(&error));
        }
    }

    /// A stranger, or a node that is revoked, may knock many times a second for ever.
    fn may_complain(&self) -> bool {
        let mut last = self.complained.lock().expect("nothing panics while holding it");
        let is_due = last.is_none_or(|at| at.elapsed() >= COMPLAINT_GAP);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }

    fn note(&self, connection: &CommonState, release: &Release) {
        if let Some(Identity::Node(name)) = Certificate::of_peer(connection).map(|it| it.identity) {
            self.releases.note(&name, release);
        }
    }

    fn identify(&self, connection: &ServerConnection) -> Option<NodeId> {
        let Identity::Node(name) = Certificate::of_peer(connection)?.identity else {
            return None;
        };
        setup::id_of(&self.config.topology, &name).filter(|&peer| peer != self.config.me)
    }
}

fn set_timeout(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))
}

impl store::Peers for Peers {
    fn connect(&self, node: NodeId) -> io::Result<Box<dyn store::Stream>> {
        let (stream, pass) = self.0.dial(node, Purpose::Copy)?;
        set_timeout(&stream.sock, COPY_TIMEOUT)?;
        Ok(Box::new(StreamOwned::new(stream.conn, pass)))
    }

    fn sources(&self, partition: PartitionId) -> Vec<NodeId> {
        let config = &self.0.config;
        config.replicas_by_distance(partition).into_iter().filter(|&node| node != config.me).collect()
    }
}
