//! Finds a payment's message, and checks it against its hold.
//!
//! Invariant: a gateway neither shows its hub a pacs.008, nor posts a hold, until it has found that the hold's
//! reference has the message's digest, and that the message gives the hold's ID, amount and accounts.
//! The payer need not have used a gateway, so none of that is taken on trust.

use bytes::Bytes;
use model::{AccountId, MemberId, ReasonCode, Reference, Transfer, TransferId};
use wire::Problem;

use super::Gateway;
use super::relays::Fetched;
use crate::ids;
use crate::read::{Content, Labels, Message, Name, Payment};
use crate::relay::Lane;

/// What a gateway remembers of a recent payment, only to save fetching its message again.
#[derive(Clone)]
pub struct Recent {
    pub labels: Labels,
    /// Whether this gateway has checked the message against the hold.
    pub is_checked: bool,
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
            let payment = &stored.payment;
            let accounts = [&payment.payer, &payment.payee]
                .map(|side| Some(self.directory.party(side)?.account));
            if accounts != [Some(hold.debit), Some(hold.credit)]
                || self.amount(&payment.money, payment.total.as_ref()) != Ok(hold.amount)
            {
                return Err(Mismatch);
            }
            self.recent
                .insert(hold.id, Recent { labels: payment.labels.clone(), is_checked: true });
            Ok(stored)
        };
        let fetched = self.message_of(hold.id, hold.debit, reference, Lane::Payments).await;
        fetched.map(|stored| stored.and_then(check))
    }

    /// The labels of the payment from this account. If it has no message, there are none.
    pub(super) async fn labels(
        &self,
        id: TransferId,
        debit: AccountId,
        reference: Reference,
        lane: Lane,
    ) -> Result<Labels, Problem> {
        if let Some(recent) = self.recent.get(&id) {
            return Ok(recent.labels);
        }
        let stored = self.message_of(id, debit, reference, lane).await.known()?;
        Ok(stored.and_then(Result::ok).map(|it| it.payment.labels).unwrap_or_default())
    }

    /// A payment is not one by ISO 20022 if its reference has no key, or if the directory lacks its payer.
    pub(super) async fn message_of(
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
