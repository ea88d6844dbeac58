//! A whole cluster on one machine, and the faults that can be done to it.
//!
//! A lab runs the same `meridian node` and `meridian witness` as production, and they do not know
//! that it is a lab. Faults come from outside: signals, emptied folders, and a relay that every
//! connection between them passes through. A lab is a folder:
//!
//! ```text
//! lab.json          the cluster file, with its certificates and keys beside it
//! nodes/NAME/data   all that a machine keeps
//! replaced/NAME/    the files and the disk of the last machine that had that name
//! logs/NAME.log     what it printed
//! state.json        the ports, the delays, the cuts and the processes
//! ```

mod changes;
mod control;
mod disks;
mod floor;
mod keeper;
mod machine;
mod ports;
mod process;
mod pump;
mod rebirth;
mod relay;
mod setup;
mod state;
mod usage;
mod watch;
mod wire;

pub use control::Lab;
pub use floor::probe_floor;
pub use keeper::{Farewell, Watchdog, interrupted, run_watchdog};
pub use machine::{BadTarget, Link, Machine, Roster, Target};
pub use relay::run_relay;
pub use setup::Plan;
pub use state::Delays;
pub use usage::{Meter, Usage};
pub use watch::Watch;
