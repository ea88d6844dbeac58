//! The reference copy of a partition: every entry that any replica has reported as committed, and
//! the ledger and archive that result from applying them. Each replica is compared with this copy,
//! and therefore with every other replica.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use ledger::{
    AccountId, ArchiveBatch, ArchiveOffset, BackupCut, Command, CutoffNumber, Decision, Event,
    IdState, Partition, Record, Request, Transfer, TransferId,
};
use replication::LogId;
use replication::disk::Entry;

use crate::failure::check;

/// Every log starts above this index.
const ORIGIN: u64 = 1;

pub struct Reference {
    pub ledger: Partition,
    pub archive: Vec<u8>,
    /// How many claims and reservations have been logged.
    pub prepares: u64,
    pub has_halted_an_account: bool,
    /// The entries through this index were committed in an earlier ledger, where P1 was checked for
    /// them.
    pub inherited_commits: u64,
    /// The partition's state at each backup cut, by the cut's number.
    pub backup_cuts: BTreeMap<u64, Arc<BackupCut>>,
    /// Each entry, with the term of the replica that first reported it as committed.
    entries: Vec<(Entry, u64)>,
    /// For each ID, the index of the entry in which this partition first decided it, and the
    /// decision.
    first_decisions: HashMap<TransferId, (u64, Decision)>,
    /// For each transfer, the index of the entry in which it claimed its ID.
    claims: HashMap<Transfer, u64>,
    /// For each transfer, the index of the first entry that asked to reserve its debit.
    reserves: HashMap<Transfer, u64>,
    /// The outcomes that clients have been given, and that this partition has not yet logged.
    acknowledged_early: HashMap<TransferId, Decision>,
    openings: HashMap<AccountId, u64>,
    archived: HashSet<TransferId>,
}

impl Reference {
    pub fn new(ledger: Partition) -> Self {
        let (archive, entries, first_decisions, openings, archived) = Default::default();
        let (claims, reserves, acknowledged_early, backup_cuts) = Default::default();
        Self {
            ledger,
            archive,
            prepares: 0,
            has_halted_an_account: false,
            inherited_commits: 0,
            backup_cuts,
            entries,
            first_decisions,
            claims,
            reserves,
            acknowledged_early,
            openings,
            archived,
        }
    }

