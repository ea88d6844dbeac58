//! How a ledger knows that it has a standby.
//!
//! The policy has that knowledge, so it needs no quorum and reaches every node. The ledger's cluster file
//! has it too, and the standby repeats it with each report. So the ledger still knows after all of its
//! data disks have gone back to a time before the standby.

use model::Note;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use service::Standing;
use uuid::Uuid;

use crate::{Policy, Signed, Stamp, Versioned, note};

/// A ledger's latest standby. Of two copies the greater is right: a later standby has a greater ID, and
/// one that was given up stays so.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct Standby {
    #[schemars(with = "String")]
    pub id: Uuid,
    pub is_given_up: bool,
    /// The ledger that it follows. It follows no successor of that one.
    #[schemars(with = "String")]
    pub of: Uuid,
    pub set: Stamp,
}

impl Standby {
    pub fn given_up(id: Uuid, set: Stamp) -> Self {
        Self { id, is_given_up: true, of: Uuid::nil(), set }
    }

    /// Several nodes may each be the first to hear of a standby, so the note's ID leaves out the time.
    pub(crate) fn note(&self) -> Note {
        let (kind, verb) = match self.is_given_up {
            true => ("give_up_standby", "give up"),
            false => ("add_standby", "add"),
        };
        note(kind, self.id, self.set, format!("{verb} the standby {}", self.id))
    }
}

/// What a standby carries from a recovered ledger to the one that it has replaced.
#[derive(Clone, Default, Deserialize, JsonSchema, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    /// A data node's signed word that its ledger has replaced every earlier one.
    #[schemars(with = "Option<serde_json::Map<String, serde_json::Value>>")]
    pub word: Option<Signed>,
}

/// Whether a ledger answers, during and after a planned move to its standby.
#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Closure {
    #[schemars(with = "String")]
    pub ledger: Uuid,
    /// How often it has been closed or reopened. It is closed while this is odd. So a command that finds the
    /// same number twice knows that the node has given no answer in between.
    pub turn: u32,
    /// Whether it stays closed whatever the turn, because its standby may have taken over.
    pub is_final: bool,
}

impl Closure {
    pub fn is_closed(self) -> bool {
        self.is_final || !self.turn.is_multiple_of(2)
    }

    /// The change that makes it so, or itself if none is needed or possible.
    pub fn toward(self, is_closed: bool) -> Self {
        let is_needed = self.is_closed() != is_closed && !self.is_final;
        Self { turn: self.turn.saturating_add(is_needed.into()), ..self }
    }

    /// Whether an operator may make this change. A ledger is closed and reopened one turn at a time, so
    /// that a next turn is always left. Only the closure that is in force can become final.
    pub fn may_become(self, next: Self) -> bool {
        if self.is_final {
            false
        } else if next.is_final {
            self.is_closed() && next.turn == self.turn
        } else {
            next.turn < u32::MAX && next.turn.checked_sub(self.turn) == Some(1)
        }
    }

    pub(crate) fn note(self, set: Stamp) -> Note {
        let Self { ledger, turn, is_final } = self;
        let (kind, what) = match (self.is_closed(), is_final) {
            (false, _) => ("reopen", "reopen the ledger"),
            (true, false) => ("close", "close the ledger, for a move to its standby"),
            (true, true) => ("close", "close the ledger for good, since its standby takes over"),
        };
        note(kind, format!("{ledger} {turn} {is_final}"), set, what.into())
    }
}

impl Policy {
    /// The ID of the standby that follows this ledger, if it has one.
    pub fn standby_of(&self, ledger: Uuid) -> Option<Uuid> {
        self.standby.filter(|standby| standby.of == ledger && !standby.is_given_up).map(|it| it.id)
    }

    /// Whether this standby has been given up, or replaced by a later one.
    pub fn has_given_up(&self, id: Uuid) -> bool {
        self.standby.is_some_and(|known| (known.id, known.is_given_up) > (id, false))
    }

    pub fn closure_of(&self, ledger: Uuid) -> Closure {
        let known = self.closure.map(|set| set.value).filter(|closure| closure.ledger == ledger);
        known.unwrap_or(Closure { ledger, turn: 0, is_final: false })
    }

