//! The cluster file of a standby, which is that of the ledger that it would become.
//!
//! A standby has the ledger's authority and placement key, and its machines have their certificates from
//! the start. So a promotion needs no key of the authority. It only changes the file's ID.

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Cluster, Credentials, Loss, Node, NodePlan, Predecessor, Site};

/// What makes a cluster a standby.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Follows {
    pub ledger: FollowedLedger,
    /// The files of the operator `standby`, with which the data machines call that ledger.
    pub credentials: Credentials,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct FollowedLedger {
    pub id: Uuid,
    /// An earlier ledger that became this one without a loss. Its archives begin this one's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub continues: Option<Uuid>,
    pub topology_version: u64,
    nodes: Vec<FollowedNode>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
struct FollowedNode {
    name: String,
    site: Site,
    since: u64,
    api: String,
    peer: String,
}

impl FollowedLedger {
    pub fn of(ledger: &Cluster) -> Self {
        let describe = |node: &Node| {
            let Node { name, site, since, api, peer, .. } = node.clone();
            FollowedNode { name, site, since, api, peer }
        };
        Self {
            id: ledger.id,
            continues: ledger.continues(),
            topology_version: ledger.topology_version,
            nodes: ledger.nodes.iter().map(describe).collect(),
        }
    }
}

impl Cluster {
    /// The ID that this cluster has or had as a standby.
    pub fn standby_id(&self) -> Option<Uuid> {
        self.follows.as_ref().map(|_| self.id).or(self.promoted_from)
    }

    /// The ledger that this standby follows, for calls as the operator `standby`. It must not be saved.
    pub fn followed(&self, follows: &FollowedLedger) -> Self {
        let lay_out = |node: &FollowedNode| {
            let FollowedNode { name, site, since, api, peer } = node.clone();
            Node { since, ..NodePlan { name, site, api, peer }.lay_out(&self.file) }
        };
        Self {
            id: follows.id,
            predecessor: follows
                .continues
                .map(|ledger| Predecessor { ledger, loss: Loss::Nothing }),
            lost_ledger: None,
            remembers_losses: true,
            recoveries: Default::default(),
            acting_operator: self.follows.as_ref().map(|own| own.credentials.clone()),
            topology_version: follows.topology_version,
            nodes: follows.nodes.iter().map(lay_out).collect(),
            follows: None,
            ..self.clone()
        }
    }

    /// The ledger that enforces revocations today, for calls as this host's operator. For a standby that is the one that
    /// it follows. It must not be saved.
    pub fn serving_ledger(&self) -> Self {
        let ledger = self.follows.as_ref().map_or(self.clone(), |it| self.followed(&it.ledger));
        Self { acting_operator: self.acting_operator.clone(), ..ledger }
    }
}

#[cfg(feature = "authority")]
mod creation {
    use std::fs;
    use std::path::{self, Path};

    use service::Role;

    use super::*;
    use crate::error::OfFile;
    use crate::{Error, Identity, Origin, Policy, Stamp, Standby};

    /// Each data machine follows every partition, and with more machines each would hold only some.
    const NODES_MAX: usize = 7;

    impl Cluster {
        /// Writes the files of a standby for this ledger, and names it in this ledger's file. The directory of
        /// `file` appears whole or not at all, and a repeat returns the standby that is there.
        pub fn create_standby(
            &mut self,
            file: &Path,
            nodes: Vec<NodePlan>,
            stamp: Stamp,
        ) -> Result<Self, Error> {
            let _lock = self.lock_and_reload()?;
            let refusal = |why: &str| Err(Error::Layout(why.into()));
            if self.follows.is_some() {
                return refusal("that cluster is a standby itself; give the ledger's cluster file");
            } else if nodes.len() > NODES_MAX {
                return refusal(
                    "a standby has three machines in each site; add more after its promotion",
                );
            } else if nodes.iter().any(|plan| self.nodes.iter().any(|node| node.api == plan.api)) {
                return refusal("a standby needs other machines than those of its ledger");
            }
            let file = path::absolute(file).of_file("create", file)?;
            if !file.try_exists().of_file("read", &file)? {
                self.write_standby(&file, nodes.clone())?;
            }
            let standby = Self::load(&file)?;
            let is_ours = standby.follows.as_ref().is_some_and(|it| it.ledger.id == self.id);
            let is_given_up = self
                .standby
                .is_some_and(|known| (known.id, known.is_given_up) > (standby.id, false));
            let listed = standby.nodes.iter().map(|node| (&node.api, &node.peer));
            if !is_ours
                || is_given_up
                || !listed.eq(nodes.iter().map(|plan| (&plan.api, &plan.peer)))
            {
                return Err(Error::Exists(file));
            }
            if self.standby.is_none_or(|known| known.id < standby.id) {
                self.standby =
                    Some(Standby { id: standby.id, is_given_up: false, of: self.id, set: stamp });
                self.save()?;
            }
            Ok(standby)
        }

        fn write_standby(&self, file: &Path, nodes: Vec<NodePlan>) -> Result<(), Error> {
            let (directory, name) = file
                .parent()
                .zip(file.file_name())
                .ok_or("it has no name")
                .of_file("create", file)?;
            if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
                return Err(Error::Exists(directory.to_owned()));
            }
            let draft = directory.with_added_extension("standby-draft");
            if draft.try_exists().of_file("read", &draft)? {
                fs::remove_dir_all(&draft).of_file("remove", &draft)?;
            }
            self.issue_to_operator(service::standby_operator(), vec![Role::Backup].into(), None)?;
            let mut standby = Self::create_successor(
                &draft.join(name),
                self.placement()?,
                nodes,
                Predecessor { ledger: self.id, loss: Loss::Unknown },
                Origin::Restore,
                Some(self),
                &Policy::default(),
            )?;
            let credentials = standby.files_of(&Identity::Operator(service::standby_operator()))?;
            let follows = Follows { ledger: FollowedLedger::of(self), credentials };
            // The cut has the two-person rule as it is at the promotion, and not as it is now.
            (standby.follows, standby.keeps_two_person) = (Some(follows), false);
            // It has the ledger's authority, as after a restore. But a rehearsal's standby is only for practice
            // too, or its backups would pass for those of the real ledger.
            if self.origin == Some(Origin::Rehearsal) {
                standby.origin = self.origin;
            }
            standby.save()?;
            standby.sync()?;
            fs::rename(&draft, directory).of_file("create", directory)?;
            Self::load(file)?.sync()
        }
    }
}
