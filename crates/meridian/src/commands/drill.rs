//! `meridian drill`

use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use drill::{Disaster, Drill, DrillOptions};
use lab::Target;
use serde_json::json;

use super::bench::Run;
use crate::report::Report;

const AFTER_HELP: &str = "\
The fault is injected early in the run, lasts until --seconds have passed, and is then repaired under
load. The exit status is 1 if a promise was broken, a target was missed, or the cluster did not
return to normal.

Example:
  meridian drill site-loss --rate 2000 --seconds 10 --accounts 10000";

/// Inject a fault under load, measure the outage, and check every answer against the promises
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[arg(required_unless_present = "list")]
    name: Option<Drill>,
    // This shows the names that the command takes, and has no gain to measure. It is off because
    // nothing is run then. Use it to choose one. It has no journal entry.
    /// List the drills without running any
    #[arg(long, conflicts_with = "name")]
    list: bool,
    /// The site that is lost, that rejoins, or whose disks are slow
    #[arg(long, default_value = "b")]
    #[arg(value_parser = PossibleValuesParser::new(["a", "b"]).try_map(|name| name.parse::<Target>()))]
    site: Target,
    /// How many transfers that site misses before it rejoins. With --feeds or --confirmed they are
    /// sent at --rate, and otherwise faster
    #[arg(long, value_name = "N", default_value_t = 24_000_000)]
    behind: u64,
    /// In the `rejoin` drill with --feeds or --confirmed, the banks are away for as long as the site.
    /// They must then all catch up with their feeds within 60 s
    #[arg(long)]
    banks_away: bool,
    /// The highest rate that the cluster can sustain. The `overload` drill sends twice this rate,
    /// and `healthy` bursts to it
    #[arg(long, value_name = "N", default_value_t = 250_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    highest: u64,
    /// How many holds expire at once in the `mass-expiry` drill [default: 1000000], or are open in
    /// `region-loss` [default: 100000]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    holds: Option<u64>,
    /// How long after the cut the `rolling-disaster` drill destroys the site [default: between 0.25
    /// and 60, drawn from the seed]
    #[arg(long, value_name = "S", value_parser = cut_seconds)]
    cut_seconds: Option<Duration>,
    /// Make the `recover` drill inject only this disaster [default: power-loss, lost-holder
    /// and then lone-site]
    #[arg(long)]
    disaster: Option<Disaster>,
    /// The `meridian` program of an earlier release, from which the `upgrade` drill starts
    #[arg(
        long,
        value_name = "PROGRAM",
        required_if_eq("name", "upgrade"),
        conflicts_with = "cluster"
    )]
    older: Option<PathBuf>,
    /// The `meridian` program of the next release, to which the `rolling-upgrade` drill upgrades
    #[arg(long, value_name = "PROGRAM", required_if_eq("name", "rolling-upgrade"))]
    #[arg(conflicts_with = "cluster")]
    newer: Option<PathBuf>,
    #[command(flatten)]
    run: Run,
}

pub fn run(
    Args {
        name,
        site,
        behind,
        banks_away,
        highest,
        holds,
        cut_seconds,
        disaster,
        older,
        newer,
        mut run,
        ..
    }: Args,
) -> anyhow::Result<Report> {
    anyhow::ensure!(
        older.is_none() || name == Some(Drill::Upgrade),
        "only `upgrade` takes --older"
    );
    anyhow::ensure!(
        cut_seconds.is_none() || name == Some(Drill::RollingDisaster),
        "only `rolling-disaster` takes --cut-seconds"
    );
    anyhow::ensure!(
        newer.is_none() || name == Some(Drill::RollingUpgrade),
        "only `rolling-upgrade` takes --newer"
    );
    anyhow::ensure!(!banks_away || name == Some(Drill::Rejoin), "only `rejoin` takes --banks-away");
    let newer = newer.as_deref().map(drill::Newer::of).transpose()?;
    let newer = newer.as_ref();
    (run.older, run.drill) = (older, name);
    match name {
        Some(drill) => run.perform(drill.needs_lab(), |testbed| {
            drill.run(
                testbed,
                DrillOptions {
                    site,
                    behind,
                    banks_away,
                    highest,
                    holds,
                    cut_for: cut_seconds,
                    disaster,
                    newer,
                },
            )
        }),
        None => Ok(list()),
    }
}

fn cut_seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.25..=3_600.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds from 0.25 to 3600")
}

fn list() -> Report {
    let (mut json, mut text) = (Vec::new(), String::new());
    let drills: Vec<_> =
        Drill::value_variants().iter().filter_map(Drill::to_possible_value).collect();
    let width = drills.iter().map(|drill| drill.get_name().len()).max().unwrap_or_default();
    for drill in drills {
        let (name, about) =
            (drill.get_name(), drill.get_help().map(ToString::to_string).unwrap_or_default());
        text += &format!("{name:<width$}  {about}\n");
        json.push(json!({ "name": name, "about": about }));
    }
    Report::new(&json, text)
}
