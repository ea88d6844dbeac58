//! Random writes and random damage, against a model of the log.
//!
//! Whatever the damage, a start must give the log as it was after some write, less entries whose loss
//! it admits. `SALVAGE_SEEDS=1000` makes the run longer.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use meridian_store::{Error, offline};
use node::disk::Job;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use replication::disk::{Entry, GroupWrite, LogWrite, StoredLog, UNKNOWN_END};
use replication::{GroupId, LogId};

use crate::log_files::{MARKS, end_of, newest_file};
use crate::machine::{Machine, cut, files_in, flip, identity, len_of, overwrite};

#[derive(Clone, Default, PartialEq)]
struct Group {
    /// The number of the last write, so that it shows how old a stored log is.
    state: Vec<u8>,
    entries: Vec<Entry>,
    lost_end: Option<LogId>,
}

#[derive(Clone, Default, PartialEq)]
struct Model {
    node_state: Option<Vec<u8>>,
    groups: BTreeMap<GroupId, Group>,
}

impl Group {
    fn last(&self) -> Option<LogId> {
        self.entries.last().map(|it| LogId { term: it.term, index: it.index })
    }
}

impl Model {
    fn of(log: &StoredLog) -> Self {
        let groups = log.groups.iter().map(|it| {
            let lost_end = log.lost_ends.get(&it.group).copied();
            (it.group, Group { state: it.state.clone(), entries: it.entries.clone(), lost_end })
        });
        Self { node_state: log.node_state.clone(), groups: groups.collect() }
    }

    fn states(&self) -> Vec<(&GroupId, &Vec<u8>)> {
        self.groups.iter().map(|(id, group)| (id, &group.state)).collect()
    }

    /// Group 0 is busy, and the others are quiet. No two payloads are the
    /// same, even where a cleared log gets a term and an index for a second time.
    fn write(&mut self, dice: &mut StdRng, number: u64) -> LogWrite {
        let id = GroupId(if dice.random_ratio(1, 10) { dice.random_range(1..3) } else { 0 });
        let group = self.groups.entry(id).or_default();
        let LogId { mut term, index } = group.last().unwrap_or(LogId { term: 1, index: 1_000 });
        let last_before = group.last();
        let (clear, mut first) = (group.entries.is_empty() || dice.random_ratio(1, 20), index + 1);
        if clear {
            first = first.saturating_sub(dice.random_range(0..100)).max(2);
            group.entries.clear();
        } else if dice.random_ratio(1, 5) {
            (term, first) = (term + 1, dice.random_range(group.entries[0].index..=first));
        }
        let (count, len) = [(1, 20), (5, 300), (60, 1_500)][dice.random_range(0..3)];
        let entry = |index| {
            let mut data = number.to_le_bytes().to_vec();
            data.resize(len, 0);
            Entry { term, index, data: data.into(), ..Entry::default() }
        };
        let entries: Vec<_> = (first..first + dice.random_range(1..=count)).map(entry).collect();
        group.entries.retain(|entry| entry.index < first);
        group.entries.extend(entries.clone());
        let last = group.last();
        let stays = |end| if end == UNKNOWN_END { last <= last_before } else { Some(end) > last };
        group.lost_end = group.lost_end.filter(|&end| stays(end));
        let compact_below = dice.random_ratio(1, 4).then(|| {
            group.entries.drain(..dice.random_range(0..group.entries.len()));
            group.entries[0].index
        });
        let state = number.to_le_bytes().to_vec();
        group.state = state.clone();
        let node_state = dice.random_ratio(1, 30).then(|| state.clone());
        self.node_state = node_state.clone().or(self.node_state.take());
        let write =
            GroupWrite { group: id, clear, entries, compact_below, state, forgets_loss: false };
        LogWrite { node_state, groups: vec![write] }
    }
}

/// Returns the file, and what was done to it.
fn damage(machine: &Machine, newest: &PathBuf, dice: &mut StdRng) -> Option<(PathBuf, String)> {
    let files = files_in(&machine.path("log"));
    if !newest.exists() {
        return None;
    }
    let any = &files[dice.random_range(0..files.len())];
    let file = if dice.random_ratio(1, 4) { newest } else { any }.clone();
    let len = len_of(&file).max(1);
    let end = if dice.random_ratio(1, 4) { len.min(100) } else { len };
    // Most of the newest file has not been written yet.
    let end = if file == *newest { end.min(end_of(&file) + 1_024) } else { end };
    let at = dice.random_range(0..end);
    let sector = [512, 4096, 65_536][dice.random_range(0..3)];
    let sector = at / sector * sector..len.min((at / sector + 1) * sector);
    let mut bytes = vec![0; (sector.end - sector.start) as usize];
    let kind = dice.random_range(0..7);
    match kind {
        0 | 1 if len > 1 => flip(&file, at),
        2 => overwrite(&file, at, &[dice.random()]),
        3 => overwrite(&file, sector.start, &bytes),
        4 => {
            dice.fill(&mut bytes[..]);
            overwrite(&file, sector.start, &bytes)
        }
        5 => cut(&file, at),
        _ => fs::remove_file(&file).unwrap(),
    }
    let what = format!("{:?} kind {kind} at {at} {sector:?} of {len}", file.file_name()?);
    Some((file, what))
}

