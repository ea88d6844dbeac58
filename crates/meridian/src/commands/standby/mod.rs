//! `meridian standby`

mod access;
mod planned;
mod promote;
mod status;

use std::path::PathBuf;

use anyhow::{Context, Result};
use client::CertificateSurvey;
use config::{Amendment, Cluster, Stamp, Standby};
use ledger::OperatorName;
use serde_json::json;
use service::Role;

pub use self::access::Access;
use super::init::{Machines, bundle_steps};
use super::node::NodeArgs;
use super::recover::StepArgs;
use crate::arguments::ClusterArgs;
use crate::policy::{self, Answers};
use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "\
Example:
  meridian standby init --of prod/cluster.json --dir far \\
      --site-a 10.8.0.1,10.8.0.2,10.8.0.3 --site-b 10.9.0.1,10.9.0.2,10.9.0.3 --witness far-witness.example.com
  meridian standby --cluster /etc/meridian/cluster.json --name a1        on each of those machines
  meridian standby status --cluster far/cluster.json --shell 'ssh {host} sudo'
  meridian standby promote --cluster far/cluster.json --shell 'ssh {host} sudo' --stopped a,b

docs/standby.md has every step.";

/// Keep a copy of the ledger in a far region, and make it the ledger if this region is lost
///
/// Without a subcommand, this runs one machine of the standby. It follows the ledger less than a second
/// behind, never votes, and listens on no port. It is safe to kill it at any moment.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP, args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    process: Option<NodeArgs>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a standby's cluster file and certificates. It changes no machine, and may be repeated
    #[command(after_help = AFTER_HELP)]
    Init(InitArgs),
    Status(status::Args),
    Promote(promote::Args),
    /// Give the ledger's standby up, so that nothing waits for it any more. It stops following, and keeps
    /// its data
    #[command(after_help = "Example:\n  meridian standby remove --cluster prod/cluster.json")]
    Remove(ClusterArgs),
    /// Let the ledger serve again, after a planned move was interrupted before the standby took over
    #[command(after_help = "Example:\n  meridian standby reopen --cluster prod/cluster.json")]
    Reopen(ClusterArgs),
    #[command(hide = true, about = "Perform one step of a command on this machine", after_help = AFTER_HELP)]
    Step(StepArgs),
}

#[derive(clap::Args)]
struct InitArgs {
    /// The ledger's cluster file, with its `authority` next to it
    #[arg(long, value_name = "FILE")]
    of: PathBuf,
    /// The directory to write to
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    machines: Machines,
}

pub fn run(Args { action, process }: Args) -> Result<Report> {
    match action {
        None => super::node::run_standby(process.context("give --name, or a subcommand")?),
        Some(Action::Init(args)) => init(args),
        Some(Action::Status(args)) => status::run(args),
        Some(Action::Promote(args)) => promote::run(args),
        Some(Action::Remove(args)) => remove(&args),
        Some(Action::Reopen(args)) => planned::run_reopen(&ledger_of(&args)?),
        Some(Action::Step(args)) => access::run_step(&args),
    }
}

fn now(by: OperatorName) -> Stamp {
    Stamp { at_ms: telemetry::unix_time().as_millis() as u64, by }
}

fn init(InitArgs { of, dir, machines }: InitArgs) -> Result<Report> {
    let (mut ledger, file) = (Cluster::load(&of)?, dir.join("cluster.json"));
    // The last standby's certificates may have been revoked from its own admin host, and the new one's must come
    // after that. The ledger may be out of reach, since this host has the authority's key.
    if let Ok(survey) = block_on(CertificateSurvey::quick(&ledger))? {
        ledger.record_ranges(survey.ranges())?;
    }
    let standby = ledger.create_standby(&file, machines.plans(), now(OperatorName::default()))?;
    let text = format!(
        "Created the standby {} of ledger {}, in {}.\n\n{}\
         3. Copy {} to the ledger's nodes, so that they know of the standby whatever becomes of their data.\n\
         4. Give the members these addresses, and keep a copy of {} in the far region. Its `authority` belongs offline.\n\n\
         docs/standby.md has every step.",
        standby.id,
        ledger.id,
        dir.display(),
        bundle_steps(&standby, &dir),
        of.display(),
        dir.display(),
    );
    let json = json!({ "cluster": standby.file, "id": standby.id, "of": ledger.id, "nodes": standby.nodes });
    Ok(Report::new(&json, text))
}

fn ledger_of(args: &ClusterArgs) -> Result<Cluster> {
    let cluster = args.load_for(Role::Cluster)?;
    anyhow::ensure!(
        cluster.follows.is_none(),
        "give the ledger's cluster file, and not the standby's"
    );
    Ok(cluster)
}

fn remove(args: &ClusterArgs) -> Result<Report> {
    let mut cluster = ledger_of(args)?;
    let known = Answers::gather(&cluster, None)?.merged(&cluster)?.standby.max(cluster.standby);
    let id = known.context("this ledger has no standby")?.id;
    let amendment = Amendment { give_up_standby: Some(id), ..Amendment::default() };
    let done = format!(
        "Gave up the standby {id}. Copy this cluster file to the nodes, and revoke the operator `standby`."
    );
    let report = policy::amend(&cluster, &amendment, &done)?;
    let _lock = cluster.lock_and_reload()?;
    cluster.standby = cluster.standby.max(Some(Standby::given_up(id, now(args.operator()))));
    cluster.save()?;
    Ok(report)
}

pub fn time_text(time: ledger::Timestamp) -> String {
    api::admin_json::time(time.0)
}
