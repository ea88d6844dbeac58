//! A partition's accounts, of which there may be millions, in memory.
//!
//! Neither taking a checkpoint nor growing the table may stall the partition. Rows therefore live
//! in pages that a checkpoint can share, and a row that changes while its page is shared goes into
//! that page's overlay.
//!
//! Rows stay in the order in which they were opened, which is the same on every replica.
//!
//! Invariant: a row is compared with its check value whenever it is used, and a mismatch marks the
//! table as corrupt for good. Replicas compare their results only after they have answered, so a
//! flipped bit in a balance would otherwise reach a client. A posting changes the check value by its
//! amount, and not by the balance that results, so a bit that flips while that is computed shows too.
//! One that flips in the amount shows because the table counts as corrupt until each change of a balance
//! has been explained from another copy of its cause.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, mem};

use model::encoding::Checksum;
use model::{
    Account, AccountId, AccountStatus, Amount, ArchiveOffset, Balance, DeclineReason, MemberId,
    Opening, OverdraftLimit, Placement,
};
use serde::{Deserialize, Serialize};

use crate::books::account_index::AccountIndex;
use crate::cache::prefetch;

pub(crate) const PAGE_ROWS: usize = 1024;
/// How many accounts are looked up together. Their cache lines and TLB entries must all fit in the
/// CPU at once.
pub(crate) const LOOKUPS_TOGETHER: usize = 64;

pub(crate) type Page = Arc<Vec<Row>>;

/// One account as it is stored, in 48 bytes.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct Row {
    pub id: AccountId,
    pub member: MemberId,
    pub balance: Balance,
    pub limit: OverdraftLimit,
    pub status: AccountStatus,
    /// Where the account's latest posting, or else its opening, is in the archive.
    pub last_record: ArchiveOffset,
    /// Whether the row has ever changed without a posting. If so, `last_record` does not show when
    /// it last changed, and every incremental checkpoint includes it.
    pub amended: bool,
    /// A hash of the opening terms, which tells a repeated opening from a different one.
    pub terms: [u8; 4],
    /// A checksum of the other fields. It is not written to disk, so a row that has been read must
    /// be sealed.
    #[serde(skip)]
    check: u64,
}

impl Row {
    pub fn opened(opening: Opening, last_record: ArchiveOffset, placement: &Placement) -> Self {
        let Opening { account: id, member, balance, limit, .. } = opening;
        let money = [balance.0.to_le_bytes(), limit.get().to_le_bytes()];
        let terms = (placement.hash(money.as_flattened()) as u32).to_le_bytes();
        Self {
            id,
            member,
            balance,
            limit,
            status: AccountStatus::Open,
            last_record,
            amended: false,
            terms,
            check: 0,
        }
        .sealed()
    }

    /// The row with the check value that fits its fields.
    pub fn sealed(self) -> Self {
        Self { check: self.expected_check(), ..self }
    }

    pub fn is_intact(&self) -> bool {
        self.check == self.expected_check()
    }

    fn expected_check(&self) -> u64 {
        self.check_without_balance().wrapping_add(money_check(self.balance.0))
    }

    /// Each step of a [`Checksum`] can be reversed, so any change within one field changes this.
    fn check_without_balance(&self) -> u64 {
        Checksum(RowChecksum::of(self)).with(self.amended.into()).0
    }

    /// The account as its member sees it. A suspension is stored once for the member and applied
    /// here, so that suspending a member need not visit its rows.
    pub fn account(&self, suspended: &BTreeSet<MemberId>) -> Account {
        let Self { id, member, balance, limit, mut status, .. } = *self;
        if status == AccountStatus::Open && suspended.contains(&member) {
            status = AccountStatus::Suspended;
        }
        Account { id, member, balance, limit, status }
    }

    /// The balance once `amount` has left, if the account may pay that and still cover what is `held`.
    pub fn after_debit(
        &self,
        amount: Amount,
        held: i128,
        suspended: &BTreeSet<MemberId>,
    ) -> Result<Balance, DeclineReason> {
        self.account(suspended).status.refusal().map_or(Ok(()), Err)?;
        self.after_spending(amount, held).ok_or(DeclineReason::InsufficientFunds)
    }

