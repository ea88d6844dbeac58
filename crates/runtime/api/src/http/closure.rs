//! The checks on a request to close or reopen the ledger, and the refusal that a closed ledger gives.
//!
//! A closure spreads with the policy, in which the greater turn wins and a final closure is never undone.
//! So a node must check each one before it merges it, or one request could stop the ledger for good, or
//! revive one that has moved.

use config::{Closure, Consent, Policy, PolicyFile, Serial, Stamp};
use service::{Operation, Standing};
use uuid::Uuid;
use wire::{Class, Problem};

use super::second_operator;

/// Fails unless a ledger of this standing performs the operation.
pub(super) fn check_standing(standing: Standing, operation: Operation) -> Result<(), Problem> {
    if standing.allows(operation) { Ok(()) } else { Err(refusal_for(standing)) }
}

pub(super) fn refusal_for(standing: Standing) -> Problem {
    let why = match standing {
        Standing::Serving | Standing::Closing => {
            "this ledger is closed for a move to its standby; see `meridian status`"
        }
        Standing::Moved => "this ledger has moved to its standby; use the standby's cluster file",
        Standing::Superseded => {
            "a recovery or a restore has replaced this ledger; use the current cluster file"
        }
    };
    Problem::new(Class::Retry, "ledger_closed", why)
}

/// An operator's request to close or reopen the ledger.
pub(super) struct Request {
    pub wanted: Closure,
    /// The ID of this node's ledger.
    pub ledger: Uuid,
    pub stamp: Stamp,
    /// The operator's certificate.
    pub key: Serial,
    pub needs_two_operators: bool,
}

impl Request {
    /// Fails unless the closure may be merged into `policy`. Under the two-person rule it notes there that
    /// this operator has asked, even if it then fails, so that a second operator can follow.
    pub fn check(&self, policy: &mut Policy, file: &PolicyFile) -> Result<(), Problem> {
        let Self { wanted, ledger, stamp, key, needs_two_operators } = *self;
        let refuse = |why| Err(Problem::new(Class::Conflict, "order_refused", why));
        let present = policy.closure_of(ledger);
        if wanted.ledger != ledger {
            return refuse("that closure is of another ledger");
        } else if wanted == present {
            return Ok(());
        } else if !present.may_become(wanted) {
            return refuse("another command has closed or reopened the ledger meanwhile");
        } else if !wanted.is_closed() {
            return Ok(());
        } else if policy.standby_of(ledger).is_none() {
            return refuse("this ledger has no standby to move to");
        } else if !needs_two_operators {
            return Ok(());
        }
        // One consent covers closing the ledger and making that same closure final, and no later move.
        let consent = Consent::to_close(ledger, wanted.turn);
        if !policy.has_request_for(&consent, key, stamp) {
            policy.add_request_for(&consent, key, stamp);
        }
        if policy.has_other_request_for(&consent, stamp) {
            return Ok(());
        }
        let (id, what) =
            (format!("{ledger} {} {}", wanted.turn, stamp.by), "ask to close the ledger");
        file.add_note_unless_repeated(config::note("close", id, stamp, what.into()));
        Err(second_operator::refusal(
            "under the two-person rule, a second operator must ask for the same move within an hour"
                .into(),
        ))
    }
}
