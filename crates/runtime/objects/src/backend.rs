//! One store, and the requests that it is sent. It handles only sealed bytes.
//!
//! Invariant: each request returns by its deadline, and a store that hangs holds at most
//! `REQUESTS_MAX` threads or connections, so it cannot starve the others.

use std::collections::BTreeSet;
use std::future::ready;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{Error, Fault, GROUP_LEN, Location, Name, OBJECT_LEN, folder};

pub(crate) const REQUESTS_MAX: usize = 64;
const LABEL: &str = "label";
const LABEL_LEN_MAX: u64 = 1024;
/// A directory has one group, and perhaps some strays. A faulty server's listing may never end.
const LISTED_MAX: usize = 10 * GROUP_LEN as usize;
const NAME_LEN_MAX: usize = 32;

pub struct Backend {
    pub(crate) name: String,
    /// Whether it is in the other site, whose machines inspect it.
    pub(crate) is_far: bool,
    store: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
    requests: Arc<Semaphore>,
    /// The last object about which the store would say nothing. A store may throttle its objects, or a gateway
    /// lose the route to them, while the label is served as usual.
    pub(crate) unanswered: Mutex<Option<Name>>,
}

impl Backend {
    pub fn open(name: &str, location: Location) -> Result<Self, Error> {
        let store = location.open().map_err(|it| Error::Setup(format!("store {name}: {it}")))?;
        let folder = if let Location::Folder(folder) = location { Some(folder) } else { None };
        Ok(Self { folder, ..Self::new(name, store) })
    }

    pub fn new(name: &str, store: Arc<dyn ObjectStore>) -> Self {
        let requests = Semaphore::new(REQUESTS_MAX).into();
        let unanswered = Mutex::default();
        Self { name: name.into(), is_far: false, store, folder: None, requests, unanswered }
    }

    /// Says whether the store is in the other site.
    pub fn far(self, is_far: bool) -> Self {
        Self { is_far, ..self }
    }

    /// Reads part of an object. One of the wrong length counts as damaged, even if that part is intact.
    pub(crate) async fn get_part(
        &self,
        name: Name,
        part: Range<u64>,
        deadline: Duration,
    ) -> Result<Bytes, Fault> {
        let (store, path) = (self.store.clone(), name.path());
        let read = self.request(deadline, async move {
            let options = GetOptions { range: Some(part.into()), ..GetOptions::default() };
            match store.get_opts(&path, options).await.map_err(Fault::of_read) {
                Ok(found) if found.meta.size == OBJECT_LEN => {
                    found.bytes().await.map_err(Fault::of_read)
                }
                Ok(_) => Err(Fault::Damaged),
                Err(fault @ (Fault::Missing | Fault::Busy(_))) => Err(fault),
                // A range beyond the end of a truncated object has no error of its own.
                Err(fault) => match store.head(&path).await {
                    Ok(found) if found.size != OBJECT_LEN => Err(Fault::Damaged),
                    _ => Err(fault),
                },
            }
        });
        read.await.inspect_err(|fault| self.note_if_unanswered(name, fault))
    }

    pub(crate) async fn get_whole(&self, name: Name, deadline: Duration) -> Result<Bytes, Fault> {
        let read = self.get(name.path(), OBJECT_LEN, deadline);
        read.await.inspect_err(|fault| self.note_if_unanswered(name, fault))
    }

    fn note_if_unanswered(&self, name: Name, fault: &Fault) {
        if let Fault::Busy(_) | Fault::Failed(_) = fault {
            *self.unanswered.lock() = Some(name);
        }
    }

    pub(crate) async fn get(
        &self,
        path: Path,
        len_max: u64,
        deadline: Duration,
    ) -> Result<Bytes, Fault> {
        let store = self.store.clone();
        self.request(deadline, async move {
            let found = store.get(&path).await.map_err(Fault::of_read)?;
            if found.meta.size > len_max {
                return Err(Fault::Damaged);
            }
            found.bytes().await.map_err(Fault::of_read)
        })
        .await
    }

    /// Returns `false` if the object was only to be created, and exists.
    pub(crate) async fn put(
        &self,
        path: Path,
        bytes: Bytes,
        mode: PutMode,
        deadline: Duration,
    ) -> Result<bool, Fault> {
        let (store, folder) = (self.store.clone(), self.folder.clone());
        self.request(deadline, async move {
            if let Some(folder) = folder {
                return on_a_thread(move || folder::put(&folder, path.as_ref(), &bytes, mode))
                    .await;
            }
            match store.put_opts(&path, bytes.into(), mode.into()).await {
                Ok(_) => Ok(true),
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                Err(error @ object_store::Error::NotFound { .. }) => Err(Fault::failed(&error)),
                Err(error) => Err(error.into()),
            }
        })
        .await
    }

