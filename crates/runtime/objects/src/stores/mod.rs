//! All the stores together. Each is meant to hold every object.

mod inspect;
mod loss_note;
mod mark;
mod policy_copy;
mod read;
mod survey;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::backend::REQUESTS_MAX;
use crate::{Backend, Error, Fault, Key, Name};
pub use inspect::Inspection;
pub use mark::MarkCopy;

#[derive(Clone, Copy, Debug)]
pub struct Deadlines {
    /// How long a read waits for one store before it asks the next one too.
    pub hedge: Duration,
    /// How long one store may take over a read of up to 1 MiB.
    pub read: Duration,
    /// How long it may take over any other request, which may carry a whole object.
    pub bulk: Duration,
}

impl Default for Deadlines {
    /// A read of two stores ends within a call's 1.5 s. A whole object needs 0.6 MB/s.
    fn default() -> Self {
        let [hedge, read, bulk] = [100, 1000, 60_000].map(Duration::from_millis);
        Self { hedge, read, bulk }
    }
}

/// Any number of threads may share this. Its calls block, so an async task must not make them.
pub struct Stores {
    backends: Vec<Backend>,
    key: Key,
    deadlines: Deadlines,
    /// For each store, until when reads ask it last.
    demoted_until: Mutex<Vec<Instant>>,
    suspects: Mutex<BTreeSet<Name>>,
    /// The reads that a store has failed or left unanswered, by the store's place.
    doubts: Mutex<BTreeMap<(usize, Name), Range<u64>>>,
    /// When and why the latest upload failed, if it did.
    failed_upload: Mutex<Option<(Instant, Error)>>,
    /// Taken only on drop.
    runtime: Option<Runtime>,
}

impl Stores {
    /// Reads prefer the stores in this order, so give the nearest first.
    pub fn new(backends: Vec<Backend>, key: Key, deadlines: Deadlines) -> Result<Self, Error> {
        let names: BTreeSet<_> = backends.iter().map(|backend| &backend.name).collect();
        if names.is_empty() || names.len() < backends.len() {
            return Err(Error::Setup("give at least one, and a different name to each".into()));
        }
        let runtime = Builder::new_multi_thread()
            .thread_name("objects")
            .worker_threads(2)
            .max_blocking_threads(backends.len() * REQUESTS_MAX)
            .enable_all()
            .build()
            .map_err(|error| Error::Setup(error.to_string()))?;
        Ok(Self {
            demoted_until: vec![Instant::now(); backends.len()].into(),
            backends,
            key,
            deadlines,
            suspects: Mutex::default(),
            doubts: Mutex::default(),
            failed_upload: Mutex::default(),
            runtime: Some(runtime),
        })
    }

    /// The key of the hash in the objects' tables. Members choose their IDs, and must not know it.
    pub fn table_key(&self) -> [u64; 2] {
        self.key.of_tables()
    }

    /// Fails unless the store answers now, as this cluster's or as an empty one.
    async fn reach(&self, backend: &Backend) -> Result<(), Fault> {
        backend.check_label_if_any(&self.key.fingerprint(), self.deadlines.read).await
    }

    /// Gives long work up early if it takes its time, and the store does not answer a short request either.
    async fn unless_dead<T>(
        &self,
        backend: &Backend,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let mut work = std::pin::pin!(work);
        match tokio::time::timeout(self.deadlines.read, &mut work).await {
            Ok(done) => done,
            Err(_still_waiting) => match self.reach(backend).await {
                Ok(()) => work.await,
                Err(fault) => work.now_or_never().unwrap_or(Err(fault)),
            },
        }
    }

    fn wait_for<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.as_ref().expect("it is there until the drop").block_on(work)
    }

    /// Asks every store at once. The answers are in the stores' order.
    fn ask_all<T>(&self, ask: impl AsyncFn(&Backend) -> T) -> Vec<T> {
        self.wait_for(join_all(self.backends.iter().map(|backend| ask(backend))))
    }

    /// Fails unless every store's answer is good.
    fn require_all(&self, name: Name, answers: Vec<Result<(), Fault>>) -> Result<(), Error> {
        if answers.iter().all(Result::is_ok) { Ok(()) } else { Err(self.error(name, answers)) }
    }

    fn error<T>(&self, name: Name, answers: Vec<Result<T, Fault>>) -> Error {
        let answers = self.backends.iter().zip(answers);
        let faults =
            answers.filter_map(|(store, answer)| Some((store.name.clone(), answer.err()?)));
        Error::Object { name, faults: faults.collect() }
    }
}

impl Drop for Stores {
    /// A thread may be stuck on a dead mount, so this waits for none.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
