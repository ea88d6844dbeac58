//! Tests rotating and revoking certificates while the cluster runs, and that a revocation is
//! permanent.

use std::io::{Read, Write};
use std::{fs, thread};

use client::Endpoint;
use config::{Certificate, Cluster, Identity, Serial};
use serde_json::{Value, json};
use service::{Caller, CatchUp, NodeStatus, Status};

use crate::harness::{LIGHT_LOAD, TIMEOUT, TestDir, connect, https, https_once, member, until};

const NODES: [&str; 7] = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"];

fn bank() -> Caller {
    member(1)
}

/// Copies the bank's certificate and key, as a thief would. Returns a cluster file that uses the
/// copies.
pub fn steal(dir: &TestDir) -> Cluster {
    let mut cluster = dir.cluster();
    let files = cluster.members.values_mut().next().unwrap();
    for path in [&mut files.cert, &mut files.key] {
        let copy = dir.path().join(path.file_name().unwrap());
        fs::copy(&path, &copy).unwrap();
        *path = copy;
    }
    cluster
}

fn reason_at(cluster: &Cluster, node: &str) -> Value {
    https(cluster, bank(), node, "GET /livez", &Value::Null).unwrap().1["reason"].clone()
}

#[test]
fn a_rotation_overlaps_and_a_revocation_told_to_one_node_ends_connections_to_another() {
    let dir = TestDir::with_lab();
    let (thief, runtime) = (steal(&dir), tokio::runtime::Runtime::new().unwrap());
    let b2 = Endpoint::new(&thief, thief.node("b2").unwrap(), bank()).unwrap();
    let (_calls, mut replies) = runtime.block_on(b2.connect()).unwrap();
    let old = config::Certificate::load(&thief.credentials(bank()).unwrap().cert).unwrap().serial;

    dir.succeed("certs rotate --member 1 --cluster lab.json");
    assert_eq!(
        [reason_at(&thief, "a1"), reason_at(&dir.cluster(), "a1")],
        [Value::Null, Value::Null]
    );

    let revocation = json!({ "revoke": [old] });
    assert_eq!(
        https(&thief, Caller::Operator, "a1", "POST /v1/policy", &revocation).unwrap().0,
        200
    );
    let heard = runtime.block_on(async { tokio::time::timeout(TIMEOUT, replies.next()).await });
    assert!(heard.expect("the stream is still open").is_err());
    let refusal = runtime.block_on(b2.connect()).err().unwrap().to_string();
    assert!(refusal.contains("has been revoked"), "{refusal}");
    for node in NODES {
        until(|| reason_at(&thief, node) == "certificate_revoked");
        assert_eq!(reason_at(&dir.cluster(), node), Value::Null);
    }
}

/// The policy must revoke nothing else but the range that covers that certificate.
pub fn assert_revokes_one_certificate_of(node: &str, policy: &Value) {
    let serials = policy["revoked"].as_object().unwrap().keys().map(|it| it.parse().unwrap());
    let serials: Vec<Serial> = serials.collect();
    let [one, range] = serials[..] else { panic!("{policy}") };
    assert!(!one.is_range() && range.covers(one) && one.is_of_node(node), "{policy}");
    assert_ne!(range, range.predecessors_of_every_node());
}

/// Rotates a certificate as another admin host would, so that this one's `issued/` lacks the new one.
pub fn rotate_elsewhere(dir: &TestDir, holder: &Identity) -> Serial {
    let mut cluster = dir.cluster();
    cluster.issue(&[holder.clone()].into(), Some(1)).unwrap();
    let serial = Certificate::load(&cluster.files_of(holder).unwrap().cert).unwrap().serial;
    fs::remove_file(cluster.issued_file(serial)).unwrap();
    serial
}

