//! The payments that clients make, in a run that has them, and what their members do to their own accounts.
//! They have accounts and members of their own. `invariants::payments` judges each reply against the logs,
//! and the `checker` crate judges the whole history.

use ledger::{
    AccountId, AdminAction, AdminOp, Amount, Balance, Change, Deadline, FollowUp, Leg, MemberId,
    Opening, Payment, PaymentStep, ReturnId, Timestamp, TransferId,
};
use service::{Call, Caller, Chain, Cursor, FeedQuery, MemberCall, PaymentCall};

use crate::clock::WallClock;
use crate::rng::{Purpose, SimRng};
use crate::workload::{account, amount, open_new_accounts};
use crate::world::World;

const FIRST_ACCOUNT: u64 = 1 << 35;
const FIRST_MEMBER: u16 = 11;
/// No transfer or admin operation of the rest of the load has such an ID.
const FIRST_ID: u128 = 1 << 90;
/// The last account has room for only 100 more.
const BALANCES: [i64; 6] = [1_000, 1_000, 1_000, 200, 0, i64::MAX - 100];
/// How many accounts each member may open, once an operator has said so.
pub const QUOTA: u32 = 2;

#[derive(Default)]
pub struct PaymentWorkload {
    begun: Vec<PaymentStep>,
    /// Whether some chains debit several accounts.
    pub mixes_payers: bool,
}

/// One of the accounts, numbered from 0.
pub fn party(number: u64) -> AccountId {
    account(FIRST_ACCOUNT + number)
}

pub fn owner(account: AccountId) -> MemberId {
    (u64::from(FIRST_MEMBER) + (account.get() - FIRST_ACCOUNT) % 3)
        .try_into()
        .expect("a valid member")
}

pub fn parties() -> impl Iterator<Item = AccountId> {
    (0..BALANCES.len() as u64).map(party)
}

/// The numbers that members may open. There are fewer than their quotas allow, so they compete.
pub fn free_numbers() -> impl Iterator<Item = AccountId> {
    (100..105).map(party)
}

/// Each loss pauses the openings until the quota is set again, so the call has a new ID after each.
pub fn give_quota(member: MemberId, losses: usize) -> Call {
    let id = TransferId(2 * FIRST_ID + ((losses as u128) << 16) + u128::from(member.get()));
    Call::AdminOp(AdminOp::new(id, AdminAction::Change(Change::SetQuota(member, QUOTA))).into())
}

fn openings() -> Vec<Opening> {
    let open = |(account, balance)| {
        Opening::new(account, owner(account), Balance(balance), Default::default())
    };
    parties()
        .zip(BALANCES)
        .map(open)
        .collect::<Result<_, _>>()
        .expect("they are within their limits")
}

/// Whether `invariants::payments` judges the call's reply.
pub fn is_of_payments(call: &Call) -> bool {
    match call {
        Call::Payment(_) | Call::PaymentChain(_) | Call::Member(..) => true,
        Call::Lookup(id) => (FIRST_ID..2 * FIRST_ID).contains(&id.0),
        _ => false,
    }
}

/// Unlike `into`, this keeps a plain transfer a payment's call.
pub fn step_call(step: PaymentCall) -> Call {
    Call::Payment(step.into())
}

impl PaymentWorkload {
    /// A payment with a new ID. Each leg has a party's number and an amount.
    pub fn payment(&self, payer: u64, legs: &[(u64, u64)]) -> Payment {
        let leg =
            |&(payee, units): &(u64, u64)| Leg { credit: party(payee), amount: amount(units) };
        Payment {
            id: TransferId(FIRST_ID + self.begun.len() as u128),
            debit: party(payer),
            legs: Vec::from_iter(legs.iter().map(leg)).try_into().expect("valid legs"),
            reference: Default::default(),
        }
    }

    /// A pay if `seconds` is 0, and otherwise a hold.
    pub fn begin(&mut self, payment: Payment, deadline: Deadline, seconds: u32) -> PaymentStep {
        let step = PaymentStep::first(payment, deadline, seconds.try_into().ok());
        *self.begun.push_mut(step.expect("no leg credits the payer"))
    }

