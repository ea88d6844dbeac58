//! Checks what it costs nodes to exchange a long policy, over real sockets.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use config::{Certificate, Cluster, Policy, PolicyFile};
use store::Store;

use crate::gossip::Gossip;
use crate::handshake::Purpose;
use crate::inbox::Inboxes;
use crate::news_codec::tests::revoking;
use crate::peer_directory::PeerDirectory;
use crate::peers::{Host, Peers};
use crate::sentinel::Sentinel;
use crate::setup::{ClusterIdentity, initial_topology};
use crate::statements::Statements;
use crate::supersession::Supersession;

/// Starts a node's peer port, without an event loop. It dials only when the test does.
fn start(cluster: &Cluster, name: &str) -> (Arc<Host>, SocketAddr) {
    let (me, data) = (cluster.node(name).unwrap(), cluster.file.with_file_name(name));
    let identity = ClusterIdentity::new(cluster, me).unwrap();
    let policy = Arc::new(PolicyFile::open(&data).unwrap());
    let statements = Statements::open(cluster, me, &data).unwrap();
    let peers = Peers::new(
        cluster,
        PeerDirectory::new(cluster, me, &BTreeMap::new()),
        identity.handshake(),
        Supersession::open(cluster, &data, policy.clone()).unwrap(),
        Gossip::start(policy, statements, cluster, me).unwrap(),
        Inboxes::new().unwrap().into(),
        Sentinel::absent().into(),
    );
    let (peers, port) = (peers.unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    peers.0.directory.follow(initial_topology(cluster).unwrap().into());
    peers.0.links.store(cluster.nodes.len(), Ordering::Relaxed);
    peers.0.contact.note_leader(Instant::now() + Duration::from_secs(3600));
    let stores = crate::open_stores(cluster, Some(me.site)).unwrap();
    let settings = store::Settings {
        filter_bytes: crate::memory::first_filter_bytes(cluster),
        stores,
        is_witness: false,
    };
    let store =
        Store::open(&data, &identity.identity(me), &[], peers.clone(), settings, drop, drop);
    let address = port.local_addr().unwrap();
    peers.start(port, store.unwrap().0.into());
    (peers.0, address)
}

/// Returns the address of a proxy for `target`, and the count of its bytes in both directions.
fn counting_proxy(target: SocketAddr) -> (SocketAddr, Arc<AtomicUsize>) {
    let (port, count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
    let proxy = (port.local_addr().unwrap(), count.clone());
    thread::spawn(move || {
        for near in port.incoming() {
            let [near, far] = [near, TcpStream::connect(target)].map(|it| Arc::new(it.unwrap()));
            for (from, to) in [(near.clone(), far.clone()), (far, near)] {
                let (count, mut buffer) = (count.clone(), [0; 4096]);
                thread::spawn(move || {
                    while let Ok(len @ 1..) = from.as_ref().read(&mut buffer) {
                        count.fetch_add(len, Ordering::SeqCst);
                        _ = to.as_ref().write_all(&buffer[..len]);
                    }
                });
            }
        }
    });
    proxy
}

#[test]
fn a_dial_or_a_survey_carries_only_the_part_of_a_long_policy_that_the_peer_lacks() {
    let dir = tempfile::tempdir().unwrap();
    let [cluster, _] = crate::statements::tests::two_ledgers(dir.path());
    let ((a1, _), (witness, address)) = (start(&cluster, "a1"), start(&cluster, "witness"));
    let (proxy, count) = counting_proxy(address);
    let route = ("witness".to_owned(), proxy.to_string());
    let one_copy = serde_json::to_vec(&revoking(1..=2000)).unwrap().len();
    let tell = |policy: Policy| {
        a1.gossip.merge(policy);
        a1.dial(&route, Purpose::Gossip).unwrap();
        assert_eq!(witness.gossip.policy(), a1.gossip.policy());
        count.swap(0, Ordering::SeqCst)
    };
    assert!(tell(revoking(2..=2000)) > one_copy);
    let dial = tell(revoking([1]));
    assert!(dial < one_copy / 2, "a dial took {dial} bytes, and the policy has {one_copy}");

    let (b1, _) = start(&cluster, "b1");
    b1.gossip.merge(revoking(2..=2000));
    assert_eq!(b1.ask_opinion(&route).unwrap().policy, revoking(1..=2000));
    let survey = count.load(Ordering::SeqCst);
    assert!(survey < one_copy / 4, "a survey took {survey} bytes, and the policy has {one_copy}");
}

/// A dial has little time if it announces a revocation, so the offers must not add a round trip to it.
#[test]
fn a_listener_makes_its_offer_before_it_hears_the_dialler_unless_that_is_revoked() {
    let dir = tempfile::tempdir().unwrap();
    let [cluster, _] = crate::statements::tests::two_ledgers(dir.path());
    let ((a1, _), (b1, address)) = (start(&cluster, "a1"), start(&cluster, "b1"));
    let is_offered = || {
        let route = ("b1".to_owned(), address.to_string());
        let (mut stream, mut codec, _) = a1.greet(&route, Purpose::Gossip).unwrap();
        PeerDirectory::read_introduction(&mut stream).unwrap();
        codec.read_offer(&mut stream).is_ok()
    };
    let mut policy = revoking(1..=130);
    b1.gossip.merge(policy.clone());
    assert!(is_offered());

    let stamp = policy.revoked.pop_first().unwrap().1;
    policy
        .revoked
        .insert(Certificate::load(&cluster.node("a1").unwrap().cert).unwrap().serial, stamp);
    b1.gossip.merge(policy);
    assert!(!is_offered());
}
