//! Tests that the promises hold for workloads other than the contract workload.

use crate::harness::TestDir;

#[test]
fn few_accounts_near_their_limits_get_right_answers_in_bursts_through_a_failover() {
    let words = "drill leader-kill --keep . --seconds 1 --rate 1000 --accounts 140 --near-limits --burst 100";
    let report = TestDir::new().spawn(words).keeps_the_promises();
    assert!(report["declined_share"].as_f64().unwrap() > 0.05, "{report:#}");
}

#[test]
fn structured_ids_and_a_very_hot_creditor_get_right_answers() {
    let words =
        "bench --keep . --seconds 3 --rate 1000 --accounts 1000 --structured --hot-credits 80";
    let report = TestDir::new().spawn(words).keeps_the_promises();
    assert!(report["hot_credit_share"].as_f64().unwrap() > 0.5, "{report:#}");
}

#[test]
fn time_ordered_ids_get_right_answers_when_they_are_resubmitted() {
    let words = "bench --keep . --seconds 3 --rate 1000 --accounts 1000 --ids ordered";
    let report = TestDir::new().spawn(words).keeps_the_promises();
    assert!(report["resubmissions"].as_u64().unwrap() > 0, "{report:#}");
}

#[test]
fn accounts_near_their_limits_get_right_answers_while_an_operator_changes_them_and_takes_cutoffs() {
    let load = "--seconds 3 --rate 1000 --accounts 140 --near-limits";
    let words = format!("bench --keep . {load} --changes --cutoff-every 1");
    let report = TestDir::new().spawn(&words).keeps_the_promises();
    assert!(
        report["cutoff_max_ms"].is_f64() && report["verdict"]["checked"]["changes"] != 0,
        "{report:#}"
    );
}

#[test]
fn confirmed_payments_end_once_through_the_loss_of_a_site() {
    confirmed_payments_end_once("grpc");
}

#[test]
fn confirmed_payments_as_json_end_once_through_the_loss_of_a_site() {
    confirmed_payments_end_once("http");
}

fn confirmed_payments_end_once(protocol: &str) {
    let load = "--confirmed --cutoff-every 1 --seconds 1 --rate 500 --accounts 1000";
    let words = format!("drill site-loss --keep . {load} --protocol {protocol}");
    let report = TestDir::new().spawn(&words).keeps_the_promises();
    let count = |name: &str| report["verdict"]["checked"][name].as_u64().unwrap();
    let endings = ["holds_posted", "holds_voided", "holds_expired"].map(count);
    assert!(!endings.contains(&0) && count("holds") == endings.iter().sum::<u64>(), "{report:#}");
    // Of all holds, 95% have a reference, which is on at least four postings and notices.
    assert!(10 * count("references") > 37 * count("holds") && count("linked") > 0, "{report:#}");
    assert!(count("returns") > 0 && count("lookups") > count("lookups_of_nothing"), "{report:#}");
    assert_eq!(count("accounts_reconciled"), count("accounts_moved"), "{report:#}");
    for figure in
        ["hold_p99_ms", "post_p99_ms", "void_p99_ms", "hold_to_feed_p99_ms", "post_to_feed_p99_ms"]
    {
        assert!(report[figure].is_f64(), "{report:#}");
    }
}

#[test]
fn payrolls_beside_the_load_get_right_answers() {
    for kind in ["ordered", "independent"] {
        let words =
            format!("bench --keep . --seconds 3 --rate 1000 --accounts 1000 --payrolls {kind}");
        let report = TestDir::new().spawn(&words).keeps_the_promises();
        assert_eq!(report["payrolls"], 5, "{report:#}");
    }
}

#[test]
fn every_named_shape_gets_right_answers_over_grpc_and_over_http() {
    let dir = TestDir::with_lab();
    let bench = |options: String| {
        let load = "--seconds 1 --rate 2000 --accounts 20000";
        dir.spawn(&format!("bench --cluster lab.json {load} {options}"))
    };
    let start = |load::NamedShape { name, shape, .. }: &load::NamedShape| {
        ["grpc", "http"].map(|it| (*shape, bench(format!("--shape {name} --protocol {it}"))))
    };
    for together in load::NAMED_SHAPES.chunks(3) {
        for (shape, run) in together.iter().flat_map(start).collect::<Vec<_>>() {
            let (status, report) = run.finish();
            assert_eq!(report["violations"], 0, "{report:#}");
            assert_eq!(report["failures"], serde_json::json!([]), "{report:#}");
            assert!(status == Some(0) || report["missed"][0].is_string(), "{report:#}");
            let checked = &report["verdict"]["checked"];
            let [settled, declined] =
                ["settled", "declined"].map(|it| checked[it].as_u64().unwrap());
            assert!(settled > 0 && report["transfers"] == settled + declined, "{report:#}");
            assert_eq!(checked["accounts_reconciled"], checked["accounts_moved"], "{report:#}");
            assert_eq!(checked["lookups"] != 0, shape.lookups_percent > 0, "{report:#}");
        }
    }
    bench("--protocol http1 --batch 10".into()).keeps_the_promises();
}

#[test]
fn a_bench_whose_transfers_take_over_20_ms_does_not_pass() {
    let dir = TestDir::with_lab();
    dir.succeed("evict --over-ms 0 --cluster lab.json");
    dir.succeed("lab degrade a:b --delay-ms 20 --dir .");
    dir.succeed("lab degrade witness:all --delay-ms 20 --dir .");
    let words = "bench --cluster lab.json --seconds 3 --rate 500 --accounts 1000";
    let report = dir.spawn(words).keeps_the_promises();
    assert!(report["missed"].to_string().contains("must be under 20 ms"), "{report:#}");
}
