//! Old segments leave the disk for two object stores, and no answer changes.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use ledger::{
    ArchiveOffset, CallRef, FeedCursor, FeedItem, FeedRequest, Line, Proof, Rest, Rules, Scan,
    ScanResult, StatementCursor, StatementRequest, StepKey, Upgrade, Uploaded, Watermark,
};
use meridian_store::{Error, offline};
use node::disk::{ArchiveRead, Done, Job, Lookup, LookupResult};
use node::offloading::{Outcome, Step};
use objects::{Backend, Deadlines, Key, Location, SEGMENT_LEN, Stores};
use replication::NodeId;
use replication::disk::Fallbacks;
use rustix::fs::{CWD, Mode, mkfifoat};
use service::{Caller, ReplicaCheck};
use tempfile::TempDir;

use crate::backfill::let_it_backfill;
use crate::books::{Books, PLACEMENT, Settled};
use crate::machine::{
    Machine, PARTITION, PATIENCE, entries, files_in, flip, identity, open_books, wait_until,
};

const LEDGER: u128 = 1;
const WATERMARK: &str = "archive/0/watermark";

/// Two replicas whose checkpoint 10 covers two whole segments and a little more, and two empty stores.
struct Sites {
    machine: Machine,
    peer: Machine,
    books: Books,
    /// Some of the decisions, oldest first, with all that are near a segment's edge.
    decisions: Vec<Settled>,
    stores: TempDir,
}

/// A replica with a little over this many segments, and no checkpoint.
fn replica(segments: u64, counting_ids: bool) -> (Machine, Books, Vec<Settled>) {
    let (machine, (mut books, opened)) = (Machine::founder(&[PARTITION]), open_books());
    books.counting_ids = counting_ids;
    machine.submit(Job::Archive(PARTITION, opened.into()));
    let mut decisions = Vec::new();
    while books.ledger.archive_end().0 < segments * SEGMENT_LEN + (1 << 20) {
        let settled = machine.settle(&mut books, 1_000).into_iter().enumerate();
        let kept =
            settled.filter(|(place, (_, at))| *place == 0 || (at.0 + 9_000) % SEGMENT_LEN < 18_000);
        decisions.extend(kept.map(|(_, it)| it));
    }
    (machine, books, decisions)
}

fn segment(machine: &Machine, number: u64) -> PathBuf {
    machine.path(&format!("archive/0/{number:012}.packed"))
}

fn share_stores(machine: &Machine, peer: &mut Machine) {
    peer.stores = machine.stores.clone();
    peer.crash();
    peer.start();
}

impl Sites {
    fn new() -> Self {
        let ((machine, books, decisions), (peer, ..)) = (replica(2, false), replica(2, false));
        [&machine, &peer].into_iter().for_each(|it| it.checkpoint(&books, 10));
        let mut sites = Self { machine, peer, books, decisions, stores: TempDir::new().unwrap() };
        ["a", "b"].into_iter().for_each(|it| fs::create_dir(sites.folder(it)).unwrap());
        sites.give_stores();
        sites
    }

    /// Both segments have been uploaded, and the first has been deleted.
    fn offloaded() -> Self {
        let sites = Self::new();
        sites.offload(&sites.upload_both()).unwrap();
        assert!(!segment(&sites.machine, 0).exists());
        sites.machine.expect_archive_end(sites.books.ledger.archive_end());
        sites
    }

    fn folder(&self, name: &str) -> PathBuf {
        self.stores.path().join(name)
    }

    fn objects(&self, store: &str) -> Vec<PathBuf> {
        files_in(&self.folder(store)).into_iter().filter(|it| !it.ends_with("label")).collect()
    }

    fn give_stores(&mut self) {
        let backends =
            ["a", "b"].map(|it| Backend::open(it, Location::Folder(self.folder(it))).unwrap());
        let deadlines = Deadlines { hedge: PATIENCE, read: PATIENCE, bulk: PATIENCE };
        let stores = Stores::new(backends.into(), Key::derive(&PLACEMENT.key), deadlines);
        self.machine.stores = Some(stores.unwrap().into());
        share_stores(&self.machine, &mut self.peer);
        self.machine.crash();
        self.start();
    }

    /// Starts the machine, and returns whether it has kept its checkpoint.
    fn start(&mut self) -> bool {
        let stored = self.machine.start();
        self.machine.connect_to(&self.peer);
        !stored.checkpoints.is_empty()
    }

