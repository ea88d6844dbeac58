//! A standby's copy of a partition, which follows the archive from one cut to the next.
//!
//! It recomputes the accounts as a [`Rebuild`] does, and never ends. It also derives the open holds, which a
//! [`StandbyCut`](crate::StandbyCut) leaves out, from the decisions that begin and end them.
//!
//! Invariant: once every mirror has reached its part of a cut, and they have passed [`Mirror::check_together`],
//! their images are a sound ledger. A standby stores a cut only then.

use std::collections::BTreeMap;

use model::{
    AccountId, ArchiveOffset, Leg, MemberId, Outcome, PartitionId, Payment, Placement, Record,
    StepOutcome, Timestamp, TransferId, check_value_of,
};

use crate::books::account_table::{AccountTable, RowChecksum};
use crate::books::caps::loans_cancel_out;
use crate::stored::checkpoint::Header;
use crate::{BackupCut, BadCut, CheckpointImage, Map, Partition, Rebuild};

/// A hold, and when it expires.
type OpenHold = (Timestamp, Payment);

pub struct Mirror {
    rebuild: Rebuild,
    tally: Tally,
}

/// What a mirror compares with a cut, or with the other mirrors.
#[derive(Default)]
struct Tally {
    rows: RowChecksum,
    balances: i128,
    /// Sums of hashes: of credits less debits, and of credits less the legs of settled decisions.
    unmatched: u64,
    undecided: u64,
    /// The open holds whose decisions this partition stores. Their accounts may be anywhere.
    holds: Map<TransferId, OpenHold>,
    held: i128,
}

/// A partition at a cut. It is quick to take, and leaves the slow part to [`Self::complete`].
pub struct MirrorImage {
    image: CheckpointImage,
    paying: Vec<(OpenHold, MemberId)>,
    receiving: Vec<Payment>,
}

impl Mirror {
    pub fn new(id: PartitionId, placement: Placement) -> Self {
        let cut = Partition::new(id, placement).cut_for_backup();
        Self { rebuild: Rebuild::new(cut), tally: Tally::default() }
    }

    /// The open holds in every partition's image of one cut.
    pub fn holds_of(images: &[CheckpointImage]) -> Vec<OpenHold> {
        let holds = images.iter().flat_map(|image| image.state().payments.holds.iter());
        holds.map(|((expires, _), &payment)| (expires, payment)).collect()
    }

    /// Goes on from a completed image. `holds` are [those of its cut](Self::holds_of).
    pub fn resume(CheckpointImage { header, rows }: CheckpointImage, holds: &[OpenHold]) -> Self {
        let cut = BackupCut { state: header.state, archive_end: header.archive_end };
        let mut tally =
            Tally { rows: cut.state.row_checksum, balances: balances_of(&cut), ..Tally::default() };
        let is_home =
            |(_, payment): &&OpenHold| cut.placement().of_id(payment.id) == cut.partition();
        holds.iter().filter(is_home).for_each(|&hold| tally.open(hold));
        let mut rebuild = Rebuild::new(cut);
        rebuild.accounts = AccountTable::from_pages(rows.into_pages().collect());
        (rebuild.read, rebuild.digest) =
            (rebuild.snapshot.archive_end(), rebuild.snapshot.archive_digest());
        Self { rebuild, tally }
    }

    /// Where the records end that it has read.
    pub fn end(&self) -> ArchiveOffset {
        self.rebuild.read
    }

    pub fn account_count(&self) -> usize {
        self.rebuild.accounts.len()
    }

    /// Takes the next whole records. After an error the mirror is of no more use.
    pub fn read(&mut self, records: &[u8]) -> Result<(), BadCut> {
        let tally = &mut self.tally;
        self.rebuild.read_with(records, |rebuild, record| {
            let Some(account) = account_of(&record) else {
                tally.take_decision(&record);
                return rebuild.apply_record(record);
            };
            let before = rebuild.accounts.get(account).copied();
            if let Some(((posting, _), row)) = record.posting().zip(before) {
                let follows = row.balance.0.checked_add(posting.change) == Some(posting.balance.0);
                if !follows || posting.previous != row.last_record {
                    return Err(BadCut::Account(account));
                }
                let amount = posting.change.unsigned_abs();
                match posting.counterparty {
                    Some(payer) if posting.change > 0 => {
                        tally.credit(leg(posting.transfer, payer, account, amount))
                    }
                    Some(payee) => tally.debit(leg(posting.transfer, account, payee, amount)),
                    None => {}
                }
            }
            rebuild.apply_record(record)?;
            let after = rebuild.accounts.get(account).ok_or(BadCut::CorruptMemory)?;
            before.iter().for_each(|row| tally.rows.remove(row));
            tally.rows.add(after);
            tally.balances +=
                i128::from(after.balance.0) - before.map_or(0, |row| i128::from(row.balance.0));
            Ok(())
        })
    }

    /// Fails unless the records so far are exactly those of this part of a cut, and give its accounts.
    pub fn reach(&mut self, part: BackupCut) -> Result<(), BadCut> {
        let fits =
            (self.tally.rows, self.tally.balances) == (part.state.row_checksum, balances_of(&part));
        self.rebuild.snapshot = part;
        self.rebuild.check_is_at_cut()?;
        fits.then_some(()).ok_or(BadCut::Unbalanced)
    }

