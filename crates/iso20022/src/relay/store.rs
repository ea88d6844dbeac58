//! A relay's messages, in an SQLite database.
//!
//! One thread writes, and each of its commits takes all that has arrived since the last. So many messages
//! share one fsync.
//!
//! Invariant: a message is acknowledged, listed or served only once it is durable.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use model::MemberId;
use rusqlite::{Connection, OptionalExtension, Row, TransactionBehavior, params};
use tokio::sync::{mpsc, oneshot};

use super::protocol::{Envelope, Listing, Position, RECALL_PREFIX};

const FILE: &str = "messages.sqlite";
const FORMAT: u32 = 1;
/// What a message costs besides its bytes, so that empty ones use up a quota too.
const OVERHEAD_BYTES: u32 = 200;
const WAITING_WRITES_MAX: usize = 4_096;
const WRITES_PER_COMMIT_MAX: usize = 512;
const EXPIRED_PER_COMMIT_MAX: u32 = 200;
/// Positions rise by random steps up to this. A position from before the disk was emptied or set back is
/// then all but certain to be unknown, and its reader starts again instead of skipping messages.
const STEP_MAX: i64 = 1 << 24;

fn schema() -> String {
    format!(
        "CREATE TABLE messages (
            position INTEGER PRIMARY KEY, sender INTEGER NOT NULL, key TEXT NOT NULL,
            recipient INTEGER NOT NULL, stored_at INTEGER NOT NULL, body BLOB NOT NULL, UNIQUE (sender, key));
        CREATE INDEX recalls ON messages (recipient) WHERE key GLOB '{RECALL_PREFIX}*';
        CREATE INDEX ages ON messages (stored_at);
        CREATE TABLE usage (member INTEGER PRIMARY KEY, bytes INTEGER NOT NULL);
        CREATE TRIGGER charge AFTER INSERT ON messages BEGIN
            INSERT INTO usage VALUES (new.sender, length(new.body) + {OVERHEAD_BYTES})
            ON CONFLICT DO UPDATE SET bytes = bytes + excluded.bytes;
        END;
        CREATE TRIGGER refund AFTER DELETE ON messages BEGIN
            UPDATE usage SET bytes = bytes - length(old.body) - {OVERHEAD_BYTES} WHERE member = old.sender;
        END;
        CREATE TABLE peers (address TEXT PRIMARY KEY, copied_through INTEGER NOT NULL);
        PRAGMA user_version = {FORMAT};"
    )
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Put {
    Stored,
    /// The sender's first write of this key had the same bytes and recipient.
    Repeated,
    Conflict,
    OverQuota,
}

/// It runs in the writer's transaction, and returns what is to be done once that has committed.
type Write = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Box<dyn FnOnce()>> + Send>;

#[derive(Clone)]
pub struct Store {
    file: PathBuf,
    writes: mpsc::Sender<Write>,
    idle_readers: Arc<Mutex<Vec<Connection>>>,
}

impl Store {
    pub fn open(directory: &Path) -> Result<Self> {
        let file = directory.join(FILE);
        let writer =
            prepare(directory, &file).with_context(|| format!("cannot open {}", file.display()))?;
        let (writes, waiting) = mpsc::channel(WAITING_WRITES_MAX);
        std::thread::Builder::new().name("writer".into()).spawn(|| write_all(writer, waiting))?;
        Ok(Self { file, writes, idle_readers: Arc::default() })
    }

    pub async fn put(&self, envelope: Envelope, body: Bytes, quota: u64) -> Result<Put> {
        self.write(move |database| {
            let Envelope { sender, key, to, stored_at } = envelope;
            let (sender, to, body) = (sender.get(), to.get(), &body[..]);
            let is_same = database
                .prepare_cached("SELECT body = ? AND recipient = ? FROM messages WHERE sender = ? AND key = ?")?
                .query_one(params![body, to, sender, key], |row| row.get(0));
            if let Some(is_same) = is_same.optional()? {
                return Ok(if is_same { Put::Repeated } else { Put::Conflict });
            }
            let mut usage = database.prepare_cached("SELECT bytes FROM usage WHERE member = ?")?;
            let used: i64 = usage.query_one([sender], |row| row.get(0)).optional()?.unwrap_or(0);
            if used.unsigned_abs() + body.len() as u64 + u64::from(OVERHEAD_BYTES) > quota {
                return Ok(Put::OverQuota);
            }
            let step = rand::random_range(1..=STEP_MAX);
            database
                .prepare_cached(
                    "INSERT INTO messages VALUES ((SELECT ifnull(max(position), 0) FROM messages) + ?, ?, ?, ?, ?, ?)",
                )?
                .execute(params![step, sender, key, to, stored_at, body])?;
            Ok(Put::Stored)
        })
        .await
    }

