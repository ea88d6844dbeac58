//! A running client learns of the machines that join the cluster.

use std::time::Duration;

use meridian_client::{Client, status};
use service::{Cursor, MachineStatus, NodeStatus};
use tokio::time::{sleep, timeout};

use crate::client;
use crate::fake::{World, account, member, until};

/// Replaces b3 in every node's status, and returns a client of the old file, and the new address.
async fn replace_b3(world: &mut World) -> (Client, String) {
    let address = format!("localhost:{}", world.cluster.nodes[5].api.rsplit(':').next().unwrap());
    let mut seen = status(&world.cluster, member(7)).await.unwrap();
    let node = |node: &config::Node| {
        let (api, peer) = (Some(address.clone()), Some("new.test:1".into()));
        let new = MachineStatus { since: 1, api, peer, leaving: false };
        let machine = if node.name == "b3" { new } else { MachineStatus::default() };
        let (name, site) = (node.name.clone(), node.site.to_string());
        NodeStatus { name, site, machine, ..NodeStatus::default() }
    };
    (seen.nodes, seen.topology_version) = (world.cluster.nodes.iter().map(node).collect(), 1);
    world.nodes.iter().for_each(|node| node.see(seen.clone()));
    world.nodes[5].kill();
    (client(world, member(7)), address)
}

#[tokio::test]
async fn a_follower_learns_of_a_new_machine_while_its_stream_is_sound() {
    let mut world = World::start();
    let (bank, address) = replace_b3(&mut world).await;
    let query = wire::feed_query(7.try_into().unwrap(), Cursor::default().0, 10).unwrap();
    let mut follower = bank.follow(query);
    let follow = async {
        while !bank.addresses().contains(&address) {
            follower.next().await.unwrap();
        }
    };
    timeout(Duration::from_secs(60), follow).await.expect("it never learned");
}

#[tokio::test]
async fn a_new_machine_is_added_although_the_certificate_was_unreadable_at_the_first_try() {
    let mut world = World::start();
    let (bank, address) = replace_b3(&mut world).await;
    let read = async || bank.balance(account(1)).await.is_ok();
    assert!(read().await);
    let cert = &world.cluster.members[&7.try_into().unwrap()].cert;
    let aside = cert.with_extension("aside");
    std::fs::rename(cert, &aside).unwrap();
    // The list is refreshed after five seconds.
    for _ in 0..14 {
        read().await;
        sleep(Duration::from_millis(500)).await;
    }
    std::fs::rename(&aside, cert).unwrap();
    until(async || read().await && bank.addresses().contains(&address)).await;
}
