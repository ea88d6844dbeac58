//! `meridian bench`, and the arguments that `meridian drill` shares with it.

use std::env::current_exe;
use std::fs::File;
use std::io::Write;
use std::net::TcpListener;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use config::Cluster;
use drill::{Figures, Settings, Stage};
use lab::Lab;

use super::living_status;
use crate::labs::{Shape, bring_up};
use crate::progress::Progress;
use crate::report::Report;

const AFTER_HELP: &str = "\
The defaults are the contract, which needs a large machine. The exit status is 1 if a promise was broken,
a request was never answered, or the cluster fell behind.

Example:
  meridian bench --rate 5000 --seconds 20 --accounts 100000 --plot latency.svg
  meridian bench --rate 5000 --seconds 20 --accounts 140 --near-limits
  meridian bench --flood 200000
  meridian bench --seconds 300 --cutoff-every 30
  meridian bench --cluster cluster.json --rate 200000 --generators 2 --listen 0.0.0.0:7500
  meridian bench --cluster cluster.json --join first.example.com:7500      on a second machine";

const SEVERAL: &str = "Several generators";

/// Offer the contract workload, time every answer, and check them all against the promises
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    run: Run,
    /// Have one member also send this many lookups a second, whatever it is told
    #[arg(long, value_name = "N", conflicts_with = "join", value_parser = value_parser!(u64).range(1..=10_000_000))]
    flood: Option<u64>,
    /// Share the rate among this many generators: this one, and others that --join it
    #[arg(long, value_name = "N", requires_all = ["cluster", "listen"], help_heading = SEVERAL)]
    #[arg(value_parser = value_parser!(u16).range(1..=256))]
    generators: Option<u16>,
    /// Where they join. Anyone may, so choose a network that you trust
    #[arg(long, value_name = "HOST:PORT", requires = "generators", help_heading = SEVERAL)]
    listen: Option<String>,
    /// Send a share of the run that is led from there, on its settings, and hand in the history
    #[arg(long, value_name = "HOST:PORT", requires = "cluster", help_heading = SEVERAL)]
    #[arg(conflicts_with_all = ["generators", "rate", "seconds", "accounts", "seed", "feeds", "history", "plot", "Traffic"])]
    join: Option<String>,
}

#[derive(clap::Args)]
pub struct Run {
    /// New transfers a second; reads and resubmissions come on top
    #[arg(long, value_name = "N", default_value_t = 40_000, value_parser = value_parser!(u64).range(1..=10_000_000))]
    rate: u64,
    /// How long to offer them; a drill goes on until the cluster is back to normal
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// How many accounts to open for this run
    #[arg(long, value_name = "N", default_value_t = 30_000_000)]
    #[arg(value_parser = value_parser!(u64).range(load::ACCOUNTS_MIN..=10_000_000_000))]
    accounts: u64,
    /// Repeats an earlier run's payments and faults [default: a fresh one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Follow every member's feed and look transfers up, check those too, and time credits to their
    /// feeds
    #[arg(long)]
    feeds: bool,
    /// Take a cut-off every so many seconds, and report how long they took
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=86_400))]
    cutoff_every: Option<u64>,
    /// Have an operator keep funding and blocking the busiest accounts, and changing their limits
    #[arg(long)]
    changes: bool,
    /// Keep what the clients saw, for `meridian check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Draw latency over time
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
    /// Use this cluster, not a lab of its own. The run opens new accounts there, which stay for
    /// ever
    // Never taken from the environment: that may name a production cluster.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["shape", "keep"])]
    cluster: Option<PathBuf>,
    /// Make its lab in this new folder, and leave the disks and logs there
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    traffic: Traffic,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Other shapes of traffic")]
struct Traffic {
    /// The share of debits that come from one account
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(..=99))]
    #[arg(default_value_t = load::Shape::CONTRACT.hot_debit_percent)]
    hot_debits: u8,
    /// The share of credits that go to one account
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(..=99))]
    #[arg(default_value_t = load::Shape::CONTRACT.hot_credit_percent)]
    hot_credits: u8,
    /// Send this many transfers at one instant, and then none for a while, at the same rate overall
    #[arg(long, value_name = "N")]
    burst: Option<NonZeroU32>,
    /// Keep every account equally busy and near its limit; with --accounts 140, each bank has one
    #[arg(long, conflicts_with_all = ["hot_debits", "hot_credits"])]
    near_limits: bool,
    /// Use prefixes and counters for IDs, and round numbers for accounts
    #[arg(long)]
    structured: bool,
}