    /// Makes an object durable that is there already. In a folder, its writer may have been killed before
    /// the fsync.
    pub(crate) async fn sync(&self, name: Name, deadline: Duration) -> Result<(), Fault> {
        let Some(folder) = self.folder.clone() else { return Ok(()) };
        self.request(deadline, on_a_thread(move || folder::sync(&folder, &name.to_string()))).await
    }

    /// The objects in a directory that have the right length.
    pub(crate) async fn list(
        &self,
        directory: Path,
        deadline: Duration,
    ) -> Result<BTreeSet<Path>, Fault> {
        let store = self.store.clone();
        self.request(deadline, async move {
            // A faulty server may send names of any length.
            let len_max = directory.as_ref().len() + NAME_LEN_MAX;
            let fits =
                |it: &ObjectMeta| it.size == OBJECT_LEN && it.location.as_ref().len() <= len_max;
            let listed = store.list(Some(&directory)).take(LISTED_MAX);
            Ok(listed
                .try_filter(|it| ready(fits(it)))
                .map_ok(|it| it.location)
                .try_collect()
                .await?)
        })
        .await
    }

    /// Labels the store with its name and our key's fingerprint, and fails if it has another label.
    /// Otherwise one place under two names would pass for two copies, and a node with the wrong key
    /// would replace good objects as damaged.
    pub(crate) async fn claim(&self, fingerprint: &str, deadline: Duration) -> Result<(), Fault> {
        let label = self.label(fingerprint);
        let create = || self.put(LABEL.into(), label.clone().into(), PutMode::Create, deadline);
        match self.check_label(fingerprint, deadline).await {
            Err(Fault::Missing) => {
                create().await?;
                self.check_label(fingerprint, deadline).await?;
            }
            checked => checked?,
        }
        match create().await {
            Ok(true) => Err(Fault::Overwrites),
            // A bucket that locks its objects may refuse before it looks at the condition.
            Ok(false) | Err(Fault::Refused(_)) => Ok(()),
            Err(fault) => Err(fault),
        }
    }

    pub(crate) async fn check_label(
        &self,
        fingerprint: &str,
        deadline: Duration,
    ) -> Result<(), Fault> {
        let found = match self.get(LABEL.into(), LABEL_LEN_MAX, deadline).await {
            Err(Fault::Damaged) => "(too long)".into(),
            found => String::from_utf8_lossy(&found?).into_owned(),
        };
        let expected = self.label(fingerprint);
        if found == expected { Ok(()) } else { Err(Fault::Mislabelled { found, expected }) }
    }

    /// An empty store has none.
    pub(crate) async fn check_label_if_any(
        &self,
        fingerprint: &str,
        deadline: Duration,
    ) -> Result<(), Fault> {
        match self.check_label(fingerprint, deadline).await {
            Err(Fault::Missing) => Ok(()),
            checked => checked,
        }
    }

    fn label(&self, fingerprint: &str) -> String {
        format!("Meridian store {}, key {fingerprint}", self.name)
    }

    async fn request<T: Send + 'static>(
        &self,
        deadline: Duration,
        work: impl Future<Output = Result<T, Fault>> + Send + 'static,
    ) -> Result<T, Fault> {
        tokio::time::timeout(deadline, self.in_turn(work)).await.unwrap_or(Err(Fault::Slow))
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Fault>> + Send + 'static,
    ) -> Result<T, Fault> {
        let turn = self.requests.clone().acquire_owned().await.expect("it is never closed");
        let Some(folder) = self.folder.clone() else { return work.await };
        // A system call on a dead mount cannot be cancelled, so it keeps its turn until it returns.
        let task = tokio::spawn(async move {
            let _turn = turn;
            match tokio::fs::metadata(&folder).await {
                Ok(_) => work.await,
                Err(error) => {
                    Err(Fault::Failed(format!("{}: {error}; is it mounted?", folder.display())))
                }
            }
        });
        task.await.unwrap_or_else(|error| Err(Fault::Failed(error.to_string())))
    }
}

async fn on_a_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Fault> {
    let done = tokio::task::spawn_blocking(work).await;
    done.unwrap_or_else(|error| Err(error.into())).map_err(|error| Fault::failed(&error))
}
