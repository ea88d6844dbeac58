//! Finds a member's accounts in a partition. It is derived from the rows, and is not stored.
//!
//! It lists only the pages in which a member has rows. Listing the rows would take 120 MB for 30 million
//! accounts, and searching a page takes a few microseconds.

use model::{Account, AccountReport, MemberId};
use serde::{Deserialize, Serialize};

use crate::books::account_table::{AccountTable, PAGE_ROWS, Row};
use crate::{Books, Map};

/// The most pages of rows that one listing searches, which bounds how long it keeps transfers waiting.
const PAGES_MAX: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Directory(Map<MemberId, Listing>);

#[derive(Debug, Default)]
struct Listing {
    /// In ascending order.
    pages: Vec<u32>,
    limits: i128,
}

impl Directory {
    pub fn of(accounts: &AccountTable) -> Self {
        let mut directory = Self::default();
        for (first, page) in (0..).step_by(PAGE_ROWS).zip(accounts.share().into_pages()) {
            page.iter().for_each(|row| directory.add(first, row));
        }
        directory
    }

    /// Rows must be added in their order.
    pub fn add(&mut self, place: usize, row: &Row) {
        let (listing, page) = (self.0.entry(row.member).or_default(), (place / PAGE_ROWS) as u32);
        if listing.pages.last() != Some(&page) {
            listing.pages.push(page);
        }
        listing.limits += i128::from(row.limit.get());
    }

    pub fn amend(&mut self, before: &Row, after: &Row) {
        let change = i128::from(after.limit.get()) - i128::from(before.limit.get());
        self.0.entry(after.member).or_default().limits += change;
    }

    /// The sum of the member's overdraft limits, whatever the status of their accounts.
    pub fn limits(&self, member: MemberId) -> i128 {
        self.0.get(&member).map_or(0, |listing| listing.limits)
    }
}

/// How many of a partition's rows a listing has passed. It means the same on every replica, and no
/// forged one leads to another member's account.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct AccountsCursor(u32);

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AccountsPage {
    pub accounts: Vec<AccountReport>,
    /// `None` once the partition has no more. A page may be short even so.
    pub next: Option<AccountsCursor>,
}

impl Books {
    /// Adds what lies beside the row of one of this partition's accounts.
    pub fn report(&self, account: Account) -> AccountReport {
        // Holds never exceed a balance plus a limit, so their sum fits.
        let (held, block_revision) =
            (self.held(account.id) as u64, self.block_revision(account.id));
        AccountReport { account, held, block_revision }
    }

    /// Up to `limit` of the member's accounts here, in the order in which they were opened.
    pub fn accounts_of(&self, member: MemberId, from: AccountsCursor, limit: u16) -> AccountsPage {
        let (from, mut accounts) = (from.0 as usize, Vec::new());
        let pages = self.directory.0.get(&member).map_or(&[][..], |listing| &listing.pages);
        let pages = &pages[pages.partition_point(|&page| (page as usize) < from / PAGE_ROWS)..];
        for (searched, first) in pages.iter().map(|&page| page as usize * PAGE_ROWS).enumerate() {
            for place in first.max(from)..self.accounts.len().min(first + PAGE_ROWS) {
                let row = self.accounts.at(place);
                if row.member != member {
                    continue;
                }
                if searched == PAGES_MAX || accounts.len() == usize::from(limit) {
                    return AccountsPage { accounts, next: Some(AccountsCursor(place as u32)) };
                }
                accounts.push(self.report(row.account(&self.state.suspended)));
            }
        }
        AccountsPage { accounts, next: None }
    }
}
