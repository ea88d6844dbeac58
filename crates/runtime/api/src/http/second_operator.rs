//! The two-person rule for revocations, which only the authority's key can make good.
//!
//! One operator may revoke enough to shut out a stolen key. For more, a second must send the same request.
//! That is no proposal, because a thief could cancel those, or keep the ledger from committing them.
//!
//! A node announces a revocation to the others before it makes it, and then checks it again. So an operator
//! gains nothing by asking several nodes at once.
//!
//! Invariant: nothing that one operator sends can keep another from revoking it.
//!
//! Invariant: whatever one operator revokes, the ledger can serve, with that operator's evictions and without.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use config::{CONFIRM_WITHIN, Identity, PeerView, Policy, PolicyFile, Serial, Site, Stamp};
use ledger::{Note, ProposalAnswer, ProposalNumber, ProposalQuery};
use service::{Reply, Status};
use wire::{Class, Problem};

use super::{Caller, Shared, status};
use crate::backend::{Backend, Operator};

/// How many others one operator may revoke in a day.
const OPERATORS_MAX: usize = 1;
const MEMBERS_MAX: usize = 3;
const DAY_MS: u64 = 86_400_000;
const LEDGER_ANSWERS_WITHIN: Duration = Duration::from_millis(500);

/// The last request that was refused to each certificate, so no flood can displace another's.
#[derive(Default)]
pub(super) struct Unconfirmed(Mutex<BTreeMap<Serial, Request>>);

struct Request {
    stamp: Stamp,
    at: Instant,
    serials: Vec<Serial>,
}

impl Unconfirmed {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Serial, Request>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The note of another operator's request for this revocation, if there is one.
    fn confirmed_by(&self, stamp: Stamp, policy: &Policy, serials: &[Serial]) -> Option<Note> {
        let mut requests = self.lock();
        requests.retain(|&key, it| it.at.elapsed() < CONFIRM_WITHIN && !policy.is_revoked(key));
        let agrees = |first: &&Request| {
            // A request that has been carried out is no consent to revoking the replacements.
            let open = || first.serials.iter().filter(|&&it| !policy.is_revoked(it));
            first.stamp.by != stamp.by
                && serials.iter().all(|&serial| open().any(|it| it.is_meant_to_cover(serial)))
        };
        let first = requests.values().find(agrees)?;
        let (one, more) = (serials[0], serials.len() - 1);
        let what = format!("ask to revoke {one} and {more} more, which {} has confirmed", stamp.by);
        Some(config::note("revoke", what.clone(), first.stamp, what))
    }
}

/// Fails unless the operator may revoke `serials` alone, or another has asked for that too. In that case it
/// returns the note of the other's request. A request that fails is kept for whoever confirms it.
pub(super) async fn check(
    shared: &Shared,
    session: &Caller,
    operator: Operator,
    serials: &[Serial],
) -> Result<Option<Note>, Problem> {
    let (file, stamp) = (&shared.policy, session.stamp());
    let first_request = shared.unconfirmed.confirmed_by(stamp, &file.current(), serials);
    if first_request.is_some() || may_revoke_alone(file, session, operator, serials).await {
        return Ok(first_request);
    }
    let request = Request { stamp, at: Instant::now(), serials: serials.into() };
    shared.unconfirmed.lock().insert(session.serial(), request);
    let message = format!(
        "one operator alone can revoke {OPERATORS_MAX} other operator and {MEMBERS_MAX} members in \
         24 hours, and one node at a time if the ledger can spare it; have a second operator make \
         the same revocation within an hour"
    );
    Err(refusal(message))
}

pub(super) fn refusal(message: String) -> Problem {
    Problem::new(Class::Conflict, "second_operator_required", message)
}

/// Whether the two-person rule is on. A node that cannot tell assumes that it is.
pub(super) async fn is_rule_on(session: &Caller, backend: &dyn Backend) -> bool {
    match backend.two_person_rule() {
        Some(is_on) => is_on,
        None => !ledger_has_rule_off(session).await,
    }
}

async fn may_revoke_alone(
    file: &PolicyFile,
    session: &Caller,
    operator: Operator,
    serials: &[Serial],
) -> bool {
    let (backend, before) = (operator.backend.clone(), status(session.clone()).await.ok());
    let nodes = backend.nodes_with(serials);
    let allowed = |status: Option<&Status>, heard: Option<&[PeerView]>| {
        let (mut announcement, backend) =
            (of_callers(file, &operator, serials)?, &*operator.backend);
        if !nodes.is_empty() {
            announcement.extend(of_nodes(file, backend, status?, heard, &nodes, serials)?);
        }
        Some(announcement)
    };
    let Some(announcement) = allowed(before.as_deref(), None) else { return false };
    let patience = config::answers_awaited(before.as_deref());
    // Only an answer from each node shows which of them the ledger can count on.
    let awaited = match before.filter(|_| nodes.is_empty()) {
        _ if announcement.is_empty() && nodes.is_empty() => return true,
        Some(status) => status.nodes.len() / 2 + 1,
        None => usize::MAX,
    };
    let announce =
        move || Vec::from_iter(backend.announce_revocation(&announcement, patience).take(awaited));
    let heard = session.lanes.surveys.run(announce).await;
    allowed(status(session.clone()).await.ok().as_deref(), Some(&heard)).is_some()
}

/// Asks the ledger, in the moments before any replica has put the rule into the policy.
async fn ledger_has_rule_off(session: &Caller) -> bool {
    let list = session.call(ProposalQuery::After(ProposalNumber::MAX).into());
    let Ok(Reply::Proposal(answer)) = tokio::time::timeout(LEDGER_ANSWERS_WITHIN, list).await
    else {
        return false;
    };
    matches!(*answer, ProposalAnswer::List { is_two_person: false, .. })
}

