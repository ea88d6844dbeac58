//! The audit log's entries as JSON and in words, which the HTTP API and the command line share.

use ledger::{
    Approval, AuditAction, AuditEntry, Confirmation, OpenedRange, OpenedSums, OwnAct, Payment,
    PaymentKind, Refusal, StepOutcome, Timestamp,
};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::Value;
use wire::text;

use crate::admin_json::ChangeAndOutcome;
use crate::json::{
    AccountNumber, Act, Amount, CapAmount, Count, Member, OrderId, Sum, Time, sorted,
};
use crate::outcome_and_reason;

#[derive(JsonSchema, Serialize)]
pub(crate) struct AuditPage {
    entries: Vec<Entry>,
    next: Count,
}

/// A call that opens accounts leaves one entry for each partition, with `count`, `lowest` and
/// `highest`. Unless it is from before rules 4, it also has the sums of their balances and limits, in all and for each
/// member.
#[derive(Default, JsonSchema, Serialize)]
#[schemars(rename = "AuditEntry")]
struct Entry {
    number: Count,
    /// The name in the certificate. For `confirm_own_blocks` it is `member-` and the member's number.
    operator: String,
    /// When the operation was requested, by the clock of the node that received the request.
    asked_at: Time,
    /// The settlement time at which the entry was written. One from before rules 4 has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    recorded_at: Option<Time>,
    #[schemars(extend("enum" = [
        "block", "unblock", "close", "set_limit", "fund", "suspend", "reinstate", "open", "cutoff",
        "upgrade", "withdraw", "set_quota", "two_person_on", "two_person_off", "pay", "hold",
        "post", "void", "return", "open_for_member", "block_for_member", "unblock_for_member",
        "propose", "approve", "cancel", "revoke", "set_rate_limit", "drain", "undrain", "evict",
        "end_eviction", "set_eviction_threshold", "change_machines", "backup", "copy", "verify",
        "recover", "restore", "finish_backup", "verify_sound", "verify_unsound", "backup_sound",
        "backup_unsound", "vouch", "stop_debits", "resume_debits", "set_cap", "clear_cap",
        "confirm_own_blocks", "confirm_operators_blocks", "confirm_members_blocks", "confirm_all_blocks",
    ]))]
    action: String,
    /// The act in words. Its wording may change.
    what: String,
    #[schemars(extend("enum" = ["done", "refused", "settled", "declined", "held", "voided"]))]
    outcome: &'static str,
    #[serde(flatten)]
    reason: Option<Reason>,
    /// For people, if it was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<OrderId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<AccountNumber>,
    #[serde(skip_serializing_if = "Option::is_none")]
    member: Option<Member>,
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    opening_balance: Option<Sum>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overdraft_limit: Option<Sum>,
    #[serde(skip_serializing_if = "Option::is_none")]
    quota: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cap: Option<CapAmount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    warn_below: Option<CapAmount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cutoff: Option<Count>,
    /// The version of the rules to which an upgrade switched the ledger.
    #[serde(skip_serializing_if = "Option::is_none")]
    rules: Option<u8>,
    #[serde(flatten)]
    opened: Option<Opened>,
    #[serde(skip_serializing_if = "Option::is_none")]
    members: Option<Vec<OpenedFor>>,
    #[serde(flatten)]
    paid: Option<Paid>,
    /// Those of a new proposal, which has this entry's number.
    #[serde(skip_serializing_if = "Option::is_none")]
    acts: Option<Vec<Act>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires: Option<Time>,
    /// The one that was approved or cancelled, or that allowed the act.
    #[serde(skip_serializing_if = "Option::is_none")]
    proposal: Option<Count>,
    #[serde(skip_serializing_if = "Option::is_none")]
    proposed_by: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    approved_by: Option<String>,
}

#[derive(JsonSchema, Serialize)]
struct Reason {
    /// Why a change was refused, or a payment declined.
    #[schemars(extend("nullable" = true))]
    reason: Option<RefusalOrDecline>,
}

#[derive(JsonSchema, Serialize)]
#[serde(untagged)]
enum RefusalOrDecline {
    Refusal(Refusal),
    #[schemars(extend("enum" = [
        "insufficient_funds", "unknown_account", "account_blocked", "account_closed", "overflow",
        "deadline_passed", "too_many_holds", "debits_stopped", "cap_exceeded",
    ]))]
    Decline(&'static str),
}

