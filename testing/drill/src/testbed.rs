//! Everything that is prepared before a run's clock starts: the cluster, its accounts, and the
//! clients.

use std::fs::File;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use client::{Client, ImportSummary};
use config::Cluster;
use lab::{Lab, Machine, Meter, Roster, Target, Watch};
use load::{
    Generators, Job, Load, Pace, Population, Protocol, Readers, Recording, Shape, SharedSettings,
    Stream, Workload,
};
use model::Opening;
use service::Caller;
use tokio::runtime::Runtime;

const METER_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A callback that is given a line of progress many times a second.
pub type Progress = Box<dyn Fn(&str)>;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// New transfers a second.
    pub rate: u64,
    pub span: Duration,
    pub accounts: u64,
    pub shape: Shape,
    /// Set if the shape is one of the named ones.
    pub shape_name: Option<&'static str>,
    pub protocol: Protocol,
    pub seed: u64,
    /// Whether every bank follows its feed, and some look transfers up.
    pub feeds: bool,
    /// Whether the lab was made for this run, so that no other client uses it and nobody else
    /// injects faults into it.
    pub owns_lab: bool,
    pub cutoff_every: Option<Duration>,
    /// Whether an operator keeps changing the busiest accounts.
    pub changes: bool,
    /// Whether every bank has a net debit cap.
    pub caps: bool,
}

pub struct Testbed {
    pub(crate) cluster: Cluster,
    pub(crate) settings: Settings,
    pub(crate) population: Population,
    pub(crate) load: Load,
    pub(crate) other_generators: Generators,
    pub(crate) readers: Option<Readers>,
    pub(crate) watch: Watch,
    /// `None` for a cluster on other machines.
    pub(crate) lab: Option<Lab>,
    pub(crate) meter: Option<Meter>,
    pub(crate) load_time: Duration,
    pub(crate) progress: Progress,
    /// The machines that should be running. If one of them stops, the run reports a crash.
    pub(crate) expected: Vec<Machine>,
    /// What has gone wrong, other than wrong answers and slow ones.
    pub(crate) failures: Vec<String>,
    last_metered: Instant,
    shared_settings: SharedSettings,
}

impl Testbed {
    /// Opens accounts that have never been used, so that the cluster's earlier history cannot
    /// affect the check.
    pub fn prepare(
        cluster: &Cluster,
        lab: Option<Lab>,
        settings: Settings,
        history: Option<File>,
        progress: Progress,
    ) -> Result<Self> {
        let accounts_seed = if settings.owns_lab { settings.seed } else { rand::random() };
        let population = Population::new(accounts_seed, settings.accounts).shaped(settings.shape);
        let owned = lab.as_ref().filter(|_| settings.owns_lab).map(Lab::roster).transpose()?;
        let started = Instant::now();
        open_accounts(cluster, population.openings(), settings.accounts, &progress)?;
        let Settings { rate, span, accounts, shape, protocol, seed, .. } = settings;
        Ok(Self {
            shared_settings: SharedSettings {
                cluster: cluster.id,
                accounts_seed,
                accounts,
                shape,
                protocol,
                seed,
                rate,
                span,
            },
            cluster: cluster.clone(),
            other_generators: Generators::default(),
            readers: None,
            load_time: started.elapsed(),
            load: Load::new(cluster, population.clone(), protocol, Recording::On(history))?,
            watch: Watch::start(cluster)?,
            meter: lab.clone().map(Meter::new),
            expected: owned.into_iter().flat_map(Roster::all).collect(),
            failures: Vec::new(),
            last_metered: Instant::now(),
            settings,
            population,
            lab,
            progress,
        })
    }

    /// Waits for other generators to connect to `port`, until there are `generators` in all, and
    /// shares the load with them.
    pub fn gather_generators(&mut self, port: &TcpListener, generators: u16) -> Result<()> {
        self.other_generators =
            Generators::gather(port, generators, self.shared_settings, &self.progress)?;
        Ok(())
    }

    pub(crate) fn workload(&self) -> Workload {
        Workload::new(self.population.clone(), self.settings.seed, self.settings.rate)
            .share(self.other_generators.share())
    }

