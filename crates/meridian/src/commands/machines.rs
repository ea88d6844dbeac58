//! `meridian machines`

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use client::machines::{self, Changed, MachinesError};
use config::{Certificate, Cluster, Node, NodePlan, Serial, Site};
use serde_json::{Value, json};
use service::{NodeStatus, Status};

use super::init::{Machine, machine};
use crate::arguments::{CallerArgs, ClusterArgs};
use crate::progress::Progress;
use crate::report::Report;
use crate::revocation::{self, Patience};
use crate::runtime::block_on;

const EXAMPLE: &str = "\
A MACHINE is HOST, HOST:PORT or HOST:PORT/HOST:PORT, as for `meridian init`.

Example:
  export MERIDIAN_CLUSTER=prod/cluster.json
  meridian machines replace a2 --at 10.1.0.12
  meridian machines add a4 --site a --at 10.1.0.4
  meridian machines remove a1
  meridian machines list";

/// Replace, add and remove machines while the cluster is running
///
/// If the cluster refuses a change, nothing is changed and the exit status is 1. It is also 1 if the
/// change is made, but a node has neither saved the revocation of the old machine's certificate nor is
/// named with --stopped.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the machines, the partitions that each holds, and any moves in progress
    #[command(after_help = EXAMPLE)]
    List(QueryArgs),
    /// Replace a failed node or witness with a new machine, which takes its name and partitions
    ///
    /// This needs the certificate authority's private key. From now on the cluster rejects the old
    /// machine, whatever is on its disk. The new machine starts with an empty data directory, and
    /// catches up before it votes.
    #[command(after_help = EXAMPLE)]
    Replace {
        #[command(flatten)]
        new_machine: NewMachine,
        // This gives a recovery its witness while no log can commit. It is off because it changes
        // only the operator's file, and a running cluster would not hear of it. Use it only when a
        // disaster has taken the witness too. There is no gain to measure. See
        // journal/decisions/101-recovery-requires-a-witness.md.
        /// Replace a lost witness in the cluster file alone, so that `meridian recover` can use it
        #[arg(long)]
        for_recovery: bool,
        // This allows a second replacement at one address. It is off so that repeating the command
        // cannot shut out the machine that it has just added. Use it when that machine has itself
        // been lost. There is no gain to measure. See
        // journal/bugs/membership-4-commands-unsafe-to-repeat.md.
        /// Replace a machine that was itself a replacement at the same address. Without this, the
        /// command is taken for a repetition of that replacement
        #[arg(long, conflicts_with = "for_recovery")]
        again: bool,
    },
    /// Add a machine to a site. Once it is running, partitions move to it one at a time
    ///
    /// This needs the certificate authority's private key.
    #[command(after_help = EXAMPLE)]
    Add {
        #[command(flatten)]
        new_machine: NewMachine,
        /// The site to add the machine to: a or b
        #[arg(long)]
        site: Site,
    },
    /// Move a machine's partitions to the other machines in its site, and then remove it
    ///
    /// The machine may be running or down, and its site must keep at least three machines. The
    /// moves continue if this command is interrupted. Run it again to finish the removal.
    #[command(after_help = EXAMPLE)]
    Remove {
        /// The node's name, such as a1
        name: String,
        #[command(flatten)]
        patience: Patience,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Update the cluster file with the cluster's current machines. Members may run this too
    ///
    /// If the ledger has been recovered or restored, the file also gets the new ledger ID.
    #[command(after_help = EXAMPLE)]
    Refresh(QueryArgs),
}

#[derive(clap::Args)]
struct QueryArgs {
    #[command(flatten)]
    caller: CallerArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
struct NewMachine {
    /// The node's name, such as a2
    name: String,
    /// The new machine's address
    #[arg(long, value_name = "MACHINE", value_parser = machine)]
    at: Machine,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match block_on(act(action))? {
        Err(MachinesError::Refused(why)) => {
            Ok(Report::new(&json!({ "refused": why }), format!("Refused: {why}.")).answer(false))
        }
        Err(MachinesError::Files(error)) => Err(error.into()),
        done => done?.finish(),
    }
}

/// What a command has done, and the revocation that it must still see succeed.
struct Done {
    json: Value,
    text: String,
    revocation: Option<(Cluster, Vec<Serial>, Patience)>,
}

impl Done {
    fn new(json: Value, text: String) -> Self {
        Self { json, text, revocation: None }
    }

    fn revoking(
        self,
        cluster: Cluster,
        Changed { revoked, .. }: Changed,
        patience: Patience,
    ) -> Self {
        Self { revocation: (!revoked.is_empty()).then_some((cluster, revoked, patience)), ..self }
    }

