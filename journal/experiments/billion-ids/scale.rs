//! Fills ID indexes with random IDs as a node would, and times a real store's lookups in them. See README.md.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ledger::{ArchiveOffset, PartitionId, StepKey, Timestamp, TransferId};
use node::disk::{Done, Job, Lookup, LookupResult};
use objects::SEGMENT_LEN;

use super::Runs;
use crate::data_dir::DataDir;
use crate::files::{Reaper, create_dir};
use crate::{Identity, Peers, Settings, Store, Stream};

const FLUSH_IDS: u64 = 80_000;
const BYTES_PER_ID: u64 = 186;
/// A sixth of the default.
const FILTER_BYTES: u64 = (512 << 20) / 6;

fn setting<T: std::str::FromStr<Err: std::fmt::Debug>>(name: &str) -> T {
    std::env::var(name).expect(name).parse().unwrap()
}

fn identity() -> Identity {
    Identity { cluster: "scale".into(), node: "a1".into(), layout: "usual".into() }
}

fn key(partition: u16, number: u64) -> StepKey {
    let id = u128::from(partition) << 64 | u128::from(number);
    // Version 4, so that no ID looks time-ordered.
    StepKey::first(TransferId(
        id.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835) & !(0xb << 76),
    ))
}

fn of_this_thread(file: &str, label: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/thread-self/{file}")).unwrap();
    text.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
#[ignore = "an experiment"]
fn fill() {
    let (dir, partition, ids): (PathBuf, u16, u64) =
        (setting("DIR"), setting("PARTITION"), setting("IDS"));
    if !dir.exists() {
        crate::format(&dir, &identity()).unwrap();
    }
    let data_dir = DataDir::unlocked(&dir);
    let (index, archive) =
        (data_dir.index(PartitionId(partition)), data_dir.archive(PartitionId(partition)));
    let runs = Runs::open(index.clone(), Reaper::start().unwrap()).unwrap();
    let at = |number| ArchiveOffset(number * BYTES_PER_ID);
    for first in (0..ids).step_by(FLUSH_IDS as usize) {
        let (numbers, end) = (first..first + FLUSH_IDS, first + FLUSH_IDS);
        runs.add(numbers.map(|it| (key(partition, it), at(it))), at(end), Timestamp(0)).unwrap();
        (0..10).for_each(|_| runs.merge(FLUSH_IDS / 10, ArchiveOffset(0), FILTER_BYTES).unwrap());
        if [400_000, 4_000_000, 24_000_000].contains(&end) || end >= ids {
            let files = || index.read_dir().unwrap().map(|it| it.unwrap().path());
            let files = || files().filter(|it| it.extension() == Some("run".as_ref()));
            println!(
                "partition {partition}, {end} IDs: {:.1} B written and {:.2} B stored for each, in {} runs; {:.0} ns of CPU",
                of_this_thread("io", "wchar:") / end as f64,
                files().map(|it| it.metadata().unwrap().len()).sum::<u64>() as f64 / end as f64,
                files().count(),
                of_this_thread("schedstat", "") / end as f64,
            );
        }
    }
    for number in (0..ids).step_by(997) {
        assert!(runs.search(key(partition, number)).unwrap().0.contains(&at(number)));
    }
    // A start wants an archive under the index. These files are nearly all holes.
    create_dir(&archive).unwrap();
    for segment in 0..=runs.through().0 / SEGMENT_LEN {
        let path = archive.join(format!("{segment:012}.segment"));
        std::fs::write(&path, [0]).unwrap();
        std::fs::File::options().write(true).open(path).unwrap().set_len(SEGMENT_LEN).unwrap();
    }
}

struct Alone;

impl Peers for Alone {
    fn connect(&self, _: replication::NodeId) -> io::Result<Box<dyn Stream>> {
        Err(io::ErrorKind::NotConnected.into())
    }

    fn sources(&self, _: PartitionId) -> Vec<replication::NodeId> {
        Vec::new()
    }
}

/// Keeps the store's one thread of lookups busy with new IDs.
#[test]
#[ignore = "an experiment"]
fn look_up() {
    let (dir, filter_mib): (PathBuf, u64) = (setting("DIR"), setting("FILTER_MIB"));
    let (done, reports) = std::sync::mpsc::channel();
    let settings = Settings { filter_bytes: filter_mib << 20, ..Settings::default() };
    let on_done = move |report| drop(done.send(report));
    let (store, _) =
        Store::open(&dir, &identity(), &[], Alone, settings, on_done, |it| panic!("{it}")).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    let partitions = store.partitions();
    let mut lookups = (1 << 50..).map(|token: u64| {
        let partition = partitions[token as usize % partitions.len()];
        Lookup { partition, key: key(partition.0, token), caller: service::Caller::Operator, token }
    });
    let busy = || {
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|it| it.unwrap().path());
        let read = |task: &PathBuf, name| std::fs::read_to_string(task.join(name)).unwrap();
        let task = tasks.into_iter().find(|it| read(it, "comm") == "store-lookup\n").unwrap();
        let number = |text: &str| text.split_whitespace().next().unwrap().parse::<f64>().unwrap();
        [
            number(&read(&task, "schedstat")),
            number(read(&task, "io").split_once("syscr:").unwrap().1),
        ]
    };
    let (began, before, mut waiting, mut answered, mut other) = (Instant::now(), busy(), 0, 0, 0);
    while began.elapsed() < Duration::from_secs(5) {
        if waiting < 512 {
            store.submit(Job::LookUp(lookups.by_ref().take(256).collect()));
            waiting += 256;
        } else if let Done::LookedUp(results) = reports.recv().unwrap() {
            for (_, result) in results.open() {
                (waiting, answered) = (waiting - 1, answered + 1);
                other += u64::from(!matches!(result, LookupResult::AbsentBelow(_)));
            }
        }
    }
    let ([cpu, reads], count) = ([0, 1].map(|it| busy()[it] - before[it]), f64::from(answered));
    println!(
        "{:.0} lookups a second, {:.2} us of CPU and {:.2} reads for each; {other} not absent",
        count / began.elapsed().as_secs_f64(),
        cpu / count / 1e3,
        reads / count,
    );
}
