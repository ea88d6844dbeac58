//! Tests replacing, adding and removing machines, and that the cluster still works afterwards.

use std::fs;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use client::{Client, Options};
use config::{Certificate, Cluster, Serial, Site};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use service::Caller;

use crate::certificates::{assert_revokes_one_certificate_of, rotate_elsewhere};
use crate::harness::{LIGHT_LOAD, TestDir, https, https_once, member, until};

fn ask(dir: &TestDir, words: &str) -> Value {
    dir.succeed(&format!("{words} --cluster lab.json"))
}

fn held_by(dir: &TestDir, name: &str) -> Vec<u64> {
    let list = ask(dir, "machines list");
    let machine =
        list["machines"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
    serde_json::from_value(machine["partitions"].clone()).unwrap()
}

fn directories(dir: &TestDir, name: &str, kind: &str) -> Vec<u64> {
    let entries =
        fs::read_dir(dir.path().join(format!("nodes/{name}/data/{kind}"))).into_iter().flatten();
    let mut numbers: Vec<_> =
        entries.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).collect();
    numbers.sort_unstable();
    numbers
}

fn copy_of_the_file(dir: &TestDir, name: &str) {
    Cluster { file: dir.path().join(name), ..dir.cluster() }.save().unwrap();
}

#[track_caller]
fn is_refused(dir: &TestDir, words: &str, why: &str) {
    let (status, report) = dir.spawn(words).finish();
    assert!(
        status == Some(1) && report["refused"].as_str().unwrap().contains(why),
        "{words}: {report}"
    );
}

#[test]
fn a_replacement_knows_the_outcomes_the_cursors_and_the_policy() {
    let dir = TestDir::with_lab();
    let owner = ask(&dir, "balance 1")["member"].as_u64().unwrap();
    let cursor = ask(&dir, &format!("feed {owner}"))["next"].as_str().unwrap().to_owned();
    let id = ask(&dir, "transfer --debit 1 --credit 2 --amount 5")["id"].clone();
    ask(&dir, "limits set 7 --transfers 123");

    dir.succeed("lab replace a1 --dir .");
    dir.succeed("lab up --dir .");
    let at_a1 = |caller, request: &str, body| {
        https(&dir.cluster(), caller, "a1", request, &body).unwrap().1
    };
    let again = json!({ "id": id, "debit": "1", "credit": "2", "amount": "5" });
    assert_eq!(at_a1(member(owner), "POST /v1/transfers", again)["replayed"], true);
    let page = format!("GET /v1/members/{owner}/feed?after={cursor}");
    until(|| at_a1(member(owner), &page, Value::Null)["postings"][0]["transfer"] == id);
    let policy = at_a1(Caller::Operator, "GET /v1/policy", Value::Null);
    assert_eq!(policy["limits"]["7"]["limit"]["transfers_per_s"], 123);
    assert_revokes_one_certificate_of("a1", &policy);
    ask(&dir, "verify");
}

#[test]
fn p7_the_old_disk_is_refused_even_with_the_new_files() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab kill b2 --dir .");
    dir.refuse(
        "node --cluster lab.json --name b2 --data replaced/b2/data",
        "belongs to node b2 of",
    );
    dir.refuse("node --cluster replaced/b2/lab.json --name b2 --data emptied", "has been replaced");
}

#[test]
fn a_second_replacement_from_an_old_cluster_file_is_refused() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab up --dir .");
    let mut old =
        Cluster { file: dir.path().join("old.json"), topology_version: 0, ..dir.cluster() };
    old.nodes.iter_mut().for_each(|node| node.since = 0);
    old.save().unwrap();
    let at = old.node("b2").map(|it| format!("{}/{}", it.api, it.peer)).unwrap();
    let replace = format!("machines replace b2 --at {at} --again --cluster old.json");
    is_refused(&dir, &replace, "has been replaced since");
}

#[test]
fn old_cluster_files_and_running_clients_learn_the_new_address() {
    let dir = TestDir::with_lab();
    copy_of_the_file(&dir, "old.json");
    let options = Options { site: Some(Site::A), ..Options::default() };
    let client = Client::first_contact(&dir.cluster(), Caller::Operator, options).unwrap();
    dir.succeed("lab replace a2 --dir .");
    let address = dir.cluster().node("a2").unwrap().api.clone();
    assert!(!client.addresses().contains(&address));

    is_refused(
        &dir,
        "machines replace a2 --at 127.9.9.9 --cluster old.json",
        "has been replaced since",
    );
    dir.succeed("machines refresh --member 7 --cluster old.json");
    assert_eq!(
        Cluster::load(&dir.path().join("old.json")).unwrap().node("a2").unwrap().api,
        address
    );

    dir.succeed("lab up --dir .");
    dir.succeed("lab kill a --dir .");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    until(|| {
        runtime.block_on(client.balance(1.try_into().unwrap())).is_ok()
            && client.addresses().contains(&address)
    });
}

