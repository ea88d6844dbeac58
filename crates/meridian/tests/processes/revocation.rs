//! Tests that a revocation that has succeeded holds at a node that has missed it, and that a peer's
//! certificate does not outlive its expiry.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use config::{Certificate, Cluster, Identity, PolicyFile};
use rcgen::{CertificateParams, DnType, Issuer, KeyPair};
use replication::Topology;
use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};
use service::Caller;

use crate::fake::{Behaviour, World};
use crate::harness::{TIMEOUT, TestDir, https, https_once, member, until};
use crate::impostor::{self, COPY, GOSSIP, Impostor, MESSAGES};

const TRANSFER: &str =
    r#"{"id":"5a0c3e77-19b2-4d0f-8e6b-1c2d3e4f5061","debit":"1","credit":"2","amount":"1"}"#;
const RECORDS: &str = "GET /v1/backup/partitions/0/records?from=0&to=1";

/// Issues a certificate to the operator mallory, and returns a cluster file that uses it.
fn mallory(dir: &TestDir) -> Cluster {
    dir.succeed("certs issue --operator mallory --cluster lab.json");
    let cluster = dir.cluster();
    let operator = cluster.files_of(&Identity::Operator("mallory".parse().unwrap())).unwrap();
    Cluster { operator, ..cluster }
}

fn isolate(dir: &TestDir, node: &str, others: &[&str]) {
    others.iter().for_each(|other| drop(dir.succeed(&format!("lab cut {node}:{other} --dir ."))));
}

/// Writes `partial.json`, the cluster file of an operator who cannot reach these nodes.
fn hide(dir: &TestDir, nodes: &[&str]) {
    let mut file = fs::read_to_string(dir.path().join("lab.json")).unwrap();
    for (number, node) in (1..).zip(nodes) {
        let api = dir.cluster().node(node).unwrap().api.clone();
        file = file.replace(&format!("\"{api}\""), &format!("\"127.0.0.1:{number}\""));
    }
    fs::write(dir.path().join("partial.json"), file).unwrap();
}

/// Repeats an attempt that a node refuses while it is out of touch, as it may be on a busy machine.
#[track_caller]
fn persist<T>(mut attempt: impl FnMut() -> io::Result<T>) -> T {
    let mut result = None;
    until(|| {
        result = attempt().ok();
        result.is_some()
    });
    result.unwrap()
}

/// An HTTP/1.1 connection on which the node has answered, and so has admitted the caller.
fn open(cluster: &Cluster, caller: Caller, node: &str) -> StreamOwned<ClientConnection, TcpStream> {
    let address: SocketAddr = cluster.node(node).unwrap().api.parse().unwrap();
    let mut config = (*cluster.api_client_tls(caller).unwrap()).clone();
    config.alpn_protocols.clear();
    let tls = ClientConnection::new(config.into(), address.ip().into()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(address).unwrap());
    stream.sock.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(stream, "HEAD /livez HTTP/1.1\r\nhost: {node}\r\n\r\n").unwrap();
    BufReader::new(&mut stream)
        .lines()
        .find(|line| line.as_ref().unwrap().is_empty())
        .unwrap()
        .unwrap();
    stream
}

