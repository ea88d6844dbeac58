//! What a hub sends, and how it reacts to its inbox.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use hyper::StatusCode;
use model::MemberId;
use serde::Deserialize;
use uuid::Uuid;

use crate::Way;
use crate::gateways::Gateways;
use crate::messages::field;
use crate::record::{Fate, Moment, Outcome, Payment, Record, SETTLED, Story};

pub struct Hub {
    pub member: MemberId,
    gateways: Gateways,
    is_mixed: bool,
}

pub struct Run {
    pub hubs: [Hub; 2],
    /// The currency and its decimals.
    pub money: (String, u8),
    pub record: Record,
}

#[derive(Deserialize)]
struct Page {
    messages: Vec<Item>,
    next: String,
}

#[derive(Deserialize)]
struct Item {
    #[serde(rename = "type")]
    kind: String,
    payment: Uuid,
    xml: String,
    #[serde(default)]
    stand_in: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sending {
    Payment,
    Verdict,
    StatusRequest,
    Return,
    Recall,
    RecallAnswer,
}

impl Hub {
    pub fn new(member: MemberId, addresses: [SocketAddr; 2], way: Way) -> Self {
        Self { member, gateways: Gateways::new(addresses), is_mixed: way == Way::Mixed }
    }

    /// In a mixed run, one call in so many goes to a random gateway.
    fn first_gateway(&self, one_in: u32) -> Option<usize> {
        (self.is_mixed && rand::random_ratio(1, one_in)).then(|| rand::random_range(0..2))
    }

    async fn page(&self, after: &str, wait: u8) -> Result<Page> {
        let path = format!("/iso/inbox?after={after}&wait={wait}");
        let (status, text) = self.gateways.get(self.first_gateway(20), &path).await;
        ensure!(
            status == StatusCode::OK,
            "member {}'s inbox answers {status}: {text}",
            self.member
        );
        Ok(serde_json::from_str(&text)?)
    }
}

/// `None` is `PDNG`.
fn outcome_in(xml: &str) -> Option<Outcome> {
    match (field(xml, "TxSts").unwrap_or("no status"), field(xml, "Cd")) {
        ("PDNG", _) => None,
        (status, None) => Some(status.to_owned()),
        (status, Some(reason)) => Some(format!("{status} {reason}")),
    }
}

impl Run {
    /// Skips what the inboxes have so far, and then follows them in tasks.
    pub async fn read_inboxes(self: &Arc<Self>) -> Result<()> {
        for (bank, hub) in self.hubs.iter().enumerate() {
            let mut page = hub.page("", 0).await?;
            loop {
                let earlier = page.next;
                page = hub.page(&earlier, 0).await?;
                if page.messages.is_empty() && page.next == earlier {
                    break;
                }
            }
            tokio::spawn(self.clone().follow(bank, page.next));
        }
        Ok(())
    }

    async fn follow(self: Arc<Self>, bank: usize, mut after: String) {
        loop {
            match self.hubs[bank].page(&after, 1).await {
                Ok(Page { messages, next }) => {
                    messages.iter().for_each(|item| self.receive(bank, item));
                    after = next;
                }
                Err(error) => return self.record.violation(Uuid::nil(), error),
            }
        }
    }

    pub fn pay(self: &Arc<Self>, payment: Payment) {
        let id = payment.id;
        self.record.begin(payment);
        self.record.update(id, |story| self.send(story, Sending::Payment));
    }

    fn receive(self: &Arc<Self>, bank: usize, item: &Item) {
        let reaction = self.record.update(item.payment, |story| self.react(story, bank, item));
        if reaction != Some(true) {
            let Item { kind, xml, .. } = item;
            self.record
                .violation(item.payment, format!("bank {bank} got an unexpected {kind}: {xml}"));
        }
    }