    /// The same, whatever the account's status.
    pub fn after_spending(&self, amount: Amount, held: i128) -> Option<Balance> {
        let after = self.balance.debit(amount, self.limit);
        after.filter(|it| it.spendable(self.limit) >= held)
    }
}

/// A balance's part of a check value. That of a sum is the sum of those of its parts, and no two
/// balances share one, because the factor is odd.
fn money_check(units: i64) -> u64 {
    units.cast_unsigned().wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// A posting's part of a control total. It differs for any other amount, and almost any other account.
fn posting_check(account: AccountId, units: i64) -> u64 {
    units.cast_unsigned().wrapping_mul(Checksum::default().with(account.get()).0 | 1)
}

/// The sum of a checksum of each row. It is updated with every change of a row, and compared with
/// the rows when a checkpoint is written or loaded.
///
/// It leaves out the balances, which the members' positions already add up, and `amended`, which a
/// restore does not reproduce.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct RowChecksum(#[serde(with = "postcard::fixint::le")] u64);

impl RowChecksum {
    pub fn add(&mut self, row: &Row) {
        self.0 = self.0.wrapping_add(Self::of(row));
    }

    pub fn remove(&mut self, row: &Row) {
        self.0 = self.0.wrapping_sub(Self::of(row));
    }

    fn of(row: &Row) -> u64 {
        let Row { id, member, balance: _, limit, status, last_record, amended: _, terms, check: _ } =
            *row;
        let rest = u64::from(u32::from_le_bytes(terms)) << 32
            | u64::from(member.get()) << 8
            | status as u64;
        Checksum::default().with(id.get()).with(limit.get()).with(rest).with(last_record.0).0
    }
}

/// A table's rows at one instant. Merging the overlay into them copies pages, so that is left to
/// the thread that reads them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rows {
    pages: Vec<Page>,
    overlay: Vec<(usize, Row)>,
}

impl Rows {
    pub fn count(&self) -> usize {
        self.pages.iter().map(|page| page.len()).sum()
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn into_pages(self) -> impl Iterator<Item = Page> {
        let Self { pages, mut overlay } = self;
        overlay.sort_unstable_by_key(|&(number, _)| Reverse(number));
        pages.into_iter().enumerate().map(move |(place, mut page)| {
            while let Some((number, row)) =
                overlay.pop_if(|(number, _)| *number / PAGE_ROWS == place)
            {
                Arc::make_mut(&mut page)[number % PAGE_ROWS] = row;
            }
            page
        })
    }
}

impl From<Vec<Page>> for Rows {
    fn from(pages: Vec<Page>) -> Self {
        Self { pages, overlay: Vec::new() }
    }
}

/// Where an account's row is in its table. Rows never move.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowNumber(u32);

/// A row that is being changed. It is sealed again when this is dropped.
pub(crate) struct RowMut<'a> {
    row: &'a mut Row,
    /// The [`money_check`] of the balance that the row must have by then.
    money_check: u64,
    unexplained: &'a mut u64,
    alarm: &'a Alarm,
}

impl RowMut<'_> {
    /// Says how much the balance is about to change. Any other change counts as corruption.
    pub fn expect_change(&mut self, units: i64) {
        self.money_check = self.money_check.wrapping_add(money_check(units));
        *self.unexplained = self.unexplained.wrapping_add(posting_check(self.row.id, units));
    }
}

impl Deref for RowMut<'_> {
    type Target = Row;

    fn deref(&self) -> &Row {
        self.row
    }
}

impl DerefMut for RowMut<'_> {
    fn deref_mut(&mut self) -> &mut Row {
        self.row
    }
}

impl Drop for RowMut<'_> {
    #[inline]
    fn drop(&mut self) {
        self.row.check = self.row.check_without_balance().wrapping_add(self.money_check);
        self.alarm.raise_unless(self.money_check == money_check(self.row.balance.0));
    }
}

/// Remembers that corruption has been found, even by a caller that only reads.
#[derive(Debug, Default)]
pub(crate) struct Alarm(AtomicBool);

impl Clone for Alarm {
    fn clone(&self) -> Self {
        Self(self.is_raised().into())
    }
}

