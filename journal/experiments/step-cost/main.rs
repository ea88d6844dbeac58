//! Executes confirmed payments in six partitions on one thread: `step-cost ACCOUNTS EPOCHS PAYMENTS_PER_EPOCH`.

extern crate self as replication;

#[path = "../../../crates/core/node/src/entry.rs"]
#[allow(dead_code)]
mod entry;

use std::time::Duration;

use bytes::Bytes;
use cpu_time::ThreadTime as Instant;
use ledger::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub struct LogCut {
    term: u64,
    last_epoch: u64,
    stable_epoch: u64,
}

/// The leaders log receipts once a tick.
const EPOCHS_PER_TICK: u64 = 6;

fn account(index: u64) -> AccountId {
    (0x5123_4567_89ab_cdef + index).try_into().unwrap()
}

#[inline(never)]
fn lead(executor: &Executor, epoch: u64, commands: Vec<Command>) -> Bytes {
    let receipts = (executor.receipted().0 + 1..).map_while(|it| executor.receipt(Epoch(it)));
    let receipts = if epoch % EPOCHS_PER_TICK == 0 { receipts.collect() } else { Vec::new() };
    let time = Timestamp(1_800_000_000_000 + epoch / 2);
    let payload = entry::encode(&Entry { epoch: Epoch(epoch), time, commands, receipts });
    let logged = entry::decode(&payload, 0, &[]);
    logged.receipts.iter().for_each(|it| executor.check_receipt(it).unwrap());
    payload
}

fn sweep(executors: &mut [Executor], events: &mut Vec<Event>) {
    loop {
        let mut has_advanced = false;
        for executor in &mut *executors {
            has_advanced |= executor.advance(events).unwrap() != Advance::Blocked;
        }
        if !Executor::share_messages(executors) && !has_advanced {
            return;
        }
    }
}

fn execute(executors: &mut [Executor], epoch: u64, payloads: &[Bytes], events: &mut Vec<Event>) {
    for (executor, payload) in executors.iter_mut().zip(payloads) {
        executor.commit(entry::decode(payload, 0, &[])).unwrap();
    }
    sweep(executors, events);
    if epoch % EPOCHS_PER_TICK == 0 {
        executors.iter_mut().for_each(|it| drop(it.partition_mut().take_records()));
    }
}

#[inline(never)]
fn follow(executors: &mut [Executor], epoch: u64, payloads: &[Bytes], events: &mut Vec<Event>) {
    execute(executors, epoch, payloads, events);
    std::hint::black_box(epoch);
}

