//! Which release each peer runs, according to its latest handshake.
//!
//! This is kept outside the deterministic core, because the peers that matter most are those that
//! are refused, and the core never hears of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use ledger::Rules;
use replication::{NodeSet, Topology};
use service::{DrainState, RELEASE, Status};

use crate::handshake::Release;

#[derive(Default)]
pub(crate) struct Releases {
    /// Only peers with a node's certificate get in, which bounds it.
    by_name: Mutex<BTreeMap<String, Release>>,
    has_news: AtomicBool,
    version: AtomicU8,
}

impl Releases {
    /// This disk's stored version, which every peer's release must know.
    pub fn version(&self) -> Rules {
        self.version.load(Relaxed).try_into().unwrap_or(Rules::OLDEST_SERVED)
    }

    pub fn note_stored(&self, version: Rules) {
        self.version.store(version.get(), Relaxed);
    }

    /// Notes that the peer's disk has reached this version since its handshake.
    pub fn note_raised(&self, peer: &str, version: Rules) {
        self.lock()
            .get_mut(peer)
            .into_iter()
            .for_each(|it| it.protocol.writes = version.protocol());
    }

    /// Says once that a peer's release has changed.
    pub fn take_news(&self) -> bool {
        self.has_news.swap(false, Relaxed)
    }

    /// The nodes that run each release, oldest first. One of which nothing is known counts as running this one.
    pub fn by_age(&self, topology: &Topology) -> Vec<NodeSet> {
        let (known, mut all) = (self.lock(), BTreeMap::<_, NodeSet>::new());
        for node in topology.nodes() {
            let name = known.get(topology.name(node)).map_or(RELEASE, |it| &it.name);
            let nodes = all.entry(semver::Version::parse(name).ok()).or_default();
            *nodes = nodes.with(node);
        }
        all.into_values().collect()
    }

    pub fn note(&self, peer: &str, release: &Release) {
        if self.lock().insert(peer.to_owned(), release.clone()).as_ref() == Some(release) {
            return;
        }
        self.has_news.store(true, Relaxed);
        match release.mismatch(self.version()) {
            Some(why) => tracing::error!(event = "incompatible", "refusing {peer}: {why}"),
            None if release.name != RELEASE => {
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
            let own = (node.name == status.seen_by).then(|| Release::own(self.version()));
            let Some(release) = own.or_else(|| releases.get(&node.name).cloned()) else { continue };
            if let Some(why) = release.mismatch(self.version()).filter(|_| !node.up) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_are_ordered_by_their_numbers_and_an_unknown_one_counts_as_this_one() {
        let dir = tempfile::tempdir().unwrap();
        let [cluster, _] = crate::statements::tests::two_ledgers(dir.path());
        let (topology, releases) =
            (crate::setup::initial_topology(&cluster).unwrap(), Releases::default());
        for (peer, name) in [("a1", "100.0.0"), ("a2", "2.10.0"), ("b1", "2.9.0"), ("b2", "2.9.0")]
        {
            releases.note(peer, &Release { name: name.into(), ..Release::own(Rules::NEWEST) });
        }
        assert!(releases.take_news() && !releases.take_news());
        let names =
            |nodes: NodeSet| Vec::from_iter(nodes.iter().map(|it| topology.name(it))).join(" ");
        let by_age = Vec::from_iter(releases.by_age(&topology).into_iter().map(names));
        assert_eq!(by_age, ["b1 b2", "a2", "a3 b3 witness", "a1"]);
    }
}
