//! The drills: what each does, how it makes sure that its fault happened, and what it must achieve.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab::{Link, Machine, Target};
use load::{Job, Pace, Workload};
use service::{Mode, Status};

use crate::faults::{BadDisk, NOTICE};
use crate::figures::{ms, seconds};
use crate::overload::{self, Surge};
use crate::stage::GLANCE;
use crate::trial::Trial;
use crate::{Disaster, Figures, LATENCY_LIMIT, Stage, chaos, machines, recover, restore, rolling};

const STORM: Duration = Duration::from_secs(5);
/// By then a failover is over, and what is left of the cluster must carry the whole load.
const FAILOVER: Duration = Duration::from_secs(3);
const EFFECT_PATIENCE: Duration = Duration::from_secs(60);
/// A backlog is built at up to this many times the run's rate.
const BACKLOG_HASTE: u64 = 6;
const CHAOS_CUTOFF_EVERY: Duration = Duration::from_secs(1);
const CATCH_UP_MAX_S: f64 = 180.0;
const REJOIN_DISK_BYTES_MAX: u64 = 60_000_000_000;

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Drill {
    /// Kill a node that leads a partition. At most 350 ms without service
    LeaderKill,
    /// Freeze a leader, and wake it once it has been replaced. At most 350 ms without service
    LeaderPause,
    /// Kill a whole site. At most 500 ms without service, then the other carries the load alone
    SiteLoss,
    /// Cut the link between the sites. At most 500 ms without service, and only one side accepts
    LinkCut,
    /// Kill the witness. At most 100 ms without service
    WitnessLoss,
    /// For 5 s, resubmit as many transfers as are new. Each gets its first outcome, and new ones
    /// flow
    RetryStorm,
    /// For 5 s, offer twice --highest. Answers stay within 20% of it, and the rest get `retry`
    Overload,
    /// Bring back a site that is far behind, under load. Normal service within 180 s
    Rejoin,
    /// Start nodes and the witness on old copies of their disks, and on empty ones
    OldDisk,
    /// Kill every process at once, and start them again. Their unsynced writes do survive
    PowerLoss,
    /// Stop and start every process in turn. At most 50 ms without service, and p99 under 20 ms
    RollingRestart,
    /// Back up twice, lose every disk, and restore. No outcome from before the last backup is lost
    Restore,
    /// Lose machines that the cluster must wait for, and run `meridian recover`. Service within 60
    /// s of the command
    Recover,
    /// Kill a leader and then the witness, and replace each at a new address. At most 350 ms
    /// without service
    ReplaceMachine,
    /// Add a machine to --site, and remove another once partitions have moved. At most 100 ms
    /// without service
    AddAndRemove,
    /// Kills, pauses, cuts, flapping and bad disks, drawn from the seed, amid cut-offs and account
    /// changes
    Chaos,
}

#[derive(Clone, Copy, Debug)]
pub struct DrillOptions {
    /// The site that is lost, or that rejoins.
    pub site: Target,
    /// How many transfers it misses before it rejoins.
    pub behind: u64,
    /// The highest rate that the cluster carries, in transfers a second.
    pub highest: u64,
    /// The only disaster to recover from. With `None`, a power loss is followed by the loss of a
    /// holder.
    pub disaster: Option<Disaster>,
}

impl Drill {
    pub fn needs_lab(self) -> bool {
        !matches!(self, Self::RetryStorm | Self::Overload)
    }

    pub fn run(self, mut stage: Stage, options: DrillOptions) -> Result<Figures> {
        stage.watch.await_normal(|trouble| {
            (stage.progress)(&format!("waiting for {trouble}"));
            Ok(())
        })?;
        if self == Self::Restore {
            return restore::run(stage);
        }
        if self == Self::Recover {
            return recover::run(stage, options.disaster);
        }
        if self == Self::Rejoin {
            build_backlog(&mut stage, options)?;
        }
        if self == Self::Chaos {
            stage.settings.changes = true;
            stage.settings.cutoff_every.get_or_insert(CHAOS_CUTOFF_EVERY);
        }
        let fault_at = Duration::from_secs((stage.settings.span.as_secs() / 5).clamp(1, 10));
        stage.settings.feeds |= matches!(self, Self::Chaos);
        let (workload, seed) = (stage.workload(), stage.settings.seed);
        let mut trial = match self {
            Self::RetryStorm => Trial::start(
                stage,
                load::with_retry_storm(workload, fault_at..fault_at + STORM, seed),
            )?,
            Self::Overload => {
                Trial::start_with_surge(stage, Surge::new(fault_at, options.highest))?
            }
            _ => Trial::start(stage, workload)?,
        };
        trial.wait_until(fault_at);
        if let Err(error) = self.script(&mut trial, options) {
            trial.stage.failures.push(format!("{error:#}"));
            if self.needs_lab() {
                let _ = trial.mend("gave up, and mended everything");
            }
        }
        run_out(&mut trial, fault_at);
        let mut figures = trial.finish()?;
        self.judge(&mut figures);
        Ok(figures)
    }

