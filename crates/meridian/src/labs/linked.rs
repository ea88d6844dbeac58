//! Code that `lab`, `demo`, `bench` and `drill` share: the options for a new lab, and starting one.

use std::env;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use lab::{ExitHandler, Lab, Plan, Roster, Watchdog};
use load::Population;

use crate::progress::Progress;

const DELAY_MAX_MS: f64 = 10_000.0;

#[derive(clap::Args, Default)]
#[group(id = "lab")]
pub struct Shape {
    /// How many machines a new lab has in each site. With more than three, each machine holds only
    /// some of the partitions [default: 3]
    #[arg(long, value_name = "N")]
    machines: Option<Roster>,
    /// How many partitions a new lab has [default: one for each machine in the two sites]
    #[arg(long, value_name = "N")]
    partitions: Option<NonZeroU16>,
    /// The one-way delay between the sites [default: 1]
    #[arg(long, value_name = "MS", value_parser = delay)]
    link_ms: Option<Duration>,
    /// The one-way delay between a site and the witness [default: 5]
    #[arg(long, value_name = "MS", value_parser = delay)]
    witness_ms: Option<Duration>,
    /// The one-way delay between two machines of one site [default: 0]
    #[arg(long, value_name = "MS", value_parser = delay)]
    site_ms: Option<Duration>,
    /// Move old history to two object stores, and keep this much on each disk, such as 500MB [default:
    /// keep it all]
    #[arg(long, value_name = "SIZE")]
    keep_local: Option<config::Size>,
    // A standby bounds what the loss of the region costs. It is off because its three processes take
    // processor time from the nodes. See journal/decisions/1140-a-standby-follows-the-stable-archive.md.
    /// Add a standby in a far region, over a round trip of 40 ms
    #[arg(long)]
    standby: bool,
    /// How much a new lab's witness stores for a site that serves alone. With 0 that site goes
    /// on unprotected [default: 16384]
    #[arg(long, value_name = "MIB")]
    witness_space_mib: Option<u32>,
}

/// The program that a lab's processes run.
pub fn program() -> Result<PathBuf> {
    Ok(env::var_os(super::NODE_PROGRAM).map(PathBuf::from).map_or_else(env::current_exe, Ok)?)
}

pub fn delay(text: &str) -> Result<Duration, String> {
    let millis = text.parse().ok().filter(|millis| (0.0..=DELAY_MAX_MS).contains(millis));
    let millis: f64 = millis.ok_or(format!("a delay is from 0 to {DELAY_MAX_MS} milliseconds"))?;
    Ok(Duration::from_secs_f64(millis / 1e3))
}

impl Shape {
    /// Returns the plan for a lab. Every lab issues certificates to the workload's members, so that
    /// any lab can be put under load.
    pub fn plan(&self) -> Plan {
        let Self {
            machines: roster,
            partitions,
            link_ms: link_delay,
            witness_ms: witness_delay,
            site_ms: site_delay,
            keep_local,
            standby,
            witness_space_mib,
        } = *self;
        Plan {
            roster,
            partitions,
            link_delay,
            witness_delay,
            site_delay,
            keep_local,
            standby,
            witness_space_mib,
            members: Population::members().collect(),
            ..Plan::default()
        }
    }
}

/// Starts a lab, which runs for as long as the returned watchdog exists. If `directory` is given,
/// the lab's files are kept there. Otherwise they go in a temporary directory, which is removed.
pub fn bring_up(
    directory: Option<&Path>,
    plan: &Plan,
    progress: &Progress,
    farewell: ExitHandler,
) -> Result<Watchdog> {
    let watchdog = match directory {
        Some(directory) => {
            // Check the plan against an existing lab before creating the watchdog. Otherwise a
            // rejected plan would drop the watchdog, which would stop the running lab.
            if let Ok(lab) = Lab::open(directory, &program()?) {
                lab.prepare(plan)?;
            }
            Watchdog::of_lab_in(directory, &program()?)?
        }
        None => Watchdog::of_temporary_lab(&program()?)?,
    };
    watchdog.clean_up_on_signal(farewell)?;
    match &plan.older {
        Some(program) => watchdog.lab().create_with(program, plan)?,
        None => watchdog.lab().prepare(plan).and_then(|()| watchdog.lab().migrate())?,
    }
    watchdog.lab().up(|what| progress.show(&format!("starting the lab: waiting for {what}")))?;
    Ok(watchdog)
}
