//! Benchmarks and failure drills. They combine load from the `load` crate, faults from `lab`, and a
//! verdict from `checker`.
//!
//! Each prepares a [`Testbed`] and starts a `Run` on it. A benchmark only observes the run, and a
//! drill injects faults into it. A run passes if no promise was broken, every request was answered,
//! and no target was missed.

mod chaos;
mod cutoffs;
mod drills;
mod faults;
mod figures;
mod machines;
mod overload;
mod plot;
mod recover;
mod restore;
mod rolling;
mod run;
mod summary;
mod testbed;

use std::time::Duration;

use anyhow::Result;
use load::Flood;

pub use cutoffs::CutoffFigures;
pub use drills::{Drill, DrillOptions};
pub use figures::Figures;
pub use recover::Disaster;
pub use testbed::{Progress, Settings, Testbed, open_accounts};

/// The limit on the slowest transfers under the contract workload.
const LATENCY_LIMIT: Duration = Duration::from_millis(20);

/// Sends the contract workload, and injects no fault. With `flood`, one member also sends that many
/// lookups a second.
pub fn bench(testbed: Testbed, flood: Option<u64>) -> Result<Figures> {
    let (workload, span) = (testbed.workload(), testbed.settings.span);
    let flood = flood
        .map(|rate| Flood::start(&testbed.cluster, &testbed.population, workload.clone(), rate));
    let flood = flood.transpose()?;
    let mut run = run::Run::start(testbed, workload)?;
    run.stream.end_at(span);
    run.wait_until(span);
    let flood = flood.map(Flood::stop);
    run.require_pace(Duration::ZERO..span);
    let mut figures = Figures { flood, ..run.finish()? };
    figures.missed.extend(figures.cutoffs.as_ref().and_then(CutoffFigures::missed));
    Ok(figures)
}