#[test]
fn a_change_that_would_do_harm_is_refused_and_leaves_no_trace() {
    let dir = TestDir::with_lab();
    let before = fs::read(dir.path().join("lab.json")).unwrap();
    is_refused(&dir, "machines remove a1 --cluster lab.json", "fewer than 3");
    is_refused(&dir, "machines remove witness --cluster lab.json", "one witness");
    is_refused(&dir, "machines replace b1 --at 127.9.9.9 --cluster lab.json", "still answers");
    is_refused(
        &dir,
        "machines add b1 --site b --at 127.9.9.9 --cluster lab.json",
        "already a machine",
    );
    let taken = dir.cluster().node("a1").unwrap().api.clone();
    dir.refuse(&format!("machines add a4 --site a --at {taken} --cluster lab.json"), "used twice");
    let operator = Caller::Operator;
    for (caller, peer, status) in
        [(operator, &*taken, 409), (member(7), &*taken, 403), (operator, "127.9.9.9:1", 400)]
    {
        let addition = json!({ "action": "add", "name": "a4", "site": "a", "api": "127.9.9.9:1", "peer": peer });
        assert_eq!(
            https(&dir.cluster(), caller, "b1", "POST /v1/machines", &addition).unwrap().0,
            status
        );
    }
    let removal = json!({ "action": "remove", "name": "a1", "since": 0 });
    assert_eq!(
        https(&dir.cluster(), member(7), "a1", "POST /v1/machines", &removal).unwrap().0,
        403
    );
    assert_eq!(ask(&dir, "status")["topology_version"], 0);
    assert_eq!(fs::read(dir.path().join("lab.json")).unwrap(), before);
}

#[test]
fn a_change_that_is_run_again_finishes_its_work_and_undoes_nothing() {
    let dir = TestDir::with_lab();
    let serial = |name| Certificate::load(&dir.cluster().node(name).unwrap().cert).unwrap().serial;
    let is_revoked = |serial: Serial| {
        let list = ask(&dir, "certs list");
        let mut all = list["certificates"].as_array().unwrap().iter();
        !all.find(|it| it["serial"] == serial.to_string()).unwrap()["revoked"].is_null()
    };
    let at = |name| dir.cluster().node(name).map(|it| format!("{}/{}", it.api, it.peer)).unwrap();

    // Each new machine is down when its command is repeated.
    dir.succeed("lab replace b3 --dir .");
    dir.succeed("lab add a4 --dir .");
    dir.succeed("lab up --dir .");
    let (a3, a4, b3) = (serial("a3"), serial("a4"), serial("b3"));
    let since = dir.cluster().node("b3").unwrap().since;
    for name in ["a4", "b3"] {
        dir.succeed(&format!("lab kill {name} --dir ."));
    }
    let is_down = |node: &&Value| node["up"] == false;
    until(|| ask(&dir, "status")["nodes"].as_array().unwrap().iter().filter(is_down).count() == 2);
    ask(&dir, &format!("machines add a4 --site a --at {}", at("a4")));
    assert!(serial("a4") == a4 && !is_revoked(a4), "a4 is locked out");
    let replace = format!("machines replace b3 --at {}", at("b3"));
    // The old b3's key could deceive a4, unless the operator knows that a4 is stopped.
    until(|| {
        let (exit, report) =
            dir.spawn(&format!("{replace} --timeout 0 --cluster lab.json")).finish();
        assert_ne!(exit, Some(0), "{report}");
        report["revocation"]["waiting_for"] == json!(["a4"])
    });
    let repeated = ask(&dir, &format!("{replace} --stopped a4"));
    assert_eq!(repeated["node"]["since"], since, "the new b3 is replaced too");
    assert!(serial("b3") == b3 && !is_revoked(b3));
    dir.succeed("lab start a4 --dir .");
    assert_ne!(ask(&dir, &format!("{replace} --again"))["node"]["since"], since);
    assert!(is_revoked(b3));

    // This is what an interrupted removal leaves, once the file has been refreshed.
    let removal = json!({ "action": "remove", "name": "a3", "since": 0 });
    let accepts = |node: &config::Node| {
        let (request, body) = ("POST /v1/machines", removal.to_string());
        let answer = https_once(&dir.cluster(), Caller::Operator, &node.name, request, &body);
        answer.is_ok_and(|(status, _)| status == 200)
    };
    until(|| dir.cluster().nodes.iter().any(accepts));
    until(|| ask(&dir, "machines refresh").is_object() && dir.cluster().node("a3").is_err());
    until(|| {
        let (exit, report) =
            dir.spawn("machines remove a3 --timeout 0 --cluster lab.json").finish();
        assert_ne!(exit, Some(0), "{report}");
        report["revocation"]["waiting_for"] == json!(["b3"])
    });
    ask(&dir, "machines remove a3 --stopped b3");
    assert!(is_revoked(a3));
    dir.refuse("machines remove a9 --cluster lab.json", "no node named");
}