/// Makes this admin host one that has heard of no revocation by name.
pub fn forget_revocations(dir: &TestDir) {
    let files = fs::read_dir(dir.cluster().issued_dir()).unwrap().map(|it| it.unwrap().path());
    let records = files.filter(|it| it.extension().is_some_and(|it| it == "revoked"));
    records.for_each(|it| fs::remove_file(it).unwrap());
}

/// Gives the cluster a range of a node's certificates that ends at a time, as an earlier release made them.
pub fn store_range_until_2040(dir: &TestDir, node: &str) -> Serial {
    let cluster = dir.cluster();
    let serial = Certificate::load(&cluster.node(node).unwrap().cert).unwrap().serial.to_string();
    let range = format!("B{}7D9FB000000000000000000", &serial[1..9]).parse().unwrap();
    dir.succeed("lab kill a3 --dir .");
    let stamp = config::Stamp { at_ms: 1, by: Default::default() };
    let file = config::PolicyFile::open(&cluster.node("a3").unwrap().data).unwrap();
    file.change(|policy| _ = policy.revoked.insert(range, stamp)).unwrap();
    dir.succeed("lab up --dir .");
    range
}

/// The options that finish the rotation of these holders, such as `--member 1 --node a1`, with the
/// certificates in this cluster file.
pub fn superseded_in(cluster: &Cluster, holders: &str) -> String {
    let keep = holders.split("--").skip(1).map(|holder| {
        let holder = match holder.trim().split_once(' ').unwrap() {
            ("node", name) => Identity::Node(name.to_owned()),
            (_, number) => Identity::Member(wire::text::member(number).unwrap()),
        };
        let files = cluster.files_of(&holder).unwrap();
        format!(" --keep {}", Certificate::load(&files.cert).unwrap().serial)
    });
    format!("{holders} --superseded{}", keep.collect::<String>())
}

#[test]
fn a_rotation_is_not_reported_as_finished_at_an_admin_host_that_has_missed_it() {
    let dir = TestDir::with_lab();
    let rotated = dir.succeed("certs rotate --member 1 --cluster lab.json");
    let here = Cluster { file: dir.path().join("here.json"), ..steal(&dir) };
    here.save().unwrap();
    let new = rotate_elsewhere(&dir, &Identity::Member(1.try_into().unwrap()));
    let revoke = "certs revoke --member 1 --superseded";
    dir.refuse(&format!("{revoke} --cluster here.json"), "needs one --keep");
    dir.refuse(&format!("{revoke} --keep {new} --cluster here.json"), "this host's newest");
    let old = rotated["members"]["1"]["serial"].as_str().unwrap();
    dir.refuse(&format!("{revoke} --keep {old} --keep {new} --cluster here.json"), "one --keep");
    dir.refuse(&format!("{revoke} --keep {old} --cluster lab.json"), "this host's newest");
    assert!(!dir.succeed("certs list --cluster lab.json").to_string().contains("at_ms"));

    // The command that a rotation prints finishes it.
    let mut rotate = std::process::Command::new(env!("CARGO_BIN_EXE_meridian"));
    rotate.args("certs rotate --member 1 --cluster lab.json".split(' ')).current_dir(dir.path());
    let text = String::from_utf8(rotate.output().unwrap().stdout).unwrap();
    let (_, printed) = text.rsplit_once("  meridian ").unwrap();
    dir.succeed(&format!("{printed} --cluster lab.json"));
    assert_eq!(reason_at(&here, "a1"), "certificate_revoked");
    assert_eq!(reason_at(&dir.cluster(), "a1"), Value::Null);
}

