//! A fast form of the derived encoding of a step's request, and the check values of requests.

use model::encoding::{Checksum, Decoder, Sink, Words, weighted_check};
use model::{ArchiveOffset, PaymentStep, StepDigest, Timestamp, Transfer};

use crate::{Basis, CallRef, Request, StepRequest};

#[inline(always)]
pub(crate) fn check_value_of_transfer(transfer: &Transfer) -> u64 {
    let Transfer { id, debit, credit, amount, .. } = *transfer;
    let words = [id.0 as u64, (id.0 >> 64) as u64, debit.get(), credit.get(), amount.get()];
    words.into_iter().fold(Checksum::default(), Checksum::with).0
}

impl Request {
    #[inline(always)]
    pub(crate) fn check_value(&self) -> u64 {
        let Self { transfer, origin, absent_below } = self;
        Checksum(check_value_of_transfer(transfer)).with(origin.0).with(absent_below.0).0
    }
}

impl StepRequest {
    /// Its part of a message's checksum, which logs store and nodes compare.
    #[inline]
    pub(crate) fn checksum(&self) -> u64 {
        Words::of(|words| self.write(words))
    }

    /// A quicker one, which never leaves the replica.
    #[inline]
    pub(crate) fn check_value(&self) -> u64 {
        let Self { step, origin, absent_below, basis } = self;
        let basis = basis.map_or(0, |Basis { number, digest, at, expires }| {
            let form = u64::from(number) << 2
                | u64::from(at.is_some()) << 1
                | u64::from(expires.is_some());
            weighted_check([
                form,
                digest.0,
                at.unwrap_or_default().0,
                expires.unwrap_or_default().0,
            ])
        });
        weighted_check([step.check_value(), origin.0, absent_below.0, basis])
    }

    #[inline(always)]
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
