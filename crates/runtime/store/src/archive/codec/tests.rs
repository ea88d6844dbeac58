use ledger::{
    AccountId, AccountStatus, ArchiveBatch, ArchiveOffset, Balance, CutoffNumber, Decision,
    Decline, DeclineReason, FAN_OUT, FeedChecksum, Leg, LinkedLegs, Notice, Opening, Outcome,
    Payment, PaymentStep, Posting, PostingDetail, Record, Reference, StepAction, StepDecision,
    StepOutcome, Timestamp, Transfer, TransferId,
};
use mutate::{Dice, spoil_bytes};
use rand::{Rng, SeedableRng};

use super::*;

/// Far enough in that both halves of an offset count in a record's checksum.
pub const START: u64 = 5 << 32;
const ACCOUNTS: usize = 400;
const MEMBERS: usize = 7;

/// Writes records of every modelled kind, with the ledger's arithmetic between them.
pub struct Writer {
    dice: Dice,
    batch: ArchiveBatch,
    time: Timestamp,
    /// Each account's balance and last record.
    accounts: Vec<(i64, ArchiveOffset)>,
    feeds: [(FeedChecksum, Vec<ArchiveOffset>); MEMBERS],
}

impl Writer {
    fn new(seed: u64, start: ArchiveOffset) -> Self {
        Self {
            dice: Dice::seed_from_u64(seed),
            batch: ArchiveBatch::at(start),
            time: Timestamp(1_800_000_000_000),
            accounts: vec![(0, ArchiveOffset(77)); ACCOUNTS],
            feeds: Default::default(),
        }
    }

    /// Some blocks, of which the first begins within a record.
    pub fn archive(seed: u64, blocks: u64) -> Vec<u8> {
        let len = blocks * BLOCK_LEN;
        Self::batch(seed, ArchiveOffset(START - 3), 3 + len).bytes[3..][..len as usize].to_vec()
    }

    /// At least this many bytes of whole records.
    pub fn batch(seed: u64, start: ArchiveOffset, len: u64) -> ArchiveBatch {
        let mut writer = Self::new(seed, start);
        while writer.batch.end().0 < start.0 + len {
            writer.payment();
        }
        writer.batch
    }

    fn payment(&mut self) {
        let Self { dice, time, .. } = self;
        time.0 += dice.random_range(0..40) / 30;
        let (time, random) = (*time, dice.random::<u128>());
        let stamped = u128::from(time.0 - dice.random_range(0..9)) << 80 | random >> 48;
        let id = TransferId(if dice.random() { random } else { stamped });
        let from = dice.random_range(0..ACCOUNTS) >> dice.random_range(0..9);
        let to = (from + dice.random_range(1..ACCOUNTS)) % ACCOUNTS;
        let units = (1 + (dice.random::<u32>() >> dice.random_range(0..32))) as u64;
        let leg = Leg { credit: account(to), amount: units.try_into().unwrap() };
        let digits = dice.random::<u64>() >> dice.random_range(0..64);
        let text = match dice.random_range(0..4) {
            0 => format!("{:x}", random >> dice.random_range(0..128)),
            1 => format!("{digits:X} /~"),
            _ => format!("INVOICE-{digits:x}"),
        };
        let reference = Reference::of(if dice.random_bool(0.9) { text.as_bytes() } else { b"" });
        let legs = LinkedLegs::from(leg);
        let payment = Payment { id, debit: account(from), legs, reference: reference.unwrap() };
        let step = |action| PaymentStep { payment, action };
        let (mut detail, reason) = (None, DeclineReason::InsufficientFunds);
        match dice.random_range(0..20) {
            0 => {
                let step = step(StepAction::Pay(Default::default()));
                let outcome = StepOutcome::Declined(reason);
                self.batch.push(&Record::StepDecided(StepDecision { step, outcome, time }));
                self.batch.push(&Record::Declined(member(from), Decline::of(&step, reason, time)));
                return;
            }
            1 => {
                let (status, limit) = (AccountStatus::Open, 5.try_into().unwrap());
                self.batch.push(&Record::Amended { account: account(to), status, limit });
                let opening = Opening::empty(account(from), member(from));
                return self.accounts[from] = (0, self.batch.push(&Record::Opened(opening)));
            }
            kind @ 2..8 => {
                let hold = StepAction::Hold(Default::default(), 30.try_into().unwrap());
                self.decide(step(hold), StepOutcome::Held, [from, to]);
                if kind == 2 {
                    return self.decide(step(StepAction::Expire), StepOutcome::Expired, [from, to]);
                }
                self.decide(step(StepAction::Post), StepOutcome::Settled, [from, to]);
                detail = Some(step(StepAction::Post).detail(0));
            }
            _ => {
                let transfer = Transfer::new(id, account(from), leg.credit, leg.amount).unwrap();
                let outcome = Outcome::Settled;
                self.batch.push(&Record::Decided(Decision { transfer, outcome, time }));
            }
        }
        for (own, other, change) in [(from, to, -(units as i64)), (to, from, units as i64)] {
            self.post(id, [own, other], change, detail);
        }
    }

