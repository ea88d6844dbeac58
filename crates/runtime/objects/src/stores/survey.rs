//! Finding out, without reading any object, whether the stores answer and what they lack.

use std::ops::Range;
use std::time::Duration;

use crate::{Backend, Error, Fault, GROUP_LEN, Name, Series, Stores};

/// Longer than the pause between two attempts. After that, another node has taken the uploads over.
const FAILED_UPLOAD_COUNTS_FOR: Duration = Duration::from_secs(600);

impl Stores {
    /// Each store's name, and why this machine cannot use it, if it cannot. An empty store is usable.
    pub fn faults(&self) -> Vec<(String, Option<Fault>)> {
        self.ask_all(async |backend| (backend.name.clone(), self.reach(backend).await.err()))
    }

    /// Like [`Self::faults`], but a store that answers has a fault too if it has failed the latest upload, or
    /// still says nothing about an object that it was asked for.
    pub fn faults_to_report(&self) -> Vec<(String, Option<Fault>)> {
        let mut all = self.ask_all(async |backend| {
            let fault = match self.reach(backend).await {
                Ok(()) => self.ask_again(backend).await,
                Err(fault) => Some(fault),
            };
            (backend.name.clone(), fault)
        });
        if let Some((at, Error::Object { faults, .. })) = &*self.failed_upload.lock()
            && at.elapsed() < FAILED_UPLOAD_COUNTS_FOR
        {
            for (name, fault) in all.iter_mut().filter(|it| it.1.is_none()) {
                *fault = faults.iter().find(|it| it.0 == *name).map(|it| it.1.clone());
            }
        }
        all
    }

    async fn ask_again(&self, backend: &Backend) -> Option<Fault> {
        // The read notes the object anew if it fails in the same way.
        let name = backend.unanswered.lock().take()?;
        let fault = self.read_from(backend, name, &(0..1)).await.err();
        fault.filter(|fault| matches!(fault, Fault::Busy(_) | Fault::Failed(_)))
    }

    /// Those of these segments that a store lacks, or has with the wrong length. A store that cannot be
    /// listed is not known to lack any. They must lie within one group of [`GROUP_LEN`].
    pub fn lacking(&self, series: Series, segments: Range<u64>) -> Vec<Name> {
        let group = segments.start / GROUP_LEN;
        assert!(segments.end <= (group + 1) * GROUP_LEN, "a listing covers one group");
        let lists = self.ask_all(async |it| {
            self.unless_dead(it, it.list(series.directory(group), self.deadlines.bulk)).await
        });
        let is_lacking = |name: &Name| lists.iter().flatten().any(|it| !it.contains(&name.path()));
        segments.map(|segment| series.name(segment)).filter(is_lacking).collect()
    }
}
