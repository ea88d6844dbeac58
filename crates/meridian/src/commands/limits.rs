//! `meridian limits`

use std::num::NonZeroU32;

use anyhow::Result;
use config::{Amendment, Limit, LimitSet, Limited};

use crate::arguments::ClusterArgs;
use crate::policy::{Answers, amend};
use crate::report::Report;

const EXAMPLE: &str = "\
Example:
  meridian limits set 7 --transfers 5000 --reads 2000 --cluster prod/cluster.json
  meridian limits clear 7 --cluster prod/cluster.json
  meridian limits show --cluster prod/cluster.json";

/// Set and show members' rate limits
///
/// A member without a limit may use any capacity that the others leave, and is refused only when a
/// node is overloaded. A member with a limit gets HTTP 429 above that rate, even from an idle node.
/// Each node enforces the limit separately.
///
/// Under the two-person rule, one operator can lower the limits of three members at a time. For more,
/// or for a lower default, a second operator must run the same command within an hour.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace a member's limits. The change applies at once, including on open connections
    #[command(after_help = EXAMPLE)]
    Set {
        #[command(flatten)]
        target: Target,
        /// Transfers a second, at each node
        #[arg(long, value_name = "N", required_unless_present = "reads")]
        transfers: Option<NonZeroU32>,
        /// Reads, lookups and pages a second, at each node
        #[arg(long, value_name = "N")]
        reads: Option<NonZeroU32>,
    },
    /// Remove a member's own limits, so that the default limits apply to it
    #[command(after_help = EXAMPLE)]
    Clear(Target),
    /// Show the limits, and who set them
    #[command(after_help = EXAMPLE)]
    Show(ClusterArgs),
}

#[derive(clap::Args)]
struct Target {
    /// A member's number, or `default` for every member that has no limit of its own
    #[arg(value_name = "MEMBER", value_parser = |text: &str| Limited::try_from(text.to_owned()))]
    member: Limited,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::Set { target, transfers, reads } => {
            set(target, Limit { transfers_per_s: transfers, reads_per_s: reads })
        }
        Action::Clear(target) => set(target, Limit::default()),
        Action::Show(cluster) => show(&cluster),
    }
}

fn set(Target { member, cluster }: Target, limit: Limit) -> Result<Report> {
    let amendment = Amendment { limits: [(member, limit)].into(), ..Amendment::default() };
    amend(
        &cluster.load_for(service::Role::Cluster)?,
        &amendment,
        &format!("{HEADING}\n{}", row(member, limit)),
    )
}

fn show(cluster: &ClusterArgs) -> Result<Report> {
    let cluster = cluster.load()?;
    let policy = Answers::gather(&cluster, None)?.merged(&cluster)?;
    let mut limits = policy.limits.clone();
    limits.iter_mut().for_each(|(&member, set)| set.limit = policy.own_limit(member));
    limits.retain(|_, set| set.limit != Limit::default() || set.lowered_from.is_some());
    let mut text = if limits.is_empty() {
        "No limits are set.".into()
    } else {
        format!("{HEADING}  set by\n")
    };
    for (&member, LimitSet { set, limit, lowered_from }) in &limits {
        let alone = if lowered_from.is_some() { ", who lowered it alone" } else { "" };
        text += &format!("{}  {}{alone}\n", row(member, *limit), set.by);
    }
    Ok(Report::new(&serde_json::json!({ "limits": limits }), text))
}

const HEADING: &str = " member  transfers/s     reads/s";

fn row(member: Limited, Limit { transfers_per_s, reads_per_s }: Limit) -> String {
    let [transfers, reads] =
        [transfers_per_s, reads_per_s].map(|rate| rate.map_or("-".into(), |rate| rate.to_string()));
    format!("{member:>7} {transfers:>12} {reads:>11}")
}
