//! Executes epochs on one replica of each of six partitions, with receipts: `b old|new MODE EPOCHS PER_EPOCH`.
macro_rules! bench {
    ($name:ident, $l:ident, $rules:expr, $command:expr) => {
        fn $name(mode: &str, epochs: u64, per: u64) {
            use $l::*;
            let placement = Placement { key: [1; 16], partitions: 6.try_into().unwrap() };
            let mut xs: Vec<_> =
                placement.all().map(|p| Executor::new(Partition::new(p, placement))).collect();
            let mut seed = 1u64;
            let mut random = move || {
                seed ^= seed << 13;
                seed ^= seed >> 7;
                seed ^= seed << 17;
                seed
            };
            let (mut decided, mut archived, mut receipted, mut events) = (0, 0, 0, Vec::new());
            for epoch in 1..=epochs + 1 {
                let mut commands = vec![Vec::new(); 6];
                if epoch == 1 {
                    commands[0].push(Command::Upgrade(Upgrade::of_new_ledger($rules(mode)).into()));
                    for n in 1..=100_000u64 {
                        let o = Opening::new(
                            n.try_into().unwrap(),
                            (n % 140 + 1).try_into().unwrap(),
                            Balance(1 << 40),
                            Default::default(),
                        )
                        .unwrap();
                        let log = &mut commands[placement.of_account(o.account).index()];
                        match log.last_mut() {
                            Some(Command::Open(_, all, _)) => all.push(o),
                            _ => log.push(Command::Open(CallRef(0), vec![o], Default::default())),
                        }
                    }
                } else {
                    for place in 0..per as usize {
                        let (id, debit) = (
                            TransferId(u128::from(random()) << 64 | u128::from(random())),
                            random() % 99_999 + 1,
                        );
                        let transfer = Transfer::new(
                            id,
                            debit.try_into().unwrap(),
                            ((debit + random() % 99_999) % 100_000 + 1).try_into().unwrap(),
                            500.try_into().unwrap(),
                        )
                        .unwrap();
                        let end = |id| xs[placement.of_id(id).index()].partition().archive_end();
                        let (debit, command) = $command(
                            mode,
                            Request { transfer, origin: CallRef(0), absent_below: end(id) },
                            events.get(place),
                            &end,
                            &placement,
                        );
                        commands[placement.of_account(debit).index()].push(command);
                    }
                }
                events.clear();
                for (x, commands) in xs.iter_mut().zip(commands) {
                    let receipts = Vec::from_iter(x.receipt(Epoch(epoch - 1)));
                    if epoch > 3 {
                        receipted += receipts[0].len_in_bytes();
                    }
                    x.commit(Entry {
                        epoch: Epoch(epoch),
                        time: Timestamp(1_800_000_000_000 + epoch),
                        commands,
                        receipts,
                    })
                    .unwrap();
                }
                while xs.iter().any(|x| x.partition().epoch().0 < epoch) {
                    for to in placement.all() {
                        for from in placement.all().filter(|&it| it != to) {
                            while let Some(step) = xs[to.index()].awaited(from)
                                && let Some(m) = xs[from.index()].message(to, step).cloned()
                            {
                                xs[to.index()].receive(from, step, m);
                            }
                        }
                        while xs[to.index()].advance(&mut events).unwrap() != Advance::Blocked {}
                    }
                }
                let bytes: usize = xs
                    .iter_mut()
                    .filter_map(|x| x.partition_mut().take_records())
                    .map(|it| it.bytes.len())
                    .sum();
                if epoch > 1 {
                    archived += bytes;
                    decided +=
                        events.iter().filter(|it| !matches!(it, Event::Undecided(..))).count();
                }
            }
            assert_eq!(decided as u64, epochs * per);
            println!(
                "archive {} and receipts {} bytes each",
                archived / decided,
                receipted / decided
            );
        }
    };
}
bench!(before, old, |_| Rules::V2, |_, it: Request, _, _, _| (
    it.transfer.debit,
    Command::Transfer(it)
));
bench!(after, new, |mode| if mode == "off" { Rules::V2 } else { Rules::PAYMENTS }, command);
fn command(
    mode: &str,
    plain: new::Request,
    last: Option<&new::Event>,
    end: &dyn Fn(new::TransferId) -> new::ArchiveOffset,
    placement: &new::Placement,
) -> (new::AccountId, new::Command) {
    use new::*;
    if mode.len() <= 3 {
        return (plain.transfer.debit, Command::Transfer(plain));
    }
    let request = match last {
        Some(Event::StepDecided(_, held)) if held.outcome == StepOutcome::Held => {
            let mut post = Preparation::new(held.step.payment.id, FollowUp::Post(None));
            post.found(**held, None);
            post.absent(end(held.step.payment.id), CallRef(0), placement).unwrap()
        }
        _ => {
            let payment = Payment {
                reference: "INV-2027-000123456".parse().unwrap(),
                ..PaymentStep::from(plain.transfer).payment
            };
            let step = PaymentStep::first(
                payment,
                Default::default(),
                (mode == "holds").then_some(HoldSeconds::MAX),
            )
            .unwrap();
            StepRequest { step, origin: CallRef(0), absent_below: plain.absent_below, basis: None }
        }
    };
    (request.step.payment.debit, request.into_command(false))
}
fn main() {
    let a: Vec<_> = std::env::args().collect();
    (if a[1] == "old" { before } else { after })(
        &a[2],
        a[3].parse().unwrap(),
        a[4].parse().unwrap(),
    )
}
