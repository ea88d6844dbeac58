//! `meridian bench`, and the arguments that `meridian drill` shares with it.

use std::fs::File;
use std::io::Write;
use std::net::TcpListener;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use config::Cluster;
use drill::{Drill, Figures, Settings, Testbed};
use lab::Lab;
use load::{Group, NAMED_SHAPE_ACCOUNTS_MIN, NAMED_SHAPES, NamedShape, Protocol, Relation};
use serde_json::json;

use super::require_status;
use crate::labs::{Shape, bring_up};
use crate::progress::Progress;
use crate::report::Report;

const AFTER_HELP: &str = "\
The defaults are the contract workload of docs/promises.md, which needs a large machine. The exit
status is 1 if a promise was broken, a request was never answered, the cluster fell behind, or the
transfers' p99 was 20 ms or more in any 10 s. The last line says whether even one took that long.

Example:
  meridian bench --rate 5000 --seconds 20 --accounts 100000 --plot latency.svg
  meridian bench --rate 5000 --seconds 20 --accounts 140 --near-limits
  meridian bench --protocol http --batch 100
  meridian bench --shape payroll                                           see --list-shapes
  meridian bench --confirmed
  meridian bench --confirmed --caps
  meridian bench --flood 200000
  meridian bench --payrolls ordered
  meridian bench --seconds 300 --cutoff-every 30
  meridian bench --cluster cluster.json --rate 200000 --generators 2 --listen 0.0.0.0:7500
  meridian bench --cluster cluster.json --join first.example.com:7500      on a second machine";

const SEVERAL: &str = "Load from several machines";

/// Run a load test, measure latency, and check every answer against the promises
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    run: Run,
    // This shows the names that --shape takes, and has no gain to measure. It is off because
    // nothing is run then. Use it to choose one. See
    // journal/decisions/121-fourteen-days-of-traffic.md.
    /// List the values of --shape without running any
    #[arg(long)]
    list_shapes: bool,
    /// Make one member also send this many lookups a second, without backing off when it is refused
    #[arg(long, value_name = "N", conflicts_with_all = ["join", "confirmed"], value_parser = value_parser!(u64).range(1..=10_000_000))]
    flood: Option<u64>,
    /// Make one member also send two batches a second, each with 1,000 debits of one account, and
    /// compare their wait with one transfer's. The target is at most five times
    #[arg(long, value_name = "KIND", conflicts_with = "join", value_parser = ["ordered", "independent"])]
    payrolls: Option<String>,
    /// Run the lab with this program, such as an earlier release, to compare it under the same load
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    program: Option<PathBuf>,
    /// Divide the rate among this many load generators: this one, and others started with --join
    #[arg(long, value_name = "N", requires_all = ["cluster", "listen"], help_heading = SEVERAL)]
    #[arg(conflicts_with = "confirmed", value_parser = value_parser!(u16).range(1..=256))]
    generators: Option<u16>,
    /// The address on which to wait for the other generators. It has no authentication, so use a
    /// network that you trust
    #[arg(long, value_name = "HOST:PORT", requires = "generators", help_heading = SEVERAL)]
    listen: Option<String>,
    /// Join the generator at this address: take its settings, send a share of the load, and return
    /// the recorded history to it
    #[arg(long, value_name = "HOST:PORT", requires = "cluster", help_heading = SEVERAL)]
    #[arg(conflicts_with_all = ["generators", "rate", "seconds", "accounts", "seed", "feeds", "history", "plot", "Traffic"])]
    join: Option<String>,
}

#[derive(clap::Args)]
pub struct Run {
    /// New transfers a second. Reads and resubmissions are sent in addition
    #[arg(long, value_name = "N", default_value_t = 40_000, value_parser = value_parser!(u64).range(1..=10_000_000))]
    rate: u64,
    /// How long to send load. A drill continues past this until the cluster is back to normal
    /// [default: 60, or more for the drills of a long history]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: Option<u64>,
    /// How many accounts to open for this run
    #[arg(long, value_name = "N", default_value_t = 30_000_000)]
    #[arg(value_parser = value_parser!(u64).range(load::ACCOUNTS_MIN..=10_000_000_000))]
    accounts: u64,
    /// The random seed, with which an earlier run's transfers and faults can be repeated [default:
    /// a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    // This checks the feeds too, and measures their lag. It is off because the contract workload
    // has no feeds. With feeds and cut-offs, one run on a slow disk had a p99 of 23.6 ms. Turn it
    // on after a change to the feeds or the archive. See
    // journal/decisions/49-feed-index-inside-the-archive.md and
    // journal/reports/104-performance-run-by-run.md.
    /// Also follow every member's feed and look up transfers, check those answers, and measure how
    /// long a credit takes to appear in its feed
    #[arg(long)]
    feeds: bool,
    /// Take a cut-off at this interval, and report how long the cut-offs took
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=86_400))]
    cutoff_every: Option<u64>,
    // This checks operators' changes under load. It is off because the contract workload has none,
    // and its effect on latency has no recorded figure. Turn it on after a change to fundings,
    // blocks or limits. See journal/reports/53-checking-account-changes-and-cut-offs.md.
    /// Also fund and block the busiest accounts, and change their overdraft limits, throughout the
    /// run
    #[arg(long)]
    changes: bool,
    // This checks the net debit caps under load, and measures their cost. It is off because the contract
    // workload has none. Turn it on after a change to the passes. See
    // journal/decisions/1470-the-houses-controls-outside-the-passes.md.
    /// Give every bank a net debit cap, which every tenth reaches, and check each answer against it
    #[arg(long, conflicts_with = "cluster")]
    caps: bool,
    /// Record the clients' requests and answers in this file, for `meridian check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Write a chart of latency over time to this file
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
    /// Use this cluster instead of a temporary lab. The run opens new accounts in it, which can
    /// never be deleted
    // This is never read from MERIDIAN_CLUSTER, which may name a production cluster.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["lab", "keep"])]
    cluster: Option<PathBuf>,
    /// Create the lab in this new directory, and keep its data and logs after the run
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// See [`lab::Plan::older`].
    #[arg(skip)]
    pub older: Option<PathBuf>,
    #[arg(skip)]
    pub drill: Option<Drill>,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    traffic: Traffic,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Workload variations")]
