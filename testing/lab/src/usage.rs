//! Measures the CPU, memory and disk that a lab's processes use, as the operating system counts
//! them, and the link between the sites, as the relay does.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::state::State;
use crate::threads::{ThreadLoads, ThreadMeter};
use crate::{Lab, relay};

#[derive(Clone, Debug, Default)]
pub struct Usage {
    pub cpu: Duration,
    pub disk_bytes_written: u64,
    /// The peak resident memory of the largest process.
    pub rss_bytes_max: u64,
    /// The peak size of the lab's whole directory.
    pub disk_bytes_held_max: u64,
    /// The mean from site A to site B, and back, without TCP's headers.
    pub link_mbit_per_s: Option<[f64; 2]>,
    pub threads: ThreadLoads,
}

/// A process's counters are lost when it exits, so call `sample` often.
#[derive(Debug)]
pub struct Meter {
    lab: Lab,
    at_start: BTreeMap<u32, Counters>,
    latest: BTreeMap<u32, Counters>,
    threads: ThreadMeter,
    rss_bytes_max: u64,
    disk_bytes_held_max: u64,
    link_bytes_at_start: Option<(Instant, [u64; 2])>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counters {
    cpu_ticks: u64,
    bytes_written: u64,
}

impl Meter {
    pub fn new(lab: Lab) -> Self {
        Self {
            lab,
            at_start: [].into(),
            latest: [].into(),
            threads: ThreadMeter::default(),
            rss_bytes_max: 0,
            disk_bytes_held_max: 0,
            link_bytes_at_start: None,
        }
    }

    /// Counts CPU time, writes and the link's bytes from now on. The peaks are kept.
    pub fn restart(&mut self) {
        self.sample();
        self.at_start = self.latest.clone();
        self.threads.restart();
        self.link_bytes_at_start = self.link_bytes().map(|bytes| (Instant::now(), bytes));
    }

    fn link_bytes(&self) -> Option<[u64; 2]> {
        relay::bytes_between_sites(&State::load(self.lab.directory()).ok()?)
    }

    fn link_mbit_per_s(&self) -> Option<[f64; 2]> {
        let ((started, before), now) = (self.link_bytes_at_start?, self.link_bytes()?);
        let [out, back] = [0, 1].map(|way| now[way].checked_sub(before[way]));
        Some([out?, back?].map(|bytes| bytes as f64 * 8e-6 / started.elapsed().as_secs_f64()))
    }

    pub fn sample(&mut self) {
        let state = State::load(self.lab.directory());
        let (processes, relay) = state.map(|it| (it.processes, it.relay)).unwrap_or_default();
        let machines = processes.iter().map(|(machine, it)| (machine.to_string(), it));
        let named = machines.chain(relay.iter().map(|it| ("relay".to_owned(), it)));
        let running = named.filter(|(_, it)| it.is_running()).map(|(name, it)| (name, it.pid));
        self.threads.sample(running.chain([("load".to_owned(), std::process::id())]));
        for process in processes.values().filter(|process| process.is_running()) {
            let Ok(entry) = procfs::process::Process::new(process.pid as i32) else { continue };
            let Ok(stat) = entry.stat() else { continue };
            let counters = self.latest.entry(process.pid).or_default();
            counters.cpu_ticks = stat.utime + stat.stime;
            counters.bytes_written = entry.io().map_or(counters.bytes_written, |io| io.write_bytes);
            let peak_kib = entry.status().ok().and_then(|status| status.vmhwm).unwrap_or(0);
            self.rss_bytes_max = self.rss_bytes_max.max(peak_kib << 10);
        }
        self.disk_bytes_held_max = self.disk_bytes_held_max.max(bytes_held(self.lab.directory()));
    }

    pub fn usage(&self) -> Usage {
        let growth = |field: fn(&Counters) -> u64| {
            let [start, now] =
                [&self.at_start, &self.latest].map(|all| all.values().map(field).sum::<u64>());
            now.saturating_sub(start)
        };
        Usage {
            cpu: Duration::from_secs(growth(|each| each.cpu_ticks))
                / procfs::ticks_per_second() as u32,
            disk_bytes_written: growth(|each| each.bytes_written),
            rss_bytes_max: self.rss_bytes_max,
            disk_bytes_held_max: self.disk_bytes_held_max,
            link_mbit_per_s: self.link_mbit_per_s(),
            threads: self.threads.loads(),
        }
    }
}

/// Returns the disk space that a directory uses. A file with several names counts once, as it does for
/// `du`. Files that are deleted during the scan are skipped.
pub(crate) fn bytes_held(directory: &Path) -> u64 {
    bytes_of_unseen_files(directory, &mut BTreeSet::new())
}

fn bytes_of_unseen_files(directory: &Path, seen: &mut BTreeSet<(u64, u64)>) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => bytes_of_unseen_files(&entry.path(), seen),
        Ok(metadata) if seen.insert((metadata.dev(), metadata.ino())) => metadata.blocks() * 512,
        _ => 0,
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(size).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_takes_room_and_a_hard_link_does_not() {
        let lab = tempfile::tempdir().unwrap();
        let [file, copy, link] = ["file", "copy", "link"].map(|it| lab.path().join(it));
        fs::write(&file, vec![1; 1 << 20]).unwrap();
        fs::write(copy, vec![1; 1 << 20]).unwrap();
        fs::hard_link(file, link).unwrap();
        assert_eq!(bytes_held(lab.path()) >> 20, 2);
    }
}
