//! Scripts about the members' calls that execution checks for the gateway. Each makes several, because the simulated
//! index cannot rule every new ID out, and such a call is not offered.

use ledger::{Deadline, FollowUp, PaymentStep, ReturnId, StepKey, TransferId};
use service::{Call, Caller, PaymentCall, Reply};

use super::payments::{begin, begin_payments_and_quiesce, first_step, reply};
use super::scripts;
use crate::clock::{ms, us};
use crate::failure::check;
use crate::nodes::*;
use crate::payment_workload::{owner, party};
use crate::stages::Stage;
use crate::world::World;

scripts![
    offers_take_one_turn_of_the_gateway,
    offers_of_a_stranger_are_forbidden,
    offers_that_are_repeated_log_nothing,
];

const CALLS: usize = 12;

fn member(number: u64) -> Caller {
    Caller::Member(owner(party(number)))
}

fn new_step(world: &mut World, seconds: u32) -> PaymentStep {
    first_step(world, 0, &[(1, 1)], Deadline::default(), seconds)
}

fn return_of(id: TransferId) -> PaymentCall {
    let amount = 1.try_into().expect("1 is an amount");
    PaymentCall::FollowUp(id, FollowUp::Return(ReturnId([1; 16]), amount, Default::default()))
}

/// Each further turn would be two more hops between threads.
fn offers_take_one_turn_of_the_gateway(world: &mut World) {
    begin_payments_and_quiesce(world);
    for kind in ["transfer", "hold", "post", "return"] {
        let mut calls = Vec::new();
        for _ in 0..CALLS {
            calls.push(if kind == "post" {
                let id = begin(world, 0, &[(1, 1)], 9);
                let post = PaymentCall::FollowUp(id, FollowUp::Post(None));
                (member(1), post, StepKey { id, number: StepKey::ENDING })
            } else if kind == "return" {
                let id = begin(world, 0, &[(1, 1)], 9);
                let post = PaymentCall::FollowUp(id, FollowUp::Post(None));
                let sent = world.call(A1.id(), member(1), post.into());
                reply(world, sent);
                (member(1), return_of(id), StepKey { id, number: *StepKey::RETURNS.start() })
            } else {
                let step = new_step(world, if kind == "hold" { 9 } else { 0 });
                (member(0), PaymentCall::Begin(step), step.key())
            });
        }
        world.run(ms(100));
        world.hang(A1, Stage::Gateway, ms(5));
        let sent = calls.iter().map(|&(caller, call, _)| world.call(A1.id(), caller, call.into()));
        let sent = Vec::from_iter(sent);
        while !world.machine(A1.id()).process.iter().all(|it| it.calls.contains_key(&sent[0])) {
            world.run(us(1));
        }
        world.hang(A1, Stage::Gateway, ms(90));
        world.run(ms(85));
        let is_decided = |key: StepKey| {
            let home =
                world.node(A1.id()).and_then(|it| it.executor(world.setup.placement.of_id(key.id)));
            home.is_some_and(|it| it.partition().recent_step(key).is_some())
        };
        check!(calls.iter().any(|it| is_decided(it.2)), "each {kind} has needed a second turn");
        sent.into_iter().for_each(|call| drop(reply(world, call)));
    }
}

fn offers_of_a_stranger_are_forbidden(world: &mut World) {
    begin_payments_and_quiesce(world);
    world.require("two members take part", member(0) != member(1));
    for _ in 0..CALLS {
        let post = PaymentCall::FollowUp(begin(world, 0, &[(1, 1)], 9), FollowUp::Post(None));
        let [transfer, hold] = [0, 9].map(|seconds| PaymentCall::Begin(new_step(world, seconds)));
        let give_back = return_of(begin(world, 0, &[(1, 1)], 0));
        world.run(ms(20));
        for (caller, call) in
            [(member(1), transfer), (member(1), hold), (member(0), post), (member(0), give_back)]
        {
            let sent = world.call(A1.id(), caller, call.into());
            let told = reply(world, sent);
            check!(told == Reply::Forbidden, "{call:?} of {caller:?} gets {told:?}");
        }
    }
}

/// The archive's index lacks the newest decisions, so only the dedup window shows them.
fn offers_that_are_repeated_log_nothing(world: &mut World) {
    begin_payments_and_quiesce(world);
    let logged = |world: &World| -> u64 {
        let partitions = world.setup.placement.all();
        partitions.map(|it| world.invariants.reference(it).logged_transfers).sum()
    };
    let before = logged(world);
    for _ in 0..CALLS {
        let call = Call::from(PaymentCall::Begin(new_step(world, 0)));
        for _ in 0..2 {
            let sent = world.call(A1.id(), member(0), call.clone());
            reply(world, sent);
            world.run(us(200));
        }
    }
    world.await_quiet();
    let count = logged(world) - before;
    check!(count == CALLS as u64, "{CALLS} transfers were logged {count} times");
}
