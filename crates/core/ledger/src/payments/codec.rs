//! Writes and reads what every step of a payment passes through, without a call between two fields.
//!
//! The bytes and the checksums are those of the derived `Serialize`, which stays the definition of the
//! format. Rare variants are left to it.

use crate::commit::message::Checksum;
use crate::encoding::{Decoder, Sink, encode, with_frame};
use crate::payments::message::{LegRequest, StepRequests};
use crate::{
    ArchiveOffset, Basis, CallRef, HoldEvent, HoldNews, Leg, LinkedLegs, Notice, Payment,
    PaymentStep, PostingCause, PostingDetail, Reference, StepAction, StepDecision, StepDigest,
    StepOutcome, StepRequest, Timestamp, TransferId,
};

impl Payment {
    #[inline(always)]
    pub(crate) fn write(&self, sink: &mut impl Sink) {
        sink.fixed(self.id.0 as u64);
        sink.fixed((self.id.0 >> 64) as u64);
        sink.number(self.debit.get());
        sink.byte(self.legs.as_slice().len() as u8);
        for leg in self.legs.as_slice() {
            sink.number(leg.credit.get());
            sink.number(leg.amount.get());
        }
        self.reference.write(sink);
    }

    #[inline(always)]
    fn read(decoder: &mut Decoder) -> Option<Self> {
        let id = TransferId(u128::from_le_bytes(decoder.bytes(16)?.try_into().ok()?));
        let debit = decoder.wide_number()?.try_into().ok()?;
        let mut more = 0..decoder.wide_number()?;
        let mut leg = || {
            let credit = decoder.wide_number()?.try_into().ok()?;
            Some(Leg { credit, amount: decoder.wide_number()?.try_into().ok()? })
        };
        let legs = LinkedLegs::gather(|| more.next().map(|_| leg().ok_or(())).transpose(), || ());
        let len = decoder.wide_number()?.try_into().ok()?;
        Some(Self { id, debit, legs: legs.ok()?, reference: Reference::of(decoder.bytes(len)?)? })
    }
}

impl Reference {
    #[inline(always)]
    fn write(&self, sink: &mut impl Sink) {
        let text = self.as_bytes();
        sink.byte(text.len() as u8);
        sink.bytes(text);
    }
}

impl PaymentStep {
    /// The CRC of its encoding.
    pub fn crc(&self) -> u32 {
        with_frame(|frame| self.write(frame), crc32fast::hash)
    }

    #[inline(always)]
    fn write(&self, sink: &mut impl Sink) {
        self.payment.write(sink);
        match &self.action {
            StepAction::Hold(deadline, seconds) => {
                sink.byte(1);
                sink.number(deadline.get().unwrap_or_default().0);
                sink.number(seconds.get().into());
            }
            StepAction::Post => sink.byte(2),
            other => encode(other, sink),
        }
    }

    #[inline(always)]
    fn read(decoder: &mut Decoder) -> Option<Self> {
        let payment = Payment::read(decoder)?;
        let action = if decoder.skip(1) {
            let deadline = decoder.wide_number()?.try_into().ok()?;
            let seconds = u32::try_from(decoder.wide_number()?).ok()?;
            StepAction::Hold(deadline, seconds.try_into().ok()?)
        } else if decoder.skip(2) {
            StepAction::Post
        } else {
            decoder.take().ok()?
        };
        Some(Self { payment, action })
    }
}

impl StepRequest {
    #[inline]
    pub(crate) fn write(&self, sink: &mut impl Sink) {
        let Self { step, origin, absent_below, basis } = self;
        step.write(sink);
        sink.fixed(origin.0);
        sink.number(absent_below.0);
        sink.byte(basis.is_some().into());
        if let Some(Basis { number, digest, at, expires }) = basis {
            sink.byte(*number);
            sink.fixed(digest.0);
            for optional in [at.map(|it| it.0), expires.map(|it| it.0)] {
                sink.byte(optional.is_some().into());
                if let Some(number) = optional {
                    sink.number(number);
                }
            }
        }
    }

