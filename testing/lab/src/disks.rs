//! Wipes, copies and restores a lab's disks. A machine is killed before its disk is touched.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};

use crate::control::end;
use crate::{Lab, Machine, Target};

impl Lab {
    pub fn wipe(&self, target: Target) -> Result<()> {
        if let Some(done) = self.on_standby(target, Self::wipe) {
            return done;
        }
        self.on_disks(target, "wipe", |data| remove(data).and_then(|()| fs::create_dir(data)))
    }

    /// Keeps one copy, for [`Self::restore_disk`].
    pub fn copy_disk(&self, machine: Machine) -> Result<()> {
        self.on_disks(Target::One(machine), "copy", |data| {
            remove(&copy_of(data)).and_then(|()| copy(data, &copy_of(data)))
        })
    }

    pub fn restore_disk(&self, machine: Machine) -> Result<()> {
        self.on_disks(Target::One(machine), "restore", |data| {
            remove(data).and_then(|()| fs::rename(copy_of(data), data))
        })
    }

    fn on_disks(
        &self,
        target: Target,
        verb: &str,
        act: impl Fn(&Path) -> io::Result<()>,
    ) -> Result<()> {
        self.change(|state| {
            end(&state.processes_of(target))?;
            let cluster = self.cluster()?;
            state.roster.of(target).try_for_each(|machine| {
                let data = &cluster.node(&machine.name())?.data;
                act(data).with_context(|| format!("cannot {verb} {}", data.display()))
            })
        })
    }
}

fn copy_of(data: &Path) -> PathBuf {
    data.with_extension("copy")
}

pub(crate) fn remove(directory: &Path) -> io::Result<()> {
    if directory.exists() { fs::remove_dir_all(directory) } else { Ok(()) }
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(&name))
    })
}
