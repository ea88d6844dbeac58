//! Adds the witness's entries to a stopped node's log, for a disaster recovery, and drops those that it has replayed.
//!
//! The witness is trusted for nothing here. Only a leader can have sealed an entry, and each names the one before
//! it and how far the log was committed. So the worst that a false witness can offer is some leader's true log.
//!
//! Invariant: the log loses no entry that may be committed, and its end never falls.

use crate::codec::encode;
use crate::disk::{Entry, GroupWrite, LogWrite, StoredGroup};
use crate::log::Log;
use crate::log::config::Applied;
use crate::log::entry_id::EntryId;
use crate::log::marks::Marks;
use crate::replica::storage::{self, GroupState};
use crate::sealed_entry::{SealedEntry, Unsealed};
use crate::sealing::Sealer;
use crate::topology::{GroupId, Topology};

/// A stopped node's log of one group, as far as it is known to be committed.
pub struct CommittedLog {
    group: GroupId,
    log: Log,
    committed: u64,
    state: Vec<u8>,
}

impl CommittedLog {
    /// It is `None` if the entries do not continue the checkpoint.
    pub fn of(
        topology: &Topology,
        checkpoint: Option<Applied>,
        stored: StoredGroup,
    ) -> Option<Self> {
        let (group, state) = (stored.group, stored.state.clone());
        let applied = checkpoint.unwrap_or_else(|| Applied::origin(topology.group_config(group)));
        let (log, GroupState { committed, .. }, storage) =
            storage::recover(applied, Some(stored), topology.recovered_in());
        storage.kept_marks.is_none().then_some(Self { group, log, committed, state })
    }

    /// Those after the checkpoint.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        let all = self.log.entries_from(self.log.base().index + 1);
        all.take_while(|entry| entry.index <= self.committed)
    }

    /// What a checkpoint at one of those entries stores, and the write that then drops the entries that it covers.
    pub fn checkpoint_at(&self, index: u64) -> (Applied, LogWrite) {
        let compaction = GroupWrite {
            group: self.group,
            clear: false,
            entries: Vec::new(),
            compact_below: Some(index + 1),
            state: self.state.clone(),
            forgets_loss: false,
        };
        (self.log.applied_at(index), LogWrite { node_state: None, groups: vec![compaction] })
    }
}

/// The write that continues a log with these entries of the witness, as far as they fit. It is `None` if they add
/// nothing, so it can be worked out again after a crash.
pub fn extension(
    (topology, sealer): (&Topology, &Sealer),
    group: GroupId,
    (checkpoint, stored): (Option<Applied>, Option<StoredGroup>),
    sealed: &[Entry],
) -> Option<GroupWrite> {
    let applied = checkpoint.unwrap_or_else(|| Applied::origin(topology.group_config(group)));
    let (mut log, state, storage) = storage::recover(applied, stored, topology.recovered_in());
    let offered = unbroken_run(sealer, group, sealed);
    // As in an election, only a log of a later term may replace this one's tail.
    let outranks = offered.last()?.entry.term > log.last().term;
    if storage.kept_marks.is_some() {
        return None;
    }
    let (mut entries, mut committed, base) = (Vec::new(), state.committed, log.base().index);
    for next in offered.into_iter().filter(|next| next.entry.index > base) {
        let (id, index) = (EntryId::of(&next.entry), next.entry.index);
        let fits =
            index > log.last().index || outranks && index > committed && !log.contradicts(id);
        if !log.has(next.previous) || !(log.has(id) || fits) {
            break;
        }
        if !log.has(id) {
            log.append(next.entry.clone());
            entries.push(next.entry);
        }
        committed = committed.max(next.committed);
    }
    let state =
        GroupState { committed, marks: Marks::of(&log, committed), ..state }.fitted_to(&log);
    (!entries.is_empty()).then(|| GroupWrite {
        group,
        clear: storage.is_all_in_checkpoint(),
        entries,
        compact_below: None,
        state: encode(&state),
        forgets_loss: false,
    })
}