#[test]
fn a_revocation_by_name_includes_the_certificates_that_another_admin_host_issued() {
    let dir = TestDir::with_lab();
    let holder = Identity::Member(1.try_into().unwrap());
    rotate_elsewhere(&dir, &holder);
    let superseded = steal(&dir);
    dir.succeed("certs rotate --member 1 --cluster lab.json");
    let old = superseded_in(&dir.cluster(), "--member 1");
    dir.succeed(&format!("certs revoke {old} --cluster lab.json"));
    assert_eq!(reason_at(&superseded, "a1"), "certificate_revoked");
    assert_eq!(reason_at(&dir.cluster(), "a1"), Value::Null);

    rotate_elsewhere(&dir, &holder);
    dir.succeed("certs revoke --member 1 --cluster lab.json");
    for node in NODES {
        assert_eq!(reason_at(&dir.cluster(), node), "certificate_revoked", "at {node}");
    }
    dir.succeed("certs rotate --member 1 --cluster lab.json");
    assert_eq!(reason_at(&dir.cluster(), "a1"), Value::Null);

    rotate_elsewhere(&dir, &Identity::Operator(Default::default()));
    dir.refuse("certs revoke --operator operator --cluster lab.json", "that you are using");
}

#[test]
fn an_admin_host_that_knows_nothing_of_a_holder_revokes_it_and_issues_a_valid_replacement() {
    let dir = TestDir::with_lab();
    let knowing_nothing = |command| {
        _ = fs::remove_dir_all(dir.cluster().issued_dir());
        dir.succeed(&format!("certs {command} --member 1 --cluster lab.json"));
        reason_at(&dir.cluster(), "a1")
    };
    for _ in 0..2 {
        assert_eq!(knowing_nothing("revoke"), "certificate_revoked");
        assert_eq!(knowing_nothing("rotate"), Value::Null);
    }
}

#[test]
fn a_holder_that_nobody_knows_of_is_revoked_only_by_force() {
    let dir = TestDir::with_lab();
    let alice = "alice".parse().unwrap();
    let serial = rotate_elsewhere(&dir, &Identity::Operator(alice));
    fs::remove_file(dir.path().join("operator/alice.pem")).unwrap();
    for holders in ["--operator alcie", "--member 1 --member 7001"] {
        dir.refuse(&format!("certs revoke {holders} --cluster lab.json"), "nothing is revoked");
    }
    let policy = || config::PolicyFile::open(&dir.cluster().nodes[0].data).unwrap().current();
    assert!(policy().revoked.is_empty());
    dir.succeed("certs revoke --operator alice --force --cluster lab.json");
    assert!(policy().is_revoked(serial));
}

/// Returns the cluster file, `stale.json`, of an admin host that has not heard of the recovery.
fn miss_a_recovery(dir: &TestDir) -> Cluster {
    let stale = Cluster { file: dir.path().join("stale.json"), ..dir.cluster() };
    stale.save().unwrap();
    dir.succeed(
        "recover --announce-loss --yes --accept-loss any --keep-unanswered --cluster lab.json",
    );
    dir.succeed("lab up --dir .");
    stale
}

#[test]
fn a_rotation_that_began_with_a_former_ledgers_file_revokes_the_present_ledgers_certificates() {
    let dir = TestDir::with_lab();
    let (mut stale, holder) = (miss_a_recovery(&dir), Identity::Member(1.try_into().unwrap()));
    rotate_elsewhere(&dir, &holder);
    let superseded = steal(&dir);
    stale.issue(&[holder].into(), None).unwrap();
    let old = superseded_in(&dir.cluster(), "--member 1");
    dir.succeed(&format!("certs revoke {old} --cluster lab.json"));
    assert_eq!(reason_at(&superseded, "a1"), "certificate_revoked");
    assert_eq!(reason_at(&dir.cluster(), "a1"), Value::Null);
}

#[test]
fn no_certificate_is_issued_with_a_cluster_file_that_the_nodes_show_to_be_a_former_ledgers() {
    let dir = TestDir::with_lab();
    miss_a_recovery(&dir);
    dir.succeed("certs revoke --member 1 --cluster lab.json");
    forget_revocations(&dir);
    let rotate = "certs rotate --member 1 --cluster stale.json";
    dir.refuse(rotate, "meridian machines refresh");
    dir.succeed("machines refresh --cluster stale.json");
    dir.succeed(rotate);
    assert_eq!(reason_at(&dir.cluster(), "a1"), Value::Null);
}

