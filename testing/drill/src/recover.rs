//! The drill `recover`. It causes disasters that the cluster cannot survive by itself, under load,
//! and then runs `meridian recover`.
//!
//! The load never stops, and `load::recovery` explains how its history is judged. The feeds are
//! read from their beginning after the last recovery.

use std::fmt::{self, Display, Formatter};
use std::process::Stdio;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use checker::Answer;
use client::Endpoint;
use config::{Cluster, Loss, Site};
use lab::{Lab, Link, Target};
use load::{Acknowledged, Job};
use serde::Serialize;
use serde_json::Value;
use service::{Caller, Mode, Status};

use crate::drills::{await_status, lose_power_and};
use crate::faults::DETECTION_TIME;
use crate::figures::seconds;
use crate::run::Run;
use crate::testbed::POLL_INTERVAL;
use crate::{Figures, Testbed};

/// The longest time from the command until every partition has settled a new transfer.
const SERVICE_BACK_MAX: Duration = Duration::from_secs(60);
/// The run's span is divided by this to get the length of a pause. There is one before each
/// disaster, and another while site A serves alone.
const PAUSES: u32 = 12;
/// The old machines are called in this many rounds, with a pause of `DETECTION_TIME / 3` after
/// each.
const OLD_MACHINE_ROUNDS: usize = 10;
const CALLS_PER_ROUND: usize = 100;
/// How long to wait for an old machine to read its disk, or for the load to catch up after a
/// recovery.
const TIMEOUT: Duration = Duration::from_secs(180);
/// Full load fills this in a few seconds, and a light one within `TIMEOUT`.
const SMALL_WITNESS_MIB: u32 = 16;
const B_TO_WITNESS: Link = Link(Target::SiteB, Target::WITNESS);

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Disaster {
    /// Every machine loses power, and site A does not come back. No transfer may be lost
    PowerLoss,
    /// Protection is waived, the sites are cut apart, and site A serves alone and is then lost.
    /// Its last transfers are lost with it
    LostHolder,
    /// Protection is waived, site B is evicted and keeps up, and site A is then lost
    Evicted,
    /// Site B is down, and site A serves alone and is then lost. The witness has its transfers, so
    /// none may be lost
    LoneSite,
    /// The same, but site A is lost only once it has filled the witness, and refuses new transfers
    FullWitness,
    /// Site B is cut off, and site A serves alone and is then lost with the witness. It needs
    /// --standby, and may lose only what that lacks
    SiteAndWitness,
}

impl Disaster {
    fn may_lose_transfers(self) -> bool {
        matches!(self, Self::LostHolder | Self::Evicted | Self::SiteAndWitness)
    }

    fn witness_space_mib(self) -> Option<u32> {
        match self {
            Self::LostHolder | Self::Evicted => Some(0),
            Self::FullWitness => Some(SMALL_WITNESS_MIB),
            Self::PowerLoss | Self::LoneSite | Self::SiteAndWitness => None,
        }
    }
}

/// The first three fields summarise `recoveries`, with the longest time and the total counts.
#[derive(Debug, Serialize)]
pub struct RecoverFigures {
    pub command_to_service_s: Option<f64>,
    pub transfers_lost: usize,
    pub transfers_repaired: usize,
    pub recoveries: Vec<Recovery>,
}

#[derive(Debug, Serialize)]
pub struct Recovery {
    pub disaster: Disaster,
    /// What the command said could be lost.
    pub verdict: String,
    /// The time from the start of the command until it ended. The next field runs until every
    /// partition had settled a new transfer.
    pub command_s: f64,
    pub command_to_service_s: f64,
    /// The transfers that the command told the members to send again.
    pub sent_again: usize,
    /// Those of them that a lookup did not find in the new ledger.
    pub transfers_lost: usize,
    /// The lost transfers that have an outcome again. The next field counts those whose outcome
    /// differs from the first.
    pub transfers_repaired: usize,
    pub outcomes_changed: usize,
    /// The calls that the old machines answered with `retry`. Any other answer fails the drill.
    pub refused_by_old_machines: usize,
}