#[inline(never)]
fn replay(executor: &mut Executor, log: &[Bytes]) {
    let mut events = Vec::new();
    for payload in log {
        executor.commit(entry::decode(payload, 0, &[])).unwrap();
        while executor.partition().epoch() < executor.receipted() {
            executor.advance(&mut events).unwrap();
            events.clear();
        }
        drop(executor.partition_mut().take_records());
    }
}

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [accounts, epochs, per_epoch] = arguments[..] else { panic!("three numbers") };
    let rules = std::env::var("RULES").map_or(4, |it| it.parse::<u8>().unwrap()).try_into().unwrap();
    let placement = Placement { key: [1; 16], partitions: 6.try_into().unwrap() };
    let new = |id| Executor::new(Partition::new(id, placement));
    let mut executors: Vec<_> = placement.all().map(new).collect();
    let mut seed = 1_u64;
    let mut random = move || {
        seed ^= seed << 13;
        seed ^= seed >> 7;
        seed ^= seed << 17;
        seed
    };
    let (mut events, mut epoch, mut opened) = (Vec::new(), 0, 0);
    while opened < accounts || epoch % EPOCHS_PER_TICK != 0 {
        epoch += 1;
        let mut openings = vec![Vec::new(); 6];
        for index in opened..accounts.min(opened + 6_000) {
            let (member, balance) = ((index % 140 + 1).try_into().unwrap(), Balance(1 << 24));
            let opening = Opening::new(account(index), member, balance, Default::default());
            openings[placement.of_account(account(index)).index()].push(opening.unwrap());
            opened += 1;
        }
        let log = |(executor, openings): (&Executor, _)| {
            let open = Command::Open(CallRef(0), openings, Default::default());
            let upgrade = Command::Upgrade(Upgrade::of_new_ledger(rules).into());
            let receipts = (executor.receipted().0 + 1..).map_while(|it| executor.receipt(Epoch(it)));
            let (commands, receipts) = (vec![open, upgrade], receipts.collect());
            entry::encode(&Entry { epoch: Epoch(epoch), commands, receipts, ..Entry::default() })
        };
        let payloads: Vec<_> = executors.iter().zip(openings).map(log).collect();
        execute(&mut executors, epoch, &payloads, &mut events);
        events.clear();
    }
    let checkpoint = executors[1].partition_mut().image();
    let mut stored = Vec::new();
    checkpoint.write_to(&mut stored).unwrap();

    // An account's share of the traffic falls with its rank, and the ranks are scattered over the table.
    let pick = |random: u64| {
        let rank = (accounts as f64).powf((random >> 11) as f64 / (1_u64 << 53) as f64) as u64;
        2 + rank * 2_654_435_761 % (accounts - 2)
    };
    let (mut leading, mut following) = (Duration::ZERO, Duration::ZERO);
    let (mut log, mut bytes, mut bodies, mut decided, mut calls) = (Vec::new(), 0, 0, 0, [0_u64; 6]);
    let mut granted = std::collections::VecDeque::from(vec![Vec::<StepDecision>::new(); 8]);
    // A node's thread has other work between two epochs, which drives the ledger out of the cache.
    let mut other_work = vec![0_u64; std::env::var("EVICT").map_or(0, |it| it.parse::<usize>().unwrap()) / 8];
    for epoch in epoch + 1..=epoch + epochs {
        let mut commands = vec![Vec::new(); 6];
        for hold in granted.pop_front().unwrap() {
            let Payment { id, debit, .. } = hold.step.payment;
            let mut post = Preparation::new(id, FollowUp::Post(None));
            post.found(hold, None);
            let below = executors[placement.of_id(id).index()].partition().archive_end();
            let request = post.absent(below, CallRef(random()), &placement).unwrap();
            commands[placement.of_account(debit).index()].push(request.into_command(false));
        }
        for _ in 0..per_epoch {
            let id = TransferId(u128::from(random()) << 64 | u128::from(random()));
            // As in the contract: one account has 15% of the debits, and another 25% of the credits.
            let debit = if random() % 100 < 15 { 0 } else { pick(random()) };
            let credit = if random() % 100 < 25 { 1 } else { pick(random()) };
            let credit = if credit == debit { 1 } else { credit };
            let amount = (1 + random() % if debit == 0 { 20 } else { 100_000 }).try_into().unwrap();
            let transfer = Transfer::new(id, account(debit), account(credit), amount).unwrap();
            let gateway = random() % 6;
            calls[gateway as usize] += 1;
            let origin = CallRef(gateway << 56 | (gateway + 1) * 0x1234_5678_9abc + calls[gateway as usize]);
            let absent_below = executors[placement.of_id(id).index()].partition().archive_end();
            let absent_below = ArchiveOffset(absent_below.0 >> 16 << 16);
            let reference = "E2E-0123456789-0123456789-012345678".parse().unwrap();
            let payment = Payment { reference, ..PaymentStep::from(transfer).payment };
            let step = PaymentStep::first(payment, Deadline::default(), 600.try_into().ok()).unwrap();
            let command = StepRequest { step, origin, absent_below, basis: None }.into_command(false);
            commands[placement.of_account(transfer.debit).index()].push(command);
        }
        let began = Instant::now();
        let payloads: Vec<_> =
            executors.iter().zip(commands).map(|(it, commands)| lead(it, epoch, commands)).collect();
        leading += began.elapsed();
        std::hint::black_box(&mut other_work).iter_mut().step_by(8).for_each(|it| *it += 1);
        let led = Instant::now();
        follow(&mut executors, epoch, &payloads, &mut events);
        following += led.elapsed();
        decided += events.len() as u64;
        granted.push_back(Vec::from_iter(events.drain(..).filter_map(|it| match it {
            Event::StepDecided(_, it) => Some(*it).filter(|it| it.outcome == StepOutcome::Held),
            other => panic!("{other:?}"),
        })));
        bytes += payloads.iter().map(Bytes::len).sum::<usize>();
        let receipts = payloads.iter().flat_map(|it| entry::decode(it, 0, &[]).receipts);
        bodies += receipts.map(|it| it.len_in_bytes() - size_of::<Receipt>()).sum::<usize>();
        log.push(payloads[1].clone());
    }
    assert!(decided > epochs * per_epoch * 3 / 2);
    let digests = executors.iter().map(|it| format!("{:?}", it.partition().digest()));
    let digest = crc32fast::hash(digests.collect::<String>().as_bytes());

    let began = Instant::now();
    let mut restarted = Executor::new(Partition::read_from(&mut &stored[..]).unwrap());
    let loaded = Instant::now();
    replay(&mut restarted, &log);
    let units = (epochs * per_epoch.max(1)) as f64;
    let each = |time: Duration| time.as_nanos() as f64 / units;
    println!(
        "each: execute {:.0} ns, lead {:.0} ns, replay of one partition {:.0} ns, log {:.1} bytes, bodies {:.1}; \
         load of one partition {:.2?}; digest {digest:08x}",
        each(following),
        each(leading),
        each(loaded.elapsed()),
        bytes as f64 / units,
        bodies as f64 / units,
        loaded.duration_since(began),
    );
}
