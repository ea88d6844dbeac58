//! Tests of a gateway that runs one call at a time, in a cluster that responds only as a test says.

use std::num::NonZeroU16;

use ledger::{
    AccountReport, AdminAction, ArchiveOffset, Change, Command, Decision, DecisionNotice, Epoch,
    Leg, Outcome, OwnChange, PaymentStep, Placement, Timestamp, Transfer, TransferId,
};
use replication::NodeId;
use service::{Chain, MemberCall, MemberReply, OwnRefusal, PaymentCall};

use super::*;
use crate::Tuning;
use crate::outbox::Errand;

const LEADER: Route = Route::Leader { node: NodeId(1), term: 1 };

struct Fixture {
    gateway: Gateway,
    config: Config,
    outbox: Outbox,
}

/// Starts the calls whose turn it is, and declines their offers.
fn start(gateway: &mut Gateway, config: &Config, outbox: &mut Outbox) {
    gateway.start_waiting_calls(config, outbox);
    for offer in std::mem::take(&mut outbox.offers) {
        gateway.on_response(offer.origin, Response::OfferDeclined, outbox);
    }
}

/// The batches that execution would send to the leader for the gateway's errands.
fn batches(outbox: &mut Outbox) -> impl Iterator<Item = Vec<Command>> + use<> {
    let mut execution = crate::outbox::Outbox::new(outbox.me, 1, 1, outbox.now);
    outbox.hand_to(&mut execution);
    execution.send_batches();
    execution.effects.into_iter().filter_map(|effect| match effect {
        Effect::Send(_, crate::Message::Commands(_, commands, _)) => Some(commands),
        Effect::Send(_, crate::Message::PackedCommands(_, packed)) => Some(packed.unpack()),
        _ => None,
    })
}

impl Fixture {
    fn with_calls(count: u64, route: Route) -> Self {
        let me = NodeId(0);
        let placement = Placement { key: [0; 16], partitions: NonZeroU16::MIN };
        let tuning = Tuning { concurrency_min: 1, ..Tuning::default() };
        let (config, mut outbox) = (
            Config {
                me,
                ledger_id: 0,
                placement,
                continues: None,
                begins_with_two_person: false,
                awaited_followers: Vec::new(),
                tuning,
            },
            Outbox::for_tests(me),
        );
        outbox.view.routes[0] = route;
        let mut gateway = Gateway::new(&config, 1);
        for id in 0..count {
            let call = Call::Balance(1.try_into().unwrap());
            gateway.call(CallId(id), Caller::Operator, call, Round::default, &config, &mut outbox);
        }
        Self { gateway, config, outbox }
    }

    /// Runs until `end`, and returns the reasons given to the calls that were refused.
    fn run_until(&mut self, end: Time) -> Vec<RetryReason> {
        while self.outbox.now < end {
            start(&mut self.gateway, &self.config, &mut self.outbox);
            self.outbox.now += self.config.tuning.tick;
            self.gateway.tick(self.outbox.now, &self.config, &mut self.outbox);
        }
        let reason = |effect| {
            if let Effect::Reply(_, reply) = effect
                && let Reply::Retry(it) = *reply
            {
                Some(it)
            } else {
                None
            }
        };
        self.outbox.effects.drain(..).filter_map(reason).collect()
    }
}

#[test]
fn a_call_whose_turn_does_not_come_is_refused_long_before_its_deadline() {
    let mut fixture = Fixture::with_calls(10, LEADER);
    let Tuning { call_deadline, .. } = fixture.config.tuning;
    assert_eq!(fixture.run_until(call_deadline / 4), []);
    assert_eq!(fixture.run_until(call_deadline / 2), [RetryReason::Overloaded; 7]);
    assert_eq!(fixture.run_until(call_deadline), [RetryReason::OutcomeUnknown; 3]);
}

#[test]
fn a_logged_opening_that_is_given_up_has_an_unknown_outcome() {
    let mut fixture = Fixture::with_calls(0, LEADER);
    let Fixture { gateway, config, outbox } = &mut fixture;
    let (account, member) = (5.try_into().unwrap(), 7.try_into().unwrap());
    let opening = ledger::Opening::new(account, member, Default::default(), Default::default());
    let call = Call::open_accounts(vec![opening.unwrap()]);
    gateway.call(CallId(1), Caller::Operator, call, Round::default, config, outbox);
    start(gateway, config, outbox);
    outbox.view.routes[0] = Route::NoQuorum;
    gateway.leaders_changed(&[PartitionId(0)], outbox.now);
    assert_eq!(fixture.run_until(fixture.config.tuning.tick), [RetryReason::OutcomeUnknown]);
}

#[test]
#[should_panic(expected = "this node's memory is corrupt")]
fn a_call_whose_caller_has_changed_while_it_waited_does_not_go_on() {
    let Fixture { mut gateway, mut outbox, .. } = Fixture::with_calls(1, LEADER);
    let origin = gateway.calls.oldest();
    *gateway.calls.get(origin).unwrap().caller.corrupt() = Caller::Member(7.try_into().unwrap());
    gateway.on_response(origin, Response::Voters(Default::default()), &mut outbox);
}

