//! The drills in which a machine, a site or the link is slow without being dead. The seed draws each
//! fault's size and rhythm, so that no threshold can be tuned to one.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use lab::{Link, LinkFault, Machine, Rhythm, Target};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::drills::leader;
use crate::faults::DETECTION_TIME;
use crate::run::Run;

/// A fault stays for at least this long, however short the run.
const HOLD_MIN: Duration = Duration::from_secs(3);
const P99_MAX_WITH_MILD_SYNCS: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Gray {
    FarLeader,
    StutteringLeader,
    SlowLeaderDisk,
    /// Any of those three, on a node that does not lead.
    SlowFollower,
    SlowSiteDisks,
    GrowingDelay,
    LossyLink,
    ThinLink,
    FlappingLink,
    MildLoss,
    MildSyncs,
}

/// Injects the fault, and repairs it when the run's span is over.
pub(crate) fn hold(run: &mut Run, fault: Gray, site: Target) -> Result<()> {
    let (mut random, began) = (StdRng::seed_from_u64(run.testbed.settings.seed), run.now());
    let growth = fault.inject(run, site, &mut random)?;
    run.wait_until(run.testbed.settings.span.max(began + growth + HOLD_MIN));
    if matches!(fault, Gray::MildLoss | Gray::MildSyncs) {
        run.require_pace(began..run.now());
    }
    if fault == Gray::MildSyncs {
        let span = began..run.now();
        run.require(move |timeline| {
            let p99 = timeline.transfers(span).quantile(0.99);
            p99.is_none_or(|p99| p99 >= P99_MAX_WITH_MILD_SYNCS)
                .then(|| format!("p99 was not under {P99_MAX_WITH_MILD_SYNCS:?} during the fault"))
        });
    }
    repair(run)?;
    run.await_and_mark_normal()
}

/// Lets one fault come and go until the run's span is over. It does not wait for the return of what
/// has been removed, which may rightly take minutes after so many relapses.
pub(crate) fn come_and_go(run: &mut Run, site: Target) -> Result<()> {
    use Gray::*;
    let mut random = StdRng::seed_from_u64(run.testbed.settings.seed);
    let faults = [FarLeader, StutteringLeader, SlowLeaderDisk, SlowSiteDisks, FlappingLink];
    let (fault, machine) = (*faults.choose(&mut random).expect("there are some"), leader(run)?);
    loop {
        fault.inject_at(run, machine, site, &mut random)?;
        run.wait(draw(&mut random, 1_000..=4_000));
        repair(run)?;
        let (next, end) =
            (run.now() + draw(&mut random, 2_000..=15_000), run.testbed.settings.span);
        run.wait_until(next.min(end).max(run.now() + DETECTION_TIME));
        if next >= end {
            return Ok(());
        }
    }
}

/// Starts no process, so that one which has exited is reported.
fn repair(run: &mut Run) -> Result<()> {
    run.mark("repaired the fault");
    run.lab()?.heal(Link::EVERY)?;
    run.lab()?.repair(Target::All)
}

fn draw(random: &mut StdRng, millis: RangeInclusive<u64>) -> Duration {
    Duration::from_millis(random.random_range(millis))
}

impl Gray {
    /// Returns how long the fault takes to reach its size.
    fn inject(self, run: &mut Run, site: Target, random: &mut StdRng) -> Result<Duration> {
        if self != Self::SlowFollower {
            return self.inject_at(run, leader(run)?, site, random);
        }
        let leaders: Vec<_> =
            run.status()?.partitions.into_iter().filter_map(|it| it.leader).collect();
        let follows = |it: &Machine| *it != Machine::WITNESS && !leaders.contains(&it.name());
        let machine = run.lab()?.roster()?.all().filter(follows).choose(random);
        let faults = [Self::FarLeader, Self::StutteringLeader, Self::SlowLeaderDisk];
        let fault = faults.choose(random).expect("there are some");
        fault.inject_at(run, machine.context("every node leads")?, site, random)
    }

    fn inject_at(
        self,
        run: &mut Run,
        machine: Machine,
        site: Target,
        random: &mut StdRng,
    ) -> Result<Duration> {
        let (lab, one) = (run.lab()?, Target::One(machine));
        let (mut link, mut fault) = (Link::BETWEEN_SITES, LinkFault::default());
        let words = match self {
            Self::SlowFollower => unreachable!("it stands for another fault"),
            Self::StutteringLeader => {
                let stopped = draw(random, 20..=160);
                let running = stopped.mul_f64(random.random_range(1.0..8.0));
                run.mark(format!("{machine} stops for {stopped:?} after each {running:.0?}"));
                return lab.stutter(one, Rhythm { stopped, running }).map(|()| Duration::ZERO);
            }
            Self::SlowLeaderDisk | Self::SlowSiteDisks | Self::MildSyncs => {
                let (target, millis) = match self {
                    Self::SlowLeaderDisk => (one, 20..=200),
                    Self::SlowSiteDisks => (site, 100..=300),
                    _ => (site, 10..=20),
                };
                let sync = draw(random, millis);
                run.mark(format!("the syncs of {target} take {sync:?}"));
                return lab.slow_disk(target, sync).map(|()| Duration::ZERO);
            }
            Self::FarLeader => {
                (link, fault.delay) = (Link(one, Target::All), draw(random, 20..=60));
                format!("is {:?} longer", fault.delay)
            }
            Self::GrowingDelay => {
                (fault.delay, fault.growth) =
                    (draw(random, 300..=700), draw(random, 1_500..=4_000));
                format!("grows {:?} longer in {:?}", fault.delay, fault.growth)
            }
            Self::LossyLink | Self::MildLoss => {
                let share = if self == Self::LossyLink { 0.05..0.12 } else { 0.005..0.01 };
                fault.loss = random.random_range(share);
                format!("loses {:.1}% of its packets", fault.loss * 100.0)
            }
            Self::ThinLink => {
                let usage = run.testbed.meter.as_ref().and_then(|it| it.usage().link_mbit_per_s);
                let [out, back] = usage.context("the lab's relay does not count its traffic")?;
                let (needed, share) = (out.max(back), random.random_range(0.4..0.85));
                fault.mbit_per_s = Some(needed * share);
                format!("carries {:.0} of the {needed:.0} Mbit/s that it did", needed * share)
            }
            Self::FlappingLink => {
                let (stopped, running) = (draw(random, 100..=400), draw(random, 50..=400));
                fault.flapping = Some(Rhythm { stopped, running });
                format!("stalls for {stopped:?} after each {running:?}")
            }
        };
        run.mark(format!("the link {link} {words}"));
        lab.degrade(link, fault).map(|()| fault.growth)
    }
}
