//! Finds the latest backup, cut-off and verification in the audit log, for the metrics and the console.
//!
//! Invariant: no request waits for the audit log, because the metrics matter most when the ledger does
//! not answer. A request gets what is known, and starts a reading in the background.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use ledger::{AuditAction, AuditEntry};
use serde::Serialize;
use service::{Call, Reply, Topic, Warning};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::backend::Session;

/// The kinds of the notes with which a backup and a verification begin.
pub(crate) const BACKUP: &str = "backup";
pub(crate) const VERIFY: &str = "verify";
/// The kind of the note with which `meridian backup take` says that its backup is saved.
pub(crate) const FINISH_BACKUP: &str = "finish_backup";

/// The kinds of the notes with which a command gives its verdict.
pub(crate) struct Verdicts {
    pub sound: &'static str,
    pub unsound: &'static str,
}

pub(crate) const OF_VERIFY: Verdicts =
    Verdicts { sound: "verify_sound", unsound: "verify_unsound" };
pub(crate) const OF_BACKUP: Verdicts =
    Verdicts { sound: "backup_sound", unsound: "backup_unsound" };

/// How the note of a verification ends if that has left out the records in object storage.
pub(crate) const WITHOUT_OLD_RECORDS: &str = ", without reading its old records";

const BACKUP_CHECK: &str = "backup_check";

const BETWEEN_READINGS: Duration = Duration::from_secs(2);
/// A reading goes back by this many entries at a time, and rests in between.
const STRIDE: u64 = 200;
const BETWEEN_STRIDES: Duration = Duration::from_millis(50);
/// It stops at entries that are 35 days old, so a duty that is never done does not cost the whole log.
const HORIZON_MS: u64 = 35 * 86_400_000;
const BEYOND_ANY_LOG: u64 = 1 << 48;

/// When each duty was last finished, in Unix milliseconds, or 0 if none was found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Duties {
    /// The length of the audit log.
    entries: u64,
    /// How many of the last entries must be read again, because the oldest of them could not be read.
    #[serde(skip)]
    unfinished: u64,
    cutoff_ms: u64,
    backup_ms: u64,
    verify_ms: u64,
    backup_check_ms: u64,
    /// What the latest of each of the last two found. A verification that left out the old records does not
    /// overrule one that read them.
    verify_failed: bool,
    backup_check_failed: bool,
    /// Whether the latest verification of any kind failed.
    #[serde(skip)]
    latest_verify_failed: bool,
    /// When the latest that left nothing out was finished, and whether it failed.
    #[serde(skip)]
    whole_verify: (u64, bool),
}

impl Duties {
    /// Whether a duty that was not found is known not to have been done.
    pub fn is_complete(&self) -> bool {
        self.unfinished == 0
    }

    pub fn known_times(self) -> impl Iterator<Item = (&'static str, u64)> {
        self.times().filter(move |&(_, at_ms)| at_ms > 0 || self.is_complete())
    }

    fn times(self) -> impl Iterator<Item = (&'static str, u64)> {
        [
            ("cutoff", self.cutoff_ms),
            (BACKUP, self.backup_ms),
            (VERIFY, self.verify_ms),
            (BACKUP_CHECK, self.backup_check_ms),
        ]
        .into_iter()
    }

