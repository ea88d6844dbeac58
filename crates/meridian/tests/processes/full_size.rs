//! Open bugs that only a long run shows. Each test takes minutes or a whole machine, so CI leaves them out.
//! CONTRIBUTING.md has the command.

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{Running, TestDir};

/// Keeps this thread, and every process that it starts from now on, on so many cores.
fn confine_to(cores: usize) {
    let all = std::thread::available_parallelism().unwrap().get();
    let thread = fs::read_link("/proc/thread-self").unwrap();
    let mut taskset = Command::new("taskset");
    taskset.args(["-cp", &format!("{}-{}", all - cores, all - 1)]).arg(thread.file_name().unwrap());
    assert!(taskset.status().unwrap().success());
}

fn run(words: &str) -> Value {
    TestDir::on_any_cores().spawn(&format!("{words} --keep .")).keeps_the_promises()
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "needs 32 idle cores"]
    #[should_panic(expected = "p99 was not under 20ms")]
    fn confirmed_payments_meet_their_aims_at_40_000_a_second() {
        assert_eq!(run("bench --confirmed --seconds 10 --accounts 300000")["missed"], json!([]));
    }

    #[test]
    #[ignore = "needs 32 idle cores"]
    #[should_panic(expected = "in the second from")]
    fn transfers_take_under_20_ms_while_a_site_catches_up() {
        assert_eq!(run("drill rejoin")["missed"], json!([]));
    }

    #[test]
    #[ignore = "starves two cores for a minute"]
    #[should_panic(expected = "the overload has cost most of the rate")]
    fn starved_nodes_keep_half_their_rate_in_an_overload() {
        confine_to(2);
        let [usual, overloaded] = [4_000, 60_000].map(|rate| {
            let words = format!("bench --machines 6 --seconds 4 --rate {rate} --accounts 1000");
            run(&words)["final_per_s"].as_u64().unwrap()
        });
        assert!(
            overloaded >= usual / 2,
            "the overload has cost most of the rate: {overloaded} of {usual}"
        );
    }

    /// With enough cores it ends in about a minute.
    #[test]
    #[ignore = "starves a core for five minutes"]
    #[should_panic(expected = "the drill does not pass a sound cluster")]
    fn the_drill_of_a_long_history_passes_on_one_core() {
        confine_to(1);
        let (dir, started) = (TestDir::on_any_cores(), Instant::now());
        let mut command = dir.command(
            "drill long-history --seconds 3 --keep . --partitions 1 --keep-local 1MB --rate 40000 \
             --batch 200 --accounts 1000",
        );
        let mut drill = Running(command.stderr(Stdio::null()).spawn().unwrap());
        while drill.0.try_wait().unwrap().is_none() {
            let is_early = started.elapsed() < Duration::from_secs(300);
            assert!(is_early, "the drill does not pass a sound cluster in five minutes");
            std::thread::sleep(Duration::from_secs(1));
        }
        let report: Value = serde_json::from_reader(drill.0.stdout.take().unwrap()).unwrap();
        assert_eq!(report["violations"], 0, "{report:#}");
        assert_eq!(report["failures"], json!([]), "the drill does not pass a sound cluster");
    }
}
