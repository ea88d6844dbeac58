//! Converts the audit log's entries to and from protocol buffers.

use model::{
    Approval, Attribution, AuditAction, AuditEntry, Confirmation, CutoffNumber, DeclineReason,
    MemberId, OpenedRange, OpenedSums, OwnAct, PaymentKind, PaymentStep, Refusal, StepAction,
    StepOutcome, Timestamp,
};

use super::admin::{decode_change, encode_change};
use super::members::{decode_confirmation, encode_confirmation};
use super::payments::{decode_payment, encode_payment};
use super::{Numbered, decode_id, encode_id};
use crate::proto;
use crate::proto::audit_entry::{self, Action};

pub(super) fn encode_entry(entry: AuditEntry) -> proto::AuditEntry {
    let AuditEntry { number, attribution, action, recorded, approval } = entry;
    let approval = approval.map(|it| audit_entry::Approval {
        proposal: it.proposal,
        proposed_by: it.proposed_by.into(),
        approved_by: it.approved_by.into(),
        expires_unix_ms: it.expires.0,
    });
    proto::AuditEntry {
        number,
        operator: attribution.operator.into(),
        asked_at_unix_ms: attribution.at_unix_ms,
        recorded_at_unix_ms: recorded.map(|it| it.0),
        approval,
        action: encode_action(action),
    }
}

fn encode_action(action: AuditAction) -> Option<Action> {
    let opened = |OpenedRange { count, lowest, highest }, members| {
        let (lowest, highest) = (lowest.get(), highest.get());
        Action::Opened(audit_entry::Opened { count, lowest, highest, members })
    };
    Some(match action {
        AuditAction::Changed { id, change, refusal } => Action::Changed(audit_entry::Changed {
            change: Some(encode_change(id, change)),
            refusal: refusal.map(Numbered::number),
        }),
        AuditAction::CutOff { id, cutoff } => {
            Action::CutOff(audit_entry::CutOff { id: encode_id(id), cutoff: cutoff.0 })
        }
        AuditAction::Opened(range) => opened(range, Vec::new()),
        AuditAction::OpenedFor(range, members) => {
            let sums = |(member, sums): (MemberId, OpenedSums)| audit_entry::OpenedSums {
                member: member.get().into(),
                count: sums.count,
                opening_balance: sums.balance.to_string(),
                overdraft_limit: sums.limit.to_string(),
            };
            opened(range, members.into_iter().map(sums).collect())
        }
        AuditAction::Upgraded { rules } => {
            Action::Upgraded(audit_entry::Upgraded { rules: rules.get().into() })
        }
        AuditAction::Paid(kind, payment, outcome) => {
            let terms =
                PaymentStep { payment: *payment, action: StepAction::Pay(Default::default()) };
            let declined =
                if let StepOutcome::Declined(why) = outcome { Some(why.number()) } else { None };
            Action::Paid(audit_entry::Paid {
                kind: kind.number(),
                payment: Some(encode_payment(&terms)),
                declined,
            })
        }
        AuditAction::ChangedOwn(act, member, account) => {
            Action::ChangedOwn(audit_entry::ChangedOwn {
                act: act.number(),
                member: member.get().into(),
                account: account.get(),
            })
        }
        AuditAction::Noted { kind, what } => {
            Action::Noted(audit_entry::Noted { kind: kind.into(), what: what.into() })
        }
        AuditAction::Proposed { acts, expires } => Action::Proposed(audit_entry::Proposed {
            acts: acts.iter().cloned().collect(),
            expires_unix_ms: expires.0,
        }),
        AuditAction::Approved(proposal) => Action::Approved(proposal),
        AuditAction::Cancelled(proposal) => Action::Cancelled(proposal),
        AuditAction::ConfirmedBlocks(Confirmation::Own(member)) => {
            Action::ConfirmedOwnBlocks(member.get().into())
        }
        AuditAction::ConfirmedBlocks(confirmation) => {
            Action::ConfirmedBlocks(encode_confirmation(confirmation))
        }
        AuditAction::Other => return None,
    })
}

