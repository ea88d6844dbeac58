//! The queue between the threads that log and the one that writes the log.
//!
//! A slow log file must not block the ledger, so a full queue drops lines. An operator could use that
//! to hide a transfer among a flood of others. Whatever must leave a trace therefore asks
//! [`log_has_room`] first, and is refused long before a line would be dropped.

use std::io::{self, Write};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use service::Status;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

const LINES_MAX: usize = 128_000;

pub(crate) static BACKLOG: Backlog = Backlog(AtomicUsize::new(0));

/// How many lines have been queued and not yet written.
pub(crate) struct Backlog(AtomicUsize);

/// Whether a few thousand more lines are sure to be kept.
pub fn log_has_room() -> bool {
    BACKLOG.has_room()
}

/// What the status of this node waits for, unless its log has room.
pub fn stuck_log(node: &str) -> Option<String> {
    BACKLOG.awaited(node)
}

impl Backlog {
    fn awaited(&self, node: &str) -> Option<String> {
        let refused = "operators' payments, backups and changes of machines";
        (!self.has_room())
            .then(|| format!("{node} {}; until then it refuses {refused}", Status::STUCK_LOG))
    }

    fn has_room(&self) -> bool {
        self.0.load(Relaxed) < LINES_MAX / 8
    }
}

/// Starts the thread that writes to `file`. Dropping the guard flushes the last lines.
pub(crate) fn start(
    file: impl Write + Send + 'static,
    backlog: &'static Backlog,
) -> (Entrance, WorkerGuard) {
    // Only `Entrance` may drop a line, or the count would go wrong.
    let builder = NonBlockingBuilder::default().buffered_lines_limit(LINES_MAX + 1_000);
    let (queue, flush) = builder.finish(Exit { file, backlog });
    (Entrance { queue, backlog }, flush)
}

/// Takes one line in each write.
#[derive(Clone)]
pub(crate) struct Entrance {
    queue: NonBlocking,
    backlog: &'static Backlog,
}

impl Write for Entrance {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.backlog.0.load(Relaxed) >= LINES_MAX {
            return Ok(line.len());
        }
        self.backlog.0.fetch_add(1, Relaxed);
        self.queue.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Exit<W> {
    file: W,
    backlog: &'static Backlog,
}

impl<W: Write> Write for Exit<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let written = self.file.write_all(line);
        self.backlog.0.fetch_sub(1, Relaxed);
        written.map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_log_that_is_stuck_says_so_before_it_drops_a_line() {
        static BACKLOG: Backlog = Backlog(AtomicUsize::new(0));
        const LINE: &[u8] = b"an operator sent a transfer\n";
        let (mut log, file) = io::pipe().unwrap();
        let (mut entrance, _flush) = start(file, &BACKLOG);
        let mut lines = 0;
        while BACKLOG.has_room() {
            assert!(lines < LINES_MAX, "the log drops lines, and claims to have room");
            entrance.write_all(LINE).unwrap();
            lines += 1;
        }
        assert!(BACKLOG.awaited("a1").unwrap().starts_with("a1 to write its log messages"));
        log.read_exact(&mut vec![0; lines * LINE.len()]).unwrap();
        assert!(BACKLOG.has_room() && BACKLOG.awaited("a1").is_none());
    }
}
