//! Checks lookups. A lookup must return the true decision, and must never cause a transfer. It
//! answers only operators, the payer, and the payee of a transfer that settled.

use model::Outcome;
use service::Caller;
use uuid::Uuid;

use super::ids::Submission;
use super::queries::IdHistory;
use crate::{Found, Lookup, Promise, Verdict, event};

pub(super) fn judge(lookup: &Lookup, history: &IdHistory, verdict: &mut Verdict) {
    let Lookup { caller, id, sent, answered, found } = *lookup;
    verdict.checked.lookups += 1;
    verdict.checked.lookups_of_nothing += u64::from(found == Found::Nothing);
    if let Some(discrepancy) = discrepancy(lookup, history) {
        let (id, caller) = (Uuid::from_u128(id.0), event::name(caller));
        let explanation = format_args!(
            "a lookup of {id} by {caller}, sent at {sent}, found {found:?} at {answered}, {discrepancy}"
        );
        verdict.report(Promise::Lookups, explanation);
    }
}

fn discrepancy(
    &Lookup { caller, sent, answered, found, .. }: &Lookup,
    history: &IdHistory,
) -> Option<String> {
    let decision = history.decision();
    // If no client learnt the decision, any transfer that was sent in time may hold the ID.
    let mut holders = history
        .causes(answered)
        .filter(|it| decision.is_none_or(|known| known.transfer == it.transfer));
    let has_settled = decision.is_some_and(|known| known.outcome == Outcome::Settled);
    let is_party = |holder: &Submission| {
        let payee = holder.credit_owner.filter(|_| has_settled);
        let mut parties = [holder.debit_owner, payee].into_iter().flatten();
        caller == Caller::Operator || parties.any(|party| caller.acts_for(party))
    };
    match found {
        Found::Nothing => {
            let taken = history.known_taken();
            (taken < sent).then(|| format!("though the ID was known at {taken} to be taken"))
        }
        Found::Forbidden => holders.all(is_party).then(|| {
            "though the caller is a party to every transfer that can have held the ID".into()
        }),
        Found::Decision(told)
            if decision.is_none_or(|known| {
                (known.transfer, known.outcome) != (told.transfer, told.outcome)
            }) =>
        {
            Some(format!("though another was told {decision:?}"))
        }
        Found::Decision(_) => match holders.next() {
            None => Some("though no entitled caller had sent that transfer".into()),
            Some(holder) => {
                (!is_party(holder)).then(|| "though the caller is not a party to it".into())
            }
        },
    }
}
