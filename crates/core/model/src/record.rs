//! The records that a partition keeps for ever: openings, postings, amendments, decisions and notices.
//!
//! The archive is one append-only stream of bytes for each partition. It is derived from the log
//! alone, so it is the same on every replica, and an offset in it means the same everywhere.
//!
//! A record is framed as `length (1 byte), body, CRC-32 (4 bytes)`. The checksum also covers the
//! record's offset, so that an intact record in the wrong place is detected too.

use serde::{Deserialize, Serialize};

use crate::encoding::Decoder;
use crate::{
    AccountId, AccountStatus, AdminOutcome, Balance, CutoffNumber, Decision, Decline, MemberId,
    Movement, Notice, Opening, OverdraftLimit, PostingDetail, StepDecision, StepKey, Timestamp,
    TransferId, UnknownFormat, append_encoded, decode_exact,
};

/// An offset in bytes from the start of a partition's archive.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct ArchiveOffset(pub u64);

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Record {
    Opened(Opening),
    Posted(Posting),
    /// A transfer's final outcome. The ID's partition writes one for each ID.
    Decided(Decision),
    /// A node in the index of a member's feed: how many bytes before this record each child begins.
    Index([u64; FAN_OUT]),
    /// An account's terms after a change. With these, the archive alone gives every
    /// account.
    Amended {
        account: AccountId,
        status: AccountStatus,
        limit: OverdraftLimit,
    },
    /// The final outcome of a step that is no plain transfer. Its home writes one for each key.
    StepDecided(StepDecision),
    StepPosted(Posting, PostingDetail),
    /// A notice in this member's feed, and the checksum of that feed up to and including it.
    Notified(MemberId, Notice, FeedChecksum),
    /// An item in the list of this member's declined payments.
    Declined(MemberId, Decline),
    /// Stands in a feed for the posting or notice at this offset, which an operator has caused.
    ByOperator(ArchiveOffset),
    /// The admin partition writes one for each ID of an admin operation or a note.
    AdminDecided(AdminOutcome),
    Piece(Piece),
}

/// One leg of a settled transfer, or a funding.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Posting {
    pub transfer: TransferId,
    pub account: AccountId,
    pub member: MemberId,
    /// Negative for a debit.
    pub change: i64,
    pub balance: Balance,
    /// The first cut-off that includes it. Both legs of a transfer have the same.
    pub cutoff: CutoffNumber,
    /// The settlement time. Both legs of a transfer have the same as its decision.
    pub time: Timestamp,
    /// The transfer's other account. A funding has none, and its `transfer` is the ID of the admin
    /// operation.
    pub counterparty: Option<AccountId>,
    /// The account's previous posting, or its opening.
    pub previous: ArchiveOffset,
    /// A skip link, or zero. This many bytes before `previous` lies another record of the account,
    /// and all its postings since that record belong to the same cut-off as this one.
    pub skip_link: u64,
    /// The checksum of the member's feed in this partition, up to and including this posting.
    pub mark: FeedChecksum,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error("the archive's record at byte {} is cut short or damaged", .0.0)]
pub struct DamagedRecord(pub ArchiveOffset);

/// What a record is to the members' feeds.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum FeedRole {
    None,
    ItemOf(MemberId),
    /// It is a [`Record::ByOperator`], which comes right after its item.
    StandsForTheLast,
}

pub const CHECKSUM_LEN: usize = 4;

impl Record {
    /// No framed record is longer.
    pub const LEN_MAX: usize = 168;

    pub fn posting(&self) -> Option<(&Posting, Option<&PostingDetail>)> {
        match self {
            Self::Posted(posting) => Some((posting, None)),
            Self::StepPosted(posting, detail) => Some((posting, Some(detail))),
            _ => None,
        }
    }

    pub fn decision(&self) -> Option<StepDecision> {
        match *self {
            Self::Decided(decision) => Some(decision.into()),
            Self::StepDecided(decision) => Some(decision),
            _ => None,
        }
    }

    /// The key under which the ID index must find this record, if it is a decision.
    pub fn decided_key(&self) -> Option<StepKey> {
        match self {
            Self::Decided(decision) => Some(StepKey::first(decision.transfer.id)),
            Self::StepDecided(decision) => Some(decision.step.key()),
            Self::AdminDecided(outcome) => Some(outcome.key()),
            _ => None,
        }
    }

    /// Reads the record with which `bytes` begin, and returns it with its framed length.
    pub fn decode(bytes: &[u8], at: ArchiveOffset) -> Result<(Self, usize), DamagedRecord> {
        let decode = |body| Some((decode_exact(body).ok()?, 1 + body.len() + CHECKSUM_LEN));
        intact_body(bytes, at).and_then(decode).ok_or(DamagedRecord(at))
    }

    /// Like [`Self::decode`], but it reads no further than the member.
    #[inline]
    pub fn feed_role(bytes: &[u8], at: ArchiveOffset) -> Result<(FeedRole, usize), DamagedRecord> {
        let role = |body: &[u8]| {
            let mut fields = Decoder(&body[1..]);
            let role = match body[0] {
                1 | 6 => FeedRole::ItemOf(fields.take::<(TransferId, u64, _)>().ok()?.2),
                7 => FeedRole::ItemOf(fields.take().ok()?),
                9 => FeedRole::StandsForTheLast,
                _ => FeedRole::None,
            };
            Some((role, 1 + body.len() + CHECKSUM_LEN))
        };
        intact_body(bytes, at).and_then(role).ok_or(DamagedRecord(at))
    }