#[test]
fn a_machine_that_leaves_loses_the_certificates_that_another_admin_host_issued() {
    let dir = TestDir::with_lab();
    let rotate = |name: &str| rotate_elsewhere(&dir, &config::Identity::Node(name.into()));
    let is_revoked = |serial: Serial| {
        let answer = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/policy", &Value::Null);
        let (status, policy) = answer.unwrap();
        assert_eq!(status, 200, "{policy}");
        serde_json::from_value::<config::Policy>(policy).unwrap().is_revoked(serial)
    };
    let b3 = rotate("b3");
    dir.succeed("lab replace b3 --dir .");
    dir.succeed("lab add a4 --dir .");
    dir.succeed("lab up --dir .");
    assert!(is_revoked(b3), "the key of the replaced machine still works");
    let a4 = rotate("a4");
    ask(&dir, "machines remove a4");
    assert!(is_revoked(a4), "the key of the removed machine still works");
}

/// The node's own file lists a wrong address for every peer, as it does once they have all been replaced.
/// a1 is a founder that nobody dials for a link, and the new b1 has no topology to start with.
#[test]
fn a_node_with_an_empty_disk_joins_although_its_file_names_none_of_its_peers() {
    let dir = TestDir::with_lab();
    copy_of_the_file(&dir, "a1.json");
    for name in ["b1", "b2", "b3", "a3", "a2", "witness"] {
        dir.succeed(&format!("lab replace {name} --dir ."));
        dir.succeed("lab up --dir .");
        if name == "b1" {
            copy_of_the_file(&dir, "b1.json");
        }
    }
    for name in ["b1", "a1"] {
        dir.succeed(&format!("lab wipe {name} --dir ."));
        let file = format!("{name}.json");
        let mut own = Cluster::load(&dir.path().join(&file)).unwrap();
        let a1 = own.nodes.iter_mut().filter(|node| node.name == "a1" && name != "a1");
        a1.for_each(|node| node.peer = "127.9.9.9:1".to_owned());
        own.save().unwrap();
        let node = dir.spawn(&format!("node --cluster {file} --name {name}"));
        until(|| {
            let status = https_once(&dir.cluster(), Caller::Operator, name, "GET /readyz", "");
            status.is_ok_and(|(status, _)| status == 200)
        });
        drop(node);
        dir.succeed("lab up --dir .");
    }
}

#[test]
fn partitions_spread_over_a_new_machine_and_leave_nothing_behind() {
    let dir = TestDir::with_lab();
    let balance = ask(&dir, "balance 3");
    dir.succeed("lab add a4 --dir .");
    dir.succeed("lab up --dir .");
    for name in ["a1", "a2", "a3", "a4"] {
        let held = held_by(&dir, name);
        assert!((4..=5).contains(&held.len()), "{name} holds {held:?}");
        until(|| {
            directories(&dir, name, "archive") == held
                && directories(&dir, name, "discarded").is_empty()
        });
    }

    // The new topology must survive a restart, and a2 can be removed although it is dead.
    dir.succeed("lab kill all --dir .");
    dir.succeed("lab up --dir .");
    dir.succeed("lab kill a2 --dir .");
    dir.succeed("lab remove a2 --dir .");
    dir.succeed("lab up --dir .");
    assert_eq!(held_by(&dir, "a4").len(), 6);
    ask(&dir, "verify");
    dir.succeed("lab kill b --dir .");
    assert_eq!(ask(&dir, "balance 3 --timeout 60"), balance);
}

