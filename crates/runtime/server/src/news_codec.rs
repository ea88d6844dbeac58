//! Deduplicates the news on one connection, so that a long policy does not fill a thin link.
//!
//! Every connection and every change repeats the whole policy, of which the peer nearly always has nearly all.
//! So the news is cut into chunks by its content, and a chunk that the peer holds is sent as its digest. The peer
//! holds the previous news on this connection, or before that whatever it has [offered](NewsCodec::offer).
//!
//! Invariant: the receiver gets the very bytes that the sender encoded, or an error. Nothing here decides what
//! a node tells or believes.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::gossip::News;

/// The limit on what is read before a connection has become a link.
const NEWS_LEN_MAX: usize = 32 << 20;
/// A chunk ends after one in so many JSON objects. A revocation is one object, of about 85 bytes.
const OBJECTS_PER_CHUNK: u32 = 16;
/// Bounds the bytes for which a false peer can make one digest stand.
const CHUNK_LEN_MAX: usize = 4 << 10;
/// Bounds the number of chunks that a false peer can make this node keep.
const CHUNK_LEN_MIN: usize = 64;

type Digest = [u8; 32];

#[derive(Deserialize, Serialize)]
enum Chunk<'a> {
    New(&'a [u8]),
    Held(Digest),
}

/// What the two ends have agreed in their handshake.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Deduplication {
    /// The peer's release reads only plain JSON.
    Off,
    /// Both policies are short, so offers would not be worth the round trip that they add to a survey.
    AfterFirstNews,
    WithOffers,
}

pub(crate) struct NewsCodec {
    agreed: Deduplication,
    has_offered: bool,
    held_here: HashMap<Digest, Vec<u8>>,
    held_by_peer: HashSet<Digest>,
}

impl NewsCodec {
    pub fn new(agreed: Deduplication) -> Self {
        Self { agreed, has_offered: false, held_here: HashMap::new(), held_by_peer: HashSet::new() }
    }

    /// Tells the peer that it need not send the chunks of this node's own news. Only the first call does so.
    pub fn offer(
        &mut self,
        stream: &mut impl Write,
        own_news: impl FnOnce() -> Vec<u8>,
    ) -> io::Result<()> {
        if self.agreed != Deduplication::WithOffers
            || std::mem::replace(&mut self.has_offered, true)
        {
            return Ok(());
        }
        self.held_here = chunks(&own_news()).map(|it| (digest(it), it.to_vec())).collect();
        write_frame(stream, Vec::from_iter(self.held_here.keys().copied()).as_flattened())
    }

    pub fn read_offer(&mut self, stream: &mut impl Read) -> io::Result<()> {
        if self.agreed == Deduplication::WithOffers {
            self.held_by_peer = read_frame(stream)?.as_chunks().0.iter().copied().collect();
        }
        Ok(())
    }

    pub fn write(&mut self, stream: &mut impl Write, news: &[u8]) -> io::Result<()> {
        write_frame(stream, &self.encode(news))
    }

    pub fn read(&mut self, stream: &mut impl Read) -> io::Result<News> {
        self.decode(&read_frame(stream)?, NEWS_LEN_MAX)
    }

    /// The peer must decode every result, in order.
    pub fn encode(&mut self, news: &[u8]) -> Vec<u8> {
        if self.agreed == Deduplication::Off {
            return news.to_vec();
        }
        let held = std::mem::take(&mut self.held_by_peer);
        let shorten = |bytes| {
            let digest = digest(bytes);
            self.held_by_peer.insert(digest);
            if held.contains(&digest) { Chunk::Held(digest) } else { Chunk::New(bytes) }
        };
        postcard::to_stdvec(&Vec::from_iter(chunks(news).map(shorten))).expect("it is plain data")
    }

    pub fn decode(&mut self, frame: &[u8], len_max: usize) -> io::Result<News> {
        Ok(match self.agreed {
            Deduplication::Off => serde_json::from_slice(frame)?,
            _ => serde_json::from_slice(&self.expand(frame, len_max)?)?,
        })
    }