    /// Returns whether this hub may get such a message.
    fn react(
        self: &Arc<Self>,
        story: &mut Story,
        bank: usize,
        Item { kind, xml, stand_in, .. }: &Item,
    ) -> bool {
        let (payment, is_payer) = (&story.payment.clone(), bank == story.payment.payer);
        match (&kind[..kind.len().min(8)], is_payer) {
            ("pacs.008", false) if *xml == self.credit_transfer(payment) => {
                (story.was_held, story.deliveries) = (true, story.deliveries + 1);
                story.note(Moment::PayeeHasIt);
                if payment.fate != Fate::Ignore {
                    self.send(story, Sending::Verdict);
                }
            }
            ("pacs.002", _) if let Some(outcome) = outcome_in(xml) => {
                (story.was_held, story.endings[bank]) = (true, story.endings[bank] + 1);
                match (outcome == SETTLED, is_payer, payment.fate) {
                    (true, true, Fate::Recall) => self.send(story, Sending::Recall),
                    (true, true, _) => story.note(Moment::PayerToldSettled),
                    (true, false, Fate::Return) => self.send(story, Sending::Return),
                    (false, true, _) => self.send(story, Sending::StatusRequest),
                    _ => {}
                }
                story.outcomes.insert(outcome);
            }
            ("camt.056", false) if payment.fate == Fate::Recall && *xml == self.recall(payment) => {
                // A recall may come twice.
                if !std::mem::replace(&mut story.has_recall_arrived, true) {
                    self.send(story, Sending::RecallAnswer);
                    self.send(story, Sending::Return);
                }
            }
            ("camt.029", true) if *xml == self.recall_answer(payment) => {
                story.has_answer_arrived = true
            }
            ("pacs.004", true) if *stand_in || *xml == self.payment_return(payment) => {
                story.returns_delivered += 1;
                story.stand_ins += u32::from(*stand_in);
            }
            ("camt.054", false) if field(xml, "CdtDbtInd") == Some("DBIT") => {
                story.notifications += 1
            }
            _ => return false,
        }
        true
    }

    fn send(self: &Arc<Self>, story: &mut Story, sending: Sending) {
        story.unanswered += 1;
        let (run, payment) = (self.clone(), story.payment.clone());
        tokio::spawn(async move {
            let (sender, xml) = match sending {
                Sending::Payment => (payment.payer, run.credit_transfer(&payment)),
                Sending::Verdict => (payment.payee(), run.verdict(&payment)),
                Sending::StatusRequest => (payment.payer, run.status_request(&payment)),
                Sending::Return => (payment.payee(), run.payment_return(&payment)),
                Sending::Recall => (payment.payer, run.recall(&payment)),
                Sending::RecallAnswer => (payment.payee(), run.recall_answer(&payment)),
            };
            let (hub, xml) = (&run.hubs[sender], bytes::Bytes::from(xml));
            let firsts = if payment.is_doubled {
                vec![Some(0), Some(1)]
            } else {
                vec![hub.first_gateway(2)]
            };
            for (status, text) in
                join_all(firsts.into_iter().map(|it| hub.gateways.post(it, xml.clone()))).await
            {
                if run.record.update(payment.id, |story| note_answer(story, sending, status, &text))
                    == Some(false)
                {
                    run.record
                        .violation(payment.id, format!("its {sending:?} got {status}: {text}"));
                }
            }
            run.record.update(payment.id, |story| story.unanswered -= 1);
        });
    }
}

/// Returns whether that message may get such an answer.
fn note_answer(story: &mut Story, sending: Sending, status: StatusCode, text: &str) -> bool {
    match (sending, status, outcome_in(text)) {
        (Sending::Recall | Sending::RecallAnswer, status, _) => {
            return status == StatusCode::ACCEPTED;
        }
        (Sending::Payment, StatusCode::OK, None) => {
            story.was_held = true;
            story.note(Moment::PayerToldHeld);
        }
        (Sending::Return, StatusCode::OK, Some(outcome)) => {
            _ = story.return_outcomes.insert(outcome)
        }
        (_, StatusCode::OK, Some(outcome)) => {
            if sending == Sending::Verdict && outcome == SETTLED {
                story.note(Moment::PayeeToldSettled);
            }
            story.outcomes.insert(outcome);
        }
        _ => return false,
    }
    true
}
