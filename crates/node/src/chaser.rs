//! Sends the missing half of a transfer whose vote stays lone.
//!
//! This is what finishes a transfer whose gateway died between its two halves, and what releases a
//! reservation made by a late repeat. Chasing too early costs work and nothing else.

use std::collections::VecDeque;

use ledger::{MissingHalf, Partition, Placement, Transfer};

use crate::mail::Mail;
use crate::message::Work;
use crate::{Time, Tuning};

/// Bounds the burst when a partition comes back to thousands of lone votes.
const CHASES_A_SWEEP_MAX: usize = 2048;

/// Both queues are in order of time. Most of what they hold has met its partner long before it is due.
#[derive(Debug)]
pub(crate) struct Chaser {
    watched: VecDeque<(Time, Transfer)>,
    chased: VecDeque<(Time, Transfer)>,
}

impl Chaser {
    pub fn new(ledger: &Partition, now: Time) -> Self {
        Self {
            watched: ledger.lone_votes().map(|transfer| (now, transfer)).collect(),
            chased: VecDeque::new(),
        }
    }

    pub fn watch(&mut self, transfer: Transfer, now: Time) {
        self.watched.push_back((now, transfer));
    }

    pub fn sweep(&mut self, ledger: &Partition, placement: &Placement, tuning: &Tuning, mail: &mut Mail) {
        let (now, mut chases) = (mail.now, 0);
        while chases < CHASES_A_SWEEP_MAX
            && let Some((_, transfer)) =
                (self.watched.pop_front_if(|(since, _)| *since + tuning.chase_after <= now))
                    .or_else(|| self.chased.pop_front_if(|(last, _)| *last + tuning.resend_after <= now))
        {
            match ledger.missing_half(transfer) {
                None => continue,
                Some(MissingHalf::Claim(request)) => {
                    mail.work(placement.of_id(transfer.id), Work::ClaimAgain(request))
                }
                Some(MissingHalf::Reserve(request)) => {
                    mail.work(placement.of_account(transfer.debit), Work::ReserveAgain(request));
                }
            }
            self.chased.push_back((now, transfer));
            chases += 1;
        }
    }
}
