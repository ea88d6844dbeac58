//! Shows a long command's progress on stderr.

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

/// A progress display. On a terminal it is one line, which is rewritten in place and cleared at the
/// end. Otherwise it prints at most one line a second.
pub struct Progress {
    is_terminal: bool,
    last_shown: Cell<Instant>,
}

impl Progress {
    pub fn start() -> Self {
        Self { is_terminal: io::stderr().is_terminal(), last_shown: Instant::now().into() }
    }

    /// Shows `line`, unless another was shown very recently. It is safe to call this often.
    pub fn show(&self, line: &str) {
        let interval = Duration::from_millis(if self.is_terminal { 100 } else { 1_000 });
        if self.last_shown.get().elapsed() >= interval {
            self.last_shown.set(Instant::now());
            self.write(line);
        }
    }

    fn write(&self, line: &str) {
        // Line wrapping is turned off while the line is written, so that a long line can be erased
        // like a short one.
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
