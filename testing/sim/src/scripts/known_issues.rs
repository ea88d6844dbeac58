//! Scripts that show a bug which is still open. The README lists each under "Known issues".
//!
//! Each script demands the right behaviour, and its test expects it to fail with the given text.
//! The test fails once the script passes, so whoever fixes the bug must move the script to the
//! module of its subject. `--script NAME` runs these scripts, and `--script all` leaves them out.

use std::cell::Cell;
use std::rc::Rc;

use ledger::Epoch;
use node::{Input, Message};

use super::helpers::append;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

/// Lists the scripts for the command line, and makes a test of each that is expected to fail.
macro_rules! known_issues {
    ($($name:ident => $failure:literal),+ $(,)?) => {
        pub const SCRIPTS: &[$crate::Script] = &[$($crate::Script { name: stringify!($name), play: $name }),+];

        #[cfg(test)]
        mod tests {
            $(#[test]
            #[should_panic(expected = $failure)]
            fn $name() {
                $crate::scripts::passes(stringify!($name));
            })+
        }
    };
}

known_issues![
    corrupt_epoch_number_does_not_spread => "the leader has taken the epoch",
];

/// The appends are held, because the reference would try to execute four billion empty epochs.
fn corrupt_epoch_number_does_not_spread(world: &mut World) {
    const CORRUPT: Epoch = Epoch(1 << 32);
    world.quiesce();
    let has_spread = Rc::new(Cell::new(false));
    let seen = has_spread.clone();
    world.hold(move |packet| {
        if let Message::Progress(progress, _) = &packet.message
            && packet.goes(A1, ALL)
        {
            seen.set(seen.get() || progress.goals.logged >= CORRUPT);
        }
        append(packet, ALL, ALL)
    });
    world.give(B3.id(), Input::Message(B2.id(), Message::EpochStarted(CORRUPT)));
    world.wait(50..=60);
    check!(!has_spread.get(), "the leader has taken the epoch {CORRUPT} from a learner");
    world.resume();
}
