//! Executes six partitions on one thread, and prints that thread's CPU time for each pass. See README.md.

use std::collections::BTreeMap;

use ledger::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The leaders log receipts once in so many epochs, and the replicas then hand their records to the archive.
const EPOCHS_PER_TICK: u64 = 3;
const PLACEMENT: Placement = Placement { key: [1; 16], partitions: std::num::NonZero::new(6).unwrap() };
const PHASES: [&str; 5] = ["decode", "split", "vote", "decide", "finish"];
const MEMBERS: u64 = 140;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Valgrind cannot run this way of reading the clock.
fn cpu_ns() -> u64 {
    static IS_COUNTING: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| setting("CALLGRIND", 0) == 1);
    if *IS_COUNTING {
        return 0;
    }
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn account(index: u64) -> AccountId {
    (0x5123_4567_89ab_cdef + index).try_into().unwrap()
}

fn time_of(epoch: u64) -> Timestamp {
    Timestamp(1_800_000_000_000 + 3 * epoch)
}

struct Node {
    executors: Vec<Box<Executor>>,
    epoch: u64,
    events: Vec<Event>,
    /// A node's thread has other work between two epochs, which drives the ledger out of the cache.
    other_work: Vec<u64>,
    follower: Option<Follower>,
}

/// A second node, which executes each epoch only once its receipt has committed. If there is one, it is what is timed.
struct Follower {
    executors: Vec<Box<Executor>>,
}

impl Follower {
    fn follow(&mut self, payloads: &[Vec<u8>]) -> [u64; 5] {
        let began = cpu_ns();
        self.executors.iter_mut().zip(payloads).for_each(|(executor, payload)| commit(executor, payload));
        while self.executors[0].partition().epoch() < self.executors[0].receipted() {
            let next = self.executors[0].partition().epoch().next();
            while self.executors.iter().any(|it| it.partition().epoch() < next) {
                for executor in self.executors.iter_mut().filter(|it| it.partition().epoch() < next) {
                    executor.advance(&mut Vec::new()).unwrap();
                }
                Executor::share_messages(&mut self.executors);
            }
        }
        self.executors.iter_mut().for_each(|it| drop(it.partition_mut().take_finished_records()));
        [0, 0, 0, 0, cpu_ns() - began]
    }
}

impl Node {
    /// Logs the commands as the leaders would, and executes them. Returns the time of each phase.
    fn run_epoch(&mut self, commands: Vec<Vec<Command>>, is_measured: bool) -> [u64; 5] {
        self.epoch += 1;
        let (epoch, is_tick) = (self.epoch, self.epoch % EPOCHS_PER_TICK == 0);
        let payloads = Vec::from_iter(self.executors.iter().zip(commands).map(|(executor, commands)| {
            let receipts = (executor.receipted().0 + 1..).map_while(|it| executor.receipt(Epoch(it)));
            let receipts = if is_tick { receipts.collect() } else { Vec::new() };
            let (time, mut payload) = (time_of(epoch), Vec::new());
            Entry { epoch: Epoch(epoch), time, commands, receipts }.pack(&mut payload);
            payload
        }));
        if self.follower.is_some() {
            self.execute(&payloads, is_tick);
            return self.follower.as_mut().unwrap().follow(&payloads);
        }
        if !is_measured {
            return self.execute(&payloads, is_tick);
        }
        std::hint::black_box(&mut self.other_work).iter_mut().step_by(8).for_each(|it| *it += 1);
        measured(self, &payloads, is_tick)
    }

    #[inline(never)]
    fn execute(&mut self, payloads: &[Vec<u8>], is_tick: bool) -> [u64; 5] {
        let mut began = cpu_ns();
        std::array::from_fn(|phase| {
            for (executor, payload) in self.executors.iter_mut().zip(payloads) {
                match phase {
                    0 => commit(executor, payload),
                    _ => assert_ne!(executor.advance(&mut self.events).unwrap(), Advance::Blocked),
                }
                if phase == 4 && is_tick {
                    drop(executor.partition_mut().take_records());
                }
            }
            Executor::share_messages(&mut self.executors);
            let now = cpu_ns();
            now - std::mem::replace(&mut began, now)
        })
    }

    fn open_accounts(&mut self, accounts: u64) {
        let rules = (setting("RULES", Rules::NEWEST.get().into()) as u8).try_into().unwrap();
        for first in (0..accounts).step_by(6_000) {
            let mut openings = vec![Vec::new(); 6];
            for index in first..accounts.min(first + 6_000) {
                let (member, balance) = ((index % MEMBERS + 1).try_into().unwrap(), Balance(1 << 40));
                let opening = Opening::new(account(index), member, balance, Default::default());
                openings[PLACEMENT.of_account(account(index)).index()].push(opening.unwrap());
            }
            let commands = |openings| {
                let upgrade = Command::Upgrade(Upgrade::of_new_ledger(rules).into());
                vec![Command::Open(CallRef(0), openings, Default::default()), upgrade]
            };
            self.run_epoch(openings.into_iter().map(commands).collect(), false);
        }
    }

