//! A deterministic simulator. It runs a whole cluster in one thread, with the real [`node::Node`]
//! on a simulated network, clock and disk.
//!
//! The seed determines everything in a run, so any failure can be reproduced exactly. A run
//! bootstraps a cluster, puts it under load, injects random faults or follows a [`Script`], heals
//! the faults, and requires the cluster to return to normal without help. The promises are checked
//! throughout. P1 to P7 in these comments are the promises in `docs/promises.md`.
//!
//! | Modules | Subject |
//! |---|---|
//! | `world`, `rng` | The event loop, and the random streams |
//! | `machine`, `clock`, `network`, `disk` | The simulated hardware |
//! | `setup`, `nodes` | The cluster's size and tuning, and the names of its machines |
//! | `workload`, `admin_workload`, `payment_workload`, `clients`, `readers` | What banks and operators send |
//! | `faults`, `volumes`, `zombie`, `corruption` | The faults that can be injected |
//! | `maintenance`, `machine_changes` | Stops, drains, evictions and changes of machines |
//! | `schedule`, `triggers`, `scripts` | Faults at random, just after an event, or scripted |
//! | `recovery` | `meridian recover`, and the several ledgers that a run then has |
//! | `invariants`, `lifecycle`, `observe` | The checks during a run and at its end |
//! | `samples` | What a run has sent and stored, for another release to read |
//! | `run`, `soak`, `failure`, `coverage`, `trace` | Running one seed or many, and reporting |

mod admin_workload;
mod cap_workload;
mod clients;
mod clock;
mod corruption;
mod coverage;
mod disk;
mod disk_troubles;
mod failure;
mod faults;
mod history;
mod invariants;
mod lifecycle;
mod machine;
mod machine_changes;
mod maintenance;
mod mark;
mod network;
mod nodes;
mod object_stores;
mod observe;
mod payment_workload;
mod readers;
mod recovery;
mod rng;
mod run;
mod samples;
mod schedule;
mod scripts;
mod setup;
mod slow_faults;
mod soak;
mod stages;
mod trace;
mod triggers;
mod upgrades;
mod volumes;
mod workload;
mod world;
mod zombie;

pub use coverage::{Coverage, Seen};
pub use failure::{Failure, Kind};
pub use nodes::MACHINES_A_SITE_MAX;
pub use replication::simulation::Rule;
pub use run::{Outcome, Plan, rule_name};
pub use samples::read_sample;
pub use scripts::Script;
pub use soak::{FailedRun, Summary, cores};
pub use trace::Detail;

/// It is in the library so that the tests get it too. Runs spend much of their time allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
