//! A committed entry, with the checksum that it had when it was decoded.

use model::check_value_of;
use model::encoding::Checksum;

use crate::{Command, Divergence, Entry};

#[derive(Debug)]
pub(super) struct SealedEntry {
    pub entry: Entry,
    /// That of its commands.
    pub weight: usize,
    checksum: u64,
}

impl SealedEntry {
    pub fn new(entry: Entry) -> Self {
        let weight = entry.commands.iter().map(Command::weight).sum();
        Self { checksum: checksum_of(&entry), weight, entry }
    }

    pub fn check(&self) -> Result<(), Divergence> {
        (self.checksum == checksum_of(&self.entry)).then_some(()).ok_or(Divergence::CheckValue)
    }
}

/// Its receipts have checksums of their own.
fn checksum_of(Entry { time, commands, .. }: &Entry) -> u64 {
    let with = |sum: Checksum, command: &Command| {
        let (kind, check_value) = match command {
            Command::Transfer(request) => (0, request.check_value()),
            Command::Chained(request) => (1, request.check_value()),
            Command::Step(request) => (2, request.check_value()),
            Command::ChainedStep(request) => (3, request.check_value()),
            other => (4, check_value_of(other)),
        };
        sum.with(check_value.wrapping_add(kind))
    };
    commands.iter().fold(Checksum(time.0), with).0
}
