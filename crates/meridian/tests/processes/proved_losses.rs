//! Every disk goes back to an earlier copy together with the mark, which the nodes cannot see. A follower or a standby must
//! then stop the ledger.

use std::fs;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https, https_once, member, until};
use crate::marks::{copy_aside, swap_with_copies};
use crate::recovery::{ask, await_a_wait_for, lab, pay, start_lab};

/// Account 1 pays all that it has, and then gets it back with the earlier disks. The nodes are left stopped. Returns
/// what `observe` saw of the payment.
fn lose_a_payment<Seen>(dir: &TestDir, observe: impl FnOnce() -> Seen) -> Seen {
    lab(dir, &["kill all"]);
    copy_aside(dir, &["nodes", "mark"]);
    lab(dir, &["up"]);
    assert_eq!(pay(dir, 1, [1, 2], 1_000)["outcome"], "settled");
    let seen = observe();
    lab(dir, &["kill all"]);
    swap_with_copies(dir, &["nodes", "mark"]);
    seen
}

/// Waits until every data node has stopped for this reason, and asserts that none spends the money again.
#[track_caller]
fn expect_a_stop(dir: &TestDir, reason: &str) {
    let cluster = dir.cluster();
    let id = "00000000-0000-4000-8000-000000000002";
    let again = json!({"id": id, "debit": "1", "credit": "3", "amount": "1000"}).to_string();
    for node in cluster.data_nodes() {
        let call = |request, body| https_once(&cluster, member(7), &node.name, request, body);
        until(|| call("GET /v1/status", "").is_ok_and(|(_, status)| status.contains(reason)));
        for (request, body) in [("POST /v1/transfers", &*again), ("GET /v1/accounts/1", "")] {
            let (status, answer) = call(request, body).unwrap();
            assert_eq!(status, 503, "{} answers {answer}", node.name);
        }
    }
    await_a_wait_for(dir, reason);
}

fn feed(cursor: &str) -> String {
    format!("GET /v1/members/7/feed?after={cursor}")
}

