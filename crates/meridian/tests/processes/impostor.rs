//! Speaks the peer protocol with a node's key, as its thief would.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;

use config::Cluster;
use replication::Topology;
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use serde_json::Value;

use crate::harness::TIMEOUT;

pub const MESSAGES: u8 = 1;
pub const COPY: u8 = 2;
pub const GOSSIP: u8 = 3;
const SURVEY: u8 = 4;

/// Listens with the key of `name`, and answers the first node that dials with this policy.
pub fn answer_a_survey(cluster: &Cluster, name: &str, policy: &Value) -> SocketAddr {
    let (port, policy) = (TcpListener::bind("127.0.0.1:0").unwrap(), policy.to_string());
    let tls = ServerConnection::new(cluster.peer_server_tls(cluster.node(name).unwrap()).unwrap());
    let address = port.local_addr().unwrap();
    thread::spawn(move || {
        let mut stream = StreamOwned::new(tls.unwrap(), port.accept()?.0);
        let mut hello = [0; 31 + service::RELEASE.len()];
        stream.read_exact(&mut hello)?;
        let length = (policy.len() as u32).to_le_bytes();
        stream.write_all(&[&hello[..], &length, policy.as_bytes()].concat())?;
        io::copy(&mut stream, &mut io::sink())
    });
    address
}

pub fn introduction(topology: &Topology) -> Vec<u8> {
    postcard::to_stdvec(&(0_u64, Some(topology))).unwrap()
}

pub struct Impostor(pub StreamOwned<ClientConnection, TcpStream>);

impl Impostor {
    /// Connects to the node `to` with the key of `name`, and echoes its handshake.
    pub fn connect(cluster: &Cluster, name: &str, to: &str, purpose: u8) -> io::Result<Self> {
        let (to, tls) =
            (cluster.node(to).unwrap(), cluster.peer_client_tls(cluster.node(name).unwrap()));
        let tls = ClientConnection::new(tls.unwrap(), to.server_name()).unwrap();
        let mut stream = StreamOwned::new(tls, TcpStream::connect(&to.peer)?);
        stream.sock.set_read_timeout(Some(TIMEOUT))?;
        let mut hello = [0; 31 + service::RELEASE.len()];
        stream.read_exact(&mut hello)?;
        hello[4 + service::RELEASE.len()] = purpose;
        stream.write_all(&hello).and_then(|()| stream.flush())?;
        Ok(Self(stream))
    }

    /// Claims the topology that `forge` makes of the node's own, and tells it `news`. Returns the
    /// node's topology, if the node goes through with the exchange.
    pub fn introduce(
        &mut self,
        forge: impl FnOnce(&Topology) -> Topology,
        news: &Value,
    ) -> io::Result<Topology> {
        let (_, theirs): (u64, Option<Topology>) = postcard::from_bytes(&self.read()?).unwrap();
        let theirs = theirs.unwrap();
        self.send(&introduction(&forge(&theirs)))?;
        self.send(news.to_string().as_bytes())?;
        self.read().map(|_| theirs)
    }

    pub fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.write_all(&[&(frame.len() as u32).to_le_bytes(), frame].concat())?;
        self.0.flush()
    }

    /// Sends news over an open link.
    pub fn tell(&mut self, news: &Value) -> io::Result<()> {
        self.send(&[&[127], news.to_string().as_bytes()].concat())
    }

    pub fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut len = [0; 4];
        self.0.read_exact(&mut len)?;
        let mut frame = vec![0; u32::from_le_bytes(len) as usize];
        self.0.read_exact(&mut frame).map(|()| frame)
    }
}

/// Answers a node that has dialled the address of `name`, and claims this topology. In a survey it
/// claims this policy.
pub fn answer(
    cluster: &Cluster,
    name: &str,
    socket: TcpStream,
    topology: &Topology,
    policy: &Value,
) -> io::Result<()> {
    let tls = ServerConnection::new(cluster.peer_server_tls(cluster.node(name).unwrap()).unwrap());
    let mut stream = StreamOwned::new(tls.unwrap(), socket);
    let mut hello = [0; 31 + service::RELEASE.len()];
    stream.read_exact(&mut hello)?;
    let is_survey = hello[4 + service::RELEASE.len()] == SURVEY;
    let frame = if is_survey { policy.to_string().into_bytes() } else { introduction(topology) };
    let length = (frame.len() as u32).to_le_bytes();
    stream.write_all(&[&hello[..], &length, &frame].concat())?;
    io::copy(&mut stream, &mut io::sink()).map(drop)
}
