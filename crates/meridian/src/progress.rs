//! Says on stderr what a long command is doing.

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

/// On a terminal, one line that is rewritten, and cleared at the end. In a log, a line now and
/// then.
pub struct Progress {
    is_terminal: bool,
    last_shown: Cell<Instant>,
}

impl Progress {
    pub fn start() -> Self {
        Self { is_terminal: io::stderr().is_terminal(), last_shown: Instant::now().into() }
    }

    /// Call it as often as there is news.
    pub fn show(&self, line: &str) {
        let interval = Duration::from_millis(if self.is_terminal { 100 } else { 1_000 });
        if self.last_shown.get().elapsed() >= interval {
            self.last_shown.set(Instant::now());
            self.write(line);
        }
    }

    fn write(&self, line: &str) {
        // Wrapping is turned off meanwhile, so that a long line can be erased like a short one.
        let text = if self.is_terminal {
            format!("\r\x1b[K\x1b[?7l{line}\x1b[?7h")
        } else {
            format!("{line}\n")
        };
        let _ = io::stderr().write_all(text.as_bytes());
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.is_terminal {
            self.write("");
        }
    }
}