    fn while_unmounted(&mut self, work: impl FnOnce(&mut Self)) {
        let away = self.stores.path().with_extension("away");
        fs::rename(self.stores.path(), &away).unwrap();
        work(self);
        fs::rename(away, self.stores.path()).unwrap();
    }

    /// Opening a pipe that has no writer blocks in the kernel, as a dead NFS mount does.
    fn replace_objects_with_pipes(&self) -> Vec<PathBuf> {
        let pipes = [self.objects("a"), self.objects("b")].concat();
        pipes.iter().for_each(|pipe| fs::remove_file(pipe).unwrap());
        // A child process would hold the other tests' locks on their directories until it had started.
        pipes.iter().for_each(|pipe| mkfifoat(CWD, pipe, Mode::RUSR | Mode::WUSR).unwrap());
        pipes
    }

    fn upload(&self, logged: &Watermark, ledger: u128) -> Result<Watermark, String> {
        let (after, mut raised) = (logged.clone(), logged.clone());
        match self.take(Step::Upload { partition: PARTITION, after, ledger, peer: NodeId(2) }) {
            Outcome::Uploaded(_, uploaded) => raised.raise(uploaded?),
            other => panic!("{other:?}"),
        }
        Ok(raised)
    }

    fn take(&self, step: Step) -> Outcome {
        self.machine.submit(Job::Offload(step));
        loop {
            match self.machine.next().unwrap() {
                Done::Offloaded(Outcome::NeedsCheckpoint(_)) => {}
                Done::Offloaded(outcome) => return outcome,
                other => panic!("{other:?}"),
            }
        }
    }

    /// The second is uploaded as after a recovery, by another ledger.
    fn upload_both(&self) -> Watermark {
        let first = self.upload(&Watermark::default(), LEDGER).unwrap();
        self.upload(&first, 2).unwrap()
    }

    fn offload(&self, logged: &Watermark) -> Result<(), String> {
        match self.take(Step::Delete(PARTITION, logged.clone())) {
            Outcome::Deleted(.., deleted) => deleted,
            other => panic!("{other:?}"),
        }
    }

    fn first_page_of_feed(&self) -> Job {
        self.page_of_feed(FeedCursor::default(), 1)
    }

    fn page_of_feed(&self, after: FeedCursor, share: u16) -> Job {
        let (member, completed) = (1.try_into().unwrap(), Default::default());
        let request = FeedRequest { member, after, completed, room: share, share };
        scan_job(Scan::Feed(self.books.ledger.plan_feed(request).unwrap()))
    }

    fn statement(&self, from: Option<StatementCursor>, limit: u16) -> Job {
        let (account, (period, span)) = (self.decisions[0].0.transfer.debit, Default::default());
        let request = StatementRequest { account, period, span, from, limit };
        scan_job(Scan::Statement(self.books.ledger.plan_statement(request).unwrap()))
    }

    fn scan(&self, job: Job) -> Option<ScanResult> {
        let Done::ArchiveRead(done) = self.machine.run(job) else { panic!("another job was done") };
        done[0].result().cloned()
    }

    /// Reads as many pages as it takes, because those of old records may be cut short.
    fn read_feed(&self, len: u16) -> Vec<FeedItem> {
        let (mut items, mut cursor) = (Vec::new(), FeedCursor::default());
        while items.len() < len.into() {
            let job = self.page_of_feed(cursor, len - items.len() as u16);
            let Some(ScanResult::Feed(page)) = self.scan(job) else { panic!("there is no page") };
            assert!(!page.items.is_empty() && page.complete_through.is_none());
            page.items.iter().for_each(|item| cursor.pass(item));
            items.extend(page.items);
        }
        items
    }

    fn read_statement(&self, len: u16) -> Vec<Line> {
        let (mut lines, mut from) = (Vec::new(), None);
        while lines.len() < len.into() {
            let job = self.statement(from, len - lines.len() as u16);
            let Some(ScanResult::Statement(page)) = self.scan(job) else {
                panic!("there is no page")
            };
            lines.extend(page.lines);
            let Rest::From(next) = page.rest else { break };
            from = Some(next);
        }
        lines
    }

    fn look_up_oldest(&self) -> LookupResult {
        self.machine.look_up([self.decisions[0].0.transfer.id]).remove(0)
    }

    fn decisions_from(&self, offset: ArchiveOffset) -> &[Settled] {
        &self.decisions[self.decisions.partition_point(|(_, at)| *at < offset)..]
    }

