//! Keeps the object stores' copy of the policy up to date, for a restore or a recovery that has no disk which
//! knows of the latest revocations, backup or two-person rule.
//!
//! Every data node does this, and merges what it finds. If two write at once and the older policy comes last, its
//! node learns the newer by gossip, and writes again. No command waits for any of it.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use config::{Policy, PolicyFile};
use objects::Stores;
use uuid::Uuid;

/// A flood of changes costs each store only one write in this time, from each node.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const RETRY_GAP: Duration = Duration::from_secs(10);

pub(crate) fn keep(stores: &Stores, ledger: Uuid, file: &PolicyFile) {
    let (mut saved, mut has_failed) = (None::<Arc<Policy>>, false);
    loop {
        sleep(LOOK_EVERY);
        let policy = file.current();
        if saved.as_ref().is_some_and(|it| Arc::ptr_eq(it, &policy)) {
            continue;
        }
        let ours = policy.for_stores();
        let is_news = match &saved {
            _ if has_failed => true,
            Some(saved) => saved.for_stores() != ours,
            None => {
                ours.had_two_person_rule()
                    || Policy { two_person: None, ..ours.clone() } != Policy::default()
            }
        };
        if !is_news {
            saved = saved.and(Some(policy));
            continue;
        }
        match stores.update_policy(ledger, |found| merged(&ours, found)) {
            Ok(()) => (saved, has_failed) = (Some(policy), false),
            Err(fault) => {
                // A store may be read-only for good.
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::warn!(%fault, "an object store's copy of the policy is out of date");
                }
                // The other stores must not wait for the next change.
                let retry_at = Instant::now() + RETRY_GAP;
                while Instant::now() < retry_at && Arc::ptr_eq(&policy, &file.current()) {
                    sleep(LOOK_EVERY);
                }
            }
        }
    }
}

fn merged(ours: &Policy, found: Option<&[u8]>) -> Vec<u8> {
    let mut policy: Policy =
        found.and_then(|it| serde_json::from_slice(it).ok()).unwrap_or_default();
    policy.merge(ours.clone());
    serde_json::to_vec(&policy).expect("a policy is plain data")
}