    pub fn failures(self) -> [(&'static str, bool); 2] {
        [(VERIFY, self.verify_failed), (BACKUP_CHECK, self.backup_check_failed)]
    }

    pub fn warnings(self) -> impl Iterator<Item = Warning> {
        let failed = [
            (self.verify_failed, "the last verification did not find the ledger sound"),
            (self.backup_check_failed, "the last check of a backup did not find it sound"),
        ];
        let failed = failed.into_iter().filter(|&(has_failed, _)| has_failed);
        failed.map(|(_, text)| Warning::new(Topic::Duty, "ledger", text.to_owned()))
    }

    fn take(&mut self, entry: &AuditEntry) {
        // One node's clock says when it was asked for, and may be ahead. The note may be logged late.
        let at_ms = entry.attribution.at_unix_ms.min(written_ms(entry));
        let (kind, what) = match &entry.action {
            AuditAction::CutOff { .. } => return self.cutoff_ms = self.cutoff_ms.max(at_ms),
            AuditAction::Noted { kind, what } => (&**kind, what),
            _ => return,
        };
        if kind == FINISH_BACKUP {
            self.backup_ms = self.backup_ms.max(at_ms);
        }
        for (Verdicts { sound, unsound }, latest, has_failed) in [
            (OF_VERIFY, &mut self.verify_ms, &mut self.latest_verify_failed),
            (OF_BACKUP, &mut self.backup_check_ms, &mut self.backup_check_failed),
        ] {
            if [sound, unsound].contains(&kind) && at_ms >= *latest {
                (*latest, *has_failed) = (at_ms, kind == unsound);
            }
        }
        if [OF_VERIFY.sound, OF_VERIFY.unsound].contains(&kind)
            && !what.ends_with(WITHOUT_OLD_RECORDS)
            && at_ms >= self.whole_verify.0
        {
            self.whole_verify = (at_ms, kind == OF_VERIFY.unsound);
        }
        self.verify_failed = self.latest_verify_failed || self.whole_verify.1;
    }

    /// Reads the entries that are new, from the end backwards, until the rest are too old to matter.
    /// Old ones may be in an object that is lost, which must not hide the verdicts after them.
    async fn updated(mut self, log: &impl Log, now_ms: u64) -> Option<Self> {
        let known = self.entries - std::mem::take(&mut self.unfinished);
        self.entries = length(log, self.entries).await?;
        let (mut end, mut stride) = (self.entries, STRIDE);
        while end > known {
            let start = end.saturating_sub(stride).max(known);
            let Some(oldest_ms) = self.take_all(log, start, end).await else {
                stride = (end - start) / 2;
                if stride == 0 {
                    self.unfinished = self.entries - known;
                    // Only its last entry proves the log's length.
                    return (end < self.entries).then_some(self);
                }
                continue;
            };
            if oldest_ms < now_ms.saturating_sub(HORIZON_MS)
                || self.times().all(|(_, at_ms)| at_ms >= oldest_ms)
                    && self.whole_verify.0 >= oldest_ms
            {
                break;
            }
            end = start;
            sleep(BETWEEN_STRIDES).await;
        }
        Some(self)
    }

    /// Returns when the oldest of those entries was written.
    async fn take_all(&mut self, log: &impl Log, mut after: u64, end: u64) -> Option<u64> {
        let mut oldest_ms = u64::MAX;
        while after < end {
            let page = log.page(after, (end - after) as u32).await?;
            after = page.last()?.number;
            for entry in &page {
                self.take(entry);
                oldest_ms = oldest_ms.min(written_ms(entry));
            }
        }
        Some(oldest_ms)
    }
}

fn written_ms(entry: &AuditEntry) -> u64 {
    entry.recorded.map_or(entry.attribution.at_unix_ms, |it| it.0)
}

trait Log {
    /// A page may be shorter than `limit`, but is empty only at the log's end.
    async fn page(&self, after: u64, limit: u32) -> Option<Vec<AuditEntry>>;
}

impl Log for Session {
    async fn page(&self, after: u64, limit: u32) -> Option<Vec<AuditEntry>> {
        let Reply::Audit(page) = self.call(Call::Audit { after, limit }).await else { return None };
        Some(page)
    }
}

/// Finds the log's length by an exponential search, which takes one read if nothing is new.
async fn length(log: &impl Log, mut at_least: u64) -> Option<u64> {
    let (mut step, mut has_overshot) = (1, false);
    while step > 0 {
        let after = Some(at_least + step - 1).filter(|&it| it < BEYOND_ANY_LOG)?;
        let is_beyond = match log.page(after, 1).await {
            Some(page) => page.is_empty(),
            // If the ledger answers otherwise, this entry is there and cannot be read.
            None => log.page(BEYOND_ANY_LOG, 1).await.map(|_| false)?,
        };
        if is_beyond {
            has_overshot = true;
        } else {
            at_least += step;
        }
        step = if has_overshot { step / 2 } else { step * 2 };
    }
    Some(at_least)
}

pub(crate) struct DutyReader {
    known: Arc<Mutex<Option<Duties>>>,
    turn: Arc<Semaphore>,
}

impl DutyReader {
    pub fn new() -> Self {
        Self { known: Arc::default(), turn: Semaphore::new(1).into() }
    }