    #[inline]
    pub(crate) fn read(decoder: &mut Decoder) -> Option<Self> {
        Some(Self {
            step: PaymentStep::read(decoder)?,
            origin: CallRef(decoder.word(8)?),
            absent_below: ArchiveOffset(decoder.wide_number()?),
            basis: decoder.option(|decoder| {
                Some(Basis {
                    number: decoder.word(1)? as u8,
                    digest: StepDigest(decoder.word(8)?),
                    at: decoder.option(Decoder::wide_number)?.map(ArchiveOffset),
                    expires: decoder.option(Decoder::wide_number)?.map(Timestamp),
                })
            })?,
        })
    }
}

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

impl StepDecision {
    #[inline(always)]
    pub(crate) fn write(&self, sink: &mut impl Sink) {
        let Self { step, outcome, time } = self;
        step.write(sink);
        match outcome {
            StepOutcome::Settled => sink.byte(0),
            StepOutcome::Held => sink.byte(2),
            other => encode(other, sink),
        }
        sink.number(time.0);
    }
}

impl PostingDetail {
    #[inline(always)]
    pub(crate) fn write(&self, sink: &mut impl Sink) {
        match &self.cause {
            &PostingCause::Post { leg } => [1, leg].into_iter().for_each(|it| sink.byte(it)),
            other => encode(other, sink),
        }
        self.reference.write(sink);
    }
}

impl Notice {
    pub(crate) fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        self.write(&mut checksum);
        checksum.0
    }

    #[inline(always)]
    pub(crate) fn write(&self, sink: &mut impl Sink) {
        let Self { account, hold, cutoff, by_operator: _ } = self;
        let HoldNews { transfer, debit, first, total, reference, event, time } = hold;
        sink.number(account.get());
        sink.id(transfer.0);
        for number in [debit.get(), first.credit.get(), first.amount.get(), total.get()] {
            sink.number(number);
        }
        reference.write(sink);
        match event {
            HoldEvent::Held { expires } => {
                sink.byte(0);
                sink.number(expires.0);
            }
            other => encode(other, sink),
        }
        sink.number(time.0);
        sink.number(cutoff.0);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use serde::Serialize;

    use super::*;
    use crate::model::new_records::NewRecords;
    use crate::{
        ArchiveBatch, Balance, CutoffNumber, DeclineReason, FeedChecksum, Posting, Record,
        ReturnId, ReturnLabel, encoding::crc_of_encoded,
    };

    /// Every kind of step, with numbers and references of every length.
    fn requests() -> impl Iterator<Item = StepRequest> {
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
            assert_eq!(step.crc(), crc_of_encoded(&step));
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

    #[test]
    fn records_have_their_derived_bytes() {
        use StepOutcome::*;
        let start = ArchiveOffset(7);
        let (mut new, mut expected) = (NewRecords::at(start), ArchiveBatch::at(start));
        let outcomes = [Settled, Declined(DeclineReason::Overflow), Held, Voided, Expired];
        for (request, outcome) in requests().zip(outcomes.into_iter().cycle()) {
            let (step, time) = (request.step, Timestamp(request.origin.0 >> 17));
            let decision = StepDecision { step, outcome, time };
            assert_eq!(new.push_step(&decision), expected.push(&Record::StepDecided(decision)));
            let Payment { id: transfer, debit: account, .. } = step.payment;
            let (member, mark) = (300.try_into().unwrap(), FeedChecksum([1, 2, 3, 250]));
            let (cutoff, detail) = (CutoffNumber(time.0 >> 30), step.detail(3));
            let posting = Posting {
                transfer,
                account,
                member,
                change: -5,
                balance: Balance(9),
                cutoff,
                time,
                counterparty: Some(account),
                previous: start,
                skip_link: 0,
                mark,
            };
            let record = Record::StepPosted(posting, detail);
            assert_eq!(new.push_step_posting(&posting, &detail), expected.push(&record));
            if let Some(hold) = step.news(outcome, time) {
                let notice = Notice { account, hold, cutoff, by_operator: false };
                let record = Record::Notified(member, notice, mark);
                assert_eq!(new.push_notice(member, &notice, mark), expected.push(&record));
                assert_eq!(notice.checksum(), Checksum::of(&notice));
            }
        }
        new.seal(Default::default());
        assert!(new.take() == Some(expected));
    }
}
