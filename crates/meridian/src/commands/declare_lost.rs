//! `meridian declare-lost`

use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use api::Problem;
use client::Endpoint;
use cluster::{Cluster, Node, Site};
use futures_util::future::join_all;
use serde_json::json;
use service::{Call, Caller, Loss, LossAnswer, Mode, Reply, Status};

use super::block_on;
use crate::arguments::ClusterArgs;
use crate::progress::Progress;
use crate::report::Report;

const PATIENCE: Duration = Duration::from_secs(3);
/// Well beyond the time for which a node tries to have a declaration agreed.
const AGREED_WITHIN: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(200);

const AFTER_HELP: &str = "\
Example:
  meridian declare-lost a witness --cluster prod/cluster.json

Exit status: 0 declared, and the cluster serves; 1 refused or not confirmed, and nothing changed; 2 otherwise.";

/// The last resort: stop waiting for nodes that will never come back
///
/// The cluster survives a lost machine, site or witness by itself. It waits only where the absent nodes
/// may know something that the others do not, and `meridian status` then names them. Bringing them back
/// loses nothing. Declaring them lost may lose acknowledged transfers: this command says whether, and asks
/// before it acts. Their disks are never used again, and with empty ones they rejoin.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// Every node that is out of contact; a or b stands for a whole site
    #[arg(value_name = "NODE|SITE", required = true)]
    lost: Vec<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// How long to wait for service to return
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
}

pub fn run(args: Args) -> Result<Report> {
    let cluster = args.cluster.load()?;
    let nodes = names(&cluster, &args.lost)?;
    let list = nodes.join(", ");
    let refused = |why: String| {
        Ok(Report::new(&Problem::loss_refused(why.clone()), format!("refused: {why}")).answer(false))
    };

    // The survivors cannot tell a dead node from one that is cut off and still serving. We may be able to.
    let views = block_on(views(&cluster))??;
    if let Some((alive, _)) = views.iter().find(|(endpoint, _)| nodes.contains(&endpoint.name)) {
        return refused(format!("{} still answers from here: stop it before declaring it lost", alive.name));
    }
    let best = views.iter().max_by_key(|(_, view)| (view.grant_epoch, serves(view)));
    let (survivor, view) = best.context("no node answers; start those that survive")?;
    if serves(view) && is_without(view, &nodes) {
        let text = format!("Already declared lost, or removed: {list}. The cluster serves. Nothing to do.");
        return Ok(Report::new(&json!({ "declared_lost": nodes, "mode": view.mode }), text));
    }

    let (stakes, epoch) = match ask(survivor, &nodes, None)? {
        LossAnswer::Assessed { stakes, grant_epoch } => (stakes, grant_epoch),
        LossAnswer::Refused(why) => return refused(why),
        LossAnswer::Declared => bail!("{} took an assessment for a declaration", survivor.name),
    };
    let needless = if serves(view) { "The cluster is serving, and does not need this.\n" } else { "" };
    eprintln!("About to declare {list} lost. This cannot be undone.\n{needless}{stakes}");
    if !args.yes && !confirmed() {
        let text = "Not confirmed, so nothing has changed. A script confirms with --yes.";
        let json = json!({ "reason": "not_confirmed", "message": text, "stakes": stakes });
        return Ok(Report::new(&json, text).answer(false));
    }

    let in_doubt = || {
        format!(
            "the declaration may yet take effect: leave {list} off and run this command again, \
             naming {} too if it has died",
            survivor.name
        )
    };
    if let LossAnswer::Refused(why) = ask(survivor, &nodes, Some(epoch)).with_context(in_doubt)? {
        return refused(why);
    }
    let limit = Duration::from_secs(args.timeout.into());
    let mode = await_service(&cluster, &nodes, epoch, limit).with_context(in_doubt)?;
    let text = format!(
        "Declared {list} lost, and the cluster serves again.\n\
         To replace a lost node, start it with an empty data folder."
    );
    Ok(Report::new(&json!({ "declared_lost": nodes, "mode": mode, "stakes": stakes }), text))
}

fn names(cluster: &Cluster, targets: &[String]) -> Result<Vec<String>> {
    let means = |target: &String, node: &Node| *target == node.name || target == node.site.name();
    for name in targets.iter().filter(|target| target.parse::<Site>().is_err()) {
        cluster.node(name)?;
    }
    let meant = cluster.nodes.iter().filter(|node| targets.iter().any(|target| means(target, node)));
    Ok(meant.map(|node| node.name.clone()).collect())
}

/// Of all who answer, the witness too.
async fn views(cluster: &Cluster) -> Result<Vec<(Endpoint, Status)>> {
    let endpoints = cluster.nodes.iter().map(|node| Endpoint::new(cluster, node, Caller::Operator));
    let view = async |endpoint: Endpoint| match endpoint.ask(Call::Status, PATIENCE).await {
        Ok(Reply::Status(view)) => Some((endpoint, *view)),
        _ => None,
    };
    let asked = endpoints.collect::<Result<Vec<_>, _>>()?.into_iter().map(view);
    Ok(join_all(asked).await.into_iter().flatten().collect())
}

fn serves(view: &Status) -> bool {
    view.mode != Mode::Unavailable
}

/// A machine that is being removed may be gone from the status within milliseconds of the declaration.
fn is_without(view: &Status, nodes: &[String]) -> bool {
    let mut remaining = view.nodes.iter().map(|node| &node.name).filter(|name| nodes.contains(name));
    remaining.all(|name| view.declared_lost.contains(name))
}

fn ask(survivor: &Endpoint, nodes: &[String], confirmed_epoch: Option<u64>) -> Result<LossAnswer> {
    let call = Call::DeclareLost(Loss { nodes: nodes.to_vec(), confirmed_epoch });
    match block_on(survivor.ask(call, PATIENCE))?
        .with_context(|| format!("no answer from {}", survivor.name))?
    {
        Reply::Loss(answer) => Ok(*answer),
        other => bail!("{} answered {other:?}", survivor.name),
    }
}

fn confirmed() -> bool {
    eprint!("Type \"lost\" to go on: ");
    io::stdin().lines().next().is_some_and(|line| line.is_ok_and(|line| line.trim() == "lost"))
}

fn await_service(cluster: &Cluster, nodes: &[String], assessed_epoch: u64, limit: Duration) -> Result<Mode> {
    let (progress, started) = (Progress::start(), Instant::now());
    let mut is_declared = false;
    loop {
        let is_overdue = started.elapsed() >= AGREED_WITHIN.min(limit);
        let view = block_on(client::status(cluster, Caller::Operator))??;
        let shows_it = view.grant_epoch > assessed_epoch && is_without(&view, nodes);
        is_declared |= shows_it;
        if shows_it && serves(&view) {
            return Ok(view.mode);
        }
        let waiting = format!("waiting for {}", view.waiting_for.join("; "));
        ensure!(
            is_declared || !is_overdue,
            "the status does not show that the survivors agreed, and is {waiting}"
        );
        ensure!(started.elapsed() < limit, "the declaration was made, but the cluster is still {waiting}");
        progress.show(&waiting);
        std::thread::sleep(POLL_EVERY);
    }
}
