//! One SQLite file, with a thread that writes to it and a pool of connections that read.
//!
//! Each of the writer's commits takes all that has arrived since the last. So many messages share one fsync.
//!
//! Invariant: a write is answered, and can be read, only once it is durable.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rusqlite::{Connection, ErrorCode, TransactionBehavior, ffi};
use tokio::sync::{mpsc, oneshot};

use super::schema;

const WAITING_WRITES_MAX: usize = 4_096;
const WRITES_PER_COMMIT_MAX: usize = 512;
/// The files hold names and IBANs, and their directory may be open to all, as a mount point is.
const PRIVATE: u32 = 0o600;

/// It runs in the writer's transaction, and returns what is to be done once that has committed.
type Write = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Box<dyn FnOnce()>> + Send>;

pub struct Database {
    pub file: PathBuf,
    writes: mpsc::Sender<Write>,
    idle_readers: Mutex<Vec<Connection>>,
    pub health: Arc<Health>,
}

#[derive(Default)]
pub struct Health {
    /// Some part of the file cannot be read. SQLite cannot mend that in place.
    pub is_damaged: AtomicBool,
    /// The last commit failed.
    pub is_failing: AtomicBool,
}

impl Health {
    fn note(&self, error: &rusqlite::Error) {
        self.is_damaged.fetch_or(is_damage(error), Relaxed);
    }
}

/// Whether the error comes from what the file holds, and so would come again.
pub fn is_damage(error: &rusqlite::Error) -> bool {
    use rusqlite::Error::*;
    match error {
        SqliteFailure(error, _) => {
            matches!(error.code, ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase)
                || error.extended_code.get() == ffi::SQLITE_IOERR_READ
        }
        InvalidColumnType(..) | IntegralValueOutOfRange(..) | FromSqlConversionFailure(..) => true,
        Utf8Error(..) => true,
        _ => false,
    }
}

impl Database {
    /// Creates the file, or brings it to the present format.
    pub fn open(file: PathBuf) -> Result<Arc<Self>> {
        let writer = prepare(&file).with_context(|| format!("cannot open {}", file.display()))?;
        let ((writes, waiting), health) =
            (mpsc::channel(WAITING_WRITES_MAX), Arc::<Health>::default());
        let database =
            Self { file, writes, idle_readers: Mutex::default(), health: health.clone() };
        let writing = move || write_all(writer, waiting, &health);
        std::thread::Builder::new().name("writer".into()).spawn(writing)?;
        Ok(database.into())
    }

    /// Queues the change at once. The future only waits for its commit.
    pub fn write<
        T: Send + 'static,
        F: FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    >(
        &self,
        change: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let (committed, result) = oneshot::channel();
        let write: Write = Box::new(|database| {
            let value = change(database)?;
            Ok(Box::new(|| drop(committed.send(value))))
        });
        let queued =
            self.writes.try_send(write).map_err(|_| anyhow!("too many writes wait for the disk"));
        async {
            queued?;
            result.await.context("the write failed; see the relay's log")
        }
    }

    pub async fn read<T: Send + 'static>(
        self: Arc<Self>,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let read = move || {
            let idle = || self.idle_readers.lock().unwrap_or_else(PoisonError::into_inner);
            let spare = idle().pop();
            let database = spare.map_or_else(|| connect(&self.file), Ok)?;
            let result = query(&database).inspect_err(|error| self.health.note(error))?;
            idle().push(database);
            Ok(result)
        };
        tokio::task::spawn_blocking(read).await?
    }
}

/// The database's own file comes last.
pub fn files_of(file: &Path) -> [PathBuf; 3] {
    ["sqlite-wal", "sqlite-shm", "sqlite"].map(|extension| file.with_extension(extension))
}

fn connect(file: &Path) -> rusqlite::Result<Connection> {
    let database = Connection::open(file)?;
    database.busy_timeout(Duration::from_secs(5))?;
    Ok(database)
}

fn prepare(file: &Path) -> Result<Connection> {
    // SQLite gives its other files the mode of this one.
    File::options().append(true).create(true).mode(PRIVATE).open(file)?;
    for path in files_of(file) {
        match fs::set_permissions(&path, Permissions::from_mode(PRIVATE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            // A process that was killed may have left a commit that it had not synced.
            exists => exists.and_then(|()| File::open(path)?.sync_all())?,
        }
    }
    File::open(file.parent().context("it has no directory")?)?.sync_all()?;
    let mut database = connect(file)?;
    database.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;
        PRAGMA cache_size = -65536; PRAGMA temp_store = MEMORY; PRAGMA journal_size_limit = 67108864;",
    )?;
    // This needs room, and a relay whose disk is full must still serve what it has.
    if let Err(error) = empty_the_log(&database) {
        tracing::warn!("cannot empty the write-ahead log: {error}");
    }
    schema::bring_up_to_date(&mut database)?;
    Ok(database)
}

/// Moves the write-ahead log into the database, and cuts it to nothing. Returns false if a reader was in the way.
pub fn empty_the_log(database: &Connection) -> rusqlite::Result<bool> {
    database
        .query_one("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))
        .map(|busy: bool| !busy)
}

/// After a failure, the whole batch is rolled back, and its senders are dropped unanswered.
fn write_all(mut database: Connection, mut waiting: mpsc::Receiver<Write>, health: &Health) {
    let mut batch = Vec::new();
    while waiting.blocking_recv_many(&mut batch, WRITES_PER_COMMIT_MAX) > 0 {
        let result =
            commit(&mut database, std::mem::take(&mut batch)).inspect_err(|it| health.note(it));
        match (&result, health.is_failing.swap(result.is_err(), Relaxed)) {
            (Err(error), false) => tracing::error!("cannot store messages: {error}"),
            (Ok(()), true) => tracing::info!("a write has succeeded again"),
            _ => {}
        }
    }
}

fn commit(database: &mut Connection, batch: Vec<Write>) -> rusqlite::Result<()> {
    let transaction = database.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let answers: Vec<_> =
        batch.into_iter().map(|write| write(&transaction)).collect::<Result<_, _>>()?;
    transaction.commit()?;
    answers.into_iter().for_each(|answer| answer());
    Ok(())
}
