//! Checks backups. A run asks for backup cuts while faults are happening. At its end, each cut is
//! restored and checked.

use std::collections::BTreeMap;

use ledger::{
    ArchiveOffset, AuditLog, BackupCut, CutTag, Decision, Epoch, Legs, Opening, Partition, Proof,
    Rebuild, Record, TransferId,
};
use node::{Input, Time};
use service::{Call, Reply};

use super::Reference;
use super::audit_trail::AuditTrail;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::{check, fail};
use crate::world::World;

/// A request for a cut may be dropped, so it is repeated as the backup command would.
const CUT_REQUESTS_MAX: usize = 5;

impl World<'_> {
    /// Asks some nodes to begin a backup cut. The cut's tag is the time at which it was first asked
    /// for, which tells the checks what had been acknowledged by then.
    pub fn ask_for_backup_cut(&mut self) {
        self.ask_some_nodes("a cut", |tag| Input::Cut(CutTag(tag)));
    }

    /// Takes a backup cut of the ledger as it is at the end of the run.
    pub fn take_last_backup_cut(&mut self) {
        let tag = CutTag(self.now.as_nanos() as u64);
        let is_taken = |world: &Self| {
            let cuts = &world.invariants.reference(AuditLog::ADMIN_PARTITION).backup_cuts;
            cuts.values().any(|cut| cut.tag() == tag)
        };
        for _ in 0..CUT_REQUESTS_MAX {
            let gateway = self.any_gateway().expect("every node is running");
            self.give(gateway, Input::Cut(tag));
            if self.run_until(ms(500), is_taken) {
                return;
            }
        }
        fail!(Stuck, "an idle cluster takes no backup cut");
    }

    /// Restores each backup cut, and checks that it invents no decision, lacks none that had been
    /// answered, and holds no half of a transfer.
    pub fn check_backups(&mut self) {
        let references = self.invariants.references();
        for (&epoch, cut) in &self.invariants.reference(AuditLog::ADMIN_PARTITION).backup_cuts {
            let ledgers = self.restore_cut(epoch);
            let decisions = prove(&ledgers, references, epoch);
            for &decision in decisions.values() {
                let is_true =
                    self.decision(decision.transfer.id).is_some_and(|it| it.1 == decision);
                check!(is_true, "backup cut {epoch} holds {decision:?}, which the log does not");
            }
            let (mut trail, admin) = (AuditTrail::default(), AuditLog::ADMIN_PARTITION.index());
            trail.follow(&ledgers[admin], &references[admin].archive);
            self.check_backup_has_acknowledged(Time::from_nanos(cut.tag().0), &decisions, &trail);
            let was_busy = references.iter().any(|it| it.has_decided_in(epoch));
            self.trace.coverage.note_if(was_busy, Seen::BackupCutAmidTransfers);
        }
    }

    /// The partitions that a restore would make of the cut of this epoch.
    pub fn restore_cut(&self, epoch: Epoch) -> Vec<Partition> {
        let tag = self.invariants.reference(AuditLog::ADMIN_PARTITION).backup_cuts[&epoch].tag();
        let restore = |reference: &Reference| match reference.backup_cuts.get(&epoch) {
            Some(part) if part.tag() == tag => rebuild(part, reference),
            _ => fail!(Unsafe, "p{} has no part in cut {epoch}", reference.ledger().id().0),
        };
        self.invariants.references().iter().map(restore).collect()
    }

    /// Checks that a restored cut holds every transfer and admin operation that had been answered
    /// by the time `by`.
    fn check_backup_has_acknowledged(
        &self,
        by: Time,
        decisions: &BTreeMap<TransferId, Decision>,
        audit_log: &AuditTrail,
    ) {
        for sent in &self.clients.calls {
            let Some((_, reply)) = sent.reply.as_ref().filter(|(at, _)| *at <= by) else {
                continue;
            };
            let is_kept = match (&sent.call, reply) {
                (&Call::Transfer(transfer), &Reply::Decided { outcome, time, .. }) => {
                    decisions.get(&transfer.id) == Some(&Decision { transfer, outcome, time })
                }
                (Call::AdminOp(operation), Reply::Changed { .. } | Reply::Cutoff(_)) => {
                    audit_log.outcome(operation.id)
                        == self
                            .invariants
                            .reference(AuditLog::ADMIN_PARTITION)
                            .audit_trail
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
}

/// Rebuilds a partition from its state at a cut and its archive, as a restore does. Checks that
/// each account's balance, limit and status have been recomputed correctly from the archive alone.
fn rebuild(cut: &BackupCut, reference: &Reference) -> Partition {
    let mut rebuild = Rebuild::new(BackupCut::from_bytes(&cut.to_bytes()).expect("it reads back"));
    let read = rebuild.read(&reference.archive[..cut.archive_end().0 as usize]);
    let rebuilt = read
        .and_then(|()| rebuild.finish())
        .unwrap_or_else(|why| fail!(Unsafe, "cut {}: {why}", cut.epoch()));
    let (_, image) = reference.state_at(cut.epoch()).expect("the cut's epoch has been executed");
    let original = Partition::from(image.clone());
    check!(rebuilt.rules() == original.rules(), "cut {} has other rules", cut.epoch());
    for (_, record) in reference.records() {
        if let Record::Opened(Opening { account, .. }) = record {
            let [recomputed, held] = [&rebuilt, &original].map(|ledger| ledger.account(account));
            check!(recomputed == held, "the archive gives {recomputed:?} for {held:?}");
        }
    }
    rebuilt
}

/// Verifies the restored partitions as `meridian verify` would, and checks that each transfer in
/// them is complete. Returns their decisions.
fn prove(
    ledgers: &[Partition],
    references: &[Reference],
    epoch: Epoch,
) -> BTreeMap<TransferId, Decision> {
    let (mut legs, mut decisions) = (Legs::default(), BTreeMap::new());
    for (ledger, reference) in ledgers.iter().zip(references) {
        let archive = &reference.archive[..ledger.archive_end().0 as usize];
        let mut proof = Proof::begin(ledger.image(), || {});
        while let Some(wanted) = proof.wanted() {
            proof
                .read(&archive[wanted.start as usize..wanted.end as usize])
                .expect("the records are sound");
        }
        let evidence = proof.finish();
        check!(evidence.discrepancies.is_empty(), "cut {epoch}: {:?}", evidence.discrepancies);
        legs.merge(&evidence.legs);
        let mut at = 0;
        while let Ok((record, len)) = Record::decode(&archive[at..], ArchiveOffset(at as u64)) {
            if let Record::Decided(decision) = record {
                let again = decisions.insert(decision.transfer.id, decision);
                check!(again.is_none(), "cut {epoch} decides {decision:?} twice");
            }
            at += len;
        }
    }
    let odd = legs.unmatched.remainder().or(legs.undecided.remainder());
    check!(
        legs.add_up(),
        "cut {epoch} holds half of a transfer, or wrong totals: {}, {odd:?}",
        legs.net
    );
    decisions
}
