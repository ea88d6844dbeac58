//! One node's copy of the policy: on its disk, and in view of all that enforces it.
//!
//! The file is a line with a checksum, and then JSON. Every peer has a copy, and hands it over
//! before anything else, so a file that is old, damaged or gone is soon made good.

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
    /// What the disk is known to hold. Whoever changes the policy holds this lock.
    saved: Mutex<Arc<Policy>>,
}

impl PolicyFile {
    /// Reads it from a node's data directory, which need not exist until the first change.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let path = directory.join("policy");
        let policy = Arc::new(match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Policy::default(),
            bytes => decode(&bytes.of_file("read", &path)?).unwrap_or_else(|| {
                tracing::warn!("{} is damaged; the peers' copies will replace it", path.display());
                Policy::default()
            }),
        });
        Ok(Self { path, current: watch::Sender::new(policy.clone()), saved: policy.into() })
    }

    pub fn current(&self) -> Arc<Policy> {
        self.current.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Policy>> {
        self.current.subscribe()
    }

    /// Returns once the certificate is revoked, which may be at once or never.
    pub async fn revocation_of(&self, serial: Serial) {
        let _ = self.watch().wait_for(|policy| policy.is_revoked(serial)).await;
    }

    /// Blocks until the change is on disk. It is in force before that, and even if the disk fails.
    pub fn change(&self, change: impl FnOnce(&mut Policy)) -> Result<Arc<Policy>, Error> {
        let mut saved = self.saved.lock().unwrap_or_else(PoisonError::into_inner);
        let mut policy = self.current();
        change(Arc::make_mut(&mut policy));
        if policy != self.current() {
            tracing::info!(
                revoked = policy.revoked.len(),
                limits = policy.limits.len(),
                "the policy changed"
            );
            self.current.send_replace(policy.clone());
        }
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

fn decode(bytes: &[u8]) -> Option<Policy> {
    let (sum, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    serde_json::from_str(json).ok().filter(|_| sum == checksum(json))
}

fn checksum(text: &str) -> String {
    format!("{:08x}", crc32fast::hash(text.as_bytes()))
}
