//! Reads a bank's postings from the ledger itself, without any gateway.

use std::time::Duration;

use anyhow::{Context, Result};
use client::{Client, Options};
use config::Cluster;
use model::{AccountId, MemberId};
use service::{Caller, Cursor, FeedQuery, PAGE_MAX};
use uuid::Uuid;

/// A payment's ID, the number of its step, and the change to the balance.
pub type Posting = (Uuid, u8, i64);

pub struct Books {
    pub client: Client,
    member: MemberId,
    after: Cursor,
}

impl Books {
    /// Skips what has been posted so far.
    pub async fn open(cluster: &Cluster, member: MemberId) -> Result<Self> {
        let options = Options { deadline: Duration::from_secs(60), ..Options::default() };
        let client = Client::first_contact(cluster, Caller::Member(member), options)?;
        let mut books = Self { client, member, after: Cursor::default() };
        books.read_on().await.map(|_| books)
    }

    pub fn rest_of_feed(&self) -> FeedQuery {
        FeedQuery { member: self.member, after: self.after.clone(), limit: PAGE_MAX }
    }

    pub async fn first_account(&self) -> Result<AccountId> {
        let page = self.client.accounts(self.member, Cursor::default()).await?;
        page.accounts.iter().map(|it| it.id).min().context("the member has no account")
    }

    /// A feed may lag, so it reads until the feed has been quiet for half a second.
    pub async fn read_on(&mut self) -> Result<Vec<Posting>> {
        let (mut postings, mut was_quiet) = (Vec::new(), false);
        loop {
            let page = self.client.feed(self.rest_of_feed()).await?;
            self.after = page.next;
            postings.extend(page.postings.iter().map(|it| {
                let step = it.detail.as_ref().map_or(0, |detail| detail.cause.step_number());
                (Uuid::from_u128(it.transfer.0), step, it.change)
            }));
            let is_quiet = !page.more && page.postings.is_empty();
            if is_quiet && was_quiet {
                return Ok(postings);
            } else if is_quiet {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            was_quiet = is_quiet;
        }
    }
}