struct Traffic {
    /// Send gRPC streams, JSON over HTTP/2, or JSON over pools of HTTP/1.1 connections
    #[arg(long, value_name = "NAME", default_value = "grpc")]
    #[arg(value_parser = PossibleValuesParser::new(["grpc", "http", "http1"]).map(protocol))]
    protocol: Protocol,
    /// Send another kind of day's traffic at the same mean rate. `meridian bench --list-shapes`
    /// describes them
    #[arg(long = "shape", value_name = "NAME", hide_possible_values = true)]
    #[arg(value_parser = PossibleValuesParser::new(NAMED_SHAPES.map(|it| it.name)).map(named_shape))]
    #[arg(conflicts_with_all = ["hot_debits", "hot_credits", "batch", "burst", "near_limits", "structured"])]
    named: Option<NamedShape>,
    /// Send new transfers in independent batches of this size, each from one bank
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1_000))]
    batch: Option<u16>,
    /// The percentage of debits that come from a single hot account
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(..=99))]
    #[arg(default_value_t = load::Shape::CONTRACT.hot_debit_percent)]
    hot_debits: u8,
    /// The percentage of credits that go to a single hot account
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(..=99))]
    #[arg(default_value_t = load::Shape::CONTRACT.hot_credit_percent)]
    hot_credits: u8,
    /// Send transfers in bursts of this size, at the same average rate
    #[arg(long, value_name = "N", conflicts_with = "batch")]
    burst: Option<NonZeroU32>,
    // This tests the greatest contention for funds, where p99 was 8.5 to 8.9 ms with 140 accounts.
    // It is off because that is not the contract workload. Turn it on after a change to how an
    // epoch decides its transfers. See
    // journal/reports/118-drills-and-benchmarks-of-the-epoch-commit.md.
    /// Keep every account equally busy and close to its overdraft limit. With --accounts 140, each
    /// member has one account
    #[arg(long, conflicts_with_all = ["hot_debits", "hot_credits"])]
    near_limits: bool,
    // This shows whether regular IDs and account numbers spread as well as random ones, and p99 was
    // 10.9 ms in the last recorded run. It is off because that is not the contract workload. Turn
    // it on after a change to the placement or the ID index. See
    // journal/reports/104-performance-run-by-run.md.
    /// Build transfer IDs from prefixes and counters, and use round account numbers
    #[arg(long)]
    structured: bool,
    // Time-ordered IDs need no disk read, however long the history. They are off because the contract
    // workload has random ones. Turn them on to test a long history. See
    // journal/decisions/213-time-ordered-ids-skip-old-runs.md.
    /// Send random IDs, or time-ordered ones (UUIDv7) as the clients make
    #[arg(long, value_name = "KIND", default_value = "random", value_parser = ["random", "ordered"])]
    #[arg(conflicts_with = "structured")]
    ids: String,
    // This measures payments that their payees confirm, which take two steps each. It is off because
    // the contract workload has none. Turn it on after a change to holds or feeds. See
    // journal/decisions/1200-payees-that-take-their-time.md.
    /// Hold every transfer, and let its payee answer 50 ms to 5 s after its live feed shows it. The
    /// targets are a p99 of 20 ms for each step, and of 50 ms from a step to the other party's feed
    #[arg(long, conflicts_with_all = ["named", "batch"])]
    confirmed: bool,
}

fn protocol(name: String) -> Protocol {
    serde_json::from_value(name.into()).expect("clap has checked the name")
}

fn named_shape(name: String) -> NamedShape {
    NAMED_SHAPES.into_iter().find(|it| it.name == name).expect("clap has checked the name")
}

