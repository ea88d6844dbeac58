//! Checks backups. A run asks for backup cuts while faults are happening. At its end, each cut that
//! every partition took part in is restored and checked.

use std::collections::BTreeMap;

use ledger::{
    ArchiveBatch, ArchiveOffset, AuditLog, BackupCut, Command, CutTag, Decision, Legs, Opening,
    Partition, Proof, Rebuild, Record, TransferId,
};
use node::{Input, Time};
use service::{Call, Reply};

use super::Reference;
use crate::coverage::Seen;
use crate::failure::{check, fail};
use crate::world::World;

impl World<'_> {
    /// Asks some nodes to begin a backup cut. The cut's tag is the time at which it was first asked
    /// for, which tells the checks what had been acknowledged by then.
    pub fn ask_for_backup_cut(&mut self) {
        self.ask_some_nodes("a cut", |tag| Input::Cut(CutTag(tag)));
    }

    /// Restores each complete backup cut, and checks that it invents no decision and holds no half
    /// of a transfer.
    pub fn check_backups(&mut self) {
        let references = self.invariants.references();
        let whole = |number| {
            references
                .iter()
                .map(|reference| Some((**reference.backup_cuts.get(number)?).clone()))
                .collect()
        };
        let cuts: Vec<Vec<BackupCut>> = self
            .invariants
            .reference(AuditLog::ADMIN_PARTITION)
            .backup_cuts
            .keys()
            .filter_map(whole)
            .collect();
        for (place, cut) in cuts.iter().enumerate() {
            let (number, mut ledgers) =
                (cut[0].cut(), cut.iter().zip(references).map(rebuild).collect::<Vec<_>>());
            let was_busy = ledgers.iter().any(|ledger| ledger.lone_votes().next().is_some());
            Partition::finish_cut(&mut ledgers)
                .unwrap_or_else(|why| fail!(Unsafe, "cut {number}: {why}"));
            let decisions = prove(&mut ledgers, references, number);
            for &decision in decisions.values() {
                let credit = self
                    .invariants
                    .reference(self.setup.placement.of_account(decision.transfer.credit));
                let is_true = credit
                    .decision(decision.transfer.id)
                    .is_some_and(|(_, decided)| decided == decision);
                check!(is_true, "backup cut {number} holds {decision:?}, which the log does not");
            }
            let covered = cuts[..=place].iter().rfind(|earlier| BackupCut::covers(cut, earlier));
            if let Some(earlier) = covered {
                let asked_at = Time::from_nanos(earlier[AuditLog::ADMIN_PARTITION.index()].tag().0);
                self.check_backup_has_acknowledged(
                    asked_at,
                    &decisions,
                    ledgers[AuditLog::ADMIN_PARTITION.index()].audit_log(),
                );
                self.trace.coverage.note_if(was_busy, Seen::BackupCutAmidTransfers);
            }
        }
        self.compare_backup_cuts();
        self.invariants.references().iter().for_each(compare_recomputed_accounts);
    }

    /// Checks that a restored cut holds every transfer and admin operation that had been answered
    /// by the time `by`.
    fn check_backup_has_acknowledged(
        &self,
        by: Time,
        decisions: &BTreeMap<TransferId, Decision>,
        audit_log: &AuditLog,
    ) {
        for sent in &self.clients.calls {
            let Some((_, reply)) = sent.reply.as_ref().filter(|(at, _)| *at <= by) else {
                continue;
            };
            let is_kept = match (&sent.call, reply) {
                (&Call::Transfer(transfer), &Reply::Decided { outcome, .. }) => {
                    decisions.get(&transfer.id) == Some(&Decision { transfer, outcome })
                }
                (Call::AdminOp(operation), Reply::Changed { .. } | Reply::Cutoff(_)) => {
                    audit_log.outcome(operation.id)
                        == self
                            .invariants
                            .reference(AuditLog::ADMIN_PARTITION)
                            .ledger
                            .audit_log()
                            .outcome(operation.id)
                }
                _ => true,
            };
            check!(
                is_kept,
                "a cut asked for at {by:?} lacks {:?}, which had got {reply:?}",
                sent.call
            );
        }
    }

    /// Checks that every replica recorded the same state for a cut as the reference did.
    fn compare_backup_cuts(&self) {
        for partition in self.partitions() {
            let ledgers = self
                .replicas_of(partition)
                .iter()
                .filter_map(|node| self.node(node)?.ledger(partition));
            for state in ledgers.filter_map(Partition::backup_cut) {
                let reference = self.invariants.reference(partition).backup_cuts.get(&state.cut());
                let is_same =
                    reference.is_some_and(|reference| reference.to_bytes() == state.to_bytes());
                check!(
                    is_same,
                    "p{}: the replicas' states at backup cut {} differ",
                    partition.0,
                    state.cut()
                );
            }
        }
    }
}

/// Rebuilds a partition from its state at a cut and its archive, as a restore does.
fn rebuild((state, reference): (&BackupCut, &Reference)) -> Partition {
    let mut rebuild =
        Rebuild::new(BackupCut::from_bytes(&state.to_bytes()).expect("it reads back"));
    let read = rebuild.read(&reference.archive[..state.archive_end().0 as usize]);
    read.and_then(|()| rebuild.finish())
        .unwrap_or_else(|why| fail!(Unsafe, "cut {}: {why}", state.cut()))
}

/// Checks that each account's balance, limit and status can be recomputed from the archive alone.
fn compare_recomputed_accounts(reference: &Reference) {
    let mut copy = Partition::from(reference.ledger.image());
    copy.apply(Command::Cut(CutTag(u64::MAX)), &mut Vec::new());
    let rebuilt = rebuild((copy.backup_cut().expect("it has begun a cut"), reference));
    for (_, record) in reference.records() {
        if let Record::Opened(Opening { account, .. }) = record {
            let [recomputed, held] =
                [&rebuilt, &reference.ledger].map(|ledger| ledger.account(account));
            check!(recomputed == held, "the archive gives {recomputed:?} for {held:?}");
        }
    }
}

/// Verifies the restored partitions as `meridian verify` would, and checks that each transfer in
/// them is complete. Returns their decisions.
fn prove(
    ledgers: &mut [Partition],
    references: &[Reference],
    number: u64,
) -> BTreeMap<TransferId, Decision> {
    let (mut legs, mut decisions) = (Legs::default(), BTreeMap::new());
    for (ledger, reference) in ledgers.iter_mut().zip(references) {
        let finished =
            ledger.take_records().unwrap_or_else(|| ArchiveBatch::at(ledger.archive_end()));
        let archive = [&reference.archive[..finished.start.0 as usize], &finished.bytes].concat();
        let mut proof = Proof::of_image(ledger.image());
        while let Some(wanted) = proof.wanted() {
            proof
                .read(&archive[wanted.start as usize..wanted.end as usize])
                .expect("the records are sound");
        }
        let evidence = proof.finish();
        check!(evidence.discrepancies.is_empty(), "cut {number}: {:?}", evidence.discrepancies);
        legs.merge(&evidence.legs);
        let mut at = 0;
        while let Ok((record, len)) = Record::decode(&archive[at..], ArchiveOffset(at as u64)) {
            if let Record::Decided(decision) = record {
                let again = decisions.insert(decision.transfer.id, decision);
                check!(again.is_none(), "cut {number} decides {decision:?} twice");
            }
            at += len;
        }
    }
    let odd = legs.unmatched.remainder().or(legs.undecided.remainder());
    check!(
        legs.net == 0 && odd.is_none(),
        "cut {number} holds half of a transfer: {}, {odd:?}",
        legs.net
    );
    decisions
}
