//! Tells whether a caller's certificate still counts, by the policy that the nodes keep.
//!
//! Invariant: a relay serves only within [`REVOCATION_LEASE`] of asking a node that answered. So once a revocation
//! is that old, no relay serves the key, whether or not it has heard.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use config::{Certificate, Cluster, Policy, Site};
use futures_util::future::join_all;
use wire::{Class, Problem};

use crate::http::retry;

const READ_INTERVAL: Duration = Duration::from_secs(1);
pub const REVOCATION_LEASE: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Revocations(Arc<Mutex<News>>);

#[derive(Default)]
struct News {
    /// It has all the revocations that any node has told of.
    policy: Policy,
    /// When the latest question that got an answer was asked.
    asked_at: Option<Instant>,
    last_failure: String,
}

impl News {
    fn is_fresh(&self) -> bool {
        self.asked_at.is_some_and(|at| at.elapsed() < REVOCATION_LEASE)
    }
}

impl Revocations {
    /// Reads the policy once, and goes on doing so in a task.
    pub async fn follow(cluster: Cluster) -> Self {
        let revocations = Self::default();
        tokio::spawn(revocations.clone().read_for_ever(cluster.clone()));
        revocations.clone().read(cluster).await;
        revocations
    }

    async fn read_for_ever(self, cluster: Cluster) {
        let mut was_fresh = true;
        loop {
            tokio::time::sleep(READ_INTERVAL).await;
            // The file changes with the machines, and after a recovery.
            let acting_operator = cluster.acting_operator.clone();
            let newest = Cluster::load(&cluster.file).map(|it| Cluster { acting_operator, ..it });
            tokio::spawn(self.clone().read(newest.unwrap_or_else(|_| cluster.clone())));
            let news = self.news();
            if std::mem::replace(&mut was_fresh, news.is_fresh()) && !was_fresh {
                let why = &news.last_failure;
                tracing::warn!(event = "out_of_touch", "no node says what is revoked ({why})");
            }
        }
    }

    /// Each node is asked by itself, so that a dead one does not delay the others' news.
    /// The witness's word is not believed.
    async fn read(self, cluster: Cluster) {
        let asked_at = Instant::now();
        let ask = async |node: &config::Node| {
            let only = Cluster { nodes: vec![node.clone()], ..cluster.clone() };
            let answers = client::policies(&only, None).await.map_err(|it| it.to_string());
            let mut news = self.news();
            match answers.and_then(|mut all| all.remove(0).1.map_err(|it| it.to_string())) {
                // Revocations are now made in its successor, so its word is no news.
                Ok(answer) if answer.standing.has_ended() => {
                    news.last_failure =
                        "the ledger has moved, so this relay needs the new cluster file".into();
                }
                Ok(answer) => {
                    news.policy.merge(answer.policy);
                    news.asked_at = news.asked_at.max(Some(asked_at));
                }
                Err(why) => news.last_failure = format!("{}: {why}", node.name),
            }
        };
        join_all(cluster.nodes.iter().filter(|node| node.site != Site::Witness).map(ask)).await;
    }

    fn news(&self) -> MutexGuard<'_, News> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn admit(&self, caller: &Certificate) -> Result<(), Problem> {
        let news = self.news();
        if news.policy.is_revoked(caller.serial) || caller.expires < SystemTime::now() {
            let message = "your certificate has been revoked, or has expired";
            return Err(Problem::new(Class::Revoked, "certificate_revoked", message));
        }
        if !news.is_fresh() {
            return Err(retry(
                "out_of_touch",
                "this relay reaches no node, so it may have missed a revocation",
            ));
        }
        Ok(())
    }
}
