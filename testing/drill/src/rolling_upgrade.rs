//! The drill `rolling-upgrade`, which follows docs/upgrading.md from this program to a newer one.
//!
//! The load never stops, so one history spans both releases and the switch. The members follow their feeds
//! throughout. Each step's longest pause is measured by itself, since the loss of a site may take longer.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use lab::{Lab, Machine, Target};
use model::Rules;
use serde::{Deserialize, Serialize};
use service::Status;

use crate::drills::{await_status, is_degraded};
use crate::faults::DETECTION_TIME;
use crate::figures::seconds;
use crate::recover::run_program;
use crate::run::Run;
use crate::{Figures, Testbed, rolling};

const RESTART_MAX_MS: u64 = 50;
const FAILOVER_MAX_MS: u64 = 200;

/// The program to which the drill upgrades, as its `--version` describes it.
#[derive(Clone, Debug, Deserialize)]
pub struct Newer {
    #[serde(skip)]
    program: PathBuf,
    newest_rules: u8,
    oldest_served_rules: u8,
}

impl Newer {
    /// Fails unless the program can serve beside this one.
    pub fn of(program: &Path) -> Result<Self> {
        let shown = program.display();
        // The lab starts its processes in another directory.
        let program = program.canonicalize().with_context(|| format!("cannot find {shown}"))?;
        let output = Command::new(&program).args(["--version", "--json"]).output();
        let output = output.with_context(|| format!("cannot run {shown}"))?;
        let newer: Self = serde_json::from_slice(&output.stdout)
            .with_context(|| format!("{shown} is not `meridian` of release 9 or later"))?;
        let (own, served) = (Rules::NEWEST.get(), newer.oldest_served_rules..=newer.newest_rules);
        ensure!(
            served.contains(&own),
            "{shown} does not serve under version {own}; run the drill with the release just before it"
        );
        Ok(Self { program, ..newer })
    }
}

#[derive(Debug, Serialize)]
pub struct RollingUpgradeFigures {
    pub steps: Vec<StepFigures>,
}

#[derive(Debug, Serialize)]
pub struct StepFigures {
    pub what: String,
    pub at_s: f64,
    /// The longest time without service, from the step's beginning until the next one's.
    pub pause_ms: u64,
    pub limit_ms: u64,
}

struct Script<'a> {
    run: &'a mut Run,
    older: Lab,
    newer: Lab,
    upgraded: Vec<Machine>,
    steps: Vec<StepFigures>,
}

pub(crate) fn run(mut testbed: Testbed, to: &Newer, site: Target) -> Result<Figures> {
    testbed.settings.feeds = true;
    let workload = testbed.workload();
    let mut run = Run::start(testbed, workload)?;
    let older = run.lab()?;
    let newer = Lab::open(older.directory(), &to.program)?;
    let mut script =
        Script { run: &mut run, older, newer, upgraded: Vec::new(), steps: Vec::new() };
    let played = script.play(to.newest_rules.max(Rules::NEWEST.get()), site);
    let steps = script.measure();
    if let Err(error) = played {
        run.give_up(&error);
    }
    let mut figures = run.finish()?;
    for StepFigures { what, limit_ms, .. } in steps.iter().filter(|it| it.pause_ms > it.limit_ms) {
        figures.missed.push(format!("the step \"{what}\" cost more than {limit_ms} ms"));
    }
    Ok(Figures { rolling_upgrade: Some(RollingUpgradeFigures { steps }), ..figures })
}

