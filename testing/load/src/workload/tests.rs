use std::collections::{BTreeMap, BTreeSet};

use super::*;

const RATE: u64 = 40_000;

fn jobs(seed: u64, accounts: u64, span: Duration) -> Vec<Job> {
    let population = Population::new(seed, accounts);
    Workload::new(population, seed, RATE).take_while(|job| job.due < span).collect()
}

fn new_transfers(jobs: &[Job]) -> Vec<Transfer> {
    let new = |job: &Job| match job.request {
        Request::Transfer(transfer) if !job.is_repeat => Some(transfer),
        _ => None,
    };
    jobs.iter().filter_map(new).collect()
}

fn commonest<T: Copy + Ord>(items: impl Iterator<Item = T>) -> (T, usize) {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_insert(0) += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).unwrap()
}

#[track_caller]
fn assert_share(count: usize, whole: usize, expected: f64) {
    let share = count as f64 / whole as f64;
    assert!((share / expected - 1.0).abs() < 0.05, "{share} is not about {expected}");
}

#[test]
fn the_mix_is_the_contracts() {
    let jobs = jobs(1, 30_000_000, HOT_PERIOD);
    let transfers = new_transfers(&jobs);
    let all = transfers.len();
    assert_share(all, (RATE * HOT_PERIOD.as_secs()) as usize, 1.0);
    assert_eq!(transfers.iter().map(|transfer| transfer.id).collect::<BTreeSet<_>>().len(), all);
    assert_share(commonest(transfers.iter().map(|transfer| transfer.debit)).1, all, 0.15);
    assert_share(commonest(transfers.iter().map(|transfer| transfer.credit)).1, all, 0.25);
    assert_share(jobs.iter().filter(|job| job.is_repeat).count(), all, 0.01);
    assert_share(
        jobs.iter().filter(|job| matches!(job.request, Request::Balance(_))).count(),
        all,
        0.25,
    );
    assert_share(jobs.iter().filter(|job| job.site == 0).count(), jobs.len(), 0.5);
}

#[test]
fn one_in_twenty_is_declined_and_the_hot_creditor_spends_its_takings() {
    let population = Population::new(2, 10_000);
    let transfers = new_transfers(&jobs(2, 10_000, HOT_PERIOD));
    let mut accounts: BTreeMap<_, _> =
        population.openings().map(|opening| (opening.account, opening)).collect();
    let (hot, _) = commonest(transfers.iter().map(|transfer| transfer.credit));
    let (mut declined, mut taken) = (0, 0);
    for Transfer { debit, credit, amount, .. } in transfers.iter().copied() {
        let Some(left) = accounts[&debit].balance.debit(amount, accounts[&debit].limit) else {
            declined += 1;
            continue;
        };
        accounts.get_mut(&debit).unwrap().balance = left;
        accounts.get_mut(&credit).unwrap().balance.0 += amount.get() as i64;
        taken += if credit == hot { amount.get() as i64 } else { 0 };
    }
    assert_share(declined, transfers.len(), 0.05);
    assert!(accounts[&hot].balance.0 < taken / 50);
}

#[test]
fn the_hot_accounts_move() {
    let transfers = new_transfers(&jobs(3, 1_000_000, 2 * HOT_PERIOD));
    let hottest = |half: &[Transfer]| {
        (
            commonest(half.iter().map(|each| each.debit)).0,
            commonest(half.iter().map(|each| each.credit)).0,
        )
    };
    let (early, late) = transfers.split_at(transfers.len() / 2);
    assert!(hottest(early).0 != hottest(late).0 && hottest(early).1 != hottest(late).1);
}

#[test]
fn a_seed_repeats_its_run_even_on_the_fewest_accounts() {
    let run = |seed| jobs(seed, crate::ACCOUNTS_MIN, Duration::from_secs(1));
    assert_eq!(run(4), run(4));
    assert_ne!(run(4), run(5));
}

fn shaped(accounts: u64, shape: Shape) -> (Population, Vec<Job>) {
    let population = Population::new(6, accounts).shaped(shape);
    (
        population.clone(),
        Workload::new(population, 6, RATE).take_while(|job| job.due < HOT_PERIOD / 4).collect(),
    )
}

#[test]
fn one_account_can_take_two_credits_in_five() {
    let transfers =
        new_transfers(&shaped(1_000_000, Shape { hot_credit_percent: 40, ..Shape::CONTRACT }).1);
    assert_share(
        commonest(transfers.iter().map(|transfer| transfer.credit)).1,
        transfers.len(),
        0.4,
    );
}

#[test]
fn bursts_leave_at_one_instant_and_keep_the_rate() {
    let (_, jobs) = shaped(1_000, Shape { burst: 500.try_into().ok(), ..Shape::CONTRACT });
    assert!(jobs.is_sorted_by_key(|job| job.due));
    assert!(
        jobs.chunk_by(|one, next| one.due == next.due)
            .all(|burst| new_transfers(burst).len() == 500)
    );
    assert_share(new_transfers(&jobs).len(), (RATE * HOT_PERIOD.as_secs() / 4) as usize, 1.0);
}

