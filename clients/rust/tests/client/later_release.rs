//! What a later release may add to a reply costs this client neither an answer nor a page.

use meridian_client::{AdminError, ChangeAnswer, PaymentAnswer, ReadError};
use model::{
    AccountStatus, AuditAction, Change, DeclineReason, FollowUp, HoldEvent, MemberStatus,
    OpeningResult, Outcome, PostingCause, Refusal, StepOutcome, TransferId,
};
use service::{
    Caller, DrainState, Finality, MemberReply, Mode, PaymentReply, Reply, StandbyStop, StepKind,
};
use wire::proto::{self, audit_entry, reply::Kind};

use crate::client;
use crate::fake::{World, account, member};

/// No enumeration has this number yet.
const NEW: i32 = 99;

fn read(reply: Kind) -> Reply {
    wire::decode_reply(Some(reply)).expect("the client cannot read the reply")
}

fn id() -> hyper::body::Bytes {
    vec![1; 16].into()
}

fn transfer() -> Option<proto::Transfer> {
    Some(proto::Transfer { id: id(), debit: 1, credit: 2, amount: 5 })
}

fn payment() -> proto::Payment {
    proto::Payment { id: id(), debit: 1, credit: 2, amount: 5, ..Default::default() }
}

fn declined(amount: u64) -> proto::Declined {
    proto::Declined { reason: NEW, amount, ..Default::default() }
}

#[test]
fn a_new_reason_for_a_decline_is_a_final_answer_wherever_it_appears() {
    let plain = Outcome::Declined(DeclineReason::Other);
    assert!(
        matches!(read(Kind::Declined(declined(0))), Reply::Decided { outcome, .. } if outcome == plain)
    );

    let Reply::Payment(step) = read(Kind::Declined(declined(5))) else { panic!("no step") };
    assert!(
        matches!(*step, PaymentReply::Decided { result, .. } if result.outcome == plain.into())
    );

    let outcome = Some(proto::decision::Outcome::Declined(declined(0)));
    let found = proto::Decision { transfer: transfer(), outcome, ..Default::default() };
    assert!(matches!(read(Kind::Decision(found)), Reply::Decision(it) if it.outcome == plain));

    let row = proto::Decline { transfer: transfer(), total: 5, reason: NEW, ..Default::default() };
    let list = proto::DeclineList { declines: vec![row], ..Default::default() };
    let Reply::Member(list) = read(Kind::Declines(list)) else { panic!("no list") };
    assert!(
        matches!(*list, MemberReply::Declines(it) if it.declines[0].reason == DeclineReason::Other)
    );
}

#[test]
fn feeds_statements_and_lookups_keep_an_event_or_a_step_of_a_new_kind() {
    let notice = |event| proto::Notice {
        transfer: transfer(),
        account: 1,
        total: 5,
        event,
        reason: NEW,
        ..Default::default()
    };
    let notices = vec![notice(NEW), notice(proto::notice::Event::Declined.into())];
    let detail = Some(proto::PostingDetail { step: 99, leg: 1, ..Default::default() }.into());
    let postings = vec![proto::Posting {
        transfer: id(),
        account: 1,
        amount: 5,
        detail,
        ..Default::default()
    }];
    let page = proto::FeedPage { notices, postings: postings.clone(), ..Default::default() };
    let Reply::Feed(feed) = read(Kind::Feed(page)) else { panic!("no feed") };
    let events = Vec::from_iter(feed.notices.iter().map(|it| it.hold.event));
    assert_eq!(events, [HoldEvent::Other, HoldEvent::PostDeclined(DeclineReason::Other)]);
    let cause = feed.postings[0].detail.as_ref().unwrap().cause;
    assert_eq!((cause, feed.postings[0].change), (PostingCause::Other { step: 99, leg: 1 }, 5));

    let page = proto::StatementPage { postings, ..Default::default() };
    assert!(
        matches!(read(Kind::Statement(page)), Reply::Statement(it) if it.postings == feed.postings)
    );

    let result = Some(proto::Reply { tag: 0, kind: Some(Kind::Declined(declined(5))) });
    let steps = vec![proto::Step { kind: NEW, result, ..Default::default() }];
    let found = proto::Decision { payment: Some(payment().into()), steps, ..Default::default() };
    let Reply::Payment(found) = read(Kind::Decision(found)) else { panic!("no payment") };
    assert!(matches!(*found, PaymentReply::History(it) if it.steps[0].0 == StepKind::Other));
}

