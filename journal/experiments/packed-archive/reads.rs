//! Times reads of old records in one partition's plain archive, and in a packed copy of it. See README.md.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Instant;

use ledger::{ArchiveOffset, PartitionId, Record, StepKey};
use node::disk::LookupResult;
use rand::seq::IndexedRandom;

use crate::archive::{Archive, Blocks, Candidates, Runs};
use crate::data_dir::DataDir;
use crate::files::Reaper;

fn open(dir: &Path) -> Archive {
    let (data_dir, partition) = (DataDir::unlocked(dir), PartitionId(0));
    let runs = Runs::open(data_dir.index(partition), Reaper::start().unwrap()).unwrap();
    Archive::open(&data_dir, partition, ArchiveOffset(0), runs).unwrap()
}

fn evict(dir: &Path) {
    for entry in dir.join("archive/0").read_dir().unwrap() {
        let file = std::fs::File::open(entry.unwrap().path()).unwrap();
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

#[test]
#[ignore = "an experiment"]
fn time_reads() {
    let dirs = ["PLAIN", "PACKED"].map(|name| PathBuf::from(std::env::var(name).unwrap()));
    let archives = dirs.each_ref().map(|dir| open(dir));
    let (mut accounts, mut members) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    let (mut decisions, mut next) = (Vec::<(StepKey, ArchiveOffset)>::new(), ArchiveOffset(0));
    while next < archives[0].end() {
        let batch = archives[0].read_valid(next, archives[0].end()).unwrap();
        archives.iter().for_each(|it| it.append(&batch).unwrap());
        while next < batch.end() {
            let (record, len) =
                Record::decode(&batch.bytes[(next.0 - batch.start.0) as usize..], next).unwrap();
            if let Some((posting, _)) = record.posting() {
                accounts.entry(posting.account).or_default().insert(0, next);
                accounts.get_mut(&posting.account).unwrap().truncate(100);
                members.entry(posting.member).or_default().push(next);
            }
            next.0 += len as u64;
        }
        decisions.extend(batch.decisions);
    }
    archives.iter().for_each(|it| it.sync(next).unwrap());
    let busiest =
        accounts.values().filter(|it| it.len() == 100).min_by_key(|it| it[0].0 - it[99].0);
    let mut feeds = Vec::from_iter(members.into_values());
    feeds.sort_by_key(Vec::len);
    let scattered = Vec::from_iter(decisions.choose_multiple(&mut rand::rng(), 100).copied());
    let mut quiet = Vec::from_iter(scattered.iter().map(|it| it.1));
    quiet.sort_by(|one, other| other.cmp(one));
    let page = |feed: &Vec<_>| feed[..feed.len().min(170)].to_vec();
    let scans = [
        ("a statement of a quiet account", quiet),
        ("a statement of the busiest account", busiest.unwrap().clone()),
        ("the feed of the median member", page(&feeds[feeds.len() / 2])),
        ("the feed of the largest member", page(&feeds[feeds.len() - 1])),
    ];
    let report = |name: &str, count: usize, work: &dyn Fn(&Archive)| {
        let times = [false, true].map(|is_cold| {
            let mut rounds = [0, 1].map(|_| Vec::new());
            for which in [0, 1].repeat(15) {
                is_cold.then(|| evict(&dirs[which]));
                let began = Instant::now();
                work(&archives[which]);
                rounds[which].push(began.elapsed().as_nanos() as u64 / count as u64);
            }
            rounds.map(|mut it| *it.select_nth_unstable(7).1 as f64 / 1e3)
        });
        println!(
            "{name}: us a record, plain and packed: cached {:?}, cold {:?}",
            times[0], times[1]
        );
    };
    for (name, offsets) in &scans {
        report(name, offsets.len(), &|archive| {
            let mut blocks = Blocks::default();
            offsets.iter().for_each(|&at| _ = blocks.record(archive, at, None).unwrap());
        });
    }
    let retries = ["a retry", "... prefetched, and opened again", "... prefetched, and kept open"];
    for (way, name) in retries.into_iter().enumerate() {
        report(name, scattered.len(), &|archive| {
            for &(key, at) in &scattered {
                let (tables, unlisted_below) = Default::default();
                let candidates =
                    Candidates { positions: vec![at], tables, unlisted_below, through: next };
                let file = (way > 0).then(|| archive.prefetch_decision(&candidates)());
                let file = file.filter(|_| way == 2).unwrap_or_default();
                let found = archive.read_decision(key, candidates, file, None);
                assert!(matches!(found, LookupResult::Decided(..)));
            }
        });
    }
}
