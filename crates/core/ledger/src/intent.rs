//! What a command asks for, apart from the call that sent it. A disaster recovery uses it to name the
//! requests whose outcomes are in doubt.

use model::{AdminAction, AdminOpId, Change, Opening, PaymentStep};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::{Command, IntentKey, OwnBlock, OwnOpening, PaymentRequest};

/// A request that the ledger may refuse, and whose sender then relies on the refusal.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Intent {
    /// A plain transfer too.
    Payment(PaymentStep),
    Change(AdminOpId, Change),
    OwnOpening(OwnOpening),
    OwnBlock(OwnBlock),
    Opening(Opening),
}

impl Intent {
    /// Whether it may contradict an answer. A member's own block has no final refusal, and moves nothing.
    pub fn needs_its_answer(&self) -> bool {
        match self {
            Self::Payment(_) | Self::Change(..) | Self::OwnOpening(_) | Self::Opening(_) => true,
            Self::OwnBlock(block) => block.revision.is_multiple_of(2),
        }
    }

    /// It takes [`crate::Placement::sites_key`].
    pub fn key(&self, sites_key: [u8; 16]) -> IntentKey {
        let mut bytes = Vec::new();
        crate::append_encoded(&("intent", self), &mut bytes);
        IntentKey(SipHasher24::new_with_key(&sites_key).hash(&bytes))
    }
}

/// It begins with a letter, so that no spreadsheet takes it for a number.
impl Command {
    /// Only a batch of openings has more than one.
    pub fn intents(&self) -> impl Iterator<Item = Intent> {
        let openings = if let Self::Open(_, openings, _) = self { &openings[..] } else { &[] };
        openings.iter().copied().map(Intent::Opening).chain(self.intent())
    }

    /// A funding's reservation has none, because its change follows. A block that names revision 0 only
    /// asks for the present one.
    fn intent(&self) -> Option<Intent> {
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
    use crate::{ArchiveOffset, CallRef, Request, Transfer, TransferId};

    #[test]
    fn a_key_is_the_same_in_every_release_and_for_every_copy_of_a_request() {
        let [debit, credit] = [3, 4].map(|it| it.try_into().unwrap());
        let transfer =
            Transfer::new(TransferId(1), debit, credit, 900.try_into().unwrap()).unwrap();
        let from = |it| Request { transfer, origin: CallRef(it), absent_below: ArchiveOffset(it) };
        for command in [Command::Transfer(from(7)), Command::ChainedOrdered(from(8))] {
            assert_eq!(command.intent().unwrap().key([1; 16]).to_string(), "ke2ad5477b8e382ff");
        }
    }

    #[test]
    fn asking_for_a_blocks_revision_is_no_request_to_unblock() {
        let (member, account) = (1.try_into().unwrap(), 3.try_into().unwrap());
        let making = |revision| OwnBlock { member, account, revision };
        let intent = |revision| Command::BlockOwn(CallRef(7), making(revision)).intent();
        assert_eq!([0, 1].map(intent), [None, Some(Intent::OwnBlock(making(1)))]);
    }
}