#[test]
fn a_ledger_that_revocations_have_stopped_resumes_with_certificates_from_any_admin_host() {
    let dir = TestDir::with_lab();
    let voters = "--node a1 --node a2 --node b1 --node b2 --cluster lab.json";
    let (cluster, bank) = (dir.cluster(), "--member 1 --cluster lab.json");
    let is_revoked = || {
        let serial = Certificate::load(&cluster.nodes[0].cert).unwrap().serial;
        let mut policies = cluster.nodes.iter().map(|it| config::PolicyFile::open(&it.data));
        policies.any(|it| it.unwrap().current().is_revoked(serial))
    };
    dir.succeed(&format!("certs revoke {bank}"));
    for is_same_host in [true, false] {
        dir.spawn(&format!("certs revoke {voters} --force --timeout 0")).finish();
        assert!(is_revoked());
        if is_same_host {
            dir.succeed("lab kill all --dir .");
            dir.succeed(&format!("certs rotate {bank}"));
        } else {
            until(|| dir.spawn("certs list --cluster lab.json").finish().0 == Some(2));
            forget_revocations(&dir);
        }
        dir.succeed(&format!("certs rotate {voters}"));
        assert!(!is_revoked());
        dir.succeed("lab up --dir .");
        assert_eq!(reason_at(&cluster, "a1"), Value::Null);
    }
}

#[test]
fn a_rotation_is_not_finished_while_the_bank_uses_its_old_certificate() {
    let dir = TestDir::with_lab();
    let (old, runtime) = (steal(&dir), tokio::runtime::Runtime::new().unwrap());
    assert_eq!(reason_at(&old, "a1"), Value::Null);
    dir.succeed("certs rotate --member 1 --cluster lab.json");
    let options = superseded_in(&dir.cluster(), "--member 1");
    let finish = || dir.spawn(&format!("certs revoke {options} --cluster lab.json")).finish();
    let is_refused = |why| {
        let (exit, report) = finish();
        assert_eq!(exit, Some(1), "the bank is cut off: {report}");
        report["message"].as_str().unwrap().contains(why)
    };
    until(|| is_refused("has not used its new certificate"));

    // One of the bank's servers has the new certificate, and another has not.
    assert_eq!(reason_at(&dir.cluster(), "a2"), Value::Null);
    let b2 = Endpoint::new(&old, old.node("b2").unwrap(), bank()).unwrap();
    let stream = runtime.block_on(b2.connect()).unwrap();
    assert!(is_refused("is still connected to b2"));

    drop((stream, runtime));
    until(|| finish().0 == Some(0));
    assert_eq!(reason_at(&old, "b2"), "certificate_revoked");
}

#[test]
fn the_status_warns_of_a_nodes_certificate_that_expires_within_60_days() {
    let dir = TestDir::with_lab();
    dir.succeed("certs rotate --node a2 --days 59 --cluster lab.json");
    dir.succeed("certs rotate --node b2 --days 61 --cluster lab.json");
    until(|| {
        let mut status = std::process::Command::new(env!("CARGO_BIN_EXE_meridian"));
        status.args(["status", "--cluster", "lab.json"]).current_dir(dir.path());
        let text = String::from_utf8(status.output().unwrap().stdout).unwrap();
        assert!(!text.contains("the certificate of b2"), "{text}");
        text.contains("warning: the certificate of a2 expires on")
    });
}

