//! What a seal's hashes are made of. `docs/settlement.md` describes it for other programs.
//!
//! Invariant: these encodings never change, or every seal that has been sent out would show a difference.

use std::fmt;

use anyhow::{Result, ensure};
use model::{
    AccountId, AuditAction, AuditEntry, CutoffReport, DeclineReason, Line, MemberTotals,
    PostingCause, Refusal, StepOutcome,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use wire::text;

/// What this release cannot read whole would get another hash than the ledger's release gives it.
const TOO_OLD: &str = "is newer than this program; install the ledger's release";

/// The end of a chain. An empty chain is all zeros.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Hash(#[serde(with = "hex")] [u8; 32]);

impl fmt::Display for Hash {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.0))
    }
}

impl Hash {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    fn add(&mut self, item: &impl Serialize) {
        let mut hasher = Sha256::new_with_prefix(self.0);
        serde_json::to_writer(&mut hasher, item).expect("it is plain data");
        self.0 = hasher.finalize().into();
    }

    /// Extends the chain of the posting's account.
    pub(crate) fn add_posting(&mut self, line: &Line) -> Result<()> {
        let detail = line.detail.as_deref();
        let cause = detail.map_or(PostingCause::Pay { leg: 0 }, |it| it.cause);
        ensure!(
            !matches!(cause, PostingCause::Other { .. }),
            "a posting of {} {TOO_OLD}",
            text::of_id(line.transfer)
        );
        let label = if let PostingCause::Return(label) = &cause { Some(label) } else { None };
        self.add(&(
            text::of_id(line.transfer),
            cause.step_number(),
            cause.leg(),
            line.change.to_string(),
            line.balance.0.to_string(),
            line.counterparty.map(|it| it.to_string()),
            api::admin_json::time(line.time.0),
            detail.and_then(|it| it.reference.get()),
            label.map(|it| text::of_return_id(it.return_id)),
            label.and_then(|it| it.code.get()),
        ));
        Ok(())
    }

    /// A member's hash, from its accounts' chains in any order.
    pub(crate) fn of_accounts(chains: impl IntoIterator<Item = (AccountId, Self)>) -> Self {
        let (mut chains, mut hash) = (Vec::from_iter(chains), Self::default());
        chains.sort_unstable_by_key(|&(account, _)| account);
        chains.iter().for_each(|(account, chain)| hash.add(&(account.to_string(), chain)));
        hash
    }

    /// An entry is hashed as the API gives it, but for the words that a later release may change. An act
    /// outside the ledger has only words, and those are stored.
    pub(crate) fn add_audit_entry(&mut self, entry: &AuditEntry) -> Result<()> {
        let is_newer = matches!(
            entry.action,
            AuditAction::Other
                | AuditAction::Changed { refusal: Some(Refusal::Other), .. }
                | AuditAction::Paid(.., StepOutcome::Declined(DeclineReason::Other))
        );
        ensure!(!is_newer, "entry {} of the audit log {TOO_OLD}", entry.number);
        let mut json = api::audit_json::page(std::slice::from_ref(entry), 0)["entries"][0].take();
        let fields = json.as_object_mut().expect("an entry is an object");
        fields.remove("message");
        if !matches!(entry.action, AuditAction::Noted { .. }) {
            fields.remove("what");
        }
        json.sort_all_objects();
        self.add(&json);
        Ok(())
    }

    pub(crate) fn add_cutoff(&mut self, report: &CutoffReport) {
        let row = |(member, position): (&model::MemberId, &model::Position)| {
            let totals = report.totals.as_ref().and_then(|it| it.members.get(member));
            let totals =
                totals.into_iter().flat_map(|&MemberTotals { debits, credits, issued, held }| {
                    [
                        debits.sum,
                        debits.count.into(),
                        credits.sum,
                        credits.count.into(),
                        issued,
                        held,
                    ]
                });
            let sums = [member.get().into(), position.balance, position.opening_balance];
            Vec::from_iter(sums.into_iter().chain(totals).map(|it: i128| it.to_string()))
        };
        let rows = Vec::from_iter(report.positions.iter().map(row));
        self.add(&(report.number.to_string(), report.issuer.map(|it| it.to_string()), rows));
    }
}
