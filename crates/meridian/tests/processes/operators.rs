//! Tests that operators are held to account: the audit log, roles, and the two-person rule.

use std::fs;
use std::time::Duration;

use config::Certificate;
use http_body_util::Empty;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use service::Caller;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::harness::{TestDir, https, https_once, until};

const HEADER: &str = "account,member,opening_balance,overdraft_limit\n";

/// A lab in which member 7 has account 1 with 100, and member 8 has account 2.
struct House(TestDir);

fn id(number: u32) -> String {
    format!("0c0ffee0-0000-4000-8000-{number:012}")
}

impl House {
    fn start() -> Self {
        Self::start_with("")
    }

    fn start_with(options: &str) -> Self {
        let dir = TestDir::new();
        fs::write(dir.path().join("first.csv"), format!("{HEADER}1,7,100,50\n2,8,0,0\n")).unwrap();
        dir.succeed(format!("lab up --dir . --accounts first.csv {options}").trim_end());
        dir.succeed("certs issue --operator alice --operator bob --cluster lab.json");
        Self(dir)
    }

    #[track_caller]
    fn yes(&self, words: &str) -> Value {
        self.0.succeed(&format!("{words} --cluster lab.json"))
    }

    #[track_caller]
    fn no(&self, words: &str) -> Value {
        let (status, report) = self.0.spawn(&format!("{words} --cluster lab.json")).finish();
        assert_eq!(status, Some(1), "{words}: {report}");
        report
    }

    fn https(&self, name: &str, node: &str, request: &str, body: Value) -> (u16, Value) {
        let cluster = self.0.cluster().acting_as(name.parse().unwrap());
        https(&cluster, Caller::Operator, node, request, &body).unwrap()
    }

    fn entries_of(&self, name: &str) -> Vec<Value> {
        let Value::Array(mut entries) = self.yes("audit --timeout 60")["entries"].take() else {
            panic!()
        };
        entries.retain(|entry| entry["operator"] == name);
        entries
    }

    /// Alice's command is refused, and works once she has proposed it and Bob has approved it.
    #[track_caller]
    fn takes_two(&self, words: &str) -> Value {
        let refusal = self.no(&format!("{words} --as alice"));
        assert!(refusal.to_string().contains("approval_required"), "{words}: {refusal}");
        let proposal = self.yes(&format!("{words} --as alice --propose"));
        assert_eq!(self.yes(&format!("{words} --as alice --propose")), proposal);
        self.no(&format!("{words} --as alice"));
        self.yes(&format!("approvals approve {} --as bob", proposal["proposal"].as_str().unwrap()));
        self.yes(&format!("{words} --as alice"))
    }
}

fn actions(entries: &[Value]) -> Vec<&str> {
    entries.iter().map(|entry| entry["action"].as_str().unwrap()).collect()
}

#[test]
fn one_operator_limits_what_a_bank_pays_and_it_takes_two_to_allow_more() {
    let house = House::under_the_rule();
    house.yes("members stop-debits 7 --as alice");
    house.takes_two(&format!("members resume-debits 7 --id {}", id(1)));
    assert_eq!(house.yes("position 7")["status"], "active");

    house.yes("members set-cap 7 --cap 50 --as alice");
    house.yes("members set-cap 7 --cap 40 --warn-below 5 --as alice");
    house.takes_two(&format!("members set-cap 7 --cap 41 --id {}", id(2)));
    assert_eq!(house.yes("position 7")["cap"], "41");
    house.takes_two(&format!("members clear-cap 7 --id {}", id(3)));
    assert_eq!(house.yes("position 7")["cap"], Value::Null);
}

#[test]
fn the_audit_log_has_each_act_once_with_its_sums_and_the_feed_marks_an_operators_payment() {
    let house = House::start();
    let transfer = format!("transfer --debit 1 --credit 2 --amount 30 --id {} --as alice", id(1));
    house.yes("accounts open 3 --owner 8 --balance 4000 --limit 5 --as alice");
    house.yes(&transfer);
    house.yes(&transfer);
    house.yes("transfer --debit 1 --credit 2 --amount 1 --member 7");
    assert_eq!(house.https("alice", "b2", "POST /v1/members/8/accounts/3/block", json!({})).0, 200);
    for words in [
        "limits set 7 --reads 900",
        "backup take --to vault",
        "verify",
        "drain a3",
        "certs revoke --member 8",
    ] {
        house.yes(&format!("{words} --as alice"));
    }
    until(|| house.entries_of("alice").len() >= 12);
    let entries = house.entries_of("alice");
    let mut found = actions(&entries);
    found[3..].sort_unstable();
    // A revocation by name revokes a range, and the certificate that it knows.
    assert_eq!(
        found.join(" "),
        "open pay block_for_member backup copy drain finish_backup revoke revoke set_rate_limit verify verify_sound"
    );
    let sums =
        json!([{ "member": 8, "count": 1, "opening_balance": "4000", "overdraft_limit": "5" }]);
    assert_eq!(entries[0]["members"], sums);
    assert_eq!(
        [&entries[1]["debit"], &entries[1]["amount"], &entries[1]["outcome"]],
        ["1", "30", "settled"]
    );
    assert!(entries.iter().all(|entry| entry["recorded_at"].as_str() > Some("2")));

    // The lab's own accounts were the very first call of a new ledger.
    let first = house.entries_of("operator");
    let balances =
        first.iter().map(|it| it["opening_balance"].as_str().unwrap().parse::<i64>().unwrap());
    assert_eq!(balances.sum::<i64>(), 100);
    let feed = house.yes("feed --member 7");
    assert_eq!([0, 1].map(|place| feed["postings"][place]["by_operator"] == true), [true, false]);
}

/// Kills the witness and site B's voters, and returns the node that is left there.
fn stop_commits(house: &House) -> &'static str {
    let lab = |step: &str| drop(house.0.succeed(&format!("lab {step} --dir .")));
    // Between two kills a learner could take a vote, unless the sites are cut apart and have no witness.
    let (site_b, mut learner) = (["b1", "b2", "b3"], None);
    until(|| {
        ["kill witness", "cut a:b"].into_iter().for_each(lab);
        let seen = |node| house.https("alice", node, "GET /v1/status", Value::Null).1;
        let views = ["a1", "a2", "a3", "b1", "b2", "b3"].map(seen);
        let is_learner = |node: &str, view: &Value| {
            let voters = view["partitions"][0]["voters"].as_array().unwrap();
            view["grant"].is_null() && voters.len() == 5 && !voters.contains(&node.into())
        };
        learner = site_b.into_iter().find(|node| views.iter().all(|it| is_learner(node, it)));
        if learner.is_none() {
            ["heal", "start witness"].into_iter().for_each(lab);
            until(|| seen("a1")["mode"] == "normal");
        }
        learner.is_some()
    });
    let learner = learner.unwrap();
    site_b.iter().filter(|&&it| it != learner).for_each(|it| lab(&format!("kill {it}")));
    lab("heal");
    let (status, _) = house.0.spawn("cutoff take --timeout 2 --cluster lab.json").finish();
    assert_eq!(status, Some(2), "the ledger still commits");
    learner
}