struct Damage {
    lost: Target,
    /// The standby has every answer from before this second, if the disaster needs one.
    kept_before: Option<u64>,
}

pub(crate) fn run(mut testbed: Testbed, only: Option<Disaster>) -> Result<Figures> {
    ensure!(
        testbed.settings.owns_lab,
        "this drill gives up machines, so it must make its own cluster"
    );
    let settings = &mut testbed.settings;
    ensure!(
        !settings.changes && settings.cutoff_every.is_none(),
        "this drill cannot be combined with cut-offs or account changes"
    );
    settings.feeds = false;
    ensure!(
        only != Some(Disaster::SiteAndWitness)
            || testbed.lab.as_ref().is_some_and(Lab::has_standby),
        "that disaster needs --standby"
    );
    testbed.load.expect_recoveries();
    let usual = vec![Disaster::PowerLoss, Disaster::LostHolder, Disaster::LoneSite];
    let disasters = only.map_or(usual, |disaster| vec![disaster]);
    let (workload, mut recoveries) = (testbed.workload(), Vec::new());
    let mut run = Run::start(testbed, workload)?;
    if let Err(error) = script(&mut run, &disasters, &mut recoveries) {
        run.testbed.failures.push(format!("{error:#}"));
        let _ = run.heal_all("gave up, and healed every fault");
    }
    let mut figures = run.finish()?;
    let slowest = recoveries.iter().map(|it| it.command_to_service_s).reduce(f64::max);
    if slowest > Some(seconds(SERVICE_BACK_MAX)) {
        figures
            .missed
            .push(format!("service was not back within {SERVICE_BACK_MAX:?} of the command"));
    }
    let recover = RecoverFigures {
        command_to_service_s: slowest,
        transfers_lost: recoveries.iter().map(|it| it.transfers_lost).sum(),
        transfers_repaired: recoveries.iter().map(|it| it.transfers_repaired).sum(),
        recoveries,
    };
    Ok(Figures { recover: Some(recover), ..figures })
}

fn script(run: &mut Run, disasters: &[Disaster], recoveries: &mut Vec<Recovery>) -> Result<()> {
    let pause = DETECTION_TIME.max(run.testbed.settings.span / PAUSES);
    for &disaster in disasters {
        set_witness_space(run, disaster.witness_space_mib())?;
        run.wait(pause);
        let old = run.testbed.cluster.clone();
        let Damage { lost, kept_before } = inject(run, disaster, pause)?;
        recoveries.push(recover(run, disaster, lost)?);
        let recovery = recoveries.last_mut().expect("it has just been added");
        match disaster {
            Disaster::PowerLoss | Disaster::LoneSite | Disaster::FullWitness => {
                ensure!(recovery.sent_again == 0, "the command said: {}", recovery.verdict)
            }
            Disaster::LostHolder => {
                ensure!(recovery.transfers_lost > 0, "the disaster lost no transfer")
            }
            Disaster::SiteAndWitness => {
                let loss = run.testbed.cluster.predecessor.map(|it| it.loss);
                ensure!(
                    matches!(loss, Some(Loss::Since(time)) if Some(time) >= kept_before),
                    "the command gave up more than the standby lacked: {}",
                    recovery.verdict
                )
            }
            Disaster::Evicted => {}
        }

        run.heal_all(format!("started {lost} with the old disks"))?;
        recovery.refused_by_old_machines = call_old_machines(run, &old, lost)?;
        run.kill(lost)?;
        run.lab()?.wipe(lost)?;
        run.heal_all(format!("started {lost} with empty disks"))?;
        if disaster == Disaster::Evicted {
            run_command(run, &["evict", "b", "--undo"])?;
        }
        run.await_and_mark_normal()?;
        await_backlog(run)?;
    }
    let calm_from = run.now();
    run.wait(pause);
    run.require_pace(calm_from..run.now());
    run.stream.stop();
    run.follow_feeds()
}

