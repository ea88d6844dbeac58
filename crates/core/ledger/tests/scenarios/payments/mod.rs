//! The steps of payments. This file has what a gateway and a member would do.

mod bad_input;
mod holds;
mod legs;
mod proofs;
mod returns;
mod storage;

use meridian_ledger::{
    Amount, ArchiveBatch, ArchiveOffset, CallRef, Command, Deadline, Event, FeedCursor, FeedItem,
    FeedNews, FeedRequest, FeedTail, FollowUp, Foregone, HoldEvent, Leg, Payment, PaymentStep,
    Placement, Preparation, ReturnId, Rules, Scan, ScanResult, StepAction, StepDecision, StepKey,
    StepOutcome, StepRequest, Timestamp, TransferId, Upgrade,
};

use crate::bank::{ADMIN, Bank, account};
use crate::replica::Replica;

pub const POST: FollowUp = FollowUp::Post(None);

pub fn amount(units: u64) -> Amount {
    units.try_into().unwrap()
}

pub fn payment(id: u128, debit: u64, legs: &[(u64, u64)]) -> Payment {
    let leg =
        |&(credit, units): &(u64, u64)| Leg { credit: account(credit), amount: amount(units) };
    let legs = Vec::from_iter(legs.iter().map(leg)).try_into().unwrap();
    Payment { id: TransferId(id), debit: account(debit), legs, reference: "INV 7".parse().unwrap() }
}

pub fn pay(id: u128, debit: u64, legs: &[(u64, u64)]) -> PaymentStep {
    PaymentStep::first(payment(id, debit, legs), Deadline::default(), None).unwrap()
}

/// A hold that lasts 1,000 ms.
pub fn hold(id: u128, debit: u64, legs: &[(u64, u64)]) -> PaymentStep {
    PaymentStep::first(payment(id, debit, legs), Deadline::default(), 1.try_into().ok()).unwrap()
}

pub fn before(time: u64, step: PaymentStep) -> PaymentStep {
    let seconds = if let StepAction::Hold(_, it) = step.action { Some(it) } else { None };
    PaymentStep::first(step.payment, Deadline::at(Timestamp(time)).unwrap(), seconds).unwrap()
}

pub fn post(units: u64) -> FollowUp {
    FollowUp::Post(Some(amount(units)))
}

pub fn void() -> FollowUp {
    FollowUp::Void("AC04".parse().unwrap())
}

pub fn give_back(return_id: u8, units: u64) -> FollowUp {
    FollowUp::Return(ReturnId([return_id; 16]), amount(units), "MD06".parse().unwrap())
}

pub fn switch() -> Command {
    Command::Upgrade(Upgrade::of_new_ledger(Rules::PAYMENTS).into())
}

impl Replica {
    /// Every decision in the archive, whether or not it is a plain transfer's.
    pub fn steps(&self) -> impl Iterator<Item = (ArchiveOffset, StepDecision)> {
        self.archive.iter().filter_map(|(at, record)| Some((*at, record.decision()?)))
    }

    fn archived_step(&self, key: StepKey) -> Option<(ArchiveOffset, StepDecision)> {
        self.steps().find(|(_, it)| it.step.key() == key)
    }

    /// What a gateway makes of a follow-up if it asks this replica.
    pub fn prepare(
        &self,
        id: TransferId,
        follow_up: FollowUp,
        placement: &Placement,
    ) -> Result<StepRequest, Foregone> {
        let mut preparation = Preparation::new(id, follow_up);
        loop {
            let key = preparation.wanted();
            let (found, at) = match (self.partition().recent_step(key), self.archived_step(key)) {
                (Some(recent), _) => (recent.decision, None),
                (None, Some((at, archived))) => (archived, Some(at)),
                (None, None) => {
                    let request = preparation.absent(self.archived, CallRef(0), placement);
                    return request.map_err(Foregone::Invalid);
                }
            };
            preparation.found(found, at).map_or(Ok(()), Err)?;
        }
    }

    pub fn scan(&self, scan: Scan) -> ScanResult {
        let place = |at| self.archive.binary_search_by_key(&at, |it| it.0).ok();
        scan.run(&mut |at| Some(self.archive[place(at)?].1)).unwrap()
    }
}

impl Bank {
    pub fn with_payments(accounts: &[(i64, u64)]) -> Self {
        let mut bank = Self::with(accounts);
        bank.queue(ADMIN, switch());
        bank.run_epoch();
        bank
    }

    pub fn home(&self, id: u128) -> &Replica {
        self.replica(self.placement.of_id(TransferId(id)))
    }

    pub fn set_time(&mut self, time: u64) {
        self.clocks = [Timestamp(time); 4];
    }

