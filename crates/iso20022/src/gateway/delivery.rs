//! Finds a payment's message, and checks it against its hold.
//!
//! Invariant: a gateway neither shows its hub a pacs.008, nor posts a hold, until it has found that the hold's
//! reference has the message's digest, and that the message gives the hold's ID, amount and accounts.
//! The payer need not have used a gateway, so none of that is taken on trust.

use bytes::Bytes;
use model::{
    AccountId, Amount, MemberId, ReasonCode, Reference, ReturnLabel, Transfer, TransferId,
};
use wire::Problem;

use super::Gateway;
use super::relays::Fetched;
use crate::ids;
use crate::read::{Content, Labels, Message, Name, Payment, Return};
use crate::relay::Lane;

/// What a gateway remembers of a recent payment, only to save asking the ledger and the relays again.
#[derive(Clone)]
pub struct Recent {
    pub hold: Transfer,
    pub reference: Reference,
    summary: Summary,
}

/// What later messages and reports need of a pacs.008.
#[derive(Clone, Default)]
pub struct Summary {
    pub labels: Labels,
    /// The members that are its `DbtrAgt` and its `CdtrAgt`.
    pub ends: [Option<MemberId>; 2],
    pub amount: Option<Amount>,
    /// The debit and the credit account, by this gateway's directory.
    accounts: [Option<AccountId>; 2],
}

impl Summary {
    pub fn describes(&self, hold: Transfer) -> bool {
        (self.accounts, self.amount) == ([Some(hold.debit), Some(hold.credit)], Some(hold.amount))
    }
}

/// A payment's pacs.008, as the relays have it.
pub struct Stored {
    pub kind: String,
    pub payment: Payment,
    pub bytes: Bytes,
}

/// The bytes to which a hold commits do not describe that hold. Only this makes a gateway void a hold unasked.
#[derive(Clone, Copy, Debug)]
pub struct Mismatch;

impl Mismatch {
    pub fn code(self) -> ReasonCode {
        "FF01".parse().expect("it has four characters")
    }
}

impl Name {
    pub fn id(&self, payer: MemberId) -> TransferId {
        match self {
            Self::Uetr(id) => *id,
            Self::TxId(text) => ids::payment_id(payer, text),
        }
    }
}

impl Gateway {
    /// Returns the hold's message, if they agree.
    pub(super) async fn checked_message(
        &self,
        hold: Transfer,
        reference: Reference,
    ) -> Fetched<Result<Stored, Mismatch>> {
        let check = |stored: Stored| {
            let summary = self.remember(hold, reference, &stored.payment);
            if summary.describes(hold) { Ok(stored) } else { Err(Mismatch) }
        };
        let fetched = self.message_of(hold.id, hold.debit, reference, Lane::Payments).await;
        fetched.map(|stored| stored.and_then(check))
    }

    /// The ledger must have this hold, and its reference must commit to this message.
    pub(super) fn remember(
        &self,
        hold: Transfer,
        reference: Reference,
        payment: &Payment,
    ) -> Summary {
        let summary = self.summarise(payment);
        self.recent.insert(hold.id, Recent { hold, reference, summary: summary.clone() });
        summary
    }

    fn summarise(&self, payment: &Payment) -> Summary {
        let sides = [&payment.payer, &payment.payee];
        Summary {
            labels: payment.labels.clone(),
            ends: sides.map(|side| self.directory.member(&side.end).ok()?),
            amount: self.currency.sum(&payment.sums).ok(),
            accounts: sides.map(|side| Some(self.directory.party(side).ok()??.account)),
        }
    }

    /// The summary of the payment from this account.
    pub(super) async fn summary(
        &self,
        id: TransferId,
        debit: AccountId,
        reference: Reference,
        lane: Lane,
    ) -> Fetched<Result<Summary, Mismatch>> {
        if let Some(recent) = self.recent.get(&id) {
            return Fetched::Found(Ok(recent.summary));
        }
        let fetched = self.message_of(id, debit, reference, lane).await;
        fetched.map(|stored| Ok(self.summarise(&stored?.payment)))
    }

    /// The same, but empty if the payment has no message.
    pub(super) async fn any_summary(
        &self,
        id: TransferId,
        debit: AccountId,
        reference: Reference,
        lane: Lane,
    ) -> Result<Summary, Problem> {
        let summary = self.summary(id, debit, reference, lane).await.known()?;
        Ok(summary.and_then(Result::ok).unwrap_or_default())
    }

    /// The payee's pacs.004 for a return that the ledger has decided, with its type and its bytes.
    pub(super) async fn message_of_return(
        &self,
        (id, label, amount): (TransferId, ReturnLabel, Amount),
        [payer, payee]: [MemberId; 2],
        lane: Lane,
    ) -> Result<Option<(String, Return, Bytes)>, Problem> {
        let read = |bytes: &[u8]| {
            let Ok(Message { kind, content: Content::Return(it) }) = Message::read(bytes) else {
                return None;
            };
            let terms = (it.original.name.id(payer), ids::return_id(&it.name), it.code);
            let is_right = terms == (id, label.return_id, label.code)
                && self.currency.sum(&it.sums) == Ok(amount);
            is_right.then_some((kind, it))
        };
        let key = ids::key_of_return(id, label.return_id, amount, label.code);
        let fetched = self.relays.fetch((payee, &key), lane, |it| read(it).is_some()).await;
        Ok(fetched.known()?.and_then(|bytes| read(&bytes).map(|(kind, it)| (kind, it, bytes))))
    }

    /// A payment is not one by ISO 20022 if its reference has no key, or if the directory lacks its payer.
    async fn message_of(
        &self,
        id: TransferId,
        debit: AccountId,
        reference: Reference,
        lane: Lane,
    ) -> Fetched<Result<Stored, Mismatch>> {
        let Some((payer, key)) = self.directory.owner(debit).zip(ids::key_in(&reference)) else {
            return Fetched::Absent;
        };
        let fetched = self.relays.fetch((payer, key), lane, |bytes| ids::key_of(bytes) == key);
        fetched.await.map(|bytes| match Message::read(&bytes) {
            Ok(Message { kind, content: Content::Payment(payment) })
                if payment.name.id(payer) == id =>
            {
                Ok(Stored { kind, payment, bytes })
            }
            _ => Err(Mismatch),
        })
    }
}