#[test]
fn acts_while_the_ledger_cannot_commit_are_recorded_later_although_their_node_is_lost() {
    let house = House::start();
    let lab = |step: &str| drop(house.0.succeed(&format!("lab {step} --dir .")));
    let learner = stop_commits(&house);
    for reads in [5, 6] {
        let limits = json!({ "limits": { "7": { "reads_per_s": reads } } });
        assert_eq!(house.https("alice", "a3", "POST /v1/policy", limits).0, 200);
        let saved =
            || fs::read_to_string(house.0.cluster().node(learner).unwrap().data.join("policy"));
        until(|| saved().is_ok_and(|text| text.contains(&format!("reads {reads}"))));
    }
    ["kill a3", "wipe a3", "kill all", "start all"].into_iter().for_each(lab);
    until(|| house.entries_of("alice").len() >= 2);
    let entries = house.entries_of("alice");
    let what = Vec::from_iter(entries.into_iter().map(|mut it| it["what"].take()));
    assert_eq!(
        what,
        [5, 6].map(|it| format!("set the rate limits of member 7: transfers unset, reads {it}"))
    );
}

#[test]
fn a_change_of_machines_in_an_outage_cannot_lose_its_audit_entry() {
    let house = House::start();
    stop_commits(&house);
    until(|| house.https("alice", "a3", "GET /v1/status", Value::Null).1["mode"] == "unavailable");
    let alice = house.0.cluster().acting_as("alice".parse().unwrap());
    let removal = r#"{"action":"remove","name":"a3","since":0}"#;
    https_once(&alice, Caller::Operator, "a3", "POST /v1/machines", removal).unwrap();
    let saved = || fs::read_to_string(alice.node("a1").unwrap().data.join("policy"));
    until(|| saved().is_ok_and(|text| text.contains("ask to remove a3")));
    for step in ["kill a3", "wipe a3", "kill all", "start all"] {
        house.0.succeed(&format!("lab {step} --dir ."));
    }
    until(|| actions(&house.entries_of("alice")) == ["change_machines"]);
}

#[test]
fn a_backup_from_a_drained_node_is_audited() {
    let house = House::start();
    house.yes("drain a3");
    assert_eq!(house.https("alice", "a3", "POST /v1/backup/cuts", json!({ "tag": "1" })).0, 200);
    until(|| actions(&house.entries_of("alice")) == ["backup"]);
}

#[test]
fn a_backup_that_needs_a_second_cut_is_audited_once() {
    let house = House::start();
    let first = ledger::CutTag(u64::MAX);
    for (path, tag) in [("cuts", first), ("cuts", first.of_next_attempt()), ("finished", first)] {
        let (request, body) =
            (format!("POST /v1/backup/{path}"), json!({ "tag": tag.0.to_string() }));
        assert_eq!(house.https("alice", "a1", &request, body).0, 200);
    }
    until(|| actions(&house.entries_of("alice")).contains(&"finish_backup"));
    assert_eq!(actions(&house.entries_of("alice")), ["backup", "finish_backup"]);
}

#[test]
fn a_recovery_is_audited_and_keeps_the_two_person_rule() {
    let house = House::start();
    house.yes("approvals on");
    let (alice, removal) = (
        house.0.cluster().acting_as("alice".parse().unwrap()),
        r#"{"action":"remove","name":"a3","since":0}"#,
    );
    https_once(&alice, Caller::Operator, "b1", "POST /v1/machines", removal).unwrap();
    until(|| actions(&house.entries_of("alice")) == ["change_machines"]);
    house.0.succeed("lab kill all --dir .");
    house.yes("recover --lost a --stopped a --yes --accept-loss --keep-unanswered --as bob");
    until(|| actions(&house.entries_of("bob")).contains(&"recover"));
    let fund = format!("accounts fund 1 --amount 1 --as bob {}", house.0.reconciled());
    assert_eq!(house.no(&fund)["reason"], "approval_required");
}

#[test]
fn an_id_that_only_the_archive_has_stays_used_after_a_restart() {
    let house = House::start();
    let (fund, cutoff) = (
        format!("accounts fund 2 --amount 7 --id {}", id(1)),
        format!("cutoff take --id {}", id(2)),
    );
    house.yes(&fund);
    let first = house.yes(&cutoff);
    house.yes("cutoff take");
    let serials = Vec::from_iter((1..=600).map(|number| format!("{number:032}")));
    assert_eq!(house.https("alice", "a1", "POST /v1/policy", json!({ "revoke": serials })).0, 200);
    until(|| house.entries_of("alice").len() >= 600);
    house.0.succeed("lab kill all --dir .");
    house.0.succeed("lab start all --dir .");
    assert_eq!(house.yes(&format!("{fund} --timeout 60"))["replayed"], true);
    assert_eq!(house.yes(&cutoff), first);
    assert_eq!(house.no(&format!("accounts block 2 --id {}", id(2)))["reason"], "id_already_used");
    assert_eq!(house.yes("balance 2")["balance"], "7");
    assert_eq!(house.entries_of("alice").len(), 600);
}

#[test]
fn each_role_is_enough_for_its_commands_and_outlasts_a_rotation() {
    let house = House::start();
    let jobs = [
        ("viewer", &["status", "audit", "balance 1", "certs list", "approvals list"][..]),
        ("backup", &["backup take --to vault", "backup check vault"]),
        ("cluster", &["verify", "limits set 7 --reads 900", "certs revoke --member 8", "upgrade"]),
        ("treasury", &["accounts fund 1 --amount 1", "cutoff take"]),
    ];
    for (role, commands) in jobs {
        house.yes(&format!("certs issue --operator {role} --role {role}"));
        house.yes(&format!("certs rotate --operator {role}"));
        commands.iter().for_each(|words| _ = house.yes(&format!("{words} --as {role}")));
        let transfer = json!({ "id": id(1), "debit": "1", "credit": "2", "amount": "5" });
        let status = house.https(role, "b1", "POST /v1/transfers", transfer).0;
        assert_eq!(status, if role == "treasury" { 200 } else { 403 }, "{role}");
    }
    house.0.refuse(
        "accounts fund 1 --amount 1 --as backup --cluster lab.json",
        "needs the role treasury",
    );
    house.0.refuse(
        "certs issue --operator viewer --role backup --cluster lab.json",
        "has other roles",
    );
}

#[test]
fn a_rotation_gives_a_viewer_no_more_roles_although_the_hosts_records_are_damaged_or_gone() {
    let dir = TestDir::with_lab();
    let (issued, rotate) =
        (dir.cluster().issued_dir(), "certs rotate --operator auditor --cluster lab.json");
    let unrelated = dir.cluster().issued().unwrap()[0].serial;
    dir.succeed("certs issue --operator auditor --role viewer --cluster lab.json");
    fs::write(dir.cluster().issued_file(unrelated), "-----BEGIN").unwrap();
    dir.refuse(rotate, &unrelated.to_string());
    fs::remove_dir_all(issued).unwrap();
    assert_eq!(dir.succeed(rotate)["operators"]["auditor"]["roles"], json!(["viewer"]));
    dir.refuse(
        "accounts fund 1 --amount 1 --as auditor --cluster lab.json",
        "needs the role treasury",
    );
}

