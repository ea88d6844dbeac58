//! One file for each command, with its `Args` and its `run`.

mod certs;

use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    Certs(certs::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Report> {
        match self {
            Self::Certs(args) => certs::run(args),
        }
    }
}
