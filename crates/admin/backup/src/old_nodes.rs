//! Finds out whether the cluster that a restore would replace still runs.
//!
//! It needs no key, since the keys may have been lost with the cluster. In TLS 1.3 a server proves
//! who it is before it looks at the client's certificate.

use std::collections::BTreeSet;
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use config::Cluster;
use rustls::{ClientConfig, ClientConnection};
use serde::{Deserialize, Serialize};

use crate::Manifest;

const TIMEOUT: Duration = Duration::from_secs(3);

/// A node's name, and the address of its API.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub(crate) struct Address {
    name: String,
    api: String,
}

impl Address {
    pub fn all(cluster: &Cluster) -> impl Iterator<Item = Self> {
        cluster.nodes.iter().map(|node| Self { name: node.name.clone(), api: node.api.clone() })
    }

    fn answers(&self, tls: &Arc<ClientConfig>) -> bool {
        let greet = |address| {
            let mut socket = TcpStream::connect_timeout(&address, TIMEOUT).ok()?;
            socket.set_read_timeout(Some(TIMEOUT)).ok()?;
            let name = config::server_name(&self.name)?;
            let mut connection = ClientConnection::new(tls.clone(), name).ok()?;
            // The node refuses a caller without a certificate, and that may arrive as an error here.
            let _ = connection.complete_io(&mut socket);
            (!connection.is_handshaking()).then_some(())
        };
        self.api.to_socket_addrs().into_iter().flatten().find_map(greet).is_some()
    }
}

impl Manifest {
    /// Fails if a node of the cluster that was backed up, or of `predecessor`, still answers. Both
    /// clusters would then pay out the same money.
    pub fn ensure_has_stopped(&self, predecessor: Option<&Cluster>) -> Result<()> {
        let authority = match predecessor {
            Some(predecessor) => fs_err::read_to_string(&predecessor.ca)?,
            // An unsigned backup says neither where its nodes were, nor how to recognize them.
            None if self.signer.is_none() => return Ok(()),
            None => self.authority.clone(),
        };
        let tls = config::anonymous_api_tls(&authority)?;
        let later = predecessor.into_iter().flat_map(Address::all);
        let addresses: BTreeSet<_> = self.addresses.iter().cloned().chain(later).collect();
        let running: Vec<_> = std::thread::scope(|scope| {
            let asked: Vec<_> =
                addresses.iter().map(|it| (it, scope.spawn(|| it.answers(&tls)))).collect();
            let answered = asked.into_iter().filter_map(|(it, answers)| {
                answers.join().expect("it does not panic").then_some(it)
            });
            answered.map(|Address { name, api }| format!("{name} at {api}")).collect()
        });
        ensure!(
            running.is_empty(),
            "the old cluster still answers ({}), and the same money could be spent in both; stop it \
             for good, or give --rehearsal if the new cluster is only for practice",
            running.join(", ")
        );
        Ok(())
    }
}
