//! Benchmarks and drills: load from `load`, faults from `lab`, and a verdict from `history`.
//!
//! Both are a `Trial`. A benchmark only watches it, and a drill is a short script that strikes it.
//! A run passes if no promise was broken, every request was answered, and no target was missed.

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

/// What the contract allows the slowest transfers.
const LATENCY_LIMIT: Duration = Duration::from_millis(20);

/// Offers the contract workload, and does nothing to the cluster. With `flood`, one member sends
/// that many lookups a second on top.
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
