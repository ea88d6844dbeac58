//! A lab: a whole cluster of real processes on one machine, into which faults can be injected.
//!
//! A lab runs the same `meridian node` and `meridian witness` as production, and they do not know
//! that they are in a lab. Faults come from outside them: signals, wiped data directories, a
//! relay through which every connection between them passes, and a library that sits between them
//! and their disks. A lab lives in one directory:
//!
//! ```text
//! lab.json          the cluster file, with its certificates and keys beside it
//! nodes/NAME/data   a machine's data directory
//! replaced/NAME/    the files and the disk of the previous machine with that name
//! logs/NAME.log     a machine's output
//! object-stores/    the two stores for old history, if the lab has them
//! standby/          the lab's standby in a far region, if it has one, which is a lab too
//! iso20022.json     the settings and addresses of its ISO 20022 gateways and relays, if it has any
//! iso20022/         their directory of banks, and the relays' messages
//! disk-faults/      that library, and its settings for each machine
//! state.json        the ports, the delays, the faults and the processes
//! ```

mod control;
mod disk_faults;
mod disks;
mod earlier_release;
mod floor;
mod footprint;
mod forwarder;
mod gray;
mod host;
mod iso20022;
mod machine;
mod machine_changes;
mod object_stores;
mod ports;
mod process;
mod relay;
mod restore;
mod setup;
mod standby;
mod state;
mod tcp_link;
mod threads;
mod usage;
mod watch;
mod watchdog;

pub use control::Lab;
pub use floor::{FLOOR_INTERVAL, probe_floor};
pub use footprint::Footprint;
pub use gray::{LinkFault, Rhythm};
pub use host::{HostSample, sample_host};
pub use iso20022::{Iso20022, Services};
pub use machine::{BadTarget, Link, Machine, Roster, Target};
pub use ports::NETWORK_VARIABLE;
pub use relay::run_relay;
pub use setup::Plan;
pub use state::Delays;
pub use threads::{ThreadLoad, ThreadLoads};
pub use usage::{Meter, Usage};
pub use watch::Watch;
pub use watchdog::{ExitHandler, Watchdog, interrupted, run_watchdog};
