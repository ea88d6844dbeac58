//! One node's copy of the policy, which is stored on disk and published to the code that enforces
//! it.
//!
//! The file is one line with a checksum, followed by JSON. Every peer has a copy, and sends it
//! first on each new connection, so a file that is stale, damaged or missing is soon repaired.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::{fs, io};

use tokio::sync::watch;

use crate::error::OfFile;
use crate::files::{PUBLIC, replace};
use crate::{Error, Policy, Serial};

pub struct PolicyFile {
    path: PathBuf,
    current: watch::Sender<Arc<Policy>>,
    /// The policy that is known to be on disk. This lock is held throughout a write.
    saved: Mutex<Arc<Policy>>,
}

impl PolicyFile {
    /// Reads the policy from a node's data directory, which need not exist until the first change.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let path = directory.join("policy");
        let policy = Arc::new(match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Policy::default(),
            bytes => match intact_json(&bytes.of_file("read", &path)?) {
                Some(json) => {
                    serde_json::from_str(json).of_file("read another release's", &path)?
                }
                None => {
                    tracing::warn!(
                        "{} is damaged; the peers' copies will replace it",
                        path.display()
                    );
                    Policy::default()
                }
            },
        });
        Ok(Self { path, current: watch::Sender::new(policy.clone()), saved: policy.into() })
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
        self.enforce(change);
        self.save()
    }

    /// Applies a change without waiting for the disk. The caller must see to [`Self::save`].
    pub fn enforce(&self, change: impl FnOnce(&mut Policy)) {
        self.current.send_if_modified(|current| {
            let mut policy = Policy::clone(current);
            change(&mut policy);
            if policy == **current {
                return false;
            }
            let (revoked, limits) = (policy.revoked.len(), policy.limits.len());
            tracing::info!(revoked, limits, "the policy changed");
            *current = policy.into();
            true
        });
    }

    /// Blocks until the policy is on disk, and returns it.
    pub fn save(&self) -> Result<Arc<Policy>, Error> {
        let mut saved = self.saved.lock().unwrap_or_else(PoisonError::into_inner);
        let policy = self.current();
        if policy != *saved {
            replace(&self.path, &encode(&policy), PUBLIC)?;
            *saved = policy.clone();
        }
        Ok(policy)
    }
}

fn encode(policy: &Policy) -> String {
    let json = serde_json::to_string_pretty(policy).expect("a policy is plain data") + "\n";
    format!("{}\n{json}", checksum(&json))
}

fn intact_json(bytes: &[u8]) -> Option<&str> {
    let (sum, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    (sum == checksum(json)).then_some(json)
}

fn checksum(text: &str) -> String {
    format!("{:08x}", crc32fast::hash(text.as_bytes()))
}