/// Opens entries until one is damaged, or does not follow the one before.
fn unbroken_run(sealer: &Sealer, group: GroupId, sealed: &[Entry]) -> Vec<Unsealed> {
    let mut run = Vec::<Unsealed>::new();
    for next in sealed.iter().map_while(|entry| SealedEntry::from_stored(entry).open(sealer, group))
    {
        if run.last().is_some_and(|last| EntryId::of(&last.entry) != next.previous) {
            break;
        }
        run.push(next);
    }
    run
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::decode_exact;
    use crate::log::entry_id::stamp;
    use crate::log_id::LogId;
    use crate::sites_key::Signer;
    use crate::topology::{Location, Site};

    const GROUP: GroupId = GroupId(0);

    /// A log from index 2 on. Each entry is a digit for its term, and a letter for its payload.
    fn log(text: &str) -> Vec<Entry> {
        let mut hash = Default::default();
        let entry = |(word, index): (&str, u64)| {
            let (term, data) = (word[..1].parse().unwrap(), word[1..].to_owned().into());
            let mut entry = Entry { term, index, data, ..Entry::default() };
            hash = stamp(&mut entry, hash);
            entry
        };
        text.split_whitespace().zip(2..).map(entry).collect()
    }

    /// Each entry says that the one before it is committed.
    fn sealed(text: &str) -> Vec<Entry> {
        let (sealer, entries) = (Sealer::new(Signer::default()), log(text));
        let origin = EntryId { position: LogId::ORIGIN, ..EntryId::default() };
        let previous = [origin].into_iter().chain(entries.iter().map(EntryId::of));
        let seal = |(entry, previous): (&Entry, _)| {
            SealedEntry::seal(&sealer, GROUP, previous, entry, entry.index - 1).into_stored()
        };
        entries.iter().zip(previous).map(seal).collect()
    }

    /// The indexes that are written, and the commit index afterwards.
    fn extend(own: &str, committed: u64, offered: &[Entry]) -> Option<(Vec<u64>, u64)> {
        let sites = Site::BOTH.into_iter().flat_map(|site| [Location::Site(site); 3]);
        let nodes = sites.chain([Location::Witness]).zip(0..).map(|(at, n)| (format!("n{n}"), at));
        let topology = Topology::new(nodes.collect(), 1).unwrap();
        let state = encode(&GroupState { committed, ..GroupState::default() });
        let stored = Some(StoredGroup { group: GROUP, state, entries: log(own) });
        let sealer = Sealer::new(Signer::default());
        let write = extension((&topology, &sealer), GROUP, (None, stored), offered)?;
        let indexes = write.entries.iter().map(|entry| entry.index).collect();
        Some((indexes, decode_exact::<GroupState>(&write.state).committed))
    }

    #[test]
    fn a_log_takes_what_it_lacks_once_and_learns_what_was_committed() {
        let offered = sealed("2a 2b 2c 3d");
        assert_eq!(extend("2a 2b", 2, &offered), Some((vec![4, 5], 4)));
        assert_eq!(extend("2a 2b", 2, &offered[2..]), Some((vec![4, 5], 4)));
        assert_eq!(extend("2a 2b 2c 3d", 4, &offered), None);
        assert_eq!(extend("2a", 2, &offered[2..]), None, "there would be a gap");
    }

    #[test]
    fn only_a_later_leaders_entries_replace_a_tail_and_nothing_replaces_a_commit() {
        assert_eq!(extend("2a 2x 2y", 2, &sealed("2a 3b")), Some((vec![3], 2)));
        assert_eq!(extend("2a 2x 2y", 3, &sealed("2a 3b 3c 3d")), None);
        assert_eq!(extend("2a 3x", 2, &sealed("2a 2b 2c")), None, "that leader was deposed");
        assert_eq!(extend("2a 2x", 2, &sealed("2a 2b 3c")), None, "that is another branch");
    }

    #[test]
    fn the_entries_end_at_one_that_is_damaged_left_out_or_from_another_log() {
        let offered = sealed("2a 2b 2c 2d");
        let damaged = Entry { data: offered[2].data.slice(1..), ..offered[2].clone() };
        for third in [damaged, offered[3].clone(), sealed("2a 3x 3y").remove(2)] {
            let offered = [&offered[..2], &[third], &offered[3..]].concat();
            assert_eq!(extend("2a", 2, &offered), Some((vec![3], 2)));
        }
    }
}
