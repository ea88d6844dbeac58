//! Lists a member's open holds in a partition, with no ordered index for a hold or a post to maintain.
//!
//! The rows have no order that replicas share. So a page finds all the member's rows, by two bytes that
//! are kept for each, and takes those whose keys come next. It visits no other member's row.
//!
//! A member can have half a million rows in a partition, and visiting those takes longer than a transfer may.
//! So execution only shares the pages that hold them, as it does for a checkpoint. A scanning thread does the rest.

use std::fmt;

use model::{AccountId, Epoch, HoldSide, MemberId, OpenHold, PartitionId, TransferId};
use serde::{Deserialize, Serialize};

use crate::Books;
use crate::books::holds::PayersHolds;
use crate::books::incoming::Incoming;
use crate::books::work;

/// So many rows take about a tenth of a millisecond.
const SHORT_ROWS_MAX: usize = 2_000;

/// The last hold that has been listed. It means the same on every replica, also once that hold has ended.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct HoldsCursor(Option<(AccountId, TransferId)>);

impl HoldsCursor {
    fn of(hold: &OpenHold) -> Self {
        Self(Some((hold.account, hold.transfer)))
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct HoldsRequest {
    pub member: MemberId,
    pub side: HoldSide,
    pub from: HoldsCursor,
    /// At least 1.
    pub limit: u16,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct HoldsPage {
    pub holds: Vec<OpenHold>,
    /// `None` once the partition has no more.
    pub next: Option<HoldsCursor>,
}

/// A partition's part of a member's open holds. It repeats where that begins, and the epoch that the reader
/// had to see.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HoldsFound {
    pub partition: PartitionId,
    pub from: HoldsCursor,
    pub after: Option<Epoch>,
    pub page: HoldsPage,
}

/// A member's holds at one moment, and the page that is wanted of them. Any thread can run it.
#[derive(Clone, Debug, Serialize)]
pub struct HoldsScan {
    pub request: HoldsRequest,
    partition: PartitionId,
    after: Option<Epoch>,
    #[serde(skip)]
    rows: Rows,
}

#[derive(Clone)]
enum Rows {
    Payers(PayersHolds),
    Payees(Incoming),
}

impl fmt::Debug for Rows {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Rows")
    }
}

impl Books {
    /// `partition` and `after` are only repeated in the result.
    pub fn plan_holds(
        &self,
        partition: PartitionId,
        request: HoldsRequest,
        after: Option<Epoch>,
    ) -> HoldsScan {
        let rows = match request.side {
            HoldSide::Payer => Rows::Payers(self.holds_paid_by(request.member)),
            HoldSide::Payee => Rows::Payees(self.holds_paid_to(request.member)),
        };
        HoldsScan { request, partition, after, rows }
    }
}

impl HoldsScan {
    /// Whether it visits so few rows that execution's own thread may run it.
    pub fn is_short(&self) -> bool {
        let len = match &self.rows {
            Rows::Payers(rows) => rows.len(),
            Rows::Payees(rows) => rows.len(),
        };
        len <= SHORT_ROWS_MAX
    }

