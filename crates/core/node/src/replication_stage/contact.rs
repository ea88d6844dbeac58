//! Says which of the gateway's calls have had a round trip out of this site since they arrived.
//!
//! The gateway cannot name the next ping, because one may have left since its view was made. It
//! names a [`Round`], which gets the first ping that can be sent after replication has heard of it.

use std::collections::VecDeque;

use replication::{Ping, Replicator};

use crate::handover::Round;

#[derive(Default)]
pub(super) struct Rounds {
    /// Each ping that calls wait for, with the last round that it covers. Only the first may have been
    /// confirmed.
    pings: VecDeque<(Ping, Round)>,
}

impl Rounds {
    pub fn note(&mut self, round: Round, replicator: &mut Replicator) {
        let ping = replicator.next_ping();
        self.pings.pop_back_if(|(last, _)| *last == ping);
        self.pings.push_back((ping, round));
    }

    /// The last round whose calls may be answered.
    pub fn confirmed(&mut self, replicator: &Replicator) -> Round {
        let confirmed = replicator.confirmed_ping();
        while self.pings.get(1).is_some_and(|&(ping, _)| ping <= confirmed) {
            self.pings.pop_front();
        }
        if confirmed == Ping::ALL {
            return Round(u64::MAX);
        }
        let first = self.pings.front().filter(|&&(ping, _)| ping <= confirmed);
        first.map_or(Round::default(), |&(_, round)| round)
    }
}