fn run(seed: u64) {
    let (mut dice, mut machine) = (StdRng::seed_from_u64(seed), Machine::founder_in_memory());
    let (mut model, mut number) = (Model::default(), 0);
    let mut history = vec![model.clone()];
    for round in 0..4 {
        for _ in 0..[3, 40, 600][dice.random_range(0..3)] {
            number += 1;
            machine.run(Job::WriteLog(model.write(&mut dice, number)));
            history.push(model.clone());
        }
        machine.crash();
        fs::write(machine.path("up-to-date"), "a note").unwrap();
        let newest = &newest_file(&machine);
        let done: Vec<_> = (0..dice.random_range(1..4))
            .filter_map(|_| damage(&machine, newest, &mut dice))
            .collect();
        let is_copy_hit = done.iter().any(|(it, _)| *it == machine.path(MARKS[0]));
        let is_end_hit = done.iter().any(|(it, _)| it == newest);
        // Damage to a segment that is ready for later writes looks like damage to such a write.
        let is_later_hit =
            done.iter().any(|(it, _)| it > newest && it.extension() == newest.extension());
        let case = Vec::from_iter(done.iter().map(|(_, what)| what));
        let case = format!("seed {seed}, round {round}, newest {:?}: {case:?}", newest.file_name());

        let reading = offline::read(&machine.path(""));
        let started = machine.try_start(&identity("ours", "a1"));
        let log = started.unwrap_or_else(|error| panic!("{error}; {case}")).log;
        let found = Model::of(&log);
        let admits_a_loss = !log.bootstrap && !machine.path("up-to-date").exists();
        match reading {
            Ok(read) => assert!(Model::of(&read.log) == found, "a recovery differs; {case}"),
            Err(error) => assert!(matches!(error, Error::Damaged { .. }), "{error}; {case}"),
        }
        if found == Model::default() && admits_a_loss {
            let is_excused = is_end_hit || is_copy_hit || done.len() > 1 || model == found;
            assert!(is_excused, "all is lost; {case}");
        } else {
            let age = history.iter().rev().position(|it| it.states() == found.states());
            let age = age.unwrap_or_else(|| panic!("these votes never went together; {case}"));
            assert!(age == 0 || is_end_hit || done.len() > 1, "the votes are old; {case}");
            assert!(found.node_state == model.node_state || is_copy_hit, "an old grant; {case}");
            let then = &history[history.len() - 1 - age];
            for (kept, whole) in found.groups.values().zip(then.groups.values()) {
                let from = |first: &Entry| whole.entries.iter().position(|it| it == first);
                let from = kept.entries.first().map_or(Some(0), from);
                let is_part = from.is_some_and(|it| whole.entries[it..].starts_with(&kept.entries));
                assert!(is_part, "an entry is wrong; {case}");
                // A log that is cut within an earlier salvage's writes shows that by its lost ends.
                let is_cut = is_end_hit && kept.lost_end.is_some();
                assert!(kept == whole || admits_a_loss || is_cut, "a loss is hidden; {case}");
                let end = |it: &Group| it.last().max(it.lost_end);
                // Only a log that has really lost its last writes may say that it does not know its end.
                let is_end_unknown = kept.lost_end == Some(UNKNOWN_END) && admits_a_loss;
                assert!(
                    end(kept) == end(whole) || is_end_unknown && (is_end_hit || is_later_hit),
                    "its end; {case}"
                );
            }
            history.truncate(history.len() - age);
        }
        assert!(Model::of(&machine.restart().log) == found, "a restart differs; {case}");
        model = found;
        history.push(model.clone());
        drop(fs::remove_dir_all(machine.path("damaged")));
    }
}

#[test]
fn no_mix_of_writes_and_damage_brings_back_an_entry_or_a_vote_or_hides_a_loss() {
    let seeds = std::env::var("SALVAGE_SEEDS").map_or(8, |it| it.parse().unwrap());
    (0..seeds).for_each(run);
}
