//! A relay's messages, each with a digest, in an SQLite database.
//!
//! Invariant: a message that differs from its digest is never served. Whatever the store loses, it counts as a
//! loss, and the relay then denies no message until it has compared itself with its peers again.

mod database;
mod mending;
mod rows;
mod schema;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use anyhow::{Result, ensure};
use bytes::Bytes;
use model::MemberId;
use rusqlite::{Connection, OptionalExtension, params};

use self::database::{Database, is_damage};
use self::rows::{Message, With};
use self::schema::OVERHEAD_BYTES;
use super::protocol::{Envelope, Listing, Position, RECALL_PREFIX, is_digest};

/// The write-ahead log needs this much, also to erase. A quarter of a smaller disk is kept instead.
const RESERVE_BYTES: u64 = 256 << 20;
/// This name stands among the peers once the disk has had all that every peer had.
const ALL_PEERS: &str = "*";
const EXPIRED_PER_COMMIT_MAX: u32 = 200;

/// Where a message comes from.
#[derive(Clone, Copy)]
pub enum Source {
    Sender {
        quota: u64,
    },
    /// The sender was told that its message is stored, so its quota no longer matters.
    Copy,
    /// A copy that takes the place of another text.
    Correction,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Put {
    Stored,
    /// The sender's first write of this key had the same bytes and recipient.
    Repeated,
    Conflict,
    OverQuota,
    /// Only the disk's reserve is left.
    Full,
}

#[derive(Debug, Eq, PartialEq)]
pub enum Lookup {
    /// The recipient, and the message.
    Found(MemberId, Bytes),
    Missing,
    /// It may have been here. A peer's copy will take its place.
    Damaged,
}

type Measure = fn(&Path) -> io::Result<u64>;

pub struct Store {
    directory: PathBuf,
    /// A damaged database is replaced by a new one while the relay runs.
    database: RwLock<Arc<Database>>,
    /// How often this process has found that messages are gone.
    losses: Arc<AtomicU64>,
    /// Whether every message has been read and checked, since the start and since any damage.
    is_scrubbed: AtomicBool,
    /// It is a field so that a test can have a full disk.
    spare_bytes: Measure,
}

impl Store {
    pub fn losses(&self) -> u64 {
        self.losses.load(SeqCst)
    }

    pub fn is_damaged(&self) -> bool {
        self.database().health.is_damaged.load(SeqCst)
    }

    pub fn is_sound(&self) -> bool {
        self.is_scrubbed.load(SeqCst) && !self.is_damaged()
    }

    pub async fn takes_messages(&self) -> bool {
        let (database, spare_bytes) = (self.database().clone(), self.spare_bytes);
        let (file, is_failing) = (database.file.clone(), database.health.is_failing.load(SeqCst));
        !is_failing
            && database
                .read(move |it| room(it, &file, spare_bytes))
                .await
                .is_ok_and(|room| room > 0)
    }

    pub async fn put(&self, envelope: Envelope, body: Bytes, source: Source) -> Result<Put> {
        let (file, spare_bytes) = (self.database().file.clone(), self.spare_bytes);
        self.write(move |database| {
            let within_quota = |bytes: usize| -> rusqlite::Result<bool> {
                let Source::Sender { quota } = source else { return Ok(true) };
                let mut usage =
                    database.prepare_cached("SELECT bytes FROM usage WHERE member = ?")?;
                let used = usage.query_one([envelope.sender.get()], |row| row.get(0)).optional()?;
                let used: i64 = used.unwrap_or(0);
                Ok(used.unsigned_abs() + bytes as u64 + u64::from(OVERHEAD_BYTES) <= quota)
            };
            let first = rows::find(database, envelope.sender, &envelope.key, With::Body)?;
            if let Some(first) = first.as_ref().filter(|it| it.is_intact()) {
                if (first.envelope.to, &first.body) == (envelope.to, &body) {
                    // Its recipient may not have been able to match it the first time, so it is listed anew.
                    let is_resent = matches!(source, Source::Sender { .. });
                    if is_resent
                        && envelope.key.starts_with(RECALL_PREFIX)
                        && within_quota(0)?
                        && room(database, &file, spare_bytes)? > 0
                    {
                        rows::move_to_the_end(database, first.position)?;
                    }
                    return Ok(Put::Repeated);
                }
                // Nothing tells which of two old returns is the damaged one, and a majority may only be copies
                // of the other. So such a text is never given up.
                let is_replaceable = first.has_stored_digest || is_digest(&envelope.key);
                if !(matches!(source, Source::Correction) && is_replaceable) {
                    return Ok(Put::Conflict);
                }
            }
            if !within_quota(body.len())? {
                return Ok(Put::OverQuota);
            } else if room(database, &file, spare_bytes)? == 0 {
                return Ok(Put::Full);
            }
            first.map_or(Ok(()), |it| rows::delete(database, it.position))?;
            rows::insert(database, &envelope, &body).map(|()| Put::Stored)
        })
        .await
    }

