//! Fast forms of the derived encodings of payments. They write the same bytes, as the ledger's tests check.

use crate::encoding::{
    Checksum, Decoder, Sink, check_value_of, encode, weighted_check, with_frame,
};
use crate::{
    HoldEvent, HoldNews, Leg, LinkedLegs, Notice, Payment, PaymentStep, PostingCause,
    PostingDetail, Reference, StepAction, StepDecision, StepOutcome, Timestamp, TransferId,
};

impl Payment {
    #[inline(always)]
    pub fn write(&self, sink: &mut impl Sink) {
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
        Some(Self { id, debit, legs: legs.ok()?, reference: Reference::read(decoder)? })
    }

    /// See [`weighted_check`].
    #[inline(always)]
    pub fn check_value(&self) -> u64 {
        let Self { id, debit, legs, reference } = self;
        let ((len, [a, b, c, d]), text) = (legs.bits(), reference.bits());
        weighted_check([
            id.0 as u64,
            (id.0 >> 64) as u64,
            debit.get(),
            a.credit.get(),
            a.amount.get(),
            b.credit.get(),
            b.amount.get(),
            c.credit.get(),
            c.amount.get(),
            d.credit.get(),
            d.amount.get(),
            text[0],
            text[1],
            text[2],
            text[3],
            text[4] << 8 | u64::from(len),
        ])
    }
}

impl PaymentStep {
    /// See [`weighted_check`].
    #[inline(always)]
    pub fn check_value(&self) -> u64 {
        let action = match &self.action {
            StepAction::Hold(deadline, seconds) => {
                [deadline.get().unwrap_or_default().0, u64::from(seconds.get()) << 2 | 1]
            }
            StepAction::Post => [0, 2],
            other => [check_value_of(other), 3],
        };
        weighted_check([self.payment.check_value(), action[0], action[1]])
    }

    /// The CRC of its encoding.
    pub fn crc(&self) -> u32 {
        with_frame(|frame| self.write(frame), crc32fast::hash)
    }

    #[inline(always)]
    pub fn write(&self, sink: &mut impl Sink) {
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
    pub fn read(decoder: &mut Decoder) -> Option<Self> {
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

impl StepDecision {
    #[inline(always)]
    pub fn write(&self, sink: &mut impl Sink) {
        Self::write_parts((&self.step, self.outcome, self.time), sink)
    }

    /// The same for a decision that has not been put together, which would copy its step.
    #[inline(always)]
    pub fn write_parts(
        (step, outcome, time): (&PaymentStep, StepOutcome, Timestamp),
        sink: &mut impl Sink,
    ) {
        step.write(sink);
        match outcome {
            StepOutcome::Settled => sink.byte(0),
            StepOutcome::Held => sink.byte(2),
            other => encode(&other, sink),
        }
        sink.number(time.0);
    }
}

impl PostingDetail {
    #[inline(always)]
    pub fn write(&self, sink: &mut impl Sink) {
        match &self.cause {
            &PostingCause::Post { leg } => [1, leg].into_iter().for_each(|it| sink.byte(it)),
            other => encode(other, sink),
        }
        self.reference.write(sink);
    }
}

impl Notice {
    pub fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        self.write(&mut checksum);
        checksum.0
    }

    #[inline(always)]
    pub fn write(&self, sink: &mut impl Sink) {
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
