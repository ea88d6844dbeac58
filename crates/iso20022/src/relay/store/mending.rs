//! Opens a store, finds damage in it, and mends that.
//!
//! A message that differs from its digest is discarded, and the peers supply it again. Damage to SQLite's own
//! structures cannot be mended in place, so the store then begins a new file and salvages into it all that can
//! still be read. The files are `messages.sqlite`, `messages.1.sqlite` and so on, and the last one is in use.
//!
//! Invariant: a damaged file is deleted only after it has been salvaged, and the peers have been copied.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, PoisonError};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;

use super::database::{Database, files_of, is_damage};
use super::rows::{self, With};
use super::{Put, Source, Store, spare_bytes};
use crate::relay::protocol::Position;

const READ_AT_ONCE: u16 = 200;

impl Store {
    pub fn open(directory: &Path) -> Result<Arc<Self>> {
        if !directory.is_dir() {
            let create = || {
                DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
                File::open(directory.join(".."))?.sync_all()
            };
            create().with_context(|| format!("cannot create {}", directory.display()))?;
        }
        let last = files_in(directory)?.into_keys().last().unwrap_or(0);
        let database = match Database::open(file_named(directory, last)) {
            Err(error) if error.downcast_ref().is_some_and(is_damage) => {
                tracing::error!(event = "damaged", "{error:#}; the relay begins a new file");
                Database::open(file_named(directory, last + 1))?
            }
            opened => opened?,
        };
        let (directory, database) = (directory.to_owned(), database.into());
        Ok(Self {
            directory,
            database,
            losses: Arc::default(),
            is_scrubbed: false.into(),
            spare_bytes,
        }
        .into())
    }

    /// Checks the next messages against their digests and the index of keys. Returns where to go on, or `None`
    /// after the last one.
    pub async fn scrub(&self, after: Position) -> Result<Option<Position>> {
        let (messages, is_damaged) = self
            .read(move |database| {
                // Both reads see the same moment, or a message that is erased in between would look like damage.
                let database = database.unchecked_transaction()?;
                let (messages, mut is_damaged) =
                    rows::scan(&database, after, READ_AT_ONCE, With::Body)?;
                for it in &messages {
                    let indexed = rows::find(
                        &database,
                        it.envelope.sender,
                        &it.envelope.key,
                        With::DigestOnly,
                    )?;
                    is_damaged |= indexed.is_none_or(|indexed| indexed.position != it.position);
                }
                Ok((messages, is_damaged))
            })
            .await?;
        self.database().health.is_damaged.fetch_or(is_damaged, SeqCst);
        let next = messages
            .last()
            .map(|it| it.position)
            .filter(|_| messages.len() == usize::from(READ_AT_ONCE));
        for damaged in messages.into_iter().filter(|it| !it.is_intact()) {
            self.discard(damaged).await?;
        }
        self.is_scrubbed.fetch_or(next.is_none(), SeqCst);
        Ok(next)
    }

    /// Replaces a damaged file by an empty one, and salvages every earlier file into the one in use.
    /// Messages from before `oldest_kept` are left behind.
    pub async fn mend(&self, oldest_kept: i64) -> Result<()> {
        let old = self.database().clone();
        if self.is_damaged() {
            ensure!(
                (self.spare_bytes)(&old.file)? > old.file.metadata()?.len(),
                "{} is damaged, and its disk has no room for a new copy; docs/relays.md says what to do",
                old.file.display()
            );
            tracing::error!(
                event = "damaged",
                "{} is damaged; the relay begins a new file",
                old.file.display()
            );
            let last = files_in(&self.directory)?.into_keys().last().unwrap_or(0);
            let new = Database::open(file_named(&self.directory, last + 1))?;
            self.is_scrubbed.store(false, SeqCst);
            let mut in_use = self.database.write().unwrap_or_else(PoisonError::into_inner);
            self.losses.fetch_add(1, SeqCst);
            *in_use = new;
        }
        // This waits for the writes that were queued before it, whether or not it succeeds.
        let _ = old.write(|_| Ok(())).await;
        let old_file = old.file.clone();
        let mut old = Some(old);
        for file in self.earlier_files()? {
            let database =
                old.take_if(|_| file == old_file).map_or_else(|| Database::open(file), Ok);
            let salvaged = async { self.salvage(database?, oldest_kept).await };
            match salvaged.await {
                Err(error) if error.downcast_ref().is_some_and(is_damage) => {}
                salvaged => salvaged?,
            }
        }
        Ok(())
    }

    async fn salvage(&self, old: Arc<Database>, oldest_kept: i64) -> Result<()> {
        let mut after = Position(0);
        loop {
            let next = move |database: &_| rows::scan(database, after, READ_AT_ONCE, With::Body);
            let (messages, _) = old.clone().read(next).await?;
            let Some(last) = messages.iter().map(|it| it.position).max().filter(|&it| it > after)
            else {
                return Ok(());
            };
            let kept = messages
                .into_iter()
                .filter(|it| it.is_intact() && it.envelope.stored_at >= oldest_kept);
            let puts =
                try_join_all(kept.map(|it| self.put(it.envelope, it.body, Source::Copy))).await?;
            ensure!(!puts.contains(&Put::Full), "the disk has no room for the salvaged messages");
            after = last;
        }
    }

    /// Call this only after [`Self::mend`] has succeeded.
    pub fn delete_earlier_files(&self) -> Result<()> {
        for file in self.earlier_files()? {
            for path in files_of(&file) {
                fs::remove_file(path).or_else(|it| {
                    if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) }
                })?;
            }
            tracing::info!(event = "mended", "{} is replaced", file.display());
        }
        Ok(())
    }

    fn earlier_files(&self) -> Result<Vec<PathBuf>> {
        let in_use = self.database().file.clone();
        Ok(files_in(&self.directory)?.into_values().take_while(|it| *it != in_use).collect())
    }
}

fn file_named(directory: &Path, number: u32) -> PathBuf {
    directory.join(if number == 0 {
        "messages.sqlite".into()
    } else {
        format!("messages.{number}.sqlite")
    })
}

fn files_in(directory: &Path) -> Result<BTreeMap<u32, PathBuf>> {
    let mut files = BTreeMap::new();
    for entry in
        fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))?
    {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let number = name.split('.').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
        let file = file_named(directory, number);
        if file.ends_with(&name) {
            files.insert(number, file);
        }
    }
    Ok(files)
}
