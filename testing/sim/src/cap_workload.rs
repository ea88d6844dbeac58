//! The net debit caps and the stops that an operator sets during the load, in a run that has them. The `checker`
//! crate judges what comes of them.

use ledger::{AdminAction, AdminOp, Cap, Change, TransferId};
use service::{Call, Caller};

use crate::rng::Purpose;
use crate::world::World;

/// No other admin operation has an ID from here on.
const FIRST_ID: u128 = 1 << 93;

#[derive(Default)]
pub struct CapWorkload {
    changes: u128,
}

impl World<'_> {
    /// Caps every member. From then on, some requests of the load are changes of a cap or of a stop.
    pub fn begin_caps(&mut self) {
        self.clients.caps = Some(CapWorkload::default());
        let mut members = Vec::from_iter(self.openings().iter().map(|it| it.member));
        members.sort_unstable();
        members.dedup();
        for member in members {
            let cap = self.any_cap();
            self.send_risk_control(Change::SetCap(member, cap));
        }
    }

    pub fn sometimes_change_a_cap(&mut self) {
        if self.clients.caps.is_none() || !self.streams.of(Purpose::Caps).percent(4) {
            return;
        }
        let (openings, cap) = (self.openings(), self.any_cap());
        let rng = self.streams.of(Purpose::Caps);
        let member = rng.pick(&openings).member;
        let change = rng.weighted(&[
            (8, Change::SetCap(member, cap)),
            (1, Change::ClearCap(member)),
            (2, Change::StopDebits(member)),
            (6, Change::ResumeDebits(member)),
        ]);
        self.send_risk_control(change);
    }

    /// Most are worth only a few payments, so that members are often at their caps.
    fn any_cap(&mut self) -> Cap {
        let units = self.streams.of(Purpose::Caps).pick(&[0, 40, 100, 100, 250, 250, 2_000]);
        Cap { limit: units.try_into().expect("a valid cap"), warn_below: Default::default() }
    }

    fn send_risk_control(&mut self, change: Change) {
        let caps = self.clients.caps.as_mut().expect("the run has caps");
        caps.changes += 1;
        let op = AdminOp::new(TransferId(FIRST_ID + caps.changes), AdminAction::Change(change));
        self.clients.send_until_answered(self.now, Caller::Operator, Call::AdminOp(op.into()));
    }
}
