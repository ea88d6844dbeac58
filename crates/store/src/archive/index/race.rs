//! Races the designs for a history whose filters do not fit in memory.
//!
//!     DIR=/some/folder cargo test -p meridian-store --lib race::fill -- --ignored --nocapture
//!     DIR=/some/folder BUDGET=bytes THREADS=1 HINTS=1 RATE=13333 COLD=1 ... race::ask ...
//!     DAYS=30 ... race::shape ...

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use ledger::{ArchivePosition, PartitionId, TransferId};
use node::disk::{Done, Finding, Job, Lookup};
use replication::NodeId;
use rustix::fs::{Advice, fadvise};

use super::Runs;
use crate::files::Reaper;
use crate::{Identity, Peers, Store, Stream};

const RUNS: u64 = 15;
const RUN_IDS: u64 = 1_000_000;

struct Alone;

impl Peers for Alone {
    fn connect(&self, _: NodeId) -> io::Result<Box<dyn Stream>> {
        Err(io::ErrorKind::NotConnected.into())
    }

    fn sources(&self, _: PartitionId) -> Vec<NodeId> {
        Vec::new()
    }
}

fn setting<T: std::str::FromStr>(name: &str) -> T {
    std::env::var(name).unwrap().parse().ok().unwrap()
}

fn identity() -> Identity {
    Identity { cluster: "race".into(), node: "a1".into(), layout: "six".into() }
}

fn counter(name: &str) -> f64 {
    let text = std::fs::read_to_string("/proc/self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().parse().unwrap()
}

fn lookup_nanoseconds() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().map(|it| it.unwrap().path());
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let ours = threads.filter(|thread| read(thread.join("comm")).starts_with("store-lookup"));
    ours.map(|it| read(it.join("schedstat")).split(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

fn add(runs: &Runs, ids: u64) {
    let at = runs.through();
    runs.add(
        (0..ids).map(|number| (TransferId((at.0 * ids + number).into()), at)),
        ArchivePosition(at.0 + 1),
    )
    .unwrap();
}

#[test]
#[ignore = "a measurement"]
fn fill() {
    let dir: PathBuf = setting("DIR");
    crate::format(&dir, &identity()).unwrap();
    for partition in 0..6 {
        let runs = Runs::open(dir.join(format!("index/{partition}")), 0, Reaper::start().unwrap()).unwrap();
        (0..RUNS).for_each(|_| add(&runs, RUN_IDS));
        let archive = dir.join(format!("archive/{partition}"));
        std::fs::create_dir_all(&archive).unwrap();
        std::fs::write(archive.join("000000000000.segment"), [0; RUNS as usize]).unwrap();
    }
}

/// New IDs come once a millisecond, as from an engine, and are timed from when they were due.
#[test]
#[ignore = "a measurement"]
fn ask() {
    let (dir, rate, seconds): (PathBuf, u64, u64) = (setting("DIR"), setting("RATE"), 2);
    let (partitions, (sender, answers)) = (Vec::from_iter((0..6).map(PartitionId)), mpsc::channel());
    let on_done = move |done| drop(sender.send((Instant::now(), done)));
    let (store, _) =
        Store::open(&dir, &identity(), &partitions, Alone, on_done, |it| panic!("{it}")).unwrap();
    std::thread::sleep(Duration::from_millis(700));
    let paths = (0..6).flat_map(|it| dir.join(format!("index/{it}")).read_dir().unwrap());
    let paths = paths.map(|it| it.unwrap().path()).filter(|it| it.extension().unwrap() == "run");
    let files: Vec<_> = paths.map(|path| std::fs::File::open(path).unwrap()).collect();
    let is_cold = Arc::new(AtomicBool::new(setting::<u8>("COLD") == 1));
    let stays_cold = is_cold.clone();
    std::thread::spawn(move || {
        while stays_cold.load(Ordering::Relaxed) {
            files.iter().for_each(|file| fadvise(file, 0, None, Advice::DontNeed).unwrap());
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    std::thread::sleep(Duration::from_millis(200));
    let old = std::env::var("OLD").map_or(0.01, |it| it.parse().unwrap());
    let (start, read, cpu) = (Instant::now(), counter("read_bytes:"), lookup_nanoseconds());
    for beat in 0..seconds * 1000 {
        std::thread::sleep(Duration::from_millis(beat).saturating_sub(start.elapsed()));
        let lookup = |_| Lookup {
            partition: PartitionId(rand::random_range(0..6)),
            id: TransferId(if rand::random_bool(old) {
                rand::random_range(0..RUNS * RUN_IDS).into()
            } else {
                rand::random()
            }),
            token: beat,
        };
        store.submit(Job::LookUp((beat * rate / 1000..(beat + 1) * rate / 1000).map(lookup).collect()));
    }
    let mut times = Vec::new();
    while (times.len() as u64) < rate * seconds && start.elapsed().as_secs() <= seconds {
        let (at, Done::LookedUp(findings)) = answers.recv().unwrap() else { continue };
        assert!(findings.iter().all(|(_, finding)| matches!(finding, Finding::AbsentBelow(_))));
        times.extend(findings.iter().map(|(it, _)| at - start - Duration::from_millis(it.token)));
    }
    let count = times.len() as f64;
    times.sort_unstable();
    println!(
        "{:.0}/s, p50 {:.2?}, p99 {:.2?}, {:.1} pages from the disk, {:.0} us of CPU",
        count / start.elapsed().as_secs_f64(),
        times[times.len() / 2],
        times[times.len() * 99 / 100],
        (counter("read_bytes:") - read) / 4096.0 / count,
        (lookup_nanoseconds() - cpu) / 1e3 / count,
    );
    is_cold.store(false, Ordering::Relaxed);
    std::process::exit(0);
}

/// Four runs of 2,000 stand for one of 20 million, of which a partition makes 28 a day. Only merged ones count.
#[test]
#[ignore = "a measurement"]
fn shape() {
    let (dir, ids) = (tempfile::TempDir::new().unwrap(), 2_000);
    let runs = Runs::open(dir.path().into(), setting("BUDGET"), Reaper::start().unwrap()).unwrap();
    let mut counts = Vec::new();
    for made in 1..=112 * setting::<usize>("DAYS") {
        add(&runs, ids);
        let files = dir.path().read_dir().unwrap().map(|it| it.unwrap().path());
        let runs_now = files.filter(|it| it.extension().unwrap() == "run");
        counts.push(runs_now.filter(|it| it.metadata().unwrap().len() > 100_000).count());
        runs.merge(ids).unwrap();
        if made % 112 == 0 && [1, 7, 30, 365].contains(&(made / 112)) {
            let late = &counts[made / 2..];
            let (mean, most) =
                (late.iter().sum::<usize>() as f64 / late.len() as f64, late.iter().max().unwrap());
            let bytes = counter("wchar:") / (made as u64 * ids) as f64;
            println!("day {}: {mean:.1} runs, {most} at most; {bytes:.0} bytes written an ID", made / 112);
        }
    }
}