#[test]
#[should_panic(expected = "this node's memory is corrupt")]
fn a_call_whose_flags_have_changed_while_it_waited_is_not_refused() {
    let Fixture { mut gateway, mut outbox, .. } = Fixture::with_calls(1, LEADER);
    let origin = gateway.calls.oldest();
    gateway.calls.get(origin).unwrap().logging.corrupt().has_logged ^= true;
    gateway.give_up(origin, RetryReason::Overloaded, &mut outbox);
}

/// It would ask for another page of the audit log.
#[test]
#[should_panic(expected = "this node's memory is corrupt")]
fn an_admin_call_whose_state_has_changed_while_it_waited_does_not_go_on() {
    let Fixture { config, mut outbox, .. } = Fixture::with_calls(0, LEADER);
    let mut task =
        Task::new(Call::Audit { after: 4, limit: 1 }, Caller::Operator, &config).unwrap();
    let Task::Admin(state) = &mut task else { panic!("it is another task") };
    *state.corrupt() = admin::AdminTask::audit(5, 1);
    task.start(CallRef(0), &mut outbox);
}

#[test]
fn a_caller_whose_queue_stands_is_refused_at_once_and_another_is_not() {
    let mut fixture = Fixture::with_calls(10, LEADER);
    let mut is_refused_after = |wait: Time, caller| {
        assert_eq!(fixture.run_until(wait), []);
        let Fixture { gateway, config, outbox } = &mut fixture;
        let call = Call::Balance(1.try_into().unwrap());
        gateway.call(CallId(99), caller, call, Round::default, config, outbox);
        let refusal = outbox.effects.pop();
        matches!(refusal, Some(Effect::Reply(_, it)) if *it == Reply::Retry(RetryReason::Overloaded))
    };
    let standing = Tuning::default().queue_standing();
    assert!(!is_refused_after(standing / 2, Caller::Operator));
    assert!(is_refused_after(standing, Caller::Operator));
    assert!(!is_refused_after(standing, Caller::Member(7.try_into().unwrap())));
}

