//! Brings the notes that wait in this node's policy file into the audit log.
//!
//! Invariant: a note is forgotten only once the audit log has it, or if it never can: at the witness, whose
//! notes every data node has too.

use std::sync::Arc;
use std::time::Duration;

use config::PolicyFile;
use futures_util::future::join_all;
use ledger::Note;
use service::{Call, NoteClass, Reply};
use tokio::time::sleep;

use crate::Backend;
use crate::backend::Session;
use crate::callers::Callers;
use crate::lanes::{Lane, Lanes};

/// The file is written once for this many notes.
const ROUND_LEN: usize = 1_024;
const IN_FLIGHT: usize = 32;
const RETRY_AFTER: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_millis(500);

/// Waits a moment for the audit log to have the note. Until then it would be lost with this node's disk. The
/// note goes on waiting afterwards, so a repeat of its request succeeds however slow the ledger is.
pub(crate) async fn is_soon_recorded(file: &PolicyFile, note: ledger::AdminOpId) -> bool {
    tokio::time::timeout(PATIENCE, file.recorded(note)).await.is_ok()
}

pub(crate) async fn run(file: Arc<PolicyFile>, callers: Arc<Callers>, backend: Arc<dyn Backend>) {
    join_all(NoteClass::ALL.map(|class| run_queue(class, &file, &callers, &backend))).await;
}

async fn run_queue(
    class: NoteClass,
    file: &Arc<PolicyFile>,
    callers: &Callers,
    backend: &Arc<dyn Backend>,
) {
    let lane = Lanes::default().policy;
    loop {
        let notes = file.unrecorded(class, ROUND_LEN).await;
        save(file.clone(), &lane).await;
        let recorded = match backend.certificate() {
            _ if backend.is_witness() => notes.len(),
            // Only revoking the node itself stops these calls.
            Some(own) => {
                record(&Session::of_node(callers, own.serial, backend.clone()), &notes).await
            }
            None => 0,
        };
        file.forget_notes(class, &notes[..recorded]);
        save(file.clone(), &lane).await;
        if recorded < notes.len() {
            sleep(RETRY_AFTER).await;
        }
    }
}

/// Returns how many of the first notes are done with. Only those of one instant go together, so that the
/// log has a drain before its undoing.
async fn record(session: &Session, notes: &[Note]) -> usize {
    let mut recorded = 0;
    let instants = notes.chunk_by(|one, next| one.attribution == next.attribution);
    for together in instants.flat_map(|instant| instant.chunks(IN_FLIGHT)) {
        let calls = together.iter().map(|note| session.call(Call::Note(note.clone().into())));
        if !join_all(calls).await.iter().all(|it| *it == Reply::Noted) {
            break;
        }
        recorded += together.len();
    }
    recorded
}

/// A full disk stops no backup. The note is in memory, and the audit log is about to get it.
pub(crate) async fn save(file: Arc<PolicyFile>, lane: &Lane) {
    if let Err(error) = lane.run(move || file.save()).await {
        tracing::warn!("{error}");
    }
}
