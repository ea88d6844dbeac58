//! Scripts for chains, in which a transfer stays undecided because a smaller credit later in the
//! same chain has taken the room in its account.

use ledger::DeclineReason::{InsufficientFunds, Overflow};
use ledger::Outcome::{self, Declined, Settled};
use ledger::{AccountId, Transfer};
use node::{CallId, Message};
use service::{Call, Caller, Chain, Reply};

use super::scripts;
use crate::failure::check;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    chain_does_not_go_on_after_an_undecided_transfer,
    chain_is_not_sent_again_whole,
    late_copy_of_a_chain_overtakes_nothing,
];

/// The balance of an account that has room for 100 more.
const NEARLY_FULL: i64 = i64::MAX - 100;

/// If the second transfer went ahead of the first, it would take the first one's funds.
fn chain_does_not_go_on_after_an_undecided_transfer(world: &mut World) {
    let [payer, full, other] = open(world, [100, NEARLY_FULL, 0]);
    let chain = chain(world, payer, &[(full, 60), (other, 50), (full, 45), (other, 40)]);
    let call = send(world, B1, &chain);
    let unfunded = Declined(InsufficientFunds);
    expect_outcomes(world, call, &[Settled, unfunded, unfunded, Settled]);
}

/// Whenever these are logged together, the later credits leave no room for the first.
fn chain_is_not_sent_again_whole(world: &mut World) {
    let [payer, full] = open(world, [1000, NEARLY_FULL]);
    let chain = chain(world, payer, &[60, 50, 30, 20, 5].map(|amount| (full, amount)));
    let call = send(world, B1, &chain);
    let overflow = Declined(Overflow);
    expect_outcomes(world, call, &[Settled, overflow, Settled, overflow, Settled]);
}

/// The first gateway's commands are delayed until a second gateway has had the first transfer
/// decided alone. The late copy then reaches the log with a first transfer that is no longer new.
fn late_copy_of_a_chain_overtakes_nothing(world: &mut World) {
    let [payer, full, other] = open(world, [100, NEARLY_FULL, 0]);
    let chain = chain(world, payer, &[(other, 10), (full, 60), (other, 50), (full, 45)]);
    let commands =
        |packet: &Envelope| packet.goes(B1, ALL) && matches!(packet.message, Message::Commands(..));
    let log = world.setup.placement.of_account(payer);
    world.require("b1 does not lead the payer's log", world.leader(log) != Some(B1.id()));
    world.hold(commands);
    let late = send(world, B1, &chain);
    world.wait(20..=30);
    let first = world.call(A1.id(), Caller::Operator, Call::Transfer(chain[0]));
    world.reach("the first transfer is decided", |world| world.is_answered(first));
    world.release(commands);
    world.wait(0..=3);
    let second = send(world, A2, &chain);
    let unfunded = Declined(InsufficientFunds);
    for call in [late, second] {
        expect_outcomes(world, call, &[Settled, Settled, unfunded, unfunded]);
    }
}

/// Stops the load, and opens accounts with these balances.
fn open<const N: usize>(world: &mut World, balances: [i64; N]) -> [AccountId; N] {
    world.quiesce();
    let openings = balances.map(|balance| world.clients.workload.script_opening(balance));
    let call = world.call(A1.id(), Caller::Operator, Call::open_accounts(openings.into()));
    world.reach("the accounts are open", |world| {
        matches!(world.clients.reply(call), Some(Reply::Opened(_)))
    });
    openings.map(|opening| opening.account)
}

fn chain(world: &mut World, payer: AccountId, credits: &[(AccountId, u64)]) -> Vec<Transfer> {
    let workload = &mut world.clients.workload;
    credits.iter().map(|&(credit, units)| workload.script_transfer(payer, credit, units)).collect()
}

fn send(world: &mut World, gateway: Nodes, chain: &[Transfer]) -> CallId {
    let chain = Chain::new(chain.into()).expect("the transfers form a chain");
    world.call(gateway.id(), Caller::Operator, Call::Chain(chain))
}

/// The one call must give every outcome, without a `retry`.
fn expect_outcomes(world: &mut World, first: CallId, expected: &[Outcome]) {
    world.expect("the chain is answered", |world| world.clients.reply(first).is_some());
    for (call, expected) in (first.0..).zip(expected) {
        let reply = world.clients.reply(CallId(call));
        check!(
            matches!(reply, Some(Reply::Decided { outcome, .. }) if outcome == expected),
            "transfer {} of the chain is answered {reply:?}, and not {expected:?}",
            call - first.0
        );
    }
}