    pub fn last_index(&self) -> u64 {
        ORIGIN + self.entries.len() as u64
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(ORIGIN + 1)? as usize).map(|(entry, _)| entry)
    }

    /// The last entry that had committed by the end of a term, which every later leader must hold.
    pub fn last_committed_by(&self, term: u64) -> Option<LogId> {
        let (entry, _) = self.entries.iter().rfind(|&&(_, committed_in)| committed_in <= term)?;
        Some(LogId { term: entry.term, index: entry.index })
    }

    /// Applies the next committed entry.
    pub fn commit(&mut self, entry: Entry, in_term: u64) {
        let (index, mut events) = (entry.index, Vec::new());
        let (archive_end, closed_cutoff) = (self.ledger.archive_end(), self.ledger.closed_cutoff());
        // Replication's own entries have no payload.
        let payload = Some(&entry.data[..]).filter(|payload| !payload.is_empty());
        for command in payload.into_iter().flat_map(node::commands) {
            match &command {
                Command::Open(_, openings, _) => openings
                    .iter()
                    .for_each(|opening| _ = self.openings.entry(opening.account).or_insert(index)),
                Command::Claim(..) | Command::Reserve(_) => self.prepares += 1,
                _ => {}
            }
            self.ledger.apply(command.clone(), &mut events);
            self.backup_cuts.extend(self.ledger.backup_cut().map(|it| (it.cut(), it.clone())));
            match command {
                Command::Claim(Request { transfer, .. }, _)
                    if self.ledger.id_state(transfer.id) == IdState::Claimed(transfer) =>
                {
                    self.claims.entry(transfer).or_insert(index);
                }
                Command::Reserve(Request { transfer, .. }) => {
                    _ = self.reserves.entry(transfer).or_insert(index)
                }
                _ => {}
            }
        }
        for event in events {
            if let Event::Decided { notice, .. } = event {
                let decision = notice.decision;
                self.first_decisions.entry(decision.transfer.id).or_insert((index, decision));
                let acknowledged_early =
                    self.acknowledged_early.remove(&decision.transfer.id).unwrap_or(decision);
                check!(
                    acknowledged_early == decision,
                    "P1: {acknowledged_early:?} was acknowledged, and the log says {decision:?}"
                );
            }
        }
        if let Some(ArchiveBatch { bytes, decisions, .. }) = self.ledger.take_records() {
            self.archive.extend(bytes);
            for (id, _) in decisions {
                check!(self.archived.insert(id), "P2: {id:?} is decided twice");
            }
        }
        self.has_halted_an_account |= self.ledger.has_halted_an_account();
        self.check_postings(archive_end, closed_cutoff);
        self.entries.push((entry, in_term));
    }

    /// Checks the postings from this offset on. Each must leave its account within the present
    /// limit, and none may belong to a cut-off that this partition had already completed.
    fn check_postings(&self, from: ArchiveOffset, closed_cutoff: CutoffNumber) {
        for (_, record) in self.records_from(from) {
            let Record::Posted(posting) = record else { continue };
            let account = self.ledger.account(posting.account).expect("it has a posting");
            check!(
                account.balance.spendable(account.limit) >= 0,
                "P3: {account:?} is past its limit"
            );
            check!(
                posting.cutoff > closed_cutoff,
                "{posting:?} comes after its cut-off was complete"
            );
        }
    }

    pub fn decision(&self, id: TransferId) -> Option<(u64, Decision)> {
        self.first_decisions.get(&id).copied()
    }

    pub fn claim(&self, transfer: Transfer) -> Option<u64> {
        self.claims.get(&transfer).copied()
    }

    pub fn reserve(&self, transfer: Transfer) -> Option<u64> {
        self.reserves.get(&transfer).copied()
    }

    /// Records an early acknowledgement. The partition must later log exactly this decision.
    pub fn note_early_ack(&mut self, decision: Decision) {
        let earlier =
            self.acknowledged_early.insert(decision.transfer.id, decision).unwrap_or(decision);
        check!(earlier == decision, "P2: both {earlier:?} and {decision:?} are acknowledged");
    }

    /// Returns an account that has an acknowledged credit still to be applied, but that the ledger
    /// does not list as expecting one.
    pub fn unexpected_early_credit(&self) -> Option<AccountId> {
        let settled = self
            .acknowledged_early
            .values()
            .filter(|decision| decision.outcome == ledger::Outcome::Settled);
        settled
            .map(|decision| decision.transfer.credit)
            .filter(|&it| !self.ledger.expected().lists(it))
            .min()
    }

    pub fn has_decided_every_early_ack(&self) -> bool {
        self.acknowledged_early.is_empty()
    }

    pub fn opening(&self, account: AccountId) -> Option<u64> {
        self.openings.get(&account).copied()
    }

    pub fn records(&self) -> impl Iterator<Item = (ArchiveOffset, Record)> {
        self.records_from(ArchiveOffset(0))
    }

    fn records_from(
        &self,
        mut next: ArchiveOffset,
    ) -> impl Iterator<Item = (ArchiveOffset, Record)> {
        std::iter::from_fn(move || {
            let position = next;
            let (record, len) =
                (position.0 < self.archive.len() as u64).then(|| self.record(position))?;
            next.0 += len as u64;
            Some((position, record))
        })
    }

    pub fn record(&self, at: ArchiveOffset) -> (Record, usize) {
        Record::decode(&self.archive[at.0 as usize..], at)
            .expect("the reference archive is complete")
    }
}
