//! Turns the ledger's notices and postings, and the relays' recalls, into the items of an inbox.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use model::{
    Amount, FollowUp, HoldEvent, HoldNews, Line, MemberId, Notice, PostingCause, StepKey, Transfer,
    TransferId,
};
use serde::Serialize;
use service::FeedPage;
use wire::{Problem, text};

use super::Gateway;
use super::delivery::{Stored, Summary};
use super::resolver::{Purpose, unless_refused};
use crate::http::Failure;
use crate::ids;
use crate::read::{self, Content, Message};
use crate::relay::Lane;
use crate::write::{self, Entry, Report, Status, Written};

/// The type of a recall or an answer that the gateway cannot match to a payment.
const UNMATCHED: &str = "unmatched";
const LABELLED_AT_ONCE: usize = 32;

#[derive(Serialize)]
pub struct Item {
    #[serde(flatten)]
    names: Names,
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

#[derive(Serialize)]
struct Names {
    /// It has the number of a step, so a restore can give it to another message. It stays for the hubs that
    /// have stored it, to which an inbox with other keys would look new.
    key: String,
    /// It follows from what has happened, so it keeps its meaning in a restored ledger.
    event: String,
}

impl Names {
    fn of_posting(posting: &Line) -> Self {
        Self { key: Entry::key_of(posting), event: ids::event_of_posting(posting) }
    }

    /// The key has the form of a posting's. A hold ends with a notice or with a posting, but never both.
    fn of_notice(&Notice { account, hold, .. }: &Notice) -> Self {
        let has_ended = !matches!(hold.event, HoldEvent::Held { .. });
        let step = if has_ended { StepKey::ENDING } else { 0 };
        let key = format!("{}/{step}/0/{account}", text::of_id(hold.transfer));
        Self { key, event: ids::event_of_hold(&hold, account, has_ended) }
    }

    /// A recall's key has its digest already.
    fn of_recall(key: String) -> Self {
        Self { event: key.clone(), key }
    }
}

impl Item {
    fn new(names: Names, id: TransferId, kind: String, xml: String) -> Self {
        let payment = text::of_id(id);
        Self { names, kind, payment, expires: None, stand_in: false, xml, base64: None }
    }

    fn written(names: Names, id: TransferId, Written { kind, xml }: Written) -> Self {
        Self::new(names, id, kind.into(), xml)
    }

    fn relayed(names: Names, id: TransferId, kind: String, bytes: &[u8]) -> Self {
        let xml = read::decode(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes));
        let base64 = (xml.as_bytes() != bytes).then(|| STANDARD.encode(bytes));
        Self { base64, ..Self::new(names, id, kind, xml.into_owned()) }
    }
}

impl Gateway {
    /// Fails if any message is out of reach, since the page would otherwise lack it for good.
    pub(super) async fn items_of(&self, page: &FeedPage) -> Result<Vec<Item>, Failure> {
        // The notices go first, so that the postings of the same payments find their labels remembered.
        let notices = try_join_all(page.notices.iter().map(|it| self.of_notice(it))).await?;
        let postings = try_join_all(page.postings.iter().map(|it| self.of_posting(it))).await?;
        Ok(notices.into_iter().flatten().chain(postings).collect())
    }

    async fn of_notice(
        &self,
        notice @ &Notice { account, hold, .. }: &Notice,
    ) -> Result<Option<Item>, Problem> {
        let HoldNews { transfer: id, debit, first, reference, event, time, .. } = hold;
        let HoldEvent::Held { expires } = event else {
            let Some(status) = Status::of_event(event) else {
                let payment = text::of_id(id);
                tracing::warn!(
                    payment,
                    "the inbox leaves out a notice that is newer than this gateway"
                );
                return Ok(None);
            };
            let report = Report { id, of_return: None, status, amount: first.amount, time };
            let labels = self.any_summary(id, debit, reference, Lane::Payments).await?.labels;
            let written = report.write(&labels, &self.currency);
            return Ok(Some(Item::written(Names::of_notice(notice), id, written)));
        };
        if account != first.credit {
            return Ok(None);
        }
        let hold = Transfer::unchecked(id, debit, first.credit, first.amount);
        let undeliverable = |why| {
            let payment = text::of_id(id);
            tracing::warn!(event = "undeliverable", payment, "a hold from account {debit} {why}");
        };
        match self.checked_message(hold, reference).await.known()? {
            Some(Ok(Stored { kind, bytes, .. })) => {
                let item = Item::relayed(Names::of_notice(notice), id, kind, &bytes);
                return Ok(Some(Item { expires: Some(write::time_text(expires)), ..item }));
            }
            Some(Err(mismatch)) => {
                // If the void fails, the hold expires instead.
                let report = self.end_hold(id, FollowUp::Void(mismatch.code())).await;
                if report.is_ok_and(|it| it.status == Status::Voided(mismatch.code())) {
                    undeliverable("is voided, because it disagrees with its message");
                }
            }
            // The bank may be taking this hold through the ledger's own API. If not, it expires.
            None if ids::key_in(&reference).is_some() => undeliverable("has no message"),
            None => {}
        }
        Ok(None)
    }

