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
    /// only if the account exists.
    pub fn intent(&self) -> Option<Intent> {
        match (self.payment(), self.admin_op(), self) {
            (Some(PaymentRequest::Plain(it)), ..) if it.transfer.is_reservation() => None,
            (Some(request), ..) => Some(Intent::Payment(request.widened().step)),
            (_, Some((_, op, _)), _) => match op.action {
                AdminAction::Change(change) => Some(Intent::Change(op.id, change)),
                AdminAction::CutOff => None,
            },
            (.., &Self::OpenOwn(_, opening)) => Some(Intent::OwnOpening(opening)),
            (.., &Self::BlockOwn(_, block)) => Some(Intent::OwnBlock(block)),
            _ => None,
        }
    }
}
