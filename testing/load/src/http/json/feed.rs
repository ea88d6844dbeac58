//! Reads a page of a feed.

use model::{
    CutoffNumber, HoldEvent, HoldNews, Leg, Line, Movement, Notice, PostingCause, PostingDetail,
    Reference, ReturnLabel, StepKey,
};
use serde::Deserialize;
use service::{Cursor, FeedPage};
use wire::text;

use super::{parsed, reason, timestamp};

#[derive(Deserialize)]
struct Page<'a> {
    notices: Vec<NoticeFields<'a>>,
    postings: Vec<PostingFields<'a>>,
    next: String,
    more: bool,
    complete_through: &'a str,
}

#[derive(Deserialize)]
struct NoticeFields<'a> {
    transfer: &'a str,
    account: &'a str,
    debit: &'a str,
    credit: &'a str,
    amount: &'a str,
    total: &'a str,
    outcome: &'a str,
    reason: Option<&'a str>,
    expires: Option<&'a str>,
    code: Option<&'a str>,
    reference: Option<String>,
    cutoff: &'a str,
    time: &'a str,
    #[serde(default)]
    by_operator: bool,
}

#[derive(Deserialize)]
struct PostingFields<'a> {
    transfer: &'a str,
    account: &'a str,
    counterparty: Option<&'a str>,
    amount: &'a str,
    balance: &'a str,
    step: u8,
    leg: u8,
    reference: Option<String>,
    return_id: Option<&'a str>,
    code: Option<&'a str>,
    cutoff: &'a str,
    time: &'a str,
    #[serde(default)]
    by_operator: bool,
}

pub(in crate::http) fn feed_page(json: &str) -> Option<FeedPage> {
    let Page { notices, postings, next, more, complete_through } =
        serde_json::from_str(json).ok()?;
    Some(FeedPage {
        notices: notices.iter().map(NoticeFields::read).collect::<Option<_>>()?,
        postings: postings.iter().map(PostingFields::read).collect::<Option<_>>()?,
        next: Cursor(next),
        more,
        complete_through: CutoffNumber(complete_through.parse().ok()?),
    })
}

impl NoticeFields<'_> {
    fn read(&self) -> Option<Notice> {
        let event = match self.outcome {
            "held" => HoldEvent::Held { expires: timestamp(self.expires?)? },
            "voided" => HoldEvent::Voided(parsed(self.code)?),
            "expired" => HoldEvent::Expired,
            "declined" => HoldEvent::PostDeclined(reason(self.reason?)?),
            _ => return None,
        };
        let (credit, amount) = (text::account(self.credit).ok()?, text::amount(self.amount).ok()?);
        let hold = HoldNews {
            transfer: text::id(self.transfer).ok()?,
            debit: text::account(self.debit).ok()?,
            first: Leg { credit, amount },
            total: text::amount(self.total).ok()?,
            reference: parsed(self.reference.as_deref())?,
            event,
            time: timestamp(self.time)?,
        };
        let (account, cutoff) = (text::account(self.account).ok()?, self.cutoff.parse().ok()?);
        Some(Notice { account, hold, cutoff: CutoffNumber(cutoff), by_operator: self.by_operator })
    }
}

impl PostingFields<'_> {
    fn read(&self) -> Option<Line> {
        let movement = Movement {
            transfer: text::id(self.transfer).ok()?,
            account: text::account(self.account).ok()?,
            counterparty: self.counterparty.map(text::account).transpose().ok()?,
            change: self.amount.parse().ok()?,
            balance: text::balance(self.balance).ok()?,
            cutoff: CutoffNumber(self.cutoff.parse().ok()?),
            time: timestamp(self.time)?,
        };
        let (leg, reference): (_, Reference) = (self.leg, parsed(self.reference.as_deref())?);
        let cause = match self.step {
            // Only a plain transfer's posting has neither, in the generator's workloads.
            0 if leg == 0 && reference.get().is_none() => None,
            0 => Some(PostingCause::Pay { leg }),
            StepKey::ENDING => Some(PostingCause::Post { leg }),
            number => {
                let (return_id, code) =
                    (text::return_id(self.return_id?).ok()?, parsed(self.code)?);
                Some(PostingCause::Return(ReturnLabel { number, return_id, code }))
            }
        };
        let detail = cause.map(|cause| PostingDetail { cause, reference }.into());
        Some(Line { movement, detail, by_operator: self.by_operator })
    }
}