    /// Returns the recipient and the message.
    pub async fn get(&self, sender: MemberId, key: String) -> Result<Option<(MemberId, Vec<u8>)>> {
        self.read(move |database| {
            database
                .prepare_cached(
                    "SELECT recipient, body FROM messages WHERE sender = ? AND key = ?",
                )?
                .query_one(params![sender.get(), key], |row| Ok((member(row, 0)?, row.get(1)?)))
                .optional()
        })
        .await
    }

    /// Lists one member's recalls and answers, or else every message.
    pub async fn list(
        &self,
        recalls_to: Option<MemberId>,
        after: Position,
        limit: u16,
    ) -> Result<Listing> {
        self.read(move |database| {
            let mut known = database.prepare_cached("SELECT 1 FROM messages WHERE position = ?")?;
            let after = if known.exists([after.0])? { after } else { Position(0) };
            let filter = match recalls_to {
                Some(_) => &format!("recipient = ?3 AND key GLOB '{RECALL_PREFIX}*'"),
                None => "?3 IS NULL",
            };
            let mut query = database.prepare_cached(&format!(
                "SELECT position, sender, key, recipient, stored_at FROM messages
                WHERE position > ?1 AND {filter} ORDER BY position LIMIT ?2"
            ))?;
            let mut rows = query.query(params![after.0, limit, recalls_to.map(MemberId::get)])?;
            let mut listing = Listing { messages: Vec::new(), next: after };
            while let Some(row) = rows.next()? {
                let (sender, to) = (member(row, 1)?, member(row, 3)?);
                listing.messages.push(Envelope {
                    sender,
                    key: row.get(2)?,
                    to,
                    stored_at: row.get(4)?,
                });
                listing.next = Position(row.get(0)?);
            }
            Ok(listing)
        })
        .await
    }

    /// Returns those of these messages that it lacks.
    pub async fn missing(&self, listed: Vec<Envelope>) -> Result<Vec<Envelope>> {
        self.read(move |database| {
            let mut known =
                database.prepare_cached("SELECT 1 FROM messages WHERE sender = ? AND key = ?")?;
            let mut missing = Vec::new();
            for envelope in listed {
                if !known.exists(params![envelope.sender.get(), envelope.key])? {
                    missing.push(envelope);
                }
            }
            Ok(missing)
        })
        .await
    }

    /// The bytes that count against each member's quota.
    pub async fn usage(&self) -> Result<BTreeMap<MemberId, i64>> {
        self.read(|database| {
            let mut query = database.prepare_cached("SELECT member, bytes FROM usage")?;
            query.query_map([], |row| Ok((member(row, 0)?, row.get(1)?)))?.collect()
        })
        .await
    }

    pub async fn copied_through(&self, peer: String) -> Result<Position> {
        self.read(move |database| {
            let query = "SELECT copied_through FROM peers WHERE address = ?";
            let position = database.query_one(query, [peer], |row| row.get(0)).optional()?;
            Ok(Position(position.unwrap_or(0)))
        })
        .await
    }

    pub async fn set_copied_through(&self, peer: String, position: Position) -> Result<()> {
        let update = "REPLACE INTO peers VALUES (?, ?)";
        self.write(move |database| database.execute(update, params![peer, position.0]).map(drop))
            .await
    }

    /// Erases what was stored before this Unix second, a little at a time so that new messages need not wait.
    pub async fn expire(&self, before: i64) -> Result<()> {
        let delete = "DELETE FROM messages WHERE position IN
            (SELECT position FROM messages WHERE stored_at < ? LIMIT ?)";
        let some = move |database: &Connection| {
            database.execute(delete, params![before, EXPIRED_PER_COMMIT_MAX])
        };
        while self.write(some).await? > 0 {}
        Ok(())
    }

    async fn write<T: Send + 'static>(
        &self,
        change: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (committed, result) = oneshot::channel();
        let write: Write = Box::new(|database| {
            let value = change(database)?;
            Ok(Box::new(|| drop(committed.send(value))))
        });
        self.writes.try_send(write).map_err(|_| anyhow!("too many writes wait for the disk"))?;
        result.await.context("the write failed; see the relay's log")
    }

    async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (file, readers) = (self.file.clone(), self.idle_readers.clone());
        let read = move || {
            let idle = || readers.lock().unwrap_or_else(PoisonError::into_inner);
            let spare = idle().pop();
            let database = spare.map_or_else(|| connect(&file), Ok)?;
            let result = query(&database)?;
            idle().push(database);
            Ok(result)
        };
        tokio::task::spawn_blocking(read).await?
    }
}

fn connect(file: &Path) -> rusqlite::Result<Connection> {
    let database = Connection::open(file)?;
    database.busy_timeout(Duration::from_secs(5))?;
    Ok(database)
}

fn prepare(directory: &Path, file: &Path) -> Result<Connection> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    File::open(directory.join(".."))?.sync_all()?;
    let mut database = connect(file)?;
    // A process that was killed may have left a commit that it had not synced. The checkpoint syncs it.
    database.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;
        PRAGMA cache_size = -65536; PRAGMA temp_store = MEMORY; PRAGMA journal_size_limit = 67108864;
        PRAGMA wal_checkpoint(TRUNCATE);",
    )?;
    let setup = database.transaction_with_behavior(TransactionBehavior::Immediate)?;
    match setup.query_one("PRAGMA user_version", [], |row| row.get::<_, u32>(0))? {
        0 => setup.execute_batch(&schema())?,
        format => ensure!(format == FORMAT, "it has format {format}, which a later release wrote"),
    }
    setup.commit()?;
    Ok(database)
}