#[test]
fn commands_that_change_the_cluster_file_at_once_keep_each_others_changes() {
    let dir = TestDir::with_lab();
    let mut commands = Vec::new();
    for number in 7001..=7012 {
        commands.push(dir.spawn("machines refresh --cluster lab.json"));
        commands.push(dir.spawn(&format!("certs issue --member {number} --cluster lab.json")));
        commands.push(dir.spawn("certs rotate --member 1 --cluster lab.json"));
        commands.extend((number == 7001).then(|| dir.spawn("lab add a4 --dir .")));
    }
    for (exit, report) in commands.into_iter().map(|it| it.finish()) {
        assert_eq!(exit, Some(0), "{report}");
    }
    let cluster = dir.cluster();
    let is_lost = |number: &u64| cluster.credentials(member(*number)).is_err();
    assert_eq!((7001..=7012).filter(is_lost).count(), 0);
    assert!(cluster.node("a4").is_ok());
    assert_eq!(reason_at(&cluster, "a1"), Value::Null);
}

#[test]
fn a_node_that_missed_a_revocation_or_forgot_it_never_serves_the_thief() {
    let dir = TestDir::with_lab();
    let thief = steal(&dir);
    let a2 = "a2".parse().unwrap();
    dir.lab().copy_disk(a2).unwrap();
    dir.succeed("lab up --dir .");
    dir.succeed("lab kill b1 --dir .");
    dir.succeed("certs issue --operator alice --cluster lab.json");
    let revoked = dir.succeed("certs revoke --member 1 --as alice --cluster lab.json");
    assert_eq!(revoked["saved_at"].as_array().unwrap().len(), 6);
    dir.succeed("limits set 2 --reads 9 --cluster lab.json");

    dir.succeed("lab kill all --dir .");
    dir.lab().restore_disk(a2).unwrap();
    dir.succeed("lab wipe a3 --dir .");
    dir.succeed("lab start all --dir .");
    // The thief calls each node as soon as its port opens. Even `forbidden` would be a failure,
    // because it would mean that the node had read the account.
    thread::scope(|scope| {
        for node in ["b1", "a2", "a3", "b2"] {
            let read = || https(&thief, bank(), node, "GET /v1/accounts/1", &Value::Null);
            scope.spawn(move || {
                until(|| {
                    read()
                        .map(|(_, answer)| assert_eq!(answer["reason"], "certificate_revoked"))
                        .is_ok()
                })
            });
        }
    });
    let (_, policy) =
        https(&thief, Caller::Operator, "a3", "GET /v1/policy", &Value::Null).unwrap();
    assert_eq!(policy["limits"]["2"]["limit"]["reads_per_s"], 9);
    assert_eq!(policy["revoked"].as_object().unwrap().values().next().unwrap()["by"], "alice");
}

#[test]
fn every_nodes_certificate_is_replaced_under_load_and_a_revoked_node_is_shut_out() {
    let dir = TestDir::with_lab();
    let all: String = NODES.iter().map(|node| format!(" --node {node}")).collect();
    let bench =
        dir.spawn(&format!("bench --cluster lab.json --seconds 6 {LIGHT_LOAD}")).under_way();
    dir.succeed(&format!("certs rotate {all} --cluster lab.json"));
    let old = superseded_in(&dir.cluster(), &all);
    dir.succeed(&format!("certs revoke {old} --cluster lab.json"));
    bench.keeps_the_promises();

    let b3_is_up = || {
        let (_, status) =
            https(&dir.cluster(), bank(), "a1", "GET /v1/status", &Value::Null).unwrap();
        status["nodes"][5]["up"] == true
    };
    until(b3_is_up);
    dir.succeed("certs revoke --node b3 --cluster lab.json");
    until(|| !b3_is_up());
    dir.succeed("certs rotate --node b3 --cluster lab.json");
    until(b3_is_up);
    dir.refuse("certs revoke --operator operator --cluster lab.json", "rotate it first");
}

/// A node that has just been shut out still counts as up for a moment.
#[test]
fn revocations_that_would_stop_the_ledger_between_them_need_force() {
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    let revoke = |name| {
        let serial = Certificate::load(&cluster.node(name).unwrap().cert).unwrap().serial;
        let body = json!({ "revoke": [serial] }).to_string();
        https_once(&cluster, Caller::Operator, "b3", "POST /v1/policy", &body).unwrap().0
    };
    let statuses = thread::scope(|scope| {
        let voters = ["a1", "a2", "b1", "b2", "witness"];
        voters.map(|name| scope.spawn(move || revoke(name))).map(|it| it.join().unwrap())
    });
    assert!(statuses.iter().any(|&status| status != 200), "every voter has been shut out");
}