    pub fn first(&self, step: PaymentStep) -> StepRequest {
        let absent_below = self.home(step.payment.id.0).absent_below(step.payment.id);
        StepRequest { step, origin: CallRef(0), absent_below, basis: None }
    }

    pub fn prepare(&self, id: u128, follow_up: FollowUp) -> Result<StepRequest, Foregone> {
        self.home(id).prepare(TransferId(id), follow_up, &self.placement)
    }

    pub fn send_step(&mut self, request: StepRequest) {
        let partition = self.placement.of_account(request.step.payment.debit);
        self.queue(partition, request.into_command(false));
    }

    /// Executes the requests in one epoch. An answer is `None` if its request stays undecided.
    pub fn race<const N: usize>(&mut self, requests: [StepRequest; N]) -> [Option<StepOutcome>; N] {
        let origins: [_; N] = std::array::from_fn(|it| CallRef(self.epoch().0 << 8 | it as u64));
        for (request, origin) in requests.into_iter().zip(origins) {
            self.send_step(StepRequest { origin, ..request });
        }
        self.run_epoch();
        origins.map(|origin| {
            let mut events = self.placement.all().flat_map(|it| &self.replica(it).events);
            events.find_map(|event| match event {
                Event::StepDecided(call, it) if *call == origin => Some(it.outcome),
                &Event::Decided(call, it) if call == origin => Some(StepDecision::from(it).outcome),
                _ => None,
            })
        })
    }

    pub fn begin(&mut self, step: PaymentStep) -> StepOutcome {
        self.race([self.first(step)])[0].expect("the step is decided")
    }

    pub fn follow(&mut self, id: u128, follow_up: FollowUp) -> Result<StepOutcome, Foregone> {
        Ok(self.race([self.prepare(id, follow_up)?])[0].expect("the step is decided"))
    }

    /// Has the leader of this account's partition end overdue holds.
    pub fn expire(&mut self, payer: u64, most: u8) {
        self.queue(self.partition_of(payer), Command::Expire(most));
        self.run_epoch();
    }

    /// Has so many IDs declined at this ID's home that its steps are left to the archive.
    pub fn age(&mut self, id: u128) {
        let (placement, first) = (self.placement, u128::from(self.epoch().0) << 32);
        let home = placement.of_id(TransferId(id));
        let mut ids = (first..).filter(|&it| placement.of_id(TransferId(it)) == home);
        for _ in 0..4 {
            self.begin(pay(ids.next().unwrap(), 1, &[(999, 1)]));
            self.submit(crate::bank::transfer(ids.next().unwrap(), 1, 999, 1));
        }
        assert!(self.home(id).partition().recent_step(StepKey::first(TransferId(id))).is_none());
    }

    /// The stored outcome of each step of a payment.
    pub fn history(&self, id: u128) -> Vec<StepOutcome> {
        let steps = self.home(id).steps().filter(|(_, it)| it.step.payment.id.0 == id);
        steps.map(|(_, it)| it.outcome).collect()
    }

    /// The account's balance, and how much of it is held.
    pub fn funds(&self, number: u64) -> (i64, i128) {
        let partition = self.replica(self.partition_of(number)).partition();
        (self.balance(number), partition.held(account(number)))
    }

    /// The feed of the member who has this account, read in pages of one item.
    pub fn feed(&self, number: u64) -> Vec<FeedItem> {
        let (replica, mut after) = (self.replica(self.partition_of(number)), FeedCursor::default());
        let (member, completed) = (number.try_into().unwrap(), Default::default());
        let turn_page = || {
            let request = FeedRequest { member, after, completed, room: 1, share: 1 };
            let plan = replica.partition().plan_feed(request).expect("the cursor is known");
            let ScanResult::Feed(mut page) = replica.scan(Scan::Feed(plan)) else {
                panic!("the cursor is lost")
            };
            page.items.pop().inspect(|item| after.pass(item))
        };
        let items = Vec::from_iter(std::iter::from_fn(turn_page));

        // A live feed must show the same.
        let mut tail = FeedTail::new(replica.partition().id(), usize::MAX);
        let (after, mut batch) = (FeedCursor::default(), ArchiveBatch::default());
        replica.archive.iter().for_each(|(_, record)| _ = batch.push(record));
        tail.take(FeedNews::Followed((member, after, batch.start).into()), &mut Vec::new());
        tail.take(FeedNews::Records(batch.into()), &mut Vec::new());
        let request = FeedRequest { member, after, completed, room: u16::MAX, share: u16::MAX };
        assert_eq!(tail.read(request).expect("the tail has everything").items, items);
        items
    }

    pub fn notices(&self, number: u64) -> Vec<HoldEvent> {
        let event =
            |item| if let FeedItem::Notice(it, _) = item { Some(it.hold.event) } else { None };
        self.feed(number).into_iter().filter_map(event).collect()
    }
}
