//! What an operator does amid the load: cut-offs, and changes to the very accounts that contend,
//! with late repeats of old orders, reused IDs, and members who try to give orders.

use checker::AdminRequest;
use ledger::{
    AccountId, AdminAction, AdminOpId, Amount, Change, CutoffNumber, MemberId, Opening, TransferId,
};
use service::{Call, Caller};

use crate::dice::Dice;

#[derive(Default)]
pub struct Operator {
    /// How many of a hundred requests are the operator's.
    pub percent: u32,
    orders: Vec<(AdminOpId, AdminAction)>,
    cutoffs: u64,
}

#[derive(Clone, Copy)]
enum Errand {
    Change,
    CutOff,
    Repeat,
    OtherContent,
    Impostor,
    Fetch,
}

impl Operator {
    pub fn orders(&self) -> impl Iterator<Item = Call> {
        self.orders.iter().map(|&(id, action)| AdminRequest::Order(id, action).into())
    }

    /// Its IDs are those of the transfers too, which must do no harm.
    pub fn order(&mut self, action: AdminAction) -> Call {
        self.cutoffs += u64::from(action == AdminAction::CutOff);
        self.order_with_id(TransferId(self.orders.len() as u128 + 1), action)
    }

    pub fn next(&mut self, target: Opening, unknown: AccountId, dice: &mut Dice) -> (Caller, Call) {
        use Errand::*;
        let errand = dice.weighted(&[
            (50, Change),
            (16, CutOff),
            (18, Repeat),
            (3, OtherContent),
            (3, Impostor),
            (10, Fetch),
        ]);
        let account = if dice.percent(3) { unknown } else { target.account };
        let change = AdminAction::Change(change(account, target.member, dice));
        let earlier = (!self.orders.is_empty()).then(|| dice.pick(&self.orders));
        let call = match (errand, earlier) {
            (Fetch, _) => {
                let number =
                    dice.percent(70).then(|| CutoffNumber(dice.within(1..=self.cutoffs + 1)));
                return (
                    dice.pick(&[Caller::Operator, Caller::Member(target.member)]),
                    Call::Cutoff(number),
                );
            }
            (Impostor, _) => {
                return (
                    Caller::Member(target.member),
                    AdminRequest::Order(TransferId(0), change).into(),
                );
            }
            (Repeat, Some((id, action))) => AdminRequest::Order(id, action).into(),
            (OtherContent, Some((id, _))) => self.order_with_id(id, change),
            (CutOff, _) => self.order(AdminAction::CutOff),
            _ => self.order(change),
        };
        (Caller::Operator, call)
    }

    fn order_with_id(&mut self, id: AdminOpId, action: AdminAction) -> Call {
        self.orders.push((id, action));
        AdminRequest::Order(id, action).into()
    }
}

/// Bars are lifted more often than they are set, so that most transfers still contend for funds.
fn change(account: AccountId, member: MemberId, dice: &mut Dice) -> Change {
    let limit = dice.pick(&[0, 0, 20, 50, 200, 400]).try_into().expect("a valid limit");
    let amount = if dice.percent(5) {
        Amount::MAX
    } else {
        dice.within(1..=100).try_into().expect("a valid amount")
    };
    dice.weighted(&[
        (2, Change::Block(account)),
        (6, Change::Unblock(account)),
        (2, Change::Close(account)),
        (7, Change::SetLimit(account, limit)),
        (4, Change::Fund(account, amount)),
        (1, Change::Suspend(member)),
        (3, Change::Reinstate(member)),
    ])
}
