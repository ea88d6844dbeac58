//! Finds a payment's message, and checks it against its hold.
//!
//! Invariant: a gateway neither shows its hub a pacs.008, nor posts a hold, until it has found that the hold's
//! reference has the message's digest, and that the message gives the hold's ID, amount and accounts.
//! The payer need not have used a gateway, so none of that is taken on trust.

use std::time::Duration;

use bytes::Bytes;
use model::{AccountId, MemberId, ReasonCode, Reference, Transfer, TransferId};

use super::Gateway;
use super::relays::Unavailable;
use crate::ids;
use crate::read::{Content, Labels, Message, Name, Payment};

/// What a gateway remembers of a recent payment, only to save fetching its message again.
#[derive(Clone)]
pub struct Recent {
    pub labels: Labels,
    /// Whether this gateway has checked the message against the hold.
    pub is_checked: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Undeliverable {
    Mismatch,
    NoMessage,
}

impl Undeliverable {
    pub fn code(self) -> ReasonCode {
        let code = match self {
            Self::Mismatch => "FF01",
            Self::NoMessage => "FF10",
        };
        code.parse().expect("it has four characters")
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
    /// Returns the type and the bytes of the hold's message, if they agree.
    pub(super) async fn checked_message(
        &self,
        hold: Transfer,
        reference: Reference,
        patience: Duration,
    ) -> Result<(String, Bytes), Undeliverable> {
        let (kind, payment, bytes) =
            self.message_of(hold.id, hold.debit, reference, patience).await?;
        let accounts =
            [&payment.payer, &payment.payee].map(|side| Some(self.directory.party(side)?.account));
        if accounts != [Some(hold.debit), Some(hold.credit)]
            || self.amount(&payment.money, payment.total.as_ref()) != Ok(hold.amount)
        {
            return Err(Undeliverable::Mismatch);
        }
        self.recent.insert(hold.id, Recent { labels: payment.labels, is_checked: true });
        Ok((kind, bytes))
    }

    /// The labels of the payment from this account. Without its message, there are none.
    pub(super) async fn labels(
        &self,
        id: TransferId,
        debit: AccountId,
        reference: Reference,
    ) -> Labels {
        if let Some(recent) = self.recent.get(&id) {
            return recent.labels;
        }
        let message = self.message_of(id, debit, reference, Duration::ZERO).await;
        message.map(|(_, payment, _)| payment.labels).unwrap_or_default()
    }

    async fn message_of(
        &self,
        id: TransferId,
        debit: AccountId,
        reference: Reference,
        patience: Duration,
    ) -> Result<(String, Payment, Bytes), Undeliverable> {
        let (payer, key) = self
            .directory
            .owner(debit)
            .zip(ids::key_in(&reference))
            .ok_or(Undeliverable::NoMessage)?;
        let fetched = self.relays.fetch((payer, key), patience, |bytes| ids::key_of(bytes) == key);
        let bytes = fetched.await.map_err(|why| match why {
            Unavailable::Wrong => Undeliverable::Mismatch,
            Unavailable::Missing | Unavailable::NoAnswer => Undeliverable::NoMessage,
        })?;
        match Message::read(&bytes) {
            Ok(Message { kind, content: Content::Payment(payment) })
                if payment.name.id(payer) == id =>
            {
                Ok((kind, payment, bytes))
            }
            _ => Err(Undeliverable::Mismatch),
        }
    }
}