/// The proposal makes the snapshot so long that its encoding waits for the caller.
#[test]
fn a_backup_key_that_reads_none_of_its_snapshots_can_be_revoked() {
    let house = House::start();
    house.yes("certs issue --operator nightly --role backup");
    let rows =
        (0..10_000).map(|it| format!("{},1,2,1,Salary of January for number {it}\n", id(it)));
    let rows = format!("id,debit,credit,amount,reference\n{}", String::from_iter(rows));
    fs::write(house.0.path().join("rows.csv"), rows).unwrap();
    house.yes("batch rows.csv --references --propose");
    house.yes("backup take --to vault --as nightly");

    let cluster = house.0.cluster().acting_as("nightly".parse().unwrap());
    // The backup may have read nothing at this node, whose first read waits for the audit log.
    let read = "GET /v1/backup/partitions/0/records?from=0&to=0";
    until(|| https_once(&cluster, Caller::Operator, "a1", read, "").is_ok_and(|it| it.0 == 200));
    let (node, runtime) = (cluster.node("a1").unwrap(), tokio::runtime::Runtime::new().unwrap());
    let _unread = runtime.block_on(async {
        let tls = TlsConnector::from(cluster.api_client_tls(Caller::Operator).unwrap());
        let socket = TcpStream::connect(&node.api).await.unwrap();
        let stream = TokioIo::new(tls.connect(node.server_name(), socket).await.unwrap());
        let mut builder = http2::Builder::new(TokioExecutor::new());
        let (requests, connection) =
            builder.initial_stream_window_size(0).handshake(stream).await.unwrap();
        tokio::spawn(connection);
        let ask = || {
            let snapshot = hyper::Request::get("https://a1/v1/backup/partitions/0/snapshot");
            requests.clone().send_request(snapshot.body(Empty::<&[u8]>::new()).unwrap())
        };
        let first = ask().await.unwrap();
        assert_eq!(first.status(), 200);
        // A node that bounds its threads begins only a few of them.
        let mut others = JoinSet::from_iter((0..520).map(|_| ask()));
        let mut begun = vec![first];
        while let Ok(Some(next)) = timeout(Duration::from_secs(3), others.join_next()).await {
            begun.push(next.unwrap().unwrap());
        }
        (requests, begun, others)
    });

    let stolen = Certificate::load(&cluster.credentials(Caller::Operator).unwrap().cert).unwrap();
    let revocation = json!({ "revoke": [stolen.serial] });
    let answer = https_once(
        &house.0.cluster(),
        Caller::Operator,
        "a1",
        "POST /v1/policy",
        &revocation.to_string(),
    );
    assert_eq!(answer.unwrap().0, 200);
}

#[test]
fn every_grave_command_takes_two_operators_once_the_rule_is_on() {
    let house = House::start();
    assert_eq!(house.yes("approvals list")["two_person"], false);
    house.yes("approvals on --as alice");
    let rows = format!("id,debit,credit,amount\n{},1,2,1\n{},2,1,1\n", id(20), id(21));
    fs::write(house.0.path().join("batch.csv"), rows).unwrap();
    let pay = "transfer --debit 1 --credit 2 --amount 10";
    house.yes(&format!("{pay} --hold-seconds 600 --member 7 --id {}", id(6)));
    for words in [
        format!("accounts fund 1 --amount 9 --id {}", id(1)),
        format!("accounts withdraw 1 --amount 2 --id {}", id(2)),
        format!("accounts set-limit 1 --limit 51 --id {}", id(3)),
        format!("{pay} --id {}", id(4)),
        format!("{pay} --hold-seconds 600 --id {}", id(5)),
        format!("post {}", id(5)),
        format!("void {}", id(6)),
        format!("return {} --amount 3 --return-id {}", id(4), id(7)),
        "batch batch.csv --ordered".into(),
        "accounts open 3 --owner 7 --limit 1".into(),
    ] {
        house.takes_two(&words);
    }
    assert_eq!(house.yes("balance 1")["balance"], "90");
    let entries = house.entries_of("alice");
    let mut acts = entries.iter().skip(1).filter(|it| it["action"] != "propose");
    assert_eq!(acts.clone().count(), 11);
    assert!(acts.all(|it| it["proposed_by"] == "alice" && it["approved_by"] == "bob"));

    // An approval is for one ID and one amount. What only lowers a risk needs none.
    house.no("accounts fund 1 --amount 9 --as alice");
    for words in [
        "accounts set-limit 1 --limit 0",
        "accounts block 2",
        "accounts open 4 --owner 7",
        "cutoff take",
    ] {
        house.yes(&format!("{words} --as alice"));
    }
    house.takes_two(&format!("approvals off --id {}", id(8)));
    house.yes("accounts fund 1 --amount 9 --as alice");
}

#[test]
fn an_import_is_approved_once_by_another_name_and_for_exactly_its_rows() {
    let house = House::start();
    house.yes("approvals on");
    let rows: String = (10..25_000).map(|account| format!("{account},7,1,0\n")).collect();
    fs::write(house.0.path().join("ours.csv"), format!("{HEADER}{rows}9,7,5,0\n")).unwrap();
    fs::write(house.0.path().join("hers.csv"), format!("{HEADER}{rows}9,8,5,0\n")).unwrap();
    let proposal = house.yes("accounts import ours.csv --propose --as alice");
    let approve = format!("approvals approve {}", proposal["proposal"].as_str().unwrap());
    house.yes("certs rotate --operator alice");
    for words in ["--accounts ours.csv --as alice", "--as bob", "--accounts hers.csv --as bob"] {
        house.no(&format!("{approve} {words}"));
    }
    house.yes(&format!("{approve} --accounts ours.csv --as bob"));
    assert_eq!(house.no("accounts import hers.csv --as alice")["reason"], "approval_required");
    assert_eq!(house.no("balance 9")["reason"], "unknown_account");
    house.yes("accounts import ours.csv --as alice");
    house.yes(&approve.replace("approve", "cancel"));
    assert_eq!(house.yes("accounts import ours.csv --as alice")["already_open"], 24_991);
}

#[test]
fn over_http_a_refusal_names_its_act_and_an_approval_expires() {
    let house = House::start();
    house.yes("approvals on");
    let fund = || {
        house.https(
            "alice",
            "a2",
            "POST /v1/changes",
            json!({ "id": id(1), "action": "fund", "account": "1", "amount": "5" }),
        )
    };
    let propose = |body| house.https("alice", "b1", "POST /v1/proposals", body);
    let (status, refusal) = fund();
    assert_eq!(
        (status, &refusal["act"]),
        (403, &json!(format!("fund account 1 with 5, ID {}", id(1))))
    );
    for bad in [
        json!({ "acts": [] }),
        json!({ "acts": ["a\u{1b}[2K"] }),
        json!({ "acts": ["a"], "seconds": 0 }),
    ] {
        assert_eq!(propose(bad).1["reason"], "invalid_proposal");
    }
    for (seconds, status) in [(2, 403), (600, 200)] {
        let (_, proposal) = propose(json!({ "acts": [refusal["act"]], "seconds": seconds }));
        let path = format!("/v1/proposals/{}", proposal["proposal"].as_str().unwrap());
        house.https("bob", "b2", &format!("POST {path}/approve"), Value::Null);
        until(|| {
            status == 200 || house.https("bob", "a3", &format!("GET {path}"), Value::Null).0 == 404
        });
        assert_eq!(fund().0, status);
    }
}

impl House {
    fn propose(&self, words: &str, name: &str) -> String {
        self.yes(&format!("{words} --as {name} --propose"))["proposal"].as_str().unwrap().to_owned()
    }
}