    /// The pace of a stream that sends this many new transfers a second on schedule.
    pub(crate) fn pace(&self, rate: u64) -> Pace {
        let Settings { shape, protocol, .. } = self.settings;
        let pace = if self.lab.is_some() { Pace::open_loop } else { Pace::on_own_machine };
        pace(Pace::equivalent_rate(rate, shape, protocol)).with_payees(shape.confirmed)
    }

    /// Makes every bank follow its feed from the beginning, unless it does already.
    pub(crate) fn follow_feeds(&mut self) -> Result<()> {
        if self.readers.is_none() {
            self.readers = Some(Readers::connect(&self.cluster, &self.load)?);
        }
        Ok(())
    }

    /// Call this before killing `target`, so that its resource usage is read and its exit is not
    /// reported as a crash.
    pub(crate) fn expect_gone(&mut self, target: Target) {
        self.poll();
        self.expected.retain(|&machine| !target.includes(machine));
    }

    /// Samples resource usage and checks for crashes, unless that was done in the last second.
    pub(crate) fn poll_if_due(&mut self) {
        if self.last_metered.elapsed() >= METER_INTERVAL {
            self.poll();
        }
    }

    pub(crate) fn poll(&mut self) {
        self.last_metered = Instant::now();
        self.meter.iter_mut().for_each(Meter::sample);
        let Some(lab) = &self.lab else { return };
        self.expected.retain(|&machine| {
            let crash = lab.ensure_running(Target::One(machine)).err();
            self.failures.extend(
                crash
                    .as_ref()
                    .map(|crash| format!("a process that was not killed has ended: {crash:#}")),
            );
            crash.is_none()
        });
    }

    /// Sends the transfers that were put off. Then repeats a sample of the transfers and reads the
    /// accounts, for the checker.
    pub(crate) fn final_check(&mut self, put_off: &[Job]) -> Result<()> {
        self.send_at_once(put_off, "sending what was put off")?;
        let (stream, len) = self.load.final_check()?;
        self.await_stream(stream, len, "reading the accounts back")
    }

    /// Sends these jobs as fast as the cluster answers, and waits for them.
    pub(crate) fn send_at_once(&mut self, jobs: &[Job], task: &str) -> Result<()> {
        if jobs.is_empty() {
            return Ok(());
        }
        let due: Arc<[_]> = jobs.iter().map(|&job| Job { due: Duration::ZERO, ..job }).collect();
        let stream =
            self.load.offer((0..due.len()).map(move |place| due[place]), Pace::closed_loop())?;
        self.await_stream(stream, jobs.len() as u64, task)
    }

    /// Waits for a stream of `len` jobs to finish.
    pub(crate) fn await_stream(&mut self, stream: Stream, len: u64, task: &str) -> Result<()> {
        while !stream.is_finished() {
            let ended = stream.timeline().ended;
            (self.progress)(&format!("{task}: {ended} of {len}"));
            self.poll_if_due();
            thread::sleep(POLL_INTERVAL);
        }
        let timeline = stream.finish()?;
        ensure!(
            timeline.unanswered == 0,
            "{task}: {} requests were never answered",
            timeline.unanswered
        );
        Ok(())
    }
}

/// Opens `len` accounts as the operator. It is idempotent.
pub fn open_accounts(
    cluster: &Cluster,
    openings: impl Iterator<Item = Opening>,
    len: u64,
    progress: &dyn Fn(&str),
) -> Result<()> {
    let client = Client::first_contact(cluster, Caller::Operator, client::Options::default())?;
    let show = |summary: &ImportSummary| {
        progress(&format!("opening accounts: {} of {len}", summary.done()))
    };
    let summary = Runtime::new()?.block_on(client::import(&client, openings, show))?;
    if let Some(first) = summary.conflicting.first() {
        bail!(
            "{} of the accounts, such as {first}, are already open with a different member, balance or limit",
            summary.conflicts
        );
    }
    ensure!(summary.member_suspended == 0, "some accounts belong to a member that is suspended");
    ensure!(summary.too_many_members == 0, "the accounts belong to too many members");
    ensure!(summary.done() == len, "the list of accounts changed while it was being opened");
    Ok(())
}
