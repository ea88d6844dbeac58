//! Which refusals of a cursor prove a loss.

use ledger::FeedItem;
use service::Cursor;

use super::*;
use crate::message::{Message, QueryMessage};
use crate::{Effect, Time};

const PLACEMENT: Placement = Placement { key: [1; 16], partitions: std::num::NonZeroU16::MIN };
const LEDGER: u128 = 5;
const CONTINUED: u128 = LEDGER - 2;
const NEAREST: NodeId = NodeId(2);
const FURTHER: NodeId = NodeId(3);
const LOST: Reply = Reply::BadCursor(BadCursor::Lost);

fn member() -> MemberId {
    7.try_into().unwrap()
}

fn cursor(kind: &str, place: impl Serialize) -> Cursor {
    CursorCodec::new(PLACEMENT, kind, member()).encode(&place)
}

fn cursor_of(ledger: u128) -> Cursor {
    cursor("feed 3", (ledger as u64, CutoffNumber(1), vec![FeedCursor::default()]))
}

fn open(after: Cursor, caller: Caller) -> Result<Feed, Reply> {
    Feed::new(
        FeedQuery { member: member(), after, limit: 9 },
        caller,
        PLACEMENT,
        LEDGER,
        Some(CONTINUED),
    )
}

fn refusal(replica: NodeId) -> Response {
    Response::CursorRefused(PartitionId(0), replica)
}

fn page(items: Vec<FeedItem>, complete_through: Option<CutoffNumber>) -> Response {
    let (partition, after) = (PartitionId(0), FeedCursor::default());
    Response::Scanned(
        ScanResult::Feed(FeedScanResult { partition, after, items, complete_through }).into(),
    )
}

/// Returns the reply, the proof, and the replicas that were asked.
fn run(
    after: Cursor,
    caller: Caller,
    responses: &[Response],
) -> (Option<Reply>, Option<Proof>, Vec<NodeId>) {
    let mut outbox = Outbox::for_tests(NodeId(1));
    // The other replica is drained, and so is not among those that are fit to answer.
    let mut execution = crate::outbox::Outbox::new(NodeId(1), 1, 1, Time::ZERO);
    (execution.nearest[0], execution.running[0]) =
        (Some(NEAREST), [NEAREST, FURTHER].into_iter().collect());
    let mut feed = open(after, caller).unwrap();
    feed.start(CallRef(0), &mut outbox);
    let reply = responses.iter().find_map(|response| {
        outbox.hand_to(&mut execution);
        execution.send_queries();
        feed.on_response(response.clone(), CallRef(0), &mut outbox)
    });
    outbox.hand_to(&mut execution);
    execution.send_queries();
    let asked = execution.effects.iter().filter_map(|effect| match effect {
        Effect::Send(to, Message::Queries(sent))
            if matches!(sent[..], [QueryMessage::Request(..)]) =>
        {
            Some(*to)
        }
        _ => None,
    });
    (reply, outbox.proof, asked.collect())
}

#[test]
fn a_members_cursor_of_this_ledger_proves_a_loss_once_two_replicas_have_refused_it() {
    for ledger in [LEDGER, CONTINUED] {
        let (retry, proof) = (Reply::Retry(RetryReason::NoQuorum), Proof::Cursor { member: 7 });
        assert_eq!(
            run(cursor_of(ledger), Caller::Member(member()), &[NEAREST, FURTHER].map(refusal)),
            (Some(retry), Some(proof), vec![NEAREST, FURTHER])
        );
    }
}

#[test]
fn one_damaged_replica_proves_nothing_however_often_it_refuses_and_another_gives_the_page() {
    let responses = [refusal(NEAREST), refusal(NEAREST), page(Vec::new(), Some(CutoffNumber(1)))];
    let (reply, proof, asked) = run(cursor_of(LEDGER), Caller::Member(member()), &responses);
    assert!(matches!(reply, Some(Reply::Feed(_))), "{reply:?}");
    assert_eq!((proof, asked), (None, vec![NEAREST, FURTHER]));
}

#[test]
fn a_place_that_a_damaged_replica_has_led_to_within_the_page_proves_nothing() {
    let wrong = ledger::Movement {
        transfer: ledger::TransferId(1),
        account: 1.try_into().unwrap(),
        counterparty: None,
        change: 1,
        balance: ledger::Balance(1),
        cutoff: CutoffNumber(2),
        time: ledger::Timestamp(0),
    };
    let responses =
        [page(vec![FeedItem::Posting(wrong.into())], None), refusal(FURTHER), refusal(NodeId(4))];
    let (reply, proof, _) = run(cursor_of(LEDGER), Caller::Member(member()), &responses);
    assert!(matches!((reply, proof), (Some(Reply::Retry(_)), None)));
}

#[test]
fn a_cursor_of_another_ledger_or_an_earlier_release_or_from_an_operator_proves_nothing() {
    let (places, own) = (vec![FeedCursor::default()], Caller::Member(member()));
    for (after, caller) in [
        (cursor_of(LEDGER - 1), own),
        (cursor_of(LEDGER + 1), own),
        (cursor("feed 2", (CutoffNumber(1), &places)), own),
        (cursor("feed 1", &places), own),
        (cursor_of(LEDGER), Caller::Operator),
    ] {
        let (reply, proof, _) = run(after.clone(), caller, &[NEAREST, FURTHER].map(refusal));
        assert_eq!((reply, proof), (Some(LOST), None));
        let (reply, ..) = run(after, caller, &[page(Vec::new(), Some(CutoffNumber(1)))]);
        assert!(matches!(reply, Some(Reply::Feed(page)) if page.next == cursor_of(LEDGER)));
    }
}

#[test]
fn a_cursor_that_is_altered_or_has_another_key_or_member_is_invalid() {
    let Cursor(text) = cursor_of(LEDGER);
    let place = (LEDGER as u64, CutoffNumber(1), vec![FeedCursor::default()]);
    let mut forged = vec![
        CursorCodec::new(Placement { key: [2; 16], ..PLACEMENT }, "feed 3", member())
            .encode(&place),
        CursorCodec::new(PLACEMENT, "feed 3", MemberId::try_from(8).unwrap()).encode(&place),
    ];
    for (at, letter) in text.char_indices() {
        let other = if letter == 'A' { "B" } else { "A" };
        forged.push(Cursor([&text[..at], other, &text[at + 1..]].concat()));
        forged.push(Cursor([&text[..at], &text[at + 1..]].concat()));
    }
    for after in forged {
        let refusal = open(after.clone(), Caller::Member(member())).err();
        assert_eq!(refusal, Some(Reply::BadCursor(BadCursor::Invalid)), "{after:?}");
    }
}