    fn finish(self) -> Result<Report> {
        let Self { mut json, mut text, revocation } = self;
        let Some((cluster, serials, patience)) = revocation else {
            return Ok(Report::new(&json, text));
        };
        let outcome = revocation::revoke(&cluster, serials, true, &patience).context(
            "the change is made, but the old certificate may not be revoked; run this again",
        )?;
        json["revocation"] = outcome.json;
        text += &format!("\nThe old machine's certificate is revoked. {}", outcome.text);
        if !outcome.has_succeeded {
            text += " The change of machines itself is done, so leave out any --again.";
        }
        Ok(Report::new(&json, text).answer(outcome.has_succeeded))
    }
}

async fn act(action: Action) -> Result<Done, MachinesError> {
    match action {
        Action::List(QueryArgs { caller, cluster }) => list(cluster.load()?, &caller).await,
        Action::Replace { new_machine, for_recovery: true, .. } => {
            replace_for_recovery(new_machine)
        }
        Action::Replace {
            new_machine: NewMachine { name, at, patience, cluster }, again, ..
        } => {
            let mut cluster = cluster.load_for(service::Role::Cluster)?;
            let stopped = patience.stopped.clone();
            let changed =
                machines::replace(&mut cluster, &name, at.api, at.peer, again, stopped).await?;
            let done = if changed.is_repetition {
                "was already replaced by the machine at this address, which keeps its place. If \
                that machine has failed too, repeat this with --again"
            } else {
                "is replaced, and the cluster now rejects the old machine"
            };
            Ok(next_steps(&cluster, cluster.node(&name)?, done)
                .revoking(cluster, changed, patience))
        }
        Action::Add { new_machine: NewMachine { name, at, patience, cluster }, site } => {
            let mut cluster = cluster.load_for(service::Role::Cluster)?;
            let plan = NodePlan { name: name.clone(), site, api: at.api, peer: at.peer };
            let changed = machines::add(&mut cluster, plan).await?;
            let done = "is added, and gets its partitions once it runs";
            Ok(next_steps(&cluster, cluster.node(&name)?, done)
                .revoking(cluster, changed, patience))
        }
        Action::Remove { name, patience, cluster } => {
            let (mut cluster, progress) =
                (cluster.load_for(service::Role::Cluster)?, Progress::start());
            let show = |status: &Status| {
                let left = held_by(status, &name).len();
                progress.show(&format!(
                    "{name} still holds {left} partitions; waiting for {}",
                    status.waiting_for.join("; ")
                ));
            };
            let changed = machines::remove(&mut cluster, &name, show).await?;
            let text = format!(
                "{name} is removed, and its process will exit by itself. {}",
                rewritten(&cluster)
            );
            let json = json!({ "removed": name, "topology_version": cluster.topology_version });
            Ok(Done::new(json, text).revoking(cluster, changed, patience))
        }
        Action::Refresh(QueryArgs { caller, cluster }) => {
            let mut cluster = cluster.load()?;
            let _lock = cluster.lock_and_reload()?;
            let change = machines::refresh(&mut cluster, caller.caller()).await?;
            cluster.save()?;
            let mut json = json!({
                "ledger": cluster.id, "topology_version": cluster.topology_version, "nodes": cluster.nodes,
            });
            let mut text =
                format!("{} lists the cluster's current machines.", cluster.file.display());
            if let Some(change) = change {
                json["loss"] = change.loss.name().into();
                json["resend_since"] = change.loss.resend_since().into();
                text = format!(
                    "{} is rewritten, because {change}.\ndocs/ledger-change.md says what to send \
                     again. If a restore gave any machine another address, use the operator's new \
                     file instead.",
                    cluster.file.display()
                );
            }
            Ok(Done::new(json, text))
        }
    }
}

fn replace_for_recovery(
    NewMachine { name, at, cluster, .. }: NewMachine,
) -> Result<Done, MachinesError> {
    let mut cluster = cluster.load()?;
    let _lock = cluster.lock_and_reload()?;
    let earlier = cluster.file_of_earlier_topology(cluster.latest_version());
    let plan = NodePlan { name: name.clone(), site: Site::Witness, api: at.api, peer: at.peer };
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let since = server::roster(&cluster).since_of_new_witness(now, rand::random());
    cluster.replace_witness_offline(plan, since)?;
    let node = cluster.node(&name)?;
    let serial = Certificate::load(&node.cert)?.serial;
    let text = format!(
        "\
{file} now lists a new {name} at {}. No node knows of it yet. Next:
  meridian pack {name}                 here; then move the bundle to the machine, and there:
  meridian install {name}.tar && systemctl enable meridian
Do not start it. Run `meridian recover` with this file, and leave {name} out of --lost.
Its certificate is {serial}, which `certs revoke --superseded` will need as --keep.
If you do not recover after all, put {} back as {file}.",
        node.api,
        earlier.display(),
        file = cluster.file.display(),
    );
    let version = cluster.topology_version;
    Ok(Done::new(json!({ "node": node, "serial": serial, "topology_version": version }), text))
}

fn next_steps(cluster: &Cluster, node: &Node, done: &str) -> Done {
    let text = format!(
        "\
{name} {done}. {}
Next, start it at {}, with an empty data directory:
  meridian pack {name}                 here; then move the bundle to the machine, and there:
  meridian install {name}.tar && systemctl enable --now meridian
`meridian status` shows its progress as it catches up.",
        rewritten(cluster),
        node.api,
        name = node.name,
    );
    Done::new(json!({ "node": node, "topology_version": cluster.topology_version }), text)
}

fn rewritten(cluster: &Cluster) -> String {
    format!(
        "{} is updated; update other copies with `meridian machines refresh`.",
        cluster.file.display()
    )
}

async fn list(mut cluster: Cluster, caller: &CallerArgs) -> Result<Done, MachinesError> {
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
    text.extend(status.waiting_for.iter().map(|what| format!("waiting for {what}\n")));
    if cluster.nodes != in_file {
        text += "The cluster file is out of date: `meridian machines refresh` rewrites it.\n";
    }
    let Status { topology_version, waiting_for, .. } = status;
    Ok(Done::new(
        json!({ "topology_version": topology_version, "machines": json, "waiting_for": waiting_for }),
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