    fn next(&mut self, now: Timestamp, losses: usize, rng: &mut SimRng) -> (Caller, Call) {
        let lately = &self.begun[self.begun.len().saturating_sub(rng.pick(&[1, 3, 6, 999]))..];
        let earlier = (!lately.is_empty() && rng.percent(75)).then(|| rng.pick(lately));
        let Some(step @ PaymentStep { payment, .. }) = earlier else {
            let step = self.first_step(None, now, rng);
            let (payer, more) = (step.payment.debit, rng.pick(&[0, 0, 0, 0, 1, 3]));
            let is_mixed = self.mixes_payers && more > 0 && rng.percent(60);
            let later = (0..more).map(|_| self.first_step((!is_mixed).then_some(payer), now, rng));
            let chain = Chain::new([step].into_iter().chain(later).collect()).filter(|_| more > 0);
            let call = chain.map_or(step_call(PaymentCall::Begin(step)), Call::PaymentChain);
            let is_operators = is_mixed && rng.percent(50);
            return (if is_operators { Caller::Operator } else { caller(payer, rng) }, call);
        };
        let Leg { credit: payee, amount: whole } = payment.legs.first();
        let part: Amount = amount(rng.within(1..=whole.get() + 2));
        let code = rng.pick(&["", "AC04"]).parse().unwrap_or_default();
        let third = amount(whole.get().div_ceil(3));
        let give_back =
            FollowUp::Return(ReturnId([rng.within(0..5); 16]), rng.pick(&[third, part]), code);
        let follow = |follow_up| (payee, step_call(PaymentCall::FollowUp(payment.id, follow_up)));
        let either = rng.pick(&[payment.debit, payee]);
        let (member, limit) = (owner(either), rng.pick(&[1, 3, 1_000]));
        let of_member = |call: MemberCall| (either, Call::Member(member, call.into()));
        let (span, after) = (Default::default(), Cursor::default);
        let (free, revision) =
            (rng.pick(&Vec::from_iter(free_numbers())), rng.pick(&[1, 1, 1, 3, 3, 5]));
        let calls = [
            (2, (payment.debit, step_call(PaymentCall::Begin(step)))),
            (4, follow(FollowUp::Post(None))),
            (2, follow(FollowUp::Post(Some(part)))),
            (2, follow(FollowUp::Void(code))),
            (8, follow(give_back)),
            (3, (either, Call::Lookup(payment.id))),
            (2, of_member(MemberCall::Position)),
            (1, of_member(MemberCall::Accounts { after: after(), limit })),
            (1, of_member(MemberCall::Declines { span, after: after(), limit })),
            (1, (either, Call::Feed(FeedQuery { member, after: after(), limit }))),
            (2, of_member(MemberCall::Open(free))),
            (1, of_member(MemberCall::Block(either, None))),
            (3, of_member(MemberCall::Unblock(either, revision))),
        ];
        if rng.percent(5) {
            return (Caller::Operator, give_quota(member, losses));
        }
        let (account, call) = rng.weighted(&calls.each_ref().map(|(weight, it)| (*weight, it)));
        (caller(*account, rng), call.clone())
    }

    /// Some credit an account that does not exist, and some reuse an ID.
    fn first_step(
        &mut self,
        payer: Option<AccountId>,
        now: Timestamp,
        rng: &mut SimRng,
    ) -> PaymentStep {
        let (parties, legs) =
            (BALANCES.len() as u64 + u64::from(rng.percent(10)), rng.pick(&[1, 1, 1, 2, 4]));
        let payer = payer.map_or_else(|| rng.within(0..parties), |it| it.get() - FIRST_ACCOUNT);
        let parties = parties.max(payer + 1);
        let leg = |_| ((payer + rng.within(1..parties)) % parties, rng.within(1..=90));
        let mut payment = self.payment(payer, &Vec::from_iter((0..legs).map(leg)));
        payment.reference = rng.pick(&["", "INV 7"]).parse().unwrap_or_default();
        if rng.percent(8) {
            payment.id.0 =
                rng.within(FIRST_ID..=payment.id.0).max(payment.id.0 - rng.pick(&[1, 999]));
        }
        let deadline = Deadline::at(Timestamp(now.0 + rng.within(1..300))).ok();
        let deadline = deadline.filter(|_| rng.percent(25)).unwrap_or_default();
        self.begin(payment, deadline, rng.within(0..=1))
    }
}

fn caller(account: AccountId, rng: &mut SimRng) -> Caller {
    let [own, any] = [account, party(rng.within(0..3))].map(|it| Caller::Member(owner(it)));
    rng.weighted(&[(75, own), (10, Caller::Operator), (15, any)])
}

impl World<'_> {
    /// Opens the payments' accounts. From then on, a payment's call goes with each request of the load.
    pub fn begin_payments(&mut self) {
        let call = open_new_accounts(openings());
        self.clients.send_until_answered(self.now, Caller::Operator, call);
        self.stop_load();
        self.await_that("the payments' accounts are open", |world| world.clients.are_done());
        self.back_up();
        self.clients.payments = Some(PaymentWorkload::default());
        self.start_load();
    }

    /// The accounts that the load uses. A recovery may have lost those of the payments.
    pub fn openings(&self) -> Vec<Opening> {
        let is_open = |it: &Opening| {
            self.invariants
                .reference(self.setup.placement.of_account(it.account))
                .ledger()
                .account(it.account)
                .is_some()
        };
        let mut all = self.clients.workload.openings();
        all.extend(openings().into_iter().filter(is_open));
        all
    }

    /// How many of the recoveries that led to the active ledger may have lost something.
    pub fn losses(&self) -> usize {
        self.topology.log_cuts().iter().filter_map(node::loss::Loss::of).count()
    }

    pub fn next_payment(&mut self) -> Option<(Caller, Call)> {
        let losses = self.losses();
        let (payments, now) =
            (self.clients.payments.as_mut()?, WallClock::synchronized(0).shows(self.now));
        Some(payments.next(now, losses, self.streams.of(Purpose::Payments)))
    }
}