    pub async fn get(&self, sender: MemberId, key: String) -> Result<Lookup> {
        match self.read(move |database| rows::find(database, sender, &key, With::Body)).await {
            Ok(Some(it)) if it.is_intact() => Ok(Lookup::Found(it.envelope.to, it.body)),
            Ok(Some(damaged)) => self.discard(damaged).await.map(|()| Lookup::Damaged),
            Ok(None) => Ok(Lookup::Missing),
            Err(error) if error.downcast_ref().is_some_and(is_damage) => Ok(Lookup::Damaged),
            Err(error) => Err(error),
        }
    }

    /// Lists one member's recalls and answers, or else every message.
    pub async fn list(
        &self,
        recalls_to: Option<MemberId>,
        after: Position,
        limit: u16,
    ) -> Result<Listing> {
        self.read(move |database| {
            let after = if rows::is_known(database, after)? { after } else { Position(0) };
            let messages = match recalls_to {
                Some(member) => rows::recalls(database, member, after, limit)?,
                None => rows::scan(database, after, limit, With::DigestOnly)?.0,
            };
            let next = messages.last().map_or(after, |it| it.position);
            Ok(Listing { messages: messages.into_iter().map(|it| it.envelope).collect(), next })
        })
        .await
    }

    /// Returns those of a peer's messages that it lacks, or has with another digest.
    pub async fn differing(&self, listed: Vec<Envelope>) -> Result<Vec<Envelope>> {
        self.read(move |database| {
            let mut differing = Vec::new();
            for theirs in listed {
                let own = rows::find(database, theirs.sender, &theirs.key, With::DigestOnly)?;
                if own.is_none_or(|own| {
                    theirs.digest.is_some() && own.envelope.digest != theirs.digest
                }) {
                    differing.push(theirs);
                }
            }
            Ok(differing)
        })
        .await
    }

