//! Turns the member's feed into messages for its hub.
//!
//! Invariant: the cursor alone says what has been delivered, so any gateway can serve the next page.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use futures_util::future::{join, join_all};
use model::{
    AccountId, Amount, FollowUp, HoldEvent, HoldNews, Line, Notice, PostingCause, ReturnLabel,
    StepKey, Timestamp, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};
use service::{BadCursor, FeedPage};
use tokio::time::Instant;
use wire::{Problem, text};

use super::Gateway;
use super::recalls::Positions;
use crate::http::Failure;
use crate::ids;
use crate::read::{self, Content, Message};
use crate::write::{self, Entry, Report, Status, Written};

/// How often a request that waits asks the relays for recalls.
const RECALLS_INTERVAL: Duration = Duration::from_millis(250);
/// How long after its start a page with other messages waits for recalls.
const RECALLS_AWAITED_FOR: Duration = Duration::from_millis(25);
/// How long past its `wait` a request goes on through a backlog that has had no message so far.
const OVERTIME: Duration = Duration::from_secs(1);
const CURSOR_LEN_MAX: usize = 16 * 1024;

#[derive(Serialize)]
pub struct Page {
    messages: Vec<Item>,
    next: String,
}

#[derive(Serialize)]
pub struct Item {
    pub key: String,
    #[serde(rename = "type")]
    kind: String,
    payment: String,
    /// For a pacs.008, the time from which it cannot be accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires: Option<String>,
    /// Whether the gateway made this pacs.004, for want of the payee's own.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    stand_in: bool,
    xml: String,
    /// The sender's bytes, if they are not the UTF-8 of `xml`.
    #[serde(skip_serializing_if = "Option::is_none")]
    base64: Option<String>,
}

impl Item {
    fn written(key: String, id: TransferId, Written { kind, xml }: Written) -> Self {
        Self {
            key,
            kind: kind.into(),
            payment: text::of_id(id),
            expires: None,
            stand_in: false,
            xml,
            base64: None,
        }
    }

    /// The bytes must have been read as a message.
    pub fn relayed(key: String, id: TransferId, kind: String, bytes: &[u8]) -> Self {
        let xml = read::decode(bytes).expect("it has been read before").into_owned();
        let base64 = (xml.as_bytes() != bytes).then(|| STANDARD.encode(bytes));
        Self { key, kind, payment: text::of_id(id), expires: None, stand_in: false, xml, base64 }
    }
}

#[derive(Default, Deserialize, Serialize)]
struct InboxCursor {
    feed: String,
    recalls: Positions,
}

impl InboxCursor {
    fn parse(text: &str) -> Result<Self, Problem> {
        if text.is_empty() {
            return Ok(Self::default());
        }
        let json = URL_SAFE_NO_PAD.decode(text).ok().filter(|_| text.len() <= CURSOR_LEN_MAX);
        json.and_then(|it| serde_json::from_slice(&it).ok()).ok_or(BadCursor::Invalid.into())
    }

    fn text(&self) -> String {
        URL_SAFE_NO_PAD.encode(serde_json::to_vec(self).expect("it is plain data"))
    }
}

impl Gateway {
    /// Returns as soon as there is a message, and otherwise after `wait`.
    pub(super) async fn inbox(
        self: &Arc<Self>,
        after: &str,
        wait: Duration,
    ) -> Result<Page, Failure> {
        let (InboxCursor { feed, mut recalls }, until) =
            (InboxCursor::parse(after)?, Instant::now() + wait);
        let mut feed = wire::cursor(feed)?;
        loop {
            let began = Instant::now();
            let collecting = self.recalls.start_or_resume(&recalls, || {
                let (gateway, positions) = (self.clone(), recalls.clone());
                async move { gateway.recalls_after(positions).await }
            });
            let of_feed = async {
                let page = match wait {
                    Duration::ZERO => Some(self.feed.page(&feed).await?),
                    _ => self.feed.live_page(&feed, RECALLS_INTERVAL).await?,
                };
                let Some(page) = page else { return Ok::<_, Failure>((Vec::new(), false)) };
                let items = self.items_of(&page).await;
                feed = page.next;
                Ok((items, page.more))
            };
            let (mut messages, has_more) = of_feed.await?;
            // Payments expire, and recalls do not. So a slow relay or lookup leaves those for a later page.
            let give_up_at =
                (has_more || !messages.is_empty()).then_some(began + RECALLS_AWAITED_FOR);
            match collecting.result_by(give_up_at).await {
                Some(Ok((found, reached))) => {
                    messages.extend(found);
                    recalls = reached;
                }
                Some(Err(failure)) if messages.is_empty() => return Err(failure),
                Some(Err(_)) | None => {}
            }
            // A page may have only the member's own holds, so an empty answer would look like the end.
            if !messages.is_empty()
                || Instant::now() >= until + if has_more { OVERTIME } else { Duration::ZERO }
            {
                return Ok(Page { messages, next: InboxCursor { feed: feed.0, recalls }.text() });
            }
        }
    }

    async fn items_of(self: &Arc<Self>, page: &FeedPage) -> Vec<Item> {
        let notices = join_all(page.notices.iter().map(|notice| self.of_notice(notice)));
        let postings = join_all(page.postings.iter().map(|posting| self.of_posting(posting)));
        let (notices, postings) = join(notices, postings).await;
        notices.into_iter().flatten().chain(postings).collect()
    }

