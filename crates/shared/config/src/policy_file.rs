//! One node's copy of the policy, which is stored on disk and published to the code that enforces
//! it.
//!
//! The file is one line with a checksum, followed by JSON. Every peer has a copy, and sends it
//! first on each new connection, so a file that is stale, damaged or missing is soon repaired.
//!
//! The file also has the notes that wait for the audit log, so no change is saved without its note.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::{fs, io};

use model::Note;
use serde::{Deserialize, Serialize};
use service::NoteClass;
use tokio::sync::watch;

use crate::error::OfFile;
use crate::files::{PUBLIC, replace};
use crate::{Error, Policy, Serial};

/// While this many notes wait, a node takes no act but a revocation. Those have a limit
/// of their own.
const UNRECORDED_MAX: usize = 100_000;

#[derive(Clone, Default, PartialEq, Serialize)]
struct Contents {
    #[serde(flatten)]
    policy: Arc<Policy>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unrecorded: Vec<Note>,
}

impl Contents {
    fn parse(json: &str) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Notes {
            #[serde(default)]
            unrecorded: Vec<Note>,
        }
        let Notes { unrecorded } = serde_json::from_str(json)?;
        Ok(Self { policy: serde_json::from_str(json)?, unrecorded })
    }
}

type SaveProof = Box<dyn Fn() -> Result<(), Error> + Send + Sync>;

pub struct PolicyFile {
    path: PathBuf,
    current: watch::Sender<Arc<Policy>>,
    /// A queue for each [`NoteClass`].
    unrecorded: [watch::Sender<Vec<Note>>; NoteClass::ALL.len()],
    last_repeatable: Mutex<Option<model::AdminOpId>>,
    /// What is known to be on disk. This lock is held throughout a write.
    saved: Mutex<Contents>,
    save_proof: OnceLock<SaveProof>,
}

