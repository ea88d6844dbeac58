//! Resolves transfers that are stuck in two-phase commit: it sends the missing claim or reservation
//! again when the other vote has waited too long.
//!
//! This is what finishes a transfer whose gateway died between its two halves, and what releases a
//! reservation made by a late repeat. Chasing too early costs work and nothing else.

use std::collections::VecDeque;

use ledger::{MissingHalf, Partition, Transfer};

use crate::message::LeaderRequest;
use crate::outbox::Outbox;
use crate::{Config, Time};

/// A vote is chased when it has been found lone once, twice, four times and so on, and at least
/// this often.
///
/// Each chase puts another message on a channel. If that channel is slow, chases at a steady rate
/// could add messages faster than it delivers them, and the vote that they ask for would never
/// arrive.
const LOOKS_BETWEEN_CHASES_MAX: u32 = 32;

#[derive(Debug)]
pub(crate) struct Resolver {
    /// In the order in which they are due. Most have met their partner long before that.
    /// Each comes with the number of times that it has been found lone.
    watched: VecDeque<(Time, Transfer, u32)>,
}

impl Resolver {
    /// After a change of leaders, any half may have been lost.
    pub fn at_once(ledger: &Partition, now: Time) -> Self {
        Self { watched: ledger.lone_votes().map(|transfer| (now, transfer, 0)).collect() }
    }

    pub fn watch(&mut self, transfer: Transfer, due: Time) {
        self.watched.push_back((due, transfer, 0));
    }

    pub fn tick(
        &mut self,
        ledger: &Partition,
        Config { placement, tuning, .. }: &Config,
        outbox: &mut Outbox,
    ) {
        let (now, mut chases) = (outbox.now, 0);
        while chases < tuning.bounds.chases_a_sweep
            && let Some((_, transfer, looks)) = self.watched.pop_front_if(|(due, ..)| *due <= now)
        {
            let (partition, work) = match ledger.missing_half(transfer) {
                None => continue,
                Some(MissingHalf::Claim(request)) => {
                    (placement.of_id(transfer.id), LeaderRequest::ClaimAgain(request))
                }
                Some(MissingHalf::Reserve(request)) => {
                    (placement.of_account(transfer.debit), LeaderRequest::ReserveAgain(request))
                }
            };
            let looks = looks + 1;
            self.watched.push_back((now + tuning.chase_after, transfer, looks));
            if looks.is_power_of_two() || looks.is_multiple_of(LOOKS_BETWEEN_CHASES_MAX) {
                outbox.send_to_leader(partition, work);
                chases += 1;
            }
        }
    }
}
