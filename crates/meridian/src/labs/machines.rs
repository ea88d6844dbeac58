//! Lets `console`, `recover` and `standby` act on a lab's processes.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use config::Cluster;
use console::Switches;
use lab::{Lab, Link, Target};
use server::Service;

use super::{Machines, program};

/// The lab in whose directory the cluster's file is, if there is one.
pub fn machines_of(cluster: &Cluster) -> Result<Option<Box<dyn Machines>>> {
    Ok(Lab::open(cluster.directory(), &program()?).ok().map(|lab| Box::new(lab) as _))
}

impl Machines for Lab {
    fn cluster(&self) -> Result<Cluster> {
        Lab::cluster(self)
    }

    fn service(&self, name: &str) -> Result<Box<dyn Service + Sync + '_>> {
        Ok(Box::new(LabProcess(self, name.parse()?)))
    }

    fn switches(&self) -> Arc<dyn Switches> {
        Arc::new(LabSwitches(self.clone()))
    }
}

struct LabProcess<'a>(&'a Lab, Target);

impl Service for LabProcess<'_> {
    fn stop(&self) -> Result<()> {
        self.0.kill(self.1)
    }

    fn start(&self) -> Result<()> {
        self.0.start(self.1)
    }
}

const MACHINES: [(&str, Target); 3] =
    [("a", Target::SiteA), ("b", Target::SiteB), ("witness", Target::WITNESS)];
const LINK: &str = "link";

struct LabSwitches(Lab);

impl Switches for LabSwitches {
    fn broken(&self) -> Result<BTreeMap<&'static str, bool>> {
        let (roster, running) = (self.0.roster()?, self.0.running()?);
        let is_any_down = |target| roster.of(target).any(|machine| !running.contains(&machine));
        let machines = MACHINES.into_iter().map(|(part, target)| (part, is_any_down(target)));
        Ok(machines.chain([(LINK, self.0.is_cut(Link::BETWEEN_SITES)?)]).collect())
    }

    fn set(&self, part: &str, broken: bool) -> Result<()> {
        match (MACHINES.into_iter().find(|(name, _)| *name == part), broken) {
            (Some((_, target)), true) => self.0.kill(target),
            (Some((_, target)), false) => self.0.start(target),
            (None, _) if part != LINK => bail!("a lab has no part named {part}"),
            (None, true) => self.0.cut(Link::BETWEEN_SITES),
            (None, false) => self.0.heal(Link::BETWEEN_SITES),
        }
    }
}
