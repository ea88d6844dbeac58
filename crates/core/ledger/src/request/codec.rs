//! A fast form of the derived encoding of a step's request.

use model::encoding::{Decoder, Sink};
use model::{ArchiveOffset, PaymentStep, StepDigest, Timestamp};

use crate::{Basis, CallRef, StepRequest};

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
