//! Checks admin operations. It compares the audit log with the answers that operators were given
//! and, once nothing is in flight, with the archives.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{
    AccountId, AdminAction, AdminOp, AuditAction, AuditEntry, AuditLog, Change, Cutoff,
    CutoffNumber, MemberId, OverdraftLimit, PaymentKind, Position, Posting, Record, Rules, StepKey,
    TransferId,
};
use node::Time;
use service::{Call, Caller, Reply};

use super::Reference;
use super::audit_trail::AuditTrail;
use crate::failure::check;
use crate::world::World;

pub fn reference_audit_log(references: &[Reference]) -> &AuditTrail {
    &references[AuditLog::ADMIN_PARTITION.index()].audit_trail
}

/// Returns the changes that were made and not refused, with their IDs.
pub fn changes(references: &[Reference]) -> impl Iterator<Item = (TransferId, Change)> {
    reference_audit_log(references).entries.iter().filter_map(|entry| match entry.action {
        AuditAction::Changed { id, change, refusal: None } => Some((id, change)),
        _ => None,
    })
}

/// Returns the highest overdraft limit that the account has had.
pub fn highest_limit(
    references: &[Reference],
    account: AccountId,
    first: OverdraftLimit,
) -> OverdraftLimit {
    let limits = changes(references).filter_map(|(_, change)| match change {
        Change::SetLimit(of, limit) if of == account => Some(limit),
        _ => None,
    });
    limits.fold(first, Ord::max)
}

fn postings(references: &[Reference]) -> impl Iterator<Item = Posting> {
    let records = references.iter().flat_map(Reference::records);
    records.filter_map(|(_, record)| Some(*record.posting()?.0))
}