    fn verify(&self) -> ReplicaCheck {
        let proof = Proof::begin(self.books.ledger.image(), || {});
        self.machine.store().check(proof, u64::MAX, &mut |_, _| Ok(()))
    }

    /// The whole archive, read as a backup reads it.
    fn back_up(&self) -> Option<Vec<u8>> {
        let (mut bytes, end) = (Vec::new(), self.books.ledger.archive_end());
        while let from = ArchiveOffset(bytes.len() as u64)
            && from < end
        {
            let records = self.machine.store().records(PARTITION, from..end)?;
            assert!(!records.is_empty(), "a backup would report damage at {from:?}");
            bytes.extend(records);
        }
        Some(bytes)
    }
}

#[track_caller]
fn assert_deferred<T>(result: Result<T, String>, words: &str) {
    let reason = result.err().expect("the step should have been put off");
    assert!(reason.contains(words), "{reason}");
}

fn scan_job(scan: Scan) -> Job {
    let read = ArchiveRead {
        partition: PARTITION,
        origin: CallRef(0),
        member: scan.member(),
        live: false,
    };
    Job::ReadArchive(vec![(read, scan).into()])
}

#[test]
fn lookups_scans_verify_and_backups_give_the_same_results_from_the_stores() {
    let mut sites = Sites::new();
    let results = |sites: &Sites| {
        sites.machine.expect_to_recall(&sites.decisions);
        let evidence = format!("{:?}", sites.verify().evidence.unwrap());
        (sites.read_feed(1_000), sites.read_statement(4_000), evidence, sites.back_up().unwrap())
    };
    let before = results(&sites);
    sites.offload(&sites.upload_both()).unwrap();
    assert!(!segment(&sites.machine, 0).exists());
    assert!(results(&sites) == before);

    sites.machine.crash();
    offline::verify_checkpoints(&sites.machine.path("")).unwrap();
    flip(&sites.objects("a")[0], 5_000);
    fs::remove_file(&sites.objects("b")[1]).unwrap();
    assert!(sites.start());
    assert!(results(&sites) == before);
}

#[test]
fn without_the_stores_a_node_starts_and_old_records_are_unreadable_but_not_damaged() {
    let mut sites = Sites::offloaded();
    let connections = sites.machine.wire.connections();
    sites.while_unmounted(|sites| {
        sites.machine.crash();
        assert!(sites.start());
        sites.machine.expect_archive_end(sites.books.ledger.archive_end());
        assert_eq!(sites.look_up_oldest(), LookupResult::Unreachable);
        assert!(sites.scan(sites.first_page_of_feed()).is_none());
        assert!(sites.back_up().is_none());
        let check = sites.verify();
        assert!(check.damage.is_empty() && check.evidence.is_none());
        assert!(check.error.unwrap().contains("is it mounted?"));
        drop(fs::remove_file(sites.machine.path("scrub")));
        for _ in 0..2 {
            wait_until("the scrub takes a step", || {
                fs::remove_file(sites.machine.path("scrub")).is_ok()
            });
        }
    });
    assert_eq!(sites.machine.wire.connections(), connections, "it asked a peer for a repair");
    sites.machine.expect_to_recall(&sites.decisions);
}

