//! Begins a proof's evidence, with a digest of the partition's state.

use std::hash::Hasher;
use std::io::{self, Write};

use model::Evidence;
use siphasher::sip::SipHasher13;

use crate::CheckpointImage;

const DIGEST_STEP_LEN: usize = 16 << 10;

pub(super) fn first_evidence(image: &CheckpointImage, rest: impl FnMut()) -> Evidence {
    let (state, partition, archive_end) = (image.state(), image.partition(), image.archive_end());
    let digest = Digest { hasher: SipHasher13::new_with_key(&state.placement.key), len: 0, rest };
    let digest = postcard::to_io(state, digest).expect("a digest takes any state").hasher.finish();
    let round = image.epoch().0;
    let (discrepancies, rows, archive, legs, recent) = Default::default();
    Evidence {
        partition,
        round,
        accounts: 0,
        postings: 0,
        archive_end,
        discrepancies,
        rows,
        state: digest,
        archive,
        legs,
        recent,
        is_partial: false,
        ids_per_sample: 1,
    }
}

/// Hashes what is written to it, and calls `rest` after each step.
struct Digest<Rest> {
    hasher: SipHasher13,
    len: usize,
    rest: Rest,
}

impl<Rest: FnMut()> Write for Digest<Rest> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.write(bytes);
        self.len += bytes.len();
        if self.len >= DIGEST_STEP_LEN {
            self.len = 0;
            (self.rest)();
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
