//! `meridian doctor`

mod disk;
mod machine;
mod network;

use std::path::PathBuf;
use std::time::Duration;

use config::Site;
use serde::Serialize;
use serde_json::json;

use crate::arguments::ClusterArgs;
use crate::report::Report;

const AFTER_HELP: &str = "\
Run it on the machine itself, before or after its node has started. It writes and syncs a temporary
file in the data directory, and connects only to the peer addresses in the cluster file. The other
machines must be up, but their nodes need not run.

Example:
  sudo meridian doctor --cluster /etc/meridian/cluster.json --name a1 --data /var/lib/meridian

Exit status: 0 if no check failed, even with warnings; 1 if one did.";

/// Test whether this machine is fit to be a node: its disk, memory, clock, limits and network
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// This machine's name in the cluster file
    #[arg(long)]
    name: String,
    /// The data directory, whose disk is tested [default: the one in the cluster file]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok,
    /// It is below what we recommend, or cannot be told from here.
    Warning,
    /// The node would not run, would miss the 20 ms, or would put answers at risk.
    Failed,
}

impl Verdict {
    fn of(is_good: bool, is_tolerable: bool) -> Self {
        match (is_good, is_tolerable) {
            (_, false) => Self::Failed,
            (false, true) => Self::Warning,
            (true, true) => Self::Ok,
        }
    }
}

#[derive(Debug, Serialize)]
struct Check {
    check: String,
    verdict: Verdict,
    found: String,
    wanted: String,
}

impl Check {
    fn new(check: &str, verdict: Verdict, found: impl ToString, wanted: impl ToString) -> Self {
        Self { check: check.into(), verdict, found: found.to_string(), wanted: wanted.to_string() }
    }

    fn line(&self) -> String {
        let Self { check, verdict, found, wanted } = self;
        match verdict {
            Verdict::Ok => format!("ok       {check}: {found}"),
            Verdict::Warning => format!("warning  {check}: {found}; it should be {wanted}"),
            Verdict::Failed => format!("FAILED   {check}: {found}; it should be {wanted}"),
        }
    }
}

pub fn run(Args { cluster, name, data }: Args) -> anyhow::Result<Report> {
    let cluster = cluster.load()?;
    let me = cluster.node(&name)?;
    let is_witness = me.site == Site::Witness;
    let mut checks =
        disk::check(data.as_ref().unwrap_or(&me.data), is_witness.then(|| cluster.witness_bytes()));
    checks.extend(machine::check(is_witness, server::open_files_needed(&cluster, me)));
    checks.extend(network::check(me, &cluster.nodes));
    let verdict = checks.iter().map(|it| it.verdict).max().unwrap_or(Verdict::Ok);
    let mut lines: Vec<_> = checks.iter().map(Check::line).collect();
    lines.push(match verdict {
        Verdict::Ok => format!("\nThis machine is fit to be {name}."),
        Verdict::Warning => format!("\nThis machine can be {name}, but see the warnings."),
        Verdict::Failed => format!("\nThis machine is not fit to be {name}."),
    });
    let json = json!({ "node": name, "verdict": verdict, "checks": checks });
    Ok(Report::new(&json, lines.join("\n")).answer(verdict != Verdict::Failed))
}

fn millis(time: Duration) -> String {
    format!("{:.2} ms", time.as_secs_f64() * 1e3)
}

fn gigabytes(bytes: u64) -> String {
    format!("{:.1} GB", bytes as f64 / 1e9)
}