#[test]
fn stores_that_hang_delay_only_the_reads_of_old_records() {
    const CALLS: u64 = 100;
    let mut sites = Sites::new();
    let watermark = sites.upload_both();
    sites.offload(&watermark).unwrap();
    sites.machine.expect_archive_end(sites.books.ledger.archive_end());
    let pipes = sites.replace_objects_with_pipes();
    for token in 0..CALLS {
        let (key, caller) = (StepKey::first(sites.decisions[0].0.transfer.id), Caller::Operator);
        sites.machine.submit(Job::LookUp(vec![Lookup {
            partition: PARTITION,
            key,
            caller,
            token,
        }]));
        sites.machine.submit(sites.first_page_of_feed());
    }

    sites.machine.expect_to_recall(sites.decisions_from(watermark.offset()));
    let later = sites.machine.settle(&mut sites.books, 1_000);
    sites.machine.checkpoint(&sites.books, 20);
    sites.machine.expect_to_recall(&later);
    sites.machine.expect_archive_end(sites.books.ledger.archive_end());
    assert!(sites.scan(sites.statement(None, 10)).is_some());

    let open = |pipe| File::options().read(true).write(true).open(pipe).unwrap();
    let _writers: Vec<_> = pipes.iter().map(open).collect();
    for _ in 0..2 * CALLS {
        match sites.machine.next().unwrap() {
            Done::LookedUp(done) => assert_eq!(done[0].1, LookupResult::Unreachable),
            Done::ArchiveRead(done) => assert!(done[0].result().is_none()),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_flood_of_old_lookups_does_not_wait_for_stores_that_hang() {
    let sites = Sites::offloaded();
    let pipes = sites.replace_objects_with_pipes();
    let (key, caller) = (StepKey::first(sites.decisions[0].0.transfer.id), Caller::Operator);
    let flood = (0..2_000).map(|token| Lookup { partition: PARTITION, key, caller, token });
    let (began, mut refused) = (Instant::now(), 0);
    sites.machine.submit(Job::LookUp(flood.collect()));
    while refused < 1_700 {
        let Ok(Done::LookedUp(done)) = sites.machine.next() else { break };
        assert!(done.iter().all(|(_, result)| *result == LookupResult::Unreachable));
        refused += done.len();
    }
    let open = |pipe| File::options().read(true).write(true).open(pipe).unwrap();
    let _writers: Vec<_> = pipes.iter().map(open).collect();
    // A read that began after the writers had gone would block for ever, and so would the store's end.
    pipes.iter().for_each(|pipe| fs::remove_file(pipe).unwrap());
    assert!(refused >= 1_700 && began.elapsed() < PATIENCE / 2, "they waited for a deadline");
}

#[test]
fn a_lost_index_calls_no_id_new_until_it_has_been_rebuilt_from_the_stores() {
    let mut sites = Sites::offloaded();
    sites.machine.crash();
    fs::remove_dir_all(sites.machine.path("index")).unwrap();
    sites.while_unmounted(|sites| {
        assert!(sites.start());
        assert_eq!(sites.look_up_oldest(), LookupResult::Unreadable);
        let inspected = sites.take(Step::Inspect(Vec::new()));
        assert!(matches!(inspected, Outcome::Inspected(it) if it.unindexed_bytes > SEGMENT_LEN));
    });
    sites.machine.expect_to_recall(&sites.decisions);
    sites.machine.expect_archive_end(sites.books.ledger.archive_end());
}

#[test]
fn only_a_segment_that_is_intact_and_that_both_sites_have_checkpointed_is_uploaded() {
    let (sites, none) = (Sites::new(), Watermark::default());
    let (mut stranger, mut other_books, _) = replica(1, true);
    let last = Arc::new(other_books.settle(200).0);
    stranger.submit(Job::Archive(PARTITION, last.clone()));
    stranger.expect_archive_end(last.end());
    share_stores(&sites.machine, &mut stranger);
    // The restart has taken its unfinished block, which a node's replay makes again.
    stranger.submit(Job::Archive(PARTITION, last));
    stranger.settle(&mut other_books, 1);
    sites.machine.connect_to(&stranger);
    assert_deferred(sites.upload(&none, LEDGER), "checkpoint of the peer");
    stranger.checkpoint(&other_books, 10);
    assert_deferred(sites.upload(&none, LEDGER), "differs");

    // That peer cannot repair this. The byte belongs to a record that runs on into the next segment.
    sites.machine.flip_in_archive(SEGMENT_LEN - 1);
    assert_deferred(sites.upload(&none, LEDGER), "repaired");
    assert!(sites.objects("a").is_empty());

    sites.machine.connect_to(&sites.peer);
    wait_until("the segment is repaired", || sites.upload(&none, LEDGER).is_ok());
    assert_deferred(sites.upload(&sites.upload_both(), LEDGER), "no checkpoint here");
}

#[test]
fn a_segment_stays_while_a_store_lacks_it() {
    let sites = Sites::new();
    let watermark = sites.upload_both();
    fs::remove_file(&sites.objects("b")[0]).unwrap();
    assert_deferred(sites.offload(&watermark), "store b lacks");
    assert!(segment(&sites.machine, 0).exists() && !sites.machine.path(WATERMARK).exists());
}

/// Both segments have been uploaded, and the machine's only checkpoint is from near the archive's start.
fn sites_with_an_early_checkpoint() -> (Sites, Watermark) {
    let mut sites = Sites::new();
    let watermark = sites.upload_both();
    let (machine, mut books, _) = Machine::with_history(1_000);
    while books.ledger.archive_end() < sites.books.ledger.archive_end() {
        machine.settle(&mut books, 1_000);
    }
    machine.expect_archive_end(books.ledger.archive_end());
    sites.machine = machine;
    (sites, watermark)
}

/// A whole image takes minutes if there are many accounts, and the disk would outgrow its limit meanwhile.
#[test]
fn an_increment_lets_a_segment_go_and_damage_to_it_costs_no_record() {
    let (mut sites, watermark) = sites_with_an_early_checkpoint();
    sites.machine.checkpoint(&sites.books, 20);
    sites.machine.log([entries(0, 12..30, 7)]);
    sites.give_stores();
    let increment = sites.machine.path("checkpoints/0.1");
    sites.machine.expect_archive_end(sites.books.ledger.archive_end());
    sites.offload(&watermark).unwrap();
    assert!(increment.exists() && !segment(&sites.machine, 0).exists());
    sites.machine.crash();
    assert!(sites.start());
    sites.machine.expect_to_recall(&sites.decisions);

    sites.machine.crash();
    flip(&increment, 200);
    assert!(offline::verify_checkpoints(&sites.machine.path("")).is_err());
    assert!(!sites.start(), "it kept a checkpoint whose later records it has deleted");
    let log = sites.machine.restart().log;
    assert_eq!((log.groups[0].entries.len(), &log.groups[0].state[..]), (18, &[7][..]));
    assert!(!log.bootstrap);
    assert_eq!(sites.look_up_oldest(), LookupResult::AbsentBelow(ArchiveOffset(0)));
    assert!(sites.machine.fetch().is_some());
    sites.machine.expect_to_recall(&sites.decisions);
}

/// The log reaches that far back while a peer is down. This disk alone can then outlast a damaged increment.
#[test]
fn a_segment_stays_while_the_log_could_replay_it_from_a_lower_file_of_the_checkpoint() {
    let (mut sites, watermark) = sites_with_an_early_checkpoint();
    sites.machine.checkpoint(&sites.books, 20);
    sites.machine.log([entries(0, 11..30, 1)]);
    sites.give_stores();
    sites.machine.expect_archive_end(sites.books.ledger.archive_end());
    let deletion = sites.offload(&watermark);

    sites.machine.crash();
    flip(&sites.machine.path("checkpoints/0.1"), 200);
    assert!(sites.start(), "it has lost the checkpoint that its log continues");
    assert_deferred(deletion, "another replica");
    sites.machine.crash();
    offline::verify_checkpoints(&sites.machine.path("")).unwrap();
    assert_eq!(offline::read(&sites.machine.path("")).unwrap().log.groups[0].entries.len(), 19);
}

#[test]
fn a_segment_stays_while_the_disk_could_go_back_to_an_earlier_checkpoint() {
    let (mut sites, watermark) = sites_with_an_early_checkpoint();
    sites.give_stores();
    assert_deferred(sites.offload(&watermark), "no checkpoint here");
    assert!(segment(&sites.machine, 0).exists());
    assert!(sites.machine.fetch().is_some());
    wait_until("a checkpoint lets the deletion through", || sites.offload(&watermark).is_ok());

    sites.machine = Machine::with_history(1_000).0;
    sites.give_stores();
    let keep = |outage, are_needed| Job::KeepFallbacks(Fallbacks { outage, are_needed }.into());
    sites.machine.log([entries(0, 2..30, 1)]);
    sites.machine.submit(keep(5, true));
    sites.peer.checkpoint(&sites.books, 5_000);
    assert!(sites.machine.fetch().is_some());
    assert_deferred(sites.offload(&watermark), "fallback");
    assert!(segment(&sites.machine, 0).exists());
    sites.machine.submit(keep(6, false));
    wait_until("the fallback is gone", || sites.offload(&watermark).is_ok());
}

#[test]
fn a_start_finishes_a_deletion_that_a_crash_interrupted() {
    let mut sites = Sites::offloaded();
    sites.machine.crash();
    fs::copy(segment(&sites.peer, 0), segment(&sites.machine, 0)).unwrap();
    fs::write(sites.machine.path(WATERMARK).with_extension("draft"), "torn").unwrap();
    assert!(sites.start());
    assert!(!segment(&sites.machine, 0).exists());
    sites.machine.expect_to_recall(&sites.decisions);
}

#[test]
fn a_replica_that_loses_its_watermark_or_its_checkpoint_copies_the_partition_again() {
    let mut sites = Sites::new();
    let watermark = sites.upload_both();
    let mishaps: [fn(&Machine); 4] = [
        |it| flip(&it.path(WATERMARK), 12),
        |it| fs::remove_file(it.path(WATERMARK)).unwrap(),
        |it| fs::remove_file(segment(it, 1)).unwrap(),
        |it| flip(&it.path("checkpoints/0"), 200),
    ];
    for mishap in mishaps {
        sites.offload(&watermark).unwrap();
        sites.machine.crash();
        mishap(&sites.machine);
        assert!(offline::verify_checkpoints(&sites.machine.path("")).is_err());
        assert!(!sites.start());
        assert_eq!(sites.look_up_oldest(), LookupResult::AbsentBelow(ArchiveOffset(0)));
        assert!(sites.machine.fetch().is_some());
        sites.machine.expect_to_recall(&sites.decisions);
    }
}

/// A start looks only at the newest segments. If the deleted ones passed for damage, their repair would
/// fill the disk.
#[test]
fn a_lost_watermark_is_noticed_however_many_segments_are_local() {
    let mut sites = Sites::new();
    let watermark = sites.upload_both();
    sites.offload(&watermark).unwrap();
    let upgrade = Upgrade::of_new_ledger(Rules::OBJECT_STORAGE);
    let uploaded = Uploaded::new(LEDGER, ArchiveOffset(0), watermark.offset());
    sites.books.execute(vec![ledger::Command::Upgrade(upgrade.into())]);
    sites.books.execute(vec![ledger::Command::Uploaded(uploaded.into())]);
    while sites.books.ledger.archive_end().0 < 18 * SEGMENT_LEN {
        sites.machine.settle(&mut sites.books, 10_000);
    }
    sites.machine.checkpoint(&sites.books, 20);
    sites.machine.crash();
    fs::remove_file(sites.machine.path(WATERMARK)).unwrap();
    assert!(!sites.start());
}

#[test]
fn an_empty_disk_copies_the_index_and_no_segment_that_the_stores_have() {
    let (sites, mut newcomer) = (Sites::offloaded(), Machine::blank());
    newcomer.stores = sites.machine.stores.clone();
    newcomer.start();
    newcomer.connect_to(&sites.machine);
    newcomer.submit(Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    });
    let_it_backfill(&newcomer);
    assert!(newcomer.wire.take_count() < SEGMENT_LEN && !segment(&newcomer, 0).exists());
    assert_eq!(newcomer.restart().checkpoints.len(), 1);
    newcomer.expect_to_recall(&sites.decisions);
}

/// Has fetched the checkpoint and left out what the stores have. Its backfill finds no peer.
fn newcomer_with_a_gap(sites: &Sites) -> Machine {
    let mut newcomer = Machine::blank();
    newcomer.stores = sites.machine.stores.clone();
    newcomer.start();
    newcomer.connect_to(&sites.machine);
    newcomer.wire.hide_sources(true);
    let fetch = Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    };
    assert!(matches!(newcomer.run(fetch), Done::MissingHistory(_, 1..)));
    assert!(matches!(newcomer.next(), Ok(Done::Fetched(_))));
    newcomer
}

/// A recovery takes it for a whole copy, and leaves it its fallbacks until the other site has caught up.
#[test]
fn a_fallback_keeps_a_gap_open_only_while_its_site_may_lack_commits() {
    let (sites, mut survivor) = (Sites::offloaded(), Machine::blank());
    survivor.stores = sites.machine.stores.clone();
    survivor.start();
    survivor.connect_to(&sites.machine);
    survivor.wire.hide_sources(true);
    let keep = |are_needed| Job::KeepFallbacks(Fallbacks { outage: 5, are_needed }.into());
    let fallbacks = || offline::read_fallbacks(&survivor.path("")).unwrap().len();
    survivor.log([entries(0, 2..30, 1)]);
    survivor.submit(keep(true));
    let fetch = Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    };
    assert!(matches!(survivor.run(fetch), Done::MissingHistory(_, 1..)));
    assert!(matches!(survivor.next(), Ok(Done::Fetched(_))));
    assert_eq!(fallbacks(), 1);

    survivor.submit(keep(false));
    assert!(matches!(survivor.next(), Ok(Done::MissingHistory(_, 0))), "the gap stays open");
    assert_eq!(fallbacks(), 0);
    survivor.expect_to_recall(&sites.decisions);
}