#[test]
fn the_status_names_a_node_whose_log_is_stuck() {
    let house = House::start();
    let (dir, log) = (&house.0, house.0.lab().log_file("a3"));
    dir.succeed("lab stop a3 --dir .");
    fs::remove_file(&log).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&log).status().unwrap().success());
    let mut pipe = fs::File::options().read(true).write(true).open(&log).unwrap();
    dir.succeed("lab start a3 --dir .");
    // Whatever reads the lab's logs would wait at a pipe for ever.
    fs::remove_file(&log).and_then(|()| fs::write(&log, "")).unwrap();
    let is_named =
        || house.yes("status")["waiting_for"].to_string().contains("a3 to write its log");
    let transfer = |it| json!({ "id": id(it), "debit": "1", "credit": "2", "amount": "1" });
    let batch = json!({ "transfers": Vec::from_iter((0..1000).map(transfer)) });
    let (cluster, request) = (dir.cluster(), "POST /v1/transfers/batch");
    until(|| {
        for _ in 0..5 {
            let _ = https_once(&cluster, Caller::Operator, "a3", request, &batch.to_string());
        }
        is_named()
    });
    std::thread::spawn(move || std::io::copy(&mut pipe, &mut std::io::sink()));
    until(|| !is_named());
}

#[test]
fn an_ordered_batch_is_paid_as_far_as_any_proposals_approve_it() {
    let house = House::start();
    house.yes("approvals on --as alice");
    let batch = |rows: std::ops::Range<u32>| {
        let rows: String = rows.map(|it| format!("{},1,2,{}\n", id(it), 1 << it)).collect();
        fs::write(house.0.path().join("rows.csv"), format!("id,debit,credit,amount\n{rows}"))
            .unwrap();
        "batch rows.csv --ordered"
    };
    let approve = |rows| {
        let proposal = house.propose(batch(rows), "alice");
        house.yes(&format!("approvals approve {proposal} --as bob"));
        proposal
    };
    let first = approve(0..2);
    approve(2..3);
    // After an attempt without an answer a refusal is not final, and the command asks to be run again.
    until(|| {
        let words = format!("{} --as alice --cluster lab.json", batch(0..5));
        let (status, report) = house.0.spawn(&words).finish();
        let is_refused = |row: usize| report["results"][row]["reason"] == "approval_required";
        assert!(status == Some(2) || status == Some(1) && is_refused(3), "{report}");
        status == Some(1)
    });
    assert_eq!(house.yes("balance 2")["balance"], "7");
    // The rows that have been paid need no approval any more.
    house.yes(&format!("approvals cancel {first} --as bob"));
    approve(3..5);
    house.yes(&format!("{} --as alice", batch(0..5)));
    assert_eq!(house.yes("balance 2")["balance"], "31");
}

#[test]
fn it_takes_two_operators_to_revoke_the_others_or_the_members_or_the_nodes() {
    let house = House::start();
    house.yes("approvals on");
    house.yes("certs issue --operator carol --member 9 --member 10");
    let is_refused = |whom: &str| {
        let words = format!("certs revoke {whom} --as alice --cluster lab.json");
        house.0.refuse(&words, "second operator");
    };
    let members = "--member 7 --member 8 --member 9 --member 10";
    for whom in ["--operator bob --operator operator", members, "--node a1 --node b1 --force"] {
        is_refused(whom);
    }
    // Neither an early time nor a repeat gets Alice any further.
    let first = Certificate::load(&house.0.cluster().operator.cert).unwrap().serial;
    let early = json!({ "revoke": [first], "at_ms": 1 });
    assert_eq!(house.https("alice", "a1", "POST /v1/policy", early).0, 200);
    is_refused("--operator carol");
    is_refused("--operator carol");
    is_refused(members);
    house.yes(&format!("certs revoke {members} --as bob --timeout 60"));
    house.yes("certs revoke --operator alice --as bob --timeout 60");
    house.yes("certs revoke --node a3 --force --as bob --timeout 60");
    house.0.refuse("certs revoke --node b3 --force --as bob --cluster lab.json", "second operator");
}

#[test]
fn one_operator_revokes_no_more_by_asking_every_node_at_once() {
    let house = House::start();
    house.yes("approvals on");
    let nodes = ["a1", "a2", "a3", "b1", "b2", "b3"];
    let victims = nodes.map(|node| {
        house.yes(&format!("certs issue --operator {node}"));
        (node, house.revocation_of_operator(node))
    });
    let revoke = |(node, body)| house.https("alice", node, "POST /v1/policy", body).0;
    let statuses = std::thread::scope(|scope| {
        victims.map(|it| scope.spawn(move || revoke(it))).map(|it| it.join().unwrap())
    });
    assert!(statuses.iter().filter(|&&it| it == 409).count() >= 5, "{statuses:?}");
    house.yes("certs revoke --operator alice --as bob --timeout 60");
}

/// No new connection is made in time here. If a busy machine stalls a link, that is a cut, which can
/// still let both revocations through. So such a round is repeated, but only if a log shows the cut.
#[test]
fn one_operator_cannot_revoke_two_others_over_slow_links() {
    let house = &House::under_the_rule();
    house.lab(&["degrade witness:all --delay-ms 300", "degrade a:b --delay-ms 300"]);
    let is_judged = |round: &u8| {
        let thief = &format!("thief{round}");
        house.yes(&format!(
            "certs issue --operator {thief} --operator a1x{round} --operator b1x{round}"
        ));
        // The last round's late connections would carry this round's announcements.
        std::thread::sleep(Duration::from_secs(2));
        let ends = [("a1", "b1"), ("b1", "a1")];
        let cuts = || ends.map(|(node, peer)| house.cuts_logged_by(node, peer));
        let mut cuts_before = cuts();
        until(|| {
            cuts_before = cuts();
            ends.iter().all(|(node, peer)| house.is_seen_by(node, peer, true))
        });
        let revoke = |node| {
            let body = house.revocation_of_operator(&format!("{node}x{round}"));
            house.https(thief, node, "POST /v1/policy", body).0
        };
        let statuses = std::thread::scope(|scope| {
            ["a1", "b1"].map(|it| scope.spawn(move || revoke(it))).map(|it| it.join().unwrap())
        });
        assert!(statuses.iter().all(|it| [200, 409].contains(it)), "{statuses:?}");
        if statuses == [200; 2] {
            // A node logs a cut only once its failure detector has noticed it.
            std::thread::sleep(Duration::from_secs(2));
            assert_ne!(cuts(), cuts_before, "one operator has revoked two others");
        }
        statuses != [200; 2]
    };
    assert_eq!((0..30).filter(is_judged).take(10).count(), 10, "too many rounds had a cut");
}

impl House {
    fn under_the_rule() -> Self {
        let house = Self::start();
        house.yes("approvals on");
        for node in house.0.cluster().data_nodes() {
            let list = || house.https("bob", &node.name, "GET /v1/proposals", Value::Null).1;
            until(|| list()["two_person"] == true);
        }
        house
    }

    #[track_caller]
    fn needs_a_second(&self, words: &str) {
        self.0.refuse(&format!("certs revoke {words} --cluster lab.json"), "second operator");
    }

    /// Bob asks for a replacement, which another must confirm.
    #[track_caller]
    fn asks_first(&self, words: &str) {
        let report = self.no(&format!("{words} --as bob"));
        assert!(report["refused"].as_str().unwrap().contains("second operator"), "{report}");
    }

    /// A node that is starved of CPU counts as down, which may make the revocation need a second operator.
    #[track_caller]
    fn revokes_alone(&self, words: &str) {
        let words = format!("certs revoke {words} --cluster lab.json");
        until(|| self.0.spawn(&words).finish().0 == Some(0));
    }

    #[track_caller]
    fn serves(&self) {
        self.yes("transfer --debit 1 --credit 2 --amount 1 --member 7 --timeout 60");
    }