    /// No member reaches its cap.
    fn set_caps(&mut self) {
        for member in 1..=MEMBERS + 2 {
            let limit = (1_u64 << 50).try_into().unwrap();
            let change = Change::SetCap(member.min(MEMBERS).try_into().unwrap(), Cap { limit, warn_below: limit });
            let op = AdminOp::new(TransferId(member.into()), AdminAction::Change(change));
            let mut commands = vec![Vec::new(); 6];
            commands[0].push(Command::LookedUpOp(CallRef(0), op.into(), self.archive_end(PartitionId::ADMIN)));
            self.run_epoch(commands, false);
        }
        (0..3).for_each(|_| _ = self.run_epoch(vec![Vec::new(); 6], false));
        assert!(self.executors[5].partition().has_caps());
    }

    fn archive_end(&self, partition: PartitionId) -> ArchiveOffset {
        self.executors[partition.index()].partition().archive_end()
    }
}

fn commit(executor: &mut Executor, payload: &[u8]) {
    #[cfg(feature = "spare-steps")]
    let entry = Entry::unpack_into(payload, executor.spare_steps());
    #[cfg(not(feature = "spare-steps"))]
    let entry = Entry::unpack(payload);
    executor.commit(entry.unwrap()).unwrap();
}

/// Callgrind collects within this function.
#[inline(never)]
fn measured(node: &mut Node, payloads: &[Vec<u8>], is_tick: bool) -> [u64; 5] {
    std::hint::black_box(node.execute(payloads, is_tick))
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
            false => 300 + self.heavy_tailed(accounts as f64) as u64 * 2_654_435_761 % (accounts - 300),
        });
        let credit = if credit == debit { 1 } else { credit };
        let amount = (1 + self.next() % 100_000).try_into().unwrap();
        Transfer::new(id, account(debit), account(credit), amount).unwrap()
    }

    /// As in `meridian bench`, 20% have a fee and 5% have two. References have 10 to 35 characters.
    fn hold(&mut self, transfer: Transfer) -> PaymentStep {
        let mut payment = PaymentStep::from(transfer).payment;
        let reference = format!("E2E-{:032x}", transfer.id.0);
        payment.reference = reference[..10 + self.next() as usize % 26].parse().unwrap();
        let mut legs = vec![payment.legs.first()];
        let percentile = self.next() % 100;
        for _ in [20, 5].into_iter().filter(|&share| percentile < share) {
            legs.push(Leg { credit: account(2 + self.next() % MEMBERS), amount: 25.try_into().unwrap() });
        }
        payment.legs = legs.try_into().unwrap();
        PaymentStep::first(payment, Deadline::default(), 600.try_into().ok()).unwrap()
    }
}

