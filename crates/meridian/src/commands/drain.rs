//! `meridian drain` and `meridian evict`. Each amends the policy, and waits for the change to take
//! effect.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use config::{Amendment, Cluster, Eviction, EvictionThreshold, Site};
use serde_json::json;
use service::{Caller, DrainState, Mode, Status};

use super::require_status;
use crate::arguments::ClusterArgs;
use crate::policy::{self, Answers};
use crate::progress::Progress;
use crate::report::Report;
use crate::runtime::block_on;

const DRAIN_HELP: &str = "\
Example:
  meridian drain a1 --cluster prod/cluster.json
  meridian drain b --cluster prod/cluster.json
  meridian drain b --undo --cluster prod/cluster.json

Exit status: 0 once the change has taken effect; 1 if it was refused, or was saved and has not yet
taken effect.";

const EVICT_HELP: &str = "\
Example:
  meridian evict b --cluster prod/cluster.json
  meridian evict b --undo --cluster prod/cluster.json
  meridian evict --over-ms 300 --cluster prod/cluster.json

Exit status: 0 once the change has taken effect; 1 if it was refused, or was saved and has not yet
taken effect.";

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Move leadership and client traffic off a node or a site, for maintenance
///
/// A drained node leads no partition and tells clients to use other nodes. If its site has a
/// learner, the learner votes in its place. The node keeps replicating, so transfers are still
/// saved in both sites, and it takes over if the other nodes fail. A drain survives restarts, and
/// lasts until you run this command with --undo.
#[derive(clap::Args)]
#[command(after_help = DRAIN_HELP)]
pub struct DrainArgs {
    /// A node's name, or a site: a or b
    target: String,
    #[command(flatten)]
    common: Common,
}