/// Changes the setting as an operator would, in the cluster file and by a restart of the witness.
fn set_witness_space(run: &mut Run, witness_space_mib: Option<u32>) -> Result<()> {
    let cluster = run.lab()?.cluster()?;
    if cluster.witness_space_mib != witness_space_mib {
        Cluster { witness_space_mib, ..cluster }.save()?;
        run.kill(Target::WITNESS)?;
        run.heal_all("started the witness with another space for entries")?;
        run.await_normal()?;
    }
    Ok(())
}

/// Causes the disaster. Returns once every survivor reports that it cannot serve.
fn inject(run: &mut Run, disaster: Disaster, pause: Duration) -> Result<Damage> {
    let mut kept_before = None;
    let (lab, lost): (_, Target) = (run.lab()?, "a".parse()?);
    let survivors: Vec<_> =
        lab.roster()?.all().filter(|&machine| !lost.includes(machine)).collect();
    if disaster == Disaster::PowerLoss {
        lose_power_and(run, lost)?;
    } else {
        match disaster {
            Disaster::Evicted => run_command(run, &["evict", "b"]).map(drop)?,
            Disaster::LoneSite | Disaster::FullWitness => run.kill(Target::SiteB)?,
            _ => {
                // Site B could otherwise win the grant, if site A stalls just then.
                run.cut(B_TO_WITNESS)?;
                run.cut(Link::BETWEEN_SITES)?;
            }
        }
        let serves_alone =
            |it: &Status| it.mode == Mode::Degraded && it.grant.as_deref() == Some("a");
        await_status(run, "site A serving alone", serves_alone)?;
        if disaster == Disaster::SiteAndWitness {
            // Site B stays cut off, or it would keep up through the witness, and have more than the standby.
            kept_before = Some(UNIX_EPOCH.elapsed()?.as_secs());
            lab.await_standby()?;
        } else if disaster == Disaster::LostHolder {
            lab.heal(B_TO_WITNESS)?;
        } else if disaster == Disaster::FullWitness {
            let refuses = |run: &Run| run.testbed.watch.views().iter().any(|it| it.out_of_space);
            wait_for(run, "site A to fill the witness", refuses)?;
            // The recovery restarts the witness, and the site that then serves alone must not fill it too.
            Cluster { witness_space_mib: None, ..lab.cluster()? }.save()?;
        }
        run.wait(pause);
        run.kill(lost)?;
        if disaster == Disaster::SiteAndWitness {
            run.kill(Target::WITNESS)?;
            lab.wipe(Target::WITNESS)?;
            lab.heal(B_TO_WITNESS)?;
        }
        run.heal_sites()?;
        lab.start(Target::SiteB)?;
    }
    let is_waiting = |run: &Run| {
        let views = run.testbed.watch.views();
        // The `Watch` does not poll the witness.
        views.len() + 1 == survivors.len()
            && views.iter().all(|view| view.mode == Mode::Unavailable)
    };
    wait_for(run, "the survivors to say that they cannot serve", is_waiting)?;
    run.wait(DETECTION_TIME);
    Ok(Damage { lost, kept_before })
}

/// Runs the command, and then does what it tells the members to do.
fn recover(run: &mut Run, disaster: Disaster, lost: Target) -> Result<Recovery> {
    run.testbed.expect_gone(Target::All);
    let began = run.now();
    let name = lost.name();
    let mut words = vec!["recover", "--lost", &name, "--yes"];
    words.extend(disaster.may_lose_transfers().then_some("--accept-loss"));
    let standby = run.lab()?.following_standby()?.map(|it| it.cluster()).transpose()?;
    let standby = standby.map(|cluster| cluster.file.display().to_string());
    words.extend(standby.iter().flat_map(|file| ["--standby", file]));
    let needs_standby = disaster == Disaster::SiteAndWitness;
    words.extend(needs_standby.then_some(["--stopped", &name]).into_iter().flatten());
    let report = run_command(run, &words)?;
    ensure!(!needs_standby || report["from_standby"] == true, "the standby was not used: {report}");
    let command_time = run.now() - began;
    let new = run.lab()?.cluster()?;
    let predecessor = new.predecessor.filter(|it| it.ledger == run.testbed.cluster.id);
    let loss =
        predecessor.with_context(|| format!("the command created no new ledger: {report}"))?.loss;
    ensure!(
        report["may_lose_transfers"] == (loss != Loss::Nothing)
            && report["resend_since"].as_str() == loss.resend_since().as_deref(),
        "the cluster file says that {loss}, and the command said {report}"
    );
    let acknowledged = run.testbed.load.follow_recovery(new.id, loss)?;
    run.testbed.expected = run.lab()?.roster()?.all().filter(|&it| !lost.includes(it)).collect();
    run.testbed.cluster = new;
    if loss != Loss::Nothing {
        confirm_blocks(run)?;
    }
    run.mark("the members continue in the new ledger");

    let command_to_service = await_service(run, began)?;
    await_backlog(run)?;
    let Repaired { lost, outcomes_changed } = repair(run, &acknowledged)?;
    Ok(Recovery {
        disaster,
        verdict: report["verdict"].as_str().unwrap_or_default().to_owned(),
        command_s: seconds(command_time),
        command_to_service_s: seconds(command_to_service),
        sent_again: acknowledged.in_doubt.len(),
        transfers_lost: lost,
        transfers_repaired: lost,
        outcomes_changed,
        refused_by_old_machines: 0,
    })
}

