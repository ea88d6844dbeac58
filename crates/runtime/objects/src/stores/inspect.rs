//! Reading a named store's copy of an object whole, and judging it.
//!
//! Invariant: a copy counts as intact only if all of it has been read from that store, and is authentic. It counts
//! as damaged only if the store gives other bytes, or keeps failing to read it while it answers otherwise. Anything
//! else, such as throttling, says that the store cannot be reached.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::read::SHORT_READ_LEN_MAX;
use crate::seal::sealed_range;
use crate::{Backend, CONTENT_LEN, Fault, Name, OBJECT_LEN, Stores};

/// The pauses before a request is repeated for a store that has asked for fewer.
const BACKOFF_MS: [u64; 3] = [250, 1000, 4000];
/// The pauses before each of the reads that must all fail for a piece to count as rotten. A store may answer 500 for
/// a few seconds, or break a connection, and have lost nothing.
const ROT_PAUSES_MS: [u64; 3] = [0, 1000, 4000];

/// What some of the stores have under one name.
pub struct Inspection {
    /// The segment and its table, if one of those stores has them intact.
    pub content: Option<Vec<u8>>,
    /// What is wrong with each of the others, by its name.
    pub faults: Vec<(String, Fault)>,
}

impl Stores {
    /// The names of the stores that [`Self::inspect`] reads, and of those that it leaves to the other site.
    pub fn near_and_far(&self) -> (Vec<String>, Vec<String>) {
        let names = |is_far| {
            let backends = self.backends.iter().filter(|it| it.is_far == is_far);
            backends.map(|it| it.name.clone()).collect()
        };
        (names(false), names(true))
    }

    /// Reads the copy in each of these stores, whatever earlier reads have made of it. A bad one is left
    /// for [`Self::take_suspects`].
    pub fn inspect(&self, name: Name, stores: &[String]) -> Inspection {
        let (cipher, mut inspection) =
            (self.key.cipher(name), Inspection { content: None, faults: Vec::new() });
        for backend in self.backends.iter().filter(|it| stores.contains(&it.name)) {
            let copy = self.wait_for(async {
                let fingerprint = self.key.fingerprint();
                backing_off(|| backend.check_label_if_any(&fingerprint, self.deadlines.bulk))
                    .await?;
                self.copy_in(backend, name).await
            });
            let fault = match copy.and_then(|it| cipher.open(&(0..CONTENT_LEN), &it)) {
                Ok(content) if inspection.content.as_ref().is_none_or(|it| *it == content) => {
                    inspection.content = Some(content);
                    continue;
                }
                Ok(_) => Fault::Conflict,
                Err(fault) => fault,
            };
            if let Fault::Missing | Fault::Damaged = fault {
                self.suspect(name);
            }
            inspection.faults.push((backend.name.clone(), fault));
        }
        inspection
    }

    /// Reads an object's content piece by piece, so that each may come from another store.
    pub fn read_whole(&self, name: Name) -> Result<Vec<u8>, crate::Error> {
        pieces()
            .map(|piece| self.read(name, piece))
            .collect::<Result<Vec<_>, _>>()
            .map(|it| it.concat())
    }

    /// A store's copy, with zeros for each piece that has rotted.
    ///
    /// The other pieces are still needed, because they may show that the copy is another history's, which must
    /// not be replaced.
    pub(super) async fn copy_in(&self, backend: &Backend, name: Name) -> Result<Bytes, Fault> {
        let whole = backing_off(|| backend.get_whole(name, self.deadlines.bulk)).await;
        let Err(Fault::Unreadable(_)) = whole else { return whole };
        let (mut copy, mut pauses) = (Vec::with_capacity(OBJECT_LEN as usize), ROT_PAUSES_MS);
        for piece in pieces().map(|piece| sealed_range(&piece)) {
            match self.unless_rotten(backend, name, &piece, pauses).await? {
                Some(bytes) => copy.extend(bytes),
                // The copy is damaged in any case, so its other pieces are not waited for.
                None => pauses = [0; _],
            }
            copy.resize(piece.end as usize, 0);
        }
        Ok(copy.into())
    }

    /// A piece has rotted if the store fails to read it again and again, and gives its label each time.
    async fn unless_rotten(
        &self,
        backend: &Backend,
        name: Name,
        piece: &Range<u64>,
        pauses_ms: [u64; 3],
    ) -> Result<Option<Bytes>, Fault> {
        for pause in pauses_ms {
            tokio::time::sleep(Duration::from_millis(pause)).await;
            match backing_off(|| backend.get_part(name, piece.clone(), self.deadlines.bulk)).await {
                Err(Fault::Unreadable(_)) => self.reach(backend).await?,
                read => return read.map(Some),
            }
        }
        Ok(None)
    }
}

/// Repeats a request, ever more slowly, while the store is busy. No client waits for such a request.
async fn backing_off<T, F: Future<Output = Result<T, Fault>>>(
    request: impl Fn() -> F,
) -> Result<T, Fault> {
    for pause in BACKOFF_MS {
        match request().await {
            Err(Fault::Busy(_)) => tokio::time::sleep(Duration::from_millis(pause)).await,
            answer => return answer,
        }
    }
    request().await
}

fn pieces() -> impl Iterator<Item = Range<u64>> {
    let starts = (0..CONTENT_LEN).step_by(SHORT_READ_LEN_MAX as usize);
    starts.map(|start| start..CONTENT_LEN.min(start + SHORT_READ_LEN_MAX))
}