#[test]
fn a_certificate_is_not_superseded_while_a_node_that_is_out_of_touch_presents_it() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill all --dir .");
    dir.succeed("lab start b3 --dir .");
    // The new files are on the operator's machine alone.
    let mut offline = Cluster { file: dir.path().join("offline.json"), ..dir.cluster() };
    for node in &mut offline.nodes {
        (node.cert, node.key) =
            (node.cert.with_extension("next"), node.key.with_extension("next-key"));
    }
    offline.issue(&[Identity::Node("b3".into())].into(), Some(1)).unwrap();
    let old = superseded_in(&offline, "--node b3");
    until(|| {
        let revoke = dir.spawn(&format!("certs revoke {old} --cluster offline.json"));
        revoke.finish().1.to_string().contains("b3 still uses its old certificate")
    });
}

#[test]
fn a_node_that_does_not_answer_counts_as_using_a_certificate_from_another_admin_host() {
    let dir = TestDir::with_lab();
    let (voters, names) = ("--node a1 --node a2 --node b1 --node b2", ["a1", "a2", "b1", "b2"]);
    let mut offline = Cluster { file: dir.path().join("offline.json"), ..dir.cluster() };
    for name in names {
        rotate_elsewhere(&dir, &Identity::Node(name.into()));
        let old = superseded_in(&dir.cluster(), &format!("--node {name}"));
        dir.succeed(&format!("certs revoke {old} --cluster lab.json"));
    }
    // The next rotation's files are on this host alone, and it cannot reach those nodes.
    for (number, node) in (1..).zip(&mut offline.nodes) {
        if names.contains(&node.name.as_str()) {
            (node.cert, node.key) =
                (node.cert.with_extension("next"), node.key.with_extension("next-key"));
            node.api = format!("127.0.0.1:{number}");
        }
    }
    offline.issue(&names.map(|it| Identity::Node(it.into())).into(), Some(1)).unwrap();
    let old = superseded_in(&offline, voters);
    let revoke = format!("certs revoke {old} --timeout 0 --cluster offline.json");
    let (_, report) = dir.spawn(&revoke).finish();
    assert_eq!(report["reason"], "order_refused", "{report}");
}