    /// Fails if `bytes` begin with a record that [`Self::decode`] refuses although it is intact.
    pub fn check_format(bytes: &[u8], at: ArchiveOffset) -> Result<(), UnknownFormat> {
        let decoded = intact_body(bytes, at).map(decode_exact::<Self>).transpose();
        decoded.map(drop).map_err(|UnknownFormat(what)| {
            UnknownFormat(format!("an archive's record at byte {}: {what}", at.0))
        })
    }
}

/// No body is empty. At one offset in 2^32, a run of zeros would pass for such a record.
fn intact_body(bytes: &[u8], at: ArchiveOffset) -> Option<&[u8]> {
    let (framed, rest) = bytes.split_at_checked(1 + usize::from(*bytes.first()?))?;
    (framed.len() > 1 && *rest.first_chunk()? == record_checksum(framed, at))
        .then_some(&framed[1..])
}

#[inline]
pub fn record_checksum(framed: &[u8], at: ArchiveOffset) -> [u8; CHECKSUM_LEN] {
    (crc32fast::hash(framed) ^ at.0 as u32 ^ (at.0 >> 32) as u32).to_le_bytes()
}

/// A running digest of an archive's records, which tells a copy of it from a different history.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ArchiveDigest(pub u64);

impl ArchiveDigest {
    /// Adds whole, valid records by mixing in their checksums. A CRC over their bytes would not
    /// work, because the CRC of data followed by its own CRC does not depend on the data.
    pub fn after(self, mut records: &[u8]) -> Self {
        let mut digest = self;
        while let Some(&len) = records.first()
            && let Some((checksum, rest)) =
                records.get(1 + usize::from(len)..).and_then(<[u8]>::split_first_chunk)
        {
            digest = digest.with(*checksum);
            records = rest;
        }
        digest
    }

    pub fn with(self, checksum: [u8; CHECKSUM_LEN]) -> Self {
        let mixed = self.0 ^ u64::from(u32::from_le_bytes(checksum));
        Self(mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
    }
}

/// Whole records that follow one another in an archive.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ArchiveBatch {
    pub start: ArchiveOffset,
    pub bytes: Vec<u8>,
    /// Where the decisions among these records are, for the ID index.
    pub decisions: Vec<(StepKey, ArchiveOffset)>,
}

impl ArchiveBatch {
    pub fn at(start: ArchiveOffset) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn end(&self) -> ArchiveOffset {
        ArchiveOffset(self.start.0 + self.bytes.len() as u64)
    }

    pub fn capacity_in_bytes(&self) -> usize {
        self.bytes.capacity() + self.decisions.capacity() * size_of::<(StepKey, ArchiveOffset)>()
    }

    /// Removes and returns the records before this offset, at which one must end.
    pub fn take_before(&mut self, end: ArchiveOffset) -> Self {
        let decided = self.decisions.partition_point(|&(_, at)| at < end);
        let bytes = self.bytes.split_off((end.0 - self.start.0) as usize);
        let rest = Self { start: end, bytes, decisions: self.decisions.split_off(decided) };
        std::mem::replace(self, rest)
    }

    pub fn record_at(&self, at: ArchiveOffset) -> Option<Record> {
        let bytes = self.bytes.get(at.0.checked_sub(self.start.0)? as usize..)?;
        Record::decode(bytes, at).ok().map(|(record, _)| record)
    }

    pub fn push(&mut self, record: &Record) -> ArchiveOffset {
        let (at, start) = (self.end(), self.bytes.len());
        self.bytes.push(0);
        append_encoded(record, &mut self.bytes);
        let framed = &mut self.bytes[start..];
        assert!(framed.len() + CHECKSUM_LEN <= Record::LEN_MAX, "every record fits in a frame");
        framed[0] = (framed.len() - 1) as u8;
        let checksum = record_checksum(framed, at);
        self.bytes.extend_from_slice(&checksum);
        if let Some(key) = record.decided_key() {
            self.decisions.push((key, at));
        }
        at
    }
}

pub const FAN_OUT: usize = 16;

/// A checksum of all of a feed's postings so far.
///
/// A disaster recovery can replace postings that a reader has already seen. A count alone would
/// hide that, and the reader would silently miss the replacements. Comparing only the last posting
/// is not enough either, because the same posting can be made again.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct FeedChecksum(pub [u8; 4]);

impl FeedChecksum {
    pub fn after_posting(
        self,
        Movement { transfer, balance, cutoff, time, .. }: &Movement,
    ) -> Self {
        let words =
            [transfer.0 as u64, (transfer.0 >> 64) as u64, balance.0 as u64, cutoff.0, time.0];
        self.after(words.map(u64::to_le_bytes).as_flattened())
    }

    pub fn after_notice(self, notice: &Notice) -> Self {
        self.after_checksum_of_notice(notice.checksum())
    }

    #[inline]
    pub fn after_checksum_of_notice(self, checksum: u64) -> Self {
        self.after(&checksum.to_le_bytes())
    }

    fn after(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(u32::from_le_bytes(self.0));
        hasher.update(bytes);
        Self(hasher.finalize().to_le_bytes())
    }
}

pub const PIECE_LEN: usize = 64;

/// A part of an encoded audit entry or cut-off. The last is padded with zeros.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Piece {
    pub is_first: bool,
    /// With this, whoever reads the archive from its start can find the cut-offs.
    pub ends_a_cutoff: bool,
    pub bytes: [[u8; PIECE_LEN / 2]; 2],
}
