//! Runs work that blocks, on other threads than the API's.
//!
//! All such work shares one pool of threads, and goes on when its request is cancelled. A caller that
//! could start it freely would fill the pool, and so keep the node from saving that caller's revocation.
//!
//! Invariant: work starts only with a [`Turn`] of a [`Lane`], and keeps it until it ends. `clippy.toml`
//! bans the other way to start it.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// A few threads, which requests get in the order of their arrival.
#[derive(Clone, Debug)]
pub(crate) struct Lane(Arc<Semaphore>);

pub(crate) struct Turn(OwnedSemaphorePermit);

/// One tenant's lanes. No tenant waits in another's, except that the members have one set between them.
#[derive(Debug)]
pub(crate) struct Lanes {
    pub metrics: Lane,
    /// Asks the other nodes for their policy.
    pub surveys: Lane,
    /// Changes and writes the policy's file.
    pub policy: Lane,
    /// When the tenant may next change the policy.
    pub next_amendment: Mutex<Instant>,
    /// Reads for a backup. A snapshot keeps its turn until its caller has taken nearly all of it.
    pub backups: Lane,
}

impl Default for Lanes {
    fn default() -> Self {
        let lane = |threads| Lane(Semaphore::new(threads).into());
        let next_amendment = Instant::now().into();
        Self {
            metrics: lane(1),
            surveys: lane(1),
            policy: lane(1),
            next_amendment,
            backups: lane(4),
        }
    }
}

impl Lane {
    pub async fn turn(&self) -> Turn {
        Turn(self.0.clone().acquire_owned().await.expect("a lane is never closed"))
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.turn().await.run(work).await
    }
}

impl Turn {
    /// Starts the work at once. It goes on even if the result is dropped.
    pub fn run<T: Send + 'static, Work: FnOnce() -> T + Send + 'static>(
        self,
        work: Work,
    ) -> impl Future<Output = T> + use<T, Work> {
        let Self(permit) = self;
        #[expect(clippy::disallowed_methods, reason = "the work has a turn")]
        let task = tokio::task::spawn_blocking(move || (work(), permit).0);
        async move {
            match task.await {
                Ok(result) => result,
                // The runtime is shutting down, and is about to drop this future too.
                Err(error) if error.is_cancelled() => std::future::pending().await,
                Err(error) => std::panic::resume_unwind(error.into_panic()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn work_keeps_its_turn_although_its_request_is_cancelled() {
        let (lane, (finish, finished)) =
            (Lanes::default().metrics, std::sync::mpsc::channel::<()>());
        drop(lane.turn().await.run(move || finished.recv()));
        assert!(lane.turn().now_or_never().is_none());
        drop(finish);
        assert_eq!(lane.run(|| 7).await, 7);
    }
}
