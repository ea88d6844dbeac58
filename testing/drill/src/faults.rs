//! The faults that a drill can inject into its lab. Each is marked on the timeline and recorded in
//! the history.

use std::time::Duration;

use anyhow::{Context, Result};
use checker::Fault;
use lab::{Lab, Link, Machine, Target};
use service::Status;

use crate::run::Run;

/// Long enough for every node to detect a fault, and for the `Watch` to see that in their status.
pub(crate) const DETECTION_TIME: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum BadDisk {
    Empty,
    Restored,
}

impl Run {
    pub fn lab(&self) -> Result<Lab> {
        self.testbed.lab.clone().context("this drill needs a lab")
    }

    pub fn status(&self) -> Result<Status> {
        self.testbed.watch.status().context("no node answers")
    }

    pub fn kill(&mut self, target: Target) -> Result<()> {
        self.testbed.expect_gone(target);
        self.mark(format!("killed {target}"));
        self.lab()?.kill(target)
    }

    /// The machines fall silent, so that no refused connection tells of their death, and their disks are gone.
    /// The figures run from here, and a cut between the sites is over, since only one is left.
    pub fn destroy(&mut self, target: Target) -> Result<()> {
        let lab = self.lab()?;
        self.testbed.expect_gone(target);
        self.marks_before_fault = self.marks.len();
        self.mark(format!("destroyed {target}"));
        lab.cut(Link(target, Target::All))?;
        lab.kill(target)?;
        self.note_sites_healed();
        lab.wipe(target)
    }

    pub fn pause(&mut self, target: Target) -> Result<()> {
        self.mark(format!("paused {target}"));
        self.lab()?.pause(target)
    }

    pub fn cut(&mut self, link: Link) -> Result<()> {
        self.mark(format!("cut {link}"));
        self.lab()?.cut(link)?;
        if [link, link.reversed()].contains(&Link::BETWEEN_SITES) && !self.sites_are_cut {
            self.sites_are_cut = true;
            self.testbed.load.note(Fault::LinkCut);
        }
        Ok(())
    }

    pub fn cut_one_way(&mut self, link: Link) -> Result<()> {
        self.mark(format!("cut what {} sends to {}", link.0, link.1));
        self.lab()?.cut_one_way(link)
    }

    pub fn heal_sites(&mut self) -> Result<()> {
        self.note_sites_healed();
        self.lab()?.heal(Link::BETWEEN_SITES)
    }

    fn note_sites_healed(&mut self) {
        if std::mem::take(&mut self.sites_are_cut) {
            self.testbed.load.note(Fault::LinkHealed);
        }
    }

    /// Heals every link, resumes every paused process, and starts every stopped one.
    pub fn heal_all(&mut self, words: impl Into<String>) -> Result<()> {
        self.testbed.poll();
        self.mark(words);
        self.note_sites_healed();
        self.lab()?.heal_all()?;
        self.testbed.expected = self.lab()?.roster()?.all().collect();
        Ok(())
    }

    /// Records why a drill's script could not go on, and lets the load finish.
    pub fn give_up(&mut self, error: &anyhow::Error) {
        self.testbed.failures.push(format!("{error:#}"));
        let _ = self.heal_all("gave up, and healed every fault");
    }

    /// Waits until every node reports normal service, and marks that.
    pub fn await_and_mark_normal(&mut self) -> Result<()> {
        self.await_normal()?;
        self.mark("normal service");
        Ok(())
    }

    /// Restarts a machine on an empty disk or an old copy of its disk, and waits until it has
    /// caught up. The cluster must be healthy when this is called, so that only one disk is bad at
    /// a time.
    pub fn swap_disk(&mut self, machine: Machine, disk: BadDisk) -> Result<()> {
        let (lab, target) = (self.lab()?, Target::One(machine));
        if disk == BadDisk::Restored {
            self.kill(target)?;
            lab.copy_disk(machine)?;
            self.heal_all(format!("copied the disk of {machine}, and started it"))?;
            self.wait(DETECTION_TIME);
            self.await_normal()?;
        }
        self.kill(target)?;
        match disk {
            BadDisk::Empty => lab.wipe(target)?,
            BadDisk::Restored => lab.restore_disk(machine)?,
        }
        self.wait(DETECTION_TIME / 2);
        let words =
            if disk == BadDisk::Empty { "an empty disk" } else { "the old copy of its disk" };
        self.heal_all(format!("started {machine} on {words}"))?;
        self.await_and_mark_normal()
    }
}
