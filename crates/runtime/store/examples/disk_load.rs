//! Measures the log's sync and the lookup of an ID while six stores share one disk at the contract
//! load.
//!
//!     cargo run --release -p meridian-store --example disk_load -- [MILLIONS] [SECONDS] [counting] [rejoin]
//!
//! The stores first take 30 million accounts and MILLIONS of transfers, under $TMPDIR. Then each
//! logs 10 MB/s in 2,000 syncs, archives 40,000 transfers a second and writes checkpoints. With
//! `rejoin`, three start empty and fetch everything from the other three meanwhile. Last, one store
//! restarts.

#[path = "../tests/scenarios/books.rs"]
mod books;

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use books::{Books, PLACEMENT};
use ledger::{ArchiveBatch, PartitionId, TransferId};
use meridian_store::{Identity, Peers, Store, Stream};
use node::disk::{Done, Job, Lookup, LookupResult};
use parking_lot::Mutex;
use replication::disk::{Entry, GroupWrite, LogWrite};
use replication::{GroupId, NodeId};

const LOG_TICK: Duration = Duration::from_micros(500);
/// Replication trims a group's log in steps of about 16 MB.
const COMPACT_GAP_TICKS: u32 = 20_000;
const RETAINED_TICKS: u32 = 150_000;
const ARCHIVE_TICK: Duration = Duration::from_millis(3);
/// A node checkpoints one partition this often, and so writes as much in checkpoints as in its log.
const CHECKPOINT_GAP_SECONDS: u32 = 15;

struct Source(Weak<Node>);

impl Peers for Source {
    fn connect(&self, _: NodeId) -> io::Result<Box<dyn Stream>> {
        let ((near, far), source) = (UnixStream::pair()?, self.0.upgrade().unwrap());
        thread::spawn(move || source.store.serve(far));
        Ok(Box::new(near))
    }

    fn sources(&self, _: PartitionId) -> Vec<NodeId> {
        Vec::new()
    }
}

struct Node {
    store: Store,
    archived: Arc<[AtomicU64; 6]>,
    written: Mutex<Receiver<()>>,
    looked_up: Mutex<Receiver<(Instant, LookupResult)>>,
    stored: Mutex<Receiver<()>>,
}

impl Node {
    fn open(dir: &Path, number: usize, source: Weak<Node>) -> Arc<Self> {
        let (written, looked_up, stored) = (mpsc::channel(), mpsc::channel(), mpsc::channel());
        let archived = Arc::new([0; 6].map(AtomicU64::new));
        let ends = archived.clone();
        let on_done = move |done| match done {
            Done::LogWritten(_) => written.0.send(()).unwrap(),
            Done::LookedUp(findings) => {
                looked_up.0.send((Instant::now(), findings[0].1.clone())).unwrap()
            }
            Done::Archived(partition, end) => {
                ends[partition.index()].store(end.0, Ordering::Relaxed)
            }
            Done::Checkpointed { .. } | Done::Fetched(_) => stored.0.send(()).unwrap(),
            Done::Fetching { .. } => {}
            other => panic!("{other:?}"),
        };
        let identity =
            Identity { cluster: "load".into(), node: number.to_string(), layout: "even".into() };
        let (dir, partitions) = (dir.join(&identity.node), Vec::from_iter(PLACEMENT.all()));
        let settings = meridian_store::Settings { filter_bytes: 512 << 20, ..Default::default() };
        let opened =
            Store::open(&dir, &identity, &partitions, Source(source), settings, on_done, |error| {
                panic!("{error}")
            });
        let (written, looked_up, stored) = (written.1.into(), looked_up.1.into(), stored.1.into());
        Arc::new(Self { store: opened.unwrap().0, archived, written, looked_up, stored })
    }

    fn archive(&self, partition: PartitionId, batch: &ArchiveBatch) {
        while batch.start.0 > self.archived[partition.index()].load(Ordering::Relaxed) + (32 << 20)
        {
            sleep(ARCHIVE_TICK);
        }
        self.store.submit(Job::Archive(partition, batch.clone().into()));
    }

    fn look_up_new_id(&self, partition: PartitionId) -> (Duration, LookupResult) {
        let (lookup, asked) = (
            Lookup {
                partition,
                key: ledger::StepKey::first(TransferId(rand::random())),
                caller: service::Caller::Operator,
                token: 0,
            },
            Instant::now(),
        );
        self.store.submit(Job::LookUp(vec![lookup]));
        let (answered, finding) = self.looked_up.lock().recv().unwrap();
        (answered - asked, finding)
    }

    /// Returns, for each tick, the time from when it was due until it was durable.
    fn log(&self, start: Instant, time: Duration) -> Vec<Duration> {
        let mut waits = Vec::new();
        while start.elapsed() < time {
            let next = waits.len() as u32;
            sleep_until(start + LOG_TICK * next);
            let due = next..=start.elapsed().div_duration_f64(LOG_TICK).max(next.into()) as u32;
            let entry = |tick| Entry {
                index: u64::from(tick) + 1,
                data: vec![7; 830].into(),
                ..Entry::default()
            };
            let entries = Vec::from_iter(due.clone().map(entry));
            let compacts = |group: u16| {
                due.clone().any(|tick| tick % COMPACT_GAP_TICKS == u32::from(group) * 3_000)
            };
            let groups = (0..6).map(|group| GroupWrite {
                group: GroupId(group),
                clear: false,
                entries: entries.clone(),
                compact_below: next
                    .checked_sub(RETAINED_TICKS)
                    .filter(|_| compacts(group))
                    .map(u64::from),
                state: vec![7; 30],
                forgets_loss: false,
            });
            self.store
                .submit(Job::WriteLog(LogWrite { node_state: None, groups: groups.collect() }));
            self.written.lock().recv().unwrap();
            waits.extend(due.map(|tick| (start + LOG_TICK * tick).elapsed()));
        }
        waits
    }

