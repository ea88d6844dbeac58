//! Replaces the root of the certificate authority, in three steps that may each be interrupted and repeated.
//!
//! | Step | `ca.pem` | `authority/ca.key`, which signs |
//! |---|---|---|
//! | [`Cluster::add_root`] | The old root and the new | The old root's |
//! | [`Cluster::switch_root`] | Both | The new root's |
//! | [`Cluster::retire_roots`] | The new root | The new root's |
//!
//! Invariant: no key or root is deleted. `authority/root-NAME.key` keeps each key, and `ca.retired.pem` the
//! retired roots.

use std::fs;
use std::path::PathBuf;

use crate::authority::{Authority, root_of_key};
use crate::error::OfFile;
use crate::files::{PUBLIC, SECRET, replace};
use crate::roots::Root;
use crate::{Cluster, Error, RootName};

impl Cluster {
    /// The root whose key is `ca.key`, or `None` if that is missing or its root is not trusted.
    pub fn signing_root(&self) -> Result<Option<RootName>, Error> {
        if !self.ca_key.try_exists().of_file("read", &self.ca_key)? {
            return Ok(None);
        }
        Ok(root_of_key(&self.roots()?, &self.ca_key)?.1.map(|root| root.name))
    }

    /// Adds a root to `ca.pem`, and returns it. It signs nothing yet. The old root's key is not needed.
    pub fn add_root(&self) -> Result<RootName, Error> {
        let roots = self.roots()?;
        let name = roots.newest().next();
        let added = Authority::generate_successor(&roots, name)?;
        // The key comes first, so that no root is trusted without one.
        replace(&self.key_of_root(name), &added.key, SECRET)?;
        fs::File::open(self.directory())
            .and_then(|directory| directory.sync_all())
            .of_file("sync", self.directory())?;
        replace(&self.ca, &(pem_of(roots.iter()) + &added.cert), PUBLIC).map(|()| name)
    }

    /// Has the newest root sign from now on.
    pub fn switch_root(&self) -> Result<(), Error> {
        let (roots, signing) = (self.roots()?, self.signing_root()?);
        if signing == Some(roots.newest()) {
            return Ok(());
        }
        let file = self.key_of_root(roots.newest());
        let (key, root) = root_of_key(&roots, &file)?;
        if root.is_none_or(|root| root.name != roots.newest()) {
            return Err("it is not that root's key").of_file("use", &file);
        }
        if self.ca_key.exists() {
            let kept = match signing {
                Some(old) => self.key_of_root(old),
                None => self.ca_key.with_file_name(format!("root-before-{}.key", roots.newest())),
            };
            let old = fs::read_to_string(&self.ca_key).of_file("read", &self.ca_key)?;
            replace(&kept, &old, SECRET)?;
        }
        // A link into a vault must not become a copy outside it.
        let place = self.ca_key.canonicalize().unwrap_or_else(|_| self.ca_key.clone());
        replace(&place, &key.serialize_pem(), SECRET)
    }

    /// Leaves only the newest root in `ca.pem`.
    pub fn retire_roots(&self) -> Result<(), Error> {
        let (roots, file) = (self.roots()?, self.ca.with_extension("retired.pem"));
        let (kept, old): (Vec<_>, Vec<_>) =
            roots.iter().partition(|root| root.name == roots.newest());
        let mut retired = match file.try_exists().of_file("read", &file)? {
            true => fs::read_to_string(&file).of_file("read", &file)?,
            false => String::new(),
        };
        for pem in old.into_iter().map(|root| pem_of([root])) {
            if !retired.contains(&pem) {
                retired += &pem;
            }
        }
        replace(&file, &retired, PUBLIC)?;
        replace(&self.ca, &pem_of(kept), PUBLIC)
    }

    pub fn key_of_root(&self, root: RootName) -> PathBuf {
        self.ca_key.with_file_name(format!("root-{root}.key"))
    }
}

fn pem_of<'a>(roots: impl IntoIterator<Item = &'a Root>) -> String {
    let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let encode = |root: &Root| {
        pem::encode_config(&pem::Pem::new("CERTIFICATE", root.certificate.to_vec()), lines)
    };
    roots.into_iter().map(encode).collect()
}