#[derive(JsonSchema, Serialize)]
struct Opened {
    count: u64,
    lowest: AccountNumber,
    highest: AccountNumber,
}

#[derive(JsonSchema, Serialize)]
struct OpenedFor {
    member: Member,
    count: u64,
    opening_balance: Sum,
    overdraft_limit: Sum,
}

#[derive(JsonSchema, Serialize)]
struct Paid {
    debit: AccountNumber,
    /// A payment's credits, which add up to its `amount`.
    legs: Vec<Credit>,
    #[schemars(extend("nullable" = true))]
    reference: Option<String>,
}

#[derive(JsonSchema, Serialize)]
struct Credit {
    credit: AccountNumber,
    amount: Amount,
}

/// Formats a page of the audit log. `after` is the entry number that the page was requested from.
pub fn page(entries: &[AuditEntry], after: u64) -> Value {
    let next = Count::of(entries.last().map_or(after, |last| last.number));
    sorted(AuditPage { entries: entries.iter().map(entry).collect(), next })
}

fn entry(AuditEntry { number, attribution, action, recorded, approval }: &AuditEntry) -> Entry {
    let mut entry = Entry {
        number: Count::of(number),
        operator: attribution.operator.to_string(),
        asked_at: Timestamp(attribution.at_unix_ms).into(),
        recorded_at: recorded.map(Into::into),
        what: describe(action),
        ..fields(action)
    };
    if let Some(Approval { proposal, proposed_by, approved_by, .. }) = approval {
        entry.proposal = Some(Count::of(proposal));
        entry.proposed_by = Some(proposed_by.to_string());
        entry.approved_by = Some(approved_by.to_string());
    }
    entry
}

fn done(action: &str) -> Entry {
    Entry { action: action.into(), outcome: "done", ..Entry::default() }
}

fn fields(action: &AuditAction) -> Entry {
    match action {
        &AuditAction::Changed { id, change, refusal } => {
            changed(ChangeAndOutcome::new(id, change, refusal))
        }
        &AuditAction::CutOff { id, cutoff } => {
            Entry { id: Some(id.into()), cutoff: Some(Count::of(cutoff)), ..done("cutoff") }
        }
        AuditAction::Opened(range) => opened(range, range.count.into()),
        AuditAction::OpenedFor(range, members) => {
            let OpenedSums { count, balance, limit } = members.values().copied().sum();
            let members = members.iter().map(|(&member, sums)| OpenedFor {
                member: member.into(),
                count: sums.count,
                opening_balance: Sum::of(sums.balance),
                overdraft_limit: Sum::of(sums.limit),
            });
            Entry {
                opening_balance: Some(Sum::of(balance)),
                overdraft_limit: Some(Sum::of(limit)),
                members: Some(members.collect()),
                ..opened(range, count)
            }
        }
        &AuditAction::Upgraded { rules } => Entry { rules: Some(rules.get()), ..done("upgrade") },
        AuditAction::Paid(kind, payment, outcome) => paid(*kind, payment, *outcome),
        &AuditAction::ChangedOwn(act, member, account) => Entry {
            member: Some(member.into()),
            account: Some(account.into()),
            ..done(&format!("{}_for_member", verb(act)))
        },
        AuditAction::Noted { kind, .. } => done(kind),
        AuditAction::ConfirmedBlocks(confirmation) => Entry {
            member: confirmation.member().map(Into::into),
            ..done(match confirmation {
                Confirmation::Own(_) => "confirm_own_blocks",
                Confirmation::Operators => "confirm_operators_blocks",
                Confirmation::Member(_) => "confirm_members_blocks",
                Confirmation::All => "confirm_all_blocks",
            })
        },
        AuditAction::Proposed { acts, expires } => Entry {
            acts: Some(acts.iter().cloned().map(Act).collect()),
            expires: Some((*expires).into()),
            ..done("propose")
        },
        AuditAction::Approved(it) => Entry { proposal: Some(Count::of(it)), ..done("approve") },
        AuditAction::Cancelled(it) => Entry { proposal: Some(Count::of(it)), ..done("cancel") },
        AuditAction::Other => Entry { outcome: "other", ..done("other") },
    }
}

