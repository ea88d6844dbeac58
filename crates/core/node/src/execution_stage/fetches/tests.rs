use ledger::{
    Advance, ArchiveBatch, ArchiveOffset, CallRef, Command, Entry, Epoch, Executor, Partition,
    Placement, Request, Timestamp, Transfer, TransferId,
};
use replication::{Location, LogId, Replicator, Site, Start, Topology};

use super::*;
use crate::handover::{Committed, News, Positions};
use crate::{Config, Effect, ReplicationStage, Scope, Time, ToExecution, Tuning, entry, group};

const ME: NodeId = NodeId(1);
const PARTITION: PartitionId = PartitionId(0);
const OTHER: PartitionId = PartitionId(1);
const EPOCHS: usize = 8;

fn placement() -> Placement {
    Placement { key: [0; 16], partitions: 2.try_into().unwrap() }
}

/// Both partitions' logs. Each epoch declines some transfers, which leaves records.
struct History {
    logs: [Vec<Entry>; 2],
    /// For each epoch, where the records end that are stable in `PARTITION` once it has finished.
    stable_ends: Vec<ArchiveOffset>,
}

impl History {
    fn new() -> Self {
        let window = Tuning::default().dedup_window;
        let mut executors = [PARTITION, OTHER]
            .map(|id| Executor::new(Partition::with_dedup_window(id, placement(), window)));
        let mut accounts = (1..).map(|number: u64| number.try_into().unwrap());
        let debit = accounts.find(|&it| placement().of_account(it) == PARTITION).unwrap();
        let credit = accounts.next().unwrap();
        let command = |id| {
            let transfer = Transfer::new(TransferId(id), debit, credit, 1.try_into().unwrap());
            let (origin, absent_below) = (CallRef(0), ArchiveOffset(0));
            Command::Transfer(Request { transfer: transfer.unwrap(), origin, absent_below })
        };
        let (mut logs, mut ends, mut stable_ends) =
            ([vec![], vec![]], vec![ArchiveOffset(0)], vec![ArchiveOffset(0)]);
        for number in 1..=EPOCHS as u128 {
            let commands = [(16 * number..16 * (number + 1)).map(command).collect(), Vec::new()];
            for ((executor, log), commands) in executors.iter_mut().zip(&mut logs).zip(commands) {
                let last = executor.partition().epoch();
                let receipts = Vec::from_iter(executor.receipt(last));
                let entry = Entry { epoch: last.next(), commands, receipts, ..Entry::default() };
                executor.commit(entry.clone()).unwrap();
                log.push(entry);
            }
            while executors.iter().any(|it| it.partition().epoch() < it.logged()) {
                for executor in &mut executors {
                    while executor.advance(&mut Vec::new()).unwrap() != Advance::Blocked {}
                }
                Executor::share_messages(&mut executors);
            }
            ends.push(executors[0].partition().archive_end());
            stable_ends.push(ends[executors[0].stable().0 as usize]);
        }
        Self { logs, stable_ends }
    }

    fn entries(&self, partition: PartitionId, range: std::ops::Range<usize>) -> Vec<News> {
        let committed = |at: usize| Committed {
            position: LogId { term: 1, index: 2 + at as u64 },
            payload: entry::encode(&self.logs[partition.index()][at]),
            applied: None,
        };
        range.map(|at| News::Committed(group(partition), committed(at))).collect()
    }
}

/// An execution stage whose batches the test makes. No time passes, so no tick flushes its records.
struct Stage {
    stage: ExecutionStage,
    replicator: Replicator,
    archive: ArchiveBatch,
}

impl Stage {
    fn new() -> Self {
        let sites = Site::BOTH.into_iter().flat_map(|site| [Location::Site(site); 3]);
        let names = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"].map(String::from);
        let machines = names.into_iter().zip(sites.chain([Location::Witness])).collect();
        let (topology, tuning) = (Topology::new(machines, 2).unwrap(), Tuning::default());
        let replicator = || {
            let (start, tuning) =
                (Start { incarnation: 1, unix_ms: 1 }, tuning.replication.clone());
            let (log, applied) = Default::default();
            Replicator::start(ME, topology.clone(), tuning, start, log, applied, Time::ZERO)
        };
        let (_, first) = ReplicationStage::new(replicator(), tuning.clone(), Time::ZERO);
        let config = Config {
            me: ME,
            ledger_id: 1,
            placement: placement(),
            continues: None,
            begins_with_two_person: false,
            awaited_followers: Vec::new(),
            tuning: tuning.clone(),
        };
        let run_chores = |chores: Vec<_>| chores.into_iter().map(crate::Chore::run).collect();
        let in_turn = crate::RunSideBySide { try_alone: |_| false, run_chores };
        let stage = ExecutionStage::new(config, 1, Vec::new(), first, in_turn, Time::ZERO);
        let mut stage = Self { stage, replicator: replicator(), archive: ArchiveBatch::default() };
        stage.poll();
        stage
    }

