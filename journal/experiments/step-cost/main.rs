//! Executes confirmed payments, or plain transfers, in six partitions on one thread. See README.md.

use std::collections::BTreeMap;
use std::time::Duration;

use cpu_time::ThreadTime;
use ledger::*;

// The server's pool, which is given chores of this program in place of a node's.
extern crate self as node;
#[path = "../../../crates/runtime/server/src/execution_pool.rs"]
mod execution_pool;

fn spawn(_name: &str, work: impl FnOnce() + Send + 'static) {
    std::thread::spawn(work);
}

pub struct Chore(Box<Executor>, Vec<Event>);

impl Chore {
    fn place(&self) -> usize {
        self.0.partition().id().index()
    }

    fn run(mut self) -> Self {
        while self.0.advance(&mut self.1).unwrap() != Advance::Blocked {}
        self
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The leaders log receipts once a tick.
const EPOCHS_PER_TICK: u64 = 6;
const PLACEMENT: Placement = Placement { key: [1; 16], partitions: std::num::NonZero::new(6).unwrap() };

static IS_POOLED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| setting("POOL", 0) == 1);

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

fn account(index: u64) -> AccountId {
    (0x5123_4567_89ab_cdef + index).try_into().unwrap()
}

fn lead(executor: &Executor, epoch: u64, commands: Vec<Command>) -> Vec<u8> {
    let receipts = (executor.receipted().0 + 1..).map_while(|it| executor.receipt(Epoch(it)));
    let receipts = if epoch % EPOCHS_PER_TICK == 0 { receipts.collect() } else { Vec::new() };
    let (time, mut payload) = (Timestamp(1_800_000_000_000 + 2 * epoch), Vec::new());
    Entry { epoch: Epoch(epoch), time, commands, receipts }.pack(&mut payload);
    payload
}

/// All that is timed.
#[inline(never)]
fn follow(executors: &mut Vec<Box<Executor>>, epoch: u64, payloads: &[Vec<u8>], events: &mut Vec<Event>) {
    for (executor, payload) in executors.iter_mut().zip(payloads) {
        executor.commit(Entry::unpack(payload).unwrap()).unwrap();
    }
    let mut has_advanced = !*IS_POOLED;
    while *IS_POOLED && executors.iter().any(|it| it.weight_of_next_pass().is_some()) {
        let mut done = execution_pool::run_side_by_side(executors.drain(..).map(|it| Chore(it, Vec::new())).collect());
        done.sort_unstable_by_key(Chore::place);
        for Chore(executor, mut answers) in done {
            executors.push(executor);
            events.append(&mut answers);
        }
        Executor::share_messages(executors);
    }
    while Executor::share_messages(executors) | std::mem::take(&mut has_advanced) {
        for executor in &mut *executors {
            has_advanced |= executor.advance(events).unwrap() != Advance::Blocked;
        }
    }
    if epoch % EPOCHS_PER_TICK == 0 {
        executors.iter_mut().for_each(|it| drop(it.partition_mut().take_records()));
    }
}

struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        self.0
    }

    /// Each order of magnitude from 1 to `most` is as likely as the others.
    fn heavy_tailed(&mut self, most: f64) -> f64 {
        most.powf((self.next() >> 11) as f64 / (1_u64 << 53) as f64)
    }

    /// One account has 15% of the debits, and another 25% of the credits. The others' shares fall with their
    /// ranks, which are scattered over the table.
    fn transfer(&mut self, accounts: u64) -> Transfer {
        let id = TransferId(u128::from(self.next()) << 64 | u128::from(self.next()));
        let [debit, credit] = [(0, 15), (1, 25)].map(|(hot, percent)| match self.next() % 100 < percent {
            true => hot,
            false => 3 + self.heavy_tailed(accounts as f64) as u64 * 2_654_435_761 % (accounts - 3),
        });
        let credit = if credit == debit { 1 } else { credit };
        let amount = (1 + self.next() % 100_000).try_into().unwrap();
        Transfer::new(id, account(debit), account(credit), amount).unwrap()
    }

    /// A tenth have a fee, and references have 10 to 35 characters.
    fn hold(&mut self, transfer: Transfer) -> PaymentStep {
        let mut payment = PaymentStep::from(transfer).payment;
        let reference = format!("E2E-{:032x}", transfer.id.0);
        payment.reference = reference[..10 + self.next() as usize % 26].parse().unwrap();
        if self.next() % 10 == 0 {
            let fee = Leg { credit: account(2), amount: 25.try_into().unwrap() };
            payment.legs = vec![payment.legs.first(), fee].try_into().unwrap();
        }
        PaymentStep::first(payment, Deadline::default(), 600.try_into().ok()).unwrap()
    }
}

/// Returns the last epoch.
fn open_accounts(executors: &mut Vec<Box<Executor>>, accounts: u64) -> u64 {
    let rules = (setting("RULES", Rules::NEWEST.get().into()) as u8).try_into().unwrap();
    let epochs = accounts.div_ceil(6_000).next_multiple_of(EPOCHS_PER_TICK);
    for epoch in 1..=epochs {
        let mut openings = vec![Vec::new(); 6];
        for index in (epoch - 1) * 6_000..accounts.min(epoch * 6_000) {
            let (member, balance) = ((index % 140 + 1).try_into().unwrap(), Balance(1 << 40));
            let opening = Opening::new(account(index), member, balance, Default::default());
            openings[PLACEMENT.of_account(account(index)).index()].push(opening.unwrap());
        }
        let payloads = Vec::from_iter(executors.iter().zip(openings).map(|(executor, openings)| {
            let open = Command::Open(CallRef(0), openings, Default::default());
            lead(executor, epoch, vec![open, Command::Upgrade(Upgrade::of_new_ledger(rules).into())])
        }));
        follow(executors, epoch, &payloads, &mut Vec::new());
    }
    epochs
}