impl Alarm {
    /// Returns `is_sound`.
    pub fn raise_unless(&self, is_sound: bool) -> bool {
        if !is_sound {
            self.0.store(true, Ordering::Relaxed);
        }
        is_sound
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    fn check<'a>(&self, row: &'a Row) -> &'a Row {
        self.raise_unless(row.is_intact());
        row
    }
}

pub(crate) struct AccountTable {
    pages: Vec<LivePage>,
    index: AccountIndex,
    /// The [`posting_check`]s of the changes that were made, less those of the changes that were due.
    unexplained: u64,
    alarm: Alarm,
}

/// A page that is not shared needs no reference count. Reading one would miss the cache, and changing a
/// row behind one takes an atomic operation, which waits for every earlier write.
enum LivePage {
    Own(Vec<Row>),
    /// One overlay for all pages would stall the partition whenever it grew.
    Shared(Page, Overlay),
}

/// The rows of a shared page that have changed. They override those in the page.
#[derive(Default)]
struct Overlay {
    /// In the order of the places. They lie apart from the rows, so that a search reads few lines of the cache.
    changes: Vec<Change>,
    rows: Vec<Row>,
}

/// A changed row's place in its page, and its place in the overlay. They are kept twice, because a search that
/// missed the row would find an older version of it, with a check value that fits.
#[derive(Clone, Copy)]
struct Change([[u16; 2]; 2]);

impl Change {
    #[inline]
    fn get(self, alarm: &Alarm) -> [usize; 2] {
        alarm.raise_unless(self.0[0] == self.0[1]);
        self.0[0].map(|place| usize::from(place) % PAGE_ROWS)
    }
}

impl Overlay {
    /// The row's place in the overlay, or else where its change belongs.
    #[inline]
    fn search(&self, place: usize, alarm: &Alarm) -> Result<usize, usize> {
        let found = self.changes.binary_search_by_key(&place, |change| change.get(alarm)[0])?;
        Ok(usize::from(self.changes[found].0[1][1]))
    }

    #[inline(never)]
    fn row<'a>(&'a self, place: usize, page: &'a [Row], alarm: &Alarm) -> &'a Row {
        self.search(place, alarm).map_or_else(|_| &page[place], |at| &self.rows[at])
    }

    #[inline]
    fn row_mut(&mut self, place: usize, page: &[Row], alarm: &Alarm) -> &mut Row {
        let at = self.search(place, alarm).unwrap_or_else(|before| {
            self.changes.insert(before, Change([[place as u16, self.rows.len() as u16]; 2]));
            self.rows.push(page[place]);
            self.rows.len() - 1
        });
        &mut self.rows[at]
    }

    /// Each row with its place in the page.
    fn iter(&self, alarm: &Alarm) -> impl Iterator<Item = (usize, Row)> {
        let changes = self.changes.iter().map(|change| change.get(alarm));
        changes.map(|[place, at]| (place, self.rows[at]))
    }

    /// What a search reads first, and the end to which a row would be added.
    #[inline]
    fn prefetch(&self) {
        let step = 8.max(self.changes.len() / 4);
        self.changes.iter().step_by(step).chain(self.changes.last()).for_each(prefetch);
        self.rows.last().into_iter().for_each(prefetch);
    }
}

#[inline]
fn unchecked_row_mut<'a>(
    pages: &'a mut [LivePage],
    RowNumber(number): RowNumber,
    alarm: &Alarm,
) -> &'a mut Row {
    pages[number as usize / PAGE_ROWS].row_mut(number as usize % PAGE_ROWS, alarm)
}

impl LivePage {
    fn of(rows: Page) -> Self {
        Self::Shared(rows, Overlay::default())
    }

    /// They may be overridden.
    #[inline]
    fn rows(&self) -> &[Row] {
        match self {
            Self::Own(rows) => rows,
            Self::Shared(rows, _) => rows,
        }
    }

    #[inline(always)]
    fn row(&self, place: usize, alarm: &Alarm) -> &Row {
        match self {
            Self::Own(rows) => &rows[place],
            Self::Shared(rows, overlay) => overlay.row(place, rows, alarm),
        }
    }

