//! Tests of a gateway that runs one call at a time, in a cluster that never responds.

use std::num::NonZeroU16;

use ledger::Placement;

use super::*;
use crate::Tuning;

const LEADER: Route = Route::Leader { node: NodeId(1), term: 1 };

struct Fixture {
    gateway: Gateway,
    config: Config,
    outbox: Outbox,
}

impl Fixture {
    fn with_calls(count: u64, route: Route) -> Self {
        let me = NodeId(0);
        let placement = Placement { key: [0; 16], partitions: NonZeroU16::MIN };
        let tuning = Tuning { concurrency_min: 1, ..Tuning::default() };
        let (config, mut outbox) =
            (Config { me, ledger_id: 0, placement, tuning }, Outbox::new(me, 1, 1, Time::ZERO));
        outbox.routes[0] = route;
        let mut gateway = Gateway::new(me, 1);
        for id in 0..count {
            let call = Call::Balance(1.try_into().unwrap());
            gateway.call(CallId(id), Caller::Operator, call, &config, &mut outbox);
        }
        Self { gateway, config, outbox }
    }

    /// Runs until `end`, and returns the reasons given to the calls that were refused.
    fn run_until(&mut self, end: Time) -> Vec<RetryReason> {
        while self.outbox.now < end {
            self.gateway.start_waiting_calls(&self.config, &mut self.outbox);
            self.outbox.now += self.config.tuning.tick;
            self.gateway.tick(&self.config, &mut self.outbox);
        }
        let reason =
            |effect| if let Effect::Reply(_, Reply::Retry(it)) = effect { Some(it) } else { None };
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
fn the_wait_for_a_leader_is_not_held_against_a_call() {
    let mut fixture = Fixture::with_calls(10, Route::Pending);
    let Tuning { call_deadline, .. } = fixture.config.tuning;
    assert_eq!(fixture.run_until(call_deadline / 2), []);
    fixture.outbox.routes[0] = LEADER;
    fixture.gateway.routes_changed(&[PartitionId(0)], fixture.outbox.now);
    assert_eq!(fixture.run_until(call_deadline * 3 / 4), []);
}
