//! `meridian node`, `meridian witness` and `meridian standby`: run one process of a cluster until it is stopped.
//!
//! With a standby's cluster file all three run a standby, so a promotion need not change a machine's service.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use config::Site;

use crate::arguments::ClusterArgs;
use crate::report::{Report, remark};

/// Run one node of a site
///
/// The node logs to stderr, in more detail with MERIDIAN_LOG=debug. On SIGTERM it transfers its
/// leaderships and exits within four seconds. A second signal stops it at once. It is safe to kill
/// a node at any moment.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian node --cluster /etc/meridian/cluster.json --name a1")]
#[group(args = ["name"])]
pub struct NodeArgs {
    /// This node's name in the cluster file
    #[arg(long)]
    name: String,
    #[command(flatten)]
    common: Common,
}

/// Run the witness, at the third location
///
/// The witness stores Raft terms, votes, log positions and the grant. It never sees an account or
/// an amount.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian witness --cluster /etc/meridian/cluster.json")]
pub struct WitnessArgs {
    /// The witness's name in the cluster file [default: the one whose site is `witness`]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The data directory, which holds all durable state [default: the one in the cluster file]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Listen on this address, such as 0.0.0.0. Use it when the address in the cluster file reaches
    /// this machine through NAT
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Connect to a peer at this address, such as a tunnel's, instead of the one in the cluster
    /// file. For a standby, the peers are the ledger's nodes, and the addresses those of their API
    #[arg(long, value_name = "PEER=ADDRESS", value_parser = peer_and_address)]
    via: Vec<(String, String)>,
    /// Like --via, but the peer need not be in the cluster file. Use it for a peer that may be
    /// added or removed later
    #[arg(long, value_name = "PEER=ADDRESS", value_parser = peer_and_address)]
    via_if_present: Vec<(String, String)>,
    // JSON lets a collector index each line's fields, and its cost was not measured. It is off
    // because text is easier to read. Turn it on where a collector reads the log. See
    // journal/decisions/58-metrics-at-the-api-and-events-in-the-log.md.
    /// Log one JSON object per line, for a log collector
    #[arg(long, env = "MERIDIAN_LOG_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    log_json: bool,
}

fn peer_and_address(text: &str) -> Result<(String, String)> {
    let (peer, address) =
        text.split_once('=').context("expected PEER=ADDRESS, such as b1=10.0.0.4:7001")?;
    Ok((peer.to_owned(), address.to_owned()))
}

pub fn run_node(args: NodeArgs) -> Result<Report> {
    run(Some(args.name), false, args.common)
}

pub fn run_witness(args: WitnessArgs) -> Result<Report> {
    run(args.name, true, args.common)
}

pub fn run_standby(NodeArgs { name, common }: NodeArgs) -> Result<Report> {
    let cluster = common.cluster.load()?;
    ensure!(
        cluster.follows.is_some(),
        "this cluster file is a ledger's, and not a standby's; run its machines with `meridian node`"
    );
    run(Some(name.clone()), cluster.node(&name)?.site == Site::Witness, common)
}

pub fn run_sentinel() -> Result<Report> {
    server::run_sentinel()?;
    Ok(Report::new(&(), ""))
}

fn run(name: Option<String>, as_witness: bool, common: Common) -> Result<Report> {
    let Common { cluster, data, listen, via, via_if_present, log_json } = common;
    let cluster = cluster.load()?;
    let witness = &cluster
        .nodes
        .iter()
        .find(|node| node.site == Site::Witness)
        .context("the cluster has no witness")?
        .name;
    let name = cluster.node(name.as_ref().unwrap_or(witness))?.name.clone();
    match (as_witness, name == *witness) {
        (false, true) => bail!("{name} is the witness; run it with `meridian witness`"),
        (true, false) => bail!("{name} is not the witness; run it with `meridian node`"),
        _ => {}
    }
    for (peer, _) in &via {
        cluster
            .node(peer)
            .with_context(|| format!("correct --via {peer}, or make it --via-if-present"))?;
    }
    let via = via_if_present.into_iter().chain(via).collect();
    let _flush_on_return = telemetry::log_to_stderr(log_json);
    if cluster.follows.is_some() {
        let data = data.as_ref().unwrap_or(&cluster.node(&name)?.data);
        return backup::standby::follow(&cluster, &name, data, &via).map(|never| match never {});
    }
    match server::run(&cluster, &server::Options { name, data, listen, via }) {
        Ok(()) => Ok(Report::new(&serde_json::json!({ "stopped": true }), "")),
        // After status 2, systemd would leave the node down.
        Err(error) if error.is::<server::StartAgain>() => {
            let message = format!("{error:#}");
            remark(format!("error: {message}"));
            let json = serde_json::json!({ "reason": "start_again", "message": message });
            Ok(Report::new(&json, "").answer(false))
        }
        Err(error) => Err(error),
    }
}