/// Returns how long after `began` every partition had settled a new transfer.
pub(crate) fn await_service(run: &mut Run, began: Duration) -> Result<Duration> {
    let outage_end = |run: &Run| run.stream.timeline().longest_outage(began..run.now()).end;
    wait_for(run, "service in every partition", |run| {
        outage_end(run) + DETECTION_TIME < run.now()
    })?;
    Ok(outage_end(run) - began)
}

/// How many transfers were lost and have an outcome again, and how many of those have another one.
pub(crate) struct Repaired {
    pub lost: usize,
    pub outcomes_changed: usize,
}

/// Finds out which transfers were lost, and sends again all that may have been. The lookups come
/// first, because a transfer that has been sent again is no longer missing. The checker judges the
/// lookups.
pub(crate) fn repair(run: &mut Run, acknowledged: &Acknowledged) -> Result<Repaired> {
    let Testbed { load, cluster, progress, .. } = &run.testbed;
    progress("looking up what the old ledger had acknowledged");
    load.look_up_all(cluster, acknowledged.latest_kept[..].into())?;
    let lost = load.look_up_all(cluster, acknowledged.in_doubt.keys().copied().collect())?;
    run.testbed.send_at_once(&acknowledged.to_resend(), "sending again what may have been lost")?;
    let outcomes = run.testbed.load.new_outcomes(acknowledged);
    let repaired =
        || lost.iter().filter_map(|id| Some((acknowledged.in_doubt[id].1, *outcomes.get(id)?)));
    ensure!(repaired().count() == lost.len(), "a lost transfer has no outcome in the new ledger");
    let outcomes_changed = repaired().filter(|(first, second)| first != second).count();
    Ok(Repaired { lost: lost.len(), outcomes_changed })
}

/// Calls the lost machines, as a member that has not heard of the recovery would. Returns how many
/// calls they refused.
///
/// Half of the calls repeat the beginning of the run, which the old disks could answer without a
/// quorum. The rest are new.
fn call_old_machines(run: &mut Run, old: &Cluster, lost: Target) -> Result<usize> {
    let Testbed { population, settings, .. } = &run.testbed;
    let new_jobs = load::Workload::new(population.clone(), !settings.seed, settings.rate);
    let jobs: Vec<_> = run
        .testbed
        .workload()
        .take(CALLS_PER_ROUND / 2)
        .chain(new_jobs)
        .take(CALLS_PER_ROUND)
        .collect();
    let is_lost = |name: &str| name.parse().is_ok_and(|machine| lost.includes(machine));
    let nodes = old.nodes.iter().filter(|node| node.site != Site::Witness && is_lost(&node.name));
    let endpoints = nodes.map(|node| Endpoint::new(old, node, Caller::Operator));
    let endpoints = endpoints.collect::<Result<Vec<_>, _>>()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listen =
        |_: &Run| endpoints.iter().all(|endpoint| runtime.block_on(endpoint.connect()).is_ok());
    wait_for(run, "the old machines to read their disks", listen)?;
    for _ in 0..OLD_MACHINE_ROUNDS {
        for endpoint in &endpoints {
            let refused = async { tokio::time::timeout(TIMEOUT, refuses(endpoint, &jobs)).await? };
            runtime
                .block_on(refused)
                .with_context(|| format!("the old machine {}", endpoint.name))?;
        }
        run.wait(DETECTION_TIME / 3);
    }
    Ok(OLD_MACHINE_ROUNDS * endpoints.len() * jobs.len())
}

