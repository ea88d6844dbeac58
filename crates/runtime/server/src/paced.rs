//! Keeps a state transfer within the rate that replication allows it, which changes as it goes.

use std::io::{self, Read, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// Each write holds what the rate allows in this time, so live traffic queues behind little.
const BURST: Duration = Duration::from_millis(1);
/// So much lost time is made up: a sleep that lasts too long, or the source's reading of its next step.
const MADE_UP_MAX: Duration = Duration::from_millis(2);
/// It makes sure of progress, whatever the rate.
const BURST_LEN_MIN: usize = 1024;

pub(crate) struct Paced<'a, Stream> {
    stream: Stream,
    bytes_per_s: &'a AtomicU64,
    next_write: Instant,
}

impl<'a, Stream> Paced<'a, Stream> {
    pub fn new(stream: Stream, bytes_per_s: &'a AtomicU64) -> Self {
        Self { stream, bytes_per_s, next_write: Instant::now() }
    }
}

impl<Stream: Read> Read for Paced<'_, Stream> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.stream.read(into)
    }
}

impl<Stream: Write> Write for Paced<'_, Stream> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        std::thread::sleep(self.next_write.saturating_duration_since(Instant::now()));
        let allowed = self.bytes_per_s.load(Ordering::Relaxed) as f64 * BURST.as_secs_f64();
        let burst_len = BURST_LEN_MIN.max(allowed as usize);
        let began = self.next_write.max(Instant::now() - MADE_UP_MAX);
        let len = self.stream.write(&bytes[..bytes.len().min(burst_len)])?;
        self.next_write = began + BURST.mul_f64(len as f64 / burst_len as f64);
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_arrives_whole_and_no_faster_than_its_rate() {
        let (rate, bytes) =
            (AtomicU64::new(2_000_000), Vec::from_iter((0..=255).cycle().take(100_000)));
        let (began, mut paced) = (Instant::now(), Paced::new(Vec::new(), &rate));
        paced.write_all(&bytes).unwrap();
        assert!(began.elapsed() >= Duration::from_millis(48));
        assert_eq!(paced.stream, bytes);
    }
}
