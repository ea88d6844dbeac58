//! Tests that the witness can carry the policy and the topology, and can forge neither.

use config::{Certificate, Cluster, Notary, PolicyFile};
use replication::disk::StoredLog;
use replication::{Effect, NodeId, Replicator, Time, Topology, Tuning};
use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https, until};
use crate::impostor::{GOSSIP, Impostor, MESSAGES};

/// The next version, in which a1 has been replaced.
fn without_a1(topology: &Topology) -> Topology {
    let mut topology = json!(topology);
    (topology["version"], topology["machines"]["1"]["since"]) = (json!(1), json!(1));
    serde_json::from_value(topology).unwrap()
}

/// The first heartbeat for a1 from a witness with this topology, which it passes on.
fn heartbeat(topology: Topology) -> Vec<u8> {
    let (log, tuning, mut effects) = (StoredLog::default(), Tuning::default(), Vec::new());
    let start = replication::Start { incarnation: 1, unix_ms: 0 };
    let mut witness =
        Replicator::start(NodeId(7), topology, tuning, start, log, Vec::new(), Time::ZERO);
    // It is silent until it has stored its claim.
    witness.poll(Time::ZERO, &mut Vec::new());
    witness.log_written(Time::ZERO, Time::ZERO);
    witness.poll(Time::ZERO, &mut effects);
    let Some(Effect::Send(_, packet)) = effects.first() else { panic!("no heartbeat") };
    postcard::to_stdvec(&(0_u8, packet)).unwrap()
}

fn statement(
    cluster: &Cluster,
    signer: &str,
    policy: &Value,
    topology: Option<&Topology>,
) -> Value {
    let text = json!({ "ledger": cluster.id, "policy": policy, "topology": topology });
    json!(Notary::new(cluster, cluster.node(signer).unwrap()).unwrap().sign(text.to_string()))
}

fn get(cluster: &Cluster, node: &str, path: &str) -> Value {
    let answer = https(cluster, Caller::Operator, node, &format!("GET {path}"), &Value::Null);
    let (status, body) = answer.unwrap_or_else(|error| panic!("{node} has stopped: {error}"));
    assert_eq!(status, 200, "{body}");
    body
}

#[test]
fn the_witnesss_key_can_neither_retire_a_node_nor_change_the_policy() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill witness --dir .");
    let cluster = dir.cluster();
    let connect = |purpose| Impostor::connect(&cluster, "witness", "a1", purpose).unwrap();
    let topology = connect(GOSSIP).introduce(Topology::clone, &json!({})).unwrap();
    let (forged, stamp) = (without_a1(&topology), json!({ "at_ms": 1, "by": "alice" }));

    let operator = Certificate::load(&cluster.operator.cert).unwrap().serial;
    let policy = json!({
        "revoked": { operator.to_string(): stamp },
        "evicted": { "set": stamp, "value": "b" },
    });
    let mut altered = statement(&cluster, "b3", &json!({}), None);
    let own = statement(&cluster, "witness", &policy, Some(&forged));
    altered["text"] = own["text"].clone();
    let another_ledger = Cluster { id: config::new_ledger_id(None), ..cluster.clone() };
    let foreign = statement(&another_ledger, "b3", &policy, Some(&forged));
    let mut news = policy.clone();
    news["statements"] = json!([own, altered, foreign]);

    let mut link = connect(MESSAGES);
    link.introduce(without_a1, &news).expect("a1 has believed the introduction");
    link.tell(&news).unwrap();
    link.send(&heartbeat(forged)).unwrap();
    // A true statement on the same link shows when a1 has read all that.
    let limit = json!({ "limits": { "7": { "set": stamp, "limit": { "reads_per_s": 5 } } } });
    link.tell(&json!({ "statements": [statement(&cluster, "b3", &limit, None)] })).unwrap();
    until(|| get(&cluster, "a1", "/v1/policy")["limits"] != json!({}));
    assert_eq!(get(&cluster, "a1", "/v1/policy")["evicted"], Value::Null);
    assert_eq!(get(&cluster, "a1", "/v1/status")["topology_version"], 0);
}

#[test]
fn the_witness_carries_the_policy_and_the_topology_to_the_other_site_even_after_a_restart() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill b --dir .");
    let (cluster, limit) = (dir.cluster(), json!({ "limits": { "7": { "reads_per_s": 5 } } }));
    let post = |node, path, body: &Value| {
        let (status, body) = https(&cluster, Caller::Operator, node, path, body).unwrap();
        assert_eq!(status, 200, "{body}");
    };
    post("a1", "POST /v1/policy", &limit);
    post("witness", "POST /v1/policy", &limit);
    until(|| get(&cluster, "a1", "/v1/status")["mode"] == "degraded");
    dir.succeed("machines add a4 --site a --at 127.0.0.9 --cluster lab.json");
    until(|| get(&cluster, "witness", "/v1/status")["topology_version"] == 1);

    for step in ["kill a", "kill witness", "start witness", "start b"] {
        dir.succeed(&format!("lab {step} --dir ."));
    }
    let ask = |path| https(&cluster, Caller::Operator, "b1", path, &Value::Null);
    until(|| ask("GET /v1/status").is_ok_and(|(_, it)| it["topology_version"] == 1));
    until(|| {
        PolicyFile::open(&cluster.node("b1").unwrap().data).unwrap().current().limits.len() == 1
    });
}