#[test]
fn a_revocation_that_would_stop_the_ledger_needs_force() {
    let dir = TestDir::with_lab();
    let is_refused = |whom: &str| {
        let (status, report) =
            dir.spawn(&format!("certs revoke {whom} --cluster lab.json")).finish();
        assert!(status == Some(1) && report["reason"] == "order_refused", "{whom}: {report}");
    };
    let cluster = dir.cluster();
    let serial = |name| Certificate::load(&cluster.node(name).unwrap().cert).unwrap().serial;
    let by_hand = json!({ "revoke": (["a1", "a2", "b1", "b2"].map(serial)) });
    let (status, _) = https(&cluster, Caller::Operator, "a3", "POST /v1/policy", &by_hand).unwrap();
    assert_eq!(status, 409);
    let voters = "--node a1 --node a2 --node b1 --node b2";
    is_refused(voters);

    // Site A would keep two machines and the witness, but only two of the five voters.
    let mut status: Status =
        serde_json::from_value(dir.succeed("status --cluster lab.json")).unwrap();
    let names = |names: &str| names.split(' ').map(str::to_owned).collect::<Vec<_>>();
    status.grant = None;
    status.nodes.iter_mut().for_each(|node| (node.up, node.catch_up) = (true, None));
    status.partitions.iter_mut().for_each(|it| it.voters = names("a1 a2 b1 b2 witness"));
    assert!(!config::could_serve_without(&status, &names("a1 b1 b2")));
    assert!(config::could_serve_without(&status, &names("b1 b2 b3")));

    // Nodes that are down cannot show their certificates, and have not installed their new ones.
    for name in ["a1", "a2", "b1", "b2"] {
        dir.succeed(&format!("lab kill {name} --dir ."));
    }
    is_refused(voters);
    // Soon the other three may have missed a revocation, and no longer tell their policies.
    until(|| dir.spawn("certs list --cluster lab.json").finish().0 == Some(2));
    is_refused(voters);
    dir.succeed(&format!("certs rotate {voters} --cluster lab.json"));
    is_refused(&superseded_in(&dir.cluster(), voters));

    dir.succeed("lab up --dir .");
    // Nobody has seen these certificates, which the nodes may be about to present.
    let unseen = ["a1", "a2", "b1", "b2"].map(|name| Identity::Node(name.to_owned()));
    let mut offline = Cluster { file: dir.path().join("offline.json"), ..dir.cluster() };
    for node in &mut offline.nodes {
        (node.cert, node.key) =
            (node.cert.with_extension("next"), node.key.with_extension("next-key"));
    }
    offline.issue(&unseen.clone().into(), Some(1)).unwrap();
    let unseen =
        unseen.map(|it| Certificate::load(&offline.files_of(&it).unwrap().cert).unwrap().serial);
    let (status, _) =
        https(&cluster, Caller::Operator, "a3", "POST /v1/policy", &json!({ "revoke": unseen }))
            .unwrap();
    assert_eq!(status, 409);
    assert!(!dir.succeed("certs list --cluster lab.json").to_string().contains("at_ms"));
    dir.spawn(&format!("certs revoke {voters} --force --timeout 0 --cluster lab.json")).finish();
    // The ledger has stopped, so within a second no node tells its policy any more.
    let has_saved = |node: &config::Node| {
        let policy = config::PolicyFile::open(&node.data).unwrap().current();
        ["a1", "a2", "b1", "b2"].into_iter().all(|name| policy.is_revoked(serial(name)))
    };
    assert!(cluster.nodes.iter().any(has_saved));
}

/// One partition in a healthy cluster, as a1 sees it.
fn healthy_status() -> Status {
    let node = |name: &str| NodeStatus {
        name: name.into(),
        site: if name == "witness" { name } else { &name[..1] }.into(),
        up: true,
        ready: true,
        ..NodeStatus::default()
    };
    let voters = ["a1", "a2", "b1", "b2", "witness"];
    let partition =
        json!({ "id": 0, "leader": "a1", "term": 1, "voters": voters, "replicas": NODES[..6] });
    let status = json!({
        "seen_by": "a1", "mode": "normal", "grant_number": 0, "draining": false, "topology_version": 0,
        "moving": false, "waiting_for": [], "nodes": NODES.map(node), "partitions": [partition],
    });
    serde_json::from_value(status).unwrap()
}

#[test]
fn a_node_that_is_still_copying_a_partition_does_not_make_a_revocation_safe() {
    let (mut status, shut_out) = (healthy_status(), ["a1", "b1"].map(str::to_owned));
    assert!(config::could_serve_without(&status, &shut_out));
    (status.nodes[1].ready, status.nodes[1].catch_up) =
        (false, Some(CatchUp { percent: 1, seconds_left: None }));
    assert!(!config::could_serve_without(&status, &shut_out));
}

#[test]
fn a_majority_that_is_no_wide_quorum_does_not_make_a_revocation_safe() {
    for shut_out in [["witness", "a1", "a3"], ["a1", "a2", "b3"]] {
        assert!(!config::could_serve_without(&healthy_status(), &shut_out.map(str::to_owned)));
    }
}

/// a2 has just restarted, and cannot rejoin once its group has no quorum.
#[test]
fn a_node_that_has_not_rejoined_does_not_make_a_revocation_safe() {
    let (mut status, shut_out) = (healthy_status(), ["a1", "b1"].map(str::to_owned));
    status.nodes[1].ready = false;
    assert!(!config::could_serve_without(&status, &shut_out), "a2 has been counted");
}

