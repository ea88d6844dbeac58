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
use replication::disk::{Entry, LogRead, LogWrite, StoredLog};
use replication::offline::{LogSummary, NodeSet, WitnessEntries, extension};
use replication::{Applied, GroupId, LogId, Sealer, Signer};
use serde::{Deserialize, Serialize};

use crate::plan::Survivors;
use crate::{Folder, Folders, Machines, Roster, Step};

/// How much travels in one step, over all the groups. Each step reads the survivors' logs again, so steps are few.
const PIECE_BYTES: usize = 256 << 20;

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
        is_wanted.then(|| Wanted { from, end, takers: takers().map(|taker| taker.node).collect() })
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
    while !wanted.is_empty() {
        let bytes_max = PIECE_BYTES / wanted.len();
        let read = |(&group, &Wanted { from, end, .. }): (&GroupId, &Wanted)| LogRead {
            group,
            from,
            to: end.index.saturating_add(1),
            bytes_max,
        };
        let answers =
            machines.perform(&witness, &Step::ReadSealed(wanted.iter().map(read).collect()))?;
        let mut pieces =
            BTreeMap::from_iter(answers.into_values().flat_map(|it| it.sealed_entries));
        pieces.retain(|group, piece| wanted.contains_key(group) && piece.count > 0);
        wanted.retain(|group, rest| {
            pieces
                .get(group)
                .map(|piece| rest.from = rest.from.saturating_add(piece.count))
                .is_some()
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
    }
    Ok(were_any)
}
