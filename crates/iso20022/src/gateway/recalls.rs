//! Collects recalls and their answers from the relays. They move no money, so no feed tells of them.
//!
//! Invariant: a relay's position passes a recall only once that is delivered, or the relays have erased it.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use model::MemberId;

use super::Gateway;
use super::items::Item;
use super::relays::no_relay;
use crate::http::Failure;
use crate::ids;
use crate::relay::{Envelope, Lane, Link, Position, RECALL_PREFIX};

const CHECKED_AT_ONCE: usize = 16;

/// By the relay's address.
pub type Positions = BTreeMap<String, Position>;
/// Recalls and answers, and the positions after them.
pub type Collected = Result<(Vec<Item>, Positions), Failure>;

pub fn inbox_key(sender: MemberId, key: &str) -> String {
    format!("{sender}/{key}")
}

impl Gateway {
    /// A relay that does not list keeps its position, and is asked again for the next page.
    pub(super) async fn recalls_after(&self, mut positions: Positions) -> Collected {
        let list = |link: &'_ Link| {
            let (link, after) = (link.clone(), positions.get(&*link.address).copied());
            async move { link.list("recalls", after.unwrap_or_default()).await }
        };
        let listings = join_all(self.relays.links.iter().map(list)).await;
        let (mut listed, mut failures) = (Vec::new(), Vec::new());
        for (link, listing) in self.relays.links.iter().zip(listings) {
            match listing {
                Ok(listing) => {
                    listed.extend(listing.messages);
                    positions.insert(link.address.to_string(), listing.next);
                }
                Err(why) => failures.push(format!("{}: {why:#}", link.address)),
            }
        }
        if failures.len() == self.relays.links.len() {
            return Err(no_relay("no relay lists your recalls; try again", &failures).into());
        }
        let mut seen = BTreeSet::new();
        listed.retain(|it| seen.insert((it.sender, it.key.clone())));
        let items = stream::iter(listed).map(|it| self.listed_recall(it)).buffered(CHECKED_AT_ONCE);
        let items: Vec<_> = items.try_collect().await?;
        Ok((items.into_iter().flatten().collect(), positions))
    }

    async fn listed_recall(
        &self,
        Envelope { sender, key, .. }: Envelope,
    ) -> Result<Option<Item>, Failure> {
        let is_right = |bytes: &[u8]| key.strip_prefix(RECALL_PREFIX) == Some(&ids::key_of(bytes));
        match self.relays.fetch((sender, &key), Lane::Background, is_right).await.known()? {
            Some(bytes) => self.of_recall(sender, inbox_key(sender, &key), &bytes).await.map(Some),
            None => Ok(None),
        }
    }
}