fn changed(it: ChangeAndOutcome) -> Entry {
    Entry {
        id: Some(it.id),
        account: it.account,
        member: it.member,
        overdraft_limit: it.overdraft_limit.map(|limit| Sum::of(limit.0)),
        amount: it.amount,
        quota: it.quota,
        cap: it.cap,
        warn_below: it.warn_below,
        outcome: it.outcome,
        reason: Some(Reason { reason: it.reason.map(RefusalOrDecline::Refusal) }),
        message: it.message,
        ..done(it.action.0)
    }
}

fn opened(range: &OpenedRange, count: u64) -> Entry {
    let opened = Opened { count, lowest: range.lowest.into(), highest: range.highest.into() };
    Entry { opened: Some(opened), ..done("open") }
}

fn paid(kind: PaymentKind, payment: &Payment, outcome: StepOutcome) -> Entry {
    let (&Payment { id, debit, legs, reference }, (outcome, reason)) =
        (payment, outcome_and_reason(outcome));
    let credits = legs
        .as_slice()
        .iter()
        .map(|it| Credit { credit: it.credit.into(), amount: it.amount.into() });
    let reference = reference.get().map(Into::into);
    Entry {
        outcome,
        reason: Some(Reason { reason: reason.map(RefusalOrDecline::Decline) }),
        id: Some(id.into()),
        amount: Some(legs.total().into()),
        paid: Some(Paid { debit: debit.into(), legs: credits.collect(), reference }),
        ..done(&name(kind))
    }
}

fn name(kind: PaymentKind) -> String {
    format!("{kind:?}").to_lowercase()
}

fn verb(act: OwnAct) -> &'static str {
    match act {
        OwnAct::Open => "open",
        OwnAct::Block => "block",
        OwnAct::Unblock => "unblock",
    }
}

/// One line that says what was done.
pub fn describe(action: &AuditAction) -> String {
    let accounts = |OpenedRange { count, lowest, highest }: &OpenedRange| match count {
        1 => format!("open account {lowest}"),
        _ => format!("open {count} accounts between {lowest} and {highest}"),
    };
    match action {
        AuditAction::Changed { change, refusal: None, .. } => change.to_string(),
        AuditAction::Changed { change, refusal: Some(why), .. } => {
            format!("{change} (refused: {why})")
        }
        AuditAction::CutOff { cutoff, .. } => format!("take cut-off {cutoff}"),
        AuditAction::Upgraded { rules } => format!("switch to rules {rules}"),
        AuditAction::Opened(range) => accounts(range),
        AuditAction::OpenedFor(range, members) => {
            let OpenedSums { balance, limit, .. } = members.values().copied().sum();
            let owners = match Vec::from_iter(members.keys())[..] {
                [member] => format!("member {member}"),
                _ => format!("{} members", members.len()),
            };
            format!("{} for {owners}: balance {balance}, limit {limit}", accounts(range))
        }
        AuditAction::Paid(kind, payment, outcome) => {
            let (kind, (outcome, reason)) = (name(*kind), outcome_and_reason(*outcome));
            let reason = reason.map(|it| format!(": {it}")).unwrap_or_default();
            let (terms, id) = (service::describe_payment(payment), text::of_id(payment.id));
            format!("{kind} {terms}, ID {id} ({outcome}{reason})")
        }
        AuditAction::ChangedOwn(act, member, account) => {
            format!("{} account {account} in the name of member {member}", verb(*act))
        }
        AuditAction::Noted { what, .. } => what.to_string(),
        AuditAction::ConfirmedBlocks(confirmation) => confirmation.to_string(),
        AuditAction::Proposed { acts, .. } => match acts.first().filter(|_| acts.len() == 1) {
            Some(act) => format!("propose: {act}"),
            None => format!("propose {} acts", acts.len()),
        },
        AuditAction::Approved(number) => format!("approve proposal {number}"),
        AuditAction::Cancelled(number) => format!("cancel proposal {number}"),
        AuditAction::Other => "an act that is newer than this program".into(),
    }
}
