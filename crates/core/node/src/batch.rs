//! A gateway's commands on their way to a leader, which logs them whole or not at all.
//!
//! The leader makes the entries for the calls of every gateway. So a gateway's node packs a batch of transfers and
//! steps as the log will hold it, and reads that back against the check value that has followed each call. The
//! leader only copies those bytes, and compares their checksum once they lie in the entry.

use bytes::Bytes;
use ledger::{Command, Timestamp};
use serde::{Deserialize, Serialize};

use crate::CheckValue;

#[derive(Clone, Debug)]
pub(crate) enum Batch {
    Plain(Vec<Command>, CheckValue),
    Packed(PackedCommands),
}

impl Batch {
    pub fn weight(&self) -> usize {
        match self {
            Self::Plain(commands, _) => commands.iter().map(Command::weight).sum(),
            Self::Packed(packed) => packed.weight(),
        }
    }

    /// They are unchecked, and serve only to tell their gateways that they were dropped.
    pub fn into_commands(self) -> Vec<Command> {
        match self {
            Self::Plain(commands, _) => commands,
            Self::Packed(packed) => packed.unpack(),
        }
    }
}

/// Transfers, steps and barriers. Nothing may be logged by what it says of them before `fits` has been asked.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PackedCommands {
    len: u32,
    weight: u32,
    timing: Timing,
    bytes: Bytes,
    /// Of all the above.
    check: CheckValue,
}

/// What a leader must know of some commands to tell whether its clocks are good enough for them.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Timing {
    /// Whether the outcome of any depends on the time.
    pub matters: bool,
    /// The earliest of their deadlines and expiries.
    pub first_limit: Option<Timestamp>,
}

impl PackedCommands {
    /// A packed batch costs the leader about as much as this many plain transfers, and its first row is longer.
    const WEIGHT_MIN: usize = 3;

    pub(crate) fn is_worthwhile(commands: &[Command], weight: usize) -> bool {
        let is_usual = |it: &Command| it.payment().is_some() || matches!(it, Command::Barrier(_));
        weight >= Self::WEIGHT_MIN && commands.iter().all(is_usual)
    }

    /// Returns `None` if the bytes are not those of the commands that had this check value. `timing` is asked about
    /// what they decode to.
    pub(crate) fn new(
        commands: &[Command],
        check: CheckValue,
        timing: impl FnOnce(&[Command]) -> Timing,
    ) -> Option<Self> {
        let mut bytes = Vec::with_capacity(128 * commands.len());
        Command::pack_all(commands, &mut bytes);
        let (len, crc) = (commands.len() as u32, crc32fast::hash(&bytes));
        let read = Command::unpack_all(commands.len(), &bytes)?;
        let (weight, timing) = (read.iter().map(|it| it.weight() as u32).sum(), timing(&read));
        let own = CheckValue::of_encoded(&(len, weight, timing, crc));
        let packed = Self { len, weight, timing, bytes: bytes.into(), check: own };
        (CheckValue::of_commands(&read) == check).then_some(packed)
    }

    pub(crate) fn len(&self) -> usize {
        self.len as usize
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight as usize
    }

    pub(crate) fn timing(&self) -> Timing {
        self.timing
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Whether this copy of its bytes, and all that it says of them, is as its gateway's node made it.
    pub(crate) fn fits(&self, bytes: &[u8]) -> bool {
        let Self { len, weight, timing, check, .. } = *self;
        check == CheckValue::of_encoded(&(len, weight, timing, crc32fast::hash(bytes)))
    }

    /// Its commands, unchecked. There are none if the bytes are too corrupt to be read.
    pub fn unpack(&self) -> Vec<Command> {
        Command::unpack_all(self.len(), &self.bytes).unwrap_or_default()
    }

    /// Flips a bit in its bytes, as bad memory would.
    #[cfg(any(test, feature = "simulation"))]
    pub fn corrupt(&mut self, bit: usize) {
        let mut bytes = self.bytes.to_vec();
        bytes[bit / 8 % self.bytes.len()] ^= 1 << (bit % 8);
        self.bytes = bytes.into();
    }
}
