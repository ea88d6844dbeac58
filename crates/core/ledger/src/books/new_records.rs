//! The records that a partition has made, and that have not been taken for the archive yet.
//!
//! A record gets its CRC when its epoch ends. Reading bytes that were written a moment ago makes the
//! processor wait for every earlier write, and most of those miss its cache.

use std::{fmt, mem};

use model::encoding::{Checksum, FRAME_ROOM, Frame, Sink, encode};
use model::{
    ArchiveBatch, ArchiveDigest, ArchiveOffset, CHECKSUM_LEN, Decision, FeedChecksum, MemberId,
    Notice, PaymentStep, Posting, PostingDetail, Record, StepDecision, StepKey, StepOutcome,
    Timestamp, record_checksum,
};

/// How much room is cleared at once.
const GROWTH: usize = 4096;

pub(crate) struct NewRecords {
    /// Its bytes go on beyond `len`, with room for the next records.
    batch: ArchiveBatch,
    len: usize,
    /// The records up to here are those of finished epochs.
    sealed_len: usize,
}

impl NewRecords {
    pub fn at(start: ArchiveOffset) -> Self {
        Self { batch: ArchiveBatch::at(start), len: 0, sealed_len: 0 }
    }

    #[inline]
    pub fn end(&self) -> ArchiveOffset {
        ArchiveOffset(self.batch.start.0 + self.len as u64)
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, record: &Record) -> ArchiveOffset {
        let at = self.frame(|frame| encode(record, frame));
        self.batch.decisions.extend(record.decided_key().map(|key| (key, at)));
        at
    }

    /// The same as pushing a [`Record::Posted`], but faster.
    #[inline(always)]
    pub fn push_posting(&mut self, posting: &Posting) -> ArchiveOffset {
        self.frame(
            #[inline(always)]
            |frame| frame.posted(posting),
        )
    }

    /// Likewise for a [`Record::Decided`].
    #[inline]
    pub fn push_decision(&mut self, decision: &Decision) -> ArchiveOffset {
        let at = self.frame(
            #[inline(always)]
            |frame| frame.decided(decision),
        );
        self.batch.decisions.push((StepKey::first(decision.transfer.id), at));
        at
    }

    /// Likewise for a [`Record::StepDecided`].
    pub fn push_step(&mut self, parts: (&PaymentStep, StepOutcome, Timestamp)) -> ArchiveOffset {
        let at = self.frame(|frame| {
            frame.byte(5);
            StepDecision::write_parts(parts, frame);
        });
        self.batch.decisions.push((parts.0.key(), at));
        at
    }

    /// The encoding of the decision that [`Self::push_step`] has written at this offset, in the running epoch.
    pub fn step_at(&self, at: ArchiveOffset) -> &[u8] {
        let record = &self.batch.bytes[(at.0 - self.batch.start.0) as usize..];
        &record[2..=usize::from(record[0])]
    }

    /// The same as pushing a [`Record::StepPosted`], but faster.
    pub fn push_step_posting(
        &mut self,
        posting: &Posting,
        detail: &PostingDetail,
    ) -> ArchiveOffset {
        self.frame(|frame| {
            frame.byte(6);
            frame.posting(posting);
            detail.write(frame);
        })
    }

    /// Likewise for a [`Record::Notified`]. It brings the feed's checksum up to date, and writes that.
    pub fn push_notice(
        &mut self,
        member: MemberId,
        notice: &Notice,
        mark: &mut FeedChecksum,
    ) -> ArchiveOffset {
        self.frame(|frame| {
            frame.byte(7);
            frame.number(member.get().into());
            let mut both = Both(frame, Checksum::default());
            notice.write(&mut both);
            *mark = mark.after_checksum_of_notice(both.1.0);
            frame.word(u32::from_le_bytes(mark.0).into(), 4);
        })
    }

    #[inline(always)]
    fn frame(&mut self, write_body: impl FnOnce(&mut Frame)) -> ArchiveOffset {
        let (at, bytes) = (self.end(), &mut self.batch.bytes);
        if bytes.len() < self.len + FRAME_ROOM {
            bytes.resize(self.len + FRAME_ROOM + self.len.min(GROWTH), 0);
        }
        let room = bytes[self.len..].first_chunk_mut().expect("room has been made");
        let mut frame = Frame { room, len: 1 };
        write_body(&mut frame);
        assert!(frame.len + CHECKSUM_LEN <= Record::LEN_MAX, "every record fits in a frame");
        frame.room[0] = (frame.len - 1) as u8;
        self.len += frame.len + CHECKSUM_LEN;
        at
    }

    /// Completes the records of the epoch that ends, and adds them to the digest.
    pub fn seal(&mut self, mut digest: ArchiveDigest) -> ArchiveDigest {
        while self.sealed_len < self.len {
            let at = ArchiveOffset(self.batch.start.0 + self.sealed_len as u64);
            let unsealed = &mut self.batch.bytes[self.sealed_len..self.len];
            let (framed, rest) = unsealed.split_at_mut(1 + usize::from(unsealed[0]));
            let checksum = record_checksum(framed, at);
            rest[..CHECKSUM_LEN].copy_from_slice(&checksum);
            digest = digest.with(checksum);
            self.sealed_len += framed.len() + CHECKSUM_LEN;
        }
        digest
    }

    /// Takes the records of the finished epochs, and leaves those of one that is half executed.
    pub fn take_sealed(&mut self) -> Option<ArchiveBatch> {
        let len = mem::take(&mut self.sealed_len);
        self.len -= len;
        (len > 0).then(|| self.batch.take_before(ArchiveOffset(self.batch.start.0 + len as u64)))
    }