/// This follows the runbook. b1 and b2 are dead, so site B cannot vote again, and no replica may move.
#[test]
fn a_removal_waits_for_its_site_and_outlasts_the_replacement_of_its_machine() {
    let dir = TestDir::with_lab();
    let balance = ask(&dir, "balance 3");
    dir.succeed("lab kill b --dir .");
    until(|| ask(&dir, "status")["mode"] == "degraded");
    dir.succeed("lab start b3 --dir .");
    dir.succeed("lab add b4 --dir .");
    let removal = dir.spawn("machines remove b1 --cluster lab.json");
    let advice = "start b1, b2, or replace those that are dead";
    until(|| ask(&dir, "status")["waiting_for"].to_string().contains(advice));
    assert!(held_by(&dir, "b4").is_empty());

    dir.succeed("lab replace b1 --dir .");
    dir.succeed("lab replace b2 --dir .");
    let (exit, report) = removal.finish();
    let machines = ask(&dir, "machines list")["machines"].to_string();
    assert!(!machines.contains("\"b1\""), "the command has ended, and b1 is still there: {report}");
    assert_eq!(exit, Some(0), "{report}");
    let is_ready = |node: &Value| node["ready"] == true;
    until(|| {
        let status = ask(&dir, "status");
        status["mode"] == "normal" && status["nodes"].as_array().unwrap().iter().all(is_ready)
    });
    dir.succeed("lab kill a --dir .");
    assert_eq!(ask(&dir, "balance 3 --timeout 60"), balance);
}

/// a1's replicas can only move to a4, so the removal waits until a4 runs.
#[test]
fn a_removal_keeps_what_was_written_to_the_cluster_file_while_it_waited() {
    let dir = TestDir::with_lab();
    dir.succeed("lab add a4 --dir .");
    dir.succeed("lab pause a4 --dir .");
    let removal = dir.spawn("machines remove a1 --cluster lab.json");
    until(|| ask(&dir, "machines list")["machines"].to_string().contains("leaving"));
    ask(&dir, "certs issue --member 7001");
    dir.succeed("lab kill b3 --dir .");
    dir.succeed("lab start b3 --dir .");
    let b3 = dir.cluster().node("b3").unwrap().pid;
    dir.succeed("lab resume a4 --dir .");

    let (exit, report) = removal.finish();
    assert_eq!(exit, Some(0), "{report}");
    let after = dir.cluster();
    assert!(after.node("a1").is_err());
    let kept = (after.node("b3").unwrap().pid, after.credentials(member(7001)).is_ok());
    assert_eq!(kept, (b3, true), "the file has gone back to the start of the removal");
}

#[test]
fn a_replacement_that_is_repeated_after_a_change_of_ledger_leaves_the_new_machine_in_place() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab kill b2 --dir .");
    let (cluster, new) = (dir.cluster(), dir.cluster().node("b2").unwrap().clone());
    let earlier = Cluster { id: uuid::Uuid::nil(), ..dir.cluster() };
    fs::rename(cluster.arrival_file("b2").unwrap(), earlier.arrival_file("b2").unwrap()).unwrap();
    let replace = format!("machines replace b2 --at {}/{} --cluster lab.json", new.api, new.peer);
    is_refused(&dir, &replace, "--again");
    assert_eq!(dir.cluster().node("b2").unwrap().since, new.since);
}

/// A restore numbers the topologies from 0 again, so both replacements make the same version.
#[test]
fn a_replacement_after_a_restore_does_not_pass_for_the_earlier_ledgers() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab up --dir .");
    let record = dir.cluster().arrival_file("b2").unwrap();
    let (since, text) = (dir.cluster().node("b2").unwrap().since, fs::read(&record).unwrap());
    ask(&dir, "backup take --to backups");
    dir.succeed("lab restore --from backups --dir .");
    fs::write(record, text).unwrap();

    let certificate = || Certificate::load(&dir.cluster().node("b2").unwrap().cert).unwrap().serial;
    let old = certificate();
    dir.succeed("lab replace b2 --dir .");
    assert_eq!(dir.cluster().node("b2").unwrap().since, since);
    assert_ne!(certificate(), old);
    let answer = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/policy", &Value::Null);
    let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
    assert!(policy.is_revoked(old));
}

#[test]
fn a_replacement_that_is_run_again_at_another_admin_host_leaves_the_new_certificate_alone() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab up --dir .");
    let new = dir.cluster().node("b2").unwrap().clone();
    let installed = Certificate::load(&new.cert).unwrap().serial;
    dir.succeed("lab kill b2 --dir .");
    let is_down = |node: &Value| node["up"] == false;
    until(|| ask(&dir, "status")["nodes"].as_array().unwrap().iter().any(is_down));

    // The other host has the earlier cluster file, and no trace of the replacement in `issued/`.
    let file = dir.path().join("old.json");
    let mut old = Cluster { file, topology_version: 0, ..dir.cluster() };
    old.nodes.iter_mut().for_each(|node| node.since = 0);
    old.save().unwrap();
    fs::remove_file(old.issued_file(installed)).unwrap();
    fs::remove_file(dir.cluster().arrival_file("b2").unwrap()).unwrap();
    // Until the node that is asked has noticed that b2 is down, the command issues nothing.
    let replace = format!("machines replace b2 --at {}/{}", new.api, new.peer);
    until(|| {
        old.save().unwrap();
        let (exit, report) = dir.spawn(&format!("{replace} --cluster old.json")).finish();
        exit != Some(0) || report["revocation"].is_object()
    });

    let answer = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/policy", &Value::Null);
    let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
    assert!(!policy.is_revoked(installed), "the new machine is locked out");
}