    #[track_caller]
    fn lab(&self, steps: &[&str]) {
        for step in steps {
            self.0.succeed(&format!("lab {step} --dir ."));
        }
    }

    fn cut_site_b_from_the_witness(&self) {
        self.lab(&["cut b:witness"]);
        ["b1", "b2", "b3"].into_iter().for_each(|it| self.until_seen_by(it, "witness", false));
    }

    fn until_a1_sees(&self, node: &str, is_up: bool) {
        self.until_seen_by("a1", node, is_up);
    }

    fn until_seen_by(&self, viewer: &str, node: &str, is_up: bool) {
        until(|| self.is_seen_by(viewer, node, is_up));
    }

    fn is_seen_by(&self, viewer: &str, node: &str, is_up: bool) -> bool {
        let status = self.https("alice", viewer, "GET /v1/status", Value::Null).1;
        status["nodes"].as_array().unwrap().iter().any(|it| it["name"] == node && it["up"] == is_up)
    }

    /// How often the node has logged that it was frozen, or that it lost this peer.
    fn cuts_logged_by(&self, node: &str, peer: &str) -> usize {
        let log = fs::read_to_string(self.0.path().join(format!("logs/{node}.log"))).unwrap();
        let is_cut = |it: &&str| {
            it.contains("lost_time") || it.contains("contact_lost") && it.contains(peer)
        };
        log.lines().filter(is_cut).count()
    }

    fn revoke_at_a1(&self, nodes: &[&str]) -> u16 {
        let keys = Vec::from_iter(nodes.iter().map(|it| self.key_of(it)));
        self.https("alice", "a1", "POST /v1/policy", json!({ "revoke": keys, "force": true })).0
    }

    fn revocation_of_operator(&self, name: &str) -> Value {
        let file = self.0.path().join(format!("operator/{name}.pem"));
        json!({ "revoke": [Certificate::load(&file).unwrap().serial] })
    }

    fn key_of(&self, node: &str) -> config::Serial {
        Certificate::load(&self.0.cluster().node(node).unwrap().cert).unwrap().serial
    }
}

impl House {
    #[track_caller]
    fn limit_needs_a_second(&self, words: &str) {
        self.0.refuse(&format!("limits {words} --cluster lab.json"), "second operator");
    }

    fn is_throttled(&self, member: u64) -> bool {
        let (cluster, caller) = (self.0.cluster(), Caller::Member(member.try_into().unwrap()));
        let read = || https_once(&cluster, caller, "a1", "GET /v1/cutoffs", "").unwrap().0;
        (0..30).any(|_| read() == 429)
    }
}

#[test]
fn one_operator_can_slow_a_few_members_at_once_and_not_all() {
    let house = House::under_the_rule();
    house.limit_needs_a_second("set default --transfers 1 --reads 1 --as alice");
    for member in [7, 9, 10] {
        house.yes(&format!("limits set {member} --reads 1 --as alice"));
    }
    // A limit that is raised a little still counts.
    house.yes("limits set 9 --reads 2 --as alice");
    house.limit_needs_a_second("set 8 --reads 1 --as alice");
    house.limit_needs_a_second("set 8 --reads 1 --as alice");
    assert_eq!([7, 8].map(|it| house.is_throttled(it)), [true, false]);
    house.yes("limits set 11 --reads 1 --as bob");
    house.yes("limits clear 7 --as alice");
    house.yes("limits set 8 --reads 1 --as alice");
    assert_eq!([7, 8].map(|it| house.is_throttled(it)), [false, true]);
}

#[test]
fn a_second_operator_confirms_a_limit_once_and_that_uses_up_no_allowance() {
    let house = House::under_the_rule();
    house.limit_needs_a_second("set default --reads 1 --as alice");
    house.limit_needs_a_second("set default --transfers 1 --as bob");
    house.yes("limits set default --reads 1 --as bob");
    assert!(house.is_throttled(8));
    until(|| json!(house.entries_of("alice")).to_string().contains("which bob has confirmed"));
    for member in 1..=4 {
        house.yes(&format!("limits set {member} --reads 500 --as bob"));
    }
    // These members would fall back to the default.
    for member in 1..=3 {
        house.yes(&format!("limits clear {member} --as bob"));
    }
    house.limit_needs_a_second("clear 4 --as bob");
    house.yes("limits clear default --as bob");
    house.limit_needs_a_second("set default --reads 1 --as bob");
    // Without a default, clearing a limit lowers nothing, so doing it again ends its count.
    house.yes("limits clear 1 --as bob");
    house.yes("limits set 7 --reads 1 --as bob");
}

#[test]
fn a_change_of_the_default_leaves_each_members_own_limit_in_force() {
    let house = House::under_the_rule();
    let lower_default = || {
        house.limit_needs_a_second("set default --reads 1 --as alice");
        house.yes("limits set default --reads 1 --as bob");
    };
    for member in [1, 2, 7] {
        house.yes(&format!("limits set {member} --reads 5000 --as alice"));
    }
    lower_default();
    assert_eq!([7, 8].map(|it| house.is_throttled(it)), [false, true]);

    for member in [1, 2, 7, 8] {
        house.yes(&format!("limits set {member} --reads 2 --as bob"));
    }
    for member in ["1", "2", "8", "default"] {
        house.yes(&format!("limits clear {member} --as alice"));
    }
    assert_eq!([7, 8].map(|it| house.is_throttled(it)), [true, false]);

    // The three cleared limits still count, or a low default would make this a fourth.
    house.limit_needs_a_second("set 7 --reads 1 --as alice");
    house.yes("limits clear 8 --as bob");
    house.yes("limits set 7 --reads 1 --as alice");
    lower_default();
}

#[test]
fn one_operator_cannot_stop_the_ledger_with_an_eviction_and_revocations() {
    let house = House::under_the_rule();
    house.yes("evict b --as alice");
    house.needs_a_second("--node witness --node a1 --force --timeout 0 --as alice");
    house.needs_a_second("--node witness --force --timeout 0 --as alice");
    house.revokes_alone("--node a1 --force --as alice");
    house.0.succeed("lab kill a1 --dir .");
    house.needs_a_second("--node a2 --force --timeout 0 --as alice");
    house.serves();
}

#[test]
fn one_operator_cannot_revoke_the_new_certificates_of_a_rotation_one_by_one() {
    let house = House::under_the_rule();
    house.yes("certs rotate --node a1 --node a2 --node b1 --node b2");
    let revoked = ["a1", "a2", "b1", "b2"].into_iter().filter(|node| {
        let revoke = json!({ "revoke": [house.key_of(node)], "force": true });
        house.https("alice", "a3", "POST /v1/policy", revoke).0 == 200
    });
    assert!(revoked.count() <= 1, "the ledger stops once its links are reset");
}

/// A node that has just been revoked sees all the others as down too, and its policy spreads once it is back.
#[test]
fn one_operator_cannot_revoke_replacements_that_only_seem_to_be_down() {
    let house = House::under_the_rule();
    for step in ["replace b2", "up", "replace b3", "up"] {
        house.0.succeed(&format!("lab {step} --dir ."));
    }
    let nodes_up = || {
        let status = house.https("alice", "a1", "GET /v1/status", Value::Null).1;
        status["nodes"].as_array().unwrap().iter().filter(|it| it["up"] == true).count()
    };
    until(|| nodes_up() == 7);
    for node in ["b2", "b3"] {
        house.0.succeed(&format!("lab pause {node} --dir ."));
    }
    until(|| nodes_up() == 5);
    let revoke = json!({ "revoke": (["b2", "b3"].map(|it| house.key_of(it))), "force": true });
    assert_eq!(house.https("alice", "a1", "POST /v1/policy", revoke).0, 409);
}