    #[inline]
    fn row_mut(&mut self, place: usize, alarm: &Alarm) -> &mut Row {
        // A page is shared again only by this thread, so a count of one cannot rise meanwhile.
        if matches!(self, Self::Shared(rows, _) if Arc::strong_count(rows) == 1) {
            self.own(alarm);
        }
        match self {
            Self::Own(rows) => &mut rows[place],
            Self::Shared(rows, overlay) => overlay.row_mut(place, rows, alarm),
        }
    }

    /// It copies the page if that is still shared.
    fn own(&mut self, alarm: &Alarm) -> &mut Vec<Row> {
        if let Self::Shared(rows, overlay) = self {
            let mut rows = mem::take(Arc::make_mut(rows));
            overlay.iter(alarm).for_each(|(place, row)| rows[place] = row);
            *self = Self::Own(rows);
        }
        let Self::Own(rows) = self else { unreachable!("it has just been made so") };
        rows
    }
}

impl AccountTable {
    pub fn from_pages(pages: Vec<Page>) -> Self {
        let mut index = AccountIndex::with_capacity(pages.iter().map(|page| page.len()).sum());
        let (alarm, mut numbers) = (Alarm::default(), 0..);
        for rows in pages.iter().flat_map(|page| page.chunks(LOOKUPS_TOGETHER)) {
            rows.iter().for_each(|row| index.prefetch(row.id));
            for (row, number) in rows.iter().zip(&mut numbers) {
                index.insert(alarm.check(row).id, number, &alarm);
            }
        }
        Self { pages: pages.into_iter().map(LivePage::of).collect(), index, unexplained: 0, alarm }
    }

    /// Makes the next [`Self::share`] copy no page.
    pub fn prepare_to_share(&mut self) {
        for page in &mut self.pages {
            if let LivePage::Own(rows) = page {
                *page = LivePage::of(mem::take(rows).into());
            }
        }
    }

    /// Every row as it is now. Later changes leave them alone.
    pub fn share(&self) -> Rows {
        let mut shared = Rows::default();
        for (first, page) in (0..).step_by(PAGE_ROWS).zip(&self.pages) {
            match page {
                LivePage::Own(rows) => shared.pages.push(rows.clone().into()),
                LivePage::Shared(rows, overlay) => {
                    shared.pages.push(rows.clone());
                    shared
                        .overlay
                        .extend(overlay.iter(&self.alarm).map(|(place, row)| (first + place, row)));
                }
            }
        }
        shared
    }

    pub fn len(&self) -> usize {
        self.pages.last().map_or(0, |last| (self.pages.len() - 1) * PAGE_ROWS + last.rows().len())
    }

    /// Whether a corrupt row has been met. If so, nothing that was derived from the table since this
    /// was last false may be shown to anybody.
    pub fn is_corrupt(&self) -> bool {
        self.alarm.is_raised() || self.unexplained != 0
    }

    /// Says that this change of a balance was due. Take it from its source, and not from the posting.
    pub fn explain(&mut self, account: AccountId, units: i64) {
        self.unexplained = self.unexplained.wrapping_sub(posting_check(account, units));
    }

    pub fn forget_unexplained(&mut self) {
        self.unexplained = 0;
    }

    /// Changes a balance as a posting would whose amount is off by this much.
    #[cfg(any(test, feature = "simulation"))]
    pub fn post_unexplained(&mut self, account: AccountId, units: i64) {
        let mut row = self.get_mut(account).expect("the account is here");
        row.expect_change(units);
        row.balance.0 += units;
    }

    pub fn get(&self, id: AccountId) -> Option<&Row> {
        self.find(id).map(|number| self.row(number))
    }

    #[inline]
    pub fn row(&self, number: RowNumber) -> &Row {
        self.alarm.check(self.unchecked_row(number))
    }

    #[inline]
    fn unchecked_row(&self, RowNumber(number): RowNumber) -> &Row {
        self.pages[number as usize / PAGE_ROWS].row(number as usize % PAGE_ROWS, &self.alarm)
    }