#[test]
fn a_replacement_that_was_interrupted_before_its_certificate_is_made_anew_after_a_refresh() {
    let dir = TestDir::with_lab();
    for name in ["b2", "witness"] {
        let old = dir.cluster().node(name).unwrap().clone();
        let stolen = Certificate::load(&old.cert).unwrap().serial;
        dir.succeed(&format!("lab kill {name} --dir ."));
        // This is all that the interrupted run has done.
        let change = json!({ "action": "replace", "name": name, "since": 0, "api": old.api, "peer": old.peer });
        let is_made = |node: &&config::Node| {
            let (request, body) = ("POST /v1/machines", change.to_string());
            let answer = https_once(&dir.cluster(), Caller::Operator, &node.name, request, &body);
            answer.is_ok_and(|(status, _)| status == 200)
        };
        let others = dir.cluster().data_nodes().filter(|it| it.name != name).count();
        until(|| dir.cluster().data_nodes().filter(is_made).count() == others);

        let replace = format!("machines replace {name} --at {}/{}", old.api, old.peer);
        is_refused(&dir, &format!("{replace} --cluster lab.json"), "machines refresh");
        ask(&dir, "machines refresh");
        ask(&dir, &replace);
        let answer = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/policy", &Value::Null);
        let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
        assert!(policy.is_revoked(stolen));
        dir.succeed(&format!("lab wipe {name} --dir ."));
        dir.succeed("lab up --dir .");
    }
}

/// The first command is suspended while a second ends the removal, and the name goes to a new machine.
#[test]
fn a_removal_that_ends_late_spares_a_new_machine_of_the_same_name() {
    let dir = TestDir::with_lab();
    let serial = || Certificate::load(&dir.cluster().node("a1").unwrap().cert).unwrap().serial;
    let old = serial();
    dir.succeed("lab add a4 --dir .");
    dir.succeed("lab pause a4 --dir .");
    let removal = dir.spawn("machines remove a1 --cluster lab.json");
    until(|| ask(&dir, "machines list")["machines"].to_string().contains("leaving"));
    kill_process(Pid::from_child(&removal.0), Signal::STOP).unwrap();
    dir.succeed("lab resume a4 --dir .");
    dir.succeed("lab remove a1 --dir .");
    dir.succeed("lab add a1 --dir .");
    kill_process(Pid::from_child(&removal.0), Signal::CONT).unwrap();

    let (exit, report) = removal.finish();
    let policy =
        https(&dir.cluster(), Caller::Operator, "a2", "GET /v1/policy", &Value::Null).unwrap().1;
    let revoked: config::Policy = serde_json::from_value(policy.clone()).unwrap();
    let is_revoked = |serial| revoked.is_revoked(serial);
    assert!(is_revoked(old), "{policy}");
    assert!(!is_revoked(serial()), "the new machine's certificate is revoked");
    assert_eq!(exit, Some(0), "{report}");
}

/// The removal has chosen its range, and is suspended before it sends it. The name is then added at a host
/// that knows nothing of the old machine.
#[test]
fn a_removal_that_is_suspended_just_before_it_revokes_spares_a_new_machine_of_the_same_name() {
    let dir = TestDir::with_lab();
    let range = dir.cluster().generations([]).unwrap().all_of(&config::Identity::Node("a4".into()));
    dir.succeed("lab add a4 --dir .");
    let new = Certificate::load(&dir.cluster().node("a4").unwrap().cert).unwrap().serial;
    assert!(!range.covers(new), "the new machine is locked out");
    dir.succeed("lab up --dir .");
}

/// A directory in the place of the certificate's file stops the command just after it has issued that.
#[test]
fn another_admin_hosts_revocation_covers_the_key_of_an_interrupted_addition() {
    let dir = TestDir::with_lab();
    let (cluster, a4) = (dir.cluster(), config::Identity::Node("a4".into()));
    let of_a3 = cluster.node("a3").unwrap().cert.strip_prefix(cluster.directory()).unwrap();
    fs::create_dir_all(dir.path().join(of_a3.to_str().unwrap().replace("a3", "a4"))).unwrap();
    assert_ne!(dir.spawn("lab add a4 --dir .").finish().0, Some(0));
    let issued = cluster.issued().unwrap().into_iter().find(|it| it.identity == a4).unwrap();

    let ranges_at = |node| {
        let answer = https(&cluster, Caller::Operator, node, "GET /v1/policy", &Value::Null);
        let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
        Vec::from_iter(policy.ranges())
    };
    let known = ["a1", "a2", "a3", "b1", "b2", "b3"].into_iter().flat_map(ranges_at);
    let next = config::Generations::new(cluster.id, known).all_of(&a4);
    assert!(next.covers(issued.serial), "the key would outlive its revocation");
}