/// Stop a site from voting, so that the other site serves alone
///
/// Use this for a site that is slow or intermittent, but not enough to be evicted automatically. The
/// witness gives the grant to the other site, and NEW TRANSFERS ARE THEN ACKNOWLEDGED BY ONE SITE
/// ONLY. The evicted site tells clients to use the other, and keeps replicating as well as it can.
/// An eviction survives restarts, and lasts until you run this command with --undo.
///
/// The witness evicts a site by itself while commits stay over 100 ms with it for about a second, and
/// the other site would be far faster alone. --over-ms changes that time.
#[derive(clap::Args)]
#[command(after_help = EVICT_HELP)]
pub struct EvictArgs {
    /// The site to evict: a or b
    #[arg(required_unless_present = "over_ms")]
    site: Option<Site>,
    /// Evict no site now, but set how slow commits must stay before the witness does: 50 to 5000,
    /// or 0 for never
    #[arg(long, value_name = "MS", conflicts_with_all = ["site", "undo"], value_parser = threshold)]
    over_ms: Option<EvictionThreshold>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    // This selects the opposite action, so it is off, and has no gain to measure. Use it when the
    // maintenance is over, or the evicted site is well again. See
    // journal/decisions/66-maintenance-reuses-failover.md.
    /// Put the node or site back in service
    #[arg(long)]
    undo: bool,
    /// How long to wait for the change to take effect. The change stays in force even if the wait
    /// times out
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl Common {
    /// The cluster file may lack a machine, which a whole site's drain or eviction must include.
    fn current_cluster(&self) -> Result<Cluster> {
        let mut cluster = self.cluster.load_for(service::Role::Cluster)?;
        cluster.follow(&require_status(&cluster)?)?;
        Ok(cluster)
    }
}

pub fn drain(DrainArgs { target, common }: DrainArgs) -> Result<Report> {
    let (cluster, drains) = (common.current_cluster()?, !common.undo);
    let (what, nodes): (_, Vec<_>) = match target.parse() {
        Ok(site @ (Site::A | Site::B)) => {
            let nodes = cluster.data_nodes().filter(|node| node.site == site);
            (format!("Site {site}"), nodes.map(|node| node.name.clone()).collect())
        }
        _ => (target.clone(), vec![cluster.node(&target)?.name.clone()]),
    };
    let drain = nodes.iter().map(|name| (name.clone(), drains)).collect();
    let awaited = |views: &[Status]| {
        let own_views = || views.iter().filter(|view| nodes.contains(&view.seen_by));
        if !drains {
            let is_drained = |view: &&Status| {
                view.nodes.iter().any(|node| {
                    node.name == view.seen_by && node.drain_state == DrainState::Drained
                })
            };
            return own_views()
                .find(is_drained)
                .map(|view| format!("{} to learn that it is no longer drained", view.seen_by));
        }
        let mut leaders =
            views[0].partitions.iter().filter_map(|partition| partition.leader.as_ref());
        let leading = leaders.find(|leader| nodes.contains(leader));
        let why =
            if views[0].grant.is_some() { ", for which a lone site needs the witness" } else { "" };
        still_serving(own_views()).or_else(|| {
            Some(format!("another node to take over leadership from {}{why}", leading?))
        })
    };
    let done = if drains {
        format!("{what} is drained. `meridian drain {target} --undo` puts it back in service.")
    } else {
        format!("{what} is no longer drained.")
    };
    amend_and_wait(&cluster, Amendment { drain, ..Amendment::default() }, &common, awaited, done)
}

fn threshold(text: &str) -> Result<EvictionThreshold> {
    text.parse::<u64>()?.try_into().map_err(anyhow::Error::msg)
}

pub fn evict(EvictArgs { site, over_ms, common }: EvictArgs) -> Result<Report> {
    let Some(site) = site else {
        let done = match over_ms.and_then(EvictionThreshold::time) {
            Some(time) => {
                format!("The witness evicts a site if commits stay over {time:?} with it.")
            }
            None => "The witness evicts no site for being slow.".to_owned(),
        };
        let amendment = Amendment { evict_over_ms: over_ms, ..Amendment::default() };
        return policy::amend(&common.cluster.load_for(service::Role::Cluster)?, &amendment, &done);
    };
    let cluster = common.current_cluster()?;
    let eviction = Eviction::of(site).context("only site a or site b can be evicted")?;
    if common.undo {
        if let Some(other) =
            require_status(&cluster)?.evicted.filter(|evicted| evicted != site.name())
        {
            bail!("site {other} is evicted, not site {site}");
        }
        let awaited = |views: &[Status]| {
            // A node that is cut off or revoked sees an outage, whatever the ledger does.
            let serving = views[1..].iter().filter(|it| it.mode != Mode::Unavailable);
            let not_yet_normal = views[..1]
                .iter()
                .chain(serving)
                .find(|view| view.evicted.is_some() || !view.do_both_sites_serve());
            not_yet_normal.map(|view| view.waiting_for.join("; "))
        };
        let amendment = Amendment { evict: Some(Eviction::None), ..Amendment::default() };
        let done = format!("Site {site} is back, and every transfer is saved in both sites.");
        return amend_and_wait(&cluster, amendment, &common, awaited, done);
    }
    let awaited = |views: &[Status]| {
        let status = &views[0];
        let is_there = |name: &String| cluster.node(name).is_ok_and(|node| node.site == site);
        if status.grant.as_deref().is_none_or(|holder| holder == site.name()) {
            return Some("the witness to grant service to the other site".to_owned());
        }
        let counts_on_it = status.partitions.iter().any(|it| it.voters.iter().any(is_there));
        if counts_on_it || status.mode == Mode::Unavailable {
            return Some(format!("site {site} to lose its votes"));
        }
        // A node that is cut off may not have learnt of the eviction, but it refuses calls anyway,
        // so there is no need to wait for it.
        still_serving(
            views.iter().filter(|it| is_there(&it.seen_by) && it.mode != Mode::Unavailable),
        )
    };
    let done = format!(
        "Site {site} is evicted. New transfers are acknowledged by one site only, until \
         `meridian evict {site} --undo`."
    );
    amend_and_wait(
        &cluster,
        Amendment { evict: Some(eviction), ..Amendment::default() },
        &common,
        awaited,
        done,
    )
}

/// Names a node that still accepts calls, if there is one. Only a node's own status says whether it
/// does.
fn still_serving<'a>(mut views: impl Iterator<Item = &'a Status>) -> Option<String> {
    views
        .find(|view| !view.draining)
        .map(|view| format!("{} to send its callers elsewhere", view.seen_by))
}

/// Sends the amendment to every node, and waits for it to take effect.
///
/// `awaited` receives each node's status, the best-informed first, and returns what has yet to
/// happen, if anything.
fn amend_and_wait(
    cluster: &Cluster,
    amendment: Amendment,
    common: &Common,
    awaited: impl Fn(&[Status]) -> Option<String>,
    done: String,
) -> Result<Report> {
    if let Some(why) = amendment.reason_to_refuse(&require_status(cluster)?) {
        let json = json!({ "reason": "order_refused", "message": why });
        return Ok(Report::new(&json, format!("Refused: {why}.")).answer(false));
    }
    let amendment = policy::stamp(cluster, amendment)?;
    let answers = Answers::gather(cluster, Some(&amendment))?;
    let saved_at: Vec<_> = answers.heard.iter().map(|(name, _)| name).collect();
    let (progress, end) =
        (Progress::start(), Instant::now() + Duration::from_secs(common.wait.into()));
    let waiting_for = loop {
        let views = block_on(client::views(cluster, Caller::Operator))??;
        match if views.is_empty() { Some("any node to answer".to_owned()) } else { awaited(&views) }
        {
            Some(what) if Instant::now() < end => progress.show(&format!("waiting for {what}")),
            last => break last,
        }
        sleep(POLL_INTERVAL);
    };
    let json = json!({ "amendment": amendment, "saved_at": saved_at, "waiting_for": waiting_for });
    let pending = |what| {
        format!(
            "The change is saved and stays in force, but the cluster is still waiting for {what}."
        )
    };
    Ok(Report::new(&json, waiting_for.as_ref().map_or(done, pending)).answer(waiting_for.is_none()))
}
