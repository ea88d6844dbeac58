//! Tests the invariants that the books' modules state, between two epochs.
//!
//! It visits every account and every hold, so no node runs it. The simulator and the ledger's tests do, after
//! each epoch.

use std::collections::BTreeMap;

use model::{AccountId, AccountStatus, Amount, Rules, StepKey};

use crate::Books;
use crate::books::caps::loans_cancel_out;

impl Books {
    /// Returns the first invariant that does not hold. The slice has the books of every partition, in their
    /// order, and all must have finished the same epoch.
    pub fn broken_invariant(all: &[&Self]) -> Option<&'static str> {
        let total: i128 = all.iter().map(|books| books.net_position()).sum();
        let caps = all.iter().map(|books| &books.state.caps);
        let checks = require(total == 0, "all balances and the issuer's add up to zero")
            .and_then(|()| {
                require(loans_cancel_out(caps), "a member's slices add up to its headroom")
            })
            .and_then(|()| all.iter().try_for_each(|books| books.check_holds(all)))
            .and_then(|()| all.iter().try_for_each(|books| books.check_accounts(all)));
        checks.err()
    }

    fn check_holds(&self, all: &[&Self]) -> Result<(), &'static str> {
        let (holds, placement) = (&self.state.payments.holds, self.placement());
        require(holds.is_intact(), "the members' sums are those of their holds")?;
        let first = holds.iter().next().map(|(key, _)| key);
        require(self.first_to_expire() == first, "the hold that expires first is known")?;
        for (key @ (_, id), payment) in holds.iter() {
            require(self.hold(key) == Ok(Some(payment)), "each hold is found by its key")?;
            let home = all[placement.of_id(id).index()];
            let ending = home.recent_step(StepKey { id, number: StepKey::ENDING });
            require(ending.is_none(), "a hold is open only while its ending is undecided")?;
        }
        Ok(())
    }

    fn check_accounts(&self, all: &[&Self]) -> Result<(), &'static str> {
        let holds = || all.iter().flat_map(|books| books.state.payments.holds.iter());
        let held = sums(holds().map(|(_, payment)| (payment.debit, payment.legs.total())));
        let legs = holds().flat_map(|(_, payment)| payment.legs.as_slice());
        let promised = sums(legs.map(|leg| (leg.credit, leg.amount)));
        let mut balances = BTreeMap::<_, i128>::new();
        for row in (0..self.accounts.len()).map(|place| self.accounts.at(place)) {
            let [held, promised] =
                [&held, &promised].map(|it| it.get(&row.id).map_or(0, |&sum| sum));
            let reserved = self.reserved_room(row.id);
            require(self.held(row.id) == held, "an account's held sum is that of its holds")?;
            require(held <= row.balance.spendable(row.limit), "an account covers its holds")?;
            require(reserved <= promised, "only an open hold reserves room")?;
            require(reserved <= row.balance.room(), "an account has the room that is reserved")?;
            let is_empty = (row.balance.0, held, reserved) == (0, 0, 0);
            require(is_empty || row.status != AccountStatus::Closed, "a closed account is empty")?;
            *balances.entry(row.member).or_default() += i128::from(row.balance.0);
        }
        let is_its_sum = |(member, sum): (_, &i128)| {
            self.state.positions.members.get(member).is_some_and(|it| it.balance == *sum)
        };
        require(balances.iter().all(is_its_sum), "a member's position is the sum of its balances")?;
        let (caps, watched) = (&self.state.caps, self.state.caps.watched());
        let is_known = |member| self.slice(member) >= Some(0) || watched.contains(&member);
        require(caps.loans().all(|it| is_known(it.0)), "a slice below zero is watched")?;
        let has_incoming = self.state.incoming.is_some();
        require(has_incoming == (self.rules() >= Rules::V5), "room is reserved from rules 5")?;
        require(self.state.operators_legs.is_empty(), "operators' marks last for one epoch")
    }
}

fn sums(amounts: impl Iterator<Item = (AccountId, Amount)>) -> BTreeMap<AccountId, i128> {
    let mut sums = BTreeMap::new();
    amounts.for_each(|(account, amount)| *sums.entry(account).or_default() += amount.wide());
    sums
}

fn require(holds: bool, invariant: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(invariant)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Balance, Opening, Partition, PartitionId, PaymentStep, Placement};
    use crate::{Timestamp, Transfer, TransferId};

    fn account(number: u64) -> AccountId {
        number.try_into().unwrap()
    }

    fn hold(books: &mut Books, amount: u64) {
        let transfer =
            Transfer::new(TransferId(1), account(1), account(2), amount.try_into().unwrap());
        let payment = PaymentStep::from(transfer.unwrap()).payment;
        books.open_hold((Timestamp(9), payment.id), &payment, 1.try_into().unwrap());
    }

    #[test]
    fn books_that_break_an_invariant_are_told_which() {
        let broken_by = |change: fn(&mut Books)| {
            let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
            let mut books = Partition::new(PartitionId(0), placement).books;
            books.state.rules = Rules::NEWEST;
            books.end_epoch_of_incoming();
            for id in [1, 2].map(account) {
                let opening =
                    Opening::new(id, 1.try_into().unwrap(), Balance(9), Default::default());
                books.open(opening.unwrap());
            }
            change(&mut books);
            Books::broken_invariant(&[&books]).unwrap_or_default()
        };
        assert_eq!(broken_by(|books| hold(books, 9)), "");
        assert_eq!(broken_by(|books| hold(books, 10)), "an account covers its holds");
        assert_eq!(
            broken_by(|books| books.accounts.post_unexplained(account(1), 1)),
            "all balances and the issuer's add up to zero"
        );
        assert_eq!(
            broken_by(|books| books.reserve_room((account(2), None), TransferId(1), Amount::MAX)),
            "only an open hold reserves room"
        );
        assert_eq!(
            broken_by(
                |books| books.accounts.get_mut(account(1)).unwrap().status = AccountStatus::Closed
            ),
            "a closed account is empty"
        );
    }
}
