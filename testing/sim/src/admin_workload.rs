//! The admin operations that an operator sends during the load: cut-offs, and changes to the
//! accounts that the transfers contend for. It also repeats old operations, reuses their IDs with
//! different content, and has members try operations that only an operator may send.

use checker::AdminRequest;
use ledger::{
    AccountId, AdminAction, AdminOpId, Amount, Change, CutoffNumber, MemberId, Opening, TransferId,
};
use service::{Call, Caller};

use crate::rng::SimRng;

#[derive(Default)]
pub struct AdminWorkload {
    /// The percentage of all requests that come from this workload.
    pub percent: u32,
    operations: Vec<(AdminOpId, AdminAction)>,
    cutoffs: u64,
}

#[derive(Clone, Copy)]
enum RequestKind {
    Change,
    CutOff,
    Repeat,
    OtherContent,
    FromMember,
    Fetch,
}

impl AdminWorkload {
    pub fn operations(&self) -> impl Iterator<Item = Call> {
        self.operations.iter().map(|&(id, action)| AdminRequest::Operation(id, action).into())
    }

    /// Returns a call for a new operation. The IDs deliberately overlap with the transfers' IDs,
    /// which must do no harm. Two fundings in three avoid them, or nearly all would be conflicts.
    pub fn new_operation(&mut self, action: AdminAction) -> Call {
        self.cutoffs += u64::from(action == AdminAction::CutOff);
        let number = self.operations.len() as u128 + 1;
        let is_apart = action.is_funding() && !number.is_multiple_of(3);
        self.operation_with_id(TransferId(u128::from(is_apart) << 100 | number), action)
    }

    pub fn next(
        &mut self,
        target: Opening,
        unknown: AccountId,
        rng: &mut SimRng,
    ) -> (Caller, Call) {
        use RequestKind::*;
        let kind = rng.weighted(&[
            (50, Change),
            (16, CutOff),
            (18, Repeat),
            (3, OtherContent),
            (3, FromMember),
            (10, Fetch),
        ]);
        let account = if rng.percent(3) { unknown } else { target.account };
        let change = AdminAction::Change(change(account, target.member, rng));
        let earlier = (!self.operations.is_empty()).then(|| rng.pick(&self.operations));
        let call = match (kind, earlier) {
            (Fetch, _) => {
                let number =
                    rng.percent(70).then(|| CutoffNumber(rng.within(1..=self.cutoffs + 1)));
                return (
                    rng.pick(&[Caller::Operator, Caller::Member(target.member)]),
                    Call::Cutoff(number),
                );
            }
            (FromMember, _) => {
                return (
                    Caller::Member(target.member),
                    AdminRequest::Operation(TransferId(0), change).into(),
                );
            }
            (Repeat, Some((id, action))) => AdminRequest::Operation(id, action).into(),
            (OtherContent, Some((id, _))) => self.operation_with_id(id, change),
            (CutOff, _) => self.new_operation(AdminAction::CutOff),
            _ => self.new_operation(change),
        };
        (Caller::Operator, call)
    }

    /// Whether an operator has ever asked for this member to be suspended.
    pub fn has_suspended(&self, member: MemberId) -> bool {
        self.operations.iter().any(|&(_, it)| it == AdminAction::Change(Change::Suspend(member)))
    }

    fn operation_with_id(&mut self, id: AdminOpId, action: AdminAction) -> Call {
        self.operations.push((id, action));
        AdminRequest::Operation(id, action).into()
    }
}

/// Draws a change. Blocks and suspensions are lifted more often than they are imposed, so that most
/// transfers still contend for funds.
fn change(account: AccountId, member: MemberId, rng: &mut SimRng) -> Change {
    let limit = rng.pick(&[0, 0, 20, 50, 200, 400]).try_into().expect("a valid limit");
    let amount = if rng.percent(5) {
        Amount::MAX
    } else {
        rng.within(1..=100).try_into().expect("a valid amount")
    };
    rng.weighted(&[
        (2, Change::Block(account)),
        (6, Change::Unblock(account)),
        (2, Change::Close(account)),
        (7, Change::SetLimit(account, limit)),
        (4, Change::Fund(account, amount)),
        (1, Change::Suspend(member)),
        (3, Change::Reinstate(member)),
    ])
}