/// After a failure, the whole batch is rolled back, and its senders are dropped unanswered.
fn write_all(mut database: Connection, mut waiting: mpsc::Receiver<Write>) {
    let (mut batch, mut is_failing) = (Vec::new(), false);
    while waiting.blocking_recv_many(&mut batch, WRITES_PER_COMMIT_MAX) > 0 {
        let result = commit(&mut database, std::mem::take(&mut batch));
        match (&result, is_failing) {
            (Err(error), false) => tracing::error!("cannot store messages: {error}"),
            (Ok(()), true) => tracing::info!("a write has succeeded again"),
            _ => {}
        }
        is_failing = result.is_err();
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

fn member(row: &Row, column: usize) -> rusqlite::Result<MemberId> {
    let number: u16 = row.get(column)?;
    u64::from(number).try_into().map_err(|_| rusqlite::Error::IntegralValueOutOfRange(column, 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(number: u64) -> MemberId {
        number.try_into().unwrap()
    }

    async fn put(store: &Store, sender: u64, key: &str, body: &'static str, stored_at: i64) -> Put {
        let envelope =
            Envelope { sender: member(sender), key: key.into(), to: member(8), stored_at };
        store.put(envelope, body.into(), 3 * u64::from(OVERHEAD_BYTES)).await.unwrap()
    }

    /// testing/frozen/README.md describes the archives.
    #[tokio::test]
    async fn the_messages_of_every_frozen_release_are_served_whole() {
        let frozen = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/frozen");
        let releases = std::fs::read_dir(frozen).unwrap().map(|it| it.unwrap().path());
        let archives: Vec<_> =
            releases.map(|it| it.join("relay.tar.xz")).filter(|it| it.exists()).collect();
        assert!(!archives.is_empty());
        for archive in archives {
            let directory = tempfile::tempdir().unwrap();
            let mut tar = std::process::Command::new("tar");
            assert!(
                tar.arg("-xf").arg(archive).current_dir(&directory).status().unwrap().success()
            );
            let messages = std::fs::read(directory.path().join("messages.json")).unwrap();
            let messages: BTreeMap<String, String> = serde_json::from_slice(&messages).unwrap();
            let store = Store::open(&directory.path().join("iso20022/relay-a")).unwrap();
            assert!(!messages.is_empty());
            for (key, body) in messages {
                let found = store.get(member(1), key).await.unwrap();
                assert_eq!(found, Some((member(2), body.into_bytes())));
            }
        }
    }

    #[tokio::test]
    async fn a_senders_first_write_wins_and_its_quota_is_freed_by_expiry() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path()).unwrap();
        for (sender, key, body, stored_at, expected) in [
            (7, "a", "first", 1, Put::Stored),
            (7, "a", "second", 1, Put::Conflict),
            (9, "a", "another's", 1, Put::Stored),
            (7, "b", "", 2, Put::Stored),
            (7, "c", "", 2, Put::OverQuota),
            (7, "a", "first", 2, Put::Repeated),
        ] {
            assert_eq!(put(&store, sender, key, body, stored_at).await, expected, "{key} {body}");
        }
        let store = Store::open(directory.path()).unwrap();
        assert_eq!(
            store.get(member(7), "a".into()).await.unwrap(),
            Some((member(8), "first".into()))
        );
        store.expire(2).await.unwrap();
        assert_eq!(store.get(member(7), "a".into()).await.unwrap(), None);
        assert_eq!(store.get(member(7), "b".into()).await.unwrap(), Some((member(8), Vec::new())));
        assert_eq!(put(&store, 7, "c", "", 2).await, Put::Stored);
    }

    #[tokio::test]
    async fn a_position_from_a_lost_disk_skips_no_recall() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [lost, new] = directories.each_ref().map(|it| Store::open(it.path()).unwrap());
        let keys = async |store: &Store, to, after| {
            let listing = store.list(Some(member(to)), after, 100).await.unwrap();
            (Vec::from_iter(listing.messages.into_iter().map(|it| it.key)), listing.next)
        };
        for sender in 1..=20 {
            put(&lost, sender, "recall.old", "", 1).await;
        }
        let (_, position) = keys(&lost, 8, Position(0)).await;
        assert_eq!(keys(&lost, 8, position).await, (Vec::new(), position));
        put(&new, 7, "payment", "", 1).await;
        put(&new, 7, "recall.new", "", 1).await;
        assert_eq!(keys(&new, 8, position).await.0, ["recall.new"]);
        assert_eq!(keys(&new, 7, position).await, (Vec::new(), Position(0)));
    }
}
