//! Takes the entries that a lone site has left with the witness, and adds them to the survivors' logs.
//!
//! The witness has no key, and a data node reaches no other machine in a recovery. So the sealed entries travel through
//! the operator's host, a piece at a time, and each data node opens them itself. That is done once every survivor is
//! sealed, and before the plan is made, which then finds ordinary logs.
//!
//! A dry run changes nothing, and so takes the witness's word for how far the logs will reach. If its entries turn out
//! to be damaged, the real plan has a greater risk, and the operator is asked again.

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ledger::Epoch;
use replication::disk::{Entry, LogRead, LogWrite, StoredLog};
use replication::offline::{LogSummary, NodeSet, WitnessEntries, extension};
use replication::{Applied, GroupId, LogId, Sealer, Signer};
use serde::{Deserialize, Serialize};

use crate::plan::Survivors;
use crate::{Epochs, Folder, Folders, Machines, Replay, Roster, Step};

/// How much travels in one step, over all the groups. A survivor's memory holds several copies of it. If there is more,
/// the survivors [replay](crate::replay) each piece before they get the next.
const PIECE_BYTES: usize = 128 << 20;

/// Consecutive entries of one group, as the witness stores them.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SealedEntries {
    count: u64,
    /// JSON would take four times the space for plain bytes.
    base64: String,
}

impl SealedEntries {
    pub fn of(entries: &[Entry]) -> Self {
        let fields =
            entries.iter().map(|entry| (entry.term, entry.index, &entry.context, &entry.data));
        let bytes =
            postcard::to_stdvec(&Vec::from_iter(fields)).expect("plain data always encodes");
        Self { count: entries.len() as u64, base64: STANDARD.encode(bytes) }
    }

    /// A false witness may have sent anything, which then counts as no entries.
    fn decode(&self) -> Vec<Entry> {
        let bytes = STANDARD.decode(&self.base64).unwrap_or_default();
        let fields: Vec<_> = postcard::from_bytes(&bytes).unwrap_or_default();
        let entry =
            |(term, index, context, data)| Entry { term, index, context, data, ..Entry::default() };
        fields.into_iter().map(entry).collect()
    }
}

impl Folder {
    /// The write that [`Step::Extend`] asks of this folder, which has this log and these checkpoints.
    pub fn extension(
        &self,
        mut log: StoredLog,
        checkpoint_of: impl Fn(GroupId) -> Option<Applied>,
        pieces: &BTreeMap<GroupId, SealedEntries>,
    ) -> LogWrite {
        let (Some(topology), Some(key), Some(ledger)) =
            (&self.disk.topology, self.key, self.ledger)
        else {
            return LogWrite::default();
        };
        let sealer = Sealer::new(Signer { key, ledger: ledger.as_u128() });
        let extend = |(&group, piece): (&GroupId, &SealedEntries)| {
            let stored = log.groups.extract_if(.., |stored| stored.group == group).next();
            extension((topology, &sealer), group, (checkpoint_of(group), stored), &piece.decode())
        };
        LogWrite { node_state: None, groups: pieces.iter().filter_map(extend).collect() }
    }
}

/// The witness's entries of one group, which no survivor has to their end.
struct Wanted {
    from: u64,
    end: LogId,
    /// The replicas whose logs they continue.
    takers: NodeSet,
    /// The epoch that they had reached before their latest piece.
    before_last_piece: Epoch,
}

impl Survivors<'_> {
    fn wanted(&self, group: GroupId) -> Option<Wanted> {
        let witness = self.log(self.topology.group_config(group).witness, group)?;
        let WitnessEntries { after, end, .. } = witness.witness_entries?;
        let is_continued = |log: &LogSummary| log.kept_marks.is_none() && log.holds(after);
        let takers = || {
            let present = self.replicas(group).filter(|it| !self.reverted(group).has(it.node));
            present.filter(|replica| is_continued(replica.log))
        };
        let from = takers().map(|taker| taker.log.committed.index).min()?.max(after.index) + 1;
        let is_wanted = from <= end.index && self.replicas(group).all(|it| it.log.last < end);
        let takers = takers().map(|taker| taker.node).collect();
        is_wanted.then_some(Wanted { from, end, takers, before_last_piece: Epoch::default() })
    }

    /// The epochs in each copy of the group that a replay can rely on. The folders in `newer` have changed since
    /// the seal.
    fn copies<'a>(
        &self,
        group: GroupId,
        sealed: &'a Folders,
        newer: &'a Folders,
    ) -> Vec<&'a Epochs> {
        let present = self.replicas(group).filter(|it| !self.reverted(group).has(it.node));
        let names =
            present.filter(|it| it.log.kept_marks.is_none()).map(|it| self.topology.name(it.node));
        names.filter_map(|name| newer.get(name).or(sealed.get(name))?.epochs.get(&group)).collect()
    }

    /// Where the group's longest log will end once it has the witness's entries, if they add anything.
    pub(crate) fn end_with_witness(&self, group: GroupId) -> Option<LogId> {
        self.wanted(group).map(|wanted| wanted.end)
    }
}

