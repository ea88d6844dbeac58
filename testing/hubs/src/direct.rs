//! Makes the gateways' holds and posts with the client instead, to show what the gateways add to their times.

use std::sync::Arc;

use anyhow::Result;
use client::{Client, PaymentAnswer, Terms};
use model::{AccountId, FollowUp, HoldEvent, HoldSeconds, StepOutcome, Transfer, TransferId};
use service::FeedQuery;
use uuid::Uuid;

use crate::books::Books;
use crate::hub::Run;
use crate::record::{Moment, Payment, SETTLED};

#[derive(Clone)]
pub struct Direct {
    run: Arc<Run>,
    clients: [Client; 2],
    accounts: [AccountId; 2],
    timeout: HoldSeconds,
}

pub async fn start(run: &Arc<Run>, books: &[Books; 2], timeout_seconds: u32) -> Result<Direct> {
    let direct = Direct {
        run: run.clone(),
        clients: books.each_ref().map(|it| it.client.clone()),
        accounts: [books[0].first_account().await?, books[1].first_account().await?],
        timeout: timeout_seconds.try_into()?,
    };
    for (bank, books) in books.iter().enumerate() {
        tokio::spawn(direct.clone().follow(bank, books.rest_of_feed()));
    }
    Ok(direct)
}

impl Direct {
    pub fn pay(&self, payment: Payment) {
        let (id, [debit, credit]) = (payment.id, self.accounts);
        let amount = payment.amount.unsigned_abs().try_into().expect("it is positive");
        let reference = format!("REF{}", id.simple()).parse().expect("it has 35 characters");
        let terms = Terms { reference, hold: Some(self.timeout), ..Terms::default() };
        let step =
            terms.first_step(Transfer::unchecked(TransferId(id.as_u128()), debit, credit, amount));
        self.run.record.begin(payment);
        let this = self.clone();
        tokio::spawn(async move {
            let answer = this.clients[0].pay(step.expect("the accounts differ")).await;
            this.expect(id, answer, StepOutcome::Held, Moment::PayerToldHeld);
        });
    }

    async fn follow(self, bank: usize, query: FeedQuery) {
        let mut feed = self.clients[bank].follow(query);
        while let Ok(page) = feed.next().await {
            let holds = page
                .notices
                .iter()
                .filter(|it| bank == 1 && matches!(it.hold.event, HoldEvent::Held { .. }));
            for transfer in holds.map(|it| it.hold.transfer) {
                let (id, this) = (Uuid::from_u128(transfer.0), self.clone());
                self.run.record.update(id, |story| {
                    (story.was_held, story.deliveries) = (true, story.deliveries + 1);
                    story.note(Moment::PayeeHasIt);
                });
                tokio::spawn(async move {
                    let answer = this.clients[1].follow_up(transfer, FollowUp::Post(None)).await;
                    this.expect(id, answer, StepOutcome::Settled, Moment::PayeeToldSettled);
                });
            }
            for posting in &page.postings {
                self.run.record.update(Uuid::from_u128(posting.transfer.0), |story| {
                    story.endings[bank] += 1;
                    story.outcomes.insert(SETTLED.into());
                    if bank == 0 {
                        story.note(Moment::PayerToldSettled);
                    }
                });
            }
        }
    }

    fn expect(
        &self,
        id: Uuid,
        answer: Result<PaymentAnswer, client::CallError>,
        outcome: StepOutcome,
        moment: Moment,
    ) {
        match answer {
            Ok(PaymentAnswer::Decided { result, .. }) if result.outcome == outcome => {
                self.run.record.update(id, |story| story.note(moment));
            }
            other => self.run.record.violation(id, format!("{other:?} is not {outcome:?}")),
        }
    }
}
