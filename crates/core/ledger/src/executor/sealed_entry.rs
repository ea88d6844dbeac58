//! A committed entry, with the checksum that it had when it was decoded.

use model::Transfer;
use model::encoding::Checksum;

use crate::{Command, Divergence, Entry, Request};

#[derive(Debug)]
pub(super) struct SealedEntry {
    pub entry: Entry,
    checksum: u64,
}

impl SealedEntry {
    pub fn new(entry: Entry) -> Self {
        Self { checksum: checksum_of(&entry), entry }
    }

    pub fn check(&self) -> Result<(), Divergence> {
        (self.checksum == checksum_of(&self.entry)).then_some(()).ok_or(Divergence::CheckValue)
    }
}

/// Its receipts have checksums of their own. A plain transfer is not encoded, which would take longer.
fn checksum_of(Entry { time, commands, .. }: &Entry) -> u64 {
    let with = |sum: Checksum, command: &Command| {
        let (kind, request) = match command {
            Command::Transfer(request) => (0, request),
            Command::Chained(request) => (1, request),
            other => return sum.with(Checksum::of(other)),
        };
        let Request { transfer: Transfer { id, debit, credit, amount, .. }, origin, absent_below } =
            *request;
        let (low, high) = (id.0 as u64, (id.0 >> 64) as u64);
        let words =
            [kind, low, high, debit.get(), credit.get(), amount.get(), origin.0, absent_below.0];
        words.into_iter().fold(sum, Checksum::with)
    };
    commands.iter().fold(Checksum(time.0), with).0
}