/// A destroyed site's next machine is not replaced until this one is whole.
#[test]
fn the_fallback_of_an_empty_disk_keeps_no_gap_open() {
    let (sites, mut new) = (Sites::offloaded(), Machine::blank());
    new.stores = sites.machine.stores.clone();
    new.start();
    new.connect_to(&sites.machine);
    new.log([entries(0, 2..2, 1)]);
    new.submit(Job::KeepFallbacks(Fallbacks { outage: 5, are_needed: true }.into()));
    new.submit(Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    });
    let (mut is_fetched, mut is_whole) = (false, false);
    while !(is_fetched && is_whole) {
        let done = new.next().expect("the gap stays open");
        is_fetched |= matches!(done, Done::Fetched(_));
        is_whole |= matches!(done, Done::MissingHistory(_, 0));
    }
    new.expect_to_recall(&sites.decisions);
}

#[test]
fn a_fallback_outlasts_damage_to_the_checkpoint_that_replaced_it() {
    for fetches_again in [false, true] {
        let mut sites = Sites::offloaded();
        let fallbacks = |it: &Sites| offline::read_fallbacks(&it.machine.path("")).unwrap().len();
        sites.machine.log([entries(0, 2..30, 1)]);
        sites.machine.submit(Job::KeepFallbacks(Fallbacks { outage: 5, are_needed: true }.into()));
        sites.peer.checkpoint(&sites.books, 5_000);
        assert!(sites.machine.fetch().is_some());
        sites.machine.crash();
        flip(&sites.machine.path("checkpoints/0"), 200);
        assert_eq!(fallbacks(&sites), 1);
        sites.start();
        assert_eq!(fallbacks(&sites), 1, "the fallback has gone with the checkpoint");
        if fetches_again {
            assert!(sites.machine.fetch().is_some());
        }
        sites.machine.crash();

        for _ in ["the first run", "a run after a kill"] {
            offline::Claim::new(&sites.machine.path(""))
                .unwrap()
                .revert(PARTITION, 5, false)
                .unwrap();
        }
        sites.peer.crash();
        assert_eq!(sites.machine.start().checkpoints[0].applied.index, 10);
        sites.machine.expect_to_recall(&sites.decisions);
    }
}

