//! A fast form of the derived encoding of the steps in a message.

use model::PaymentStep;
use model::encoding::{Decoder, Sink, encode};

use crate::StepRequest;
use crate::messages::steps::{LegRequest, StepRequests};

impl StepRequests {
    pub fn write(&self, sink: &mut impl Sink) {
        let Self { keys, legs, positions, openings } = self;
        sink.number(keys.len() as u64);
        keys.iter().for_each(|request| request.write(sink));
        sink.number(legs.len() as u64);
        for LegRequest { step, place } in legs {
            step.write(sink);
            sink.byte(*place);
        }
        encode(&(positions, openings), sink);
    }

    pub fn read(decoder: &mut Decoder) -> Option<Self> {
        let keys = decoder.list(StepRequest::read)?;
        let legs = decoder.list(|decoder| {
            Some(LegRequest { step: PaymentStep::read(decoder)?, place: decoder.word(1)? as u8 })
        })?;
        let (positions, openings) = decoder.take().ok()?;
        Some(Self { keys, legs, positions, openings })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use model::encoding::Checksum;
    use rand::{Rng, SeedableRng};
    use serde::Serialize;

    use super::*;
    use crate::{
        ArchiveOffset, Basis, CallRef, Leg, Payment, Reference, ReturnId, ReturnLabel, StepAction,
        StepDigest, Timestamp, TransferId,
    };

    /// Every kind of step, with numbers and references of every length.
    pub fn requests() -> impl Iterator<Item = StepRequest> {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut number = move || (rng.random::<u64>() >> rng.random_range(0..64)).max(1);
        (0..5_000_usize).map(move |round| {
            let legs = Vec::from_iter((0..=round % 5 % 4).map(|_| Leg {
                credit: number().try_into().unwrap(),
                amount: (number() >> 3 | 1).try_into().unwrap(),
            }));
            let text = Vec::from_iter((0..round % 37 % 36).map(|_| b' ' + (number() % 95) as u8));
            let payment = Payment {
                id: TransferId(u128::from(number()) << 64 | u128::from(number())),
                debit: number().try_into().unwrap(),
                legs: legs.try_into().unwrap(),
                reference: Reference::of(&text).unwrap(),
            };
            let (deadline, code) = ((number() >> 17).try_into().unwrap(), "AC04".parse().unwrap());
            let label = ReturnLabel { number: 65, return_id: ReturnId([200; 16]), code };
            let digest = StepDigest(number());
            let action = [
                StepAction::Pay(deadline),
                StepAction::Hold(deadline, (1 + number() as u32 % 604_800).try_into().unwrap()),
                StepAction::Post,
                StepAction::Void(code),
                StepAction::Expire,
                StepAction::Return { label, left: payment.legs.total(), previous: digest },
            ][round % 6];
            let legs = if round % 6 == 5 { payment.legs.first().into() } else { payment.legs };
            let [at, expires] = [7, 11].map(|every| (round % every > 1).then(&mut number));
            let (at, expires) = (at.map(ArchiveOffset), expires.map(Timestamp));
            StepRequest {
                step: PaymentStep { payment: Payment { legs, ..payment }, action },
                origin: CallRef(number()),
                absent_below: ArchiveOffset(number()),
                basis: (round % 13 > 3).then_some(Basis {
                    number: round as u8,
                    digest,
                    at,
                    expires,
                }),
            }
        })
    }

    fn derived(value: &impl Serialize) -> (Vec<u8>, u64) {
        (postcard::to_stdvec(value).unwrap(), Checksum::of(value))
    }

    #[test]
    fn requests_have_their_derived_bytes_and_checksums_and_are_read_back_only_whole() {
        for request @ StepRequest { step, .. } in requests() {
            let (keys, legs) = (vec![request; 2], vec![LegRequest { step, place: 200 }]);
            let steps = StepRequests { keys, legs, ..StepRequests::default() };
            let (mut bytes, mut checksum) = (Vec::new(), Checksum::default());
            steps.write(&mut bytes);
            steps.write(&mut checksum);
            assert_eq!(StepRequests::read(&mut Decoder(&bytes)).as_ref(), Some(&steps));
            let cut = request.origin.0 as usize % bytes.len();
            assert_eq!(StepRequests::read(&mut Decoder(&bytes[..cut])), None);
            assert_eq!(StepRequest::read(&mut Decoder(&derived(&request).0)), Some(request));
            assert_eq!((bytes, checksum.0), derived(&steps));
            assert_eq!(step.crc(), crc32fast::hash(&derived(&step).0));
        }
    }

    #[test]
    fn a_request_with_any_byte_changed_is_read_as_postcard_reads_it() {
        for request in requests().take(300) {
            let (bytes, _) = derived(&request);
            for (place, change) in (0..bytes.len()).flat_map(|it| [(it, 1), (it, 4), (it, 128)]) {
                let mut bytes = bytes.clone();
                bytes[place] ^= change;
                let expected = postcard::from_bytes(&bytes).ok();
                assert_eq!(StepRequest::read(&mut Decoder(&bytes)), expected, "{bytes:?}");
            }
        }
    }
}
