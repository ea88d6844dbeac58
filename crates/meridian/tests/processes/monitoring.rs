//! Tests that the metrics, the health checks and the logs report the truth.

use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TIMEOUT, TestDir, https, https_once, member};

pub fn get(dir: &TestDir, node: &str, path: &str) -> (u16, String) {
    https_once(&dir.cluster(), Caller::Operator, node, &format!("GET {path}"), "")
        .unwrap_or_default()
}

fn metric(dir: &TestDir, node: &str, series: &str) -> f64 {
    let (_, metrics) = get(dir, node, "/metrics");
    let value = metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {series} in:\n{metrics}")).parse().unwrap()
}

#[track_caller]
fn eventually(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < TIMEOUT, "the condition did not become true in time");
        thread::sleep(TIMEOUT / 1_000);
    }
}

#[test]
fn each_answer_is_counted_once_at_the_node_that_gave_it() {
    let dir = TestDir::with_lab();
    let send = |id: u8, amount: &str| {
        let id = format!("00000000-0000-0000-0000-{id:012}");
        let order = json!({ "id": id, "debit": "1", "credit": "2", "amount": amount });
        https(&dir.cluster(), Caller::Operator, "b2", "POST /v1/transfers", &order).unwrap().1
    };
    let too_much = i64::MAX.to_string();
    let answers = [send(1, "5"), send(1, "5"), send(1, "6"), send(2, &too_much), send(3, "5")];
    for outcome in ["settled", "replayed", "conflict", "declined"] {
        let is_counted = |answer: &&Value| match answer["replayed"] == true {
            true => outcome == "replayed",
            false => answer["outcome"] == outcome,
        };
        let series = format!(r#"meridian_transfers_total{{outcome="{outcome}"}}"#);
        assert_eq!(
            metric(&dir, "b2", &series),
            answers.iter().filter(is_counted).count() as f64,
            "{outcome}"
        );
        assert_eq!(metric(&dir, "a1", &series), 0.0);
    }
    assert_eq!(metric(&dir, "b2", "meridian_transfer_duration_seconds_count"), 5.0);
}

#[test]
fn each_members_calls_are_counted_and_only_operators_see_that() {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n1,7,10,0\n2,8,0,0\n";
    fs::write(dir.path().join("two.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts two.csv");
    for (id, payer, amount) in [(1, 7, "4"), (2, 7, "4"), (3, 7, "4"), (4, 8, "1")] {
        let id = format!("00000000-0000-0000-0000-{id:012}");
        let order = json!({ "id": id, "debit": "1", "credit": "2", "amount": amount });
        https(&dir.cluster(), member(payer), "b2", "POST /v1/transfers", &order).unwrap();
    }
    let count = |series| metric(&dir, "b2", &format!("meridian_member_{series}"));
    // A transfer that had to be sent again may have been decided the first time.
    let replayed = count(r#"transfers_total{member="7",outcome="replayed"}"#);
    let settled = count(r#"transfers_total{member="7",outcome="settled"}"#);
    let declined = count(r#"transfers_total{member="7",outcome="declined"}"#);
    assert!(settled <= 2.0 && declined <= 1.0 && settled + declined + replayed == 3.0);
    assert_eq!(count(r#"transfers_total{member="8",outcome="settled"}"#), 0.0);
    assert_eq!(count(r#"refusals_total{member="8",reason="forbidden"}"#), 1.0);
    assert_eq!(count(r#"refusals_total{member="7",reason="forbidden"}"#), 0.0);

    let (_, shown) = https_once(&dir.cluster(), member(8), "b2", "GET /metrics", "").unwrap();
    assert!(shown.contains("meridian_transfers_total"));
    assert!(
        !["member=", "holder=\"member", "duty="].iter().any(|it| shown.contains(it)),
        "{shown}"
    );
}

#[test]
fn a_node_knows_when_each_duty_was_last_done_even_after_a_restart() {
    let dir = TestDir::with_lab();
    let last = |node, duty| {
        let series = format!("meridian_last_duty_seconds{{duty=\"{duty}\"}} ");
        let (_, metrics) = get(&dir, node, "/metrics");
        metrics.lines().find_map(|line| line.strip_prefix(&series)?.parse::<f64>().ok())
    };
    let duties =
        [("backup", "backup take --to backups"), ("cutoff", "cutoff take"), ("verify", "verify")];
    for (duty, command) in duties {
        eventually(|| last("a1", duty) == Some(0.0));
        let before = telemetry::unix_time().as_secs() as f64;
        dir.succeed(&format!("{command} --cluster lab.json"));
        eventually(|| last("a1", duty) >= Some(before));
    }
    dir.succeed("lab kill b3 --dir .");
    dir.succeed("lab start b3 --dir .");
    for (duty, _) in duties {
        eventually(|| last("b3", duty).is_some_and(|at| Some(at) == last("a1", duty)));
    }
}

#[test]
fn a_backup_that_begins_and_then_fails_counts_as_missed() {
    let (other, dir) = (TestDir::with_lab(), TestDir::with_lab());
    other.succeed("backup take --to backups --cluster lab.json");
    std::fs::rename(other.path().join("backups"), dir.path().join("backups")).unwrap();
    drop(other);
    // Only the cut shows that the directory belongs to another ledger.
    assert_eq!(dir.spawn("backup take --to backups --cluster lab.json").finish().0, Some(2));
    eventually(|| dir.succeed("audit --cluster lab.json").to_string().contains("begin a backup"));
    dir.succeed("cutoff take --cluster lab.json");
    let shows = |series| get(&dir, "a1", "/metrics").1.contains(series);
    eventually(|| shows("{duty=\"cutoff\"} ") && !shows("{duty=\"cutoff\"} 0\n"));
    assert!(shows("{duty=\"backup\"} 0\n"));
}

#[track_caller]
pub fn await_failed(dir: &TestDir, duty: &str, value: u8) {
    let line = format!("meridian_duty_failed{{duty=\"{duty}\"}} {value}\n");
    eventually(|| get(dir, "b2", "/metrics").1.contains(&line));
}

#[test]
fn the_metrics_show_a_failed_backup_check_until_one_passes() {
    let dir = TestDir::with_lab();
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json")).finish().0;
    assert_eq!(run("backup take --to off-site"), Some(0));
    assert_eq!(run("transfer --debit 1 --credit 2 --amount 1 --timeout 60"), Some(0));
    assert_eq!(run("backup take --to backups"), Some(0));
    assert_eq!(run("backup take --full --to backups"), Some(0));
    let backups = fs::read_dir(dir.path().join("backups")).unwrap().map(|it| it.unwrap().path());
    let newest = backups.map(|it| it.join("manifest.json")).filter(|it| it.exists()).max();
    fs::write(newest.unwrap(), "damaged").unwrap();
    // The first node of the cluster file can note the verdict, but cannot log it.
    dir.succeed("lab cut a1:all --dir .");
    assert_eq!(run("backup check backups"), Some(1));
    assert_eq!(run("backup check backups --backup 1"), Some(0));
    assert_eq!(run("backup check off-site"), Some(0));

    await_failed(&dir, "backup_check", 1);
    dir.succeed("lab heal --dir .");
    assert_eq!(run("backup take --full --to backups"), Some(0));
    assert_eq!(run("backup check backups"), Some(0));
    await_failed(&dir, "backup_check", 0);
}

#[test]
fn a_check_is_reported_although_a_later_backup_ends_while_it_runs() {
    let dir = TestDir::with_lab();
    let (signer, own) = (dir.path().join("signer.pem"), dir.cluster().operator.cert);
    dir.succeed("backup take --to backups --cluster lab.json");
    rustix::fs::mkfifoat(rustix::fs::CWD, &signer, 0o600.into()).unwrap();
    let check = dir.spawn("backup check backups --signer signer.pem --cluster lab.json");
    // The check has begun once it opens the pipe, and waits until that is closed.
    let mut pipe = fs::File::create(&signer).unwrap();
    dir.succeed("backup take --to off-site --cluster lab.json");
    fs::remove_file(&signer).and_then(|()| fs::copy(&own, &signer)).unwrap();
    std::io::copy(&mut fs::File::open(own).unwrap(), &mut pipe).unwrap();
    drop(pipe);
    assert_eq!(check.finish().0, Some(0));
    eventually(|| dir.succeed("audit --cluster lab.json").to_string().contains("backup sound"));
}

#[test]
fn a_backup_that_ends_after_a_later_one_leaves_the_record_of_that() {
    let dir = TestDir::with_lab();
    backup::host_records::record_backup(&dir.cluster(), ledger::Epoch(1 << 40)).unwrap();
    // This record is there before the cut, so the command also takes it for a sign that the ledger has gone back.
    let (status, report) = dir.spawn("backup take --to backups --cluster lab.json").finish();
    assert_eq!(status, Some(1), "{report}");
    assert_eq!(dir.succeed("backup check backups --cluster lab.json")["later_backup_taken"], true);
}

#[test]
fn a_damaged_older_copy_raises_no_alert_about_the_newest_backup() {
    let dir = TestDir::with_lab();
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json")).finish();
    let check_damaged = |copy: &str| {
        let files = fs::read_dir(dir.path().join(copy).join("000001")).unwrap();
        let of_partition_0 = files.map(|it| it.unwrap().path()).min().unwrap();
        fs::write(of_partition_0, "damaged").unwrap();
        assert_eq!(run(&format!("backup check {copy}")).0, Some(1));
    };
    let verdicts = || run("audit").1.to_string().matches("NOT SOUND").count();
    assert_eq!(run("backup take --to off-site").0, Some(0));
    assert_eq!(run("transfer --debit 1 --credit 2 --amount 1 --timeout 60").0, Some(0));
    assert_eq!(run("backup take --to backups").0, Some(0));
    check_damaged("off-site");
    assert_eq!(verdicts(), 0);
    check_damaged("backups");
    eventually(|| verdicts() == 1);
}

#[test]
fn the_metrics_show_each_state_in_which_a_site_could_not_take_over() {
    let dir = TestDir::with_lab();
    let await_metric = |series: &str, value| eventually(|| metric(&dir, "a1", series) == value);
    let witness = |name| format!(r#"meridian_peer_{name}{{peer="witness",peer_site="witness"}}"#);
    await_metric(&witness("ready"), 1.0);
    dir.succeed("lab slow-disk witness --sync-ms 10000 --dir .");
    dir.succeed("transfer --debit 1 --credit 2 --amount 1 --timeout 60 --cluster lab.json");
    await_metric(&witness("ready"), 0.0);
    await_metric(&witness("up"), 1.0);
    dir.succeed("lab repair --dir .");

    let replicas = r#"meridian_ready_replicas{peer_site="b"}"#;
    await_metric(replicas, 3.0);
    dir.succeed("lab kill b2 --dir .");
    dir.succeed("lab kill b3 --dir .");
    await_metric(replicas, 1.0);
}

#[test]
fn the_list_of_proposals_says_which_have_been_used() {
    let dir = TestDir::with_lab();
    let run = |words: &str| dir.succeed(&format!("{words} --cluster lab.json"));
    let fund = "accounts fund 1 --amount 5 --id 00000000-0000-0000-0000-000000000001 --timeout 60";
    run("certs issue --operator bob");
    run("approvals on --timeout 60");
    dir.spawn(&format!("{fund} --propose --cluster lab.json")).finish();
    let listed = || run("approvals list --timeout 60")["proposals"][0].take();
    run(&format!(
        "approvals approve {} --as bob --timeout 60",
        listed()["proposal"].as_str().unwrap()
    ));
    assert_eq!(listed()["uses"], 0);
    run(fund);
    assert_eq!(listed()["uses"], 1);

    // A loss withdraws the approval. The operators must still see that this act needs no repeating.
    run("cutoff take --timeout 60");
    dir.succeed("lab kill all --dir .");
    run("recover --announce-loss --yes --accept-loss any --keep-unanswered --timeout 60");
    let kept = listed();
    assert!(kept["approved_by"].is_null() && kept["uses"] == 1, "{kept}");
}

#[test]
fn a_node_is_not_ready_until_it_has_caught_up() {
    let dir = TestDir::with_lab();
    for words in ["wipe b1", "cut b1:all", "start b1"] {
        dir.succeed(&format!("lab {words} --dir ."));
    }
    eventually(|| get(&dir, "b1", "/livez").0 == 200);
    assert_eq!(get(&dir, "b1", "/readyz").0, 503);
    assert_eq!(metric(&dir, "b1", "meridian_ready"), 0.0);
    dir.succeed("lab heal --dir .");
    eventually(|| get(&dir, "b1", "/readyz").0 == 200);
}

#[test]
fn the_metrics_and_the_log_tell_of_a_lost_site_and_its_return() {
    let dir = TestDir::with_lab();
    let log = || fs::read_to_string(dir.lab().log_file("a1")).unwrap();
    let before = log().len();
    // The grant could otherwise arrive before a1 has seen any pause, and it would have none to log.
    // The witness is not frozen, because after a second of that it would wait for site B.
    dir.succeed("lab cut witness:all --dir .");
    dir.succeed("lab kill b --dir .");
    eventually(|| log()[before..].contains(r#"event="unavailable""#));
    // A pause under 50 ms is not logged if a1 had seen every loss before it began.
    thread::sleep(Duration::from_millis(500));
    dir.succeed("lab heal --dir .");
    eventually(|| metric(&dir, "a1", r#"meridian_mode{mode="degraded"}"#) == 1.0);
    assert_eq!(metric(&dir, "a1", r#"meridian_grant{holder="a"}"#), 1.0);
    assert_eq!(metric(&dir, "a1", r#"meridian_peer_up{peer="b2",peer_site="b"}"#), 0.0);
    dir.succeed("lab start b --dir .");

    // The grant can arrive before this node has detected the failure, so the events are checked as
    // two sequences that may interleave.
    let stories =
        [["contact_lost", "resumed", "contact_made"], ["grant_held", "degraded", "recovering"]];
    let is_told = |story: [&str; 3]| {
        let log = log();
        let mut lines = log[before..].lines().filter(|line| !line.contains(r#"nodes="witness""#));
        let mut events = story.into_iter().chain(["grant_released", "normal"]);
        events.all(|event| lines.any(|line| line.contains(&format!(r#"event="{event}""#))))
    };
    eventually(|| stories.into_iter().all(is_told));
}

/// An alert on a metric that does not exist would never fire, and nobody would know.
#[test]
fn the_alerts_and_the_dashboard_use_metrics_that_exist_and_each_alert_links_to_the_runbook() {
    let (rules, runbook) = (
        include_str!("../../../../monitoring/alerts.yml"),
        include_str!("../../../../docs/runbook.md"),
    );
    let dashboard = include_str!("../../../../monitoring/dashboard.json");
    serde_json::from_str::<Value>(dashboard).unwrap();
    let (dir, mut metrics) = (TestDir::new(), String::new());
    dir.succeed("lab up --dir . --sample 10 --standby");
    dir.succeed("members set-cap 1 --cap 100 --cluster lab.json");
    eventually(|| {
        // A member has counters once it has connected.
        let _ = https_once(&dir.cluster(), member(1), "a1", "GET /livez", "");
        metrics = get(&dir, "a1", "/metrics").1;
        ["duty=", "member=", "machine=", "member_low{"].iter().all(|label| metrics.contains(label))
    });
    // Some exist only while a site serves alone.
    dir.succeed("lab kill b --dir .");
    eventually(|| {
        metrics += &get(&dir, "a1", "/metrics").1;
        metrics.contains("\nmeridian_witness_room_bytes")
    });
    let words = [rules, dashboard]
        .into_iter()
        .flat_map(|text| text.split(|letter: char| !letter.is_alphanumeric() && letter != '_'));
    for name in words.filter(|word| word.starts_with("meridian_")) {
        assert!(metrics.lines().any(|line| line.split(['{', ' ']).next() == Some(name)), "{name}");
    }
    for rule in rules.split("- alert: ").skip(1) {
        let name = rule.lines().next().unwrap();
        assert!(
            rule.contains(&format!("runbook: docs/runbook.md#{}\n", name.to_lowercase())),
            "{name}"
        );
        assert!(runbook.contains(&format!("\n### {name}\n")), "{name}");
    }
}