    /// The bytes that count against each member's quota.
    pub async fn usage(&self) -> Result<BTreeMap<MemberId, i64>> {
        self.read(|database| {
            let mut query = database.prepare_cached("SELECT member, bytes FROM usage")?;
            query.query_map([], |row| Ok((rows::member(row, 0)?, row.get(1)?)))?.collect()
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

    /// It does nothing if there has been a loss since the caller counted `losses`.
    pub async fn set_copied_through(
        &self,
        peer: String,
        position: Position,
        losses: u64,
    ) -> Result<()> {
        let counter = self.losses.clone();
        self.write(move |database| {
            if counter.load(SeqCst) == losses {
                database.execute("REPLACE INTO peers VALUES (?, ?)", params![peer, position.0])?;
            }
            Ok(())
        })
        .await
    }

    /// Whether the disk has once had all that every peer had, and has got back whatever it has discarded since.
    pub async fn is_complete(&self) -> Result<bool> {
        let query = "SELECT EXISTS (SELECT 1 FROM peers WHERE address = ?) AND NOT EXISTS (SELECT 1 FROM discarded)";
        self.read(move |database| database.query_one(query, [ALL_PEERS], |row| row.get(0))).await
    }

    /// Notes that every peer has been copied, unless there has been a loss since the caller counted `losses`.
    pub async fn note_complete(&self, losses: u64) -> Result<()> {
        let counter = self.losses.clone();
        self.write(move |database| {
            if counter.load(SeqCst) == losses {
                database.execute("REPLACE INTO peers VALUES (?, 1)", [ALL_PEERS])?;
                database.execute("DELETE FROM discarded", [])?;
            }
            Ok(())
        })
        .await
    }

    /// Makes the relay copy from its peers' beginnings again, also after a restart. Nobody knows what is missing, so
    /// it must hear every peer before it is complete again.
    pub async fn note_loss(&self) -> Result<()> {
        self.lose(|database| database.execute("DELETE FROM peers", []).map(drop)).await
    }

    /// Erases what was stored before this Unix second, a little at a time so that new messages need not wait.
    pub async fn expire(&self, before: i64) -> Result<()> {
        let delete = "DELETE FROM messages WHERE position IN
            (SELECT position FROM messages WHERE stored_at < ? LIMIT ?)";
        let some = move |database: &Connection| {
            database.execute(delete, params![before, EXPIRED_PER_COMMIT_MAX])
        };
        while self.write(some).await? > 0 {}
        // The write-ahead log would keep the erased text until later writes happened to cover it.
        ensure!(self.read(database::empty_the_log).await?, "the write-ahead log is in use");
        Ok(())
    }

    async fn discard(&self, Message { position, envelope, .. }: Message) -> Result<()> {
        let Envelope { sender, key, .. } = envelope;
        tracing::error!(
            event = "damaged",
            "member {sender}'s message {key:?} is damaged, and will be copied again"
        );
        // Any one peer can supply it. Waiting for all would stop inboxes for as long as the other site is down.
        self.lose(move |database| {
            database.execute("REPLACE INTO discarded VALUES (?, ?)", params![sender.get(), key])?;
            rows::delete(database, position)
        })
        .await
    }

    async fn lose(
        &self,
        change: impl FnOnce(&Connection) -> rusqlite::Result<()> + Send + 'static,
    ) -> Result<()> {
        let losses = self.losses.clone();
        // It is counted before the change can be seen, and again after it, since a copier that began in between
        // may have read the positions that this deletes.
        self.write(move |database| {
            losses.fetch_add(1, SeqCst);
            change(database)?;
            database.execute("DELETE FROM peers WHERE address != ?", [ALL_PEERS])
        })
        .await?;
        self.losses.fetch_add(1, SeqCst);
        Ok(())
    }

    async fn write<T: Send + 'static>(
        &self,
        change: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        // It is queued under the lock, so no write reaches a database after that has been replaced.
        let committed = self.database().write(change);
        committed.await
    }

    async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let database = self.database().clone();
        database.read(query).await
    }

    fn database(&self) -> RwLockReadGuard<'_, Arc<Database>> {
        self.database.read().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The bytes that new messages may take. Erased messages leave free pages in the file, which count as room, and
/// pages that are only in the write-ahead log so far do not.
fn room(database: &Connection, file: &Path, spare_bytes: Measure) -> rusqlite::Result<u64> {
    let pragma = |text| {
        database.prepare_cached(text)?.query_one([], |row| row.get::<_, u32>(0)).map(u64::from)
    };
    let in_use = (pragma("PRAGMA page_count")? - pragma("PRAGMA freelist_count")?)
        * pragma("PRAGMA page_size")?;
    let limit = || io::Result::Ok(file.metadata()?.len() + spare_bytes(file)?);
    // A disk that cannot even be measured takes no message.
    Ok(limit().map_or(0, |limit| limit.saturating_sub(in_use)))
}

/// What is free on the file's disk, beyond the reserve.
fn spare_bytes(file: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(file)?;
    let (free, size) = (disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize);
    Ok(free.saturating_sub(RESERVE_BYTES.min(size / 4)))
}
