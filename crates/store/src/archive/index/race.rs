//! Races the two designs of the stored index. Each is filled once, and can then be asked again.
//!
//!     DESIGN=runs|lsm DIR=/some/folder MILLIONS=200 BUDGET_MB=64 \
//!         cargo test --release -p meridian-store --lib race -- --ignored --nocapture

use std::time::{Duration, Instant};

use ledger::{ArchivePosition, TransferId};

use super::Runs;
use super::lsm::{Budget, Lsm};
use crate::files::Reaper;

const FLUSH_IDS: u64 = 80_000;

enum Design {
    Runs(Runs),
    Lsm(Lsm),
}

impl Design {
    fn add(&self, mut decisions: Vec<(TransferId, ArchivePosition)>, through: ArchivePosition) {
        match self {
            Self::Runs(runs) => {
                runs.add(decisions.into_iter(), through).unwrap();
                runs.merge(FLUSH_IDS).unwrap();
            }
            Self::Lsm(lsm) => {
                decisions.sort_unstable();
                lsm.add(&decisions, through).unwrap();
                while lsm.merge().unwrap() {}
            }
        }
    }

    fn get(&self, id: TransferId) -> Option<ArchivePosition> {
        match self {
            Self::Runs(runs) => runs.search(id).unwrap().pop(),
            Self::Lsm(lsm) => lsm.get(id).unwrap(),
        }
    }
}

fn decision(number: u64) -> (TransferId, ArchivePosition) {
    (TransferId(xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes())), ArchivePosition(number * 180))
}

fn field(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/thread-self/{file}")).unwrap();
    text.lines()
        .find_map(|line| line.strip_prefix(name))
        .unwrap()
        .split_whitespace()
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

fn ask(design: &Design, what: &str, ids: u64, is_old: bool, count: u64) {
    let (reads, mut times) = (field("io", "syscr:"), Vec::new());
    for _ in 0..count {
        let (id, at) = decision(rand::random_range(0..ids) + if is_old { 0 } else { 1 << 40 });
        let start = Instant::now();
        assert_eq!(design.get(id), is_old.then_some(at));
        times.push(start.elapsed());
    }
    times.sort_unstable();
    let (mean, p99) = (times.iter().sum::<Duration>() / count as u32, times[times.len() * 99 / 100]);
    let reads = (field("io", "syscr:") - reads) / count as f64;
    println!("  {what}: mean {mean:.1?}, p99 {p99:.1?}, {reads:.2} reads");
}

#[test]
#[ignore = "a measurement"]
fn race() {
    let setting = |name| std::env::var(name).unwrap();
    let [millions, budget] = ["MILLIONS", "BUDGET_MB"].map(|name| setting(name).parse::<u64>().unwrap());
    let (dir, ids, start) = (std::path::PathBuf::from(setting("DIR")), millions * 1_000_000, Instant::now());
    let is_new = !dir.exists();
    let design = match &*setting("DESIGN") {
        "runs" => Design::Runs(Runs::open(dir, budget << 20, Reaper::start().unwrap()).unwrap()),
        _ => Design::Lsm(Lsm::open(&dir, &Budget::of(budget << 20)).unwrap()),
    };
    println!("opened in {:.1?}", start.elapsed());
    let (mut longest, mut largest, mut before) = (Duration::ZERO, 0.0_f64, [0.0; 2]);
    for through in (FLUSH_IDS..=ids).step_by(FLUSH_IDS as usize).filter(|_| is_new) {
        let (decisions, written) =
            ((through - FLUSH_IDS..through).map(decision).collect(), field("io", "wchar:"));
        let start = Instant::now();
        design.add(decisions, decision(through).1);
        (longest, largest) = (longest.max(start.elapsed()), largest.max(field("io", "wchar:") - written));
        if through % 20_000_000 == 0 {
            let now = [field("schedstat", "") / 1e3, field("io", "wchar:")];
            let [cpu, bytes] = [0, 1].map(|place| (now[place] - before[place]) / 20e6);
            println!(
                "{through}: {cpu:.2} us and {bytes:.0} B an ID; step at most {longest:.1?} and {:.0} MB",
                largest / 1e6
            );
            ask(&design, "new", through, false, 200_000);
            before = [field("schedstat", "") / 1e3, field("io", "wchar:")];
        }
    }
    if let Design::Runs(runs) = &design {
        runs.merge(0).unwrap();
    }
    ask(&design, "new, first", ids, false, 5_000);
    ask(&design, "old, first", ids, true, 5_000);
    ask(&design, "new, warming", ids, false, 1_000_000);
    ask(&design, "new", ids, false, 200_000);
    println!("memory at most {:.0} MB", field("status", "VmHWM:") / 1e3);
}
