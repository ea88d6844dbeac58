//! The checksum of a message, and of its place in the exchange.
//!
//! Nodes compare it, and each epoch's digest covers it. So it is part of the protocol and of the log's format.

use model::encoding::{Checksum, Words, encode};
use model::{PartitionId, check_value_of};

use crate::Step;
use crate::messages::steps::{LegRequest, StepRequests};
use crate::messages::{Body, Requests};
use crate::request::codec::check_value_of_transfer;

fn of_place(from: PartitionId, to: PartitionId, step: Step) -> Checksum {
    Checksum(step.0).with(u64::from(from.0) << 16 | u64::from(to.0))
}

impl Body {
    pub fn checksum(&self, from: PartitionId, to: PartitionId, step: Step) -> u64 {
        let sum = of_place(from, to, step);
        let Self::Requests(Requests { ids, credits, receipts, steps, debits, terms }) = self else {
            return sum.with(check_value_of(self)).0;
        };
        let sum = sum.with(check_value_of(&(ids.len(), credits.len(), receipts, debits)));
        let sum = terms.iter().map(check_value_of).fold(sum, Checksum::with);
        let sum = ids.iter().map(|request| request.check_value()).fold(sum, Checksum::with);
        let sum = credits.iter().map(check_value_of_transfer).fold(sum, Checksum::with);
        let Some(StepRequests { keys, legs, positions, openings }) = steps.as_ref() else {
            return sum.0;
        };
        let sum = sum.with(check_value_of(&(keys.len(), legs.len(), positions, openings)));
        let sum = keys.iter().map(|request| request.checksum()).fold(sum, Checksum::with);
        let of_leg = |LegRequest { step, place }: &LegRequest| {
            Words::of(|words| step.write(words)).wrapping_add((*place).into())
        };
        legs.iter().map(of_leg).fold(sum, Checksum::with).0
    }

    /// What the digests of earlier rules cover instead. It takes a step's ID a byte at a time.
    pub fn checksum_before_rules_9(&self, from: PartitionId, to: PartitionId, step: Step) -> u64 {
        let mut checksum = of_place(from, to, step);
        let Some((requests, steps)) = self.as_wide_requests() else { return checksum.after(self) };
        encode(&(Self::WIDE_REQUESTS, requests), &mut checksum);
        steps.write(&mut checksum);
        checksum.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::codec::tests::requests;
    use crate::messages::steps::{StepVerdicts, StepVotes};
    use crate::messages::{CreditVote, Debit, Verdicts, Votes};
    use crate::{Outcome, Request, StepOutcome, StepRequest};

    /// One of each phase, with transfers and every kind of step.
    fn bodies() -> [Body; 3] {
        let plain = |StepRequest { step, origin, absent_below, .. }: StepRequest| Request {
            transfer: step.payment.first_leg(),
            origin,
            absent_below,
        };
        let transfers = || requests().map(|request| request.step.payment.first_leg());
        let legs = requests().skip(30).take(6).map(|it| LegRequest { step: it.step, place: 0 });
        let (keys, legs) = (requests().take(8).collect(), legs.collect());
        let asked = Requests {
            ids: requests().take(2).map(plain).collect(),
            credits: transfers().take(2).collect(),
            receipts: None,
            terms: Vec::new(),
            steps: Some(StepRequests { keys, legs, ..StepRequests::default() }),
            debits: transfers()
                .take(1)
                .map(|transfer| Debit { transfer, credits_before: 1 })
                .collect(),
        };
        let (keys, legs) =
            (vec![true, false].into(), vec![CreditVote::Accept, CreditVote::Postpone].into());
        let steps = Some(StepVotes { keys, legs, ..StepVotes::default() });
        let votes = Votes { ids: vec![true], steps, ..Votes::default() };
        let (keys, expired) = (vec![Some(StepOutcome::Held), None].into(), requests().take(1));
        let expired = expired.map(|request| request.step.payment).collect();
        let steps = Some(StepVerdicts { keys, expired, ..StepVerdicts::default() });
        let verdicts = Verdicts { ids: vec![Some(Outcome::Settled)], steps, ..Verdicts::default() };
        [Body::Requests(asked), Body::Votes(votes), Body::Verdicts(verdicts)]
    }

    const PLACE: (PartitionId, PartitionId, Step) = (PartitionId(1), PartitionId(4), Step(3_000));

    /// Logs hold the first two rows for ever. A change to the third needs a new protocol.
    #[test]
    fn the_check_values_that_cross_the_wire_are_the_same_in_every_release() {
        let (from, to, step) = PLACE;
        let found = [
            bodies().map(|body| body.checksum(from, to, step)),
            bodies().map(|body| body.checksum_before_rules_9(from, to, step)),
            bodies().map(|body| check_value_of(&body)),
        ];
        let pinned = [
            [0xc5e2_b044_2e11_9881, 0xc36e_56ac_a03b_582f, 0x1704_e781_c71e_93ed],
            [0x982a_e010_12d5_a625, 0x357c_c210_c877_fc2f, 0xf412_3de4_23a4_30b5],
            [0xcebc_a232_eafa_00ee, 0x974a_1881_e612_a391, 0x3757_c2a8_47c3_a2d6],
        ];
        assert_eq!(found, pinned, "{found:#x?}");
    }

    #[test]
    fn any_flipped_bit_in_a_message_changes_its_checksum() {
        let (from, to, step) = PLACE;
        for body in bodies() {
            let (bytes, mut others) = (postcard::to_stdvec(&body).unwrap(), 0);
            for bit in 0..8 * bytes.len() {
                let mut bytes = bytes.clone();
                bytes[bit / 8] ^= 1 << (bit % 8);
                if let Ok(other) = postcard::from_bytes::<Body>(&bytes)
                    && other != body
                {
                    assert_ne!(other.checksum(from, to, step), body.checksum(from, to, step));
                    others += 1;
                }
            }
            assert!(others >= 3, "a vote has few bits that can flip and still be read");
        }
    }
}
