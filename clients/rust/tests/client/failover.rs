use std::pin::Pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use meridian_client::{
    BalanceAnswer, Batch, CallError, Client, Endpoint, Options, TransferAnswer, status,
};
use model::DeclineReason;
use service::{Call, Caller, Mode, Reply, RetryReason};

use crate::fake::{Behaviour, FakeNode, TIME, World, account, member, opening, transfer, until};
use crate::{client, stop_the_clock};

fn received(nodes: &[FakeNode]) -> usize {
    nodes.iter().map(FakeNode::received).sum()
}

fn behave(nodes: &[FakeNode], behaviour: Behaviour) {
    nodes.iter().for_each(|node| node.behave(behaviour));
}

#[tokio::test]
async fn each_of_many_calls_at_once_gets_its_own_answer() {
    let world = World::start();
    let bank = client(&world, member(7));
    let affordable = |id: u128| id.is_multiple_of(5);
    let calls = (0..5_000)
        .map(|id| bank.transfer(transfer(id, 1, 2, if affordable(id) { 1 } else { 5_000 })));
    for (id, answer) in (0..).zip(join_all(calls).await) {
        match answer.unwrap() {
            TransferAnswer::Settled { .. } => assert!(affordable(id)),
            TransferAnswer::Declined { reason: DeclineReason::InsufficientFunds, .. } => {
                assert!(!affordable(id))
            }
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(bank.transfer(transfer(0, 1, 3, 1)).await.unwrap(), TransferAnswer::Conflict);
    assert_eq!(bank.transfer(transfer(9_999, 2, 1, 1)).await.unwrap(), TransferAnswer::Forbidden);
    assert_eq!(bank.balance(account(404)).await.unwrap(), BalanceAnswer::UnknownAccount);
    let emptied = world.book.lock().unwrap().accounts[&account(1)];
    assert_eq!(
        (bank.balance(account(1)).await.unwrap(), emptied.balance.0),
        (BalanceAnswer::Account(emptied.into()), 0)
    );
}

#[tokio::test]
async fn a_long_ordered_batch_keeps_its_order_through_lost_replies_and_a_refusing_site() {
    let world = World::start();
    behave(&world.nodes, Behaviour::LoseReplies);
    let bank = client(&world, member(7));
    // Only the last transfer fits in what the first 999 leave, and only if they come first.
    let amount = |id| if (999..2_499).contains(&id) { 2 } else { 1 };
    let transfers = (0..2_500).map(|id| transfer(id, 1, 2, amount(id))).collect();
    let batch = Batch { transfers, ordered: true };
    let (answers, ()) = tokio::join!(bank.transfer_batch(&batch), async {
        until(async || received(&world.nodes) > 1).await;
        behave(&world.nodes[..3], Behaviour::Refuse(RetryReason::NoQuorum));
        behave(&world.nodes[3..], Behaviour::Serve);
    });
    for (id, answer) in (0..).zip(answers.unwrap()) {
        assert_eq!(
            matches!(answer.unwrap(), TransferAnswer::Settled { .. }),
            amount(id) == 1,
            "{id}"
        );
    }
    assert_eq!(world.balance(2), 1_000);
}

#[tokio::test]
async fn a_transfer_whose_reply_is_lost_moves_money_once() {
    let world = World::start();
    behave(&world.nodes, Behaviour::LoseReplies);
    let bank = client(&world, member(7));
    let answer = tokio::spawn(async move { bank.transfer(transfer(1, 1, 2, 300)).await });
    until(async || world.balance(2) > 0).await;
    behave(&world.nodes[3..], Behaviour::Serve);
    assert_eq!(
        answer.await.unwrap().unwrap(),
        TransferAnswer::Settled { time: TIME, replayed: true }
    );
    assert_eq!(world.balance(2), 300);
}

#[tokio::test]
async fn forbidden_is_not_final_while_an_earlier_attempt_can_settle() {
    let world = World::start();
    let bank = client(&world, member(7));
    let [single, batched, foreign] =
        [(1, 50), (2, 50), (3, 2)].map(|(id, debit)| transfer(id, debit, 3, 5));
    let batch = Batch { transfers: vec![batched, foreign], ordered: false };
    behave(&world.nodes, Behaviour::Hold);
    let (answer, answers, ()) =
        tokio::join!(bank.transfer(single), bank.transfer_batch(&batch), async {
            until(async || received(&world.nodes[..3]) >= 3 && received(&world.nodes[3..]) >= 3)
                .await;
            tokio::time::sleep(Duration::from_millis(1_100)).await; // Every first attempt times out.
            behave(&world.nodes[3..], Behaviour::Serve);
        });
    assert!(matches!(answer, Err(CallError::NoAnswer(_))), "{answer:?}");
    let answers = answers.unwrap();
    assert!(matches!(answers[..], [Err(_), Ok(TransferAnswer::Forbidden)]), "{answers:?}");
    assert!(bank.transfer(single).await.is_err(), "the first attempt is as unanswered as before");

    let opened = Call::open_accounts(vec![opening(50, 7, 100)]);
    let options = Options { site: Some(config::Site::B), ..Options::default() };
    Client::first_contact(&world.cluster, Caller::Operator, options)
        .unwrap()
        .call(opened)
        .await
        .unwrap();
    behave(&world.nodes[..3], Behaviour::Serve);
    assert!(matches!(bank.transfer(single).await, Ok(TransferAnswer::Settled { .. })));
}

#[tokio::test]
async fn an_ordered_batch_stops_at_a_transfer_that_can_still_settle() {
    let world = World::start();
    behave(&world.nodes[..3], Behaviour::Refuse(RetryReason::OutcomeUnknown));
    let bank = client(&world, member(7));
    // Account 50 is not open yet.
    let transfers = vec![transfer(1, 50, 2, 5), transfer(2, 1, 2, 5)];
    let answers = bank.transfer_batch(&Batch { transfers, ordered: true }).await.unwrap();
    assert!(matches!(answers[..], [Err(_), Err(_)]), "{answers:?}");
    assert_eq!(world.balance(2), 0);
}

/// The clock moves only once, so a second wait would end only when the clock restarts.
#[tokio::test(start_paused = true)]
async fn payments_wait_only_once_for_a_site_that_has_gone_silent() {
    let _clock = stop_the_clock();
    let world = World::start();
    let bank = client(&world, member(7));
    assert!(bank.transfer(transfer(1, 1, 2, 5)).await.is_ok());
    let _paused: Vec<_> = world.nodes[3..].iter().map(FakeNode::pause).collect();
    let (began, wait) = (tokio::time::Instant::now(), Duration::from_millis(130));
    let mut held = Box::pin(bank.transfer(transfer(2, 1, 2, 5)));
    assert!(held.as_mut().now_or_never().is_none());
    tokio::time::advance(wait).await;
    assert!(held.await.is_ok());
    assert!(bank.transfer(transfer(3, 1, 2, 5)).await.is_ok());
    assert_eq!((began.elapsed(), world.balance(2)), (wait, 15));
}

/// Runs a call until a node has its attempt, and returns it before it has read the answer.
pub async fn sent<F: Future>(world: &World, call: F) -> Pin<Box<F>> {
    let (mut call, before) = (Box::pin(call), received(&world.nodes));
    while received(&world.nodes) == before {
        assert!(call.as_mut().now_or_never().is_none());
        tokio::task::yield_now().await;
    }
    call
}

#[tokio::test(start_paused = true)]
async fn forbidden_is_final_unless_a_call_was_dropped_before_its_answer() {
    let _clock = stop_the_clock();
    let world = World::start();
    let (bank, payment) = (client(&world, member(7)), transfer(1, 50, 3, 5));
    assert_eq!(bank.transfer(payment).await.unwrap(), TransferAnswer::DebitNotOpen);
    drop(sent(&world, bank.transfer(payment)).await);
    assert!(matches!(bank.transfer(payment).await, Err(CallError::NoAnswer(_))));
}

#[tokio::test(start_paused = true)]
async fn forbidden_is_not_final_while_another_call_with_its_id_waits() {
    let _clock = stop_the_clock();
    let world = World::start();
    let (bank, payment) = (client(&world, member(7)), transfer(1, 50, 3, 5));
    assert_eq!(bank.transfer(payment).await.unwrap(), TransferAnswer::DebitNotOpen);
    let waiting = sent(&world, bank.transfer(payment)).await;
    assert!(matches!(bank.transfer(payment).await, Err(CallError::NoAnswer(_))));
    assert_eq!(waiting.await.unwrap(), TransferAnswer::DebitNotOpen);
}

#[tokio::test(start_paused = true)]
async fn forbidden_is_not_final_while_an_attempt_from_another_account_can_settle() {
    let _clock = stop_the_clock();
    let world = World::start();
    let (bank, foreign) = (client(&world, member(7)), transfer(1, 2, 3, 5));
    assert_eq!(bank.transfer(foreign).await.unwrap(), TransferAnswer::Forbidden);
    drop(sent(&world, bank.transfer(transfer(1, 50, 3, 5))).await);
    assert!(matches!(bank.transfer(foreign).await, Err(CallError::NoAnswer(_))));
}

#[tokio::test]
async fn it_leaves_a_site_that_refuses_and_comes_back_later() {
    let world = World::start();
    let bank = client(&world, member(7));
    behave(&world.nodes[..3], Behaviour::Refuse(RetryReason::OtherSiteServes));
    assert!(matches!(bank.balance(account(1)).await, Ok(BalanceAnswer::Account(_))));

    behave(&world.nodes[..3], Behaviour::Serve);
    let before = received(&world.nodes[..3]);
    until(async || {
        bank.balance(account(1)).await.is_ok() && received(&world.nodes[..3]) > before + 10
    })
    .await;
}

/// A node that is cut off from its peers may not have heard that its own site now serves alone.
#[tokio::test]
async fn a_node_that_wrongly_points_to_the_other_site_does_not_hide_its_own() {
    for serving in 0..6 {
        let world = World::start();
        behave(&world.nodes, Behaviour::Refuse(RetryReason::OtherSiteServes));
        behave(&world.nodes[serving..=serving], Behaviour::Serve);
        let answer = client(&world, member(7)).balance(account(1)).await;
        assert!(
            matches!(answer, Ok(BalanceAnswer::Account(_))),
            "node {serving} serves: {answer:?}"
        );
    }
}

#[tokio::test]
async fn a_call_in_flight_survives_the_death_of_all_nodes_but_one() {
    let mut world = World::start();
    behave(&world.nodes[..5], Behaviour::Hold);
    let bank = client(&world, member(7));
    let (answer, ()) = tokio::join!(bank.transfer(transfer(1, 1, 2, 600)), async {
        until(async || received(&world.nodes) > 0).await;
        world.nodes[..5].iter_mut().for_each(FakeNode::kill);
    });
    assert!(matches!(answer, Ok(TransferAnswer::Settled { .. })));
    assert_eq!(world.balance(2), 600);
}

/// An opening waits for a slow node for longer than the deadline, so it can succeed only if the
/// client detects that the node has gone silent.
#[tokio::test]
async fn it_leaves_a_paused_site_and_returns_when_that_wakes() {
    let world = World::start();
    let operator = client(&world, Caller::Operator);
    operator.balance(account(1)).await.unwrap();
    let pauses: Vec<_> = world.nodes[..3].iter().map(FakeNode::pause).collect();
    assert!(matches!(
        operator.call(Call::open_accounts(vec![opening(50, 7, 0)])).await,
        Ok(Reply::Opened(_))
    ));

    drop(pauses);
    let before = received(&world.nodes[..3]);
    until(async || {
        operator.balance(account(1)).await.is_ok() && received(&world.nodes[..3]) > before + 10
    })
    .await;
}

#[tokio::test]
async fn it_leaves_a_node_that_answers_pings_and_nothing_else() {
    let world = World::start();
    behave(&world.nodes[..3], Behaviour::Hold);
    assert!(client(&world, member(7)).balance(account(1)).await.is_ok());
}

#[tokio::test]
async fn past_the_deadline_it_says_that_the_outcome_is_unknown() {
    let world = World::start();
    behave(&world.nodes, Behaviour::LoseReplies);
    let options = Options { site: None, deadline: Duration::from_millis(300) };
    let bank = Client::first_contact(&world.cluster, member(7), options).unwrap();
    let error = bank.transfer(transfer(1, 1, 2, 600)).await.unwrap_err();
    assert!(error.to_string().contains("the outcome is unknown"), "{error}");
}

#[tokio::test]
async fn another_clusters_certificates_get_a_clear_error() {
    let (ours, theirs) = (World::start(), World::start());
    let (mut wrong_authority, mut wrong_caller) = (ours.cluster.clone(), ours.cluster.clone());
    wrong_authority.ca = theirs.cluster.ca.clone();
    wrong_caller.operator = theirs.cluster.operator.clone();
    for cluster in [wrong_authority, wrong_caller] {
        let endpoint = Endpoint::new(&cluster, &cluster.nodes[0], Caller::Operator).unwrap();
        let error = endpoint.connect().await.err().unwrap();
        assert!(error.to_string().contains("this cluster's"), "{error}");
    }
}

#[tokio::test]
async fn a_stream_survives_the_backlog_of_a_pause() {
    let world = World::start();
    let endpoint = Endpoint::new(&world.cluster, &world.cluster.nodes[0], member(7)).unwrap();
    let (calls, mut replies) = endpoint.connect().await.unwrap();
    let pause = world.nodes[0].pause();
    for tag in 0..10_000 {
        calls.send(tag, Call::Balance(account(1))).unwrap();
        // Lets each call leave in a frame of its own.
        tokio::task::yield_now().await;
    }
    drop(pause);
    let mut tags = Vec::new();
    while tags.len() < 10_000 {
        tags.extend(replies.next().await.unwrap().into_iter().map(|(tag, _)| tag));
    }
    tags.sort();
    assert!(tags.into_iter().eq(0..10_000));
}

#[tokio::test]
async fn status_is_the_best_informed_view_and_waits_for_no_paused_node() {
    let world = World::start();
    behave(&world.nodes[..5], Behaviour::Refuse(RetryReason::NoQuorum));
    let _pause = world.nodes[0].pause();
    let view = async || status(&world.cluster, Caller::Operator).await.unwrap();
    let best = view().await;
    assert_eq!((best.mode, best.seen_by.as_str()), (Mode::Normal, "b3"));

    let _pauses: Vec<_> = world.nodes[1..].iter().map(FakeNode::pause).collect();
    let none = view().await;
    assert_eq!((none.mode, none.nodes.len()), (Mode::Unavailable, 7));
    assert!(none.nodes.iter().all(|node| !node.up));
}

#[tokio::test]
async fn the_current_status_is_never_that_of_a_node_that_is_cut_off() {
    let world = World::start();
    behave(&world.nodes[..5], Behaviour::Refuse(RetryReason::NoQuorum));
    assert_eq!(client(&world, member(7)).current_status().await.unwrap().seen_by, "b3");
}

#[tokio::test]
async fn a_client_that_is_told_to_wait_does_so_and_does_not_spread_its_flood() {
    let world = World::start();
    behave(&world.nodes, Behaviour::Refuse(RetryReason::RateLimited));
    let options = Options { site: None, deadline: Duration::from_secs(1) };
    let bank = Client::first_contact(&world.cluster, member(7), options).unwrap();
    bank.transfer(transfer(1, 1, 2, 5)).await.unwrap_err();
    // On a slow machine a node may also be left for its silence, but five in a second cannot be.
    assert!(world.nodes.iter().any(|node| node.received() == 0));
    assert!(received(&world.nodes) <= 15, "{} attempts in a second", received(&world.nodes));
}
