//! A store in memory that fails on demand.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use async_trait::async_trait;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum Mode {
    #[default]
    Sound,
    /// Fails every request from the one with this number on, without effect.
    DownFrom(usize),
    /// Carries those requests out, and then fails them.
    LosesRepliesFrom(usize),
    Hangs,
    HangsInTheBody,
    EndsTheBodyEarly,
    /// Sends an object's first block, whichever was asked for.
    IgnoresRanges,
    IgnoresCreateOnly,
    DropsObjects,
    CorruptsObjects,
    /// Fails each read that has an object's byte at this offset, until an object is written.
    RottenAt(u64),
    /// Fails every write.
    Full,
}

#[derive(Debug, Default)]
pub struct Faulty {
    objects: InMemory,
    mode: Mutex<Mode>,
    requests: AtomicUsize,
}

impl Faulty {
    /// Also counts the requests from zero again.
    pub fn set(&self, mode: Mode) {
        *self.mode.lock() = mode;
        self.requests.store(0, SeqCst);
    }

    pub fn requests(&self) -> usize {
        self.requests.load(SeqCst)
    }

    fn mode(&self) -> Mode {
        *self.mode.lock()
    }

    async fn serve<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let number = self.requests.fetch_add(1, SeqCst);
        let down = failure("it is down");
        match self.mode() {
            Mode::DownFrom(first) if number >= first => Err(down),
            Mode::LosesRepliesFrom(first) if number >= first => {
                drop(work.await);
                Err(down)
            }
            Mode::Hangs => std::future::pending().await,
            _ => work.await,
        }
    }
}

fn failure(why: &str) -> object_store::Error {
    object_store::Error::Generic { store: "test", source: why.into() }
}

impl fmt::Display for Faulty {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a faulty store")
    }
}

#[async_trait]
impl ObjectStore for Faulty {
    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        let is_object = path.as_ref() != "label";
        let (path, body, how) = match self.mode() {
            Mode::Full => return Err(failure("it is over its quota")),
            Mode::RottenAt(_) if is_object => {
                *self.mode.lock() = Mode::Sound;
                (path.clone(), body, how)
            }
            Mode::IgnoresCreateOnly => (path.clone(), body, PutOptions::default()),
            Mode::DropsObjects if is_object => ("nowhere".into(), body, PutOptions::default()),
            Mode::CorruptsObjects if is_object => {
                let mut bytes = bytes::Bytes::from(body).to_vec();
                bytes[17_000_000] ^= 1;
                (path.clone(), bytes.into(), how)
            }
            _ => (path.clone(), body, how),
        };
        self.serve(self.objects.put_opts(&path, body, how)).await
    }

    async fn get_opts(&self, path: &Path, mut options: GetOptions) -> Result<GetResult> {
        if self.mode() == Mode::IgnoresRanges {
            options.range = Some((0..8208).into());
        }
        let mut found = self.serve(self.objects.get_opts(path, options)).await?;
        found.payload = match self.mode() {
            Mode::RottenAt(at) if found.range.contains(&at) => {
                GetResultPayload::Stream(stream::iter([Err(failure("bit rot"))]).boxed())
            }
            Mode::HangsInTheBody => GetResultPayload::Stream(stream::pending().boxed()),
            Mode::EndsTheBodyEarly => GetResultPayload::Stream(stream::empty().boxed()),
            _ => found.payload,
        };
        Ok(found)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.serve(self.objects.list_with_delimiter(prefix)).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        panic!("an object must be written in one request")
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        panic!("no object may be deleted")
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        assert_eq!(prefix.unwrap().parts().count(), 4, "a listing must stay within one directory");
        match self.list_with_delimiter(prefix).now_or_never() {
            Some(Ok(listed)) => stream::iter(listed.objects).map(Ok).boxed(),
            Some(Err(error)) => stream::iter([Err(error)]).boxed(),
            None => stream::pending().boxed(),
        }
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        panic!("an object is valid under one name only")
    }
}
