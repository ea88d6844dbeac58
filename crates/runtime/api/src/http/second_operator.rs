//! The two-person rule for revocations, which only the authority's key can make good.
//!
//! One operator may revoke enough to shut out a stolen key. For more, a second must send the same request.
//! That is no proposal, because a thief could cancel those, or keep the ledger from committing them.
//!
//! A node announces a revocation to a majority before it makes it, and then checks it again. So an operator
//! gains nothing by asking several nodes at once.
//!
//! Invariant: nothing that one operator sends can keep another from revoking it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use config::{Identity, PolicyFile, Serial, Site, Stamp};
use service::{NodeStatus, Status};
use wire::{Class, Problem};

use super::policy::nodes_shut_out;
use super::{Caller, Shared, status};
use crate::backend::Operator;

/// How many others one operator may revoke in a day.
const OPERATORS_MAX: usize = 1;
const MEMBERS_MAX: usize = 3;
const DAY_MS: u64 = 86_400_000;
const CONFIRM_WITHIN: Duration = Duration::from_secs(3600);

/// The last request that was refused to each certificate, so no flood can displace another's.
#[derive(Default)]
pub(super) struct Unconfirmed(Mutex<BTreeMap<Serial, Request>>);

struct Request {
    stamp: Stamp,
    at: Instant,
    serials: Vec<Serial>,
}

/// Fails unless the operator may revoke `serials` alone, or another has asked for that too.
pub(super) async fn check(
    shared: &Shared,
    session: &Caller,
    operator: Operator,
    serials: &[Serial],
) -> Result<(), Problem> {
    let status = status(session.clone()).await.ok();
    let status = status.as_deref();
    let Some(announcement) = allowed_alone(&shared.policy, &operator, status, serials) else {
        return confirm(shared, session, serials);
    };
    if announcement.is_empty() {
        return Ok(());
    }
    let majority = status.map_or(usize::MAX, |it| it.nodes.len() / 2 + 1);
    let backend = operator.backend.clone();
    let announce = move || backend.announce_revocation(&announcement).take(majority).count();
    session.lanes.surveys.run(announce).await;
    match allowed_alone(&shared.policy, &operator, status, serials) {
        Some(_) => Ok(()),
        None => confirm(shared, session, serials),
    }
}

/// If the operator may revoke `serials` alone, returns what the other nodes must be told first.
fn allowed_alone(
    file: &PolicyFile,
    operator: &Operator,
    status: Option<&Status>,
    serials: &[Serial],
) -> Option<Vec<Serial>> {
    Some(
        [of_callers(file, operator, serials)?, of_nodes(file, operator, status, serials)?].concat(),
    )
}

fn of_callers(file: &PolicyFile, operator: &Operator, serials: &[Serial]) -> Option<Vec<Serial>> {
    let (own, now_ms) =
        (Identity::Operator(operator.name), telemetry::unix_time().as_millis() as u64);
    let (announced, policy) = (operator.backend.announced_revocations(), file.current());
    let is_recent = |it: &Stamp| it.by == operator.name && it.at_ms.abs_diff(now_ms) < DAY_MS;
    let made = policy.revoked.iter().filter(|it| is_recent(it.1)).map(|it| it.0);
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

/// One data node may be shut out at a time. A machine that has been replaced serves nobody, and the witness
/// could otherwise prevent its own revocation by a false announcement. It is not enough that a node is down,
/// since it may only seem so to this one.
fn of_nodes(
    file: &PolicyFile,
    Operator { backend, .. }: &Operator,
    status: Option<&Status>,
    serials: &[Serial],
) -> Option<Vec<Serial>> {
    let node = |name: &String| status?.nodes.iter().find(|it| it.name == *name);
    let has_data = |it: &NodeStatus| it.site != Site::Witness.name();
    let (mut hit, policy) = (backend.linked_certificates(), file.current());
    hit.retain(|(name, linked)| {
        node(name).is_none_or(|it| (it.up || it.machine.since == 0) && has_data(it))
            && serials.iter().any(|it| it.covers(*linked))
            && !policy.is_revoked(*linked)
    });
    let mut out = BTreeSet::from_iter(nodes_shut_out(&**backend, file));
    out.retain(|name| node(name).is_none_or(has_data));
    out.extend(hit.iter().map(|(name, _)| name.clone()));
    (hit.is_empty() || out.len() == 1).then(|| hit.iter().map(|&(_, serial)| serial).collect())
}

/// Succeeds if another operator has asked for this, and otherwise keeps the request for one who will.
fn confirm(shared: &Shared, session: &Caller, serials: &[Serial]) -> Result<(), Problem> {
    let (stamp, policy) = (session.stamp(), shared.policy.current());
    let mut requests = shared.unconfirmed.0.lock().unwrap_or_else(PoisonError::into_inner);
    requests.retain(|&key, it| it.at.elapsed() < CONFIRM_WITHIN && !policy.is_revoked(key));
    let agrees = |first: &&Request| {
        let is_asked = |&serial: &Serial| first.serials.iter().any(|it| it.covers(serial));
        first.stamp.by != stamp.by && serials.iter().all(is_asked)
    };
    if let Some(first) = requests.values().find(agrees) {
        let (one, more) = (serials[0], serials.len() - 1);
        let what = format!("ask to revoke {one} and {more} more, which {} has confirmed", stamp.by);
        shared.policy.add_note(config::note("revoke", what.clone(), first.stamp, what));
        return Ok(());
    }
    requests
        .insert(session.serial(), Request { stamp, at: Instant::now(), serials: serials.into() });
    let message = format!(
        "one operator alone can revoke {OPERATORS_MAX} other operator and {MEMBERS_MAX} members in \
         24 hours, and one data node at a time; have a second operator make the same revocation \
         within an hour"
    );
    Err(Problem::new(Class::Conflict, "second_operator_required", message))
}
