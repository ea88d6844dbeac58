//! A retry storm. For a while, every new transfer is accompanied by a resubmission.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{Job, Request};

/// How many earlier transfers, settled and declined, the storm draws from.
const REMEMBERED: usize = 1 << 16;
/// The share of resubmissions that repeat a transfer at the other site while it is still in flight.
const IN_FLIGHT_SHARE: f64 = 0.25;

pub fn with_retry_storm(
    jobs: impl Iterator<Item = Job> + Clone,
    storm: Range<Duration>,
    seed: u64,
) -> impl Iterator<Item = Job> + Clone {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut earlier: Vec<Request> = Vec::new();
    jobs.flat_map(move |job| {
        if !job.is_new_transfer() {
            return [Some(job), None];
        }
        match random.random_range(0..REMEMBERED) {
            _ if earlier.len() < REMEMBERED => earlier.push(job.request),
            place => earlier[place] = job.request,
        }
        let repeat = storm.contains(&job.due).then(|| {
            let in_flight = random.random_bool(IN_FLIGHT_SHARE);
            let request = if in_flight {
                job.request
            } else {
                earlier[random.random_range(0..earlier.len())]
            };
            Job { request, is_repeat: true, site: 1 - job.site, batch: None, ..job }
        });
        [Some(job), repeat]
    })
    .flatten()
}
