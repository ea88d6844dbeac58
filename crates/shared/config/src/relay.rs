//! The server certificate of an ISO 20022 relay.
//!
//! Invariant: it opens no node's port, and no client takes it for a node's. It is not valid for client
//! authentication, and it names no host at which a node is called.

use rustls::pki_types::ServerName;

use crate::{Cluster, Credentials, Error};

/// Every relay's certificate has this name, and no other certificate has. So a gateway does not take
/// a node for a relay.
const DNS_NAME: &str = "relay.meridian.invalid";

/// The name with which a gateway connects to any relay.
pub fn relay_server_name() -> ServerName<'static> {
    DNS_NAME.try_into().expect("it is a DNS name")
}

impl Cluster {
    /// The paths of the certificate and key of the relay at this host, whether or not they exist.
    pub fn files_of_relay(&self, host: &str) -> Result<Credentials, Error> {
        if ServerName::try_from(host).is_err() {
            return Err(Error::Layout(format!("{host:?} is not a host's name or IP address")));
        }
        Ok(Credentials::named(&self.directory().join("relays"), host))
    }

    /// Puts a new key and certificate in the files of the relay at this host.
    #[cfg(feature = "authority")]
    pub fn issue_to_relay(&self, host: &str, days: Option<u16>) -> Result<Credentials, Error> {
        use crate::authority::{Authority, Issued};
        use crate::files::{PUBLIC, SECRET, replace};

        let files = self.files_of_relay(host)?;
        let parsed = |name: &str| ServerName::try_from(name.trim_end_matches('.').to_owned()).ok();
        let mut of_nodes = self.nodes.iter().flat_map(|node| node.certified_names());
        let is_of_node = of_nodes.any(|name| parsed(&name) == parsed(host));
        let own =
            (!is_of_node && !host.trim_end_matches('.').ends_with(".invalid")).then_some(host);
        let names = own.into_iter().chain([DNS_NAME]).map(str::to_owned).collect();
        let Issued { cert, key } = Authority::load(self)?.issue_to_relay(host, names, days)?;
        replace(&files.key, &key, SECRET)?;
        replace(&files.cert, &cert, PUBLIC).map(|()| files)
    }
}
