//! Arguments that several commands share.

use std::path::PathBuf;

use cluster::Cluster;
use ledger::{Invalid, MemberId};

#[derive(clap::Args)]
pub struct ClusterArgs {
    /// The cluster file: a lab's lab.json, or the one that `meridian init` wrote
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
}

impl ClusterArgs {
    pub fn load(&self) -> Result<Cluster, cluster::Error> {
        Cluster::load(&self.cluster)
    }
}

pub fn member(text: &str) -> Result<MemberId, Invalid> {
    text.parse::<u64>().map_err(|_| Invalid::Member)?.try_into()
}
