//! The two-person rule for rate limits, which stop the ledger if they are low enough.
//!
//! One operator may raise any limit, and lower those of a few members. For more, and for the default, a second
//! must ask for the same limit.
//!
//! Invariant: nothing that one operator sends uses up another's allowance.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use config::{Amendment, CONFIRM_WITHIN, LONE_LIMITS_MAX, Limit, Limited, Policy, Serial, Stamp};
use ledger::Note;
use wire::Problem;

use super::policy::LIMITS_MAX;
use super::second_operator::refusal;

/// The last limit that was refused to each certificate, for each member.
#[derive(Default)]
pub(super) struct LimitRequests(Mutex<BTreeMap<Serial, BTreeMap<Limited, Request>>>);

struct Request {
    stamp: Stamp,
    at: Instant,
    limit: Limit,
    /// The setting that it was to replace. A request that has been carried out is no consent to doing so again.
    replaces: Option<Stamp>,
}

impl LimitRequests {
    /// Makes the amendment for the holder of `key`, and returns the notes of the requests that it confirms. If its
    /// limits need a second operator, it changes nothing, and keeps them for whoever confirms them.
    pub(super) fn amend(
        &self,
        policy: &mut Policy,
        amendment: &Amendment,
        stamp: Stamp,
        key: Serial,
    ) -> Result<Vec<Note>, Problem> {
        let mut requests = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        requests.retain(|&key, of_key| {
            of_key.retain(|_, it| it.at.elapsed() < CONFIRM_WITHIN);
            !of_key.is_empty() && !policy.is_revoked(key)
        });
        let mut amended = policy.clone();
        amended.amend(amendment.clone(), stamp);
        let (mut notes, mut lone) = (Vec::new(), BTreeMap::new());
        for (&target, &limit) in &amendment.limits {
            let setting = amended.limits.get_mut(&target).filter(|it| it.limit == limit);
            let (Some(setting), Some(from)) =
                (setting, policy.would_lower(stamp.by, target, limit))
            else {
                continue;
            };
            let replaces = policy.limits.get(&target).map(|it| it.set);
            let agrees = |it: &&Request| {
                it.stamp.by != stamp.by && it.limit == limit && it.replaces == replaces
            };
            if let Some(first) = requests.values().filter_map(|it| it.get(&target)).find(agrees) {
                notes.push(config::note_of_confirmed_limit(
                    target,
                    limit,
                    first.stamp,
                    setting.set,
                ));
            } else {
                setting.lowered_from = Some(from);
                lone.insert(target, Request { stamp, at: Instant::now(), limit, replaces });
            }
        }
        if lone.contains_key(&Limited::Default)
            || !lone.is_empty() && amended.lowered_by(stamp.by).count() > LONE_LIMITS_MAX
        {
            let kept = requests.entry(key).or_default();
            if kept.len() > LIMITS_MAX {
                kept.clear();
            }
            kept.extend(lone);
            return Err(refusal(format!(
                "one operator alone can lower the limits of {LONE_LIMITS_MAX} members at a time, and \
                 not the default; have a second operator set the same limit within an hour"
            )));
        }
        *policy = amended;
        Ok(notes)
    }
}