fn cursor_after_the_payment(dir: &TestDir) -> String {
    let mut page = Value::Null;
    until(|| {
        page = https(&dir.cluster(), member(7), "b1", &feed(""), &Value::Null).unwrap().1;
        page["postings"].to_string().contains(r#""amount":"-1000""#)
    });
    page["next"].as_str().unwrap().to_owned()
}

/// Sends the cursor as a follower does, whose answer is always `retry`.
fn follow_until_the_ledger_stops(dir: &TestDir, cursor: &str) {
    until(|| {
        if let Ok((status, answer)) = https_once(&dir.cluster(), member(7), "b1", &feed(cursor), "")
        {
            assert_eq!(status, 503, "the follower is told {answer}");
        }
        ask(dir, "status")["waiting_for"].to_string().contains("a feed cursor of member 7")
    });
}

#[test]
fn a_followers_cursor_stops_a_ledger_whose_disks_have_gone_back_until_a_recovery() {
    let dir = start_lab(2);
    let cursor = lose_a_payment(&dir, || cursor_after_the_payment(&dir));
    lab(&dir, &["up"]);
    let refusal = |caller, cursor: &str| {
        https(&dir.cluster(), caller, "a1", &feed(cursor), &Value::Null).unwrap().1["reason"]
            .clone()
    };
    // An operator may have the key that signs cursors, and no operator can stop the ledger alone.
    assert_eq!(refusal(Caller::Operator, &cursor), "cursor_lost");
    assert_eq!(
        refusal(member(7), &format!("{}AAAA", &cursor[..cursor.len() - 4])),
        "invalid_cursor"
    );
    assert_eq!(pay(&dir, 3, [4, 5], 1)["outcome"], "settled");

    follow_until_the_ledger_stops(&dir, &cursor);
    expect_a_stop(&dir, "a feed cursor of member 7");
    until(|| {
        crate::monitoring::get(&dir, "a1", "/metrics").1.contains("\nmeridian_transfers_lost 1")
    });
    lab(&dir, &["kill all", "wipe b1", "start all"]);
    expect_a_stop(&dir, "a feed cursor of member 7");

    let report = dir.succeed("recover --yes --accept-loss any --timeout 60 --cluster lab.json");
    assert!(report["verdict"].as_str().unwrap().contains("of any age may be LOST"), "{report}");
    lab(&dir, &["up"]);
    assert_eq!(refusal(member(7), &cursor), "cursor_lost");
    assert_eq!(crate::recovery::balance(&dir, 1), 1_000);
    assert!(!ask(&dir, "status").to_string().contains("LOST"));
}

#[test]
fn a_followers_cursor_stops_a_ledger_whose_recovery_has_overlooked_a_loss() {
    let dir = start_lab(2);
    let cursor = lose_a_payment(&dir, || cursor_after_the_payment(&dir));
    let recover = "recover --yes --accept-loss any --timeout 60 --cluster lab.json";
    assert_eq!(dir.succeed(recover)["verdict"], "No acknowledged transfer can be lost.");
    follow_until_the_ledger_stops(&dir, &cursor);
    expect_a_stop(&dir, "a feed cursor of member 7");

    let report = dir.succeed(recover);
    assert!(report["verdict"].as_str().unwrap().contains("of any age may be LOST"), "{report}");
    let answer = https(&dir.cluster(), member(7), "a1", &feed(&cursor), &Value::Null).unwrap().1;
    assert_eq!(answer["reason"], "cursor_lost");
}

fn name_member_7(dir: &TestDir) {
    let mut cluster = dir.cluster();
    cluster.awaited_followers.insert(cluster.id, vec![7.try_into().unwrap()]);
    cluster.save().unwrap();
}

const WAIT_FOR_MEMBER_7: &str = "member 7 to follow the feed";

#[test]
fn a_named_members_late_follower_stops_a_ledger_whose_disks_have_gone_back_before_it_answers_anybody()
 {
    let dir = start_lab(2);
    let cursor = lose_a_payment(&dir, || cursor_after_the_payment(&dir));
    name_member_7(&dir);
    lab(&dir, &["start all"]);
    let get = |request: &str| https_once(&dir.cluster(), member(7), "b1", request, "");
    // A load balancer lets followers in, and one that begins only now has nothing to show.
    until(|| get("GET /readyz").is_ok_and(|(status, _)| status == 200));
    (0..3).fold(String::new(), |after, _| {
        let page = https(&dir.cluster(), member(7), "b1", &feed(&after), &Value::Null).unwrap().1;
        page["next"].as_str().unwrap().to_owned()
    });
    // The ledger would have resumed by now if it took such a reader for the follower.
    thread::sleep(Duration::from_secs(2));
    expect_a_stop(&dir, WAIT_FOR_MEMBER_7);
    follow_until_the_ledger_stops(&dir, &cursor);
    expect_a_stop(&dir, "a feed cursor of member 7");

    // Nobody has a cursor of the new ledger, so that waits for nobody.
    dir.succeed("recover --yes --accept-loss any --timeout 60 --cluster lab.json");
    assert_eq!(crate::recovery::balance(&dir, 1), 1_000);
}

#[test]
fn a_sound_ledger_waits_for_a_named_follower_until_it_comes_or_operators_vouch() {
    let dir = start_lab(2);
    assert_eq!(pay(&dir, 1, [1, 2], 1_000)["outcome"], "settled");
    let cursor = cursor_after_the_payment(&dir);
    name_member_7(&dir);
    lab(&dir, &["kill all", "start all"]);
    expect_a_stop(&dir, WAIT_FOR_MEMBER_7);
    until(|| {
        https_once(&dir.cluster(), member(7), "a2", &feed(&cursor), "")
            .is_ok_and(|(status, _)| status == 200)
    });
    assert_eq!(pay(&dir, 3, [2, 3], 1)["outcome"], "settled");

    lab(&dir, &["kill all", "start all"]);
    expect_a_stop(&dir, WAIT_FOR_MEMBER_7);
    vouch_for_every_disk(&dir);
    assert_eq!(pay(&dir, 4, [2, 3], 1)["outcome"], "settled");
}

fn vouch_for_every_disk(dir: &TestDir) {
    for name in ["alice", "bob"] {
        dir.succeed(&format!("certs issue --operator {name} --role cluster --cluster lab.json"));
    }
    until(|| {
        ["alice", "bob"].map(|name| ask(dir, &format!("vouch all --as {name}")))[1]["serves"]
            == true
    });
}

#[test]
fn a_restore_announces_the_loss_that_a_cursor_has_proved() {
    let dir = start_lab(1);
    dir.succeed("backup take --to backups --cluster lab.json");
    let cursor = lose_a_payment(&dir, || cursor_after_the_payment(&dir));
    lab(&dir, &["start all"]);
    follow_until_the_ledger_stops(&dir, &cursor);
    lab(&dir, &["restore --from backups"]);
    assert_eq!(dir.cluster().predecessor.unwrap().loss, config::Loss::Unknown);
}

#[test]
fn a_standby_stops_a_ledger_whose_disks_have_gone_back_before_it_answers_anybody() {
    let dir = start_lab_with_a_standby();
    lose_a_payment(&dir, || dir.lab().await_standby().unwrap());
    lab(&dir, &["pause standby", "start all"]);
    expect_a_stop(&dir, "the standby to say what it has");
    lab(&dir, &["resume standby"]);
    expect_a_stop(&dir, "promote the standby");

    // The standby goes on saying what it has seen, which is no longer of this ledger.
    let recover = "recover --yes --accept-loss any --timeout 60 --cluster lab.json";
    let report = dir.succeed(&format!("{recover} --without-standby"));
    assert!(report["verdict"].as_str().unwrap().contains("of any age may be LOST"), "{report}");
    assert_eq!(crate::recovery::balance(&dir, 1), 1_000);
    assert!(!ask(&dir, "status").to_string().contains("LOST"));
}

#[test]
fn a_sound_ledger_waits_for_its_standby_only_after_a_full_stop_and_until_that_is_given_up() {
    let dir = start_lab_with_a_standby();
    lab(&dir, &["kill standby", "kill a", "start a"]);
    assert_eq!(pay(&dir, 1, [1, 2], 1)["outcome"], "settled");
    lab(&dir, &["kill all", "start all"]);
    expect_a_stop(&dir, "the standby to say what it has");
    dir.succeed("standby remove --cluster lab.json");
    assert_eq!(pay(&dir, 2, [1, 2], 1)["outcome"], "settled");
}

/// The standby is left stopped. It has a payment that the ledger lacks.
fn resume_without_the_standby() -> TestDir {
    let dir = start_lab_with_a_standby();
    lose_a_payment(&dir, || dir.lab().await_standby().unwrap());
    lab(&dir, &["kill standby", "start all"]);
    expect_a_stop(&dir, "the standby to say what it has");
    vouch_for_every_disk(&dir);
    dir.succeed("cutoff take --cluster lab.json --timeout 60");
    for id in 10..20 {
        assert_eq!(pay(&dir, id, [1, 2 + id as u64 % 2], 1)["outcome"], "settled");
    }
    dir
}

#[test]
fn a_standby_stops_a_ledger_that_has_resumed_without_it_and_overtaken_it() {
    let dir = resume_without_the_standby();
    lab(&dir, &["start standby"]);
    expect_a_stop(&dir, "promote the standby");
}

#[test]
fn a_recovery_notices_that_the_survivors_have_overtaken_the_standby_in_another_history() {
    let (dir, mut id) = (resume_without_the_standby(), 20);
    let dry_run = || {
        let words = "recover --announce-loss --standby standby/lab.json --dry-run";
        dir.spawn(&format!("{words} --cluster lab.json")).finish().1
    };
    while dry_run()["from_standby"] == true {
        for _ in 0..20 {
            pay(&dir, id, [1, 2], 1);
            id += 1;
        }
    }
    lab(&dir, &["kill all"]);
    let words = "recover --lost a --standby standby/lab.json --dry-run --cluster lab.json";
    let (status, report) = dir.spawn(words).finish();
    assert!(
        status == Some(1) && report.to_string().contains("the standby has another history"),
        "the recovery has overlooked the standby's payment: {report}"
    );
}

#[test]
fn a_record_that_has_rotted_on_every_replica_makes_the_standby_wait_and_stops_no_ledger() {
    let dir = start_lab_with_a_standby();
    dir.lab().await_standby().unwrap();
    lab(&dir, &["kill standby"]);
    assert_eq!(pay(&dir, 1, [1, 2], 1)["outcome"], "settled");
    let segment = |node: &config::Node| node.data.join("archive/0/000000000000.segment");
    // Each cut-off adds an audit entry to partition 0.
    let cluster = dir.cluster();
    for _ in 0..3 {
        dir.succeed("cutoff take --cluster lab.json");
    }
    dir.succeed("verify --cluster lab.json --wait 60");
    // The standby's cut ends just there, where another history would have no sound record either.
    let standby = dir.lab().standby().unwrap();
    let far = standby.cluster().unwrap();
    let end = |name| fs::metadata(segment(far.node(name).unwrap())).unwrap().len();
    let at = ["a1", "a2", "a3"].map(end).into_iter().max().unwrap() + 3;
    for node in cluster.data_nodes() {
        let file = fs::File::options().read(true).write(true).open(segment(node)).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, at).unwrap();
        file.write_all_at(&[!byte[0]], at).unwrap();
    }
    lab(&dir, &["start standby"]);
    let waits = |name| {
        fs::read_to_string(standby.log_file(name)).unwrap().contains("no node has a sound record")
    };
    until(|| {
        assert!(!ask(&dir, "status").to_string().contains("LOST"), "the ledger has stopped");
        ["a1", "a2", "a3"].into_iter().all(waits)
    });
    assert_eq!(pay(&dir, 2, [1, 2], 1)["outcome"], "settled");
}

fn start_lab_with_a_standby() -> TestDir {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n1,7,1000,0\n2,7,0,0\n3,7,0,0\n";
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    lab(&dir, &["up --accounts accounts.csv --partitions 2 --standby"]);
    dir
}
