//! `meridian vouch`

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use config::{Cluster, Site, VouchRequest};
use serde_json::json;
use service::{Caller, Mode, Role, Status};

use super::require_status;
use crate::arguments::ClusterArgs;
use crate::progress::Progress;
use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "\
Example:
  meridian vouch a1 a2 witness --as alice --cluster prod/cluster.json
  meridian vouch a1 a2 witness --as bob --cluster prod/cluster.json

Exit status: 0 the ledger serves, or your word is saved and waits for a second operator's; 1 two
operators have vouched, and the ledger still waits; 2 your word is not known to be saved.";

const CAUTION: &str = "\
Nothing but the operators' word shows that these disks are the newest, so a LOSS of acknowledged transfers cannot be \
ruled out. The audit log says so too. If you come to doubt a disk, run `meridian recover --announce-loss`.";

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// State that machines have their newest disks, so that the ledger resumes without absent nodes
///
/// A node that has restarted or frozen cannot tell whether its disk is an earlier copy, so it may
/// wait for nodes that are down. `meridian status` names this command when it would end that wait.
/// Two operators must each run it. The ledger keeps its ID, and the audit log records both.
///
/// First make sure that no named machine has been restored, reverted or cloned, or has had its
/// volume changed, since it last was ready. IF ONE HAS, ACKNOWLEDGED TRANSFERS CAN BE
/// LOST. Your word holds only until that machine next starts or freezes. It does not override a
/// commit that a node or the mark shows to be missing, or an absent site that holds the grant.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The machines' names. A site, a or b, stands for its machines that run, and so does `all`
    #[arg(required = true, value_name = "MACHINE")]
    targets: Vec<String>,
    /// How long the second operator waits for the ledger to serve
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { targets, wait, cluster }: Args) -> Result<Report> {
    let mut cluster = cluster.load_for(Role::Cluster)?;
    let status = require_status(&cluster)?;
    cluster.follow(&status)?;
    for target in targets.iter().filter(|target| !is_group(target)) {
        cluster.node(target)?;
    }
    let views = data_views(&cluster)?;
    if views.iter().any(serves) {
        let json = json!({ "operators": {}, "unconfirmed": [], "serves": true, "waiting_for": [] });
        return Ok(Report::new(&json, "The ledger serves, so nothing was vouched for.".to_owned()));
    }
    let (node, request) = request(&targets, &views)?;
    let vouched = block_on(client::vouch(&cluster, node, &request))??
        .map_err(|why| anyhow!("{node} has not taken your word: {why}"))?;

    let unconfirmed = Vec::from_iter(vouched.unconfirmed());
    let wait = Duration::from_secs(if unconfirmed.is_empty() { wait.into() } else { 0 });
    let waiting_for = await_service(&cluster, wait)?;
    let named = Vec::from_iter(request.starts.keys().map(String::as_str)).join(", ");
    let text = match &waiting_for {
        None => format!("You have vouched for {named}, and the ledger serves."),
        Some(_) if !unconfirmed.is_empty() => format!(
            "You have vouched for {named}. A second operator must now check the disks, and run \
             `meridian vouch {}`.",
            unconfirmed.join(" ")
        ),
        Some(lines) => format!(
            "Two operators have vouched for {named}, but the ledger still waits for:\n  {}",
            lines.join("\n  ")
        ),
    };
    let text = format!("{text}\n{CAUTION}");
    let is_done = waiting_for.is_none() || !unconfirmed.is_empty();
    let json = json!({
        "operators": vouched.operators,
        "unconfirmed": unconfirmed,
        "serves": waiting_for.is_none(),
        "caution": CAUTION,
        "waiting_for": waiting_for.unwrap_or_default(),
    });
    Ok(Report::new(&json, text).answer(is_done))
}

fn is_group(target: &str) -> bool {
    ["all", Site::A.name(), Site::B.name()].contains(&target)
}

fn serves(view: &Status) -> bool {
    view.mode != Mode::Unavailable
}

/// The data nodes' views, the best-informed first. The witness takes no operator's word.
fn data_views(cluster: &Cluster) -> Result<Vec<Status>> {
    let mut views = block_on(client::views(cluster, Caller::Operator))??;
    views.retain(|view| cluster.data_nodes().any(|node| node.name == view.seen_by));
    Ok(views)
}

/// The present starts of the targets, and the node that sees the most of them.
fn request<'a>(targets: &'a [String], views: &'a [Status]) -> Result<(&'a str, VouchRequest)> {
    let running = |view: &'a Status, target: &'a str| {
        let nodes =
            view.nodes.iter().filter(move |node| ["all", &node.site, &node.name].contains(&target));
        nodes.filter_map(|node| Some((node.name.clone(), node.start.clone()?)))
    };
    let starts =
        |view| BTreeMap::from_iter(targets.iter().flat_map(|target| running(view, target)));
    let view =
        views.iter().max_by_key(|view| starts(view).len()).context("no data node answers")?;
    for target in targets {
        ensure!(
            running(view, target).next().is_some(),
            "{target} is down, or out of the reach of {}; only a running machine can be vouched for",
            view.seen_by
        );
    }
    Ok((&view.seen_by, VouchRequest { starts: starts(view) }))
}

/// Returns what the ledger waits for, if it does not serve within this time.
fn await_service(cluster: &Cluster, time: Duration) -> Result<Option<Vec<String>>> {
    let (progress, end) = (Progress::start(), Instant::now() + time);
    loop {
        let views = data_views(cluster)?;
        if views.iter().any(serves) {
            return Ok(None);
        }
        if Instant::now() >= end {
            return Ok(Some(views.first().context("no data node answers")?.waiting_for.clone()));
        }
        progress.show("waiting for the ledger to serve");
        sleep(POLL_INTERVAL);
    }
}