async fn refuses(endpoint: &Endpoint, jobs: &[Job]) -> Result<()> {
    let (calls, mut replies) = endpoint.connect().await?;
    (0..).zip(jobs).try_for_each(|(tag, job)| calls.send(tag, job.request.into()))?;
    let mut refused = 0;
    while refused < jobs.len() {
        for (tag, reply) in replies.next().await? {
            if !matches!(Answer::from(&reply), Answer::Retry(_)) {
                bail!("it gave a final answer to {:?}: {reply:?}", jobs[tag as usize].request);
            }
            refused += 1;
        }
    }
    Ok(())
}

/// Ends the pause after a loss. These drills block nothing, so there is nothing to repeat first.
///
/// The command's answer cannot show that there was a pause: if it is sent twice, it says "so already".
pub(crate) fn confirm_blocks(run: &mut Run) -> Result<()> {
    wait_for(run, "the status to show that the loss has paused payments", |run| {
        run.status().is_ok_and(|status| status.unconfirmed.operators)
    })?;
    let (ledger, timeout) = (run.testbed.cluster.id.to_string(), TIMEOUT.as_secs().to_string());
    let words = ["members", "confirm-blocks", "--all", "--ledger", &ledger, "--timeout", &timeout];
    run_command(run, &words).map(drop)
}

/// Runs `meridian` with these arguments, as an operator would, and returns its JSON report.
pub(crate) fn run_command(run: &mut Run, words: &[&str]) -> Result<Value> {
    run_program(run, &run.lab()?, words)
}

/// The same with this lab's program.
pub(crate) fn run_program(run: &mut Run, lab: &lab::Lab, words: &[&str]) -> Result<Value> {
    let line = format!("meridian {}", words.join(" "));
    run.mark(format!("ran {line}"));
    let mut command = lab.operator_command(words);
    let output = thread::scope(|scope| {
        let running = scope.spawn(|| command.arg("--json").stdin(Stdio::null()).output());
        while !running.is_finished() {
            run.wait(POLL_INTERVAL);
        }
        running.join().expect("waiting for a process does not panic")
    })?;
    let report = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success(), "`{line}` failed: {report}");
    Ok(serde_json::from_str(&report)?)
}

/// Waits until the transfers that fell due during the outage have been answered.
pub(crate) fn await_backlog(run: &mut Run) -> Result<()> {
    wait_for(run, "the load to be answered on time", |run| {
        run.stream
            .timeline()
            .transfers(run.now() - DETECTION_TIME..run.now() - DETECTION_TIME / 3)
            .count()
            > 0
    })
}

fn wait_for(run: &mut Run, what: &str, has_come: impl Fn(&Run) -> bool) -> Result<()> {
    let deadline = run.now() + TIMEOUT;
    while !has_come(run) {
        ensure!(run.now() < deadline && !run.stream.is_finished(), "timed out waiting for {what}");
        run.wait(POLL_INTERVAL);
    }
    Ok(())
}

impl Display for Recovery {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            command_to_service_s: time, sent_again, transfers_lost, transfers_repaired, ..
        } = self;
        let Self { disaster, outcomes_changed, refused_by_old_machines: refused, .. } = self;
        let disaster = clap::ValueEnum::to_possible_value(disaster).expect("none is hidden");
        write!(
            out,
            "{}: service {time:.1} s after the command; {sent_again} transfers sent again, of which \
             {transfers_lost} were lost and {transfers_repaired} repaired ({outcomes_changed} with another \
             outcome); the old machines refused all {refused} calls",
            disaster.get_name()
        )
    }
}