#[test]
fn one_operator_cannot_revoke_a_needed_replacement_while_it_restarts() {
    let house = House::under_the_rule();
    house.lab(&["replace witness", "up"]);
    until(|| house.0.spawn("evict b --as alice --cluster lab.json").finish().0 == Some(0));
    house.lab(&["kill witness"]);
    house.until_a1_sees("witness", false);
    // The first request makes the node dial the witness, and so find that it does not run.
    assert_eq!([(); 2].map(|()| house.revoke_at_a1(&["witness"])), [409; 2]);
}

#[test]
fn one_operator_cannot_revoke_the_new_certificates_of_nodes_that_do_not_answer() {
    let house = House::under_the_rule();
    ["b2", "b3"].into_iter().for_each(|it| house.until_a1_sees(it, true));
    house.lab(&["pause b2", "pause b3"]);
    house.yes("certs rotate --node b2 --node b3");
    assert_eq!([house.revoke_at_a1(&["b2", "b3"]), house.revoke_at_a1(&["b2"])], [409; 2]);
}

/// Each address refuses connections for as long as the closure lives.
fn unused_addresses() -> impl FnMut() -> std::net::SocketAddr {
    let mut reserved = Vec::new();
    move || {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        reserved.push(socket);
        address
    }
}

#[test]
fn machines_that_an_operator_adds_and_never_starts_do_not_hold_up_its_revocation() {
    let (house, mut address) = (House::under_the_rule(), unused_addresses());
    for number in 0..8 {
        let (name, site) = (format!("x{number}"), ["a", "b"][number % 2]);
        let add = json!({ "action": "add", "name": name, "site": site, "api": address(), "peer": address() });
        assert_eq!(house.https("alice", "a1", "POST /v1/machines", add).0, 200);
    }
    house.yes("certs revoke --operator alice --as bob");
    house.lab(&["kill witness"]);
    house.yes("certs revoke --member 8 --as bob");
    house.yes("machines refresh");
    house.yes("limits set 9 --reads 1 --as bob");
    house.serves();
}

#[test]
fn one_operator_cannot_revoke_needed_replacements_that_have_been_down_since_a_recovery() {
    let house = House::under_the_rule();
    house.lab(&["replace witness", "up"]);
    until(|| house.0.spawn("verify --wait 60 --cluster lab.json").finish().0 == Some(0));
    house.lab(&["kill all"]);
    house.yes("recover --yes --accept-loss --keep-unanswered --timeout 60");
    house.lab(&["up"]);
    until(|| house.0.spawn("evict a --as alice --cluster lab.json").finish().0 == Some(0));
    house.lab(&["kill witness", "kill a1", "start a1"]);
    until(|| {
        let read = https_once(&house.0.cluster(), Caller::Operator, "a1", "GET /v1/policy", "");
        read.is_ok_and(|it| it.0 == 200)
    });
    assert_eq!(house.revoke_at_a1(&["witness"]), 409);
}

/// See journal/bugs/security-893-one-operator-replaces-an-absent-machine.md.
#[test]
fn one_operator_cannot_replace_a_machine_that_is_down_for_a_moment() {
    let (house, mut address) = (House::under_the_rule(), unused_addresses());
    house.lab(&["stop b3"]);
    let mut replacement = || json!({ "action": "replace", "name": "b3", "since": 0, "api": address(), "peer": address() });
    let (replace, elsewhere) = (replacement(), replacement());
    let is_refused = |name, body: &Value| {
        let answer = house.https(name, "b2", "POST /v1/machines", body.clone()).1;
        answer.to_string().contains("second operator")
    };
    assert!(is_refused("alice", &replace) && is_refused("bob", &elsewhere));
    house.yes("certs rotate --operator alice");
    assert!(is_refused("alice", &replace), "a second key has passed for a second operator");
    house.revokes_alone("--operator alice");
    until(|| house.https("bob", "b2", "GET /v1/policy", Value::Null).1["revoked"] != json!({}));
    assert!(is_refused("bob", &replace), "a revoked key's request has counted");
    // Only a leader makes the change, and the first request was made to another node.
    let (cluster, body) = (house.0.cluster(), replace.to_string());
    let is_made = |node: &config::Node| {
        let answer = https_once(&cluster, Caller::Operator, &node.name, "POST /v1/machines", &body);
        answer.is_ok_and(|(status, _)| status == 200)
    };
    until(|| cluster.data_nodes().any(is_made));
}

#[test]
fn two_operators_can_replace_dead_machines_and_a_replacement_that_never_ran() {
    let house = House::under_the_rule();
    house.lab(&["kill a3", "kill b3"]);
    let mut address = unused_addresses();
    for node in ["a3", "b3", "b3"] {
        house.until_a1_sees(node, false);
        let old = house.key_of(node);
        let at = format!("{}/{}", address(), address());
        let replace = format!("machines replace {node} --at {at} --stopped a3,b3");
        house.asks_first(&replace);
        let replace = format!("{replace} --cluster lab.json");
        until(|| house.0.spawn(&replace).finish().0 == Some(0));
        let policy = house.https("alice", "a1", "GET /v1/policy", Value::Null).1;
        assert!(serde_json::from_value::<config::Policy>(policy).unwrap().is_revoked(old));
    }
    house.serves();
}

#[test]
fn a_second_operator_confirms_a_replacement_whose_revocation_was_refused() {
    let (house, mut address) = (House::under_the_rule(), unused_addresses());
    house.lab(&["kill witness"]);
    for node in ["a1", "a2", "a3", "b1", "b2"] {
        house.lab(&[&format!("stop {node}"), &format!("start {node}")]);
        let read =
            || https_once(&house.0.cluster(), Caller::Operator, node, "GET /v1/accounts/1", "");
        until(|| read().is_ok_and(|it| it.0 == 200));
    }
    house.until_a1_sees("b3", true);
    house.lab(&["kill b3"]);
    house.until_a1_sees("b3", false);
    let [b3, witness] = ["b3", "witness"].map(|node| {
        format!("machines replace {node} --at {}/{} --stopped b3,witness", address(), address())
    });
    house.asks_first(&b3);
    until(|| house.0.spawn(&format!("{b3} --cluster lab.json")).finish().0 == Some(0));
    house.asks_first(&witness);

    let old = house.key_of("witness");
    let is_revoked = |key| {
        let policy = house.https("alice", "a1", "GET /v1/policy", Value::Null).1;
        serde_json::from_value::<config::Policy>(policy).unwrap().is_revoked(key)
    };
    for _ in 0..2 {
        house.0.refuse(&format!("{witness} --as alice --cluster lab.json"), "second operator");
        assert!(house.key_of("witness") == old && !is_revoked(old));
    }
    house.yes("machines refresh");
    let since = house.0.cluster().node("witness").unwrap().since;
    for operator in ["bob", "alice"] {
        house.yes(&format!("{witness} --as {operator}"));
        assert_eq!([old, house.key_of("witness")].map(is_revoked), [true, false]);
        assert_eq!(house.0.cluster().node("witness").unwrap().since, since);
    }
    house.serves();
}

