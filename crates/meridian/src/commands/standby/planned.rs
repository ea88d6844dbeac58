//! The old ledger's part in `meridian standby promote --planned`, and `meridian standby reopen`.
//!
//! The ledger is closed first. Its logs go on, so it can still make a cut, but no node gives an answer. The standby
//! is prepared from such a cut. Only then is the closure made final, and the standby converted.
//!
//! Invariant: every data node has confirmed one and the same turn before that cut and after it. So none has given
//! an answer that the cut lacks, and none will.

use anyhow::{Result, ensure};
use backup::Progress;
use backup::standby::{Candidate, Machines, Plan};
use config::{Amendment, Closure, Cluster, Loss, Policy, Stamp};
use uuid::Uuid;

use crate::commands::require_status;
use crate::policy::Answers;
use crate::report::Report;

/// The ledger that a standby follows, with its present machines, for calls as this host's operator.
pub fn followed(machines: &Machines, standby: &Cluster) -> Result<Cluster> {
    let mut ledger = machines.ledger()?;
    ledger.acting_operator.clone_from(&standby.acting_operator);
    ledger.follow(&require_status(&ledger)?)?;
    Ok(ledger)
}

/// The policy that the ledger's data nodes have after the amendment. Fails unless each of them has this closure.
fn at_every_node(ledger: &Cluster, closure: Option<Closure>) -> Result<Policy> {
    let amendment =
        closure.map(|closure| Amendment { closure: Some(closure), ..Amendment::default() });
    let answers = Answers::gather(ledger, amendment.as_ref())?;
    ensure!(
        ledger.data_nodes().all(|node| answers.has_heard(&node.name)),
        "a planned move needs every data node of the ledger:\n{}",
        answers.describe_failures().trim_end()
    );
    let policy = answers.merged(ledger)?;
    ensure!(
        closure.is_none_or(|wanted| policy.closure_of(ledger.id) == wanted),
        "another command has closed or reopened the ledger meanwhile"
    );
    Ok(policy)
}

/// Fails if the move could not be made now. It does not close the ledger.
pub fn check(machines: &mut Machines, ledger: &Cluster, standby: Uuid) -> Result<()> {
    let policy = at_every_node(ledger, None)?;
    if policy.closure_of(ledger.id).is_closed() {
        ensure_moves_to(standby, ledger, &policy)?;
    }
    machines.catch_up().map(drop)
}

/// A closed ledger keeps the standby that it had, so this lets only one standby take over.
fn ensure_moves_to(standby: Uuid, ledger: &Cluster, policy: &Policy) -> Result<()> {
    ensure!(
        policy.standby_of(ledger.id) == Some(standby),
        "the ledger has been closed for a move to another standby; see its `meridian status`"
    );
    Ok(())
}

/// Closes the ledger for good, and returns the plan for which the standby is prepared. If that fails while the
/// closure can be undone, this tries to put both back to work.
pub fn hand_over(
    machines: &mut Machines,
    ledger: &Cluster,
    standby: Uuid,
    stamp: Stamp,
    progress: Progress,
) -> Result<Plan> {
    let closed = at_every_node(ledger, None)?.closure_of(ledger.id).toward(true);
    let mut close_and_prepare = || {
        progress("closing the ledger");
        ensure_moves_to(standby, ledger, &at_every_node(ledger, Some(closed))?)?;
        let last_answered = machines.catch_up()?;
        let loss_of = |tried: &Candidate| {
            ensure!(
                tried.position.epoch >= last_answered,
                "no sound machine of the standby has the last cut"
            );
            // A loss that the ledger has not announced yet must still be announced.
            Ok(if tried.loss == Loss::Unknown { Loss::Unknown } else { Loss::Nothing })
        };
        machines.prepare(stamp, loss_of, progress)
    };
    let mut plan = close_and_prepare().map_err(|error| {
        let is_open = reopen(ledger).is_ok_and(|is_everywhere| is_everywhere);
        _ = machines.follow_again();
        error.context(match is_open {
            true => "the move has been called off, and the ledger serves again",
            false => "the ledger may still be closed; run this again, or `meridian standby reopen`",
        })
    })?;
    let policy = at_every_node(ledger, Some(Closure { is_final: true, ..closed }));
    plan.add_policy(
        policy
            .map_err(|error| error.context("the ledger may be closed for good; run this again"))?,
    );
    Ok(plan)
}

/// Returns whether every data node has confirmed it. The others hear of it from their peers.
fn reopen(ledger: &Cluster) -> Result<bool> {
    let open = Answers::gather(ledger, None)?.merged(ledger)?.closure_of(ledger.id).toward(false);
    ensure!(
        !open.is_closed(),
        "the ledger is closed for good, because its standby may have taken over; finish the move with \
         `meridian standby promote --planned`"
    );
    Ok(at_every_node(ledger, Some(open)).is_ok())
}

pub fn run_reopen(ledger: &Cluster) -> Result<Report> {
    let is_everywhere = reopen(ledger)?;
    let text = match is_everywhere {
        true => {
            "The ledger is open. Start any of the standby's machines that the move has stopped."
        }
        false => {
            "Not every data node has confirmed that the ledger is open; see `meridian status`."
        }
    };
    Ok(Report::new(&serde_json::json!({ "open": is_everywhere }), text).answer(is_everywhere))
}
