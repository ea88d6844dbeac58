//! Operators' word that machines have their newest disks, which lets those resume without the absent ones.
//!
//! The word is part of the policy, because it is needed only while the ledger has no quorum. It names one *start* of a
//! machine, which no later process has, so it never has to be withdrawn.
//!
//! Invariant: a start counts only if two operators have named it, with certificates that are not known to be revoked.

use std::collections::{BTreeMap, BTreeSet};

use model::Note;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Policy, Serial, Stamp, note};

/// Each operator's latest word about each machine, by the machine's name and then the operator's.
#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[schemars(inline)]
pub struct Vouches(BTreeMap<String, BTreeMap<String, Vouch>>);

/// A later word compares as greater.
#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize)]
#[schemars(inline)]
struct Vouch {
    set: Stamp,
    /// The machine's `start` in the status.
    start: String,
    /// The serial number of the operator's certificate.
    #[schemars(with = "String")]
    certificate: Serial,
}

/// An operator's word that machines have their newest disks.
#[derive(Clone, Debug, Deserialize, JsonSchema, Serialize)]
#[serde(deny_unknown_fields)]
pub struct VouchRequest {
    /// For each machine's name, its `start` in the status.
    pub starts: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Deserialize, JsonSchema, Serialize)]
pub struct Vouched {
    /// For each of those machines, the operators who have vouched for that start. It takes two.
    pub operators: BTreeMap<String, Vec<String>>,
}

impl Vouched {
    /// The machines for which another operator must vouch too.
    pub fn unconfirmed(&self) -> impl Iterator<Item = &str> {
        let has_too_few = |(_, operators): &(_, &Vec<_>)| operators.len() < OPERATORS_NEEDED;
        self.operators.iter().filter(has_too_few).map(|(machine, _)| machine.as_str())
    }
}

const OPERATORS_NEEDED: usize = 2;

impl Vouches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn all(&self) -> impl Iterator<Item = (&String, &Vouch)> {
        self.0.iter().flat_map(|(machine, words)| words.values().map(move |word| (machine, word)))
    }

    fn get(&self, machine: &str, set: Stamp) -> Option<&Vouch> {
        self.0.get(machine)?.get(&set.by.to_string())
    }

    fn add(&mut self, machine: &str, word: Vouch) {
        if self.get(machine, word.set) < Some(&word) {
            self.0.entry(machine.to_owned()).or_default().insert(word.set.by.to_string(), word);
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.all().for_each(|(machine, word)| self.add(machine, word.clone()));
    }

    /// A note for each word that `earlier` lacks. A word that is given at two nodes has one ID.
    pub(crate) fn notes_since(&self, earlier: &Self) -> impl Iterator<Item = Note> {
        let is_new = |(machine, word): &(&String, &Vouch)| {
            earlier.get(machine, word.set).is_none_or(|old| old.start != word.start)
        };
        self.all().filter(is_new).map(|(machine, Vouch { set, start, .. })| {
            let what = format!(
                "vouch that {machine} has its newest disk, in its start {start}. Nothing else shows that, so a loss \
                 of acknowledged transfers cannot be ruled out"
            );
            note("vouch", format!("{} {machine} {start}", set.by), *set, what)
        })
    }
}

impl Policy {
    /// Records the word of the operator who has this certificate. It is safe to repeat.
    pub fn vouch(&mut self, request: &VouchRequest, stamp: Stamp, certificate: Serial) {
        for (machine, start) in &request.starts {
            let old = self.vouches.get(machine, stamp);
            if old.is_none_or(|old| (&old.start, old.certificate) != (start, certificate)) {
                let set = stamp.after(old.map(|old| old.set));
                self.vouches.add(machine, Vouch { set, start: start.clone(), certificate });
            }
        }
    }

    /// Who has vouched for the starts in this request.
    pub fn vouched(&self, request: &VouchRequest) -> Vouched {
        let starts = request.starts.iter();
        let operators =
            starts.map(|(machine, start)| (machine.clone(), self.vouchers(machine, start)));
        Vouched { operators: operators.collect() }
    }

    /// Each machine's name, with a start that two operators have vouched for.
    pub fn vouched_starts(&self) -> BTreeSet<(&str, &str)> {
        let starts = self.vouches.all().map(|(machine, word)| (&machine[..], &word.start[..]));
        starts
            .filter(|(machine, start)| self.vouchers(machine, start).len() >= OPERATORS_NEEDED)
            .collect()
    }

    fn vouchers(&self, machine: &str, start: &str) -> Vec<String> {
        let words = self.vouches.0.get(machine).into_iter().flatten();
        let valid =
            words.filter(|(_, word)| word.start == start && !self.is_revoked(word.certificate));
        valid.map(|(operator, _)| operator.clone()).collect()
    }
}
