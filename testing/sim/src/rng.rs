//! The only source of randomness in a run. Everything is drawn from it, so the seed determines the
//! whole run.
//!
//! Each [`Purpose`] has a stream of its own. One more packet or disk job therefore changes no draw
//! for another link or disk, for the load, or for the faults. It can still change when things happen.

use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::HashMap;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use replication::NodeId;

use crate::clock::{ms, us};

/// What a stream is used for. The seed and the variant's name determine the stream, so a new
/// variant changes no other, and a renamed one changes what every seed does.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Purpose {
    /// The cluster's size and tuning.
    Setup,
    /// The choices of a script or of the random faults. This stream is `World::rng`.
    Faults,
    /// The gray failures of a random run.
    SlowFaults,
    /// The full and rotting disks of a random run.
    DiskTroubles,
    /// Which machines of a random run cannot be reverted.
    Hosts,
    /// When operators vouch for disks in a random run, and for which.
    Vouches,
    /// Whether a random run has a true mark.
    Mark,
    /// How long a script or the random faults wait between two steps.
    Waits,
    /// The accounts, and the mix of requests.
    Accounts,
    /// When new requests are made, and how many at once.
    Arrivals,
    /// What those requests are.
    Requests,
    /// The calls of payments that go with them, in a run that has payments.
    Payments,
    /// The caps and the stops of debits, in a run that has them.
    Caps,
    /// The lookups, feed pages and statements that are asked for beside them.
    Reads,
    /// Which live feed is followed, and at which node.
    LiveFeeds,
    /// Which node a call goes to.
    Gateways,
    /// Which calls are sent again, and when.
    Retries,
    /// Which messages are encoded and decoded on their way.
    Encoding,
    /// Which receipts are packed in time by another thread.
    Packing,
    /// The settings, times and failures of the object stores.
    ObjectStores,
    /// The delay, loss and duplication of what the first node sends to the second.
    Link(NodeId, NodeId),
    /// The steps in which a node fills the gaps in its archives.
    Backfill(NodeId),
    /// How long a node's writes to its log take.
    LogWrites(NodeId),
    /// The times and failures of its other disk jobs.
    DiskJobs(NodeId),
    /// What its disk keeps when the power fails.
    PowerLoss(NodeId),
    /// Its incarnations, and the exact moments at which it starts and resumes.
    Process(NodeId),
    /// How soon it reacts to an input.
    Reaction(NodeId),
    /// How long the batches between its stages take.
    Handovers(NodeId),
}

/// A run's streams. Each begins when it is first used.
pub struct Streams {
    seed: u64,
    begun: HashMap<Purpose, SimRng>,
}

impl Streams {
    pub fn new(seed: u64) -> Self {
        Self { seed, begun: HashMap::default() }
    }

    pub fn of(&mut self, purpose: Purpose) -> &mut SimRng {
        self.begun.entry(purpose).or_insert_with(|| SimRng::new(self.seed, purpose))
    }
}

pub struct SimRng(ChaCha8Rng);

impl SimRng {
    pub fn new(seed: u64, purpose: Purpose) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        generator.set_stream(crc32fast::hash(format!("{purpose:?}").as_bytes()).into());
        Self(generator)
    }

    pub fn nonce(&mut self) -> u64 {
        self.0.random()
    }

    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    /// Returns true with a probability of `chance` in a hundred.
    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.within(0..100) < chance
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())]
    }

    /// Picks a choice with a probability in proportion to its weight. At least one weight must be
    /// above zero.
    pub fn weighted<T: Copy>(&mut self, choices: &[(u32, T)]) -> T {
        let mut draw = self.within(0..choices.iter().map(|&(weight, _)| weight).sum());
        for &(weight, choice) in choices {
            if draw < weight {
                return choice;
            }
            draw -= weight;
        }
        unreachable!("the draw is below the sum of the weights")
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        us(self.within(0..=longest.as_micros() as u64))
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        ms(*range.start()) + self.up_to(ms(range.end() - range.start()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draw_for_one_purpose_changes_no_draw_for_another() {
        let [there, back] = [(1, 2), (2, 1)].map(|(a, b)| Purpose::Link(NodeId(a), NodeId(b)));
        let [mut quiet, mut busy, mut other_seed] = [7, 7, 8].map(Streams::new);
        let (extra, first) = (busy.of(back).nonce(), quiet.of(there).nonce());
        assert_eq!(busy.of(there).nonce(), first);
        assert!(![extra, quiet.of(there).nonce(), other_seed.of(there).nonce()].contains(&first));
    }
}