fn main() {
    let (accounts, per_epoch) = (setting("ACCOUNTS", 3_000_000), setting("PER_EPOCH", 100));
    let (open, is_plain) = (setting("OPEN", 100_000), setting("PLAIN", 0) == 1);
    let mut executors = Vec::from_iter(PLACEMENT.all().map(|id| Box::new(Executor::new(Partition::new(id, PLACEMENT)))));
    let mut random = Random(setting("SEED", 1));
    // A payee answers after 1 to 100 of these, which is 21.5 on average.
    let unit_of_lag = open as f64 / per_epoch as f64 / 21.5;
    let first = open_accounts(&mut executors, accounts) + 1;
    let timed = first + if is_plain { 400_000 / per_epoch } else { (100.0 * unit_of_lag) as u64 + 100 };
    let end = timed + setting("PAYMENTS", 400_000) / per_epoch;
    // A node's thread has other work between two epochs, which drives the ledger out of the cache.
    let mut other_work = vec![0_u64; setting("EVICT", 1_000_000) as usize / 8];
    let (mut due, mut events, mut times) = (BTreeMap::<u64, Vec<StepDecision>>::new(), Vec::new(), Vec::new());
    let (mut profiler, mut images, mut image_times, mut calls) = (None, Vec::new(), Vec::new(), 0);
    let checkpoint_at = if setting("CHECKPOINT", 0) == 1 { (timed + end) / 2 / 6 * 6 } else { 0 };
    for epoch in first..end {
        if epoch == timed && let Ok(file) = std::env::var("PERF") {
            let arguments = ["record", "-q", "-g", "-F", "9999", "-o", &file, "-p", &std::process::id().to_string()];
            profiler = Some(std::process::Command::new("perf").args(arguments).spawn().unwrap());
        }
        let mut commands = vec![Vec::new(); 6];
        let mut log = |request: StepRequest| {
            commands[PLACEMENT.of_account(request.step.payment.debit).index()].push(request.into_command(false))
        };
        let mut call = |id, random: &mut Random| {
            calls += 1;
            let below = executors[PLACEMENT.of_id(id).index()].partition().archive_end();
            (CallRef(random.next() % 6 << 56 | calls), below)
        };
        for hold in due.remove(&epoch).unwrap_or_default() {
            let mut post = Preparation::new(hold.step.payment.id, FollowUp::Post(None));
            post.found(hold, Some(ArchiveOffset(0)));
            let (origin, below) = call(hold.step.payment.id, &mut random);
            log(post.absent(below, origin, &PLACEMENT).unwrap());
        }
        for _ in 0..per_epoch {
            let transfer = random.transfer(accounts);
            let step = if is_plain { transfer.into() } else { random.hold(transfer) };
            let (origin, absent_below) = call(transfer.id, &mut random);
            log(StepRequest { step, origin, absent_below, basis: None });
        }
        let payloads = Vec::from_iter(executors.iter().zip(commands).map(|(it, all)| lead(it, epoch, all)));
        std::hint::black_box(&mut other_work).iter_mut().step_by(8).for_each(|it| *it += 1);
        let (began, by_the_clock) = (ThreadTime::now(), std::time::Instant::now());
        follow(&mut executors, epoch, &payloads, &mut events);
        times.push(if *IS_POOLED { by_the_clock.elapsed() } else { began.elapsed() });
        for executor in executors.iter_mut().filter(|_| epoch == checkpoint_at) {
            let began = ThreadTime::now();
            images.push(executor.partition_mut().image_without_copying());
            image_times.push(began.elapsed());
        }
        for event in events.drain(..) {
            match event {
                Event::StepDecided(_, hold) if hold.outcome == StepOutcome::Held => {
                    let lag = 1 + (unit_of_lag * random.heavy_tailed(100.0)) as u64;
                    due.entry(epoch + lag).or_default().push(*hold)
                }
                Event::StepDecided(_, post) if post.outcome == StepOutcome::Settled => {}
                Event::Decided(_, decision) if decision.outcome == Outcome::Settled => {}
                other => panic!("{other:?}"),
            }
        }
    }
    if let Some(mut profiler) = profiler {
        std::process::Command::new("kill").args(["-INT", &profiler.id().to_string()]).status().unwrap();
        profiler.wait().unwrap();
    }
    let hash = |of: fn(&Partition) -> String| {
        crc32fast::hash(String::from_iter(executors.iter().map(|it| of(it.partition()))).as_bytes())
    };
    let slowest = |from: u64, to: u64| times[(from - first) as usize..(to - first) as usize].iter().max().unwrap();
    let mut timed_epochs = times[(timed - first) as usize..].to_vec();
    timed_epochs.sort();
    println!(
        "mean {} ns, median {} ns; slowest epoch {:.1?}; {} holds open; digest {:08x}, archive {:08x}",
        timed_epochs.iter().sum::<Duration>().as_nanos() as u64 / (end - timed) / per_epoch,
        timed_epochs[timed_epochs.len() / 2].as_nanos() as u64 / per_epoch,
        slowest(first, end),
        executors.iter().map(|it| it.partition().hold_count()).sum::<usize>(),
        hash(|it| format!("{:?}", it.digest())),
        hash(|it| format!("{:?}", it.archive_end())),
    );
    if let Some(image) = images.pop() {
        let began = ThreadTime::now();
        image.write_to(&mut std::io::sink()).unwrap();
        println!(
            "images {image_times:.1?}; slowest of the next 100 epochs {:.1?}; writing one {:.1?}",
            slowest(checkpoint_at + 1, checkpoint_at + 101),
            began.elapsed()
        );
    }
}