    fn script(self, trial: &mut Trial, options: DrillOptions) -> Result<()> {
        match self {
            Self::LeaderKill => lose_leader(trial, Trial::kill),
            Self::LeaderPause => lose_leader(trial, Trial::pause),
            Self::SiteLoss => lose_site(trial, options.site),
            Self::LinkCut => cut_link(trial),
            Self::WitnessLoss => lose_witness(trial),
            Self::RetryStorm => weather_storm(trial),
            Self::Overload => overload::weather(trial),
            Self::Rejoin => come_back(trial, format!("started {}", options.site)),
            Self::OldDisk => spoil_disks(trial),
            Self::PowerLoss => lose_power(trial),
            Self::RollingRestart => rolling::run(trial),
            Self::Restore | Self::Recover => unreachable!("it runs a trial of its own"),
            Self::ReplaceMachine => {
                leader(trial).and_then(|leader| machines::replace(trial, leader))
            }
            Self::AddAndRemove => machines::add_and_remove(trial, options.site),
            Self::Chaos => chaos::run(trial),
        }
    }

    fn judge(self, figures: &mut Figures) {
        let (Some(fault), missed) = (&mut figures.fault, &mut figures.missed) else { return };
        let (outage_max, recovered_max) = match self {
            Self::ReplaceMachine => (Some(350), None),
            Self::LeaderKill | Self::LeaderPause => (Some(350), Some(3_000)),
            Self::SiteLoss | Self::LinkCut => (Some(500), Some(3_000)),
            Self::WitnessLoss | Self::AddAndRemove => (Some(100), None),
            Self::RollingRestart => (Some(50), None),
            _ => (None, None),
        };
        if let Some(limit) = outage_max.filter(|&limit| fault.outage_ms > limit) {
            missed.push(format!("the outage took more than {limit} ms"));
        }
        if let Some(limit) =
            recovered_max.filter(|&limit| fault.recovered_ms.is_none_or(|time| time > limit))
        {
            missed.push(format!("p99 was not back under 20 ms within {limit} ms"));
        }
        if self == Self::RollingRestart && figures.p99_ms.is_none_or(|p99| p99 >= ms(LATENCY_LIMIT))
        {
            missed.push("p99 was not under 20 ms".to_owned());
        }
        if let (Self::Rejoin, [started, normal]) = (self, &fault.events[..])
            && figures.failures.is_empty()
        {
            let time = *fault.catch_up_s.insert(seconds(normal.at - started.at));
            missed.extend(
                (time > CATCH_UP_MAX_S)
                    .then(|| format!("catching up took over {CATCH_UP_MAX_S} s")),
            );
            let too_big = figures.lab_disk_bytes_max > Some(REJOIN_DISK_BYTES_MAX);
            missed.extend(too_big.then(|| "the lab held more than 60 GB of disk".to_owned()));
        }
    }
}

fn lose_leader(trial: &mut Trial, strike: fn(&mut Trial, Target) -> Result<()>) -> Result<()> {
    let leader = leader(trial)?;
    strike(trial, Target::One(leader))?;
    let replaced = |status: &Status| {
        status
            .partitions
            .iter()
            .all(|each| each.leader.as_deref().is_some_and(|name| name != leader.name()))
    };
    hold(trial, &format!("{leader} replaced as leader"), replaced)?;
    come_back(trial, format!("brought {leader} back"))
}

fn lose_site(trial: &mut Trial, site: Target) -> Result<()> {
    trial.kill(site)?;
    let taken_over = |status: &Status| is_degraded(status) && status.grant != Some(site.name());
    hold(trial, "the other site serving alone", taken_over)?;
    come_back(trial, format!("started {site}"))
}

