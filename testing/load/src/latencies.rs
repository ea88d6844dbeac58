//! A set of latencies. Every one is kept, in four bytes, so that percentiles are exact.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The latencies in microseconds, unsorted.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Latencies(Vec<u32>);

impl Latencies {
    pub(crate) fn joined<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        Self(parts.flat_map(|part| &part.0).copied().collect())
    }

    pub fn push(&mut self, time: Duration) {
        self.0.push(time.as_micros().try_into().unwrap_or(u32::MAX));
    }

    pub(crate) fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn count(&self) -> u64 {
        self.0.len() as u64
    }

    /// Counts those that are `limit` or more.
    pub fn count_from(&self, limit: Duration) -> u64 {
        self.0.iter().filter(|&&micros| u128::from(micros) >= limit.as_micros()).count() as u64
    }

    /// The least latency that at least this share of them do not exceed.
    pub fn quantile(&mut self, share: f64) -> Option<Duration> {
        let last = self.0.len().checked_sub(1)?;
        let rank = ((self.0.len() as f64 * share).ceil() as usize).saturating_sub(1).min(last);
        Some(Duration::from_micros((*self.0.select_nth_unstable(rank).1).into()))
    }
}

impl FromIterator<Duration> for Latencies {
    fn from_iter<T: IntoIterator<Item = Duration>>(times: T) -> Self {
        let mut latencies = Self::default();
        times.into_iter().for_each(|time| latencies.push(time));
        latencies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_exact() {
        let ms = Duration::from_millis;
        let mut latencies: Latencies = (1..=1000).rev().map(ms).collect();
        let quantiles = [0.5, 0.99, 0.999, 1.0].map(|share| latencies.quantile(share).unwrap());
        assert_eq!(quantiles, [500, 990, 999, 1000].map(ms));
    }
}
