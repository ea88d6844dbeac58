//! Collects recalls and their answers from the relays. They move no money, so no feed tells of them.
//!
//! Invariant: a relay's position passes a recall only once that is delivered, or is known to be false.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use model::MemberId;
use tokio::time::timeout;

use super::Gateway;
use super::inbox::Item;
use super::relays::Unavailable;
use crate::http::Failure;
use crate::ids;
use crate::read::{Content, Message};
use crate::relay::{Envelope, Link, Position, RECALL_PREFIX};

/// A slow relay is left for a later page, so that it does not hold up the others' recalls.
const LISTING_TIMEOUT: Duration = Duration::from_millis(250);

/// By the relay's address.
pub type Positions = BTreeMap<String, Position>;
/// Recalls and answers, and the positions after them.
pub type Collected = Result<(Vec<Item>, Positions), Failure>;

pub fn inbox_key(sender: MemberId, key: &str) -> String {
    format!("{sender}/{key}")
}

impl Gateway {
    pub(super) async fn recalls_after(&self, mut positions: Positions) -> Collected {
        let of_relay = |link| {
            self.recalls_at(link, positions.get(&*link.address).copied().unwrap_or_default())
        };
        let pages = try_join_all(self.relays.0.iter().map(of_relay)).await?;
        let (mut items, mut keys) = (Vec::new(), BTreeSet::new());
        for (link, page) in self.relays.0.iter().zip(pages) {
            let Some((found, next)) = page else { continue };
            items.extend(found.into_iter().filter(|item| keys.insert(item.key.clone())));
            positions.insert(link.address.to_string(), next);
        }
        Ok((items, positions))
    }

    /// Returns `None` if the relay must be asked for this page again.
    async fn recalls_at(
        &self,
        link: &Link,
        after: Position,
    ) -> Result<Option<(Vec<Item>, Position)>, Failure> {
        let Ok(Ok(listing)) = timeout(LISTING_TIMEOUT, link.list("recalls", after)).await else {
            return Ok(None);
        };
        let mut items = Vec::new();
        for checked in
            join_all(listing.messages.iter().map(|it| self.checked_recall(link, it))).await
        {
            match checked? {
                Ok(item) => items.push(item),
                Err(Unavailable::NoAnswer) => return Ok(None),
                Err(Unavailable::Missing | Unavailable::Wrong) => {}
            }
        }
        Ok(Some((items, listing.next)))
    }

    /// Any member can store anything for any other, so the sender must be the payment's other party.
    async fn checked_recall(
        &self,
        link: &Link,
        Envelope { sender, key, .. }: &Envelope,
    ) -> Result<Result<Item, Unavailable>, Failure> {
        let bytes = match link.get(*sender, key).await {
            Ok(Some(bytes)) if key.strip_prefix(RECALL_PREFIX) == Some(&ids::key_of(&bytes)) => {
                bytes
            }
            Ok(_) => return Ok(Err(Unavailable::Missing)),
            Err(_) => return Ok(Err(Unavailable::NoAnswer)),
        };
        let (kind, id, parties) = match Message::read(&bytes) {
            Ok(Message { kind, content: Content::Recall(it) }) => {
                (kind, it.name.id(*sender), [*sender, self.member])
            }
            Ok(Message { kind, content: Content::RecallAnswer(it) }) => {
                (kind, it.name.id(self.member), [self.member, *sender])
            }
            _ => return Ok(Err(Unavailable::Wrong)),
        };
        let payment = self.look_up(id).await?.map(|history| history.terms.payment.first_leg());
        let owners =
            payment.map(|it| [it.debit, it.credit].map(|account| self.directory.owner(account)));
        if owners != Some(parties.map(Some)) {
            tracing::warn!(
                event = "false_recall",
                "member {sender}'s {kind} is not about a payment with it"
            );
            return Ok(Err(Unavailable::Wrong));
        }
        Ok(Ok(Item::relayed(inbox_key(*sender, key), id, kind, &bytes)))
    }
}