impl World<'_> {
    /// Checks that the reply to an admin operation matches the committed audit log.
    pub fn check_admin_reply(&self, operation: &AdminOp, reply: &Reply) {
        let audit_log = reference_audit_log(self.invariants.references());
        let action = audit_log.outcome(operation.id);
        let is_logged = match (reply, action.cloned()) {
            (
                &Reply::Changed { refusal, .. },
                Some(AuditAction::Changed { change, refusal: logged, .. }),
            ) => (AdminAction::Change(change), logged) == (operation.action, refusal),
            (Reply::Cutoff(told), Some(AuditAction::CutOff { cutoff, .. })) => {
                audit_log.cutoff(cutoff) == Some(&told.cutoff)
            }
            (Reply::Changed { .. } | Reply::Cutoff(_), _) => false,
            _ => true,
        };
        check!(
            is_logged,
            "P1: {operation:?} is answered {reply:?}, and the audit log says {action:?}"
        );
    }

    /// Reads the audit log as a client would, and checks it and every cut-off against the archives.
    /// Nothing may be in flight.
    pub fn check_admin_operations(&mut self) {
        let entries = self.read_audit_log();
        let references = self.invariants.references();
        check!(
            reference_audit_log(references).entries == entries,
            "the audit log reads {entries:?}"
        );
        self.check_each_act_is_audited_once(&entries);
        let opened = entries.iter().filter_map(|it| Some(it.action.opened()?.count as usize));
        let accounts: usize =
            references.iter().map(|reference| reference.ledger().account_count()).sum();
        check!(
            opened.sum::<usize>() + self.own_openings().count() == accounts,
            "the audit log does not account for {accounts} accounts"
        );

        let postings: Vec<_> = postings(references).collect();
        let mut cutoff_of = BTreeMap::new();
        for (_, record) in references.iter().flat_map(Reference::records) {
            let Some((leg, detail)) = record.posting().filter(|it| it.0.counterparty.is_some())
            else {
                continue;
            };
            let key =
                StepKey { id: leg.transfer, number: detail.map_or(0, |it| it.cause.step_number()) };
            let epoch = *cutoff_of.entry(key).or_insert(leg.cutoff);
            check!(
                epoch == leg.cutoff,
                "a cut-off separates {leg:?} from its other leg, which is in cut-off {epoch}"
            );
        }
        if self.setup.first_rules >= Rules::V2 {
            let mut fundings = postings.iter().filter(|posting| posting.counterparty.is_none());
            let shared =
                fundings.find(|funding| cutoff_of.contains_key(&StepKey::first(funding.transfer)));
            check!(shared.is_none(), "a transfer has the ID of the funding {shared:?}");
        }
        for entry in entries {
            let AuditAction::CutOff { id, cutoff } = entry.action else { continue };
            check_positions(
                reference_audit_log(references).cutoff(cutoff).expect("it is kept"),
                &postings,
                references,
            );
            self.check_cutoff_is_linearizable(
                AdminOp::new(id, AdminAction::CutOff),
                cutoff,
                &cutoff_of,
            );
        }
    }

    /// No ID is in the audit log twice. A transfer is there if an operator's call decided it, and only then.
    fn check_each_act_is_audited_once(&self, entries: &[AuditEntry]) {
        let mut keys = BTreeSet::new();
        for AuditEntry { action, .. } in entries {
            let key = match action {
                AuditAction::Paid(PaymentKind::Pay, payment, _) => Some(StepKey::first(payment.id)),
                other => other.outcome().map(|it| it.key()),
            };
            check!(key.is_none_or(|key| keys.insert(key)), "the audit log has {action:?} twice");
        }
        for sent in &self.clients.calls {
            if let Call::Transfer(transfer) = sent.call
                && let Some((_, Reply::Decided { replayed: false, time, .. })) = sent.reply
                && self.decision(transfer.id).is_some_and(|(_, kept)| kept.time == time)
                && self.setup.first_rules >= Rules::OVERSIGHT
            {
                let is_audited = keys.contains(&StepKey::first(transfer.id));
                check!(
                    is_audited == (sent.caller == Caller::Operator),
                    "the audit log is wrong on whether an operator made {transfer:?}"
                );
            }
        }
    }

    fn read_audit_log(&mut self) -> Vec<AuditEntry> {
        let mut entries = Vec::new();
        loop {
            let (call, first) =
                (Call::Audit { after: entries.len() as u64, limit: 50 }, self.clients.calls.len());
            self.clients.send_until_answered(self.now, Caller::Operator, call);
            self.await_that("a page of the audit log is read", |world| world.clients.are_done());
            let mut replies = self.clients.calls[first..].iter().flat_map(|sent| &sent.reply);
            match replies.find_map(
                |(_, reply)| if let Reply::Audit(page) = reply { Some(page) } else { None },
            ) {
                Some(page) if !page.is_empty() => entries.extend_from_slice(page),
                _ => return entries,
            }
        }
    }

    /// Checks that a cut-off includes each transfer that was acknowledged before the cut-off was
    /// asked for, and no transfer that was first sent after the cut-off was answered.
    fn check_cutoff_is_linearizable(
        &self,
        operation: AdminOp,
        cutoff: CutoffNumber,
        cutoff_of: &BTreeMap<StepKey, CutoffNumber>,
    ) {
        let operation = Call::AdminOp(operation.into());
        let submissions = self.clients.calls.iter().filter(|sent| sent.call == operation);
        let asked = submissions.clone().map(|sent| sent.at).min().expect("somebody asked for it");
        let answers = submissions
            .flat_map(|sent| &sent.reply)
            .filter(|(_, reply)| matches!(reply, Reply::Cutoff(_)));
        let answered = answers.map(|(at, _)| *at).min().unwrap_or(Time::MAX);
        let mut first_sent = BTreeMap::new();
        for sent in &self.clients.calls {
            let Call::Transfer(transfer) = sent.call else { continue };
            let Some(&epoch) = cutoff_of.get(&StepKey::first(transfer.id)) else { continue };
            let came_before = matches!(sent.reply, Some((at, Reply::Decided { .. })) if at < asked);
            let came_after = *first_sent.entry(transfer.id).or_insert(sent.at) > answered;
            check!(
                !came_before || epoch <= cutoff,
                "cut-off {cutoff} lacks {transfer:?}, acknowledged before it"
            );
            check!(
                !came_after || epoch > cutoff,
                "cut-off {cutoff} has {transfer:?}, sent after it"
            );
        }
    }
}

/// Checks that each member's postings up to a cut-off add up to its position. Also checks that no
/// account is past its limit at the cut-off, as it would be if it had spent a later credit.
fn check_positions(cutoff: &Cutoff, postings: &[Posting], references: &[Reference]) {
    let (mut members, mut accounts) =
        (BTreeMap::<MemberId, i128>::new(), BTreeMap::<AccountId, i128>::new());
    for posting in postings.iter().filter(|posting| posting.cutoff <= cutoff.number) {
        *members.entry(posting.member).or_default() += i128::from(posting.change);
        *accounts.entry(posting.account).or_default() += i128::from(posting.change);
    }
    for (member, Position { balance, opening_balance }) in &cutoff.positions {
        let posted = members.remove(member).unwrap_or(0);
        check!(
            opening_balance + posted == *balance,
            "member {member} has {posted} in postings, but {cutoff:?}"
        );
    }
    check!(
        members.is_empty() && cutoff.total == 0,
        "{cutoff:?} does not add up, or leaves out {members:?}"
    );
    for (_, record) in references.iter().flat_map(Reference::records) {
        let Record::Opened(opening) = record else { continue };
        let Some(posted) = accounts.get(&opening.account) else { continue };
        let funds =
            opening.balance.spendable(highest_limit(references, opening.account, opening.limit));
        check!(
            funds + posted >= 0,
            "P3: at cut-off {}, account {} is past its limit",
            cutoff.number,
            opening.account
        );
    }
}
