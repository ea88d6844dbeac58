//! Sends the missing half of a transfer whose vote stays lone.
//!
//! This is what finishes a transfer whose gateway died between its two halves, and what releases a
//! reservation made by a late repeat. Chasing too early costs work and nothing else.

use std::collections::VecDeque;

use ledger::{MissingHalf, Partition, Transfer};

use crate::mail::Mail;
use crate::message::Work;
use crate::{Config, Time};

#[derive(Debug)]
pub(crate) struct Chaser {
    /// In the order in which they are due. Most have met their partner long before that.
    watched: VecDeque<(Time, Transfer)>,
}

impl Chaser {
    /// After a change of leaders, any half may have been lost.
    pub fn at_once(ledger: &Partition, now: Time) -> Self {
        Self { watched: ledger.lone_votes().map(|transfer| (now, transfer)).collect() }
    }

    pub fn watch(&mut self, transfer: Transfer, due: Time) {
        self.watched.push_back((due, transfer));
    }

    pub fn sweep(&mut self, ledger: &Partition, Config { placement, tuning, .. }: &Config, mail: &mut Mail) {
        let (now, mut chases) = (mail.now, 0);
        while chases < tuning.bounds.chases_a_sweep
            && let Some((_, transfer)) = self.watched.pop_front_if(|(due, _)| *due <= now)
        {
            let (partition, work) = match ledger.missing_half(transfer) {
                None => continue,
                Some(MissingHalf::Claim(request)) => {
                    (placement.of_id(transfer.id), Work::ClaimAgain(request))
                }
                Some(MissingHalf::Reserve(request)) => {
                    (placement.of_account(transfer.debit), Work::ReserveAgain(request))
                }
            };
            mail.work(partition, work);
            self.watch(transfer, now + tuning.chase_after);
            chases += 1;
        }
    }
}
