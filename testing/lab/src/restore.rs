//! Restores a backup into a lab, as a new cluster.

use std::fs;

use anyhow::{Context, Result};
use backup::{Checked, Destination, Progress, Restored};
use config::{Cluster, Origin};

use crate::control::CLUSTER_FILE;
use crate::ports::Ports;
use crate::setup::node_plans;
use crate::state::State;
use crate::{Lab, Roster};

/// The files that belong to the cluster, as opposed to the lab.
const CLUSTER_FILES: [&str; 9] = [
    CLUSTER_FILE,
    "lab.two-person",
    "ca.pem",
    "authority",
    "issued",
    "members",
    "nodes",
    "operator",
    "sites",
];

impl Lab {
    /// Restores the backup, and starts nothing. If the directory already has a lab, it must be the
    /// one that was backed up. That lab keeps its addresses, its stores and its members' certificates, and its
    /// old cluster is stopped and moved to `former/N`.
    pub fn restore_backup(&self, backup: Checked, progress: Progress) -> Result<Restored> {
        let (mut predecessor, stores_of) = (None, self.cluster().ok());
        if State::exists(&self.directory) {
            backup
                .manifest
                .ensure_is_of(&self.cluster()?)
                .context("restore it into a new directory")?;
            backup.manifest.ensure_is_not_of_rehearsal()?;
            self.down()?;
            predecessor = Some(self.retire_cluster()?);
        }
        let _lock = self.lock()?;
        let state = match predecessor {
            Some(_) => State { replacements: [].into(), ..State::load(&self.directory)? },
            None => State::new(Roster::USUAL, Ports::find_free()?),
        };
        let (file, nodes) = (self.cluster_file(), node_plans(&state));
        let origin = if predecessor.is_some() { Origin::Restore } else { Origin::Rehearsal };
        let restored = backup.restore(
            Destination {
                operator: Default::default(),
                file: &file,
                nodes,
                predecessor: predecessor.as_ref(),
                stores_of: stores_of.as_ref(),
                fill: Vec::new(),
                origin,
                stopped: Vec::new(),
            },
            progress,
        )?;
        state.save(&self.directory)?;
        Ok(restored)
    }

    /// The stores stay where they are, so the result names none.
    fn retire_cluster(&self) -> Result<Cluster> {
        let mut places = (1..).map(|number| self.directory.join(format!("former/{number}")));
        let former = places.find(|place| !place.exists()).expect("the numbers never end");
        fs::create_dir_all(&former)?;
        for name in CLUSTER_FILES.into_iter().filter(|name| self.directory.join(name).exists()) {
            fs::rename(self.directory.join(name), former.join(name))?;
        }
        let mut retired = Cluster::load(&former.join(CLUSTER_FILE))?;
        retired.history = None;
        Ok(retired)
    }
}