/// Only a3 takes the first connection, and it has heard of the first replacement and not of the second.
#[test]
fn a_repeated_replacement_does_not_succeed_on_the_word_of_a_node_that_is_cut_off() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab up --dir .");
    let mut old = Cluster { file: dir.path().join("old.json"), ..dir.cluster() };
    let at = old.node("b2").map(|it| format!("{}/{}", it.api, it.peer)).unwrap();
    let replace = format!("machines replace b2 --at {at} --timeout 0");
    dir.succeed("lab cut a3:all --dir .");
    dir.succeed("lab wipe b2 --dir .");
    let (_, report) = dir.spawn(&format!("{replace} --again --cluster lab.json")).finish();
    assert!(report["revocation"].is_object(), "{report}");
    for node in old.nodes.iter_mut().filter(|it| ["a1", "a2", "b1", "b3"].contains(&&*it.name)) {
        node.api = relay_after(1, &node.api);
    }
    old.save().unwrap();
    let (exit, report) = dir.spawn(&format!("{replace} --cluster old.json")).finish();
    assert!(exit == Some(1) && report.to_string().contains("has been replaced since"), "{report}");
}

/// Replaces b2 as if at another admin host, which leaves no trace in this one's `issued/`. While the new
/// machine is down, it runs the command here with the earlier cluster file.
fn replace_elsewhere_and_again_here(dir: &TestDir) {
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab up --dir .");
    let new = dir.cluster().node("b2").unwrap().clone();
    let installed = Certificate::load(&new.cert).unwrap().serial;
    dir.succeed("lab kill b2 --dir .");
    let is_down = |node: &Value| node["up"] == false;
    until(|| ask(dir, "status")["nodes"].as_array().unwrap().iter().any(is_down));

    let file = dir.path().join("old.json");
    let mut old = Cluster { file, topology_version: 0, ..dir.cluster() };
    old.nodes.iter_mut().for_each(|node| node.since = 0);
    fs::remove_file(old.issued_file(installed)).unwrap();
    fs::remove_file(dir.cluster().arrival_file("b2").unwrap()).unwrap();
    let replace = format!("machines replace b2 --at {}/{}", new.api, new.peer);
    until(|| {
        old.save().unwrap();
        let (exit, report) = dir.spawn(&format!("{replace} --cluster old.json")).finish();
        exit != Some(0) || report["revocation"].is_object()
    });

    let answer = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/policy", &Value::Null);
    let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
    assert!(!policy.is_revoked(installed), "the new machine is locked out");
}

#[test]
fn a_refused_replacement_is_not_taken_for_the_one_that_another_admin_host_makes_later() {
    let dir = TestDir::with_lab();
    let (exit, report) =
        dir.spawn("machines replace b2 --at 127.0.0.1:1 --cluster lab.json").finish();
    assert!(exit == Some(1) && report.to_string().contains("still answers"), "{report}");
    replace_elsewhere_and_again_here(&dir);
}

/// Kills a machine that another admin host is to have given its certificate, and takes the records of that
/// from this host's `issued/`. Returns the certificate's serial number.
fn kill_the_machine_of_another_host(dir: &TestDir, name: &str) -> Serial {
    dir.succeed("lab up --dir .");
    let new = dir.cluster().node(name).unwrap().clone();
    let installed = Certificate::load(&new.cert).unwrap().serial;
    dir.succeed(&format!("lab kill {name} --dir ."));
    let is_down = |node: &Value| node["name"] == name && node["up"] == false;
    until(|| ask(dir, "status")["nodes"].as_array().unwrap().iter().any(is_down));
    fs::remove_file(dir.cluster().issued_file(installed)).unwrap();
    fs::remove_file(dir.cluster().arrival_file(name).unwrap()).unwrap();
    installed
}

/// Runs `command` with the `old` cluster file until it is refused or revokes something. It does neither
/// while the node that it asks still takes the machine to be up.
fn assert_spares(dir: &TestDir, old: Cluster, command: &str, installed: Serial) {
    let old = Cluster { file: dir.path().join("old.json"), ..old };
    until(|| {
        old.save().unwrap();
        let (exit, report) = dir.spawn(&format!("{command} --cluster old.json")).finish();
        assert!(matches!(exit, Some(0 | 1)), "{report}");
        exit == Some(1) || report["revocation"].is_object()
    });
    let answer = https(&dir.cluster(), Caller::Operator, "a2", "GET /v1/policy", &Value::Null);
    let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
    assert!(!policy.is_revoked(installed), "the new machine is locked out");
}

