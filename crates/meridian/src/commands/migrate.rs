//! `meridian migrate`

use std::path::PathBuf;

use serde_json::json;
use store::FORMAT;

use crate::arguments::ClusterArgs;
use crate::report::Report;

const AFTER_HELP: &str = "\
Example:
  meridian migrate --cluster /etc/meridian/cluster.json --name a1 --data /var/lib/meridian

docs/upgrading.md has the whole procedure.";

/// Convert a stopped node's data from an earlier release
///
/// Run this on each machine, the witness too. The earlier release cannot use the data afterwards. It
/// is safe to repeat, so if it is interrupted, run it again.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// This node's name in the cluster file
    #[arg(long)]
    name: String,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The data directory [default: the one in the cluster file]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

pub fn run(Args { name, cluster, data }: Args) -> anyhow::Result<Report> {
    let cluster = cluster.load()?;
    let node = cluster.node(&name)?;
    let data = data.as_ref().unwrap_or(&node.data);
    let shown = data.display();
    anyhow::ensure!(
        data.try_exists()?,
        "{shown} does not exist; give the data directory with --data"
    );
    let from = server::migrate(&cluster, node, data)?;
    let text = match from {
        Some(from) => format!("Converted {shown} from format {from} to format {FORMAT}."),
        None => format!("There is nothing to convert in {shown}."),
    };
    let json = json!({
        "node": name, "data": data, "migrated": from.is_some(), "from": from, "format": FORMAT,
    });
    Ok(Report::new(&json, text))
}
