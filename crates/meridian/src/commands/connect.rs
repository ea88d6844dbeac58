//! `meridian connect`

use std::path::{PathBuf, absolute};

use anyhow::ensure;
use config::{Certificate, Credentials};
use serde_json::json;
use service::Caller;

use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "\
The file stores the ledger ID, so commands that use it stop after a recovery or a restore. Follow
docs/ledger-change.md, and accept the new ledger with `meridian machines refresh`.

Example:
  meridian connect --ca ca.pem --cert 7.pem --key 7.key --to bank.json \\
    a1:7400 a2:7400 a3:7400 b1:7400 b2:7400 b3:7400
  meridian balance 12 --cluster bank.json";

/// Write a cluster file with which a member can use these commands
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The address of every node of both sites. Each must answer
    #[arg(required = true, value_name = "HOST:PORT", value_delimiter = ',')]
    nodes: Vec<String>,
    /// The certificate of the cluster's authority
    #[arg(long, value_name = "FILE")]
    ca: PathBuf,
    /// Your certificate
    #[arg(long, value_name = "FILE")]
    cert: PathBuf,
    /// Your private key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The cluster file to write
    #[arg(long, value_name = "FILE", default_value = "cluster.json")]
    to: PathBuf,
}

pub fn run(Args { nodes, ca, cert, key, to }: Args) -> anyhow::Result<Report> {
    let name = to.display();
    ensure!(!to.exists(), "{name} already exists, and replacing it could hide a change of ledger");
    let caller = Certificate::load(&cert)?.identity.caller();
    let own = Credentials { cert: absolute(cert)?, key: absolute(key)? };
    let mut cluster =
        block_on(client::discover(absolute(&to)?, absolute(ca)?, own.clone(), &nodes))??;
    if let Some(Caller::Member(member)) = caller {
        cluster.members.insert(member, own);
    }
    cluster.save()?;
    let text = format!("wrote {name}, for ledger {}; use it with --cluster {name}", cluster.id);
    Ok(Report::new(&json!({ "cluster": cluster.file, "ledger": cluster.id }), text))
}
