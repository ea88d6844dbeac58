//! Benchmarks and failure drills. They combine load from the `load` crate, faults from `lab`, and a
//! verdict from `checker`.
//!
//! Each prepares a [`Testbed`] and starts a `Run` on it. A benchmark only observes the run, and a
//! drill injects faults into it. A run passes if no promise was broken, every request was answered,
//! and no target was missed.

mod chaos;
mod cold_history;
mod confirmed;
mod cutoffs;
mod disk_full;
mod drills;
mod faults;
mod figures;
mod gray;
mod healthy;
mod long_history;
mod machines;
mod old_calls;
mod overload;
mod payrolls;
mod plot;
mod recover;
mod region_loss;
mod removals;
mod restore;
mod rolling;
mod rolling_disaster;
mod rolling_upgrade;
mod run;
mod stalls;
mod store_down;
mod summary;
mod targets;
mod testbed;
mod upgrade;

use std::time::Duration;

use anyhow::Result;
use load::{Flood, Payrolls};

pub use confirmed::ConfirmedFigures;
pub use cutoffs::CutoffFigures;
pub use drills::{Drill, DrillOptions};
pub use figures::Figures;
pub use payrolls::PayrollFigures;
pub use recover::Disaster;
pub use rolling_upgrade::Newer;
pub use testbed::{Progress, Settings, Testbed, open_accounts};

/// The limit on the slowest transfers under the contract workload.
const LATENCY_LIMIT: Duration = Duration::from_millis(20);

/// Sends the contract workload, and injects no fault. With `flood`, one member also sends that many
/// lookups a second. With `ordered_payrolls`, one member also sends payrolls, ordered or not.
pub fn bench(
    testbed: Testbed,
    flood: Option<u64>,
    ordered_payrolls: Option<bool>,
) -> Result<Figures> {
    let (workload, span) = (testbed.workload(), testbed.settings.span);
    let flood = flood
        .map(|rate| Flood::start(&testbed.cluster, &testbed.population, workload.clone(), rate));
    let flood = flood.transpose()?;
    let payrolls = ordered_payrolls
        .map(|ordered| Payrolls::start(&testbed.cluster, &testbed.load, ordered, span))
        .transpose()?;
    let mut run = run::Run::start(testbed, workload)?;
    run.wait_out(span);
    let flood = flood.map(Flood::stop);
    let waits = payrolls.map(Payrolls::finish).transpose()?;
    run.require_pace(Duration::ZERO..span);
    let mut figures = Figures { flood, ..run.finish()? };
    figures.missed.extend(figures.missed_latency());
    figures.missed.extend(figures.cutoffs.as_ref().and_then(CutoffFigures::missed));
    if let (Some(waits), Some(ordered), Some(p50)) = (waits, ordered_payrolls, figures.p50_ms) {
        figures.payrolls = PayrollFigures::new(waits, ordered, p50);
    }
    figures.missed.extend(figures.payrolls.as_ref().and_then(PayrollFigures::missed));
    figures.missed.extend(figures.confirmed.iter().flat_map(ConfirmedFigures::missed));
    Ok(figures)
}
