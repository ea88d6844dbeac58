//! Reading part of a segment from whichever store first gives authentic bytes.

use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::seal::sealed_range;
use crate::{Backend, CONTENT_LEN, Deadlines, Error, Fault, Name, Stores};

/// A store that another has had to answer for is asked last for this long.
const DEMOTION: Duration = Duration::from_secs(30);
/// The most bad objects that are remembered. Others are found again once these have been mended.
const SUSPECTS_MAX: usize = 10_000;
/// The most failed reads that are tried again at a time.
const DOUBTS_MAX: usize = 16;
/// No client waits for a longer read.
pub(super) const SHORT_READ_LEN_MAX: u64 = 1 << 20;

impl Stores {
    /// Reads part of a segment. If a store fails or is slow, the next is asked too.
    pub fn read(&self, name: Name, range: Range<u64>) -> Result<Vec<u8>, Error> {
        assert!(range.end <= CONTENT_LEN, "a read stays within one object");
        if range.is_empty() { Ok(Vec::new()) } else { self.wait_for(self.hedge(name, &range)) }
    }

    /// Checks that this machine finds the object in every store, with the right length and an
    /// authentic last block. It costs two small requests to each.
    pub fn probe(&self, name: Name) -> Result<(), Error> {
        let answers = self.ask_all(async |backend| {
            self.read_from(backend, name, &(CONTENT_LEN - 1..CONTENT_LEN)).await?;
            backend.check_label(&self.key.fingerprint(), self.deadlines.read).await
        });
        self.require_all(name, answers)
    }

    /// Takes the objects of which a read has found a copy missing or damaged, for [`Self::mend`].
    ///
    /// A store with checksums of its own answers for a rotten copy with an error. So each read that has failed is
    /// made again here, and counts if it fails although the store answers.
    pub fn take_suspects(&self) -> Vec<Name> {
        let doubts = std::mem::take(&mut *self.doubts.lock());
        self.wait_for(join_all(doubts.into_iter().map(async |((store, name), range)| {
            let backend = &self.backends[store];
            if self.reach(backend).await.is_ok()
                && let Err(Fault::Unreadable(_)) = self.read_from(backend, name, &range).await
            {
                self.suspect(name);
            }
        })));
        std::mem::take(&mut *self.suspects.lock()).into_iter().collect()
    }

    pub(super) fn suspect(&self, name: Name) {
        let mut suspects = self.suspects.lock();
        if suspects.len() < SUSPECTS_MAX {
            suspects.insert(name);
        }
    }

    fn doubt(&self, store: usize, name: Name, range: &Range<u64>) {
        let mut doubts = self.doubts.lock();
        if doubts.len() < DOUBTS_MAX {
            doubts.insert((store, name), range.clone());
        }
    }

    async fn hedge(&self, name: Name, range: &Range<u64>) -> Result<Vec<u8>, Error> {
        let order = self.order();
        let ask =
            async |store: usize| (store, self.read_from(&self.backends[store], name, range).await);
        let (mut unasked, mut asked) = (order.iter(), FuturesUnordered::new());
        let mut answers = vec![Ok(()); order.len()];
        let Deadlines { hedge, read, .. } = self.deadlines;
        let patience = if is_short(range) { hedge } else { read };
        loop {
            asked.extend(unasked.next().map(|&store| ask(store)));
            match timeout(patience, asked.next()).await {
                Ok(Some((store, Ok(bytes)))) => {
                    for &earlier in order.iter().take_while(|&&it| it != store) {
                        self.demoted_until.lock()[earlier] = Instant::now() + DEMOTION;
                        if answers[earlier].is_ok() {
                            self.doubt(earlier, name, range);
                        }
                    }
                    return Ok(bytes);
                }
                Ok(Some((store, Err(fault)))) => {
                    if let Fault::Unreadable(_) = fault {
                        self.doubt(store, name, range);
                    }
                    answers[store] = Err(fault);
                }
                Ok(None) => return Err(self.error(name, answers)),
                Err(_still_waiting) => {}
            }
        }
    }

    fn order(&self) -> Vec<usize> {
        let (demoted_until, now) = (self.demoted_until.lock(), Instant::now());
        let mut order: Vec<_> = (0..self.backends.len()).collect();
        order.sort_by_key(|&store| demoted_until[store].max(now));
        order
    }

    pub(super) async fn read_from(
        &self,
        backend: &Backend,
        name: Name,
        range: &Range<u64>,
    ) -> Result<Vec<u8>, Fault> {
        let deadline = if is_short(range) { self.deadlines.read } else { self.deadlines.bulk };
        let sealed = backend.get_part(name, sealed_range(range), deadline).await;
        let opened = sealed.and_then(|sealed| self.key.cipher(name).open(range, &sealed));
        if let Err(Fault::Missing | Fault::Damaged) = opened {
            self.suspect(name);
        }
        opened
    }
}

fn is_short(range: &Range<u64>) -> bool {
    range.end - range.start <= SHORT_READ_LEN_MAX
}