#[test]
fn a_cut_between_two_other_nodes_counts_against_a_revocation() {
    let names = |text: &str| Vec::from_iter(text.split(' ').map(str::to_owned));
    let cases = [
        ("a1 a2", &[("b1", "witness"), ("b2", "witness"), ("b3", "witness")][..], false),
        ("a1 a2", &[("b1", "b2")], false),
        ("a1 b1", &[("a2", "b2 b3"), ("a3", "b2 b3")], false),
        ("a3 b3", &[("a2", "witness"), ("b2", "witness")], true),
        ("b3", &[("a1", "b1 b2"), ("b1", "witness")], true),
    ];
    for (shut_out, cuts, expected) in cases {
        let view = |&(name, far): &(&str, _)| config::PeerView {
            name: name.into(),
            unreached: names(far),
        };
        let (views, status) = (Vec::from_iter(cuts.iter().map(view)), healthy_status());
        let serves = |gone: &[String]| config::could_serve_without(&status, gone);
        assert!(serves(&names(shut_out)));
        let found = config::could_serve_despite_cuts(&views, &names(shut_out), &serves);
        assert_eq!(found, expected, "without {shut_out}, and with the cuts {cuts:?}");
    }
}

/// No node is ready while one of its partitions elects a leader.
#[test]
fn an_election_does_not_make_a_harmless_revocation_need_force() {
    let mut status = healthy_status();
    status.nodes.iter_mut().for_each(|node| (node.ready, node.rejoined) = (false, true));
    assert!(config::could_serve_without(&status, &["a1", "b1"].map(str::to_owned)));
}

/// After a power loss no node rejoins while a voter stays down.
#[test]
fn the_status_says_which_nodes_have_rejoined() {
    let dir = TestDir::with_lab();
    let count = |field: &str| {
        let status = https(&dir.cluster(), bank(), "b3", "GET /v1/status", &Value::Null);
        let nodes = status.ok().and_then(|it| it.1["nodes"].as_array().cloned());
        nodes.unwrap_or_default().iter().filter(|it| it[field] == true).count()
    };
    until(|| count("rejoined") == 7);
    for step in ["kill all", "start b", "start witness"] {
        dir.succeed(&format!("lab {step} --dir ."));
    }
    until(|| count("up") == 4);
    assert_eq!(count("rejoined"), 0);
}

/// Each node has the whole request but its last byte, so that both begin at the same moment.
#[test]
fn revocations_at_different_nodes_that_would_stop_the_ledger_between_them_need_force() {
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    let serial = |name| Certificate::load(&cluster.node(name).unwrap().cert).unwrap().serial;
    let all = json!({ "revoke": (["a1", "a2", "b1", "b2"].map(serial)) });
    assert_eq!(https(&cluster, Caller::Operator, "a3", "POST /v1/policy", &all).unwrap().0, 409);
    let mut requests = [("a3", ["b1", "b2"]), ("b3", ["a1", "a2"])].map(|(node, names)| {
        let body = json!({ "revoke": names.map(serial) }).to_string();
        let head = format!("host: {node}\r\ncontent-length: {}", body.len() + 1);
        let mut stream = connect(&cluster, Caller::Operator, node).unwrap();
        write!(stream, "POST /v1/policy HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
        stream
    });
    requests.iter_mut().for_each(|it| it.write_all(b" ").unwrap());
    let statuses = requests.map(|mut it| {
        let mut status = [0; 12];
        it.read_exact(&mut status).unwrap();
        String::from_utf8_lossy(&status[9..]).parse::<u16>().unwrap()
    });
    assert!(statuses.iter().all(|it| matches!(it, 200 | 409 | 503)), "{statuses:?}");
    assert_ne!(statuses, [200, 200], "every data voter has been shut out");
}
