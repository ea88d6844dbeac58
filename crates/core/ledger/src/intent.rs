//! What a command asks for, apart from the call that sent it. A disaster recovery uses it to name the
//! requests whose outcomes are in doubt.

use serde::{Deserialize, Serialize};

use crate::{
    AdminAction, AdminOpId, Change, Command, OwnBlock, OwnOpening, PaymentRequest, PaymentStep,
};

/// A request that the ledger may refuse, and whose sender then relies on the refusal.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Intent {
    /// A plain transfer too.
    Payment(PaymentStep),
    Change(AdminOpId, Change),
    OwnOpening(OwnOpening),
    OwnBlock(OwnBlock),
}

impl Command {
    /// A funding's reservation has none, because its change follows. An operator's opening is refused
    /// only if the account exists. A block that names revision 0 only asks for the present one.
    pub fn intent(&self) -> Option<Intent> {
        match (self.payment(), self.admin_op(), self) {
            (Some(PaymentRequest::Plain(it)), ..) if it.transfer.is_reservation() => None,
            (Some(request), ..) => Some(Intent::Payment(request.widened().step)),
            (_, Some((_, op, _)), _) => match op.action {
                AdminAction::Change(change) => Some(Intent::Change(op.id, change)),
                AdminAction::CutOff => None,
            },
            (.., &Self::OpenOwn(_, opening)) => Some(Intent::OwnOpening(opening)),
            (.., &Self::BlockOwn(_, block)) if block.revision > 0 => Some(Intent::OwnBlock(block)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CallRef;

    #[test]
    fn asking_for_a_blocks_revision_is_no_request_to_unblock() {
        let (member, account) = (1.try_into().unwrap(), 3.try_into().unwrap());
        let making = |revision| OwnBlock { member, account, revision };
        let intent = |revision| Command::BlockOwn(CallRef(7), making(revision)).intent();
        assert_eq!([0, 1].map(intent), [None, Some(Intent::OwnBlock(making(1)))]);
    }
}
