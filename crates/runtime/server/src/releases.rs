//! Which release each peer runs, according to its latest handshake.
//!
//! This is kept outside the deterministic core, because the peers that matter most are those that
//! are refused, and the core never hears of them.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use service::{DrainState, Status};

use crate::handshake::Release;

/// By name. Only peers with a node's certificate get in, which bounds it.
#[derive(Default)]
pub(crate) struct Releases(Mutex<BTreeMap<String, Release>>);

impl Releases {
    pub fn note(&self, peer: &str, release: &Release) {
        if self.lock().insert(peer.to_owned(), release.clone()).as_ref() == Some(release) {
            return;
        }
        match release.mismatch() {
            Some(why) => tracing::error!(event = "incompatible", "refusing {peer}: {why}"),
            None if *release != Release::own() => {
                tracing::info!("{peer} runs release {}", release.name)
            }
            None => {}
        }
    }

    pub fn add_to(&self, status: &mut Status) {
        let releases = self.lock();
        for node in &mut status.nodes {
            let own = (node.name == status.seen_by).then(Release::own);
            let Some(release) = own.or_else(|| releases.get(&node.name).cloned()) else { continue };
            if let Some(why) = release.mismatch().filter(|_| !node.up) {
                status
                    .waiting_for
                    .insert(0, format!("{} to run a release that fits: {why}", node.name));
                // Its goodbye is the last that the node has heard, but it has started since.
                node.drain_state = if node.drain_state == DrainState::Stopped {
                    DrainState::Serving
                } else {
                    node.drain_state
                };
            }
            (node.release, node.protocol) = (Some(release.name), Some(release.protocol));
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Release>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
