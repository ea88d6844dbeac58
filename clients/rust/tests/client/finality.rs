//! The rule for final replies, against the table that the Java and Python clients are tested with.

use std::time::Duration;

use futures_util::FutureExt;
use meridian_client::{CallError, Client, Options, Terms};
use model::{AdminAction, AdminOp, BadStep, Change, FollowUp, ReturnId, TransferId};
use service::{Call, Caller, Finality, MemberCall, PaymentCall, PaymentReply, Reply};
use wire::proto::{self, reply::Kind};

use crate::failover::sent;
use crate::fake::{Behaviour, World, account, member, opening, transfer};
use crate::{client, stop_the_clock};

/// The table's rows, but for malformed requests, which this client cannot make.
fn table() -> Vec<(Reply, Finality)> {
    let row = |line: &str| {
        let [kind, reason, finality] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            panic!("{line:?} is no row")
        };
        let problem = proto::Problem { reason: reason.into(), message: String::new() };
        let released = proto::Released { amount: 1, ..Default::default() };
        let reply = match kind {
            "settled" => Kind::Settled(Default::default()),
            "declined" => Kind::Declined(proto::Declined { reason: 1, ..Default::default() }),
            "held" => Kind::Held(proto::Held { amount: 1, ..Default::default() }),
            "voided" => Kind::Voided(released),
            "expired" => Kind::Expired(released),
            "conflict" => Kind::Conflict(problem),
            "own_changed" => Kind::OwnChanged(Default::default()),
            "own_refused" => Kind::OwnRefused(problem),
            "unknown_account" => Kind::UnknownAccount(problem),
            "forbidden" => Kind::Forbidden(problem),
            "invalid" if reason.starts_with("invalid_") || reason == "same_account" => return None,
            "invalid" => Kind::Invalid(problem),
            _ => {
                let name = format!("REASON_{}", reason.to_uppercase());
                let reason = proto::retry::Reason::from_str_name(&name).unwrap().into();
                Kind::Retry(proto::Retry { reason, retry_after_ms: 0 })
            }
        };
        let finality = match finality {
            "stored" => Finality::Stored,
            "never_valid" => Finality::NeverValid,
            "may_change" => Finality::MayChange,
            "not_taken" => Finality::NotTaken,
            _ => Finality::InDoubt,
        };
        Some((wire::decode_reply(Some(reply)).expect(line), finality))
    };
    let lines = include_str!("../../../../proto/finality.txt").lines();
    lines.filter(|line| !line.starts_with('#')).filter_map(row).collect()
}

fn give_back(id: u128) -> Call {
    let step = FollowUp::Return(ReturnId([1; 16]), 30.try_into().unwrap(), Default::default());
    PaymentCall::FollowUp(TransferId(id), step).into()
}

#[test]
fn the_published_table_is_the_rule() {
    assert!(table().len() >= 30);
    for (reply, finality) in table() {
        assert_eq!(reply.finality(), finality, "{reply:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_return_is_unknown_if_the_refusal_may_change_and_an_attempt_is_unanswered() {
    let _clock = stop_the_clock();
    let world = World::start();
    let payee = client(&world, member(8));
    for (id, (reply, finality)) in (0..).zip(table()).filter(|it| it.1.1 <= Finality::MayChange) {
        world.book.lock().unwrap().scripted = Some(reply.clone());
        assert_eq!(payee.call(give_back(id)).await.unwrap(), reply);
        drop(sent(&world, payee.call(give_back(id))).await);
        let answer = payee.call(give_back(id)).await;
        assert_eq!(answer.is_err(), finality == Finality::MayChange, "{reply:?}: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_yet_allowed_is_unknown_while_an_attempt_is_unanswered() {
    let _clock = stop_the_clock();
    let world = World::start();
    let terms = Terms { reference: wire::text::reference("INV 7").unwrap(), ..Terms::default() };
    let payment = PaymentCall::Begin(terms.first_step(transfer(1, 1, 2, 5)).unwrap()).into();
    let fund = Change::Fund(account(1), 5.try_into().unwrap());
    let funding = Call::AdminOp(AdminOp::new(TransferId(2), AdminAction::Change(fund)).into());
    let mut openings = Call::open_accounts(vec![opening(50, 7, 5)]);
    openings.identify_openings(|| 1);
    let own = [
        MemberCall::Open(account(50)),
        MemberCall::Block(account(50), None),
        MemberCall::Unblock(account(50), 1),
    ];
    let own = own.map(|call| Call::Member(7.try_into().unwrap(), call.into()));
    for call in [payment, funding, openings].into_iter().chain(own) {
        for refusal in [Reply::UnknownAccount, Reply::NeedsApproval("act".into())] {
            world.book.lock().unwrap().scripted = Some(refusal.clone());
            let operator = client(&world, Caller::Operator);
            assert_eq!(operator.call(call.clone()).await.unwrap(), refusal);
            drop(sent(&world, operator.call(call.clone())).await);
            let answer = operator.call(call.clone()).await;
            assert!(matches!(answer, Err(CallError::NoAnswer(_))), "{refusal:?}: {answer:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_stands_once_the_slow_attempt_has_got_the_same() {
    let _clock = stop_the_clock();
    let world = World::start();
    let refusal = Reply::from(PaymentReply::Invalid(BadStep::NotSettled));
    world.book.lock().unwrap().scripted = Some(refusal.clone());
    let (payee, received) =
        (client(&world, member(8)), || world.nodes.iter().map(|it| it.received()).sum::<usize>());
    payee.balance(account(2)).await.unwrap();
    world.nodes.iter().for_each(|node| node.behave(Behaviour::Hold));
    let mut call = sent(&world, payee.call(give_back(1))).await;
    let before = received();
    // The attempt times out, and then the pause after it ends.
    for millis in [1_010, 10] {
        tokio::time::advance(std::time::Duration::from_millis(millis)).await;
        assert!(call.as_mut().now_or_never().is_none());
    }
    while received() == before {
        tokio::task::yield_now().await;
    }
    world.nodes.iter().for_each(|node| node.behave(Behaviour::Serve));
    assert_eq!(call.await.unwrap(), refusal);
}

/// The limit allows fewer lookups within the deadline than the client has in flight.
#[tokio::test]
async fn the_rest_of_a_stopped_batch_is_looked_up_under_a_low_limit_on_reads() {
    let world = World::start();
    let limit = serde_json::json!({ "limits": { "7": { "reads_per_s": 12 } } });
    let limit = serde_json::from_value(limit).unwrap();
    meridian_client::policies(&world.cluster, Some(&limit)).await.unwrap();
    let options = Options { site: None, deadline: Duration::from_secs(5) };
    let bank = Client::first_contact(&world.cluster, member(7), options).unwrap();
    let rest = Vec::from_iter((1..=100).map(|id| transfer(id, 1, 2, 1).into()));
    for answer in bank.stopped(rest).await.unwrap() {
        assert_eq!(Reply::from(answer.unwrap()), Reply::BatchStopped);
    }
}
