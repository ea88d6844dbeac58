//! Checks what the hubs were told against the gateway's promises, and against the ledger's postings.

use std::collections::HashMap;

use uuid::Uuid;

use crate::books::Posting;
use crate::messages::REJECTION;
use crate::record::{Fate, SETTLED, Story};

/// A fault can make any payment time out.
const OF_FAULTS: &str = "RJCT AB05";

/// `postings` has all that each bank's feed gained during the run.
pub fn judge(stories: &HashMap<Uuid, Story>, postings: &[Vec<Posting>; 2]) -> Vec<String> {
    let mut found: HashMap<Uuid, [Vec<(u8, i64)>; 2]> = HashMap::new();
    for (bank, postings) in postings.iter().enumerate() {
        postings.iter().for_each(|&(id, step, change)| {
            found.entry(id).or_default()[bank].push((step, change))
        });
    }
    let mut violations = Vec::new();
    for (id, story) in stories {
        let broken = broken_promise(story, found.remove(id).unwrap_or_default());
        violations.extend(broken.map(|what| format!("{id}: {what}: {story:?}")));
    }
    violations.extend(found.into_keys().map(|id| format!("{id}: money moved without any message")));
    violations
}

fn broken_promise(story: &Story, postings: [Vec<(u8, i64)>; 2]) -> Option<String> {
    let payment = &story.payment;
    let intended = match payment.fate {
        Fate::Accept | Fate::Return | Fate::Recall => SETTLED,
        Fate::Reject => &format!("RJCT {REJECTION}"),
        Fate::Ignore => "RJCT AB05",
        Fate::UnknownPayee => "RJCT RC01",
    };
    let is_explained = |it: &String| it == intended || it == OF_FAULTS && story.was_held;
    let mut credits = Vec::from_iter(story.has_settled().then_some((1, payment.amount)));
    credits.extend(story.is_returned().then_some((2, -payment.returned_amount())));
    let debits = Vec::from_iter(credits.iter().map(|&(step, change)| (step, -change)));
    let returns = u32::from(story.is_returned());
    let what = if let Some(what) = story.awaits() {
        return Some(format!("it still lacks {what}"));
    } else if story.outcomes.len() > 1 || story.return_outcomes.len() > 1 {
        "it was given two outcomes"
    } else if !story.outcomes.iter().all(is_explained)
        || story.return_outcomes.iter().any(|it| it != SETTLED)
    {
        "neither a hub nor a fault explains its outcome; are there enough funds?"
    } else if story.has_settled() && story.deliveries == 0 {
        "it settled, though its payee never had its message"
    } else if story.deliveries > 1 || story.endings.iter().any(|&count| count > 1) {
        "an inbox had it twice"
    } else if [story.returns_delivered, story.notifications] != [returns; 2] {
        "the inboxes do not have its return once"
    } else if postings[payment.payer] != debits || postings[payment.payee()] != credits {
        return Some(format!("the ledger posted {postings:?}"));
    } else {
        return None;
    };
    Some(what.to_owned())
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::record::Payment;

    type Damage = fn(&mut Story, &mut [Vec<Posting>; 2]);

    #[test]
    fn each_broken_promise_is_found() {
        let cases: [(&str, Damage); 11] = [
            ("", |_, _| {}),
            ("the ledger posted", |_, postings| postings[1].push(postings[1][0])),
            ("the ledger posted", |_, postings| postings[0].clear()),
            ("the ledger posted", |story, _| story.payment.amount += 1),
            ("without any message", |_, postings| postings[0].push((Uuid::max(), 1, -8))),
            ("never had its message", |story, _| story.deliveries = 0),
            ("two outcomes", |story, _| _ = story.outcomes.insert("RJCT AB05".into())),
            ("neither a hub nor a fault", |story, _| story.payment.fate = Fate::Reject),
            ("twice", |story, _| story.endings[0] = 2),
            ("its return once", |story, _| story.returns_delivered = 2),
            ("lacks its recall", |story, _| story.payment.fate = Fate::Recall),
        ];
        for (expected, damage) in cases {
            let (id, due) = (Uuid::nil(), Instant::now());
            let payment = Payment {
                id,
                tx_id: None,
                payer: 0,
                amount: 8,
                fate: Fate::Return,
                is_doubled: false,
                due,
            };
            let mut story = Story {
                was_held: true,
                outcomes: [SETTLED.into()].into(),
                endings: [1; 2],
                deliveries: 1,
                return_outcomes: [SETTLED.into()].into(),
                returns_delivered: 1,
                notifications: 1,
                ..Story::new(payment)
            };
            let mut postings = [vec![(id, 1, -8), (id, 2, 4)], vec![(id, 1, 8), (id, 2, -4)]];
            damage(&mut story, &mut postings);
            let found = judge(&[(id, story)].into(), &postings).concat();
            assert!(
                found.contains(expected) && found.is_empty() == expected.is_empty(),
                "{expected}: {found}"
            );
        }
    }
}