    async fn of_notice(self: &Arc<Self>, &Notice { account, hold, .. }: &Notice) -> Option<Item> {
        let HoldNews { transfer: id, debit, first, reference, event, time, .. } = hold;
        let HoldEvent::Held { expires } = event else {
            let Some(status) = Status::of_event(event) else {
                let payment = text::of_id(id);
                tracing::warn!(
                    payment,
                    "the inbox leaves out a notice that is newer than this gateway"
                );
                return None;
            };
            let report = Report { id, step: StepKey::ENDING, status, amount: first.amount, time };
            let labels = self.labels(id, debit, reference).await;
            let written = report.write(&labels, &self.currency);
            return Some(Item::written(key_of_notice(id, StepKey::ENDING, account), id, written));
        };
        if account != first.credit {
            return None;
        }
        let hold = Transfer::unchecked(id, debit, first.credit, first.amount);
        match self.checked_message(hold, reference, self.patience_for(time)).await {
            Ok((kind, bytes)) => Some(Item {
                expires: Some(write::time_text(expires)),
                ..Item::relayed(key_of_notice(id, 0, account), id, kind, &bytes)
            }),
            Err(why) => {
                // If the void fails, the hold expires instead. So the inbox need not wait for it.
                let gateway = self.clone();
                tokio::spawn(async move {
                    let report = gateway.end_hold(id, FollowUp::Void(why.code())).await;
                    if report.is_ok_and(|it| it.status == Status::Voided(why.code())) {
                        let payment = text::of_id(id);
                        tracing::warn!(
                            event = "undeliverable",
                            payment,
                            "a hold from account {debit} is voided: {why:?}"
                        );
                    }
                });
                None
            }
        }
    }

    async fn of_posting(&self, posting: &Line) -> Item {
        let (id, key) = (posting.transfer, Entry::key_of(posting));
        let amount: Amount =
            posting.change.unsigned_abs().try_into().expect("a posting moves an amount");
        let cause = posting.detail.as_ref().map(|detail| detail.cause);
        let is_return_to_me = |label| (posting.change > 0).then_some(label);
        let returned = if let Some(PostingCause::Return(label)) = cause {
            is_return_to_me(label)
        } else {
            None
        };
        if let Some(label) = returned
            && let Some(item) = self.payees_own_return(posting, label, amount).await
        {
            return item;
        }
        let entry = self.entry(posting.clone()).await;
        let written = match (cause, returned) {
            (_, Some(label)) => {
                write::payment_return(posting, label, &entry.labels, &self.currency)
            }
            (Some(PostingCause::Post { leg: 0 }), _) => {
                let report = Report {
                    id,
                    step: StepKey::ENDING,
                    status: Status::Settled,
                    amount,
                    time: posting.time,
                };
                report.write(&entry.labels, &self.currency)
            }
            _ => write::notification(&entry, &self.currency),
        };
        Item { stand_in: returned.is_some(), ..Item::written(key, id, written) }
    }

    async fn payees_own_return(
        &self,
        posting: &Line,
        label: ReturnLabel,
        amount: Amount,
    ) -> Option<Item> {
        let (id, payee) = (posting.transfer, self.directory.owner(posting.counterparty?)?);
        let kind_if_right = |bytes: &[u8]| {
            let Ok(Message { kind, content: Content::Return(it) }) = Message::read(bytes) else {
                return None;
            };
            let terms = (it.original.name.id(self.member), ids::return_id(&it.name), it.code);
            let is_right = terms == (id, label.return_id, label.code)
                && self.amount(&it.money, it.total.as_ref()) == Ok(amount);
            is_right.then_some(kind)
        };
        let key = ids::key_of_return(id, label.return_id, amount, label.code);
        let bytes = self
            .relays
            .fetch((payee, &key), self.patience_for(posting.time), |it| kind_if_right(it).is_some())
            .await
            .ok()?;
        Some(Item::relayed(Entry::key_of(posting), id, kind_if_right(&bytes)?, &bytes))
    }

    /// This machine's clock decides only how long to wait. Other payers have the same time-out, as a rule.
    fn patience_for(&self, event: Timestamp) -> Duration {
        let behind = (UNIX_EPOCH + Duration::from_millis(event.0)).elapsed().unwrap_or_default();
        self.relays.patience_of_inbox(behind, Duration::from_secs(self.timeout.get().into()))
    }

    /// Adds the labels of the payment's message to a posting.
    pub(super) async fn entry(&self, posting: Line) -> Entry {
        let (Some(detail), Some(counterparty)) = (&posting.detail, posting.counterparty) else {
            return Entry { posting, labels: Default::default() };
        };
        let is_payer = (posting.change < 0) != matches!(detail.cause, PostingCause::Return(_));
        let debit = if is_payer { posting.account } else { counterparty };
        Entry { labels: self.labels(posting.transfer, debit, detail.reference).await, posting }
    }
}

/// It has the form of a posting's key. A hold ends with a notice or with a posting, so none is used twice.
fn key_of_notice(id: TransferId, step: u8, account: AccountId) -> String {
    format!("{}/{step}/0/{account}", text::of_id(id))
}
