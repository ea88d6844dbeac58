//! The drill `chaos`, which injects episodes of faults that are drawn from a seed.
//!
//! Kills, pauses and cuts may overlap in any way, and may hit a cluster that has not yet returned
//! to normal, because they may cost time and nothing else. A disk is swapped only while the cluster
//! is healthy, and nothing more happens until its node has caught up, because no design survives
//! the loss of every copy.

use std::time::Duration;

use anyhow::Result;
use lab::{Link, Machine, Roster, Target};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::faults::{BadDisk, DETECTION_TIME};
use crate::run::Run;

pub(crate) fn run(run: &mut Run) -> Result<()> {
    let mut rng =
        FaultRng(SmallRng::seed_from_u64(run.testbed.settings.seed), run.lab()?.roster()?);
    loop {
        match rng.0.random_range(0..10) {
            0 | 1 => swap_a_disk(run, &mut rng)?,
            2 => flap(run, &mut rng)?,
            _ => overlap(run, &mut rng)?,
        }
        if run.now() >= run.testbed.settings.span {
            run.wait(DETECTION_TIME);
            run.await_normal()?;
            run.mark("the chaos is over, and service is normal");
            return Ok(());
        }
        run.wait(rng.millis(100..6_000));
    }
}

fn swap_a_disk(run: &mut Run, rng: &mut FaultRng) -> Result<()> {
    run.wait(DETECTION_TIME);
    run.await_normal()?;
    run.swap_disk(rng.machine(), rng.pick(&[BadDisk::Empty, BadDisk::Restored]))
}

/// Cuts and heals a link repeatedly, for about as long as it takes to detect a cut, so that some
/// cuts are detected and some are just too short.
fn flap(run: &mut Run, rng: &mut FaultRng) -> Result<()> {
    let link = rng.link();
    for _ in 0..rng.0.random_range(2..6) {
        run.cut(link)?;
        run.wait(rng.millis(50..700));
        run.heal_all("healed it")?;
        run.wait(rng.millis(20..700));
    }
    Ok(())
}

fn overlap(run: &mut Run, rng: &mut FaultRng) -> Result<()> {
    for _ in 0..rng.pick(&[1, 1, 2, 2, 3]) {
        match rng.0.random_range(0..7) {
            0 | 1 => run.kill(rng.target())?,
            2 | 3 => run.pause(rng.target())?,
            4 | 5 => run.cut(rng.link())?,
            _ => run.cut_one_way(rng.link())?,
        }
        run.wait(rng.millis(50..2_500));
    }
    run.heal_all("healed every fault")
}

struct FaultRng(SmallRng, Roster);

impl FaultRng {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there are choices")
    }

    fn millis(&mut self, range: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.0.random_range(range))
    }

    fn machine(&mut self) -> Machine {
        self.1.all().choose(&mut self.0).expect("there are machines")
    }

    fn target(&mut self) -> Target {
        match self.0.random_range(0..16) {
            0 => Target::All,
            1..5 => self.pick(&[Target::SiteA, Target::SiteB]),
            _ => Target::One(self.machine()),
        }
    }

    fn link(&mut self) -> Link {
        let (one, other) = (Target::One(self.machine()), Target::One(self.machine()));
        let site = self.pick(&[Target::SiteA, Target::SiteB]);
        let other = if other == one { Target::All } else { other };
        let sites = Link::BETWEEN_SITES;
        let links = [
            sites,
            sites,
            Link(one, site),
            Link(one, Target::All),
            Link(one, other),
            Link(site, Target::WITNESS),
        ];
        let link = self.pick(&links);
        self.pick(&[link, link.reversed()])
    }
}
