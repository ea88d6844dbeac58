//! A whole cluster in one thread: the real [`node::Node`]s over a fake network, clock and disk.
//!
//! A seed decides everything in a run, so any failure can be replayed exactly. A run founds a
//! cluster, puts it under load, strikes it with random faults or a [`Script`], heals it, and
//! requires it to recover by itself. The promises are checked all along.
//!
//! | Module | Idea |
//! |---|---|
//! | `world` | the event loop |
//! | `machine`, `clock`, `network`, `disk` | the fakes, each as hostile as its contract allows |
//! | `setup`, `workload`, `clients` | which cluster, and what the banks do |
//! | `faults`, `volumes`, `schedule`, `triggers`, `scripts` | what can go wrong: at random, just after an event, or aimed at one race |
//! | `recovery` | `meridian recover`, and the several ledgers that a run then has |
//! | `audit`, `ending` | the checks, during a run and after it |
//! | `run`, `soak`, `tally`, `trace` | running one seed or many, and telling of it |

mod admin_workload;
mod clients;
mod clock;
mod coverage;
mod disk;
mod failure;
mod faults;
mod invariants;
mod lifecycle;
mod machine;
mod machine_changes;
mod maintenance;
mod network;
mod nodes;
mod observe;
mod readers;
mod recovery;
mod rng;
mod run;
mod schedule;
mod scripts;
mod setup;
mod soak;
mod trace;
mod triggers;
mod volumes;
mod workload;
mod world;
mod zombie;

pub use coverage::{Coverage, Seen};
pub use failure::{Failure, Kind};
pub use nodes::MACHINES_A_SITE_MAX;
pub use replication::simulation::Rule;
pub use run::{Outcome, Plan, rule_name};
pub use scripts::Script;
pub use soak::{FailedRun, Summary, cores};
pub use trace::Detail;