    async fn of_posting(&self, posting: &Line) -> Result<Item, Failure> {
        let (id, names) = (posting.transfer, Names::of_posting(posting));
        let amount: Amount =
            posting.change.unsigned_abs().try_into().expect("a posting moves an amount");
        match posting.detail.as_ref().map(|detail| (detail.cause, detail.reference)) {
            Some((PostingCause::Return(label), _)) if posting.change > 0 => {
                if let Some(payee) = posting.counterparty.and_then(|it| self.directory.owner(it))
                    && let Some((kind, _, bytes)) = self
                        .message_of_return(
                            (id, label, amount),
                            [self.member, payee],
                            Lane::Payments,
                        )
                        .await?
                {
                    return Ok(Item::relayed(names, id, kind, &bytes));
                }
                let labels = self.summary_of(posting, Lane::Payments).await?.labels;
                let written = write::payment_return(posting, label, &labels, &self.currency);
                Ok(Item { stand_in: true, ..Item::written(names, id, written) })
            }
            Some((PostingCause::Post { leg: 0 }, reference)) => {
                let summary = self.summary_of(posting, Lane::Payments).await?;
                // A posting does not say how much was held, so only the message or the ledger can.
                let status = if summary.amount == Some(amount) || ids::key_in(&reference).is_none()
                {
                    Status::Settled
                } else {
                    let _turn = self.lookups.acquire().await;
                    Report::of_present_state(&self.require(id).await?).status
                };
                let report = Report { id, of_return: None, status, amount, time: posting.time };
                Ok(Item::written(names, id, report.write(&summary.labels, &self.currency)))
            }
            _ => {
                let entry = self.entry(posting.clone(), Lane::Payments).await?;
                Ok(Item::written(names, id, write::notification(&entry, &self.currency)))
            }
        }
    }

    /// Any member can store anything for any other, so a recall or an answer has its own type only if its sender
    /// is the payment's other party. Otherwise it is delivered as `unmatched`, and not dropped: it may be genuine,
    /// and only this gateway's directory be old, or its payment be lost in a restore.
    pub(super) async fn of_recall(
        &self,
        sender: MemberId,
        key: String,
        bytes: &[u8],
    ) -> Result<Item, Failure> {
        if let Ok(Message { kind, content }) = Message::read(bytes)
            && let Some((original, purpose, parties)) = match content {
                Content::Recall(it) => Some((it, Purpose::Recall, [sender, self.member])),
                Content::RecallAnswer(it) => {
                    Some((it, Purpose::RecallAnswer, [self.member, sender]))
                }
                _ => None,
            }
            && let Some(payment) = unless_refused(self.resolve(&original, purpose, sender).await)?
            && payment.parties == parties.map(Some)
        {
            return Ok(Item::relayed(Names::of_recall(key), payment.hold.id, kind, bytes));
        }
        tracing::warn!(event = "false_recall", "{key} matches no payment with member {sender}");
        Ok(Item::relayed(
            Names::of_recall(format!("{UNMATCHED}/{key}")),
            TransferId(0),
            UNMATCHED.into(),
            bytes,
        ))
    }

    /// Adds their labels to a statement's postings, a few at a time and behind any payments.
    pub(super) async fn entries(&self, postings: Vec<Line>) -> Result<Vec<Entry>, Problem> {
        let entries = stream::iter(postings).map(|posting| self.entry(posting, Lane::Background));
        entries.buffered(LABELLED_AT_ONCE).try_collect().await
    }

    async fn entry(&self, posting: Line, lane: Lane) -> Result<Entry, Problem> {
        Ok(Entry { labels: self.summary_of(&posting, lane).await?.labels, posting })
    }

    async fn summary_of(&self, posting: &Line, lane: Lane) -> Result<Summary, Problem> {
        let (Some(detail), Some(counterparty)) = (&posting.detail, posting.counterparty) else {
            return Ok(Summary::default());
        };
        let is_payer = (posting.change < 0) != matches!(detail.cause, PostingCause::Return(_));
        let debit = if is_payer { posting.account } else { counterparty };
        self.any_summary(posting.transfer, debit, detail.reference, lane).await
    }
}
