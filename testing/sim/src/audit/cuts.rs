//! Backups: asks for cuts amid the faults, and at the end restores every one that all partitions
//! took part in.

use std::collections::BTreeMap;

use ledger::{
    ArchiveBatch, ArchiveOffset, AuditLog, BackupCut, Command, CutTag, Decision, Legs, Opening,
    Partition, Proof, Rebuild, Record, TransferId,
};
use node::{Input, Time};
use service::{Call, Reply};

use super::Truth;
use crate::failure::{check, fail};
use crate::tally::Seen;
use crate::world::World;

impl World<'_> {
    /// The tag is the time of first asking, so that the audit knows what had been acknowledged by
    /// then.
    pub fn ask_for_cut(&mut self) {
        self.ask_some_nodes("a cut", |tag| Input::Cut(CutTag(tag)));
    }

    pub fn audit_cuts(&mut self) {
        let truths = self.audit.truths();
        let whole = |number| {
            truths.iter().map(|truth| Some((**truth.snapshots.get(number)?).clone())).collect()
        };
        let cuts: Vec<Vec<BackupCut>> = self
            .audit
            .truth(AuditLog::ADMIN_PARTITION)
            .snapshots
            .keys()
            .filter_map(whole)
            .collect();
        for (place, cut) in cuts.iter().enumerate() {
            let (number, mut ledgers) =
                (cut[0].cut(), cut.iter().zip(truths).map(revive).collect::<Vec<_>>());
            let was_busy = ledgers.iter().any(|ledger| ledger.lone_votes().next().is_some());
            Partition::finish_cut(&mut ledgers)
                .unwrap_or_else(|why| fail!(Unsafe, "cut {number}: {why}"));
            let decisions = prove(&mut ledgers, truths, number);
            for &decision in decisions.values() {
                let credit =
                    self.audit.truth(self.setup.placement.of_account(decision.transfer.credit));
                let is_true =
                    credit.ruling(decision.transfer.id).is_some_and(|(_, ruled)| ruled == decision);
                check!(is_true, "cut {number} invents {decision:?}");
            }
            let covered = cuts[..=place].iter().rfind(|earlier| BackupCut::covers(cut, earlier));
            if let Some(earlier) = covered {
                let asked_at = Time::from_nanos(earlier[AuditLog::ADMIN_PARTITION.index()].tag().0);
                self.audit_acknowledged(
                    asked_at,
                    &decisions,
                    ledgers[AuditLog::ADMIN_PARTITION.index()].audit_log(),
                );
                self.trace.tally.note_if(was_busy, Seen::CutAmidTransfers);
            }
        }
        self.compare_snapshots();
        self.audit.truths().iter().for_each(compare_refolded_accounts);
    }

    fn audit_acknowledged(
        &self,
        by: Time,
        decisions: &BTreeMap<TransferId, Decision>,
        register: &AuditLog,
    ) {
        for sent in &self.clients.calls {
            let Some((_, reply)) = sent.reply.as_ref().filter(|(at, _)| *at <= by) else {
                continue;
            };
            let is_kept = match (&sent.call, reply) {
                (&Call::Transfer(transfer), &Reply::Decided { outcome, .. }) => {
                    decisions.get(&transfer.id) == Some(&Decision { transfer, outcome })
                }
                (Call::AdminOp(order), Reply::Changed { .. } | Reply::Cutoff(_)) => {
                    register.outcome(order.id)
                        == self
                            .audit
                            .truth(AuditLog::ADMIN_PARTITION)
                            .ledger
                            .audit_log()
                            .outcome(order.id)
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

    fn compare_snapshots(&self) {
        for partition in self.partitions() {
            let ledgers = self
                .holders(partition)
                .iter()
                .filter_map(|node| self.node(node)?.ledger(partition));
            for snapshot in ledgers.filter_map(Partition::backup_cut) {
                let truth = self.audit.truth(partition).snapshots.get(&snapshot.cut());
                let is_same = truth.is_some_and(|truth| truth.to_bytes() == snapshot.to_bytes());
                check!(
                    is_same,
                    "p{}: replicas' snapshots of cut {} differ",
                    partition.0,
                    snapshot.cut()
                );
            }
        }
    }
}

fn revive((snapshot, truth): (&BackupCut, &Truth)) -> Partition {
    let mut revival =
        Rebuild::new(BackupCut::from_bytes(&snapshot.to_bytes()).expect("it reads back"));
    let read = revival.read(&truth.archive[..snapshot.archive_end().0 as usize]);
    read.and_then(|()| revival.finish())
        .unwrap_or_else(|why| fail!(Unsafe, "cut {}: {why}", snapshot.cut()))
}

/// The archive alone must give each account's balance, limit and status.
fn compare_refolded_accounts(truth: &Truth) {
    let mut copy = Partition::from(truth.ledger.image());
    copy.apply(Command::Cut(CutTag(u64::MAX)), &mut Vec::new());
    let revived = revive((copy.backup_cut().expect("it has begun a cut"), truth));
    for (_, record) in truth.records() {
        if let Record::Opened(Opening { account, .. }) = record {
            let [refolded, held] = [&revived, &truth.ledger].map(|ledger| ledger.account(account));
            check!(refolded == held, "the archive gives {refolded:?} for {held:?}");
        }
    }
}

/// No transfer may be there by half. Returns the decisions.
fn prove(
    ledgers: &mut [Partition],
    truths: &[Truth],
    number: u64,
) -> BTreeMap<TransferId, Decision> {
    let (mut legs, mut decisions) = (Legs::default(), BTreeMap::new());
    for (ledger, truth) in ledgers.iter_mut().zip(truths) {
        let finished =
            ledger.take_records().unwrap_or_else(|| ArchiveBatch::at(ledger.archive_end()));
        let archive = [&truth.archive[..finished.start.0 as usize], &finished.bytes].concat();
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
