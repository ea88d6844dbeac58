//! The drill `restore`: two backups under load, the loss of every disk, and a new cluster from the
//! second backup.
//!
//! The load never stops, and `load::rollback` says how its history is judged. The feeds are read
//! from their beginning only after the restore, so they too must have kept theirs.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use backup::{BackupDirectory, Manifest, Options};
use lab::Target;
use serde::Serialize;

use crate::faults::NOTICE;
use crate::figures::{ms, seconds};
use crate::stage::GLANCE;
use crate::trial::Trial;
use crate::{Figures, LATENCY_LIMIT, Stage};

/// Of the run's span: before each backup, after the second, and once the new cluster has caught up.
const PAUSES: u32 = 4;

#[derive(Debug, Default, Serialize)]
pub struct RestoreFigures {
    pub full_backup_s: f64,
    pub full_backup_bytes: u64,
    pub incremental_backup_s: f64,
    pub incremental_backup_bytes: u64,
    /// Of the transfers that were due while a backup ran, and of the others before the loss.
    pub backup_p99_ms: Option<f64>,
    pub no_backup_p99_ms: Option<f64>,
    /// From the loss until the new cluster reports normal service. It includes the check of the
    /// backup.
    pub restore_s: f64,
    pub in_flight_at_the_cut: u64,
    pub looked_up: usize,
    /// Transfers that were answered after the backup began.
    pub sent_again: usize,
}

pub(crate) fn run(mut stage: Stage) -> Result<Figures> {
    ensure!(stage.settings.owns_lab, "this drill destroys its cluster, so it must make its own");
    let settings = &mut stage.settings;
    ensure!(
        !settings.changes && settings.cutoff_every.is_none(),
        "this drill takes no operator's orders"
    );
    settings.feeds = false;
    let (workload, mut restore) = (stage.workload(), RestoreFigures::default());
    let mut trial = Trial::start(stage, workload)?;
    if let Err(error) = script(&mut trial, &mut restore) {
        trial.stage.failures.push(format!("{error:#}"));
        let _ = trial.mend("gave up, and mended everything");
    }
    let mut figures = trial.finish()?;
    let was_slow = restore.backup_p99_ms > Some(ms(LATENCY_LIMIT));
    figures.missed.extend(was_slow.then(|| "p99 was over 20 ms during the backups".to_owned()));
    Ok(Figures { restore: Some(restore), ..figures })
}

fn script(trial: &mut Trial, figures: &mut RestoreFigures) -> Result<()> {
    let (folder, pause) = (
        BackupDirectory::new(&trial.lab()?.folder().join("backups")),
        trial.stage.settings.span / PAUSES,
    );
    trial.wait(pause);
    let (full, first) = back_up(trial, &folder)?;
    trial.wait(pause);
    trial.stage.load.void_answers();
    let (incremental, second) = back_up(trial, &folder)?;
    ensure!(
        incremental.builds_on().contains(&full.number),
        "the second backup did not build on the first"
    );
    trial.wait(pause.max(NOTICE));

    let answered = trial.now() - NOTICE / 2;
    let others = [Duration::ZERO..first.start, first.end..second.start, second.end..answered];
    let p99 = |spans: &[_]| trial.stream.timeline().transfers_near(spans).quantile(0.99).map(ms);
    (figures.backup_p99_ms, figures.no_backup_p99_ms) =
        (p99(&[first.clone(), second.clone()]), p99(&others));
    (figures.full_backup_s, figures.full_backup_bytes) =
        (seconds(first.end - first.start), full.new_bytes());
    figures.incremental_backup_s = seconds(second.end - second.start);
    figures.incremental_backup_bytes = incremental.new_bytes();

    destroy_and_restore(trial, &folder, incremental.number, figures)?;
    carry_on(trial, pause, figures)
}

/// Also returns when it ran.
fn back_up(trial: &mut Trial, folder: &BackupDirectory) -> Result<(Manifest, Range<Duration>)> {
    let (cluster, began) = (trial.stage.cluster.clone(), trial.now());
    let taken = thread::scope(|scope| {
        let backup = scope.spawn(|| backup::take(&cluster, folder, Options::default(), &|_| ()));
        while !backup.is_finished() {
            trial.wait(GLANCE);
        }
        backup.join().expect("a backup does not panic")
    })?;
    Ok((taken.manifest, began..trial.now()))
}

fn destroy_and_restore(
    trial: &mut Trial,
    folder: &BackupDirectory,
    number: u32,
    figures: &mut RestoreFigures,
) -> Result<()> {
    let (lab, lost_at) = (trial.lab()?, trial.now());
    trial.kill(Target::All)?;
    lab.wipe(Target::All)?;
    let checked = folder.check(number, &trial.stage.progress)?;
    figures.in_flight_at_the_cut = checked.contents.finished_after_the_cut;
    lab.restore_backup(checked, &trial.stage.progress)?;
    trial.stage.load.trust_answers();
    trial.stage.load.accept_ledger(lab.cluster()?.id);
    trial.mend("started the restored cluster")?;
    trial.see_normal()?;
    figures.restore_s = seconds(trial.now() - lost_at);
    ensure!(lab.cluster()?.id != trial.stage.cluster.id, "the restored cluster is not a new one");
    trial.stage.cluster = lab.cluster()?;
    Ok(())
}

/// First the load that has waited drains. The lookups come before anything is sent again.
fn carry_on(trial: &mut Trial, pause: Duration, figures: &mut RestoreFigures) -> Result<()> {
    let last_second = |trial: &Trial| trial.now() - NOTICE..trial.now() - NOTICE / 3;
    while trial.stream.timeline().transfers(last_second(trial)).count() == 0
        && !trial.stream.is_finished()
    {
        trial.wait(GLANCE);
    }
    (trial.stage.progress)("looking up what was acknowledged before the backup");
    figures.looked_up = trial.stage.load.look_up_acknowledged(&trial.stage.cluster)?;
    let voided = trial.stage.load.take_voided();
    figures.sent_again = voided.len();
    trial.stream.timeline().put_off.extend(voided);
    let calm_from = trial.now();
    trial.wait(pause.max(NOTICE));
    trial.require_pace(calm_from..trial.now());
    trial.stream.stop();
    trial.follow_feeds()
}

impl Display for RestoreFigures {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { full_backup_s, incremental_backup_s, restore_s, looked_up, sent_again, .. } =
            self;
        let [full, more] =
            [self.full_backup_bytes, self.incremental_backup_bytes].map(|it| it / 1_000_000);
        let [during, otherwise] =
            [self.backup_p99_ms, self.no_backup_p99_ms].map(crate::summary::millis);
        write!(
            out,
            "{full} MB in {full_backup_s:.1} s, then {more} MB in {incremental_backup_s:.1} s, with p99 {during} \
             (otherwise {otherwise}); restored in {restore_s:.1} s; {looked_up} IDs looked up, {sent_again} sent again"
        )
    }
}
