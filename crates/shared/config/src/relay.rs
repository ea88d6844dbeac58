//! The server certificate of an ISO 20022 relay.
//!
//! Invariant: it opens no node's port, and no client takes it for a node's. It is not valid for client
//! authentication, and it names no host at which a node is called.

use std::{fs, io};

use rustls::pki_types::ServerName;

use crate::error::OfFile;
use crate::{Cluster, Credentials, Error, RootName, certificate};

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

    /// The host of each relay that has a certificate here, and the root that has signed it.
    pub fn roots_of_relays(&self) -> Result<Vec<(String, RootName)>, Error> {
        let (directory, mut relays) = (self.directory().join("relays"), Vec::new());
        let entries = match fs::read_dir(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(relays),
            entries => entries.of_file("list", &directory)?,
        };
        for entry in entries {
            let entry = entry.of_file("list", &directory)?;
            if let Some(host) = entry.file_name().to_string_lossy().strip_suffix(".pem") {
                let bytes = certificate::read(&entry.path())?;
                let parsed = x509_parser::parse_x509_certificate(&bytes).ok();
                let root = parsed.and_then(|(_, parsed)| RootName::of(parsed.issuer()));
                let root = root.ok_or("it was not issued by a Meridian cluster");
                relays.push((host.to_owned(), root.of_file("read", &entry.path())?));
            }
        }
        Ok(relays)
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
