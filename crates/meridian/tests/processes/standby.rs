//! Tests a standby in a far region: following, stopping, and its promotion, with operators' mistakes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};
use service::Caller;

use crate::backups::{ELSEWHERE, TAKE, three_banks};
use crate::harness::{TestDir, https, https_once, member, until};
use crate::recovery::{ask, contents};

const NEAR: &str = "--cluster lab.json";
const FAR: &str = "--cluster standby/lab.json";
const PROMOTE: &str = "standby promote --cluster standby/lab.json --stopped a,b --yes";
const FOLLOWERS: [&str; 3] = ["a1", "a2", "a3"];

fn id(number: u64) -> String {
    format!("00000000-0000-4000-8000-{number:012}")
}

/// Does at one node what a planned move does first.
fn close(dir: &TestDir, turn: u32) -> (u16, Value) {
    let closure =
        json!({ "closure": { "ledger": dir.cluster().id, "turn": turn, "is_final": false } });
    https(&dir.cluster(), Caller::Operator, "b3", "POST /v1/policy", &closure).unwrap()
}

/// Changes a byte early in each of a data directory's archives.
pub fn damage_archives(data: &Path) {
    for file in contents(&data.join("archive")).into_keys() {
        // A packed file begins with a table of 16 KiB.
        let place = match file.extension().and_then(|extension| extension.to_str()) {
            Some("segment") => 9,
            Some("packed") => (16 << 10) + 9,
            _ => continue,
        };
        let mut bytes = fs::read(&file).unwrap();
        bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
}

/// Member 7 has 100 in account 1, and member 8 has account 2.
struct Regions(TestDir);

impl Regions {
    fn new() -> Self {
        let dir = three_banks();
        dir.succeed("lab up --dir . --standby");
        Self(dir)
    }

    fn far(&self) -> config::Cluster {
        self.0.lab().standby().unwrap().cluster().unwrap()
    }

    fn data(&self, machine: &str) -> PathBuf {
        self.far().node(machine).unwrap().data.clone()
    }

    fn pay(&self, region: &str, number: u64) -> Value {
        let ledger = if region == FAR { self.far().id } else { self.0.cluster().id };
        let terms = format!("--id {} --member 7 --reconciled {ledger}", id(number));
        self.0.succeed(&format!(
            "transfer --debit 1 --credit 2 --amount {number} {terms} {region} --timeout 60"
        ))
    }

    fn catch_up(&self) {
        self.0.lab().await_standby().unwrap();
    }

    fn machine(&self, name: &str) -> Value {
        let status = self.0.spawn(&format!("standby status {FAR}")).finish().1;
        status["machines"]
            .as_array()
            .unwrap()
            .iter()
            .find(|row| row["name"] == name)
            .unwrap()
            .clone()
    }

    fn await_stop(&self, reason: &str) {
        let has_stopped =
            |name| self.machine(name)["why"].as_str().is_some_and(|why| why.contains(reason));
        until(|| FOLLOWERS.into_iter().all(has_stopped));
    }

    fn cuts(&self) -> [Vec<u8>; 3] {
        FOLLOWERS.map(|name| fs::read(self.data(name).join("standby/cut")).unwrap())
    }

    fn damage(&self, machine: &str) {
        damage_archives(&self.data(machine));
    }

    /// Waits until both far sites serve, ends the pause of payments, and has every replica prove its books.
    fn assert_promoted_with(&self, balance: &str) {
        until(|| self.0.spawn(&format!("status {FAR}")).finish().1["mode"] == "normal");
        let confirm =
            format!("members confirm-blocks --all --ledger {} {FAR} --timeout 60", self.far().id);
        until(|| {
            let waits = &self.0.spawn(&format!("status {FAR}")).finish().1["waiting_for"];
            waits.to_string().contains("confirm-blocks --operators")
        });
        self.0.succeed(&confirm);
        assert_eq!(self.0.succeed(&format!("balance 1 {FAR} --timeout 60"))["balance"], balance);
        assert_eq!(self.0.succeed(&format!("verify --wait 60 {FAR}"))["verdict"], "sound");
    }
}

#[test]
fn a_promoted_standby_has_the_answers_the_open_holds_and_the_policy() {
    let regions = Regions::new();
    let dir = &regions.0;
    let audit = |region| {
        dir.succeed(&format!("audit {region} --timeout 60"))["entries"].as_array().unwrap().clone()
    };
    let count = |region, action: &str| {
        audit(region).iter().filter(|entry| entry["action"] == action).count()
    };
    let first = regions.pay(NEAR, 1);
    let hold =
        json!({ "id": id(50), "debit": "1", "credit": "2", "amount": "50", "hold_seconds": 3600 });
    let held = https(&dir.cluster(), member(7), "a1", "POST /v1/transfers", &hold).unwrap().1;
    assert_eq!(held["outcome"], "held");
    dir.succeed(&format!("certs revoke --member 9 {NEAR}"));
    until(|| count(NEAR, "revoke") == 2);
    regions.catch_up();
    let audited = audit(NEAR);

    let heard = || dir.succeed(&format!("status {NEAR}"))["standby"]["machines"].clone();
    until(|| heard()[2]["lag_ms"].is_u64());

    dir.succeed("lab kill standby --dir .");
    assert_eq!(dir.spawn(&format!("standby status {FAR}")).finish().0, Some(1));
    regions.pay(NEAR, 2);
    dir.succeed("lab start standby --dir .");
    regions.catch_up();
    assert_eq!(audit(NEAR), audited, "following must not add to the audit log");
    dir.succeed(TAKE);

    dir.refuse(PROMOTE, "still answers");
    regions.catch_up();
    dir.succeed("lab wipe all --dir .");
    dir.refuse(&format!("standby promote {FAR} --stopped a --yes"), "(b1, b2, b3)");
    let cuts = regions.cuts();
    let foreseen = dir.succeed(&PROMOTE.replace("--yes", "--dry-run"));
    assert_eq!(dir.spawn(&PROMOTE.replace("--yes", "")).finish().0, Some(1));
    assert_eq!((regions.cuts(), &regions.machine("a1")["state"]), (cuts, &json!("following")));

    let promoted = dir.succeed(PROMOTE);
    assert_eq!((&promoted["loss"], &promoted["filled"]), (&foreseen["loss"], &json!(FOLLOWERS)));
    assert_eq!(dir.succeed(PROMOTE)["id"], promoted["id"], "a repeat makes no second ledger");
    regions.assert_promoted_with("97");
    let again = regions.pay(FAR, 1);
    assert_eq!((&again["replayed"], &again["time"]), (&json!(true), &first["time"]));
    assert!(audit(FAR).starts_with(&audited));
    until(|| count(FAR, "promote") == 1);
    dir.succeed(&format!(
        "post {} --member 8 --reconciled {} {FAR} --timeout 60",
        id(50),
        regions.far().id
    ));
    assert_eq!(dir.succeed(&format!("balance 2 {FAR}"))["balance"], "53");
    let refusal = https(&regions.far(), member(9), "b1", "GET /livez", &Value::Null).unwrap().1;
    assert_eq!(refusal["reason"], "certificate_revoked");
}

#[test]
fn a_false_stopped_is_refused_while_the_standby_still_hears_the_ledger() {
    let regions = Regions::new();
    // The operator's host then calls ports at which nothing listens, as if it were cut off.
    let far = regions.far();
    let mut file: Value = serde_json::from_slice(&fs::read(&far.file).unwrap()).unwrap();
    for node in file["follows"]["ledger"]["nodes"].as_array_mut().unwrap() {
        node["api"] = json!(far.node("b1").unwrap().api);
    }
    fs::write(&far.file, file.to_string()).unwrap();
    regions.0.refuse(PROMOTE, "still gets its cuts");
    regions.catch_up();
}

#[test]
fn a_machine_that_is_behind_empty_or_damaged_costs_a_promotion_nothing() {
    let regions = Regions::new();
    let dir = &regions.0;
    let faults = [
        ("wipe standby", "start standby"),
        ("cut all:standby", "heal"),
        ("pause standby", "resume standby"),
    ];
    for (amount, (fault, repair)) in (10..).zip(faults) {
        dir.succeed(&format!("lab {fault} --dir ."));
        regions.pay(NEAR, amount);
        dir.succeed(&format!("lab {repair} --dir ."));
        regions.catch_up();
    }
    dir.succeed("lab kill a2 --dir standby");
    regions.pay(NEAR, 1);
    dir.succeed("lab start a2 --dir standby");
    regions.catch_up();
    dir.succeed("lab kill a1 --dir standby");
    regions.pay(NEAR, 2);
    let time = regions.pay(NEAR, 3)["time"].clone();
    until(|| {
        ["a2", "a3"].iter().all(|name| regions.machine(name)["cut_time"].as_str() > time.as_str())
    });
    dir.succeed("lab wipe all --dir .");
    dir.succeed("lab kill standby --dir .");

    FOLLOWERS.into_iter().for_each(|name| regions.damage(name));
    let cuts = regions.cuts();
    dir.refuse(PROMOTE, "damaged");
    assert_eq!(regions.cuts(), cuts);
    // The same change mends them.
    ["a1", "a3"].into_iter().for_each(|name| regions.damage(name));
    // The damaged machine's cut may be a round later than the others.
    let promoted = dir.succeed(&format!("{PROMOTE} --without a2"));
    assert_eq!(promoted["filled"], json!(["a1", "a3"]));
    assert_eq!(dir.succeed(PROMOTE)["id"], promoted["id"]);
    regions.assert_promoted_with("61");
    assert!(regions.data("a2").join("damaged/1/archive").exists());
}

#[test]
fn a_promotion_keeps_the_answers_that_the_ledger_has_lost_and_not_its_later_history() {
    let regions = Regions::new();
    let lab = |commands: &[&str]| {
        commands.iter().for_each(|words| _ = regions.0.succeed(&format!("lab {words}")))
    };
    // After each full stop below, a machine of the standby is down, so the ledger waits for its operators.
    let operators = ["alice", "bob"];
    for name in operators {
        regions.0.succeed(&format!("certs issue --operator {name} --role cluster {NEAR}"));
    }
    let serves_after_a_vouch = || {
        operators.map(|name| ask(&regions.0, &format!("vouch all --as {name}")))[1]["serves"]
            == true
    };
    lab(&["kill a3 --dir standby", "kill all --dir ."]);
    // The mark goes back too, or the ledger would not resume.
    crate::marks::copy_aside(&regions.0, &["nodes", "mark"]);
    lab(&["start all --dir ."]);
    let await_payment = |machine, amount, silent: &str| {
        until(|| ask(&regions.0, "status").to_string().contains(silent));
        until(serves_after_a_vouch);
        let time = regions.pay(NEAR, amount)["time"].clone();
        until(|| regions.machine(machine)["cut_time"].as_str() > time.as_str());
    };
    await_payment("a1", 5, "has not heard from a3.");

    // Only a3, which has missed that payment, sees the ledger come back without it.
    lab(&["wipe a2 --dir standby", "kill standby --dir .", "kill all --dir ."]);
    crate::marks::swap_with_copies(&regions.0, &["nodes", "mark"]);
    lab(&["start a3 --dir standby", "start all --dir ."]);
    await_payment("a3", 6, "has not heard from a1, a2.");
    until(|| regions.machine("a3")["epoch"].as_u64() > regions.machine("a1")["epoch"].as_u64());
    lab(&["kill all --dir ."]);
    regions.0.refuse(PROMOTE, "with --without");

    lab(&["start a1 --dir standby", "start all --dir ."]);
    until(|| {
        serves_after_a_vouch();
        regions.machine("a1")["state"] == "stopped"
    });
    lab(&["kill all --dir ."]);
    assert_eq!(regions.0.succeed(PROMOTE)["filled"], json!(["a1"]));
    regions.assert_promoted_with("95");
    assert!(regions.data("a3").join("damaged/1/archive").exists());
}

#[test]
fn a_machine_of_a_promotion_that_was_replaced_is_not_started() {
    let regions = Regions::new();
    let (dir, file) = (&regions.0, regions.far().file);
    dir.succeed("lab wipe all --dir .");
    dir.succeed("lab kill standby --dir .");
    // This leaves what a command does that has converted only a1, and is then killed.
    let unpromoted = fs::read(&file).unwrap();
    dir.succeed(&format!("{PROMOTE} --without a2,a3,b,witness"));
    dir.succeed("lab kill a1 --dir standby");
    fs::write(&file, unpromoted).unwrap();

    let id = dir.succeed(&format!("{PROMOTE} --without a1"))["id"].clone();
    dir.refuse(PROMOTE, "a1 was converted by an earlier promotion");
    assert_eq!(json!(regions.far().id), id);
}

#[test]
fn a_standby_whose_ledger_is_restored_stops_and_keeps_its_data() {
    let regions = Regions::new();
    let dir = &regions.0;
    dir.succeed(TAKE);
    regions.pay(NEAR, 4);
    regions.catch_up();
    dir.succeed("lab wipe all --dir .");
    dir.succeed("lab restore --from backups --dir .");
    dir.succeed("lab start standby --dir .");
    regions.await_stop("has been replaced");
    let cuts = regions.cuts();
    dir.succeed("lab kill standby --dir .");
    dir.succeed("lab start standby --dir .");
    regions.await_stop("has been replaced");
    dir.refuse(PROMOTE, "still answers");

    dir.succeed(&format!("standby init --of lab.json {ELSEWHERE}"));
    dir.succeed("lab kill standby --dir .");
    let data = regions.data("a1");
    dir.refuse(
        &format!("standby --cluster new/cluster.json --name a1 --data {}", data.display()),
        "Keep it",
    );
    assert_eq!(regions.cuts(), cuts);

    dir.succeed("lab wipe all --dir .");
    dir.succeed(PROMOTE);
    regions.assert_promoted_with("96");
}

#[test]
fn a_planned_move_that_fails_leaves_the_ledger_serving() {
    let regions = Regions::new();
    let (dir, planned) = (&regions.0, PROMOTE.replace("--stopped a,b", "--planned"));
    let mode = || dir.succeed(&format!("status {NEAR}"))["mode"].clone();
    regions.pay(NEAR, 1);
    dir.succeed("lab kill b2 --dir .");
    dir.refuse(&planned, "needs every data node");
    dir.succeed("lab start b2 --dir .");
    until(|| mode() == "normal");

    // Only the preparation reads those records again.
    regions.catch_up();
    FOLLOWERS.into_iter().for_each(|name| regions.damage(name));
    dir.refuse(&planned, "called off");
    regions.pay(NEAR, 2);

    assert_eq!(close(dir, 3).0, 200);
    let read = https_once(&dir.cluster(), member(7), "b3", "GET /v1/accounts/1", "");
    assert_eq!(read.unwrap().0, 503);
    until(|| mode() == "unavailable");
    dir.succeed(&format!("standby reopen {NEAR}"));
    regions.pay(NEAR, 3);
}

#[test]
fn a_standby_that_is_given_up_stops() {
    let regions = Regions::new();
    let dir = &regions.0;
    dir.refuse(&format!("standby remove {FAR}"), "the ledger's cluster file");
    dir.refuse(&format!("standby status {NEAR}"), "not a standby's");
    dir.succeed(&format!("standby remove {NEAR}"));
    regions.await_stop("given it up");
    assert_eq!(dir.succeed(&format!("status {NEAR}"))["standby"], Value::Null);
    assert_eq!(close(dir, 1).0, 409, "there is nothing to move to");
    dir.succeed("lab kill standby --dir .");
    dir.succeed("lab kill all --dir .");
    dir.succeed("lab start all --dir .");
    regions.pay(NEAR, 1);
}

/// Rotates a certificate with this region's file, and returns the `certs revoke` command that is printed.
fn rotate(dir: &TestDir, holder: &str, region: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
    command.args(format!("certs rotate {holder} {region}").split(' ')).current_dir(dir.path());
    let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
    format!("{} {region}", text.lines().last().unwrap().trim().strip_prefix("meridian ").unwrap())
}

#[test]
fn the_printed_commands_end_the_standbys_rotations_and_a_promotion_revokes_all_that_may_copy() {
    let regions = Regions::new();
    let dir = &regions.0;
    let serial = |file: &Path| config::Certificate::load(file).unwrap().serial;
    let of_standby = || serial(&regions.far().follows.unwrap().credentials.cert);
    let of_a1 = |cluster: config::Cluster| serial(&cluster.node("a1").unwrap().cert);
    let policy = |cluster: &config::Cluster| {
        let answer = https(cluster, Caller::Operator, "b1", "GET /v1/policy", &Value::Null);
        serde_json::from_value::<config::Policy>(answer.unwrap().1).unwrap()
    };
    let earlier = [of_standby(), of_a1(regions.far())];
    let last_steps = ["--operator standby", "--node a1"].map(|holder| rotate(dir, holder, FAR));
    ["kill", "start"].iter().for_each(|it| _ = dir.succeed(&format!("lab {it} standby --dir .")));
    regions.catch_up();
    last_steps.iter().for_each(|words| _ = dir.succeed(words));
    let near = policy(&dir.cluster());
    assert_eq!(earlier.map(|it| near.is_revoked(it)), [true; 2]);
    let valid = [of_standby(), of_a1(regions.far()), of_a1(dir.cluster())];
    assert_eq!(valid.map(|it| near.is_revoked(it)), [false; 3]);
    regions.pay(NEAR, 1);
    regions.catch_up();
    dir.succeed(&format!("standby status {FAR}"));

    // This rotation is never finished.
    let unrevoked = of_standby();
    rotate(dir, "--operator standby", FAR);
    dir.succeed("lab wipe all --dir .");
    dir.succeed(PROMOTE);
    regions.assert_promoted_with("99");
    let far = policy(&regions.far());
    assert!(
        far.is_revoked(unrevoked)
            && far.is_revoked(serial(&dir.path().join("standby/operator/standby.pem")))
    );
}

/// `standby remove` advises that revocation.
#[test]
fn a_standbys_rotated_certificate_is_accepted_although_an_earlier_standby_was_revoked_by_name() {
    let dir = three_banks();
    dir.succeed(&format!("certs issue --operator standby --role backup {NEAR}"));
    dir.succeed(&format!("certs revoke --operator standby {NEAR}"));
    dir.succeed("lab up --dir . --standby");
    rotate(&dir, "--operator standby", FAR);
    let standby = dir.lab().standby().unwrap().cluster().unwrap();
    let ledger = standby.followed(&standby.follows.as_ref().unwrap().ledger);
    let (status, answer) = https_once(&ledger, Caller::Operator, "a1", "GET /livez", "").unwrap();
    assert_eq!(status, 200, "{answer}");
}

#[test]
fn a_certificate_that_a_promoted_ledger_would_refuse_is_named_beforehand() {
    let regions = Regions::new();
    let dir = &regions.0;
    let status = || dir.spawn(&format!("standby status {FAR}")).finish();
    let await_lockout = |words: &str| {
        until(|| matches!(status(), (Some(1), it) if it["lockouts"].to_string().contains(words)))
    };
    let copy = |from: &Path, to: &Path| _ = fs::copy(from, to).unwrap();
    assert_eq!(status().1["lockouts"], json!([]));

    let last_step = rotate(dir, "--operator operator", NEAR);
    dir.succeed(&format!("{last_step} --force"));
    await_lockout("this host's operator certificate is revoked");
    let (near, far) = (dir.cluster().operator, regions.far().operator);
    let renew =
        || [(&near.cert, &far.cert), (&near.key, &far.key)].map(|(from, to)| copy(from, to));
    renew();
    assert_eq!(status().1["lockouts"], json!([]));

    dir.succeed(&format!("certs revoke --node witness {FAR}"));
    await_lockout("the certificate of witness is revoked");
    rotate(dir, "--node witness", FAR);
    assert_eq!(status().1["lockouts"], json!([]));

    dir.succeed(&format!("certs authority add {NEAR}"));
    dir.succeed(&format!("certs authority switch --force {NEAR}"));
    rotate(dir, "--operator operator", NEAR);
    renew();
    dir.succeed("lab wipe all --dir .");
    let foreseen = dir.succeed(&PROMOTE.replace("--yes", "--dry-run"));
    assert!(foreseen["lockouts"][0].as_str().unwrap().contains("which the ca.pem of a1 lacks"));
}

/// Each is a command, and is safe to repeat.
fn restrictions() -> [String; 8] {
    [
        "accounts block 1 --member 7 --revision 0".into(),
        format!("members suspend 8 --id {}", id(60)),
        format!("accounts set-limit 3 --limit 5 --id {}", id(61)),
        format!("members set-cap 9 --cap 70 --id {}", id(65)),
        format!("members stop-debits 9 --id {}", id(64)),
        "certs revoke --member 9".into(),
        "limits set 7 --reads 50".into(),
        format!("approvals on --id {}", id(62)),
    ]
}

#[test]
fn a_restriction_acts_at_once_and_is_confirmed_only_when_a_promotion_would_keep_it() {
    let regions = Regions::new();
    let dir = &regions.0;
    let near = |words: &str| dir.succeed(&format!("{words} {NEAR}"));
    let try_near = |words: &str| dir.spawn(&format!("{words} {NEAR}")).finish();
    assert_eq!(near("accounts set-limit 3 --limit 900")["saved_at_standby"], true);
    assert_eq!(near("accounts unblock 3").get("saved_at_standby"), None);

    dir.succeed("lab kill standby --dir .");
    assert_eq!(regions.pay(NEAR, 1)["outcome"], "settled");
    let body = json!({ "id": id(63), "action": "block", "account": "3" });
    let blocked =
        https(&dir.cluster(), Caller::Operator, "a1", "POST /v1/changes", &body).unwrap().1;
    assert_eq!(
        (&blocked["outcome"], &blocked["saved_at_standby"]),
        (&json!("done"), &json!(false))
    );
    for words in restrictions().iter().filter(|it| !it.starts_with("approvals")) {
        let (status, report) = try_near(words);
        assert_eq!((status, &report["saved_at_standby"]), (Some(2), &json!(false)), "{words}");
    }
    assert_eq!(near("balance 1")["status"], "blocked");

    dir.succeed("lab start standby --dir .");
    for words in restrictions() {
        until(|| try_near(&words).1["saved_at_standby"] == true);
        near(&words);
    }
    dir.succeed("lab wipe all --dir .");
    dir.succeed(PROMOTE);
    regions.assert_promoted_with("99");
    let far = |words: &str| dir.succeed(&format!("{words} {FAR}"));
    let statuses = [1, 2, 3].map(|account| far(&format!("balance {account}"))["status"].clone());
    assert_eq!(statuses, ["blocked", "suspended", "blocked"]);
    assert_eq!(far("balance 3")["overdraft_limit"], "5");
    assert_eq!(far("position 9")["cap"], "70");
    assert_eq!(far("position 9")["status"], "debits_stopped");
    assert_eq!(far("approvals list")["two_person"], true);
    let policy =
        https(&regions.far(), Caller::Operator, "b1", "GET /v1/policy", &Value::Null).unwrap().1;
    assert_eq!(policy["limits"]["7"]["limit"]["reads_per_s"], 50, "{policy}");
    let refusal = https(&regions.far(), member(9), "b1", "GET /livez", &Value::Null).unwrap().1;
    assert_eq!(refusal["reason"], "certificate_revoked");
}

#[test]
fn without_a_standby_no_answer_speaks_of_one() {
    let dir = three_banks();
    for words in restrictions() {
        assert_eq!(
            dir.succeed(&format!("{words} {NEAR}")).get("saved_at_standby"),
            None,
            "{words}"
        );
    }
}