    /// Returns the result of the last reading that succeeded. `session` must be an operator's.
    pub fn latest(&self, session: &Session) -> Option<Duties> {
        let turn = self.turn.clone().try_acquire_owned();
        let latest = *self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if let Ok(turn) = turn {
            let (session, known) = (session.clone(), self.known.clone());
            let duties = latest.unwrap_or_default();
            tokio::spawn(async move {
                let now_ms = telemetry::unix_time().as_millis() as u64;
                if let Some(duties) = duties.updated(&session, now_ms).await {
                    *known.lock().unwrap_or_else(PoisonError::into_inner) = Some(duties);
                }
                drop(session);
                sleep(BETWEEN_READINGS).await;
                drop(turn);
            });
        }
        latest
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledger::{Attribution, CutoffNumber, Timestamp, TransferId};

    use super::*;

    const MINUTE_MS: u64 = 60_000;

    /// A log with one entry a minute, and pages of at most seven.
    struct Minutes {
        len: u64,
        backups: Vec<u64>,
        cutoff: u64,
        verify: u64,
        entries_read: Cell<u64>,
    }

    impl Log for Minutes {
        async fn page(&self, after: u64, limit: u32) -> Option<Vec<AuditEntry>> {
            let noted = |kind: &str| AuditAction::Noted { kind: kind.into(), what: "".into() };
            let entry = |number| {
                self.entries_read.set(self.entries_read.get() + 1);
                let action = match number {
                    it if self.backups.contains(&it) => noted(FINISH_BACKUP),
                    it if it == self.verify => noted(OF_VERIFY.sound),
                    it if it == check_after(self.verify) => noted(OF_BACKUP.sound),
                    it if it == self.cutoff => {
                        AuditAction::CutOff { id: TransferId(1), cutoff: CutoffNumber(1) }
                    }
                    _ => noted(BACKUP),
                };
                let at_unix_ms = number * MINUTE_MS;
                let attribution = Attribution { operator: Default::default(), at_unix_ms };
                let recorded = Some(Timestamp(at_unix_ms));
                AuditEntry { number, attribution, action, recorded, approval: None }
            };
            Some((after + 1..=self.len).take(limit.min(7) as usize).map(entry).collect())
        }
    }

    fn check_after(verify: u64) -> u64 {
        verify + verify.min(1)
    }

    fn duties(entries: u64, [backup, cutoff, verify]: [u64; 3]) -> Duties {
        let [backup_ms, verify_ms, backup_check_ms] =
            [backup, verify, check_after(verify)].map(|it| it * MINUTE_MS);
        Duties {
            entries,
            cutoff_ms: cutoff * MINUTE_MS,
            backup_ms,
            verify_ms,
            backup_check_ms,
            whole_verify: (verify * MINUTE_MS, false),
            ..Duties::default()
        }
    }

    async fn read(known: Duties, log: &Minutes) -> Duties {
        known.updated(log, log.len * MINUTE_MS).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn the_latest_of_each_duty_is_found_without_reading_a_long_log() {
        let mut log = Minutes {
            len: 1_000_000,
            backups: vec![5, 999_100, 999_990, 1_000_001],
            cutoff: 999_800,
            verify: 999_001,
            entries_read: 0.into(),
        };
        let first = read(duties(0, [0; 3]), &log).await;
        assert_eq!(first, duties(1_000_000, [999_990, 999_800, 999_001]));
        assert!(log.entries_read.take() < 1_100);
        assert_eq!((read(first, &log).await, log.entries_read.take()), (first, 0));
        log.len += 500;
        assert_eq!(read(first, &log).await, duties(1_000_500, [1_000_001, 999_800, 999_001]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_beginning_of_the_log_hides_no_later_verdict_and_shows_no_duty_as_missed() {
        struct Lost<'a>(&'a Minutes);
        impl Log for Lost<'_> {
            async fn page(&self, after: u64, limit: u32) -> Option<Vec<AuditEntry>> {
                self.0.page(after, limit).await.filter(|_| after >= 90)
            }
        }
        let log =
            Minutes { len: 100, backups: vec![5], cutoff: 0, verify: 91, entries_read: 0.into() };
        let part = duties(0, [0; 3]).updated(&Lost(&log), 100 * MINUTE_MS).await.unwrap();
        let times = [(VERIFY, 91 * MINUTE_MS), (BACKUP_CHECK, 92 * MINUTE_MS)];
        assert_eq!(Vec::from_iter(part.known_times()), times);
        assert_eq!(read(part, &log).await, duties(100, [5, 0, 91]));
    }

    #[test]
    fn neither_a_fast_clock_nor_a_late_note_hides_the_latest_verdict() {
        let mut duties = Duties::default();
        for (kind, at_unix_ms, recorded) in
            [(OF_VERIFY.sound, 9_000, 10), (OF_VERIFY.unsound, 20, 21), (OF_VERIFY.sound, 15, 30)]
        {
            duties.take(&AuditEntry {
                number: recorded,
                attribution: Attribution { operator: Default::default(), at_unix_ms },
                action: AuditAction::Noted { kind: kind.into(), what: "".into() },
                recorded: Some(Timestamp(recorded)),
                approval: None,
            });
        }
        assert_eq!((duties.verify_ms, duties.verify_failed), (20, true));
    }

    #[test]
    fn a_verification_without_the_old_records_ends_only_the_alert_of_its_own_kind() {
        let (Verdicts { sound, unsound }, whole, part) = (OF_VERIFY, "", WITHOUT_OLD_RECORDS);
        let cases: [(&[(&str, &str)], bool); 5] = [
            (&[(unsound, whole), (sound, part)], true),
            (&[(unsound, whole), (sound, part), (sound, whole)], false),
            (&[(sound, whole), (unsound, part)], true),
            (&[(sound, whole), (unsound, part), (sound, part)], false),
            (&[(unsound, part), (sound, whole)], false),
        ];
        for (verdicts, has_failed) in cases {
            let entries =
                Vec::from_iter((1..).zip(verdicts).map(|(number, &(kind, what))| AuditEntry {
                    number,
                    attribution: Attribution { operator: Default::default(), at_unix_ms: number },
                    action: AuditAction::Noted { kind: kind.into(), what: what.into() },
                    recorded: None,
                    approval: None,
                }));
            let [mut forwards, mut backwards] = [Duties::default(); 2];
            entries.iter().for_each(|it| forwards.take(it));
            entries.iter().rev().for_each(|it| backwards.take(it));
            assert_eq!((forwards.verify_failed, backwards), (has_failed, forwards), "{verdicts:?}");
            assert_eq!(forwards.verify_ms, verdicts.len() as u64);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_duty_that_is_never_done_is_sought_only_up_to_the_horizon() {
        for len in [0, 1, 2, 3, 200, 201, 1_000_000] {
            let log =
                Minutes { len, backups: vec![], cutoff: 0, verify: 0, entries_read: 0.into() };
            assert_eq!(read(duties(0, [0; 3]), &log).await, duties(len, [0; 3]));
            assert!(log.entries_read.get() < HORIZON_MS / MINUTE_MS + 2 * STRIDE);
        }
    }
}
