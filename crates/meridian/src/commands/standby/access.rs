//! How a command reaches a standby's machines: directly in a lab, and through a shell otherwise.
//!
//! A standby listens on no port, so whoever takes over the ledger's region cannot send it an order.

use std::{io, thread};

use anyhow::{Context, Result, ensure};
use backup::standby::{Found, Host, Step};
use config::{Cluster, Node};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::arguments::ClusterArgs;
use crate::commands::recover::{StepArgs, call_through_shell, release};
use crate::labs::{Machines, machines_of};
use crate::report::Report;

#[derive(clap::Args)]
pub struct AccessArgs {
    #[command(flatten)]
    pub cluster: ClusterArgs,
    /// A command prefix that runs a program as root on one of the standby's machines, in which {host} or
    /// {name} stands for the machine. A lab does not need one
    #[arg(long, value_name = "COMMAND", env = "MERIDIAN_SHELL")]
    shell: Option<String>,
}

pub struct Access {
    pub cluster: Cluster,
    standby: Uuid,
    transport: Transport,
}

enum Transport {
    Lab(Box<dyn Machines>),
    Shell(String),
}

/// What `meridian standby step` reads from its standard input.
#[derive(Deserialize, Serialize)]
struct Request {
    release: String,
    /// The ledger's own machines have the same names, so these two say which is meant.
    standby: Uuid,
    name: String,
    step: Step,
}

impl AccessArgs {
    pub fn open(&self) -> Result<Access> {
        Access::new(self.cluster.load()?, self.shell.as_deref())
    }
}

impl Access {
    pub fn new(cluster: Cluster, shell: Option<&str>) -> Result<Self> {
        let standby = cluster.standby_id().context(
            "this is not a standby's cluster file; give the one that `meridian standby init` wrote",
        )?;
        let transport = match shell {
            Some(shell) => Transport::Shell(shell.to_owned()),
            None => Transport::Lab(machines_of(&cluster)?.context(
                "say how to reach the standby's machines, as in --shell 'ssh {host} sudo'",
            )?),
        };
        Ok(Self { cluster, standby, transport })
    }

    /// Asks them all at once, whichever fails.
    pub fn inspect<'a>(
        &self,
        nodes: impl Iterator<Item = &'a Node>,
    ) -> Vec<(&'a str, Result<Found>)> {
        thread::scope(|scope| {
            let inspect = |name| (name, scope.spawn(move || self.perform(name, &Step::Inspect)));
            let threads = Vec::from_iter(nodes.map(|node| inspect(&*node.name)));
            let joined = threads.into_iter();
            joined.map(|(name, it)| (name, it.join().expect("a step does not panic"))).collect()
        })
    }

    pub fn perform(&self, name: &str, step: &Step) -> Result<Found> {
        let node = self.cluster.node(name)?;
        match &self.transport {
            Transport::Lab(lab) => {
                let service = &*lab.service(name)?;
                let cluster = &lab.cluster()?;
                Host { cluster, owns_cluster_file: false, node, data: &node.data, service }
                    .perform(step)
            }
            Transport::Shell(shell) => {
                let (standby, name, step) = (self.standby, name.to_owned(), step.clone());
                call_through_shell(
                    shell,
                    node,
                    "standby step",
                    &Request { release: release(), standby, name, step },
                )
            }
        }
    }
}

pub fn run_step(args: &StepArgs) -> Result<Report> {
    let Request { release: theirs, standby, name, step } = serde_json::from_reader(
        io::stdin().lock(),
    )
    .context(
        "the request is incomplete, or comes from another release; run the same release everywhere",
    )?;
    ensure!(
        theirs == release(),
        "this machine has release {}, and the command has {theirs}",
        release()
    );
    let cluster = &Cluster::load(&args.cluster)?;
    ensure!(
        cluster.standby_id() == Some(standby),
        "this machine is not one of the standby {standby}; check the --shell command"
    );
    let node = cluster.node(&name)?;
    ensure!(node.key.exists(), "this machine is not {name}; check the --shell command");
    let host = Host { cluster, owns_cluster_file: true, node, data: &args.data, service: args };
    Ok(Report::new(&host.perform(&step)?, ""))
}
