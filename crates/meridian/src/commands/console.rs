//! `meridian console`

use std::collections::BTreeMap;
use std::env::current_exe;
use std::sync::Arc;

use anyhow::{Result, bail};
use console::{Proxy, Switches};
use lab::{Lab, Link, Target};

use crate::arguments::ClusterArgs;
use crate::report::Report;

const AFTER_HELP: &str = "\
Example:
  meridian console --cluster /etc/meridian/cluster.json

From another machine:  ssh -L 7480:127.0.0.1:7480 HOST meridian console --port 7480 --cluster ...";

/// Open the console in a browser: print a link that works until this command ends
///
/// The operator's certificate stays with this command, which listens on this machine only and
/// passes on nothing but reads. Keep the link to yourself. A lab's console also has buttons to
/// break it.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The port on 127.0.0.1 [default: any that is free]
    #[arg(long, value_name = "N")]
    port: Option<u16>,
}

pub fn run(Args { cluster, port }: Args) -> Result<Report> {
    let cluster = cluster.load()?;
    // A real cluster's file may lie in a lab's folder.
    let lab = Lab::open(cluster.folder(), &current_exe()?).ok();
    let lab = lab.filter(|lab| lab.cluster().is_ok_and(|its| its.id == cluster.id));
    let door = Proxy::open(&cluster, port.unwrap_or(0), lab.map(switches))?;
    let text = format!("The console is at {}\nCtrl-C closes it.", door.link());
    Ok(Report::new(&serde_json::json!({ "link": door.link() }), text).and_stay(door))
}

const MACHINES: [(&str, Target); 3] =
    [("a", Target::SiteA), ("b", Target::SiteB), ("witness", Target::WITNESS)];
const LINK: &str = "link";

pub(super) fn switches(lab: Lab) -> Arc<dyn Switches> {
    Arc::new(LabSwitches(lab))
}

struct LabSwitches(Lab);

impl Switches for LabSwitches {
    fn broken(&self) -> Result<BTreeMap<&'static str, bool>> {
        let (roster, running) = (self.0.roster()?, self.0.running()?);
        let is_short = |target| roster.of(target).any(|machine| !running.contains(&machine));
        let machines = MACHINES.into_iter().map(|(part, target)| (part, is_short(target)));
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
