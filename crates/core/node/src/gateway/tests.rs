//! A gateway with room for one call at a time, before a cluster that never answers.

use std::num::NonZeroU16;

use ledger::Placement;

use super::*;
use crate::Tuning;

const LEADER: Route = Route::Leader { node: NodeId(1), term: 1 };

struct Door {
    gateway: Gateway,
    config: Config,
    mail: Outbox,
}

impl Door {
    fn with_calls(count: u64, route: Route) -> Self {
        let me = NodeId(0);
        let placement = Placement { key: [0; 16], partitions: NonZeroU16::MIN };
        let tuning = Tuning { concurrency_min: 1, ..Tuning::default() };
        let (config, mut mail) =
            (Config { me, ledger_id: 0, placement, tuning }, Outbox::new(me, 1, Time::ZERO));
        mail.routes[0] = route;
        let mut gateway = Gateway::new(me, 1);
        for id in 0..count {
            let call = Call::Balance(1.try_into().unwrap());
            gateway.call(CallId(id), Caller::Operator, call, &config, &mut mail);
        }
        Self { gateway, config, mail }
    }

    /// Returns the reasons of the calls that were turned away meanwhile.
    fn run_until(&mut self, end: Time) -> Vec<RetryReason> {
        while self.mail.now < end {
            self.gateway.start_waiting_calls(&self.config, &mut self.mail);
            self.mail.now += self.config.tuning.tick;
            self.gateway.sweep(&self.config, &mut self.mail);
        }
        let reason =
            |effect| if let Effect::Reply(_, Reply::Retry(it)) = effect { Some(it) } else { None };
        self.mail.effects.drain(..).filter_map(reason).collect()
    }
}

#[test]
fn a_call_whose_turn_does_not_come_is_refused_long_before_its_deadline() {
    let mut door = Door::with_calls(10, LEADER);
    let Tuning { call_deadline, .. } = door.config.tuning;
    assert_eq!(door.run_until(call_deadline / 4), []);
    assert_eq!(door.run_until(call_deadline / 2), [RetryReason::Overloaded; 7]);
    assert_eq!(door.run_until(call_deadline), [RetryReason::OutcomeUnknown; 3]);
}

#[test]
fn the_wait_for_a_leader_is_not_held_against_a_call() {
    let mut door = Door::with_calls(10, Route::Pending);
    let Tuning { call_deadline, .. } = door.config.tuning;
    assert_eq!(door.run_until(call_deadline / 2), []);
    door.mail.routes[0] = LEADER;
    door.gateway.routes_changed(&[PartitionId(0)], door.mail.now);
    assert_eq!(door.run_until(call_deadline * 3 / 4), []);
}