    fn take(&mut self, items: Vec<News>, is_all_handed_over: bool) {
        let positions = Positions::of(&self.replicator).into_iter();
        let batch = ToExecution {
            made_at: Time::ZERO,
            view: crate::handover::View::of(&self.replicator, Default::default()).into(),
            peers: crate::handover::PeerView::of(&self.replicator).into(),
            positions: positions.map(|it| Positions { is_all_handed_over, ..it }).collect(),
            items,
        };
        self.stage.take(Time::ZERO, batch);
    }

    /// If the disk is told to fetch, it checks that the disk has been given just the records that the job names.
    fn poll(&mut self) -> Option<Replayed> {
        let mut effects = Vec::new();
        self.stage.poll(Time::ZERO, Timestamp(1), Scope::Full, &mut effects);
        for effect in effects {
            match effect {
                Effect::Halt(_, why) => panic!("it halts: {why:?}"),
                Effect::Disk(job) => match job {
                    Job::Archive(PARTITION, batch) => {
                        assert_eq!(batch.start, self.archive.end(), "a gap or an overlap");
                        self.archive.bytes.extend(&batch.bytes);
                    }
                    Job::Fetch { replayed, .. } => {
                        assert_eq!(replayed.archive_end, self.archive.end());
                        return Some(replayed);
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        None
    }

    fn executor(&mut self, partition: PartitionId) -> &mut Executor {
        self.stage.replicas.get_mut(&partition).unwrap().executor_mut()
    }
}

fn fetch() -> Vec<News> {
    vec![News::Fetch { partition: PARTITION, from: NodeId(2), may_defer_history: false }]
}

/// The last entry has no receipt, and the other partition's log is empty.
#[test]
fn a_fetch_waits_for_the_replay_and_follows_all_its_stable_records() {
    let (history, mut stage) = (History::new(), Stage::new());
    stage.take(fetch(), false);
    assert!(stage.poll().is_none(), "it fetches before the log has been handed over");
    stage.take(history.entries(PARTITION, 0..EPOCHS / 2), false);
    assert!(stage.poll().is_none(), "it fetches in the middle of the log");
    stage.take(history.entries(PARTITION, EPOCHS / 2..EPOCHS), true);
    let replayed = stage.poll().expect("it fetches");
    assert_eq!(replayed.epoch, Epoch(EPOCHS as u64 - 1));
    assert!(replayed.archive_end > ArchiveOffset(0));
    assert_eq!(replayed.archive_end, history.stable_ends[EPOCHS - 1]);
}

/// All its entries are with the executor, which cannot finish them in one poll.
#[test]
fn a_fetch_waits_for_a_replay_that_is_under_way() {
    let (history, mut stage) = (History::new(), Stage::new());
    stage.stage.config.tuning.bounds.execute_weight = 1;
    stage.take(history.entries(PARTITION, 0..EPOCHS), true);
    stage.take(fetch(), true);
    assert!(stage.poll().is_none(), "it fetches while the replay is under way");
    let replayed = (0..EPOCHS).find_map(|_| stage.poll()).expect("it fetches");
    assert_eq!(replayed.archive_end, history.stable_ends[EPOCHS - 1]);
}

/// The other partition's replica is on another machine, and sends no more than its requests for the last epoch.
#[test]
fn a_fetch_follows_the_stable_records_although_the_replay_ends_in_the_middle_of_an_epoch() {
    let (history, mut stage) = (History::new(), Stage::new());
    stage.take(history.entries(PARTITION, 0..EPOCHS), true);
    stage.poll();
    let window = Tuning::default().dedup_window;
    let mut other = Executor::new(Partition::with_dedup_window(OTHER, placement(), window));
    history.logs[1].iter().for_each(|entry| other.commit(entry.clone()).unwrap());
    while other.advance(&mut Vec::new()).unwrap() != Advance::Blocked {}
    let step = stage.executor(PARTITION).awaited(OTHER).unwrap();
    let requests = other.message(PARTITION, step).unwrap().clone();
    stage.executor(PARTITION).receive(OTHER, step, requests);

    stage.take(fetch(), true);
    let replayed = stage.poll().expect("it fetches");
    assert!(!stage.executor(PARTITION).is_between_epochs());
    assert_eq!(replayed.archive_end, history.stable_ends[EPOCHS - 1]);
}
