//! Turns what the clients sent and read into a history for the `checker` crate.

use checker::{
    AdminAttempt, AdminRequest, Answer, Attempt, Checker, Event, Request, Site, StepAnswer,
    StepAttempt, Verdict,
};
use ledger::{AdminAction, Change, Rules, TransferId};
use service::{Call, Caller, MemberCall, PaymentCall, Reply};

use crate::clients::Sent;
use crate::nodes::A;
use crate::world::World;

/// No operator's change has an ID from here on.
const FIRST_ID_OF_BLOCKS: u128 = 1 << 92;

impl World<'_> {
    /// Has the checker judge the history of the active ledger.
    pub fn verdict(&self) -> Verdict {
        let openings = self.openings().into_iter().map(Event::Opening);
        let cuts =
            self.clients.cuts.iter().map(|(at, fault)| Event::Fault((*at).into(), fault.clone()));
        let calls = self.clients.calls.iter().flat_map(events);
        let mut checker = Checker::default();
        if self.setup.first_rules < Rules::V5 {
            checker.had_rules_before_5_until(self.clients.upgraded_at.into());
        }
        openings.chain(cuts).chain(calls).for_each(|event| checker.record(&event));
        self.readers.history.iter().for_each(|event| checker.record(event));
        checker.record(&Event::WholeLedger);
        checker.verdict()
    }
}

fn events(&Sent { node, caller, ref call, at, ref reply, .. }: &Sent) -> Vec<Event> {
    let (site, sent) = (if A.has(node) { Site::A } else { Site::B }, at.into());
    let reply = reply.as_ref().map(|(at, reply)| ((*at).into(), reply));
    let plain = |request| {
        let answer = reply.map(|(at, reply)| (at, Answer::from(reply)));
        vec![Event::Attempt(Attempt { caller, site, request, sent, answer })]
    };
    let step = |(place, call): (usize, PaymentCall)| {
        let answer = reply.and_then(|(at, reply)| {
            let own = if let Reply::Batch(all) = reply { &all[place] } else { reply };
            Some((at, StepAnswer::of(&call, own)?))
        });
        Event::Step(StepAttempt { caller, site, call, sent, answer }.into())
    };
    match *call {
        Call::Transfer(transfer) => plain(Request::Transfer(transfer)),
        Call::Balance(account) => plain(Request::Balance(account)),
        Call::Payment(ref call) => vec![step((0, **call))],
        Call::PaymentChain(ref chain) => chain
            .transfers()
            .iter()
            .copied()
            .map(PaymentCall::Begin)
            .enumerate()
            .map(step)
            .collect(),
        // To the checker, a member's own block is one that may hold at any time from now on.
        // `invariants::own_accounts` judges its answer.
        Call::Member(_, ref call) if let MemberCall::Block(account, _) = **call => {
            let id = TransferId(FIRST_ID_OF_BLOCKS + u128::from(account.get()));
            let request = AdminRequest::Operation(id, AdminAction::Change(Change::Block(account)));
            vec![Event::Admin(
                AdminAttempt { caller: Caller::Operator, request, sent, answer: None }.into(),
            )]
        }
        _ => Vec::from_iter(
            AdminAttempt::of(caller, call, sent, reply).map(|it| Event::Admin(it.into())),
        ),
    }
}
