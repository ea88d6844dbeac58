//! Hashes members' postings from their feeds, and keeps the cursors from which the next period is read.
//!
//! Invariant: a cursor that is kept for a cut-off has passed no posting of a later one. It only saves time,
//! so a feed is read from its beginning if its cursor is missing, damaged or refused.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use client::{Client, ReadError};
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use model::{AccountId, CutoffNumber, Line, MemberId};
use service::{Cursor, FeedPage, FeedQuery, PAGE_MAX};
use tokio::time::{sleep, timeout};

use crate::{Hash, Progress};

pub const MEMBERS_AT_ONCE: usize = 8;
const PAUSE: Duration = Duration::from_millis(50);

/// What else is made of a member's postings in the last cut-off's own period.
pub trait Tally: Clone + Send + 'static {
    fn add(&mut self, posting: &Line);
}

impl Tally for () {
    fn add(&mut self, _: &Line) {}
}

pub struct Reading<T> {
    /// One for each of the spans.
    pub hashes: Vec<Hash>,
    pub tally: T,
    pub cursor: String,
}

/// Consecutive spans of cut-offs, of which there is at least one. Each is what one seal covers.
#[derive(Clone)]
pub struct Spans(pub Vec<RangeInclusive<CutoffNumber>>);

impl Spans {
    fn last(&self) -> CutoffNumber {
        *self.0[self.0.len() - 1].end()
    }

    fn place_of(&self, cutoff: CutoffNumber) -> Option<usize> {
        let place = self.0.partition_point(|span| *span.end() < cutoff);
        self.0.get(place)?.contains(&cutoff).then_some(place)
    }
}

pub struct Feeds<'a> {
    pub client: &'a Client,
    pub spans: Spans,
    /// Where cursors are kept, if anywhere.
    pub cursors: Option<&'a Path>,
    pub progress: Progress<'a>,
}

impl Feeds<'_> {
    /// The last cut-off must have been taken, or this waits for it.
    pub async fn read<T: Tally>(
        &self,
        members: impl Iterator<Item = MemberId>,
        tally: T,
    ) -> Result<BTreeMap<MemberId, Reading<T>>> {
        let (mut cursors, count) = (self.load_cursors(), Arc::new(AtomicU64::new(0)));
        let read = |member| {
            let after = Cursor(cursors.remove(&member).unwrap_or_default());
            let query = FeedQuery { member, after, limit: PAGE_MAX };
            let (client, spans) = (self.client.clone(), self.spans.clone());
            let task = tokio::spawn(read_one(client, query, spans, tally.clone(), count.clone()));
            async move { anyhow::Ok((member, task.await??)) }
        };
        let mut all =
            stream::iter(members).map(read).buffer_unordered(MEMBERS_AT_ONCE).try_collect();
        loop {
            match timeout(PAUSE, &mut all).await {
                Ok(readings) => return readings,
                Err(_) => (self.progress)(count.load(Relaxed)),
            }
        }
    }

    fn cursor_file(&self, cutoff: u64) -> Option<PathBuf> {
        Some(self.cursors?.join(format!("{cutoff}-cursors.json")))
    }

    fn load_cursors(&self) -> BTreeMap<MemberId, String> {
        let load = |file| serde_json::from_slice(&fs_err::read(file).ok()?).ok();
        let earlier = (1..self.spans.0[0].start().0).rev();
        earlier.map_while(|it| self.cursor_file(it)).find_map(load).unwrap_or_default()
    }

    pub fn save_cursors<T>(&self, readings: &BTreeMap<MemberId, Reading<T>>) -> Result<()> {
        let Some(file) = self.cursor_file(self.spans.last().0) else { return Ok(()) };
        let cursors = BTreeMap::from_iter(readings.iter().map(|(member, it)| (member, &it.cursor)));
        Ok(config::save_public(&file, &serde_json::to_string(&cursors)?)?)
    }
}

async fn read_one<T: Tally>(
    client: Client,
    mut query: FeedQuery,
    spans: Spans,
    tally: T,
    count: Arc<AtomicU64>,
) -> Result<Reading<T>> {
    let mut page = match client.feed(query.clone()).await {
        Err(ReadError::Refused(_)) if !query.after.0.is_empty() => {
            query.after = Cursor::default();
            client.feed(query.clone()).await?
        }
        page => page?,
    };
    let mut reader = Reader::new(spans, query.after.clone(), tally);
    while reader.take(&page)? {
        count.fetch_add(page.postings.len() as u64, Relaxed);
        if !page.more {
            sleep(PAUSE).await;
        }
        query.after = page.next;
        page = client.feed(query.clone()).await?;
    }
    Ok(reader.finish())
}

/// Takes one member's pages.
pub struct Reader<T> {
    spans: Spans,
    chains: Vec<HashMap<AccountId, Hash>>,
    tally: T,
    cursor: Cursor,
    has_seen_later: bool,
}

impl<T: Tally> Reader<T> {
    pub fn new(spans: Spans, cursor: Cursor, tally: T) -> Self {
        let chains = vec![HashMap::default(); spans.0.len()];
        Self { spans, chains, tally, cursor, has_seen_later: false }
    }

    /// Returns whether more pages are needed.
    pub fn take(&mut self, page: &FeedPage) -> Result<bool> {
        let last = self.spans.last();
        for posting in &page.postings {
            if let Some(place) = self.spans.place_of(posting.cutoff) {
                self.chains[place].entry(posting.account).or_default().add_posting(posting)?;
            }
            if posting.cutoff == last {
                self.tally.add(posting);
            }
            self.has_seen_later |= posting.cutoff > last;
        }
        if !self.has_seen_later {
            self.cursor = page.next.clone();
        }
        Ok(page.complete_through < last)
    }

    pub fn finish(self) -> Reading<T> {
        let hashes = self.chains.into_iter().map(Hash::of_accounts).collect();
        Reading { hashes, tally: self.tally, cursor: self.cursor.0 }
    }
}
