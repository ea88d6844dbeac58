//! What a command asks for, apart from the call that sent it. A disaster recovery uses it to name the
//! requests whose outcomes are in doubt.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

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

/// A hash of an [`Intent`], which reveals no account or amount. Topologies store it for ever, so it must
/// never change.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct IntentKey(u64);

impl Intent {
    pub fn key(&self) -> IntentKey {
        let mut bytes = Vec::new();
        crate::append_encoded(self, &mut bytes);
        IntentKey(SipHasher24::new().hash(&bytes))
    }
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

    /// Removes commands from an entry. If a chain loses its head, the next becomes that, or it would wait
    /// behind another chain's last.
    pub fn remove_from_chains(commands: &mut Vec<Self>, is_removed: impl Fn(&Self) -> bool) {
        let mut lacks_head = false;
        commands.retain_mut(|command| {
            if is_removed(command) {
                lacks_head |= command.payment().is_some() && !command.is_chained();
                return false;
            }
            if command.payment().is_some() && std::mem::take(&mut lacks_head) {
                match command {
                    Self::Chained(it) => *command = Self::Transfer(*it),
                    Self::ChainedOrdered(it) => *command = Self::Ordered(*it),
                    Self::ChainedStep(it) => *command = Self::Step(it.clone()),
                    _ => {}
                }
            }
            true
        });
    }
}

/// It begins with a letter, so that no spreadsheet takes it for a number.
impl fmt::Display for IntentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "k{:016x}", self.0)
    }
}

impl FromStr for IntentKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.strip_prefix(['k', 'K']).filter(|it| it.len() == 16);
        let key = digits.and_then(|it| u64::from_str_radix(it, 16).ok());
        key.map(Self).ok_or("a key is the letter k and 16 hexadecimal digits")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ArchiveOffset, CallRef, Request, Transfer, TransferId};

    fn request(id: u128) -> Request {
        let [debit, credit] = [3, 4].map(|it| it.try_into().unwrap());
        let transfer =
            Transfer::new(TransferId(id), debit, credit, 900.try_into().unwrap()).unwrap();
        Request { transfer, origin: CallRef(7), absent_below: ArchiveOffset(0) }
    }

    #[test]
    fn a_key_is_the_same_in_every_release_and_for_every_copy_of_a_request() {
        let copy = Command::ChainedOrdered(Request { origin: CallRef(8), ..request(1) });
        for command in [Command::Transfer(request(1)), copy] {
            assert_eq!(Ok(command.intent().unwrap().key()), "k2b45369f31557a3c".parse());
        }
    }

    #[test]
    fn a_chain_that_loses_its_head_does_not_join_the_one_before_it() {
        use Command::{Chained, Transfer};
        let kinds = [Transfer, Transfer, Chained, Chained, Chained];
        let mut commands = Vec::from_iter((1..).zip(kinds).map(|(id, kind)| kind(request(id))));
        let removed = [commands[1].clone(), commands[3].clone()];
        Command::remove_from_chains(&mut commands, |it| removed.contains(it));
        assert_eq!(commands, [Transfer(request(1)), Transfer(request(3)), Chained(request(5))]);
    }
}