    pub fn run(&self) -> HoldsFound {
        let page = match &self.rows {
            Rows::Payers(rows) => page_of(rows.iter(), self.request),
            Rows::Payees(rows) => page_of(rows.iter(), self.request),
        };
        HoldsFound { partition: self.partition, from: self.request.from, after: self.after, page }
    }
}

fn page_of(all: impl Iterator<Item = OpenHold>, request: HoldsRequest) -> HoldsPage {
    let (all, limit) = (all.inspect(|_| work::count(1)), usize::from(request.limit));
    let mut holds = Vec::from_iter(all.filter(|it| HoldsCursor::of(it) > request.from));
    let has_more = holds.len() > limit;
    if has_more {
        holds.select_nth_unstable_by_key(limit, HoldsCursor::of);
        holds.truncate(limit);
        holds.shrink_to_fit();
    }
    holds.sort_unstable_by_key(HoldsCursor::of);
    HoldsPage { next: holds.last().filter(|_| has_more).map(HoldsCursor::of), holds }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use model::{Amount, Balance, Opening, PaymentStep, Timestamp, Transfer};

    use super::*;
    use crate::books::work::VISITS;
    use crate::{Partition, Placement};

    const ACCOUNTS: u64 = 20_000;

    /// A quarter of the holds are between member 1's two hot accounts.
    fn transfer(number: u64) -> Transfer {
        let debit = if number.is_multiple_of(4) { 140 } else { 1 + number / 4 * 7_919 % ACCOUNTS };
        let (debit, credit) = (debit, 1 + (debit + 139 + number % 4) % ACCOUNTS);
        let id = TransferId(number.wrapping_mul(0x2545_f491_4f6c_dd1d).into());
        let amount = Amount::try_from(1 + number).unwrap();
        Transfer::new(id, debit.try_into().unwrap(), credit.try_into().unwrap(), amount).unwrap()
    }

    fn owner(account: AccountId) -> MemberId {
        (1 + account.get() % 140).try_into().unwrap()
    }

    fn holding(numbers: impl Iterator<Item = u64>) -> Partition {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let mut partition = Partition::new(PartitionId(0), placement);
        let books = &mut partition.books;
        books.state.incoming.get_or_insert_default();
        for account in (1..=ACCOUNTS).map(|it| it.try_into().unwrap()) {
            books.open(
                Opening::new(account, owner(account), Balance(0), Default::default()).unwrap(),
            );
        }
        for it in numbers.map(transfer) {
            books.open_hold((Timestamp(9), it.id), &PaymentStep::from(it).payment, owner(it.debit));
            books.reserve_room((it.credit, None), it.id, it.amount);
        }
        partition
    }

    fn request(member: u64, side: HoldSide) -> HoldsRequest {
        HoldsRequest {
            member: member.try_into().unwrap(),
            side,
            from: HoldsCursor::default(),
            limit: 1_000,
        }
    }

    fn own(
        request: HoldsRequest,
        numbers: impl Iterator<Item = u64>,
    ) -> BTreeSet<(TransferId, AccountId, Amount)> {
        let account =
            |it: Transfer| if request.side == HoldSide::Payer { it.debit } else { it.credit };
        let all = numbers.map(transfer).map(|it| (it.id, account(it), it.amount));
        all.filter(|it| owner(it.1) == request.member).collect()
    }

    /// The replicas take turns. They have their rows in other places, and each has holds that the other lacks.
    #[test]
    fn a_hold_that_stays_open_is_listed_once_whichever_replicas_answer() {
        let replicas = [holding(0..150_000), holding((10_000..160_000).rev())];
        for (member, side) in
            [1, 2, 999].into_iter().flat_map(|it| [(it, HoldSide::Payer), (it, HoldSide::Payee)])
        {
            let (mut request, mut listed) = (request(member, side), Vec::new());
            for replica in replicas.iter().cycle() {
                let page = replica.plan_holds(PartitionId(0), request, None).run().page;
                assert!(page.holds.len() <= 1_000);
                listed.extend(page.holds.iter().map(|it| (it.transfer, it.account, it.amount)));
                let Some(next) = page.next else { break };
                assert!(next > request.from);
                request.from = next;
            }
            let distinct = BTreeSet::from_iter(listed.iter().copied());
            assert_eq!((distinct.len(), distinct.is_empty()), (listed.len(), member == 999));
            assert!(
                distinct.is_superset(&own(request, 10_000..150_000))
                    && distinct.is_subset(&own(request, 0..160_000))
            );
        }
    }

    #[test]
    fn a_page_visits_no_other_members_hold_and_no_ended_one() {
        let mut partition = holding(0..150_000);
        for it in (0..150_000).step_by(3).map(transfer) {
            partition.books.release_hold((Timestamp(9), it.id)).unwrap();
            partition.books.release_room(it.credit, it.id);
        }
        for side in [HoldSide::Payer, HoldSide::Payee] {
            let request = request(3, side);
            let open = own(request, (0..150_000).filter(|it| it % 3 != 0));
            VISITS.set(0);
            assert_eq!(
                partition.plan_holds(PartitionId(0), request, None).run().page.holds.len(),
                open.len()
            );
            assert_eq!(VISITS.get(), open.len());
        }
    }

    #[test]
    fn planning_a_large_members_page_visits_no_row_and_later_changes_do_not_reach_it() {
        for side in [HoldSide::Payer, HoldSide::Payee] {
            let (mut partition, request) = (holding(0..20_000), request(1, side));
            let expected = partition.plan_holds(PartitionId(0), request, None).run().page;
            VISITS.set(0);
            let scan = partition.plan_holds(PartitionId(0), request, None);
            assert_eq!((VISITS.get(), scan.is_short()), (0, false));
            for it in (0..20_000).map(transfer) {
                partition.books.release_hold((Timestamp(9), it.id)).unwrap();
                partition.books.release_room(it.credit, it.id);
                let id = TransferId(!it.id.0);
                partition.books.reserve_room((it.credit, None), id, it.amount);
            }
            assert_eq!(scan.run().page, expected);
        }
    }
}
