//! Gray failures, which make a link, a disk or a machine slow without stopping it. The lab's state
//! records them, and the relay applies them until they are healed or repaired.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::usage::bytes_held;
use crate::{Lab, Link, Machine, Target, disk_faults};

/// Something stops for a while, runs for a while, and stops again.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Rhythm {
    pub stopped: Duration,
    pub running: Duration,
}

impl Rhythm {
    pub(crate) fn is_stopped(self, age: Duration) -> bool {
        let period = (self.stopped + self.running).as_nanos();
        age.as_nanos().checked_rem(period).is_some_and(|phase| phase < self.stopped.as_nanos())
    }
}

/// What is wrong with a link, in each direction.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct LinkFault {
    /// Added to the link's usual delay.
    pub delay: Duration,
    /// How long the added delay takes to grow from nothing, as it does behind a queue.
    pub growth: Duration,
    /// The share of packets that are dropped, which the kernel's TCP must send again.
    pub loss: f64,
    /// The bandwidth, which all the link's connections share.
    pub mbit_per_s: Option<f64>,
    pub flapping: Option<Rhythm>,
}

impl LinkFault {
    pub(crate) fn delay_at(&self, age: Duration) -> Duration {
        if age < self.growth {
            self.delay.mul_f64(age.div_duration_f64(self.growth))
        } else {
            self.delay
        }
    }
}

/// One direction of a link that has a fault.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct DegradedLink {
    pub pairs: BTreeSet<(Machine, Machine)>,
    pub fault: LinkFault,
    pub since: SystemTime,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct SmallDisk {
    pub data: PathBuf,
    pub size: u64,
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct GrayFaults {
    /// No pair of machines is in two of these.
    pub links: Vec<DegradedLink>,
    /// The least time that a sync takes.
    pub slow_disks: BTreeMap<Machine, Duration>,
    pub small_disks: BTreeMap<Machine, SmallDisk>,
    /// The most reads a second.
    #[serde(default)]
    pub cold_disks: BTreeMap<Machine, u32>,
    pub stutters: BTreeMap<Machine, (Rhythm, SystemTime)>,
}

impl GrayFaults {
    pub fn heal(&mut self, pairs: &BTreeSet<(Machine, Machine)>) {
        self.links.retain_mut(|link| {
            link.pairs.retain(|pair| !pairs.contains(pair));
            !link.pairs.is_empty()
        });
    }
}

impl Lab {
    /// Replaces the link's fault, in both directions. [`Self::heal`] ends it.
    pub fn degrade(&self, link: Link, fault: LinkFault) -> Result<()> {
        self.degrade_each(&[link, link.reversed()], fault)
    }

    /// Affects only what the link's first end sends.
    pub fn degrade_one_way(&self, link: Link, fault: LinkFault) -> Result<()> {
        self.degrade_each(&[link], fault)
    }

    fn degrade_each(&self, directions: &[Link], fault: LinkFault) -> Result<()> {
        self.rewire(|state| {
            let since = SystemTime::now();
            for &direction in directions {
                let pairs = state.roster.pairs(direction).collect();
                state.gray.heal(&pairs);
                state.gray.links.push(DegradedLink { pairs, fault, since });
            }
        })
    }

    /// Makes every sync take at least this long, whichever file it is for.
    pub fn slow_disk(&self, target: Target, sync: Duration) -> Result<()> {
        self.ensure_disks_obey(target)?;
        self.rewire(|state| {
            state.gray.slow_disks.extend(state.roster.of(target).map(|machine| (machine, sync)));
        })
    }

    /// Makes every read at an offset miss the cache, and wait its turn among so many a second. A sync
    /// waits for the reads before it.
    pub fn limit_reads(&self, target: Target, per_s: u32) -> Result<()> {
        self.ensure_disks_obey(target)?;
        self.rewire(|state| {
            state.gray.cold_disks.extend(state.roster.of(target).map(|machine| (machine, per_s)));
        })
    }

    /// Fills each disk, as another program would, until only `free` bytes are left. The machine's own writes then use those
    /// up, and its deletions add to them.
    pub fn fill_disk(&self, target: Target, free: u64) -> Result<()> {
        self.ensure_disks_obey(target)?;
        let (cluster, mut disks) = (self.cluster()?, Vec::new());
        for machine in self.roster()?.of(target) {
            let data = cluster.node(&machine.name())?.data.clone();
            disks.push((machine, SmallDisk { size: bytes_held(&data) + free, data }));
        }
        self.rewire(|state| state.gray.small_disks.extend(disks))
    }

    /// Freezes the processes and wakes them, again and again, as a starved machine does. Pausing,
    /// resuming or stopping them ends it.
    pub fn stutter(&self, target: Target, rhythm: Rhythm) -> Result<()> {
        self.rewire(|state| {
            let stutter = (rhythm, SystemTime::now());
            state.gray.stutters.extend(state.roster.of(target).map(|machine| (machine, stutter)));
        })
    }

    /// Ends the machines' stutter, and gives them fast and large disks again.
    pub fn repair(&self, target: Target) -> Result<()> {
        self.rewire(|State { gray, .. }| {
            gray.slow_disks.retain(|&machine, _| !target.includes(machine));
            gray.small_disks.retain(|&machine, _| !target.includes(machine));
            gray.cold_disks.retain(|&machine, _| !target.includes(machine));
            gray.stutters.retain(|&machine, _| !target.includes(machine));
        })
    }

    fn ensure_disks_obey(&self, target: Target) -> Result<()> {
        for (machine, process) in State::load(&self.directory)?.processes {
            ensure!(
                !target.includes(machine)
                    || disk_faults::is_loaded(process.pid, machine)
                    || !process.is_running(),
                "{machine} has not loaded the lab's disk; restart it, on a file system that allows programs"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn a_growing_delay_rises_evenly_and_then_stays() {
        let fault = LinkFault { delay: ms(500), growth: ms(2_000), ..LinkFault::default() };
        let delays = [0, 500, 2_000, 9_000].map(|age| fault.delay_at(ms(age)));
        assert_eq!(delays, [0, 125, 500, 500].map(ms));
    }

    #[test]
    fn a_rhythm_begins_with_a_stop_and_repeats() {
        let rhythm = Rhythm { stopped: ms(20), running: ms(80) };
        let stops = [0, 19, 20, 99, 100].map(|age| rhythm.is_stopped(ms(age)));
        assert_eq!(stops, [true, true, false, false, true]);
    }
}
