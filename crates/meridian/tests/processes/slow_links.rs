//! Tests that restarted nodes connect over links on which every answer about a certificate is late.

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https, until};
use crate::maintenance::status_at;
use crate::recovery::await_site_a_serving_alone;

fn await_service(dir: &TestDir) {
    until(|| ![Value::Null, "unavailable".into()].contains(&status_at(dir, "a1")["mode"]));
}

/// Without b3, the nodes of site B have no majority nearby.
#[test]
fn the_sites_connect_after_a_power_loss_over_a_link_of_300_ms() {
    let dir = TestDir::with_lab();
    dir.succeed("evict --over-ms 0 --cluster lab.json");
    dir.succeed("lab kill all --dir .");
    dir.succeed("lab degrade a:b --delay-ms 150 --dir .");
    for target in ["a", "b1", "b2", "witness"] {
        dir.succeed(&format!("lab start {target} --dir ."));
    }
    for node in ["a1", "a2", "a3", "b1", "b2", "witness"] {
        until(|| {
            let status = status_at(&dir, node);
            status["nodes"].as_array().into_iter().flatten().filter(|it| it["up"] == true).count()
                == 6
        });
    }
    // After a power loss the ledger waits for every disk. It must then go on without b3 again.
    dir.succeed("lab start b3 --dir .");
    await_service(&dir);
    dir.succeed("lab kill b3 --dir .");
    dir.succeed("transfer --debit 1 --credit 2 --amount 1 --timeout 60 --cluster lab.json");
}

#[test]
fn a_witness_behind_a_thin_link_returns_despite_2000_revocations() {
    let dir = TestDir::with_lab();
    let revoke = json!({ "revoke": Vec::from_iter((1..=2000).map(|it| format!("{it:032}"))) });
    let answer = https(&dir.cluster(), Caller::Operator, "a1", "POST /v1/policy", &revoke);
    assert_eq!(answer.unwrap().0, 200);
    dir.succeed("lab kill all --dir .");
    dir.succeed("lab degrade witness:all --mbit 10 --dir .");
    dir.succeed("lab start all --dir .");
    await_service(&dir);
}

/// Restarts a lone site whose messages take this long to the witness, and as long again back.
fn restart_a_lone_site_far_from_the_witness(delay_ms: u32, timeout_s: u32) {
    let dir = TestDir::with_lab();
    let transfer = "transfer --debit 1 --credit 2 --amount 1 --cluster lab.json --timeout";
    dir.succeed("lab kill b --dir .");
    await_site_a_serving_alone(&dir);
    dir.succeed(&format!("{transfer} 60"));
    dir.succeed("lab kill a --dir .");
    dir.succeed(&format!("lab degrade a:witness --delay-ms {delay_ms} --dir ."));
    dir.succeed("lab start a --dir .");
    let (status, report) = dir.spawn(&format!("{transfer} {timeout_s}")).finish();
    assert_eq!(status, Some(0), "the site has not resumed: {report}");
}

/// Each end's survey then lasts longer than the other end's handshake would usually wait.
#[test]
fn a_lone_site_resumes_after_a_restart_with_a_round_trip_of_600_ms_to_the_witness() {
    restart_a_lone_site_far_from_the_witness(300, 60);
}

mod known_issues {
    use super::*;

    /// See journal/bugs/liveness-930-a-lone-site-restarts-far-from-the-witness.md.
    #[test]
    #[ignore = "waits out a timeout of 20 s"]
    #[should_panic(expected = "the site has not resumed")]
    fn a_lone_site_resumes_after_a_restart_however_far_the_witness_is() {
        restart_a_lone_site_far_from_the_witness(600, 20);
    }
}