pub(super) fn decode_entry(entry: proto::AuditEntry) -> Option<AuditEntry> {
    let approval = match entry.approval {
        None => None,
        Some(it) => Some(Approval {
            proposal: it.proposal,
            proposed_by: it.proposed_by.parse().ok()?,
            approved_by: it.approved_by.parse().ok()?,
            expires: Timestamp(it.expires_unix_ms),
        }),
    };
    let (operator, at_unix_ms) = (entry.operator.parse().ok()?, entry.asked_at_unix_ms);
    Some(AuditEntry {
        number: entry.number,
        attribution: Attribution { operator, at_unix_ms },
        action: entry.action.and_then(decode_action).unwrap_or(AuditAction::Other),
        recorded: entry.recorded_at_unix_ms.map(Timestamp),
        approval,
    })
}

/// Returns `None` for an act of a later release, such as its switch of the rules.
fn decode_action(action: Action) -> Option<AuditAction> {
    let member = |number: u32| MemberId::try_from(u64::from(number)).ok();
    Some(match action {
        Action::Changed(changed) => {
            let (id, change) = decode_change(changed.change?).ok()?;
            AuditAction::Changed { id, change, refusal: changed.refusal.map(Refusal::of) }
        }
        Action::CutOff(it) => {
            AuditAction::CutOff { id: decode_id(&it.id).ok()?, cutoff: CutoffNumber(it.cutoff) }
        }
        Action::Opened(audit_entry::Opened { count, lowest, highest, members }) => {
            let (lowest, highest) = (lowest.try_into().ok()?, highest.try_into().ok()?);
            let sums = |it: &audit_entry::OpenedSums| {
                let (balance, limit) =
                    (it.opening_balance.parse().ok()?, it.overdraft_limit.parse().ok()?);
                Some((member(it.member)?, OpenedSums { count: it.count, balance, limit }))
            };
            let range = OpenedRange { count, lowest, highest };
            match members.is_empty() {
                true => AuditAction::Opened(range),
                false => {
                    AuditAction::OpenedFor(range, members.iter().map(sums).collect::<Option<_>>()?)
                }
            }
        }
        Action::Upgraded(audit_entry::Upgraded { rules }) => {
            AuditAction::Upgraded { rules: u8::try_from(rules).ok()?.try_into().ok()? }
        }
        Action::Paid(audit_entry::Paid { kind, payment, declined }) => {
            let kind = <PaymentKind as Numbered>::of(kind)?;
            let outcome = match (declined, kind) {
                (Some(reason), _) => StepOutcome::Declined(DeclineReason::of(reason)),
                (None, PaymentKind::Hold) => StepOutcome::Held,
                (None, PaymentKind::Void) => StepOutcome::Voided,
                (None, _) => StepOutcome::Settled,
            };
            AuditAction::Paid(kind, decode_payment(payment?).ok()?.payment.into(), outcome)
        }
        Action::ChangedOwn(it) => AuditAction::ChangedOwn(
            <OwnAct>::of(it.act)?,
            member(it.member)?,
            it.account.try_into().ok()?,
        ),
        Action::Noted(it) => AuditAction::Noted { kind: it.kind.into(), what: it.what.into() },
        Action::Proposed(it) => AuditAction::Proposed {
            acts: std::sync::Arc::new(it.acts.into_iter().collect()),
            expires: Timestamp(it.expires_unix_ms),
        },
        Action::Approved(proposal) => AuditAction::Approved(proposal),
        Action::Cancelled(proposal) => AuditAction::Cancelled(proposal),
        Action::ConfirmedOwnBlocks(number) => {
            AuditAction::ConfirmedBlocks(Confirmation::Own(member(number)?))
        }
        Action::ConfirmedBlocks(confirmation) => {
            AuditAction::ConfirmedBlocks(decode_confirmation(confirmation).ok()?)
        }
    })
}
