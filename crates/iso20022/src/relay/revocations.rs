//! Tells whether a caller's certificate still counts, by the policy that the nodes keep.
//!
//! Invariant: a relay that cannot reach any node soon serves nobody, because it may have missed a revocation.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use config::{Certificate, Cluster, Policy, Site};
use wire::{Class, Problem};

use crate::http::retry;

const READ_INTERVAL: Duration = Duration::from_secs(2);
const TRUSTED_FOR: Duration = Duration::from_secs(30);

/// All the revocations that it has heard of, and when it last heard.
#[derive(Clone, Default)]
pub struct Revocations(Arc<Mutex<(Policy, Option<Instant>)>>);

impl Revocations {
    /// Reads the policy once, and then goes on doing so in a task.
    pub async fn follow(cluster: Cluster) -> Self {
        let revocations = Self::default();
        let (mut is_failing, follower) =
            (revocations.read(&cluster, false).await, revocations.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(READ_INTERVAL).await;
                // The file changes with the machines, and after a recovery.
                let acting_operator = cluster.acting_operator.clone();
                let newest =
                    Cluster::load(&cluster.file).map(|it| Cluster { acting_operator, ..it });
                is_failing = follower.read(newest.as_ref().unwrap_or(&cluster), is_failing).await;
            }
        });
        revocations
    }

    /// Returns whether it failed.
    async fn read(&self, cluster: &Cluster, was_failing: bool) -> bool {
        let (mut why, mut has_heard) = (String::new(), false);
        let answers =
            client::policies(cluster, None).await.map_err(|error| why = error.to_string());
        for (node, (name, answer)) in cluster.nodes.iter().zip(answers.unwrap_or_default()) {
            match answer {
                // The witness's word is not believed.
                _ if node.site == Site::Witness => {}
                Ok(answer) => {
                    let (policy, heard_at) =
                        &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
                    policy.merge(answer.policy);
                    (*heard_at, has_heard) = (Some(Instant::now()), true);
                }
                Err(error) => why = format!("{name}: {error}"),
            }
        }
        if !has_heard && !was_failing {
            tracing::warn!(event = "out_of_touch", "no node says what is revoked ({why})");
        }
        !has_heard
    }

    pub fn admit(&self, caller: &Certificate) -> Result<(), Problem> {
        let (policy, heard_at) = &*self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if policy.is_revoked(caller.serial) || caller.expires < SystemTime::now() {
            let message = "your certificate has been revoked, or has expired";
            return Err(Problem::new(Class::Revoked, "certificate_revoked", message));
        }
        if heard_at.is_none_or(|at| at.elapsed() > TRUSTED_FOR) {
            return Err(retry(
                "out_of_touch",
                "this relay reaches no node, so it may have missed a revocation",
            ));
        }
        Ok(())
    }
}
