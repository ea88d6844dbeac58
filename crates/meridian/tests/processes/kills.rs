//! Kills processes while a benchmark, which is not told of the faults, checks every answer.

use lab::Roster;
use load::Population;

use crate::harness::{LIGHT_LOAD, Running, TestDir};

fn bench(dir: &TestDir) -> Running {
    dir.spawn(&format!("bench --cluster lab.json --seconds 3 {LIGHT_LOAD}")).under_way()
}

#[test]
fn killing_any_one_machine_under_load_loses_and_doubles_nothing() {
    let dir = TestDir::with_lab();
    for machine in Roster::USUAL.all() {
        let load = bench(&dir);
        dir.succeed(&format!("lab kill {machine} --dir ."));
        load.keeps_the_promises();
        dir.succeed("lab up --dir .");
    }
}

#[test]
fn killing_all_seven_under_load_loses_and_doubles_nothing() {
    let dir = TestDir::with_lab();
    let load = bench(&dir);
    dir.succeed("lab kill all --dir .");
    dir.succeed("lab start all --dir .");
    load.keeps_the_promises();
}

/// Shows that the benchmark's checker can fail. Otherwise the other tests would prove nothing.
#[test]
fn a_transfer_that_the_benchmark_did_not_send_fails_the_run_and_its_history() {
    let dir = TestDir::new();
    let load = dir
        .spawn(&format!("bench --keep . --seed 5 --seconds 5 --history seen {LIGHT_LOAD}"))
        .under_way();
    let busiest: Vec<_> =
        Population::new(5, 1000).openings().take(2).map(|terms| terms.account).collect();
    dir.succeed(&format!(
        "transfer --cluster lab.json --debit {} --credit {} --amount 1",
        busiest[0], busiest[1]
    ));

    let (status, report) = load.finish();
    assert_eq!(status, Some(1), "{report:#}");
    assert!(report["violations"].as_u64().unwrap() > 0);
    assert_eq!(dir.spawn("check seen").finish().0, Some(1));
}
