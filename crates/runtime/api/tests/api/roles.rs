//! Calls every route with every role, as a member and with no certificate, and compares the results with
//! the table in `docs/security.md`.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use axum::body::Body;
use config::Cluster;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::Value;
use service::{Caller, RetryReason, Role};

use crate::Connection;
use crate::fake::{Behaviour, World, member};
use crate::permissions::{OPENAPI, body, rpc, rpcs, target};

const MANUAL: &str = include_str!("../../../../../docs/security.md");
const HEADING: &str =
    "| Routes | No certificate | Member | `viewer` | `backup` | `cluster` | `treasury` |";

/// For each route, whether the manual lets each column's caller use it.
fn documented() -> BTreeMap<String, Vec<bool>> {
    let rows = MANUAL.lines().skip_while(|line| *line != HEADING).skip(2);
    let mut routes = BTreeMap::new();
    for row in rows.take_while(|line| line.starts_with('|')) {
        let mut cells = row.trim_matches('|').split('|').map(str::trim);
        let (quoted, mut method) = (cells.next().unwrap().split('`').skip(1).step_by(2), "");
        let allowed = Vec::from_iter(cells.map(|cell| cell != "no"));
        for mut path in quoted {
            (method, path) = path.split_once(' ').unwrap_or((method, path));
            assert!(routes.insert(format!("{method} {path}"), allowed.clone()).is_none());
        }
    }
    routes
}

/// A member's connection, and one for each role. The node refuses whatever the API lets through.
async fn callers() -> (World, Vec<Connection>) {
    let mut world = World::start();
    world.nodes[0].behave(Behaviour::Refuse(RetryReason::Draining));
    let mut lines = vec![Connection::open(&world, member(7)).await];
    for role in Role::ALL {
        let name = role.name().parse().unwrap();
        world.cluster.issue_to_operator(name, vec![role].into(), None).unwrap();
        world.cluster = world.cluster.clone().acting_as(name);
        lines.push(Connection::open(&world, Caller::Operator).await);
    }
    (world, lines)
}

fn is_served_without_a_certificate(cluster: &Cluster, method: &str, target: &str) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&cluster.ca).unwrap()).unwrap();
    let provider = cluster.api_client_tls(member(7)).unwrap().crypto_provider().clone();
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let address: SocketAddr = cluster.nodes[0].api.parse().unwrap();
    let tls = ClientConnection::new(config.into(), address.ip().into()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(address).unwrap());
    let sent = write!(stream, "{method} {target} HTTP/1.1\r\nhost: {address}\r\n\r\n");
    sent.and_then(|()| stream.read(&mut [0])).is_ok_and(|len| len > 0)
}

#[tokio::test]
async fn every_route_admits_the_callers_that_the_manual_says() {
    let (world, lines) = callers().await;
    let document: Value = serde_json::from_str(OPENAPI).unwrap();
    let routes = document["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
        methods.as_object().unwrap().keys().map(|method| (method.to_uppercase(), path.as_str()))
    });
    let mut found = BTreeMap::new();
    for (method, path) in routes.chain([("GET".into(), "/console")]) {
        let target = target(path);
        let mut allowed = vec![is_served_without_a_certificate(&world.cluster, &method, &target)];
        for line in &lines {
            let body = if method == "GET" { Body::empty() } else { body(path).to_string().into() };
            let request = line.naming_ledger(&method, &target).body(body).unwrap();
            let (head, body) = line.0.clone().send_request(request).await.unwrap().into_parts();
            let body = axum::body::to_bytes(Body::new(body), usize::MAX).await.unwrap();
            let json: Value = serde_json::from_slice(&body).unwrap_or_default();
            assert_ne!(head.status, 400, "{path} was refused before its caller was checked");
            allowed.push(head.status != 403 && json["results"][0]["outcome"] != "forbidden");
        }
        found.insert(format!("{method} {path}"), allowed);
    }
    assert_eq!(found, documented());
}

#[tokio::test]
async fn grpc_asks_for_the_same_roles() {
    let (_world, lines) = callers().await;
    for (name, message, _) in rpcs() {
        let is_read =
            ["Get", "List", "LookUp", "Read", "Follow"].iter().any(|it| name.starts_with(it));
        let needed = if name == "ChangeMachines" { Role::Cluster } else { Role::Treasury };
        for (role, line) in Role::ALL.into_iter().zip(&lines[1..]) {
            let answer = rpc(line, name, &message).await;
            assert_eq!(
                !answer.contains("forbidden"),
                is_read || role == needed,
                "{name}, {role:?}: {answer}"
            );
        }
    }
}