    fn post(
        &mut self,
        id: TransferId,
        [own, other]: [usize; 2],
        change: i64,
        detail: Option<PostingDetail>,
    ) {
        let time = self.time;
        let (balance, previous) = self.accounts[own];
        let mut posting = Posting {
            transfer: id,
            account: account(own),
            member: member(own),
            change,
            balance: Balance(balance + change),
            cutoff: CutoffNumber(time.0 / 50 % 1_000),
            time,
            counterparty: Some(account(other)).filter(|_| self.dice.random_bool(0.98)),
            previous,
            skip_link: self.dice.random_range(0..1_000_u64).saturating_sub(950),
            mark: FeedChecksum::default(),
        };
        posting.mark = self.feeds[own % MEMBERS].0.after_posting(&posting.into());
        let record = detail.map_or(Record::Posted(posting), |it| Record::StepPosted(posting, it));
        self.accounts[own] = (balance + change, self.list(own, &record, posting.mark));
    }

    fn decide(&mut self, step: PaymentStep, outcome: StepOutcome, parties: [usize; 2]) {
        self.batch.push(&Record::StepDecided(StepDecision { step, outcome, time: self.time }));
        let Some(hold) = step.news(outcome, self.time) else { return };
        for party in parties {
            let cutoff = CutoffNumber(self.time.0 / 50 % 1_000);
            let notice = Notice { account: account(party), hold, cutoff, by_operator: false };
            let mark = self.feeds[party % MEMBERS].0.after_notice(&notice);
            self.list(party, &Record::Notified(member(party), notice, mark), mark);
        }
    }

    fn list(&mut self, account: usize, item: &Record, mark: FeedChecksum) -> ArchiveOffset {
        let (at, feed) = (self.batch.push(item), &mut self.feeds[account % MEMBERS]);
        feed.0 = mark;
        feed.1.push(at);
        if feed.1.len() == FAN_OUT {
            let distances = std::array::from_fn(|child| self.batch.end().0 - feed.1[child].0);
            self.batch.push(&Record::Index(distances));
            feed.1.clear();
        }
        at
    }
}

fn account(place: usize) -> AccountId {
    ((1 << 60) + place as u64).try_into().unwrap()
}

fn member(account: usize) -> ledger::MemberId {
    (1 + (account % MEMBERS) as u64 * 256).try_into().unwrap()
}

fn blocks_of(archive: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (START..).step_by(BLOCK_LEN as usize).zip(archive.chunks(BLOCK_LEN as usize))
}

fn unpacked(start: u64, packed: &[u8]) -> Option<Vec<u8>> {
    Some(Unpacker::new(start, packed)?.read_all()?.to_vec())
}

fn sealed(mut packed: Vec<u8>) -> Vec<u8> {
    packed.resize(packed.len().max(HEADER_LEN), 0);
    let checksum = checksum(START, &packed);
    packed[..CRC_LEN].copy_from_slice(&checksum);
    packed
}

#[test]
fn any_part_of_a_block_is_given_back_in_any_order_from_less_than_half_the_bytes() {
    let (mut packer, mut dice) = (Packer::default(), Dice::seed_from_u64(2));
    for (start, bytes) in blocks_of(&Writer::archive(1, 200)) {
        let packed = packer.pack(start, bytes);
        assert!(packed.len() < bytes.len() / 2, "{} bytes", packed.len());
        assert!(packed == Packer::default().pack(start, bytes), "an earlier block has had a say");
        let mut unpacker = Unpacker::new(start, &packed).unwrap();
        for _ in 0..20 {
            let from = dice.random_range(0..bytes.len());
            let to = bytes.len().min(from + (1 << dice.random_range(0..12)));
            let part = unpacker.read(start + from as u64..start + to as u64);
            assert_eq!(part, Some(&bytes[from..to]));
        }
        assert_eq!(unpacker.read_all(), Some(bytes));
    }
}