#[test]
fn a_leader_that_slept_through_a_revocation_does_nothing_for_the_thief_and_shows_nothing() {
    let dir = TestDir::with_lab();
    let owner = dir.succeed("balance 1 --cluster lab.json")["member"].to_string().replace('"', "");
    dir.succeed(&format!("certs issue --member {owner} --cluster lab.json"));
    let (thief, bank) = (mallory(&dir), member(owner.parse().unwrap()));
    let ask = |caller, request, body: &str| {
        https(&dir.cluster(), caller, "b3", request, &body.parse().unwrap_or_default()).unwrap()
    };
    assert_eq!(ask(bank, "POST /v1/transfers", TRANSFER).0, 200);
    let before = ask(Caller::Operator, "GET /v1/accounts/1", "").1;
    let another = TRANSFER.replace("5a0c", "6b1d");
    let leader = persist(|| {
        let status = ask(Caller::Operator, "GET /v1/status", "").1;
        status["partitions"][0]["leader"]
            .as_str()
            .map(str::to_owned)
            .ok_or(ErrorKind::NotFound.into())
    });
    let mut requests = [
        (bank, "POST /v1/transfers", &another[..]),
        (bank, "POST /v1/transfers", TRANSFER),
        (bank, "GET /v1/transfers/5a0c3e77-19b2-4d0f-8e6b-1c2d3e4f5061", ""),
        (Caller::Operator, "POST /v1/policy", r#"{"limits":{"2":{"reads_per_s":1}}}"#),
        (Caller::Operator, "GET /v1/policy", ""),
        (Caller::Operator, RECORDS, ""),
    ]
    .map(|(caller, request, body)| (open(&thief, caller, &leader), request, body));

    dir.succeed(&format!("lab pause {leader} --dir ."));
    let others = thief.nodes.iter().map(|node| &node.name[..]).filter(|name| *name != leader);
    isolate(&dir, &leader, &others.collect::<Vec<_>>());
    dir.succeed(&format!("certs revoke --member {owner} --operator mallory --cluster lab.json"));
    for (stream, request, body) in &mut requests {
        let head = format!("host: a1\r\nconnection: close\r\ncontent-length: {}", body.len());
        write!(stream, "{request} HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    }
    dir.succeed(&format!("lab resume {leader} --dir ."));
    for (stream, request, _) in requests {
        let answer = io::read_to_string(stream).unwrap_or_default();
        assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{request}: {answer}");
        assert!(
            !answer.contains("not_here") && !answer.contains("not_audited"),
            "{request} has reached the archive"
        );
    }

    dir.succeed("lab heal --dir .");
    until(|| https_once(&thief, bank, &leader, "GET /livez", "").is_ok_and(|it| it.0 == 401));
    assert_eq!(ask(Caller::Operator, "GET /v1/accounts/1", "").1, before);
    assert_eq!(ask(Caller::Operator, "GET /v1/policy", "").1["limits"], json!({}));
}

#[test]
fn a_node_that_starts_alone_does_not_trust_a_revoked_nodes_key() {
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    dir.succeed("lab kill b3 --dir .");
    dir.succeed("certs revoke --node a3 --force --stopped b3 --cluster lab.json");
    isolate(&dir, "b3", &["a", "b1", "b2", "witness"]);
    dir.succeed("lab start b3 --dir .");

    let connect = |purpose| persist(|| Impostor::connect(&cluster, "a3", "b3", purpose));
    let operator = Certificate::load(&cluster.operator.cert).unwrap().serial;
    let news = json!({ "revoked": { operator.to_string(): { "at_ms": 1, "by": "alice" } } });
    let exchange = connect(GOSSIP).introduce(Topology::clone, &news);
    assert!(exchange.is_err(), "b3 has taken the thief's policy");
    // A node that accepts a state transfer waits for its request for twice as long as this.
    let Impostor(mut copy) = connect(COPY);
    copy.sock.set_read_timeout(Some(TIMEOUT / 4)).unwrap();
    assert!(!copy.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock));

    dir.succeed("lab heal --dir .");
    let policy = https(&cluster, Caller::Operator, "b3", "GET /v1/policy", &Value::Null).unwrap().1;
    crate::certificates::assert_revokes_one_certificate_of("a3", &policy);
}

#[test]
fn the_keys_of_a_restore_that_was_abandoned_are_no_peers_of_the_ledger_that_goes_on() {
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    let (file, id) = (dir.path().join("new/lab.json"), config::new_ledger_id(Some(cluster.id)));
    let mut abandoned = Cluster { file, id, ..dir.cluster() };
    for node in &mut abandoned.nodes {
        (node.cert, node.key) = (dir.path().join("new/cert"), dir.path().join("new/key"));
    }
    abandoned.issue(&[Identity::Node("a3".into())].into(), None).unwrap();
    let exchange = |keys: &Cluster| {
        Impostor::connect(keys, "a3", "b3", GOSSIP)?.introduce(Topology::clone, &json!({}))
    };
    persist(|| exchange(&cluster));
    assert!(exchange(&abandoned).is_err(), "b3 has taken that key for a3's");

    dir.succeed("lab kill all --dir .");
    dir.succeed("recover --lost a1 --yes --timeout 60 --cluster lab.json");
    persist(|| exchange(&dir.cluster()));
    let abandoned = Cluster { nodes: abandoned.nodes, ..dir.cluster() };
    assert!(exchange(&abandoned).is_err(), "the recovery has made that key valid again");
}

/// Neither the revoking host nor any node has seen that certificate.
#[test]
fn a_revocation_by_name_shuts_out_the_key_that_an_abandoned_restore_gave_an_operator() {
    let dir = TestDir::with_lab();
    let (file, id) =
        (dir.path().join("new/lab.json"), config::new_ledger_id(Some(dir.cluster().id)));
    let (abandoned, name) = (Cluster { file, id, ..mallory(&dir) }, "mallory".parse().unwrap());
    abandoned.issue_to_operator(name, service::Roles::all(), None).unwrap();
    dir.succeed("certs revoke --operator mallory --timeout 60 --cluster lab.json");
    dir.succeed("certs rotate --operator mallory --cluster lab.json");
    let ask = |keys: Cluster| {
        https_once(&keys.acting_as(name), Caller::Operator, "a1", "GET /v1/accounts/1", "").unwrap()
    };
    until(|| ask(dir.cluster()).0 == 200);
    let (_, answer) = ask(abandoned.clone());
    assert!(answer.contains("certificate_of_another_ledger"), "{answer}");

    for backups in ["first", "second"] {
        dir.succeed(&format!("backup take --to {backups} --cluster lab.json"));
        dir.succeed(&format!("lab restore --from {backups} --dir ."));
        until(|| ask(dir.cluster()).0 == 200);
        let (_, answer) = ask(Cluster { file: abandoned.file.clone(), ..dir.cluster() });
        assert!(answer.contains("certificate_of_another_ledger"), "after a restore: {answer}");
    }
}

/// The host has missed a ledger, so its loss is unknown. A machine that it packs gets its file.
#[test]
fn a_host_that_missed_two_recoveries_learns_which_ledgers_were_abandoned_between_them() {
    let dir = TestDir::with_lab();
    let other = dir.path().join("other.json");
    fs::copy(dir.path().join("lab.json"), &other).unwrap();
    for _ in 0..2 {
        dir.succeed("lab up --dir .");
        dir.succeed("lab kill all --dir .");
        dir.succeed("recover --yes --timeout 60 --cluster lab.json");
    }
    dir.succeed("machines refresh --cluster other.json");
    let learnt = Cluster::load(&other).unwrap().recoveries;
    assert_eq!((learnt.len(), learnt), (2, dir.cluster().recoveries));
}

/// The thief has kept the machine that was a1, which is the first that b3 asks.
#[test]
fn a_node_with_an_empty_disk_takes_no_topology_from_a_revoked_nodes_key() {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b3 --dir .");
    dir.succeed("lab up --dir .");
    let cluster = dir.cluster();
    dir.succeed("lab kill a1 --dir .");
    let mut forged = json!(topology(&cluster));
    forged["version"] = json!(1000);
    let forged: Topology = serde_json::from_value(forged).unwrap();
    dir.succeed("certs revoke --node a1 --force --cluster lab.json");
    let _thief = listen_as_a1(&cluster, forged, json!({}));

    dir.succeed("lab wipe b3 --dir .");
    // Nobody can dial b3 and offer it the true topology first. Its own calls avoid the lab's relays.
    isolate(&dir, "b3", &["a", "b1", "b2", "witness"]);
    let _b3 = dir.spawn("node --cluster lab.json --name b3");
    let ask = |request| https_once(&cluster, Caller::Operator, "b3", request, "");
    until(|| ask("GET /livez").is_ok());
    dir.succeed("lab heal --dir .");
    until(|| ask("GET /readyz").is_ok_and(|(status, _)| status == 200));
    for node in ["a2", "b3"] {
        let status = https(&cluster, Caller::Operator, node, "GET /v1/status", &Value::Null);
        assert_eq!(status.unwrap().1["topology_version"], 1, "{node} has the thief's topology");
    }
}

/// b3 is a new machine with an empty disk. The only other data node that runs is b2, which was stopped
/// while a1's key was revoked. Returns a forged topology, too.
fn with_only_the_witness_informed() -> (TestDir, Value) {
    let dir = TestDir::with_lab();
    dir.succeed("lab replace b3 --dir .");
    dir.succeed("lab up --dir .");
    let mut forged = json!(topology(&dir.cluster()));
    forged["version"] = json!(1000);
    let kill = |node| drop(dir.succeed(&format!("lab kill {node} --dir .")));
    ["a1", "b2"].into_iter().for_each(kill);
    dir.succeed("certs revoke --node a1 --force --stopped b2 --cluster lab.json");
    ["a2", "a3", "b1"].into_iter().for_each(kill);
    dir.succeed("lab wipe b3 --dir .");
    isolate(&dir, "b2", &["a", "witness"]);
    isolate(&dir, "b3", &["a", "b2", "witness"]);
    start(&dir, "b2");
    (dir, forged)
}

/// Returns once the node listens for its peers.
fn start(dir: &TestDir, node: &str) {
    dir.succeed(&format!("lab start {node} --dir ."));
    persist(|| TcpStream::connect(&dir.cluster().node(node).unwrap().peer));
}

/// Runs b3 until it has either taken a topology, whose version is returned, or refused the thief.
fn topology_taken_by_b3(dir: &TestDir, forged: &Value, policy: Value) -> Option<Value> {
    let cluster = dir.cluster();
    let _thief = listen_as_a1(&cluster, serde_json::from_value(forged.clone()).unwrap(), policy);
    until(|| TcpStream::connect(&cluster.node("b3").unwrap().peer).is_err());
    // Its own calls avoid the lab's relays.
    let mut b3 = dir.spawn("node --cluster lab.json --name b3");
    let log = BufReader::new(b3.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let mut log = log.inspect(|line| println!("{line}"));
    let verdict = log.find(|line| line.contains("started") || line.contains("peer: a1: neither"));
    verdict.unwrap().contains("started").then(|| {
        let status = https(&cluster, Caller::Operator, "b3", "GET /v1/status", &Value::Null);
        status.unwrap().1["topology_version"].clone()
    })
}

#[test]
fn a_node_with_an_empty_disk_asks_the_witness_before_it_takes_a_topology() {
    let (dir, forged) = with_only_the_witness_informed();
    let version = persist(|| {
        topology_taken_by_b3(&dir, &forged, json!({})).ok_or(ErrorKind::TimedOut.into())
    });
    assert_eq!(version, 1, "b3 has the thief's topology");
}

#[test]
fn a_node_with_an_empty_disk_takes_no_topology_from_a_thief_who_accuses_the_witness() {
    let (dir, mut forged) = with_only_the_witness_informed();
    let mut machines = forged["machines"].as_object_mut().unwrap().values_mut();
    let witness = machines.find(|it| it["name"] == "witness").unwrap();
    witness["since"] = json!(2);
    witness["address"] = json!({ "api": "127.0.0.1:1", "peer": "127.0.0.1:2" });
    let serial = Certificate::load(&dir.cluster().node("witness").unwrap().cert).unwrap().serial;
    let policy = json!({ "revoked": { serial.to_string(): { "at_ms": 1, "by": "alice" } } });
    let taken = || topology_taken_by_b3(&dir, &forged, policy.clone());
    assert!(taken().is_none_or(|it| it == 1), "b3 has the thief's topology");
    // One accusation stands against the other, until a second node knows of the revocation.
    start(&dir, "a2");
    let version = persist(|| taken().ok_or(ErrorKind::TimedOut.into()));
    assert_eq!(version, 1, "b3 has the thief's topology");
}

#[test]
fn a_node_with_an_empty_disk_waits_while_the_witness_is_down_or_has_an_empty_disk_too() {
    let (dir, forged) = with_only_the_witness_informed();
    dir.succeed("lab wipe witness --dir .");
    assert_eq!(
        topology_taken_by_b3(&dir, &forged, false_limit()),
        None,
        "b2 has vouched for the thief"
    );
    let saved = PolicyFile::open(&dir.cluster().node("b3").unwrap().data).unwrap().current();
    assert!(saved.limits.is_empty(), "b3 has the thief's policy");
    dir.succeed("lab kill b2 --dir .");
    start(&dir, "witness");
    assert_eq!(
        topology_taken_by_b3(&dir, &forged, json!({})),
        None,
        "the witness has vouched for it"
    );
}

/// The witness is believed only as far as it carries statements, and a copied policy brings none.
#[test]
fn a_witness_that_cannot_prove_a_revocation_does_not_vouch_for_the_key() {
    let (dir, forged) = with_only_the_witness_informed();
    dir.succeed("lab kill b2 --dir .");
    dir.succeed("lab wipe witness --dir .");
    let data = |node| dir.cluster().node(node).unwrap().data.clone();
    fs::create_dir_all(data("witness")).unwrap();
    fs::copy(data("a2").join("policy"), data("witness").join("policy")).unwrap();
    start(&dir, "witness");
    assert_eq!(topology_taken_by_b3(&dir, &forged, json!({})), None, "b3 has trusted the thief");
}

#[test]
fn the_status_names_nodes_that_run_but_that_nobody_can_confirm() {
    let dir = TestDir::with_lab();
    for step in ["kill all", "wipe a2", "wipe witness", "start a1", "start a2", "start witness"] {
        dir.succeed(&format!("lab {step} --dir ."));
    }
    let waiting_for = || {
        let status = https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/status", &Value::Null);
        status.map(|it| it.1["waiting_for"].to_string()).unwrap_or_default()
    };
    until(|| waiting_for().contains("cannot connect yet: a2, witness."));
    dir.succeed("lab start all --dir .");
    until(|| !waiting_for().is_empty() && !waiting_for().contains("to come back"));
}

#[test]
fn a_node_that_answers_is_not_taken_for_stopped() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill b3 --dir .");
    isolate(&dir, "b3", &["a", "b1", "b2", "witness"]);
    start(&dir, "b3");
    // Only a try in which b3 has answered shows anything.
    until(|| {
        let revoke = "certs revoke --node a1 --force --stopped b3 --timeout 0 --cluster lab.json";
        let (exit, report) = dir.spawn(revoke).finish();
        let has_answered = report["unreached"]["b3"].to_string().contains("missed a revocation");
        assert!(!has_answered || exit == Some(1), "{report}");
        has_answered && report["waiting_for"] == json!(["b3"])
    });
}

/// These two need no topology from anyone, because no machine has ever been changed.
#[test]
fn two_nodes_with_empty_disks_do_not_vouch_for_a_revoked_nodes_key_to_each_other() {
    let dir = TestDir::with_lab();
    let (cluster, true_one) = (dir.cluster(), topology(&dir.cluster()));
    dir.succeed("certs revoke --node a1 --force --cluster lab.json");
    for step in ["kill all", "wipe b2", "wipe b3"] {
        dir.succeed(&format!("lab {step} --dir ."));
    }
    let thief = listen_as_a1(&cluster, true_one, false_limit());
    start(&dir, "b2");
    start(&dir, "b3");
    let mut link = persist(|| Impostor::connect(&cluster, "a1", "b3", GOSSIP));
    assert!(link.introduce(Topology::clone, &false_limit()).is_err(), "b3 has trusted the thief");
    for node in ["a2", "a3", "b1", "witness"] {
        start(&dir, node);
    }
    until(|| nodes_up(&cluster, "b3") >= 6);
    // This makes b3 exchange policies with whoever is at a1's address. Every node has restarted, so
    // b3 shows the result only once the true a1 runs too.
    persist(|| https_once(&cluster, Caller::Operator, "b3", "GET /v1/policy", ""));
    drop(thief);
    until(|| TcpStream::connect(&cluster.node("a1").unwrap().peer).is_err());
    dir.succeed("certs rotate --node a1 --cluster lab.json");
    start(&dir, "a1");
    assert!(!has_taken_a_limit(&dir));
}

/// Offers this topology and policy at a1's address, until the result is dropped.
fn listen_as_a1(cluster: &Cluster, forged: Topology, policy: Value) -> mpsc::Sender<()> {
    let port = persist(|| TcpListener::bind(&cluster.node("a1").unwrap().peer));
    port.set_nonblocking(true).unwrap();
    let ((until_the_end, end), stolen) = (mpsc::channel::<()>(), cluster.clone());
    thread::spawn(move || {
        while end.recv_timeout(Duration::from_millis(2)) == Err(RecvTimeoutError::Timeout) {
            let Ok((socket, _)) = port.accept() else { continue };
            let (cluster, forged, policy) = (stolen.clone(), forged.clone(), policy.clone());
            thread::spawn(move || impostor::answer(&cluster, "a1", socket, &forged, &policy));
        }
    });
    until_the_end
}

fn topology(cluster: &Cluster) -> Topology {
    let connect = || Impostor::connect(cluster, "witness", "a2", GOSSIP);
    persist(|| connect()?.introduce(Topology::clone, &json!({})))
}

fn false_limit() -> Value {
    let set = json!({ "at_ms": 1, "by": "alice" });
    json!({ "limits": { "7": { "set": set, "limit": { "reads_per_s": 1 } } } })
}

/// Heals the network, and returns whether b3 has a rate limit.
fn has_taken_a_limit(dir: &TestDir) -> bool {
    dir.succeed("lab heal --dir .");
    let answer = https(&dir.cluster(), Caller::Operator, "b3", "GET /v1/policy", &Value::Null);
    answer.unwrap().1["limits"] != json!({})
}

#[test]
fn a_revoked_key_cannot_vouch_for_itself_under_another_spelling_of_its_name() {
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    let true_one = topology(&cluster);
    dir.succeed("lab kill b3 --dir .");
    dir.succeed("certs revoke --node a3 --force --stopped b3 --cluster lab.json");
    isolate(&dir, "b3", &["a", "b1", "b2", "witness"]);
    dir.succeed("lab start b3 --dir .");

    // TLS ignores the case of a name, so the thief can answer as A3, and b3 itself as B3.
    let thief = impostor::answer_a_survey(&cluster, "a3", &false_limit());
    let aliases =
        [("1", "A3", thief.to_string()), ("2", "B3", cluster.node("b3").unwrap().peer.clone())];
    let mut forged = json!(true_one);
    for (id, name, peer) in aliases {
        forged["machines"][id]["name"] = json!(name);
        forged["machines"][id]["address"] = json!({ "api": "", "peer": peer });
    }
    let mut link = persist(|| Impostor::connect(&cluster, "a3", "b3", GOSSIP));
    let forge = |_: &_| serde_json::from_value(forged).unwrap();
    link.introduce(forge, &json!({})).unwrap_err();
    assert!(!has_taken_a_limit(&dir));
}

#[test]
fn a_connection_that_was_begun_before_a_revocation_is_not_finished_after_it() {
    /// A state transfer's request for the header of partition 0's checkpoint.
    const OFFER: &[u8] = b"MRD\x01\x02\0\0\0\xa8\0\x0a\xfc\0\0\0\0\0\0\x4b\xb8\x7f\xe7";
    const NEWS_LEN: usize = 4096;
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    let introduction = impostor::introduction(&topology(&cluster));
    dir.succeed("lab kill a1 --dir .");
    let connect = |purpose| persist(|| Impostor::connect(&cluster, "a1", "b3", purpose));
    let is_served = |Impostor(mut copy)| {
        copy.write_all(OFFER).and_then(|()| copy.flush()).and_then(|()| copy.read_exact(&mut [0]))
    };
    persist(|| is_served(connect(COPY)));
    let (copy, mut gossip) = (connect(COPY), connect(GOSSIP));
    let (until_revoked, revoked) = mpsc::channel::<()>();
    // The thief keeps the exchange open by sending its policy a space at a time.
    let thief = thread::spawn(move || {
        gossip.read().and_then(|_| gossip.send(&introduction))?;
        gossip.0.write_all(&(NEWS_LEN as u32).to_le_bytes())?;
        let mut left = NEWS_LEN;
        while revoked.recv_timeout(Duration::from_millis(50)) == Err(RecvTimeoutError::Timeout) {
            gossip.0.write_all(b" ").and_then(|()| gossip.0.flush())?;
            left -= 1;
        }
        gossip.0.write_all(format!("{:left$}", false_limit().to_string()).as_bytes())?;
        gossip.0.flush().and_then(|()| gossip.read())
    });
    revoke_across_a_cut(&dir, "a1", &["b3"], &["a", "b1", "b2", "witness"]);
    drop(until_revoked);
    drop(thief.join().unwrap());
    assert_eq!((is_served(copy).is_ok(), has_taken_a_limit(&dir)), (false, false));
}

/// Cuts `nodes` off from the others and from the operator, and revokes a node's key. That must not
/// succeed until the cut has healed. Once it has succeeded, the cut returns.
fn revoke_across_a_cut(dir: &TestDir, stolen: &str, nodes: &[&str], others: &[&str]) {
    let cut = || nodes.iter().for_each(|node| isolate(dir, node, others));
    let revoke = format!("certs revoke --node {stolen} --force");
    cut();
    hide(dir, nodes);
    // On a busy machine the others may not answer at the first try either.
    until(|| {
        let (exit, report) =
            dir.spawn(&format!("{revoke} --timeout 0 --cluster partial.json")).finish();
        assert_ne!(exit, Some(0), "{report}");
        report["waiting_for"] == json!(nodes)
    });
    dir.succeed("lab heal --dir .");
    dir.succeed(&format!("{revoke} --cluster lab.json"));
    cut();
}

/// The thief of a1's key has links to these nodes, which include b3, when they are cut off. Returns
/// whether b3 takes a policy that the thief sends once the revocation has succeeded.
fn is_deceived_over_an_old_link(nodes: &[&str], others: &[&str]) -> bool {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill a1 --dir .");
    is_deceived_by("a1", &dir, nodes, others)
}

fn is_deceived_by(stolen: &str, dir: &TestDir, nodes: &[&str], others: &[&str]) -> bool {
    let cluster = dir.cluster();
    let steal = |node: &&str| {
        let mut link = persist(|| {
            let mut link = Impostor::connect(&cluster, stolen, node, MESSAGES)?;
            link.introduce(Topology::clone, &json!({})).map(|_| link)
        });
        let (until_revoked, revoked) = mpsc::channel::<()>();
        let thief = thread::spawn(move || {
            let wait = || revoked.recv_timeout(Duration::from_millis(50));
            while wait() == Err(RecvTimeoutError::Timeout) {
                link.tell(&json!({}))?;
            }
            link.tell(&false_limit())?;
            // The link ends after a silence, if not before.
            io::copy(&mut link.0, &mut io::sink())
        });
        (until_revoked, thief)
    };
    let (until_revoked, thieves): (Vec<_>, Vec<_>) = nodes.iter().map(steal).unzip();
    revoke_across_a_cut(dir, stolen, nodes, others);
    drop(until_revoked);
    thieves.into_iter().for_each(|thief| drop(thief.join().unwrap()));
    has_taken_a_limit(dir)
}

#[test]
fn revoking_a_nodes_key_waits_for_a_node_that_is_cut_off() {
    assert!(!is_deceived_over_an_old_link(&["b3"], &["a", "b1", "b2", "witness"]));
}

#[test]
fn revoking_a_nodes_key_waits_for_two_nodes_that_are_cut_off_together() {
    assert!(!is_deceived_over_an_old_link(&["b2", "b3"], &["a", "b1", "witness"]));
}

#[test]
fn revoking_a_nodes_key_waits_for_a_node_that_is_cut_off_in_the_site_that_holds_the_grant() {
    let dir = TestDir::with_lab();
    dir.succeed("evict a --cluster lab.json");
    dir.succeed("lab cut b1:b3 --dir .");
    assert!(!is_deceived_by("b1", &dir, &["b3"], &["a", "b2", "witness"]));
}

/// The machine need not have heard of the revocation, and its predecessor's key may be the stolen one.
#[test]
fn a_node_takes_nothing_from_a_key_with_its_own_name() {
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    let mut forged = json!(topology(&cluster));
    forged["version"] = json!(1000);
    let forge = |_: &_| serde_json::from_value(forged).unwrap();
    let greeted = Impostor::connect(&cluster, "a1", "a1", GOSSIP);
    let greeted = greeted.map(|mut link| drop(link.introduce(forge, &json!({}))));
    let status = https(&cluster, Caller::Operator, "a1", "GET /v1/status", &Value::Null);
    assert_eq!((greeted.is_ok(), &status.unwrap().1["topology_version"]), (false, &json!(0)));
}

/// Site B has a transfer that site A lacks, and the witness has no room for it. So the grant is never handed over.
#[test]
fn a_revocation_does_not_succeed_while_the_nodes_that_missed_it_serve() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 10 --witness-space-mib 0");
    dir.succeed("evict a --cluster lab.json");
    dir.succeed("lab cut a:b --dir .");
    let id = uuid::Uuid::new_v4();
    dir.succeed(&format!(
        "transfer --id {id} --debit 1 --credit 2 --amount 1 --site b --timeout 60 --cluster lab.json"
    ));
    dir.succeed("lab cut b:witness --dir .");
    let status = || https(&dir.cluster(), member(1), "a1", "GET /v1/status", &Value::Null).unwrap();
    until(|| status().1["mode"] == "unavailable");
    hide(&dir, &["b1", "b2", "b3"]);
    until(|| {
        let (exit, report) =
            dir.spawn("certs revoke --member 1 --timeout 0 --cluster partial.json").finish();
        assert_ne!(exit, Some(0), "{report}");
        exit == Some(1) && report["saved_at"] == json!(["a1", "a2", "a3", "witness"])
    });
}

/// Site B holds the grant, and was cut off a moment ago. The nodes are scripted, to hold that moment.
#[test]
fn a_revocation_does_not_succeed_on_the_word_of_nodes_that_have_not_noticed_a_cut_yet() {
    let mut world = World::start();
    world.start_witness();
    for (port, node) in (1..).zip(&mut world.cluster.nodes[3..6]) {
        node.api = format!("127.0.0.1:{port}");
    }
    world.cluster.save().unwrap();
    let revoke = || {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
        command.args("certs revoke --member 7 --timeout 0 --json --cluster".split(' '));
        let output = command.arg(&world.cluster.file).output().unwrap();
        (output.status.success(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    world.nodes.iter().for_each(|node| node.behave(Behaviour::BelieveInLeader));
    until(|| {
        let (has_succeeded, report) = revoke();
        assert!(!has_succeeded, "{report}");
        report["waiting_for"] == json!(["b1", "b2", "b3"])
    });
}

/// Of the four nodes that save it, only a1 and b2 vote. If those two lost their disks, the voters would
/// resume without the revocation.
#[test]
fn a_revocation_that_most_voters_may_have_missed_succeeds_only_once_the_ledger_serves() {
    let mut world = World::start();
    // The witness does not run either.
    for (port, node) in [(1, 1), (2, 3), (3, 6)] {
        world.cluster.nodes[node].api = format!("127.0.0.1:{port}");
    }
    world.cluster.save().unwrap();
    let revoke = || {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
        command.args("certs revoke --member 7 --timeout 0 --json --cluster".split(' '));
        let output = command.arg(&world.cluster.file).output().unwrap();
        (output.status.success(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    world.nodes.iter().for_each(|node| node.behave(Behaviour::BelieveInLeader));
    until(|| {
        let (has_succeeded, report) = revoke();
        assert!(!has_succeeded, "{report}");
        report["waiting_for"] == json!(["a2", "b1", "witness"])
    });
    world.nodes.iter().for_each(|node| node.behave(Behaviour::Serve));
    until(|| revoke().0);
}

/// On an idle ledger, a partition answers one read although another has no quorum. The script
/// `second_read_in_a_row_needs_every_partition` shows that on the real nodes' logic.
#[test]
fn a_revocation_does_not_succeed_on_the_quorum_of_one_partition() {
    let mut world = World::start();
    for (port, node) in [(1, 1), (2, 3), (3, 6)] {
        world.cluster.nodes[node].api = format!("127.0.0.1:{port}");
    }
    world.cluster.save().unwrap();
    world.nodes.iter().for_each(|node| node.behave(Behaviour::BelieveInLeader));
    until(|| {
        world.nodes[0].behave(Behaviour::AnswerOnce);
        let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
        command.args("certs revoke --member 7 --timeout 0 --json --cluster".split(' '));
        let output = command.arg(&world.cluster.file).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(!output.status.success(), "{report}");
        report["waiting_for"] == json!(["a2", "b1", "witness"])
    });
}

/// Returns a cluster file in which the witness's certificate expires at this time.
fn with_witness_until(dir: &TestDir, expiry: Duration) -> Cluster {
    let (mut cluster, read) = (dir.cluster(), |path: &_| fs::read_to_string(path).unwrap());
    let authority = KeyPair::from_pem(&read(&cluster.ca_key)).unwrap();
    let authority = Issuer::from_ca_cert_pem(&read(&cluster.ca), authority).unwrap();
    let (witness, mut params) = (cluster.nodes.last_mut().unwrap(), CertificateParams::default());
    params.distinguished_name.push(DnType::CommonName, "node witness");
    params.serial_number = Some(1.into());
    params.not_after = rcgen::date_time_ymd(1970, 1, 1) + expiry;
    let key = KeyPair::from_pem(&read(&witness.key)).unwrap();
    witness.cert = dir.path().join("expiring.pem");
    fs::write(&witness.cert, params.signed_by(&key, &authority).unwrap().pem()).unwrap();
    cluster
}

#[test]
fn a_link_ends_when_the_peers_certificate_expires() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill witness --dir .");
    // On a busy machine the certificate may expire before the link is made, or a stall may end the link.
    until(|| {
        let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
        let expiry = Duration::from_secs(now().as_secs() + 3);
        let cluster = with_witness_until(&dir, expiry);
        let Ok(mut link) = Impostor::connect(&cluster, "witness", "a1", MESSAGES) else {
            return false;
        };
        if link.introduce(Topology::clone, &json!({})).is_err() {
            return false;
        }
        until(|| {
            thread::sleep(Duration::from_millis(100));
            link.tell(&json!({})).is_err()
        });
        now() >= expiry
    });
}

/// b3's disk is from before all the other machines were replaced, and its cluster file from after.
/// It therefore has no address for any node of its topology.
#[test]
fn a_node_does_not_count_the_peers_for_which_it_has_no_address_as_heard() {
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    dir.succeed("lab kill all --dir .");
    let mut newer = Cluster { file: dir.path().join("newer.json"), ..cluster.clone() };
    newer.nodes.iter_mut().filter(|node| node.name != "b3").for_each(|node| node.since = 1);
    newer.save().unwrap();
    until(|| TcpStream::connect(&cluster.node("b3").unwrap().peer).is_err());
    let _b3 = dir.spawn("node --cluster newer.json --name b3");

    let (status, _) =
        persist(|| https_once(&cluster, Caller::Operator, "b3", "GET /v1/policy", ""));
    let mut link = persist(|| Impostor::connect(&cluster, "a1", "b3", GOSSIP));
    let is_trusted = link.introduce(Topology::clone, &json!({})).is_ok();
    assert_eq!((status, is_trusted), (503, false));
}

/// Site A and the witness saved the revocation. Site B and an empty witness are a majority too.
#[test]
fn a_revocation_holds_although_the_witness_that_saved_it_has_lost_its_disk() {
    let dir = TestDir::with_lab();
    let thief = mallory(&dir);
    dir.succeed("lab kill b --dir .");
    dir.succeed("certs revoke --operator mallory --timeout 60 --cluster lab.json");
    // The witness learns this from site B, so that its disk has a policy when it starts again.
    let limit = PolicyFile::open(&thief.node("b3").unwrap().data).unwrap();
    limit.change(|it| it.merge(serde_json::from_value(false_limit()).unwrap())).unwrap();
    for step in ["kill a", "wipe witness", "start b"] {
        dir.succeed(&format!("lab {step} --dir ."));
    }
    let ask = |cluster, node| https_once(cluster, Caller::Operator, node, "GET /v1/policy", "");
    let cluster = dir.cluster();
    for _ in 0..2 {
        dir.succeed("lab kill witness --dir .");
        start(&dir, "witness");
        for node in ["b3", "witness"] {
            until(|| nodes_up(&cluster, node) == 4);
            assert_eq!(ask(&thief, node).unwrap().0, 503, "{node} has served the revoked operator");
        }
    }
    dir.succeed("lab start a --dir .");
    until(|| ask(&thief, "b3").is_ok_and(|it| it.0 == 401));
    until(|| ask(&cluster, "b3").is_ok_and(|it| it.0 == 200));
}

fn nodes_up(cluster: &Cluster, seen_by: &str) -> usize {
    let status = https(cluster, Caller::Operator, seen_by, "GET /v1/status", &Value::Null);
    let nodes = status.ok().and_then(|it| it.1["nodes"].as_array().cloned()).unwrap_or_default();
    nodes.iter().filter(|it| it["up"] == true).count()
}

/// Site B has no leader once the site with the grant has died, so only the witness can confirm its policy.
#[test]
fn a_witness_with_a_new_disk_confirms_the_policy_once_it_has_had_a_leader() {
    let dir = TestDir::with_lab();
    dir.succeed("lab wipe witness --dir .");
    dir.succeed("lab up --dir .");
    until(|| dir.cluster().node("witness").unwrap().data.join("up-to-date").exists());
    dir.succeed("evict b --cluster lab.json");
    dir.succeed("lab kill a --dir .");
    let cluster = dir.cluster();
    until(|| nodes_up(&cluster, "b3") == 4);
    // By then b3 is out of touch, and has to ask the others.
    thread::sleep(config::REVOCATION_SPREADS_WITHIN);
    let ask = || https_once(&cluster, Caller::Operator, "b3", "GET /v1/policy", "");
    until(|| ask().is_ok_and(|it| it.0 == 200));
}

/// Site B and a1 are a majority without the witness, and only a1 had saved the revocation.
#[test]
fn a_revocation_holds_although_the_disk_of_a_data_node_that_saved_it_has_gone_back() {
    let dir = TestDir::with_lab();
    let thief = mallory(&dir);
    let (disk, old) = (&thief.node("a1").unwrap().data, dir.path().join("old"));
    dir.succeed("lab kill a1 --dir .");
    assert!(Command::new("cp").arg("-a").args([disk, &old]).status().unwrap().success());
    dir.succeed("lab up --dir .");
    dir.succeed("lab kill b --dir .");
    dir.succeed("certs revoke --operator mallory --timeout 60 --cluster lab.json");
    dir.succeed("lab kill all --dir .");
    fs::rename(disk, dir.path().join("lost")).and_then(|()| fs::rename(old, disk)).unwrap();
    dir.succeed("lab start b --dir .");
    dir.succeed("lab start a1 --dir .");
    let cluster = dir.cluster();
    let ask = |cluster, request, body| https_once(cluster, Caller::Operator, "b3", request, body);
    until(|| nodes_up(&cluster, "b3") == 4);
    for (request, body) in [("GET /v1/policy", ""), ("POST /v1/policy", "{}"), (RECORDS, "")] {
        let (status, answer) = ask(&thief, request, body).unwrap();
        assert!(status == 503 && answer.contains("out_of_touch"), "{request}: {answer}");
    }
    dir.succeed("lab start all --dir .");
    until(|| ask(&thief, "GET /v1/policy", "").is_ok_and(|it| it.0 == 401));
    until(|| ask(&cluster, "GET /v1/policy", "").is_ok_and(|it| it.0 == 200));
}

/// `--stopped` is refused for a node whose certificate has been seen.
#[tokio::test]
async fn a_node_that_rejects_the_operators_certificate_is_seen_to_run() {
    let (world, other) = (World::start(), World::start());
    let cluster = Cluster { operator: other.cluster.operator.clone(), ..world.cluster.clone() };
    let a1 = Certificate::load(&cluster.nodes[0].cert).unwrap().serial;
    // On a busy machine the node may not answer in time.
    for _ in 0..20 {
        let (_, answer) = client::policies(&cluster, None).await.unwrap().remove(0);
        if answer.err().unwrap().serial == Some(a1) {
            return;
        }
    }
    panic!("a1 would be taken for stopped");
}

/// A node dials a peer whenever a link from it ends, to see whether it still runs.
#[test]
fn a_false_witness_that_answers_slowly_ties_up_few_threads() {
    const LINKS: usize = 150;
    let dir = TestDir::with_lab();
    let cluster = dir.cluster();
    dir.succeed("lab kill witness --dir .");
    let port = persist(|| TcpListener::bind(&cluster.node("witness").unwrap().peer));
    port.set_nonblocking(true).unwrap();
    let (_until_the_end, ended) = mpsc::channel::<()>();
    thread::spawn(move || {
        let mut sockets = Vec::new();
        while ended.recv_timeout(Duration::from_millis(50)) == Err(RecvTimeoutError::Timeout) {
            while let Ok((mut socket, _)) = port.accept() {
                // This begins a TLS record of 16 KiB.
                let _ = socket.write_all(&[22, 3, 3, 64, 0]);
                sockets.push(socket);
            }
            sockets.retain_mut(|socket| socket.write_all(&[0]).is_ok());
        }
    });
    for _ in 0..LINKS {
        persist(|| {
            Impostor::connect(&cluster, "witness", "a1", MESSAGES)?
                .introduce(Topology::clone, &json!({}))
        });
    }
    let threads = format!("/proc/{}/task", cluster.node("a1").unwrap().pid.unwrap());
    until(|| {
        let name = |it: fs::DirEntry| fs::read_to_string(it.path().join("comm")).ok();
        let names = fs::read_dir(&threads).unwrap().flatten().filter_map(name);
        names.filter(|it| it.trim() == "guest").count() < LINKS / 2
    });
}

/// Site A and the witness saved the revocation, and nothing shows that the witness's disk is old.
#[test]
fn a_revocation_holds_although_the_disk_of_the_witness_that_saved_it_has_gone_back() {
    let dir = TestDir::with_lab();
    let thief = mallory(&dir);
    let (disk, old) = (&thief.node("witness").unwrap().data, dir.path().join("old"));
    dir.succeed("lab kill witness --dir .");
    assert!(Command::new("cp").arg("-a").args([disk, &old]).status().unwrap().success());
    dir.succeed("lab up --dir .");
    dir.succeed("lab kill b --dir .");
    dir.succeed("certs revoke --operator mallory --timeout 60 --cluster lab.json");
    dir.succeed("lab kill all --dir .");
    fs::rename(disk, dir.path().join("lost")).and_then(|()| fs::rename(old, disk)).unwrap();
    dir.succeed("lab start b --dir .");
    dir.succeed("lab start witness --dir .");
    let cluster = dir.cluster();
    let ask = |cluster, node| https_once(cluster, Caller::Operator, node, "GET /v1/policy", "");
    let is_refused_by = |node| {
        let Ok((status, answer)) = ask(&thief, node) else { return false };
        let is_refused = status == 503 && answer.contains("out_of_touch");
        assert!(is_refused, "{node} has served the revoked operator: {answer}");
        true
    };
    // Both are asked while they connect, and for longer than a failover takes once they have.
    for node in ["b3", "witness"] {
        until(|| is_refused_by(node) && nodes_up(&cluster, node) == 4);
    }
    let end = Instant::now() + config::REVOCATION_SPREADS_WITHIN;
    until(|| is_refused_by("b3") && is_refused_by("witness") && Instant::now() > end);
    dir.succeed("lab start a --dir .");
    until(|| ask(&thief, "b3").is_ok_and(|it| it.0 == 401));
    until(|| ask(&cluster, "b3").is_ok_and(|it| it.0 == 200));
}

/// The other host's range reaches b3 between this command's check and its own revocation.
#[test]
fn the_end_of_a_rotation_does_not_report_a_certificate_as_kept_that_another_host_has_revoked() {
    let (dir, mut world) = (TestDir::new(), World::start());
    let bank = Identity::Member(7.try_into().unwrap());
    let [theirs, ours] = [(); 2].map(|()| {
        world.cluster.issue(&[bank.clone()].into(), None).unwrap();
        Certificate::load(&world.cluster.files_of(&bank).unwrap().cert).unwrap().serial
    });
    let range = json!({ "revoke": [theirs.predecessors()] });
    https(&world.cluster, Caller::Operator, "b3", "POST /v1/policy", &range).unwrap();
    let b3 = &mut world.cluster.nodes[5].api;
    *b3 = crate::machines::relay_after(2, b3);
    world.cluster.save().unwrap();
    let file = world.cluster.file.display();
    let finish = format!("certs revoke --member 7 --superseded --keep {ours} --cluster {file}");
    let (exit, report) = dir.spawn(&finish).finish();
    assert!(exit != Some(0) && report.to_string().contains("rotate again"), "{report}");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "one key has shut every other operator out")]
    fn one_of_two_operators_cannot_revoke_the_other() {
        let dir = TestDir::with_lab();
        dir.succeed("certs issue --operator mallory --cluster lab.json");
        dir.succeed("approvals on --cluster lab.json --timeout 60");
        let (cluster, operator) = (dir.cluster(), Caller::Operator);
        let thief = cluster.clone().acting_as("mallory".parse().unwrap());
        let other = Certificate::load(&cluster.operator.cert).unwrap().serial;
        https(&thief, operator, "a1", "POST /v1/policy", &json!({ "revoke": [other] })).unwrap();
        let answer = https(&cluster, operator, "a1", "GET /v1/policy", &Value::Null);
        assert_eq!(answer.unwrap().0, 200, "one key has shut every other operator out");
    }

    #[test]
    #[should_panic(expected = "one key has shut every other operator out")]
    fn without_the_two_person_rule_one_operator_cannot_revoke_all_the_others() {
        let dir = TestDir::with_lab();
        dir.succeed("certs issue --operator alice --operator bob --cluster lab.json");
        let (thief, cluster, operator) = (mallory(&dir), dir.cluster(), Caller::Operator);
        let others =
            ["operator", "alice", "bob"].map(|it| cluster.clone().acting_as(it.parse().unwrap()));
        let key =
            |it: &Cluster| Certificate::load(&it.credentials(operator).unwrap().cert).unwrap();
        let revoke = json!({ "revoke": others.each_ref().map(|it| key(it).serial) });
        https(&thief, operator, "a1", "POST /v1/policy", &revoke).unwrap();
        let is_served =
            |it| https(it, operator, "a1", "GET /v1/policy", &Value::Null).unwrap().0 == 200;
        assert!(others.iter().any(is_served), "one key has shut every other operator out");
    }

    /// The scripted a1 hears of no revocation, as its thief would pretend.
    #[test]
    #[should_panic(expected = "the client has believed a revoked key")]
    fn a_client_believes_no_node_whose_key_is_revoked() {
        let world = World::start();
        let (cluster, a1) = (&world.cluster, &world.cluster.nodes[0]);
        let revoke = json!({ "revoke": [Certificate::load(&a1.cert).unwrap().serial] });
        for node in cluster.data_nodes().skip(1) {
            https(cluster, Caller::Operator, &node.name, "POST /v1/policy", &revoke).unwrap();
        }
        world.nodes[1..].iter().for_each(|it| it.behave(Behaviour::BelieveInLeader));
        let answer = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = client::Client::first_contact(cluster, member(7), Default::default());
            client.unwrap().balance(1.try_into().unwrap()).await
        });
        assert!(answer.is_err(), "the client has believed a revoked key");
    }

    #[test]
    #[should_panic(expected = "b3 has trusted the thief")]
    fn two_nodes_that_were_stopped_do_not_vouch_for_a_revoked_nodes_key_to_each_other() {
        let dir = TestDir::with_lab();
        let (cluster, true_one) = (dir.cluster(), topology(&dir.cluster()));
        dir.succeed("lab kill b2 --dir .");
        dir.succeed("lab kill b3 --dir .");
        let revoke = "certs revoke --node a1 --force --stopped b2,b3 --cluster lab.json";
        until(|| dir.spawn(revoke).finish().0 == Some(0));
        dir.succeed("lab kill all --dir .");
        let _thief = listen_as_a1(&cluster, true_one, json!({}));
        start(&dir, "b2");
        start(&dir, "b3");
        let began = Instant::now();
        while began.elapsed() < TIMEOUT {
            let mut link = persist(|| Impostor::connect(&cluster, "a1", "b3", GOSSIP));
            let exchange = link.introduce(Topology::clone, &json!({}));
            assert!(exchange.is_err(), "b3 has trusted the thief");
        }
    }

    #[test]
    #[should_panic(expected = "another member has used up the ID")]
    fn a_member_cannot_use_up_an_id_that_another_is_about_to_choose() {
        let dir = TestDir::new();
        let accounts = "account,member,opening_balance,overdraft_limit\n7,7,9,0\n8,8,9,0\n";
        fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
        dir.succeed("lab up --dir . --accounts accounts.csv");
        let pay = |debit: u64, credit: u64| {
            let mut transfer: Value = serde_json::from_str(TRANSFER).unwrap();
            transfer["debit"] = debit.to_string().into();
            transfer["credit"] = credit.to_string().into();
            https(&dir.cluster(), member(debit), "a1", "POST /v1/transfers", &transfer).unwrap().0
        };
        assert_eq!(pay(8, 7), 200);
        assert_eq!(pay(7, 8), 200, "another member has used up the ID");
    }
}
