//! What `lab`, `demo`, `bench` and `drill` share: the shape of a new lab, and bringing one up.

use std::env::current_exe;
use std::num::NonZeroU16;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use lab::{Farewell, Lab, Plan, Roster, Watchdog};
use load::Population;

use crate::progress::Progress;

const DELAY_MAX_MS: f64 = 10_000.0;

#[derive(clap::Args, Default)]
#[group(id = "shape")]
pub struct Shape {
    /// How many machines a new lab has in each site; with over three, each holds only some
    /// partitions [default: 3]
    #[arg(long, value_name = "N")]
    machines: Option<Roster>,
    /// How many partitions a new lab has [default: one for each machine of the sites]
    #[arg(long, value_name = "N")]
    partitions: Option<NonZeroU16>,
    /// The delay each way between the sites [default: 1]
    #[arg(long, value_name = "MS", value_parser = delay)]
    link_ms: Option<Duration>,
    /// The delay each way to the witness [default: 5]
    #[arg(long, value_name = "MS", value_parser = delay)]
    witness_ms: Option<Duration>,
}

fn delay(text: &str) -> Result<Duration, String> {
    let millis = text.parse().ok().filter(|millis| (0.0..=DELAY_MAX_MS).contains(millis));
    let millis: f64 = millis.ok_or(format!("a delay is from 0 to {DELAY_MAX_MS} milliseconds"))?;
    Ok(Duration::from_secs_f64(millis / 1e3))
}

impl Shape {
    /// The workload's banks get certificates in every lab, so that any lab can be put under load.
    pub fn plan(&self) -> Plan {
        let Self { machines: roster, partitions, link_ms: link_delay, witness_ms: witness_delay } =
            *self;
        Plan {
            roster,
            partitions,
            link_delay,
            witness_delay,
            members: Population::members().collect(),
        }
    }
}

/// A lab that lasts as long as its keeper: in `folder`, which stays, or else in one that does not.
pub fn bring_up(
    folder: Option<&Path>,
    plan: &Plan,
    progress: &Progress,
    farewell: Farewell,
) -> Result<Watchdog> {
    let keeper = match folder {
        Some(folder) => {
            // A plan that does not fit a running lab must be refused before there is a keeper to
            // end it.
            if let Ok(lab) = Lab::open(folder, &current_exe()?) {
                lab.prepare(plan)?;
            }
            Watchdog::of_lab_in(folder, &current_exe()?)?
        }
        None => Watchdog::of_temporary_lab(&current_exe()?)?,
    };
    keeper.clean_up_on_signal(farewell)?;
    keeper.lab().prepare(plan)?;
    keeper
        .lab()
        .up(|trouble| progress.show(&format!("starting the lab: waiting for {trouble}")))?;
    Ok(keeper)
}
