//! Scripts for chains. In some a transfer stays undecided, because a smaller credit later in the same
//! chain has taken the room in its account. In others each transfer spends what the last brought in.

use ledger::DeclineReason::{InsufficientFunds, Overflow};
use ledger::Outcome::{self, Declined, Settled};
use ledger::{AccountId, Transfer};
use node::CallId;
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
    chain_across_accounts_is_decided_in_one_epoch,
    chain_across_accounts_goes_on_after_its_decided_start,
    chain_across_accounts_and_a_rival_never_spend_the_same_funds,
    chain_across_accounts_survives_a_power_loss_after_its_answer,
    chain_ends_before_another_members_account,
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
    let commands = |packet: &Envelope| packet.goes(B1, ALL) && packet.message.has_commands();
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

fn chain_across_accounts_is_decided_in_one_epoch(world: &mut World) {
    let chain = sweep(world);
    let call = send(world, B1, &chain);
    expect_outcomes(world, call, &[Settled; SWEEP_LEN]);
    let epochs = Vec::from_iter(chain.iter().map(|it| world.decision(it.id).map(|it| it.0)));
    check!(epochs.iter().all(|&it| it == epochs[0]), "the chain is decided in {epochs:?}");
}

/// Two gateways get the whole chain at once, after its start has been decided.
fn chain_across_accounts_goes_on_after_its_decided_start(world: &mut World) {
    let chain = sweep(world);
    let start = send(world, A1, &chain[..2]);
    world.wait(0..=8);
    let copies = [send(world, B1, &chain), send(world, A2, &chain)];
    expect_outcomes(world, start, &[Settled; 2]);
    copies.into_iter().for_each(|call| expect_outcomes(world, call, &[Settled; SWEEP_LEN]));
}

/// One gateway logs both in the same poll, so they usually share an epoch. Either may get the funds.
fn chain_across_accounts_and_a_rival_never_spend_the_same_funds(world: &mut World) {
    let [first, contested, last] = open(world, [10, 100, 0]);
    let chain =
        [chain(world, first, &[(contested, 10)]), self::chain(world, contested, &[(last, 110)])];
    let rival = world.clients.workload.script_transfer(contested, first, 100);
    let call = send(world, B1, &chain.concat());
    let calls = [CallId(call.0 + 1), world.call(B1.id(), Caller::Operator, Call::Transfer(rival))];
    let outcome = |world: &World, call| match world.clients.reply(call) {
        Some(&Reply::Decided { outcome, .. }) => Some(outcome),
        _ => None,
    };
    world.expect("both are decided", |world| calls.iter().all(|&it| outcome(world, it).is_some()));
    let outcomes = calls.map(|call| outcome(world, call));
    let is_one_each =
        [Settled, Declined(InsufficientFunds)].iter().all(|&it| outcomes.contains(&Some(it)));
    check!(is_one_each, "the chain and its rival end as {outcomes:?}");
}

/// The answer comes from the second pass, before any partition has posted a debit.
fn chain_across_accounts_survives_a_power_loss_after_its_answer(world: &mut World) {
    let chain = sweep(world);
    let call = send(world, B1, &chain);
    expect_outcomes(world, call, &[Settled; SWEEP_LEN]);
    world.crash(ALL);
    world.start(ALL);
    world.quiesce();
    let last = chain[SWEEP_LEN - 1];
    let spending = self::chain(world, last.credit, &[(last.debit, 100)]);
    let call = send(world, A1, &[chain, spending].concat());
    expect_outcomes(world, call, &[Settled; SWEEP_LEN + 1]);
}

fn chain_ends_before_another_members_account(world: &mut World) {
    let chain = sweep(world);
    let owner = |world: &World, it: &Transfer| {
        let partition = world.setup.placement.of_account(it.debit);
        world.invariants.reference(partition).ledger().account(it.debit).map(|it| it.member)
    };
    let member = owner(world, &chain[0]).expect("the account is open");
    world.require("two members own the accounts", owner(world, &chain[1]) != Some(member));
    let call = Call::Chain(Chain::new(chain.clone()).expect("the transfers form a chain"));
    let call = world.call(B1.id(), Caller::Member(member), call);
    expect_outcomes(world, call, &[Settled]);
    world.quiesce();
    let is_decided = chain[1..].iter().any(|it| world.decision(it.id).is_some());
    check!(!is_decided, "a member has debited another's account");
}

const SWEEP_LEN: usize = 5;

/// Opens accounts, and returns transfers that pass the first one's 100 on through all of them.
fn sweep(world: &mut World) -> Vec<Transfer> {
    let accounts: [_; SWEEP_LEN + 1] = open(world, [100, 0, 0, 0, 0, 0]);
    let workload = &mut world.clients.workload;
    accounts.array_windows().map(|&[from, to]| workload.script_transfer(from, to, 100)).collect()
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