#[test]
fn an_empty_disk_becomes_whole_while_one_store_is_down() {
    let sites = Sites::offloaded();
    fs::remove_dir_all(sites.folder("a")).unwrap();
    let newcomer = newcomer_with_a_gap(&sites);
    let_it_backfill(&newcomer);
    newcomer.expect_to_recall(&sites.decisions);
}

/// A recovery takes it for a whole copy, although its log may lack the uploads.
#[test]
fn a_replica_that_lacks_only_what_the_stores_have_becomes_whole_without_a_peer() {
    let (mut sites, mut survivor) = (Sites::offloaded(), None);
    sites.while_unmounted(|sites| survivor.insert(newcomer_with_a_gap(sites)).crash());
    let mut survivor = survivor.unwrap();
    sites.machine.crash();
    fs::remove_dir_all(sites.folder("a")).unwrap();
    assert!(offline::read(&survivor.path("")).unwrap().archive_gaps.is_empty());
    survivor.start();
    assert!(matches!(survivor.next(), Ok(Done::MissingHistory(_, 0))));
    survivor.expect_to_recall(&sites.decisions);
    survivor.expect_archive_end(sites.books.ledger.archive_end());
}

#[test]
fn a_node_that_has_offloaded_does_not_start_without_its_stores() {
    let Sites { mut machine, stores: _kept, .. } = Sites::offloaded();
    machine.crash();
    machine.stores = None;
    assert!(matches!(machine.try_start(&identity("ours", "a1")), Err(Error::NoStores(_))));
}