/// If the operator may revoke these callers alone, returns what the other nodes must be told first.
fn of_callers(file: &PolicyFile, operator: &Operator, serials: &[Serial]) -> Option<Vec<Serial>> {
    let (own, now_ms) =
        (Identity::Operator(operator.name), telemetry::unix_time().as_millis() as u64);
    let (announced, policy) = (operator.backend.announced_revocations(), file.current());
    let is_recent = |it: &Stamp| it.by == operator.name && it.at_ms.abs_diff(now_ms) < DAY_MS;
    let made = policy.revoked.iter().filter(|it| is_recent(it.1)).map(|it| it.0);
    let made = made.filter(|it| !policy.confirmed.contains(it));
    let begun = announced.iter().filter(|&&it| it == it.announced_by(&own));
    let counts = |it: &&Serial| !it.is_of(&own) && !it.is_of_any_node();
    let all = made.chain(begun).chain(serials).filter(counts);
    let holders = BTreeSet::from_iter(all.map(|it| it.announced_by(&own)));
    let members = holders.iter().filter(|it| it.is_of_any_member()).count();
    // The oldest certificates do not show their holders, and count as operators'.
    let fits = |it: &Serial| match it.is_of_any_member() {
        true => members <= MEMBERS_MAX,
        false => holders.len() - members <= OPERATORS_MAX,
    };
    serials.iter().filter(counts).map(|it| fits(it).then(|| it.announced_by(&own))).collect()
}

/// Likewise for the `named` nodes. One may be shut out at a time, and only if the ledger can spare it. After the
/// announcement, it must also spare those that were not `heard`.
fn of_nodes(
    file: &PolicyFile,
    backend: &dyn Backend,
    status: &Status,
    heard: Option<&[PeerView]>,
    named: &[String],
    serials: &[Serial],
) -> Option<Vec<Serial>> {
    let (announced, policy) = (backend.announced_revocations(), file.current());
    let linked = BTreeMap::from_iter(backend.linked_certificates());
    let presented = BTreeMap::from_iter(backend.presented_certificates());
    let keys = |name| linked.get(name).into_iter().chain(presented.get(name)).copied();
    let is_hit = |key: Serial| serials.iter().any(|it| it.covers(key)) && !policy.is_revoked(key);
    let is_out = |key: Serial| announced.iter().any(|it| it.covers(key)) || policy.is_revoked(key);
    let is_made = serials.iter().all(|&it| policy.is_revoked(it));
    let without_certificate = backend.machines_without_certificate(&policy);
    let is_silent = |name: &String| heard.is_some_and(|all| all.iter().all(|it| it.name != *name));
    let could_serve_without = |mut gone: Vec<String>| {
        gone.extend(status.nodes.iter().map(|it| it.name.clone()).filter(is_silent));
        let evicted = policy.evicted.and_then(|it| it.value.site());
        let views = heard.unwrap_or_default();
        config::could_serve_despite_cuts(views, &gone, &|gone| {
            config::could_serve_without(status, gone)
        }) && evicted.is_none_or(|site| {
            config::could_serve_despite_cuts(views, &gone, &|gone| {
                config::could_serve_after_evicting(site, status, gone)
            })
        })
    };
    // Only a fresh answer shows which certificate a node has now.
    let is_in_doubt = |name: &String| {
        let has_stopped = heard.is_some() && !presented.contains_key(name);
        let is_unseen = !linked.contains_key(name) && !presented.contains_key(name);
        named.contains(name) && !is_made && (is_unseen || is_silent(name) || has_stopped)
    };
    let mut holders = status.nodes.iter().filter(|it| {
        // A machine that has been replaced serves nobody. It is not enough that a node is down, since it may
        // be restarting, or only seem so to this one, as every node does to one that has just been revoked.
        let is_shown = presented.get(&it.name).is_some_and(|&key| is_hit(key));
        !without_certificate.contains(&it.name) || it.up || is_shown
    });
    let mut hit = holders.clone().filter(|it| {
        let is_shut_out =
            keys(&it.name).next().is_some() && keys(&it.name).all(|key| policy.is_revoked(key));
        is_in_doubt(&it.name) && !is_shut_out || keys(&it.name).any(is_hit)
    });
    let Some(node) = hit.next() else {
        // A revocation may be repeated, but its node may have come back with a key that this one has not seen.
        let is_certain = !holders.any(|it| is_in_doubt(&it.name));
        return (is_certain || could_serve_without(Vec::new())).then(Vec::new);
    };
    // Amid a rotation, a node that loses only its new certificate seems well until its links are reset.
    let is_delayed =
        linked.get(&node.name).is_some_and(|&it| !is_hit(it) && !policy.is_revoked(it));
    let out = status.nodes.iter().filter(|it| it.name != node.name && keys(&it.name).any(is_out));
    let out = Vec::from_iter(out);
    let is_few = match out[..] {
        [] => true,
        // Without the witness, the move of a replica could take the last node that a site can spare.
        [other] => {
            !presented.contains_key(&other.name)
                && [node, other].iter().all(|it| it.site != Site::Witness.name())
        }
        _ => false,
    };
    let gone = Vec::from_iter(out.into_iter().chain([node]).map(|it| it.name.clone()));
    let is_allowed = hit.next().is_none() && !is_delayed && is_few && could_serve_without(gone);
    is_allowed.then(|| keys(&node.name).filter(|&it| is_hit(it)).collect())
}
