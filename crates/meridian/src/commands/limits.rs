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

/// Limit how many calls a second a member may make
///
/// Without a limit, a member may use whatever the others leave, and is refused only when a node is
/// short of room. With one, it gets 429 past that rate even on an idle node. Each node counts by
/// itself.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace a member's limits, at once and on open connections too
    #[command(after_help = EXAMPLE)]
    Set {
        #[command(flatten)]
        whose: Whose,
        /// Transfers a second, at each node
        #[arg(long, value_name = "N", required_unless_present = "reads")]
        transfers: Option<NonZeroU32>,
        /// Reads, lookups and pages a second, at each node
        #[arg(long, value_name = "N")]
        reads: Option<NonZeroU32>,
    },
    /// Remove a member's own limits, which leaves it the default ones
    #[command(after_help = EXAMPLE)]
    Clear(Whose),
    /// Show the limits, and who set them
    #[command(after_help = EXAMPLE)]
    Show(ClusterArgs),
}

#[derive(clap::Args)]
struct Whose {
    /// A member's number, or `default` for every member that has no limit of its own
    #[arg(value_name = "MEMBER", value_parser = |text: &str| Limited::try_from(text.to_owned()))]
    whom: Limited,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::Set { whose, transfers, reads } => {
            set(whose, Limit { transfers_per_s: transfers, reads_per_s: reads })
        }
        Action::Clear(whose) => set(whose, Limit::default()),
        Action::Show(cluster) => show(&cluster),
    }
}

fn set(Whose { whom, cluster }: Whose, limit: Limit) -> Result<Report> {
    let amendment = Amendment { limits: [(whom, limit)].into(), ..Amendment::default() };
    amend(&cluster.load()?, &amendment, &format!("{HEADING}\n{}", row(whom, limit)))
}

fn show(cluster: &ClusterArgs) -> Result<Report> {
    let mut limits = Answers::gather(&cluster.load()?, None)?.merged().limits;
    limits.retain(|_, set| set.limit != Limit::default());
    let mut text = if limits.is_empty() {
        "No limits are set.".into()
    } else {
        format!("{HEADING}  set by\n")
    };
    for (&whom, LimitSet { set, limit }) in &limits {
        text += &format!("{}  {}\n", row(whom, *limit), set.by);
    }
    Ok(Report::new(&serde_json::json!({ "limits": limits }), text))
}

const HEADING: &str = " member  transfers/s     reads/s";

fn row(whom: Limited, Limit { transfers_per_s, reads_per_s }: Limit) -> String {
    let [transfers, reads] =
        [transfers_per_s, reads_per_s].map(|rate| rate.map_or("-".into(), |rate| rate.to_string()));
    format!("{whom:>7} {transfers:>12} {reads:>11}")
}