#[test]
fn the_api_is_told_to_refuse_only_the_calls_of_a_full_queue_and_only_while_it_is_full() {
    let mut fixture = Fixture::with_calls(0, LEADER);
    let [flood, other] = [7, 8].map(|it: u64| Caller::Member(it.try_into().unwrap()));
    let (read, pay) = (Call::Balance(1.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
    for id in (0..10).map(CallId) {
        let Fixture { gateway, config, outbox } = &mut fixture;
        gateway.call(id, flood, read.clone(), Round::default, config, outbox);
    }
    let mut refused_after = |wait| {
        fixture.run_until(wait);
        let full = fixture.gateway.full_queues(&fixture.config, fixture.outbox.now);
        [(flood, &read), (flood, &pay), (other, &read)].map(|(who, call)| full.refuse(who, call))
    };
    let tuning = Tuning::default();
    assert_eq!(refused_after(tuning.queue_full() / 2), [false; 3]);
    assert_eq!(refused_after(tuning.queue_full()), [true, false, false]);
    assert_eq!(refused_after(tuning.call_deadline / 2), [false; 3]);
}

#[test]
fn a_member_whose_new_transfers_are_refused_still_has_its_posts_taken() {
    let mut fixture = Fixture::with_calls(0, LEADER);
    fixture.config.tuning.calls_max = 10;
    let (member, pay) = (Caller::Member(7.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
    let post = service::PaymentCall::FollowUp(ledger::TransferId(2), ledger::FollowUp::Post(None));
    let post = Call::from(post);
    let is_refused = |Fixture { gateway, config, outbox }: &mut Fixture, call: &Call| {
        gateway.call(CallId(0), member, call.clone(), Round::default, config, outbox);
        outbox.effects.pop().is_some()
    };
    (0..10).for_each(|_| assert!(!is_refused(&mut fixture, &pay)));
    fixture.run_until(fixture.config.tuning.queue_standing());
    let full = fixture.gateway.full_queues(&fixture.config, fixture.outbox.now);
    assert_eq!([&pay, &post].map(|call| full.refuse(member, call)), [true, false]);
    assert_eq!([&pay, &post].map(|call| is_refused(&mut fixture, call)), [true, false]);
}

#[test]
fn a_queue_becomes_full_although_the_nearest_replica_changes_on_every_tick() {
    let mut fixture = Fixture::with_calls(0, LEADER);
    let (member, pay) = (Caller::Member(7.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
    for id in (0..10).map(CallId) {
        let Fixture { gateway, config, outbox } = &mut fixture;
        gateway.call(id, member, pay.clone(), Round::default, config, outbox);
    }
    while fixture.outbox.now < fixture.config.tuning.queue_full() {
        fixture.run_until(fixture.outbox.now + fixture.config.tuning.tick);
        let Fixture { gateway, outbox, .. } = &mut fixture;
        outbox.errands.clear();
        gateway.nearest_changed(&[PartitionId(0)], outbox);
        assert_eq!(outbox.errands.len(), 2, "one call asks for its owner and its ID");
    }
    assert!(fixture.gateway.full_queues(&fixture.config, fixture.outbox.now).refuse(member, &pay));
}

#[test]
fn a_read_that_each_new_nearest_replica_restarts_still_awaits_a_barrier_and_ends_on_time() {
    let mut fixture = Fixture::with_calls(1, LEADER);
    let Tuning { tick, call_deadline, .. } = fixture.config.tuning;
    while fixture.outbox.now + tick < call_deadline {
        assert_eq!(fixture.run_until(fixture.outbox.now + tick), []);
        let Fixture { gateway, outbox, .. } = &mut fixture;
        gateway.nearest_changed(&[PartitionId(0)], outbox);
        let is_read = |it: &Errand| matches!(it, Errand::Read(..));
        assert!(outbox.errands.iter().all(is_read), "it has asked a replica that may be behind");
    }
    assert_eq!(fixture.run_until(call_deadline), [RetryReason::OutcomeUnknown]);
}

#[test]
fn a_long_queue_is_full_early_unless_it_moves_fast_enough() {
    for (concurrency_min, is_full) in [(400, true), (1_600, false)] {
        let mut fixture = Fixture::with_calls(0, LEADER);
        fixture.config.tuning.concurrency_min = concurrency_min;
        let (member, pay) = (Caller::Member(7.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
        for id in (0..2_000).map(CallId) {
            let Fixture { gateway, config, outbox } = &mut fixture;
            gateway.call(id, member, pay.clone(), Round::default, config, outbox);
        }
        let judged = fixture.config.tuning.queue_judged();
        let refuses = [judged / 2, judged].map(|wait| {
            fixture.run_until(wait);
            fixture.gateway.full_queues(&fixture.config, wait).refuse(member, &pay)
        });
        assert_eq!(refuses, [false, is_full]);
    }
}

#[test]
fn a_burst_is_refused_at_once_only_if_its_own_queue_has_just_been_full() {
    let [flood, other] = [7, 8].map(|it: u64| Caller::Member(it.try_into().unwrap()));
    let (pay, ms) = (Call::Transfer(transfer(1, 5)), Time::from_millis);
    let is_refused_after_burst = |fixture: &mut Fixture, member, wait| {
        for id in (0..1_000).map(CallId) {
            let Fixture { gateway, config, outbox } = fixture;
            gateway.call(id, member, pay.clone(), Round::default, config, outbox);
        }
        fixture.run_until(fixture.outbox.now + wait);
        fixture.gateway.full_queues(&fixture.config, fixture.outbox.now).refuse(member, &pay)
    };
    for (member, pause, expected) in [(flood, 100, true), (other, 100, false), (flood, 200, false)]
    {
        let mut fixture = Fixture::with_calls(0, LEADER);
        assert!(is_refused_after_burst(&mut fixture, flood, ms(20)));
        fixture.gateway.abandon(&Vec::from_iter((0..1_000).map(CallId)), &mut fixture.outbox);
        fixture.run_until(fixture.outbox.now + ms(pause));
        assert_eq!(is_refused_after_burst(&mut fixture, member, Time::ZERO), expected);
    }
}

/// The member sends 60,000 transfers a second, and 3,000 finish. The API hears of a full queue one tick late.
#[test]
fn in_a_lasting_overload_no_call_waits_for_the_queues_deadline() {
    let mut fixture = Fixture::with_calls(0, LEADER);
    fixture.config.tuning.concurrency_min = 90;
    let (member, pay) = (Caller::Member(7.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
    let (mut ids, mut is_refused) = ((0..).map(CallId), false);
    for tick in 0..500 {
        let Fixture { gateway, config, outbox } = &mut fixture;
        let is_full = gateway.full_queues(config, outbox.now).refuse(member, &pay);
        if !std::mem::replace(&mut is_refused, is_full) {
            for id in ids.by_ref().take(600) {
                gateway.call(id, member, pay.clone(), Round::default, config, outbox);
            }
        }
        start(gateway, config, outbox);
        (0..30).for_each(|_| {
            gateway.on_response(
                gateway.calls.oldest(),
                Response::Owner(Some(8.try_into().unwrap())),
                outbox,
            )
        });
        let late = fixture.run_until(fixture.outbox.now + fixture.config.tuning.tick);
        assert!(late.is_empty() || tick < 100, "{} late refusals in tick {tick}", late.len());
    }
}

/// Sends eight proposals of 2 MB, and returns the weight of each command that goes to the log.
fn weights_of_large_proposals() -> Vec<usize> {
    let mut fixture = Fixture::with_calls(0, LEADER);
    fixture.config.tuning = Tuning::default();
    let acts = std::sync::Arc::new((0..10_000).map(|it| format!("{it:190}")).collect());
    let call = Call::from(ledger::ProposalStep::Propose { acts, seconds: 1 });
    for id in (0..8).map(CallId) {
        let Fixture { gateway, config, outbox } = &mut fixture;
        gateway.call(id, Caller::Operator, call.clone(), Round::default, config, outbox);
    }
    fixture.run_until(fixture.config.tuning.tick);
    let mut cursor = fixture.gateway.calls.oldest();
    while let Some((origin, pending)) = fixture.gateway.calls.next_from(&mut cursor) {
        if matches!(pending.stage, Stage::Running { .. }) {
            fixture.hear(origin, Response::Voters(Default::default()));
        }
    }
    fixture.run_until(fixture.config.tuning.resend_after * 3);
    fixture.output().0.concat().iter().map(|it| it.weight()).collect()
}

#[test]
fn large_proposals_go_to_the_log_one_at_a_time_and_once_and_each_fills_an_entry() {
    let weights = weights_of_large_proposals();
    assert_eq!(weights.len(), 1);
    assert!(weights[0] >= Tuning::default().bounds.full_entry_weight);
}

#[test]
fn the_wait_for_a_leader_is_not_held_against_a_call() {
    let mut fixture = Fixture::with_calls(10, Route::Pending);
    let Tuning { call_deadline, .. } = fixture.config.tuning;
    assert_eq!(fixture.run_until(call_deadline / 2), []);
    fixture.outbox.view.routes[0] = LEADER;
    fixture.gateway.leaders_changed(&[PartitionId(0)], fixture.outbox.now);
    assert_eq!(fixture.run_until(call_deadline * 3 / 4), []);
}

/// Member 7's chain of the transfers with the IDs 1 to 4.
struct ChainFixture(Fixture);

const REPLAY: Reply =
    Reply::Decided { outcome: Outcome::Settled, time: Timestamp(0), replayed: true };

fn transfer(id: u128, amount: u64) -> Transfer {
    let [debit, credit] = [1, 2].map(|number: u64| number.try_into().unwrap());
    Transfer::new(TransferId(id), debit, credit, amount.try_into().unwrap()).unwrap()
}

fn owner() -> Response {
    Response::Owner(Some(7.try_into().unwrap()))
}

fn unused(id: u128) -> Response {
    Response::Unused(TransferId(id), ArchiveOffset(0))
}

fn stored(id: u128, amount: u64) -> Response {
    let decision =
        Decision { transfer: transfer(id, amount), outcome: Outcome::Settled, time: Timestamp(0) };
    Response::Decided(DecisionNotice { decision, origin: None })
}

impl ChainFixture {
    fn start() -> Self {
        Self::held_for(Round::default())
    }

    /// Its reply waits until this round is confirmed, as it does while a site serves alone.
    fn held_for(round: Round) -> Self {
        Self::of(4, round)
    }

    fn of(len: u128, round: Round) -> Self {
        let mut fixture = Fixture::with_calls(0, LEADER);
        let Fixture { gateway, config, outbox } = &mut fixture;
        let chain = Chain::new((1..=len).map(|id| transfer(id, 5)).collect()).unwrap();
        let member = Caller::Member(7.try_into().unwrap());
        gateway.call(CallId(0), member, Call::Chain(chain), || round, config, outbox);
        start(gateway, config, outbox);
        Self(fixture)
    }

    /// Returns the IDs that the responses cause to be logged, and whether each is chained.
    fn respond<const N: usize>(&mut self, responses: [Response; N]) -> Vec<(u128, bool)> {
        let Fixture { gateway, outbox, .. } = &mut self.0;
        for response in responses {
            gateway.on_response(gateway.calls.oldest(), response, outbox);
        }
        outbox.effects.clear();
        let commands = batches(outbox).flatten();
        let gist = |it: Command| {
            (it.payment().unwrap().widened().step.payment.id.0, matches!(it, Command::Chained(_)))
        };
        commands.map(gist).collect()
    }

    fn reply_at_deadline(self) -> Reply {
        let Fixture { mut gateway, config, mut outbox } = self.0;
        outbox.now += config.tuning.call_deadline;
        gateway.tick(outbox.now, &config, &mut outbox);
        let Some(Effect::Reply(_, reply)) = outbox.effects.pop() else { panic!("no reply") };
        reply.open()
    }
}

#[test]
fn a_chain_is_logged_once_every_id_is_looked_up_and_without_the_stored_outcomes() {
    let mut chain = ChainFixture::start();
    assert_eq!(chain.respond([unused(4), stored(1, 5), owner(), unused(2)]), []);
    assert_eq!(chain.respond([stored(3, 6)]), [(2, false), (4, true)]);
    let retry = Reply::Retry(RetryReason::OutcomeUnknown);
    let expected = vec![REPLAY, retry.clone(), Reply::Conflict, retry];
    assert_eq!(chain.reply_at_deadline(), Reply::Batch(expected));
}

#[test]
fn an_undecided_transfer_goes_alone_before_the_rest_of_its_chain() {
    let mut chain = ChainFixture::start();
    assert_eq!(chain.respond([owner(), unused(1), unused(2), unused(3), unused(4)]).len(), 4);
    let undecided = |id| Response::Undecided(TransferId(id), Epoch(9));
    assert_eq!(chain.respond([stored(1, 5), undecided(2), undecided(3), undecided(4)]), []);
    assert_eq!(chain.respond([unused(3), unused(2)]), [(2, false)]);
    assert_eq!(chain.respond([stored(2, 5), unused(4)]), [(3, false), (4, true)]);
}

#[test]
fn a_chain_whose_transfers_are_decided_only_alone_is_not_logged_again_for_each() {
    const LEN: u128 = 200;
    let (mut chain, mut logged) = (ChainFixture::of(LEN, Round::default()), 0);
    let look_up = |chain: &mut ChainFixture, first| {
        Vec::from_iter((first..=LEN).rev().flat_map(|id| chain.respond([unused(id)])))
    };
    chain.respond([owner()]);
    for id in 1..LEN {
        logged += look_up(&mut chain, id).len();
        chain.respond([Response::Undecided(TransferId(id), Epoch(id as u64))]);
        assert_eq!(chain.respond([unused(id)]), [(id, false)]);
        logged += chain.respond([stored(id, 5)]).len();
    }
    assert!(logged <= 10 * LEN as usize, "{logged} rows were logged");
}

#[test]
fn the_start_of_a_chain_goes_ahead_when_later_lookups_are_dropped() {
    let mut chain = ChainFixture::start();
    assert_eq!(chain.respond([owner(), unused(1), unused(2), unused(4)]), []);
    let Fixture { gateway, config, outbox } = &mut chain.0;
    outbox.now += config.tuning.resend_after;
    gateway.tick(outbox.now, config, outbox);
    assert_eq!(chain.respond([]), [(1, false), (2, true)]);
    assert_eq!(chain.respond([stored(1, 5), stored(2, 5), unused(3)]), [(3, false), (4, true)]);
}

#[test]
fn a_slow_transfer_is_logged_again_only_if_it_may_have_been_lost() {
    type News = fn(&mut Gateway, &mut Outbox);
    let cases: [(News, usize); 6] = [
        (|_, _| {}, 0),
        (|it, outbox| it.nearest_changed(&[PartitionId(0)], outbox), 0),
        (|it, _| it.note_lost(&[PartitionId(1)]), 0),
        (|it, _| it.note_lost(&[PartitionId(0)]), 4),
        (|it, outbox| it.leaders_changed(&[PartitionId(0)], outbox.now), 4),
        (|it, outbox| it.on_response(it.calls.oldest(), Response::Dropped, outbox), 4),
    ];
    for (case, (news, expected)) in cases.into_iter().enumerate() {
        let (mut chain, lookups) = (ChainFixture::start(), || [1, 2, 3, 4].map(unused));
        chain.respond([owner()]);
        assert_eq!(chain.respond(lookups()).len(), 4);
        let Fixture { gateway, config, outbox } = &mut chain.0;
        news(gateway, outbox);
        outbox.now += config.tuning.resend_after;
        gateway.tick(outbox.now, config, outbox);
        start(gateway, config, outbox);
        assert_eq!(chain.respond(lookups()).len(), expected, "case {case}");
    }
}

#[test]
fn a_chain_reveals_no_outcome_until_its_caller_is_permitted() {
    let mut chain = ChainFixture::start();
    assert_eq!(chain.respond([stored(1, 5), unused(2), unused(3), unused(4)]), []);
    assert_eq!(chain.reply_at_deadline(), Reply::Retry(RetryReason::OutcomeUnknown));
}

#[test]
fn a_partial_reply_that_would_wait_for_a_ping_is_given_up_at_the_deadline() {
    let mut chain = ChainFixture::held_for(Round(1));
    assert_eq!(chain.respond([owner(), stored(1, 5)]), []);
    assert_eq!(chain.reply_at_deadline(), Reply::Retry(RetryReason::OutcomeUnknown));
}

/// Clients take any other reason to mean that the attempt can no longer settle.
#[test]
fn a_transfer_that_was_logged_before_its_route_was_lost_has_an_unknown_outcome() {
    let reply_after = |mut chain: ChainFixture, route| {
        let Fixture { gateway, config, outbox } = &mut chain.0;
        outbox.view.routes[0] = route;
        gateway.leaders_changed(&[PartitionId(0)], outbox.now);
        start(gateway, config, outbox);
        let Some(Effect::Reply(_, reply)) = outbox.effects.pop() else { panic!("no reply") };
        reply.open()
    };
    for (route, reason) in [
        (Route::NoQuorum, RetryReason::NoQuorum),
        (Route::OtherSiteServes, RetryReason::OtherSiteServes),
    ] {
        assert_eq!(reply_after(ChainFixture::start(), route), Reply::Retry(reason));
        let mut chain = ChainFixture::start();
        assert_eq!(chain.respond([owner(), unused(1), unused(2), unused(3), unused(4)]).len(), 4);
        assert_eq!(reply_after(chain, route), Reply::Retry(RetryReason::OutcomeUnknown));
    }
}

#[test]
fn an_offer_has_an_unknown_outcome_unless_it_has_been_declined() {
    for (is_declined, reason) in
        [(false, RetryReason::OutcomeUnknown), (true, RetryReason::NoQuorum)]
    {
        let mut fixture = Fixture::usual();
        let Fixture { gateway, config, outbox } = &mut fixture;
        let (member, pay) = (Caller::Member(7.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
        gateway.call(CallId(0), member, pay, Round::default, config, outbox);
        gateway.start_waiting_calls(config, outbox);
        if is_declined {
            gateway.on_response(outbox.offers[0].origin, Response::OfferDeclined, outbox);
        }
        outbox.view.routes[0] = Route::NoQuorum;
        gateway.leaders_changed(&[PartitionId(0)], outbox.now);
        gateway.start_waiting_calls(config, outbox);
        assert_eq!(fixture.output().1, [Reply::Retry(reason)]);
    }
}

#[test]
fn a_slow_offer_is_logged_by_the_ordinary_steps_only_if_it_has_been_declined() {
    for is_declined in [false, true] {
        let mut fixture = Fixture::usual();
        let Fixture { gateway, config, outbox } = &mut fixture;
        let (member, pay) = (Caller::Member(7.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
        gateway.call(CallId(0), member, pay, Round::default, config, outbox);
        gateway.start_waiting_calls(config, outbox);
        let origin = outbox.offers.pop().unwrap().origin;
        fixture.run_until(fixture.config.tuning.resend_after);
        let responses = is_declined.then_some(Response::OfferDeclined).into_iter();
        responses.chain([owner(), unused(1)]).for_each(|it| fixture.hear(origin, it));
        assert_eq!(fixture.output().0.len(), usize::from(is_declined));
    }
}

#[test]
fn a_live_feed_is_not_served_from_a_replica_that_has_just_ceased_to_answer_here() {
    for is_local in [true, false] {
        let Fixture { gateway, config, outbox } = &mut Fixture::usual();
        let (member, partition) = (7.try_into().unwrap(), PartitionId(0));
        outbox.view.is_local[0] = is_local;
        gateway.nearest_changed(&[partition], outbox);
        let end = (member, ledger::FeedCursor::default(), ArchiveOffset(0));
        gateway.live_feeds.take(partition, ledger::FeedNews::Followed(end.into()));

        let query = service::FeedQuery { member, after: Default::default(), limit: 9 };
        let (caller, call) = (Caller::Member(member), Call::LiveFeed(query, Default::default()));
        gateway.call(CallId(0), caller, call, Round::default, config, outbox);
        gateway.start_waiting_calls(config, outbox);
        assert_eq!(outbox.errands.is_empty(), is_local, "a replica is asked");
    }
}

/// The API refuses these first, so no client's test reaches the gateway's own check.
#[test]
fn the_gateway_itself_refuses_a_member_the_calls_that_are_for_operators() {
    let config = Fixture::with_calls(0, LEADER).config;
    let admin = |action| Call::AdminOp(ledger::AdminOp::new(TransferId(1), action).into());
    let account = 1.try_into().unwrap();
    let owner = 7.try_into().unwrap();
    let opening = ledger::Opening::new(account, owner, ledger::Balance(9), Default::default());
    for call in [
        Call::open_accounts(vec![opening.unwrap()]),
        admin(ledger::AdminAction::CutOff),
        admin(ledger::AdminAction::Change(ledger::Change::Block(account))),
        Call::Audit { after: 0, limit: 1 },
    ] {
        let refusal = |caller| Task::new(call.clone(), caller, &config).err();
        assert_eq!(refusal(Caller::Member(owner)), Some(Reply::Forbidden), "{call:?}");
        assert_eq!(refusal(Caller::Operator), None, "{call:?}");
    }
}

impl Fixture {
    /// With the usual tuning.
    fn usual() -> Self {
        let mut fixture = Self::with_calls(0, LEADER);
        fixture.config.tuning = Tuning::default();
        fixture
    }

    /// Starts a call, and returns its name.
    fn begin(&mut self, caller: Caller, call: Call) -> CallRef {
        let Self { gateway, config, outbox } = self;
        gateway.call(CallId(0), caller, call, Round::default, config, outbox);
        let mut cursor = gateway.calls.oldest();
        let newest = std::iter::from_fn(|| Some(gateway.calls.next_from(&mut cursor)?.0)).last();
        start(gateway, config, outbox);
        newest.expect("the call is pending")
    }

    fn hear(&mut self, origin: CallRef, response: Response) {
        self.gateway.on_response(origin, response, &mut self.outbox);
    }

    /// The batches that have been logged since the last call, without their barriers, and the replies.
    fn output(&mut self) -> (Vec<Vec<Command>>, Vec<Reply>) {
        let mut batches = Vec::from_iter(batches(&mut self.outbox));
        batches.iter_mut().for_each(|batch| batch.retain(|it| !matches!(it, Command::Barrier(_))));
        batches.retain(|batch| !batch.is_empty());
        let replies = self.outbox.effects.drain(..).filter_map(|effect| match effect {
            Effect::Reply(_, reply) => Some(reply.open()),
            _ => None,
        });
        (batches, replies.collect())
    }

    /// Starts a call, gives it these responses, and ends it. Returns whether it was logged. If not, it
    /// must have been told that the disks are full.
    fn is_logged(&mut self, caller: Caller, call: Call, responses: Vec<Response>) -> bool {
        let origin = self.begin(caller, call);
        responses.into_iter().for_each(|it| self.hear(origin, it));
        let (batches, replies) = self.output();
        assert_eq!(batches.is_empty(), replies == [Reply::Retry(RetryReason::DiskFull)]);
        self.gateway.abandon(&[CallId(0)], &mut self.outbox);
        self.outbox.effects.clear();
        !batches.is_empty()
    }
}

fn own_call(call: MemberCall) -> (Caller, Call) {
    let member = 7.try_into().unwrap();
    (Caller::Member(member), Call::Member(member, call.into()))
}

#[test]
fn full_disks_take_a_members_block_and_its_replays_but_no_new_unblock_or_account() {
    let mut fixture = Fixture::usual();
    fixture.outbox.view.is_out_of_space = true;
    let id = 1.try_into().unwrap();
    let at_revision = |block_revision| {
        let (member, status) = (7.try_into().unwrap(), ledger::AccountStatus::Open);
        let (balance, limit) = Default::default();
        let account = ledger::Account { id, member, balance, limit, status };
        vec![Response::Account(id, Some(AccountReport { account, held: 0, block_revision }))]
    };
    let unknown = |account| vec![Response::FirstUnknown(PartitionId(0), account)];
    for (call, responses, expected) in [
        (MemberCall::Block(id, Some(0)), Vec::new(), true),
        (MemberCall::Unblock(id, 1), at_revision(0), false),
        (MemberCall::Unblock(id, 1), at_revision(1), false),
        (MemberCall::Unblock(id, 1), at_revision(2), true),
        (MemberCall::Open(id), unknown(Some(id)), false),
        (MemberCall::Open(id), unknown(None), true),
    ] {
        let (caller, call) = own_call(call);
        assert_eq!(fixture.is_logged(caller, call.clone(), responses), expected, "{call:?}");
    }
}

#[test]
fn full_disks_ration_the_operators_acts_and_keep_room_for_a_block() {
    let mut fixture = Fixture::usual();
    fixture.outbox.view.is_out_of_space = true;
    let mut count_logged = |action, wait| {
        fixture.outbox.now += wait;
        let call = Call::AdminOp(ledger::AdminOp::new(TransferId(1), action).into());
        let unused = || vec![Response::AdminOpUnknown(ArchiveOffset(0))];
        (0..20_000)
            .take_while(|_| fixture.is_logged(Caller::Operator, call.clone(), unused()))
            .count()
    };
    let account = 1.try_into().unwrap();
    let [block, unblock] =
        [Change::Block(account), Change::Unblock(account)].map(AdminAction::Change);
    assert_eq!(count_logged(AdminAction::CutOff, Time::ZERO), 4);
    assert_eq!(count_logged(unblock, Time::ZERO), 0);
    assert_eq!(count_logged(block, Time::ZERO), 8192);
    assert_eq!(count_logged(block, Time::from_secs(3)), 3);
}

#[test]
fn a_refusal_that_is_not_stored_is_final_only_without_a_copy_in_the_log() {
    let over_quota = Reply::from(MemberReply::Refused(OwnRefusal::OverQuota));
    let taken = Reply::from(MemberReply::Refused(OwnRefusal::AccountTaken));
    let done = |replayed| {
        Reply::from(MemberReply::Changed { replayed, block_revision: None, saved_at_standby: None })
    };
    for (copies, result, expected) in [
        (1, OwnChange::OverQuota, over_quota),
        (2, OwnChange::OverQuota, Reply::Retry(RetryReason::OutcomeUnknown)),
        (2, OwnChange::NotYours, taken),
        (1, OwnChange::AlreadyMade, done(true)),
        (2, OwnChange::AlreadyMade, Reply::Retry(RetryReason::OutcomeUnknown)),
        (2, OwnChange::Made, done(false)),
    ] {
        let mut fixture = Fixture::usual();
        let (caller, call) = own_call(MemberCall::Open(1.try_into().unwrap()));
        let origin = fixture.begin(caller, call);
        fixture.run_until(fixture.config.tuning.resend_after * (copies - 1));
        fixture.hear(origin, Response::ChangedOwn(result, None));
        let (batches, replies) = fixture.output();
        assert_eq!((batches.concat().len(), replies), (copies as usize, vec![expected]));
    }
}

#[test]
fn an_unanswered_block_is_logged_ever_more_seldom() {
    let mut fixture = Fixture::usual();
    let (caller, call) = own_call(MemberCall::Block(1.try_into().unwrap(), Some(0)));
    fixture.begin(caller, call);
    fixture.run_until(fixture.config.tuning.call_deadline);
    assert_eq!(fixture.output().0.concat().len(), 4);
}

#[test]
fn a_burst_of_payments_goes_to_the_leader_in_batches_that_each_fit_an_entry() {
    let mut fixture = Fixture::usual();
    let leg =
        |credit: u64| Leg { credit: credit.try_into().unwrap(), amount: 1.try_into().unwrap() };
    for id in 0..1_000 {
        let mut step = PaymentStep::from(transfer(id, 5));
        step.payment.legs = Vec::from([2, 3, 4, 5].map(leg)).try_into().unwrap();
        let call = Call::Payment(PaymentCall::Begin(step).into());
        let origin = fixture.begin(Caller::Member(7.try_into().unwrap()), call);
        [owner(), unused(id)].into_iter().for_each(|it| fixture.hear(origin, it));
    }
    let batches = fixture.output().0;
    let Tuning { concurrency_min, bounds, .. } = fixture.config.tuning;
    let weights = batches.iter().map(|it| it.iter().map(Command::weight).sum::<usize>());
    assert!(weights.max().unwrap() < 2 * bounds.full_entry_weight);
    assert!(batches.concat().len() >= concurrency_min / 4);
}

#[test]
fn a_position_counts_for_more_the_more_partitions_there_are() {
    let (caller, call) = own_call(MemberCall::Position);
    let task = Task::new(call, caller, &Fixture::usual().config).unwrap();
    assert_eq!([1, 6, 256].map(|partitions| task.cost(partitions).work), [1, 3, 128]);
}

#[test]
fn a_member_whose_call_took_many_responses_sits_out_as_many_turns() {
    let mut fixture = Fixture::with_calls(0, LEADER);
    let [flood, other] = [7, 8].map(|it: u64| Caller::Member(it.try_into().unwrap()));
    let pay = || Call::Transfer(transfer(1, 5));
    let first = fixture.begin(flood, pay());
    let queued = Vec::from_iter([flood, other, other, other].map(|it| fixture.begin(it, pay())));
    (0..64).for_each(|_| fixture.hear(first, Response::UnknownCutoff));
    let (mut running, mut order) = (first, Vec::new());
    for _ in &queued {
        fixture.hear(running, Response::Owner(Some(9.try_into().unwrap())));
        let Fixture { gateway, config, outbox } = &mut fixture;
        start(gateway, config, outbox);
        let mut is_running = |it: &CallRef| {
            gateway.calls.get(*it).is_some_and(|it| matches!(it.stage, Stage::Running { .. }))
        };
        running = queued.iter().copied().find(&mut is_running).unwrap();
        order.push(gateway.calls.get(running).unwrap().caller);
    }
    assert_eq!(order, [other, other, other, flood]);
}

#[test]
fn overdue_calls_count_against_all_of_the_limit_but_its_lower_bound() {
    let mut fixture = Fixture::with_calls(0, LEADER);
    let Tuning { tick, resend_after, .. } = fixture.config.tuning;
    fixture.gateway.commit_time = 5 * tick;
    let (mut most, mut members) = (0, 1_u64..);
    while fixture.outbox.now < 3 * resend_after {
        for member in members.by_ref().take(10) {
            fixture
                .begin(Caller::Member(member.try_into().unwrap()), Call::Transfer(transfer(1, 5)));
        }
        fixture.run_until(fixture.outbox.now + tick);
        most = most.max(fixture.gateway.fair_queue.overdue);
    }
    assert!((50..=110).contains(&most), "{most} calls were overdue");
}

#[test]
fn full_disks_take_only_a_few_large_proposals_but_every_cancellation() {
    let mut fixture = Fixture::usual();
    fixture.outbox.view.is_out_of_space = true;
    let mut is_logged = |step: ledger::ProposalStep| {
        let voters = vec![Response::Voters(Default::default())];
        fixture.is_logged(Caller::Operator, step.into(), voters)
    };
    let acts = std::sync::Arc::<std::collections::BTreeSet<_>>::new(
        (0..10_000).map(|it| format!("{it:190}")).collect(),
    );
    let propose = || ledger::ProposalStep::Propose { acts: acts.clone(), seconds: 1 };
    assert_eq!([(); 3].map(|()| is_logged(propose())), [true, true, false]);
    assert!(is_logged(ledger::ProposalStep::Cancel(Default::default())));
}

mod known_issues {
    use super::*;

    /// Elections on a starved machine depend on its scheduler, so this shows only their likely cause.
    #[test]
    #[should_panic(expected = "every replica must take it in one step")]
    fn no_proposal_makes_an_entry_heavier_than_a_full_one_of_transfers() {
        let (weight, full) =
            (weights_of_large_proposals()[0], Tuning::default().bounds.full_entry_weight);
        assert!(weight <= full, "every replica must take it in one step");
    }
}