    /// It must be called between two epochs.
    pub fn take(&mut self) -> Option<ArchiveBatch> {
        assert_eq!(self.sealed_len, self.len, "an epoch is half executed");
        if self.is_empty() {
            return None;
        }
        // The next batch will be about as long, and growing to that would copy it several times.
        let (mut next, room) = (Self::at(self.end()), |len: usize| len + len / 4);
        next.batch.bytes.reserve(room(self.batch.bytes.len()));
        next.batch.decisions.reserve(room(self.batch.decisions.len()));
        self.batch.bytes.truncate(self.len);
        Some(mem::replace(self, next).batch)
    }
}

/// Takes the checksum of what it writes, so that each number is encoded once for the two.
struct Both<'a, 'room>(&'a mut Frame<'room>, Checksum);

impl Sink for Both<'_, '_> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.0.byte(byte);
        self.1.byte(byte);
    }

    #[inline(always)]
    fn word(&mut self, word: u64, len: usize) {
        self.0.word(word, len);
        self.1.word(word, len);
    }

    #[inline(always)]
    fn fixed(&mut self, word: u64) {
        self.0.fixed(word);
        self.1.fixed(word);
    }

    #[inline(always)]
    fn padded(&mut self, words: [u64; 5], len: usize) {
        self.0.padded(words, len);
        self.1.padded(words, len);
    }
}

impl fmt::Debug for NewRecords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes from {}", self.len, self.batch.start.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::DeclineReason::*;
    use crate::messages::codec::tests::requests;
    use crate::{Balance, CutoffNumber, Outcome, Transfer, TransferId};
    use crate::{DeclineReason, Payment};

    #[test]
    fn postings_and_decisions_with_numbers_of_every_length_have_their_derived_encoding() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut number = || rng.random::<u64>() >> rng.random_range(0..64);
        let reasons = [InsufficientFunds, UnknownAccount, AccountBlocked, AccountClosed, Overflow];
        let start = ArchiveOffset(u64::from(u32::MAX) - 1000);
        let (mut new, mut derived) = (NewRecords::at(start), ArchiveBatch::at(start));
        let mut digest = ArchiveDigest::default();
        for round in 0..20_000 {
            let id = TransferId(u128::from(number()) << 64 | u128::from(number()));
            let [debit, credit] = [(); 2].map(|()| number().max(1).try_into().unwrap());
            let sign = |bit: usize| if round >> bit & 1 == 0 { 0 } else { -1 };
            let posting = Posting {
                transfer: id,
                account: debit,
                member: (number() % 65_535 + 1).try_into().unwrap(),
                change: number().cast_signed() ^ sign(0),
                balance: Balance(number().cast_signed() ^ sign(1)),
                cutoff: CutoffNumber(number()),
                time: Timestamp(number()),
                counterparty: (round % 3 > 0).then_some(credit),
                previous: ArchiveOffset(number()),
                skip_link: number(),
                mark: FeedChecksum((number() as u32).to_le_bytes()),
            };
            let amount = (number() >> 1).max(1).try_into().unwrap();
            let decision = Decision {
                transfer: Transfer::unchecked(id, debit, credit, amount),
                outcome: reasons
                    .get(round % 7)
                    .map_or(Outcome::Settled, |&it| Outcome::Declined(it)),
                time: Timestamp(number()),
            };
            assert_eq!(new.push_posting(&posting), derived.push(&Record::Posted(posting)));
            assert_eq!(new.push_decision(&decision), derived.push(&Record::Decided(decision)));
            assert_eq!(
                new.push(&Record::Decided(decision)),
                derived.push(&Record::Decided(decision))
            );
            if round % 50 == 49 {
                digest = new.seal(digest);
            }
        }
        assert_eq!(digest, ArchiveDigest::default().after(&derived.bytes));
        assert!(new.take() == Some(derived));
    }

    #[test]
    fn records_that_are_taken_in_the_middle_of_an_epoch_are_neither_lost_nor_doubled() {
        let push = |new: &mut NewRecords, derived: &mut ArchiveBatch, id| {
            let (transfer, time) = (Transfer::reservation(TransferId(id)), Timestamp(1));
            let decision = Decision { transfer, outcome: Outcome::Settled, time };
            assert_eq!(new.push_decision(&decision), derived.push(&Record::Decided(decision)));
        };
        let start = ArchiveOffset(7);
        let (mut new, mut finished) = (NewRecords::at(start), ArchiveBatch::at(start));
        (1..4).for_each(|id| push(&mut new, &mut finished, id));
        let (digest, mut running) = (new.seal(Default::default()), ArchiveBatch::at(new.end()));
        (4..6).for_each(|id| push(&mut new, &mut running, id));
        assert_eq!([(); 2].map(|()| new.take_sealed()), [Some(finished), None]);
        (6..900).for_each(|id| push(&mut new, &mut running, id));
        assert_eq!(new.seal(digest), digest.after(&running.bytes));
        assert_eq!(new.take(), Some(running));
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
            assert_eq!(
                new.push_step((&step, outcome, time)),
                expected.push(&Record::StepDecided(decision))
            );
            let at = new.batch.decisions.last().unwrap().1;
            assert_eq!(new.step_at(at), postcard::to_stdvec(&decision).unwrap());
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
                let record = Record::Notified(member, notice, mark.after_notice(&notice));
                assert_eq!(new.push_notice(member, &notice, &mut { mark }), expected.push(&record));
                assert_eq!(notice.checksum(), Checksum::of(&notice));
            }
        }
        new.seal(Default::default());
        assert!(new.take() == Some(expected));
    }
}