#[test]
fn a_finished_replacement_that_is_run_again_spares_a_later_one_by_another_admin_host() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b2 --dir .");
    dir.succeed("lab up --dir .");
    let old = dir.cluster();
    let first = old.node("b2").unwrap().clone();
    let replace = format!("machines replace b2 --at {}/{}", first.api, first.peer);
    dir.succeed("lab wipe b2 --dir .");
    dir.succeed(&format!("{replace} --again --cluster lab.json"));
    let installed = kill_the_machine_of_another_host(&dir, "b2");
    assert_spares(&dir, old, &replace, installed);
}

/// Only a3, which has missed both replacements, would give the repetition a status. The way to a1 opens
/// with the second connection, and the file leads to no other node.
#[test]
fn a_finished_replacement_that_is_run_again_is_not_misled_by_a_node_that_is_cut_off() {
    let dir = TestDir::with_lab();
    let at = dir.cluster().node("b2").map(|it| format!("{}/{}", it.api, it.peer)).unwrap();
    let replace = format!("machines replace b2 --at {at}");
    dir.succeed("lab cut a3:all --dir .");
    dir.succeed("lab wipe b2 --dir .");
    // The exit status says whether a3 has saved the revocation, which it may refuse.
    let make = |flag| {
        let (_, report) = dir.spawn(&format!("{replace} {flag}--cluster lab.json")).finish();
        assert!(report["revocation"].is_object(), "{report}");
    };
    make("");
    let mut old = Cluster { file: dir.path().join("old.json"), ..dir.cluster() };
    make("--again ");
    let new = dir.cluster().node("b2").unwrap().clone();
    let installed = Certificate::load(&new.cert).unwrap().serial;
    fs::remove_file(old.issued_file(installed)).unwrap();
    fs::remove_file(dir.cluster().arrival_file("b2").unwrap()).unwrap();
    until(|| {
        let view = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/status", &Value::Null);
        let is_new = |it: &Value| it["name"] == "b2" && it["since"] == new.since;
        view.unwrap().1["nodes"].as_array().unwrap().iter().any(is_new)
    });

    for (port, name) in (1..).zip(["a1", "a2", "b1", "b3"]) {
        let api = &mut old.nodes.iter_mut().find(|it| it.name == name).unwrap().api;
        *api = if name == "a1" { relay_after(1, api) } else { format!("127.0.0.1:{port}") };
    }
    old.save().unwrap();
    let (exit, report) = dir.spawn(&format!("{replace} --cluster old.json")).finish();
    assert!(exit == Some(1) && report.to_string().contains("has been replaced since"), "{report}");
    let answer = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/policy", &Value::Null);
    let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
    assert!(!policy.is_revoked(installed), "the new machine is locked out");
}