#[test]
fn the_leader_refills_a_store_and_reports_an_object_that_none_has() {
    let sites = Sites::new();
    let led = vec![(PARTITION, sites.upload_both())];
    let inspect = || match sites.take(Step::Inspect(led.clone())) {
        Outcome::Inspected(status) => (status.short, status.lost),
        other => panic!("{other:?}"),
    };
    let (last_copy, aside) = (sites.objects("b").remove(0), sites.folder("aside"));
    sites.objects("a").iter().for_each(|it| fs::remove_file(it).unwrap());
    fs::rename(&last_copy, &aside).unwrap();
    wait_until("one is refilled, and one is lost", || {
        inspect() == (1, 1) && sites.objects("a").len() == 1
    });
    fs::rename(aside, last_copy).unwrap();
    wait_until("the other is refilled", || inspect() == (0, 0));
    assert_eq!(sites.objects("a").len(), 2);
}

/// The peer has deleted nothing, and so knows of no watermark. That is how a neighbour looks that was just refilled.
#[test]
fn an_empty_disk_copies_no_uploaded_record_from_a_peer_that_knows_no_watermark() {
    let (mut sites, mut newcomer) = (Sites::offloaded(), None);
    fs::remove_dir_all(sites.folder("a")).unwrap();
    // With a store in reach, it would leave the gap to the stores before it asked any peer.
    sites.while_unmounted(|sites| {
        let machine = newcomer.insert(newcomer_with_a_gap(sites));
        machine.connect_to(&sites.peer);
        machine.wire.hide_sources(false);
        let asked = machine.wire.connections();
        wait_until("it has taken some turns", || {
            machine.wire.connections() > asked + 5 || segment(machine, 0).exists()
        });
        assert!(!segment(machine, 0).exists(), "it can now delete that only with every store up");
    });
    let newcomer = newcomer.unwrap();
    let_it_backfill(&newcomer);
    newcomer.expect_to_recall(&sites.decisions);
}