    /// Checks that each transfer so far has both legs and a decision, that the holds are those of the members'
    /// sums, and that all balances add up to zero. Every mirror must have reached its part of one cut.
    pub fn check_together(mirrors: &[Self]) -> Result<(), BadCut> {
        let (mut hashes, mut sums) = ([0_u64; 2], [0_i128; 3]);
        for Self { rebuild: Rebuild { snapshot: part, .. }, tally } in mirrors {
            assert!(
                part.epoch() == mirrors[0].rebuild.snapshot.epoch(),
                "the parts are of two cuts"
            );
            let (count, held) = part.state.payments.holds.totals();
            hashes =
                [hashes[0].wrapping_add(tally.unmatched), hashes[1].wrapping_add(tally.undecided)];
            sums[0] += tally.balances + part.state.positions.issuer;
            sums[1] += tally.holds.len() as i128 - count as i128;
            sums[2] += tally.held - held;
        }
        let caps = mirrors.iter().map(|it| &it.rebuild.snapshot.state.caps);
        let is_balanced = (hashes, sums) == Default::default() && loans_cancel_out(caps);
        is_balanced.then_some(()).ok_or(BadCut::Unbalanced)
    }

    /// Every partition at the cut that has just passed that check.
    pub fn images(mirrors: &mut [Self]) -> Result<Vec<MirrorImage>, BadCut> {
        let image = |Self { rebuild, .. }: &mut Self| {
            rebuild.accounts.prepare_to_share();
            let (BackupCut { state, archive_end }, rows) =
                (rebuild.snapshot.clone(), rebuild.accounts.share());
            let header = Header { state, archive_end, pages: rows.page_count() }.into();
            MirrorImage {
                image: CheckpointImage { header, rows },
                paying: Vec::new(),
                receiving: Vec::new(),
            }
        };
        let mut images: Vec<_> = mirrors.iter_mut().map(image).collect();
        for Self { rebuild, tally } in &*mirrors {
            let placement = rebuild.snapshot.placement();
            for &hold @ (_, payment) in tally.holds.values() {
                let paying = placement.of_account(payment.debit).index();
                let payer = mirrors[paying]
                    .rebuild
                    .accounts
                    .get(payment.debit)
                    .ok_or(BadCut::Unbalanced)?;
                images[paying].paying.push((hold, payer.member));
                payment
                    .credit_partitions(placement)
                    .for_each(|id| images[id.index()].receiving.push(payment));
            }
        }
        Ok(images)
    }
}

impl MirrorImage {
    /// Puts the open holds back, and the room that they reserve.
    pub fn complete(mut self) -> CheckpointImage {
        let state = &mut self.image.header.state.books;
        let holds =
            self.paying.into_iter().map(|((expires, payment), payer)| (expires, payment, payer));
        state.payments.holds.replace_open(holds);
        if let Some(incoming) = &mut state.incoming {
            let mut reservations = BTreeMap::new();
            for Payment { id, legs, .. } in self.receiving {
                let is_own = |leg: &&Leg| state.placement.of_account(leg.credit) == state.id;
                for leg in legs.as_slice().iter().filter(is_own) {
                    let sum = legs.total_to(leg.credit).unwrap_or(leg.amount);
                    reservations.insert((leg.credit, id), sum);
                }
            }
            *incoming = reservations.into();
        }
        self.image
    }
}

impl Tally {
    fn debit(&mut self, leg: u64) {
        self.unmatched = self.unmatched.wrapping_sub(leg);
    }

    fn credit(&mut self, leg: u64) {
        self.unmatched = self.unmatched.wrapping_add(leg);
        self.undecided = self.undecided.wrapping_add(leg);
    }

    fn take_decision(&mut self, record: &Record) {
        if matches!(record, Record::Decided(decision) if decision.outcome != Outcome::Settled) {
            return;
        }
        let Some(decision) = record.decision() else { return };
        let payment = decision.step.payment;
        if decision.outcome == StepOutcome::Settled {
            for part in payment.legs.as_slice() {
                let leg = leg(payment.id, payment.debit, part.credit, part.amount.get());
                self.undecided = self.undecided.wrapping_sub(leg);
            }
        }
        let expires = decision.step.expires_if_held_at(decision.time);
        if let Some(expires) = expires.filter(|_| decision.outcome == StepOutcome::Held) {
            self.open((expires, payment));
        } else if decision.step.ends_a_hold()
            && let Some((_, held)) = self.holds.swap_remove(&payment.id)
        {
            self.held -= held.legs.total().wide();
        }
    }

    fn open(&mut self, hold @ (_, payment): OpenHold) {
        self.holds.insert(payment.id, hold);
        self.held += payment.legs.total().wide();
    }
}

fn leg(id: TransferId, debit: AccountId, credit: AccountId, amount: u64) -> u64 {
    check_value_of(&(id, debit, credit, amount))
}

/// The account whose row the record changes.
fn account_of(record: &Record) -> Option<AccountId> {
    match record {
        Record::Opened(opening) => Some(opening.account),
        Record::Amended { account, .. } => Some(*account),
        _ => record.posting().map(|(posting, _)| posting.account),
    }
}

fn balances_of(part: &BackupCut) -> i128 {
    part.state.positions.members.values().map(|position| position.balance).sum()
}
