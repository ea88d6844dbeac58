//! What the packaged program has in place of the test tools.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use config::Cluster;

use super::{Machines, NODE_PROGRAM};
use crate::report::Report;

/// Needs the program `meridian-lab`, which is installed separately
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true, hide = true)]
    _words: Vec<OsString>,
}

pub fn run(_: Args) -> Result<Report> {
    hand_over()
}

/// Replaces this process with `meridian-lab`, with the same arguments. Its nodes will run this program.
pub fn hand_over<T>() -> Result<T> {
    let mut command = Command::new("meridian-lab");
    command.args(env::args_os().skip(1)).env(NODE_PROGRAM, env::current_exe()?);
    Err(command.exec()).context(
        "this needs the test tools; install the release's meridian-lab-VERSION-ARCH as /usr/local/bin/meridian-lab",
    )
}

pub fn machines_of(cluster: &Cluster) -> Result<Option<Box<dyn Machines>>> {
    let is_a_lab = cluster.nodes.iter().any(|node| node.pid.is_some());
    if is_a_lab { hand_over() } else { Ok(None) }
}