#[test]
fn an_old_disk_becomes_whole_while_one_store_is_down() {
    let (sites, (mut old, ..)) = (Sites::offloaded(), Machine::with_history(1_000));
    fs::remove_dir_all(sites.folder("a")).unwrap();
    share_stores(&sites.machine, &mut old);
    old.connect_to(&sites.machine);
    old.submit(Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    });
    let_it_backfill(&old);
    old.expect_to_recall(&sites.decisions);
}

impl Sites {
    /// Both segments are in the stores, and the ledger has logged that.
    fn logged() -> Self {
        let mut sites = Self::new();
        let first = sites.upload(&Watermark::default(), LEDGER).unwrap();
        let second = sites.upload(&first, LEDGER).unwrap();
        sites.offload(&second).unwrap();
        let upgrade = Upgrade::of_new_ledger(Rules::OBJECT_STORAGE);
        sites.books.execute(vec![ledger::Command::Upgrade(upgrade.into())]);
        for (from, to) in [(ArchiveOffset(0), first.offset()), (first.offset(), second.offset())] {
            let uploaded = Uploaded::new(LEDGER, from, to);
            sites.books.execute(vec![ledger::Command::Uploaded(uploaded.into())]);
        }
        sites.machine.settle(&mut sites.books, 1);
        sites
    }

    /// The stores of the bad objects that a verification finds.
    fn bad_objects(&self) -> Vec<Option<String>> {
        let check = self.verify();
        assert!(check.evidence.is_some(), "{:?}", check.error);
        check.objects.unwrap().bad.into_iter().map(|it| it.store).collect()
    }
}

#[test]
fn verify_reads_every_object_in_every_store_and_has_the_bad_copies_mended() {
    let sites = Sites::logged();
    assert_eq!(sites.bad_objects(), []);
    // A read would never come to store b, and no read of records comes to a table.
    flip(&sites.objects("b")[0], 30_000_000);
    flip(&sites.objects("b")[1], objects::OBJECT_LEN - 1);
    assert_eq!(sites.bad_objects(), [Some("b".into()), Some("b".into())]);
    let copies =
        |store| Vec::from_iter(sites.objects(store).into_iter().map(|it| fs::read(it).ok()));
    wait_until("they are mended", || copies("a") == copies("b"));

    fs::remove_file(&sites.objects("a")[0]).unwrap();
    let objects = sites.verify().objects.unwrap();
    assert!(objects.bad.is_empty() && objects.filled == [("a".into(), 1)].into());

    fs::remove_dir_all(sites.folder("b")).unwrap();
    let unreachable = sites.verify().objects.unwrap().unreachable;
    assert!(matches!(&unreachable[..], [(store, _)] if store == "b"));
}

#[test]
fn verify_finds_an_authentic_object_whose_table_lacks_or_invents_an_id() {
    let sites = Sites::logged();
    let (stores, ledger) = (sites.machine.stores.clone().unwrap(), uuid::Uuid::from_u128(LEDGER));
    let name = objects::Series { ledger, partition: PARTITION.0 }.name(1);
    let mut content = stores.read_whole(name).unwrap();
    content[SEGMENT_LEN as usize] ^= 1;
    ["a", "b"].into_iter().for_each(|it| fs::remove_file(&sites.objects(it)[1]).unwrap());
    stores.upload(name, &content).unwrap();
    assert_eq!(sites.bad_objects(), [None]);
}