    fn expand(&mut self, frame: &[u8], len_max: usize) -> io::Result<Vec<u8>> {
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "its news is malformed");
        let (count, mut rest) =
            postcard::take_from_bytes::<usize>(frame).map_err(|_| malformed())?;
        let mut news = Vec::new();
        // One at a time, because a list of empty chunks would take far more memory than its frame.
        for _ in 0..count {
            let chunk;
            (chunk, rest) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
            news.extend_from_slice(match chunk {
                Chunk::New(bytes) => bytes,
                Chunk::Held(digest) => self.held_here.get(&digest).ok_or_else(malformed)?,
            });
            if news.len() > len_max {
                return Err(malformed());
            }
        }
        self.held_here = chunks(&news).map(|it| (digest(it), it.to_vec())).collect();
        Ok(news)
    }
}

/// Where a chunk ends depends on its last object, so an insertion leaves the other chunks as they were.
fn chunks(news: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = news;
    let next = move || {
        let mut len = 0;
        for object in rest.split_inclusive(|&byte| byte == b'}') {
            len += object.len();
            if len >= CHUNK_LEN_MIN && crc32fast::hash(object).is_multiple_of(OBJECTS_PER_CHUNK) {
                break;
            }
        }
        rest.split_off(..len).filter(|it| !it.is_empty())
    };
    std::iter::from_fn(next).flat_map(|it| it.chunks(CHUNK_LEN_MAX))
}

fn digest(chunk: &[u8]) -> Digest {
    Sha256::digest(chunk).into()
}

fn write_frame(stream: &mut impl Write, frame: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(frame.len() as u32).to_le_bytes(), frame].concat())?;
    stream.flush()
}

fn read_frame(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut len, mut frame) = ([0; 4], Vec::new());
    stream.read_exact(&mut len)?;
    let len = u32::from_le_bytes(len) as usize;
    stream.take(len.min(NEWS_LEN_MAX) as u64).read_to_end(&mut frame)?;
    if frame.len() == len { Ok(frame) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

#[cfg(test)]
pub(crate) mod tests {
    use config::{Policy, Stamp};

    use super::*;

    pub(crate) fn revoking(numbers: impl IntoIterator<Item = u32>) -> Policy {
        let stamp = Stamp { at_ms: 1_800_000_000_000, by: Default::default() };
        let revoked = numbers.into_iter().map(|it| (format!("{it:032}").parse().unwrap(), stamp));
        Policy { revoked: revoked.collect(), ..Policy::default() }
    }

    fn json(numbers: impl IntoIterator<Item = u32>) -> Vec<u8> {
        serde_json::to_vec(&revoking(numbers)).unwrap()
    }

    #[test]
    fn each_news_arrives_as_it_was_sent_and_costs_only_what_has_changed() {
        let [mut sender, mut receiver] = [Deduplication::AfterFirstNews; 2].map(NewsCodec::new);
        let mut pass = |news: Vec<u8>| {
            let frame = sender.encode(&news);
            assert_eq!(receiver.expand(&frame, usize::MAX).unwrap(), news);
            frame.len()
        };
        let even = || (1..=2000).map(|it| 2 * it);
        let whole = pass(json(even()));
        for added in [1, 2001, 4001] {
            assert!(pass(json(even().chain([added]))) < whole / 10, "{added}");
        }
        for news in [Vec::new(), vec![b'}'; 10_000], vec![b'x'; 10_000], json(even())] {
            pass(news);
        }
    }

    #[test]
    fn a_digest_stands_only_for_what_the_receiver_holds_and_not_beyond_the_limit() {
        let [mut sender, mut receiver] = [Deduplication::AfterFirstNews; 2].map(NewsCodec::new);
        let news = json(1..=200);
        let [first, second] = [(); 2].map(|()| sender.encode(&news));
        assert!(receiver.expand(&second, usize::MAX).is_err());
        receiver.expand(&first, usize::MAX).unwrap();
        assert!(receiver.expand(&second, news.len() - 1).is_err());
        assert_eq!(receiver.expand(&second, news.len()).unwrap(), news);
    }
}