fn cut_link(trial: &mut Trial) -> Result<()> {
    trial.cut(Link::BETWEEN_SITES)?;
    hold(trial, "one site serving alone", is_degraded)?;
    ensure!(
        trial.stream.timeline().sent_to_other_site > 0,
        "the site without the grant never said so"
    );
    come_back(trial, "healed the link")
}

fn lose_witness(trial: &mut Trial) -> Result<()> {
    trial.kill(Target::WITNESS)?;
    let is_missed = |status: &Status| {
        status.nodes.iter().any(|node| node.name == Machine::WITNESS.name() && !node.up)
    };
    hold(trial, "both sites serving without the witness", |status| {
        is_missed(status) && status.grant.is_none()
    })?;
    come_back(trial, "started the witness")
}

/// The storm is part of the stream of jobs, and begins by itself.
fn weather_storm(trial: &mut Trial) -> Result<()> {
    let storm = trial.now()..trial.now() + STORM;
    trial.mark("the storm begins");
    trial.wait_until(storm.end);
    trial.mark("the storm ends");
    trial.require_pace(storm);
    trial.await_normal()
}

fn spoil_disks(trial: &mut Trial) -> Result<()> {
    for disk in [BadDisk::Restored, BadDisk::Empty] {
        trial.spoil_disk(leader(trial)?, disk)?;
        trial.spoil_disk(Machine::WITNESS, disk)?;
    }
    Ok(())
}

fn lose_power(trial: &mut Trial) -> Result<()> {
    trial.kill(Target::All)?;
    trial.wait(NOTICE);
    ensure!(trial.status().is_err(), "a node still answers");
    come_back(trial, "started every machine")
}

fn build_backlog(stage: &mut Stage, DrillOptions { site, behind, .. }: DrillOptions) -> Result<()> {
    stage.expect_gone(site);
    stage.lab.as_ref().context("this drill needs a lab")?.kill(site)?;
    let workload = Workload::new(
        stage.population.clone(),
        !stage.settings.seed,
        BACKLOG_HASTE * stage.settings.rate,
    );
    let backlog = workload.filter(Job::is_new_transfer).take(behind as usize);
    let stream = stage.load.offer(backlog, Pace::closed_loop())?;
    stage.see_through(stream, behind, &format!("leaving {site} behind"))
}

/// Waits for the fault's `effect` to show, and leaves the fault in place for the rest of the run's
/// span.
fn hold(trial: &mut Trial, effect: &str, shows: impl Fn(&Status) -> bool) -> Result<()> {
    let struck = trial.now();
    await_status(trial, effect, shows)?;
    trial
        .wait_until(trial.stage.settings.span.max(struck + 2 * FAILOVER).max(trial.now() + NOTICE));
    trial.require_pace(struck + FAILOVER..trial.now());
    Ok(())
}

pub(crate) fn await_status(
    trial: &mut Trial,
    effect: &str,
    shows: impl Fn(&Status) -> bool,
) -> Result<()> {
    let struck = trial.now();
    while !trial.status().is_ok_and(|status| shows(&status)) {
        ensure!(trial.now() < struck + EFFECT_PATIENCE, "status never showed {effect}");
        trial.wait(GLANCE);
    }
    Ok(())
}

fn come_back(trial: &mut Trial, words: impl Into<String>) -> Result<()> {
    trial.mend(words)?;
    trial.see_normal()
}

/// Keeps the load on for the run's span, and for long enough that a recovery can show.
fn run_out(trial: &mut Trial, fault_at: Duration) {
    trial.wait_until(trial.stage.settings.span.max(trial.now() + NOTICE));
    if trial.stream.timeline().recovery(fault_at..trial.now() - NOTICE / 2, LATENCY_LIMIT).is_none()
    {
        trial.wait(Duration::from_secs(5));
    }
}

/// The leader of a partition that the seed picks.
pub(crate) fn leader(trial: &Trial) -> Result<Machine> {
    let leaders: Vec<_> =
        trial.status()?.partitions.into_iter().filter_map(|each| each.leader).collect();
    let pick = (trial.stage.settings.seed as usize)
        .checked_rem(leaders.len())
        .context("no partition has a leader")?;
    Ok(leaders[pick].parse()?)
}

fn is_degraded(status: &Status) -> bool {
    status.mode == Mode::Degraded && status.grant.is_some()
}
