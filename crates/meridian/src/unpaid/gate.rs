//! After a loss, keeps the commands from paying an ID that may have been declined where no note was taken.
//!
//! The decline may have been reported on another machine, by another program or by an earlier release, and then
//! nothing here has a trace of it. So an ID that the ledger does not know is sent only if one of these holds:
//!
//! - The user has said, once for this ledger, that every ID which was given up has been used up.
//! - The lost ledger answered this very run here in full, so the notes have each of its declines. That does
//!   not count for a hold, which can fail after its answer.
//! - The command has just made the ID. The time in a UUIDv7 proves nothing, since any clock may be wrong.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use config::{Certificate, Cluster};
use service::Caller;
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::lineage::Lineage;
use super::{Notes, read_lines};

const RUNS_FILE: &str = "answered-runs.txt";

#[derive(clap::Args, Default)]
pub struct ReconciledArgs {
    /// Say that you have taken steps 2 and 3 of docs/ledger-change.md for this ledger. After a loss, an ID
    /// that the ledger does not know is not paid until you have said so once
    #[arg(long, value_name = "LEDGER_ID")]
    reconciled: Option<Uuid>,
}

pub struct Gate {
    ledger: Uuid,
    /// The ledger whose answers may be lost, until the user has given their word.
    lost: Option<Uuid>,
    lineage: Lineage,
    /// The note that records this caller's word. One user may act for several members.
    word: String,
    runs_file: Option<PathBuf>,
    /// The digest of this run's transfers.
    run: Sha256,
    /// How many of those have no answer that the notes account for.
    unanswered: u64,
    /// Whether one of them is a hold. No note shows that it was voided or has expired since its answer.
    pub has_hold: bool,
}

impl Gate {
    pub fn new(
        cluster: &Cluster,
        lineage: Lineage,
        caller: Caller,
        state: Option<PathBuf>,
    ) -> Result<Self> {
        let holder = Certificate::load(&cluster.credentials(caller)?.cert)?.identity;
        Ok(Self {
            ledger: cluster.id,
            lost: lineage.lost,
            lineage,
            word: format!("is reconciled by {holder}."),
            runs_file: state.map(|it| it.join(RUNS_FILE)),
            run: Sha256::new(),
            unanswered: 0,
            has_hold: false,
        })
    }

    /// Takes a line of the notes, which may be the user's word.
    pub fn read(&mut self, ledger: Uuid, note: &str) {
        if self.lineage.has_all_of(ledger) && note == self.word {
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
        was_answered && !self.has_hold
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