#[test]
fn a_machine_that_got_its_key_by_a_rotation_after_a_refused_replacement_can_be_replaced() {
    let (house, mut address) = (House::start(), unused_addresses());
    let since = || house.0.cluster().node("b3").unwrap().since;
    let succeeds =
        |words: &str| house.0.spawn(&format!("{words} --cluster lab.json")).finish().0 == Some(0);
    house.lab(&["kill b3"]);
    // This is what a replacement leaves if its revocation is refused.
    let (api, peer) = (address(), address());
    let replace =
        json!({ "action": "replace", "name": "b3", "since": 0, "api": api, "peer": peer });
    until(|| house.https("alice", "a1", "POST /v1/machines", replace.clone()).0 == 200);
    until(|| succeeds("machines refresh") && since() > 0);
    let (cluster, holder) = (house.0.cluster(), config::Identity::Node("b3".into()));
    let range = cluster.generations([]).unwrap().before_machine(&holder, since());
    cluster.record_ranges([range]).unwrap();

    house.yes("certs rotate --node b3");
    let (key, before) = (house.key_of("b3"), since());
    until(|| {
        succeeds("machines refresh")
            && succeeds(&format!("machines replace b3 --at {api}/{peer} --again"))
    });
    let policy = house.https("alice", "a1", "GET /v1/policy", Value::Null).1;
    assert!(serde_json::from_value::<config::Policy>(policy).unwrap().is_revoked(key));
    assert!(since() > before);
}

#[test]
fn one_operator_can_end_the_rotation_of_every_node_in_turn() {
    let house = House::under_the_rule();
    for node in ["a1", "witness", "b1", "a2"] {
        house.yes(&format!("certs rotate --node {node}"));
        let kept = house.key_of(node);
        house.revokes_alone(&format!("--node {node} --superseded --keep {kept} --as alice"));
    }
    house.serves();
}

#[test]
fn neither_a_confirmation_nor_a_dead_nodes_revocation_keeps_an_operator_from_revoking_a_key() {
    let house = House::under_the_rule();
    house.yes("certs issue --operator carol --operator dave");
    house.needs_a_second("--operator carol --operator dave --as alice");
    house.yes("certs revoke --operator carol --operator dave --as bob --timeout 60");
    house.yes("certs revoke --operator alice --as bob --timeout 60");

    house.0.succeed("lab kill b3 --dir .");
    house.revokes_alone("--node b3 --stopped b3 --as bob");
    house.revokes_alone("--node a3 --stopped b3 --force --as bob");
    house.0.succeed("lab kill a3 --dir .");
    house.needs_a_second("--node b2 --force --timeout 0 --as bob");
    house.serves();
}

/// Bob's host knows of a later generation, so his command sends a longer range.
#[test]
fn two_operators_agree_on_a_revocation_by_name_although_their_hosts_know_other_generations() {
    let house = House::under_the_rule();
    let holders = ["carol", "dave"].map(|it| config::Identity::Operator(it.parse().unwrap()));
    let ranges = |known: &[config::Serial]| {
        let generations = house.0.cluster().generations(known.iter().copied()).unwrap();
        holders.each_ref().map(|it| generations.all_of(it))
    };
    let revoke =
        |name, ranges| house.https(name, "a1", "POST /v1/policy", json!({ "revoke": ranges })).0;
    let later = ranges(&ranges(&[]));
    assert_eq!([revoke("alice", ranges(&[])), revoke("bob", later)], [409, 200]);
    assert_eq!(revoke("bob", ranges(&later)), 409, "Alice's request has been used twice");
}

/// A revocation can succeed without the six machines that are left here, although they are most of the eleven.
#[test]
fn machines_without_a_replica_do_not_vouch_for_an_operator() {
    let house = House(TestDir::new());
    house.0.succeed("lab up --dir . --sample 10 --machines 5 --partitions 1");
    let replicas = house.yes("status")["partitions"][0]["replicas"].take();
    let replicas: Vec<String> = serde_json::from_value(replicas).unwrap();
    for node in replicas[2..].iter().map(String::as_str).chain(["witness"]) {
        house.lab(&[&format!("kill {node}")]);
    }
    let cluster = house.0.cluster();
    let amend = || https_once(&cluster, Caller::Operator, &replicas[0], "POST /v1/policy", "{}");
    until(|| amend().unwrap().1.contains("out_of_touch"));
}

#[test]
fn a_machine_without_a_replica_demands_a_second_operator_only_under_the_rule() {
    let house = House(TestDir::new());
    house.0.succeed("lab up --dir . --sample 10 --machines 4 --partitions 1");
    let replicas = house.yes("status")["partitions"][0]["replicas"].to_string();
    let idle = ["a1", "a2", "a3", "a4"].into_iter().find(|it| !replicas.contains(it)).unwrap();
    let revoke = |numbers: [u8; 2]| {
        let revoke = json!({ "revoke": numbers.map(|it| format!("2{it}{:030}", 1)) });
        house.https("operator", idle, "POST /v1/policy", revoke).0
    };
    until(|| revoke([1, 2]) == 200);
    house.yes("approvals on");
    assert_eq!(revoke([3, 4]), 409);
}

#[test]
fn a_node_that_was_down_when_the_rule_was_turned_on_demands_a_second_operator_as_it_starts() {
    let house = House::start();
    let alice = house.0.cluster().acting_as("alice".parse().unwrap());
    let others = ["bob", "operator"].map(|it| house.revocation_of_operator(it)["revoke"][0].take());
    let revoke = json!({ "revoke": others }).to_string();
    house.lab(&["stop b3"]);
    house.yes("approvals on --timeout 60");
    let starting = house.0.spawn("lab start b3 --dir .");
    let mut status = 0;
    until(|| {
        let answer = https_once(&alice, Caller::Operator, "b3", "POST /v1/policy", &revoke);
        status = answer.map_or(0, |it| it.0);
        [200, 409].contains(&status)
    });
    starting.finish();
    assert_eq!(status, 409);
}

fn fill_the_log(house: &House, thousands: u32) {
    let (cluster, member) = (house.0.cluster(), Caller::Member(7.try_into().unwrap()));
    let transfer = |it| json!({ "id": id(it), "debit": "1", "credit": "2", "amount": "1" });
    for batch in 0..thousands {
        let numbers = (1..=1000).map(|it| batch * 1000 + it);
        let body = json!({ "transfers": Vec::from_iter(numbers.map(transfer)) });
        let answer = https(&cluster, member, "a1", "POST /v1/transfers/batch", &body).unwrap();
        assert_eq!(answer.0, 200, "{answer:?}");
    }
}

/// See journal/bugs/security-911-a-restarted-node-took-the-rule-for-off.md. The request must arrive
/// while the node replays the transfers from before the rule.
#[test]
#[ignore = "takes a minute"]
fn nodes_demand_a_second_operator_as_they_start_after_a_power_loss() {
    let house = House::start_with("--partitions 1");
    fill_the_log(&house, 150);
    house.yes("approvals on --timeout 60");
    std::thread::sleep(Duration::from_secs(3));
    let alice = house.0.cluster().acting_as("alice".parse().unwrap());
    let others = ["bob", "operator"].map(|it| house.revocation_of_operator(it)["revoke"][0].take());
    let revoke = json!({ "revoke": others }).to_string();
    for account in 3..13 {
        house.lab(&["kill all"]);
        std::thread::scope(|scope| {
            let starting = scope.spawn(|| {
                house.lab(&["start all"]);
                house.yes(&format!("accounts open {account} --owner 7 --timeout 60 --as alice"));
            });
            while !starting.is_finished() {
                for node in alice.data_nodes() {
                    let request = "POST /v1/policy";
                    let answer = https_once(&alice, Caller::Operator, &node.name, request, &revoke);
                    let is_made = answer.is_ok_and(|it| it.0 == 200);
                    assert!(!is_made, "one operator has revoked both others");
                }
            }
        });
    }
}

