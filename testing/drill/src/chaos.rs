//! Faults drawn from a seed, in episodes.
//!
//! Kills, pauses and cuts may overlap in any way and may strike a cluster that is still recovering:
//! they can cost time, and nothing else. A disk is spoiled only while all is well, and nothing more
//! happens until it has caught up, because no design survives the loss of every copy.

use std::time::Duration;

use anyhow::Result;
use lab::{Link, Machine, Roster, Target};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::faults::{BadDisk, NOTICE};
use crate::trial::Trial;

pub(crate) fn run(trial: &mut Trial) -> Result<()> {
    let mut dice = Dice(SmallRng::seed_from_u64(trial.stage.settings.seed), trial.lab()?.roster()?);
    loop {
        match dice.0.random_range(0..10) {
            0 | 1 => spoil_a_disk(trial, &mut dice)?,
            2 => flap(trial, &mut dice)?,
            _ => overlap(trial, &mut dice)?,
        }
        if trial.now() >= trial.stage.settings.span {
            trial.wait(NOTICE);
            trial.await_normal()?;
            trial.mark("the chaos is over, and service is normal");
            return Ok(());
        }
        trial.wait(dice.millis(100..6_000));
    }
}

fn spoil_a_disk(trial: &mut Trial, dice: &mut Dice) -> Result<()> {
    trial.wait(NOTICE);
    trial.await_normal()?;
    trial.spoil_disk(dice.machine(), dice.pick(&[BadDisk::Empty, BadDisk::Restored]))
}

/// Around the time that it takes to notice a cut, so that some are noticed and some just not.
fn flap(trial: &mut Trial, dice: &mut Dice) -> Result<()> {
    let link = dice.link();
    for _ in 0..dice.0.random_range(2..6) {
        trial.cut(link)?;
        trial.wait(dice.millis(50..700));
        trial.mend("healed it")?;
        trial.wait(dice.millis(20..700));
    }
    Ok(())
}

fn overlap(trial: &mut Trial, dice: &mut Dice) -> Result<()> {
    for _ in 0..dice.pick(&[1, 1, 2, 2, 3]) {
        match dice.0.random_range(0..7) {
            0 | 1 => trial.kill(dice.target())?,
            2 | 3 => trial.pause(dice.target())?,
            4 | 5 => trial.cut(dice.link())?,
            _ => trial.cut_one_way(dice.link())?,
        }
        trial.wait(dice.millis(50..2_500));
    }
    trial.mend("mended everything")
}

struct Dice(SmallRng, Roster);

impl Dice {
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
