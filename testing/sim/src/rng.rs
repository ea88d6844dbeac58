//! The only source of randomness in a run. Everything is drawn from it, so the seed determines the
//! whole run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clock::{ms, us};

#[derive(Clone)]
pub struct SimRng(ChaCha8Rng);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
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
