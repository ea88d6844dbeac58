//! Work that a request starts but need not wait for. A later request with the same key takes it over.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

const LEFT_MAX: usize = 8;

/// Each set has one task, which ends if the set is dropped.
pub struct Errands<K, T>(Mutex<VecDeque<(K, JoinSet<T>)>>);

/// If it is dropped before its result has been taken, the work goes on for a later request.
pub struct Errand<'a, K, T> {
    errands: &'a Errands<K, T>,
    work: Option<(K, JoinSet<T>)>,
}

impl<K, T> Default for Errands<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + PartialEq, T: Send + 'static> Errands<K, T> {
    pub fn start_or_resume<F: Future<Output = T> + Send + 'static>(
        &self,
        key: &K,
        work: impl FnOnce() -> F,
    ) -> Errand<'_, K, T> {
        let mut left = self.left();
        let resumed = left.iter().position(|it| it.0 == *key).and_then(|place| left.remove(place));
        let work = resumed.unwrap_or_else(|| (key.clone(), JoinSet::from_iter([work()])));
        Errand { errands: self, work: Some(work) }
    }
}

impl<K, T> Errands<K, T> {
    fn left(&self) -> MutexGuard<'_, VecDeque<(K, JoinSet<T>)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<K, T: 'static> Errand<'_, K, T> {
    pub async fn result(mut self) -> T {
        let (_, task) = self.work.as_mut().expect("only dropping takes it");
        let result = task.join_next().await.expect("the set has a task");
        self.work = None;
        result.expect("the work does not panic")
    }

    pub async fn result_by(self, give_up_at: Instant) -> Option<T> {
        timeout_at(give_up_at, self.result()).await.ok()
    }
}

impl<K, T> Drop for Errand<'_, K, T> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take() {
            let mut left = self.errands.left();
            left.truncate(LEFT_MAX - 1);
            left.push_front(work);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_work_holds_up_no_request_and_is_done_once_for_its_key() {
        let (errands, starts) = (Errands::default(), Cell::new(0));
        let request = |key: u8, give_up_at| {
            let work = || {
                starts.set(starts.get() + 1);
                async move {
                    sleep(Duration::from_secs(3)).await;
                    key
                }
            };
            errands.start_or_resume(&key, work).result_by(give_up_at)
        };
        let later = Instant::now() + Duration::from_secs(60);
        for key in [1, 2, 1, 1] {
            assert_eq!(request(key, Instant::now()).await, None);
        }
        assert_eq!((request(2, later).await, starts.get()), (Some(2), 2));
        sleep(Duration::from_secs(1)).await;
        assert_eq!((request(1, Instant::now()).await, starts.get()), (Some(1), 2));
        assert_eq!((request(1, later).await, starts.get()), (Some(1), 3));
    }
}
