//! Finds out whether the cluster that a restore would replace still runs.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use config::{Cluster, Presence};
use serde::{Deserialize, Serialize};

use crate::Manifest;

/// A node's name, and the address of its API.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub(crate) struct Address {
    pub name: String,
    api: String,
}

impl Address {
    pub fn all(cluster: &Cluster) -> impl Iterator<Item = Self> {
        cluster.nodes.iter().map(|node| Self { name: node.name.clone(), api: node.api.clone() })
    }
}

impl Manifest {
    /// Fails if a node of the cluster that was backed up, or of `predecessor`, still answers. Both
    /// clusters would then pay out the same money. It also fails if that cannot be told of a node,
    /// unless the operator has named it as `stopped`.
    pub fn ensure_has_stopped(
        &self,
        predecessor: Option<&Cluster>,
        stopped: &[String],
    ) -> Result<()> {
        let authority = match predecessor {
            Some(predecessor) => fs_err::read_to_string(&predecessor.ca)?,
            // An unsigned backup says neither where its nodes were, nor how to recognize them.
            None if self.signer.is_none() => return Ok(()),
            None => self.authority.clone(),
        };
        let later = predecessor.into_iter().flat_map(Address::all);
        let addresses = self.addresses.iter().cloned().chain(later).collect();
        let otherwise = ", or give --rehearsal if the new cluster is only for practice";
        ensure_stopped(&authority, &addresses, stopped, otherwise)
    }
}

/// Fails if a node of this authority answers at one of the addresses, or may do so and is not named as
/// `stopped`. `otherwise` ends the advice for the first case.
pub(crate) fn ensure_stopped(
    authority: &str,
    addresses: &BTreeSet<Address>,
    stopped: &[String],
    otherwise: &str,
) -> Result<()> {
    let tls = config::anonymous_api_tls(authority)?;
    let (mut running, mut unknown) = (Vec::new(), Vec::new());
    std::thread::scope(|scope| {
        let asked: Vec<_> = addresses
            .iter()
            .map(|it| (it, scope.spawn(|| config::presence_of(&it.name, &it.api, &tls))))
            .collect();
        for (Address { name, api }, presence) in asked {
            match presence.join().expect("it does not panic") {
                Presence::Present(()) => running.push(format!("{name} at {api}")),
                Presence::Absent => {}
                Presence::Unknown(_) if stopped.contains(name) => {}
                Presence::Unknown(why) => unknown.push(format!("{name} at {api}: {why}")),
            }
        }
    });
    ensure!(
        running.is_empty(),
        "the old cluster still answers ({}), and the same money could be spent in both; stop it \
             for good{otherwise}",
        running.join(", ")
    );
    ensure!(
        unknown.is_empty(),
        "the old cluster may still be running ({}). Make sure that those nodes are stopped for \
             good, and name them with --stopped",
        unknown.join("; ")
    );
    Ok(())
}