    fn look_up(&self, start: Instant, time: Duration) -> Vec<Duration> {
        let partitions = (0..6).map(PartitionId).cycle().take_while(|_| start.elapsed() < time);
        partitions
            .inspect(|_| sleep(LOG_TICK))
            .map(|partition| self.look_up_new_id(partition).0)
            .collect()
    }
}

fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}

fn each_partition(books: &mut [Books], work: impl Fn(&mut Books, PartitionId) + Sync) {
    thread::scope(|scope| {
        for (books, partition) in books.iter_mut().zip(PLACEMENT.all()) {
            let work = &work;
            scope.spawn(move || work(books, partition));
        }
    });
}

/// Archives `batches` batches on each node, and waits for a checkpoint and for the index.
fn fill(
    books: &mut [Books],
    nodes: &[Arc<Node>],
    batches: u64,
    batch: impl Fn(&mut Books) -> ArchiveBatch + Sync,
) {
    each_partition(books, |books, partition| {
        for batch in (0..batches).map(|_| batch(books)) {
            nodes.iter().for_each(|node| node.archive(partition, &batch));
        }
    });
    for (node, partition) in
        nodes.iter().flat_map(|node| PLACEMENT.all().map(move |partition| (node, partition)))
    {
        while node.look_up_new_id(partition).1 == LookupResult::Unreadable {
            sleep(ARCHIVE_TICK);
        }
    }
}

fn settle(
    books: &mut Books,
    partition: PartitionId,
    nodes: &[Arc<Node>],
    start: Instant,
    time: Duration,
) {
    for tick in 0..time.div_duration_f64(ARCHIVE_TICK) as u32 {
        sleep_until(start + ARCHIVE_TICK * tick);
        let batch = books.settle(20).0;
        for (node, number) in nodes.iter().zip(0..) {
            node.archive(partition, &batch);
            let turn = u32::from(partition.0) * CHECKPOINT_GAP_SECONDS * 333 + number * 700;
            if tick % (6 * CHECKPOINT_GAP_SECONDS * 333) == turn {
                node.store.submit(books.checkpoint(u64::from(tick) + 1_000_000));
            }
        }
    }
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|part| times[((times.len() - 1) as f64 * part) as usize]);
    println!("{what}: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, max {max:.2?}");
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    println!("{what}: {:.1?}", start.elapsed());
    result
}

fn rejoin(dir: &Path, number: usize, source: &Arc<Node>) {
    let node = Node::open(dir, number, Arc::downgrade(source));
    PLACEMENT.all().for_each(|partition| {
        node.store.submit(Job::Fetch {
            partition,
            from: NodeId(1),
            may_defer_history: false,
            replayed: Default::default(),
        })
    });
    timed("a rejoin", || node.stored.lock().iter().take(6).count());
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let number = |place: usize| arguments.get(place).and_then(|text| text.parse::<u64>().ok());
    let [counting_ids, rejoining] =
        ["counting", "rejoin"].map(|flag| arguments.contains(&flag.into()));
    let (millions, time) = (number(1).unwrap_or(6), Duration::from_secs(number(2).unwrap_or(60)));
    let folder = tempfile::tempdir().unwrap();
    let (dir, live) = (folder.path(), if rejoining { 3 } else { 6 });
    let nodes: Vec<_> = (0..live).map(|number| Node::open(dir, number, Weak::new())).collect();
    let mut books: Vec<_> = PLACEMENT.all().map(Books::new).collect();
    books.iter_mut().for_each(|books| books.counting_ids = counting_ids);

    timed("opening accounts", || fill(&mut books, &nodes, 1_000, |books| books.open(5_000)));
    timed("earlier transfers", || {
        fill(&mut books, &nodes, millions * 100, |books| books.settle(1_667).0)
    });
    timed("first checkpoints", || {
        nodes.iter().for_each(|node| {
            books.iter().for_each(|books| node.store.submit(books.checkpoint(999_999)))
        });
        nodes.iter().for_each(|node| node.stored.lock().iter().take(6).for_each(drop));
    });
    sleep(Duration::from_secs(3));

    let start = Instant::now();
    thread::scope(|scope| {
        let logs =
            Vec::from_iter(nodes.iter().map(|node| scope.spawn(move || node.log(start, time))));
        let lookups =
            Vec::from_iter(nodes.iter().map(|node| scope.spawn(move || node.look_up(start, time))));
        for (number, source) in (live..6).zip(&nodes) {
            scope.spawn(move || rejoin(dir, number, source));
        }
        each_partition(&mut books, |books, partition| {
            settle(books, partition, &nodes, start, time)
        });
        report("wait for the log", logs.into_iter().flat_map(|log| log.join().unwrap()).collect());
        report("lookup", lookups.into_iter().flat_map(|lookup| lookup.join().unwrap()).collect());
    });
    drop(nodes);
    timed("a restart", || Node::open(dir, 0, Weak::new()));
    std::process::Command::new("sh").arg("-c").arg("du -sm 0/*").current_dir(dir).status().unwrap();
}