    /// Nothing is checked, so the row may serve only for prefetching.
    #[inline]
    pub fn peek(&self, number: RowNumber) -> &Row {
        self.unchecked_row(number)
    }

    /// The row of the account before which this many were opened.
    pub fn at(&self, place: usize) -> &Row {
        self.row(RowNumber(place as u32))
    }

    /// How many accounts were opened before this one.
    pub fn place_of(&self, id: AccountId) -> Option<usize> {
        self.find(id).map(|RowNumber(number)| number as usize)
    }

    /// Returns the row for a change that writes no posting, and marks it as `amended`.
    pub fn get_to_amend(&mut self, id: AccountId) -> Option<RowMut<'_>> {
        let mut row = self.get_mut(id)?;
        row.amended = true;
        Some(row)
    }

    pub fn get_mut(&mut self, id: AccountId) -> Option<RowMut<'_>> {
        self.find(id).map(|number| self.row_mut(number))
    }

    /// Returns the row for a change. The caller must advance `last_record` if it changes the row,
    /// or the next incremental checkpoint would miss the change.
    #[inline]
    pub fn row_mut(&mut self, number: RowNumber) -> RowMut<'_> {
        let Self { pages, unexplained, alarm, .. } = self;
        let row = unchecked_row_mut(pages, number, alarm);
        let stored = row.check.wrapping_sub(row.check_without_balance());
        alarm.raise_unless(stored == money_check(row.balance.0));
        RowMut { row, money_check: stored, unexplained, alarm }
    }

    /// Returns the row for a change that its check value does not follow, as when a bit flips.
    #[cfg(any(test, feature = "simulation"))]
    pub fn get_to_corrupt(&mut self, id: AccountId) -> Option<&mut Row> {
        self.find(id).map(|number| unchecked_row_mut(&mut self.pages, number, &self.alarm))
    }

    /// Finds many accounts, several times faster than one by one, and leaves their rows in the CPU's
    /// cache.
    pub fn find_all(&self, ids: impl Iterator<Item = AccountId>) -> Vec<Option<RowNumber>> {
        let (mut numbers, most) = (Vec::new(), ids.size_hint().1.unwrap_or(LOOKUPS_TOGETHER));
        self.prefetch_in_groups(ids, |id, guess| {
            if numbers.is_empty() {
                numbers.reserve(most);
            }
            numbers.push(self.confirm(guess, id))
        });
        numbers
    }

    /// Finds the account, without a search if the guess is right. A row with the right ID proves that, and is
    /// itself checked when it is used.
    #[inline]
    pub fn confirm(&self, guess: Option<RowNumber>, id: AccountId) -> Option<RowNumber> {
        guess.filter(|&number| self.unchecked_row(number).id == id).or_else(|| self.find(id))
    }

    /// Brings any number of accounts into the CPU's cache, and calls `then` with each, and with its
    /// probable row.
    pub fn prefetch_in_groups(
        &self,
        mut ids: impl Iterator<Item = AccountId>,
        mut then: impl FnMut(AccountId, Option<RowNumber>),
    ) {
        while let Some(first) = ids.next() {
            let mut together = [first; LOOKUPS_TOGETHER];
            let mut len = 1;
            for (slot, id) in together[1..].iter_mut().zip(&mut ids) {
                (*slot, len) = (id, len + 1);
            }
            let guesses = self.prefetch(together[..len].iter().copied());
            together[..len].iter().zip(&guesses).for_each(|(&id, &guess)| then(id, guess));
        }
    }

    /// Brings up to [`LOOKUPS_TOGETHER`] accounts into the CPU's cache, or the places in the index that
    /// they would get. Finding a row takes a chain of cache misses. This does each step for all the
    /// accounts before the next step, which lets the misses overlap.
    ///
    /// Returns the row that each probably has.
    pub fn prefetch(
        &self,
        ids: impl Iterator<Item = AccountId> + Clone,
    ) -> [Option<RowNumber>; LOOKUPS_TOGETHER] {
        ids.clone().for_each(|id| self.index.prefetch(id));
        let (mut guesses, mut len) = ([None; LOOKUPS_TOGETHER], 0);
        let page_of = |RowNumber(number)| self.pages.get(number as usize / PAGE_ROWS);
        for (guess, id) in guesses.iter_mut().zip(ids) {
            (*guess, len) = (self.index.guess(id).map(RowNumber), len + 1);
            guess.and_then(page_of).into_iter().for_each(prefetch);
        }
        for page in guesses[..len].iter().filter_map(|guess| guess.and_then(page_of)) {
            if let LivePage::Shared(rows, overlay) = page {
                prefetch::<Vec<Row>>(rows);
                overlay.prefetch();
            }
        }
        for guess in &mut guesses[..len] {
            guess.take_if(|number| {
                let place = number.0 as usize % PAGE_ROWS;
                let page = page_of(*number).filter(|page| place < page.rows().len());
                page.map(|page| prefetch(page.row(place, &self.alarm))).is_none()
            });
        }
        guesses
    }

    /// Adds a row. The account must not be in the table already.
    pub fn push(&mut self, row: Row) {
        let number = self.len();
        if number.is_multiple_of(PAGE_ROWS) {
            // Only the first page grows, so that a small table stays small.
            self.pages.push(LivePage::Own(Vec::with_capacity(number.min(PAGE_ROWS))));
        }
        self.pages[number / PAGE_ROWS].own(&self.alarm).push(row);
        let number = u32::try_from(number).expect("a partition holds under four billion accounts");
        self.index.insert(self.row(RowNumber(number)).id, number, &self.alarm);
    }

    pub fn find(&self, id: AccountId) -> Option<RowNumber> {
        let is_wanted = |number| {
            let row = self.unchecked_row(RowNumber(number));
            // A flipped bit in the row's ID, or in what leads to the row, would make the account seem unknown.
            if row.id != id {
                self.alarm.raise_unless(row.is_intact() && self.index.collides(row.id, id));
            }
            row.id == id
        };
        self.index.find(id, is_wanted, &self.alarm).map(RowNumber)
    }
}

