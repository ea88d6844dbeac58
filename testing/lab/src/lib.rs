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

mod control;
mod disks;
mod floor;
mod forwarder;
mod machine;
mod machine_changes;
mod ports;
mod process;
mod relay;
mod restore;
mod setup;
mod state;
mod tcp_link;
mod usage;
mod watch;
mod watchdog;

pub use control::Lab;
pub use floor::probe_floor;
pub use machine::{BadTarget, Link, Machine, Roster, Target};
pub use relay::run_relay;
pub use setup::Plan;
pub use state::Delays;
pub use usage::{Meter, Usage};
pub use watch::Watch;
pub use watchdog::{ExitHandler, Watchdog, interrupted, run_watchdog};