#[test]
fn near_their_limits_every_bank_has_an_account_and_every_account_runs_short() {
    let (population, jobs) = shaped(140, Shape::CONTRACT.near_limits());
    assert!(population.openings().map(|opening| opening.member).eq(Population::members()));
    let spendable =
        |opening: model::Opening| (opening.account, opening.balance.spendable(opening.limit));
    let mut funds: BTreeMap<_, _> = population.openings().map(spendable).collect();
    let mut ran_short = BTreeSet::new();
    for Transfer { debit, credit, amount, .. } in new_transfers(&jobs) {
        let amount = i128::from(amount.get());
        if funds[&debit] < amount {
            ran_short.insert(debit);
        } else {
            funds.extend([(debit, funds[&debit] - amount), (credit, funds[&credit] + amount)]);
        }
    }
    assert_eq!(ran_short.len(), 140);
}

#[test]
fn structured_ids_differ_in_few_bits_and_never_repeat() {
    let (population, jobs) = shaped(1_000_000, Shape { structured: true, ..Shape::CONTRACT });
    let transfers = new_transfers(&jobs);
    assert_eq!(
        transfers.iter().map(|each| each.id).collect::<BTreeSet<_>>().len(),
        transfers.len()
    );
    assert!(
        transfers.iter().map(|each| (each.id.0 >> 48) as u32).collect::<BTreeSet<_>>().len() <= 140
    );
    for Transfer { debit, .. } in transfers {
        assert!(debit.get().is_multiple_of(60_000));
        assert_eq!(population.account(population.index(debit)), debit);
    }
}

const DAY: Duration = Duration::from_secs(20);

fn day(name: &str) -> (Population, Vec<Job>) {
    let named = crate::NAMED_SHAPES.into_iter().find(|it| it.name == name).unwrap();
    let population = Population::new(7, crate::NAMED_SHAPE_ACCOUNTS_MIN).shaped(named.shape);
    let jobs = Workload::new(population.clone(), 7, RATE).take_while(|job| job.due < DAY);
    (population, jobs.collect())
}

#[test]
fn every_named_shape_has_the_mean_rate_and_its_own_mix() {
    for crate::NamedShape { name, shape, .. } in crate::NAMED_SHAPES {
        let (population, jobs) = day(name);
        assert!(jobs.is_sorted_by_key(|job| job.due), "{name}");
        let expected = (RATE * DAY.as_secs()) as f64;
        let has = |share: f64, is_counted: fn(&&Job) -> bool| {
            let count = jobs.iter().filter(is_counted).count() as f64;
            assert!((count - share * expected).abs() <= 0.1 * share * expected, "{name}: {count}");
        };
        has(1.0, |job| job.is_new_transfer());
        has(share(shape.site_a_percent), |job| job.is_new_transfer() && job.site == 0);
        has(share(shape.reads_percent), |job| matches!(job.request, Request::Balance(_)));
        has(share(shape.lookups_percent), |job| matches!(job.request, Request::Lookup(_)));
        has(share(shape.resubmissions_percent) + share(shape.hedged_percent), |job| job.is_repeat);

        let batched: Vec<_> = jobs.iter().filter(|job| job.batch.is_some()).collect();
        assert_eq!(batched.is_empty(), !shape.group.is_batch(), "{name}");
        for batch in batched.split_inclusive(|job| job.batch.unwrap().is_last) {
            let call =
                |job: &Job| (job.due, job.site, population.bank(population.index(job.owner())));
            assert_eq!(batch.len(), usize::from(shape.group.len), "{name}");
            assert!(batch.iter().all(|job| call(job) == call(batch[0])), "{name}");
        }
    }
}

#[test]
fn peaks_and_ramps_put_their_share_of_the_transfers_where_they_say() {
    let check = |name, is_counted: fn(Duration) -> bool, expected| {
        let dues: Vec<_> = day(name).1.into_iter().filter(Job::is_new_transfer).collect();
        assert_share(dues.iter().filter(|job| is_counted(job.due)).count(), dues.len(), expected);
    };
    check("standing-orders", |due| due.subsec_millis() < 100, 0.5);
    check("ticket-sale", |due| due.as_secs() % 10 == 0, 0.4);
    check("tax-deadline", |due| due.as_secs() == 19, 1.76 / 20.0);
}

#[test]
fn money_that_is_passed_on_cannot_be_paid_from_an_opening_balance() {
    let (population, jobs) = day("sweeps");
    for sweep in new_transfers(&jobs).chunks(10) {
        for [earlier, later] in sweep.array_windows() {
            assert_eq!((later.debit, later.amount), (earlier.credit, earlier.amount));
            let opening = population.opening(population.index(later.debit));
            assert!(opening.balance.debit(later.amount, opening.limit).is_none());
        }
    }
}