/// A few of the strangers take the payer's slot in the packer's table, between a decision and its posting.
#[test]
fn a_block_is_packed_whichever_of_its_accounts_share_a_slot() {
    let mut packer = Packer::default();
    for stranger in ACCOUNTS..20_000 {
        let mut writer = Writer::new(1, ArchiveOffset(START));
        for (id, payer) in [[(1, 0); 6], [(2, stranger); 6]].concat() {
            let (amount, outcome) = (5.try_into().unwrap(), Outcome::Settled);
            let transfer =
                Transfer::new(TransferId(id), account(payer), account(1), amount).unwrap();
            writer.batch.push(&Record::Decided(Decision { transfer, outcome, time: writer.time }));
        }
        [3, 1, 4].into_iter().for_each(|id| writer.post(TransferId(id), [0, 1], -5, None));
        assert_eq!(packer.pack(START, &writer.batch.bytes)[CRC_LEN], COLUMNS, "{stranger}");
    }
}

#[test]
fn no_flipped_bit_and_no_other_offset_gets_past_the_checksum() {
    let packed = Packer::default().pack(START, &Writer::archive(1, 1));
    assert!(unpacked(START, &packed).is_some() && unpacked(START + BLOCK_LEN, &packed).is_none());
    for bit in 0..8 * packed.len() {
        let mut flipped = packed.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(unpacked(START, &flipped).is_none() && check_format(START, &flipped).is_ok());
    }
}

#[test]
fn an_intact_block_of_a_later_format_is_not_taken_for_damage() {
    let mut packed = Packer::default().pack(START, &Writer::archive(1, 1));
    assert!(check_format(START, &packed).is_ok());
    packed[CRC_LEN] += 1;
    assert!(check_format(START, &sealed(packed)).is_err());
}

/// A block that is stored must be read the same by every later release.
#[test]
fn a_frozen_block_gives_its_records() {
    let (packed, bytes) = (include_bytes!("frozen.packed"), include_bytes!("frozen.records"));
    assert!(packed[CRC_LEN] == COLUMNS && unpacked(START, packed).unwrap() == bytes);
}

/// That includes damaged records, which must not get a valid checksum, and records that the ledger never writes.
#[test]
fn fuzz_the_packer() {
    let mut packer = Packer::default();
    let corpus = Vec::from_iter((0..8).map(|seed| Writer::archive(seed, 1)[..1_500].to_vec()));
    let kinds = mutate::run(10_000, corpus, spoil_bytes, |spoiled| {
        let spoiled = &spoiled[..spoiled.len().min(BLOCK_LEN as usize)];
        let (mut resealed, mut next) = (spoiled.to_vec(), 0);
        while let Some(record) =
            spoiled.get(next).and_then(|&it| resealed.get_mut(next..next + framed_len(it)))
        {
            let (framed, checksum) = record.split_last_chunk_mut().unwrap();
            *checksum = ledger::record_checksum(framed, ArchiveOffset(START + next as u64));
            next += record.len();
        }
        let formats = [spoiled, &resealed].into_iter().filter(|it| !it.is_empty()).map(|bytes| {
            let packed = packer.pack(START, bytes);
            assert!(packed.len() <= HEADER_LEN + bytes.len());
            assert_eq!(unpacked(START, &packed).as_deref(), Some(bytes));
            format!("{}\n", packed[CRC_LEN])
        });
        formats.collect()
    });
    assert_eq!(kinds.len(), 2, "{kinds:?}");
}

/// With a checksum that matches, or nothing would get past it.
#[test]
fn fuzz_the_unpacker() {
    let pack = |seed| Packer::default().pack(START, &Writer::archive(seed, 1)[..2_000]);
    let kinds = mutate::run(50_000, (0..8).map(pack).collect(), spoil_bytes, |packed| {
        let Some(mut unpacker) = Unpacker::new(START, &sealed(packed.clone())) else {
            return "refused".into();
        };
        let (range, _) = (unpacker.range(), unpacker.straddling_record(START));
        let middle = range.start.midpoint(range.end);
        let parts = [middle..middle + (range.end - middle) / 2, range.start..middle, range];
        format!("{:?}", parts.map(|part| unpacker.read(part).is_some()))
    });
    assert!(kinds.len() >= 4, "{kinds:?}");
}

#[test]
#[ignore = "it writes the frozen block, which only a new format may do"]
fn freeze_a_block() {
    let (bytes, stem) = (Writer::archive(3, 1), "src/archive/codec/frozen");
    std::fs::write(format!("{stem}.packed"), Packer::default().pack(START, &bytes)).unwrap();
    std::fs::write(format!("{stem}.records"), bytes).unwrap();
}
