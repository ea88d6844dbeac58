//! `meridian machines`

use anyhow::Result;
use client::machines::{self, MachinesError};
use config::{Cluster, Node, NodePlan, Site};
use serde_json::json;
use service::{NodeStatus, Status};

use super::block_on;
use super::init::{Machine, machine};
use crate::arguments::{CallerArgs, ClusterArgs};
use crate::progress::Progress;
use crate::report::Report;

const EXAMPLE: &str = "\
A MACHINE is HOST, HOST:PORT or HOST:PORT/HOST:PORT, as for `meridian init`.

Example:
  export MERIDIAN_CLUSTER=prod/cluster.json
  meridian machines replace a2 --at 10.1.0.12
  meridian machines add a4 --site a --at 10.1.0.4
  meridian machines remove a1
  meridian machines list";

/// Replace, add and remove machines while the cluster serves
///
/// The exit status is 1 if the cluster refuses, and nothing has changed then.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the machines, the partitions that each holds, and what is moving
    #[command(after_help = EXAMPLE)]
    List(Asker),
    /// Give a dead node's or witness's name and partitions to a new machine
    ///
    /// This needs the authority's key. The old machine is refused from now on, whatever is on its
    /// disk. The new one starts with an empty folder, and catches up before it votes.
    #[command(after_help = EXAMPLE)]
    Replace(Newcomer),
    /// Add a machine to a site; once it runs, partitions move to it one at a time
    ///
    /// This needs the authority's key.
    #[command(after_help = EXAMPLE)]
    Add {
        #[command(flatten)]
        newcomer: Newcomer,
        /// a or b
        #[arg(long)]
        site: Site,
    },
    /// Move a machine's partitions to the others of its site, and then shut it out
    ///
    /// It may be running or dead, and its site must keep three machines. The moves go on if this
    /// command is interrupted: run it again to see them through.
    #[command(after_help = EXAMPLE)]
    Remove {
        name: String,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Rewrite the cluster file with the machines that the cluster has now; a member may do this
    /// too
    ///
    /// If the ledger has been recovered or restored, the file gets the new ledger's ID as well.
    #[command(after_help = EXAMPLE)]
    Refresh(Asker),
}

#[derive(clap::Args)]
struct Asker {
    #[command(flatten)]
    caller: CallerArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
struct Newcomer {
    name: String,
    /// The new machine's address
    #[arg(long, value_name = "MACHINE", value_parser = machine)]
    at: Machine,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match block_on(act(action))? {
        Err(MachinesError::Refused(why)) => {
            Ok(Report::new(&json!({ "refused": why }), format!("Refused: {why}.")).answer(false))
        }
        Err(MachinesError::Files(error)) => Err(error.into()),
        report => Ok(report?),
    }
}

async fn act(action: Action) -> Result<Report, MachinesError> {
    match action {
        Action::List(Asker { caller, cluster }) => list(cluster.load()?, &caller).await,
        Action::Replace(Newcomer { name, at, cluster }) => {
            let mut cluster = cluster.load()?;
            machines::replace(&mut cluster, &name, at.api, at.peer).await?;
            Ok(next_steps(
                &cluster,
                cluster.node(&name)?,
                "is replaced, and the old machine is shut out",
            ))
        }
        Action::Add { newcomer: Newcomer { name, at, cluster }, site } => {
            let mut cluster = cluster.load()?;
            machines::add(
                &mut cluster,
                NodePlan { name: name.clone(), site, api: at.api, peer: at.peer },
            )
            .await?;
            Ok(next_steps(
                &cluster,
                cluster.node(&name)?,
                "is added, and gets its partitions once it runs",
            ))
        }
        Action::Remove { name, cluster } => {
            let (mut cluster, progress) = (cluster.load()?, Progress::start());
            let show = |status: &Status| {
                let left = held_by(status, &name).len();
                progress.show(&format!(
                    "{name} holds {left}; waiting for {}",
                    status.waiting_for.join("; ")
                ));
            };
            machines::remove(&mut cluster, &name, show).await?;
            let text = format!(
                "{name} is removed, and its process ends by itself. {}",
                rewritten(&cluster)
            );
            Ok(Report::new(
                &json!({ "removed": name, "topology_version": cluster.topology_version }),
                text,
            ))
        }
        Action::Refresh(Asker { caller, cluster }) => {
            let mut cluster = cluster.load()?;
            let change = machines::refresh(&mut cluster, caller.caller()).await?;
            cluster.save()?;
            let mut json = json!({
                "ledger": cluster.id, "topology_version": cluster.topology_version, "nodes": cluster.nodes,
            });
            let mut text =
                format!("{} lists the cluster's present machines.", cluster.file.display());
            if let Some(change) = change {
                json["loss"] = change.loss.name().into();
                json["resend_since"] = change.loss.resend_since().into();
                text = format!(
                    "{} is rewritten, because {change}.\n\
                     docs/integration.md says what to send again. If a restore gave any machine another address, \
                     use the operator's new file instead.",
                    cluster.file.display()
                );
            }
            Ok(Report::new(&json, text))
        }
    }
}

fn next_steps(cluster: &Cluster, node: &Node, done: &str) -> Report {
    let text = format!(
        "\
{name} {done}. {}
Next, start it at {}, with an empty data folder:
  meridian pack {name}                 here; then move the parcel to the machine, and there:
  meridian install {name}.tar && systemctl enable --now meridian
`meridian status` shows it catch up.",
        rewritten(cluster),
        node.api,
        name = node.name,
    );
    Report::new(&json!({ "node": node, "topology_version": cluster.topology_version }), text)
}

fn rewritten(cluster: &Cluster) -> String {
    format!(
        "{} is rewritten; other copies can follow with `meridian machines refresh`.",
        cluster.file.display()
    )
}

async fn list(mut cluster: Cluster, caller: &CallerArgs) -> Result<Report, MachinesError> {
    let in_file = cluster.nodes.clone();
    let status = machines::survey(&mut cluster, caller.caller()).await?;
    let (mut json, mut text) = (
        Vec::new(),
        format!("{:8} {:8} {:22} {:12} partitions\n", "name", "site", "address", "state"),
    );
    for node in &status.nodes {
        let Ok(Node { name, site, api, peer, since, .. }) = cluster.node(&node.name) else {
            continue;
        };
        let (state, partitions) = (state(node), held_by(&status, name));
        let numbers = partitions.iter().map(u16::to_string).collect::<Vec<_>>().join(" ");
        text += &format!("{name:8} {site:8} {api:22} {state:12} {numbers}\n");
        json.push(json!({
            "name": name, "site": site, "api": api, "peer": peer, "since": since, "state": state, "partitions": partitions,
        }));
    }
    text.extend(status.waiting_for.iter().map(|errand| format!("waiting for {errand}\n")));
    if cluster.nodes != in_file {
        text += "The cluster file is out of date: `meridian machines refresh` rewrites it.\n";
    }
    let Status { topology_version, waiting_for, .. } = status;
    Ok(Report::new(
        &json!({ "topology_version": topology_version, "machines": json, "waiting_for": waiting_for }),
        text,
    ))
}

fn state(node: &NodeStatus) -> &'static str {
    match (node.machine.leaving, node.up, node.ready) {
        (true, ..) => "leaving",
        (_, false, _) => "down",
        (_, _, false) => "catching_up",
        _ => "ready",
    }
}

fn held_by(status: &Status, name: &str) -> Vec<u16> {
    let held =
        status.partitions.iter().filter(|partition| partition.replicas.iter().any(|it| it == name));
    held.map(|partition| partition.id).collect()
}
