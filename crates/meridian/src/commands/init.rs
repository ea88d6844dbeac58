//! `meridian init`

use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use config::{Cluster, NodePlan, ObjectStore, Site, StorePlace};
use ledger::MemberId;
use serde_json::json;

use crate::report::Report;

const API_PORT: u16 = 7400;

const AFTER_HELP: &str = "\
A MACHINE is one of:
  HOST                 clients connect to port 7400, and other nodes to port 7401
  HOST:PORT            clients connect to PORT, and other nodes to PORT + 1
  HOST:PORT/HOST:PORT  clients connect to the first address, and other nodes to the second

Example:
  meridian init --dir prod --site-a 10.1.0.1,10.1.0.2,10.1.0.3 --site-b 10.2.0.1,10.2.0.2,10.2.0.3 \\
      --witness witness.example.com --mark /mnt/elsewhere/meridian --member 7";

/// Create a cluster's configuration file, certificates and initial data directories
///
/// Run this once for each cluster. It never overwrites a file. The machines are named a1, a2, ...
/// b1, b2, ... and witness.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The directory to write to
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    machines: Machines,
    /// The number of partitions, which can never be changed [default: one for each machine in the
    /// two sites]
    #[arg(long, value_name = "N")]
    partitions: Option<NonZeroU16>,
    /// Also issue a certificate for this member. The option may be repeated
    #[arg(long = "member", value_name = "N", value_parser = wire::text::member)]
    members: Vec<MemberId>,
    /// A folder that every data node has mounted at this path, and that is never restored together with their disks. The
    /// nodes note there how far the ledger has got. Without it, the ledger waits for two operators to vouch after a
    /// power failure that reaches the witness too
    #[arg(long, value_name = "DIR")]
    mark: Option<PathBuf>,
    // It saves two commands for each grave act. It is off because one stolen or dishonest key could then
    // create and move any money. Turn it on for a trial, or if there is only one operator. See
    // journal/decisions/270-approvals-are-lines-of-text.md.
    /// Let one operator create and move money alone. Otherwise that takes two: see `meridian approvals`
    #[arg(long)]
    single_operator: bool,
}

#[derive(clap::Args)]
pub struct Machines {
    /// Three or more machines in one data center
    #[arg(long, value_name = "MACHINE,...", required = true, value_delimiter = ',', value_parser = machine)]
    site_a: Vec<Machine>,
    /// Three or more machines in the other data center
    #[arg(long, value_name = "MACHINE,...", required = true, value_delimiter = ',', value_parser = machine)]
    site_b: Vec<Machine>,
    /// A small machine at a third location
    #[arg(long, value_name = "MACHINE", value_parser = machine)]
    witness: Machine,
}

#[derive(Clone)]
pub struct Machine {
    pub api: String,
    pub peer: String,
}

/// Parses a MACHINE argument. The addresses are validated later, with the rest of the cluster file.
pub fn machine(text: &str) -> Result<Machine, &'static str> {
    if let Some((api, peer)) = text.split_once('/') {
        return Ok(Machine { api: api.to_owned(), peer: peer.to_owned() });
    }
    let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
        Some((host, port)) => (host, port.parse().ok().filter(|&port| port < u16::MAX)),
        None => (text, Some(API_PORT)),
    };
    let port = port.ok_or("a port is a number from 1 to 65534")?;
    Ok(Machine { api: format!("{host}:{port}"), peer: format!("{host}:{}", port + 1) })
}

impl Machines {
    pub fn plans(self) -> Vec<NodePlan> {
        let plan = |name, site, Machine { api, peer }| NodePlan { name, site, api, peer };
        let mut nodes = Vec::new();
        for (site, machines) in [(Site::A, self.site_a), (Site::B, self.site_b)] {
            nodes.extend(
                (1..)
                    .zip(machines)
                    .map(|(number, machine)| plan(format!("{site}{number}"), site, machine)),
            );
        }
        nodes.push(plan("witness".into(), Site::Witness, self.witness));
        nodes
    }
}

pub fn run(args: Args) -> anyhow::Result<Report> {
    let nodes = args.machines.plans();
    let partitions =
        args.partitions.map_or_else(|| u16::try_from(nodes.len() - 1)?.try_into(), Ok)?;
    let mut cluster = Cluster::create(&args.dir.join("cluster.json"), partitions, nodes)?;
    cluster.begins_with_two_person = Some(!args.single_operator);
    cluster.save()?;
    if let Some(folder) = args.mark {
        let place = StorePlace::Folder(std::path::absolute(folder)?);
        cluster.save_mark_stores(vec![ObjectStore { name: "mark".into(), site: None, place }])?;
    }
    server::bootstrap(&cluster)?;
    cluster.issue_members(args.members)?;
    let json = json!({ "cluster": cluster.file, "id": cluster.id, "partitions": partitions, "nodes": cluster.nodes });
    Ok(Report::new(&json, next_steps(&cluster, &args.dir)))
}

pub fn bundle_steps(cluster: &Cluster, dir: &Path) -> String {
    let machines: String =
        cluster.nodes.iter().map(|node| format!("  {:<8} {}\n", node.name, node.api)).collect();
    let mark = match cluster.mark_file().exists() {
        true => String::new(),
        false => format!(
            "The cluster has no store for its mark, so two operators must vouch after a power failure that reaches the\n\
             witness too. To spare them that, first write {}/mark.json as docs/configuration.md says.\n\n",
            dir.display()
        ),
    };
    format!(
        "\
{machines}
{mark}1. Make an install bundle for each machine:  meridian pack --cluster {}/cluster.json
2. Move each bundle to its machine, and run there:  meridian install NAME.tar && systemctl enable --now meridian
",
        dir.display()
    )
}

fn next_steps(cluster: &Cluster, dir: &Path) -> String {
    let (id, partitions, steps, dir) =
        (cluster.id, cluster.partitions, bundle_steps(cluster, dir), dir.display());
    let rule = match cluster.begins_with_two_person {
        Some(true) => {
            " Creating or moving money takes two operators, so\n   issue a second one's first."
        }
        _ => "",
    };
    format!(
        "\
Created cluster {id}, with {partitions} partitions, in {dir}.

{steps}3. Issue the certificates that you need with `meridian certs issue`. Then keep {dir}/authority
   offline, because its key can sign any certificate.{rule}

docs/deployment.md has every step.
"
    )
}
