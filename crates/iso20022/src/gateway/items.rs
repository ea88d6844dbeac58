//! Turns the ledger's notices and postings, and the relays' recalls, into the items of an inbox.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use model::{
    AccountId, Amount, FollowUp, HoldEvent, HoldNews, Line, MemberId, Notice, PostingCause,
    ReturnLabel, StepKey, Transfer, TransferId,
};
use serde::Serialize;
use service::FeedPage;
use wire::{Problem, text};

use super::Gateway;
use super::delivery::Stored;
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
    key: String,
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

    fn relayed(key: String, id: TransferId, kind: String, bytes: &[u8]) -> Self {
        let xml =
            read::decode(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes)).into_owned();
        let base64 = (xml.as_bytes() != bytes).then(|| STANDARD.encode(bytes));
        Self { key, kind, payment: text::of_id(id), expires: None, stand_in: false, xml, base64 }
    }
}

impl Gateway {
    /// Fails if any message is out of reach, since the page would otherwise lack it for good.
    pub(super) async fn items_of(&self, page: &FeedPage) -> Result<Vec<Item>, Problem> {
        // The notices go first, so that the postings of the same payments find their labels remembered.
        let notices = try_join_all(page.notices.iter().map(|it| self.of_notice(it))).await?;
        let postings = try_join_all(page.postings.iter().map(|it| self.of_posting(it))).await?;
        Ok(notices.into_iter().flatten().chain(postings).collect())
    }

    async fn of_notice(
        &self,
        &Notice { account, hold, .. }: &Notice,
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
            let report = Report { id, step: StepKey::ENDING, status, amount: first.amount, time };
            let labels = self.labels(id, debit, reference, Lane::Payments).await?;
            let written = report.write(&labels, &self.currency);
            return Ok(Some(Item::written(
                key_of_notice(id, StepKey::ENDING, account),
                id,
                written,
            )));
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
                let item = Item::relayed(key_of_notice(id, 0, account), id, kind, &bytes);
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

    async fn of_posting(&self, posting: &Line) -> Result<Item, Problem> {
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
            && let Some(item) = self.payees_own_return(posting, label, amount).await?
        {
            return Ok(item);
        }
        let entry = self.entry(posting.clone(), Lane::Payments).await?;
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
        Ok(Item { stand_in: returned.is_some(), ..Item::written(key, id, written) })
    }

    async fn payees_own_return(
        &self,
        posting: &Line,
        label: ReturnLabel,
        amount: Amount,
    ) -> Result<Option<Item>, Problem> {
        let id = posting.transfer;
        let Some(payee) = posting.counterparty.and_then(|it| self.directory.owner(it)) else {
            return Ok(None);
        };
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
        let fetched =
            self.relays.fetch((payee, &key), Lane::Payments, |it| kind_if_right(it).is_some());
        Ok(fetched.await.known()?.and_then(|bytes| {
            Some(Item::relayed(Entry::key_of(posting), id, kind_if_right(&bytes)?, &bytes))
        }))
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
        let claim = match Message::read(bytes) {
            Ok(Message { kind, content: Content::Recall(it) }) => {
                Some((kind, it.name.id(sender), [sender, self.member]))
            }
            Ok(Message { kind, content: Content::RecallAnswer(it) }) => {
                Some((kind, it.name.id(self.member), [self.member, sender]))
            }
            _ => None,
        };
        if let Some((kind, id, parties)) = claim {
            let payment = self.look_up(id).await?.map(|history| history.terms.payment.first_leg());
            let owners = payment
                .map(|it| [it.debit, it.credit].map(|account| self.directory.owner(account)));
            if owners == Some(parties.map(Some)) {
                return Ok(Item::relayed(key, id, kind, bytes));
            }
        }
        tracing::warn!(event = "false_recall", "{key} matches no payment with member {sender}");
        Ok(Item::relayed(format!("{UNMATCHED}/{key}"), TransferId(0), UNMATCHED.into(), bytes))
    }

    /// Adds their labels to a statement's postings, a few at a time and behind any payments.
    pub(super) async fn entries(&self, postings: Vec<Line>) -> Result<Vec<Entry>, Problem> {
        let entries = stream::iter(postings).map(|posting| self.entry(posting, Lane::Background));
        entries.buffered(LABELLED_AT_ONCE).try_collect().await
    }

    /// Adds the labels of the payment's message to a posting.
    async fn entry(&self, posting: Line, lane: Lane) -> Result<Entry, Problem> {
        let (Some(detail), Some(counterparty)) = (&posting.detail, posting.counterparty) else {
            return Ok(Entry { posting, labels: Default::default() });
        };
        let is_payer = (posting.change < 0) != matches!(detail.cause, PostingCause::Return(_));
        let debit = if is_payer { posting.account } else { counterparty };
        let labels = self.labels(posting.transfer, debit, detail.reference, lane).await?;
        Ok(Entry { labels, posting })
    }
}

/// It has the form of a posting's key. A hold ends with a notice or with a posting, so none is used twice.
fn key_of_notice(id: TransferId, step: u8, account: AccountId) -> String {
    format!("{}/{step}/0/{account}", text::of_id(id))
}
