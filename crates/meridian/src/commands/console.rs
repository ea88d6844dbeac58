//! `meridian console`

use anyhow::Result;
use console::Proxy;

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
    let lab = crate::labs::machines_of(&cluster)?;
    let lab = lab.filter(|lab| lab.cluster().is_ok_and(|its| its.id == cluster.id));
    let proxy = Proxy::open(&cluster, port.unwrap_or(0), lab.map(|lab| lab.switches()))?;
    let text = format!("The console is at {}\nCtrl-C closes it.", proxy.link());
    Ok(Report::new(&serde_json::json!({ "link": proxy.link() }), text).keep_running(proxy))
}
