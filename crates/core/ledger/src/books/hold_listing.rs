//! Lists a member's open holds in a partition, with no ordered index for a hold or a post to maintain.
//!
//! The rows have no order that replicas share. So a page finds all the member's rows, by two bytes that
//! are kept for each, and takes those whose keys come next. It visits no other member's row.

use model::{AccountId, HoldSide, MemberId, OpenHold, TransferId};
use serde::{Deserialize, Serialize};

use crate::Books;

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

impl Books {
    pub fn holds_of(&self, HoldsRequest { member, side, from, limit }: HoldsRequest) -> HoldsPage {
        let (is_ahead, limit) = (|it: &OpenHold| HoldsCursor::of(it) > from, usize::from(limit));
        let mut holds: Vec<_> = match side {
            HoldSide::Payer => self.holds_paid_by(member).filter(is_ahead).collect(),
            HoldSide::Payee => self.holds_paid_to(member).filter(is_ahead).collect(),
        };
        let has_more = holds.len() > limit;
        if has_more {
            holds.select_nth_unstable_by_key(limit, HoldsCursor::of);
            holds.truncate(limit);
            holds.shrink_to_fit();
        }
        holds.sort_unstable_by_key(HoldsCursor::of);
        HoldsPage { next: holds.last().filter(|_| has_more).map(HoldsCursor::of), holds }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use model::{Amount, Balance, Opening, PaymentStep, Timestamp, Transfer};

    use super::*;
    use crate::books::work::VISITS;
    use crate::{Partition, PartitionId, Placement};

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
            books.reserve_room(it.credit, it.id, it.amount);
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
                let page = replica.holds_of(request);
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
            assert_eq!(partition.holds_of(request).holds.len(), open.len());
            assert_eq!(VISITS.get(), open.len());
        }
    }
}
