//! The credit side: where a transfer's two votes meet.
//!
//! Invariant: a claim or a reservation has exactly one vote, in a channel or here, or else exactly one
//! ending on its way back. Only using up the vote makes the ending. So nothing is aborted by a timer,
//! and when half of a transfer is lost, anyone may send that half again, as often as they like.

use indexmap::map::Entry;
use serde::{Deserialize, Serialize};

use crate::{DeclineReason, Map, Origin, Request, Transfer};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum HomeVote {
    Granted,
    /// The ID is taken, and this transfer will never be granted it from now on.
    Denied,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum DebitVote {
    Reserved,
    Declined(DeclineReason),
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Join {
    lone: Map<Transfer, (Origin, Lone)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
enum Lone {
    Granted,
    Debit(DebitVote),
}

/// What is known of one transfer's votes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Votes {
    pub granted: Option<Origin>,
    pub debit: Option<DebitVote>,
}

pub(crate) enum Meeting {
    /// The request is the one that was granted, if it was.
    Met(Request, HomeVote, DebitVote),
    Waits,
    /// Nothing new waits.
    Unchanged,
}

/// What must be sent again for a lone vote to get its partner.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum MissingHalf {
    Claim(Request),
    Reserve(Request),
}

impl Join {
    pub fn home_vote(&mut self, request: Request, vote: HomeVote) -> Meeting {
        match self.lone.entry(request.transfer) {
            Entry::Occupied(lone) => match lone.swap_remove() {
                (_, Lone::Debit(debit)) => Meeting::Met(request, vote, debit),
                (_, Lone::Granted) => panic!("the home voted again on an open claim: {request:?}"),
            },
            // A denial holds nothing. Should its partner come later, the resend fetches another.
            Entry::Vacant(_) if vote == HomeVote::Denied => Meeting::Unchanged,
            Entry::Vacant(place) => {
                place.insert((request.origin, Lone::Granted));
                Meeting::Waits
            }
        }
    }

    pub fn debit_vote(&mut self, request: Request, vote: DebitVote) -> Meeting {
        let Request { transfer, origin } = request;
        let lone = match self.lone.entry(transfer) {
            Entry::Occupied(lone) => lone,
            Entry::Vacant(place) => {
                place.insert((origin, Lone::Debit(vote)));
                return Meeting::Waits;
            }
        };
        match *lone.get() {
            (origin, Lone::Granted) => {
                lone.swap_remove();
                Meeting::Met(Request { transfer, origin }, HomeVote::Granted, vote)
            }
            // The first vote stands, so that the outcome does not depend on when the claim's arrives.
            (_, Lone::Debit(DebitVote::Declined(_))) => Meeting::Met(request, HomeVote::Denied, vote),
            (_, Lone::Debit(DebitVote::Reserved)) => panic!("a second vote on a reservation: {transfer:?}"),
        }
    }

    pub fn votes(&self, transfer: Transfer) -> Votes {
        match self.lone.get(&transfer) {
            None => Votes::default(),
            Some(&(origin, Lone::Granted)) => Votes { granted: Some(origin), debit: None },
            Some(&(_, Lone::Debit(vote))) => Votes { granted: None, debit: Some(vote) },
        }
    }

    pub fn lone(&self) -> impl ExactSizeIterator<Item = Transfer> {
        self.lone.keys().copied()
    }

    pub fn missing_half(&self, transfer: Transfer) -> Option<MissingHalf> {
        let &(origin, lone) = self.lone.get(&transfer)?;
        let request = Request { transfer, origin };
        Some(match lone {
            Lone::Granted => MissingHalf::Reserve(request),
            Lone::Debit(_) => MissingHalf::Claim(request),
        })
    }
}
