//! The roots that this process trusts, which are reloaded from `ca.pem` when it changes.
//!
//! The file is checked at each handshake, so a root is added or retired just by replacing it. The roots are
//! not in the policy, since the thief of a node's key could then add one.
//!
//! Invariant: the roots in use are never replaced by a file that is half copied, is another cluster's,
//! lacks the newest of them, or has one that was retired.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;

use crate::cert_reload::{FileVersion, provider, version_of};
use crate::error::OfFile;
use crate::{Error, RootName, Roots};

const RETIREMENT_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Trust {
    pub(crate) file: PathBuf,
    /// The version of the file when it was last read.
    seen: Mutex<FileVersion>,
    first: Verifiers,
}

/// They accept any unexpired certificate that one of the roots has signed.
#[derive(Debug)]
pub(crate) struct Verifiers {
    pub roots: Roots,
    pub of_clients: Arc<dyn ClientCertVerifier>,
    pub of_servers: Arc<dyn ServerCertVerifier>,
    /// Those that have replaced these. None is dropped, because a handshake borrows the roots' subjects.
    next: OnceLock<Box<Self>>,
}

impl Verifiers {
    fn new(roots: Roots, file: &Path) -> Result<Self, Error> {
        let mut store = RootCertStore::empty();
        for root in roots.iter() {
            store.add(root.certificate.clone()).of_file("trust", file)?;
        }
        let store = Arc::new(store);
        let of_clients = WebPkiClientVerifier::builder_with_provider(store.clone(), provider());
        let of_servers = WebPkiServerVerifier::builder_with_provider(store, provider());
        Ok(Self {
            roots,
            of_clients: of_clients.build().of_file("trust", file)?,
            of_servers: of_servers.build().of_file("trust", file)?,
            next: OnceLock::new(),
        })
    }
}

impl Trust {
    pub fn load(file: &Path) -> Result<Arc<Self>, Error> {
        let seen = Mutex::new(version_of(file));
        let first = Verifiers::new(Roots::load(file)?, file)?;
        Ok(Arc::new(Self { file: file.to_owned(), seen, first }))
    }

    pub fn roots(&self) -> &Roots {
        &self.current().roots
    }

    /// Returns once the root is trusted no more. A connection that rests on it must then be closed.
    pub async fn retirement_of(&self, root: RootName) {
        loop {
            tokio::time::sleep(RETIREMENT_CHECK_INTERVAL).await;
            if !self.roots().names().contains(&root) {
                return;
            }
        }
    }

    pub(crate) fn current(&self) -> &Verifiers {
        let mut seen = self.seen.lock().unwrap_or_else(PoisonError::into_inner);
        let version = version_of(&self.file);
        if std::mem::replace(&mut *seen, version) != version
            && let Err(error) = self.reload()
        {
            tracing::warn!("keeping the roots that were in use: {error}");
        }
        self.latest()
    }

    /// The roots that were last read.
    pub(crate) fn latest(&self) -> &Verifiers {
        let all = std::iter::successors(Some(&self.first), |one| one.next.get().map(Box::as_ref));
        all.last().expect("there is a first")
    }

    fn reload(&self) -> Result<(), Error> {
        let (latest, roots) = (self.latest(), Roots::load(&self.file)?);
        if !roots.is_same_authority(&latest.roots) {
            return Err("it is another cluster's").of_file("trust", &self.file);
        }
        if roots.newest() < latest.roots.newest() {
            let why = format!("it is an earlier copy, without root {}", latest.roots.newest());
            return Err(why).of_file("trust", &self.file);
        }
        if roots.oldest() < latest.roots.oldest() {
            let why = format!("it is an earlier copy, with the retired root {}", roots.oldest());
            return Err(why).of_file("trust", &self.file);
        }
        if roots != latest.roots {
            tracing::info!(roots = ?Vec::from_iter(roots.iter().map(|root| root.name.to_string())), "the trusted roots changed");
            let next = Verifiers::new(roots, &self.file)?;
            latest.next.get_or_init(|| next.into());
        }
        Ok(())
    }
}
