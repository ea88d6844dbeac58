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

/// Serve the web console locally, and print a link to it
///
/// The link works until this command ends. The command is a proxy that listens only on 127.0.0.1
/// and forwards only reads, so the operator's key never reaches the browser. Anyone on this machine
/// who has the link can use the console, so keep it private. A lab's console also has buttons that
/// inject faults.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The port to listen on at 127.0.0.1 [default: any free port]
    #[arg(long, value_name = "N")]
    port: Option<u16>,
}

pub fn run(Args { cluster, port }: Args) -> Result<Report> {
    let cluster = cluster.load()?;
    // A real cluster's file may be stored in a lab's directory, so compare the IDs before offering
    // the lab's fault buttons.
    let lab = Lab::open(cluster.directory(), &current_exe()?).ok();
    let lab = lab.filter(|lab| lab.cluster().is_ok_and(|its| its.id == cluster.id));
    let proxy = Proxy::open(&cluster, port.unwrap_or(0), lab.map(switches))?;
    let text = format!("The console is at {}\nCtrl-C closes it.", proxy.link());
    Ok(Report::new(&serde_json::json!({ "link": proxy.link() }), text).keep_running(proxy))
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
