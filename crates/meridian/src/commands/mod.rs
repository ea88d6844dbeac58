//! One file for each command, with its `Args` and its `run`.

mod certs;
mod check;
mod node;

use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    Certs(certs::Args),
    Check(check::Args),
    Node(node::NodeArgs),
    Witness(node::WitnessArgs),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Report> {
        match self {
            Self::Certs(args) => certs::run(args),
            Self::Check(args) => check::run(args),
            Self::Node(args) => node::run_node(args),
            Self::Witness(args) => node::run_witness(args),
        }
    }
}