impl fmt::Debug for AccountTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} accounts", self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No flipped bit makes this zero.
    const ID: u64 = 3;

    fn opened(number: u64) -> Row {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let (id, member) = (number.try_into().unwrap(), 3.try_into().unwrap());
        let opening = Opening::new(id, member, Balance(100), OverdraftLimit::default()).unwrap();
        Row::opened(opening, ArchiveOffset(0), &placement)
    }

    /// A table whose only row has had one bit flipped, for each bit of a row.
    fn corrupt_tables() -> impl Iterator<Item = AccountTable> {
        type Flip = fn(&mut Row, u32);
        let fields: [(u32, Flip); 9] = [
            (64, |row, bit| row.id = (row.id.get() ^ 1 << bit).try_into().unwrap()),
            (16, |row, bit| {
                row.member = u64::from(row.member.get() ^ 1 << bit).try_into().unwrap()
            }),
            (64, |row, bit| row.balance.0 ^= 1 << bit),
            (63, |row, bit| row.limit = (row.limit.get() ^ 1 << bit).try_into().unwrap()),
            (2, |row, bit| {
                row.status = [AccountStatus::Blocked, AccountStatus::Closed][bit as usize]
            }),
            (64, |row, bit| row.last_record.0 ^= 1 << bit),
            (1, |row, _| row.amended ^= true),
            (32, |row, bit| row.terms[bit as usize / 8] ^= 1 << (bit % 8)),
            (64, |row, bit| row.check ^= 1 << bit),
        ];
        fields.into_iter().flat_map(|(bits, flip)| {
            (0..bits).map(move |bit| {
                let mut table = AccountTable::from_pages(vec![vec![opened(ID)].into()]);
                flip(table.get_to_corrupt(opened(ID).id).unwrap(), bit);
                assert!(!table.is_corrupt());
                table
            })
        })
    }

    #[test]
    fn any_flipped_bit_in_a_row_is_found_when_the_row_is_read_or_changed() {
        for (read, mut changed) in corrupt_tables().zip(corrupt_tables()) {
            read.get(opened(ID).id);
            changed.get_mut(opened(ID).id);
            assert!(read.is_corrupt() && changed.is_corrupt(), "{:?}", read.pages[0].rows());
        }
    }

    #[test]
    fn a_row_with_a_corrupt_id_is_not_lost_unnoticed_when_the_index_grows() {
        let mut table = corrupt_tables().nth(40).unwrap();
        (ID + 1..30_000).for_each(|number| table.push(opened(number)));
        table.get(opened(ID).id);
        assert!(table.is_corrupt());
    }

    #[test]
    fn a_bit_that_flips_while_a_balance_is_computed_is_found_at_once() {
        for flipped in (0..64).map(|bit| 1 << bit).chain([0]) {
            let mut table = AccountTable::from_pages(vec![vec![opened(ID)].into()]);
            let mut row = table.get_mut(opened(ID).id).unwrap();
            row.expect_change(-130);
            row.balance.0 = -30 ^ flipped;
            drop(row);
            table.explain(opened(ID).id, -130);
            assert_eq!(table.is_corrupt(), flipped != 0);
        }
    }

    #[test]
    fn shared_rows_stay_as_they_were_while_the_table_changes() {
        let mut table = AccountTable::from_pages(Vec::new());
        (1..=3_000).for_each(|number| table.push(opened(number)));
        let (mut balances, mut shares) = (vec![100; 3_000], Vec::new());
        for round in 0..40 {
            for place in (round..3_000).step_by(round + 7).rev() {
                let mut row = table.get_mut(opened(place as u64 + 1).id).unwrap();
                row.expect_change(1);
                row.balance.0 += 1;
                drop(row);
                table.explain(opened(place as u64 + 1).id, 1);
                balances[place] += 1;
            }
            assert!((0..3_000).all(|place| table.at(place).balance.0 == balances[place]));
            // In some rounds nothing is shared, and the overlays are merged.
            for (rows, expected) in shares.extract_if(.., |_| round % 4 == 0) {
                let pages: Vec<_> = Rows::into_pages(rows).collect();
                let rows = pages.iter().flat_map(|page| page.iter());
                assert!(rows.map(|row| row.balance.0).eq(expected));
            }
            if round % 8 != 1 {
                table.prepare_to_share();
            }
            shares.extend((round % 4 > 0).then(|| (table.share(), balances.clone())));
        }
        assert!(!table.is_corrupt());
    }

    /// A flipped bit in an overlay puts an intact row in the place of another.
    fn with_first_row_in_the_place_of_the_second() -> AccountTable {
        let mut table = AccountTable::from_pages(vec![vec![opened(1), opened(2)].into()]);
        let _checkpoint = table.share();
        table.get_to_amend(opened(1).id);
        let LivePage::Shared(_, overlay) = &mut table.pages[0] else { panic!("it is shared") };
        overlay.changes[0].0[0][0] ^= 1;
        table
    }

    #[test]
    fn an_account_whose_row_another_has_displaced_is_not_taken_for_unknown() {
        let table = with_first_row_in_the_place_of_the_second();
        table.get(opened(2).id);
        assert!(table.is_corrupt());
    }

    #[test]
    fn an_account_whose_row_another_has_displaced_within_its_page_is_not_taken_for_unknown() {
        let mut table = AccountTable::from_pages(Vec::new());
        (1..=2).for_each(|number| table.push(opened(number)));
        let LivePage::Own(rows) = &mut table.pages[0] else { panic!("it is not shared") };
        rows[1] = rows[0];
        table.find(opened(2).id);
        assert!(table.is_corrupt());
    }

    #[test]
    fn an_account_whose_changed_row_has_moved_is_not_read_as_it_was_before() {
        let table = with_first_row_in_the_place_of_the_second();
        table.get(opened(1).id);
        assert!(table.is_corrupt());
    }

    /// About five of these lookups meet another account with the same shard and the same tag.
    #[test]
    fn accounts_whose_hashes_collide_raise_no_alarm() {
        let mut table = AccountTable::from_pages(Vec::new());
        (1..=1_000_000).for_each(|number| table.push(opened(number)));
        let is_found = |number: u64| table.find(number.try_into().unwrap()).is_some();
        assert!((1..=6_000_000).all(|number| is_found(number) == (number <= 1_000_000)));
        assert!(!table.is_corrupt());
    }
}
