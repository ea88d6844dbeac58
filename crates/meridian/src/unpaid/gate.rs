//! After a loss, keeps the commands from paying an ID that may have been declined where no note was taken.
//!
//! The decline may have been reported on another machine, by another program or by an earlier release, and then
//! nothing here has a trace of it. So an ID that the ledger does not know is sent only if one of these holds:
//!
//! - The user has said, once for this ledger, that every ID which was given up has been used up.
//! - The lost ledger answered this very run here in full, so the notes have each of its declines.
//! - The ID was made after the loss.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use config::{Certificate, Cluster};
use service::Caller;
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::{Notes, read_lines};

const RUNS_FILE: &str = "answered-runs.txt";
/// How far ahead the clock that stamped an ID may have been. A wrong time zone makes 14 hours.
const CLOCK_ERROR_SECONDS: u64 = 24 * 60 * 60;

#[derive(clap::Args, Default)]
pub struct ReconciledArgs {
    /// Say that you have taken steps 2 and 3 of docs/ledger-change.md for this ledger. After a loss, an ID
    /// that may be older is not paid until you have said so once
    #[arg(long, value_name = "LEDGER_ID")]
    reconciled: Option<Uuid>,
}

pub struct Gate {
    ledger: Uuid,
    /// The ledger whose answers may be lost, until the user has given their word.
    lost: Option<Uuid>,
    /// The ledgers that this one descends from. A word for one that came after the loss still holds.
    ancestors: Vec<Uuid>,
    /// The note that records this caller's word. One user may act for several members.
    word: String,
    runs_file: Option<PathBuf>,
    /// The digest of this run's transfers.
    run: Sha256,
    /// How many of those have no answer that the notes account for.
    unanswered: u64,
}

impl Gate {
    pub fn new(cluster: &Cluster, caller: Caller, state: Option<PathBuf>) -> Result<Self> {
        let holder = Certificate::load(&cluster.credentials(caller)?.cert)?.identity;
        Ok(Self {
            ledger: cluster.id,
            lost: cluster.lost_ledger(),
            ancestors: cluster.recoveries.keys().copied().collect(),
            word: format!("is reconciled by {holder}."),
            runs_file: state.map(|it| it.join(RUNS_FILE)),
            run: Sha256::new(),
            unanswered: 0,
        })
    }

    /// Takes a line of the notes, which may be the user's word.
    pub fn read(&mut self, ledger: Uuid, note: &str) {
        let is_since_loss = Some(ledger) > self.lost && self.ancestors.contains(&ledger);
        if (ledger == self.ledger || is_since_loss) && note == self.word {
            self.lost = None;
        }
    }

    /// Takes the user's word from the command line. Returns the note to keep, if it is news.
    pub fn hear(&mut self, word: &ReconciledArgs) -> Result<Option<&str>> {
        let Some(named) = word.reconciled else { return Ok(None) };
        ensure!(
            named == self.ledger,
            "nothing was sent, because --reconciled names ledger {named}, and the cluster file is of \
             ledger {}. Each change of ledger needs the steps of docs/ledger-change.md",
            self.ledger
        );
        Ok(self.lost.take().map(|_| &*self.word))
    }

    pub fn add_to_run(&mut self, transfer: &[u8]) {
        self.run.update(transfer);
        self.run.update("\n");
        self.unanswered += 1;
    }

    pub fn count_answer(&mut self) {
        self.unanswered -= 1;
    }

    /// Whether all of the run may be sent.
    pub fn is_open(&self) -> bool {
        let Some(lost) = self.lost else { return true };
        let (digest, mut was_answered) = (self.digest(), false);
        if let Some(file) = &self.runs_file {
            let _ = read_lines(file, |ledger, run| was_answered |= ledger == lost && run == digest);
        }
        was_answered
    }

    pub fn may_be_old(&self, id: u128) -> bool {
        !was_made_after(Uuid::from_u128(id), self.ledger, telemetry::unix_time().as_secs())
    }

    pub fn refuse(&self, transfer: &str) -> Result<()> {
        bail!(
            "nothing was sent, because it could pay twice. A recovery or a restore may have lost \
             answers, and the ledger does not know {transfer}. If that was declined before, and you have \
             replaced it, both would be paid. Take steps 2 and 3 of docs/ledger-change.md for all your \
             accounts and transfers, unless you had none then. Then repeat the command with \
             --reconciled {}, which this machine remembers",
            self.ledger
        )
    }

    /// Call it once the run's declines are durable. If this line is lost, a command only asks needlessly.
    pub fn note_run(&self) {
        if let (Some(path), 0) = (self.runs_file.clone(), self.unanswered) {
            Notes { path, file: None }.append(&format!("{} {}\n", self.ledger, self.digest()));
        }
    }

    fn digest(&self) -> String {
        format!("{:.32x}", self.run.clone().finalize())
    }
}

/// An ID is any 128 bits, so a time that has not come by `now` proves nothing.
fn was_made_after(id: Uuid, ledger: Uuid, now: u64) -> bool {
    let seconds =
        |id: Uuid| Some(id.get_timestamp().filter(|_| id.get_version_num() == 7)?.to_unix().0);
    seconds(id).zip(seconds(ledger)).is_some_and(|(made, began)| {
        (began + CLOCK_ERROR_SECONDS..now + CLOCK_ERROR_SECONDS).contains(&made)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_id_that_is_stamped_a_day_after_the_ledger_began_is_surely_newer() {
        let at = |hours: u64| Uuid::new_v7(uuid::Timestamp::from_unix_time(hours * 3600, 0, 0, 0));
        let is_newer = |id| was_made_after(id, at(100), 200 * 3600);
        let ids = [at(99), at(114), at(125), at(201), at(300), Uuid::new_v4()];
        assert_eq!(ids.map(is_newer), [false, false, true, true, false, false]);
    }
}
