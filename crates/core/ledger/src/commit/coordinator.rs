//! The coordinator of two-phase commit. It runs in the credit partition, and matches a transfer's
//! claim vote with its debit vote.
//!
//! Invariant: every open claim or reservation has exactly one vote, in a channel or here, or else
//! exactly one finish message on its way back. Only consuming the vote produces that message.
//!
//! Nothing is aborted by a timeout, so an abort can never race with a commit. If one of the two
//! prepare requests is lost, anyone may resend it, any number of times.

use indexmap::map::Entry;
use serde::{Deserialize, Serialize};

use crate::{CallRef, DeclineReason, Map, Request, Transfer};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum ClaimVote {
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
pub(crate) struct Coordinator {
    unmatched: Map<Transfer, (CallRef, Unmatched)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
enum Unmatched {
    Granted,
    Debit(DebitVote),
}

/// What is known of one transfer's votes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Votes {
    pub granted: Option<CallRef>,
    pub debit: Option<DebitVote>,
}

pub(crate) enum VoteResult {
    /// The request is the one that was granted, if it was.
    Matched(Request, ClaimVote, DebitVote),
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

impl Coordinator {
    pub fn claim_vote(&mut self, request: Request, vote: ClaimVote) -> VoteResult {
        match self.unmatched.entry(request.transfer) {
            Entry::Occupied(unmatched) => match unmatched.swap_remove() {
                (_, Unmatched::Debit(debit)) => VoteResult::Matched(request, vote, debit),
                (_, Unmatched::Granted) => {
                    panic!("the ID's partition voted again on an open claim: {request:?}")
                }
            },
            // A denial holds nothing. Should its partner come later, the resend fetches another.
            Entry::Vacant(_) if vote == ClaimVote::Denied => VoteResult::Unchanged,
            Entry::Vacant(place) => {
                place.insert((request.origin, Unmatched::Granted));
                VoteResult::Waits
            }
        }
    }

    pub fn debit_vote(&mut self, request: Request, vote: DebitVote) -> VoteResult {
        let Request { transfer, origin } = request;
        let unmatched = match self.unmatched.entry(transfer) {
            Entry::Occupied(unmatched) => unmatched,
            Entry::Vacant(place) => {
                place.insert((origin, Unmatched::Debit(vote)));
                return VoteResult::Waits;
            }
        };
        match *unmatched.get() {
            (origin, Unmatched::Granted) => {
                unmatched.swap_remove();
                VoteResult::Matched(Request { transfer, origin }, ClaimVote::Granted, vote)
            }
            // The first vote stands, so that the outcome does not depend on when the claim's
            // arrives.
            (_, Unmatched::Debit(DebitVote::Declined(_))) => {
                VoteResult::Matched(request, ClaimVote::Denied, vote)
            }
            (_, Unmatched::Debit(DebitVote::Reserved)) => {
                panic!("a second vote on a reservation: {transfer:?}")
            }
        }
    }

    pub fn votes(&self, transfer: Transfer) -> Votes {
        match self.unmatched.get(&transfer) {
            None => Votes::default(),
            Some(&(origin, Unmatched::Granted)) => Votes { granted: Some(origin), debit: None },
            Some(&(_, Unmatched::Debit(vote))) => Votes { granted: None, debit: Some(vote) },
        }
    }

    pub fn unmatched(&self) -> impl ExactSizeIterator<Item = Transfer> {
        self.unmatched.keys().copied()
    }

    pub fn missing_half(&self, transfer: Transfer) -> Option<MissingHalf> {
        let &(origin, unmatched) = self.unmatched.get(&transfer)?;
        let request = Request { transfer, origin };
        Some(match unmatched {
            Unmatched::Granted => MissingHalf::Reserve(request),
            Unmatched::Debit(_) => MissingHalf::Claim(request),
        })
    }
}
