//! What caps add to execution and to the logs: `cap-cost TRANSFERS_PER_EPOCH CAPPED_MEMBERS MEMBERS_AT_THEIR_CAPS`.

use ledger::*;

const ACCOUNTS: u64 = 28_000;
const MEMBERS: u64 = 140;
const TRANSFERS: u64 = 40_000;

fn account(index: u64) -> AccountId {
    (0x5123_4567_89ab_cdef + index).try_into().unwrap()
}

/// Commits and executes one epoch in every partition, with the receipts of the last. Returns the bytes of the entries, and how many
/// answers came from the third pass.
fn run_epoch(executors: &mut [Executor], commands: Vec<Vec<Command>>, events: &mut Vec<Event>) -> (usize, usize) {
    let (mut bytes, mut late) = (Vec::new(), 0);
    for (executor, commands) in executors.iter_mut().zip(commands) {
        let receipts = executor.receipt(executor.logged()).into_iter().collect();
        let entry = Entry { epoch: executor.logged().next(), commands, receipts, ..Entry::default() };
        entry.pack(&mut bytes);
        executor.commit(entry).unwrap();
    }
    loop {
        let mut has_advanced = false;
        for executor in &mut *executors {
            let before = events.len();
            let advance = executor.advance(events).unwrap();
            has_advanced |= advance != Advance::Blocked;
            if let Advance::Finished { .. } = advance {
                late += events.len() - before;
                executor.partition_mut().take_records();
            }
        }
        if !Executor::share_messages(executors) && !has_advanced {
            return (bytes.len(), late);
        }
    }
}

#[inline(never)]
fn measured(executors: &mut [Executor], commands: Vec<Vec<Command>>, events: &mut Vec<Event>) -> (usize, usize) {
    std::hint::black_box(run_epoch(executors, commands, events))
}

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [per_epoch, capped, at_cap] = arguments[..] else { panic!("three numbers") };
    let placement = Placement { key: [1; 16], partitions: 6.try_into().unwrap() };
    let mut executors: Vec<_> = placement.all().map(|id| Executor::new(Partition::new(id, placement))).collect();
    let mut events = Vec::new();

    let mut commands = vec![vec![Command::Upgrade(Upgrade::of_new_ledger(Rules::NEWEST).into())]; 6];
    for index in 0..ACCOUNTS {
        let opening = Opening::new(account(index), (index % MEMBERS + 1).try_into().unwrap(), Balance(1 << 40), Default::default());
        commands[placement.of_account(account(index)).index()].push(Command::Open(CallRef(0), vec![opening.unwrap()], Default::default()));
    }
    run_epoch(&mut executors, commands, &mut events);
    // The last members are capped first, so member 1, which has the hot debit account, is the last to be at its cap.
    let mut commands = vec![Vec::new(); 6];
    for rank in 0..capped {
        let cap = Cap { limit: if rank < at_cap { 0 } else { 1 << 40 }.try_into().unwrap(), warn_below: Default::default() };
        let op = AdminOp::new(TransferId(rank.into()), AdminAction::Change(Change::SetCap((MEMBERS - rank).try_into().unwrap(), cap)));
        commands[0].push(Command::LookedUpOp(CallRef(0), op.into(), ArchiveOffset(u64::MAX)));
    }
    run_epoch(&mut executors, commands, &mut events);
    run_epoch(&mut executors, vec![Vec::new(); 6], &mut events);
    events.clear();

    let mut seed = 1_u64;
    let mut random = move || {
        seed ^= seed << 13;
        seed ^= seed >> 7;
        seed ^= seed << 17;
        seed
    };
    let (mut bytes, mut bids, mut declines) = (0, 0, 0);
    for _ in 0..TRANSFERS / per_epoch {
        let mut commands = vec![Vec::new(); 6];
        for _ in 0..per_epoch {
            // As in the contract: one account has 15% of the debits, and another 25% of the credits.
            let debit = if random() % 100 < 15 { 0 } else { 2 + random() % (ACCOUNTS - 2) };
            let credit = if random() % 100 < 25 { 1 } else { 2 + random() % (ACCOUNTS - 2) };
            let credit = if credit == debit { 1 } else { credit };
            let id = TransferId(u128::from(random()) << 64 | u128::from(random()));
            let transfer = Transfer::new(id, account(debit), account(credit), (1 + random() % 100_000).try_into().unwrap()).unwrap();
            let absent_below = executors[placement.of_id(id).index()].partition().archive_end();
            let request = Request { transfer, origin: CallRef(random() >> 40), absent_below };
            commands[placement.of_account(transfer.debit).index()].push(Command::Transfer(request));
        }
        let (logged, late) = measured(&mut executors, commands, &mut events);
        let is_over = |it: &Event| matches!(it, Event::Decided(_, it) if it.outcome == Outcome::Declined(DeclineReason::CapExceeded));
        assert!(events.len() as u64 == per_epoch && events.iter().all(|it| matches!(it, Event::Decided(..))));
        (bytes, bids, declines) = (bytes + logged, bids + late, declines + events.drain(..).filter(is_over).count());
    }
    let each = |count| count as f64 / TRANSFERS as f64;
    println!("{:.1} bytes of log each, {:.1}% bids, {:.1}% declined", each(bytes), 100.0 * each(bids), 100.0 * each(declines));
}
