//! Tests the replacement of the certificate authority's root in a running cluster.

use std::fs;

use client::Endpoint;
use config::Cluster;
use serde_json::{Value, json};

use crate::backups::{ELSEWHERE, TAKE};
use crate::certificates::steal;
use crate::harness::{LIGHT_LOAD, TIMEOUT, TestDir, https_once, member};
use crate::recovery::lab;

/// The holders for whose sake a step is refused.
#[track_caller]
fn not_ready(dir: &TestDir, step: &str) -> serde_json::Map<String, Value> {
    let (status, report) =
        dir.spawn(&format!("certs authority {step} --cluster admin.json")).finish();
    assert_eq!(status, Some(1), "{report}");
    report["not_ready"].as_object().unwrap().clone()
}

#[test]
fn the_root_is_replaced_under_load_and_a_backup_from_before_is_still_restored() {
    let (dir, runtime) = (TestDir::with_lab(), tokio::runtime::Runtime::new().unwrap());
    dir.succeed(TAKE);
    let (lab_files, fingerprint) = (dir.cluster(), dir.cluster().authority_fingerprint().unwrap());
    let signer = dir.path().join("signer.pem");
    fs::copy(&lab_files.operator.cert, &signer).unwrap();
    // The lab's nodes and the load share one ca.pem, and the admin host has its own.
    let [file, ca] = ["admin.json", "admin-ca.pem"].map(|name| dir.path().join(name));
    fs::copy(&lab_files.ca, &ca).unwrap();
    Cluster { file, ca: ca.clone(), ..dir.cluster() }.save().unwrap();
    let admin = |words: &str| dir.succeed(&format!("certs {words} --cluster admin.json"));
    let spread = || config::save_public(&lab_files.ca, &fs::read_to_string(&ca).unwrap()).unwrap();

    let thief = steal(&dir);
    let b2 = Endpoint::new(&thief, thief.node("b2").unwrap(), member(1)).unwrap();
    let (_calls, mut replies) = runtime.block_on(b2.connect()).unwrap();
    let load =
        dir.spawn(&format!("bench --cluster lab.json --seconds 10 {LIGHT_LOAD}")).under_way();

    let root = admin("authority add")["root"].clone();
    assert_eq!(admin("authority add")["root"], root);
    dir.refuse("certs authority retire --cluster admin.json", "does not sign yet");
    assert_eq!(not_ready(&dir, "switch").len(), 7);
    spread();
    admin("authority switch");
    admin("authority switch");

    admin("rotate --operator operator");
    let holders = Vec::from_iter(not_ready(&dir, "retire").into_iter().map(|(holder, _)| holder));
    assert!(["member 1", "node witness"].iter().all(|one| holders.contains(&one.to_string())));
    let others = holders.iter().filter(|holder| !holder.starts_with("operator"));
    admin(&format!("rotate {}", String::from_iter(others.map(|holder| format!(" --{holder}")))));
    let left = not_ready(&dir, "retire");
    assert_eq!(left["member 1"], "is still connected with an old certificate");
    assert!(!left.keys().any(|holder| holder.starts_with("node")), "{left:?}");
    admin("authority retire --force");
    admin("authority retire");
    spread();

    let heard = runtime.block_on(async { tokio::time::timeout(TIMEOUT, replies.next()).await });
    assert!(heard.expect("the old root's connection is still open").is_err());
    assert!(https_once(&thief, member(1), "a1", "GET /v1/status", "").is_err());
    load.keeps_the_promises();
    assert_eq!(admin("authority show")["nodes"]["witness"], json!([root]));
    assert_eq!(dir.cluster().authority_fingerprint().unwrap(), fingerprint);

    // The backup knows only the retired root, and must not take the nodes for another cluster's.
    let restore = format!("restore --from backups --signer signer.pem {ELSEWHERE}");
    dir.refuse(&format!("{restore} --new-authority"), "still answers");
    assert_eq!(dir.succeed(TAKE)["backup"], 2);
    lab(&dir, &["kill all"]);
    crate::lineage::shell(&dir, "cp ca.pem last.pem && cat *.retired.pem >>ca.pem");
    dir.refuse(
        &format!("restore --from backups --succeeds lab.json {ELSEWHERE}"),
        "had been retired",
    );
    crate::lineage::shell(&dir, "mv last.pem ca.pem");
    dir.succeed(&format!("{restore} --backup 1 --succeeds lab.json"));
    let restored = Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    assert_eq!(json!(restored.signing_root().unwrap()), root);
}