impl PolicyFile {
    /// Reads the policy from a node's data directory, which need not exist until the first change.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let path = directory.join("policy");
        let saved = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Contents::default(),
            bytes => match intact_json(&bytes.of_file("read", &path)?) {
                Some(json) => Contents::parse(json).of_file("read another release's", &path)?,
                None => {
                    tracing::warn!(
                        "{} is damaged; the peers' copies will replace it",
                        path.display()
                    );
                    Contents::default()
                }
            },
        };
        let Contents { policy, unrecorded } = saved.clone();
        let of =
            |class| unrecorded.iter().filter(|it| NoteClass::of(it) == class).cloned().collect();
        let (current, unrecorded) =
            (watch::Sender::new(policy), NoteClass::ALL.map(of).map(watch::Sender::new));
        Ok(Self {
            path,
            current,
            unrecorded,
            last_repeatable: Mutex::default(),
            saved: saved.into(),
            save_proof: OnceLock::new(),
        })
    }

    /// Has every write begin with this, after it has chosen what to write. A policy that is reported as saved is
    /// then never ahead of what proves it.
    pub fn save_first(&self, proof: impl Fn() -> Result<(), Error> + Send + Sync + 'static) {
        self.save_proof.get_or_init(|| Box::new(proof));
    }

    pub fn current(&self) -> Arc<Policy> {
        self.current.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Policy>> {
        self.current.subscribe()
    }

    /// Waits until the certificate is revoked. It returns immediately if it already is.
    pub async fn revocation_of(&self, serial: Serial) {
        let _ = self.watch().wait_for(|policy| policy.is_revoked(serial)).await;
    }

    /// Applies a change, and blocks until it is on disk. The change takes effect before it is
    /// written, and stays in effect even if the write fails.
    pub fn change(&self, change: impl FnOnce(&mut Policy)) -> Result<Arc<Policy>, Error> {
        self.apply(change, |note| self.add_note(note));
        self.save()
    }

    /// Applies a peer's change without waiting for the disk. The caller must see to [`Self::save`].
    ///
    /// It cannot be refused, so without room its notes are left to the node that made it.
    pub fn enforce(&self, change: impl FnOnce(&mut Policy)) {
        self.apply(change, |note| {
            if self.has_room_for_notes() {
                self.add_note(note);
            } else {
                let (operator, what) = (note.attribution.operator, note.what);
                tracing::warn!(%operator, %what, "too many acts wait for the audit log, so this node keeps no note of a peer's");
            }
        });
    }

    fn apply(&self, change: impl FnOnce(&mut Policy), keep: impl FnMut(Note)) {
        self.current.send_if_modified(|current| {
            let mut policy = Policy::clone(current);
            change(&mut policy);
            if policy == **current {
                return false;
            }
            let (revoked, limits) = (policy.revoked.len(), policy.limits.len());
            tracing::info!(revoked, limits, "the policy changed");
            policy.notes_since(current).into_iter().for_each(keep);
            *current = policy.into();
            true
        });
    }

    /// Keeps a note until [`Self::forget_notes`]. The next [`Self::save`] writes it.
    pub fn add_note(&self, note: Note) {
        self.queue(NoteClass::of(&note)).send_modify(|notes| notes.push(note));
    }

    fn queue(&self, class: NoteClass) -> &watch::Sender<Vec<Note>> {
        &self.unrecorded[class as usize]
    }

    /// Leaves out a repeat of the last such note, which the audit log has or will get. A slow ledger would
    /// otherwise keep every attempt waiting for its own copy.
    pub fn add_note_unless_repeated(&self, note: Note) {
        let mut last = self.last_repeatable.lock().unwrap_or_else(PoisonError::into_inner);
        if last.replace(note.id) != Some(note.id) {
            self.add_note(note);
        }
    }

    /// Without room an act must be refused. If its note were dropped instead, an operator could hide it
    /// behind a flood of others.
    pub fn has_room_for_notes(&self) -> bool {
        self.unrecorded.iter().map(|it| it.borrow().len()).sum::<usize>() < UNRECORDED_MAX
    }

    /// Waits until there are notes of this class, and returns up to this many of the oldest. Requests are
    /// those of the operator who has the fewest, so that nobody waits behind another's flood.
    pub async fn unrecorded(&self, class: NoteClass, most: usize) -> Vec<Note> {
        let mut watch = self.queue(class).subscribe();
        let notes = watch.wait_for(|notes| !notes.is_empty()).await.expect("this has the sender");
        let mut counts = BTreeMap::new();
        if class == NoteClass::Request {
            notes.iter().for_each(|it| *counts.entry(it.attribution.operator).or_insert(0) += 1);
        }
        let first = counts.into_iter().min_by_key(|&(_, count)| count);
        let is_due = |it: &&Note| first.is_none_or(|(name, _)| name == it.attribution.operator);
        notes.iter().filter(is_due).take(most).cloned().collect()
    }

    /// Whether this note of a request waits for the audit log.
    pub fn awaits_audit(&self, note: model::AdminOpId) -> bool {
        self.queue(NoteClass::Request).borrow().iter().any(|it| it.id == note)
    }

    /// Returns once it no longer does.
    pub async fn recorded(&self, note: model::AdminOpId) {
        let mut watch = self.queue(NoteClass::Request).subscribe();
        _ = watch.wait_for(|notes| notes.iter().all(|it| it.id != note)).await;
    }

    /// `recorded` is the beginning of what [`Self::unrecorded`] has returned.
    pub fn forget_notes(&self, class: NoteClass, recorded: &[Note]) {
        let mut recorded = recorded.iter().peekable();
        if recorded.peek().is_some() {
            self.queue(class)
                .send_modify(|all| all.retain(|it| recorded.next_if(|next| *next == it).is_none()));
        }
    }

    /// Blocks until the policy is on disk, and returns it.
    pub fn save(&self) -> Result<Arc<Policy>, Error> {
        let mut saved = self.saved.lock().unwrap_or_else(PoisonError::into_inner);
        // The policy is read first, because a change comes after its note.
        let policy = self.current();
        let unrecorded = self.unrecorded.iter().flat_map(|it| it.borrow().clone()).collect();
        let contents = Contents { policy: policy.clone(), unrecorded };
        if contents != *saved {
            self.save_proof.get().map_or(Ok(()), |save| save())?;
            replace(&self.path, &encode(&contents), PUBLIC)?;
            *saved = contents;
        }
        Ok(policy)
    }
}

fn encode(contents: &Contents) -> String {
    let json = serde_json::to_string_pretty(contents).expect("a policy is plain data") + "\n";
    format!("{}\n{json}", checksum(&json))
}

fn intact_json(bytes: &[u8]) -> Option<&str> {
    let (sum, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    (sum == checksum(json)).then_some(json)
}

fn checksum(text: &str) -> String {
    format!("{:08x}", crc32fast::hash(text.as_bytes()))
}
