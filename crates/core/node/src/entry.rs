//! The payload of a log entry: a version byte, followed by commands back to back.

use std::collections::VecDeque;

use bytes::Bytes;
use ledger::Command;

const VERSION: u8 = 3;

/// The commands that a leader has yet to propose, batched into entries.
#[derive(Debug)]
pub(crate) struct Backlog {
    /// An entry takes no more commands once it has this many bytes.
    full_len: usize,
    full: VecDeque<Bytes>,
    /// The entry that is being filled.
    open: Vec<u8>,
    /// The total length of the entries in `full`.
    bytes: usize,
}

impl Backlog {
    pub fn new(full_len: usize) -> Self {
        Self { full_len, full: VecDeque::new(), open: Vec::new(), bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.open.len()
    }

    pub fn push(&mut self, command: &Command) {
        if self.open.is_empty() {
            self.open.push(VERSION);
        }
        postcard::to_io(command, &mut self.open).expect("encoding into a vector cannot fail");
        if self.open.len() >= self.full_len {
            self.close();
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        if self.full.is_empty() && !self.open.is_empty() {
            self.close();
        }
        self.full.pop_front().inspect(|entry| self.bytes -= entry.len())
    }

    fn close(&mut self) {
        self.bytes += self.open.len();
        self.full.push_back(Bytes::copy_from_slice(&self.open));
        self.open.clear();
    }
}

/// Decodes the commands in an entry's payload.
///
/// # Panics
///
/// Panics if the payload cannot be decoded. Skipping the entry would make this replica's state
/// diverge from the others'.
pub fn commands(payload: &[u8]) -> impl Iterator<Item = Command> {
    let Some((&VERSION, mut rest)) = payload.split_first() else {
        panic!(
            "the log has an entry of version {:?}, and this program reads version {VERSION}",
            payload.first()
        );
    };
    std::iter::from_fn(move || {
        (!rest.is_empty()).then(|| {
            let command;
            (command, rest) =
                postcard::take_from_bytes(rest).expect("a committed entry is well formed");
            command
        })
    })
}
