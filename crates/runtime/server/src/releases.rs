//! Which release each peer runs, according to its latest handshake.
//!
//! This is kept outside the deterministic core, because the peers that matter most are those that
//! are refused, and the core never hears of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use ledger::Rules;
use service::{DrainState, Status};

use crate::handshake::Release;

#[derive(Default)]
pub(crate) struct Releases {
    /// Only peers with a node's certificate get in, which bounds it.
    by_name: Mutex<BTreeMap<String, Release>>,
    rules: AtomicU8,
}

impl Releases {
    /// The rules that every peer's release must know, or 0 until this node has executed something.
    pub fn rules(&self) -> u8 {
        self.rules.load(Relaxed)
    }

    pub fn require(&self, rules: Option<Rules>) {
        self.rules.fetch_max(rules.map_or(0, Rules::get), Relaxed);
    }

    pub fn note(&self, peer: &str, release: &Release) {
        if self.lock().insert(peer.to_owned(), release.clone()).as_ref() == Some(release) {
            return;
        }
        match release.mismatch(self.rules()) {
            Some(why) => tracing::error!(event = "incompatible", "refusing {peer}: {why}"),
            None if *release != Release::own() => {
                tracing::info!("{peer} runs release {}", release.name)
            }
            None => {}
        }
    }

    /// See [`crate::handshake::Handshake::earlier_protocol`].
    pub fn earlier_protocol_of(&self, peer: &str) -> Option<u8> {
        self.lock().get(peer).filter(|it| it.is_left_behind).map(|it| it.protocol.writes)
    }

    pub fn add_to(&self, status: &mut Status) {
        let releases = self.lock();
        for node in &mut status.nodes {
            let own = (node.name == status.seen_by).then(Release::own);
            let Some(release) = own.or_else(|| releases.get(&node.name).cloned()) else { continue };
            if let Some(why) = release.mismatch(self.rules()).filter(|_| !node.up) {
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
            node.newest_rules = release.newest_rules;
            (node.release, node.protocol) = (Some(release.name), Some(release.protocol));
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Release>> {
        self.by_name.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
