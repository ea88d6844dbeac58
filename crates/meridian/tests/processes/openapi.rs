//! Tests that the server behaves as its OpenAPI document says, and has no undocumented routes.

use std::collections::BTreeSet;
use std::fs;

use serde_json::json;
use service::Caller;

use crate::connection::Connection;
use crate::harness::{TestDir, member, until};
use crate::maintenance::status_at;
use crate::openapi_client::{Document, Example};

/// Starts a lab that has the accounts that the document's examples use, and runs each example once.
pub fn lab_with_examples() -> (TestDir, Document) {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n12,7,100000,1000\n34,8,0,0\n";
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    dir.succeed("members set-quota 7 --accounts 1 --cluster lab.json");
    // A proposal has the number of its audit entry, and the examples use 8 and 9.
    dir.succeed("certs issue --operator alice --cluster lab.json");
    let propose = "accounts fund 12 --amount 1 --propose --as alice --cluster lab.json";
    until(|| dir.succeed(propose)["proposal"] == "9");
    let (document, cluster) = (Document::fetch(&dir.cluster()), dir.cluster());
    let operator = Connection::open(&cluster, Caller::Operator, "a1").naming_ledger(cluster.id);
    for mut example in document.examples() {
        // No example can know the machines' starts.
        if example.path == "/v1/vouch" {
            let node = status_at(&dir, "a1")["nodes"][0].take();
            example.body =
                Some(json!({ "starts": { node["name"].as_str().unwrap(): node["start"] } }));
        }
        let mut status = 0;
        until(|| {
            status = document.send(&operator, &example).status;
            // The document says that a request for a cut may be lost, and there is no snapshot without a cut.
            if status == 503 && example.path.starts_with("/v1/backup/partitions/") {
                let cut = document.examples().into_iter().find(|it| it.path == "/v1/backup/cuts");
                document.send(&operator, &cut.expect("the document has that operation"));
            }
            status != 503
        });
        let is_for_the_standby = example.path.starts_with("/v1/standby/");
        assert_eq!(status, if is_for_the_standby { 403 } else { 200 }, "{example:?}");
    }
    (dir, document)
}

/// Alters and sends every example, validates each answer against the document, and returns the
/// statuses.
fn statuses(document: &Document, line: &Connection, spoil: impl Fn(&mut Example)) -> BTreeSet<u16> {
    let mut examples = document.examples();
    examples.iter_mut().for_each(spoil);
    examples.iter().map(|example| document.send(line, example).status).collect()
}

#[test]
fn every_operation_answers_as_documented_whoever_asks_and_whatever_is_wrong() {
    let (dir, document) = lab_with_examples();
    let open = |caller, node| {
        Connection::open(&dir.cluster(), caller, node).naming_ledger(dir.cluster().id)
    };
    let (operator, owner, stranger) =
        (open(Caller::Operator, "b1"), open(member(7), "a2"), open(member(8), "b2"));
    let expect = |line: &Connection, status, spoil: fn(&mut Example)| {
        until(|| statuses(&document, line, spoil).contains(&status));
    };
    expect(&owner, 200, |_| ());
    expect(&stranger, 403, |_| ());
    expect(&operator, 400, |example| example.body = None);
    expect(&operator, 400, |example| {
        example.parameters.values_mut().for_each(|value| *value = "x".into())
    });
    expect(&operator, 404, |example| {
        example.parameters.values_mut().for_each(|value| *value = value.replace('1', "9"))
    });
    expect(&operator, 409, |example| {
        example
            .body
            .iter_mut()
            .filter_map(|body| body.get_mut("amount"))
            .for_each(|amount| *amount = json!("1"));
    });
    expect(&open(Caller::Operator, "witness"), 503, |_| ());

    expect(&Connection::open(&dir.cluster(), Caller::Operator, "b1"), 400, |_| ());
    let (older, newer) =
        ("00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff");
    for (ledger, status) in [(older, 412), (newer, 412), ("latest", 400)] {
        assert_eq!(
            statuses(&document, &open(Caller::Operator, "b1").naming_ledger(ledger), |_| ()),
            [status].into()
        );
    }

    dir.succeed("limits set 7 --transfers 1 --reads 1 --cluster lab.json");
    (0..3).for_each(|_| expect(&owner, 429, |_| ()));
    dir.succeed("certs revoke --member 8 --cluster lab.json");
    for example in document.examples() {
        assert_eq!(document.send(&open(member(8), "b2"), &example).status, 401);
    }

    for (path, methods) in document.json["paths"].as_object().unwrap() {
        for method in ["get", "post", "put", "patch", "delete"]
            .into_iter()
            .filter(|it| methods.get(it).is_none())
        {
            let answer = operator.send(method, &path.replace(['{', '}'], ""), []);
            assert_eq!(
                (answer.status, &answer.json()["reason"]),
                (405, &json!("method_not_allowed")),
                "{path}"
            );
        }
    }
}
