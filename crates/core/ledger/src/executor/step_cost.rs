//! Guards the cost of a payment by counting work, so that a busy machine changes nothing.
//!
//! An overload opens more holds. If each then cost more, the overload would feed itself.

use allocation_counter::measure;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::books::work::VISITS;
use crate::*;

const ACCOUNTS: u64 = 50_000;
const PAYMENTS_PER_EPOCH: usize = 100;
const PLACEMENT: Placement = Placement { key: [7; 16], partitions: std::num::NonZeroU16::MIN };

struct Scheme {
    executor: Executor,
    open: Vec<StepDecision>,
    rng: ChaCha8Rng,
}

/// For each hold and its post.
#[derive(Debug)]
struct Cost {
    visits: usize,
    allocations: f64,
    allocated_bytes: u64,
}

impl Scheme {
    fn with_open_holds(count: usize) -> Self {
        let executor = Executor::new(Partition::new(PartitionId(0), PLACEMENT));
        let mut scheme = Self { executor, open: Vec::new(), rng: ChaCha8Rng::seed_from_u64(1) };
        let opening = |number: u64| {
            let (account, member) =
                (number.try_into().unwrap(), (1 + number % 9).try_into().unwrap());
            Opening::new(account, member, Balance(1 << 30), OverdraftLimit::default()).unwrap()
        };
        let open =
            Command::Open(CallRef(0), (1..=ACCOUNTS).map(opening).collect(), Default::default());
        let upgrade = Command::Upgrade(Upgrade::of_new_ledger(Rules::NEWEST).into());
        scheme.execute(vec![open, upgrade]);
        while scheme.open.len() < count {
            let holds = (0..PAYMENTS_PER_EPOCH).map(|_| scheme.hold()).collect();
            scheme.execute(holds);
        }
        assert_eq!(scheme.executor.partition().hold_count(), count);
        scheme
    }

    fn hold(&mut self) -> Command {
        let debit = self.rng.random_range(1..=ACCOUNTS / 2);
        let [debit, credit] = [debit, debit + ACCOUNTS / 2].map(|it| it.try_into().unwrap());
        let transfer =
            Transfer::new(TransferId(self.rng.random()), debit, credit, 5.try_into().unwrap());
        let payment = PaymentStep::from(transfer.unwrap()).payment;
        let step =
            PaymentStep::first(payment, Deadline::default(), Some(HoldSeconds::MAX)).unwrap();
        let absent_below = self.executor.partition().archive_end();
        StepRequest { step, origin: CallRef(0), absent_below, basis: None }.into_command(false)
    }

    fn post(&mut self) -> Command {
        let hold = self.open.swap_remove(self.rng.random_range(0..self.open.len()));
        let mut post = Preparation::new(hold.step.payment.id, FollowUp::Post(None));
        post.found(hold, Some(ArchiveOffset(0)));
        let absent_below = self.executor.partition().archive_end();
        post.absent(absent_below, CallRef(0), &PLACEMENT).unwrap().into_command(false)
    }

    /// Returns the number and the bytes of the allocations.
    fn execute(&mut self, commands: Vec<Command>) -> (u64, u64) {
        let (executor, mut events) = (&mut self.executor, Vec::new());
        let (last, epoch) = (executor.logged(), executor.logged().next());
        let receipts = executor.receipt(last).into_iter().collect();
        let entry = Entry { epoch, time: Timestamp(epoch.0), commands, receipts };
        let allocated = measure(|| {
            executor.commit(entry).unwrap();
            while executor.advance(&mut events).unwrap() != Advance::Blocked {}
        });
        executor.partition_mut().take_records();
        for event in events {
            match event {
                Event::StepDecided(_, it) if it.outcome == StepOutcome::Held => self.open.push(*it),
                Event::StepDecided(_, it) => assert_eq!(it.outcome, StepOutcome::Settled),
                other => assert!(matches!(other, Event::Opened(..)), "{other:?}"),
            }
        }
        (allocated.count_total, allocated.bytes_total)
    }

    fn cost_in(&mut self, epochs: usize) -> Cost {
        let (payments, mut allocations, mut bytes) = (epochs * PAYMENTS_PER_EPOCH, 0, 0);
        VISITS.set(0);
        for _ in 0..epochs {
            let steps = (0..PAYMENTS_PER_EPOCH).flat_map(|_| [self.hold(), self.post()]).collect();
            let (count, size) = self.execute(steps);
            (allocations, bytes) = (allocations + count, bytes + size);
        }
        Cost {
            visits: VISITS.get() / payments,
            allocations: allocations as f64 / payments as f64,
            allocated_bytes: bytes / payments as u64,
        }
    }
}

#[test]
fn a_payment_is_no_more_work_with_100_000_holds_open_than_with_1_000() {
    for open in [1_000, 100_000] {
        let cost = Scheme::with_open_holds(open).cost_in(50);
        println!("{open}: {cost:?}");
        assert!((20..60).contains(&cost.visits), "{open} holds: {cost:?}");
        assert!(cost.allocations < 3.5 && cost.allocated_bytes < 8_000, "{open} holds: {cost:?}");
    }
}

/// They take 24 MB.
#[test]
fn neither_a_checkpoint_nor_the_epoch_after_it_copies_100_000_holds() {
    let (mut scheme, mut image) = (Scheme::with_open_holds(100_000), None);
    let taking = measure(|| image = Some(scheme.executor.partition_mut().image_without_copying()));
    let next_epoch = scheme.cost_in(1).allocated_bytes * PAYMENTS_PER_EPOCH as u64;
    println!("{taking:?} {next_epoch}");
    assert!(taking.bytes_total < 4 << 20 && next_epoch < 3 << 20, "{taking:?}, {next_epoch}");
    let restarted = Partition::from(image.unwrap());
    assert_eq!((restarted.hold_count(), restarted.is_corrupt()), (100_000, false));
}