#[test]
fn a_new_status_hides_no_balance_and_a_new_effect_is_not_taken_for_an_opening() {
    let row =
        proto::Account { account: 1, member: 7, balance: 5, status: NEW, ..Default::default() };
    let Reply::Account(row) = read(Kind::Account(row)) else { panic!("no account") };
    assert_eq!((row.balance.0, row.status), (5, AccountStatus::Other));

    let [balance, opening_balance, held, overdraft_limit] = ["0"; 4].map(String::from);
    let position = proto::LivePosition {
        balance,
        opening_balance,
        held,
        overdraft_limit,
        status: NEW,
        ..Default::default()
    };
    let Reply::Member(position) = read(Kind::Position(position.into())) else {
        panic!("no position")
    };
    assert!(matches!(*position, MemberReply::Position(it, _) if it.status == MemberStatus::Other));

    let opened = read(Kind::Opened(proto::Opened { effects: vec![NEW] }));
    assert_eq!(
        (opened.finality(), opened),
        (Finality::MayChange, Reply::Opened(vec![OpeningResult::Other]))
    );

    let states = serde_json::from_str(r#"["new", "new", "new"]"#).ok();
    assert_eq!(states, Some((Mode::Other, DrainState::Other, StandbyStop::Other)));
}

#[test]
fn the_audit_log_keeps_its_numbers_past_a_new_act_and_the_switch_to_new_rules() {
    use audit_entry::{Action, Changed, Paid, Upgraded, paid};
    let change = |action| Some(proto::Change { id: id(), action });
    let pay =
        |kind, declined| Some(Action::Paid(Paid { kind, payment: Some(payment()), declined }));
    let actions = [
        None,
        Some(Action::Upgraded(Upgraded { rules: 99 })),
        Some(Action::Changed(Changed { change: change(None), refusal: None })),
        pay(NEW, None),
        pay(paid::Kind::Pay.into(), Some(NEW)),
        Some(Action::Changed(Changed {
            change: change(Some(proto::change::Action::Block(1))),
            refusal: Some(NEW),
        })),
    ];
    let entry = |(number, action)| proto::AuditEntry {
        number,
        operator: "alice".into(),
        action,
        ..Default::default()
    };
    let page = proto::AuditPage { entries: (1..).zip(actions).map(entry).collect() };
    let Reply::Audit(entries) = read(Kind::Audit(page)) else { panic!("no page") };
    assert!(entries.iter().map(|it| it.number).eq(1..=6));
    assert!(entries[..4].iter().all(|it| it.action == AuditAction::Other));
    assert!(matches!(
        entries[4].action,
        AuditAction::Paid(.., StepOutcome::Declined(DeclineReason::Other))
    ));
    assert!(matches!(
        entries[5].action,
        AuditAction::Changed { refusal: Some(Refusal::Other), .. }
    ));
}

#[test]
fn a_new_reason_for_a_refusal_may_change_and_an_unknown_call_goes_to_another_node() {
    let problem = |reason: &str| proto::Problem { reason: reason.into(), message: "why".into() };
    for kind in [Kind::Forbidden, Kind::Invalid, Kind::OwnRefused] {
        assert_eq!(read(kind(problem("new"))).finality(), Finality::MayChange);
    }
    assert_eq!(wire::decode_reply(Some(Kind::Invalid(problem("unknown_call")))), None);
}

#[tokio::test]
async fn a_call_ends_with_a_refusal_whose_reason_is_new() {
    let world = World::start();
    let (bank, operator) = (client(&world, member(8)), client(&world, Caller::Operator));
    let block = |id| operator.change(TransferId(id), Change::Block(account(1)), world.cluster.id);

    world.book.lock().unwrap().scripted = Some(Reply::Other("frozen by a court".into()));
    let post = bank.follow_up(TransferId(1), FollowUp::Post(None)).await;
    assert_eq!(post.unwrap(), PaymentAnswer::Other);
    let open = bank.open_own(8.try_into().unwrap(), account(9)).await;
    assert!(matches!(open, Err(ReadError::Refused(why)) if why.message.contains("a court")));
    assert!(matches!(block(2).await, Err(AdminError::Other(why)) if why.contains("a court")));

    let (reason, replayed) = (Refusal::Other, false);
    world.book.lock().unwrap().scripted =
        Some(Reply::Changed { refusal: Some(reason), replayed, saved_at_standby: None });
    assert_eq!(block(3).await.unwrap(), ChangeAnswer::Refused { reason, replayed });
}

/// A node must refuse a later release's stored reason, and not take it for `Other`.
#[test]
fn no_stored_number_is_read_as_other() {
    let mut bytes = Vec::new();
    model::encoding::append_encoded(&DeclineReason::Other, &mut bytes);
    assert!(model::encoding::decode_exact::<DeclineReason>(&bytes).is_err());
}
