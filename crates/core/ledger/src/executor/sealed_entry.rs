//! A committed entry, with the checksum that it had when it was decoded.

use model::check_value_of;
use model::encoding::Checksum;

use crate::{CallRef, Command, Divergence, Entry, SpareSteps};

#[derive(Debug)]
pub(super) struct SealedEntry {
    pub entry: Entry,
    /// That of its commands.
    pub weight: usize,
    checksums: Checksums,
}

/// Its receipts have checksums of their own.
#[derive(Debug, PartialEq)]
struct Checksums {
    steps: u64,
    /// That of the entry with a [`SPENT`] in the place of each step.
    rest: u64,
}

/// It has no effect.
const SPENT: Command = Command::Barrier(CallRef(0));

impl SealedEntry {
    pub fn new(entry: Entry) -> Self {
        let weight = entry.commands.iter().map(Command::weight).sum();
        Self { checksums: Checksums::of(&entry), weight, entry }
    }

    pub fn check(&self) -> Result<(), Divergence> {
        (self.checksums == Checksums::of(&self.entry)).then_some(()).ok_or(Divergence::CheckValue)
    }

    /// Takes out the steps, which no later pass can then use, and which need no further check.
    pub fn release_steps(&mut self, spare: &mut SpareSteps) {
        for command in self.entry.commands.iter_mut().filter(|it| it.step().is_some()) {
            spare.keep(std::mem::replace(command, SPENT));
        }
        self.checksums.steps = Checksum::default().0;
    }
}

impl Checksums {
    fn of(Entry { time, commands, .. }: &Entry) -> Self {
        let (mut steps, mut rest) = (Checksum::default(), Checksum(time.0));
        for command in commands {
            let mut add_step = |kind, check_value: u64| {
                steps = steps.with(check_value.wrapping_add(kind));
                (2, 0)
            };
            let (kind, check_value) = match command {
                Command::Transfer(request) => (0, request.check_value()),
                Command::Chained(request) => (1, request.check_value()),
                Command::Ordered(request) => (3, request.check_value()),
                Command::ChainedOrdered(request) => (4, request.check_value()),
                Command::Step(request) => add_step(0, request.check_value()),
                Command::ChainedStep(request) => add_step(1, request.check_value()),
                Command::OrderedStep(request) => add_step(2, request.check_value()),
                Command::ChainedOrderedStep(request) => add_step(3, request.check_value()),
                Command::Barrier(origin) => (2, origin.0),
                other => (5, check_value_of(other)),
            };
            rest = rest.with(check_value).with(kind);
        }
        Self { steps: steps.0, rest: rest.0 }
    }
}