pub fn run(Args { run, flood, generators, listen, join }: Args) -> Result<Report> {
    if let (Some(first), Some(file)) = (join, &run.cluster) {
        let progress = Progress::start();
        let attempts = load::join(&Cluster::load(file)?, &first, &|line| progress.show(line))?;
        let text =
            format!("Handed in {attempts} attempts. The generator at {first} has the verdict.");
        return Ok(Report::new(&serde_json::json!({ "attempts": attempts }), text));
    }
    let bind = |address| {
        TcpListener::bind(&address).with_context(|| format!("cannot listen on {address}"))
    };
    let crew = listen.map(bind).transpose()?.zip(generators);
    run.perform(false, |mut stage| {
        crew.map(|(port, generators)| stage.gather_crew(&port, generators)).transpose()?;
        drill::bench(stage, flood)
    })
}

impl Run {
    pub fn perform(
        self,
        needs_lab: bool,
        play: impl FnOnce(Stage) -> Result<Figures>,
    ) -> Result<Report> {
        // A long run must not end by finding that it has nowhere to write.
        let (history, plot) = (create(self.history.as_deref())?, create(self.plot.as_deref())?);
        let progress = Progress::start();
        let (cluster, lab, _keeper) = match &self.cluster {
            Some(file) => {
                let cluster = Cluster::load(file)?;
                let lab = Lab::open(cluster.folder(), &current_exe()?).ok();
                ensure!(
                    lab.is_some() || !needs_lab,
                    "this drill strikes its cluster, so that must be a lab"
                );
                living_status(&cluster)?;
                (cluster, lab, None)
            }
            None => {
                let is_used =
                    self.keep.as_ref().is_some_and(|folder| folder.join("lab.json").exists());
                ensure!(
                    !is_used,
                    "there is a lab in that folder already; use --cluster, or another folder"
                );
                let keeper = bring_up(
                    self.keep.as_deref(),
                    &self.shape.plan(),
                    &progress,
                    lab::interrupted,
                )?;
                (keeper.lab().cluster()?, Some(keeper.lab().clone()), Some(keeper))
            }
        };
        let stage = Stage::set(
            &cluster,
            lab,
            self.settings(),
            history,
            Box::new(move |line| progress.show(line)),
        )?;
        let figures = play(stage)?;
        if let Some(mut file) = plot {
            file.write_all(figures.plot.svg().as_bytes()).context("cannot write the plot")?;
        }
        Ok(Report::new(&figures, figures.to_string()).answer(figures.passed()))
    }

    fn settings(&self) -> Settings {
        let Traffic { hot_debits: hot_debit_percent, hot_credits: hot_credit_percent, .. } =
            self.traffic;
        let Traffic { burst, near_limits, structured, .. } = self.traffic;
        Settings {
            shape: load::Shape {
                hot_debit_percent,
                hot_credit_percent,
                burst,
                near_limits,
                structured,
            },
            feeds: self.feeds,
            rate: self.rate,
            span: Duration::from_secs(self.seconds),
            accounts: self.accounts,
            // Few enough digits to survive any JSON reader.
            seed: self.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            owns_lab: self.cluster.is_none(),
            cutoff_every: self.cutoff_every.map(Duration::from_secs),
            changes: self.changes,
        }
    }
}

fn create(path: Option<&Path>) -> Result<Option<File>> {
    path.map(|path| File::create(path).with_context(|| format!("cannot write {}", path.display())))
        .transpose()
}