impl Traffic {
    fn shape(&self) -> load::Shape {
        let ordered_ids = self.ids == "ordered";
        if let Some(named) = self.named {
            return load::Shape { ordered_ids, ..named.shape };
        }
        let shape = load::Shape {
            hot_debit_percent: self.hot_debits,
            hot_credit_percent: self.hot_credits,
            group: self.batch.map_or(Group::ALONE, |len| Group::batch(len, Relation::Unrelated)),
            burst: self.burst,
            structured: self.structured,
            ordered_ids,
            ..load::Shape::CONTRACT
        };
        let shape = if self.confirmed { shape.confirmed() } else { shape };
        if self.near_limits { shape.near_limits() } else { shape }
    }
}

fn shapes() -> Report {
    let json = NAMED_SHAPES.map(|it| json!({ "name": it.name, "about": it.about }));
    let width = NAMED_SHAPES.iter().map(|it| it.name.len()).max().unwrap_or_default();
    let lines = NAMED_SHAPES.map(|it| format!("{:<width$}  {}\n", it.name, it.about));
    Report::new(&json, lines.concat())
}

pub fn run(
    Args { mut run, list_shapes, flood, payrolls, program, generators, listen, join }: Args,
) -> Result<Report> {
    if list_shapes {
        return Ok(shapes());
    }
    if let (Some(first), Some(file)) = (join, &run.cluster) {
        let progress = Progress::start();
        let attempts = load::join(&Cluster::load(file)?, &first, &|line| progress.show(line))?;
        let text = format!(
            "Sent the history of {attempts} attempts to the generator at {first}, which \
                reports the result."
        );
        return Ok(Report::new(&json!({ "attempts": attempts }), text));
    }
    let bind = |address| {
        TcpListener::bind(&address).with_context(|| format!("cannot listen on {address}"))
    };
    let others = listen.map(bind).transpose()?.zip(generators);
    run.older = program;
    run.perform(false, |mut testbed| {
        others
            .map(|(port, generators)| testbed.gather_generators(&port, generators))
            .transpose()?;
        drill::bench(testbed, flood, payrolls.map(|kind| kind == "ordered"))
    })
}

impl Run {
    pub fn perform(
        self,
        needs_lab: bool,
        scenario: impl FnOnce(Testbed) -> Result<Figures>,
    ) -> Result<Report> {
        ensure!(
            self.traffic.named.is_none() || self.accounts >= NAMED_SHAPE_ACCOUNTS_MIN,
            "--shape needs at least {NAMED_SHAPE_ACCOUNTS_MIN} accounts"
        );
        // Create the output files first, so that a bad path fails before a long run and not after
        // it.
        let (history, plot) = (create(self.history.as_deref())?, create(self.plot.as_deref())?);
        let progress = Progress::start();
        let (cluster, lab, _watchdog) = match &self.cluster {
            Some(file) => {
                let cluster = Cluster::load(file)?;
                let lab = Lab::open(cluster.directory(), &crate::labs::program()?).ok();
                ensure!(
                    lab.is_some() || !needs_lab,
                    "this drill injects faults, so --cluster must name a lab"
                );
                require_status(&cluster)?;
                (cluster, lab, None)
            }
            None => {
                let is_used =
                    self.keep.as_ref().is_some_and(|directory| directory.join("lab.json").exists());
                ensure!(
                    !is_used,
                    "that directory already holds a lab; use it with --cluster, or choose another \
                     directory"
                );
                let mut plan = lab::Plan { older: self.older.clone(), ..self.shape.plan() };
                self.drill.inspect(|drill| drill.adapt(&mut plan));
                let watchdog = bring_up(self.keep.as_deref(), &plan, &progress, lab::interrupted)?;
                (watchdog.lab().cluster()?, Some(watchdog.lab().clone()), Some(watchdog))
            }
        };
        let testbed = Testbed::prepare(
            &cluster,
            lab,
            self.settings(),
            history,
            Box::new(move |line| progress.show(line)),
        )?;
        let figures = scenario(testbed)?;
        if let Some(mut file) = plot {
            file.write_all(figures.plot.svg().as_bytes()).context("cannot write the plot")?;
        }
        Ok(Report::new(&figures, figures.to_string()).answer(figures.passed()))
    }

    fn settings(&self) -> Settings {
        let mut shape = self.traffic.shape();
        shape.ordered_ids |= self.drill.is_some_and(Drill::needs_ordered_ids);
        Settings {
            shape,
            shape_name: self.traffic.named.map(|it| it.name),
            protocol: self.traffic.protocol,
            feeds: self.feeds || self.traffic.confirmed,
            rate: self.rate,
            span: Duration::from_secs(
                self.seconds.or(self.drill.and_then(Drill::seconds)).unwrap_or(60),
            ),
            accounts: self.accounts,
            // A 32-bit seed is exact even in JSON readers that hold numbers as doubles.
            seed: self.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            owns_lab: self.cluster.is_none(),
            cutoff_every: self.cutoff_every.map(Duration::from_secs),
            changes: self.changes,
            caps: self.caps,
        }
    }
}

fn create(path: Option<&Path>) -> Result<Option<File>> {
    path.map(|path| File::create(path).with_context(|| format!("cannot write {}", path.display())))
        .transpose()
}
