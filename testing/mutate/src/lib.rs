//! Spoils good input, for the tests of everything that reads from the network.
//!
//! It needs no nightly compiler and sees no coverage. Instead a test says what kind of result each
//! input had, and an input with a new kind is kept and spoiled further.
//!
//! The normal tests run briefly from one fixed seed. `MERIDIAN_FUZZ_SECONDS` makes each run that
//! long from a fresh seed, which it prints and `MERIDIAN_FUZZ_SEED` repeats.

mod spoil;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub use spoil::{spoil_bytes, spoil_json, spoil_protobuf, spoil_text};

pub type Dice = rand_chacha::ChaCha8Rng;

/// Tries `rounds` inputs, each spoiled from one of `corpus` or from an earlier one. `judge` panics
/// at a fault, and otherwise names the kinds of result, one a line. Returns them all, to show how
/// deep it got.
pub fn run<T: Clone + Debug>(
    rounds: u32,
    mut corpus: Vec<T>,
    spoil: impl Fn(&mut T, &mut Dice),
    mut judge: impl FnMut(&T) -> String,
) -> BTreeSet<String> {
    let seconds = setting("MERIDIAN_FUZZ_SECONDS");
    let seed =
        setting("MERIDIAN_FUZZ_SEED").unwrap_or_else(|| seconds.map_or(0, |_| rand::random()));
    let (mut dice, mut kinds) = (Dice::seed_from_u64(seed), BTreeSet::new());
    let until = Instant::now() + Duration::from_secs(seconds.unwrap_or(0));
    let mut round = 0_u64;
    while round < rounds.into() || Instant::now() < until {
        round += 1;
        let mut trial =
            Trial { seed, input: corpus.choose(&mut dice).expect("there is a corpus").clone() };
        (0..1 << dice.random_range(0..3)).for_each(|_| spoil(&mut trial.input, &mut dice));
        let known = kinds.len();
        kinds.extend(judge(&trial.input).lines().map(String::from));
        if kinds.len() > known {
            corpus.push(trial.input.clone());
        }
    }
    println!("seed {seed}: {round} inputs, with {} kinds of result", kinds.len());
    kinds
}

/// The kinds for any value: each pair of names that follow one another in it, whatever the numbers.
pub fn kinds_in(value: &impl Debug) -> String {
    let text = format!("Any {value:?}").replace("\\\\", "").replace("\\\"", "");
    let is_name = |word: &&str| word.len() > 1 && word.starts_with(char::is_uppercase);
    let outside_strings = text.split('"').step_by(2);
    let names: Vec<_> = outside_strings
        .flat_map(|part| part.split(|it: char| !it.is_alphabetic()))
        .filter(is_name)
        .collect();
    names.windows(2).map(|pair| pair.join(" ") + "\n").collect()
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name)
        .ok()
        .map(|text| text.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}

/// Names the input if it was the cause of a panic.
struct Trial<T: Debug> {
    seed: u64,
    input: T,
}

impl<T: Debug> Drop for Trial<T> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!(
                "MERIDIAN_FUZZ_SEED={} failed on {:.4000}",
                self.seed,
                format!("{:?}", self.input)
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blind luck would need billions of rounds.
    #[test]
    #[should_panic = "found"]
    fn it_finds_a_fault_that_lies_four_bytes_deep() {
        run(2_000_000, vec![b"....".to_vec()], spoil_bytes, |bytes| {
            let depth = bytes.iter().zip(b"boom").take_while(|(one, other)| one == other).count();
            assert!(depth < 4, "found");
            depth.to_string()
        });
    }
}