/// See journal/bugs/security-965-a-site-that-is-behind-demands-a-second-operator.md.
#[test]
#[ignore = "races a catch-up"]
fn without_the_rule_one_operator_revokes_at_a_site_that_was_catching_up() {
    let house = House::start();
    house.lab(&["kill b"]);
    house.serves();
    fill_the_log(&house, 60);
    house.lab(&["degrade a:b --mbit 2", "start b"]);
    std::thread::sleep(Duration::from_secs(4));
    house.lab(&["kill a"]);
    let revoke = json!({ "revoke": (["a1", "a2"].map(|it| house.key_of(it))), "force": true });
    let status = house.https("alice", "b1", "POST /v1/policy", revoke).0;
    assert_eq!(status, 200, "the rule is off, and a second operator was needed");
}

/// See journal/bugs/security-931-a-node-that-is-behind-takes-the-rule-for-off.md. The thin links keep b1's
/// replicas behind the switch while it is in touch again.
#[test]
fn a_node_that_was_cut_off_when_the_rule_was_turned_on_demands_a_second_operator() {
    let house = House::start_with("--partitions 1");
    let others = ["bob", "operator"].map(|it| house.revocation_of_operator(it)["revoke"][0].take());
    house.lab(&["cut b1:all"]);
    house.serves();
    fill_the_log(&house, 20);
    house.yes("approvals on --timeout 60");
    house.lab(&["heal", "degrade b1:all --mbit 1"]);
    let (status, answer) =
        house.https("alice", "b1", "POST /v1/policy", json!({ "revoke": others }));
    assert_eq!((status, &answer["reason"]), (409, &json!("second_operator_required")));
}

#[test]
fn the_command_revokes_no_needed_node_while_the_other_site_cannot_reach_the_witness() {
    let house = House::start();
    house.cut_site_b_from_the_witness();
    assert_eq!(house.no("certs revoke --node a1 --node a2")["reason"], "order_refused");
    house.revokes_alone("--node b3");
}

/// A busy node may refuse for a while, because it takes another for dead.
#[test]
fn a_node_revokes_no_needed_node_while_the_other_site_cannot_reach_the_witness() {
    let house = House::start();
    house.cut_site_b_from_the_witness();
    let revoke = json!({ "revoke": (["a1", "a2"].map(|it| house.key_of(it))) });
    for _ in 0..60 {
        let status = house.https("alice", "a3", "POST /v1/policy", revoke.clone()).0;
        assert_ne!(status, 200, "the revocation has stopped the ledger");
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// The witness's answer takes 2.4 s.
#[test]
fn a_dead_node_can_be_revoked_through_a_far_witness() {
    let house = House::start();
    house.lab(&["kill b"]);
    house.serves();
    house.lab(&["degrade witness:all --delay-ms 300"]);
    // The sudden delay makes the witness seem dead for a moment, and a refusal would then be right.
    for node in ["a1", "a2", "a3"] {
        until(|| {
            let status = house.https("alice", node, "GET /v1/status", Value::Null).1;
            status["nodes"][6]["round_trip_us"].as_u64() > Some(500_000)
        });
    }
    let words = "certs revoke --node b2 --stopped b1,b2,b3 --cluster lab.json";
    let (status, report) = house.0.spawn(words).finish();
    house.revokes_alone("--node b2 --stopped b1,b2,b3 --force");
    assert_eq!(status, Some(0), "the revocation needs `--force`: {report}");
}

#[test]
fn the_command_counts_on_no_site_that_does_not_answer_it() {
    let (house, mut address) = (House::start(), unused_addresses());
    house.cut_site_b_from_the_witness();
    let mut cluster = house.0.cluster();
    cluster.file.set_file_name("without-b.json");
    for node in cluster.nodes.iter_mut().filter(|it| it.site == config::Site::B) {
        node.api = address().to_string();
    }
    cluster.save().unwrap();
    let words = "certs revoke --node a1 --node a2 --cluster without-b.json";
    let report = house.0.spawn(words).finish().1;
    assert_eq!(report["reason"], "order_refused", "{report}");
}

#[test]
fn no_vote_of_a_revoked_key_counts_and_its_replacement_votes_anew() {
    let house = House::start();
    house.yes("approvals on --as alice");
    let [proposed, approved] =
        [1, 2].map(|it| format!("accounts fund 2 --amount 9 --id {}", id(it)));
    let pending = house.propose(&proposed, "alice");
    house.yes(&format!("approvals approve {} --as alice", house.propose(&approved, "bob")));
    house.yes("certs revoke --operator alice");
    assert_eq!(house.yes("approvals list")["proposals"], json!([]));
    house.no(&format!("{approved} --as bob"));
    let approval =
        house.https("bob", "b1", &format!("POST /v1/proposals/{pending}/approve"), json!({}));
    assert_eq!(approval.1["reason"], "unknown_proposal");
    house.no(&format!("{proposed} --as bob"));
    assert_eq!(house.yes("balance 2")["balance"], "0");
    house.yes("certs rotate --operator alice");
    for words in [proposed, approved] {
        house.takes_two(&words);
    }
}

#[test]
fn money_is_not_proposed_for_an_account_that_has_no_owner_yet() {
    let house = House::start();
    let act = format!("fund account 3 with 9, ID {}", id(1));
    let propose = || house.https("alice", "a1", "POST /v1/proposals", json!({ "acts": [act] }));
    let (status, refusal) = propose();
    assert_eq!((status, &refusal["reason"]), (409, &json!("unknown_account")));
    house.yes("accounts open 3 --owner 7");
    assert_eq!(propose().0, 200);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "one operator has stopped every payment")]
    fn one_operator_cannot_suspend_every_member() {
        let house = House::under_the_rule();
        for member in 3..=6 {
            house.yes(&format!("accounts open {member} --owner {member} --as alice"));
        }
        let suspend = |member| {
            let words = format!("members suspend {member} --id {} --as alice", id(member));
            house.0.spawn(&format!("{words} --timeout 60 --cluster lab.json")).finish().0 == Some(0)
        };
        assert!(!(3..=8).all(suspend), "one operator has stopped every payment");
    }

    /// See journal/bugs/security-886-slow-links-double-the-allowance.md. The requests need not race,
    /// since neither side ever hears of the other's.
    #[test]
    #[should_panic(expected = "one operator has revoked two others")]
    fn one_operator_cannot_revoke_another_on_each_side_of_a_cut() {
        let house = House::under_the_rule();
        house.yes("certs issue --operator carol");
        until(|| house.https("alice", "a1", "GET /v1/status", Value::Null).1["mode"] == "normal");
        for node in ["a1", "a2", "witness"] {
            house.lab(&[&format!("cut {node}:a3"), &format!("cut {node}:b")]);
        }
        let statuses = [("a1", "bob"), ("b1", "carol")].map(|(node, victim)| {
            house.https("alice", node, "POST /v1/policy", house.revocation_of_operator(victim)).0
        });
        assert_ne!(statuses, [200; 2], "one operator has revoked two others");
    }
}