/// Waits until `RIVALS` programs have warmed up, so that they are all timed under the same noise.
fn meet_the_others(folder: &str) {
    std::fs::write(format!("{folder}/{}", std::process::id()), "").unwrap();
    while (std::fs::read_dir(folder).unwrap().count() as u64) < setting("RIVALS", 2) {
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

fn main() {
    let shape = std::env::args().nth(1).unwrap_or("confirmed".into());
    let shape = shape.as_str();
    let (accounts, open) = (setting("ACCOUNTS", 30_000_000), setting("OPEN", 100_000));
    let per_epoch = setting("PER_EPOCH", if matches!(shape, "payroll" | "posts") { 1_000 } else { 150 });
    let executors = || PLACEMENT.all().map(|id| Box::new(Executor::new(Partition::new(id, PLACEMENT)))).collect();
    let mut follower = shape.starts_with("behind").then(|| Follower { executors: executors() });
    #[cfg(feature = "spare-steps")]
    for executor in follower.iter_mut().flat_map(|it| &mut it.executors) {
        executor.set_audience(Audience::Only(1));
        executor.defer_receipts(shape == "behind");
    }
    let other_work = vec![0; setting("EVICT", 1_000_000) as usize / 8];
    let mut node = Node { executors: executors(), epoch: 0, events: Vec::new(), other_work, follower };
    let mut random = Random(setting("SEED", 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    node.open_accounts(accounts);
    if shape == "caps" {
        node.set_caps();
    }
    node.events.clear();
    #[cfg(feature = "audience")]
    node.executors.iter_mut().for_each(|it| it.set_audience(Audience::Only(1)));

    // A payee answers after 1 to 100 of these, which is 21.5 on average.
    let unit_of_lag = open as f64 / per_epoch as f64 / 21.5;
    // "holds" and "posts" alternate between opening `OPEN` holds and answering them all, and time one of the two.
    let (alternates, half_period) = (matches!(shape, "holds" | "posts"), open / per_epoch);
    let warm_up = setting("WARM_UP", 500_000) / per_epoch;
    let (mut due, mut times) = (BTreeMap::<u64, Vec<StepDecision>>::new(), Vec::new());
    let (mut profiler, mut calls, mut round) = (None, 0, 0);
    while (times.len() as u64) < setting("PAYMENTS", 600_000) / per_epoch {
        if round == warm_up && let Ok(folder) = std::env::var("MEET") {
            meet_the_others(&folder);
        }
        if round == warm_up && let Ok(file) = std::env::var("PERF") {
            let arguments = ["record", "-q", "-F", "19999", "-o", &file, "-p", &std::process::id().to_string()];
            profiler = Some(std::process::Command::new("perf").args(arguments).spawn().unwrap());
        }
        let mut commands = vec![Vec::new(); 6];
        let mut call = |id, random: &mut Random| {
            calls += 1;
            (CallRef(random.next() % 6 << 56 | calls), node.archive_end(PLACEMENT.of_id(id)))
        };
        let log_of = |request: &StepRequest| PLACEMENT.of_account(request.step.payment.debit).index();
        for hold in due.remove(&round).unwrap_or_default() {
            let mut post = Preparation::new(hold.step.payment.id, FollowUp::Post(None));
            post.found(hold, Some(ArchiveOffset(0)));
            let (origin, below) = call(hold.step.payment.id, &mut random);
            let request = post.absent(below, origin, &PLACEMENT).unwrap();
            commands[log_of(&request)].push(request.into_command(false));
        }
        let is_answering = alternates && round / half_period % 2 == 1;
        for row in (0..per_epoch).filter(|_| !is_answering) {
            let mut transfer = random.transfer(accounts);
            if shape == "payroll" {
                let employee = account(300 + random.next() % (accounts - 300));
                transfer = Transfer::new(transfer.id, account(round % 100), employee, transfer.amount).unwrap();
            }
            let step = if matches!(shape, "plain" | "payroll") { transfer.into() } else { random.hold(transfer) };
            let (origin, absent_below) = call(transfer.id, &mut random);
            let request = StepRequest { step, origin, absent_below, basis: None };
            if step.as_transfer().is_none() {
                let lag = 1 + (unit_of_lag * random.heavy_tailed(100.0)) as u64;
                let hold = StepDecision { step, outcome: StepOutcome::Held, time: time_of(node.epoch + 1) };
                due.entry(round + if alternates { half_period } else { lag }).or_default().push(hold)
            }
            commands[log_of(&request)].push(match shape {
                // A gateway logs a batch with one payer as a chain. Every other one here is as if it had several.
                "payroll" if round % 2 == 0 => request.into_command(row > 0).into_ordered(),
                "payroll" => request.into_command(row > 0),
                _ => request.into_command(false),
            });
        }
        let is_measured = round >= warm_up && is_answering == (shape == "posts");
        let time = node.run_epoch(commands, is_measured);
        times.extend(is_measured.then_some(time));
        for event in node.events.drain(..) {
            match event {
                Event::StepDecided(_, it) if matches!(it.outcome, StepOutcome::Held | StepOutcome::Settled) => {}
                Event::Decided(_, decision) if decision.outcome == Outcome::Settled => {}
                other => panic!("{other:?}"),
            }
        }
        round += 1;
    }
    if let Some(mut profiler) = profiler {
        std::process::Command::new("kill").args(["-INT", &profiler.id().to_string()]).status().unwrap();
        profiler.wait().unwrap();
    }
    let hash = |of: fn(&Partition) -> String| {
        crc32fast::hash(String::from_iter(node.executors.iter().map(|it| of(it.partition()))).as_bytes())
    };
    let mean = |phase: usize| times.iter().map(|it| it[phase]).sum::<u64>() / times.len() as u64 / per_epoch;
    let phases = String::from_iter((0..5).map(|phase| format!(" {} {}", PHASES[phase], mean(phase))));
    println!(
        "{shape} {} ns:{phases}; digest {:08x}, feeds {:08x}",
        (0..5).map(mean).sum::<u64>(),
        hash(|it| format!("{:?}", it.digest())),
        hash(|it| format!("{:?} {:?}", it.archive_end(), it.feed_end(1.try_into().unwrap()))),
    );
}