impl Script<'_> {
    fn play(&mut self, version: u8, site: Target) -> Result<()> {
        let [a1, a2, a3, b1, b2] = ["a1", "a2", "a3", "b1", "b2"].map(str::parse::<Machine>);
        let ([a1, a2, a3, b1, b2], witness) = ([a1?, a2?, a3?, b1?, b2?], Machine::WITNESS);
        let has_a_switch = version > Rules::NEWEST.get();
        self.run.wait(DETECTION_TIME);
        [a1, b1, witness, a2].into_iter().try_for_each(|it| self.upgrade(it))?;
        if has_a_switch {
            self.expect_refusal_of_the_switch()?;
        }
        self.lose(site)?;
        [a1, a3].into_iter().try_for_each(|it| self.refill(it))?;
        self.verify(self.older.clone())?;
        self.verify(self.newer.clone())?;
        self.older.roster()?.all().try_for_each(|it| self.upgrade(it))?;

        let returning = [a1, witness, b2];
        returning.into_iter().try_for_each(|it| self.take_back(it))?;
        self.verify(self.older.clone())?;
        returning.into_iter().try_for_each(|it| self.upgrade(it))?;

        self.run.testbed.lab = Some(self.newer.clone());
        if has_a_switch {
            self.switch(version)?;
            [witness, b2].into_iter().try_for_each(|it| self.expect_refusal_of_the_disk(it))?;
            self.expect_refusal_by_the_peers(a2)?;
        }
        self.verify(self.newer.clone())?;
        self.run.wait_until(self.run.testbed.settings.span.max(self.run.now() + DETECTION_TIME));
        Ok(())
    }

    fn begin(&mut self, what: String, limit_ms: u64) {
        self.steps.push(StepFigures { what, at_s: seconds(self.run.now()), pause_ms: 0, limit_ms });
    }

    fn measure(mut self) -> Vec<StepFigures> {
        let (timeline, mut end) = (self.run.stream.timeline(), self.run.now());
        for step in self.steps.iter_mut().rev() {
            let began = Duration::from_secs_f64(step.at_s);
            let Range { start, end: resumed } = timeline.longest_outage(began..end);
            (step.pause_ms, end) = (resumed.saturating_sub(start).as_millis() as u64, began);
        }
        self.steps
    }

    /// Starts the machines of `target`, each with the program that it is meant to have, and awaits normal service.
    fn start(&mut self, target: Target) -> Result<()> {
        self.run.mark(format!("started {target}"));
        for machine in self.older.roster()?.all().filter(|&it| target.includes(it)) {
            let lab = if self.upgraded.contains(&machine) { &self.newer } else { &self.older };
            lab.start(Target::One(machine))?;
            self.run.testbed.expected.push(machine);
        }
        self.run.testbed.watch.clone().await_normal(|_| {
            self.run.wait(Duration::from_millis(1));
            ensure!(self.run.testbed.failures.is_empty(), "the releases do not work together");
            Ok(())
        })
    }

    fn upgrade(&mut self, machine: Machine) -> Result<()> {
        if self.upgraded.contains(&machine) {
            return Ok(());
        }
        self.begin(format!("upgrade {machine}"), RESTART_MAX_MS);
        rolling::stop(self.run, machine)?;
        self.upgraded.push(machine);
        self.start(Target::One(machine))
    }

    fn take_back(&mut self, machine: Machine) -> Result<()> {
        self.begin(format!("take {machine} back"), RESTART_MAX_MS);
        rolling::stop(self.run, machine)?;
        self.upgraded.retain(|&it| it != machine);
        self.start(Target::One(machine))
    }

    fn refill(&mut self, machine: Machine) -> Result<()> {
        self.begin(format!("refill {machine}"), RESTART_MAX_MS);
        rolling::stop(self.run, machine)?;
        self.older.wipe(Target::One(machine))?;
        self.start(Target::One(machine))
    }

    fn lose(&mut self, site: Target) -> Result<()> {
        self.begin(format!("lose {site}"), FAILOVER_MAX_MS);
        self.run.kill(site)?;
        await_status(self.run, "the other site serving alone", is_degraded)?;
        self.run.wait(DETECTION_TIME);
        self.start(site)
    }

    fn verify(&mut self, lab: Lab) -> Result<()> {
        self.begin("verify".into(), RESTART_MAX_MS);
        run_program(self.run, &lab, &["verify"]).map(drop)
    }

    fn expect_refusal_of_the_switch(&mut self) -> Result<()> {
        let answer = run_program(self.run, &self.newer, &["upgrade"]);
        let is_refused =
            answer.as_ref().is_err_and(|it| it.to_string().contains("upgrade_refused"));
        ensure!(is_refused, "the switch was not refused beside the older release: {answer:?}");
        Ok(())
    }

    fn switch(&mut self, version: u8) -> Result<()> {
        self.begin("switch".into(), RESTART_MAX_MS);
        run_program(self.run, &self.newer, &["upgrade"])?;
        await_status(self.run, "the new version on every disk", |status| {
            let mut protocols = status.nodes.iter().map(|it| it.protocol);
            status.rules == Some(version)
                && protocols.all(|it| it.is_some_and(|it| it.writes == it.reads_to))
        })?;
        self.run.wait(DETECTION_TIME);
        Ok(())
    }

    fn expect_refusal_of_the_disk(&mut self, machine: Machine) -> Result<()> {
        self.begin(format!("try the older release on the disk of {machine}"), RESTART_MAX_MS);
        rolling::stop(self.run, machine)?;
        let data = self.run.testbed.cluster.node(&machine.name())?.data.clone();
        let (before, target) = (files_in(&data)?, Target::One(machine));
        _ = self.older.start(target);
        await_status(self.run, "a refusal of the switched disk", |_| {
            let ended = self.older.ensure_running(target);
            ended.is_err_and(|it| it.to_string().contains("run the release that wrote it"))
        })?;
        ensure!(files_in(&data)? == before, "the older release has changed the disk of {machine}");
        self.start(target)
    }

    fn expect_refusal_by_the_peers(&mut self, machine: Machine) -> Result<()> {
        self.begin(format!("try the older release on an empty {machine}"), RESTART_MAX_MS);
        rolling::stop(self.run, machine)?;
        let (target, reason) =
            (Target::One(machine), format!("{machine} to run a release that fits"));
        self.older.wipe(target).and_then(|()| self.older.start(target))?;
        let says_so = |it: &Status| it.waiting_for.iter().any(|line| line.starts_with(&reason));
        await_status(self.run, "a refusal of the older release", says_so)?;
        self.older.kill(target)?;
        self.start(target)
    }
}

/// The length of each file, and when it was last written.
fn files_in(dir: &Path) -> io::Result<BTreeMap<PathBuf, (u64, std::time::SystemTime)>> {
    let mut files = BTreeMap::new();
    for entry in walkdir::WalkDir::new(dir) {
        let path = entry?.into_path();
        let metadata = fs::metadata(&path)?;
        files.insert(path, (metadata.len(), metadata.modified()?));
    }
    Ok(files)
}

impl Display for StepFigures {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { what, at_s, pause_ms, .. } = self;
        write!(out, "at {at_s:.1} s, {what}: {pause_ms} ms without service at the longest")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_patch_that_plants_ungated_changes_still_applies() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
        let mut git = Command::new("git");
        // Inside another repository, Git would pass over every file of this one.
        git.current_dir(root).env("GIT_CEILING_DIRECTORIES", root.parent().unwrap());
        let output = git.args(["apply", "--check", "testing/compat/ungated.patch"]).output();
        let output = output.expect("this test needs Git");
        assert!(
            output.status.success(),
            "ungated.patch no longer applies; testing/compat/README.md says how to mend it\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
}