    /// What the policy says of the ledger. Only a node can know that it has been superseded.
    pub fn standing_of(&self, ledger: Uuid) -> Standing {
        match self.closure_of(ledger) {
            Closure { is_final: true, .. } => Standing::Moved,
            closure if closure.is_closed() => Standing::Closing,
            _ => Standing::Serving,
        }
    }

    /// The policy has room for one closure, and that of the later ledger wins a merge. So a node lets in
    /// no other ledger's, which would displace its own.
    pub fn keep_only_closure_of(&mut self, ledger: Uuid) {
        self.closure.take_if(|closure| closure.value.ledger != ledger);
    }

    pub(crate) fn merge_closure(&mut self, other: Option<Versioned<Closure>>) {
        let both = self.closure.into_iter().chain(other);
        let rank = |Versioned { set, value }: &Versioned<Closure>| {
            (value.ledger, value.turn, value.is_final, *set)
        };
        self.closure = both.clone().max_by_key(rank).map(|mut latest| {
            let mut of_ledger = both.filter(|each| each.value.ledger == latest.value.ledger);
            let is_final = of_ledger.any(|each| each.value.is_final);
            latest.value.is_final = is_final;
            latest
        });
    }

    pub fn merge_standby(&mut self, standby: Option<Standby>) {
        self.standby = self.standby.max(standby);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amendment, new_ledger_id};

    #[test]
    fn a_standby_counts_for_its_own_ledger_until_it_is_given_up_or_replaced() {
        let (ledger, set) = (new_ledger_id(None), Stamp { at_ms: 9, by: Default::default() });
        let id = new_ledger_id(Some(ledger));
        let first = Standby { id, is_given_up: false, of: ledger, set };
        let mut policy = Policy::default();
        policy.merge_standby(Some(first));
        assert_eq!(policy.standby_of(ledger), Some(id));
        assert_eq!(policy.standby_of(new_ledger_id(Some(ledger))), None);

        let give_up = Amendment { give_up_standby: Some(id), at_ms: Some(1), ..Default::default() };
        assert!(!policy.satisfies(&give_up));
        policy.amend(give_up.clone(), set);
        policy.merge_standby(Some(first));
        assert!(policy.satisfies(&give_up) && policy.standby_of(ledger).is_none());

        let second = Standby { id: new_ledger_id(Some(id)), ..first };
        policy.merge_standby(Some(second));
        policy.amend(give_up, set);
        assert!(policy.has_given_up(id) && policy.standby_of(ledger) == Some(second.id));
    }

    #[test]
    fn an_operator_can_only_take_the_next_turn_or_make_the_present_closure_final() {
        let at = |turn, is_final| Closure { ledger: Uuid::nil(), turn, is_final };
        let all = [0, 1, 2, 3, u32::MAX - 1, u32::MAX].map(|it| [at(it, false), at(it, true)]);
        let successors =
            |of: Closure| Vec::from_iter(all.concat().into_iter().filter(|&it| of.may_become(it)));
        assert_eq!(successors(at(0, false)), [at(1, false)]);
        assert_eq!(successors(at(1, false)), [at(1, true), at(2, false)]);
        assert_eq!(successors(at(1, true)), []);
        assert_eq!(successors(at(u32::MAX - 1, false)), [], "nobody could reopen it");
    }

    #[test]
    fn a_final_closure_outlasts_a_reopening_and_does_not_hide_it() {
        let (ledger, stamp) = (new_ledger_id(None), Stamp { at_ms: 9, by: Default::default() });
        let with = |closure| {
            let mut policy = Policy::default();
            policy.amend(Amendment { closure: Some(closure), ..Default::default() }, stamp);
            policy
        };
        let closed = Policy::default().closure_of(ledger).toward(true);
        let (reopened, for_good) = (closed.toward(false), Closure { is_final: true, ..closed });
        assert!(closed.is_closed() && !reopened.is_closed() && for_good.toward(false) == for_good);
        for (one, other) in [(reopened, for_good), (for_good, reopened)] {
            let mut policy = with(one);
            policy.merge(with(other));
            assert_eq!(policy.closure_of(ledger), Closure { is_final: true, ..reopened });
            assert!(!policy.closure_of(new_ledger_id(Some(ledger))).is_closed());
        }
    }
}