/// Returns an address that closes its first connections, and passes the later ones on to `target`.
pub fn relay_after(closed: usize, target: &str) -> String {
    // The target's certificate is valid only for its own host.
    let target: std::net::SocketAddr = target.parse().unwrap();
    let listener = TcpListener::bind((target.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten().skip(closed) {
            let Ok(far) = TcpStream::connect(target) else { continue };
            let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            for (mut from, mut to) in [(near, far), back] {
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    address
}

/// An interrupted run leaves nothing behind now. It used to leave this mark, which must count for nothing.
#[test]
fn an_interrupted_replacement_is_not_taken_for_the_one_that_another_admin_host_makes_later() {
    let dir = TestDir::with_lab();
    fs::write(dir.path().join("issued/b2.replacing-0"), "").unwrap();
    replace_elsewhere_and_again_here(&dir);
}

#[test]
fn a_replacement_gets_a_valid_certificate_after_an_admin_hosts_clock_was_ahead() {
    let dir = TestDir::with_lab();
    let range = crate::certificates::store_range_until_2040(&dir, "b2");
    dir.succeed("lab replace b2 --dir .");
    let new = Certificate::load(&dir.cluster().node("b2").unwrap().cert).unwrap().serial;
    assert!(!range.covers(new), "the new machine's certificate is revoked from the start");
    dir.succeed("lab up --dir .");
}

#[test]
fn a_machine_is_replaced_at_an_admin_host_that_has_missed_its_revocations() {
    let dir = TestDir::with_lab();
    for _ in 0..2 {
        ask(&dir, "certs revoke --node b3");
    }
    crate::certificates::forget_revocations(&dir);
    dir.succeed("lab replace b3 --dir .");
    dir.succeed("lab up --dir .");
}

#[test]
fn a_used_name_that_is_added_again_at_another_admin_host_keeps_its_certificate() {
    let dir = TestDir::with_lab();
    dir.succeed("lab add a4 --dir .");
    dir.succeed("lab remove a1 --dir .");
    let old = dir.cluster();
    dir.succeed("lab add a1 --dir .");
    let installed = kill_the_machine_of_another_host(&dir, "a1");
    let at = dir.cluster().node("a1").map(|it| format!("{}/{}", it.api, it.peer)).unwrap();
    assert_spares(&dir, old, &format!("machines add a1 --site a --at {at}"), installed);
}

/// The slow command reads the authority's certificate from a pipe, which holds it up once it has
/// asked for the status. A listener in b2's place shows when that is.
#[test]
fn of_two_admin_hosts_that_replace_a_machine_at_once_neither_revokes_the_others_certificate() {
    let dir = TestDir::with_lab();
    let all_see = |holds: &dyn Fn(&Value) -> bool| {
        dir.cluster().data_nodes().filter(|it| it.name != "b2").all(|node| {
            let (cluster, request) = (dir.cluster(), "GET /v1/status");
            let view = https(&cluster, Caller::Operator, &node.name, request, &Value::Null);
            let nodes = view.unwrap().1["nodes"].as_array().unwrap().clone();
            nodes.iter().any(|it| it["name"] == "b2" && holds(it))
        })
    };
    dir.succeed("lab kill b2 --dir .");
    until(|| all_see(&|b2| b2["up"] == false));
    let at = dir.cluster().node("b2").map(|it| format!("{}/{}", it.api, it.peer)).unwrap();
    let replace = format!("machines replace b2 --at {at}");

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let [file, ca, next] = ["old.json", "pipe", "next"].map(|it| dir.path().join(it));
    let mut old = Cluster { file, ca: ca.clone(), ..dir.cluster() };
    let b2 = old.nodes.iter_mut().find(|it| it.name == "b2").unwrap();
    b2.api = listener.local_addr().unwrap().to_string();
    old.save().unwrap();
    let authority = fs::read(dir.cluster().ca).unwrap();
    let renew_the_pipe = || {
        assert!(Command::new("mkfifo").arg(&next).status().unwrap().success());
        fs::rename(&next, &ca).unwrap();
    };
    renew_the_pipe();
    let slow = dir.spawn(&format!("{replace} --cluster old.json"));
    let mut pipe = loop {
        let mut pipe = fs::File::options().write(true).open(&ca).unwrap();
        if listener.accept().is_ok() {
            break pipe;
        }
        renew_the_pipe();
        pipe.write_all(&authority).unwrap();
    };
    drop(listener);

    until(|| dir.spawn(&format!("{replace} --cluster lab.json")).finish().0 == Some(0));
    let new = dir.cluster().node("b2").unwrap().clone();
    let installed = Certificate::load(&new.cert).unwrap().serial;
    fs::remove_file(old.issued_file(installed)).unwrap();
    fs::remove_file(dir.cluster().arrival_file("b2").unwrap()).unwrap();
    until(|| all_see(&|b2| b2["since"] == new.since));

    fs::write(&next, &authority).and_then(|()| fs::rename(&next, &ca)).unwrap();
    pipe.write_all(&authority).unwrap();
    drop(pipe);
    let (exit, report) = slow.finish();
    assert!(matches!(exit, Some(0 | 1)), "{report}");
    let answer = https(&dir.cluster(), Caller::Operator, "a2", "GET /v1/policy", &Value::Null);
    let policy: config::Policy = serde_json::from_value(answer.unwrap().1).unwrap();
    assert!(!policy.is_revoked(installed), "the new machine is locked out");
}

/// So many openings make a checkpoint due, and fill a run of the index.
#[test]
fn a_wiped_machine_copies_the_old_history_before_its_checkpoint_under_load() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --partitions 1 --sample 3700000");
    let load = format!("bench --seconds 10 --feeds --cluster lab.json {LIGHT_LOAD}");
    let load = dir.spawn(&load).under_way();
    let nodes = ["a1", "a2", "a3", "b1", "b2", "b3"];
    until(|| {
        nodes.iter().all(|it| dir.path().join(format!("nodes/{it}/data/checkpoints/0")).exists())
    });
    dir.succeed("lab wipe a1 --dir .");
    dir.succeed("lab up --dir .");
    // The lab is up only once no node lacks any history, so a gap would have been closed by now.
    let log = fs::read_to_string(dir.path().join("logs/a1.log")).unwrap();
    assert!(log.contains("fetching") && !log.contains("the old history has been copied"), "{log}");
    load.keeps_the_promises();
    ask(&dir, "verify");
}
