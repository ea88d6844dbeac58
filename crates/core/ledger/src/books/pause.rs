//! After a loss, a member's payments wait until its blocks are known to be restored.
//!
//! A ledger that has lost a block is the same as one that never had it, so only people can say that nothing is
//! missing. Until they have, a request that would debit or credit the member stays undecided. Declining it would
//! use up its ID, and a rightful resend could then never settle. The pause also comes before any other decline,
//! because a block that the member had lifted may be back.
//!
//! A void and an expiry move no money and heed no block, so they go on. So do openings, since a lost account
//! must be open before it can be blocked again.
//!
//! Invariant: every partition has the same pause, because it begins and changes only between two epochs.

use std::collections::BTreeSet;

use model::{AccountId, Confirmation, MemberId};
use serde::{Deserialize, Serialize};

use crate::Books;

/// It lists who has confirmed, and not who must. No partition knows every member, and a member may have been
/// lost with all its accounts.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Pause {
    has_operators_word: bool,
    /// The members that have spoken for their own blocks.
    own_words: BTreeSet<MemberId>,
    /// The members for which an operator has spoken.
    released: BTreeSet<MemberId>,
}

impl Pause {
    fn lacks_word_of(&self, member: MemberId) -> bool {
        !self.own_words.contains(&member) && !self.released.contains(&member)
    }

    fn holds_back(&self, member: MemberId) -> bool {
        let has_both_words = self.has_operators_word && self.own_words.contains(&member);
        !has_both_words && !self.released.contains(&member)
    }
}

impl Books {
    /// Pauses every member, also those that had confirmed after an earlier loss.
    pub(crate) fn pause_payments(&mut self) {
        self.state.pause = Some(Pause::default());
    }

    /// Returns whether the confirmation is news.
    pub(crate) fn confirm(&mut self, confirmation: Confirmation) -> bool {
        let Some(pause) = &mut self.state.pause else { return false };
        match confirmation {
            Confirmation::Own(member) => {
                pause.lacks_word_of(member) && pause.own_words.insert(member)
            }
            Confirmation::Operators => !std::mem::replace(&mut pause.has_operators_word, true),
            Confirmation::Member(member) => {
                pause.holds_back(member) && pause.released.insert(member)
            }
            Confirmation::All => self.state.pause.take().is_some(),
        }
    }

    /// Whether the account is in this partition, and its member is paused. Without a pause it reads no account.
    #[inline]
    pub fn is_paused(&self, account: AccountId) -> bool {
        self.state.pause.as_ref().is_some_and(|pause| {
            self.accounts.get(account).is_some_and(|row| pause.holds_back(row.member))
        })
    }

    /// Whether a member that has accounts here is paused, and the operators have yet to give their word.
    pub fn awaits_operators_word(&self) -> bool {
        self.state.pause.as_ref().is_some_and(|pause| {
            let mut members = self.state.positions.members.keys();
            !pause.has_operators_word && members.any(|&member| pause.holds_back(member))
        })
    }

    /// The members that have accounts here, and for whose own blocks nobody has spoken.
    pub fn unconfirmed_members(&self) -> impl Iterator<Item = MemberId> {
        self.state.pause.iter().flat_map(|pause| {
            let members = self.state.positions.members.keys().copied();
            members.filter(|&member| pause.lacks_word_of(member))
        })
    }
}