/// Gives the sealed survivors the witness's entries, as far as those can be read. Returns whether there were any.
pub(crate) fn carry_over<M: Machines>(
    machines: &mut M,
    roster: &Roster,
    folders: &Folders,
) -> Result<bool, M::Error> {
    // Whatever is wrong with the folders, the plan will say so.
    let Ok(survivors) = Survivors::new(roster, folders) else { return Ok(false) };
    let topology = &survivors.topology;
    let mut wanted: BTreeMap<_, _> =
        topology.groups().filter_map(|group| Some((group, survivors.wanted(group)?))).collect();
    let (witness, were_any) = ([topology.name(topology.witness()).to_owned()], !wanted.is_empty());
    let outage = folders.values().map(|it| it.disk.grant).max().unwrap_or_default().first;
    let mut newer = Folders::new();
    while !wanted.is_empty() {
        // A group with small entries would otherwise get ever further ahead of the epochs that can be replayed.
        let reached = |group| {
            let copies = survivors.copies(group, folders, &newer);
            copies.iter().map(|it| it.last).max().unwrap_or_default()
        };
        let slowest = wanted.keys().map(|&group| reached(group)).min().unwrap_or_default();
        let (bytes_max, mut reads) = (PIECE_BYTES / wanted.len(), Vec::new());
        let is_due = |group, rest: &Wanted| rest.before_last_piece.min(reached(group)) <= slowest;
        for (&group, rest) in wanted.iter_mut().filter(|(group, rest)| is_due(**group, rest)) {
            rest.before_last_piece = reached(group);
            let to = rest.end.index.saturating_add(1);
            reads.push(LogRead { group, from: rest.from, to, bytes_max });
        }
        let asked = BTreeSet::from_iter(reads.iter().map(|read| read.group));
        let answers = machines.perform(&witness, &Step::ReadSealed(reads))?;
        let mut pieces =
            BTreeMap::from_iter(answers.into_values().flat_map(|it| it.sealed_entries));
        pieces.retain(|group, piece| asked.contains(group) && piece.count > 0);
        wanted.retain(|group, rest| {
            let count = pieces.get(group).map(|piece| piece.count);
            rest.from = rest.from.saturating_add(count.unwrap_or(0));
            count.is_some() || !asked.contains(group)
        });
        let takers = wanted.values().flat_map(|rest| rest.takers.iter());
        let takers = BTreeSet::from_iter(takers.map(|node| topology.name(node).to_owned()));
        let step = Step::Extend { ledger: roster.ledger, pieces };
        let extended = machines.perform(&Vec::from_iter(takers), &step)?;
        // A group is given up as soon as no log has taken a whole piece, so a false witness cannot go on for ever.
        wanted.retain(|group, rest| {
            let mut logs = extended.values().filter_map(|folder| folder.disk.logs.get(group));
            rest.from <= rest.end.index && logs.any(|log| log.last.index + 1 >= rest.from)
        });
        let can_replay = |it: &Folder| it.epochs.values().any(|it| it.committed_receipt.0 > 0);
        let names =
            Vec::from_iter(extended.iter().filter(|it| can_replay(it.1)).map(|it| it.0.clone()));
        newer.extend(extended);
        let copies =
            Vec::from_iter(topology.groups().map(|it| survivors.copies(it, folders, &newer)));
        if let Some(replay) = Replay::allowed_by(&copies, outage).filter(|_| !wanted.is_empty()) {
            newer
                .extend(machines.perform(&names, &Step::Replay { ledger: roster.ledger, replay })?);
        }
    }
    Ok(were_any)
}
