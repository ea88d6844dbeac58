//! The drill `restore`. It takes two backups under load, destroys every disk, and restores a new
//! cluster from the second backup.
//!
//! The load never stops, and `load::restore` explains how its history is judged. The feeds are read
//! from their beginning after the restore, which checks that the backup kept them too.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use backup::{BackupDirectory, Manifest, Options, Trust};
use config::DocumentVerifier;
use lab::Target;
use serde::Serialize;
use service::Caller;

use crate::faults::DETECTION_TIME;
use crate::figures::{ms, seconds};
use crate::run::Run;
use crate::testbed::POLL_INTERVAL;
use crate::{Figures, LATENCY_LIMIT, Testbed};

/// The run's span is divided by this to get the length of a pause. There is one before each backup,
/// one after the second, and one once the new cluster has caught up.
const PAUSES: u32 = 4;

#[derive(Debug, Default, Serialize)]
pub struct RestoreFigures {
    pub full_backup_s: f64,
    pub full_backup_bytes: u64,
    pub incremental_backup_s: f64,
    pub incremental_backup_bytes: u64,
    /// The p99 of the transfers that were due during a backup. The next field is for the other
    /// transfers before the disks were destroyed.
    pub backup_p99_ms: Option<f64>,
    pub no_backup_p99_ms: Option<f64>,
    /// From the loss until the new cluster reports normal service. It includes the check of the
    /// backup.
    pub restore_s: f64,
    pub looked_up: usize,
    /// Transfers that were answered after the backup began.
    pub sent_again: usize,
}

pub(crate) fn run(mut testbed: Testbed) -> Result<Figures> {
    ensure!(testbed.settings.owns_lab, "this drill destroys its cluster, so it must make its own");
    let settings = &mut testbed.settings;
    ensure!(
        !settings.changes && settings.cutoff_every.is_none(),
        "this drill cannot be combined with cut-offs or account changes"
    );
    settings.feeds = false;
    let (workload, mut restore) = (testbed.workload(), RestoreFigures::default());
    let mut run = Run::start(testbed, workload)?;
    if let Err(error) = script(&mut run, &mut restore) {
        run.give_up(&error);
    }
    let mut figures = run.finish()?;
    let was_slow = restore.backup_p99_ms > Some(ms(LATENCY_LIMIT));
    figures.missed.extend(was_slow.then(|| "p99 was over 20 ms during the backups".to_owned()));
    Ok(Figures { restore: Some(restore), ..figures })
}

fn script(run: &mut Run, figures: &mut RestoreFigures) -> Result<()> {
    let (directory, pause) = (
        BackupDirectory::new(&run.lab()?.directory().join("backups")),
        run.testbed.settings.span / PAUSES,
    );
    run.wait(pause);
    let (full, first) = back_up(run, &directory)?;
    run.wait(pause);
    run.testbed.load.void_answers();
    let (incremental, second) = back_up(run, &directory)?;
    ensure!(
        incremental.builds_on().contains(&full.number),
        "the second backup did not build on the first"
    );
    run.wait(pause.max(DETECTION_TIME));

    let answered = run.now() - DETECTION_TIME / 2;
    let others = [Duration::ZERO..first.start, first.end..second.start, second.end..answered];
    let p99 = |spans: &[_]| run.stream.timeline().transfers_near(spans).quantile(0.99).map(ms);
    (figures.backup_p99_ms, figures.no_backup_p99_ms) =
        (p99(&[first.clone(), second.clone()]), p99(&others));
    (figures.full_backup_s, figures.full_backup_bytes) =
        (seconds(first.end - first.start), full.new_bytes());
    figures.incremental_backup_s = seconds(second.end - second.start);
    figures.incremental_backup_bytes = incremental.new_bytes();

    destroy_and_restore(run, &directory, incremental.number, figures)?;
    continue_after_restore(run, pause, figures)
}

/// Takes a backup, and returns its manifest and the time in which it ran.
fn back_up(run: &mut Run, directory: &BackupDirectory) -> Result<(Manifest, Range<Duration>)> {
    let (cluster, began) = (run.testbed.cluster.clone(), run.now());
    let taken = thread::scope(|scope| {
        let backup = scope.spawn(|| {
            backup::take(&cluster, directory, Options::default(), SystemTime::now(), &|_| ())
        });
        while !backup.is_finished() {
            run.wait(POLL_INTERVAL);
        }
        backup.join().expect("a backup does not panic")
    })?;
    Ok((taken.manifest, began..run.now()))
}

fn destroy_and_restore(
    run: &mut Run,
    directory: &BackupDirectory,
    number: u32,
    figures: &mut RestoreFigures,
) -> Result<()> {
    let (lab, lost_at) = (run.lab()?, run.now());
    run.kill(Target::All)?;
    lab.wipe(Target::All)?;
    let signer = DocumentVerifier::load(&run.testbed.cluster.credentials(Caller::Operator)?.cert)?;
    let checked = directory.check(number, &Trust::Signer(signer), &run.testbed.progress)?;
    lab.restore_backup(checked, &run.testbed.progress)?;
    run.testbed.load.trust_answers();
    run.testbed.load.accept_ledger(lab.cluster()?.id);
    run.heal_all("started the restored cluster")?;
    run.await_and_mark_normal()?;
    figures.restore_s = seconds(run.now() - lost_at);
    ensure!(lab.cluster()?.id != run.testbed.cluster.id, "the restored cluster is not a new one");
    run.testbed.cluster = lab.cluster()?;
    crate::recover::confirm_blocks(run)
}

/// Waits for the load to catch up, and looks up the acknowledged transfers before any is sent
/// again.
fn continue_after_restore(
    run: &mut Run,
    pause: Duration,
    figures: &mut RestoreFigures,
) -> Result<()> {
    let last_second = |run: &Run| run.now() - DETECTION_TIME..run.now() - DETECTION_TIME / 3;
    while run.stream.timeline().transfers(last_second(run)).count() == 0
        && !run.stream.is_finished()
    {
        run.wait(POLL_INTERVAL);
    }
    (run.testbed.progress)("looking up what was acknowledged before the backup");
    figures.looked_up = run.testbed.load.look_up_acknowledged(&run.testbed.cluster)?;
    let voided = run.testbed.load.take_voided();
    figures.sent_again = voided.len();
    run.stream.timeline().put_off.extend(voided);
    let calm_from = run.now();
    run.wait(pause.max(DETECTION_TIME));
    run.require_pace(calm_from..run.now());
    run.stream.stop();
    run.follow_feeds()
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
